//! Resumes untraced threads, and gives [borrowed](super::loans) ones back.

use fatewire_gate::Place;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use crate::calls::inspect::is_debugged_elsewhere;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::is_restarting;
use crate::trace::Tracer;
use crate::trace::attach::state::ForcedAttach;
use crate::trace::control::Way;
use crate::trace::thread::Phase;

impl Tracer {
    /// Resumes an untraced or borrowed thread. Returns `None` for any other.
    pub(in crate::trace) fn resume_through_gate(&mut self, id: Tid, how: Resume) -> Option<Handled> {
        match self.control.way(&self.census, id) {
            Way::Traced => return None,
            Way::Borrowed => return Some(self.resume_borrowed(id, how)),
            Way::Untraced => {}
        }
        self.list_as_running(id);
        self.adjust_pace(id);
        let place = self.control.gate().waits.place(id);
        if self.control.frozen && matches!(place, Some(Place::Exit | Place::Summoned)) {
            self.census.thread(id).parked = Some(how);
            return Some(Ok(()));
        } else if self.control.frozen {
            // The gate's wait at an entry is bounded, so the thread makes its call, and stops after it.
            let _ = id.interrupt();
        }
        Some(id.resume(how).map_err(Into::into))
    }

    /// Lets a borrowed thread go on, and gives it back if its own code would come next. A freeze waits for that, since the
    /// waits of other threads for this one are bounded.
    pub(in crate::trace) fn resume_borrowed(&mut self, id: Tid, how: Resume) -> Handled {
        let thread = self.census.thread(id);
        let is_free =
            matches!(thread.phase, Phase::Running) && !matches!(thread.forced_attach, Some(ForcedAttach::Taken(..)));
        let signal = match how {
            Resume::Run(signal) if is_free => signal,
            Resume::Listen if is_free => 0,
            _ => return Ok(id.resume_unless_killed(how)?),
        };
        let registers = id.registers()?;
        if id.call().is_ok() && registers.orig_rax.cast_signed() >= 0 {
            return Ok(id.resume_unless_killed(Resume::UntilCallExit)?);
        } else if how == Resume::Run(0) && !is_restarting(&registers) && self.census.needs_tracer(id) {
            // This stop may be the stub's last, which cannot be handled twice. So any wait is at another.
            if self.census.wait_for_owner(id).is_err() && id.call().is_ok() {
                id.interrupt()?;
                return Ok(id.resume_unless_killed(how)?);
            } else if self.hand_over(id, registers)? {
                return Ok(());
            }
        }
        let gate = self.control.gate();
        gate.errands.remove(&id);
        gate.waits.pass.steering().set_lent(id.0, false)?;
        gate.waits.add(id);
        self.release_sharers(id);
        self.adjust_pace(id);
        self.list_as_running(id);
        if self.control.frozen {
            id.interrupt()?;
        }
        Ok(id.detach(signal)?)
    }

    /// Tells the guard of an untraced thread that is about to run, and freezes the program if the guard has acted already.
    pub(in crate::trace) fn list_as_running(&mut self, id: Tid) {
        if let Some(guard) = &self.control.guard {
            guard.set_running_untraced(id);
            if guard.has_acted() {
                self.freeze();
            }
        }
    }

    /// Has a borrowed thread install the filter, and then go on with `registers`. Returns false if a debugger has another of
    /// its threads.
    pub(in crate::trace) fn hand_over(&mut self, id: Tid, registers: Registers) -> Result<bool, Unhandled> {
        self.census.wait_for_owner(id)?;
        if is_debugged_elsewhere(id) {
            return Ok(false);
        }
        let filter = self.control.gate().full_filter.clone();
        self.install_filter(id, registers, &filter).map(|()| true)
    }
}
