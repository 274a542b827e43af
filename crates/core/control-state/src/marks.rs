//! Holds back the answer to a clean end or an unmap until the switch has cleared its [marks](fatewire_wire::marks).

use crate::{Feature, Rack};
use fatewire_wire::derived::Pending;
use fatewire_wire::view::{Change, MappingRow, RegionState};
use fatewire_wire::{MapId, TaskId};

impl Rack {
    /// Asks the switch to clear the marks of a mapping that is about to end cleanly.
    pub(crate) fn begin_clearing(&mut self, mapping: MapId) {
        let view = self.view();
        let MappingRow { task, region, .. } = view.mappings[&mapping];
        let row = &view.regions[&region];
        // The marks of a tainted region are void once it is untainted.
        if row.state == RegionState::Sound && row.extents.first().is_some_and(|it| view.groups[&it.group].keeps_marks) {
            self.record(Change::Pending(Pending::Clear(region, mapping), true));
            self.state.clearing.insert(mapping, task);
        }
    }

    /// Asks the switch to clear the marks that a failing task has left on regions that it cannot taint. Their class was
    /// taintable once, and the next switch would take the marks for a reason to taint them.
    pub(crate) fn clear_harmless_marks(&mut self, task: TaskId) {
        for mapping in self.index.maps_of_task.list(task) {
            if self.has(Feature::HarmlessMarksGo) && !self.view().mappings[&mapping].rule.taints {
                self.begin_clearing(mapping);
                // A failed task's name is free at once, so nothing waits for this.
                self.state.clearing.remove(&mapping);
            }
        }
    }

    /// The tasks of which some mapping has marks left to clear, with repeats.
    pub(crate) fn clearing_tasks(&self) -> impl Iterator<Item = TaskId> {
        self.state.clearing.values().copied()
    }
}
