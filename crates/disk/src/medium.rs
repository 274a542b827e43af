//! The file layer.

use fatewire_wire::{PAGE_SIZE, Page};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

/// A sparse array of blocks. A power cut may drop, reorder and tear whatever was done since the last sync.
pub trait Medium: Send + Sync + 'static {
    /// How many whole blocks there are.
    fn blocks(&self) -> io::Result<u64>;

    /// Reads a block. What was never written, or lies past the end, is zeros.
    fn read(&self, block: u32, into: &mut Page) -> io::Result<()>;

    /// Writes a block.
    fn write(&self, block: u32, image: &Page) -> io::Result<()>;

    /// Turns blocks into zeros that take no room.
    fn punch(&self, blocks: Range<u32>) -> io::Result<()>;

    /// Makes everything durable. After a failure, reads may show writes that no later sync will save.
    fn sync(&self) -> io::Result<()>;

    /// Forgets what is cached and not waiting to be written, so that reads show what the device holds.
    fn uncache(&self) -> io::Result<()>;
}

/// A real file, which one process uses at a time.
#[derive(Debug)]
pub struct FileMedium(File);

impl FileMedium {
    /// Opens the file, creating it if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        file.try_lock().map_err(|error| io::Error::other(format!("another blade is using it ({error})")))?;
        Ok(Self(file))
    }
}

fn bytes(blocks: u32) -> u64 {
    u64::from(blocks) * PAGE_SIZE as u64
}

impl Medium for FileMedium {
    fn blocks(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len() / PAGE_SIZE as u64)
    }

    fn read(&self, block: u32, into: &mut Page) -> io::Result<()> {
        match self.0.read_exact_at(into, bytes(block)) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                into.fill(0);
                Ok(())
            }
            other => other,
        }
    }

    fn write(&self, block: u32, image: &Page) -> io::Result<()> {
        self.0.write_all_at(image, bytes(block))
    }

    fn punch(&self, blocks: Range<u32>) -> io::Result<()> {
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(&self.0, mode, bytes(blocks.start), bytes(blocks.end - blocks.start))?)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn uncache(&self) -> io::Result<()> {
        Ok(fadvise(&self.0, 0, None, Advice::DontNeed)?)
    }
}
