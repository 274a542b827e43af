//! What a space knows of its threads' lists of robust mutexes. See [`super::robust`].

use std::collections::BTreeSet;
use std::sync::Arc;

use fatewire_sys::thread::Tid;

/// The threads of one space that have a [`SparedList`], and what the last look at their lists found.
#[derive(Default)]
pub struct SparedLists {
    pub(super) threads: Vec<Tid>,
    pub(super) pages: Arc<BTreeSet<u64>>,
    pub(super) has_seen_mutex: bool,
    /// How many more batches go by `pages`. A mutex that one of them evicts is [released by the pager](super::abandoned).
    pub(super) batches_left: usize,
}
