//! Which pages to bring in along with the one that a thread waits for.
//!
//! There is no table of streams. Each page remembers when it was last brought in, and how far into a run of faults
//! that was, so a fault learns its stream from its neighbours, however many streams there are.

use std::ops::Range;

use crate::abi::PAGE;
use crate::clock::{self, Moment};
use crate::table::{CHUNK_PAGES, Entry, State, Table};
use crate::{count, tune};

/// A window doubles with each fault in a stream, up to two to this power.
const STREAK_MAX: i8 = 8;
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

/// Learns from which parts of a page an access tends to run on into the next, as it does through a large object.
#[derive(Default)]
pub struct Spills {
    /// For each sixteenth of a page, the outcomes of the last eight trials, a bit for each.
    outcomes: [u8; 16],
    /// The last fault, if it is a trial: the next page was remote too, and was left there.
    trial: Option<u64>,
}

impl Spills {
    /// Takes note of a remote fault, and says whether to fetch the next page with it.
    fn predict(&mut self, address: u64, can_spill: bool, faults: u16) -> bool {
        let part = |address: u64| usize::from(address.to_le_bytes()[1] & 15);
        if let Some(trial) = self.trial.take() {
            let outcomes = &mut self.outcomes[part(trial)];
            *outcomes = *outcomes << 1 | u8::from(address / PAGE == trial / PAGE + 1);
        }
        // A page that is fetched early shows nothing, so an occasional one is not.
        let spills = can_spill && self.outcomes[part(address)].count_ones() >= 4 && !faults.is_multiple_of(16);
        self.trial = (can_spill && !spills).then_some(address);
        spills
    }
}

/// The pages that one fault brings in, the most urgent first.
pub struct Plan {
    pub pages: Vec<u64>,
    /// Whether they are part of a long sequential read.
    pub is_scan: bool,
}

/// Marks up to `most` pages as `Fetching`, for a fault on an `Absent` or `Fetching` page. `is_ready` says whether a
/// page's contents can be had now.
pub fn plan(
    table: &mut Table,
    address: u64,
    write: bool,
    most: usize,
    now: Moment,
    is_ready: impl Fn(Entry) -> bool,
) -> Plan {
    table.faults = table.faults.wrapping_add(1);
    let page = address / PAGE;
    let entry = table.get(page);
    let (is_remote, is_coming) = (entry.slot.is_some(), entry.state() == State::Fetching);
    let mapping = table.mapped.get(&page).cloned().unwrap_or(page..page + 1);
    let mut streak =
        if is_coming { entry.trail.streak + entry.trail.streak.signum() } else { streak_of_neighbours(table, page) };
    // A stream that was here before goes on as it did then.
    if is_remote && entry.standing.rank == clock::SCANNED && streak >= tune!("AGAINAT", 1) as i8 {
        streak = streak.max(entry.trail.streak.min(tune!("AGAIN", 6) as i8));
    }
    let streak = streak.clamp(-STREAK_MAX, STREAK_MAX);
    let length = streak.unsigned_abs();
    let power =
        if is_remote { length.saturating_sub(tune!("LAG", 1) as u8) } else { (length * 2).min(tune!("ZMAX", 7) as u8) };
    let next = table.get(page + 1);
    let can_spill = next.slot.is_some() && next.state() == State::Absent && power == 0 && streak >= 0;
    let spills =
        is_remote && !is_coming && table.spills.predict(address, can_spill, table.faults) && tune!("SPILL", 1) == 1;
    let window = (1 << power.max(spills.into())).min(most as u64);
    let stream = if streak < 0 { (page + 1).saturating_sub(window)..page } else { page + 1..page + window };
    let crowd = if is_coming { page..page } else { crowded_block(table, page, is_remote) };
    let is_stream = window >= crowd.end - crowd.start;

    let is_long = u64::from(length) >= tune!("STREAMAT", 4);
    let is_scan = is_remote && is_long && !write && !entry.standing.left_lately(now);
    let rank = match () {
        () if is_scan => clock::SCANNED,
        () if is_remote && !is_long => entry.standing.rank_on_fault(now),
        () => clock::usual_rank(),
    };
    let others = if is_stream { stream } else { crowd };
    let others = (others.start.max(mapping.start)..others.end.min(mapping.end)).filter(|other| *other != page);
    let (before, after): (Vec<u64>, Vec<u64>) = others.partition(|other| *other < page);
    let mut pages = Vec::new();
    for other in std::iter::once(page).chain(after).chain(before) {
        let entry = table.get(other);
        let is_wanted = entry.slot.is_some() == is_remote || (is_stream && is_long);
        if entry.state() != State::Absent || !is_wanted || !is_ready(entry) || pages.len() == most {
            continue;
        }
        if other != page && entry.slot.is_some() {
            if is_stream { count!("ahead", 1) } else { count!("around", 1) }
        }
        let trail = Trail { fault: table.faults, streak };
        let entry = table.set(other, State::Fetching);
        entry.trail = trail;
        entry.standing.arrive(if other == page || is_long || !is_remote {
            rank
        } else {
            rank.saturating_sub(tune!("GUESSDOWN", 6) as u8).max(1)
        });
        pages.push(other);
    }
    Plan { pages, is_scan }
}

fn is_recent(table: &Table, entry: &Entry, faults: u64) -> bool {
    entry.state() != State::Absent && u64::from(table.faults.wrapping_sub(entry.trail.fault)) < faults
}

/// The streak that a fault continues, upwards or downwards, or zero.
fn streak_of_neighbours(table: &Table, page: u64) -> i8 {
    let recent = |neighbour: u64| {
        let entry = table.get(neighbour);
        is_recent(table, &entry, tune!("RECENT", 256)).then_some(entry.trail.streak)
    };
    let up = (1..=GAP_MAX).find_map(|gap| recent(page.saturating_sub(gap))).map_or(0, |streak| streak.max(0) + 1);
    let down = (1..=GAP_MAX).find_map(|gap| recent(page + gap)).map_or(0, |streak| streak.min(0) - 1);
    if up >= -down { up } else { down }
}

/// The largest aligned block around a page in which much has been brought in lately.
fn crowded_block(table: &Table, page: u64, is_remote: bool) -> Range<u64> {
    let Some(chunk) = table.chunk(page / CHUNK_PAGES) else { return page..page };
    let is_crowded = |block: &Range<u64>| {
        let size = block.end - block.start;
        let entries = &chunk.entries[(block.start % CHUNK_PAGES) as usize..][..size as usize];
        if !is_remote {
            let used =
                entries.iter().filter(|entry| entry.state() != State::Absent || entry.slot.is_some()).count() as u64;
            return used >= 2 && used * 100 >= size * tune!("ZCROWD", 25);
        }
        let recent = entries.iter().filter(|entry| is_recent(table, entry, tune!("CROWDAGE", 256))).count() as u64;
        recent >= tune!("CROWDMIN", 8) && recent * 100 >= size * tune!("CROWD", 50)
    };
    let blocks = (1..=tune!("CROWDMAX", 7)).rev().map(|power| page >> power << power..((page >> power) + 1) << power);
    blocks.into_iter().find(is_crowded).unwrap_or(page..page)
}
