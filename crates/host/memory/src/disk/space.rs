//! The allocator of the file's *slots*, each of which holds one page.

use rangemap::RangeSet;
use std::ops::Range;

/// Free slots go back to the file system in aligned blocks of this many (1 MiB).
const BLOCK_SLOTS: u32 = 256;

pub struct Space {
    /// Free slots that still have their room on the disk. They are used first.
    stale: RangeSet<u32>,
    pub stale_count: u64,
    /// Free slots that have none.
    holes: RangeSet<u32>,
    pub used: u64,
}

impl Space {
    pub fn new() -> Self {
        Self { stale: RangeSet::new(), stale_count: 0, holes: RangeSet::from_iter(Some(0..u32::MAX)), used: 0 }
    }

    /// The lowest free slot, so that writes in a row lie in a row.
    pub fn take(&mut self) -> Option<u32> {
        let is_stale = self.stale_count > 0;
        let free = if is_stale { &mut self.stale } else { &mut self.holes };
        let slot = free.first()?.start;
        free.remove(slot..slot + 1);
        (self.used, self.stale_count) = (self.used + 1, self.stale_count - u64::from(is_stale));
        Some(slot)
    }

    pub fn free(&mut self, slots: Range<u32>) {
        let count = u64::from(slots.end - slots.start);
        (self.used, self.stale_count) = (self.used - count, self.stale_count + count);
        self.stale.insert(slots);
    }

    /// Takes at most `most` blocks of stale slots from `from` on, until [`Space::punched`]. It looks at a few ranges, and also returns
    /// where to go on, unless it has reached the end.
    pub fn take_blocks(&mut self, from: u32, most: u32) -> (Option<Range<u32>>, Option<u32>) {
        let mut next = None;
        let found = self.stale.overlapping(from..u32::MAX).take(BLOCK_SLOTS as usize).find_map(|range| {
            next = Some(range.end);
            let start = range.start.max(from).checked_next_multiple_of(BLOCK_SLOTS)?;
            let end = (range.end / BLOCK_SLOTS * BLOCK_SLOTS).min(start.saturating_add(most * BLOCK_SLOTS));
            (start < end).then_some(start..end)
        });
        let Some(slots) = found else { return (None, next) };
        self.stale.remove(slots.clone());
        self.stale_count -= u64::from(slots.end - slots.start);
        (Some(slots.clone()), Some(slots.end))
    }

    pub fn punched(&mut self, slots: Range<u32>) {
        self.holes.insert(slots);
    }
}
