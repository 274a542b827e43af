//! Counts of a task's faults, and of the time for which its threads have waited for them.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The totals over all of a task's address spaces.
#[derive(Default)]
pub struct Totals {
    pub faults: AtomicU64,
    /// The faults on pages whose contents had been evicted.
    pub remote_faults: AtomicU64,
    pub stall_nanos: AtomicU64,
}

/// The pages of one address space for which threads wait. It lives in the table, whose lock a fault holds anyway.
#[derive(Default)]
pub struct Stalls {
    /// Each with the time at which the pager heard of it. Two threads that wait for one page count once.
    waiting: Vec<(u64, Instant)>,
    faults: u64,
    remote_faults: u64,
    stalled: Duration,
}

impl Stalls {
    pub fn begin(&mut self, page: u64, heard: Instant, is_remote: bool) {
        if self.waiting.iter().all(|(other, _)| *other != page) {
            self.waiting.push((page, heard));
            self.faults += 1;
            self.remote_faults += u64::from(is_remote);
        }
    }

    /// Ends the waits for these pages, which have been filled or will be asked for again.
    pub fn end(&mut self, pages: &Range<u64>) {
        for (_, heard) in self.waiting.extract_if(.., |(page, _)| pages.contains(page)) {
            self.stalled += heard.elapsed();
        }
    }

    /// Moves the counts to the task's totals.
    pub fn flush(&mut self, totals: &Totals) {
        let nanos = u64::try_from(std::mem::take(&mut self.stalled).as_nanos()).unwrap_or(0);
        totals.faults.fetch_add(std::mem::take(&mut self.faults), Relaxed);
        totals.remote_faults.fetch_add(std::mem::take(&mut self.remote_faults), Relaxed);
        totals.stall_nanos.fetch_add(nanos, Relaxed);
    }

    /// Whether enough has been counted to be worth a [`Stalls::flush`], which touches memory that all servers share.
    pub fn is_flush_due(&self) -> bool {
        self.faults >= 64 || self.stalled >= Duration::from_millis(1)
    }
}
