//! The record of an `mmap` that the stub or the evictor makes for a thread. See [`super::adoption`].

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use fatewire_paging::shmem::Object;
use fatewire_sys::ptrace::Registers;
use fatewire_sys::segment::Attachment;
use fatewire_sys::uffd::Uffd;

/// The name of a memfd that replaces a shared anonymous mapping.
pub const MEMFD_NAME: &str = "fatewire-shared";

/// An `mmap` that the stub is making for a thread. If the stub gives up, the thread repeats its original call, and the
/// tracer lets that one run unchanged.
pub struct Job {
    /// The program's original call, and the `mmap` that replaces it.
    pub(super) call: Registers,
    pub(super) map: Registers,
    pub(super) file: Arc<File>,
    pub(super) purpose: Purpose,
    pub(super) handover: Handover,
    pub(super) evictor: Option<ByEvictor>,
}

/// A thread that runs `Space::map_by_evictor`.
pub type Asking = JoinHandle<io::Result<(Option<OwnedFd>, u64)>>;

/// The progress of a job that the evictor does.
pub enum ByEvictor {
    Asked(Asking),
    /// The `mmap` has given this address, or this error number.
    Answered(Result<u64, i32>),
}

/// The progress of a job in obtaining a userfaultfd for shared memory, if its address space has none yet.
pub enum Handover {
    None,
    /// The stub will send one on this socket.
    Awaited(OwnedFd),
    /// The pager has received the userfaultfd. `is_asked` says that it has asked to have it enabled, which the
    /// processor blade may have yet to do.
    Received {
        uffd: Uffd,
        is_asked: bool,
    },
}

impl Job {
    pub fn is_with_evictor(&self) -> bool {
        self.evictor.is_some()
    }

    /// The existing object that this job is about to map again, if any.
    pub fn object(&self) -> Option<&Object> {
        if let Purpose::Attach(object) = &self.purpose { Some(object) } else { None }
    }
}

/// What a job maps.
#[derive(Clone)]
pub enum Purpose {
    /// New anonymous memory.
    Anonymous(Arc<Object>),
    /// The file behind a System V segment that is about to be marked for removal, in place of its attachment.
    Replace(Arc<Object>, Arc<Attachment>),
    /// A segment that is already marked and local for good, to emulate `shmat`.
    Attach(Arc<Object>),
}

/// A segment that is marked for removal, and that the pager has as an [`Object`].
pub struct Segment {
    pub object: Arc<Object>,
    pub(super) id: i32,
    pub(super) file: Arc<File>,
    pub(super) marked: Instant,
    /// The user ids of the process that marked it.
    pub(super) users: Option<String>,
    /// The pager's own attachment, which keeps the id alive.
    pub(super) attachment: Option<Arc<Attachment>>,
    /// Whether the kernel has freed the id.
    pub(super) is_forgotten: bool,
}
