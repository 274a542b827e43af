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
    /// Turns left, in all but the top bit. That bit says that the page has been marked since it arrived,
    /// or was last found to have been written.
    life: u8,
}

/// The rank of a page that a long sequential read brought in.
pub const SCANNED: u8 = 0;
/// The rank of a page about which nothing is known.
pub const USUAL: u8 = 8;
/// What a page that is wanted back at once would earn, but for the limit.
const RANK_AT_ONCE: u8 = 24;
/// The life of a page that is found to have been written.
const WRITTEN_TURNS: u8 = 16;
/// A chunk is marked once in this many turns, since that costs the tenant a minor fault for each page that it writes.
const TURNS_PER_MARK: u64 = 4;
/// A page with no more turns than this left goes with a victim beside it, since each run of pages that is taken
/// interrupts the tenant's cores.
const NEIGHBOUR_TURNS_MAX: u8 = 4;
/// The most pages that one victim takes with it, itself included.
const NEIGHBOURHOOD_PAGES: usize = 8;
/// The life of a page for as long as it is kept.
const KEPT_TURNS: u8 = 2;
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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Observation(pub u64);

impl Observation {
    pub fn is_present(self) -> bool {
        self.0 >> 63 & 1 == 1
    }

    /// Whether the page table has nothing at all for it, not even a mark or a place in swap.
    pub fn is_empty(self) -> bool {
        self.0 >> 62 == 0
    }

    /// Whether it is a guard page, or an unmarked page in swap, which older kernels show in the same way.
    pub fn is_guard(self) -> bool {
        self.0 >> 62 & 1 == 1 && self.0 >> 57 & 1 == 0
    }

    fn is_unmarked(self) -> bool {
        self.is_present() && self.0 >> 57 & 1 == 0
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

fn is_marking_turn(table: &Table, number: u64) -> bool {
    (table.turns + number).is_multiple_of(TURNS_PER_MARK)
}

/// Takes a turn from each of a chunk's local pages. Returns their number, and whether the chunk needs [`inspect`]ing.
pub fn pass(table: &mut Table, number: u64) -> (u64, bool) {
    let marks = is_marking_turn(table, number);
    // A page that is kept for a thread would be chosen in every turn, and crowd real victims out of each batch.
    for page in table.kept_among(number * CHUNK_PAGES..(number + 1) * CHUNK_PAGES) {
        if table.get(page).is_local() {
            let standing = &mut table.set(page, State::Pinned).standing;
            standing.life = MARKED | KEPT_TURNS;
        }
    }
    let entries = table.chunk_mut(number).into_iter().flat_map(|chunk| &mut chunk.entries);
    entries.filter(|entry| entry.is_local()).fold((0, false), |(local, due), entry| {
        let turns = entry.standing.turns();
        entry.standing.life -= u8::from(turns > 0);
        (local + 1, due || turns == 0 || (marks && entry.standing.life & MARKED == 0))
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
            victims.push(Victim { page, seen: *seen });
        }
    }
}

/// Renews the pages that have been written, and appends those whose life is over, with their neighbours whose life
/// nearly is. Returns whether the chunk is to be marked.
pub fn inspect(
    table: &mut Table,
    number: u64,
    seen: &[Observation],
    any_will_do: bool,
    victims: &mut Vec<Victim>,
) -> bool {
    let marks = is_marking_turn(table, number);
    let entries = table.chunk_mut(number).into_iter().flat_map(|chunk| &mut chunk.entries);
    let (mut needs_marks, mut old) = (false, Vec::new());
    for ((page, entry), seen) in (number * CHUNK_PAGES..).zip(entries).zip(seen) {
        if !entry.is_local() {
            continue;
        }
        let is_resident = entry.state() == State::Resident;
        let standing = &mut entry.standing;
        if standing.life & MARKED != 0 && seen.is_unmarked() {
            standing.life = standing.turns().max(WRITTEN_TURNS);
            standing.rank = standing.rank.max(SCANNED + 1);
        }
        let is_due = standing.turns() == 0 || (is_resident && any_will_do);
        if is_due || (is_resident && standing.turns() <= NEIGHBOUR_TURNS_MAX) {
            old.push((Victim { page, seen: *seen }, is_due));
        }
        if marks {
            standing.life |= MARKED;
            needs_marks |= seen.is_unmarked();
        }
    }
    let runs = old.chunk_by(|(a, _), (b, _)| a.page + 1 == b.page).flat_map(|run| run.chunks(NEIGHBOURHOOD_PAGES));
    victims.extend(runs.filter(|run| run.iter().any(|(_, is_due)| *is_due)).flatten().map(|(victim, _)| *victim));
    needs_marks
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNWRITTEN: Observation = Observation(1 << 63 | 1 << 57 | 1 << 56);
    const WRITTEN: Observation = Observation(1 << 63 | 1 << 56);

    /// Turns the hand once. Returns the victims, and whether the chunk is to be marked.
    fn turn(table: &mut Table, seen: Observation) -> (Vec<u64>, bool) {
        let mut victims = Vec::new();
        let marks = pass(table, 0).1 && inspect(table, 0, &[seen; 64], false, &mut victims);
        table.turns += 1;
        (victims.iter().map(|victim| victim.page).collect(), marks)
    }

    #[test]
    fn a_victim_takes_only_old_pages_beside_it() {
        let mut table = Table::default();
        for (page, life) in [(1, 3), (2, 0), (3, 3), (4, 20), (5, 3), (7, 3)] {
            table.set(page, State::Resident).standing.life = life;
        }
        assert_eq!(turn(&mut table, UNWRITTEN).0, [1, 2, 3]);
    }

    #[test]
    fn a_page_that_is_always_written_stays_and_is_seldom_marked() {
        let mut table = Table::default();
        table.set(0, State::Resident).standing.arrive(USUAL);
        let turns: Vec<_> = (0..100).map(|_| turn(&mut table, WRITTEN)).collect();
        assert!(turns.iter().all(|(victims, _)| victims.is_empty()));
        assert!((1..=25).contains(&turns.iter().filter(|(_, marks)| *marks).count()));
    }
}
