//! The system calls that the code in `stub/` makes, for checking against a program's seccomp filter.

use fatewire_paging::abi::{LAUNCHER_FLAGS, PAGE, UNTRACED, area};

/// A call's name, its number, and its first arguments.
pub type Call = (&'static str, i64, &'static [u64]);

/// A placeholder for any pointer argument.
pub const ADDRESS: u64 = 0x7F00_0000_0000;
const NONE: u64 = u64::MAX;

pub const TRAP: Call = ("mremap", libc::SYS_mremap, &[0, 0, 0, NONE, 0, 0]);
/// The call with which the stub checks where a search by `MADV_COLD` has ended.
pub const CHECK_LOCK: Call = ("msync", libc::SYS_msync, &[ADDRESS, PAGE, 2]);
const SOCKETPAIR: Call = ("socketpair", libc::SYS_socketpair, &[1, 1, 0, ADDRESS]);
const CLOSE: Call = ("close", libc::SYS_close, &[3]);
const MAKE_WRITABLE: Call = ("mprotect", libc::SYS_mprotect, &[ADDRESS, area::BUFFER_BYTES, 3]);

/// The calls that attach the pager to a program.
pub const ATTACH: &[Call] = &[
    ("io_uring_setup", libc::SYS_io_uring_setup, &[1, ADDRESS]),
    ("mmap", libc::SYS_mmap, &[0, area::BYTES, 5, 0x22, UNTRACED as u64, 0]),
    ("mmap", libc::SYS_mmap, &[0, PAGE, 0, 1, 3, 0]),
    ("ioctl", libc::SYS_ioctl, &[3, 0xAA00, 0o2_004_000]),
    ("recvmsg", libc::SYS_recvmsg, &[3, ADDRESS]),
    ("sendmsg", libc::SYS_sendmsg, &[3, ADDRESS]),
    MAKE_WRITABLE,
    SOCKETPAIR,
    CLOSE,
    TRAP,
];

/// The calls that start an evictor, and those that the evictor makes.
pub const EVICT: &[Call] = &[
    ("userfaultfd", libc::SYS_userfaultfd, &[1]),
    ("clone", libc::SYS_clone, &[LAUNCHER_FLAGS, ADDRESS]),
    ("clone", libc::SYS_clone, &[0x100, ADDRESS]),
    ("wait4", libc::SYS_wait4, &[2, ADDRESS, 0x4000_0000]),
    ("close_range", libc::SYS_close_range, &[64, 0xFFFF_FFFF, 2]),
    ("close_range", libc::SYS_close_range, &[0, 0xFFFF_FFFF, 2]),
    ("setsid", libc::SYS_setsid, &[]),
    ("chdir", libc::SYS_chdir, &[ADDRESS]),
    ("seccomp", libc::SYS_seccomp, &[1, 4, ADDRESS]),
    ("prctl", libc::SYS_prctl, &[15, ADDRESS]),
    ("prctl", libc::SYS_prctl, &[38, 1]),
    ("ioctl", libc::SYS_ioctl, &[1, 0xC018_AA3F, ADDRESS]),
    ("ioctl", libc::SYS_ioctl, &[1, 0xC020_AA00, ADDRESS]),
    ("ioctl", libc::SYS_ioctl, &[1, 0xC028_AA05, ADDRESS]),
    ("ioctl", libc::SYS_ioctl, &[1, 0xC018_AA06, ADDRESS]),
    ("mmap", libc::SYS_mmap, &[ADDRESS, area::BUFFER_BYTES, 0, 0x132, UNTRACED as u64, 0]),
    ("mmap", libc::SYS_mmap, &[ADDRESS, area::BUFFER_BYTES, 3, 0x32, UNTRACED as u64, 0]),
    ("mremap", libc::SYS_mremap, &[ADDRESS, PAGE, PAGE, 7, ADDRESS]),
    ("madvise", libc::SYS_madvise, &[ADDRESS, PAGE, 4]),
    ("madvise", libc::SYS_madvise, &[ADDRESS, PAGE, 18]),
    ("madvise", libc::SYS_madvise, &[ADDRESS, PAGE, 20]),
    ("madvise", libc::SYS_madvise, &[ADDRESS, PAGE, 23]),
    ("mprotect", libc::SYS_mprotect, &[ADDRESS, area::BUFFER_BYTES, 2]),
    ("pkey_mprotect", libc::SYS_pkey_mprotect, &[ADDRESS, PAGE, 3]),
    ("munlock", libc::SYS_munlock, &[ADDRESS, PAGE]),
    ("getrlimit", libc::SYS_getrlimit, &[2, ADDRESS]),
    ("setrlimit", libc::SYS_setrlimit, &[2, ADDRESS]),
    ("nanosleep", libc::SYS_nanosleep, &[ADDRESS]),
    ("read", libc::SYS_read, &[0, ADDRESS, 1]),
    ("write", libc::SYS_write, &[0, ADDRESS, 1]),
    ("exit_group", libc::SYS_exit_group, &[]),
    MAKE_WRITABLE,
    SOCKETPAIR,
    CLOSE,
    TRAP,
];

/// The calls that copy a relocated table.
pub const COPY: &[Call] = &[
    ("madvise", libc::SYS_madvise, &[ADDRESS, PAGE, 22]),
    ("mmap", libc::SYS_mmap, &[0, PAGE, 3, 0x8022, UNTRACED as u64, 0]),
    ("mprotect", libc::SYS_mprotect, &[ADDRESS, PAGE, 1]),
    ("mremap", libc::SYS_mremap, &[ADDRESS, PAGE, PAGE, 3, ADDRESS]),
    ("munmap", libc::SYS_munmap, &[ADDRESS, PAGE]),
    TRAP,
];

/// The calls with which an evictor starts more threads. It can work without them.
pub const ADD_THREAD: &[Call] = &[
    ("sendmsg", libc::SYS_sendmsg, &[0, ADDRESS]),
    ("close", libc::SYS_close, &[2]),
    ("clone", libc::SYS_clone, &[fatewire_paging::abi::THREAD_FLAGS, ADDRESS]),
];

/// The call with which an evictor takes executable pages. It is allowed to fail, as it does under a W^X policy.
pub const MAKE_EXECUTABLE: Call = ("mprotect", libc::SYS_mprotect, &[ADDRESS, area::BUFFER_BYTES, 7]);
