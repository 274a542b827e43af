//! Fails the tasks of which the controller has forgotten something, when the processor enters a new era.
//!
//! Such a task would go on outside its failure domain, or wait for ever for pages that no row places.

use crate::Processor;
use crate::growth::{FORGOTTEN, is_among};
use crate::host::Host;
use crate::proposals::Proposal;
use crate::task::{Stage, Task};
use fatewire_wire::command::Command;
use fatewire_wire::control_page::Cell;
use fatewire_wire::domain::Cause;
use fatewire_wire::era::Progress;
use fatewire_wire::view::View;
use fatewire_wire::{EraId, MapId, TaskId, Time};
use std::collections::{BTreeMap, BTreeSet};

const FORGOTTEN_RESET: &str = "a recovery of the controller forgot that a region of it was reset or untainted";

impl<H: Host> Processor<H> {
    /// Tells the controller, once in each era, that the tasks have been compared with its rows. Locks wait for that.
    pub(crate) fn report_comparison(&mut self, now: Time) {
        let (view, Some(processor)) = (self.uplink.view(), self.uplink.me()) else { return };
        let era = view.era.id;
        // A new incarnation has no task from an earlier era, unless those were handed over to it.
        let is_due = |last: Option<EraId>| last.map_or(!self.tasks.is_empty(), |last| last != era);
        if view.alive(processor).is_some() && is_due(self.reported_era.replace(era)) {
            let ending =
                self.tasks.iter().filter(|(_, task)| task.stage != Stage::Running).map(|(id, _)| *id).collect();
            self.propose(now, Command::ReportCompared { processor, era, ending }, Proposal::Comparison);
        }
    }

    /// Decides on the tasks that had a later generation than the era's first rows. If the switch that told them has
    /// vouched, those rows were only late.
    pub(crate) fn judge_generations(&mut self, now: Time) {
        let view = self.uplink.view();
        if view.era.is_in_doubt {
            return;
        }
        let is_replaced = view.active.is_some_and(|active| active.epoch.is_of(view.era.id));
        for id in std::mem::take(&mut self.ahead_of_rows) {
            if is_replaced && self.tasks.contains_key(&id) {
                self.crash(now, id, Cause::Crashed(FORGOTTEN_RESET.into()));
            }
        }
    }

    /// Compares the tasks with the era's first rows. If the log `is_whole`, it has all that this processor was told, and
    /// any difference is due to a command that is still unanswered.
    pub(crate) fn rejoin(&mut self, now: Time, is_whole: bool) {
        let view = self.uplink.view();
        let mut mappings: BTreeMap<TaskId, BTreeSet<MapId>> = BTreeMap::new();
        for (id, row) in &view.mappings {
            mappings.entry(row.task).or_default().insert(*id);
        }
        let (mut unknown, mut changed) = (Vec::new(), Vec::new());
        self.ahead_of_rows.clear();
        for (id, task) in self.tasks.iter().filter(|(_, task)| matches!(task.stage, Stage::Running | Stage::Crashed)) {
            if !is_whole && !view.tasks.contains_key(id) {
                unknown.push(*id);
            } else if has_later_generation(task, view) {
                if is_whole { self.ahead_of_rows.push(*id) } else { changed.push((*id, FORGOTTEN_RESET)) }
            } else if !is_whole && !task.mounts.iter().all(|mount| view.tasks[id].mounts.contains(mount)) {
                changed.push((*id, "a recovery of the controller forgot that it uses a mount"));
            } else if !is_whole && let Some(why) = difference(task, &mappings.remove(id).unwrap_or_default(), view) {
                changed.push((*id, why));
            }
        }
        self.tasks.values_mut().for_each(|task| task.last_change = None);
        for (id, why) in changed {
            self.crash(now, id, Cause::Crashed(why.into()));
        }
        // These have no row that a declaration could change. Their marks taint what they wrote.
        let cause = "the controller refuses it after a recovery, which forgot its admission";
        self.notify_all(now, unknown.iter().map(|id| (*id, cause.to_owned())).collect());
    }
}

/// Whether a switch has told the task of a generation that the rows lack. Its control page would record no more touches.
fn has_later_generation(task: &Task, view: &View) -> bool {
    let mut cells = task.cells.iter().enumerate().filter_map(|(index, it)| Some(Cell { index, mapping: (*it)? }));
    cells.any(|cell| {
        let row = view.regions.get(&task.regions[&cell.mapping]);
        row.is_some_and(|row| row.generation < task.control_page.touch(cell).0)
    })
}

/// How a task differs from the rows, which give it these `mappings`.
fn difference(task: &Task, mappings: &BTreeSet<MapId>, view: &View) -> Option<&'static str> {
    let regions = task.regions.values().filter_map(|region| view.regions.get(region));
    let extents: Vec<_> = regions.flat_map(|row| &row.extents).copied().collect();
    if !task.grown.iter().all(is_among(&extents)) {
        return Some(FORGOTTEN);
    }
    if task.uses_locks {
        return Some("a recovery of the controller may have forgotten its locks");
    }
    // A mapping that began and ended within the lost entries leaves no difference, but output may be derived from it.
    // Nor does a cap, which has no row.
    let has_last_change =
        task.last_change.is_none_or(|(era, version)| view.era.follows_on(era, Progress { version, last_id: 0 }));
    (!has_last_change || !task.regions.keys().eq(mappings))
        .then_some("a recovery of the controller forgot what it has mapped or unmapped, or its cap")
}
