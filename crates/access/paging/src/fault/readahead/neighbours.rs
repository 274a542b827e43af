//! Guesses which remote pages near a fault will be wanted soon, where no long stream says so.
//!
//! Each neighbour has a few *traits*, and a logistic model sums their weights to get its odds. The model learns from
//! [trials](super::trials), and all of a task's processes share it, so a brief one starts with what the others have taught it.

use std::ops::Range;

use super::history::Access;
use super::model::{Model, Traits};
use super::trials::{SURE_THINNING, Trials};
use crate::abi::PAGE;
use crate::memory::table::{CHUNK_PAGES, Entry, State, Table, index};

/// How far from a fault a neighbour may be.
const REACH: u64 = 24;
/// The logarithm of the odds from which the likeliest neighbour is fetched. At two to five, the faults that it saves cost as
/// much as the pages that it moves in vain, with the faults that those cause.
const LOG_ODDS_MIN: f32 = -0.9;
/// The `n`th likeliest needs odds that are higher by this power of `n`. It costs as much as the first and saves less, since one
/// later fault would fetch many like it. See `journal/decisions/a-guess-pays-by-its-size.md`.
const CROWDING: f32 = 0.6;
/// From these odds on, a neighbour has fewer trials, since nearly each would cost a fault.
const LOG_ODDS_SURE: f32 = 1.5;
/// Neighbours are counted that came in within each of these numbers of faults.
const SPANS: [u16; 2] = [64, 1024];

/// Renews the lifetimes of a page's local neighbours, which are as likely to be wanted as the remote ones.
pub(super) fn spare(table: &mut Table, page: u64) {
    let (pages, chunk) = (around(page), table.chunk_mut(page / CHUNK_PAGES));
    let entries = chunk.into_iter().flat_map(|chunk| &mut chunk.entries[index(pages.start)..=index(pages.end - 1)]);
    entries.filter(|entry| entry.state() == State::Resident).for_each(|entry| entry.recency.renew());
}

fn around(page: u64) -> Range<u64> {
    let first = page / CHUNK_PAGES * CHUNK_PAGES;
    page.saturating_sub(REACH).max(first)..(page + REACH + 1).min(first + CHUNK_PAGES)
}

/// What all of a fault's neighbours have in common.
struct Scene {
    access: Access,
    entry: Entry,
    streak: u8,
    /// The magnitude of the number of neighbours that came in within the first of the [`SPANS`].
    burst: u8,
    /// The same for the second, with the share of neighbours that are local.
    density: u8,
    /// A hash of the chunk.
    place: u8,
}

impl Scene {
    fn new(table: &Table, entries: &[Entry], entry: Entry, access: Access, streak: i8) -> Self {
        let (mut local, mut recent) = (0_u8, [0_u16; 2]);
        for other in entries {
            let (is_local, age) = (other.state() != State::Absent, table.faults.wrapping_sub(other.history.fault));
            local += u8::from(is_local);
            for (count, span) in recent.iter_mut().zip(SPANS) {
                *count += u16::from(is_local && age < span);
            }
        }
        Self {
            access,
            entry,
            streak: streak.clamp(-3, 3).abs_diff(-3),
            burst: magnitude(recent[0]),
            density: magnitude(recent[1]) << 3 | (local / 7),
            place: (access.address / PAGE / CHUNK_PAGES).wrapping_mul(0x9E37_79B9_7F4A_7C15).to_be_bytes()[0],
        }
    }

