//! The choice of victims: a clock on which each page has a number of turns to live.
//!
//! The kernel shows which pages have been written, but not which have been read. So a page earns a longer life in
//! two ways: by being written, and by being wanted back soon after it was evicted.

use std::ops::Range;

use crate::table::{CHUNK_PAGES, State, Table};

/// Steps of a [`Moment`] in the time that it takes to evict as many pages as may be local.
pub const MOMENTS_PER_CAP: u16 = 256;
const RANKS_PER_DOUBLING: u8 = 4;

/// A time, counted in evictions. It wraps, which at worst misjudges one page once.
pub type Moment = u16;

/// What the clock knows of a page.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    /// When it was last evicted.
    pub evicted: Moment,
    /// Its life on arrival doubles with every four of these.
    pub rank: u8,
    /// Turns left, in all but the top bit. That bit says that the page has been marked since it arrived.
    life: u8,
}

/// The rank of a page that a long sequential read brought in.
pub const SCANNED: u8 = 0;
/// The rank of a page about which nothing is known.
pub const USUAL: u8 = 8;
/// What a page that is wanted back at once would earn, but for the limit.
const RANK_AT_ONCE: u8 = 24;
/// The life of a page that is found to have been written.
const WRITTEN_TURNS: u8 = 9;
pub const RANK_MAX: u8 = 18;
const MARKED: u8 = 0x80;

impl Standing {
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
        let steps = u32::from(RANKS_PER_DOUBLING);
        let power = if rank == SCANNED { RANKS_PER_DOUBLING } else { rank };
        let turns = ((steps + u32::from(power) % steps) << (power / RANKS_PER_DOUBLING)) / steps;
        (self.rank, self.life) = (rank, u8::try_from(turns).unwrap_or(u8::MAX).min(!MARKED));
    }

    /// Whether the page was away so briefly that, scanned or not, it could have stayed.
    pub fn left_lately(self, now: Moment) -> bool {
        now.wrapping_sub(self.evicted) < MOMENTS_PER_CAP / 4 * 3
    }

    pub fn set_marked(&mut self, marked: bool) {
        self.life = self.turns() | if marked { MARKED } else { 0 };
    }

    fn turns(self) -> u8 {
        self.life & !MARKED
    }
}

/// One word of `/proc/PID/pagemap`.
#[derive(Clone, Copy, Debug)]
pub struct Observation(pub u64);

impl Observation {
    pub fn is_present(self) -> bool {
        self.0 >> 63 & 1 == 1
    }

    fn is_unmarked(self) -> bool {
        self.is_present() && self.0 >> 57 & 1 == 0
    }

    fn is_shared(self) -> bool {
        self.is_present() && self.0 >> 56 & 1 == 0
    }
}

/// A page to evict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Victim {
    pub page: u64,
    /// Whether the other side of a fork maps it too.
    pub shared: bool,
}

/// Takes a turn from each of a chunk's local pages. Returns their number, and whether any is near enough to its end
/// for the chunk to need [`inspect`]ing, which costs the tenant a minor fault for each page that it then writes.
pub fn pass(table: &mut Table, number: u64) -> (u64, bool) {
    let entries = table.chunk_mut(number).into_iter().flat_map(|chunk| &mut chunk.entries);
    entries.filter(|entry| entry.is_local()).fold((0, false), |(local, due), entry| {
        let turns = entry.standing.turns();
        entry.standing.life -= u8::from(turns > 0);
        (local + 1, due || turns == 0 || entry.standing.life & MARKED == 0)
    })
}

/// Appends the pages of a scanned run that have only been read. The others become ordinary pages.
pub fn inspect_scanned(table: &mut Table, run: Range<u64>, seen: &[Observation], victims: &mut Vec<Victim>) {
    for (page, seen) in run.zip(seen) {
        let entry = table.get(page);
        if entry.state() != State::Resident || entry.standing.rank != SCANNED {
            continue;
        } else if seen.is_unmarked() {
            table.set(page, State::Resident).standing.arrive(USUAL);
        } else {
            victims.push(Victim { page, shared: seen.is_shared() });
        }
    }
}

/// Renews the pages that have been written, and appends those whose life is over. Returns whether any needs a mark.
pub fn inspect(
    table: &mut Table,
    number: u64,
    seen: &[Observation],
    any_will_do: bool,
    victims: &mut Vec<Victim>,
) -> bool {
    let entries = table.chunk_mut(number).into_iter().flat_map(|chunk| &mut chunk.entries);
    let mut needs_marks = false;
    for ((page, entry), seen) in (number * CHUNK_PAGES..).zip(entries).zip(seen) {
        if !entry.is_local() {
            continue;
        }
        let is_taken_anyway = any_will_do && entry.state() == State::Resident;
        let standing = &mut entry.standing;
        if standing.life & MARKED != 0 && seen.is_unmarked() {
            standing.life = standing.turns().max(WRITTEN_TURNS);
            standing.rank = standing.rank.max(SCANNED + 1);
        }
        if is_taken_anyway || (standing.turns() == 0 && standing.life & MARKED != 0) {
            victims.push(Victim { page, shared: seen.is_shared() });
        }
        standing.life |= MARKED;
        needs_marks |= seen.is_unmarked();
    }
    needs_marks
}
