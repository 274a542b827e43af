//! Marks: how far a task has been told that each extent of a volume has come.
//!
//! A switch and every copy can be lost at once. The marks then show whether the disks have all that anyone has seen.
//! Like the [gate](crate::gate), they are memory that the processor blade shares, so they can be read while the task is
//! paused and after it has ended. They rely on the gate's two orders as well: a port raises a mark and *then* passes the
//! gate, and the processor writes the reign and *then* reads the marks.

use crate::gate::Words;
use fatewire_sys::shared::SharedWords;
use fatewire_wire::Generation;
use fatewire_wire::page::Mark;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

// The layout, in words. Each extent has its mark and then its generation.
const KEPT: usize = 0;
const EXTENTS: usize = 1;

/// A handle to the marks of one mapping.
#[derive(Clone)]
pub struct Marks(Words);

const fn words(extents: usize) -> usize {
    EXTENTS + 2 * extents
}

impl Marks {
    /// Marks for one process, as in the simulator.
    pub fn on_heap(extents: usize) -> Self {
        Self(crate::gate::on_heap(words(extents)))
    }

    /// New marks, and the descriptor to pass to their task.
    pub fn create(extents: usize) -> io::Result<(Self, OwnedFd)> {
        let (words, file) = SharedWords::create("fatewire-marks", words(extents))?;
        Ok((Self(Arc::new(words)), file))
    }

    /// The marks that a processor blade has passed.
    pub fn open(file: impl AsFd, extents: usize) -> io::Result<Self> {
        Ok(Self(Arc::new(SharedWords::open(file, words(extents))?)))
    }

    /// Whether the task's ports keep them. If not, they show nothing.
    pub fn are_kept(&self) -> bool {
        self.word(KEPT).load(SeqCst) != 0
    }

    pub(crate) fn keep(&self) {
        self.word(KEPT).store(1, SeqCst);
    }

    /// An extent's mark, and the generation for its writes: see [`fatewire_wire::ledger::Gap`].
    #[inline]
    pub fn get(&self, extent: usize) -> (Mark, Generation) {
        let generation = self.word(words(extent) + 1).load(SeqCst).try_into().unwrap_or(u32::MAX);
        (Mark(self.word(words(extent)).load(SeqCst)), Generation(generation))
    }

    /// See [`Mark::and`]. Most answers of a batch have one mark, and so write nothing.
    #[inline]
    pub(crate) fn raise(&self, extent: usize, mark: Mark, before: Mark) {
        let later = |old| Some(Mark(old).and(mark, before).0).filter(|new| *new != old);
        let _ = self.word(words(extent)).fetch_update(SeqCst, SeqCst, later);
    }

    /// Has writes to the extent that begin from now on carry `generation`.
    pub fn date(&self, extent: usize, generation: Generation) {
        self.word(words(extent) + 1).store(generation.0.into(), SeqCst);
    }

    #[inline]
    fn word(&self, index: usize) -> &AtomicU64 {
        &(*self.0).as_ref()[index]
    }
}

impl std::fmt::Debug for Marks {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Marks").field("kept", &self.are_kept()).finish_non_exhaustive()
    }
}
