//! The file layer.

use fatewire_wire::{PAGE_SIZE, Page};
use rustix::fs::{Advice, FallocateFlags, OFlags, fadvise, fallocate};
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use zerocopy::{Immutable, IntoBytes};

/// A run of neighbouring blocks is written when it reaches this length, if nothing ends it sooner.
const RUN_BLOCKS_MAX: usize = 256;

/// A run this long bypasses the page cache, which costs more than the disk does. Shorter ones go through it, so that
/// the next sync sends them to the disk all at once.
const DIRECT_BLOCKS_MIN: usize = 32;

/// A scan drops what it has read from the page cache after every so many blocks. It then fills the same memory again,
/// which is cheaper than fresh memory, and pushes out nothing else.
const SCAN_BLOCKS: u32 = 4096;

/// How far a scan may skip ahead, as it does over index leaves.
const SCAN_GAP_MAX: u32 = 256;

/// A sparse array of blocks. A power cut may drop, reorder and tear whatever was done since the last sync.
pub trait Medium: Send + Sync + 'static {
    /// How many whole blocks there are.
    fn blocks(&self) -> io::Result<u64>;

    /// Reads a block. What was never written, or lies past the end, is zeros.
    fn read(&self, block: u32, into: &mut Page) -> io::Result<()>;

    /// Writes a block.
    fn write(&self, block: u32, image: &Page) -> io::Result<()>;

    /// Hands what was written to the kernel, so that it outlives the process.
    fn submit(&self) -> io::Result<()>;

    /// Turns blocks into zeros that take no room.
    fn punch(&self, blocks: Range<u32>) -> io::Result<()>;

    /// Makes everything durable. After a failure, reads may show writes that no later sync will save.
    fn sync(&self) -> io::Result<()>;

    /// Forgets what is cached and not waiting to be written, so that reads show what the device holds.
    fn uncache(&self) -> io::Result<()>;
}

/// A real file, which one process uses at a time. It gathers writes to neighbouring blocks into one.
#[derive(Debug)]
pub struct FileMedium {
    cached: File,
    direct: File,
    run: Mutex<Run>,
    /// The blocks that have lately been read in order.
    scan: Mutex<Range<u32>>,
}

/// Writes that the kernel has not seen yet.
#[derive(Debug, Default)]
struct Run {
    first: u32,
    images: Vec<Aligned>,
}

#[derive(Debug, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Aligned(Page);

impl Run {
    fn index(&self, block: u32) -> Option<usize> {
        block.checked_sub(self.first).map(|index| index as usize)
    }
}

impl FileMedium {
    /// Opens the file, creating it if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        let cached = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        // A process that has been killed keeps the lock until its last write or sync has ended.
        if cached.try_lock().is_err() {
            tracing::warn!(?path, "waiting for another process to let go of the file");
            cached.lock()?;
        }
        let direct = File::options().write(true).custom_flags(OFlags::DIRECT.bits().cast_signed()).open(path)?;
        Ok(Self { cached, direct, run: Mutex::default(), scan: Mutex::default() })
    }

    fn run(&self) -> MutexGuard<'_, Run> {
        self.run.lock().expect("a panic ends the process")
    }

    /// Notes that a block is about to be read, and drops what a long scan has left behind it.
    fn follow_scan(&self, block: u32) -> io::Result<()> {
        let mut scan = self.scan.lock().expect("a panic ends the process");
        let start = if block.wrapping_sub(scan.end) <= SCAN_GAP_MAX { scan.start.min(block) } else { block };
        let long = block - start >= SCAN_BLOCKS;
        *scan = if long { block } else { start }..block;
        drop(scan);
        if long {
            fadvise(&self.cached, bytes(start), NonZeroU64::new(bytes(block - start)), Advice::DontNeed)?;
        }
        Ok(())
    }

    fn end_run(&self, run: &mut Run) -> io::Result<()> {
        let file = if run.images.len() >= DIRECT_BLOCKS_MIN { &self.direct } else { &self.cached };
        file.write_all_at(run.images.as_bytes(), bytes(run.first))?;
        run.images.clear();
        Ok(())
    }
}

fn bytes(blocks: u32) -> u64 {
    u64::from(blocks) * PAGE_SIZE as u64
}

impl Medium for FileMedium {
    fn blocks(&self) -> io::Result<u64> {
        self.submit()?;
        Ok(self.cached.metadata()?.len() / PAGE_SIZE as u64)
    }

    fn read(&self, block: u32, into: &mut Page) -> io::Result<()> {
        let run = self.run();
        if let Some(image) = run.index(block).and_then(|index| run.images.get(index)) {
            *into = image.0;
            return Ok(());
        }
        drop(run);
        self.follow_scan(block)?;
        match self.cached.read_exact_at(into, bytes(block)) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                into.fill(0);
                Ok(())
            }
            other => other,
        }
    }

    fn write(&self, block: u32, image: &Page) -> io::Result<()> {
        let mut run = self.run();
        if run.index(block) != Some(run.images.len()) || run.images.len() == RUN_BLOCKS_MAX {
            self.end_run(&mut run)?;
            run.first = block;
        }
        run.images.push(Aligned(*image));
        Ok(())
    }

    fn submit(&self) -> io::Result<()> {
        self.end_run(&mut self.run())
    }

    fn punch(&self, blocks: Range<u32>) -> io::Result<()> {
        self.submit()?;
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(&self.cached, mode, bytes(blocks.start), bytes(blocks.end - blocks.start))?)
    }

    fn sync(&self) -> io::Result<()> {
        self.submit()?;
        self.cached.sync_data()
    }

    fn uncache(&self) -> io::Result<()> {
        Ok(fadvise(&self.cached, 0, None, Advice::DontNeed)?)
    }
}
