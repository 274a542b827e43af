//! Keeps an address space's `pagemap` true while a program reads it.
//!
//! The evictor leaves a *marker* in the place of each page that it takes, which shows as swapped out. But the kernel has no
//! call that does both, so the page looks untouched in between. A marker also never shows as written, and shows as soft-dirty only if
//! its whole mapping does. `journal/decisions/remote-pages-show-as-swapped.md` has the options.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use fatewire_sys::page_map;

use crate::NotYet;
use crate::memory::local::GATHER_PAGES;
use crate::memory::space::{Space, addresses, pages};
use crate::memory::table::State;

/// A look at a space's `pagemap`. None of its pages begins to leave for as long as this value lives.
pub struct Inquiry {
    space: Arc<Space>,
    began: Instant,
}

impl Inquiry {
    /// Announces a look.
    pub fn new(space: &Arc<Space>) -> Self {
        let began = Instant::now();
        space.table().overcommit.inquiries.push(began);
        Self { space: Arc::clone(space), began }
    }

    /// The [`Space::place`] of its space.
    pub fn place(&self) -> u32 {
        self.space.place
    }

    /// Waits until the kernel would tell the truth about the `asked` pages. Those whose markers would not are fetched: all, if the look
    /// `needs_presence`.
    pub fn prepare(&self, asked: Range<u64>, needs_presence: bool) -> Result<(), NotYet> {
        let space = &self.space;
        NotYet::unless(space.table().counts().moving == 0)?;
        let Some(map) = space.page_map.get() else { return Ok(()) };
        let end = space.table().mapped.last().map_or(0, |last| last.end).min(asked.end);
        let asked = addresses(asked.start.min(end)..end);
        let doubtful = if needs_presence { page_map::swapped(map, asked) } else { page_map::clean_in_swap(map, asked) };
        let table = space.table();
        let has_marker = |page: &u64| table.mapped.contains(page) && !table.get(*page).is_local();
        let marked = doubtful.into_iter().flatten().flat_map(pages).filter(has_marker);
        let next: Vec<_> = marked.map(|page| (page, table.get(page).state())).take(GATHER_PAGES).collect();
        drop(table);
        next.iter().filter(|(_, state)| *state == State::Absent).for_each(|(page, _)| space.request(*page));
        NotYet::unless(next.is_empty())
    }
}

impl Drop for Inquiry {
    fn drop(&mut self) {
        let inquiries = &mut self.space.table().overcommit.inquiries;
        if let Some(index) = inquiries.iter().position(|began| *began == self.began) {
            inquiries.remove(index);
        }
    }
}
