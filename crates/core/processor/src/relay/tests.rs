use super::*;
use fatewire_wire::page::{Greeting, Status};
use fatewire_wire::{Generation, SwitchEpoch, TaskId, encode};
use std::ops::Range;
use zerocopy::IntoBytes;

/// The trunks, in the order of their dials.
const TRUNKS: [u64; 5] = [100, 101, 102, 103, 104];

#[derive(Default)]
struct Links {
    dials: u64,
    sent: Vec<(u64, Vec<u8>)>,
    closed: Vec<u64>,
}

impl Io<Switch> for Links {
    fn dial(&mut self, _: &Endpoint) -> LinkId {
        self.dials += 1;
        LinkId(TRUNKS[0] + self.dials - 1)
    }

    fn send(&mut self, link: LinkId, head: &[u8], body: &[u8]) {
        self.sent.push((link.0, [head, body].concat()));
    }

    fn close(&mut self, link: LinkId) {
        self.closed.push(link.0);
    }

    fn post(&mut self, _: Lane, _: Switch) {}
}

fn request(op: Op, slot: u16) -> Request {
    let (serial, generation, mapping, page, arg, expiry) = Default::default();
    Request { op, slot: slot.into(), serial, generation, mapping, page, arg, expiry }
}

struct Rig(Relay, Links);

impl Rig {
    /// A relay with a port on each of these links.
    fn new(links: Range<u64>) -> Self {
        let mut rig = Self(Relay::new(RackId(0), 1), Links::default());
        rig.follow(1);
        links.for_each(|link| rig.accept(link, 1, 0));
        rig
    }

    fn handle(&mut self, event: Event<'_, Switch>) {
        self.0.handle(Time(0), event, &mut self.1);
    }

    fn follow(&mut self, epoch: u64) {
        let address = ([127, 0, 0, 1], 1).into();
        self.handle(Event::Mail(Switch { switch_epoch: SwitchEpoch(epoch), name: String::new(), address }));
    }

    fn accept(&mut self, link: u64, epoch: u64, pipeline: u16) {
        self.handle(Event::Accepted(LinkId(link), Identity::Port(RackId(0), PortId { task: TaskId(link), index: 0 })));
        self.hear(link, &encode(&Via { switch: SwitchEpoch(epoch), pipeline: PipelineId(pipeline) }));
    }

    /// Returns the links on which the frame made the relay send.
    fn hear(&mut self, link: u64, frame: &[u8]) -> Vec<u64> {
        self.1.sent.clear();
        self.handle(Event::Frame(LinkId(link), frame));
        self.1.sent.iter().map(|(link, _)| *link).collect()
    }

    /// Returns how many of the requests took each trunk.
    fn ask(&mut self, link: u64, op: Op, slots: Range<u16>) -> [usize; 5] {
        let body = if op == Op::Write { &[7][..] } else { &[] };
        let trunks: Vec<_> =
            slots.filter_map(|slot| self.hear(link, &[request(op, slot).as_bytes(), body].concat()).pop()).collect();
        TRUNKS.map(|trunk| trunks.iter().filter(|it| **it == trunk).count())
    }

    fn carry_back(&mut self, trunk: u64, link: u64, frame: &[u8]) -> Vec<u64> {
        let mut switch = Links::default();
        Channel(link).send(LinkId(trunk), frame, &[], &mut switch);
        self.hear(trunk, &switch.sent[0].1)
    }

    fn answer(&mut self, trunk: u64, link: u64, slot: u16, status: Status) {
        let reply = Reply::to(&request(Op::Read, slot), status, Generation(0));
        assert_eq!(self.carry_back(trunk, link, reply.as_bytes()), [link]);
    }
}

#[test]
fn a_port_that_breaks_the_protocol_loses_only_its_own_link_and_a_takeover_ends_all() {
    let mut rig = Rig::new(4..7);
    rig.handle(Event::Accepted(LinkId(1), Identity::Port(RackId(1), PortId { task: TaskId(1), index: 0 })));
    rig.accept(2, 2, 0);
    rig.accept(3, 1, 1);
    rig.hear(4, &encode(&Signal::Close(Channel(6))));
    assert_eq!(rig.1.dials, 1);
    assert_eq!((0..SLOTS_PER_PORT).flat_map(|_| rig.ask(5, Op::Read, 0..1)).sum::<usize>(), SLOTS_PER_PORT);
    rig.ask(5, Op::Read, 0..1);
    assert!(rig.1.sent.iter().all(|(_, frame)| *frame == encode(&Signal::Close(Channel(5)))));
    assert_eq!(rig.ask(6, Op::Read, 0..1), [1, 0, 0, 0, 0]);
    rig.follow(2);
    assert_eq!(rig.1.closed, [1, 2, 3, 4, 5, TRUNKS[0], 6, TRUNKS[1]]);
}

#[test]
fn no_miss_and_no_light_request_shares_a_trunk_with_bulk() {
    let mut rig = Rig::new(1..20);
    assert!((1..9).all(|link| rig.ask(link, Op::Write, 0..200) == [4, 196, 0, 0, 0]));
    assert!((9..18).all(|link| rig.ask(link, Op::Write, 0..200) == [0, 196, 4, 0, 0]));
    assert_eq!(rig.ask(18, Op::Read, 0..100), [4, 0, 0, 28, 68]);
    assert!([1, 19].into_iter().all(|link| rig.ask(link, Op::Read, 200..201) == [1, 0, 0, 0, 0]));
}

#[test]
fn a_place_on_the_first_trunk_is_freed_by_its_own_final_answer_or_its_port_s_end() {
    let mut rig = Rig::new(1..20);
    assert_eq!(rig.ask(1, Op::Read, 0..100)[0] + rig.ask(2, Op::Write, 0..4)[0], DEMAND_DEPTH + SPARE_PLACES);
    for (link, (trunk, slot, status, spare)) in (3..).zip([
        (TRUNKS[0], 10, Status::Waiting, 0),
        (TRUNKS[1], 99, Status::Ok, 0),
        (TRUNKS[0], 10, Status::Retry, 1),
        (TRUNKS[0], 0, Status::Ok, 0),
    ]) {
        rig.answer(trunk, 1, slot, status);
        assert_eq!(rig.ask(link, Op::Write, 0..2)[0], spare, "slot {slot}");
    }
    assert_eq!(rig.ask(1, Op::Read, 200..202)[0], 1);
    rig.handle(Event::Closed { link: LinkId(2), closure: fatewire_wire::Closure::Ended });
    assert_eq!((10..20).map(|link| rig.ask(link, Op::Write, 0..1)[0]).sum::<usize>(), 4);
}

#[test]
fn a_port_s_channels_act_as_one_link() {
    let mut rig = Rig::new(1..4);
    (1..3).for_each(|link| _ = rig.ask(link, Op::Write, 0..100));
    let greeting = encode(&Greeting { switch: SwitchEpoch(1), clock: Time(0) });
    assert_eq!([TRUNKS[1], TRUNKS[0]].map(|trunk| rig.carry_back(trunk, 1, &greeting).len()), [1, 0]);
    assert!(rig.hear(TRUNKS[1], &encode(&Signal::Close(Channel(1)))).contains(&TRUNKS[0]));
    rig.hear(TRUNKS[1], b"malformed");
    assert_eq!(rig.1.sent, [(TRUNKS[0], encode(&Signal::Close(Channel(2))))]);
    assert_eq!(rig.1.closed, [1, TRUNKS[1], 2]);
}
