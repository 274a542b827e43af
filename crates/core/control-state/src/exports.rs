//! Fences the earlier exports of a volume, for a client that changes exports.
//!
//! They fail like any task, so none of their writes takes effect after the declaration, even if they are paused or cut off.

use crate::{CommandResult, Rack};
use fatewire_wire::TaskId;
use fatewire_wire::command::{Refusal, TaskKind};
use fatewire_wire::domain::Cause;
use std::collections::BTreeSet;

impl Rack {
    pub(crate) fn fence_exports(&mut self, tenant: &str, task: TaskId) -> CommandResult {
        if self.tenant_of(task).is_none_or(|it| it != tenant) {
            return Err(Refusal::Fenced("the export has ended".into()));
        }
        let cause = Cause::Error(format!("was fenced by the exclusive export {}", self.running(task)?.name));
        let mappings = &self.view().mappings;
        let shared =
            self.index.maps_of_task.of(task).flat_map(|own| self.index.maps_of_region.of(mappings[&own].region));
        let is_earlier_export = |other: &TaskId| *other < task && self.state.tasks[other].kind == TaskKind::Export;
        let earlier: BTreeSet<_> = shared.map(|it| mappings[&it].task).filter(is_earlier_export).collect();
        earlier.iter().for_each(|other| self.condemn(*other, cause.clone()));
        earlier.first().map_or(Ok(()), |other| {
            Err(Refusal::Busy(format!("export {} has yet to be declared dead", self.state.tasks[other].name)))
        })
    }
}
