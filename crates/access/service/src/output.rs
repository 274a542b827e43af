//! Copies an attempt's output to its log, which is the reaper's stdout.
//!
//! The program writes to a pipe. If it had the log itself, opening `/dev/stderr` would truncate that.

use fatewire_wire::service::LOG_BYTES_KEPT;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, fstatvfs, seek};
use rustix::io::{ioctl_fionread, retry_on_intr};
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex, PoisonError};

/// The controller's log shares the disk. So while less than this is free, or less than a quarter of a small disk, a log takes
/// no more room than it has, or than this much.
const RESERVE_BYTES: u64 = 256 << 20;
const BYTES_ALWAYS_KEPT: u64 = 16 << 10;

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
        let allowance = allowance(&log);
        let _ = (&self.pipe).read(&mut held).and_then(|bytes| log.write_all(&held[..bytes]));
        let _ = allowance.and_then(|bytes| trim(&log, bytes));
    }
}

/// How many bytes a log may keep.
fn allowance(log: &File) -> io::Result<u64> {
    let (disk, file) = (fstatvfs(log)?, log.metadata()?);
    if disk.f_bavail * disk.f_frsize >= RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 4) {
        return Ok(LOG_BYTES_KEPT);
    }
    let present = file.len() - seek(log, SeekFrom::Data(0)).unwrap_or(file.len());
    // Trimming leaves up to a block more, which must not add up.
    Ok((present - present % file.blksize()).clamp(BYTES_ALWAYS_KEPT, LOG_BYTES_KEPT))
}

/// Frees the disk space of all but the last `bytes` of a log. Offsets do not change, so `logs --follow` keeps its position.
fn trim(log: &File, bytes: u64) -> io::Result<()> {
    let file = log.metadata()?;
    let excess = file.len().saturating_sub(bytes);
    // Part of a block would read as zeros.
    match excess - excess % file.blksize() {
        0 => Ok(()),
        bytes => Ok(fallocate(log, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, bytes)?),
    }
}
