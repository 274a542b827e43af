//! An allocator of 4 KiB page frames, carved from 2 MiB blocks.
//!
//! A memory blade holds millions of pages for owners that come and go. Taking them from one pool of huge pages makes a
//! first write cheap, wastes little, and lets the kernel tear down a killed blade quickly.
//!
//! Faulting in a huge page cannot be interrupted, and takes milliseconds in a virtual machine. So other threads do that ahead of time,
//! and freed frames are kept for a while.
//!
//! The pool lies in a memory file, so that the switch can read a [`PageTable`] and write the frames of a [`Loan`].

mod bundle;
mod file;
mod loan;
mod peer;
mod prefaulter;
mod table;
mod trim;

pub use bundle::{PACKED_BYTES_MAX, SPAN};
pub use file::PoolName;
pub use loan::{LentFrame, Loan, LoanName, Words, reclaim_loans};
pub use peer::Borrowed;
pub use table::{ColdSpan, Packing, PageTable, Pass, Stored};
pub use trim::Trimmer;

use crate::host_memory;
use file::PoolFile;
use prefaulter::Prefaulter;
use rustix::mm::{Advice, madvise};
use rustix::thread::sched_getaffinity;
use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU32;
use std::ops::{Deref, DerefMut};
use std::ptr;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

const FRAME_BYTES: usize = 4096;
const BLOCK_BYTES: usize = 2 << 20;
const BLOCK_FRAMES: usize = BLOCK_BYTES / FRAME_BYTES;
/// How many blocks of address space are reserved at once. It is large because the `mmap` may have to wait for another
/// thread's huge page fault.
const BLOCKS_PER_RESERVATION: usize = 512;

/// Where mappings are limited, a reservation is at most what is left divided by this, since the heap needs some too.
const MAPPABLE_PER_RESERVATION: u64 = 16;

/// A hole still takes room in the kernel's page tables, so the pool grows only while it has at most this many for each frame in use.
const HOLES_PER_FRAME_MAX: u64 = 4;

/// Another prefaulter starts whenever the existing ones fall behind, up to one for each `CORES_PER_PREFAULTER` cores
/// and `PREFAULTERS_MAX` in all.
const CORES_PER_PREFAULTER: u32 = 4;
const PREFAULTERS_MAX: u32 = 4;

/// For how long one call of [`expect_copy`] holds.
const COPY_LASTS: Duration = Duration::from_millis(100);

/// The process's pool of frames. It never unmaps address space, so its addresses stay valid for the life of the
/// process. It knows a frame by its number, and a block by that of its first frame.
struct Pool {
    file: Option<PoolFile>,
    /// For each block that has some, the places in it of the free frames that have memory behind them, and of those that have lost it.
    partial: BTreeMap<usize, Vec<u16>>,
    holes: BTreeMap<usize, Vec<u16>>,
    /// The blocks that have no frame in use and no memory behind them.
    unused: Vec<usize>,
    prefaulters: Vec<Prefaulter>,
    copying_until: Option<Instant>,
    /// The number of frames in `partial`, its lowest value since the [`Trimmer`] last looked, and the number in `holes`.
    free_frames: usize,
    fewest_free: usize,
    hole_count: usize,
}

static POOL: Mutex<Pool> = Mutex::new(Pool::new());

/// Announces a bulk copy, during which each thread faults in the small pages that it writes.
///
/// That takes microseconds at a time, is paced with the copy, and grows with the number of lanes. Prefaulters would take cores from
/// tenants for milliseconds. See `journal/decisions/rebuilding-with-the-whole-rack.md`.
pub fn expect_copy() {
    Pool::lock().copying_until = Some(Instant::now() + COPY_LASTS);
}

/// The bytes that the pool holds and no frame uses.
pub struct Stock {
    /// Those that have memory behind them. The kernel counts them as taken.
    pub resident: u64,
    /// Those that are only reserved address space.
    pub untouched: u64,
    /// The size of the whole pool.
    pub mapped: u64,
}

