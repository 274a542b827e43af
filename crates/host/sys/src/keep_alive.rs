//! Keeps descriptors open for as long as a mapping exists.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

use crate::raw::check;

const REGISTER_FILES_UPDATE: u32 = 6;
const REGISTER_FILES2: u32 = 13;
const SPARSE: u32 = 1;

/// An io_uring that never runs a request and serves only for its table of files.
///
/// A process that maps the ring keeps it, and so every file in the table, alive until its memory is gone.
#[derive(Debug)]
pub struct KeepAliveRing(OwnedFd);

impl KeepAliveRing {
    /// Gives a new ring `places` empty places, which the limit on open files must allow.
    pub fn new(ring: OwnedFd, places: u32) -> io::Result<Self> {
        let table = [places, SPARSE, 0, 0, 0, 0, 0, 0];
        // SAFETY: `table` is laid out as `io_uring_rsrc_register`, with no pointers in it.
        check(unsafe {
            libc::syscall(libc::SYS_io_uring_register, ring.as_raw_fd(), REGISTER_FILES2, &table, size_of_val(&table))
        })?;
        Ok(Self(ring))
    }

    /// Puts `file` in a place, or empties the place.
    pub fn set(&self, place: u32, file: Option<BorrowedFd<'_>>) -> io::Result<()> {
        let fd = file.map_or(-1, |file| file.as_raw_fd());
        let update = [u64::from(place), &raw const fd as u64];
        // SAFETY: `update` is laid out as `io_uring_files_update`, and points to the one descriptor promised.
        check(unsafe {
            libc::syscall(libc::SYS_io_uring_register, self.0.as_raw_fd(), REGISTER_FILES_UPDATE, update.as_ptr(), 1)
        })
        .map(drop)
    }
}
