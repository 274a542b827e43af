//! Grows and shrinks tasks' private regions.
//!
//! A recovery of the controller can lose an extent that holds a program's pages. They would read as zeros once the region
//! had grown again, so the task fails instead.

use crate::Processor;
use crate::host::Host;
use crate::proposals::Proposal;
use fatewire_wire::command::{Command, Outcome, Refusal, Reply};
use fatewire_wire::domain::Cause;
use fatewire_wire::view::Extent;
use fatewire_wire::{GroupId, TaskId, Time};
use std::collections::BTreeSet;
use std::ops::Range;

const FORGOTTEN: &str = "a recovery of the controller lost part of its memory";

impl<H: Host> Processor<H> {
    pub(crate) fn shrink(&mut self, now: Time, id: TaskId, pages: Range<u64>) {
        self.task(id).grown.retain(|extent| extent.first < pages.start || pages.end < extent.end());
        self.propose(now, Command::Shrink { task: id, pages }, Proposal::Growth(id));
    }

    /// Answers a task's `Grow` or `Shrink`.
    pub(crate) fn growth_answered(&mut self, now: Time, id: TaskId, mut outcome: Outcome) {
        if let (Ok(Reply::Attached(attachment)), Some(task)) = (&outcome, self.tasks.get_mut(&id)) {
            if task.grown.iter().all(is_among(&attachment.extents)) {
                task.grown.clone_from(&attachment.extents);
            } else {
                self.crash(now, id, Cause::Crashed(FORGOTTEN.into()));
                outcome = Err(Refusal::Fenced(FORGOTTEN.into()));
            }
        }
        self.mapping_answered(id, None, outcome);
    }
}

fn is_among(extents: &[Extent]) -> impl Fn(&Extent) -> bool + use<> {
    let groups: BTreeSet<GroupId> = extents.iter().map(|extent| extent.group).collect();
    move |extent| groups.contains(&extent.group)
}
