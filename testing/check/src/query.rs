//! The questions that a recorder in another process can put to the checkers, as JSON, through `fatewire judge`.
//!
//! The audit's scenarios each record only a part of what [`judge`](crate::judge) needs, so they ask for one check at a time.

use crate::record::{Death, NEVER, Nanos, RegionIndex, TaskIndex};
use crate::{Finding, Limits, Record, Tally, fence, oracle, verdict};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A record, and what to work out from it.
#[derive(Deserialize)]
pub enum Query {
    /// Checks each page's history for durability, linearizability and fencing.
    Pages(Record),
    /// Checks that no request was acknowledged after its task had been declared dead.
    Answers(Record),
    /// Asks who must go down in a failure that has not happened yet.
    Domain {
        /// Everything that has happened so far.
        record: Record,
        /// The failure. Its `tasks` are the tasks that crash.
        death: Death,
        /// A task that exits at that time, with its exit status. The task's class decides whether that is a failure.
        exit: Option<(TaskIndex, i32)>,
    },
    /// Asks which regions are derived from which.
    Links {
        /// Everything that has happened so far.
        record: Record,
        /// The time at which the links must hold.
        now: Nanos,
    },
}

/// The answer to a [`Query`].
#[derive(Serialize)]
#[serde(untagged)]
pub enum Answer {
    /// The checks that were made, by the number of the promise.
    Findings(BTreeMap<usize, Finding>),
    /// The tasks that fail, and the regions that break.
    Domain(Vec<TaskIndex>, Vec<RegionIndex>),
    /// Pairs of a source region and a region that is derived from it.
    Links(Vec<(RegionIndex, RegionIndex)>),
}

impl Query {
    /// Runs the checker that the query asks for.
    ///
    /// # Panics
    ///
    /// Panics if the record is inconsistent: an index is out of range, or two writes to one page store the same value.
    pub fn answer(self) -> Answer {
        let mut tally = Tally::default();
        match self {
            Self::Pages(record) => {
                verdict::check_pages(&record, record.ops_by_start(), &fence::declarations(&record), &mut tally);
            }
            Self::Answers(record) => {
                let unlimited = Limits { notice: NEVER, answer: NEVER };
                fence::check_answers(&record, &fence::declarations(&record), unlimited, &mut tally);
            }
            Self::Domain { mut record, mut death, exit } => {
                if let Some((task, status)) = exit {
                    record.tasks[task].exit(status, death.declared.start);
                    if record.tasks[task].crashed != NEVER {
                        death.tasks.push(task);
                    }
                }
                let (tasks, regions) = oracle::predict(&record, &record.ops_by_start(), &death);
                return Answer::Domain(tasks, regions);
            }
            Self::Links { record, now } => {
                return Answer::Links(oracle::links_at(&record, &record.ops_by_start(), now));
            }
        }
        Answer::Findings(tally.findings().map(|(promise, finding)| (promise as usize, finding.clone())).collect())
    }
}
