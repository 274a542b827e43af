//! Tests of the port's state machine against a scripted switch.

use fatewire_port::{Core, Error, Op, Options, split};
use fatewire_wire::command::Attachment;
use fatewire_wire::control_page::{Cell, ControlPage, State, Switch};
use fatewire_wire::domain::Edge;
use fatewire_wire::page::{Greeting, Reply, Request, SLOTS_PER_PORT, Status, Watermark};
use fatewire_wire::view::Extent;
use fatewire_wire::watermarks::Watermarks;
use fatewire_wire::*;
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use std::time::Duration;
use zerocopy::IntoBytes;

const CELL: Cell = Cell { index: 0, mapping: MapId(5) };
const WRITE: Op<'_> = Op::Write { page: 3, offset: 8, data: b"data" };

#[derive(Default)]
struct Wires {
    dialled: Vec<Endpoint>,
    closed: Vec<LinkId>,
    sent: Vec<(LinkId, Vec<u8>)>,
    crosses_hosts: bool,
}

impl Io<()> for Wires {
    fn dial(&mut self, to: &Endpoint) -> LinkId {
        self.dialled.push(to.clone());
        LinkId(self.dialled.len() as u64)
    }
    fn send(&mut self, link: LinkId, head: &[u8], body: &[u8]) {
        self.sent.push((link, [head, body].concat()));
    }
    fn close(&mut self, link: LinkId) {
        self.closed.push(link);
    }
    fn post(&mut self, _: Lane, (): ()) {}
    fn crosses_hosts(&self, _: LinkId) -> bool {
        self.crosses_hosts
    }
}

struct Scene {
    now: Time,
    control_page: ControlPage,
    port: Core,
    io: Wires,
    done: Vec<(u64, Result<Vec<u8>, Error>)>,
}

fn extents() -> Vec<Extent> {
    let extent =
        |n: u16| Extent { first: u64::from(n) * 10, pages: 10, group: GroupId(n.into()), pipeline: PipelineId(n) };
    (0..3).map(extent).collect()
}

impl Scene {
    fn new(options: Options) -> Self {
        let (control_page, now) = (ControlPage::on_heap(&[]), Time(1000));
        control_page.assign(CELL);
        let mut port = Core::new(now, control_page.clone(), options);
        let attachment = Attachment {
            mapping: CELL.mapping,
            region: RegionId(4),
            bytes: 30 << 12,
            durable: false,
            last_mounted_at: None,
            is_read_only: false,
            compress: false,
            extents: extents(),
        };
        port.attach(&attachment).unwrap();
        let scene = Self { now, control_page, port, io: Wires::default(), done: Vec::new() };
        scene.crown(1);
        scene
    }

    /// A port whose first link has been greeted, with [`WRITE`] in flight on it.
    fn writing(options: Options) -> Self {
        let mut scene = Self::new(options);
        scene.submit(1, WRITE).unwrap();
        scene.greet(1);
        scene
    }

    fn crown(&self, switch_epoch: u64) {
        let (name, address) = (format!("s{switch_epoch}"), ([127, 0, 0, 1], 1).into());
        self.control_page.set_switch(&Switch { switch_epoch: SwitchEpoch(switch_epoch), name, address });
    }

    fn submit(&mut self, token: u64, op: Op<'_>) -> Result<(), Error> {
        self.port.submit(self.now, token, CELL.mapping, op, &mut self.io)
    }

    fn event(&mut self, event: Event<'_, ()>) {
        let completion = self.port.handle(self.now, event, &mut self.io);
        self.done.extend(completion.map(|done| (done.token, done.result.map(<[u8]>::to_vec))));
    }

    fn pass(&mut self, millis: u64) -> Time {
        self.now = self.now + Duration::from_millis(millis);
        self.port.tick(self.now, &mut self.io, |done| self.done.push((done.token, done.result.map(<[u8]>::to_vec))))
    }

    fn greet(&mut self, switch_epoch: u64) {
        let link = LinkId(self.io.dialled.len() as u64);
        self.event(Event::Frame(link, &encode(&Greeting { switch: SwitchEpoch(switch_epoch), clock: Time(0) })));
    }

