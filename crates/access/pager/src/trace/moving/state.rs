//! What the tracer knows of a move.

use std::io;
use std::time::Instant;

use fatewire_paging::InheritedTable;
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;
use serde::{Deserialize, Serialize};

use super::injection::await_parked;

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
    /// Whether the parked program is untraced.
    pub(super) is_detached: bool,
    /// Once it has been let go, the signals that then waited for each of its threads and processes.
    pub(super) signals: Option<Vec<[u32; 32]>>,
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
    pub(super) timers: Vec<super::timers::Timer>,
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
    pub attributes: super::attributes::Attributes,
}

/// What an heir gives the restored processes besides.
pub struct Belongings {
    pub files: fatewire_checkpoint::Descriptors,
    /// How far the source's clocks are ahead of this host's.
    pub skew: fatewire_checkpoint::clocks::Pair,
}

/// Seizes parked threads, and waits until each has stopped.
pub(super) fn take_back(threads: &[SavedThread]) -> io::Result<()> {
    let ids = || threads.iter().map(|it| Tid(it.id));
    ids().try_for_each(|id| id.seize().and_then(|()| id.interrupt()))?;
    ids().try_for_each(await_parked)
}

impl SavedThread {
    /// Gives a thread that is at a [`Stop::Paused`] its own state back. It stops again as soon as it is resumed, which shows
    /// whether its process has been stopped meanwhile.
    pub(super) fn give_back(&self) -> io::Result<()> {
        Tid(self.id).set_state(&self.state)?;
        Tid(self.id).swap_signal_mask(self.signal_mask)?;
        Tid(self.id).interrupt()
    }
}

impl SavedProcess {
    pub fn thread_ids(&self) -> impl Iterator<Item = Tid> {
        self.threads.iter().map(|it| Tid(it.id))
    }
}
