//! Which pages to bring in along with the one that a thread waits for.
//!
//! There is no table of streams. Each page remembers when it was last brought in, and how far into a run of faults
//! that was, so a fault learns its stream from its neighbours, however many streams there are.

use crate::clock::Recency;
use crate::table::{CHUNK_PAGES, State, Table};
use crate::tune;

/// A window doubles with each fault in a stream, up to two to this power.
const STREAK_MAX: i8 = 8;
/// A neighbour counts as part of a stream if it was brought in within this many faults.
const RECENT_FAULTS: u16 = 256;
/// How many pages a stream may skip.
const GAP_MAX: u64 = 2;

/// How a page was last brought in.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub struct Trail {
    /// The table's count of faults at the time.
    fault: u16,
    /// How many faults of a stream came before. Negative if it runs downwards.
    streak: i8,
}

/// A running share of guesses that were used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Accuracy {
    used: u16,
    total: u16,
}

impl Accuracy {
    pub fn record(&mut self, used: bool) {
        if self.total == 256 {
            (self.used, self.total) = (self.used / 2, self.total / 2);
        }
        self.used += u16::from(used);
        self.total += 1;
    }

    fn percent(self) -> Option<u16> {
        (self.total >= 16).then(|| self.used * 100 / self.total)
    }
}

/// The pages that are worth bringing in for one fault, the most urgent first.
#[derive(Debug)]
pub struct Plan {
    pub pages: Vec<u64>,
    pub trail: Trail,
    /// Whether all but the faulting page are guesses, whose use is to be measured.
    pub guessed: bool,
}

/// Plans for a fault on an `Absent` or `Fetching` page, with at most `most` pages, all of them `Absent`.
pub fn plan(table: &mut Table, page: u64, most: usize) -> Plan {
    table.faults = table.faults.wrapping_add(1);
    let table = &*table;
    let entry = table.get(page);
    let mapping = table.mapped.get(&page).cloned().unwrap_or(page..page + 1);
    let streak = match entry.state() {
        State::Fetching => entry.trail.streak + entry.trail.streak.signum(),
        _ => streak_of_neighbours(table, page),
    };
    let streak = streak.clamp(-STREAK_MAX, STREAK_MAX);
    let trail = Trail { fault: table.faults, streak };
    let is_absent = |page: &u64| table.get(*page).state() == State::Absent;

    let around = if entry.slot.is_some() && entry.state() == State::Absent { reach_around(table, page) } else { 0 };
    let window = 1 << (streak.unsigned_abs() + u8::from(entry.slot.is_none() && streak != 0));
    let guessed = around > 1 && around >= window;
    let pages = if guessed {
        let block = page / around * around;
        let was_wanted = |other: &u64| {
            let entry = table.get(*other);
            *other != page && entry.slot.is_some() && entry.recency != Recency::Unwanted
        };
        let others = (block.max(mapping.start)..(block + around).min(mapping.end)).filter(was_wanted);
        std::iter::once(page).chain(others).filter(is_absent).take(most).collect()
    } else if streak < 0 {
        let below = (page + 1).saturating_sub(window.min(most as u64)).max(mapping.start)..page;
        std::iter::once(page).chain(below).filter(is_absent).collect()
    } else {
        (page..(page + window).min(mapping.end)).filter(is_absent).take(most).collect()
    };
    Plan { pages, trail, guessed }
}

/// The streak that a fault continues, upwards or downwards, or zero.
fn streak_of_neighbours(table: &Table, page: u64) -> i8 {
    let recent = |neighbour: u64| {
        let entry = table.get(neighbour);
        let age = table.faults.wrapping_sub(entry.trail.fault);
        (entry.state() != State::Absent && age < RECENT_FAULTS).then_some(entry.trail.streak)
    };
    let up = (1..=GAP_MAX).find_map(|gap| recent(page.saturating_sub(gap))).map_or(0, |streak| streak.max(0) + 1);
    let down = (1..=GAP_MAX).find_map(|gap| recent(page + gap)).map_or(0, |streak| streak.min(0) - 1);
    if up >= -down { up } else { down }
}

/// The size of the aligned block to fetch around a fault, by how such guesses have fared nearby.
fn reach_around(table: &Table, page: u64) -> u64 {
    let nearby = table.chunk(page / CHUNK_PAGES).and_then(|chunk| chunk.history.accuracy.percent());
    let good = tune!("GOOD", 40) as u16;
    match nearby.or(table.accuracy.percent()) {
        Some(percent) if percent >= good + 25 => tune!("AROUND", 16) * 2,
        Some(percent) if percent >= good => tune!("AROUND", 16),
        // An occasional guess keeps the measure alive.
        _ if table.faults.is_multiple_of(64) => 8,
        _ => 1,
    }
}