    /// Answers the `nth` frame that the port has sent.
    fn answer(&mut self, nth: usize, status: Status, body: &[u8]) {
        self.answer_at(nth, status, Watermark::default(), body);
    }

    fn answer_at(&mut self, nth: usize, status: Status, watermark: Watermark, body: &[u8]) {
        let (link, frame) = &self.io.sent[nth];
        let Request { slot, serial, .. } = Request::parse(frame).unwrap().0;
        let reply = Reply { status, slot, serial, generation: 0.into(), watermark: watermark.0.into() };
        self.event(Event::Frame(*link, &[reply.as_bytes(), body].concat()));
    }

    fn request(&self, nth: usize) -> Request {
        Request::parse(&self.io.sent[nth].1).unwrap().0
    }

    /// Each sending has its own expiry, and is otherwise the same.
    fn assert_sent_alike_on(&self, links: &[u64]) {
        let alike = |(link, frame): &(LinkId, Vec<u8>)| {
            let (request, body) = Request::parse(frame).unwrap();
            (link.0, Request { expiry: 0.into(), ..request }.as_bytes().to_vec(), body.to_vec())
        };
        let (_, head, body) = alike(&self.io.sent[0]);
        let expected = links.iter().map(|link| (*link, head.clone(), body.clone()));
        assert_eq!(self.io.sent.iter().map(alike).collect::<Vec<_>>(), expected.collect::<Vec<_>>());
    }
}

/// A port that has sent a write and two reads of whole pages.
fn paging(compress: bool, crosses_hosts: bool) -> Scene {
    let (mut scene, mapping, region) = (Scene::new(Options::default()), CELL.mapping, RegionId(4));
    scene.port.detach(mapping);
    let (bytes, extents) = (30 << 12, extents());
    scene
        .port
        .attach(&Attachment {
            mapping,
            region,
            bytes,
            durable: false,
            last_mounted_at: None,
            is_read_only: false,
            compress,
            extents,
        })
        .unwrap();
    scene.io.crosses_hosts = crosses_hosts;
    let ops = [Op::Write { page: 0, offset: 0, data: &[7; 4096] }, Op::Read { page: 1 }, Op::Read { page: 2 }];
    (0..).zip(ops).for_each(|(token, op)| scene.submit(token, op).unwrap());
    scene.greet(1);
    scene
}

#[test]
fn pages_are_packed_only_between_hosts_and_only_if_their_class_asks() {
    for (compress, crosses_hosts, packs) in [(true, true, true), (true, false, false), (false, true, false)] {
        let scene = paging(compress, crosses_hosts);
        assert_eq!([0, 1].map(|nth| scene.request(nth).arg.get() == fatewire_wire::page::PACKED), [packs; 2]);
        assert_eq!(scene.io.sent[0].1.len() - size_of::<Request>(), if packs { 512 } else { 4096 });
        assert_eq!(scene.port.unanswered_writes().collect::<Vec<_>>(), [(0, &[7; 4096][..])]);
    }
}

#[test]
fn a_packed_answer_that_does_not_unpack_fails_its_read_alone() {
    let mut scene = paging(true, true);
    let body = scene.io.sent[0].1[size_of::<Request>()..].to_vec();
    scene.answer(1, Status::Ok, &[1; 512]);
    scene.answer(2, Status::Ok, &body);
    assert!(matches!(&scene.done[..], [(1, Err(Error::Corrupt(_))), (2, Ok(page))] if *page == [7; 4096]));
    assert_eq!(scene.io.closed, []);
}

