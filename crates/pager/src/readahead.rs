//! Which pages to bring in along with the one that a thread waits for.
//!
//! There is no table of streams. Each page remembers when it was last brought in, and how far into a run of faults
//! that was, so a fault learns its stream from its neighbours, however many streams there are.

use std::ops::Range;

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

/// Marks up to `most` pages as `Fetching` for a fault on an `Absent` or `Fetching` page, and returns them, the most
/// urgent first. `is_ready` says whether a page's contents can be had now.
pub fn plan(table: &mut Table, page: u64, most: usize, now: Moment, is_ready: impl Fn(Entry) -> bool) -> Vec<u64> {
    table.faults = table.faults.wrapping_add(1);
    let entry = table.get(page);
    let mapping = table.mapped.get(&page).cloned().unwrap_or(page..page + 1);
    let streak = match entry.state() {
        State::Fetching => entry.trail.streak + entry.trail.streak.signum(),
        _ => streak_of_neighbours(table, page),
    };
    let streak = streak.clamp(-STREAK_MAX, STREAK_MAX);
    let is_remote = entry.slot.is_some();
    let power = if is_remote { streak.unsigned_abs().saturating_sub(tune!("LAG", 0) as u8) } else { (streak.unsigned_abs() * tune!("ZMUL", 2) as u8).min(tune!("ZMAX", 8) as u8) };
    let window = (1 << power).min(most as u64);
    let stream = if streak < 0 { (page + 1).saturating_sub(window)..page } else { page + 1..page + window };
    let crowd = if is_remote && entry.state() == State::Absent { crowded_block(table, page) } else { page..page };
    let is_stream = stream.end - stream.start + 1 >= crowd.end - crowd.start;

    let rank = match entry.state() {
        State::Fetching => entry.standing.rank,
        _ if is_remote => entry.standing.rank_on_fault(now, is_stream && u64::from(streak.unsigned_abs()) >= tune!("STREAMAT", 4)),
        _ => clock::usual_rank(),
    };
    let others = if is_stream { stream } else { crowd };
    let others = (others.start.max(mapping.start)..others.end.min(mapping.end)).filter(|other| *other != page);
    let mut followers = Vec::new();
    if is_remote && entry.state() == State::Absent {
        let previous = std::mem::replace(&mut table.last_fault, page);
        table.note_successor(previous, page);
        let mut at = page;
        while (followers.len() as u64) < tune!("CHAIN", 0) && let Some(next) = table.successor(at) {
            followers.push(next);
            at = next;
        }
        followers.retain(|next| table.get(*next).slot.is_some());
    }
    let mut pages = Vec::new();
    for other in std::iter::once(page).chain(others).chain(followers) {
        let entry = table.get(other);
        let is_wanted = entry.slot.is_some() || is_stream;
        if entry.state() != State::Absent || !is_wanted || !is_ready(entry) || pages.len() == most {
            continue;
        }
        if other != page && entry.slot.is_some() { if is_stream { count!("ahead", 1) } else { count!("around", 1) } }
        let trail = Trail { fault: table.faults, streak };
        let entry = table.set(other, State::Fetching);
        entry.trail = trail;
        entry.standing.arrive(if other == page || is_stream { rank } else { rank.saturating_sub(tune!("GUESSDOWN", 0) as u8) });
        pages.push(other);
    }
    pages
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
fn crowded_block(table: &Table, page: u64) -> Range<u64> {
    let Some(chunk) = table.chunk(page / CHUNK_PAGES) else { return page..page };
    let is_crowded = |block: &Range<u64>| {
        let size = block.end - block.start;
        let entries = &chunk.entries[(block.start % CHUNK_PAGES) as usize..][..size as usize];
        let recent = entries.iter().filter(|entry| is_recent(table, entry, tune!("CROWDAGE", 1024))).count() as u64;
        recent >= tune!("CROWDMIN", 2) && recent * 100 >= size * tune!("CROWD", 25)
    };
    let blocks = (1..=tune!("CROWDMAX", 7)).rev().map(|power| page >> power << power..((page >> power) + 1) << power);
    blocks.into_iter().find(is_crowded).unwrap_or(page..page)
}
