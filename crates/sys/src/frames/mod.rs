//! Page frames carved from huge pages.
//!
//! A memory blade holds millions of pages for owners that come and go. Taking them from one pool of huge pages
//! makes a first write cheap, wastes little, and lets the kernel tear a killed blade down quickly.

mod toucher;

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use rustix::thread::sched_getaffinity;
use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroUsize;
use std::ops::{Deref, DerefMut};
use std::ptr;
use std::sync::{Mutex, MutexGuard};
use toucher::Toucher;

const FRAME_BYTES: usize = 4096;
const BLOCK_BYTES: usize = 2 << 20;
const BLOCK_FRAMES: usize = BLOCK_BYTES / FRAME_BYTES;
/// Blocks reserved with one system call, which may have to wait for a first touch.
const BLOCKS_PER_RESERVATION: usize = 512;

/// One more toucher starts whenever they have fallen behind, up to one for this many cores, and this many in all.
const CORES_PER_TOUCHER: u32 = 4;
const TOUCHERS_MAX: u32 = 4;
/// Blocks that must be ready for the pool to count as stocked. One toucher can keep this many.
const STOCK: usize = 2;

/// Address space is never unmapped, so an address from the pool stays valid for the life of the process.
struct Pool {
    /// The free frames of each block that is partly in use, by the block's address.
    partial: BTreeMap<usize, Vec<usize>>,
    /// Blocks with no frame in use and no memory behind them.
    unused: [Vec<usize>; 2],
    small: Vec<std::ops::Range<usize>>,
    small_until: Option<std::time::Instant>,
    touchers: Vec<Toucher>,
    blocks_in_use: usize,
}

static POOL: Mutex<Pool> =
    Mutex::new(Pool { partial: BTreeMap::new(), unused: [Vec::new(), Vec::new()], small: Vec::new(), small_until: None, touchers: Vec::new(), blocks_in_use: 0 });

/// Whether some blocks' worth of frames can be had without a page fault. If not, more are being touched.
pub fn stock_up() -> bool {
    let mut pool = Pool::lock();
    pool.small_until = Some(std::time::Instant::now() + std::time::Duration::from_secs(1)).filter(|_| crate::knob(6) > 0);
    let stocked = pool.touchers.iter().map(Toucher::ready).sum::<usize>() >= crate::knob(8) as usize;
    if !stocked {
        pool.add_toucher();
    }
    stocked
}

/// Frees the memory of a block that the caller has taken out of the pool, and puts it back as unused.
fn release(block: usize) {
    // SAFETY: no frame of the block is in use, and none can be until it is back in the pool.
    // Failure leaves the memory resident, and still fit for use.
    let _ = unsafe { madvise(ptr::with_exposed_provenance_mut(block), BLOCK_BYTES, Advice::LinuxDontNeed) };
    Pool::lock().put_back(block);
}

