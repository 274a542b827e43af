//! Which victims the kernel is to reclaim, and in which spans. The others are moved.
//!
//! Each run of adjacent pages that is moved costs a TLB flush. Paging a span out costs two, however many victims it
//! has, and some time for each other local page in it.

use crate::abi::{PAGE, STARTS_SPAN};
use crate::clock::Victim;
use crate::table::{CHUNK_PAGES, State, Table};

/// A flush costs about as much as passing over this many local pages.
const PAGES_PER_FLUSH: usize = 24;
/// A span with fewer runs than this is cheaper to move.
const RUNS_MIN: usize = 3;
/// A run of this many pages is cheaper to move.
const LONG_RUN_PAGES: usize = 32;

/// Returns the victims that are worth reclaiming, in groups that may be paged out together, and the other pages.
pub fn divide(table: &Table, victims: &[Victim]) -> (Vec<Vec<u64>>, Vec<u64>) {
    // The evictor would wait for a page that is missing, and only moving shows whether a pinned page still is.
    let is_suitable = |victim: &&Victim| victim.seen.is_present() && table.get(victim.page).state() == State::Resident;
    let (suitable, others): (Vec<&Victim>, Vec<&Victim>) = victims.iter().partition(is_suitable);
    let (mut moved, mut scattered) = (others.iter().map(|victim| victim.page).collect::<Vec<_>>(), Vec::new());
    for run in suitable.chunk_by(|a, b| a.page + 1 == b.page) {
        let pages = run.iter().map(|victim| victim.page);
        if run.len() < LONG_RUN_PAGES { scattered.extend(pages) } else { moved.extend(pages) }
    }
    let mut spans = Vec::new();
    for span in scattered.chunk_by(|a, b| are_near(table, *a, *b)) {
        if span.chunk_by(|a, b| a + 1 == *b).count() < RUNS_MIN {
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
    let between = &chunk.entries[crate::table::index(low) + 1..crate::table::index(high)];
    between.iter().filter(|entry| entry.is_local()).count() < PAGES_PER_FLUSH
        && table.mapped.get(&low).is_some_and(|mapping| mapping.contains(&high))
}

/// The addresses of these pages for the evictor. They come from `spans`, in the same order.
pub fn addresses(spans: &[Vec<u64>], pages: &[u64]) -> Vec<u64> {
    let (mut addresses, mut pages) = (Vec::with_capacity(pages.len()), pages.iter().peekable());
    for span in spans {
        let mut mark = STARTS_SPAN;
        for page in span {
            if pages.next_if_eq(&page).is_some() {
                addresses.push((page * PAGE) | std::mem::take(&mut mark));
            }
        }
    }
    addresses
}
