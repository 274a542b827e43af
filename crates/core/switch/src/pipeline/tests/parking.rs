//! Tests that ports cannot make a pipeline keep an unbounded amount of parked requests or data.

use crate::pipeline::*;
use fatewire_wire::page::SLOTS_PER_PORT;
use fatewire_wire::view::TableSizes;
use fatewire_wire::{Closure, Endpoint, Identity, PAGE_SIZE, PortId, SwitchEpoch, TaskId};
use zerocopy::IntoBytes;

struct NullIo;

impl Io<Mail> for NullIo {
    fn dial(&mut self, _: &Endpoint) -> LinkId {
        unreachable!("no request reaches a group")
    }

    fn send(&mut self, _: LinkId, _: &[u8], _: &[u8]) {}

    fn close(&mut self, _: LinkId) {
        panic!("the ports keep to their credits");
    }

    fn post(&mut self, _: Lane, _: Mail) {}
}

/// Opens a port's link, and sends as many requests as its credits allow, all for a mapping that does not exist.
fn fill_port(pipeline: &mut Pipeline, link: u64, op: Op, body: &[u8]) {
    let port = Identity::Port(RackId(0), PortId { task: TaskId(1), index: 0 });
    pipeline.handle(Time(1), Event::Accepted(LinkId(link), port), &mut NullIo);
    for slot in (0_u16..).take(SLOTS_PER_PORT) {
        let (serial, mapping, page) = (0.into(), u64::MAX.into(), 0.into());
        let request = Request {
            op,
            slot: slot.into(),
            serial,
            generation: 0.into(),
            mapping,
            page,
            arg: 0.into(),
            expiry: u64::MAX.into(),
        };
        pipeline.handle(Time(1), Event::Frame(LinkId(link), &[request.as_bytes(), body].concat()), &mut NullIo);
    }
}

#[test]
fn only_so_many_requests_wait_for_rows_that_may_never_come() {
    let tables = Tables::new(TableSizes::default());
    tables.begin_switch_epoch(SwitchEpoch(1));
    let mut pipeline = Pipeline::new(RackId(0), PipelineId(0), tables.clone());
    let ask = |pipeline: &mut Pipeline, link| fill_port(pipeline, link, Op::Read, &[]);
    // These requests first wait for the lease. Only once that is granted do they wait for their mapping.
    for link in 0..100 {
        ask(&mut pipeline, link);
    }
    tables.set_lease(Time::NEVER);
    tables.changed();
    pipeline.tick(Time(1), &mut NullIo);
    for link in 100..200 {
        ask(&mut pipeline, link);
    }
    assert!((1..=4096).contains(&pipeline.parked.len()), "{} wait", pipeline.parked.len());
}

#[test]
fn only_so_many_pages_are_kept_for_writes_that_wait() {
    let tables = Tables::new(TableSizes::default());
    tables.begin_switch_epoch(SwitchEpoch(1));
    let mut pipeline = Pipeline::new(RackId(0), PipelineId(0), tables);
    let kept = |pipeline: &Pipeline| pipeline.parked.iter().filter_map(Parked::body).map(<[u8]>::len).sum::<usize>();
    for link in 0..20 {
        fill_port(&mut pipeline, link, Op::Write, &[1; PAGE_SIZE]);
    }
    assert_eq!((pipeline.parked.len(), kept(&pipeline)), (20 * SLOTS_PER_PORT, 1 << 20));
    pipeline.handle(Time(1), Event::Closed { link: LinkId(0), closure: Closure::Broken }, &mut NullIo);
    assert_eq!(kept(&pipeline), 0);
    fill_port(&mut pipeline, 20, Op::Write, &[1; PAGE_SIZE]);
    assert_eq!(kept(&pipeline), 1 << 20);
    pipeline.handle(Time(1), Event::Accepted(LinkId(21), Identity::Part("relay".into())), &mut NullIo);
    for link in 22..60 {
        fill_port(&mut pipeline, link, Op::Write, &[1; PAGE_SIZE]);
    }
    assert_eq!(kept(&pipeline), 32 << 20);
}
