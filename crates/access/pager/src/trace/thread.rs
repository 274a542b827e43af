//! What the tracer knows of one thread.

use std::ops::Range;
use std::sync::Arc;

use fatewire_paging::{Gathering, SparedList};
use fatewire_sys::ptrace::{Registers, Resume};
use fatewire_sys::thread::Tid;

use super::attach::injection::Injection;
use super::attach::state::{Cloning, ForcedAttach, Runtime, Small};
use super::blocking::sleep::Sleep;
use super::blocking::state::{NotedFiles, Rest, Shielded};
use super::clock::Moment;
use super::file_io::Checking;
use super::helpers::broadcast::Broadcast;
use super::memory::Keeping;
use super::memory::call::Call;
use super::memory::plan::Piecing;
use super::seccomp::Escort;
use crate::calls::bpf;
use crate::calls::confinement::Confinement;

pub struct Thread {
    /// The id of its process.
    pub process: Tid,
    /// Whether it stands for its process: it is the first thread, or the *deputy* of one whose end the gate has reported.
    pub leads_process: bool,
    /// The thread that made it, if it leads a process.
    pub creator: Option<Tid>,
    /// Whether it is an untraced process in its parent's memory, as after `vfork`.
    pub is_guest: bool,
    /// The place of the thread's address space. It is `None` while the process is small or unpaged.
    pub image: Option<u32>,
    /// The record of the address space while the process is small.
    pub small: Option<Arc<Small>>,
    pub cloning: Cloning,
    pub runtime: Option<Runtime>,
    /// The flags of the `clone` that it is making or was made by, if the tracer has changed them.
    pub clone_flags: Option<u64>,
    pub phase: Phase,
    /// How to resume the thread when the program is thawed.
    pub parked: Option<Resume>,
    /// The thread's `clear_child_tid` address, which the kernel writes when the thread exits, or zero.
    pub exit_word: u64,
    /// It has this if it may end with no exit stop.
    pub robust_list: Option<SparedList>,
    /// The address of its robust list, if the gate has found that in use at its end.
    pub last_list: u64,
    /// The progress of a stop that needs every page to be local.
    pub gathering: Gathering,
    pub confinement: Confinement,
    pub checking: Checking,
    pub keeping: Keeping,
    pub escort: Option<Escort>,
    pub broadcast: Option<Box<Broadcast>>,
    /// When the thread's current stop started waiting for something that may never come.
    pub waits_since: Option<Moment>,
    pub sleep: Option<Sleep>,
    pub noted_files: Option<NotedFiles>,
    pub forced_attach: Option<ForcedAttach>,
    /// Whether a debugger has been told of the signal for which it is stopped.
    pub has_reported_signal: bool,
    /// The signal with which it left its last stop, if that may be an ignored one. Otherwise zero.
    pub unchecked_signal: i32,
    /// Whether it is exiting or has called exec, and needs no more pages of its address space.
    pub has_finished: bool,
    /// The threads of an evictor that must end before this one goes on.
    pub outlasts: Vec<Tid>,
    /// The signals that every process has been sent since the thread's last stop. If it is forking, its child gets them too.
    pub signalled: Vec<i32>,
    /// The addresses of the parts of tables that it is to copy. They are forgotten if it runs its own code first.
    pub tables: Vec<Range<u64>>,
    /// In a movable program, the last call that the kernel has gone on with as `restart_syscall`.
    pub continued: Option<Box<Registers>>,
}

pub enum Phase {
    /// The thread is new, and stopped before its parent reported it.
    Unclaimed(Moment),
    /// The thread's parent has reported it, and its first stop has not been handled yet.
    Starting {
        forked: bool,
    },
    /// The thread is the process that launches an evictor.
    Launcher,
    /// The thread belongs to the evictor of the space with this place. It is traced only so that it dies with the
    /// pager.
    Evictor(u32),
    Running,
    /// The thread is in a system call whose result the tracer needs.
    Calling(Call),
    /// The thread is resuming a blocking call that tracing cut short.
    Finishing(Box<Rest>),
    /// The thread is in a call that must not be interrupted.
    Shielded(Box<Shielded>),
    /// The thread will dump core once all pages are local.
    Dumping,
    /// The thread is making a call of the tracer's in place of its own, and then continues with these registers.
    Substituting(Box<Registers>),
    /// The thread is installing a seccomp filter. If that is the tracer's copy, this has the address and the code of its own.
    Confining(Option<(u64, Vec<bpf::Instruction>)>),
    /// The thread is making an `mremap` in pieces.
    Piecing(Box<Piecing>),
    /// The thread is running the stub.
    InStub(Box<Injection>),
}

impl Phase {
    /// The call that has been announced, and whose effect has yet to be recorded.
    pub fn call(&self) -> Option<&Call> {
        match self {
            Self::Calling(call) => Some(call),
            Self::Piecing(piecing) => piecing.announced.as_ref(),
            _ => None,
        }
    }
}

impl Thread {
    pub fn new(id: Tid, phase: Phase) -> Self {
        Self {
            process: id,
            leads_process: id.leads_process(),
            creator: None,
            is_guest: false,
            image: None,
            small: None,
            cloning: Cloning::default(),
            runtime: None,
            clone_flags: None,
            phase,
            parked: None,
            exit_word: 0,
            robust_list: None,
            last_list: 0,
            gathering: Gathering::default(),
            confinement: Confinement::default(),
            checking: Checking::default(),
            keeping: Keeping::default(),
            escort: None,
            broadcast: None,
            waits_since: None,
            sleep: None,
            noted_files: None,
            forced_attach: None,
            has_reported_signal: false,
            unchecked_signal: 0,
            has_finished: false,
            outlasts: Vec::new(),
            signalled: Vec::new(),
            tables: Vec::new(),
            continued: None,
        }
    }

    /// Whether its process keeps all of its memory local, however it grows.
    pub fn is_unpaged(&self) -> bool {
        self.image.is_none() && self.small.is_none()
    }

    /// Whether both are in one process. Its id may have been reused before the last of its threads' ends is read.
    pub fn is_beside(&self, other: &Self) -> bool {
        let memory = |thread: &Self| (thread.image, thread.small.as_ref().map(Arc::as_ptr));
        self.process == other.process && memory(self) == memory(other)
    }
}

impl Phase {
    pub fn is_starting_evictor(&self) -> bool {
        matches!(self, Self::InStub(injection) if injection.launching_since().is_some())
    }
}
