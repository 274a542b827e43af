//! What the tracer knows of a move.

use std::time::Instant;

use fatewire_paging::InheritedTable;
use fatewire_sys::thread::Tid;
use serde::{Deserialize, Serialize};

#[derive(Default)]
pub struct Moving {
    /// Whether the program is started so that it could move.
    pub is_possible: bool,
    /// During a hold, when the threads that have yet to stop are next interrupted.
    pub(super) hold: Option<Instant>,
    /// Whether the held program's remote pages may lack their markers, and its eviction is paused.
    pub(super) has_lists: bool,
    /// The restored processes, until they may run.
    pub(super) arriving: Vec<SavedProcess>,
}

impl Moving {
    pub fn is_holding(&self) -> bool {
        self.hold.is_some()
    }

    pub fn is_arriving(&self) -> bool {
        !self.arriving.is_empty()
    }
}

/// What CRIU's image lacks of a parked process.
#[derive(Serialize, Deserialize)]
pub struct SavedProcess {
    pub id: i32,
    /// The address of its stub, if it is paged.
    pub(super) stub: Option<u64>,
    pub(super) threads: Vec<SavedThread>,
    /// The numbers of its descriptors, which only the source needs.
    #[serde(skip)]
    pub(super) descriptors: std::collections::BTreeSet<String>,
    /// Its remote pages, once an heir has read them.
    #[serde(skip)]
    pub remote: InheritedTable,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SavedThread {
    pub id: i32,
    /// Its `Tracee::state`.
    pub state: Vec<u8>,
    pub signal_mask: u64,
    pub exit_word: u64,
}

impl SavedProcess {
    pub fn thread_ids(&self) -> impl Iterator<Item = Tid> {
        self.threads.iter().map(|it| Tid(it.id))
    }
}
