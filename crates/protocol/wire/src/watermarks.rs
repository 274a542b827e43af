//! Watermarks: how far a task has been told that each extent of a volume has come.
//!
//! A switch and every copy can be lost at once. The watermarks then show whether the disks have all that anyone has seen.
//! Like the [control page](crate::control_page), they are memory that the processor blade shares, so they can be read while the task is
//! paused and after it has ended. They rely on the control page's two orders as well: a port raises a watermark and *then* passes the
//! control page, and the processor writes the switch epoch and *then* reads the watermarks.
//!
//! The watermarks of the volumes that a task is admitted with follow its control page, in the same file. A volume that it maps later
//! comes with a file of its own.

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
        extents
    }

    /// Interprets `words`, from index `first` on, as watermarks.
    pub fn new(words: Words, first: usize) -> Self {
        Self { words, first }
    }

    /// Watermarks for one process, as in the simulator.
    pub fn on_heap(extents: usize) -> Self {
        Self::new(crate::control_page::on_heap(Self::words(extents)), 0)
    }

    /// An extent's watermark.
    #[inline]
    pub fn get(&self, extent: usize) -> Watermark {
        Watermark(self.word(extent).load(SeqCst))
    }

    /// See [`Watermark::merge`]. Most answers of a batch have one watermark, and so write nothing.
    #[inline]
    pub fn raise(&self, extent: usize, watermark: Watermark, before: Watermark) {
        let later = |old| Some(Watermark(old).merge(watermark, before).0).filter(|new| *new != old);
        let _ = self.word(extent).fetch_update(SeqCst, SeqCst, later);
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
