//! Converts the results of raw system calls into Rust results and owned descriptors.

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};

use rustix::io::Errno;

pub(crate) fn errno() -> Errno {
    Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)
}

pub(crate) fn check(result: impl Into<i64>) -> io::Result<i64> {
    match result.into() {
        -1 => Err(io::Error::last_os_error()),
        value => Ok(value),
    }
}

/// Owns the result of a call that makes a descriptor.
///
/// # Safety
///
/// `result` must be -1, or a descriptor that nothing else owns.
pub(crate) unsafe fn new_fd(result: impl Into<i64>) -> io::Result<OwnedFd> {
    let fd = i32::try_from(check(result)?).map_err(io::Error::other)?;
    // SAFETY: the caller says that nothing else owns it.
    Ok(unsafe { OwnedFd::from_raw_fd(fd) })
}
