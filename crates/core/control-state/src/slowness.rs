//! Records which memory blades the switch has found slow, and finds other blades for their copies.
//!
//! A slow copy stays a member until its replacement is whole, and for good if no quicker blade can safely take it.

use crate::place::{PlacementRequest, Ring};
use crate::query::EventKind;
use crate::state::State;
use crate::tier::Tier;
use crate::{Feature, Rack};
use fatewire_wire::view::{GroupRow, PartKind, PartState};
use fatewire_wire::{Incarnation, PartId};
use std::time::Duration;

fn complaint(by: Duration) -> String {
    format!("is slow: it answers {by:.1?} later than its peers, so its copies move to those that have room")
}

impl State {
    pub(crate) fn is_slow(&self, blade: PartId) -> bool {
        self.view.parts.get(&blade).is_some_and(|row| row.slow_by.is_some() && row.state != PartState::Dead)
    }
}

impl Rack {
    pub(crate) fn report_slowness(&mut self, blade: Incarnation, by: Option<Duration>) {
        let row = self.view().alive(blade).filter(|row| row.kind == PartKind::Memory);
        if row.is_none_or(|row| row.slow_by.is_some() == by.is_some()) {
            return;
        }
        self.edit_part(blade.part, |row| row.slow_by = by);
        for group in self.index.groups_on.list(blade.part).into_iter().filter(|_| by.is_some()) {
            self.edit_group(group, |row| _ = row.rebuild_target.take_if(|target| *target == blade));
        }
        self.unpark();
        self.plan_refill(blade.part);
        self.log_part(EventKind::Changed, blade.part, &by.map_or("is no longer slow".to_owned(), complaint));
    }

    /// What `status` says of a slow blade.
    pub(crate) fn slowness(&self, blade: PartId) -> Option<String> {
        let by = self.view().parts[&blade].slow_by.filter(|_| self.state.is_slow(blade))?;
        Some(format!("it {}", complaint(by)))
    }

    /// The blade that should take over a slow one's copy, if one of `request.beside` is slow.
    pub(crate) fn quicker_blade(&self, row: &GroupRow, ring: &Ring, request: &PlacementRequest) -> Option<PartId> {
        let slow = *request.beside.iter().find(|blade| self.state.is_slow(**blade))?;
        // The new copy's blade would be one more with which its tasks die.
        if self.has(Feature::RoomForThoseWhoRun) && self.dies_with_any_copy(row.region) {
            return None;
        }
        let beside: Vec<_> = request.beside.iter().copied().filter(|blade| *blade != slow).collect();
        let quick: Vec<_> = self.available_in(Tier::Memory).filter(|blade| !self.state.is_slow(*blade)).collect();
        let preferred: Vec<_> = quick.iter().copied().filter(|blade| request.prefer.contains(blade)).collect();
        let request = PlacementRequest { beside: &beside, ..*request };
        [preferred, quick].iter().find_map(|among| ring.pick_in_place_of(slow, among, &request))
    }
}
