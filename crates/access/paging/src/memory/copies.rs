//! *Copies*: anonymous mappings that have taken the place of the written pages of a private file mapping, so that those can be paged.
//!
//! Such pages no longer follow their file, until they are discarded or their mapping grows. A copy has no file to go back to. So
//! a page of it that has no contents is *lost*, and using it ends the task. It never reads as zeros.

use std::ops::Range;

use rangemap::RangeSet;

use super::table::Table;

/// The parts of `set` that lie in `pages`.
fn within(set: &RangeSet<u64>, pages: &Range<u64>) -> Vec<Range<u64>> {
    let parts = set.overlapping(pages).map(|it| it.start.max(pages.start)..it.end.min(pages.end));
    parts.filter(|it| !it.is_empty()).collect()
}

impl Table {
    /// Makes the pages from `target` on copies, where those of `source` are.
    pub fn move_copies(&mut self, source: &Range<u64>, target: u64) {
        for Range { start, end } in within(&self.copies, source) {
            self.copies.insert(start - source.start + target..end - source.start + target);
        }
    }

    /// Makes the pages by which a mapping has grown part of its copy, if it is one.
    pub fn extend_copy(&mut self, growth: Range<u64>) {
        if !growth.is_empty() && self.copies.contains(&growth.start.wrapping_sub(1)) {
            self.copies.insert(growth);
        }
    }

    /// Unmaps new guard pages, but remembers which were copies for when the guards are removed.
    pub fn guard(&mut self, pages: Range<u64>) {
        let copies = std::mem::take(&mut self.copies);
        let guards = [self.guards_in(&pages), within(&self.mapped, &pages)].concat();
        self.unmap(pages);
        self.guards.extend(guards);
        self.copies = copies;
    }

    /// The guard pages among `pages`.
    pub fn guards_in(&self, pages: &Range<u64>) -> Vec<Range<u64>> {
        within(&self.guards, pages)
    }

    /// Maps guard pages again. Another thread may have used them already.
    pub fn unguard(&mut self, pages: Range<u64>) {
        self.guards.remove(pages.clone());
        self.mapped.insert(pages);
    }

    /// Whether this page would natively read as its file does.
    pub fn is_lost(&self, page: u64) -> bool {
        self.copies.contains(&page) && self.get(page).is_blank()
    }

    /// The first page for which [`Table::is_lost`] holds, other than a guard page.
    pub fn first_lost(&self) -> Option<u64> {
        self.copies.iter().cloned().flatten().find(|page| self.get(*page).is_blank() && self.mapped.contains(page))
    }
}