impl Stock {
    /// The bytes that frames use, with those of the few blocks that are being prefaulted or freed.
    pub fn used(&self) -> u64 {
        self.mapped.saturating_sub(self.resident + self.untouched + BLOCK_BYTES as u64)
    }
}

/// The memory that the kernel has given the pool, whichever process touched it first.
pub fn taken_bytes() -> u64 {
    let blocks = Pool::lock().file.as_ref().and_then(|pool| rustix::fs::fstat(&pool.file).ok()).map(|it| it.st_blocks);
    blocks.unwrap_or(0).cast_unsigned() * 512
}

/// What the pool can give out without asking the kernel for more.
pub fn stock() -> Stock {
    Pool::lock().stock()
}

/// Frees the memory of some frames of one block, which the caller has taken out of the pool.
fn punch(first: usize, frames: usize) {
    let start = ptr::with_exposed_provenance_mut(file::address(first));
    // SAFETY: none of the frames is in use, and none can be until it is back in the pool.
    // Failure leaves the memory resident, and still fit for use.
    let _ = unsafe { madvise(start, frames * FRAME_BYTES, Advice::LinuxRemove) };
}

/// Frees the memory of a block that the caller has taken out of the pool, and puts it back as unused.
fn release(block: usize) {
    punch(block, BLOCK_FRAMES);
    Pool::lock().unused.push(block);
}

impl Pool {
    const fn new() -> Self {
        Self {
            file: None,
            partial: BTreeMap::new(),
            holes: BTreeMap::new(),
            unused: Vec::new(),
            prefaulters: Vec::new(),
            copying_until: None,
            free_frames: 0,
            fewest_free: 0,
            hole_count: 0,
        }
    }

