//! Ends and unmaps that the controller has accepted, but completes only after the switch has reported on the task's
//! writes, its task group and its mounts.
//!
//! A processor blade is not told when a row is deleted, so it repeats the command until the answer is final.

use crate::Processor;
use crate::endings::Batch;
use crate::host::Host;
use crate::proposals::Proposal;
use fatewire_wire::command::{Command, Outcome, Refusal, Reply};
use fatewire_wire::{MapId, TaskId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// The bounds on the wait before a command is repeated. The switch's report takes about one commit, so the first wait
/// is short. Each further wait is as long as all the earlier ones together.
const ASK_AFTER_MIN: Duration = Duration::from_millis(1);
const ASK_AFTER_MAX: Duration = Duration::from_millis(100);

/// After this long, the caller gets a refusal that says what the command is waiting for.
const EXPLAIN_AFTER: Duration = Duration::from_secs(3);

pub(crate) struct Pending {
    /// When the controller first answered that each task's end or unmap was pending.
    since: BTreeMap<TaskId, Time>,
    unmaps: Batch<(TaskId, MapId)>,
}

impl Pending {
    pub fn new() -> Self {
        Self { since: BTreeMap::new(), unmaps: Batch::new() }
    }

    /// When the next unmap is to be repeated.
    pub fn due(&self) -> Time {
        self.unmaps.due()
    }

    /// Interprets the outcome of a task's end or unmap. `Ok` holds the time at which to repeat the command. `Err` means
    /// that the caller must be answered now, and holds the refusal, or `None` if the command succeeded.
    pub fn follow(&mut self, now: Time, task: TaskId, outcome: &Outcome) -> Result<Time, Option<Refusal>> {
        let since = self.since.remove(&task).unwrap_or(now);
        match outcome {
            Ok(Reply::Pending(tasks)) if tasks.contains(&task) && now.since(since) < EXPLAIN_AFTER => {
                self.since.insert(task, since);
                Ok(now + now.since(since).clamp(ASK_AFTER_MIN, ASK_AFTER_MAX))
            }
            Ok(Reply::Pending(tasks)) if tasks.contains(&task) => Err(Some(Refusal::Busy(
                "no switch has said yet who wrote its taintable regions, that their blades know of its end, or that its group and its mounts are alive; see `fatewire status`".to_owned(),
            ))),
            other => Err(other.as_ref().err().cloned()),
        }
    }
}

impl<H: Host> Processor<H> {
    pub(crate) fn unmap_answered(&mut self, now: Time, id: TaskId, mapping: MapId, outcome: Outcome) {
        match self.pending.follow(now, id, &outcome) {
            Ok(again) => self.pending.unmaps.add(again, (id, mapping)),
            Err(refusal) => self.mapping_answered(id, Some(mapping), refusal.map_or(outcome, Err)),
        }
    }

    /// Repeats the unmaps that are due, and returns when the next one will be.
    pub(crate) fn repeat_unmaps(&mut self, now: Time) -> Time {
        for (task, mapping) in self.pending.unmaps.take(now).unwrap_or_default() {
            self.propose(now, Command::Unmap { task, mapping }, Proposal::Unmap(task, mapping));
        }
        self.pending.due()
    }
}
