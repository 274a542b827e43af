//! Receives a signal that only says that there is something to look at.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use crate::raw::{check, new_fd};

/// Its descriptor is readable while the signal is pending.
pub struct Knocks(OwnedFd);

impl Knocks {
    /// Blocks `signal`. Call it before starting any thread, so that threads inherit the mask.
    pub fn catch(signal: i32) -> io::Result<Self> {
        // SAFETY: zeros are a valid signal set, and the descriptor is new.
        unsafe {
            let mut only = std::mem::zeroed();
            libc::sigaddset(&raw mut only, signal);
            check(libc::sigprocmask(libc::SIG_BLOCK, &raw const only, std::ptr::null_mut()))?;
            Ok(Self(new_fd(libc::signalfd(-1, &raw const only, libc::SFD_CLOEXEC | libc::SFD_NONBLOCK))?))
        }
    }

    /// Takes the signal, if it is pending. Call it before looking.
    pub fn clear(&self) {
        let _ = rustix::io::read(&self.0, &mut [0; size_of::<libc::signalfd_siginfo>()]);
    }
}

impl AsFd for Knocks {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
