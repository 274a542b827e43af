//! A thread that faults in blocks before they are needed, because first touching memory is slow in a virtual machine.
//!
//! The thread yields to threads that serve requests, so it may be descheduled for a long time. It must therefore hold
//! no lock while it works: blocks are exchanged through atomic words, and it takes the pool's lock only to exit.

use super::{BLOCK_BYTES, FRAME_BYTES, Pool, file, release};
use crate::priority::{self, Priority};
use rustix::thread::{CpuSet, sched_setaffinity};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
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

pub static COPYING: Spell = Spell(std::sync::atomic::AtomicU64::new(0));
static COLD: Spell = Spell(std::sync::atomic::AtomicU64::new(0));

pub struct Spell(std::sync::atomic::AtomicU64);

fn read(clock: rustix::time::ClockId) -> Duration {
    rustix::time::clock_gettime(clock).try_into().unwrap_or_default()
}

impl Spell {
    pub fn extend(&self, by: Duration) {
        self.0.store((read(rustix::time::ClockId::Monotonic) + by).as_millis().try_into().unwrap_or(u64::MAX), Release);
    }

    fn lasts(&self) -> bool {
        read(rustix::time::ClockId::Monotonic) < Duration::from_millis(self.0.load(Acquire))
    }
}

pub struct Prefaulter {
    roams: Arc<AtomicBool>,
    blocks: Arc<[AtomicUsize]>,
    thread: Thread,
}

impl Prefaulter {
    /// Starts a thread that prefaults `blocks`, which nothing else may use. It may run on any of `cores`.
    pub fn start(blocks: &[usize], cores: CpuSet) -> io::Result<Self> {
        let blocks: Arc<[_]> = blocks.iter().map(|block| AtomicUsize::new(block | FRESH)).collect();
        let roams = Arc::<AtomicBool>::default();
        let own = (blocks.clone(), roams.clone());
        let thread = thread::Builder::new().name("touch".into()).spawn(move || run(&own.0, &own.1, &cores))?;
        Ok(Self { roams, blocks, thread: thread.thread().clone() })
    }

    /// Has the thread take another core for each block from now on.
    pub fn roam(&self) {
        self.roams.store(true, Release);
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

fn run(blocks: &[AtomicUsize], roams: &AtomicBool, cores: &CpuSet) {
    // The thread inherits its parent's single core, which is the core that it is meant to relieve, so widen its
    // affinity. This and the priority are only hints.
    let _ = sched_setaffinity(None, cores);
    let _ = priority::set(Priority::Prompt(Duration::from_micros(100)));
    let mut worked = Instant::now();
    loop {
        if let Some(place) = blocks.iter().find(|block| block.load(Acquire) & FRESH != 0) {
            let block = place.load(Acquire) ^ FRESH;
            let is_cold = COPYING.lasts() && COLD.lasts();
            if is_cold && knob!("MODE", 0) == 1 || COPYING.lasts() && knob!("MODE", 0) == 3 {
                thread::sleep(Duration::from_millis(50));
                continue;
            }
            if roams.load(Acquire) {
                move_to_random_core(cores);
            }
            if is_cold && knob!("MODE", 0) == 2 || COPYING.lasts() && knob!("MODE", 0) == 4 {
                let mut yielder = crate::cooperative::Yielder::begin();
                for frame in block..block + super::BLOCK_FRAMES {
                    // SAFETY: as in `touch`.
                    unsafe { ptr::with_exposed_provenance_mut::<u8>(file::address(frame)).write_volatile(0) };
                    yielder.yield_if_due();
                }
            } else {
                let began = read(rustix::time::ClockId::ThreadCPUTime);
                touch(block);
                if read(rustix::time::ClockId::ThreadCPUTime) - began > Duration::from_micros(1500) {
                    COLD.extend(Duration::from_secs(2));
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
    Pool::lock().prefaulters.retain(|prefaulter| prefaulter.thread.id() != thread::current().id());
    for block in blocks {
        release(block.load(Acquire) & !FRESH);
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
