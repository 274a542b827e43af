//! Executes programs, and passes chosen descriptors to them.

mod session;

pub use session::Session;

use crate::priority::{self, Priority};
use rustix::io::{FdFlags, fcntl_getfd, fcntl_setfd, retry_on_intr};
use rustix::process::{Pid, WaitOptions, waitpid};
use std::ffi::CString;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::time::Duration;

fn mark(number: u32, flags: FdFlags) -> io::Result<()> {
    // SAFETY: the borrow ends with this call, which closes nothing, and fails if the descriptor is not open.
    Ok(fcntl_setfd(unsafe { BorrowedFd::borrow_raw(number.try_into().map_err(io::Error::other)?) }, flags)?)
}

/// Executes the program and arguments of `command` as `arg0`, and leaves the descriptors with these `numbers` open.
///
/// If it returns, the process is as it was, which `CommandExt::exec` does not promise. No other thread may start a process
/// meanwhile, since that would inherit the descriptors.
pub fn exec_keeping(command: &Command, arg0: &str, numbers: impl Iterator<Item = u32> + Clone) -> io::Error {
    let exec = || -> io::Result<std::convert::Infallible> {
        let program = CString::new(command.get_program().as_bytes())?;
        let words = [arg0.as_bytes()].into_iter().chain(command.get_args().map(OsStrExt::as_bytes));
        let words = words.map(CString::new).collect::<Result<Vec<_>, _>>()?;
        let argv: Vec<_> = words.iter().map(|word| word.as_ptr()).chain([std::ptr::null()]).collect();
        numbers.clone().try_for_each(|number| mark(number, FdFlags::empty()))?;
        // SAFETY: the strings end in a zero and the list in a null, and all outlive the call.
        unsafe { libc::execv(program.as_ptr(), argv.as_ptr()) };
        Err(io::Error::last_os_error())
    };
    let Err(error) = exec();
    numbers.for_each(|number| drop(mark(number, FdFlags::CLOEXEC)));
    error
}

/// Leaves `descriptor` open in the process that `command` starts, and in no other. Returns its number.
pub fn pass_on(command: &mut Command, descriptor: OwnedFd) -> u32 {
    let number = descriptor.as_raw_fd().cast_unsigned();
    // SAFETY: between fork and exec the closure only makes a system call, on a descriptor that it owns.
    unsafe { command.pre_exec(move || Ok(fcntl_setfd(&descriptor, FdFlags::empty())?)) };
    number
}

/// Starts `command` from an ordinary thread of a part, which is real-time meanwhile if it may be.
///
/// A command with a `pre_exec` is forked. That stops every thread that writes to memory, the [watchdog](crate::watchdog) too, for as
/// long as the fork waits for a core.
pub fn spawn_urgently(command: &mut Command) -> io::Result<Child> {
    let is_raised = priority::set(Priority::RealTime).is_ok();
    let child = command.spawn();
    if is_raised {
        // A thread may always lower itself.
        let _ = priority::set(Priority::Prompt(Duration::ZERO));
    }
    child
}

/// Returns the error that executing `command` would give, without running any of its code. Where tracing is forbidden, it finds none.
pub fn try_out(command: &mut Command) -> io::Result<()> {
    let stop_at_start = || {
        // SAFETY: an empty set of signals is all zeros, and the request takes no pointers. A child that exits counts as started.
        unsafe {
            // The stop is a signal, which must not be blocked.
            libc::sigprocmask(libc::SIG_SETMASK, &std::mem::zeroed(), std::ptr::null_mut());
            if libc::ptrace(libc::PTRACE_TRACEME, 0, 0, 0) != 0 {
                libc::_exit(0);
            }
        }
        Ok(())
    };
    // SAFETY: between fork and exec the closure only makes system calls, and allocates nothing.
    let mut child = unsafe { command.pre_exec(stop_at_start) }.spawn()?;
    child.kill()?;
    // A wait may first report the stop.
    let wait = || retry_on_intr(|| waitpid(Some(Pid::from_child(&child)), WaitOptions::empty()));
    while wait()?.is_some_and(|(_, status)| status.stopped()) {}
    Ok(())
}

/// Takes ownership of a descriptor that [`exec_keeping`] or [`pass_on`] has left open, and keeps it from this process's children.
pub fn adopt(number: u32) -> io::Result<OwnedFd> {
    let raw = RawFd::try_from(number).ok().filter(|raw| *raw > libc::STDERR_FILENO);
    // SAFETY: as in `mark`.
    let is_inherited = |raw: &RawFd| fcntl_getfd(unsafe { BorrowedFd::borrow_raw(*raw) }) == Ok(FdFlags::empty());
    let raw =
        raw.filter(is_inherited).ok_or_else(|| io::Error::other(format!("descriptor {number} was not inherited")))?;
    mark(number, FdFlags::CLOEXEC)?;
    // SAFETY: the descriptor is open. Nothing else owns it, since all that this program opens or adopts closes on exec.
    Ok(unsafe { OwnedFd::from_raw_fd(raw) })
}
