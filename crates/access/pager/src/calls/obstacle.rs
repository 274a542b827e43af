//! The reasons for which a process cannot be paged.

use std::io;

/// Why a process keeps its memory local.
#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
    #[error("it is a 32-bit program")]
    Not64Bit,
    #[error("it forbids inspection, as an execute-only file does, and `run` is not root")]
    Uninspectable,
    #[error("a debugger has it, so the pager cannot set up its paging")]
    Debugged,
    #[error("its seccomp filter forbids {0}, which paging needs")]
    Forbidden(&'static str),
    #[error("it shares its descriptors with another process, and its seccomp filter forbids those that paging needs")]
    SharedDescriptors,
    #[error("its seccomp filter could not be read")]
    UnknownFilter,
    #[error("it may not use io_uring ({0}); see the sysctl kernel.io_uring_disabled")]
    NoIoUring(io::Error),
    #[error("it has inherited an io_uring that was made outside the task, or by a process that is not paged")]
    ForeignRing,
    #[error("its limit on open files leaves fewer than three free descriptors")]
    FewDescriptors,
    #[error("its limit on address space or data is too tight for the pager's code")]
    LittleMemory,
    #[error("its limit on processes leaves no room for an evictor and its launcher")]
    FewProcesses,
    #[error("its children go into another pid namespace, where its evictor must not be")]
    OtherNamespace,
    #[error("the task has {0} paged processes already, which is the most that it may")]
    TooManyProcesses(u32),
    #[error("the pager's code in it got signal {0}")]
    Signal(i32),
    #[error("the pager could not {0}: {1}")]
    Step(&'static str, io::Error),
}
