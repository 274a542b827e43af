//! Copies an attempt's output to its log, which is the reaper's stdout.
//!
//! The program writes to a pipe. If it had the log itself, opening `/dev/stderr` would truncate that.

use fatewire_wire::service::LOG_BYTES_KEPT;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::{ioctl_fionread, retry_on_intr};
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex, PoisonError};

/// The controller's log shares the disk. So while less than this is free, or less than a quarter of a small disk, a log that
/// grows keeps only its last lines.
const RESERVE_BYTES: u64 = 256 << 20;
const BYTES_KEPT_WHEN_SHORT: u64 = 16 << 10;

/// A pipe whose contents go to the log. Dropping it waits until all that has been written is there.
pub struct Output(Arc<Copier>);

struct Copier {
    pipe: PipeReader,
    /// It stays open, so that the thread is never woken by the end of the pipe.
    writer: PipeWriter,
    log: Mutex<File>,
}

impl Output {
    pub fn start() -> io::Result<Self> {
        let (pipe, writer) = io::pipe()?;
        let log = Mutex::new(io::stdout().as_fd().try_clone_to_owned()?.into());
        let copier = Arc::new(Copier { pipe, writer, log });
        let shared = copier.clone();
        std::thread::Builder::new().name("output".into()).spawn(move || {
            loop {
                let _ = retry_on_intr(|| poll(&mut [PollFd::new(&shared.pipe, PollFlags::IN)], None));
                shared.copy();
            }
        })?;
        Ok(Self(copier))
    }

    pub fn writer(&self) -> io::Result<PipeWriter> {
        self.0.writer.try_clone()
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        self.0.copy();
    }
}

impl Copier {
    /// Copies what the pipe holds. Output for which the disk has no room is dropped, so that the program does not block.
    fn copy(&self) {
        let mut log = self.log.lock().unwrap_or_else(PoisonError::into_inner);
        let mut held = vec![0; ioctl_fionread(&self.pipe).ok().and_then(|it| it.try_into().ok()).unwrap_or(0)];
        let _ = (&self.pipe).read(&mut held).and_then(|bytes| log.write_all(&held[..bytes]));
        let _ = trim(&log);
    }
}

/// Frees the disk space of all but the end of a log. Offsets do not change, so `logs --follow` keeps its position.
fn trim(log: &File) -> io::Result<()> {
    let (disk, file) = (fstatvfs(log)?, log.metadata()?);
    let is_short = disk.f_bavail * disk.f_frsize < RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 4);
    let excess = file.len().saturating_sub(if is_short { BYTES_KEPT_WHEN_SHORT } else { LOG_BYTES_KEPT });
    // Part of a block would read as zeros.
    match excess - excess % file.blksize() {
        0 => Ok(()),
        bytes => Ok(fallocate(log, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, bytes)?),
    }
}
