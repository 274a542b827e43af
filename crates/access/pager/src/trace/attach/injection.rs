//! The record of a thread that runs the stub.

use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;

use fatewire_paging::Origin;
use fatewire_sys::keep_alive::KeepAliveRing;
use fatewire_sys::proc::Layout;
use fatewire_sys::ptrace::{Dispatch, Registers};
use fatewire_sys::uffd::Uffd;
use rustix::process::Rlimit;

use super::widening::Widening;
use crate::trace::clock::Moment;

/// The saved state of a thread that is running the stub, and the progress of its job.
pub struct Injection {
    pub registers: Registers,
    /// The thread's `Tracee::state`, which is saved for the SSE registers. The stub changes those, and the program
    /// expects a system call to preserve them.
    pub(super) state: Vec<u8>,
    pub(super) signal_mask: u64,
    /// Its syscall user dispatch, which would answer the stub's calls with SIGSYS.
    pub(super) dispatch: Option<Dispatch>,
    /// Whether the thread was taken out of a group stop, to which it must return.
    pub(super) group_stopped: bool,
    pub step: Step,
    /// Whether the job gets `/dev/userfaultfd`.
    pub gets_device: bool,
    /// The original and the raised limit on open files, if the limit was raised for this job.
    pub(super) files: Option<[Rlimit; 2]>,
}

impl Injection {
    /// Whether the stub has yet to make the keep-alive ring.
    pub fn needs_ring(&self) -> bool {
        matches!(self.step, Step::Attach { handover: None, .. })
    }

    /// Since when its thread has been starting an evictor, if that is its job.
    pub fn launching_since(&self) -> Option<Moment> {
        if let Step::StartEvictor(since) = self.step { Some(since) } else { None }
    }
}

pub enum Step {
    /// The thread is widening its [light](super::light) filter, perhaps so that it can be attached to.
    Widen {
        widening: Widening,
        attaches: bool,
    },
    /// The thread is running `BOOTSTRAP` to map the stub's area. That code overwrites the word `code` of the vDSO,
    /// because touching the program's own code could block on a file system.
    Bootstrap {
        code: u64,
        layout: Layout,
    },
    Attach {
        stub: u64,
        layout: Layout,
        handover: Option<io::Result<(OwnedFd, KeepAliveRing)>>,
    },
    /// The stub has finished, and the userfaultfd may be waiting for the processor blade to enable it.
    Enable {
        uffd: Uffd,
        origin: Origin,
        layout: Layout,
        asked: bool,
    },
    Done,
    /// The thread has been starting an evictor since this moment.
    StartEvictor(Moment),
    EnableRing,
    MapShared,
    InstallFilter,
    MapAnonymous,
    Unmap,
    Copy(Range<u64>),
    /// The stub is finding where the discard of these pages stopped.
    FindRefusal(Range<u64>),
}
