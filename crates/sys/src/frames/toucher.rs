//! A thread that touches blocks ahead of need, since a huge page's first touch takes milliseconds in a virtual machine.
//!
//! It gives way to whoever serves requests, so it may be off its core for long. Blocks therefore change hands through
//! atomic words, and it takes the pool's lock only to end.

use super::{BLOCK_BYTES, FRAME_BYTES, Pool, release};
use crate::priority::{self, Priority};
use rustix::thread::{CpuSet, sched_setaffinity};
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

pub struct Toucher {
    blocks: Arc<[AtomicUsize]>,
    thread: Thread,
}

impl Toucher {
    /// Starts on `blocks`, which nobody else may use, and on any of `cores`.
    pub fn start(blocks: &[usize], cores: CpuSet) -> io::Result<Self> {
        let blocks: Arc<[_]> = blocks.iter().map(|block| AtomicUsize::new(block | FRESH)).collect();
        let own = blocks.clone();
        let thread = thread::Builder::new().name("touch".into()).spawn(move || run(&own, &cores))?;
        Ok(Self { blocks, thread: thread.thread().clone() })
    }

    pub fn ready(&self) -> usize {
        self.blocks.iter().filter(|block| block.load(Acquire) & FRESH == 0).count()
    }

    /// Gives a touched block for a fresh one, if it has any.
    pub fn trade(&self, fresh: usize) -> Option<usize> {
        let place = self.blocks.iter().find(|block| block.load(Acquire) & FRESH == 0)?;
        let touched = place.swap(fresh | FRESH, Release);
        self.thread.unpark();
        Some(touched)
    }
}

fn run(blocks: &[AtomicUsize], cores: &CpuSet) {
    // It starts on its parent's one core, which is the core that it is meant to relieve. These are only hints.
    let _ = sched_setaffinity(None, cores);
    let _ = rustix::process::setpriority_process(None, crate::knob(4) as i32);
    let _ = priority::set(Priority::Prompt(Duration::from_micros(crate::knob(9))));
    let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).collect();
    let mut turn = rustix::thread::gettid().as_raw_pid() as u64;
    let mut worked = Instant::now();
    loop {
        if let Some(place) = blocks.iter().find(|block| block.load(Acquire) & FRESH != 0) {
            let block = place.load(Acquire) ^ FRESH;
            if crate::knob(3) > 0 {
                turn = turn.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                let mut one = CpuSet::new();
                one.set(all[(turn >> 33) as usize % all.len()]);
                let _ = sched_setaffinity(None, &one);
                if crate::knob(3) == 1 {
                    let _ = sched_setaffinity(None, cores);
                }
            }
            // Asking the kernel to populate it would lock the whole address space against every lane's allocator.
            let mut began = Instant::now();
            for frame in (block..block + BLOCK_BYTES).step_by(FRAME_BYTES) {
                // SAFETY: the block is mapped, and nobody else uses it while it is marked as fresh.
                unsafe { ptr::with_exposed_provenance_mut::<u8>(frame).write_volatile(0) };
                if crate::knob(6) > 0 && began.elapsed() > Duration::from_micros(crate::knob(6)) {
                    thread::yield_now();
                    began = Instant::now();
                }
            }
            place.store(block, Release);
            worked = Instant::now();
        } else if let Some(left) = IDLE.checked_sub(worked.elapsed()) {
            thread::park_timeout(left);
        } else {
            break;
        }
    }
    Pool::lock().touchers.retain(|toucher| toucher.thread.id() != thread::current().id());
    blocks.iter().for_each(|block| release(block.load(Acquire) & !FRESH));
}
