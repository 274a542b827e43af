//! The interface between a blade and the store that keeps its replicas, in memory or on disk.

use crate::window::Window;
use fatewire_wire::blade::{Room, Supply};
use fatewire_wire::era::Stamp;
use fatewire_wire::lineage::Pedigree;
use fatewire_wire::retry_table::{RetryRecord, RetryTable};
use fatewire_wire::{Epoch, GroupId, MapId, Page, Position, TaskId};
use std::ops::Range;

/// A failure after which the store may lose what it is given. The blade reports it and stops.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct StoreError(pub String);

/// What a page holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content<'a> {
    /// Nothing has been written, so it reads as zeros.
    Hole,
    /// The page holds these bytes.
    Data(&'a Page),
    /// The page's image is missing or fails its checksum. The disk may yet read it, so only a whole write or a
    /// discard gives it up. The value is the checksum of the image that it should hold, if that is known.
    Corrupt(Option<u32>),
}

/// One change to a replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Edit<'a> {
    /// The page gets this image.
    Write(u32, &'a Page),
    /// The pages become holes.
    Discard(Range<u32>),
    /// The page becomes [`Content::Corrupt`], with this checksum. If its image has that checksum, it may stay.
    Poison(u32, Option<u32>),
    /// Adds a write to the retry table.
    Record(RetryRecord),
    /// Replaces the retry table.
    RetryTable(&'a RetryTable),
    /// Sets the record that [`Pages::clean_shutdowns`] returns. The next commit clears it.
    CleanShutdowns(&'a [Epoch]),
    /// Replaces what [`Pages::pedigree`] returns.
    Pedigree(&'a Pedigree),
    /// The replica, which must have no pages, gets those of this one. It is only for a store that [can](Store::can_clone).
    Clone(GroupId),
}

/// The store of a blade's replicas. All lanes of the blade share it.
pub trait Store: Send + Sync + 'static {
    /// One copy.
    type Pages: Pages;

    /// Opens the replica of a group that has `pages` pages. A replica that the store does not have starts empty, at the
    /// zero position. A replica that is too damaged to trust is also at the zero position, with no pedigree. The caller keeps at most one
    /// handle to a replica at a time.
    fn open(&self, group: GroupId, pages: u32) -> Result<Self::Pages, StoreError>;

    /// Frees a replica, if the store has it. Its handle must have been dropped.
    fn remove(&self, group: GroupId) -> Result<(), StoreError>;

    /// Fails if the store has failed by itself, while nobody used it. This must not block.
    fn check(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Takes a short step at freeing what removals and discards have left behind. Returns whether more is left.
    fn tidy(&self) -> Result<bool, StoreError> {
        Ok(false)
    }

    /// Makes the removals so far durable, and gives their room back, however long that takes.
    fn reclaim(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// The groups whose replicas the store held when the blade started.
    fn groups(&self) -> Vec<GroupId>;

    /// The last stamp that was set, if the store outlives its process.
    fn stamp(&self) -> Option<Stamp> {
        None
    }

    /// Sets the stamp, without blocking. It becomes durable with the next sync that has anything to do. Returns whether the store
    /// keeps stamps, and had another.
    fn set_stamp(&self, _stamp: Stamp) -> bool {
        false
    }

    /// Makes the stamp durable, and nothing else.
    fn sync_stamp(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// How many more writes to holes the store can take, wherever they fall. It is `None` if the store cannot fill up.
    fn room(&self) -> Option<Room> {
        None
    }

    /// Whether the store's room is down to the reserve that new copies leave for the volumes which it serves.
    fn is_at_reserve(&self) -> bool {
        false
    }

    /// Whether the store takes an [`Edit::Clone`] now.
    fn can_clone(&self) -> bool {
        false
    }

    /// The replicas that may share room with others since an [`Edit::Clone`], in order.
    fn sharing(&self) -> Vec<GroupId> {
        Vec::new()
    }

    /// How far a store in memory may grow. It is `None` if the store cannot run short. This must not block.
    fn supply(&self) -> Option<Supply> {
        None
    }

    /// What a store in memory has taken and may still take. This must not block.
    fn memory_use(&self) -> Option<fatewire_wire::blade::MemoryUse> {
        None
    }

    /// A new window onto the store's replicas, if it is in memory and has room for one.
    fn window(&self) -> Option<Box<dyn Window<Self::Pages>>> {
        None
    }

    /// Announces that many new pages are about to come from another replica.
    fn expect_copy(&self) {}

    /// Whether the store can [set a replica aside](Self::set_aside).
    fn keeps_seeds(&self) -> bool {
        false
    }

    /// Removes a replica, and returns a handle that still has its pages, for [`Pages::sow`].
    fn set_aside(&self, _group: GroupId, pages: Self::Pages) -> Self::Pages {
        pages
    }
}

/// Returns whether a store takes an [`Edit::Clone`], if need be once it has written out the changes that it keeps room for.
pub(crate) fn make_room_to_clone(store: &impl Store) -> Result<bool, StoreError> {
    Ok(store.can_clone() || store.reclaim().map(|()| store.can_clone())?)
}

/// A handle to one replica. Callers pass only page numbers within the group's length.
///
/// After a crash, a durable replica's pages, retry table, pedigree and position are all as one [`Pages::commit`] left them. That
/// commit is the last one before the latest [`Pages::sync`], or a later one. A page may have become corrupt, but it is
/// never stale or torn, and never turns into a hole.
pub trait Pages: Send + 'static {
    /// The most spans of 2 MiB over which the pages of one chunk may be spread. On a disk each costs a read of the index.
    const SPANS_PER_CHUNK_MAX: usize = usize::MAX;

    /// The position given to the last commit.
    fn position(&self) -> Position;

    /// The retry table as of the last commit.
    fn retry_table(&self) -> Result<RetryTable, StoreError>;

    /// Drops the retry records of tasks and mappings that have ended. Both lists are sorted. This need not be durable:
    /// a record that comes back after a crash matches no request, and is dropped again later.
    fn forget(&mut self, tasks: &[TaskId], mappings: &[MapId]) -> Result<(), StoreError>;

    /// The record that the last commit set with [`Edit::CleanShutdowns`]. It is empty if that commit set none, and in a
    /// store that does not outlive its process.
    fn clean_shutdowns(&self) -> Result<Vec<Epoch>, StoreError> {
        Ok(Vec::new())
    }

    /// The last [`Edit::Pedigree`], if there has been one. A store that does not outlive its process need not keep it.
    fn pedigree(&self) -> Result<Option<Pedigree>, StoreError> {
        Ok(None)
    }

    /// Ascending ranges of pages that no commit with a later sequence number than `seq` has changed. It may leave any out.
    fn unchanged_since(&self, _seq: u64) -> Result<Vec<Range<u32>>, StoreError> {
        Ok(Vec::new())
    }

    /// For a page that is corrupt and has lost its checksum, a sequence number after which it has not been written.
    fn lost_unchanged_since(&self, _page: u32) -> Result<Option<u64>, StoreError> {
        Ok(None)
    }

    /// What a page holds.
    fn read(&mut self, page: u32) -> Result<Content<'_>, StoreError>;

    /// Copies a page to `buffer` as [`pack`](fatewire_wire::packing::pack) would make it, if the store keeps it so.
    fn read_packed<'a>(&self, _page: u32, _buffer: &'a mut Page) -> Option<&'a [u8]> {
        None
    }

    /// Gives a page these packed bytes, and returns true, if the store is in memory and can keep them as they are. They are
    /// unchecked, and the page is corrupt unless they unpack.
    fn place_packed(&mut self, _page: u32, _packed: &[u8]) -> Result<bool, StoreError> {
        Ok(false)
    }

    /// Passes each of these ascending, filled pages to `found` as a restarted blade would find it, whatever is cached. It
    /// may stop after any page, so that a slow disk does not hold up the lane.
    fn read_uncached(&mut self, pages: &[u32], mut found: impl FnMut(u32, Content<'_>)) -> Result<(), StoreError> {
        self.expect_copying(pages);
        for &page in pages {
            found(page, self.read(page)?);
        }
        Ok(())
    }

    /// Writes `bytes` at `offset` of a page that is corrupt. A store whose disk may yet read the rest keeps both.
    fn amend(&mut self, page: u32, _offset: usize, _bytes: &[u8]) -> Result<(), StoreError> {
        self.commit(&[Edit::Poison(page, None)], self.position())
    }

    /// Makes sure that the disk has these images, which have just been written as a repair, if the store cannot outlive its process.
    fn read_back(&mut self, _pages: &[u32], _images: &[Page]) -> Result<(), StoreError> {
        Ok(())
    }

    /// Takes a range of pages that a commit has found to be corrupt, if there is one. It may reach beyond the replica.
    fn take_lacking(&mut self) -> Option<Range<u32>> {
        None
    }

    /// Hints that `page` is about to be used, so that the store can load it into the CPU's cache. The page may be out
    /// of range.
    fn prefetch(&self, _page: u32) {}

    /// Hints that these pages are about to be read, so that a store can have its disk fetch them together.
    fn expect_reads(&self, _pages: impl Iterator<Item = u32>) {}

    /// The same, for the ascending pages of a chunk. A store that reads ahead by itself needs no hint.
    fn expect_copying(&self, _pages: &[u32]) {}

    /// Begins a step of copying, and returns a test of whether that may go on reading.
    fn begin_step(&self) -> impl Fn() -> bool + use<Self> {
        || true
    }

    /// The first page from `page` on that is not a hole.
    fn next_filled(&self, page: u32) -> Option<u32>;

    /// Applies the edits in order and sets the position, as one atomic step. The position may move in either direction.
    fn commit(&mut self, edits: &[Edit<'_>], position: Position) -> Result<(), StoreError>;

    /// Takes the pages of a replica that has been [set aside](Store::set_aside), in place of its own. Nothing else changes.
    fn sow(&mut self, _seed: Self)
    where
        Self: Sized,
    {
    }

    /// Makes the replica's current state durable, including anything that an earlier process left unsynced.
    fn sync(&mut self) -> Result<(), StoreError>;
}
