//! *Copies*: anonymous mappings that have taken the place of private mappings of files, so that they can be paged.
//!
//! A page of a copy that loses its contents, as by a discard, reads as its file does, and never as zeros.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeMap;

use super::table::Table;

/// The files behind the copies of one address space.
#[derive(Clone, Default)]
pub struct Copies(RangeMap<u64, Original>);

#[derive(Clone)]
struct Original {
    file: Arc<File>,
    /// What is added to a page's number, with wrapping, to give its number in the file.
    shift: u64,
}

impl PartialEq for Original {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.file, &other.file) && self.shift == other.shift
    }
}

impl Eq for Original {}

impl Copies {
    /// Records that `pages` stand for those of `file` from its page `first` on.
    pub fn insert(&mut self, pages: Range<u64>, file: Arc<File>, first: u64) {
        self.0.insert(pages.clone(), Original { file, shift: first.wrapping_sub(pages.start) });
    }

    pub fn contains(&self, page: u64) -> bool {
        self.0.contains_key(&page)
    }

    pub fn overlaps(&self, pages: &Range<u64>) -> bool {
        !pages.is_empty() && self.0.overlaps(pages)
    }

    /// Forgets `pages`, of which there must be some.
    pub fn remove(&mut self, pages: Range<u64>) {
        self.0.remove(pages);
    }

    /// Makes the pages from `target` on stand for what `source` does.
    pub fn duplicate(&mut self, source: &Range<u64>, target: u64) {
        for (pages, Original { file, shift }) in self.0.clone().overlapping(source) {
            let (start, end) = (pages.start.max(source.start), pages.end.min(source.end));
            if start < end {
                let moved = start - source.start + target..end - source.start + target;
                self.insert(moved, Arc::clone(file), start.wrapping_add(*shift));
            }
        }
    }

    /// Makes the pages by which a mapping has grown go on in its file, if it has one.
    pub fn extend(&mut self, growth: Range<u64>) {
        if let Some(original) = self.0.get(&growth.start.wrapping_sub(1)).filter(|_| !growth.is_empty()) {
            self.0.insert(growth, original.clone());
        }
    }

    /// The file that a page stands for, and the page's number in it.
    pub fn original(&self, page: u64) -> Option<(Arc<File>, u64)> {
        self.0.get(&page).map(|Original { file, shift }| (Arc::clone(file), page.wrapping_add(*shift)))
    }
}

impl Table {
    /// Unmaps new guard pages, but remembers their files for when the guards are removed.
    pub fn guard(&mut self, pages: Range<u64>) {
        let copies = std::mem::take(&mut self.copies);
        self.unmap(pages);
        self.copies = copies;
    }

    /// Whether this page's contents are only in its file.
    pub fn is_in_file(&self, page: u64) -> bool {
        self.copies.contains(page) && self.get(page).is_blank()
    }

    /// Every page for which [`Table::is_in_file`] holds.
    pub fn pages_in_files(&self) -> impl Iterator<Item = u64> {
        self.copies
            .0
            .iter()
            .flat_map(|(pages, _)| pages.clone())
            .filter(|page| self.get(*page).is_blank() && self.mapped.contains(page))
    }
}
