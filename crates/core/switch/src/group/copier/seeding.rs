//! Finds the pages in which a [copier](super)'s target differs from its source, if the target began with those of an earlier copy.
//!
//! Both are asked for the digests of a range between the same two writes. From then on they apply the same writes, so pages that
//! were equal stay equal, and no write has to wait. All others are copied as usual.

use super::Copier;
use crate::group::Group;
use crate::mail::Mail;
use crate::pipeline::Turn;
use fatewire_wire::blade::{Digest, Patch, ToBlade};
use fatewire_wire::{Incarnation, Io};
use std::collections::BTreeSet;
use std::ops::Range;

/// The comparison pauses while this many ranges wait to be copied.
const RANGES_AHEAD_MAX: usize = 1024;

/// So few equal pages between two that differ cost less to copy than another chunk does.
const GAP_MAX: u32 = 2;

/// The target's bookmark moves at least this often, in pages, so that a successor need not compare them again.
const BOOKMARK_INTERVAL: u32 = 1 << 14;

pub struct Seeding {
    /// The pages that have yet to be compared.
    pub rest: Range<u32>,
    /// The blades that have been asked, and the first answer.
    awaited: Vec<Incarnation>,
    first: Option<(u32, Vec<Digest>)>,
}

impl Seeding {
    pub fn new(rest: Range<u32>) -> Self {
        Self { rest, awaited: Vec::new(), first: None }
    }
}

/// The ranges before `end` that have a page which is corrupt on either side, or not the same on both.
fn differing(one: &[Digest], other: &[Digest], end: u32) -> Vec<(u32, u32)> {
    let odd = |own: &[Digest], theirs: &[Digest]| -> Vec<u32> {
        own.iter()
            .filter(|it| it.0 < end && (it.1.is_none() || theirs.binary_search(it).is_err()))
            .map(|it| it.0)
            .collect()
    };
    let pages: BTreeSet<_> = odd(one, other).into_iter().chain(odd(other, one)).collect();
    let pages = Vec::from_iter(pages);
    pages.chunk_by(|one, next| next - one <= GAP_MAX + 1).map(|run| (run[0], run[run.len() - 1] + 1)).collect()
}

impl Group {
    /// Asks for the next digests, if that is due.
    pub(super) fn compare_next(&self, turn: &mut Turn<'_, impl Io<Mail>>, copier: &mut Copier) {
        let (call, blades, has_room) = (copier.call, copier.blades(), copier.todo.len() < RANGES_AHEAD_MAX);
        // The target has its seed once it is partial.
        let seeding = copier.seeding.as_mut().filter(|it| it.awaited.is_empty());
        let Some(seeding) = seeding.filter(|_| has_room && copier.is_target_ready) else { return };
        let resume = turn.shared.tables.rebuilds_resume();
        if turn.now < resume {
            return turn.wake_at(resume, self.id);
        }
        seeding.awaited = blades.into();
        for blade in blades {
            self.say(turn, blade, &ToBlade::Digest { call, range: seeding.rest.clone() });
        }
    }

    /// Handles one blade's digests of the pages before `end`.
    pub(super) fn compared(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        copier: &mut Copier,
        from: Incarnation,
        (end, digests): (u32, Vec<Digest>),
    ) {
        let Some(seeding) = copier.seeding.as_mut().filter(|it| it.awaited.contains(&from)) else { return };
        seeding.awaited.retain(|blade| *blade != from);
        let Some((other_end, other)) = seeding.first.take() else { return seeding.first = Some((end, digests)) };
        let (start, end) = (seeding.rest.start, end.min(other_end));
        copier.todo.extend(differing(&digests, &other, end));
        seeding.rest.start = end.max(start);
        copier.seeding.take_if(|it| it.rest.is_empty());
        if start / BOOKMARK_INTERVAL < end / BOOKMARK_INTERVAL && copier.is_idle() {
            self.import(turn, copier, turn.now, Patch::default());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::differing;

    #[test]
    fn holes_corrupt_pages_and_other_contents_differ_and_near_ones_share_a_range() {
        let one = [(0, Some(1)), (10, Some(1)), (20, None), (30, Some(1)), (33, Some(1)), (40, Some(1)), (50, Some(1))];
        let other = [(0, Some(1)), (10, Some(2)), (20, None), (25, Some(1)), (40, Some(1))];
        assert_eq!(differing(&one, &other, 50), [(10, 11), (20, 21), (25, 26), (30, 34)]);
    }
}
