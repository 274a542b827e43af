//! Obeys a debugger's requests. See [`super::debug`].

use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;
use fatewire_sys::untrusted;
use foldhash::HashMap;
use rustix::net::{self, RecvFlags, SocketFlags};

use super::Tracer;
use super::debug::{REQUEST_BYTES_MAX, Report, Request, Session, check_caller, owner};
use super::gate::Handover;
use super::thread::Phase;
use crate::calls::outcome::Handled;
use crate::calls::passing::receive_descriptor;
use crate::calls::signals::dumps_core;

impl Tracer {
    pub fn serve_debugger(&mut self) {
        self.meet_newcomers();
        self.obey_debugger();
        let caller = self
            .debugging
            .listener
            .as_ref()
            .and_then(|debug_listener| net::accept_with(debug_listener, SocketFlags::CLOEXEC).ok());
        let caller = caller.and_then(|socket| check_caller(&self.census, socket));
        if let Some(socket) =
            caller.filter(|_| self.debugging.session.as_ref().is_none_or(|session| session.process.is_none()))
        {
            let suspended = HashMap::default();
            untrusted::allow_descriptors(&socket, true);
            let session = Session { socket, process: None, suspending: false, suspended, step: None, alone: false };
            self.debugging.session.insert(session).tell(&Report::Ready);
        }
    }

    pub(in crate::trace) fn obey_debugger(&mut self) {
        let Some(session) = &mut self.debugging.session else { return };
        if session.process.is_none() {
            let memory = receive_descriptor(&session.socket);
            if !memory.as_ref().is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock) {
                session.process = memory.ok().and_then(|memory| owner(memory, &session.socket, &self.census.threads));
                self.debugging.session.take_if(|session| session.process.is_none());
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
                    Some(Handover::Done) => self.debugging.suspend(&self.census),
                    Some(Handover::UnderWay) => 1,
                    _ => return self.end_session(),
                };
                if let Some(session) = &self.debugging.session {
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

    pub(in crate::trace) fn end_session(&mut self) {
        for (id, how) in self.debugging.session.take().into_iter().flat_map(|session| session.suspended) {
            self.end_suspension(id, how);
        }
    }

    pub(in crate::trace) fn end_suspension(&mut self, id: Tid, how: Resume) {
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
    pub(in crate::trace) fn lose_debuggee(&mut self, id: Tid, stop: Stop) {
        let Some(session) = &mut self.debugging.session else { return };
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

    /// Reports a core-dumping signal to the debugger, and returns `None` if there is none to report. Any signal but
    /// SIGTRAP is delivered when the thread resumes.
    pub(in crate::trace) fn trap(&mut self, id: Tid, signal: i32) -> Option<Handled> {
        let session = self.debugging.session.as_mut().filter(|session| dumps_core(signal) && session.covers(id))?;
        if !matches!(self.census.threads[&id].phase, Phase::Running) || self.census.threads[&id].has_reported_signal {
            return None;
        }
        let is_late = session.suspending;
        if !is_late {
            session.tell(&Report::Trapped { thread: id.0, signal });
            self.debugging.suspend(&self.census);
        } else if signal == libc::SIGTRAP && id.has_met_breakpoint() {
            // The debugger is told of one stop at a time. Rewind this thread over the `int3`, so that it hits the
            // breakpoint again if that is still set.
            let _ = id.registers().and_then(|now| id.set_registers(&Registers { rip: now.rip - 1, ..now }));
        }
        Some(self.resume(id, Resume::Run(if signal == libc::SIGTRAP { 0 } else { signal })))
    }
}
