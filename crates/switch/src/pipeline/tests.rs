//! What a port can make a pipeline keep.

use super::*;
use fatewire_wire::page::SLOTS_PER_PORT;
use fatewire_wire::view::TableSizes;
use fatewire_wire::{Endpoint, Identity, PortId, SwitchEpoch, TaskId};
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

#[test]
fn only_so_many_requests_wait_for_rows_that_may_never_come() {
    let tables = Tables::new(TableSizes::default());
    tables.begin_reign(SwitchEpoch(1));
    let mut pipeline = Pipeline::new(RackId(0), PipelineId(0), tables.clone());
    let ask = |pipeline: &mut Pipeline, link| {
        let port = Identity::Port(RackId(0), PortId { task: TaskId(1), index: 0 });
        pipeline.handle(Time(1), Event::Accepted(LinkId(link), port), &mut Void);
        for slot in (0_u16..).take(SLOTS_PER_PORT) {
            let (serial, mapping, page) = (0.into(), u64::MAX.into(), 0.into());
            let request = Request { op: Op::Read, slot: slot.into(), serial, mapping, page, arg: 0.into() };
            pipeline.handle(Time(1), Event::Frame(LinkId(link), request.as_bytes()), &mut Void);
        }
    };
    // The first ones wait for the lease, and only then for their mapping.
    (0..100).for_each(|link| ask(&mut pipeline, link));
    tables.set_lease(Time::NEVER);
    tables.changed();
    pipeline.tick(Time(1), &mut Void);
    (100..200).for_each(|link| ask(&mut pipeline, link));
    assert!((1..=4096).contains(&pipeline.parked.len()), "{} wait", pipeline.parked.len());
}