impl Pool {
    fn lock() -> MutexGuard<'static, Self> {
        POOL.lock().expect("nothing panics under the lock")
    }

    fn put_back(&mut self, block: usize) {
        let small = self.small.iter().any(|range| range.contains(&block));
        self.unused[usize::from(small)].push(block);
    }

    fn wants_small(&self) -> bool {
        self.small_until.is_some_and(|until| std::time::Instant::now() < until)
    }

    fn reserve(&mut self, small: bool) -> io::Result<()> {
        let bytes = (BLOCKS_PER_RESERVATION + 1) * BLOCK_BYTES;
        let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel picks the address, so no existing memory is affected.
        let start = unsafe { mmap_anonymous(ptr::null_mut(), bytes, protection, flags) }?;
        // SAFETY: the advice changes no contents. A kernel without huge pages refuses it, which costs only speed.
        let _ = unsafe { madvise(start, bytes, if small { Advice::LinuxNoHugepage } else { Advice::LinuxHugepage }) };
        let first = start.expose_provenance().next_multiple_of(BLOCK_BYTES);
        self.small.extend(small.then_some(first..first + BLOCKS_PER_RESERVATION * BLOCK_BYTES));
        self.unused[usize::from(small)].extend((0..BLOCKS_PER_RESERVATION).rev().map(|index| first + index * BLOCK_BYTES));
        Ok(())
    }

    fn unused_block(&mut self) -> io::Result<usize> {
        let small = self.wants_small();
        if self.unused[usize::from(small)].is_empty() {
            self.reserve(small)?;
        }
        Ok(self.unused[usize::from(small)].pop().expect("just reserved"))
    }

    /// If that fails, takers touch their own blocks, and meet any lack of address space themselves.
    fn add_toucher(&mut self) {
        let Ok(cores) = sched_getaffinity(Some(rustix::process::getpid())) else { return };
        if self.touchers.len() >= (cores.count() / CORES_PER_TOUCHER).clamp(1, crate::knob(5) as u32) as usize {
            return;
        }
        let blocks: Vec<_> = (0..toucher::BLOCKS).map_while(|_| self.unused_block().ok()).collect();
        match Toucher::start(&blocks, cores) {
            Ok(toucher) => self.touchers.push(toucher),
            Err(_) => blocks.into_iter().for_each(|block| self.put_back(block)),
        }
    }

    fn take(&mut self) -> io::Result<usize> {
        loop {
            if let Some(mut block) = self.partial.first_entry() {
                let frame = block.get_mut().pop().expect("a partial block has a free frame");
                if block.get().is_empty() {
                    block.remove();
                }
                return Ok(frame);
            }
            let fresh = self.unused_block()?;
            let block = self.touchers.iter().find_map(|toucher| toucher.trade(fresh)).unwrap_or(fresh);
            self.partial.insert(block, (0..BLOCK_FRAMES).rev().map(|index| block + index * FRAME_BYTES).collect());
            self.blocks_in_use += 1;
            if self.blocks_in_use > 1 && self.touchers.iter().all(|toucher| toucher.ready() == 0) {
                self.add_toucher();
            }
        }
    }

    /// Returns the frame's block if it is now wholly free and another block can serve the next frame.
    fn give(&mut self, frame: usize) -> Option<usize> {
        let block = frame - frame % BLOCK_BYTES;
        let free = self.partial.entry(block).or_default();
        free.push(frame);
        (free.len() == BLOCK_FRAMES && self.partial.len() > 1).then(|| {
            self.partial.remove(&block);
            self.blocks_in_use -= 1;
            block
        })
    }
}

/// One page of memory, owned like a `Box`.
#[derive(Debug)]
pub struct Frame(NonZeroUsize);

impl Frame {
    /// A frame that holds `image`, so that no one ever sees what its last owner left in it.
    pub fn new(image: &[u8; FRAME_BYTES]) -> io::Result<Self> {
        let address = Pool::lock().take()?;
        let mut frame = Self(NonZeroUsize::new(address).expect("the kernel does not map address zero"));
        frame.copy_from_slice(image);
        Ok(frame)
    }
}

impl Deref for Frame {
    type Target = [u8; FRAME_BYTES];

    fn deref(&self) -> &Self::Target {
        // SAFETY: the address is mapped and initialised by the kernel, and this frame alone owns it.
        unsafe { &*ptr::with_exposed_provenance(self.0.get()) }
    }
}

impl DerefMut for Frame {
    fn deref_mut(&mut self) -> &mut Self::Target {
        // SAFETY: as in `deref`, and `&mut self` excludes other borrows.
        unsafe { &mut *ptr::with_exposed_provenance_mut(self.0.get()) }
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        let emptied = Pool::lock().give(self.0.get());
        emptied.into_iter().for_each(release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_keep_their_contents_while_neighbours_come_and_go() {
        let image = |index: usize| [index.to_le_bytes()[0]; FRAME_BYTES];
        let fill = |range: std::ops::Range<usize>| range.map(|index| (index, Frame::new(&image(index)).unwrap()));
        let mut frames: Vec<_> = fill(0..4 * BLOCK_FRAMES).collect();
        frames.retain(|(index, _)| *index < BLOCK_FRAMES && index % 3 == 0);
        frames.extend(fill(7..3 * BLOCK_FRAMES));
        assert!(frames.iter().all(|(index, frame)| **frame == image(*index)));
    }
}
