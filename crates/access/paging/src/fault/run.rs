//! A run of adjacent pages that is being brought in.

use std::ops::Range;
use std::sync::Arc;

use crate::memory::space::Space;
use crate::remote::slots::{Digest, Slot};
use crate::shmem::Object;

/// Where a page's contents come from.
pub struct Source {
    pub slot: Slot,
    /// The digest that the fetched contents must have.
    pub digest: Digest,
    /// Whether a thread is waiting for this page, in a fault that is not part of a long stream.
    pub is_awaited: bool,
    /// Whether the write that stored the page has been acknowledged, so that the slot can be read.
    pub is_readable: bool,
}

/// Adjacent `Fetching` pages that are filled together: all of them zeros, or all of them remote.
pub struct Run {
    pub space: Arc<Space>,
    /// The shared memory object that the run belongs to, if any. `pages` are then page numbers within that object.
    pub object: Option<Arc<Object>>,
    pub pages: Range<u64>,
    /// One source for each page, each holding a reference to its slot. For a run of zeros, `sources` and `data` are
    /// empty.
    pub sources: Vec<Source>,
    pub data: Vec<u8>,
    pub unanswered: usize,
    /// Whether it is part of a long sequential read.
    pub scanned: bool,
}
