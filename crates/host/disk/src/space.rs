//! The slot allocator, which also reserves disk space from the file system and returns it.

use crate::block::{FIRST_SLOT, PIECE_BYTES};
use crate::{Error, Medium};
use fatewire_wire::PAGE_SIZE;
use roaring::RoaringBitmap;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::io;

/// Disk space is reserved in aligned runs of this many slots.
const RUN_SLOTS: u32 = 64;

/// One checkpoint returns at most this many spans that are shorter than a run, because requests wait meanwhile.
const SHORT_PUNCHES_MAX: usize = 4096;

/// This many unused slots keep their disk space, beyond those for the next checkpoint. They serve when the disk is full,
/// and take a group's writes in flight if other files fill it at once.
const RESERVE_SLOTS: u64 = 1280 + GROWTH_FLOOR;

/// A write to a hole must leave this many reserved slots, so that pages can always be overwritten.
pub const GROWTH_FLOOR: u64 = 192;

/// An overwrite must leave this many reserved slots, so that a copy can always be opened and trimmed.
pub const OVERWRITE_FLOOR: u64 = 32;

/// What the journal and the file system's own records may take between two looks at the disk's free room.
const OVERHEAD_BLOCKS: u64 = 256;

/// The file ends before this slot, just short of 16 TiB.
const SLOTS_END: u32 = u32::MAX - (2 * RUN_SLOTS - 1);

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
    /// The slots of the last checkpoint's root, which the next checkpoint frees as well.
    #[serde(skip)]
    root: RoaringBitmap,
    #[serde(skip)]
    cursor: u32,
    /// [`Space::prime`] has filled the file with zeros up to this slot.
    #[serde(skip)]
    primed: u32,
    /// The unused slots for which the file system has allocated disk space.
    #[serde(skip)]
    reserved: RoaringBitmap,
    /// The slots in use that have no disk space of their own. A copy of the file may make holes of zeros, or share its blocks.
    #[serde(skip)]
    unallocated: RoaringBitmap,
}

impl Default for Space {
    fn default() -> Self {
        let (free, retired, root, reserved, unallocated) = Default::default();
        Self { end: FIRST_SLOT, free, retired, root, cursor: 0, primed: 0, reserved, unallocated }
    }
}

impl Space {
    /// One past the last slot that was ever used.
    pub fn end(&self) -> u32 {
        self.end
    }

    /// How many slots the next checkpoint will free. The root's are left out, because that checkpoint writes a new one.
    pub fn retired(&self) -> u64 {
        self.retired.len()
    }

    /// How many free slots may build up before the allocator starts a new sweep. With few free slots, they would be
    /// scattered, and every write would be a seek.
    fn slack(&self) -> u64 {
        (u64::from(self.end - FIRST_SLOT) - self.free.len()) / 4
    }

    /// An upper bound on the slots that the list of free slots takes in a root.
    pub fn root_slots(&self) -> usize {
        (self.end as usize / 8).div_ceil(PIECE_BYTES) + 1
    }

    /// Learns from the file system which slots have disk space. If it cannot tell, free slots are reserved again, which
    /// takes no room if they still have it, until there are enough for a checkpoint of `slots`.
    pub fn survey(&mut self, medium: &impl Medium, slots: u64) -> io::Result<()> {
        let mut used = RoaringBitmap::new();
        used.insert_range(FIRST_SLOT..self.end);
        used -= &self.free;
        let Some(allocated) = medium.allocated()? else {
            for slot in self.free.clone() {
                if self.reserved.len() >= RESERVE_SLOTS + slots {
                    break;
                } else if medium.reserve(slot..slot + 1) {
                    self.reserved.insert(slot);
                }
            }
            return Ok(());
        };
        self.unallocated = &used - &allocated;
        self.reserved = allocated - used;
        self.reserved.remove_range(..FIRST_SLOT);
        self.reserved.remove_range(SLOTS_END..);
        Ok(())
    }

    /// Allocates disk space for the slots in use that have none, as far as it is available. Otherwise
    /// overwriting them would free no room. Shared ones are left, since that would copy the whole file.
    pub fn fill_holes(&mut self, medium: &impl Medium) {
        if medium.has_shared_blocks() {
            return;
        }
        let holes = self.unallocated.clone();
        let mut holes = holes.iter();
        while let Some(span) = holes.next_range() {
            let room = u32::try_from(medium.available()).unwrap_or(u32::MAX);
            let span = *span.start()..(span.end() + 1).min(span.start().saturating_add(room));
            if span.is_empty() || !medium.reserve(span.clone()) {
                break;
            }
            self.unallocated.remove_range(span);
        }
    }

    /// Whether every slot in use has disk space.
    pub fn is_allocated(&self) -> bool {
        self.unallocated.is_empty()
    }

    /// How many of the retired slots will be reserved ones after the next checkpoint.
    fn reusable(&self) -> u64 {
        self.retired.difference_len(&self.unallocated)
    }

    /// Reserves disk space for the slots from `first` to the end of its run. Returns whether the disk had the space.
    fn reserve(&mut self, medium: &impl Medium, first: u32) -> bool {
        let slots = first..(first - first % RUN_SLOTS).saturating_add(RUN_SLOTS);
        let granted = first < SLOTS_END && medium.reserve(slots.clone());
        if granted {
            self.reserved.extend(slots.filter(|&slot| slot >= self.end || self.free.contains(slot)));
        }
        granted
    }

