//! Runs an unmodified program with most of its anonymous memory on memory blades.
//!
//! The pager is the process that starts the program, and has three kinds of thread:
//!
//! - The *tracer* follows the program with ptrace, and stops it only for calls that make, move or copy memory.
//! - *Servers* answer its faults through one userfaultfd for each address space.
//! - *Reclaimers* choose cold pages, store those that have changed, and keep compressed copies of some. The kernel lets
//!   pages be taken only from inside an address space, so each has an *evictor*: a process that shares it and runs the
//!   code in `stub/`.
//!
//! When the last reference to a userfaultfd goes, the kernel fills missing pages with zeros. So each is *anchored* in
//! the memory that it governs, and outlives the pager. The program then waits at its next fault, and is killed.

#[allow(dead_code, reason = "some of it is for the stub")]
#[path = "../stub/abi.rs"]
mod abi;
mod bar;
mod bpf;
mod budget;
mod cache;
mod clock;
mod crew;
mod evict;
mod evictor;
mod fetch;
mod fill;
mod fork;
pub mod gdb;
mod growth;
pub mod heap;
mod holds;
mod overdraft;
mod overhead;
mod pager;
mod polling;
mod privilege;
mod proc;
mod rack;
mod readahead;
pub mod remote;
mod serve;
mod shelves;
mod shmem;
mod slots;
mod space;
mod stalls;
mod streams;
mod supervise;
mod table;
mod tenant;
mod trace;
mod usage;

use std::io;

pub use privilege::{OwnPrivilege, Privilege};
pub use supervise::{Ending, Job, Summary};
pub use tenant::{Exit, Tenant};

const PAGE_BYTES: usize = 4096;
static ZEROS: [u8; fill::RUN_PAGES_MAX * PAGE_BYTES] = [0; _];

/// Why a tenant cannot start or go on.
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
    NoAnchor(io::Error),
    #[error("`run` needs /dev/userfaultfd and CAP_SYS_PTRACE ({0}); start it or the cluster as root")]
    NoPrivilege(String),
    #[error("it has more than {0} processes that are paged")]
    TooManyProcesses(u32),
    #[error("one of its evictors (fatewire-evict) was killed, or was refused a call that it needs")]
    LostEvictor,
    #[error("a read-only page that was being evicted stayed pinned by a device, or could not be made writable")]
    StrandedPage,
    #[error("{0}")]
    Quota(String),
    #[error("{0}")]
    Remote(String),
    #[error("page {0} of its private region came back with other contents than were stored")]
    WrongPage(u32),
    #[error("something outside the task put a page into its shared memory, in the place of one that was remote")]
    SharedPageReplaced,
    #[error("the pager could not {0}: {1}")]
    Step(&'static str, io::Error),
}

impl Failure {
    fn step<E: Into<io::Error>>(step: &'static str) -> impl Fn(E) -> Self {
        move |error| Self::Step(step, error.into())
    }
}
