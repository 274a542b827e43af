//! The file layer.

use crate::writes::{Writes, bytes};
use fatewire_wire::{PAGE_SIZE, Page};
use rustix::fs::{Advice, FallocateFlags, OFlags, fadvise, fallocate};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

/// A sparse array of blocks. A power cut may drop, reorder and tear whatever was done since the last sync.
pub trait Medium: Send + Sync + 'static {
    /// How many whole blocks there are.
    fn blocks(&self) -> io::Result<u64>;

    /// Reads a block. What was never written, or lies past the end, is zeros.
    fn read(&self, block: u32, into: &mut Page) -> io::Result<()>;

    /// Writes a block. Its failure may be reported only by a later call, up to the next submit.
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

/// A real file, which one process uses at a time.
#[derive(Debug)]
pub struct FileMedium {
    // Dropped first, while the file's lock is still held.
    writes: Mutex<Writes>,
    file: File,
}

impl FileMedium {
    /// Opens the file, creating it if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        // A process that has been killed keeps the lock until its last write or sync has ended.
        if file.try_lock().is_err() {
            tracing::warn!(?path, "waiting for another process to let go of the file");
            file.lock()?;
        }
        let direct = File::options().write(true).custom_flags(OFlags::DIRECT.bits().cast_signed()).open(path)?;
        Ok(Self { file, writes: Mutex::new(Writes::new(direct)?) })
    }

    fn writes(&self) -> MutexGuard<'_, Writes> {
        self.writes.lock().expect("a panic ends the process")
    }
}

impl Medium for FileMedium {
    fn blocks(&self) -> io::Result<u64> {
        self.submit()?;
        Ok(self.file.metadata()?.len() / PAGE_SIZE as u64)
    }

    fn read(&self, block: u32, into: &mut Page) -> io::Result<()> {
        if let Some(image) = self.writes().find(block) {
            *into = *image;
            return Ok(());
        }
        match self.file.read_exact_at(into, bytes(block)) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                into.fill(0);
                Ok(())
            }
            other => other,
        }
    }

    fn write(&self, block: u32, image: &Page) -> io::Result<()> {
        self.writes().push(&self.file, block, image)
    }

    fn submit(&self) -> io::Result<()> {
        self.writes().finish(&self.file)
    }

    fn punch(&self, blocks: Range<u32>) -> io::Result<()> {
        self.submit()?;
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(&self.file, mode, bytes(blocks.start), bytes(blocks.end - blocks.start))?)
    }

    fn sync(&self) -> io::Result<()> {
        self.submit()?;
        self.file.sync_data()
    }

    fn uncache(&self) -> io::Result<()> {
        Ok(fadvise(&self.file, 0, None, Advice::DontNeed)?)
    }
}