    /// Reserves disk space for `slots` slots plus [`RESERVE_SLOTS`], as far as the disk allows. Returns how many
    /// reserved slots will remain after `slots` have been taken, or `None` if there are too few.
    ///
    /// It takes the room of other files only if a checkpoint would not free enough.
    pub fn make_room(&mut self, medium: &impl Medium, slots: u64) -> Option<u64> {
        while self.reserved.len() < slots + RESERVE_SLOTS {
            if self.reserved.len() + self.reusable() >= slots + RESERVE_SLOTS && medium.available() == 0 {
                break;
            }
            let past = self.reserved.max().map_or(self.end, |last| self.end.max(last + 1));
            let next = if past < SLOTS_END { Some(past) } else { (&self.free - &self.reserved).min() };
            if !next.is_some_and(|next| self.reserve(medium, next)) {
                break;
            }
        }
        self.reserved.len().checked_sub(slots)
    }

    /// How many more slots writes to holes may take, beside a checkpoint of `slots`, if the file system has `available`
    /// blocks. Those do not count once it refuses them, as at a quota.
    pub fn spare(&mut self, medium: &impl Medium, slots: u64, available: u64) -> u64 {
        let can_grow = self.make_room(medium, slots) >= Some(RESERVE_SLOTS);
        let growth = if can_grow { available.saturating_sub(OVERHEAD_BLOCKS) } else { 0 };
        let unused = self.free.len() + u64::from(SLOTS_END - self.end);
        // The reserve does not count, because it would be refilled from the room of other files.
        let kept = slots + RESERVE_SLOTS + u64::from(RUN_SLOTS);
        ((self.reserved.len() + self.reusable()).saturating_sub(kept).saturating_add(growth))
            .min(unused.saturating_sub(kept))
    }

    /// The reason why no more slots can be reserved.
    pub fn shortage(&self) -> Error {
        let is_largest = self.end == SLOTS_END || self.reserved.contains(SLOTS_END - 1);
        if is_largest && self.free.is_subset(&self.reserved) { Error::Full } else { Error::Io(Errno::NOSPC.into()) }
    }

    /// Allocates the next free slot. At the end of the file, it starts a new sweep if more slots are free than
    /// [`Space::slack`], and otherwise grows the file. If the disk has no space for that slot, it takes a reserved one.
    pub fn take(&mut self, medium: &impl Medium) -> Result<u32, Error> {
        let ahead = self.free.range(self.cursor..).next();
        let mut slot = ahead.or_else(|| self.free.min().filter(|_| self.free.len() > self.slack())).unwrap_or(self.end);
        let may_grow = |space: &Self| space.reserved.is_empty() || medium.available() > 0;
        if !(self.reserved.contains(slot) || may_grow(self) && self.reserve(medium, slot)) {
            slot = self.reserved.min().ok_or_else(|| self.shortage())?;
        }
        self.cursor = slot + 1;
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

    /// Notes the slots of the current root.
    pub fn set_root(&mut self, slots: &[u32]) {
        for &slot in slots {
            self.claim(slot);
        }
        self.root = slots.iter().collect();
    }

    /// The allocator's state as a checkpoint stores it, with the retired slots and the old root counted as free.
    pub fn settled(&self) -> Self {
        let mut free = &self.free | &self.retired | &self.root;
        free.optimize();
        Self { end: self.end, free, ..Self::default() }
    }

    /// Frees the retired slots, once a checkpoint is durable. If more than twice `spare` plus the slack then have disk
    /// space, it returns most of them to the file system, but keeps room for a checkpoint of `checkpoint_slots`.
    pub fn settle(&mut self, medium: &impl Medium, spare: u64, checkpoint_slots: u64) -> io::Result<()> {
        let retired = std::mem::take(&mut self.retired) | std::mem::take(&mut self.root);
        self.free |= &retired;
        self.reserved |= &retired - &self.unallocated;
        self.unallocated -= &retired;
        // Some reserved slots are kept, because the disk may be full by the time that they are needed.
        let keep = checkpoint_slots + 2 * RESERVE_SLOTS;
        let allowed = keep.max(2 * (spare + self.slack()));
        if self.reserved.len() > allowed {
            self.punch(medium, keep, RUN_SLOTS, usize::MAX)?;
            self.punch(medium, allowed, 1, SHORT_PUNCHES_MAX)?;
        }
        Ok(())
    }

    /// Returns the disk space of up to `spans_max` spans of at least `span_slots` reserved slots, until `keep` are left.
    fn punch(&mut self, medium: &impl Medium, keep: u64, span_slots: u32, spans_max: usize) -> io::Result<()> {
        let reserved = self.reserved.clone();
        let (mut slots, mut excess) = (reserved.iter(), reserved.len().saturating_sub(keep));
        let spans = std::iter::from_fn(|| slots.next_range()).map(|span| *span.start()..span.end() + 1);
        for span in spans.filter(|span| span.end - span.start >= span_slots).take(spans_max) {
            if excess == 0 {
                break;
            }
            let end = span.end.min(span.start.saturating_add(u32::try_from(excess).unwrap_or(u32::MAX)));
            excess -= self.reserved.remove_range(span.start..end);
            medium.punch(span.start..end)?;
        }
        Ok(())
    }

    /// Fills the file with zeros a little past its last slot, because a sync that has to grow the file takes three
    /// times as long. That matters only for small batches, so a large `batch_pages` skips it.
    pub fn prime(&mut self, medium: &impl Medium, batch_pages: usize) -> io::Result<()> {
        if self.end > self.primed && batch_pages < RUN_SLOTS as usize / 2 {
            self.primed = self.end.saturating_add(2 * RUN_SLOTS);
            self.reserved.range(self.end..self.primed).try_for_each(|slot| medium.write(slot, &[0; PAGE_SIZE]))?;
        }
        Ok(())
    }
}
