//! The records of the calls that are being resumed, shielded or closed.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::time::Instant;

use fatewire_sys::ptrace::Registers;
use fatewire_sys::thread::Tid;
use libc::{SYS_epoll_pwait, SYS_epoll_pwait2, SYS_epoll_wait, SYS_splice, *};

use crate::calls::descriptor::{Awaited, FileId, file_id, has_lost};
use crate::calls::registers::int;
use crate::calls::remainder::{Cursor, Remainder};

/// A blocking call that is being resumed for the rest of its bytes or of its timeout.
pub struct Rest {
    /// The registers that the program will see when the call returns, with the result so far in `rax`.
    pub(super) registers: Registers,
    /// The descriptor that has been replaced in `registers`.
    pub(super) alias: Option<Alias>,
    pub(super) remainder: Remainder,
    /// What the remainder is going to wait for, if it only waits.
    pub(super) awaited: Option<Awaited>,
    pub(super) file: Option<CallsFile>,
    /// Whether its descriptor is about to be closed, and there can be no alias.
    pub(super) is_cut_off: bool,
    /// Whether an `interrupt` has yet to take effect. Its reason, such as a freeze, may be over by then.
    pub(super) is_interrupted: Cell<bool>,
    pub(super) cursor: Cursor,
    pub(super) deadline: Option<Instant>,
    pub(super) stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// The thread is about to issue the remainder.
    Due,
    Entered,
    /// The remainder was issued after the deadline, so it is interrupted at once and takes only what is ready.
    Last,
    /// The remainder has returned and there may be more to do, but working that out has to wait for a remote page.
    Returned,
    /// The thread is making an alias for this argument, in place of the remainder.
    Duplicating(Argument),
    /// The thread is reaping an evictor, in place of the remainder.
    Reaping,
}

impl Rest {
    pub(super) fn new(id: Tid, registers: Registers, remainder: Remainder, deadline: Option<Instant>) -> Self {
        let (file, cursor) = (CallsFile::of(id, registers.orig_rax.cast_signed(), registers.rdi), Cursor::default());
        let (alias, awaited, is_interrupted, stage) = (None, None, Cell::new(false), Stage::Due);
        Self { registers, alias, remainder, awaited, file, is_cut_off: false, is_interrupted, cursor, deadline, stage }
    }

    pub(super) fn is_in_remainder(&self) -> bool {
        self.stage == Stage::Entered
    }
}

/// An argument that names a descriptor on which its call can block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Argument {
    First,
    Second,
    Third,
}

impl Argument {
    /// The argument of a call that is one of `descriptors`.
    pub fn among(call: &Registers, descriptors: &Descriptors) -> Option<Self> {
        Self::find(call.orig_rax, [call.rdi, call.rsi, call.rdx], descriptors)
    }

    pub fn find(number: u64, [first, second, third]: [u64; 3], descriptors: &Descriptors) -> Option<Self> {
        let (number, is_among) = (number.cast_signed(), |fd| descriptors.contains(&int(fd).cast_unsigned()));
        let is_wait = [SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2].contains(&number);
        if (is_wait || CALLS.contains(&number)) && is_among(first) {
            Some(Self::First)
        } else if number == SYS_sendfile && is_among(second) {
            Some(Self::Second)
        } else {
            (number == SYS_splice && is_among(third)).then_some(Self::Third)
        }
    }

    pub fn of(self, call: &mut Registers) -> &mut u64 {
        match self {
            Self::First => &mut call.rdi,
            Self::Second => &mut call.rsi,
            Self::Third => &mut call.rdx,
        }
    }
}

/// An argument that has been replaced, and what the program gave.
#[derive(Clone, Copy)]
pub struct Alias {
    pub argument: Argument,
    pub given: u64,
}

/// An alias that has outlasted its call, because closing it would have released [locks](super::locks).
#[derive(Clone, Copy)]
pub struct KeptAlias {
    pub(super) process: Tid,
    pub(super) fd: u32,
    pub(super) file: FileId,
}

/// The calls that can block on the descriptor in their first argument.
pub const CALLS: [i64; 17] = [
    SYS_write,
    SYS_writev,
    SYS_pwritev2,
    SYS_sendto,
    SYS_sendmsg,
    SYS_sendmmsg,
    SYS_sendfile,
    SYS_splice,
    SYS_read,
    SYS_readv,
    SYS_preadv2,
    SYS_recvfrom,
    SYS_recvmsg,
    SYS_recvmmsg,
    SYS_accept,
    SYS_accept4,
    SYS_connect,
];

/// The file on which a call was blocked.
#[derive(Clone, Copy)]
pub struct CallsFile {
    pub(super) id: FileId,
    /// Whether it cannot have been the file of an earlier call with the same arguments.
    pub is_sure: bool,
}

impl CallsFile {
    /// The file of a call that is in progress, and whose first argument is `fd`.
    pub fn of(id: Tid, number: i64, fd: u64) -> Option<Self> {
        CALLS.contains(&number).then(|| file_id(id, fd))?.map(|id| Self { id, is_sure: true })
    }

    /// Whether `fd` is known not to refer to this file any more.
    pub fn is_lost(&self, id: Tid, fd: u64) -> bool {
        has_lost(id, fd, self.id)
    }
}

/// The files with which a thread last entered a wait for a lock, or a copy between two descriptors.
#[derive(Clone, Copy)]
pub struct NotedFiles {
    /// The call's number and first three arguments.
    pub(super) call: (u64, [u64; 3]),
    pub(super) files: [Option<FileId>; 2],
}

impl NotedFiles {
    /// Whether the call is a `sendfile` or a `splice` with this descriptor.
    pub(super) fn copies(&self, fd: u32) -> bool {
        Argument::find(self.call.0, self.call.1, &(fd..=fd)).is_some()
    }
}

pub type Descriptors = RangeInclusive<u32>;

/// A close that waits for the other threads of its process.
pub struct Close {
    pub(super) descriptors: Descriptors,
    /// The threads that have yet to be looked at.
    pub(super) left: Vec<Tid>,
    /// The threads that may be in a call on one of the descriptors.
    pub(super) awaited: Vec<Tid>,
}

pub struct Shielded {
    /// The thread's own signal mask.
    pub mask: u64,
    /// The mask for its call, until it has entered that. Meanwhile it blocks every signal.
    pub for_call: Option<u64>,
    /// The registers with which it goes on, if the call is the tracer's.
    pub after: Option<Registers>,
}
