//! Lets a stopped thread go on, by whichever `Way` it is followed, unless the program is frozen.

use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::Tracer;
use super::memory::call::Call;
use super::thread::{Phase, Thread};
use crate::calls::outcome::Handled;

impl Tracer {
    pub(in crate::trace) fn resume(&mut self, id: Tid, how: Resume) -> Handled {
        if let Some(thread) = self.census.threads.get_mut(&id).filter(|it| matches!(it.phase, Phase::Running)) {
            thread.tables.clear();
        }
        if !self.control.is_untraced(id) {
            self.census
                .threads
                .get_mut(&id)
                .into_iter()
                .flat_map(|it| &mut it.sleep)
                .for_each(|it| it.is_sealed = false);
        }
        if self.census.must_widen(id) {
            id.interrupt()?;
        }
        let Some(how) = self.debugging.adjust_resume_for_debugger(&self.census, id, how) else { return Ok(()) };
        if let Some(handled) = self.resume_through_gate(id, how) {
            return handled;
        }
        let how = self.escort(id, how);
        if let Some(guard) = &self.control.guard {
            // These stop again before they run any user code. An exec may also give up the thread's id.
            let will_stop = |it: &Thread| matches!(it.phase, Phase::Shielded(_) | Phase::Calling(Call::Exec));
            // Before the command has begun there is no user code to stop, and the guard's SIGSTOP could outlast the tracing.
            guard.set_running(id, self.control.started && !self.census.threads.get(&id).is_none_or(will_stop));
            if guard.has_acted() {
                self.freeze();
            }
        }
        if self.control.frozen {
            self.census.thread(id).parked = Some(how);
            return Ok(());
        }
        id.resume_unless_killed(how)?;
        self.release_robust_list(id);
        Ok(())
    }

    /// Skips the system call that the thread is about to enter, and makes it return `result`.
    pub(in crate::trace) fn answer(&mut self, id: Tid, call: Registers, result: i32) -> Handled {
        id.set_registers(&Registers { orig_rax: u64::MAX, rax: i64::from(result).cast_unsigned(), ..call })?;
        self.resume(id, Resume::Run(0))
    }

    /// Has the thread make `call` in place of its own, and then go on with the registers `after`.
    pub(in crate::trace) fn substitute(&mut self, id: Tid, call: Registers, after: Registers) -> Handled {
        id.set_registers(&call)?;
        self.census.thread(id).phase = Phase::Substituting(Box::new(after));
        self.resume(id, Resume::UntilCallExit)
    }
}
