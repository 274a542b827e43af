//! Decides the calls that the copy of a program's seccomp filter leaves to the tracer. See [`crate::calls::permits`].

use fatewire_sys::ptrace::{Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use crate::calls::outcome::Handled;
use crate::calls::permits::TAG;
use crate::trace::Tracer;
use crate::trace::thread::Phase;

impl Tracer {
    /// Handles a call that a copy has left to the tracer, or that breaks the rules of [`super::escort`], on a thread that
    /// runs the stub. Returns `None` for any other stop. Elsewhere a marked call fails like any that the program's own
    /// filter sends to a tracer.
    pub(in crate::trace) fn police_stub(&mut self, id: Tid, stop: Stop) -> Option<Handled> {
        if stop != Stop::CallEntry {
            return self.check_escorted(id, stop);
        }
        const USER_MODE_ONLY: u64 = 1;
        let phase = &self.census.threads.get(&id)?.phase;
        if !matches!(phase, Phase::InStub(_) | Phase::Launcher | Phase::Evictor(_)) || id.call().ok()?.2 != TAG {
            return None;
        }
        let call = id.registers().ok()?;
        let is_needed = match (phase, call.orig_rax.cast_signed()) {
            (Phase::InStub(injection), libc::SYS_io_uring_setup) => injection.needs_ring(),
            (Phase::Launcher, libc::SYS_userfaultfd) => call.rdi == USER_MODE_ONLY,
            _ => false,
        };
        Some(if is_needed { self.resume(id, Resume::Run(0)) } else { self.answer(id, call, -libc::ENOSYS) })
    }
}