#[test]
fn an_answer_from_a_volume_raises_its_watermark_and_a_retry_does_not() {
    let (mut scene, watermarks) = (Scene::new(Options::default()), Watermarks::on_heap(3));
    scene.port.detach(CELL.mapping);
    let (mapping, region, extents) = (CELL.mapping, RegionId(4), extents());
    let volume = Attachment {
        mapping,
        region,
        bytes: 30 << 12,
        durable: true,
        last_mounted_at: None,
        is_read_only: false,
        compress: false,
        extents,
    };
    assert!(scene.port.attach(&volume).is_err(), "a volume was attached without its watermarks");
    scene.control_page.keep_watermarks(CELL.mapping, watermarks.clone());
    scene.port.attach(&volume).unwrap();
    let (all, watermark) = (|| (0..3).map(|extent| watermarks.get(extent)).max().unwrap(), Watermark(7));

    for token in [1, 2] {
        scene.submit(token, WRITE).unwrap();
    }
    scene.greet(1);
    scene.answer_at(0, Status::Ok, watermark, b"");
    assert_eq!(all(), watermark);
    scene.answer_at(1, Status::Retry, Watermark(9), b"");
    assert_eq!(all(), watermark);
    scene.answer_at(2, Status::Ok, Watermark(8), b"");
    assert_eq!(all(), Watermark(8));
    assert!(matches!(scene.done[..], [(1, Ok(_)), (2, Ok(_))]), "{:?}", scene.done);
}

#[test]
fn a_write_keeps_its_name_through_a_retry_a_lost_link_and_a_new_switch_epoch() {
    let mut scene = Scene::writing(Options::default());
    scene.answer(0, Status::Retry, b"");
    scene.event(Event::Closed { link: LinkId(1), closure: Closure::Broken });
    assert_eq!(scene.pass(0), scene.now + Duration::from_millis(1));
    scene.pass(1);
    scene.crown(2);
    scene.pass(0);
    assert_eq!(scene.io.dialled[2].name, "s2");
    scene.greet(2);
    scene.answer(3, Status::Ok, b"");
    scene.answer(3, Status::Ok, b"");
    scene.assert_sent_alike_on(&[1, 1, 2, 3]);
    assert_eq!(scene.done, [(1, Ok(vec![]))]);
    assert_eq!(scene.pass(0), Time::NEVER);
}

#[test]
fn an_answer_from_a_deposed_switch_is_recorded_and_withheld() {
    let mut scene = Scene::writing(Options::default());
    scene.crown(2);
    scene.answer(0, Status::Ok, b"");
    scene.pass(0);
    assert_eq!((scene.done.len(), scene.control_page.touch(CELL).1), (0, Edge::WROTE));
    scene.assert_sent_alike_on(&[1, 2]);
}

#[test]
fn a_link_to_another_switch_epoch_answers_nothing() {
    let mut scene = Scene::new(Options::default());
    scene.submit(1, WRITE).unwrap();
    scene.greet(2);
    scene.answer(0, Status::Ok, b"");
    assert_eq!((scene.done.len(), &scene.io.closed[..]), (0, &[LinkId(1)][..]));
}

#[test]
fn a_hold_keeps_answers_until_it_ends_one_way_or_the_other() {
    for fails in [false, true] {
        let mut scene = Scene::writing(Options::default());
        scene.control_page.set_state(State::Held(1));
        scene.answer(0, Status::Ok, b"");
        scene.pass(1500);
        assert!(scene.done.is_empty() && scene.control_page.waiting().unwrap().contains("held"));
        if fails {
            scene.control_page.fail("m0 died");
            scene.pass(0);
            assert_eq!(scene.done, [(1, Err(Error::Failed("m0 died".into())))]);
            assert_eq!(scene.submit(2, WRITE), Err(Error::Failed("m0 died".into())));
        } else {
            scene.control_page.set_state(State::Open);
            scene.pass(0);
            scene.answer(1, Status::Ok, b"");
            scene.pass(0);
            assert_eq!(scene.done, [(1, Ok(vec![]))]);
        }
        assert_eq!(scene.control_page.waiting(), None);
    }
}

#[test]
fn a_deadline_names_the_reason_and_closes_the_link_before_the_slot_is_reused() {
    let mut scene = Scene::writing(Options { deadline: Some(Duration::from_secs(2)), ..Options::default() });
    scene.answer(0, Status::Waiting, b"m0 is silent");
    scene.pass(2000);
    assert_eq!(scene.done, [(1, Err(Error::TimedOut("m0 is silent".into())))]);
    scene.submit(2, WRITE).unwrap();
    assert_eq!((&scene.io.closed[..], scene.io.sent[1].0), (&[LinkId(1)][..], LinkId(2)));
    let serial = |nth: usize| Request::parse(&scene.io.sent[nth].1).unwrap().0.serial;
    assert!(serial(1) > serial(0) && serial(0) > 1000);
}

