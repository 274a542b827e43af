//! Stops and steps a process on behalf of a debugger, which cannot attach with ptrace because the pager already has.
//! See [`crate::gdb`].

use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;

use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;
use fatewire_sys::{proc, untrusted};
use foldhash::HashMap;
use rustix::fs::OFlags;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};

use super::Tracer;
use super::blocking::finish::interrupt;
use super::gate::Handover;
use super::thread::{Phase, Thread};
use crate::calls::outcome::Handled;
use crate::calls::passing::receive_descriptor;
use crate::calls::signals::dumps_core;

/// Enough for the ids of 60,000 threads.
pub const MESSAGE_BYTES_MAX: usize = 1 << 18;
const REQUEST_BYTES_MAX: usize = 1024;
const ADDRESS_PREFIX: &str = "fatewire-debug-";

/// A debugger's request. It may send these once it has received [`Report::Ready`] and has sent its descriptor of the
/// process's `/proc/PID/mem`.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Stop every thread, and report which have stopped so far.
    Suspend,
    /// Resume the threads. The thread `step` runs a single instruction, and with `alone` the others stay stopped.
    Run { step: Option<i32>, alone: bool },
    /// Return a suspended thread's [`Tracee::state`], after replacing it with `new` if that is given.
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
    socket: OwnedFd,
    process: Option<Tid>,
    suspending: bool,
    /// The suspended threads, each with how it is to be resumed.
    suspended: HashMap<Tid, Resume>,
    step: Option<Tid>,
    alone: bool,
}

impl Session {
    fn covers(&self, id: Tid) -> bool {
        self.process.is_some_and(|process| proc::is_thread_of(id, process))
    }

    fn tell(&self, report: &Report) {
        let message = postcard::to_stdvec(report).expect("a report is plain data");
        if net::send(&self.socket, &message, SendFlags::DONTWAIT | SendFlags::NOSIGNAL).is_err() {
            // The next read then ends the session.
            let _ = net::shutdown(&self.socket, net::Shutdown::Both);
        }
    }
}

impl Tracer {
    /// Whether a debugger is connected to the thread's process.
    pub(super) fn is_debugged(&self, id: Tid) -> bool {
        self.session.as_ref().is_some_and(|session| session.covers(id))
    }

