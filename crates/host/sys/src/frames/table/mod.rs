//! An index from pages to frames that lies in frames itself, so that another process can walk it.
//!
//! Packing moves pages under such a reader. The root counts the *moves*: each changes the entries, then the count, and only then
//! frees the old frames. So a reader that finds the same count before and after has read what it meant to.

mod packing;
#[cfg(test)]
mod tests;

pub use packing::{ColdSpan, Packing, Pass};

use super::bundle::{Builder, Bundle};
use super::file::NUMBER_BITS;
use super::{FRAME_BYTES, Frame, file};
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::{io, ptr};

/// Each entry is the number of a frame, or zero, beneath one of the marks below.
pub(super) type Node = [AtomicU32; ENTRIES as usize];

const NUMBER: u32 = (1 << NUMBER_BITS) - 1;
/// The page has been written since the last pass of ageing.
const FRESH: u32 = 0;
/// It has not, and the next pass finds it cold.
const AGED: u32 = 1 << NUMBER_BITS;
/// The page is not worth packing. On a node, no page beneath it needs another pass.
const SETTLED: u32 = 2 << NUMBER_BITS;
/// The page is in the bundle that starts with this frame. Without a frame it is all zeros.
const PACKED: u32 = 3 << NUMBER_BITS;

const BITS: u32 = 10;
const ENTRIES: u32 = 1 << BITS;

/// An entry of the root covers two to the power of this many pages.
const ROOT_SHIFT: u32 = 2 * BITS;
const ROOT_ENTRIES: u32 = 8;
const PAGES: u32 = ROOT_ENTRIES << ROOT_SHIFT;

/// Which of the root's words of 64 bits counts the moves. It shares a cache line with the entries.
pub(super) const MOVES: usize = ROOT_ENTRIES as usize / 2;

/// Where a page is.
#[derive(Clone, Copy)]
pub(super) enum Place {
    Hole,
    Zeros,
    Frame(NonZeroU32),
    Bundle(NonZeroU32),
}

impl Place {
    #[inline]
    fn of(entry: u32) -> Self {
        match (NonZeroU32::new(entry & NUMBER), entry >= PACKED) {
            (None, false) => Self::Hole,
            (None, true) => Self::Zeros,
            (Some(frame), false) => Self::Frame(frame),
            (Some(frame), true) => Self::Bundle(frame),
        }
    }

    /// The page's bundle, if that is lone. The entry must be this process's own.
    #[inline]
    fn lone(self) -> Option<Bundle> {
        if let Self::Bundle(first) = self { Some(Bundle(first)).filter(|it| it.is_lone()) } else { None }
    }
}

/// What is stored for a page.
#[derive(Debug, PartialEq, Eq)]
pub enum Stored<'a, Image> {
    /// It has not been written.
    Hole,
    /// It has been written, with zeros.
    Zeros,
    /// It has a frame.
    Whole(Image),
    /// A copy of its packed bytes.
    Packed(&'a [u8]),
}

/// Follows a page from `root`. It fails if `node` does.
#[inline]
pub(super) fn walk<'a>(root: u32, page: u32, node: impl Fn(u32) -> Option<&'a Node>) -> Option<Place> {
    let found = [ROOT_SHIFT, BITS, 0].into_iter().try_fold(root, |parent, shift| match parent & NUMBER {
        number @ 1.. if page < PAGES => Some(entry(node(number)?, page, shift).load(Acquire)),
        _ => Some(0),
    });
    found.map(Place::of)
}

#[inline]
fn entry(node: &Node, page: u32, shift: u32) -> &AtomicU32 {
    &node[((page >> shift) % ENTRIES) as usize]
}

#[inline]
fn child(entry: &AtomicU32) -> Option<NonZeroU32> {
    NonZeroU32::new(entry.load(Relaxed) & NUMBER)
}

/// Changes only an entry's mark. Readers share its cache line, so it stores nothing needlessly.
#[inline]
fn mark(entry: &AtomicU32, mark: u32) {
    let old = entry.load(Relaxed);
    if old & !NUMBER != mark {
        entry.store(old & NUMBER | mark, Release);
    }
}

/// Cuts `pages` at each multiple of two to the power of `shift`.
fn pieces(pages: Range<u32>, shift: u32) -> impl Iterator<Item = Range<u32>> {
    let all = pages.start >> shift..pages.end.div_ceil(1 << shift);
    all.map(move |at| pages.start.max(at << shift)..pages.end.min((at + 1) << shift))
}

