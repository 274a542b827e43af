//! Putting pages into a program's shared memory, and taking them out, through the file that the kernel keeps behind it.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::ptr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::mm::{self, Advice, MapFlags, ProtFlags};
use rustix::pipe::{self, PipeFlags, SpliceFlags};

use crate::lease_keeper;
use crate::raw::check;
use crate::uffd::{FillError, Uffd};

/// A shared memory file, with a lease that makes anyone else who opens it wait.
///
/// This process maps the file and never touches the mapping. It is there because only a userfaultfd adds a page to a
/// file in one step. A `write` that is cut short would let others see zeros.
#[derive(Debug)]
pub struct Shmem {
    file: File,
    uffd: Uffd,
    start: u64,
    bytes: usize,
    wants_lease: AtomicBool,
    /// Whether the keeper has the file, which it gets before the first page is taken.
    is_kept: AtomicBool,
}

/// How [`Shmem::take`] failed.
#[derive(Debug)]
pub enum TakeError {
    /// The file still has every page.
    Refused(io::Error),
    /// Some pages may have been lost.
    Lost(io::Error),
}

impl Shmem {
    /// Takes the lease, and maps the first `bytes` of a file that is open for writing.
    pub fn new(file: File, bytes: usize) -> io::Result<Self> {
        take_lease(&file)?;
        let (uffd, protection) = (Uffd::for_this_process()?, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel picks the address, so nothing is mapped over.
        let mapping = unsafe { mm::mmap(ptr::null_mut(), bytes, protection, MapFlags::SHARED, &file, 0) }?;
        let this = Self { file, uffd, start: mapping as u64, bytes, wants_lease: true.into(), is_kept: false.into() };
        for advice in [Advice::LinuxDontFork, Advice::LinuxDontDump] {
            // SAFETY: the mapping is this value's own, and the advice changes no contents.
            unsafe { mm::madvise(mapping, bytes, advice) }?;
        }
        this.uffd.register_missing(this.start..this.start + bytes as u64)?;
        Ok(this)
    }

    /// Fills holes from `data`. Returns the bytes filled, which may be fewer than given.
    pub fn fill(&self, offset: u64, data: &[u8]) -> Result<usize, FillError> {
        assert!(offset + data.len() as u64 <= self.bytes as u64, "a fill stays within the file");
        self.uffd.fill(self.start + offset, data)
    }

    /// Gives the file pages of zeros for any holes among these bytes, which may lie past this process's mapping.
    pub fn allocate(&self, offset: u64, bytes: u64) -> io::Result<()> {
        Ok(fallocate(&self.file, FallocateFlags::KEEP_SIZE, offset, bytes)?)
    }

    /// Turns these runs of small pages into holes, and leaves their last contents in `data`, one after another.
    ///
    /// A pipe holds on to the pages while the kernel removes them from the file and from every mapping. They are
    /// read only after that, so no store is missed. The caller must know that none is pinned for writing; see [`crate::pins`].
    pub fn take(&self, runs: &[Range<u64>], data: &mut [u8]) -> Result<(), TakeError> {
        if !self.is_kept.load(Relaxed) {
            lease_keeper::keep(&self.file).map_err(TakeError::Refused)?;
            self.is_kept.store(true, Relaxed);
        }
        let mut pages = self.hold(runs, data.len()).map_err(TakeError::Refused)?;
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        for run in runs {
            let punch = || fallocate(&self.file, punch, run.start, run.end - run.start);
            rustix::io::retry_on_intr(punch).map_err(|error| TakeError::Lost(error.into()))?;
            if !self.is_hole(run).map_err(TakeError::Lost)? {
                return Err(TakeError::Lost(io::Error::other("a page has become part of a huge page")));
            }
        }
        pages.read_exact(data).map_err(TakeError::Lost)
    }

    fn is_hole(&self, run: &Range<u64>) -> io::Result<bool> {
        match seek(&self.file, SeekFrom::Data(run.start)) {
            Err(rustix::io::Errno::NXIO) => Ok(true),
            data => Ok(data? >= run.end),
        }
    }

    fn hold(&self, runs: &[Range<u64>], bytes: usize) -> io::Result<File> {
        let (reader, writer) = pipe::pipe_with(PipeFlags::CLOEXEC)?;
        pipe::fcntl_setpipe_size(&writer, bytes)?;
        for &Range { start: mut offset, end } in runs {
            while offset < end {
                let left = usize::try_from(end - offset).map_err(io::Error::other)?;
                if pipe::splice(&self.file, Some(&mut offset), &writer, None, left, SpliceFlags::NONBLOCK)? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
        }
        Ok(reader.into())
    }

    /// The runs of bytes that are not holes.
    pub fn data(&self) -> io::Result<Vec<Range<u64>>> {
        let (mut runs, mut end) = (Vec::new(), 0);
        loop {
            let start = match seek(&self.file, SeekFrom::Data(end)) {
                Err(rustix::io::Errno::NXIO) => return Ok(runs),
                start => start?,
            };
            end = seek(&self.file, SeekFrom::Hole(start))?;
            runs.push(start..end);
        }
    }

    /// Whether someone else has opened the file, or is waiting to, before [`Shmem::end_lease`].
    pub fn is_lease_broken(&self) -> bool {
        self.wants_lease.load(Relaxed) && !is_leased(&self.file)
    }

    /// Opens the file again, for reading only. That ends the lease.
    pub fn open_for_reading(&self) -> io::Result<File> {
        self.end_lease();
        File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd()))
    }