    fn lock() -> MutexGuard<'static, Self> {
        POOL.lock().expect("nothing panics under the lock")
    }

    fn stock(&self) -> Stock {
        Stock {
            resident: (self.free_frames * FRAME_BYTES) as u64,
            untouched: (self.unused.len() * BLOCK_BYTES + self.hole_count * FRAME_BYTES) as u64,
            mapped: (self.file.as_ref().map_or(0, |file| file.blocks) * BLOCK_BYTES) as u64,
        }
    }

    fn file(&mut self) -> io::Result<&mut PoolFile> {
        let file = self.file.take().map_or_else(PoolFile::create, Ok)?;
        Ok(self.file.insert(file))
    }

    /// Maps more blocks. It fails if holes must be filled first, as all must where mappings are limited.
    fn reserve(&mut self) -> io::Result<()> {
        let mappable = host_memory::mappable(&self.stock());
        let holes_max = if mappable.is_some() { 0 } else { self.stock().used() * HOLES_PER_FRAME_MAX };
        if (self.hole_count * FRAME_BYTES) as u64 > holes_max {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        let share = mappable.and_then(|it| (it.available / MAPPABLE_PER_RESERVATION).try_into().ok());
        let blocks = (share.unwrap_or(usize::MAX) / BLOCK_BYTES).clamp(1, BLOCKS_PER_RESERVATION);
        let first = self.file()?.grow(blocks)?;
        self.unused.extend((0..blocks).rev().map(|index| first + index * BLOCK_FRAMES));
        Ok(())
    }

    fn unused_block(&mut self) -> io::Result<usize> {
        if self.unused.is_empty() {
            self.reserve()?;
        }
        Ok(self.unused.pop().expect("just reserved"))
    }

    /// Starts another prefaulter, if the limit allows. Errors are ignored: callers of `take` then fault in their own
    /// blocks, and see any lack of address space themselves.
    fn add_prefaulter(&mut self) {
        let Ok(cores) = sched_getaffinity(Some(rustix::process::getpid())) else { return };
        if self.prefaulters.len() >= (cores.count() / CORES_PER_PREFAULTER).clamp(1, PREFAULTERS_MAX) as usize {
            return;
        }
        let blocks: Vec<_> = (0..prefaulter::BLOCKS).map_while(|_| self.unused_block().ok()).collect();
        match Prefaulter::start(&blocks, cores) {
            Ok(prefaulter) => self.prefaulters.push(prefaulter),
            Err(_) => self.unused.extend(blocks),
        }
    }

    fn take(&mut self) -> io::Result<usize> {
        loop {
            if let Some(mut block) = self.partial.first_entry() {
                let frame =
                    *block.key() + usize::from(block.get_mut().pop().expect("a partial block has a free frame"));
                if block.get().is_empty() {
                    block.remove();
                }
                self.count_taken(1);
                return Ok(frame);
            }
            // Filling a hole takes a fault in each process, which costs ten times as much as a frame of a new block.
            let (block, free) = match self.new_block() {
                Ok(block) => (block, (0..=u16::MAX).take(BLOCK_FRAMES).rev().collect()),
                Err(error) => {
                    self.holes.pop_first().inspect(|(_, holes)| self.hole_count -= holes.len()).ok_or(error)?
                }
            };
            self.free_frames += free.len();
            self.partial.insert(block, free);
        }
    }

    fn count_taken(&mut self, frames: usize) {
        self.free_frames -= frames;
        self.fewest_free = self.fewest_free.min(self.free_frames);
    }

    fn new_block(&mut self) -> io::Result<usize> {
        let fresh = self.unused_block()?;
        if self.copying_until.is_some_and(|end| Instant::now() < end) {
            return Ok(fresh);
        }
        let block = self.prefaulters.iter().find_map(|prefaulter| prefaulter.trade(fresh)).unwrap_or(fresh);
        if self.stock().used() > BLOCK_BYTES as u64 && !self.prefaulters.iter().any(Prefaulter::is_ready) {
            self.add_prefaulter();
        }
        Ok(block)
    }

    fn give(&mut self, frame: usize) {
        let place = frame % BLOCK_FRAMES;
        self.partial.entry(frame - place).or_default().push(place.try_into().expect("a block is small"));
        self.free_frames += 1;
    }
}

/// One page of memory, owned like a `Box`.
#[derive(Debug)]
pub struct Frame(NonZeroU32);

impl Frame {
    /// A frame that holds `image`, so that no one ever sees what its last owner left in it.
    pub fn new(image: &[u8; FRAME_BYTES]) -> io::Result<Self> {
        let mut frame = Self::take()?;
        frame.copy_from_slice(image);
        Ok(frame)
    }

    fn take() -> io::Result<Self> {
        let number = Pool::lock().take()?.try_into().ok().and_then(NonZeroU32::new);
        Ok(Self(number.expect("the file's frames have such numbers")))
    }

    #[inline]
    fn address(&self) -> usize {
        file::address(self.0.get() as usize)
    }

    fn into_number(self) -> u32 {
        std::mem::ManuallyDrop::new(self).0.get()
    }
}

impl Deref for Frame {
    type Target = [u8; FRAME_BYTES];

    fn deref(&self) -> &Self::Target {
        // SAFETY: the address is mapped and initialised by the kernel, and this frame alone owns it.
        unsafe { &*ptr::with_exposed_provenance(self.address()) }
    }
}

impl DerefMut for Frame {
    fn deref_mut(&mut self) -> &mut Self::Target {
        // SAFETY: as in `deref`, and `&mut self` excludes other borrows.
        unsafe { &mut *ptr::with_exposed_provenance_mut(self.address()) }
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        Pool::lock().give(self.0.get() as usize);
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
        Trimmer::default().trim(true);
        frames.extend(fill(7..3 * BLOCK_FRAMES));
        assert!(frames.iter().all(|(index, frame)| **frame == image(*index)));
    }
}
