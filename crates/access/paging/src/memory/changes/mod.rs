//! What a front end tells a [`Space`] of the calls that change its memory.
//!
//! The space reads its own unmap, remap and fork events. A front end reports the rest, and keeps to one order: only one
//! such call runs at a time in a space, it is announced before it runs, and [`Space::settle`] follows however it ends.
//!
//! A front end that could not hold a call back may announce it late, if the call has yet to return to its program. It must then
//! have a discard made again, and must end the task if two forks or moves in one space may have overlapped.

mod discards;
mod forks;
mod mappings;
mod moves;

use std::ops::Range;
use std::sync::RwLockWriteGuard;
use std::time::Instant;

pub use self::mappings::Backing;
pub use self::moves::{Move, Moving};
use crate::NotYet;
use crate::memory::space::{Events, Space};
use crate::memory::table::State;

/// A space whose table has caught up with its events. No event is read and no page is filled while this lives.
pub struct Update<'a> {
    space: &'a Space,
    _events: RwLockWriteGuard<'a, Events>,
}

impl Space {
    /// Begins a report. It waits while an event is unread: a call may reuse addresses that another thread has just
    /// unmapped, and that unmap must not be applied after it.
    pub fn update(&self) -> Result<Update<'_>, NotYet> {
        Ok(Update { space: self, _events: self.caught_up().ok_or(NotYet)? })
    }

    /// Stops eviction until [`Space::settle`], and waits for the evictions that are under way.
    pub fn pause_eviction(&self) -> Result<(), NotYet> {
        let mut table = self.table();
        table.overcommit.paused.get_or_insert_with(Instant::now);
        NotYet::unless(table.counts().moving == 0)
    }

    /// Ends the call that was announced, so that pages are filled and evicted as usual.
    pub fn settle(&self) {
        let mut table = self.table();
        table.overcommit.paused = None;
        table.unsettled = None;
    }

    /// Checks that an announced call, whose thread has gone, never ran. With `moving`, that call was a move.
    pub fn withdraw(&self, moving: Option<&Moving>) -> bool {
        let _events = self.exclusive();
        let unsettled = self.table().unsettled.as_ref().map_or(0..0, |call| call.pages.clone());
        moving.is_none_or(|moving| moving.withdraw(self)) && self.is_intact(unsettled)
    }

    /// Forgets whatever is no longer registered, without waiting for events.
    pub fn forget_unmapped(&self) {
        let _events = self.exclusive();
        self.trim_all();
    }

    /// Waits until the evictor has answered for all of these pages.
    fn await_evictions(&self, pages: Range<u64>) -> Result<(), NotYet> {
        let table = self.table();
        NotYet::unless(table.counts().moving == 0 || table.pages_in(pages, State::CLAIMED).next().is_none())
    }

    /// Whether every page of `range` that has contents is still registered, and every local one is still there.
    fn is_intact(&self, range: Range<u64>) -> bool {
        let used: Vec<_> = self.table().used_pages(range).collect();
        let Some(((first, _), (last, _))) = used.first().zip(used.last()) else { return true };
        // The kernel will not say for a non-dumpable process.
        let Some(registered) = self.registered(*first..last + 1) else { return true };
        let seen = self.observe_each(&used.iter().map(|(page, _)| *page).collect::<Vec<_>>());
        used.iter().zip(seen).all(|((page, entry), found)| {
            registered.iter().any(|range| range.contains(page)) && !(entry.is_local() && found.seen.is_empty())
        })
    }
}
