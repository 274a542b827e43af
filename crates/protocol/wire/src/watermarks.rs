//! Watermarks: how far a task has been told that each extent of a volume has come.
//!
//! A switch and every copy can be lost at once. The watermarks then show whether the disks have all that anyone has seen.
//! Like the [control page](crate::control_page), they are memory that the processor blade shares, so they can be read while the task is
//! paused and after it has ended. They rely on the control page's two orders as well: a port raises a watermark and *then* passes the
//! control page, and the processor writes the switch epoch and *then* reads the watermarks.
//!
//! The watermarks of the volumes that a task is admitted with follow its control page, in the same file. A volume that it maps later
//! comes with a file of its own.

use crate::Generation;
use crate::control_page::Words;
use crate::page::Watermark;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// A handle to the watermarks of one mapping.
#[derive(Clone)]
pub struct Watermarks {
    words: Words,
    /// Where they start in `words`.
    first: usize,
}

impl Watermarks {
    /// The size, in words, of the watermarks for `extents` extents. Each extent has a watermark and then a generation.
    pub const fn words(extents: usize) -> usize {
        2 * extents
    }

    /// Interprets `words`, from index `first` on, as watermarks.
    pub fn new(words: Words, first: usize) -> Self {
        Self { words, first }
    }

    /// Watermarks for one process, as in the simulator.
    pub fn on_heap(extents: usize) -> Self {
        Self::new(crate::control_page::on_heap(Self::words(extents)), 0)
    }

    /// An extent's watermark, and the generation for its writes: see [`crate::retry_table::Gap`].
    #[inline]
    pub fn get(&self, extent: usize) -> (Watermark, Generation) {
        let generation = self.word(Self::words(extent) + 1).load(SeqCst).try_into().unwrap_or(u32::MAX);
        (Watermark(self.word(Self::words(extent)).load(SeqCst)), Generation(generation))
    }

    /// See [`Watermark::and`]. Most answers of a batch have one watermark, and so write nothing.
    #[inline]
    pub fn raise(&self, extent: usize, watermark: Watermark, before: Watermark) {
        let later = |old| Some(Watermark(old).and(watermark, before).0).filter(|new| *new != old);
        let _ = self.word(Self::words(extent)).fetch_update(SeqCst, SeqCst, later);
    }

    /// Has writes to the extent that begin from now on carry `generation`.
    pub fn date(&self, extent: usize, generation: Generation) {
        self.word(Self::words(extent) + 1).store(generation.0.into(), SeqCst);
    }

    #[inline]
    fn word(&self, index: usize) -> &AtomicU64 {
        &(*self.words).as_ref()[self.first + index]
    }
}

impl std::fmt::Debug for Watermarks {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Watermarks").finish_non_exhaustive()
    }
}
