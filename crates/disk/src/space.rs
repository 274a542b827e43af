//! Which slots are free.

use crate::block::FIRST_SLOT;
use crate::{Error, Medium};
use fatewire_wire::PAGE_SIZE;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use std::io;

/// Room goes back to the file system, and is taken from it, in aligned runs of this many slots.
const RUN_SLOTS: u32 = 64;

/// The allocator. It sweeps through the file, so that what is written together lies together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Space {
    /// One past the last slot that was ever used.
    end: u32,
    free: RoaringBitmap,
    /// Replaced since the last checkpoint, which may still point at them.
    #[serde(skip)]
    retired: RoaringBitmap,
    #[serde(skip)]
    cursor: u32,
    /// The file has real blocks up to here.
    #[serde(skip)]
    primed: u32,
}

impl Default for Space {
    fn default() -> Self {
        Self { end: FIRST_SLOT, free: RoaringBitmap::new(), retired: RoaringBitmap::new(), cursor: 0, primed: 0 }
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

    /// How many free slots the file may keep. In a file with none to spare, every write would be a seek.
    fn slack(&self) -> u64 {
        (u64::from(self.end - FIRST_SLOT) - self.free.len()) / 4
    }

    /// Takes the next free slot. At the end of the file it starts a new sweep if that is worth it, or else grows.
    pub fn take(&mut self) -> Result<u32, Error> {
        let ahead = self.free.range(self.cursor..).next();
        let slot = ahead.or_else(|| self.free.min().filter(|_| self.free.len() > self.slack())).unwrap_or(self.end);
        self.cursor = slot.checked_add(1).filter(|&next| next < u32::MAX - 2 * RUN_SLOTS).ok_or(Error::Full)?;
        self.claim(slot);
        Ok(slot)
    }

    /// Notes that a slot is in use.
    pub fn claim(&mut self, slot: u32) {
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

    /// The space as a checkpoint leaves it.
    pub fn settled(&self) -> Self {
        let mut free = &self.free | &self.retired;
        free.optimize();
        Self { end: self.end, free, ..Self::default() }
    }

    /// Frees what was retired, now that a checkpoint is durable. Beyond `spare` and the slack, room is given back.
    pub fn settle(&mut self, medium: &impl Medium, spare: u64) -> io::Result<()> {
        let retired = std::mem::take(&mut self.retired);
        self.free |= &retired;
        if self.free.len() <= 2 * (spare + self.slack()) {
            return Ok(());
        }
        let mut runs: RoaringBitmap = retired.iter().map(|slot| slot / RUN_SLOTS).collect();
        runs = runs.iter().filter(|run| self.free.contains_range(run * RUN_SLOTS..(run + 1) * RUN_SLOTS)).collect();
        let mut runs = runs.iter();
        while let Some(span) = runs.next_range() {
            medium.punch(span.start() * RUN_SLOTS..(span.end() + 1) * RUN_SLOTS)?;
        }
        Ok(())
    }

    /// Fills the file with zeros a little past its last slot. A sync that has to grow the file costs thrice as much,
    /// which matters only while batches are small.
    pub fn prime(&mut self, medium: &impl Medium, batch_pages: usize) -> io::Result<()> {
        if self.end > self.primed && batch_pages < RUN_SLOTS as usize / 2 {
            self.primed = self.end + 2 * RUN_SLOTS;
            (self.end..self.primed).try_for_each(|slot| medium.write(slot, &[0; PAGE_SIZE]))?;
        }
        Ok(())
    }
}
