//! Another process's pool, as a borrower maps it. No number in that memory can make an access fault.

use super::file::{self, OWNER, PoolName, SEGMENT_BLOCKS, SEGMENT_FRAMES, SEGMENTS};
use super::loan::{LoanName, Words};
use super::table::{self, Place, Stored};
use super::{BLOCK_BYTES, FRAME_BYTES, bundle};
use crate::cooperative::Yielder;
use crate::shared::copy_shared;
use rustix::fs::{self, FallocateFlags, Mode, OFlags, SealFlags};
use rustix::mm::{self, Advice};
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, ptr, thread};

const SEGMENT_BYTES: usize = SEGMENT_FRAMES * FRAME_BYTES;

/// The pools of living processes that this one has mapped.
static POOLS: Mutex<Vec<(PoolName, Arc<PeerPool>)>> = Mutex::new(Vec::new());

fn pools() -> MutexGuard<'static, Vec<(PoolName, Arc<PeerPool>)>> {
    POOLS.lock().expect("nothing panics under the lock")
}

struct PeerPool {
    file: OwnedFd,
    /// The file has at least this many frames.
    frames: AtomicU64,
    /// The address of each segment, or zero until it is first used.
    segments: Box<[AtomicUsize]>,
}

impl PeerPool {
    fn find(name: PoolName) -> io::Result<Arc<Self>> {
        let mut pools = pools();
        if let Some((_, pool)) = pools.iter().find(|it| it.0 == name) {
            return Ok(pool.clone());
        }
        // Opening some other file could have effects, so the name is checked first.
        let path = format!("/proc/{}/fd/{}", name.process, name.descriptor);
        let found = fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let path = format!("/proc/thread-self/fd/{}", found.as_raw_fd());
        if *std::fs::read_link(&path)? != *format!("/memfd:{} (deleted)", file::file_name(name.nonce)) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let file = fs::open(path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
        if !fs::fcntl_get_seals(&file)?.contains(SealFlags::SHRINK) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let pool = Arc::new(Self { file, frames: 0.into(), segments: (0..SEGMENTS).map(|_| 0.into()).collect() });
        let watched = pool.clone();
        thread::Builder::new().name("reaper".into()).spawn(move || watched.reap(name))?;
        pools.push((name, pool.clone()));
        Ok(pool)
    }

    /// Waits for the end of the pool's process, and then frees its memory. A paused borrower would otherwise keep all of that.
    fn reap(self: Arc<Self>, name: PoolName) {
        // The thread inherits its parent's single core.
        let _ = sched_getaffinity(Some(rustix::process::getpid())).map(|cores| sched_setaffinity(None, &cores));
        let has_ended = file::lock(&self.file, libc::F_OFD_SETLKW, libc::F_RDLCK, OWNER).is_ok();
        pools().retain(|it| it.0 != name);
        if let (true, Some(flag), Ok(stat)) = (has_ended, self.end_flag(), fs::fstat(&self.file)) {
            flag.store(1, SeqCst);
            let (mut yielder, punch) = (Yielder::begin(), FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE);
            for block in (0..stat.st_size.cast_unsigned()).step_by(BLOCK_BYTES).skip(1) {
                // If this is refused, the memory goes with the last mapping.
                let _ = fs::fallocate(&self.file, punch, block, BLOCK_BYTES as u64);
                yielder.yield_if_due();
            }
        }
        // Unmapping takes too long for a thread that serves requests.
        while Arc::strong_count(&self) > 1 {
            thread::sleep(Duration::from_millis(100));
        }
    }

    /// The word that a borrower sets before it frees the memory, so that no other takes the zeros for data.
    #[inline]
    fn end_flag(&self) -> Option<&AtomicU64> {
        self.atomics::<Words>(0).map(|words| &words[0])
    }

    /// A frame as `T`, which must be an array of atomics that fills it.
    #[inline]
    fn atomics<T>(&self, number: u32) -> Option<&T> {
        // SAFETY: the frame is aligned, lies within a file that cannot shrink, and is mapped for as long as `self` lives.
        self.address(number).map(|address| unsafe { &*address.cast() })
    }

    #[inline]
    fn address(&self, number: u32) -> Option<*mut u8> {
        let start = match self.segments.get(number as usize / SEGMENT_FRAMES)?.load(Acquire) {
            start @ 1.. if u64::from(number) < self.frames.load(Relaxed) => start,
            _ => self.reach(number)?,
        };
        Some(ptr::with_exposed_provenance_mut(start + number as usize % SEGMENT_FRAMES * FRAME_BYTES))
    }

    /// Returns the address of a frame's segment, if the file has that frame by now.
    #[cold]
    fn reach(&self, number: u32) -> Option<usize> {
        let frames = fs::fstat(&self.file).ok()?.st_size.cast_unsigned() / FRAME_BYTES as u64;
        self.frames.fetch_max(frames, Relaxed);
        let (segment, _one_at_a_time) = (number as usize / SEGMENT_FRAMES, pools());
        let place = Some(&self.segments[segment]).filter(|_| u64::from(number) < frames)?;
        if place.load(SeqCst) == 0 {
            let start = file::map(&self.file, segment * SEGMENT_BLOCKS, SEGMENT_BLOCKS).ok()?;
            // SAFETY: the advice changes no contents.
            let _ =
                unsafe { mm::madvise(ptr::with_exposed_provenance_mut(start), SEGMENT_BYTES, Advice::LinuxDontDump) };
            place.store(start, SeqCst);
        }
        Some(place.load(SeqCst))
    }
}

impl Drop for PeerPool {
    fn drop(&mut self) {
        for start in self.segments.iter().map(|it| it.load(Relaxed)).filter(|start| *start != 0) {
            // SAFETY: this is the whole of one of our own mappings, and no borrow of it is left.
            let _ = unsafe { mm::munmap(ptr::with_exposed_provenance_mut(start), SEGMENT_BYTES) };
        }
    }
}

/// The borrower's end of a [`Loan`](super::Loan). Its methods return `None` for a frame that the pool lacks, or that cannot be mapped.
pub struct Borrowed {
    pool: Arc<PeerPool>,
    key: u64,
}

impl Borrowed {
    /// Takes up a loan, unless it has ended. The lender must be a process of this user, in this namespace of process ids.
    pub fn new(name: LoanName) -> io::Result<Self> {
        let borrowed = Self { pool: PeerPool::find(name.pool)?, key: name.key };
        file::lock(&borrowed.pool.file, libc::F_OFD_SETLK, libc::F_RDLCK, name.key)?;
        let lasts = borrowed.words(name.header).is_some_and(|words| words[0].load(SeqCst) == name.key);
        if lasts { Ok(borrowed) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    /// Whether the lender has died, and its memory may have turned to zeros.
    #[inline]
    pub fn is_gone(&self) -> bool {
        self.pool.end_flag().is_none_or(|flag| flag.load(SeqCst) != 0)
    }

    /// A value that changes whenever the lender is stopped.
    #[inline]
    pub fn stops(&self) -> u64 {
        self.words(0).map_or(0, |words| words[file::STOPS].load(Relaxed))
    }

    /// A frame's contents.
    #[inline]
    pub fn words(&self, frame: u32) -> Option<&Words> {
        self.pool.atomics(frame)
    }

    /// The number of moves in the [`PageTable`](super::PageTable) with this root.
    #[inline]
    pub fn moves(&self, root: u32) -> Option<u64> {
        self.words(root).map(|words| words[table::MOVES].load(SeqCst))
    }

    /// Copies a page out of that table: to `image` if it is whole, and to `packed` if it is packed. If there is a move meanwhile, the
    /// result may be anything.
    #[inline]
    pub fn get<'a>(
        &self,
        root: u32,
        page: u32,
        image: &mut [u8; FRAME_BYTES],
        packed: &'a mut [u8; FRAME_BYTES],
    ) -> Option<Stored<'a, ()>> {
        Some(match table::walk(root, page, |node| self.pool.atomics(node))? {
            Place::Hole => Stored::Hole,
            Place::Zeros => Stored::Zeros,
            Place::Frame(frame) => Stored::Whole(self.read(frame.get(), image)?),
            Place::Bundle(first) => {
                let mut length = 0;
                for (frame, bytes) in bundle::locate(self.pool.atomics(first.get())?, page) {
                    let (from, to) = (self.pool.address(frame)?, &mut packed[length..][..bytes.len()]);
                    // SAFETY: as in `read`, and the bytes lie within the frame.
                    unsafe { copy_shared(from.add(bytes.start), to.as_mut_ptr(), to.len()) };
                    length += bytes.len();
                }
                Stored::Packed(&packed[..length])
            }
        })
    }