/// A radix tree of three levels, which owns its nodes, its pages' frames and its bundles. Holes take no memory.
#[derive(Debug, Default)]
pub struct PageTable {
    root: AtomicU32,
    pages: usize,
}

impl PageTable {
    #[inline]
    fn node(&self, number: u32) -> &Node {
        // SAFETY: callers pass only the numbers of this table's nodes, which are reached only as atomics. A node is freed only
        // through `&mut self`, after its last use.
        unsafe { &*ptr::with_exposed_provenance(file::address(number as usize)) }
    }

    /// Tells readers that entries have changed, and that the frames which they named are about to be freed.
    fn count_move(&self) {
        let root = ptr::with_exposed_provenance::<AtomicU64>(file::address(self.root.load(Relaxed) as usize));
        // SAFETY: a table with pages has a root, and no entry overlaps this word of it.
        unsafe { &*root.add(MOVES) }.fetch_add(1, SeqCst);
    }

    /// The number of pages that are not holes.
    pub fn pages(&self) -> usize {
        self.pages
    }

    #[inline]
    fn place(&self, page: u32) -> Place {
        walk(self.root.load(Relaxed), page, |number| Some(self.node(number))).unwrap_or(Place::Hole)
    }

    /// What is stored for a page. It calls `buffer` only for one that is packed.
    #[inline]
    pub fn get<'a>(
        &self,
        page: u32,
        buffer: impl FnOnce() -> &'a mut [u8; FRAME_BYTES],
    ) -> Stored<'a, &[u8; FRAME_BYTES]> {
        match self.place(page) {
            Place::Hole => Stored::Hole,
            Place::Zeros => Stored::Zeros,
            Place::Frame(frame) => Stored::Whole(self.image(frame)),
            Place::Bundle(first) => {
                let (buffer, mut length) = (buffer(), 0);
                for piece in Bundle(first).pieces(page) {
                    buffer[length..][..piece.len()].copy_from_slice(piece);
                    length += piece.len();
                }
                Stored::Packed(&buffer[..length])
            }
        }
    }

    /// A page's image, if it has a frame of its own.
    pub fn whole(&self, page: u32) -> Option<&[u8; FRAME_BYTES]> {
        if let Place::Frame(frame) = self.place(page) { Some(self.image(frame)) } else { None }
    }

    #[inline]
    fn image(&self, frame: NonZeroU32) -> &[u8; FRAME_BYTES] {
        // SAFETY: callers pass only the frames of this table's pages, which other processes only read.
        unsafe { &*ptr::with_exposed_provenance(file::address(frame.get() as usize)) }
    }

    /// Loads the start of a page's frame into the processor's cache.
    #[inline]
    pub fn prefetch(&self, page: u32) {
        if let Place::Frame(frame) | Place::Bundle(frame) = self.place(page) {
            // SAFETY: as in `image`.
            unsafe { ptr::with_exposed_provenance::<u32>(file::address(frame.get() as usize)).read_volatile() };
        }
    }

    /// Whether the page has been written, and is not stored whole.
    #[inline]
    pub fn is_packed(&self, page: u32) -> bool {
        matches!(self.place(page), Place::Zeros | Place::Bundle(_))
    }

    /// A page's own frame, to be overwritten. A process that reads it meanwhile gets a mixture.
    #[inline]
    pub fn get_mut(&mut self, page: u32) -> Option<&mut [u8; FRAME_BYTES]> {
        let Place::Frame(frame) = self.place(page) else { return None };
        mark(self.unsettle(page).ok()?, FRESH);
        // SAFETY: as in `image`, and `&mut self` excludes other borrows.
        Some(unsafe { &mut *ptr::with_exposed_provenance_mut(file::address(frame.get() as usize)) })
    }

    /// The number of the root, which stays the same until the table is dropped.
    pub fn root(&mut self) -> io::Result<u32> {
        Self::fill(&self.root)
    }

    /// Gives `entry` an empty node unless it has one, makes it fresh, and returns the node's number.
    #[inline]
    fn fill(entry: &AtomicU32) -> io::Result<u32> {
        if entry.load(Relaxed) == 0 {
            entry.store(Frame::new(&[0; _])?.into_number(), Release);
        }
        mark(entry, FRESH);
        Ok(entry.load(Relaxed))
    }

    /// Returns the entry of a page that is about to be written.
    #[inline]
    fn unsettle(&self, page: u32) -> io::Result<&AtomicU32> {
        assert!(page < PAGES);
        let mut levels = [ROOT_SHIFT, BITS, 0].into_iter();
        levels.try_fold(&self.root, |parent, shift| Ok(entry(self.node(Self::fill(parent)?), page, shift)))
    }

    /// Gives a page its frame, and returns the one that it had.
    #[inline]
    pub fn insert(&mut self, page: u32, frame: Frame) -> io::Result<Option<Frame>> {
        let entry = self.unsettle(page)?;
        let old = Place::of(entry.load(Relaxed));
        entry.store(frame.into_number(), Release);
        Ok(self.vacate(page, old))
    }

    /// Gives a page a lone bundle with these bytes, as in [`Packing::Packed`]. Returns whether it had no frame to itself.
    pub fn insert_lone(&mut self, page: u32, packed: &[u8]) -> io::Result<bool> {
        let (entry, mut builder) = (self.unsettle(page)?, Builder::new());
        builder.add(page, [packed])?;
        let (bundle, old) = (builder.finish().ok_or(io::ErrorKind::InvalidInput)?, Place::of(entry.load(Relaxed)));
        bundle.set_aged(false);
        entry.store(PACKED | bundle.0.get(), Release);
        let was_lone = old.lone().is_some();
        Ok(self.vacate(page, old).is_none() && !was_lone)
    }

    /// A copy of a page's packed bytes, if it has a lone bundle.
    pub fn lone(&self, page: u32) -> Option<Vec<u8>> {
        Some(self.place(page).lone()?.pieces(page).flatten().copied().collect())
    }

    /// Gives up the `old` place of a page whose entry has changed, and returns it if it is a frame.
    #[inline]
    fn vacate(&mut self, page: u32, old: Place) -> Option<Frame> {
        match old {
            Place::Hole => self.pages += 1,
            Place::Zeros => {}
            Place::Frame(frame) => return Some(Frame(frame)),
            Place::Bundle(first) if Bundle(first).is_lone() => self.leave(Bundle(first), page),
            Place::Bundle(first) => {
                self.leave(Bundle(first), page);
                self.stop_loss(page);
            }
        }
        None
    }

    /// Takes a page whose entry has changed out of its bundle.
    fn leave(&self, bundle: Bundle, page: u32) {
        if bundle.forget(page) {
            self.count_move();
            drop(bundle.dissolve());
        }
    }

    /// Makes holes of `pages`, and frees every node but the root that is left empty.
    pub fn remove(&mut self, pages: Range<u32>) {
        let pages = pages.start..pages.end.min(PAGES);
        if let Some(root) = child(&self.root).filter(|_| !pages.is_empty()) {
            self.pages -= self.clear(root, ROOT_SHIFT, pages.clone());
            self.stop_loss(pages.start);
            self.stop_loss(pages.end - 1);
        }
    }

    /// Returns the number of pages that it has freed.
    fn clear(&self, node: NonZeroU32, shift: u32, pages: Range<u32>) -> usize {
        let mut freed = 0;
        for pages in pieces(pages, shift) {
            let entry = entry(self.node(node.get()), pages.start, shift);
            if shift == 0 {
                let old = Place::of(entry.load(Relaxed));
                entry.store(0, Release);
                match old {
                    Place::Hole => continue,
                    Place::Zeros => {}
                    Place::Frame(frame) => drop(Frame(frame)),
                    Place::Bundle(first) => self.leave(Bundle(first), pages.start),
                }
                freed += 1;
            } else if let Some(child) = child(entry) {
                mark(entry, FRESH);
                freed += self.clear(child, shift - BITS, pages);
                if self.node(child.get()).iter().all(|it| it.load(Relaxed) == 0) {
                    entry.store(0, Release);
                    drop(Frame(child));
                }
            }
        }
        freed
    }

    /// The first page from `page` on that is not a hole.
    pub fn next(&self, page: u32) -> Option<u32> {
        self.first(child(&self.root)?, ROOT_SHIFT, page..PAGES)
    }

    fn first(&self, node: NonZeroU32, shift: u32, pages: Range<u32>) -> Option<u32> {
        let node = self.node(node.get());
        pieces(pages, shift).find_map(|pages| match entry(node, pages.start, shift) {
            entry if shift == 0 => (entry.load(Relaxed) != 0).then_some(pages.start),
            entry => self.first(child(entry)?, shift - BITS, pages),
        })
    }
}

impl Drop for PageTable {
    fn drop(&mut self) {
        self.remove(0..PAGES);
        drop(child(&self.root).map(Frame));
    }
}
