//! Completes a kill that the copy of a program's seccomp filter has turned into a trap. See [`crate::calls::kills`].

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;
use libc::{SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_KILL_THREAD};

use crate::calls::kills::MARK;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::again;
use crate::trace::Tracer;
use crate::trace::thread::{Phase, Thread};

impl Tracer {
    /// Handles a SIGSYS that stands in for a kill, and returns `None` for any other.
    pub(in crate::trace) fn complete_kill(&mut self, id: Tid) -> Option<Handled> {
        let now = id.registers().ok().filter(|_| id.is_trapped_by_filter())?;
        // A thread that is waiting for its pages has been rewound already.
        if now.orig_rax.cast_signed() < 0 && now.r9 >> 32 == u64::from(MARK) {
            return Some(self.dump_core(id, 0));
        }
        let thread = self.census.threads.get(&id)?;
        // Another thread may have installed a filter for this one, which the tracer has yet to record.
        let is_installing = |it: &Thread| it.image == thread.image && matches!(it.phase, Phase::Confining(Some(_)));
        let kills_process = |call| thread.confinement.gives(SECCOMP_RET_KILL_PROCESS, call);
        let kills = |call| kills_process(call) || thread.confinement.gives(SECCOMP_RET_KILL_THREAD, call);
        if !kills(&now) {
            return self.census.threads.values().any(is_installing).then_some(Err(Unhandled::Wait));
        }
        let marked = Registers { r9: u64::from(MARK) << 32 | now.r9 & u64::from(u32::MAX), ..now };
        if !kills(&marked) || kills_process(&marked) != kills_process(&now) {
            return Some(id.signal_process(libc::SIGKILL).map_err(Unhandled::from));
        }
        let is_last = || proc::threads(id).into_iter().all(|other| other == id || self.census.is_leaving(other));
        let dumps = proc::core_limit(id) > 0 && (kills_process(&now) || is_last());
        // No handler may run in between.
        Some(match id.swap_signal_mask(u64::MAX).and_then(|_| id.set_registers(&again(marked))) {
            Err(error) => Err(error.into()),
            Ok(()) if dumps => self.dump_core(id, 0),
            Ok(()) => self.resume(id, Resume::Run(0)),
        })
    }
}
