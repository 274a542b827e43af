//! The choice of victims: a clock on which each page has a number of turns to live.
//!
//! The pager sees no access to a local page, so a page earns a longer life only by being wanted back soon after it was
//! evicted. The hand turns slowly and takes a large share of each chunk, since victims are cheap only where they are dense.

use std::ops::Range;

use crate::memory::table::{CHUNK_PAGES, State, Table, index};

/// Steps of a [`Moment`] in the time that it takes to evict as many pages as may be local.
pub const MOMENTS_PER_CAP: u16 = 256;
const RANKS_PER_DOUBLING: u8 = 4;

/// A time, counted in evictions. It wraps, which at worst misjudges one page once.
pub type Moment = u16;

/// What the clock knows of a page.
#[derive(Clone, Copy, Debug, Default)]
pub struct Recency {
    /// When it was last evicted.
    pub evicted: Moment,
    /// Its life on arrival doubles with every four of these.
    pub rank: u8,
    /// The steps that it has left, in all but the top bit. That bit says that it has survived being reclaimed.
    lifetime: u8,
}

/// The rank of a page that a long sequential read brought in.
pub const SCANNED: u8 = 0;
/// The rank of a page about which nothing is known.
pub const USUAL: u8 = 8;
/// The rank of an unwritable page, which takes a hundred times as long to evict as another. It keeps that rank.
pub const UNWRITABLE: u8 = 28;
/// What a page that is wanted back at once would earn, but for the limit.
const RANK_AT_ONCE: u8 = 24;
pub const RANK_MAX: u8 = 18;
/// What each turn of the hand takes from a page's life.
const STEPS_PER_TURN: u8 = 4;
const SURVIVED: u8 = 0x80;

impl Recency {
    /// The rank that a page deserves when a thread wants it back at `now`: a quarter of the time away earns twice
    /// the life. It is averaged with the former rank, since one absence says little.
    pub fn rank_on_fault(self, now: Moment) -> u8 {
        let away = now.wrapping_sub(self.evicted);
        let doublings = u8::try_from((u32::from(away) + 1).ilog2()).unwrap_or(u8::MAX);
        let earned =
            RANK_AT_ONCE.saturating_sub(doublings * RANKS_PER_DOUBLING / 2).clamp(RANKS_PER_DOUBLING, RANK_MAX);
        if self.rank == SCANNED { earned } else { (earned + self.rank).div_ceil(2) }
    }

    pub fn arrive(&mut self, rank: u8) {
        let rank = if self.rank == UNWRITABLE { UNWRITABLE } else { rank };
        let steps = u32::from(RANKS_PER_DOUBLING);
        let power = if rank == SCANNED { RANKS_PER_DOUBLING } else { rank };
        let lifetime = ((steps + u32::from(power) % steps) << (power / RANKS_PER_DOUBLING)) / steps;
        (self.rank, self.lifetime) = (rank, u8::try_from(lifetime).unwrap_or(u8::MAX).min(!SURVIVED));
    }

    pub fn leave(&mut self, now: Moment, is_unwritable: bool) {
        (self.evicted, self.rank) = (now, if is_unwritable { UNWRITABLE } else { self.rank.min(RANK_MAX) });
    }

    /// Whether the page was away so briefly that, scanned or not, it could have stayed.
    pub fn left_lately(self, now: Moment) -> bool {
        now.wrapping_sub(self.evicted) < MOMENTS_PER_CAP / 4 * 3
    }

    /// Takes note that the kernel would not reclaim the page, most likely because it had just been written.
    pub fn survive(&mut self) {
        self.arrive(RANK_MAX);
        self.lifetime |= SURVIVED;
    }

    pub fn has_survived(self) -> bool {
        self.lifetime & SURVIVED != 0
    }

    /// Takes a turn from the page's life. Returns true if there was none left.
    fn age(&mut self) -> bool {
        let left = self.lifetime & !SURVIVED;
        self.lifetime -= left.min(STEPS_PER_TURN);
        left == 0
    }
}

/// One word of `/proc/PID/pagemap`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Observation(pub u64);

impl Observation {
    pub fn is_present(self) -> bool {
        self.0 >> 63 & 1 == 1
    }

    /// Whether the page table has nothing at all for it, not even a place in swap.
    pub fn is_empty(self) -> bool {
        self.0 >> 62 == 0
    }

    /// Whether it is a guard page, or a page in swap, which older kernels show in the same way.
    pub fn is_guard(self) -> bool {
        self.0 >> 62 & 1 == 1
    }

    /// Whether it is anonymous, and this process alone maps it.
    pub fn is_own(self) -> bool {
        self.is_present() && !self.is_shared() && self.0 >> 61 & 1 == 0
    }

    /// Whether the other side of a fork maps it too.
    pub fn is_shared(self) -> bool {
        self.is_present() && self.0 >> 56 & 1 == 0
    }
}

/// A page to evict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Victim {
    pub page: u64,
    pub seen: Observation,
}

/// Moves the hand from `page` to the end of its chunk, or until `victims` has `most`. It ages each local page, and
/// appends those whose life is over. Returns where it stopped, and how many local pages it passed.
pub fn pass(table: &mut Table, page: u64, victims: &mut Vec<u64>, most: usize) -> (u64, u64) {
    let (number, mut local) = (page / CHUNK_PAGES, 0);
    let end = (number + 1) * CHUNK_PAGES;
    // A page that is kept for a thread would be chosen in every turn, and crowd real victims out of each batch.
    for page in table.kept_among(page..end) {
        if table.get(page).is_local() {
            table.set(page, State::Pinned).recency.lifetime = 1;
        }
    }
    let entries = table.chunk_mut(number).into_iter().flat_map(|chunk| &mut chunk.entries[index(page)..]);
    for (page, entry) in (page..).zip(entries).filter(|(_, entry)| entry.is_local()) {
        if victims.len() == most {
            return (page, local);
        }
        local += 1;
        if entry.recency.age() {
            victims.push(page);
        }
    }
    (end, local)
}

/// The pages of a run that a scan brought in, and that are still there.
pub fn scanned(table: &Table, run: Range<u64>) -> impl Iterator<Item = u64> {
    run.filter(|page| table.get(*page).state() == State::Resident && table.get(*page).recency.rank == SCANNED)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turn(table: &mut Table) -> Vec<u64> {
        let mut victims = Vec::new();
        pass(table, 0, &mut victims, usize::MAX);
        victims
    }

    #[test]
    fn a_new_page_outlives_one_pass_and_one_that_came_back_at_once_outlives_several() {
        let mut table = Table::default();
        table.set(1, State::Resident).recency.arrive(USUAL);
        let recency = &mut table.set(2, State::Resident).recency;
        recency.arrive(recency.rank_on_fault(0));
        assert_eq!([(); 4].map(|()| turn(&mut table)), [vec![], vec![1], vec![1], vec![1]]);
        assert!((0..32).any(|_| turn(&mut table) == [1, 2]));
    }

    #[test]
    fn the_hand_stops_within_a_chunk_once_the_batch_is_full() {
        let (mut table, mut victims) = (Table::default(), Vec::new());
        [3, 5, 9, 11].into_iter().for_each(|page| _ = table.set(page, State::Resident));
        assert_eq!((pass(&mut table, 0, &mut victims, 2), &*victims), ((9, 2), &[3, 5][..]));
        assert_eq!((pass(&mut table, 9, &mut victims, 8), &*victims), ((CHUNK_PAGES, 2), &[3, 5, 9, 11][..]));
    }
}
