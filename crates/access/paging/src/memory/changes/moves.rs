//! Mappings that move, grow or shrink, as `mremap` makes them.

use std::ops::Range;

use fatewire_sys::proc;
use fatewire_sys::thread::Tid;

use super::Update;
use crate::memory::space::{Space, addresses, pages};
use crate::memory::table::Unsettled;

/// What an `mremap` asks for.
#[derive(Clone)]
pub struct Move {
    /// The pages that it moves.
    pub source: Range<u64>,
    /// The pages that the mapping will have if it stays where it is.
    pub in_place: Range<u64>,
    /// The pages that it replaces, with `MREMAP_FIXED`.
    pub fixed: Option<Range<u64>>,
    /// Whether the source stays mapped, and empty.
    pub keeps_source: bool,
    /// Whether another process uses the address space, and would outlive the caller.
    pub has_other_process: bool,
    /// Whether the source is shared memory, whose move must not change this table.
    pub is_object: bool,
}

/// A [`Move`] that has been announced.
#[derive(Clone)]
pub struct Moving {
    call: Move,
    is_paged: bool,
    unregistered: bool,
}

impl Space {
    /// Lets a move end that `thread` began before it was announced, if it grows a locked mapping. The kernel is then filling
    /// the new part, and refuses the pager's fills until it has finished. So that part is unregistered meanwhile.
    pub fn unblock_move(&self, thread: Tid, call: &Move) {
        let added = call.in_place.end.saturating_sub(call.source.end);
        if added == 0 || !self.table().unblocked.is_empty() {
            return;
        }
        let Ok(locked) = proc::mappings_with(thread, &["lo", "um"]) else { return };
        let (_events, mut table) = (self.exclusive(), self.table());
        // The kernel has put it where the table knows of nothing, and may have merged it with its neighbours.
        let is_target = |found: &Range<u64>| found.end - found.start == call.in_place.end - call.in_place.start;
        for mapping in locked.into_iter().map(pages) {
            let targets: Vec<_> = match &call.fixed {
                Some(fixed) => mapping.contains(&fixed.start).then(|| fixed.clone()).into_iter().collect(),
                None => table.mapped.gaps(&mapping).filter(is_target).collect(),
            };
            for growth in targets.into_iter().map(|target| target.end - added..target.end) {
                if table.early_move.is_none() && self.uffd.unregister(addresses(growth.clone())).is_ok() {
                    table.unblocked.push(growth);
                }
            }
        }
    }
}

impl Update<'_> {
    /// Announces a move, for which eviction must be paused. Its event updates the table, so this only keeps fills away
    /// from the pages until then.
    pub fn begin_move(&self, call: Move) -> Moving {
        let Move { ref source, ref in_place, ref fixed, has_other_process, .. } = call;
        // The table leaves out guard pages.
        let is_whole = || self.space.registered(source.clone()).is_some_and(|found| found.first() == Some(source));
        let is_registered = self.space.pages_all(source) || (self.space.pages_any(source) && is_whole());
        let mut table = self.space.table();
        let moves_remote_pages = table.has_remote_pages(source.clone());
        table.unsettle(Unsettled {
            pages: fixed.clone().unwrap_or(source.end.min(in_place.end)..in_place.end),
            risks_unreported_move: has_other_process && (moves_remote_pages || fixed.is_some()),
            vacated: if has_other_process && call.keeps_source { source.clone() } else { 0..0 },
            moves_from: Some(source.start),
            length_after_move: if call.is_object { 0 } else { in_place.end - in_place.start },
        });
        // When a locked mapping grows, the kernel fills the new part before it reports the move, and no fault can be
        // answered until that report. To avoid the deadlock, unregister a growing mapping for the duration of the call
        // if none of its pages is remote, as is always true of a locked one.
        let unregistered = in_place.end > source.end
            && !moves_remote_pages
            && table.early_move != Some(source.start)
            && !source.is_empty()
            && !table.copies.overlaps(source)
            && is_registered
            && self.space.uffd.unregister(addresses(source.clone())).is_ok();
        Moving {
            is_paged: !source.is_empty() && (table.mapped.overlaps(source) || table.guards.overlaps(source)),
            unregistered,
            call,
        }
    }

    /// Reports the end of a move. `result` is the mapping's pages, if the call succeeded.
    pub fn moved(&self, &Moving { ref call, is_paged, unregistered }: &Moving, result: Option<Range<u64>>) {
        let (space, source) = (self.space, &call.source);
        let target = result.unwrap_or(source.clone());
        let kept = (source.end - source.start).min(target.end - target.start);
        let growth = target.start + kept..target.end;
        let mut table = space.table();
        let was_early = table.early_move.take_if(|from| *from == source.start).is_some();
        // A move has no event if its mapping was unregistered, or if its thread was killed before the event was read.
        if is_paged && target.start != source.start && table.unsettled.is_some() && !was_early {
            table.relocate(source.start..source.start + kept, target.start);
            if !call.keeps_source {
                table.unmap(source.clone());
            }
        }
        let mut unblocked = std::mem::take(&mut table.unblocked);
        drop(table);
        unblocked.retain(|pages| space.register(pages.clone()));
        if unregistered && !space.register(target.clone()) {
            return space.table().unmap(target);
        }
        if !is_paged {
            space.trim(target.clone());
        }
        if (target.start == source.start || was_early) && !growth.is_empty() {
            let assumed = || (is_paged || was_early).then(|| growth.clone()).into_iter().collect();
            for pages in space.registered(growth.clone()).unwrap_or_else(assumed) {
                let mut table = space.table();
                table.map(pages.clone());
                table.extend_copy(pages);
            }
        }
        if unregistered {
            space.pin_filled(growth);
        }
        unblocked.into_iter().for_each(|pages| space.pin_filled(pages));
    }
}

impl Moving {
    /// Undoes the preparations for the move. Returns false if its source shows that it has run.
    pub(super) fn withdraw(&self, space: &Space) -> bool {
        (!self.unregistered || space.register(self.call.source.clone())) && space.is_intact(self.call.source.clone())
    }
}
