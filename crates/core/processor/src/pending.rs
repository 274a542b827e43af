//! Ends and unmaps that the controller has taken in, and completes only after the switch's survey.
//!
//! A processor blade does not hear that a row has gone, so it sends the command again until the answer is final.

use crate::Processor;
use crate::endings::Batch;
use crate::host::Host;
use crate::machine::Proposal;
use fatewire_wire::command::{Command, Outcome, Refusal, Reply};
use fatewire_wire::{MapId, TaskId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A survey takes about one commit. Each further wait is as long as all the earlier ones, within these bounds.
const ASK_AFTER_MIN: Duration = Duration::from_millis(1);
const ASK_AFTER_MAX: Duration = Duration::from_millis(100);

/// After this long, a caller is told what it waits for.
const EXPLAIN_AFTER: Duration = Duration::from_secs(3);

pub(crate) struct Pending {
    /// When each task's step was first found pending.
    since: BTreeMap<TaskId, Time>,
    unmaps: Batch<(TaskId, MapId)>,
}

impl Pending {
    pub fn new() -> Self {
        Self { since: BTreeMap::new(), unmaps: Batch::new() }
    }

    /// When to ask again about a task's step, or else the final answer for its caller.
    pub fn follow(&mut self, now: Time, task: TaskId, outcome: &Outcome) -> Result<Time, Option<Refusal>> {
        let since = self.since.remove(&task).unwrap_or(now);
        match outcome {
            Ok(Reply::Pending(tasks)) if tasks.contains(&task) && now.since(since) < EXPLAIN_AFTER => {
                self.since.insert(task, since);
                Ok(now + now.since(since).clamp(ASK_AFTER_MIN, ASK_AFTER_MAX))
            }
            Ok(Reply::Pending(tasks)) if tasks.contains(&task) => Err(Some(Refusal::Busy(
                "no switch has said yet who wrote its taintable regions, or that its mounts are alive; see `fatewire status`".to_owned(),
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

    /// Asks again about the unmaps that are due, and returns when more will be.
    pub(crate) fn repeat_unmaps(&mut self, now: Time) -> Time {
        for (task, mapping) in self.pending.unmaps.take(now).unwrap_or_default() {
            self.propose(now, Command::Unmap { task, mapping }, Proposal::Unmap(task, mapping));
        }
        self.pending.unmaps.due()
    }
}
