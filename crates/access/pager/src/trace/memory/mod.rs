//! Following the system calls that create, move, discard or directly access private memory.

pub mod advice;
pub mod call;
pub mod calls;
pub mod discard;
pub mod kept;
pub mod killed;
pub mod mappings;
pub mod memory_file;
pub mod page_map;
pub mod pieces;
pub mod plan;
pub mod starvation;
pub mod tables;
pub mod title;

use std::time::Instant;

use fatewire_paging::{Inquiry, Kept, SparedList};
use foldhash::{HashMap, HashSet};

use super::clock::Moment;

/// How far a thread's robust list has been followed during its present stop.
#[derive(Default)]
pub struct Walk {
    pub(super) last: Option<u64>,
    /// A damaged list may loop without coming back to its head.
    pub(super) seen: HashSet<u64>,
}

/// The pages that are kept local for one thread. See [`kept`].
#[derive(Default)]
pub struct Keeping {
    /// The pages kept local on its behalf.
    kept: HashMap<u64, Kept>,
    /// The spaces whose `pagemap` its call may read.
    inquiries: Vec<Inquiry>,
    /// When it entered `exit_group`.
    exits_since: Option<Moment>,
    /// When its present call first found that another thread owns the space. The porter goes by the same clock.
    pub(super) queues_since: Option<Instant>,
    walk: Walk,
    /// A traced thread's robust mutexes, for the case that its task is killed.
    shared_list: Option<SparedList>,
    /// The pages of its robust mutexes, once they have been made local during its present stop.
    until_resumed: Option<Vec<Kept>>,
}

impl Keeping {
    /// Forgets what was done during the thread's last stop.
    pub fn begin_stop(&mut self) {
        self.walk = Walk::default();
        self.until_resumed = None;
        self.queues_since = None;
    }

    pub fn take_pages(&mut self) -> Vec<Kept> {
        self.shared_list = None;
        self.kept.drain().map(|(_, kept)| kept).collect()
    }
}
