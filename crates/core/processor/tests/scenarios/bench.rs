//! The test bench: one processor, with a scripted controller, a scripted switch and scripted clients.

use fatewire_processor::{ClientId, Host, HostEvent, Processor, Signal};
use fatewire_wire::command::*;
use fatewire_wire::control_page::ControlPage;
use fatewire_wire::controller::{FromController, RequestId, ToController};
use fatewire_wire::local::{Call, FromProcessor, FromTask};
use fatewire_wire::switch::{ToProcessor, ToSwitch};
use fatewire_wire::view::*;
use fatewire_wire::watermarks::Watermarks;
use fatewire_wire::*;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

pub const ME: Incarnation = Incarnation { part: PartId(1), epoch: Epoch(1) };
const SWITCH: Incarnation = Incarnation { part: PartId(2), epoch: Epoch(1) };

#[derive(Default)]
pub struct Machinery {
    pub control_pages: BTreeMap<ClientId, ControlPage>,
    /// Each message, with how many control pages were still open when it was sent.
    pub sent: Vec<(ClientId, FromProcessor, usize)>,
    pub signals: Vec<(ClientId, Signal)>,
}

impl Host for Machinery {
    fn authenticate(
        &mut self,
        _: ClientId,
        tenant: &str,
        credential: &[u8],
        _: &fatewire_wire::view::View,
    ) -> Result<(), String> {
        if credential == tenant.as_bytes() { Ok(()) } else { Err("wrong credential".into()) }
    }

    fn new_control_page(&mut self, client: ClientId, maps: &[Attachment]) -> Result<ControlPage, String> {
        Ok(self.control_pages.entry(client).or_insert_with(|| ControlPage::on_heap(maps)).clone())
    }

    fn new_watermarks(&mut self, _: ClientId, extents: usize) -> Result<Watermarks, String> {
        Ok(Watermarks::on_heap(extents))
    }

    fn ticket(&self, _: TaskId) -> Vec<u8> {
        Vec::new()
    }

    fn pid(&self, _: ClientId) -> u32 {
        1
    }

    fn send(&mut self, client: ClientId, message: FromProcessor) {
        let open = self
            .control_pages
            .values()
            .filter(|control_page| control_page.state() == fatewire_wire::control_page::State::Open)
            .count();
        self.sent.push((client, message, open));
    }

    fn signal(&mut self, client: ClientId, signal: Signal) {
        self.signals.push((client, signal));
    }
}

/// Links are numbered as they are dialled. The first is to the controller.
#[derive(Default)]
struct Wires {
    dialled: u64,
    frames: Vec<(LinkId, Vec<u8>)>,
}

const CONTROLLER: LinkId = LinkId(1);

impl Io<HostEvent> for Wires {
    fn dial(&mut self, _: &Endpoint) -> LinkId {
        self.dialled += 1;
        LinkId(self.dialled)
    }

    fn send(&mut self, link: LinkId, head: &[u8], _: &[u8]) {
        self.frames.push((link, head.to_vec()));
    }

    fn close(&mut self, _: LinkId) {}

    fn post(&mut self, _: Lane, _: HostEvent) {
        unreachable!("a processor has one lane");
    }
}

pub struct Bench {
    pub processor: Processor<Machinery>,
    pub now: Time,
    wires: Wires,
    version: u64,
}

pub fn part(name: &str, kind: PartKind, state: PartState) -> Option<PartRow> {
    let (address, detect) = (SocketAddr::from(([127, 0, 0, 1], 1)), Detect::default());
    Some(PartRow {
        name: name.into(),
        kind,
        epoch: Epoch(1),
        boot: Boot(1),
        address,
        state,
        drained: false,
        detect,
        is_on_disk: false,
        slow_by: None,
    })
}

pub fn task_row(id: u64, state: TaskState) -> Change {
    Change::Task(TaskId(id), Some(TaskRow { processor: ME.part, task_group: None, state, mounts: Vec::new() }))
}

pub fn promotion(switch_epoch: u64) -> Change {
    Change::Active(Active {
        switch: SWITCH,
        epoch: SwitchEpoch(switch_epoch),
        lease_changes: 0,
        timing: Timing::LOOPBACK,
    })
}

/// Task `id` has mapping `id + 1`.
pub fn admitted(id: u64) -> Outcome {
    let private = Attachment {
        mapping: MapId(id + 1),
        region: RegionId(id + 2),
        bytes: 0,
        durable: false,
        last_mounted_at: None,
        is_read_only: false,
        compress: false,
        extents: Vec::new(),
    };
    let mitigation = Mitigation {
        movable: false,
        signal: 9,
        grace: Duration::ZERO,
        restart: false,
        fails_on: Default::default(),
        stop_timeout: fatewire_wire::stop::DEFAULT_TIMEOUT,
    };
    let (task, name) = (TaskId(id), format!("task{id}"));
    Ok(Reply::Admitted(Admission {
        task,
        name,
        mitigation,
        private: Some(private),
        maps: Vec::new(),
        cap: None,
        bequest: None,
    }))
}

