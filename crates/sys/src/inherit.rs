//! What a child process inherits.

use std::io;

/// Keeps every open descriptor but stdio from the programs that this process starts.
///
/// A daemon that inherited its caller's pipe or lock would hold it open for as long as it ran.
pub fn withhold_descriptors() -> io::Result<()> {
    // SAFETY: the call takes no pointers, and with this flag it closes nothing, so every owner's descriptor stays valid.
    let result = unsafe { libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, libc::CLOSE_RANGE_CLOEXEC) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
