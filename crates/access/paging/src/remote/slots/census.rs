//! Rebuilds an allocator from the references that an earlier pager's tables hold.

use std::ops::Range;
use std::sync::Mutex;

use super::{Digest, RECORDS_PER_BLOCK, Record, Slot, Slots};
use crate::Failure;
use crate::threads::lock;

#[derive(Default)]
struct Block {
    records: Option<Box<[Record; RECORDS_PER_BLOCK]>>,
    used: usize,
}

/// A count of references, to which several threads can add.
pub struct Census {
    slots: Slots,
    blocks: Vec<Mutex<Block>>,
}

impl Census {
    /// For a region whose stripes have these ends.
    pub fn new(ends: Vec<u32>) -> Self {
        let mut slots = Slots::default();
        slots.extend(ends);
        let blocks = (0..slots.capacity).step_by(RECORDS_PER_BLOCK).map(|_| Mutex::default()).collect();
        Self { slots, blocks }
    }

    /// Adds a reference to each of these slots.
    pub fn count(&self, references: impl Iterator<Item = (Slot, Digest)>) -> Result<(), Failure> {
        let mut references = references.map(|(slot, digest)| (slot.page(), digest)).peekable();
        while let Some(&(first, _)) = references.peek() {
            let number = first as usize / RECORDS_PER_BLOCK;
            let Block { records, used } = &mut *lock(self.blocks.get(number).ok_or(Failure::WrongPage(first))?);
            let records = records.get_or_insert_with(|| Box::new([Record::default(); _]));
            while let Some((page, digest)) =
                references.next_if(|(page, _)| *page as usize / RECORDS_PER_BLOCK == number)
            {
                let record = &mut records[page as usize % RECORDS_PER_BLOCK];
                *used += usize::from(record.bits == 0);
                *record = Record { digest, bits: record.bits + 1 };
            }
        }
        Ok(())
    }

    /// Any slot without a reference may hold old contents.
    pub fn into_slots(self) -> Slots {
        let (mut slots, mut start) = (self.slots, 0);
        (slots.used, slots.empty) = (slots.capacity, <_>::default());
        let mut pass = |slots: &mut Slots, count: usize, is_free: bool| {
            let end = (start + u32::try_from(count).expect("it is within a block")).min(slots.capacity);
            let run: Range<u32> = std::mem::replace(&mut start, end)..end;
            if is_free && !run.is_empty() {
                slots.used -= run.end - run.start;
                slots.put_stale(run);
            }
        };
        for block in self.blocks {
            let Block { records, used } = block.into_inner().expect("a panic ends the process");
            match records.as_ref().filter(|_| used < RECORDS_PER_BLOCK) {
                Some(records) => (records.chunk_by(|a, b| (a.bits == 0) == (b.bits == 0)))
                    .for_each(|run| pass(&mut slots, run.len(), run[0].bits == 0)),
                None => pass(&mut slots, RECORDS_PER_BLOCK, used == 0),
            }
            slots.records.push(records);
        }
        slots
    }
}
