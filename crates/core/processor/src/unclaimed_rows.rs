//! Task rows that name this processor, and that no client owns.
//!
//! A row can be heard of before the answer to its admission, and an admission that timed out can still commit. So a
//! unclaimed row row is an orphan only once every admission that was open when it appeared has been answered.

use fatewire_wire::TaskId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct UnclaimedRows {
    /// The serials of unanswered admissions.
    open: BTreeSet<u64>,
    rows: BTreeMap<TaskId, UnclaimedRow>,
}

struct UnclaimedRow {
    /// The last admission that may own it.
    barrier: u64,
    failure: Option<String>,
}

impl UnclaimedRows {
    pub fn admission_opened(&mut self, serial: u64) {
        self.open.insert(serial);
    }

    pub fn admission_answered(&mut self, serial: u64) {
        self.open.remove(&serial);
    }

    /// Notes a row that no client owns, with its notice if it has had one.
    pub fn saw(&mut self, task: TaskId, failure: Option<String>) {
        let barrier = self.open.last().copied().unwrap_or(0);
        let unclaimed_row = self.rows.entry(task).or_insert(UnclaimedRow { barrier, failure: None });
        unclaimed_row.failure = unclaimed_row.failure.take().or(failure);
    }

    /// Gives a row to its client, and returns the notice that came ahead of it.
    pub fn claim(&mut self, task: TaskId) -> Option<String> {
        self.rows.remove(&task)?.failure
    }

    /// Takes the rows that nobody will claim.
    pub fn orphans(&mut self) -> impl Iterator<Item = TaskId> {
        let oldest = self.open.first().copied().unwrap_or(u64::MAX);
        self.rows.extract_if(.., move |_, unclaimed_row| unclaimed_row.barrier < oldest).map(|(task, _)| task)
    }
}
