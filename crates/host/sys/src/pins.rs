//! Finding out which pages of a shared memory file the kernel is holding on to, as it does during direct I/O.
//!
//! No call reports a page's reference count. But the kernel migrates a page to a new frame only if nothing other than
//! the file and its mappings refers to it, so a page whose frame number changes had no pin at that moment.
//!
//! Part of a huge page counts as pinned too. Punching it out would zero it in place, and leave no hole.

use std::fs::File;
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;
use std::ptr;

use rustix::io::Errno;
use rustix::mm::{self, Advice, MapFlags, ProtFlags};

use crate::raw::check;
use crate::uffd::Uffd;

/// The most pages that one call of [`find_unpinned`] takes.
pub const PAGES_MAX: usize = 256;

const PAGE: u64 = 4096;
/// With the default policy, this flag of `mbind` migrates every mapped page in the range, whoever else maps it.
const MPOL_MF_MOVE_ALL: u64 = 4;
/// The fields of an entry of `/proc/PID/pagemap`.
const IS_PRESENT: u64 = 1 << 63;
const FRAME_NUMBER: u64 = (1 << 55) - 1;
/// The bits of an entry of `/proc/kpageflags` that mark the first and the later parts of a huge page of any size.
const IS_COMPOUND: u64 = 1 << 15 | 1 << 16;

/// Says for each of `pages`, which are ascending page numbers in `file`, whether it was a small page with no pin at some
/// moment during the call.
///
/// It fails with `EPERM` or `EACCES` unless the caller is root with `CAP_SYS_NICE` and `CAP_SYS_ADMIN`, and with
/// `ENOSYS` on a kernel without NUMA support.
pub fn find_unpinned(file: BorrowedFd<'_>, pages: &[u64]) -> io::Result<Vec<bool>> {
    // The arguments may come from another user. Only files in memory have seals.
    rustix::fs::fcntl_get_seals(file)?;
    let (Some(first), Some(last)) = (pages.first(), pages.last()) else { return Ok(Vec::new()) };
    if pages.len() > PAGES_MAX || !pages.is_sorted() || *last >= u64::MAX / PAGE {
        return Err(Errno::INVAL.into());
    }
    let window = Window::map(file, first * PAGE, (last + 1 - first) * PAGE)?;
    // With this registration a hole stays a hole when it is touched, so no memory is allocated on the caller's behalf.
    let uffd = Uffd::for_this_process()?;
    uffd.register_missing(window.start..window.start + window.bytes)?;
    let runs = pages.chunk_by(|a, b| a + 1 == *b).map(|run| (window.start + (run[0] - first) * PAGE, run.len()));
    let runs: Vec<_> = runs.collect();
    for &(address, count) in &runs {
        // A write fault maps only the page that it is for, where a read fault would map its neighbours too.
        // SAFETY: the range lies in `window`, and the advice changes no contents. A page that it fails for counts as pinned.
        let _ = unsafe { mm::madvise(address as *mut _, count * 4096, Advice::LinuxPopulateWrite) };
    }
    let page_map = File::open("/proc/self/pagemap")?;
    let before = frame_numbers(&page_map, &runs)?;
    // SAFETY: the range is `window`, there is no node mask to read, and migration changes no contents.
    check(unsafe {
        libc::syscall(libc::SYS_mbind, window.start, window.bytes, 0_u64, 0_u64, 0_u64, MPOL_MF_MOVE_ALL)
    })?;
    let after = frame_numbers(&page_map, &runs)?;
    let page_flags = File::open("/proc/kpageflags")?;
    let is_free = |(old, new): (Option<u64>, Option<u64>)| match (old, new) {
        (Some(old), Some(new)) if old != new => {
            let mut flags = [0; 8];
            page_flags.read_exact_at(&mut flags, new * 8)?;
            Ok(u64::from_ne_bytes(flags) & IS_COMPOUND == 0)
        }
        _ => Ok(false),
    };
    before.into_iter().zip(after).map(is_free).collect()
}

/// The frame of each page in these runs of this process's addresses, or `None` for one that is not mapped.
fn frame_numbers(page_map: &File, runs: &[(u64, usize)]) -> io::Result<Vec<Option<u64>>> {
    let mut frames = Vec::new();
    for &(address, count) in runs {
        let mut entries = vec![[0; 8]; count];
        page_map.read_exact_at(entries.as_flattened_mut(), address / PAGE * 8)?;
        for entry in entries.into_iter().map(u64::from_ne_bytes) {
            frames.push((entry & IS_PRESENT != 0).then_some(entry & FRAME_NUMBER));
        }
    }
    // The kernel shows frame 0 to a process that may not know the true one.
    if frames.contains(&Some(0)) { Err(Errno::PERM.into()) } else { Ok(frames) }
}

/// A temporary mapping of part of a file, which this process never reads or writes.
struct Window {
    start: u64,
    bytes: u64,
}

impl Window {
    fn map(file: BorrowedFd<'_>, offset: u64, bytes: u64) -> io::Result<Self> {
        let (length, protection) =
            (usize::try_from(bytes).map_err(io::Error::other)?, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel picks the address, so nothing is mapped over.
        let start = unsafe { mm::mmap(ptr::null_mut(), length, protection, MapFlags::SHARED, file, offset) }?;
        let window = Self { start: start as u64, bytes };
        // SAFETY: the mapping is `window`'s own, and the advice changes no contents.
        unsafe { mm::madvise(start, length, Advice::LinuxDontFork) }?;
        Ok(window)
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        // SAFETY: the mapping is this value's own, and nothing refers to it.
        unsafe { libc::syscall(libc::SYS_munmap, self.start, self.bytes) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::pipe::{SpliceFlags, pipe, splice};
    use std::os::fd::AsFd;

    #[test]
    fn a_page_that_a_pipe_refers_to_counts_as_pinned_and_a_hole_stays_a_hole() {
        let file = File::from(rustix::fs::memfd_create("pins", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
        file.write_all_at(&[1; 4 * 4096], 0).unwrap();
        file.set_len(8 * PAGE).unwrap();
        let (reader, writer) = pipe().unwrap();
        splice(&file, Some(&mut 4096), &writer, None, 4096, SpliceFlags::empty()).unwrap();
        assert_eq!(find_unpinned(file.as_fd(), &[0, 1, 3, 6]).unwrap(), [true, false, true, false]);
        assert_eq!(rustix::fs::fstat(&file).unwrap().st_blocks, 4 * 8);
        drop((reader, writer));
        assert_eq!(find_unpinned(file.as_fd(), &[1]).unwrap(), [true]);
        assert!(find_unpinned(file.as_fd(), &[1, 0]).is_err() && find_unpinned(file.as_fd(), &[u64::MAX]).is_err());
    }
}