    /// Copies a frame out. If the lender is writing it, the result is a mixture.
    #[inline]
    pub fn read(&self, frame: u32, image: &mut [u8; FRAME_BYTES]) -> Option<()> {
        // SAFETY: the frame is mapped, and no slice of this process points into it.
        self.pool.address(frame).map(|from| unsafe { copy_shared(from, image.as_mut_ptr(), FRAME_BYTES) })
    }

    /// Fills a frame that has been lent.
    #[inline]
    pub fn write(&self, frame: u32, image: &[u8; FRAME_BYTES]) -> Option<()> {
        // SAFETY: as in `read`.
        self.pool.address(frame).map(|to| unsafe { copy_shared(image.as_ptr(), to, FRAME_BYTES) })
    }
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        // If this fails, the lender keeps the frames unused until this process ends.
        let _ = file::lock(&self.pool.file, libc::F_OFD_SETLK, libc::F_UNLCK, self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frames::Loan;
    use rand::prelude::*;

    #[test]
    fn a_table_whose_frames_have_been_reused_can_be_read_safely() {
        let (mut loan, mut random) = (Loan::new(2).unwrap(), StdRng::seed_from_u64(0));
        let (borrowed, frame) = (Borrowed::new(loan.name).unwrap(), &loan.frames[1]);
        let mut outcomes = std::collections::BTreeSet::new();
        for _ in 0..100 {
            // Most words lead back to this frame, under any mark. The others name frames that no pool has.
            let mut word = || {
                u64::from(if random.random_bool(0.8) {
                    frame.number() | random.random::<u32>() << 30
                } else {
                    u32::MAX
                })
            };
            frame.words().iter().for_each(|place| place.store(word() << 32 | word(), Relaxed));
            outcomes
                .extend((0..1024).map(|page| borrowed.get(frame.number(), page, &mut [0; _], &mut [0; _]).is_some()));
        }
        assert_eq!(outcomes.len(), 2);
        loan.end(std::iter::empty());
    }
}
