//! Makes pages local for a front end, when the kernel or the front end itself is about to access them and cannot wait
//! for a fault.

use std::ops::Range;
use std::sync::Arc;

use super::space::Space;
use super::table::State;
use crate::NotYet;

/// How many pages [`Space::gather`] asks for at a time.
pub const GATHER_PAGES: usize = 256;

/// Pages that are not evicted for as long as this value lives.
pub struct Kept {
    space: Arc<Space>,
    pages: Range<u64>,
}

impl Kept {
    /// Keeps these pages. It fetches none of them.
    pub fn new(space: &Arc<Space>, pages: Range<u64>) -> Self {
        let mut table = space.table();
        pages.clone().for_each(|page| table.keep(page));
        Self { space: Arc::clone(space), pages }
    }

    /// Keeps the same pages in another space.
    #[must_use]
    pub fn copy_to(&self, space: &Arc<Space>) -> Self {
        Self::new(space, self.pages.clone())
    }

    /// Whether it keeps exactly these pages.
    pub fn is(&self, space: &Arc<Space>, pages: &Range<u64>) -> bool {
        Arc::ptr_eq(&self.space, space) && self.pages == *pages
    }

    /// Waits until all of the pages are in memory or in swap, even those that the program has never touched.
    pub fn bring_in(&self) -> Result<(), NotYet> {
        let mut is_ready = true;
        for (page, seen) in self.pages.clone().zip(self.space.observe(self.pages.clone())) {
            let table = self.space.table();
            let entry = table.get(page);
            if entry.is_local() && (!seen.is_empty() || self.space.page_map.get().is_none()) {
                continue;
            }
            if entry.is_blank() && (!seen.is_empty() || !table.mapped.contains(&page)) {
                continue;
            }
            is_ready = false;
            if entry.state() == State::Absent || entry.is_local() {
                self.space.request(page);
            }
        }
        NotYet::unless(is_ready)
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        let mut table = self.space.table();
        self.pages.clone().for_each(|page| table.let_go(page));
    }
}

/// The progress of [`Space::gather`].
#[derive(Default)]
pub struct Gathering {
    /// The pages that were requested last.
    asked: Vec<u64>,
    /// Whether the last call requested pages, which means that those before them have come.
    pub has_advanced: bool,
}

impl Space {
    /// Waits until a [`Kept`] page has its contents. Returns false if the program has never touched it.
    pub fn fetch(self: &Arc<Self>, page: u64) -> Result<bool, NotYet> {
        let table = self.table();
        let entry = table.get(page);
        match entry.state() {
            State::Resident | State::Pinned => Ok(true),
            State::Absent if entry.slot.is_some() || table.is_lost(page) => {
                self.request(page);
                Err(NotYet)
            }
            State::Absent => Ok(!table.mapped.contains(&page) || self.has_page(page)),
            _ => Err(NotYet),
        }
    }

    /// Waits until no page is remote, whatever the cap. Eviction must be paused.
    pub fn gather(self: &Arc<Self>, Gathering { asked, has_advanced }: &mut Gathering) -> Result<(), NotYet> {
        let table = self.table();
        let next = table.remote_pages(asked.first().copied().unwrap_or(0)..u64::MAX).next();
        *has_advanced = !next.is_some_and(|page| asked.contains(&page));
        if let Some(page) = next.filter(|_| !*has_advanced) {
            // A fetch is cancelled if its fill meets a change to the mappings.
            if table.get(page).state() == State::Absent {
                self.request(page);
            }
            return Err(NotYet);
        }
        *asked = next.into_iter().flat_map(|page| table.remote_pages(page..u64::MAX)).take(GATHER_PAGES).collect();
        // A lost page would read as zeros once nobody answers its faults, so it counts as used now.
        let lost = asked.is_empty().then(|| table.first_lost()).flatten();
        drop(table);
        asked.iter().chain(&lost).for_each(|page| self.request(*page));
        NotYet::unless(asked.is_empty() && lost.is_none())
    }

    /// Waits until none of these pages is remote. Eviction must be paused.
    pub fn fetch_remote(self: &Arc<Self>, pages: Range<u64>) -> Result<(), NotYet> {
        let remote: Vec<_> = self.table().remote_pages(pages).take(GATHER_PAGES).collect();
        for page in &remote {
            let _ = self.fetch(*page);
        }
        NotYet::unless(remote.is_empty())
    }

    /// Whether the kernel has this page in memory or in swap. It is false for every page of a non-dumpable process.
    pub fn has_page(&self, page: u64) -> bool {
        !self.observe(page..page + 1)[0].is_empty()
    }

    /// How many of these pages are remote, counting no further than `most`.
    pub fn remote_pages(&self, pages: Range<u64>, most: usize) -> usize {
        self.table().remote_pages(pages).take(most).count()
    }

    /// Whether any of these pages has contents or is being fetched, and whether any such page is not local.
    pub fn uses(&self, pages: Range<u64>) -> (bool, bool) {
        let table = self.table();
        let mut used = table.used_pages(pages).peekable();
        (used.peek().is_some(), used.any(|(_, entry)| !entry.is_local()))
    }

    /// Whether any of these pages belongs to a copy of a file's mapping.
    pub fn copies_any(&self, pages: &Range<u64>) -> bool {
        !pages.is_empty() && self.table().copies.overlaps(pages)
    }
}
