//! Storage for compressed pages that never fragments, so that its size can count against a firm cap.
//!
//! Each shelf holds pages of about one length, side by side, and the last takes the place of any that leaves. Shelves
//! are made of blocks, which lie side by side in one mapping in the same way. So the mapping changes size only when the
//! total does. Each such change interrupts every core on which the pager runs.

use std::io;
use std::ops::Range;

use fatewire_sys::stretch::Stretch;
use foldhash::fast::RandomState;
use indexmap::IndexMap;

use crate::PAGE_BYTES;
use crate::slots::Slot;

/// How much wider each shelf's places are than the one before's.
const STEP_BYTES: usize = 128;
/// What the tables take for each page, with their spare room.
const OVERHEAD_BYTES: usize = 64;
const BLOCK_BYTES: usize = PAGE_BYTES;
/// The mapping's spare room is at most this share of it, or these bytes.
const SLACK_SHARE: usize = 16;
const SLACK_BYTES_MIN: usize = 16 * BLOCK_BYTES;

/// What is known of a stored page.
#[derive(Clone, Copy)]
pub struct Label {
    /// When it was stored, on the caller's clock.
    pub stamp: u32,
    length: u16,
    place: u32,
}

impl Label {
    /// The memory that the page takes.
    pub fn bytes(self) -> usize {
        self.width() + OVERHEAD_BYTES
    }

    fn width(self) -> usize {
        usize::from(self.length).next_multiple_of(STEP_BYTES)
    }

    fn shelf(self) -> usize {
        self.width() / STEP_BYTES - 1
    }

    /// Where on its shelf it ends.
    fn end(self) -> usize {
        (self.place as usize + 1) * self.width()
    }
}

#[derive(Default)]
struct Shelf {
    blocks: Vec<usize>,
    /// Whose page is in each place.
    owners: Vec<Slot>,
}

#[derive(Default)]
pub struct Shelves {
    labels: IndexMap<Slot, Label, RandomState>,
    shelves: [Shelf; PAGE_BYTES / STEP_BYTES],
    mapping: Stretch,
    /// For each block in use, its shelf and its place in that shelf's list.
    blocks: Vec<(usize, usize)>,
    filled: usize,
}

impl Shelves {
    /// All the memory that they take.
    pub fn bytes(&self) -> usize {
        self.mapping.len() + self.labels.len() * OVERHEAD_BYTES
    }

    /// The same without their spare room.
    pub fn filled(&self) -> usize {
        self.filled
    }

    /// The stored page that a random number picks.
    pub fn sample(&self, random: usize) -> Option<(Slot, Label)> {
        let (slot, label) = self.labels.get_index(random.checked_rem(self.labels.len())?)?;
        Some((*slot, *label))
    }

    pub fn get(&self, slot: Slot) -> Option<(Label, Vec<u8>)> {
        let label = *self.labels.get(&slot)?;
        Some((label, self.pieces(label).map(|piece| &self.mapping[piece]).concat()))
    }

    /// Stores from one byte to a page of them, in place of whatever the slot had.
    pub fn insert(&mut self, slot: Slot, stamp: u32, data: &[u8]) -> io::Result<()> {
        self.remove(slot);
        let mut label = Label { stamp, length: u16::try_from(data.len()).expect("it is at most a page"), place: 0 };
        label.place = u32::try_from(self.shelves[label.shelf()].owners.len()).expect("slots have 32 bits");
        if label.end() > self.shelves[label.shelf()].blocks.len() * BLOCK_BYTES {
            self.add_block(label.shelf())?;
        }
        self.shelves[label.shelf()].owners.push(slot);
        self.put(slot, label, data);
        self.filled += label.bytes();
        Ok(())
    }

