//! Fails the tasks that the controller may have forgotten something about, when the processor enters a new era.
//!
//! Such a task would go on outside its failure domain, or wait for ever for pages that no row places.

use crate::Processor;
use crate::host::Host;
use crate::task::{Stage, Task};
use fatewire_wire::Time;
use fatewire_wire::control_page::Cell;
use fatewire_wire::domain::Cause;
use fatewire_wire::era::WENT_BACK;
use fatewire_wire::view::View;

impl<H: Host> Processor<H> {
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
                self.crash(now, id, Cause::gone_back());
            }
        }
    }

    /// Enters a new era. Unless the log `is_whole`, it lacks something that this processor was told, and every task fails.
    pub(crate) fn rejoin(&mut self, now: Time, is_whole: bool) {
        let view = self.uplink.view();
        let tasks = self.tasks.iter().filter(|(_, task)| matches!(task.stage, Stage::Running | Stage::Crashed));
        if is_whole {
            self.ahead_of_rows =
                tasks.filter(|(_, task)| has_later_generation(task, view)).map(|(id, _)| *id).collect();
            return;
        }
        let (known, unknown): (Vec<_>, _) = tasks.map(|(id, _)| *id).partition(|id| view.tasks.contains_key(id));
        for id in known {
            self.crash(now, id, Cause::gone_back());
        }
        // These have no row that a declaration could change.
        let cause = format!("{WENT_BACK} to before its admission");
        self.notify_all(now, unknown.iter().map(|id| (*id, cause.clone())).collect());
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
