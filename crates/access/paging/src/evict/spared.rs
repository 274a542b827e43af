//! What a space knows of its threads' lists of robust mutexes. See [`super::robust`].

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use fatewire_sys::thread::Tid;

/// When a thread's list is spared.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sparing {
    /// Whenever it is in use.
    Always,
    /// Only if a process outside the task may wait for one of its mutexes.
    ForOutsiders,
}

/// The threads of one space that have a [`SparedList`], and what the last look at their lists found.
#[derive(Default)]
pub struct SparedLists {
    pub(super) threads: Vec<(Tid, Sparing)>,
    /// Where each thread's list begins, for the case that the kernel will no longer say.
    pub(super) heads: HashMap<Tid, u64>,
    pub(super) pages: Arc<BTreeSet<u64>>,
    pub(super) has_seen_mutex: bool,
    /// Whether the space has been seen to share writable memory with whoever opens the same file.
    pub(super) shares_a_file: bool,
    /// Whether a batch has gone by `pages` since the last look.
    pub(super) is_behind: bool,
    /// How many more batches go by `pages`. A mutex that one of them evicts is [released by the pager](super::abandoned).
    pub(super) batches_left: usize,
}
