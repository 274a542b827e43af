//! Has a [copier](super)'s source send its chunks straight to the target, so that they do not cross the switch's link.
//!
//! Such a *push* holds up no write, so tenants never wait for the path between two blades. It can reach the target at any point
//! of the group's sequence:
//!
//! - Earlier writes that the target has yet to apply are in the chunk too, and applying them again ends in the same contents.
//! - The chunk may overwrite later ones. So their pages are copied again once the target has confirmed it, through the switch
//!   and under the lock. So are the pages that the source could not read.
//!
//! A chunk names its attempt, and the target takes it only in that. So a push is revoked by beginning the next attempt.

use super::{Chunk, Copier};
use crate::group::Group;
use crate::mail::{Holder, Mail};
use crate::pipeline::Turn;
use fatewire_wire::Io;
use fatewire_wire::blade::{Patch, Receipt, ToBlade};
use fatewire_wire::timeouts::DETOUR_LASTS;
use std::collections::VecDeque;
use std::ops::Range;

/// Pushes are given up after this many rounds without a receipt, which is about a second.
const ROUNDS_OF_PATIENCE: u32 = 4;

/// After more writes than this, all of a chunk is copied again.
const WRITES_LISTED_MAX: usize = 64;

struct Push {
    chunk: Chunk,
    /// The pages of the writes that were sequenced after it.
    written: Vec<Range<u32>>,
}

/// The pushes that the target has yet to confirm, in order.
#[derive(Default)]
pub struct Pushes {
    queue: VecDeque<Push>,
    silent_rounds: u32,
}

impl Pushes {
    pub(super) fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.queue.iter().map(|it| &it.chunk)
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Notes that a write to these pages has been sequenced.
    pub fn wrote(&mut self, pages: Range<u32>) {
        for Push { chunk, written } in self.queue.iter_mut().filter(|it| it.chunk.overlaps(&pages)) {
            if written.len() == WRITES_LISTED_MAX {
                *written = vec![chunk.range.clone()];
            }
            if !written.iter().any(|it| it.start <= pages.start && pages.end <= it.end) {
                written.push(pages.clone());
            }
        }
    }
}

impl Group {
    /// The copier's target, if chunks should be pushed to it.
    ///
    /// Blades on the switch's host share its cores, so their copy needs the switch's [throttle](crate::pipeline::throttle).
    /// An emulated fabric is only on the switch's links.
    pub(super) fn push_target(&self, turn: &Turn<'_, impl Io<Mail>>, copier: &Copier) -> Option<&Holder> {
        let may_push = copier.window.crosses_hosts()
            && !turn.shared.tables.has_fabric()
            && !turn.shared.copy_queues.has_detour(copier.blades(), turn.now);
        self.assignment.rebuild_target.as_ref().filter(|_| may_push)
    }

    pub(super) fn push_chunk(
        &self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        copier: &mut Copier,
        chunk: Chunk,
        to: &Holder,
    ) {
        let (call, attempt, range, to) = (copier.call, copier.attempt, chunk.range.clone(), to.endpoint.clone());
        self.say(turn, copier.source, &ToBlade::Push { call, attempt, range, to });
        copier.pushes.queue.push_back(Push { chunk, written: Vec::new() });
    }

    /// Handles the target's receipt for a chunk. Returns false if an earlier one has been lost.
    pub(super) fn delivered(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        copier: &mut Copier,
        receipt: Receipt,
    ) -> bool {
        let Receipt { range, end, next_end, pages, unread } = receipt;
        let Some(Push { chunk, written }) = copier.pushes.queue.pop_front_if(|it| it.chunk.range == range) else {
            return false;
        };
        copier.pushes.silent_rounds = 0;
        let again = written.into_iter().chain(unread.into_iter().map(|page| page..page + 1));
        let again = again.map(|pages| (pages.start.max(range.start), pages.end.min(end)));
        copier.again.extend(again.filter(|(start, end)| start < end));
        copier.covered(&chunk, end..next_end, pages, self.assignment.row.pages);
        self.count_chunk(turn, copier, &chunk, pages);
        copier.confirmed(turn, chunk.began, pages);
        // Only the switch's own link moves the target's bookmark, so that the target has every write that those chunks contain.
        if copier.imports.is_empty() && !copier.todo.is_empty() {
            self.import(turn, copier, turn.now, Patch::default());
        }
        true
    }

    /// Counts a round against the pushes.
    pub(in crate::group) fn watch_pushes(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let Some(copier) = self.copier.as_mut().filter(|it| !it.pushes.is_empty()) else { return };
        copier.pushes.silent_rounds += 1;
        if copier.pushes.silent_rounds > ROUNDS_OF_PATIENCE {
            self.revoke_pushes(turn);
        }
    }

    /// Resumes the copy in a new attempt, and for a while through the switch.
    pub(super) fn revoke_pushes(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let Some(blades @ [source, target]) = self.copier.take().map(|it| it.blades()) else { return };
        if !turn.shared.copy_queues.has_detour(blades, turn.now) {
            let [from, to] = [source, target].map(|it| self.name_of(it));
            tracing::warn!(from, to, "a blade's pages do not reach another, so their copy goes through the switch");
        }
        turn.shared.copy_queues.add_detour(blades, turn.now, turn.now + DETOUR_LASTS);
        self.start_copier(turn, target);
    }
}
