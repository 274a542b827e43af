//! Why paging cannot start or go on.

use std::io;

/// The answer of a step that cannot finish now. It has begun whatever it waits for, and must be called again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotYet;

impl NotYet {
    /// Succeeds if the step `is_done`.
    pub fn unless(is_done: bool) -> Result<(), Self> {
        if is_done { Ok(()) } else { Err(Self) }
    }
}

/// Why a program cannot start or continue under the pager.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Failure {
    #[error("`run` needs Linux 6.8 or later, which can move pages through userfaultfd")]
    OldKernel,
    #[error("`run` needs userfaultfd ({0}); use a kernel with CONFIG_USERFAULTFD, and allow the call in a container")]
    NoUserfaultfd(io::Error),
    #[error(
        "`run` needs to trace its own child ({0}); allow ptrace, and do not start it under strace -f or another `run`"
    )]
    NoPtrace(io::Error),
    #[error("`run` needs io_uring ({0}); set the sysctl kernel.io_uring_disabled to 0, and allow it in a container")]
    NoIoUring(io::Error),
    #[error("`run` needs /dev/userfaultfd and CAP_SYS_PTRACE ({0}); start it or the cluster as root")]
    NoPrivilege(String),
    #[error("FATEWIRE_GATE is set, but the gate cannot be used: {0}; unset it to have the program traced")]
    NoGate(String),
    #[error(
        "tracing needs BPF to hide itself from blocking calls, but {0}; allow BPF, or set FATEWIRE_GATE=off to accept \
         that a call may end early or reach another file"
    )]
    NoLookout(String),
    #[error("{0}")]
    LostGate(String),
    #[error("it has more than {0} processes that are paged")]
    TooManyProcesses(u32),
    #[error("one of its evictors (fatewire-evict) was killed, or was refused a call that it needs")]
    LostEvictor,
    #[error("a read-only page that was being evicted stayed pinned by a device, or could not be made writable")]
    StrandedPage,
    #[error("its local page at {0:#x} vanished, and would have read as zeros")]
    VanishedPage(u64),
    #[error(
        "it has discarded or grown a library's relocated table at {0:#x}, whose paged copy cannot go back to its file"
    )]
    LostCopy(u64),
    #[error("written pages of a file that it had mapped at {0:#x} were removed with the pages that were there before")]
    ReplacedVictim(u64),
    #[error("a process was killed while it changed memory that another shares, and the result is not known")]
    UnknownChange,
    #[error("a discard failed partway in a process that forbids inspection, and which pages it reached is not known")]
    UnknownDiscard,
    #[error("a write to one of its open files has failed, and the file system told its new evictor in its place")]
    TookWriteError,
    #[error("its host is short of memory, and it kept adding local memory that could not be paged")]
    HostIsFull,
    #[error("it passed its limit of {0} of local and remote memory")]
    MemoryMax(String),
    #[error("--cpu-weight needs a cgroup, but {0}")]
    NoCgroup(String),
    #[error("{0}")]
    Quota(String),
    #[error("{0}")]
    Remote(String),
    #[error("page {0} of its private region came back with other contents than were stored")]
    WrongPage(u32),
    #[error("something outside the task put a page into its shared memory, in the place of one that was remote")]
    SharedPageReplaced,
    #[error("one of its seccomp filters passes {0} to a supervisor, and paging needs to see that call")]
    SupervisedCall(&'static str),
    #[error("the pager could not {0}: {1}")]
    Step(&'static str, io::Error),
}

impl Failure {
    /// Turns an error into the failure of this step.
    pub fn step<E: Into<io::Error>>(step: &'static str) -> impl Fn(E) -> Self {
        move |error| Self::Step(step, error.into())
    }
}
