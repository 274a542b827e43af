//! Puts off the freeing of whole leaves, so that a deletion or a wide trim holds up nobody.
//!
//! To free a leaf's pages, the store must read that leaf and each relative's. So a commit only moves the leaf to a *bin*, which is a
//! replica without a position, under an id that no group has. A bin joins its source's family, and is emptied a few leaves at a time.
//! None of this is journalled, since no slot is reused before the next checkpoint, and that stores the bins like any replica.

use super::{Index, LEAF_PAGES, LeafId, StoredLeaf};
use crate::Medium;
use fatewire_wire::GroupId;
use std::io;

/// The most leaves that one discard may read to free whole ones.
pub const READS_IN_LINE_MAX: usize = 32;

/// The ids of bins count up from this.
const FIRST_BIN: GroupId = GroupId(u64::MAX << 32);

pub fn is_bin(id: GroupId) -> bool {
    id >= FIRST_BIN
}

impl Index {
    /// Gives a bin the leaf that `id` is about to lose.
    pub(super) fn throw_away(&mut self, id @ (group, number): LeafId, stored: StoredLeaf) {
        let leaves = &mut self.directory.leaves;
        let newest = leaves.last_replica().filter(|it| is_bin(*it));
        let is_open = |bin: &GroupId| self.last_bin == Some((group, *bin)) && leaves.get(&(*bin, number)).is_none();
        let bin = newest.filter(is_open).unwrap_or(newest.map_or(FIRST_BIN, |it| GroupId(it.0 + 1)));
        self.last_bin = Some((group, bin));
        leaves.insert((bin, number), stored);
        self.directory.families.adopt(group, bin);
        if let Some(leaf) = self.dirty.remove(&id) {
            self.dirty.insert((bin, number), leaf);
        }
    }

    /// Whether any leaf waits to be freed.
    pub fn has_trash(&self) -> bool {
        self.directory.leaves.last_replica().is_some_and(is_bin)
    }

    /// Frees one such leaf, and more while it `has_time`.
    pub fn empty_trash(&mut self, medium: &impl Medium, has_time: impl Fn() -> bool) -> io::Result<()> {
        while let Some(bin) = self.directory.leaves.last_replica().filter(|it| is_bin(*it)) {
            let first = self.next_leaf(bin, 0).expect("the directory lists it") * LEAF_PAGES;
            self.discard(medium, bin, first..first + LEAF_PAGES, 0)?;
            if self.next_leaf(bin, 0).is_none() {
                self.directory.families.remove(bin);
                self.last_bin = None;
            }
            if !has_time() {
                break;
            }
        }
        Ok(())
    }
}
