//! Stops and steps a process on behalf of a debugger, which cannot attach with ptrace because the pager already has.
//! See [`crate::gdb`].

use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;

use fatewire_sys::ptrace::Resume;
use fatewire_sys::thread::Tid;
use fatewire_sys::{proc, untrusted};
use foldhash::HashMap;
use rustix::fs::OFlags;
use rustix::net::{self, AddressFamily, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};

use super::blocking::interrupt;
use super::census::Census;
use super::thread::{Phase, Thread};

/// Enough for the ids of 60,000 threads.
pub const MESSAGE_BYTES_MAX: usize = 1 << 18;
pub const REQUEST_BYTES_MAX: usize = 1024;
const ADDRESS_PREFIX: &str = "fatewire-debug-";

/// A debugger's request. It may send these once it has received [`Report::Ready`] and has sent its descriptor of the
/// process's `/proc/PID/mem`.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Stop every thread, and report which have stopped so far.
    Suspend,
    /// Resume the threads. The thread `step` runs a single instruction, and with `alone` the others stay stopped.
    Run { step: Option<i32>, alone: bool },
    /// Return a suspended thread's `Tracee::state`, after replacing it with `new` if that is given.
    State { thread: i32, new: Option<Vec<u8>> },
}

#[derive(Serialize, Deserialize)]
pub enum Report {
    /// The caller may now send its descriptor.
    Ready,
    Suspending {
        suspended: Vec<i32>,
        running: usize,
    },
    State(Option<Vec<u8>>),
    /// A thread has hit a breakpoint, finished a step, or received a signal that would dump core. The other threads are
    /// being stopped.
    Trapped {
        thread: i32,
        signal: i32,
    },
    Exited(u8),
    Killed(i32),
}

/// The abstract address at which a tracer listens.
pub fn address(tracer: i32) -> rustix::io::Result<SocketAddrUnix> {
    SocketAddrUnix::new_abstract_name(format!("{ADDRESS_PREFIX}{tracer}").as_bytes())
}

/// The ids in the addresses of all tracers. Those that most likely started just before `process` come first.
pub fn listeners(process: i32) -> Vec<i32> {
    let sockets = std::fs::read("/proc/net/unix").unwrap_or_default();
    let id = |line: &str| line.rsplit_once(" @")?.1.strip_prefix(ADDRESS_PREFIX)?.parse().ok();
    let mut ids: Vec<i32> = String::from_utf8_lossy(&sockets).lines().filter_map(id).collect();
    ids.sort_unstable_by_key(|id| process.wrapping_sub(*id).cast_unsigned());
    ids.dedup();
    ids
}

pub fn listen() -> rustix::io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?;
    untrusted::allow_descriptors(&socket, false);
    net::bind(&socket, &address(rustix::thread::gettid().as_raw_pid())?)?;
    net::listen(&socket, 1).map(|()| socket)
}

/// A connection from a debugger. There is one at a time, and a new connection replaces one that has not yet proved its
/// right to debug.
pub struct Session {
    pub(super) socket: OwnedFd,
    pub(super) process: Option<Tid>,
    pub(super) suspending: bool,
    /// The suspended threads, each with how it is to be resumed.
    pub(super) suspended: HashMap<Tid, Resume>,
    pub(super) step: Option<Tid>,
    pub(super) alone: bool,
}

impl Session {
    pub(super) fn covers(&self, id: Tid) -> bool {
        self.process.is_some_and(|process| proc::is_thread_of(id, process))
    }

    pub(super) fn tell(&self, report: &Report) {
        let message = postcard::to_stdvec(report).expect("a report is plain data");
        if net::send(&self.socket, &message, SendFlags::DONTWAIT | SendFlags::NOSIGNAL).is_err() {
            // The next read then ends the session.
            let _ = net::shutdown(&self.socket, net::Shutdown::Both);
        }
    }
}

