//! The cap on local memory, shared by all of a task's address spaces. Everything here is in pages.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use crate::abi::BATCH_PAGES;
use crate::clock::{MOMENTS_PER_CAP, Moment};
use crate::table::Census;

/// The most that is kept free, so that faults need not wait for evictions.
const RESERVE_MAX: i64 = 4096;

/// Less than the reserve divided by this is not worth handing out.
const CRUMBS_SHARE: i64 = 16;
const BATCH_PAGES_MIN: usize = 32;

pub struct Budget {
    cap: i64,
    charged: AtomicI64,
    pinned: AtomicI64,
    /// A fork doubles the pages that are charged without using more memory. This much of the excess is tolerated
    /// while eviction works it off, so that the child need not wait for all of that.
    allowance: AtomicI64,
    evicted: AtomicI64,
}

impl Budget {
    pub fn new(cap: i64) -> Self {
        Self { cap, charged: 0.into(), pinned: 0.into(), allowance: 0.into(), evicted: 0.into() }
    }

    pub fn cap(&self) -> i64 {
        self.cap
    }

    pub fn reserve(&self) -> i64 {
        (self.cap / 32).clamp((self.cap / 4).min(256), RESERVE_MAX)
    }

    /// How many pages to evict at a time. A reclaimer and its port hold about four copies of a batch.
    pub fn batch(&self) -> usize {
        usize::try_from(self.cap / 1024).unwrap_or(0).clamp(BATCH_PAGES_MIN, BATCH_PAGES)
    }

    /// The most reads that one server may have in flight, which bounds its buffers.
    pub fn window(&self) -> usize {
        usize::try_from(self.cap / 128).unwrap_or(0).clamp(32, 256)
    }

    pub fn charged(&self) -> i64 {
        self.charged.load(Relaxed)
    }

    pub fn pinned(&self) -> i64 {
        self.pinned.load(Relaxed)
    }

    /// How many pages may be brought in now. The last few count as none, or faults that wait for room would take them
    /// one by one as they are freed, with nothing left for reading ahead.
    pub fn free(&self) -> i64 {
        let free = self.cap + self.allowance.load(Relaxed) - self.charged();
        if free < self.reserve() / CRUMBS_SHARE { 0 } else { free }
    }

    /// How many pages must go for the reserve to be whole under the cap itself.
    pub fn excess(&self) -> i64 {
        self.charged() + self.reserve() - self.cap
    }

    pub fn count_evictions(&self, pages: usize) {
        self.evicted.fetch_add(pages.cast_signed() as i64, Relaxed);
    }

    pub fn now(&self) -> Moment {
        let [low, high, ..] = (self.evicted.load(Relaxed) * i64::from(MOMENTS_PER_CAP) / self.cap).to_le_bytes();
        Moment::from_le_bytes([low, high])
    }

    pub fn tolerate(&self, pages: i64) {
        self.allowance.fetch_add(pages, Relaxed);
    }

    pub fn record(&self, before: Census, after: Census) {
        if after.pinned != before.pinned {
            self.pinned.fetch_add(after.pinned - before.pinned, Relaxed);
        }
        self.charge(after.charged - before.charged);
    }

    pub fn charge(&self, change: i64) {
        if change != 0 {
            self.charged.fetch_add(change, Relaxed);
        }
        // Half of what is freed may be used again at once, and half pays off the allowance.
        if change < 0 && self.allowance.load(Relaxed) > 0 {
            self.allowance
                .update(Relaxed, Relaxed, |allowance| (allowance + (change - 1) / 2).min(self.excess()).max(0));
        }
    }
}