    /// When one of these is readable, call [`Tracer::serve_debugger`].
    pub fn debugger_sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        let debug_listener = self.debug_listener.iter().filter(|_| !untrusted::closes_are_behind());
        debug_listener.chain(self.session.iter().map(|session| &session.socket)).map(AsFd::as_fd)
    }

    pub fn serve_debugger(&mut self) {
        self.meet_newcomers();
        self.obey_debugger();
        let caller = self
            .debug_listener
            .as_ref()
            .and_then(|debug_listener| net::accept_with(debug_listener, SocketFlags::CLOEXEC).ok());
        let caller = caller.and_then(|socket| self.check_caller(socket));
        if let Some(socket) = caller.filter(|_| self.session.as_ref().is_none_or(|session| session.process.is_none())) {
            let suspended = HashMap::default();
            untrusted::allow_descriptors(&socket, true);
            let session = Session { socket, process: None, suspending: false, suspended, step: None, alone: false };
            self.session.insert(session).tell(&Report::Ready);
        }
    }

    /// Returns the socket if its peer is root or owns one of the task's processes, and otherwise closes it.
    fn check_caller(&self, socket: OwnedFd) -> Option<OwnedFd> {
        let owns = |user: u32, id: &Tid| std::fs::metadata(format!("/proc/{}", id.0)).is_ok_and(|it| it.uid() == user);
        let user = fatewire_sys::peer::of(&socket).map(|caller| caller.uid);
        if user.is_ok_and(|user| user.is_root() || self.census.threads.keys().any(|id| owns(user.as_raw(), id))) {
            return Some(socket);
        }
        untrusted::close(socket);
        None
    }

    fn obey_debugger(&mut self) {
        let Some(session) = &mut self.session else { return };
        if session.process.is_none() {
            let memory = receive_descriptor(&session.socket);
            if !memory.as_ref().is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock) {
                session.process = memory.ok().and_then(|memory| owner(memory, &session.socket, &self.census.threads));
                self.session.take_if(|session| session.process.is_none());
            }
            return;
        }
        let mut message = [0; REQUEST_BYTES_MAX];
        let request = match net::recv(&session.socket, &mut message, RecvFlags::DONTWAIT) {
            Err(rustix::io::Errno::AGAIN) => return,
            received => received.ok().and_then(|(length, _)| postcard::from_bytes(&message[..length]).ok()),
        };
        match request {
            None => self.end_session(),
            Some(Request::Suspend) => {
                let running = match session.process.map(|process| self.prepare_for_debugger(process)) {
                    Some(Handover::Done) => self.suspend(),
                    Some(Handover::UnderWay) => 1,
                    _ => return self.end_session(),
                };
                if let Some(session) = &self.session {
                    session.tell(&Report::Suspending {
                        suspended: session.suspended.keys().map(|id| id.0).collect(),
                        running,
                    });
                }
            }
            Some(Request::Run { step, alone }) => {
                session.suspending = false;
                session.step = step.map(Tid);
                session.alone = alone;
                for (id, how) in std::mem::take(&mut session.suspended) {
                    self.end_suspension(id, how);
                }
            }
            Some(Request::State { thread, new }) => {
                let id = Some(Tid(thread)).filter(|id| session.suspended.contains_key(id));
                let id = id.filter(|id| new.is_none_or(|new| id.set_state(&new).is_ok()));
                session.tell(&Report::State(id.and_then(|id| id.state().ok())));
                if let Some((id, Ok(registers))) = id.map(|id| (id, id.registers())) {
                    self.amend_rest(id, &registers);
                }
            }
        }
    }

    /// Interrupts the process's running threads, and returns how many have yet to stop.
    fn suspend(&mut self) -> usize {
        let Some(session) = &mut self.session else { return 0 };
        session.suspending = true;
        session.step = None;
        let others =
            self.census.threads.keys().filter(|id| !session.suspended.contains_key(id) && session.covers(**id));
        others.filter(|id| !proc::is_dying(**id) && interrupt(&self.census.threads, **id).is_ok()).count()
    }

    fn end_session(&mut self) {
        for (id, how) in self.session.take().into_iter().flat_map(|session| session.suspended) {
            self.end_suspension(id, how);
        }
    }

    fn end_suspension(&mut self, id: Tid, how: Resume) {
        match how {
            // Handle the signal as without a debugger, which brings the pages back for the dump.
            Resume::Run(signal) if dumps_core(signal) && self.census.threads.contains_key(&id) => {
                self.census.thread(id).has_reported_signal = true;
                self.waiting.push_back((id, Stop::Signal(signal)));
            }
            // Resuming fails only for a thread that has been killed.
            _ => drop(self.resume(id, how)),
        }
    }

    /// Updates the debug session when a thread has exited or called exec.
    pub(super) fn lose_debuggee(&mut self, id: Tid, stop: Stop) {
        let Some(session) = &mut self.session else { return };
        session.suspended.remove(&id);
        if session.process == Some(id) {
            match stop {
                Stop::Exited(code) => session.tell(&Report::Exited(code)),
                Stop::Killed(signal) => session.tell(&Report::Killed(signal)),
                _ => {}
            }
            self.end_session();
        } else if session.step == Some(id) {
            // The thread that was being stepped has gone, so its step will never finish. Report a stop of another
            // thread, or the debugger could wait for ever.
            if let Some(other) = session.suspended.keys().next() {
                session.tell(&Report::Trapped { thread: other.0, signal: 0 });
            }
        }
    }

    /// Adjusts how a thread is resumed to what the debugger asked for. Returns `None` if the thread must stay stopped.
    pub(super) fn adjust_resume_for_debugger(&mut self, id: Tid, how: Resume) -> Option<Resume> {
        let Some(session) = self.session.as_mut().filter(|session| session.covers(id)) else { return Some(how) };
        // Let a traced call finish first, because the space's other threads may be waiting for it.
        if !matches!(self.census.threads[&id].phase, Phase::Running | Phase::Finishing(_)) {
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

    /// Reports a core-dumping signal to the debugger, and returns `None` if there is none to report. Any signal but
    /// SIGTRAP is delivered when the thread resumes.
    pub(super) fn trap(&mut self, id: Tid, signal: i32) -> Option<Handled> {
        let session = self.session.as_mut().filter(|session| dumps_core(signal) && session.covers(id))?;
        if !matches!(self.census.threads[&id].phase, Phase::Running) || self.census.threads[&id].has_reported_signal {
            return None;
        }
        let is_late = session.suspending;
        if !is_late {
            session.tell(&Report::Trapped { thread: id.0, signal });
            self.suspend();
        } else if signal == libc::SIGTRAP && id.has_met_breakpoint() {
            // The debugger is told of one stop at a time. Rewind this thread over the `int3`, so that it hits the
            // breakpoint again if that is still set.
            let _ = id.registers().and_then(|now| id.set_registers(&Registers { rip: now.rip - 1, ..now }));
        }
        Some(self.resume(id, Resume::Run(if signal == libc::SIGTRAP { 0 } else { signal })))
    }
}

/// Authorises a debugger, and returns the process whose `/proc/PID/mem` it sent. Having that file open for writing
/// proves that the caller passed the kernel's ptrace check.
///
/// The check may predate an exec that gave the process more privilege, so the caller must also still own the file.
fn owner(memory: OwnedFd, socket: &OwnedFd, threads: &HashMap<Tid, Thread>) -> Option<Tid> {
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
