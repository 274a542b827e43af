//! The clock algorithm that chooses victims. Each page has a lifetime, which every pass of the clock's hand reduces.
//!
//! The pager cannot see accesses to a local page. So a page earns a longer lifetime only by faulting back in soon after
//! it was evicted, and a fault nearby renews that lifetime. The hand moves slowly and takes many pages from each chunk,
//! because eviction is cheap only when victims lie close together.

/// A [`Moment`] advances by this much while one cap's worth of pages is evicted.
pub const MOMENTS_PER_CAP: u16 = 256;
const RANKS_PER_DOUBLING: u8 = 4;

/// A time, measured in evictions. It wraps around, which at worst gives one page the wrong rank once.
pub type Moment = u16;

/// The clock's state for one page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recency {
    /// When the page was last evicted.
    pub evicted: Moment,
    /// Sets the lifetime that the page gets when it is brought in. The lifetime doubles every `RANKS_PER_DOUBLING`
    /// ranks.
    pub rank: u8,
    /// The remaining lifetime.
    pub(super) lifetime: u8,
}

/// The rank of a page that a long sequential read brought in.
pub const SCANNED: u8 = 0;
/// The rank of a page about which nothing is known.
pub const USUAL: u8 = 8;
/// The rank of a page that could not be evicted.
pub const PINNED: u8 = 18;
/// The rank of a read-only page, which takes a hundred times as long to evict as others. Such a page never changes
/// rank.
pub const UNWRITABLE: u8 = 28;
/// The rank that a page would earn by faulting back immediately, before the result is clamped to [`RANK_MAX`].
const RANK_AT_ONCE: u8 = 40;
const RANK_MAX: u8 = 24;
/// How much each pass of the hand subtracts from a page's lifetime.
pub const STEPS_PER_TURN: u8 = 4;

impl Recency {
    /// The new rank of a page that faults back in at `now`. Being absent for half as long earns twice the
    /// lifetime. The result is averaged with the previous rank, because one sample is noisy.
    pub fn rank_on_fault(self, now: Moment) -> u8 {
        let away = now.wrapping_sub(self.evicted);
        let doublings = u8::try_from((u32::from(away) + 1).ilog2()).unwrap_or(u8::MAX);
        let earned = RANK_AT_ONCE.saturating_sub(doublings * RANKS_PER_DOUBLING).clamp(RANKS_PER_DOUBLING, RANK_MAX);
        if self.rank == SCANNED { earned } else { (earned + self.rank).div_ceil(2) }
    }

    pub fn arrive(&mut self, rank: u8) {
        let rank = if self.rank == UNWRITABLE { UNWRITABLE } else { rank };
        let steps = u32::from(RANKS_PER_DOUBLING);
        let power = if rank == SCANNED { RANKS_PER_DOUBLING } else { rank };
        let lifetime = ((steps + u32::from(power) % steps) << (power / RANKS_PER_DOUBLING)) / steps;
        self.rank = rank;
        self.lifetime = u8::try_from(lifetime).unwrap_or(u8::MAX);
    }

    /// Starts the lifetime again, unless a scan brought the page in.
    pub fn renew(&mut self) {
        if self.rank != SCANNED {
            self.arrive(self.rank);
        }
    }

    pub fn leave(&mut self, now: Moment, is_unwritable: bool) {
        self.evicted = now;
        self.rank = if is_unwritable { UNWRITABLE } else { self.rank.min(RANK_MAX) };
    }

    /// Whether the page was evicted so recently that it would have fitted under the cap, even if it is part of a scan.
    pub fn left_lately(self, now: Moment) -> bool {
        now.wrapping_sub(self.evicted) < MOMENTS_PER_CAP / 4 * 3
    }

    /// Subtracts one pass from the page's lifetime. Returns true if the lifetime had already run out.
    pub(super) fn age(&mut self) -> bool {
        let left = self.lifetime;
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

    /// Whether the kernel has nothing for the page: it is neither present, nor swapped out, nor a guard.
    pub fn is_empty(self) -> bool {
        !fatewire_sys::page_map::is_local(self.0)
    }

    /// Whether the page is anonymous, as a written page of a private file mapping is.
    pub fn is_anonymous(self) -> bool {
        let is_file = self.0 >> 61 & 1 == 1;
        !is_file && !self.is_empty()
    }

    /// Whether the page is in swap, or is a guard page.
    pub fn is_swapped(self) -> bool {
        !self.is_present() && !self.is_empty()
    }

    /// Whether another process maps the page too, as it does after a fork.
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::evict::hand::pass;
    use crate::memory::table::{CHUNK_PAGES, State, Table};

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
    fn a_victim_takes_the_next_pages_along_unless_they_are_hot() {
        let mut table = Table::default();
        table.set(1, State::Resident);
        for (page, rank) in [(2, USUAL), (3, USUAL), (4, RANK_MAX), (5, USUAL)] {
            table.set(page, State::Resident).recency.arrive(rank);
        }
        assert_eq!(turn(&mut table), [1, 2, 3]);
    }

    #[test]
    fn the_hand_stops_within_a_chunk_once_the_batch_is_full() {
        let (mut table, mut victims) = (Table::default(), Vec::new());
        for page in [3, 5, 9, 11] {
            table.set(page, State::Resident);
        }
        assert_eq!((pass(&mut table, 0, &mut victims, 2), &*victims), ((9, 2), &[3, 5][..]));
        assert_eq!((pass(&mut table, 9, &mut victims, 8), &*victims), ((CHUNK_PAGES, 2), &[3, 5, 9, 11][..]));
    }
}
