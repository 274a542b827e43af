//! Hides the pager's helper processes from the program's `kill` calls.
//!
//! A helper blocks every signal, and the tracer discards SIGSTOP for it, so only SIGKILL could harm it. However,
//! `kill(-1)` with any signal would reveal that a helper exists by succeeding.

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::HashSet;

use crate::calls::outcome::Handled;
use crate::calls::registers::{again, int};
use crate::trace::Tracer;

/// A `kill(-1, SIGKILL)` that the tracer has turned into one `kill` for each process, so as to skip the helpers. The
/// program's thread makes those calls, so the kernel still checks its permissions.
#[derive(Default)]
pub struct Broadcast {
    /// The processes that have been found, by their ids in the caller's namespace.
    found: HashSet<u32>,
    /// The processes in `found` that have not been killed yet.
    left: Vec<u32>,
}

impl Tracer {
    pub(in crate::trace) fn enter_kill(&mut self, id: Tid) -> Handled {
        let registers = id.registers()?;
        let (target, signal) = (int(registers.rdi), int(registers.rsi));
        let caller = proc::PidView::of(id);
        let broadcast = self.census.thread(id).broadcast.take();
        if target != -1 {
            // A helper leads its own process group, so a negative target can name it too.
            let is_target =
                |helper: &Tid| self.is_helper(*helper) && caller.id_of(*helper) == Some(target.unsigned_abs());
            if self.census.threads.keys().any(is_target) {
                return self.answer(id, registers, -libc::ESRCH);
            }
        } else if signal == libc::SIGKILL {
            return self.kill_next(id, registers, &caller, broadcast.unwrap_or_default());
        } else if self.others(&caller).next().is_none() {
            return self.answer(id, registers, -libc::ESRCH);
        }
        self.resume(id, Resume::Run(0))
    }

    fn kill_next(&mut self, id: Tid, call: Registers, caller: &proc::PidView, mut state: Box<Broadcast>) -> Handled {
        // A process may have forked just before it was killed, so the search goes on until it finds nothing new.
        if state.left.is_empty() {
            state.left = self.others(caller).filter(|pid| state.found.insert(*pid)).collect();
        }
        let Some(pid) = state.left.pop() else {
            return self.answer(id, call, if state.found.is_empty() { -libc::ESRCH } else { 0 });
        };
        self.census.thread(id).broadcast = Some(state);
        self.substitute(id, Registers { rdi: pid.into(), ..call }, again(call))
    }

    /// The processes that `kill(-1)` is meant for.
    fn others(&self, caller: &proc::PidView) -> impl Iterator<Item = u32> {
        let visible = proc::processes().filter(|id| !self.is_helper(*id)).filter_map(|id| caller.id_of(id));
        visible.filter(|pid| *pid != 1 && Some(*pid) != caller.own_id())
    }
}