#[test]
fn a_port_with_a_late_answer_sleeps_until_it_must_say_why_or_give_up() {
    for (deadline, millis) in [(None, 1000), (Some(5000), 1000), (Some(300), 300)] {
        let mut scene = Scene::writing(Options { deadline: deadline.map(Duration::from_millis), ..Options::default() });
        let due = scene.now + Duration::from_millis(millis);
        assert_eq!([scene.pass(0), scene.pass(150)], [due; 2]);
        scene.pass(millis - 150);
        assert!(scene.port.waiting().is_some() || matches!(scene.done[..], [(1, Err(Error::TimedOut(_)))]));
    }
}

#[test]
fn a_wait_for_room_counts_only_if_another_request_passed_its_deadline_meanwhile() {
    let mut scene = Scene::writing(Options { deadline: Some(Duration::from_secs(2)), ..Options::default() });
    let queue = |scene: &mut Scene, token, at| {
        scene.port.submit_queued(scene.now, at, token, CELL.mapping, WRITE, &mut scene.io)
    };
    let start = scene.now;
    scene.answer(0, Status::Ok, b"");
    scene.pass(5000);
    queue(&mut scene, 2, start).unwrap();
    scene.pass(1500);
    let later = scene.now;
    assert_eq!(scene.done.len(), 1);
    scene.pass(500);
    assert_eq!(queue(&mut scene, 3, start), scene.done[1].1.clone().map(drop));
    queue(&mut scene, 4, later).unwrap();
    scene.pass(1400);
    assert_eq!(scene.done.len(), 2);
    scene.pass(100);
    assert!(matches!(scene.done[1..], [(2, Err(Error::TimedOut(_))), (4, Err(Error::TimedOut(_)))]));
}

#[test]
fn a_reason_to_wait_is_no_word_of_a_move_whatever_the_regions_generation() {
    let mut scene = Scene::writing(Options::default());
    let Request { slot, serial, .. } = Request::parse(&scene.io.sent[0].1).unwrap().0;
    let reply = Reply { status: Status::Waiting, slot, serial, generation: 9.into(), watermark: 0.into() };
    scene.event(Event::Frame(LinkId(1), &[reply.as_bytes(), b"m0 is silent"].concat()));
    scene.pass(1000);
    assert_eq!((scene.port.waiting(), scene.io.dialled.len()), (Some("m0 is silent"), 1));
}

#[test]
fn a_port_takes_no_more_than_its_credits_and_nothing_malformed() {
    let mut scene = Scene::new(Options::default());
    for op in [
        Op::Write { page: 0, offset: 0, data: b"" },
        Op::Write { page: 0, offset: PAGE_SIZE - 1, data: b"ab" },
        Op::Write { page: 0, offset: usize::MAX, data: b"a" },
        Op::Discard { page: 0, pages: 0 },
        Op::Probe { page: 0, pages: u32::MAX },
    ] {
        assert!(matches!(scene.submit(0, op), Err(Error::Invalid(_))), "{op:?}");
    }
    for _ in 0..SLOTS_PER_PORT {
        scene.submit(0, WRITE).unwrap();
    }
    assert_eq!(scene.submit(0, WRITE), Err(Error::Full));
}

#[test]
fn a_pipeline_in_demand_earns_a_link_within_the_bound() {
    let mut scene = Scene::new(Options { links_max: 2, direct_after: 1, ..Options::default() });
    for page in [0, 10, 10, 20, 20, 20, 10] {
        scene.submit(0, Op::Read { page }).unwrap();
    }
    assert_eq!(scene.io.sent.iter().map(|(link, _)| link.0).collect::<Vec<_>>(), [1, 1, 2, 1, 1, 1, 2]);
}

#[test]
fn a_pipeline_with_a_thin_share_never_earns_a_link() {
    let mut scene = Scene::new(Options { direct_after: 4, ..Options::default() });
    for nth in 0..250 {
        scene.submit(0, Op::Read { page: if nth % 10 == 9 { 10 } else { 0 } }).unwrap();
    }
    assert_eq!(scene.io.dialled.len(), 1);
}

