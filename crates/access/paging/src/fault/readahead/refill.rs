//! *Refills*: while a task has room to spare, each miss brings back many of the remote pages around it.
//!
//! A page that comes in bulk costs a tenth of a miss, and with room it displaces nothing. So the guess need not be good, and a walk
//! of the heap in any order costs little more than one in order. See `journal/decisions/refills.md`.

use crate::memory::table::{CHUNK_PAGES, State, Table, index};

/// With fewer spare pages than this, a task has no room.
pub const SPARE_MIN: u64 = 512;
/// A refill has at most this many pages, and one more for each earlier miss that found room, up to `PAGES_MAX`. A process that
/// soon ends, or that misses only now and then, so pays for few.
const PAGES_AT_FIRST: u64 = 8;
const PAGES_MAX: u64 = 64;
/// The remote pages are counted again after this many misses.
const MISSES_PER_COUNT: u64 = 64;

/// What an address space remembers of its refills.
#[derive(Clone, Copy, Default)]
pub struct Refill {
    /// The misses since the last one that found no room.
    misses: u64,
    /// About how many of its pages are remote.
    remote: u64,
}

/// Records a miss, and returns how many pages it may bring back, if the task could have `spare` more.
///
/// If not all would fit, a wrong guess takes the place of a page that is wanted later. So refills shrink quickly with the room.
pub fn size(table: &mut Table, spare: u64) -> usize {
    let Refill { misses, mut remote } = std::mem::take(&mut table.refill);
    if spare < SPARE_MIN {
        return 0;
    }
    if misses.is_multiple_of(MISSES_PER_COUNT) {
        let local = table.counts().charged + table.counts().pinned;
        remote = (table.estimate_used() as u64).saturating_sub(local.cast_unsigned()).max(1);
    }
    table.refill = Refill { misses: misses + 1, remote };
    let fitting = |pages: u64| pages * spare.min(remote) / remote;
    usize::try_from(fitting(fitting(PAGES_MAX)).min(PAGES_AT_FIRST + misses)).unwrap_or(0)
}

/// Up to `count` remote pages of the chunk that has `page`, from the smallest aligned block around it that has as many.
/// Blocks leave no slivers between them, each of which would cost a miss and a call.
pub fn around(table: &Table, page: u64, count: usize) -> Vec<u64> {
    let Some(chunk) = table.chunk(page / CHUNK_PAGES).filter(|_| count > 1) else { return Vec::new() };
    let is_remote = |other: &u64| {
        let entry = chunk.entries[index(*other)];
        entry.state() == State::Absent && entry.slot.is_some()
    };
    let mut found = Vec::new();
    for power in 0..CHUNK_PAGES.ilog2() {
        let buddy = (page >> power ^ 1) << power;
        let more: Vec<_> = (buddy..buddy + (1 << power)).filter(is_remote).collect();
        if found.len() + more.len() >= count {
            break;
        }
        found.extend(more);
    }
    found
}
