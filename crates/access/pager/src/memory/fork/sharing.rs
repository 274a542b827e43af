//! Measures how many pages are charged more than once, because forked processes share them.
//!
//! The kernel copies a shared page at the first write and tells nobody. Its proportional set sizes show what is still
//! shared, but reading one walks the process's page tables. So a thread of its own does that, and only while the task
//! would be over its cap without sharing.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::Thread;
use std::time::{Duration, Instant};

use crate::cap::budget::Budget;
use crate::memory::space::Space;
use crate::pager::Pager;
use crate::proc;
use crate::threads::lock;

/// Most forks are followed by an exec within the shortest period, and need no measurement.
const PERIOD_MIN: Duration = Duration::from_millis(20);
const PERIOD_MAX: Duration = Duration::from_secs(1);
/// The period is at least this many times as long as a measurement takes, and may grow to ten times that.
const PERIOD_PER_COST: u32 = 10;
/// The count may be wrong by the cap divided by this before it is measured more often.
const ERROR_SHARE: i64 = 64;

#[derive(Default)]
pub struct Sharing {
    /// The count after the last measurement.
    count: AtomicI64,
    /// Whether the thread is about to measure, and so need not be called.
    is_called: AtomicBool,
    /// Whether it waits for a call, however long that takes.
    is_resting: AtomicBool,
    thread: Mutex<Option<Thread>>,
}

impl Sharing {
    /// Has the count measured soon, if it matters and nobody is following it, or forks and exits have moved it.
    pub fn keep_up(&self, pager: &Arc<Pager>) {
        let has_moved = (pager.budget.shared() - self.count.load(Relaxed)).abs() > error_max(&pager.budget);
        let is_due = (has_moved || self.is_resting.load(Relaxed)) && self.matters(&pager.budget);
        if !is_due || self.is_called.load(Relaxed) || self.is_called.swap(true, Relaxed) {
            return;
        }
        let mut thread = lock(&self.thread);
        if let Some(thread) = &*thread {
            return thread.unpark();
        }
        let pager = Arc::clone(pager);
        let started = std::thread::Builder::new().name("sharing".into()).spawn(move || pager.sharing.follow(&pager));
        *thread = started.ok().map(|started| started.thread().clone());
        // If no thread can be had, the next call tries again.
        self.is_called.fetch_and(thread.is_some(), Relaxed);
    }

    /// Wakes the thread, so that it ends with the servers.
    pub fn shut_down(&self) {
        lock(&self.thread).as_ref().inspect(|thread| thread.unpark());
    }

    fn matters(&self, budget: &Budget) -> bool {
        (budget.shared() > 0 || self.count.load(Relaxed) > 0) && budget.relies_on_sharing()
    }

    fn follow(&self, pager: &Arc<Pager>) {
        let (budget, mut least, mut period) = (&pager.budget, PERIOD_MIN, PERIOD_MIN);
        while !pager.servers.is_shut_down() {
            self.is_resting.store(false, Relaxed);
            self.is_called.store(true, Relaxed);
            std::thread::park_timeout(least);
            if self.matters(budget) {
                let (began, changes) = (Instant::now(), budget.sharing_changes());
                let error = measure(pager).map(|count| budget.correct_shared(count, changes, error_max(budget)));
                least = (began.elapsed() * PERIOD_PER_COST).max(PERIOD_MIN);
                let is_steady = error.is_some_and(|error| error.abs() <= error_max(budget) / 2);
                period = if is_steady { (period * 3 / 2).clamp(least, PERIOD_MAX.max(least * 10)) } else { least };
            }
            self.count.store(budget.shared(), Relaxed);
            pager.make_room();
            let rests = !self.matters(budget);
            self.is_resting.store(rests, Relaxed);
            self.is_called.store(false, Relaxed);
            if !pager.servers.is_shut_down() {
                std::thread::park_timeout(if rests { Duration::MAX } else { period.saturating_sub(least) });
            }
        }
    }
}

fn error_max(budget: &Budget) -> i64 {
    budget.cap() / ERROR_SHARE
}

/// Counts each shared page once for every sharer but one. `None` if a large process is coming or going.
fn measure(pager: &Pager) -> Option<i64> {
    let mut kib = 0;
    for space in pager.all_spaces() {
        let Some(family) = space.family.get().filter(|family| family.has_several()) else { continue };
        let sizes = match sizes(&space) {
            Ok(sizes) => sizes,
            // The pages of a process that forbids inspection are charged in full.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => continue,
            Err(_) if space.local_pages.load(Relaxed) <= error_max(&pager.budget) => continue,
            Err(_) => return None,
        };
        let size = |label| proc::word_after(&sizes, label).and_then(|kib| kib.parse::<i64>().ok()).unwrap_or(0);
        kib += size("Anonymous:") - size("Pss_Anon:");
        family.set_shared(&space, size("Shared_Dirty:") / 4);
    }
    // Locked pages may be among them, and were never charged.
    Some((kib / 4 - pager.budget.pinned()).max(0))
}

/// Reads `smaps_rollup`. A process's first thread may have exited long before the others.
fn sizes(space: &Space) -> io::Result<String> {
    let process = *space.process.get().ok_or(ErrorKind::NotFound)?;
    let read = |thread| proc::read(thread, "smaps_rollup");
    read(process).or_else(|_| read(proc::threads(process).pop().ok_or(ErrorKind::NotFound)?))
}