/// Authorises a debugger, and returns the process whose `/proc/PID/mem` it sent. Having that file open for writing
/// proves that the caller passed the kernel's ptrace check.
///
/// The check may predate an exec that gave the process more privilege, so the caller must also still own the file.
pub fn owner(memory: OwnedFd, socket: &OwnedFd, threads: &HashMap<Tid, Thread>) -> Option<Tid> {
    let is_writable = rustix::fs::fcntl_getfl(&memory).ok()? & OFlags::RWMODE == OFlags::RDWR;
    // Check the path before anything else, because `fstat` on a file from another file system could block.
    let path = std::fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&memory))).ok()?;
    let id = Tid(path.to_str()?.strip_prefix("/proc/")?.strip_suffix("/mem")?.parse().ok()?);
    let thread = threads.get(&id).filter(|thread| thread.leads_process && !thread.is_unpaged() && is_writable)?;
    let (real, caller) = (std::fs::metadata(path).ok()?, fatewire_sys::peer::of(socket).ok()?);
    if !caller.uid.is_root() && (caller.uid.as_raw(), caller.gid.as_raw()) != (real.uid(), real.gid()) {
        return None;
    }
    let given = File::from(memory).metadata().ok()?;
    ((given.dev(), given.ino()) == (real.dev(), real.ino()) && !matches!(thread.phase, Phase::Launcher)).then_some(id)
}

/// The tracer's side of `fatewire debug`.
pub struct Debugging {
    /// The socket on which debuggers connect. It is `None` if another process has taken its name.
    pub(super) listener: Option<OwnedFd>,
    pub(super) session: Option<Session>,
}

impl Debugging {
    pub(super) fn new() -> Self {
        Self { listener: listen().ok(), session: None }
    }

    /// Whether a debugger is connected to the thread's process.
    pub(super) fn is_debugged(&self, id: Tid) -> bool {
        self.session.as_ref().is_some_and(|session| session.covers(id))
    }

    /// When one of these is readable, call `Tracer::serve_debugger`.
    pub fn debugger_sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        let debug_listener = self.listener.iter().filter(|_| !untrusted::closes_are_behind());
        debug_listener.chain(self.session.iter().map(|session| &session.socket)).map(AsFd::as_fd)
    }

    /// Interrupts the process's running threads, and returns how many have yet to stop.
    pub(super) fn suspend(&mut self, census: &Census) -> usize {
        let Some(session) = &mut self.session else { return 0 };
        session.suspending = true;
        session.step = None;
        let others = census.threads.keys().filter(|id| !session.suspended.contains_key(id) && session.covers(**id));
        others.filter(|id| !proc::is_dying(**id) && interrupt(census, **id).is_ok()).count()
    }

    /// Adjusts how a thread is resumed to what the debugger asked for. Returns `None` if the thread must stay stopped.
    pub(super) fn adjust_resume_for_debugger(&mut self, census: &Census, id: Tid, how: Resume) -> Option<Resume> {
        let Some(session) = self.session.as_mut().filter(|session| session.covers(id)) else { return Some(how) };
        // Let a traced call finish first, because the space's other threads may be waiting for it.
        if !matches!(census.threads[&id].phase, Phase::Running | Phase::Finishing(_)) {
            return Some(how);
        }
        match how {
            Resume::Run(signal) if session.step == Some(id) => Some(Resume::Step(signal)),
            _ if session.step == Some(id) || !(session.suspending || session.alone) => Some(how),
            // The thread has a breakpoint's SIGTRAP pending. Let it take that now, or the signal would kill it if the
            // debugger detached.
            Resume::Run(0) if proc::is_about_to_get(id, libc::SIGTRAP) => Some(how),
            _ => {
                session.suspended.insert(id, how);
                None
            }
        }
    }
}

/// Returns the socket if its peer is root or owns one of the task's processes, and otherwise closes it.
pub fn check_caller(census: &Census, socket: OwnedFd) -> Option<OwnedFd> {
    let owns = |user: u32, id: &Tid| std::fs::metadata(format!("/proc/{}", id.0)).is_ok_and(|it| it.uid() == user);
    let user = fatewire_sys::peer::of(&socket).map(|caller| caller.uid);
    if user.is_ok_and(|user| user.is_root() || census.threads.keys().any(|id| owns(user.as_raw(), id))) {
        return Some(socket);
    }
    untrusted::close(socket);
    None
}
