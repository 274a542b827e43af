//! Decides how each victim is removed: by having the kernel reclaim a span around it, or by `UFFDIO_MOVE`.
//!
//! Moving costs one TLB flush for each run of adjacent pages. Reclaiming a span costs three flushes, one more for every
//! 31 victims, and some time for each local page in the span that is not a victim.

use crate::evict::clock::{UNWRITABLE, Victim};
use crate::memory::table::{CHUNK_PAGES, State, Table};

/// Beginning another span costs about as much as passing over this many local pages.
const GAP_PAGES_MAX: usize = 64;
/// A span with fewer runs than this is cheaper to move.
const RUNS_MIN: usize = 4;
/// A span is also cheaper to move if its runs average at least this many pages.
const LONG_RUN_PAGES: usize = 16;

/// Splits `victims` into spans for the kernel to reclaim, and the remaining pages, which are to be moved.
pub fn divide(table: &Table, victims: &[Victim]) -> (Vec<Vec<u64>>, Vec<u64>) {
    // Reclaiming a missing page would block the evictor in a fault. A page that survived reclaim before may be pinned,
    // which only a move reveals.
    let is_suitable = |victim: &Victim| {
        let entry = table.get(victim.page);
        victim.seen.is_present()
            && entry.state() == State::Resident
            && !entry.recency.has_survived()
            && entry.recency.rank != UNWRITABLE
    };
    let (mut suitable, mut moved, mut spans) = (Vec::new(), Vec::new(), Vec::new());
    for victim in victims {
        if is_suitable(victim) {
            suitable.push(victim.page);
        } else {
            moved.push(victim.page);
        }
    }
    for span in suitable.chunk_by(|a, b| are_near(table, *a, *b)) {
        let runs = span.chunk_by(|a, b| a + 1 == *b).count();
        if runs < RUNS_MIN || runs * LONG_RUN_PAGES <= span.len() {
            moved.extend(span);
        } else {
            spans.push(span.to_vec());
        }
    }
    (spans, moved)
}

/// Whether two victims should be in one span. They must be in one paged range, because the kernel would also reclaim
/// any file pages between them.
fn are_near(table: &Table, low: u64, high: u64) -> bool {
    let Some(chunk) = table.chunk(low / CHUNK_PAGES).filter(|_| low < high && low / CHUNK_PAGES == high / CHUNK_PAGES)
    else {
        return false;
    };
    let between = &chunk.entries[crate::memory::table::index(low) + 1..crate::memory::table::index(high)];
    between.iter().filter(|entry| entry.is_local()).count() < GAP_PAGES_MAX
        && table.mapped.get(&low).is_some_and(|mapping| mapping.contains(&high))
}
