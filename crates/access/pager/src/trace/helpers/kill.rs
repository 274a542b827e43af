//! Hides the pager's helper processes from the program's `kill` calls.
//!
//! A helper blocks every signal, and the tracer discards SIGSTOP for it, so only SIGKILL could harm it. However,
//! `kill(-1)` with any signal would reveal that a helper exists by succeeding.

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::Helpers;
use super::broadcast::Broadcast;
use crate::calls::outcome::Handled;
use crate::calls::registers::{again, int};
use crate::trace::Tracer;
use crate::trace::census::Census;

impl Tracer {
    pub(in crate::trace) fn enter_kill(&mut self, id: Tid) -> Handled {
        let registers = id.registers()?;
        let (target, signal) = (int(registers.rdi), int(registers.rsi));
        let caller = proc::PidView::of(id);
        let broadcast = self.census.thread(id).broadcast.take();
        if target != -1 {
            // A helper leads its own process group, so a negative target can name it too.
            let is_target = |helper: &Tid| {
                self.helpers.is_helper(&self.census, *helper) && caller.id_of(*helper) == Some(target.unsigned_abs())
            };
            if self.census.threads.keys().any(is_target) {
                return self.answer(id, registers, -libc::ESRCH);
            }
        } else if signal == libc::SIGKILL {
            return self.kill_next(id, registers, &caller, broadcast.unwrap_or_default());
        } else if others(&self.census, &self.helpers, &caller).next().is_none() {
            return self.answer(id, registers, -libc::ESRCH);
        }
        self.resume(id, Resume::Run(0))
    }

    fn kill_next(&mut self, id: Tid, call: Registers, caller: &proc::PidView, mut state: Box<Broadcast>) -> Handled {
        // A process may have forked just before it was killed, so the search goes on until it finds nothing new.
        if state.left.is_empty() {
            state.left = others(&self.census, &self.helpers, caller).filter(|pid| state.found.insert(*pid)).collect();
        }
        let Some(pid) = state.left.pop() else {
            return self.answer(id, call, if state.found.is_empty() { -libc::ESRCH } else { 0 });
        };
        self.census.thread(id).broadcast = Some(state);
        self.substitute(id, Registers { rdi: pid.into(), ..call }, again(call))
    }
}

/// The processes that `kill(-1)` is meant for.
fn others(census: &Census, helpers: &Helpers, caller: &proc::PidView) -> impl Iterator<Item = u32> {
    let visible = proc::processes().filter(|id| !helpers.is_helper(census, *id)).filter_map(|id| caller.id_of(id));
    visible.filter(|pid| *pid != 1 && Some(*pid) != caller.own_id())
}
