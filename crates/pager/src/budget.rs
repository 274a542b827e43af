//! The cap on local memory, shared by all of a task's address spaces. Everything here is in pages.

use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::abi::BATCH_PAGES;
use crate::clock::{MOMENTS_PER_CAP, Moment};
use crate::crew::lock;
use crate::table::Census;

/// The most that is kept free, so that faults need not wait for evictions.
const RESERVE_MAX: i64 = 4096;
/// How long an eviction counts towards the reserve.
const MEMORY: Duration = Duration::from_millis(32);
const BATCH_PAGES_MIN: usize = 32;

pub struct Budget {
    cap: i64,
    charged: AtomicI64,
    pinned: AtomicI64,
    /// A fork doubles the pages that are charged without using more memory. This much of the excess is tolerated
    /// while eviction works it off, so that the child need not wait for all of that.
    allowance: AtomicI64,
    evicted: AtomicI64,
    /// A count of evictions that fades, and when it last changed.
    evicted_lately: AtomicI64,
    last_eviction: Mutex<Instant>,
}

impl Budget {
    pub fn new(cap: i64) -> Self {
        let [charged, pinned, allowance, evicted, evicted_lately] = Default::default();
        Self { cap, charged, pinned, allowance, evicted, evicted_lately, last_eviction: Instant::now().into() }
    }

    pub fn cap(&self) -> i64 {
        self.cap
    }

    /// How much to keep free. It follows the demand, since each free page costs faults to a program that nearly fits.
    pub fn reserve(&self) -> i64 {
        let least = (self.cap / 4).min(4 * self.crumbs());
        (least + self.evicted_lately.load(Relaxed) / 3).min((self.cap / 32).clamp((self.cap / 4).min(256), RESERVE_MAX))
    }

    fn crumbs(&self) -> i64 {
        self.batch().cast_signed() as i64 / 2
    }

    /// How many pages to evict at a time. A reclaimer and its port hold about four copies of a batch.
    pub fn batch(&self) -> usize {
        usize::try_from(self.cap / 256).unwrap_or(0).clamp(BATCH_PAGES_MIN, BATCH_PAGES)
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
        if free < self.crumbs() { 0 } else { free }
    }

    /// How many pages must go for the reserve to be whole under the cap itself.
    pub fn excess(&self) -> i64 {
        self.charged() + self.reserve() - self.cap
    }

    pub fn count_evictions(&self, pages: usize) {
        let (pages, mut last) = (pages.cast_signed() as i64, lock(&self.last_eviction));
        let left = MEMORY.saturating_sub(std::mem::replace(&mut *last, Instant::now()).elapsed());
        let faded =
            self.evicted_lately.load(Relaxed) * i64::from(left.subsec_micros()) / i64::from(MEMORY.subsec_micros());
        self.evicted_lately.store(faded + pages, Relaxed);
        self.evicted.fetch_add(pages, Relaxed);
    }

    pub fn has_evicted(&self) -> bool {
        self.evicted.load(Relaxed) > 0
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_grows_with_demand_and_falls_back() {
        let budget = Budget::new(1 << 18);
        let least = budget.reserve();
        budget.count_evictions(1 << 20);
        assert_eq!((least, budget.reserve()), (256, RESERVE_MAX));
        std::thread::sleep(MEMORY);
        budget.count_evictions(0);
        assert_eq!(budget.reserve(), least);
    }
}
