//! The seccomp filter of an evictor and its launcher. Both the stub and the pager compile this file.
//!
//! The program can overwrite their code, and may later drop privileges that they still have. So the filter allows only the calls
//! that eviction needs, and the tracer compares the kernel's copy with its own.

use super::abi::THREAD_FLAGS;
use super::numbers as call;

/// The `SECCOMP_RET_DATA` of the calls that need the tracer's leave.
pub const PERMIT_TAG: u32 = 0xFA7F;
/// The arguments of the `close_range` after which a process has a table of descriptors of its own, and that is empty.
pub const DROP_ALL: [u64; 3] = [0, u32::MAX as u64, 2];

/// The request that makes a userfaultfd from `/dev/userfaultfd`.
pub const NEW_USERFAULTFD: u64 = 0xAA00;
/// The request that enables one.
pub const UFFDIO_API: u64 = 0xC018_AA3F;
/// The request that gives one a range.
pub const UFFDIO_REGISTER: u64 = 0xC020_AA00;
/// The request that moves pages into such a range.
pub const UFFDIO_MOVE: u64 = 0xC028_AA05;
/// The request that marks pages as written or not.
pub const UFFDIO_WRITEPROTECT: u64 = 0xC018_AA06;

const ALLOW: u64 = 0x7FFF_0000;
const ASK: u64 = 0x7FF0_0000 | PERMIT_TAG as u64;
const KILL: u64 = 0x8000_0000;

const PLAIN: &[u64] = &[
    call::FUTEX,
    call::RECVMSG,
    call::SENDMSG,
    call::CLOSE,
    call::PKEY_MPROTECT,
    call::READ,
    call::WRITE,
    call::NANOSLEEP,
    call::GETRLIMIT,
    call::SETRLIMIT,
    call::MADVISE,
    call::MMAP,
    call::MPROTECT,
    call::MREMAP,
    call::MUNLOCK,
    call::EXIT_GROUP,
    call::SETSID,
];

/// A call, the offset of a word in `seccomp_data`, a value of that word, and the verdict.
const CHECKED: &[(u64, u64, u64, u64)] = &[
    // A thread dies with the evictor, and a process would not.
    (call::CLONE, 16, THREAD_FLAGS, ALLOW),
    // A stream cannot send to an address, so no descriptor can pass between the evictor and the program.
    (call::SOCKETPAIR, 24, 1, ALLOW),
    (call::IOCTL, 24, UFFDIO_MOVE, ALLOW),
    (call::IOCTL, 24, UFFDIO_WRITEPROTECT, ALLOW),
    (call::IOCTL, 24, NEW_USERFAULTFD, ALLOW),
    // Only the launcher gets leave for these. Its userfaultfd handles no fault of the kernel's, and its child shares only memory.
    (call::CLOSE_RANGE, 16, 0, ASK),
    (call::USERFAULTFD, 16, 1, ASK),
    (call::IOCTL, 24, UFFDIO_API, ASK),
    (call::IOCTL, 24, UFFDIO_REGISTER, ASK),
    (call::CLONE, 16, 0x100, ASK),
];

const fn load(offset: u64) -> u64 {
    offset << 32 | 0x20
}

const fn branch(value: u64, skip_if_equal: usize, skip_otherwise: usize) -> u64 {
    value << 32 | (skip_otherwise as u64) << 24 | (skip_if_equal as u64) << 16 | 0x15
}

const fn give(verdict: u64) -> u64 {
    verdict << 32 | 0x06
}

const LENGTH: usize = 6 + PLAIN.len() + 5 * CHECKED.len();

/// The instructions, each laid out as `sock_filter`.
pub static PROGRAM: [u64; LENGTH] = {
    let mut program = [give(KILL); LENGTH];
    // The calls of other architectures have other numbers.
    (program[0], program[1], program[3]) = (load(4), branch(0xC000_003E, 1, 0), load(0));
    let mut at = 4;
    while at < 4 + PLAIN.len() {
        program[at] = branch(PLAIN[at - 4], LENGTH - at - 2, 0);
        at += 1;
    }
    while at < LENGTH - 2 {
        let (number, offset, value, verdict) = CHECKED[(at - 4 - PLAIN.len()) / 5];
        (program[at], program[at + 1], program[at + 2]) = (load(0), branch(number, 0, 3), load(offset));
        (program[at + 3], program[at + 4]) = (branch(value, 0, 1), give(verdict));
        at += 5;
    }
    program[LENGTH - 1] = give(ALLOW);
    program
};
