//! File I/O that could bypass the pager or deadlock with it: direct I/O, AIO, io_uring and FUSE.

pub mod arrivals;
pub mod asynchronous;
pub mod direct;
pub mod fuse;
pub mod pins;
pub mod references;
pub mod rings;
pub mod syncs;

use std::io;

use foldhash::HashMap;

/// How far the checks of one thread's call have come.
#[derive(Default)]
pub struct Checking {
    /// The words that have been read from its memory while its call is being checked, by their addresses.
    peeked: HashMap<u64, u64>,
    /// The flush for which its `sync` waits.
    flushing: Option<std::thread::JoinHandle<io::Result<()>>>,
}

impl Checking {
    pub fn end_call(&mut self) {
        self.peeked = HashMap::default();
    }
}
