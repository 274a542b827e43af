//! The calls that read and set what CRIU does not carry through a move.

use crate::raw::{check, new_fd};
use crate::thread::Tid;
use std::ffi::CStr;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

/// The value of a socket's option, of at most 256 bytes. Reading some has effects, as for `SO_ERROR`.
pub fn option(socket: impl AsFd, level: i32, name: i32) -> io::Result<Vec<u8>> {
    let (mut value, mut length) = (vec![0; 256], 256);
    // SAFETY: the kernel writes at most `length` bytes.
    check(unsafe {
        libc::getsockopt(socket.as_fd().as_raw_fd(), level, name, value.as_mut_ptr().cast(), &raw mut length)
    })?;
    value.truncate(length as usize);
    Ok(value)
}

/// Sets a socket's option.
pub fn set_option(socket: impl AsFd, level: i32, name: i32, value: &[u8]) -> io::Result<()> {
    let length = value.len().try_into().map_err(io::Error::other)?;
    // SAFETY: the kernel reads `length` bytes.
    check(unsafe { libc::setsockopt(socket.as_fd().as_raw_fd(), level, name, value.as_ptr().cast(), length) }).map(drop)
}

/// The file to which a Unix socket is bound, opened only as a path.
pub fn socket_file(socket: impl AsFd) -> io::Result<OwnedFd> {
    const SIOCUNIXFILE: libc::Ioctl = 0x89E0;
    // SAFETY: the request takes no argument, and makes a descriptor.
    unsafe { new_fd(libc::ioctl(socket.as_fd().as_raw_fd(), SIOCUNIXFILE)) }
}

const F_SETSIG: i32 = 10;
const F_GETSIG: i32 = 11;
const F_SETOWN_EX: i32 = 15;
const F_GETOWN_EX: i32 = 16;

/// Who is told that a file is ready: the kind of owner, its id or zero, and the signal or zero.
pub fn owner(file: impl AsFd) -> io::Result<[i32; 3]> {
    let (fd, mut owner) = (file.as_fd().as_raw_fd(), [0; 3]);
    // SAFETY: the first request writes two integers, and the second takes no argument.
    unsafe {
        check(libc::fcntl(fd, F_GETOWN_EX, owner.as_mut_ptr()))?;
        owner[2] = libc::fcntl(fd, F_GETSIG);
    }
    Ok(owner)
}

/// Sets what [`owner`] gives.
pub fn set_owner(file: impl AsFd, owner: [i32; 3]) -> io::Result<()> {
    let fd = file.as_fd().as_raw_fd();
    // SAFETY: the first request reads two integers, and the second takes one.
    unsafe { check(libc::fcntl(fd, F_SETOWN_EX, owner.as_ptr())).and(check(libc::fcntl(fd, F_SETSIG, owner[2]))) }
        .map(drop)
}

/// Sets how often a timerfd has expired, which must not be zero.
pub fn set_ticks(timer: impl AsFd, ticks: u64) -> io::Result<()> {
    const TFD_IOC_SET_TICKS: libc::Ioctl = 0x4008_5400;
    // SAFETY: the request reads one `u64`.
    check(unsafe { libc::ioctl(timer.as_fd().as_raw_fd(), TFD_IOC_SET_TICKS, &raw const ticks) }).map(drop)
}

fn are_same(one: Tid, other: Tid, kind: i32, first: usize, second: usize) -> bool {
    // SAFETY: the call writes nothing.
    unsafe { libc::syscall(libc::SYS_kcmp, one.0, other.0, kind, first, second) == 0 }
}

/// Whether two descriptors of this process are of one open file.
pub fn is_same_file(one: impl AsFd, other: impl AsFd) -> bool {
    let [one, other] = [one.as_fd(), other.as_fd()].map(|it| it.as_raw_fd().cast_unsigned() as usize);
    are_same(Tid::own_process(), Tid::own_process(), 0, one, other)
}

/// Whether two processes have one address space, as a child of `vfork` and its parent do.
pub fn share_memory(one: Tid, other: Tid) -> bool {
    are_same(one, other, 1, 0, 0)
}

/// Whether a process's `descriptor` is of the file that its `epoll` watches under that number, in the `nth` such watch.
pub fn is_watched(process: Tid, epoll: u32, descriptor: u32, nth: u32) -> bool {
    let slot = [epoll, descriptor, nth];
    are_same(process, process, 7, descriptor as usize, slot.as_ptr() as usize)
}

/// The `siginfo_t` of each signal that waits for a stopped tracee, or if `is_shared`, for its process.
pub fn pending_signals(id: Tid, is_shared: bool) -> io::Result<Vec<[u32; 32]>> {
    let (mut all, mut batch) = (Vec::new(), [[0; 32]; 16]);
    loop {
        let wanted = libc::ptrace_peeksiginfo_args { off: all.len() as u64, flags: is_shared.into(), nr: 16 };
        let request = u64::from(libc::PTRACE_PEEKSIGINFO);
        // SAFETY: the request writes at most `nr` entries.
        let count =
            check(unsafe { libc::syscall(libc::SYS_ptrace, request, id.0, &raw const wanted, batch.as_mut_ptr()) })?;
        if count == 0 {
            return Ok(all);
        }
        all.extend(&batch[..usize::try_from(count).map_err(io::Error::other)?]);
    }
}

/// A thread's priority for I/O.
pub fn io_priority(id: Tid) -> io::Result<i64> {
    // SAFETY: the call takes no pointers.
    check(unsafe { libc::syscall(libc::SYS_ioprio_get, 1, id.0) })
}

/// Sets what [`io_priority`] gives.
pub fn set_io_priority(id: Tid, priority: i64) -> io::Result<()> {
    // SAFETY: the call takes no pointers.
    check(unsafe { libc::syscall(libc::SYS_ioprio_set, 1, id.0, priority) }).map(drop)
}

/// Has `command` run in this time namespace.
pub fn join_clocks(command: &mut Command, namespace: OwnedFd) {
    // SAFETY: between fork and exec the closure only makes a system call, on a descriptor that it owns.
    unsafe { command.pre_exec(move || check(libc::setns(namespace.as_raw_fd(), libc::CLONE_NEWTIME)).map(drop)) };
}

/// Has `command` run in a new time namespace, with this text for its `timens_offsets`.
pub fn shift_clocks(command: &mut Command, offsets: String) {
    use rustix::fs::{Mode, OFlags};
    let open = |path: &CStr, access| rustix::fs::open(path, access | OFlags::CLOEXEC, Mode::empty());
    // SAFETY: between fork and exec the closure only makes system calls, on memory that it owns.
    unsafe {
        command.pre_exec(move || {
            check(libc::unshare(libc::CLONE_NEWTIME))?;
            rustix::io::write(open(c"/proc/self/timens_offsets", OFlags::WRONLY)?, offsets.as_bytes())?;
            let namespace = open(c"/proc/self/ns/time_for_children", OFlags::RDONLY)?;
            check(libc::setns(namespace.as_raw_fd(), libc::CLONE_NEWTIME)).map(drop)
        });
    }
}
