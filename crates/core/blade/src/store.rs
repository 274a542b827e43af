//! Where a blade keeps its pages.

use fatewire_wire::blade::CleanShutdown;
use fatewire_wire::retry_table::{RetryRecord, RetryTable};
use fatewire_wire::{GroupId, MapId, Page, Position, TaskId};
use std::ops::Range;

/// The store can no longer be trusted to keep what it is given. The blade reports this and stops.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct StoreError(pub String);

/// What a page holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content<'a> {
    /// Nothing has been written, so it reads as zeros.
    Hole,
    /// This image.
    Data(&'a Page),
    /// Its image is missing or fails its checksum. It stays so until it is written whole or discarded.
    Corrupt,
}

/// One change to a copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Edit<'a> {
    /// The page gets this image.
    Write(u32, &'a Page),
    /// The pages become holes.
    Discard(Range<u32>),
    /// The page becomes [`Content::Corrupt`].
    Poison(u32),
    /// Adds a write to the retry table.
    Record(RetryRecord),
    /// Replaces the retry table.
    RetryTable(&'a RetryTable),
    /// Sets the record that [`Pages::clean_shutdowns`] returns. The next commit clears it.
    CleanShutdowns(&'a [CleanShutdown]),
}

/// A blade's copies. Every lane of the blade shares it.
pub trait Store: Send + Sync + 'static {
    /// One copy.
    type Pages: Pages;

    /// Opens the copy of a group of `pages` pages. One that the store lacks starts empty, at the zero position;
    /// so does one that is too damaged to be any past state of itself. At most one handle to a copy exists at a time.
    fn open(&self, group: GroupId, pages: u32) -> Result<Self::Pages, StoreError>;

    /// Frees a copy whose handle has been dropped, if there is one.
    fn remove(&self, group: GroupId) -> Result<(), StoreError>;

    /// The copies that the store held when the blade started.
    fn groups(&self) -> Vec<GroupId>;

    /// Whether it could take many new pages now without keeping its caller waiting. If not, it gets ready to.
    fn is_ready_to_grow(&self) -> bool {
        true
    }
}

/// One copy of one mirror group. Page numbers are within the group's length.
///
/// After a crash a durable copy is exactly as some [`Pages::commit`] left it, position and all: the last before
/// the latest [`Pages::sync`], or a later one. A page may have become corrupt, but never stale, torn or a hole.
pub trait Pages: Send + 'static {
    /// The position given to the last commit.
    fn position(&self) -> Position;

    /// The retry table as of the last commit.
    fn retry_table(&self) -> Result<RetryTable, StoreError>;

    /// Drops the retry records of tasks and mappings that have ended. Both lists are sorted. This need not be durable:
    /// a record that comes back after a crash matches no request, and is dropped again later.
    fn forget(&mut self, tasks: &[TaskId], mappings: &[MapId]) -> Result<(), StoreError>;

    /// The record that the last commit set with [`Edit::CleanShutdowns`]. It is empty if that commit set none, and in a
    /// store that does not outlive its process.
    fn clean_shutdowns(&self) -> Result<Vec<CleanShutdown>, StoreError> {
        Ok(Vec::new())
    }

    /// What a page holds.
    fn read(&mut self, page: u32) -> Result<Content<'_>, StoreError>;

    /// Starts to draw a page into the processor's cache, if that is quick. It may be any number.
    fn prefetch(&self, _page: u32) {}

    /// The first page from `page` on that is not a hole.
    fn next_filled(&self, page: u32) -> Option<u32>;

    /// Applies the edits in order and takes the position, which may be any, as one step.
    fn commit(&mut self, edits: &[Edit<'_>], position: Position) -> Result<(), StoreError>;

    /// Returns once all that this copy shows is durable, including what an earlier process left unsynced.
    fn sync(&mut self) -> Result<(), StoreError>;
}
