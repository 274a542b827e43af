//! Which victims the kernel is to reclaim, and in which spans. The others are moved.
//!
//! Each run of adjacent pages that is moved costs a TLB flush. Paging a span out costs three and one for each 31
//! victims, and some time for each other local page in it.

use crate::evict::clock::{UNWRITABLE, Victim};
use crate::memory::table::{CHUNK_PAGES, State, Table};

/// Beginning another span costs about as much as passing over this many local pages.
const GAP_PAGES_MAX: usize = 64;
/// A span with fewer runs than this is cheaper to move.
const RUNS_MIN: usize = 4;
/// So is one whose runs have this many pages on average.
const LONG_RUN_PAGES: usize = 16;

/// Returns the victims that are worth reclaiming, in groups that may be paged out together, and the other pages.
pub fn divide(table: &Table, victims: &[Victim]) -> (Vec<Vec<u64>>, Vec<u64>) {
    // The evictor would wait for a page that is missing, and only moving shows whether a page is pinned.
    let is_suitable = |victim: &Victim| {
        let entry = table.get(victim.page);
        victim.seen.is_present()
            && entry.state() == State::Resident
            && !entry.recency.has_survived()
            && entry.recency.rank != UNWRITABLE
    };
    let (mut suitable, mut moved, mut spans) = (Vec::new(), Vec::new(), Vec::new());
    for victim in victims {
        if is_suitable(victim) { &mut suitable } else { &mut moved }.push(victim.page);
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

/// Whether two victims are best paged out together. A span must not cover a file's pages, which would go too.
fn are_near(table: &Table, low: u64, high: u64) -> bool {
    let Some(chunk) = table.chunk(low / CHUNK_PAGES).filter(|_| low < high && low / CHUNK_PAGES == high / CHUNK_PAGES)
    else {
        return false;
    };
    let between = &chunk.entries[crate::memory::table::index(low) + 1..crate::memory::table::index(high)];
    between.iter().filter(|entry| entry.is_local()).count() < GAP_PAGES_MAX
        && table.mapped.get(&low).is_some_and(|mapping| mapping.contains(&high))
}
