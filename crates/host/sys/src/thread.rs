//! What one process can do to another's threads without tracing them.

use std::io;
use std::mem::MaybeUninit;
use std::time::Duration;

use nix::unistd::{Pid, getpgid, getsid};

use crate::ptrace::stand_in;
use crate::raw::check;

/// A thread, by its id in this process's pid namespace. A process has the id of its first thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tid(pub i32);

impl Tid {
    /// The calling process.
    pub fn own_process() -> Self {
        Self(std::process::id().cast_signed())
    }

    /// The thread's process group, which is zero if it has no id in this pid namespace.
    pub fn group(self) -> Option<i32> {
        getpgid(Some(Pid::from_raw(self.0))).ok().map(Pid::as_raw)
    }

    /// The thread's session, which is zero if it has no id in this pid namespace.
    pub fn session(self) -> Option<i32> {
        getsid(Some(Pid::from_raw(self.0))).ok().map(Pid::as_raw)
    }

    /// Whether its process group has its id.
    pub fn leads_group(self) -> bool {
        self.group() == Some(self.0)
    }

    /// Whether its session has its id.
    pub fn leads_session(self) -> bool {
        self.session() == Some(self.0)
    }

    /// Reads memory as the thread would, which waits for a page that has to be fetched. Returns the bytes read.
    pub fn read(self, address: u64, bytes: &mut [u8]) -> io::Result<usize> {
        let local = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
        let remote = libc::iovec { iov_base: address as *mut _, iov_len: bytes.len() };
        // SAFETY: the local vector covers exactly `bytes`.
        let length = unsafe { libc::process_vm_readv(self.0, &raw const local, 1, &raw const remote, 1, 0) };
        usize::try_from(check(length as i64)?).map_err(io::Error::other)
    }

    /// Writes to memory that the thread could write to.
    pub fn write(self, address: u64, bytes: &[u8]) -> io::Result<()> {
        let local = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        let remote = libc::iovec { iov_base: address as *mut _, iov_len: bytes.len() };
        // SAFETY: the local vector covers exactly `bytes`, and is only read.
        let written = unsafe { libc::process_vm_writev(self.0, &raw const local, 1, &raw const remote, 1, 0) };
        if check(written as i64)?.cast_unsigned() == bytes.len() as u64 {
            Ok(())
        } else {
            Err(io::ErrorKind::WriteZero.into())
        }
    }

    /// The address of the thread's list of robust futexes, or zero.
    pub fn robust_list(self) -> io::Result<u64> {
        let (mut head, mut length) = (0_u64, 0_u64);
        // SAFETY: the call stores one word through each pointer.
        check(unsafe { libc::syscall(libc::SYS_get_robust_list, self.0, &raw mut head, &raw mut length) })?;
        Ok(head)
    }

    /// The processor time of the process that this thread leads.
    pub fn process_time(self) -> io::Result<Duration> {
        let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: the call stores one clock id.
        match unsafe { libc::clock_getcpuclockid(self.0, &raw mut clock) } {
            // SAFETY: the call stores one time.
            0 => check(unsafe { libc::clock_gettime(clock, &raw mut time) })?,
            error => return Err(io::Error::from_raw_os_error(error)),
        };
        Ok(Duration::from_secs(time.tv_sec.cast_unsigned()) + Duration::from_nanos(time.tv_nsec.cast_unsigned()))
    }

    /// Sends a signal to the thread's whole process.
    pub fn signal_process(self, signal: i32) -> io::Result<()> {
        // SAFETY: the call takes no pointers.
        check(unsafe { libc::kill(self.0, signal) }).map(drop)
    }

    /// Like [`Tid::signal_process`], but as `sigqueue` does if there is a `value`.
    pub fn signal_process_with(self, signal: i32, value: Option<usize>) -> io::Result<()> {
        let Some(value) = value else { return self.signal_process(signal) };
        let value = libc::sigval { sival_ptr: std::ptr::without_provenance_mut(value) };
        // SAFETY: the value is only copied.
        check(unsafe { libc::sigqueue(self.0, signal, value) }).map(drop)
    }

    /// Sends a signal to the process group that this thread's process leads.
    pub fn signal_group(self, signal: i32) -> io::Result<()> {
        // SAFETY: the call takes no pointers.
        check(unsafe { libc::killpg(self.0, signal) }).map(drop)
    }

    /// Sends SIGSTOP to this thread alone.
    pub fn send_stop(self) -> io::Result<()> {
        // SAFETY: the call takes no pointers.
        check(unsafe { libc::syscall(libc::SYS_tkill, self.0, libc::SIGSTOP) }).map(drop)
    }

    /// Whether this child or traced thread has not been reaped yet, so that its id cannot have been reused. A thread
    /// that has a [`stand_in`] exists until that has heard of its end.
    pub fn exists(self) -> bool {
        stand_in::of(self).is_some() || peek(libc::P_PID, self.0.cast_unsigned(), libc::__WALL).is_some()
    }

    /// Whether this child or traced thread has ended, and has yet to be reaped.
    pub fn has_ended(self) -> bool {
        peek(libc::P_PID, self.0.cast_unsigned(), libc::__WALL).is_some_and(is_end)
    }

    /// Whether this thread is the first of its process.
    pub fn leads_process(self) -> bool {
        self.belongs_to(self)
    }

    /// Whether this thread is in the process of `leader`.
    pub fn belongs_to(self, leader: Self) -> bool {
        // SAFETY: the call takes no pointers, and signal zero only checks the ids.
        let result = unsafe { libc::syscall(libc::SYS_tgkill, leader.0, self.0, 0) };
        result == 0 || crate::raw::errno() != rustix::io::Errno::SRCH
    }
}

/// The `si_code` of what a child has to report, or zero. The report stays.
pub(crate) fn peek(kind: libc::idtype_t, id: u32, options: i32) -> Option<i32> {
    let mut info = MaybeUninit::<libc::siginfo_t>::zeroed();
    let options = options | libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
    // SAFETY: `info` is a valid place for the result, and zeros are a valid `siginfo_t`.
    unsafe { (libc::waitid(kind, id, info.as_mut_ptr(), options) == 0).then(|| info.assume_init().si_code) }
}

fn is_end(code: i32) -> bool {
    [libc::CLD_EXITED, libc::CLD_KILLED, libc::CLD_DUMPED].contains(&code)
}
