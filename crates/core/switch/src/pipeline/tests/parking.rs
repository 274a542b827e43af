//! What a port can make a pipeline keep.

use crate::pipeline::*;
use fatewire_wire::page::SLOTS_PER_PORT;
use fatewire_wire::view::TableSizes;
use fatewire_wire::{Endpoint, Identity, PAGE_SIZE, PortId, SwitchEpoch, TaskId};
use zerocopy::IntoBytes;

struct Void;

impl Io<Mail> for Void {
    fn dial(&mut self, _: &Endpoint) -> LinkId {
        unreachable!("no request reaches a group")
    }

    fn send(&mut self, _: LinkId, _: &[u8], _: &[u8]) {}

    fn close(&mut self, _: LinkId) {
        panic!("the ports keep to their credits");
    }

    fn post(&mut self, _: Lane, _: Mail) {}
}

/// A new link sends all that its credits allow, for a mapping that does not exist.
fn fill_port(pipeline: &mut Pipeline, link: u64, op: Op, body: &[u8]) {
    let port = Identity::Port(RackId(0), PortId { task: TaskId(1), index: 0 });
    pipeline.handle(Time(1), Event::Accepted(LinkId(link), port), &mut Void);
    for slot in (0_u16..).take(SLOTS_PER_PORT) {
        let (serial, mapping, page) = (0.into(), u64::MAX.into(), 0.into());
        let request = Request { op, slot: slot.into(), serial, generation: 0.into(), mapping, page, arg: 0.into() };
        pipeline.handle(Time(1), Event::Frame(LinkId(link), &[request.as_bytes(), body].concat()), &mut Void);
    }
}

#[test]
fn only_so_many_requests_wait_for_rows_that_may_never_come() {
    let tables = Tables::new(TableSizes::default());
    tables.begin_switch_epoch(SwitchEpoch(1));
    let mut pipeline = Pipeline::new(RackId(0), PipelineId(0), tables.clone());
    let ask = |pipeline: &mut Pipeline, link| fill_port(pipeline, link, Op::Read, &[]);
    // The first ones wait for the lease, and only then for their mapping.
    (0..100).for_each(|link| ask(&mut pipeline, link));
    tables.set_lease(Time::NEVER);
    tables.changed();
    pipeline.tick(Time(1), &mut Void);
    (100..200).for_each(|link| ask(&mut pipeline, link));
    assert!((1..=4096).contains(&pipeline.parked.len()), "{} wait", pipeline.parked.len());
}

#[test]
fn only_so_many_pages_are_kept_for_writes_that_wait() {
    let tables = Tables::new(TableSizes::default());
    tables.begin_switch_epoch(SwitchEpoch(1));
    let mut pipeline = Pipeline::new(RackId(0), PipelineId(0), tables);
    let kept = |pipeline: &Pipeline| pipeline.parked.iter().filter_map(Parked::body).map(<[u8]>::len).sum::<usize>();
    (0..20).for_each(|link| fill_port(&mut pipeline, link, Op::Write, &[1; PAGE_SIZE]));
    assert_eq!((pipeline.parked.len(), kept(&pipeline)), (20 * SLOTS_PER_PORT, 1 << 20));
    pipeline.handle(Time(1), Event::Closed { link: LinkId(0), refused: false }, &mut Void);
    assert_eq!(kept(&pipeline), 0);
    fill_port(&mut pipeline, 20, Op::Write, &[1; PAGE_SIZE]);
    assert_eq!(kept(&pipeline), 1 << 20);
}
