//! Closes the region's last stripes to new pages, so that they can be emptied and dropped.

use std::ops::Range;

use rangemap::RangeSet;

use super::{BEING_WRITTEN, Digest, RECORDS_PER_BLOCK, Slot, Slots, Stored};

/// The stripes at the end of the region that take no new pages.
pub struct Closed {
    /// The first slot of the first closed stripe.
    start: u32,
    /// The free slots in the closed stripes. They still count as room, because the stripes are reopened when no other
    /// slot is free.
    free: RangeSet<u32>,
    free_count: u32,
}

impl Slots {
    /// The most slots that have been in use since the last call.
    pub fn take_peak(&mut self) -> u32 {
        std::mem::replace(&mut self.peak, self.used).max(self.used)
    }

    /// Where the stripes begin that are not needed for a capacity of `wanted`. All are needed while a write is late, because
    /// evictions may then use them in place of the stalled stripe.
    pub fn end_for(&self, wanted: u32) -> Option<u32> {
        let start = self.ends.iter().copied().find(|end| *end >= wanted);
        start.filter(|start| *start < self.capacity && self.late.is_empty() && self.closed.is_none())
    }

    /// Reserves a free slot that uses no memory on the blades, until [`Slots::discarded`].
    pub fn take_hole(&mut self) -> Option<u32> {
        self.take_empty().inspect(|_| self.used += 1)
    }

    /// Closes the stripes from [`Slots::end_for`] on, and returns that.
    pub fn close_beyond(&mut self, wanted: u32) -> Option<u32> {
        let start = self.end_for(wanted)?;
        self.closed = Some(Closed { start, free: RangeSet::new(), free_count: 0 });
        for range in std::mem::take(&mut self.empty) {
            self.put_empty(range);
        }
        self.stale_count = 0;
        for range in std::mem::take(&mut self.stale) {
            self.put_stale(range);
        }
        Some(start)
    }

    /// Records the part of a free `range` that lies in closed stripes, and returns the rest.
    fn set_aside(&mut self, range: Range<u32>) -> Option<Range<u32>> {
        let Some(closed) = self.closed.as_mut().filter(|closed| range.end > closed.start) else { return Some(range) };
        let cut = range.start.max(closed.start);
        closed.free.insert(cut..range.end);
        closed.free_count += range.end - cut;
        (range.start < cut).then_some(range.start..cut)
    }

    pub(super) fn put_empty(&mut self, range: Range<u32>) {
        let open = self.set_aside(range);
        self.empty.extend(open);
    }

    pub(super) fn put_stale(&mut self, range: Range<u32>) {
        if let Some(open) = self.set_aside(range) {
            self.stale_count += open.end - open.start;
            self.stale.insert(open);
        }
    }

    /// Opens the closed stripes again.
    pub fn reopen(&mut self) {
        let Some(closed) = self.closed.take() else { return };
        for range in closed.free {
            self.put_stale(range);
        }
    }

    /// The first page from `from` on that is in a closed stripe and not free.
    pub fn next_closed(&self, from: u32) -> Option<u32> {
        let closed = self.closed.as_ref()?;
        let from = from.max(closed.start);
        Some(closed.free.get(&from).map_or(from, |free| free.end)).filter(|page| *page < self.capacity)
    }

    /// Takes a reference to the slot at `page`, if it holds a page that can be read now.
    pub fn share_if_readable(&mut self, page: u32) -> Option<Slot> {
        let block = self.records.get(page as usize / RECORDS_PER_BLOCK)?.as_ref()?;
        let record = block[page as usize % RECORDS_PER_BLOCK];
        if record.references() == 0 || record.is_being_written() {
            return None;
        }
        self.share(Slot::at(page));
        Some(Slot::at(page))
    }

    /// Makes a slot unreadable if the caller has its only reference, so that it can be discarded. Returns whether it did.
    pub fn retire(&mut self, slot: Slot) -> bool {
        let record = self.record_mut(slot);
        let is_only = record.references() == 1;
        record.bits |= if is_only { BEING_WRITTEN } else { 0 };
        is_only
    }

    /// Allocates a slot in an open stripe for the copy of a closed slot. If the open stripes have no more than `spare`
    /// free slots, the program has grown again, so it reopens all stripes and returns `None`.
    pub fn store_copy(&mut self, digest: Digest, spare: u32) -> Option<Stored> {
        if self.capacity - self.used - self.closed.as_ref()?.free_count <= spare {
            self.reopen();
            return None;
        }
        self.store(None, digest)
    }

    /// Drops the closed stripes at the end that are empty, as long as `spare` slots stay free, and opens the others.
    /// Returns the capacity.
    pub fn drop_closed(&mut self, spare: u32) -> u32 {
        while let Some(last) = self.ends.len().checked_sub(1).map(|index| self.stripe(index))
            && let Some(closed) = &mut self.closed
            && closed.free.gaps(&last).next().is_none()
            && last.start >= self.used.saturating_add(spare)
        {
            self.ends.pop();
            self.capacity = last.start;
            closed.free.remove(last);
        }
        self.records.truncate((self.capacity as usize).div_ceil(RECORDS_PER_BLOCK));
        self.reopen();
        self.capacity
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three stripes of four slots, of which those at `pages` are in use.
    fn using(pages: &[u32]) -> Slots {
        let mut slots = Slots::default();
        slots.extend([4, 8, 12]);
        for _ in 0..12 {
            let Some(Stored::Write(slot)) = slots.store(None, Digest::default()) else { panic!("no write") };
            slots.written(slot);
        }
        for page in (0..12).filter(|page| !pages.contains(page)) {
            slots.release(Slot::at(page));
        }
        slots
    }

    #[test]
    fn a_stripe_is_dropped_only_when_nothing_refers_to_it() {
        let mut slots = using(&[0, 5, 9]);
        assert_eq!((slots.close_beyond(3), slots.next_closed(0), slots.next_closed(6)), (Some(4), Some(5), Some(9)));
        slots.release(Slot::at(9));
        assert_eq!((slots.drop_closed(1), slots.used(), slots.stale()), (8, 2, 6));
    }

    #[test]
    fn a_discard_in_flight_keeps_its_stripe() {
        let mut slots = using(&[]);
        slots.take_stale(4).unwrap();
        slots.close_beyond(4).unwrap();
        assert_eq!((slots.share_if_readable(8), slots.drop_closed(0)), (None, 12));
    }

    #[test]
    fn closed_stripes_open_again_rather_than_leave_an_eviction_without_room() {
        let mut slots = using(&[0, 1, 2]);
        slots.close_beyond(4).unwrap();
        let stored = [(); 2].map(|()| slots.store(None, Digest::default()));
        assert_eq!(stored, [3, 4].map(|page| Some(Stored::Write(Slot::at(page)))));
        assert_eq!(slots.drop_closed(0), 12);
    }
}
