//! Which tasks may run: the lease, the tasks that the switch holds, and the pagers that have yet to obey.

use fatewire_wire::{TaskId, Time};
use std::collections::BTreeSet;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Holds {
    lease: Time,
    /// The tasks that the last hold named. Their admissions may not have been answered here yet.
    held: BTreeSet<TaskId>,
    /// Held `run` tasks whose pagers have not yet confirmed that the program is frozen.
    unfrozen: BTreeSet<TaskId>,
    /// Failed `run` tasks whose pagers have not yet confirmed that they have signalled the program.
    unsignalled: BTreeSet<TaskId>,
    last_signal: Time,
}

impl Holds {
    /// The record of a processor that takes over this lease from another.
    pub fn with_lease(lease: Time) -> Self {
        Self { lease, ..Self::default() }
    }

    /// When the lease runs out.
    pub fn lease(&self) -> Time {
        self.lease
    }

    /// Extends the lease, and returns whether a pager may have frozen its program for lack of one.
    pub fn renew(&mut self, now: Time, asked: Time, length: Duration) -> bool {
        let lapsed = self.lease < now + length / 2;
        self.lease = self.lease.max(asked.min(now) + length);
        lapsed
    }

    pub fn is_held(&self, id: TaskId) -> bool {
        self.held.contains(&id)
    }

    /// Records that just these tasks are held. Returns those that were not before, and those that no longer are.
    pub fn replace(&mut self, tasks: Vec<TaskId>) -> [Vec<TaskId>; 2] {
        let before = std::mem::replace(&mut self.held, tasks.into_iter().collect());
        [self.held.difference(&before), before.difference(&self.held)].map(|ids| ids.copied().collect())
    }

    pub fn await_freeze(&mut self, id: TaskId) {
        self.unfrozen.insert(id);
    }

    /// Stops waiting for a task's program to be frozen, and returns whether it was awaited.
    pub fn excuse(&mut self, id: TaskId) -> bool {
        self.unfrozen.remove(&id)
    }

    /// Whether the hold may be confirmed to the switch.
    pub fn are_all_frozen(&self) -> bool {
        self.unfrozen.is_empty()
    }

    pub fn await_signal(&mut self, id: TaskId) {
        self.unsignalled.insert(id);
    }

    /// Records that a task's program has been signalled, and returns whether that was awaited.
    pub fn note_signal(&mut self, now: Time, id: TaskId) -> bool {
        let was_awaited = self.unsignalled.remove(&id);
        if was_awaited {
            self.last_signal = now;
        }
        was_awaited
    }

    pub fn unsignalled(&self) -> impl Iterator<Item = &TaskId> {
        self.unsignalled.iter()
    }

    /// When a pager last confirmed that it had signalled its program.
    pub fn last_signal(&self) -> Time {
        self.last_signal
    }
}
