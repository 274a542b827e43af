//! A thread that faults in blocks before they are needed, because first touching memory is slow in a virtual machine.
//!
//! The thread yields to threads that serve requests, so it may be descheduled for a long time. It must therefore hold
//! no lock while it works: blocks are exchanged through atomic words, and it takes the pool's lock only to exit.

use super::{BLOCK_BYTES, FRAME_BYTES, Pool, file, release};
use crate::priority::{self, Priority};
use rustix::thread::{CpuSet, sched_setaffinity};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{io, ptr};

/// How many blocks each prefaulter holds.
pub const BLOCKS: usize = 4;

/// A thread that has had nothing to touch for this long gives its blocks back, and ends.
const IDLE: Duration = Duration::from_secs(1);

/// Set in a block's number while the prefaulter owns the block. When it is clear, the block is ready for the pool to
/// take.
const FRESH: usize = 1;

pub struct Prefaulter {
    blocks: Arc<[AtomicUsize]>,
    thread: Thread,
}

impl Prefaulter {
    /// Starts a thread that prefaults `blocks`, which nothing else may use. It may run on any of `cores`.
    pub fn start(blocks: &[usize], cores: CpuSet) -> io::Result<Self> {
        let blocks: Arc<[_]> = blocks.iter().map(|block| AtomicUsize::new(block | FRESH)).collect();
        let own = blocks.clone();
        let thread = thread::Builder::new().name("touch".into()).spawn(move || run(&own, &cores))?;
        Ok(Self { blocks, thread: thread.thread().clone() })
    }

    pub fn is_ready(&self) -> bool {
        self.blocks.iter().any(|block| block.load(Acquire) & FRESH == 0)
    }

    /// Exchanges the untouched block `fresh` for a prefaulted one, if any is ready.
    pub fn trade(&self, fresh: usize) -> Option<usize> {
        let place = self.blocks.iter().find(|block| block.load(Acquire) & FRESH == 0)?;
        let touched = place.swap(fresh | FRESH, Release);
        self.thread.unpark();
        Some(touched)
    }
}

fn touch(block: usize) {
    let start = ptr::with_exposed_provenance_mut::<u8>(file::address(block));
    // SAFETY: the block is mapped, and nobody else uses it while it is marked as fresh. The advice changes no contents.
    unsafe {
        // Faults in shared memory get no huge page by default, so one is asked for. That needs a first page to be there.
        start.write_volatile(0);
        if libc::madvise(start.cast(), BLOCK_BYTES, linux_raw_sys::general::MADV_COLLAPSE.cast_signed()) != 0 {
            // `MADV_POPULATE_WRITE` would hold the `mmap` lock, which blocks the allocator in every lane.
            (0..BLOCK_BYTES).step_by(FRAME_BYTES).for_each(|at| start.add(at).write_volatile(0));
        }
        start.write_volatile(0);
    }
}

fn run(blocks: &[AtomicUsize], cores: &CpuSet) {
    // The thread inherits its parent's single core, which is the core that it is meant to relieve, so widen its
    // affinity. This and the priority are only hints.
    let _ = sched_setaffinity(None, cores);
    let _ = priority::set(Priority::Prompt(Duration::from_micros(100)));
    let mut worked = Instant::now();
    loop {
        if let Some(place) = blocks.iter().find(|block| block.load(Acquire) & FRESH != 0) {
            let block = place.load(Acquire) ^ FRESH;
            touch(block);
            place.store(block, Release);
            worked = Instant::now();
        } else if let Some(left) = IDLE.checked_sub(worked.elapsed()) {
            thread::park_timeout(left);
        } else {
            break;
        }
    }
    Pool::lock().prefaulters.retain(|prefaulter| prefaulter.thread.id() != thread::current().id());
    for block in blocks {
        release(block.load(Acquire) & !FRESH);
    }
}
