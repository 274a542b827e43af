//! Putting fetched pages into an address space.

use std::ops::Range;
use std::sync::Arc;

use fatewire_sys::uffd::FillError;

use crate::abi::PAGE;
use crate::fault::readahead::Plan;
use crate::memory::space::Space;
use crate::memory::table::{State, Table};
use crate::pager::Pager;
use crate::remote::slots::{Digest, Slot, Slots};
use crate::shmem::Object;
use crate::threads::lock;
use crate::{PAGE_BYTES, ZEROS};

/// The most pages that are filled in one call. Nobody can read the space's faults meanwhile.
pub const RUN_PAGES_MAX: usize = 16;

/// Adjacent `Fetching` pages that are filled together: all of them zeros, or all of them remote.
pub struct Run {
    pub space: Arc<Space>,
    /// The shared memory that it goes into, if any. Its pages are then numbered as in that.
    pub object: Option<Arc<Object>>,
    pub pages: Range<u64>,
    /// One for each page, holding a reference to its slot. It is empty for zeros, as is `data`.
    pub sources: Vec<Source>,
    pub data: Vec<u8>,
    pub unanswered: usize,
    /// Whether it is part of a long sequential read.
    pub scanned: bool,
}

/// Where a page's contents come from.
pub struct Source {
    pub slot: Slot,
    /// What they must match.
    pub digest: Digest,
    /// Whether a thread waits for this page alone.
    pub is_awaited: bool,
    /// Whether its write to the slot has been answered.
    pub is_readable: bool,
}

impl Run {
    /// Cuts a plan into runs.
    pub fn all(space: &Arc<Space>, table: &Table, slots: &mut Slots, plan: &Plan) -> Vec<Self> {
        let is_remote = |page: &u64| table.get(*page).slot.is_some();
        let mut source = |page: &u64| {
            let slot = table.get(*page).slot.inspect(|slot| slots.share(*slot))?;
            let (digest, is_readable) = (slots.digest(slot), slots.is_readable(slot));
            Some(Source { slot, digest, is_awaited: plan.awaited == Some(*page), is_readable })
        };
        let adjacent = plan.pages.chunk_by(|a, b| a + 1 == *b && is_remote(a) == is_remote(b));
        let run = |pages: &[u64]| Self {
            space: Arc::clone(space),
            object: None,
            pages: pages[0]..pages[0] + pages.len() as u64,
            sources: pages.iter().filter_map(&mut source).collect(),
            data: Vec::new(),
            unanswered: 0,
            scanned: plan.is_scan,
        };
        adjacent.flat_map(|pages| pages.chunks(RUN_PAGES_MAX)).map(run).collect()
    }

    /// Fills those pages that still want its contents. Returns the run if some of that has to wait.
    pub fn fill(self, pager: &Pager) -> Option<Self> {
        if let Some(object) = &self.object {
            object.fill(&self);
            return None;
        }
        let space = &self.space;
        let events = space.steady();
        let mut table = space.table();
        let mut claimed = Vec::new();
        for (index, page) in self.pages.clone().enumerate() {
            let entry = table.get(page);
            if entry.state() == State::Fetching && entry.slot == self.sources.get(index).map(|source| source.slot) {
                table.set(page, State::Filling);
                claimed.push(page);
            }
        }
        drop(table);

        let data = if self.data.is_empty() { &ZEROS[..] } else { &self.data };
        let mut states = Vec::with_capacity(claimed.len());
        for pages in claimed.chunk_by(|a, b| a + 1 == *b) {
            let offset = usize::try_from(pages[0] - self.pages.start).unwrap_or(0) * PAGE_BYTES;
            fill_adjacent(space, pages[0], &data[offset..][..pages.len() * PAGE_BYTES], &mut states);
        }
        let pages = self.pages.clone();
        let unfinished = states.contains(&State::Fetching);
        if !unfinished {
            space.release(pages.clone());
        }

        let mut table = space.table();
        for (page, state) in claimed.iter().zip(&states) {
            table.set(*page, *state);
        }
        space.set_deferred(unfinished);
        if !unfinished {
            table.released.extend(self.sources.iter().map(|source| source.slot));
            table.stalls.end(&pages, &pager.totals);
        }
        drop((table, events));
        let is_zeros_ahead = self.sources.is_empty() && pages.end - pages.start > 1;
        if (self.scanned || is_zeros_ahead) && !unfinished {
            let mut streams = lock(&pager.streams);
            let queue = if is_zeros_ahead { &mut streams.zeros } else { &mut streams.scans };
            queue.push(space, pages.clone(), pager.budget.cap().cast_unsigned());
        }
        if states.iter().filter(|state| **state == State::Resident).count() < pages.clone().count() && !unfinished {
            space.wake(pages);
        }
        unfinished.then_some(self)
    }
}

/// Fills adjacent pages, and appends each one's new state.
fn fill_adjacent(space: &Space, mut page: u64, mut data: &[u8], states: &mut Vec<State>) {
    let mut span = data.len();
    while !data.is_empty() {
        let (bytes, state) = match space.uffd.fill(page * PAGE, &data[..span]) {
            Ok(bytes) => (bytes, State::Resident),
            Err(FillError::Later) => (data.len(), State::Fetching),
            // The table does not know where `mprotect` and the like have split a mapping.
            Err(FillError::Unmapped) if span > PAGE_BYTES => {
                span = span / PAGE_BYTES / 2 * PAGE_BYTES;
                continue;
            }
            // A page that is present is about to be discarded, and evicting it first would keep it alive.
            Err(FillError::Present | FillError::Unmapped | FillError::Gone) => (PAGE_BYTES, State::Absent),
        };
        states.extend(std::iter::repeat_n(state, bytes / PAGE_BYTES));
        (page, data) = (page + (bytes / PAGE_BYTES) as u64, &data[bytes..]);
        span = if state == State::Absent { PAGE_BYTES.min(data.len()) } else { data.len() };
    }
}
