//! Measures the memory that a task uses on its host apart from its paged memory, so that the cap can cover that too.
//!
//! It reads the kernel's counters, which include memory that the pager never sees: allocator slack, touched parts of
//! shared rings, page tables, the main thread's stack, and written pages of private file mappings.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use fatewire_sys::thread::Tid;
use fatewire_sys::{heap, proc};

use crate::pager::Pager;

/// The time between measurements while the task pages, and while it does not.
const BUSY_PERIOD: Duration = Duration::from_millis(20);
const IDLE_PERIOD: Duration = Duration::from_secs(2);
/// How often the pager gives back its own free memory while the task pages.
const TRIM_PERIOD: Duration = Duration::from_millis(500);
/// The most processes read in one measurement. Each blocks the front end for about 15 µs.
const PROCESSES_AT_ONCE: usize = 32;
/// The kernel's stack and records for a thread.
const THREAD_PAGES: i64 = 7;
/// The kernel's records for an address space, including those of its evictor, keep-alive ring and channel.
const SPACE_PAGES: i64 = 32;
/// The estimate follows a rise at once, but falls by only `1 / DECAY_SHARE` of the difference each time, because
/// buffers constantly fill and empty.
const DECAY_SHARE: i64 = 8;

/// Keeps the estimate of the overhead up to date.
pub struct Meter {
    last: Instant,
    trimmed: Instant,
    /// Each space's overhead in pages when it was last measured, keyed by [`crate::memory::space::Space::place`].
    spaces: BTreeMap<u32, i64>,
    /// The key in `spaces` at which the next measurement starts.
    next: u32,
    estimate: i64,
}

impl Default for Meter {
    fn default() -> Self {
        heap::stay_lean();
        Self { last: Instant::now(), trimmed: Instant::now(), spaces: BTreeMap::new(), next: 0, estimate: 0 }
    }
}

impl Meter {
    /// Measures the overhead if that is due, and returns how soon to call again. `spaces` returns one thread of each
    /// space, with the count of that space's pages that are already charged.
    pub fn tick<'a>(
        &mut self,
        pager: &Arc<Pager>,
        spaces: impl FnOnce() -> BTreeMap<u32, (Tid, &'a AtomicI64)>,
    ) -> Duration {
        let is_busy = pager.ledger.budget.awaits_measurement();
        let left = if is_busy { BUSY_PERIOD } else { IDLE_PERIOD }.saturating_sub(self.last.elapsed());
        if !left.is_zero() {
            return if is_busy { left } else { Duration::MAX };
        }
        if is_busy && self.trimmed.elapsed() > TRIM_PERIOD {
            heap::trim();
            self.trimmed = Instant::now();
        }
        let spaces = spaces();
        self.spaces.retain(|place, _| spaces.contains_key(place));
        let in_turn = spaces.range(self.next..).chain(spaces.range(..self.next));
        for (&place, &(thread, charged)) in in_turn.take(PROCESSES_AT_ONCE) {
            let paged = || charged.load(Relaxed);
            let (before, status) = (paged(), proc::read(thread, "status").unwrap_or_default());
            let unpaged = (pages(&status, "RssAnon:") - before.max(paged())).max(0);
            self.spaces.insert(place, unpaged + kernel_pages(&status) + SPACE_PAGES);
            self.next = place + 1;
        }
        let (cached, status) =
            (pager.ledger.budget.cached(), fs::read_to_string("/proc/self/status").unwrap_or_default());
        // The pager also maps the task's shared memory, which is charged elsewhere, so subtract it.
        let rings = (pages(&status, "RssShmem:") - pager.objects.local_pages()).max(0);
        let own = (pages(&status, "RssAnon:") - cached).max(0) + rings + kernel_pages(&status);
        let now = own + self.spaces.values().sum::<i64>();
        self.estimate = now + (self.estimate - now).max(0) * (DECAY_SHARE - 1) / DECAY_SHARE;
        self.last = Instant::now();
        pager.ledger.budget.set_overhead(self.estimate);
        pager.make_room();
        pager.report();
        Duration::MAX
    }
}

/// The pages that the kernel uses for a process's page tables and threads, given the text of its `/proc/PID/status`.
fn kernel_pages(status: &str) -> i64 {
    pages(status, "VmPTE:") + number(status, "Threads:") * THREAD_PAGES
}

fn pages(status: &str, label: &str) -> i64 {
    number(status, label) / 4
}

/// The number after `label` in `status`, or zero if the process has exited.
fn number(status: &str, label: &str) -> i64 {
    proc::word_after(status, label).and_then(|word| word.parse().ok()).unwrap_or(0)
}
