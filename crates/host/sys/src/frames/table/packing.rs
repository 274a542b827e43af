//! Finds a table's cold pages, and replaces their frames with bundles. The caller packs them in between, and may let others change
//! the table meanwhile.

use super::*;
use crate::frames::bundle::SPAN;

/// One pass of [ageing](PageTable::age) over a table.
#[derive(Debug, Default)]
pub struct Pass {
    cursor: u32,
    /// How many pages it has found that were written since the pass before.
    pub written: u32,
}

/// A span that needs a new bundle.
#[derive(Debug, PartialEq, Eq)]
pub struct ColdSpan {
    /// Its first page.
    pub first: u32,
    /// Its cold pages. There are none if the bundle only has too much waste.
    pub pages: Vec<u32>,
}

/// What a cold page is to be stored as.
#[derive(Debug)]
pub enum Packing {
    /// Its frame.
    Whole,
    /// Nothing.
    Zeros,
    /// At least one byte, and at most [`PACKED_BYTES_MAX`](crate::frames::PACKED_BYTES_MAX).
    Packed(Vec<u8>),
}

/// The bundle that the span's pages share.
fn bundle_of(span: &[AtomicU32]) -> Option<Bundle> {
    span.iter().find_map(|entry| match Place::of(entry.load(Relaxed)) {
        Place::Bundle(first) if !Bundle(first).is_lone() => Some(Bundle(first)),
        _ => None,
    })
}

fn lone(entry: &AtomicU32) -> Option<Bundle> {
    Place::of(entry.load(Relaxed)).lone()
}

/// A page in a lone bundle ages like a whole one.
fn mark_of(entry: &AtomicU32) -> Option<u32> {
    let own = lone(entry).and_then(Bundle::is_aged).map(|is_aged| if is_aged { AGED } else { FRESH });
    own.or_else(|| child(entry).map(|_| entry.load(Relaxed) & !NUMBER))
}

impl PageTable {
    /// The entries of the span that `page` is in, unless it has no leaf.
    fn span(&self, page: u32) -> Option<&[AtomicU32]> {
        let descend = |node: NonZeroU32, shift| child(entry(self.node(node.get()), page, shift));
        let leaf = [ROOT_SHIFT, BITS].into_iter().try_fold(child(&self.root).filter(|_| page < PAGES)?, descend)?;
        Some(&self.node(leaf.get())[(page % ENTRIES / SPAN * SPAN) as usize..][..SPAN as usize])
    }

    /// Takes one step of a pass: it ages the next leaf that needs it. A page is *cold* if it has not been written since the last pass.
    /// Returns `None` at the end.
    pub fn age(&mut self, pass: &mut Pass) -> Option<Vec<ColdSpan>> {
        let unsettled = |entry| child(entry).filter(|_| mark_of(entry) == Some(FRESH)).map(|it| self.node(it.get()));
        let root = unsettled(&self.root)?;
        for pages in pieces(pass.cursor..PAGES, ROOT_SHIFT) {
            let to_branch = entry(root, pages.start, ROOT_SHIFT);
            let Some(branch) = unsettled(to_branch) else { continue };
            for pages in pieces(pages, BITS) {
                let to_leaf = entry(branch, pages.start, BITS);
                if let Some(leaf) = unsettled(to_leaf) {
                    let is_settled = leaf.iter().all(|it| !matches!(mark_of(it), Some(FRESH | AGED)));
                    mark(to_leaf, if is_settled { SETTLED } else { FRESH });
                    pass.cursor = pages.end;
                    let spans = (pages.end - ENTRIES..).step_by(SPAN as usize).zip(leaf.chunks(SPAN as usize));
                    return Some(spans.filter_map(|(first, span)| age_span(first, span, pass)).collect());
                }
            }
            if branch.iter().all(|it| mark_of(it) != Some(FRESH)) {
                mark(to_branch, SETTLED);
            }
        }
        None
    }

    /// Stores cold pages of the span that `page` is in as `packings` say, except those that have been written since. Returns the frames
    /// that this frees. After an error every page is where it was.
    pub fn pack(&mut self, page: u32, packings: &[(u32, Packing)]) -> io::Result<Vec<Frame>> {
        self.pack_those(page, packings, |entry| mark_of(entry) == Some(AGED))
    }

    /// Like [`Self::pack`], for pages that need not be cold. The table must not have changed since they were read.
    pub fn pack_now(&mut self, page: u32, packings: &[(u32, Packing)]) -> io::Result<Vec<Frame>> {
        self.pack_those(page, packings, |entry| matches!(Place::of(entry.load(Relaxed)), Place::Frame(_)))
    }

    fn pack_those(
        &mut self,
        page: u32,
        packings: &[(u32, Packing)],
        is_current: fn(&AtomicU32) -> bool,
    ) -> io::Result<Vec<Frame>> {
        let Some(span) = self.span(page) else { return Ok(Vec::new()) };
        let (first, old) = (page / SPAN * SPAN, bundle_of(span));
        let mut wanted = [None; SPAN as usize];
        for (page, packing) in packings {
            let at = (page - first) as usize;
            wanted[at] = Some(packing).filter(|_| is_current(&span[at]));
        }
        let adds = wanted.iter().any(|it| matches!(it, Some(Packing::Packed(_))));
        let replaced = old.filter(|old| adds || old.is_wasteful() || old.is_a_loss());
        let is_moved = |entry: &AtomicU32| replaced.is_some_and(|old| entry.load(Relaxed) == PACKED | old.0.get());
        let mut builder = Builder::new();
        for ((page, entry), packing) in (first..).zip(span).zip(wanted) {
            match (packing, replaced) {
                (Some(Packing::Packed(bytes)), _) => builder.add(page, [&bytes[..]])?,
                (_, Some(old)) if is_moved(entry) => builder.add(page, old.pieces(page))?,
                _ => {}
            }
        }
        let bundled = PACKED | builder.finish().map_or(0, |new| new.0.get());
        let mut freed = replaced.map(Bundle::dissolve).unwrap_or_default();
        for (entry, packing) in span.iter().zip(wanted) {
            match packing {
                Some(Packing::Whole) if lone(entry).is_some() => {}
                Some(Packing::Whole) => mark(entry, SETTLED),
                Some(packing) => {
                    freed.extend(child(entry).map(Frame));
                    entry.store(if let Packing::Zeros = packing { PACKED } else { bundled }, Release);
                }
                None if is_moved(entry) => entry.store(bundled, Release),
                None => {}
            }
        }
        if !freed.is_empty() {
            self.count_move();
        }
        Ok(freed)
    }

    /// Sees to it that the span of `page` takes no more frames than it has pages.
    pub(super) fn stop_loss(&mut self, page: u32) {
        if self.span(page).and_then(bundle_of).is_some_and(Bundle::is_a_loss) {
            // Without memory for a new bundle, the old one is still right.
            let _ = self.pack(page, &[]);
        }
    }
}

fn age_span(first: u32, span: &[AtomicU32], pass: &mut Pass) -> Option<ColdSpan> {
    let mut pages = Vec::new();
    for (page, entry) in (first..).zip(span) {
        match mark_of(entry) {
            Some(FRESH) => {
                lone(entry).map_or_else(|| mark(entry, AGED), |bundle| bundle.set_aged(true));
                pass.written += 1;
            }
            Some(AGED) => pages.push(page),
            _ => {}
        }
    }
    (!pages.is_empty() || bundle_of(span).is_some_and(Bundle::is_wasteful)).then_some(ColdSpan { first, pages })
}
