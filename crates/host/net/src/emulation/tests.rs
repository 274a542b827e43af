//! Tests of [`Emulated`], on a simulated clock.

use super::*;
use fatewire_wire::fabric::{Fabric, Setting};
use fatewire_wire::view::{Change, TaskRow, TaskState, Update};
use fatewire_wire::{Closure, Identity, PartId, PortId, RackId, TaskId, decode};

const PORT: LinkId = LinkId(1);
const BLADE: LinkId = LinkId(2);
const OPERATOR: LinkId = LinkId(3);

/// [`Echo`] forbids its thread to poll before this time.
const POLLS_FROM: Time = Time(1000);

/// A machine that echoes each frame, and records the kind, link and time of each event.
#[derive(Default)]
struct Echo(Vec<(&'static str, LinkId, Time)>);

impl Machine for Echo {
    type Mail = ();

    fn handle(&mut self, now: Time, event: Event<'_, ()>, io: &mut impl Io<()>) {
        match event {
            Event::Accepted(link, _) => self.0.push(("accepted", link, now)),
            Event::Closed { link, .. } => self.0.push(("closed", link, now)),
            Event::Frame(link, frame) => {
                self.0.push(("frame", link, now));
                io.send(link, frame, &[]);
                if frame == b"bye" {
                    io.close(link);
                }
            }
            Event::Mail(()) => {}
        }
    }

    fn tick(&mut self, _: Time, _: &mut impl Io<()>) -> Time {
        Time::NEVER
    }

    fn may_poll(&self, now: Time) -> bool {
        now >= POLLS_FROM
    }
}

/// An [`Io`] that holds the current time, and records each frame that the lane sends, with its link and time. A close
/// is recorded with no frame.
#[derive(Default)]
struct Wire(Time, Vec<(LinkId, Time, Option<Vec<u8>>)>);

impl Io<()> for Wire {
    fn dial(&mut self, _: &Endpoint) -> LinkId {
        unreachable!("the machine does not dial")
    }

    fn send(&mut self, link: LinkId, head: &[u8], body: &[u8]) {
        self.1.push((link, self.0, Some([head, body].concat())));
    }

    fn close(&mut self, link: LinkId) {
        self.1.push((link, self.0, None));
    }

    fn post(&mut self, _: Lane, (): ()) {}

    fn is_elsewhere(&self, address: SocketAddr) -> bool {
        !address.ip().is_loopback()
    }
}

/// A lane of the part `switch`, with links from a task on `proc`, from the blade `mem` and from the operator.
struct Rig {
    emulator: Arc<Emulator>,
    lane: Emulated<Echo>,
    wire: Wire,
}

impl Rig {
    fn new(wrap: fn(Echo, &Arc<Emulator>) -> Emulated<Echo>) -> Self {
        let emulator = Emulator::new("switch", || Ok(7));
        let row =
            TaskRow { processor: PartId(1), task_group: None, state: TaskState::Running, mounts: Default::default() };
        emulator.follow(&Update { changes: vec![Change::Task(TaskId(1), Some(row))], ..Update::default() });
        emulator.name_part(PartId(1), "proc");
        let mut rig = Self { lane: wrap(Echo::default(), &emulator), emulator, wire: Wire::default() };
        rig.event(Event::Accepted(PORT, Identity::Port(RackId(0), PortId { task: TaskId(1), index: 0 })));
        rig.event(Event::Accepted(BLADE, Identity::Part("mem".into())));
        rig.event(Event::Accepted(OPERATOR, Identity::Operator));
        rig.lane.0.clear();
        rig
    }

    fn event(&mut self, event: Event<'_, ()>) {
        self.lane.handle(self.wire.0, event, &mut self.wire);
    }

    /// Advances the time by `micros` microseconds, and ticks the lane whenever it asks.
    fn run(&mut self, micros: u64) {
        let end = self.wire.0 + Duration::from_micros(micros);
        while self.wire.0 < end {
            self.wire.0 = self.lane.tick(self.wire.0, &mut self.wire).min(end);
        }
    }

    /// Returns the times, in microseconds, at which the lane sent a frame on `link` or closed it.
    fn left(&self, link: LinkId) -> Vec<u64> {
        self.wire.1.iter().filter(|it| it.0 == link).map(|it| it.1.0 / 1000).collect()
    }

    fn set_fabric(&self, fabric: &Fabric) {
        self.emulator.follow(&Update { changes: vec![Change::Fabric(fabric.clone())], ..Update::default() });
    }

    fn fault(&self, from: &str, to: &str, micros: Option<u64>) {
        let [from, to] = [from, to].map(|name| [name.to_owned()].into());
        self.emulator.set_faults(vec![LinkFault { from, to, delay: micros.map(Duration::from_micros) }]);
    }
}

fn latency(micros: u64) -> Setting {
    Setting { latency_ns: micros * 1000, bandwidth_bytes_per_s: None }
}

#[test]
fn latencies_add_up_on_pages_and_spare_the_control_lane() {
    let fabric = Fabric { all: latency(5), parts: [("proc".into(), latency(9000)), ("mem".into(), latency(2))].into() };
    for (mut rig, wanted) in [(Rig::new(Emulated::data), [9005, 2, 0]), (Rig::new(Emulated::control), [0; 3])] {
        rig.set_fabric(&fabric);
        for link in [PORT, BLADE, OPERATOR] {
            rig.event(Event::Frame(link, b"x"));
        }
        rig.run(20_000);
        assert_eq!([PORT, BLADE, OPERATOR].map(|link| rig.left(link)), wanted.map(|micros| vec![micros]));
    }
}

#[test]
fn a_blade_s_links_take_turns_on_its_bandwidth_in_each_direction() {
    let mut rig = Rig::new(Emulated::data);
    rig.event(Event::Accepted(LinkId(4), Identity::Part("mem".into())));
    let all = Setting { latency_ns: 0, bandwidth_bytes_per_s: Some(1_000_000) };
    rig.set_fabric(&Fabric { all, ..Fabric::default() });
    // Including its length prefix, each frame takes one millisecond at this bandwidth.
    for link in [BLADE, BLADE, BLADE, LinkId(4), PORT] {
        rig.event(Event::Frame(link, &[0; 996]));
    }
    rig.run(10_000);
    assert_eq!([BLADE, LinkId(4), PORT].map(|link| rig.left(link)), [vec![2000, 4000, 5000], vec![3000], vec![2000]]);
}

#[test]
fn clearing_the_fabric_frees_what_waits_and_keeps_the_order() {
    let mut rig = Rig::new(Emulated::data);
    rig.set_fabric(&Fabric { all: latency(400_000), ..Fabric::default() });
    rig.event(Event::Frame(PORT, b"first"));
    rig.run(10);
    rig.set_fabric(&Fabric::default());
    rig.event(Event::Frame(PORT, b"second"));
    rig.run(10);
    assert_eq!(rig.wire.1, [&b"first"[..], b"second"].map(|frame| (PORT, Time(10_000), Some(frame.to_vec()))));
    assert!(!rig.lane.links.is_active());
}

#[test]
fn a_cut_hides_frames_dials_and_the_peer_s_death_until_it_heals() {
    let mut rig = Rig::new(Emulated::control);
    rig.fault("mem", "switch", None);
    rig.event(Event::Frame(BLADE, b"x"));
    rig.event(Event::Closed { link: BLADE, closure: Closure::Broken });
    rig.event(Event::Accepted(LinkId(4), Identity::Part("mem".into())));
    rig.event(Event::Frame(LinkId(4), b"a dial that gives up never arrives"));
    rig.event(Event::Closed { link: LinkId(4), closure: Closure::Broken });
    rig.run(1_000_000);
    assert_eq!(rig.lane.0, []);
    rig.emulator.set_faults(Vec::new());
    rig.run(1);
    assert_eq!(rig.lane.0, ["frame", "closed"].map(|what| (what, BLADE, Time(1_000_000_000))));
}

#[test]
fn a_switch_delays_what_it_sends_to_a_task_and_closes_only_after_that() {
    let mut rig = Rig::new(Emulated::data);
    rig.fault("switch", "proc", Some(300));
    rig.event(Event::Frame(PORT, b"bye"));
    rig.event(Event::Frame(PORT, b"too late"));
    rig.run(1000);
    assert_eq!(rig.lane.0, [("frame", PORT, Time(0))]);
    assert_eq!(rig.wire.1, [(PORT, Time(300_000), Some(b"bye".to_vec())), (PORT, Time(300_000), None)]);
}

#[test]
fn a_task_that_floods_a_slow_link_loses_it() {
    let mut rig = Rig::new(Emulated::data);
    rig.fault("proc", "switch", Some(50));
    let mut frames = 0;
    while rig.wire.1.is_empty() {
        rig.event(Event::Frame(PORT, &[0; 4096]));
        frames += 1;
        assert!(frames < 1000, "nothing bounds the queue");
    }
    rig.run(100);
    assert!(frames > 256, "a port's honest requests must fit");
    assert_eq!(
        (&rig.wire.1[..], &rig.lane.0[..]),
        (&[(PORT, Time(0), None)][..], &[("closed", PORT, Time(50_000))][..])
    );
}

#[test]
fn only_the_operator_can_have_the_agent_started() {
    let mut rig = Rig::new(Emulated::control);
    rig.event(Event::Accepted(LinkId(4), Identity::Tenant("alice".into())));
    rig.event(Event::Frame(LinkId(4), START_AGENT));
    assert!(rig.lane.agent_requests.is_empty());
    rig.event(Event::Frame(OPERATOR, START_AGENT));
    while rig.left(OPERATOR).is_empty() {
        rig.run(1);
    }
    assert_eq!(decode::<AgentPort>(rig.wire.1[1].2.as_ref().unwrap()), Ok(Ok(7)));
}

#[test]
fn the_wrapped_machine_decides_whether_its_thread_may_poll() {
    let rig = Rig::new(Emulated::data);
    assert_eq!([Time(0), POLLS_FROM].map(|now| Machine::may_poll(&rig.lane, now)), [false, true]);
}

#[test]
fn a_machine_learns_which_addresses_are_on_other_hosts() {
    let mut rig = Rig::new(Emulated::data);
    let io = Shaped { links: &mut rig.lane.links, io: &mut rig.wire, now: Time(0) };
    assert_eq!(["10.0.0.2:1", "127.0.0.1:1"].map(|address| io.is_elsewhere(address.parse().unwrap())), [true, false]);
}
