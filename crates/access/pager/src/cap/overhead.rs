//! Measures what a task costs its host besides its paged memory, so that the cap can cover that too.
//!
//! The kernel's own counts are read, which also catch what the pager never sees: the allocator's slack, touched parts
//! of shared rings, page tables, the first thread's stack and written pages of private file mappings.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fatewire_sys::ptrace::Tracee;

use crate::pager::Pager;
use crate::proc;

/// The time between measurements while the task pages, and while it does not.
const BUSY_PERIOD: Duration = Duration::from_millis(20);
const IDLE_PERIOD: Duration = Duration::from_secs(2);
/// The most processes that one measurement reads. It holds up the tracer for about 15 µs for each.
const PROCESSES_AT_ONCE: usize = 32;
/// The kernel's stack and records for a thread.
const THREAD_PAGES: i64 = 7;
/// The kernel's records for an address space, with those of its evictor, its anchor and its channel.
const SPACE_PAGES: i64 = 32;
/// The estimate rises at once and falls by this share of the difference, since buffers fill and empty all the time.
const DECAY_SHARE: i64 = 8;

pub struct Meter {
    last: Instant,
    /// The pages that each space had beyond its paged ones when it was last read, by its place.
    spaces: BTreeMap<u32, i64>,
    /// The place at which the next measurement begins.
    next: u32,
    estimate: i64,
}

impl Meter {
    pub fn new() -> Self {
        Self { last: Instant::now(), spaces: BTreeMap::new(), next: 0, estimate: 0 }
    }

    /// Measures if that is due, and returns how soon it must be called again. `spaces` gives a thread of each,
    /// and the count of its pages that are charged already.
    pub fn tick<'a>(
        &mut self,
        pager: &Arc<Pager>,
        spaces: impl FnOnce() -> BTreeMap<u32, (Tracee, &'a AtomicI64)>,
    ) -> Duration {
        let is_busy = pager.budget.awaits_measurement();
        let left = if is_busy { BUSY_PERIOD } else { IDLE_PERIOD }.saturating_sub(self.last.elapsed());
        if !left.is_zero() {
            return if is_busy { left } else { Duration::MAX };
        }
        let spaces = spaces();
        self.spaces.retain(|place, _| spaces.contains_key(place));
        let in_turn = spaces.range(self.next..).chain(spaces.range(..self.next));
        for (&place, &(thread, charged)) in in_turn.take(PROCESSES_AT_ONCE) {
            let paged = || charged.load(Relaxed);
            let (before, status) = (paged(), proc::read(thread, "status").unwrap_or_default());
            let unpaged = (pages(&status, "RssAnon:") - before.max(paged())).max(0);
            pager.space(place).inspect(|space| space.unpaged_pages.store(unpaged, Relaxed));
            self.spaces.insert(place, unpaged + kernel_pages(&status) + SPACE_PAGES);
            self.next = place + 1;
        }
        let (cached, status) = (pager.budget.cached(), fs::read_to_string("/proc/self/status").unwrap_or_default());
        // The pager maps the task's shared memory too.
        let rings = (pages(&status, "RssShmem:") - pager.objects.local_pages()).max(0);
        let own = (pages(&status, "RssAnon:") - cached).max(0) + rings + kernel_pages(&status);
        let now = own + self.spaces.values().sum::<i64>();
        self.estimate = now + (self.estimate - now).max(0) * (DECAY_SHARE - 1) / DECAY_SHARE;
        self.last = Instant::now();
        pager.budget.set_overhead(self.estimate);
        pager.make_room();
        pager.report();
        Duration::MAX
    }
}

/// The page tables and threads of the process whose `status` this is.
fn kernel_pages(status: &str) -> i64 {
    pages(status, "VmPTE:") + number(status, "Threads:") * THREAD_PAGES
}

fn pages(status: &str, label: &str) -> i64 {
    number(status, label) / 4
}

/// It is zero for a process that has gone.
fn number(status: &str, label: &str) -> i64 {
    proc::word_after(status, label).and_then(|word| word.parse().ok()).unwrap_or(0)
}
