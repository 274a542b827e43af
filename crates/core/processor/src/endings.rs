//! Reports crashes, clean ends and delivered notices to the controller. They are sent in batches, and repeated until
//! they are committed.

use crate::Processor;
use crate::host::Host;
use crate::proposals::Proposal;
use crate::task::Stage;
use fatewire_wire::command::{Command, Outcome, Refusal, TaskEnd};
use fatewire_wire::local::Answer;
use fatewire_wire::{TaskId, Time};
use std::time::Duration;

/// The delay before a delivered notice is confirmed. Confirmations are not urgent, and their commits must not compete
/// with the notices of other tasks.
const CONFIRM_DELAY: Duration = Duration::from_millis(50);

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Items that are sent together, at the earliest of their deadlines.
pub(crate) struct Batch<T> {
    items: Vec<T>,
    due: Time,
}

impl<T> Batch<T> {
    pub fn new() -> Self {
        Self { items: Vec::new(), due: Time::NEVER }
    }

    pub fn add(&mut self, by: Time, item: T) {
        self.items.push(item);
        self.due = self.due.min(by);
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// Adds items that the controller refused, to be sent again after `RETRY_DELAY`.
    pub fn retry(&mut self, now: Time, items: impl IntoIterator<Item = T>) {
        for item in items {
            self.add(now + RETRY_DELAY, item);
        }
    }

    pub fn take(&mut self, now: Time) -> Option<Vec<T>> {
        (self.due <= now).then(|| std::mem::replace(self, Self::new()).items)
    }
}

impl<H: Host> Processor<H> {
    /// Schedules the message that tells the controller that a task has had its notice.
    pub(crate) fn confirm_notice(&mut self, now: Time, id: TaskId) {
        self.ends.add(now + CONFIRM_DELAY, (id, TaskEnd::Confirmed));
    }

    /// Proposes the batches that are due, and returns when the next one will be.
    pub(crate) fn propose_endings(&mut self, now: Time) -> Time {
        for orphan in self.unclaimed_rows.orphans() {
            self.ends.add(now + CONFIRM_DELAY, (orphan, TaskEnd::Confirmed));
        }
        // Each batch of crashes makes the switch compute a domain, so only one batch is in flight and later crashes
        // accumulate.
        if !self.condemning
            && let Some(tasks) = self.crashes.take(now)
        {
            self.condemning = true;
            self.propose(now, Command::Condemn { tasks: tasks.clone() }, Proposal::Condemn(tasks));
        }
        if let Some(tasks) = self.ends.take(now) {
            self.propose(now, Command::EndTasks { tasks: tasks.clone() }, Proposal::End(tasks));
        }
        if self.condemning { self.ends.due } else { self.crashes.due.min(self.ends.due) }
    }

    pub(crate) fn ends_answered(&mut self, now: Time, tasks: Vec<(TaskId, TaskEnd)>, outcome: &Outcome) {
        for (id, end) in tasks {
            let refusal = match self.pending.follow(now, id, outcome) {
                Ok(again) => {
                    self.ends.add(again, (id, end));
                    continue;
                }
                Err(refusal) => refusal,
            };
            if refusal.is_some() {
                self.ends.retry(now, [(id, end)]);
            }
            let Some(task) = self.tasks.get_mut(&id) else { continue };
            let answer = match (&task.stage, &refusal) {
                (Stage::Failed(cause), _) => Err(Refusal::Fenced(cause.clone())),
                (_, Some(refusal)) => Err(refusal.clone()),
                (_, None) => {
                    task.stage = Stage::Ended;
                    Ok(Answer::Done)
                }
            };
            task.forgotten |= refusal.is_none();
            let closer = task.client.filter(|client| self.clients.take_close(*client));
            self.answer_stop_waiters(id, answer.as_ref().err());
            if let Some(client) = closer {
                self.answer(client, answer);
            }
            self.drop_if_done(id);
        }
    }

    /// Drops a task's record once the controller has deleted its row and its client has disconnected.
    pub(crate) fn drop_if_done(&mut self, id: TaskId) {
        if self.tasks.get(&id).is_some_and(|task| task.forgotten && task.client.is_none()) {
            let task = self.tasks.remove(&id).expect("just looked up");
            for mapping in task.cells.into_iter().flatten() {
                self.volumes.end(&task.tenant, mapping);
            }
        }
    }
}
