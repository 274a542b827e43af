//! The choice of victims: a clock whose hand marks pages, and comes back to see which marks are gone.

use crate::readahead::Accuracy;
use crate::table::{CHUNK_PAGES, State, Table};

/// Turns of the hand that a page may go unused and stay, once it has been used on as many.
const HEAT_MAX: u8 = 3;

/// What the hand knows of a local page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Recency {
    /// It has been filled since the hand last came, so its lack of a mark says nothing.
    #[default]
    Fresh,
    /// It was fetched on a guess, and marked at once.
    Guessed,
    /// It was fetched on a guess and never used.
    Unwanted,
    Cold,
    Warm,
    Hot,
    Hottest,
}

impl Recency {
    fn heat(self) -> u8 {
        (self as u8).saturating_sub(Self::Cold as u8)
    }

    fn with_heat(heat: u8) -> Self {
        [Self::Cold, Self::Warm, Self::Hot, Self::Hottest][usize::from(heat.min(HEAT_MAX))]
    }
}

/// What the hand knows of a chunk.
#[derive(Clone, Copy, Debug, Default)]
pub struct ChunkHistory {
    pub accuracy: Accuracy,
    /// Visits in a row that found nearly every page in use.
    busy_visits: u8,
    /// Turns on which the hand passes by. Each visit costs the tenant a minor fault for each page in use.
    rest: u8,
}

/// One word of `/proc/PID/pagemap`.
#[derive(Clone, Copy, Debug)]
pub struct Observation(pub u64);

impl Observation {
    fn was_used(self) -> bool {
        self.0 >> 63 & 1 == 1 && self.0 >> 57 & 1 == 0
    }

    fn is_shared(self) -> bool {
        self.0 >> 63 & 1 == 1 && self.0 >> 56 & 1 == 0
    }
}

/// A page to evict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Victim {
    pub page: u64,
    /// Whether the other side of a fork maps it too.
    pub shared: bool,
}

/// Counts a chunk's local pages, and says whether the hand should [`visit`] it on this turn.
pub fn approach(table: &mut Table, number: u64) -> (usize, bool) {
    let Some(chunk) = table.chunk_mut(number) else { return (0, false) };
    let local = chunk.entries.iter().filter(|entry| entry.is_local()).count();
    let due = chunk.history.rest == 0;
    chunk.history.rest = chunk.history.rest.saturating_sub(1);
    (local, due && local > 0)
}

/// Ages a chunk's pages and appends those that are cold. Returns whether any page must be marked again.
pub fn visit(table: &mut Table, number: u64, seen: &[Observation], victims: &mut Vec<Victim>) -> bool {
    let mut accuracy = table.accuracy;
    let Some(chunk) = table.chunk_mut(number) else { return false };
    let (mut local, mut reused, mut unmarked) = (0_u32, 0, false);
    for ((page, entry), seen) in (number * CHUNK_PAGES..).zip(&mut chunk.entries).zip(seen) {
        if !matches!(entry.state(), State::Resident | State::Pinned) {
            continue;
        }
        let used = seen.was_used();
        local += 1;
        unmarked |= used;
        if entry.recency == Recency::Guessed {
            accuracy.record(used);
            chunk.history.accuracy.record(used);
        }
        let (recency, evict) = match (entry.recency, used) {
            (Recency::Fresh, _) | (Recency::Guessed | Recency::Unwanted, true) => (Recency::Cold, false),
            (Recency::Guessed | Recency::Unwanted, false) => (Recency::Unwanted, true),
            (Recency::Cold, false) => (Recency::Cold, true),
            (recency, false) => (Recency::with_heat(recency.heat() - 1), false),
            (recency, true) => {
                reused += 1;
                (Recency::with_heat(recency.heat() + 1), false)
            }
        };
        entry.recency = recency;
        victims.extend(evict.then_some(Victim { page, shared: seen.is_shared() }));
    }
    let history = &mut chunk.history;
    history.busy_visits = if reused * 8 >= local * 7 { (history.busy_visits + 1).min(3) } else { 0 };
    history.rest = (1 << history.busy_visits) - 1;
    table.accuracy = accuracy;
    unmarked
}