    fn traits(&self, other: u64, entry: &Entry) -> Traits {
        let (Access { address, write, now, .. }, left) = (self.access, entry.recency.evicted);
        let distance = magnitude(u16::from(other.abs_diff(address / PAGE).to_le_bytes()[0]) - 1);
        let bearing = distance << 1 | u8::from(other > address / PAGE);
        let left_apart = magnitude(left.wrapping_sub(self.entry.recency.evicted).cast_signed().unsigned_abs());
        let came_apart = entry.history.fault.wrapping_sub(self.entry.history.fault).cast_signed();
        let kinship =
            (magnitude(came_apart.unsigned_abs()) / 2 + u8::from(came_apart != 0)) << 1 | u8::from(came_apart > 0);
        // An object may run into the next page, which depends on where in its page the access was.
        let heading = if distance == 0 { address.to_le_bytes()[1] & 15 } else { self.streak };
        [
            bearing << 3 | self.burst,
            bearing << 4 | heading,
            distance << 4 | (left_apart / 2),
            magnitude(now.wrapping_sub(left)),
            self.density,
            self.place,
            write.into(),
            kinship << 1 | bearing & 1,
        ]
    }
}

fn magnitude(count: u16) -> u8 {
    (u32::from(count) + 1).ilog2().to_le_bytes()[0]
}

impl Model {
    /// The neighbours that are worth fetching with a remote page, in ascending order. It may start a trial of any neighbour.
    pub(super) fn guess(&self, table: &Table, trials: &mut Trials, access: Access, streak: i8) -> Vec<u64> {
        let page = access.address / PAGE;
        let (pages, Some(chunk)) = (around(page), table.chunk(page / CHUNK_PAGES)) else { return Vec::new() };
        let entries = &chunk.entries[index(pages.start)..=index(pages.end - 1)];
        let scene = Scene::new(table, entries, chunk.entries[index(page)], access, streak);
        let is_remote = |entry: &Entry| entry.state() == State::Absent && entry.slot.is_some();
        let remote = || pages.clone().zip(entries).filter(|(other, entry)| *other != page && is_remote(entry));
        trials.consider_neighbour(access.now, |draw| {
            // Near neighbours are few, and matter most.
            let near = || remote().filter(|(other, _)| other.abs_diff(page) <= [1, 4, REACH, REACH][draw % 4]);
            let (other, entry) = near().nth((draw / 4).checked_rem(near().count())?)?;
            let traits = scene.traits(other, entry);
            let is_due = self.log_odds(traits) < LOG_ODDS_SURE || (draw >> 20).is_multiple_of(SURE_THINNING.into());
            is_due.then_some((other, traits))
        });
        let reach = if trials.looks_far() { REACH } else { 1 };
        let scored = remote().filter(|(other, _)| other.abs_diff(page) <= reach);
        let guesses = worth_fetching(scored.map(|(other, entry)| (self.log_odds(scene.traits(other, entry)), other)));
        trials.note_guesses(guesses.iter().any(|other| other.abs_diff(page) > 1));
        guesses
    }
}

/// Picks from neighbours that each have the logarithm of their odds, and returns them in ascending order.
fn worth_fetching(neighbours: impl Iterator<Item = (f32, u64)>) -> Vec<u64> {
    let mut likely: Vec<_> = neighbours.filter(|(log_odds, _)| *log_odds > LOG_ODDS_MIN).collect();
    likely.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
    let pays = |(nth, (log_odds, _)): &(u8, (f32, u64))| *log_odds > LOG_ODDS_MIN + CROWDING * f32::from(*nth).ln();
    let mut pages: Vec<_> = (1..).zip(likely).take_while(pays).map(|(_, (_, page))| page).collect();
    pages.sort_unstable();
    pages
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_neighbour_is_fetched_at_odds_that_are_too_low_for_many() {
        let fetched = |count, chance: f32| worth_fetching((0..count).map(|it| ((chance / (1.0 - chance)).ln(), it)));
        assert_eq!(
            [(1, 0.33), (48, 0.33), (48, 0.5), (48, 0.9)].map(|(count, it)| fetched(count, it).len()),
            [1, 1, 4, 48]
        );
        assert_eq!(worth_fetching([(0.0, 9), (-0.5, 3), (2.0, 7), (-2.0, 8)].into_iter()), [7, 9]);
    }
}