    pub fn remove(&mut self, slot: Slot) {
        let Some(label) = self.labels.swap_remove(&slot) else { return };
        self.filled -= label.bytes();
        let owners = &mut self.shelves[label.shelf()].owners;
        owners.swap_remove(label.place as usize);
        let needed = (owners.len() * label.width()).div_ceil(BLOCK_BYTES);
        if let Some(last) = owners.get(label.place as usize).copied() {
            let (former, data) = self.get(last).expect("every owner has a label");
            self.put(last, Label { place: label.place, ..former }, &data);
        }
        // With one block to spare, a shelf that grows and shrinks by turns moves none.
        if self.shelves[label.shelf()].blocks.len() > needed + usize::from(needed > 0) {
            self.remove_block(label.shelf());
        }
    }

    fn put(&mut self, slot: Slot, label: Label, data: &[u8]) {
        let [first, second] = self.pieces(label);
        let (head, tail) = data.split_at(first.len());
        self.mapping[first].copy_from_slice(head);
        self.mapping[second].copy_from_slice(tail);
        self.labels.insert(slot, label);
    }

    /// Where in the mapping a page is. It may run from one block into another.
    fn pieces(&self, label: Label) -> [Range<usize>; 2] {
        let (blocks, start) = (&self.shelves[label.shelf()].blocks, label.end() - label.width());
        let (index, offset, length) = (start / BLOCK_BYTES, start % BLOCK_BYTES, usize::from(label.length));
        let head = length.min(BLOCK_BYTES - offset);
        let first = blocks[index] * BLOCK_BYTES + offset;
        let second = blocks.get(index + 1).map_or(0, |block| block * BLOCK_BYTES);
        [first..first + head, second..second + length - head]
    }

    fn add_block(&mut self, shelf: usize) -> io::Result<()> {
        self.fit(self.blocks.len() + 1)?;
        self.blocks.push((shelf, self.shelves[shelf].blocks.len()));
        self.shelves[shelf].blocks.push(self.blocks.len() - 1);
        Ok(())
    }

    fn remove_block(&mut self, shelf: usize) {
        let Some(hole) = self.shelves[shelf].blocks.pop() else { return };
        self.blocks.swap_remove(hole);
        if let Some(&(shelf, index)) = self.blocks.get(hole) {
            let last = std::mem::replace(&mut self.shelves[shelf].blocks[index], hole) * BLOCK_BYTES;
            self.mapping.copy_within(last..last + BLOCK_BYTES, hole * BLOCK_BYTES);
        }
        // A mapping that cannot shrink only stays charged for its room.
        let _ = self.fit(self.blocks.len());
    }

    /// Leaves the mapping room for this many blocks, and not much more.
    fn fit(&mut self, blocks: usize) -> io::Result<()> {
        let bytes = blocks * BLOCK_BYTES;
        let slack = (bytes / SLACK_SHARE).max(SLACK_BYTES_MIN);
        if (bytes..=bytes + slack).contains(&self.mapping.len()) {
            Ok(())
        } else {
            self.mapping.resize(bytes + slack / 2)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn pages_come_back_whole_and_their_memory_is_returned() {
        let (mut random, mut shelves, mut model) = (StdRng::seed_from_u64(1), Shelves::default(), BTreeMap::new());
        for stamp in 0..40_000 {
            let slot = Slot::at(random.random_range(0..4000));
            if stamp < 20_000 && random.random_bool(0.7) {
                let mut data = vec![0; random.random_range(1..=PAGE_BYTES)];
                random.fill(&mut data[..]);
                shelves.insert(slot, stamp, &data).unwrap();
                model.insert(slot, (stamp, data));
            } else {
                assert_eq!(shelves.get(slot).map(|(label, data)| (label.stamp, data)), model.remove(&slot));
                shelves.remove(slot);
            }
            let slack = shelves.filled() / SLACK_SHARE + SLACK_BYTES_MIN + shelves.shelves.len() * 3 * BLOCK_BYTES;
            assert!(shelves.bytes() <= shelves.filled() + slack);
        }
        assert!(shelves.bytes() < 400_000, "{} bytes are left", shelves.bytes());
    }
}
