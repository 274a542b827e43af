//! A forked process that goes on working while its parent is stopped or blocked, and that ends with it.

use std::ffi::CStr;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

use rustix::process::{self, Pid, Signal, WaitOptions};

use crate::child::without_signals;
use crate::raw::check;

const STACK_BYTES: usize = 128 << 10;

/// A companion process. It is the child of a thread of its own, so a wait with `__WNOTHREAD` does not meet it. Dropping
/// this kills it.
pub struct Companion {
    /// Its process id.
    pub pid: u32,
    parent: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Companion {
    /// Runs `work` in a new process and session, with every signal blocked and only the descriptor `kept`.
    ///
    /// # Safety
    ///
    /// `work` may use no other descriptor, and no lock but the allocator's.
    pub unsafe fn fork(
        name: &'static CStr,
        kept: BorrowedFd<'_>,
        work: impl FnOnce() + Send + 'static,
    ) -> io::Result<Self> {
        let (kept, parent) = (kept.as_raw_fd().cast_unsigned(), process::getpid());
        let ((report, forked), (alive, dropped)) = (mpsc::channel(), mpsc::channel::<()>());
        let look_after = move || {
            // SAFETY: the caller vouches for `work`, and the child never returns.
            let id = unsafe { libc::fork() };
            if id == 0 {
                let _ = process::set_parent_process_death_signal(Some(Signal::KILL));
                let _ = (process::setsid(), process::chdir(c"/"), rustix::thread::set_name(name));
                // SAFETY: nothing uses the descriptors that close, and the exit runs no destructor.
                unsafe {
                    if let Some(below) = kept.checked_sub(1) {
                        libc::close_range(0, below, 0);
                    }
                    libc::close_range(kept + 1, u32::MAX, 0);
                    if process::getppid() == Some(parent) {
                        let _ = catch_unwind(AssertUnwindSafe(work));
                    }
                    libc::_exit(0)
                }
            }
            let _ = report.send(check(id).map(|_| id.cast_unsigned()));
            drop(work);
            if let Some(child) = Pid::from_raw(id.max(0)) {
                let _ = dropped.recv();
                let _ = process::kill_process(child, Signal::KILL);
                let _ = process::waitpid(Some(child), WaitOptions::empty());
            }
        };
        let builder = thread::Builder::new().name("companion".into()).stack_size(STACK_BYTES);
        let thread = without_signals(|| builder.spawn(look_after))?;
        Ok(Self { pid: forked.recv().map_err(io::Error::other)??, parent: Some((alive, thread)) })
    }
}

impl Drop for Companion {
    fn drop(&mut self) {
        if let Some((alive, thread)) = self.parent.take() {
            drop(alive);
            let _ = thread.join();
        }
    }
}
