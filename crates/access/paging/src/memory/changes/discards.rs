//! Pages that lose their contents while their mapping stays: by a discard, or by becoming guard pages.
//!
//! The userfaultfd's remove events are turned off. Such an event comes before the pages go, and even if the call then
//! fails.

use std::ops::Range;

use fatewire_sys::page_map;
use rangemap::RangeSet;

use super::Update;
use crate::NotYet;
use crate::evict::clock::Victim;
use crate::memory::space::{Space, addresses, pages};
use crate::memory::table::{State, Unsettled};

impl Space {
    /// Announces that these pages may be dropped. They are neither evicted nor filled with their remote contents until
    /// [`Space::settle`].
    pub fn begin_discard(&self, pages: Range<u64>) -> Result<(), NotYet> {
        let events = self.exclusive();
        self.table().unsettle(Unsettled { pages: pages.clone(), ..Unsettled::default() });
        drop(events);
        self.await_evictions(pages)
    }

    fn is_guard(&self, page: u64) -> bool {
        let find = |map| page_map::guards(map, addresses(page..page + 1)).ok();
        self.observe(page..page + 1)[0].is_swapped()
            && self.page_map.get().and_then(find).is_some_and(|it| !it.is_empty())
    }

    /// The pages of `range` that the table calls local, with what the kernel says of each.
    fn observe_local(&self, range: Range<u64>) -> Vec<Victim> {
        let local: Vec<u64> = self.table().pages_in(range, State::LOCAL).collect();
        self.observe_each(&local)
    }

    /// The pages of `range` that the table calls local, and that the kernel has in memory or in swap. It is quick if the kernel has few.
    fn find_present(&self, range: Range<u64>) -> Vec<u64> {
        let first = self.table().pages_in(range.clone(), State::LOCAL).next();
        let search = |(map, first)| page_map::populated(map, addresses(first..range.end)).ok();
        let found = self.page_map.get().zip(first).and_then(search);
        let table = self.table();
        found.into_iter().flatten().flat_map(|present| table.pages_in(pages(present), State::LOCAL)).collect()
    }
}

impl Update<'_> {
    /// Reports a discard. `range` then reads as zeros, except for pages that another thread has touched again since the
    /// kernel dropped them.
    pub fn discarded(&self, range: Range<u64>) {
        let (space, mut start) = (self.space, range.start);
        for page in space.find_present(range.clone()) {
            space.table().discard(start..page);
            start = page + 1;
        }
        space.table().discard(start..range.end);
    }

    /// Reports a discard of `range` that failed, and is known to have reached `end`.
    pub fn discarded_up_to(&self, end: u64, range: Range<u64>) {
        let space = self.space;
        self.discarded(range.start..end);
        // Whether a local page has gone need not be worked out.
        let local = space.observe_local(end..range.end);
        for Victim { page, .. } in local.into_iter().filter(|it| it.seen.is_empty() && space.is_missing(it.page)) {
            space.table().discard(page..page + 1);
        }
    }

    /// Reports new guard pages, which leave the table because some kernels would let a fill overwrite a guard. Unless the
    /// call `is_complete`, the kernel says which of `pages` it reached.
    pub fn guarded(&self, pages: Range<u64>, is_complete: bool) {
        let space = self.space;
        if is_complete {
            return space.table().guard(pages);
        }
        let used: Vec<u64> = space.table().used_pages(pages).map(|(page, _)| page).collect();
        for page in used.into_iter().filter(|page| space.is_guard(*page)) {
            space.table().guard(page..page + 1);
        }
    }

    /// Reports that the guards among `range` have gone. Unless the call `is_complete`, the kernel says which.
    pub fn unguarded(&self, range: Range<u64>, is_complete: bool) {
        let space = self.space;
        let guards = space.table().guards_in(&range);
        for guards in guards {
            let find = || page_map::guards(space.page_map.get()?, addresses(guards.clone())).ok();
            let Some(left) = (if is_complete { Some(Vec::new()) } else { find() }) else { continue };
            let left: RangeSet<_> = left.into_iter().map(pages).collect();
            left.gaps(&guards).for_each(|pages| space.table().unguard(pages));
        }
    }
}
