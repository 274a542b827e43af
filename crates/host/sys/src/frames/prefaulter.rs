//! A thread that touches blocks ahead of need, since a first touch takes long in a virtual machine.
//!
//! It gives way to whoever serves requests, so it may be off its core for long. Blocks therefore change hands through
//! atomic words, and it takes the pool's lock only to end.

use super::{BLOCK_BYTES, FRAME_BYTES, PageSize, Pool, release};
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

/// The blocks that one thread keeps.
pub const BLOCKS: usize = 4;

/// A thread that has had nothing to touch for this long gives its blocks back, and ends.
const IDLE: Duration = Duration::from_secs(1);

/// Set in a block's address while the block is the thread's to touch. Without it, the block is the pool's to take.
const FRESH: usize = 1;

pub struct Prefaulter {
    pub page_size: PageSize,
    blocks: Arc<[AtomicUsize]>,
    thread: Thread,
}

impl Prefaulter {
    /// Starts on `blocks`, which nobody else may use, and on any of `cores`.
    pub fn start(blocks: &[usize], page_size: PageSize, cores: CpuSet) -> io::Result<Self> {
        let blocks: Arc<[_]> = blocks.iter().map(|block| AtomicUsize::new(block | FRESH)).collect();
        let own = blocks.clone();
        let thread = thread::Builder::new().name("touch".into()).spawn(move || run(&own, page_size, &cores))?;
        Ok(Self { page_size, blocks, thread: thread.thread().clone() })
    }

    pub fn is_ready(&self) -> bool {
        self.blocks.iter().any(|block| block.load(Acquire) & FRESH == 0)
    }

    /// Gives a touched block for a fresh one, if it has any.
    pub fn trade(&self, fresh: usize) -> Option<usize> {
        let place = self.blocks.iter().find(|block| block.load(Acquire) & FRESH == 0)?;
        let touched = place.swap(fresh | FRESH, Release);
        self.thread.unpark();
        Some(touched)
    }
}

/// Moves to one of `cores`, by chance. Where all are busy, the kernel would leave every toucher on the core of the lane
/// that wakes it, and together they would take most of that core.
fn move_to_random_core(cores: &CpuSet) {
    let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).collect();
    let [low, high, ..] = RandomState::new().hash_one(()).to_le_bytes();
    let mut one = CpuSet::new();
    one.set(all[usize::from(u16::from_le_bytes([low, high])) % all.len()]);
    // A refusal leaves it where it was.
    let _ = sched_setaffinity(None, &one);
}

fn touch(block: usize, page_size: PageSize) {
    let mut yielder = (page_size == PageSize::Small).then(Yielder::begin);
    // Asking the kernel to populate it would lock the whole address space against every lane's allocator.
    for frame in (block..block + BLOCK_BYTES).step_by(FRAME_BYTES) {
        // SAFETY: the block is mapped, and nobody else uses it while it is marked as fresh.
        unsafe { ptr::with_exposed_provenance_mut::<u8>(frame).write_volatile(0) };
        yielder.iter_mut().for_each(Yielder::yield_if_due);
    }
}

fn run(blocks: &[AtomicUsize], page_size: PageSize, cores: &CpuSet) {
    // It starts on its parent's one core, which is the core that it is meant to relieve. These are only hints.
    let _ = sched_setaffinity(None, cores);
    // A yield gives up only the rest of a slice, so a thread that takes turns needs slices as long as its neighbours'.
    if page_size == PageSize::Huge {
        let _ = priority::set(Priority::Prompt(Duration::from_micros(100)));
    }
    let mut worked = Instant::now();
    loop {
        if let Some(place) = blocks.iter().find(|block| block.load(Acquire) & FRESH != 0) {
            let block = place.load(Acquire) ^ FRESH;
            if page_size == PageSize::Small {
                move_to_random_core(cores);
            }
            touch(block, page_size);
            place.store(block, Release);
            worked = Instant::now();
        } else if let Some(left) = IDLE.checked_sub(worked.elapsed()) {
            thread::park_timeout(left);
        } else {
            break;
        }
    }
    Pool::lock().prefaulters.retain(|prefaulter| prefaulter.thread.id() != thread::current().id());
    blocks.iter().for_each(|block| release(block.load(Acquire) & !FRESH));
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
