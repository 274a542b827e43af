//! Guards that suspend eviction of shared pages during a system call that cannot wait for a fault, or that would race
//! with an eviction.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rangemap::RangeSet;

use super::Object;
use crate::fault::readahead::Plan;
use crate::ledger::ring;
use crate::memory::space::{Space, pages};
use crate::memory::table::State;
use crate::threads::lock;

/// The most pages that one guard fetches at a time.
const FETCH_PAGES: usize = 256;

/// Keeps pages of an object from being evicted until it is dropped. The caller polls [`EvictionGuard::is_ready`] before it lets
/// the system call run.
pub struct EvictionGuard {
    object: Arc<Object>,
    pages: Range<u64>,
    kind: Kind,
    /// The pages before this one are known to be ready.
    next: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Pages,
    Whole,
    Removal,
    Remapping,
}

impl EvictionGuard {
    /// Guards a few pages. The guard is ready once each of them is in the file.
    pub fn pages(object: Arc<Object>, pages: Range<u64>) -> Self {
        Self::new(object, pages, Kind::Pages)
    }

    /// Guards a whole object. The guard is ready once every evicted page is back, so that any hole in the file really
    /// holds zeros.
    pub fn whole(object: Arc<Object>) -> Self {
        let pages = 0..object.pages;
        Self::part(object, pages)
    }

    /// Works like [`EvictionGuard::whole`], but brings back only these pages.
    pub fn part(object: Arc<Object>, pages: Range<u64>) -> Self {
        Self::new(object, pages, Kind::Whole)
    }

    /// Stops all fills and evictions of the object while the program removes `pages` from it with `MADV_REMOVE`.
    pub fn for_removal(object: Arc<Object>, pages: Range<u64>) -> Self {
        Self::new(object, pages, Kind::Removal)
    }

    /// Keeps an object from being evicted while the program copies, moves or adds a mapping of it.
    pub fn for_remapping(object: Arc<Object>) -> Self {
        Self::new(object, 0..0, Kind::Remapping)
    }

    fn new(object: Arc<Object>, pages: Range<u64>, kind: Kind) -> Self {
        let mut contents = object.lock();
        contents.pauses += u32::from(kind != Kind::Pages);
        contents.removals += u32::from(kind == Kind::Removal);
        if kind == Kind::Pages {
            for page in pages.clone() {
                contents.table.keep(page);
            }
        } else if kind == Kind::Removal {
            // Cancel the fetches of the pages that will be removed. Their threads will fault again.
            for (page, entry) in contents.table.used_pages(pages.clone()).collect::<Vec<_>>() {
                if entry.state() == State::Fetching {
                    contents.table.set(page, State::Absent);
                }
            }
        }
        drop(contents);
        Self { object, next: pages.start, pages, kind }
    }

    /// The object that it guards.
    pub fn object(&self) -> &Arc<Object> {
        &self.object
    }

    /// Whether it stops eviction of the whole object, and not only of some pages.
    pub fn pauses_eviction(&self) -> bool {
        self.kind != Kind::Pages
    }

    /// Whether this guard already does all that `other` would.
    pub fn covers(&self, other: &Self) -> bool {
        let Self { object, pages, kind, .. } = other;
        Arc::ptr_eq(&self.object, object)
            && self.kind == *kind
            && self.pages.start <= pages.start
            && pages.end <= self.pages.end
    }

    /// Returns whether the guard is ready, and if not, starts to fetch some of the missing pages. `space` may be any of
    /// the task's address spaces, since the pages go into the file.
    pub fn is_ready(&mut self, space: &Arc<Space>) -> bool {
        let (object, mut contents) = (&self.object, self.object.lock());
        if matches!(self.kind, Kind::Removal | Kind::Remapping) {
            return contents.table.counts().moving == 0;
        }
        let (table, left) = (&contents.table, self.next..self.pages.end);
        let is_missing = |page: &u64| !table.get(*page).is_local();
        let mut missing: Vec<u64> = if self.kind == Kind::Whole {
            table.used_pages(left).map(|(page, _)| page).filter(is_missing).take(FETCH_PAGES).collect()
        } else {
            left.filter(is_missing).take(FETCH_PAGES).collect()
        };
        let Some(first) = missing.first() else { return true };
        self.next = *first;
        missing.retain(|page| table.get(*page).state() == State::Absent && contents.removals == 0);
        for page in &missing {
            contents.table.set(*page, State::Fetching);
        }
        let runs =
            object.runs(space, &contents.table, &Plan { pages: missing, refilled: 0, is_scan: false, awaited: None });
        drop(contents);
        if !runs.is_empty() {
            let mut readahead_queue = lock(&object.pager.readahead_queue);
            readahead_queue.extend(runs);
            object.pager.readahead_queued.store(readahead_queue.len(), Relaxed);
            drop(readahead_queue);
            ring(&object.pager.requests.doorbell);
            object.pager.make_room();
        }
        false
    }

    /// Records the end of the removal that this guard is for, if it is for one. Unless that was complete, it has removed
    /// those of the local pages that are holes.
    pub fn note_removal(&self, is_complete: bool) -> io::Result<()> {
        if self.kind != Kind::Removal {
            return Ok(());
        }
        let table = &mut self.object.lock().table;
        if is_complete {
            table.discard(self.pages.clone());
            return Ok(());
        }
        let data: RangeSet<u64> = self.object.memory.data()?.into_iter().map(pages).collect();
        let used: Vec<_> = table.used_pages(self.pages.clone()).collect();
        for (page, _) in used.into_iter().filter(|(page, entry)| entry.is_local() && !data.contains(page)) {
            table.discard(page..page + 1);
        }
        Ok(())
    }
}

impl Drop for EvictionGuard {
    fn drop(&mut self) {
        let mut contents = self.object.lock();
        contents.pauses -= u32::from(self.kind != Kind::Pages);
        contents.removals -= u32::from(self.kind == Kind::Removal);
        if self.kind == Kind::Pages {
            for page in self.pages.clone() {
                contents.table.let_go(page);
            }
        }
    }
}
