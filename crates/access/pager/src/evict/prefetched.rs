//! Pages that were brought in ahead of need. They are evicted first, so that they displace nothing else.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};

use crate::memory::space::Space;

#[derive(Default)]
pub struct Streams {
    /// Those that long sequential scans have read.
    pub scans: Queue,
    /// Those that were filled with zeros, and may never have been touched.
    pub zeros: Queue,
}

/// Runs of such pages, the oldest first.
#[derive(Default)]
pub struct Queue {
    runs: VecDeque<(Weak<Space>, Range<u64>)>,
    pages: u64,
}

impl Queue {
    /// Adds a run. Beyond `most` pages the oldest are left to the clock.
    pub fn push(&mut self, space: &Arc<Space>, run: Range<u64>, most: u64) {
        self.pages += run.end - run.start;
        self.runs.push_back((Arc::downgrade(space), run));
        while self.pages > most {
            self.pop();
        }
    }

    /// Takes about `wanted` pages' worth of the oldest runs, all in one space, unless only `keep` pages are left.
    pub fn take(&mut self, wanted: u64, keep: u64) -> Option<(Arc<Space>, Vec<Range<u64>>)> {
        let (space, first) = loop {
            let (space, run) = (self.pages > keep).then(|| self.pop())??;
            if let Some(space) = space.upgrade() {
                break (space, run);
            }
        };
        let (until, mut runs) =
            (self.pages.saturating_sub(wanted - (first.end - first.start).min(wanted)), vec![first]);
        while self.pages > until && self.runs.front().is_some_and(|(next, _)| next.as_ptr() == Arc::as_ptr(&space)) {
            runs.extend(self.pop().map(|(_, run)| run));
        }
        Some((space, runs))
    }

    fn pop(&mut self) -> Option<(Weak<Space>, Range<u64>)> {
        self.runs.pop_front().inspect(|(_, run)| self.pages -= run.end - run.start)
    }
}