#[test]
fn noise_from_the_switch_completes_each_request_at_most_once() {
    let mut random = StdRng::seed_from_u64(4);
    for _ in 0..5000 {
        let mut scene = Scene::new(Options::default());
        scene.submit(1, Op::Read { page: 0 }).unwrap();
        scene.greet(1);
        let (request, head) = (Request::parse(&scene.io.sent[0].1).unwrap().0, size_of::<Reply>());
        for _ in 0..4 {
            let mut frame = Reply::to(&request, Status::Ok, Generation(0)).as_bytes().to_vec();
            frame.resize([head, head + PAGE_SIZE, random.random_range(1..48)][random.random_range(0..3)], 0);
            let at = random.random_range(0..frame.len().min(head + 1));
            frame[at] = random.next_u32().to_le_bytes()[0] % 11;
            scene.event(Event::Frame(LinkId(1), &frame));
        }
        assert_eq!(scene.done.len() + scene.port.outstanding(), 1);
        assert!(scene.done.iter().flat_map(|done| &done.1).all(|page| matches!(page.len(), 0 | PAGE_SIZE)));
    }
}

#[test]
fn pieces_cover_their_range_exactly() {
    let mut random = StdRng::seed_from_u64(5);
    for _ in 0..2000 {
        let (offset, length) =
            (random.random_range(0..5u64) * 2048 + random.random_range(0..2), random.random_range(0..9) * 2048);
        let mut covered = 0;
        for piece in split::bytes(offset, length) {
            assert_eq!(piece.page * 4096 + piece.in_page.start as u64, offset + covered as u64);
            assert_eq!(piece.in_range, covered..covered + piece.in_page.len());
            assert!(!piece.in_page.is_empty() && piece.in_page.end <= PAGE_SIZE);
            covered = piece.in_range.end;
        }
        assert_eq!(covered, length);
    }
    let discards = [(7, 3), (10, 10), (20, 10), (30, 69)].map(|(page, pages)| Op::Discard { page, pages });
    assert_eq!(split::discards(&extents(), 7..99).collect::<Vec<_>>(), discards);
    assert_eq!(split::flushes(&extents(), 9..11).count(), 2);
    assert_eq!(split::flushes(&extents(), 0..u64::MAX).count(), 3);
}

#[test]
fn a_port_follows_an_extent_to_its_new_pipeline_whatever_it_is_attached_with() {
    let mut scene = Scene::writing(Options::default());
    scene.answer(0, Status::Moved, &7_u16.to_le_bytes());
    scene.pass(0);
    let (mapping, region) = (CELL.mapping, RegionId(4));
    scene
        .port
        .attach(&Attachment {
            mapping,
            region,
            bytes: 30 << 12,
            durable: false,
            last_mounted_at: None,
            is_read_only: false,
            compress: false,
            extents: extents(),
        })
        .unwrap();
    for _ in 0..200 {
        scene.submit(0, WRITE).unwrap();
    }
    let lanes: Vec<_> = scene.io.dialled.iter().map(|to| to.lane).collect();
    assert_eq!((lanes, &scene.io.closed), ([0, 7].map(|id| Lane::Data(PipelineId(id))).into(), &vec![LinkId(1)]));
    scene.io.sent.truncate(2);
    scene.assert_sent_alike_on(&[1, 2]);
}

#[test]
fn a_write_expires_at_the_switch_before_its_deadline_passes_at_the_port() {
    const READING: u64 = 77_000_000_000;
    let mut scene = Scene::writing(Options { deadline: Some(Duration::from_secs(30)), ..Options::default() });
    assert_eq!(scene.request(0).expiry, 0, "the switch's clock is not known yet");
    scene.pass(10_000);
    scene.answer(0, Status::Expired, &READING.to_le_bytes());
    assert_eq!(scene.request(1).expiry, READING + 18_000_000_000);
    assert_eq!(scene.request(1).serial, scene.request(0).serial);
    scene.submit(2, Op::Read { page: 0 }).unwrap();
    assert_eq!(scene.request(2).expiry, u64::MAX);
    scene.crown(2);
    scene.pass(0);
    assert_eq!(scene.request(3).expiry, 0, "another switch has another clock");
}

