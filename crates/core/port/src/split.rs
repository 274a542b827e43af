//! Splits ranges of bytes or pages into single requests.

use crate::Op;
use fatewire_wire::PAGE_SIZE;
use fatewire_wire::page::PROBE_PAGES_MAX;
use fatewire_wire::view::Extent;
use std::iter;
use std::ops::Range;

/// The part of a byte range that lies in one page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The page.
    pub page: u64,
    /// The piece's bytes, counted from the start of the page.
    pub in_page: Range<usize>,
    /// The same bytes, counted from the start of the range.
    pub in_range: Range<usize>,
}

impl Piece {
    /// The request that writes this piece of `data`, which is the whole range.
    pub fn write<'a>(&self, data: &'a [u8]) -> Op<'a> {
        Op::Write { page: self.page, offset: self.in_page.start, data: &data[self.in_range.clone()] }
    }
}

/// The pieces of `length` bytes at `offset`, in order.
pub fn bytes(offset: u64, length: usize) -> impl Iterator<Item = Piece> + Clone {
    let first = offset / PAGE_SIZE as u64;
    let skipped = usize::try_from(offset % PAGE_SIZE as u64).expect("less than a page");
    let pages = if length == 0 { 0 } else { (skipped + length).div_ceil(PAGE_SIZE) };
    (0..pages).map(move |index| {
        let base = index * PAGE_SIZE;
        let (start, end) = (base.max(skipped), (base + PAGE_SIZE).min(skipped + length));
        Piece {
            page: first + index as u64,
            in_page: start - base..end - base,
            in_range: start - skipped..end - skipped,
        }
    })
}

/// The requests that discard `pages`.
pub fn discards(extents: &[Extent], pages: Range<u64>) -> impl Iterator<Item = Op<'static>> {
    runs(extents, pages, u32::MAX).map(|(page, pages)| Op::Discard { page, pages })
}

/// The requests that probe `pages`.
pub fn probes(extents: &[Extent], pages: Range<u64>) -> impl Iterator<Item = Op<'static>> {
    runs(extents, pages, PROBE_PAGES_MAX).map(|(page, pages)| Op::Probe { page, pages })
}

/// The requests that flush every extent with a page in `pages`. A mapping of a lost region knows none, and gets one
/// request, so that it is told of the loss.
pub fn flushes(extents: &[Extent], pages: Range<u64>) -> impl Iterator<Item = Op<'static>> {
    let end = extents.last().map_or(1, Extent::end).min(pages.end);
    runs(extents, pages.start..end, u32::MAX).map(|(page, _)| Op::Flush { page })
}

/// Splits `pages` into runs of at most `longest` pages, each within one extent. Yields each run's first page and
/// length. Pages beyond the extents are covered too, because a mapping of a lost region knows none.
fn runs(extents: &[Extent], mut pages: Range<u64>, longest: u32) -> impl Iterator<Item = (u64, u32)> {
    iter::from_fn(move || {
        let first = pages.clone().next()?;
        let end = Extent::find(extents, first).map_or(pages.end, |extent| extent.end().min(pages.end));
        let length = u32::try_from(end - first).unwrap_or(longest).min(longest);
        pages.start += u64::from(length);
        Some((first, length))
    })
}
