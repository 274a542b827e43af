//! The slot allocator, which also reserves disk space from the file system and returns it.

use crate::block::FIRST_SLOT;
use crate::{Error, Medium};
use fatewire_wire::PAGE_SIZE;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use std::io;

/// Disk space is reserved and returned in aligned runs of this many slots.
const RUN_SLOTS: u32 = 64;

/// This many unused slots keep their disk space, so that pages can still be overwritten when the disk is full.
const RESERVE_SLOTS: u64 = 512;

/// A next-fit allocator. It sweeps through the file in order, so that pages that are written together are adjacent on
/// disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Space {
    /// One past the last slot that was ever used.
    end: u32,
    free: RoaringBitmap,
    /// The slots whose contents have been replaced since the last checkpoint. They cannot be reused yet, because that
    /// checkpoint may point at them.
    #[serde(skip)]
    retired: RoaringBitmap,
    #[serde(skip)]
    cursor: u32,
    /// [`Space::prime`] has filled the file with zeros up to this slot.
    #[serde(skip)]
    primed: u32,
    /// The unused slots for which the file system has allocated disk space.
    #[serde(skip)]
    reserved: RoaringBitmap,
}

impl Default for Space {
    fn default() -> Self {
        let (free, retired, reserved) = Default::default();
        Self { end: FIRST_SLOT, free, retired, cursor: 0, primed: 0, reserved }
    }
}

impl Space {
    /// One past the last slot that was ever used.
    pub fn end(&self) -> u32 {
        self.end
    }

    /// How many slots the next checkpoint will free.
    pub fn retired(&self) -> u64 {
        self.retired.len()
    }

    /// How many free slots may build up before the allocator starts a new sweep. With few free slots, they would be
    /// scattered, and every write would be a seek.
    fn slack(&self) -> u64 {
        (u64::from(self.end - FIRST_SLOT) - self.free.len()) / 4
    }

    /// Reserves disk space for the slots from `first` to the end of its run. Returns whether the disk had the space.
    fn reserve(&mut self, medium: &impl Medium, first: u32) -> bool {
        let slots = first..(first - first % RUN_SLOTS).saturating_add(RUN_SLOTS);
        let granted = !slots.is_empty() && medium.reserve(slots.clone());
        if granted {
            self.reserved.extend(slots.filter(|&slot| slot >= self.end || self.free.contains(slot)));
        }
        granted
    }

    /// Reserves disk space for `slots` slots plus [`RESERVE_SLOTS`], as far as the disk allows. Returns whether a run
    /// of reserved slots will remain after `slots` have been taken.
    pub fn make_room(&mut self, medium: &impl Medium, slots: u64) -> bool {
        while self.reserved.len() < slots + RESERVE_SLOTS {
            let next = self.reserved.max().map_or(self.end, |last| self.end.max(last + 1));
            if !self.reserve(medium, next) {
                break;
            }
        }
        self.reserved.len() >= slots + u64::from(RUN_SLOTS)
    }

    /// Allocates the next free slot. At the end of the file, it starts a new sweep if more slots are free than
    /// [`Space::slack`], and otherwise grows the file. If the disk has no space for that slot, it takes a reserved one.
    pub fn take(&mut self, medium: &impl Medium) -> Result<u32, Error> {
        let ahead = self.free.range(self.cursor..).next();
        let mut slot = ahead.or_else(|| self.free.min().filter(|_| self.free.len() > self.slack())).unwrap_or(self.end);
        if !self.reserved.contains(slot) && !self.reserve(medium, slot) {
            slot = self.reserved.min().or(self.free.min()).unwrap_or(slot);
        }
        self.cursor = slot.checked_add(1).filter(|&next| next < u32::MAX - 2 * RUN_SLOTS).ok_or(Error::Full)?;
        self.claim(slot);
        Ok(slot)
    }

    /// Notes that a slot is in use.
    pub fn claim(&mut self, slot: u32) {
        self.reserved.remove(slot);
        if slot >= self.end {
            self.free.insert_range(self.end..slot);
            self.end = slot + 1;
        } else {
            self.free.remove(slot);
        }
    }

    /// Notes that a slot is needed only until the next checkpoint.
    pub fn retire(&mut self, slot: u32) {
        self.retired.insert(slot);
    }

    /// The allocator's state as a checkpoint stores it, with the retired slots counted as free.
    pub fn settled(&self) -> Self {
        let mut free = &self.free | &self.retired;
        free.optimize();
        Self { end: self.end, free, ..Self::default() }
    }

    /// Frees the retired slots, once a checkpoint is durable. If more than twice `spare` plus the slack are then free,
    /// it returns whole runs of the newly freed slots to the file system.
    pub fn settle(&mut self, medium: &impl Medium, spare: u64) -> io::Result<()> {
        let retired = std::mem::take(&mut self.retired);
        self.free |= &retired;
        self.reserved |= &retired;
        if self.free.len() <= 2 * (spare + self.slack()) {
            return Ok(());
        }
        let mut runs: RoaringBitmap = retired.iter().map(|slot| slot / RUN_SLOTS).collect();
        runs = runs.iter().filter(|run| self.free.contains_range(run * RUN_SLOTS..(run + 1) * RUN_SLOTS)).collect();
        let mut runs = runs.iter();
        while let Some(span) = runs.next_range() {
            // Some reserved slots are kept, because the disk may be full by the time that they are needed.
            let excess = self.reserved.len().saturating_sub(2 * RESERVE_SLOTS);
            let end = (span.end() + 1) * RUN_SLOTS;
            let start = end.saturating_sub(u32::try_from(excess).unwrap_or(u32::MAX)).max(span.start() * RUN_SLOTS);
            self.reserved.remove_range(start..end);
            medium.punch(start..end)?;
        }
        Ok(())
    }

    /// Fills the file with zeros a little past its last slot, because a sync that has to grow the file takes three
    /// times as long. That matters only for small batches, so a large `batch_pages` skips it.
    pub fn prime(&mut self, medium: &impl Medium, batch_pages: usize) -> io::Result<()> {
        if self.end > self.primed && batch_pages < RUN_SLOTS as usize / 2 {
            self.primed = self.end + 2 * RUN_SLOTS;
            self.reserved.range(self.end..self.primed).try_for_each(|slot| medium.write(slot, &[0; PAGE_SIZE]))?;
        }
        Ok(())
    }
}
