//! Guesses about pages that have never been touched.
//!
//! Such a page costs less in a batch than the kernel's own first touch does, and a fault costs as much as twenty of them. So
//! these guesses are bolder than those about remote pages. See `journal/decisions/first-touches.md`.

use std::ops::Range;

use super::trials::{Guess, Rule};
use super::{Judge, LONG_STREAK, streak_of_neighbours};
use crate::memory::table::{CHUNK_PAGES, Table, index};

/// The largest window of a stream has `2^WINDOW_POWER_MAX` pages. So has the largest block, unless the task has `AMPLE` pages to
/// spare, when it is a whole chunk.
const WINDOW_POWER_MAX: u8 = 7;
const AMPLE: u64 = 8 * CHUNK_PAGES;
/// A new stream takes after one that is at most this many pages away.
const KIN_DISTANCE_MAX: u64 = 256;

/// The window of a stream with this streak has `2^power` pages. It quadruples with each fault. One that runs downwards starts
/// smaller, since it is usually a stack, and most stacks stay small.
pub fn window_power(streak: i8) -> u8 {
    (2 * (streak.unsigned_abs() + u8::from(streak > 0))).min(WINDOW_POWER_MAX)
}

/// The streak of a first touch of `page`, which is negative for a downward stream.
///
/// It goes on from the pages beside it, however long ago they were filled, since an allocator advances many streams slowly.
/// Failing that, it takes after the nearest stream, less one: that stream's last window may not have been used, but the one
/// before was. So a guess that is not borne out makes the next one smaller.
pub fn streak(table: &Table, page: u64) -> i8 {
    let streak = streak_of_neighbours(table, page, |entry| !entry.is_blank());
    if streak != 0 {
        return streak;
    }
    // A long stream would also bring in remote pages.
    let most = LONG_STREAK.cast_signed() - 1;
    let near = table.used_pages(page.saturating_sub(KIN_DISTANCE_MAX)..page + KIN_DISTANCE_MAX + 1);
    let kin = near.min_by_key(|(other, _)| other.abs_diff(page)).map_or(0, |(_, entry)| entry.history.streak);
    (kin - kin.signum()).clamp(-most, most)
}

/// The largest aligned block around `page` that is worth filling whole. A quarter of it must be in use.
pub fn dense_block(table: &Table, page: u64, spare: u64, judge: &mut impl Judge) -> Range<u64> {
    let Some(chunk) = table.chunk(page / CHUNK_PAGES) else { return page..page };
    let is_crowded = |block: &Range<u64>| {
        let entries = &chunk.entries[index(block.start)..=index(block.end - 1)];
        entries.iter().filter(|entry| !entry.is_blank()).count() >= (entries.len() / 4).max(2)
    };
    let block = |power: u8| page >> power << power..((page >> power) + 1) << power;
    let power = (1..=if spare >= AMPLE { CHUNK_PAGES.ilog2().to_le_bytes()[0] } else { WINDOW_POWER_MAX })
        .rev()
        .find(|power| is_crowded(&block(*power)) && judge(Guess(Rule::UntouchedBlock, *power), block(*power)));
    power.map_or(page..page, block)
}

#[cfg(test)]
mod tests {
    use super::super::{Access, Model, Room, plan};
    use super::*;
    use crate::abi::PAGE;
    use crate::memory::table::State;

    fn untouched() -> Table {
        let mut table = Table::default();
        table.map(0..1 << 24);
        table
    }

    /// Writes to each of these pages with so many to spare, and returns the faults and the pages filled.
    fn write(table: &mut Table, pages: impl Iterator<Item = u64>, spare: u64) -> (usize, usize) {
        let (model, room, mut counts) = (Model::default(), Room { spare, ..Room::default() }, (0, 0));
        for page in pages {
            if table.get(page).state() == State::Absent {
                let pages = plan(table, &model, Access { address: page * PAGE, write: true, now: 0, room }, 1024).pages;
                pages.iter().for_each(|page| _ = table.set(*page, State::Resident));
                counts = (counts.0 + 1, counts.1 + pages.len());
            }
        }
        counts
    }

    /// The first `used` pages of each of 400 pieces that are `stride` apart.
    fn pieces(first: u64, stride: u64, used: u64) -> impl Iterator<Item = u64> + Clone {
        (0..400).flat_map(move |piece| (0..used).map(move |page| first + piece * stride + page))
    }

    #[test]
    fn a_stream_starts_as_large_as_those_near_it_have_proved_to_be() {
        let (faults, _) = write(&mut untouched(), pieces(1000, 300, 100), 0);
        assert!(faults < 810, "{faults} faults");
    }

    #[test]
    fn lone_pages_beside_a_long_stream_soon_come_alone() {
        let mut table = untouched();
        write(&mut table, 0..1024, 0);
        let (_, filled) = write(&mut table, pieces(1300, 200, 1), 0);
        assert!((401..700).contains(&filled), "{filled} pages");
    }

    #[test]
    fn a_slow_stream_is_not_forgotten() {
        let (mut table, mut faults) = (untouched(), 0);
        for step in 0..20 {
            faults += write(&mut table, step * 128..(step + 1) * 128, 0).0;
            write(&mut table, pieces((step + 1) << 19, 1024, 1), 0);
        }
        assert!(faults < 30, "{faults} faults");
    }

    #[test]
    fn whole_chunks_are_filled_only_with_ample_room() {
        let filled = |spare| {
            let mut table = untouched();
            (0..128).for_each(|page| _ = table.set(page, State::Resident));
            write(&mut table, 500..501, spare).1
        };
        assert_eq!([AMPLE - 1, AMPLE].map(filled), [1, 384]);
    }

    #[test]
    fn small_stacks_stay_small() {
        let tops = (1..=400).flat_map(|stack| [0, 1, 2].map(|depth| stack * 2048 - depth));
        assert_eq!(write(&mut untouched(), tops, AMPLE), (800, 2000));
    }
}
