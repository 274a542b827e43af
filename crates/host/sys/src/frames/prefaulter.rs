//! A thread that faults in blocks before they are needed, because first touching memory is slow in a virtual machine.
//!
//! The thread yields to threads that serve requests, so it may be descheduled for a long time. It must therefore hold
//! no lock while it works: blocks are exchanged through atomic words, and it takes the pool's lock only to exit.

use super::{BLOCK_BYTES, BLOCK_FRAMES, FRAME_BYTES, Pool, file, release};
use crate::cooperative::Yielder;
use crate::priority::{self, Priority};
use rustix::thread::{CpuSet, sched_setaffinity};
use std::hash::{BuildHasher, RandomState};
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

/// Set with `FRESH` if the block is for a bulk copy.
const GENTLY: usize = 2;

fn marked(block: usize, is_copying: bool) -> usize {
    block | FRESH | if is_copying { GENTLY } else { 0 }
}

pub struct Prefaulter {
    blocks: Arc<[AtomicUsize]>,
    thread: Thread,
}

impl Prefaulter {
    /// Starts a thread that prefaults `blocks`, which nothing else may use. It may run on any of `cores`.
    pub fn start(blocks: &[usize], cores: CpuSet, is_copying: bool) -> io::Result<Self> {
        let blocks: Arc<[_]> = blocks.iter().map(|block| AtomicUsize::new(marked(*block, is_copying))).collect();
        let own = blocks.clone();
        let thread = thread::Builder::new().name("touch".into()).spawn(move || run(&own, &cores))?;
        Ok(Self { blocks, thread: thread.thread().clone() })
    }

    pub fn is_ready(&self) -> bool {
        self.blocks.iter().any(|block| block.load(Acquire) & FRESH == 0)
    }

    /// Exchanges the untouched block `fresh` for a prefaulted one, if any is ready.
    pub fn trade(&self, fresh: usize, is_copying: bool) -> Option<usize> {
        let place = self.blocks.iter().find(|block| block.load(Acquire) & FRESH == 0)?;
        let touched = place.swap(marked(fresh, is_copying), Release);
        self.thread.unpark();
        Some(touched)
    }
}

/// Pins the calling thread to a random one of `cores`. On a busy host the kernel would leave every prefaulter on the
/// core of the lane that woke it, and together they would take most of that core.
fn move_to_random_core(cores: &CpuSet) {
    let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).collect();
    let [low, high, ..] = RandomState::new().hash_one(()).to_le_bytes();
    let mut one = CpuSet::new();
    one.set(all[usize::from(u16::from_le_bytes([low, high])) % all.len()]);
    // A refusal leaves it where it was.
    let _ = sched_setaffinity(None, &one);
}

/// Touches a block in small pages, in turns too short to delay the core's requests.
fn touch_gently(block: usize) {
    let mut yielder = Yielder::begin();
    for frame in block..block + BLOCK_FRAMES {
        // SAFETY: the block is mapped, and nobody else uses it while it is marked as fresh.
        unsafe { ptr::with_exposed_provenance_mut::<u8>(file::address(frame)).write_volatile(0) };
        yielder.yield_if_due();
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
    let mut worked = Instant::now();
    loop {
        if let Some(place) = blocks.iter().find(|block| block.load(Acquire) & FRESH != 0) {
            let block = place.load(Acquire) & !(FRESH | GENTLY);
            if place.load(Acquire) & GENTLY == 0 {
                let _ = sched_setaffinity(None, cores);
                let _ = priority::set(Priority::Prompt(Duration::from_micros(100)));
                touch(block);
            } else {
                // A yield gives up only the rest of a slice, so the slices must be as long as other threads'.
                let _ = priority::set(Priority::Prompt(Duration::ZERO));
                move_to_random_core(cores);
                touch_gently(block);
            }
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
        release(block.load(Acquire) & !(FRESH | GENTLY));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::thread::sched_getaffinity;
    use std::collections::BTreeSet;

    #[test]
    fn a_prefaulter_keeps_to_one_core_after_another() {
        let cores = sched_getaffinity(None).unwrap();
        let visit = |_| {
            move_to_random_core(&cores);
            let kept_to = sched_getaffinity(None).unwrap();
            assert_eq!(kept_to.count(), 1);
            (0..CpuSet::MAX_CPU).find(|core| kept_to.is_set(*core))
        };
        let visited: BTreeSet<_> = thread::scope(|scope| scope.spawn(|| (0..40).map(visit).collect()).join().unwrap());
        assert!(visited.len() >= cores.count().min(2) as usize);
    }
}