    /// Lets others open the file.
    pub fn end_lease(&self) {
        self.wants_lease.store(false, Relaxed);
        self.dismiss_keeper();
        // It fails only if the lease has ended already.
        let _ = control(&self.file, libc::F_SETLEASE, libc::F_UNLCK);
    }

    fn dismiss_keeper(&self) {
        if self.is_kept.swap(false, Relaxed) {
            lease_keeper::release(&self.file);
        }
    }

    /// Cuts the file to nothing, so that whoever still reaches it gets an error in place of zeros.
    pub fn destroy(&self) -> io::Result<()> {
        self.file.set_len(0)
    }
}

impl AsFd for Shmem {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Drop for Shmem {
    fn drop(&mut self) {
        self.dismiss_keeper();
        // SAFETY: the mapping is this value's own, and nothing refers to it.
        let _ = unsafe { mm::munmap(self.start as *mut _, self.bytes) };
    }
}

/// Makes anyone who opens the file wait. It fails if the file has been opened by name elsewhere, and is still open.
fn take_lease(file: &File) -> io::Result<()> {
    control(file, libc::F_SETLEASE, libc::F_WRLCK)?;
    // Without an owner, the kernel sends no signal when someone waits for the lease.
    control(file, libc::F_SETOWN, 0).map(drop)
}

/// Whether the file has its lease, and nobody waits for that to end.
pub(crate) fn is_leased(file: &File) -> bool {
    control(file, libc::F_GETLEASE, 0).is_ok_and(|lease| lease == libc::F_WRLCK.into())
}

fn control(file: &File, command: i32, argument: i32) -> io::Result<i64> {
    // SAFETY: each command that is used here takes an integer.
    check(unsafe { libc::fcntl(file.as_raw_fd(), command, argument) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pins::find_unpinned;
    use std::os::unix::fs::FileExt;

    #[test]
    fn part_of_a_huge_page_counts_as_pinned_and_taking_it_is_a_loss() {
        const HUGE: usize = 2 << 20;
        let memfd = rustix::fs::memfd_create("huge", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
        let file = File::options().read(true).write(true).open(format!("/proc/self/fd/{}", memfd.as_raw_fd())).unwrap();
        file.write_all_at(&vec![1; HUGE + 4096], 0).unwrap();
        // SAFETY: the second mapping lies within the first, whose address the kernel picks. Nothing refers to either.
        unsafe {
            let room = mm::mmap_anonymous(ptr::null_mut(), 2 * HUGE, ProtFlags::empty(), MapFlags::PRIVATE).unwrap();
            let (start, flags) = ((room as usize).next_multiple_of(HUGE) as *mut _, MapFlags::SHARED | MapFlags::FIXED);
            mm::mmap(start, HUGE, ProtFlags::READ | ProtFlags::WRITE, flags, &file, 0).unwrap();
            // The kernel gives up with `EAGAIN` when it finds a page busy.
            while let Err(error) = check(libc::madvise(start, HUGE, libc::MADV_COLLAPSE)) {
                assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
            }
            mm::munmap(room, 2 * HUGE).unwrap();
        }
        let shmem = Shmem::new(file, HUGE + 4096).unwrap();
        assert_eq!(find_unpinned(shmem.as_fd(), &[0, 1, 511]).unwrap(), [false; 3]);
        let mut data = [0; 4096];
        let mut take = |page: u64| shmem.take(std::slice::from_ref(&(page * 4096..(page + 1) * 4096)), &mut data);
        assert!(matches!(take(1), Err(TakeError::Lost(_))));
        take(512).unwrap();
        assert_eq!(data, [1; 4096]);
    }
}
