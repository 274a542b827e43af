//! Shields the calls that an interruption would spoil for good. Such a call runs with the ignored signals blocked, and
//! stops when it returns, so a freeze need not interrupt it either.

use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::state::Shielded;
use crate::calls::descriptor::wants_credentials;
use crate::calls::outcome::Handled;
use crate::calls::registers::{again, has, is_restarting};
use crate::calls::remainder::is_interruption;
use crate::calls::signals::SignalSets;
use crate::trace::Tracer;
use crate::trace::thread::Phase;

impl Tracer {
    /// Has a thread make the call that it is entering. It backs out first, which uses up any interrupt that was sent to it
    /// while it was stopped.
    pub(super) fn shield(&mut self, id: Tid) -> Handled {
        let ignored = SignalSets::of(id).ignored;
        let mask = id.swap_signal_mask(u64::MAX)?;
        id.set_registers(&again(id.registers()?))?;
        self.census.thread(id).phase =
            Phase::Shielded(Box::new(Shielded { mask, for_call: Some(mask | ignored), after: None }));
        self.resume(id, Resume::UntilCallExit)
    }

    /// Has a thread whose call has ended make `call` with every signal blocked, and then return with `after`.
    pub(in crate::trace) fn insert_call(&mut self, id: Tid, stop: Stop, call: Registers, after: Registers) -> Handled {
        id.set_registers(&again(call))?;
        let shielded = Shielded { mask: id.swap_signal_mask(u64::MAX)?, for_call: None, after: Some(after) };
        self.census.thread(id).phase = Phase::Shielded(Box::new(shielded));
        if stop == Stop::CallExit { self.resume(id, Resume::UntilCallExit) } else { self.follow_shielded(id, stop) }
    }

    /// Handles the entry to a `recvmsg` that waits for all of its bytes and their sender's credentials, which an
    /// interruption drops. Returns `None` for any other.
    pub(in crate::trace) fn enter_whole_receive(&mut self, id: Tid) -> Option<Handled> {
        let call = id.registers().ok()?;
        (has(call.rdx, libc::MSG_WAITALL) && !has(call.rdx, libc::MSG_DONTWAIT) && wants_credentials(id, call.rdi))
            .then(|| self.shield(id))
    }

    pub(in crate::trace) fn follow_shielded(&mut self, id: Tid, stop: Stop) -> Handled {
        let Phase::Shielded(shielded) = &mut self.census.thread(id).phase else { return Ok(()) };
        match stop {
            Stop::CallExit if id.is_entering_call() => {
                shielded.for_call.take().map(|mask| id.swap_signal_mask(mask)).transpose()?;
                return self.resume(id, Resume::UntilCallExit);
            }
            Stop::CallExit if shielded.for_call.is_none() => {}
            // The kernel queues a blocked signal again. The interrupt brings a stop from which to follow the call.
            Stop::Signal(signal) => return id.interrupt().map(|()| self.resume(id, Resume::Run(signal)))?,
            Stop::GroupStop(_) => return self.resume(id, Resume::Listen),
            _ => return self.resume(id, Resume::UntilCallExit),
        }
        let now = id.registers()?;
        self.check_arrivals(id, &now)?;
        self.blocking.locks.end_close(&self.census, &self.control, id);
        if let Phase::Shielded(shielded) = std::mem::replace(&mut self.census.thread(id).phase, Phase::Running) {
            id.swap_signal_mask(shielded.mask)?;
            let after = shielded.after.unwrap_or(now);
            id.set_registers(&after)?;
            // Only the kernel's signal handling turns a result that asks for a restart into one.
            if is_interruption(after.rax.cast_signed()) || is_restarting(&after) {
                id.interrupt()?;
            }
        }
        self.resume(id, Resume::Run(0))
    }
}