#[test]
fn a_write_that_an_untaint_expired_is_sent_again_under_its_serial_in_the_new_generation() {
    let mut scene = Scene::writing(Options::default());
    let reply = Reply::to(&scene.request(0), Status::Expired, Generation(3));
    scene.event(Event::Frame(LinkId(1), &[reply.as_bytes(), &[0; 8]].concat()));
    scene.answer(1, Status::Expired, &[0; 8]);
    for again in [scene.request(1), scene.request(2)] {
        assert_eq!((again.serial, again.generation.get()), (scene.request(0).serial, 3));
    }
}

#[test]
fn a_refusal_does_not_end_a_write_whose_earlier_sending_may_still_land() {
    for status in [Status::NoSpace, Status::Corrupt, Status::Invalid] {
        let mut scene = Scene::writing(Options { deadline: Some(Duration::from_secs(30)), ..Options::default() });
        scene.event(Event::Closed { link: LinkId(1), closure: Closure::Broken });
        scene.pass(1000);
        scene.event(Event::Frame(LinkId(2), &encode(&Greeting { switch: SwitchEpoch(1), clock: Time(1) })));
        for sending in 1..30 {
            assert!(scene.done.is_empty() && scene.request(sending).serial == scene.request(0).serial);
            scene.answer(sending, status, b"the cause");
            scene.pass(1000);
        }
        assert!(matches!(&scene.done[..], [(1, Err(Error::TimedOut(reason)))] if reason.contains("the cause")));
    }
}

#[test]
fn without_a_deadline_a_refusal_ends_a_write_only_once_its_earlier_sending_has_expired() {
    let mut scene = Scene::writing(Options::default());
    scene.answer(0, Status::Expired, &0_u64.to_le_bytes());
    assert_eq!(scene.request(1).expiry, 27_000_000_000);
    scene.event(Event::Closed { link: LinkId(1), closure: Closure::Broken });
    scene.pass(1000);
    scene.greet(1);
    for sending in 2..=31 {
        assert!(scene.done.is_empty() && scene.request(sending).serial == scene.request(0).serial);
        scene.answer(sending, Status::NoSpace, b"full");
        scene.pass(1000);
    }
    assert_eq!(scene.done, [(1, Err(Error::NoSpace("full".into())))]);
}

#[test]
fn a_write_waits_for_room_as_long_as_it_was_told_to() {
    let mut scene = Scene::writing(Options { room_wait: Duration::from_millis(300), ..Options::default() });
    for sending in 0..4 {
        assert!(scene.done.is_empty());
        scene.answer(sending, Status::NoSpace, b"full");
        scene.pass(100);
    }
    assert_eq!(scene.done, [(1, Err(Error::NoSpace("full".into())))]);
}

#[test]
fn an_abandoned_write_is_sent_again_only_if_an_earlier_sending_may_still_land() {
    let mut scene = Scene::writing(Options::default());
    scene.port.abandon(|token| token == 1);
    scene.answer(0, Status::Retry, b"");
    scene.pass(0);
    assert!(matches!(scene.done[..], [(1, Err(_))]) && scene.io.sent.len() == 1);

    let mut scene = Scene::writing(Options::default());
    scene.port.abandon(|token| token == 1);
    scene.event(Event::Closed { link: LinkId(1), closure: Closure::Broken });
    scene.pass(300);
    assert_eq!(scene.done, []);
    scene.assert_sent_alike_on(&[1, 2]);
}

#[test]
fn a_range_that_leaves_its_extent_is_carried_out_in_parts() {
    let mut scene = Scene::new(Options::default());
    scene.submit(1, Op::Probe { page: 5, pages: 12 }).unwrap();
    scene.greet(1);
    scene.answer(0, Status::TooLong, &3_u32.to_le_bytes());
    scene.answer(1, Status::Ok, &[0b101]);
    assert_eq!(scene.done, []);
    scene.answer(2, Status::Ok, &[0b0010_0001, 1]);
    assert_eq!([1, 2].map(|nth| (scene.request(nth).page.get(), scene.request(nth).pages())), [(5, 3), (8, 9)]);
    assert!(scene.request(1).serial < scene.request(2).serial);
    assert_eq!(scene.done, [(1, Ok(vec![0b0000_1101, 0b1001]))]);
}