impl Bench {
    /// A processor that has joined, and reported to the switch of switch epoch one.
    pub fn new() -> Self {
        let (name, address) = (String::from("proc"), SocketAddr::from(([127, 0, 0, 1], 1)));
        let controller = Endpoint { name: "ctl".into(), address, lane: Lane::Control };
        let (kind, host, data_dir) = (PartKind::Processor, String::new(), String::new());
        let join = Join {
            name,
            kind,
            boot: Boot(1),
            host,
            address,
            pid: 1,
            data_dir,
            capacity: 0,
            is_on_disk: false,
            overcommits: false,
            pool: None,
            stamp: None,
        };
        let processor = Processor::new(RackId(0), vec![controller], Timing::LOOPBACK, join, Machinery::default());
        let mut bench = Self { processor, now: Time(1), wires: Wires::default(), version: 0 };
        bench.tick();
        bench.event(Event::Frame(CONTROLLER, &encode(&FromController::Pong(bench.now))));
        let (request, _) = bench.proposal();
        bench.settle(request, Ok(Reply::Joined(ME)));
        bench.update(vec![
            Change::Part(ME.part, part("proc", PartKind::Processor, PartState::Live)),
            Change::Part(SWITCH.part, part("switch", PartKind::Switch, PartState::Live)),
            promotion(1),
        ]);
        assert!(matches!(bench.reported()[..], [ToSwitch::Report { .. }, ToSwitch::Beat(_)]));
        bench
    }

    pub fn tick(&mut self) -> Time {
        self.processor.tick(self.now, &mut self.wires)
    }

    /// Lets time pass, with a turn at each deadline that the processor asks for, while the controller answers pings.
    pub fn pass(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.tick().clamp(self.now + Duration::from_nanos(1), end);
            self.event(Event::Frame(CONTROLLER, &encode(&FromController::Pong(self.now))));
        }
    }

    pub fn event(&mut self, event: Event<'_, HostEvent>) {
        self.processor.handle(self.now, event, &mut self.wires);
        self.tick();
    }

    pub fn say(&mut self, client: u64, message: FromTask) {
        self.event(Event::Mail(HostEvent::Message(ClientId(client), message)));
    }

    pub fn vanish(&mut self, client: u64) {
        self.event(Event::Mail(HostEvent::Gone(ClientId(client))));
    }

    pub fn update(&mut self, changes: Vec<Change>) {
        self.version += 1;
        let update = Update { version: Version(self.version), last_id: 0, changes };
        self.event(Event::Frame(CONTROLLER, &encode(&FromController::Update(update))));
    }

    pub fn snapshot(&mut self, view: View) {
        self.event(Event::Frame(CONTROLLER, &encode(&FromController::Snapshot(view))));
    }

    pub fn settle(&mut self, request: RequestId, outcome: Outcome) {
        self.event(Event::Frame(CONTROLLER, &encode(&FromController::Outcome(request, outcome))));
    }

    pub fn switch_link(&self) -> LinkId {
        LinkId(self.wires.dialled)
    }

    pub fn switch_says(&mut self, message: &ToProcessor) {
        self.event(Event::Frame(self.switch_link(), &encode(message)));
    }

    pub fn take<T: serde::de::DeserializeOwned>(&mut self, link: LinkId) -> Vec<T> {
        self.wires.frames.extract_if(.., |(on, _)| *on == link).map(|(_, frame)| decode(&frame).unwrap()).collect()
    }

    pub fn reported(&mut self) -> Vec<ToSwitch> {
        self.take(self.switch_link())
    }

    /// The commands that were sent since the last call of this function. A repeated command is listed once.
    pub fn proposals(&mut self) -> Vec<(RequestId, Command)> {
        let proposed =
            |message| if let ToController::Propose(id, command, _) = message { Some((id, command)) } else { None };
        self.take(CONTROLLER).into_iter().filter_map(proposed).collect::<BTreeMap<_, _>>().into_iter().collect()
    }

    #[track_caller]
    pub fn proposal(&mut self) -> (RequestId, Command) {
        let [only] = self.proposals().try_into().expect("exactly one command");
        only
    }

    pub fn ask_to_open(&mut self, client: u64, kind: TaskKind, credential: &str) {
        let (name, class, group, private_pages, memory_on, maps) = Default::default();
        let task = NewTask {
            name,
            tenant: "ann".into(),
            class,
            group,
            kind,
            private_pages,
            memory_on,
            maps,
            ..NewTask::default()
        };
        self.say(
            client,
            FromTask::Call(Call::Open {
                version: PROTOCOL_VERSION,
                credential: credential.into(),
                task,
                service: None,
            }),
        );
    }

    /// Opens task `id` for client `id`.
    pub fn open(&mut self, id: u64, kind: TaskKind) -> ControlPage {
        self.ask_to_open(id, kind, "ann");
        let (request, _) = self.proposal();
        self.settle(request, admitted(id));
        self.processor.host().sent.clear();
        self.control_page(id)
    }

    pub fn control_page(&mut self, client: u64) -> ControlPage {
        self.processor.host().control_pages[&ClientId(client)].clone()
    }

    /// The messages that were sent to clients since the last call of this function.
    pub fn heard(&mut self) -> Vec<(u64, FromProcessor)> {
        self.processor.host().sent.drain(..).map(|(client, message, _)| (client.0, message)).collect()
    }
}
