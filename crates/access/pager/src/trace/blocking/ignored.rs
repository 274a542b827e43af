//! Discards a signal that was ignored when it was sent, before its action changes.
//!
//! The kernel queues such a signal for a traced process, and looks at its action only when a thread takes it. A lone thread
//! takes it before it runs on, but another thread could stop ignoring it first. So that thread's `sigaction` waits until no
//! thread has the signal pending, is stopped for it, or has been resumed with it and may have yet to look.

use std::time::Duration;

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::interrupt;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::again;
use crate::calls::signals::SignalSets;
use crate::trace::Tracer;

/// The longest that a `sigaction` waits. The thread that has the signal may be in a call that waits for this one.
const WAIT_MAX: Duration = Duration::from_secs(10);

impl Tracer {
    /// Handles the entry to a call that sets the action of `signal`.
    pub(in crate::trace) fn enter_new_action(&mut self, id: Tid, signal: i32) -> Handled {
        if !(1..=64).contains(&signal) || self.census.is_alone(id) {
            return self.resume(id, Resume::Run(0));
        }
        let (own, bit, now) = (SignalSets::of(id), 1 << (signal - 1), self.control.clock.now());
        // One that sleeps has looked. One that runs, or that its cgroup has frozen, will have by its next stop.
        let may_yet_look = |it: &Tid| {
            self.census.threads.get(it).is_some_and(|thread| thread.unchecked_signal == signal)
                && matches!(proc::state(*it), Some('R' | 'D'))
                && interrupt(&self.census, *it).is_ok()
        };
        // In this order, because a thread stops as it takes the signal.
        let has_any = |threads: Vec<Tid>| {
            threads.iter().any(|it| SignalSets::of(*it).pending() & bit != 0)
                || threads.iter().any(|it| it.is_stopped_for(signal))
                || threads.iter().any(may_yet_look)
        };
        if own.pending() & own.ignored != 0 {
            // It takes them on its way back to the call.
            id.set_registers(&again(id.registers()?))?;
        } else if own.ignored & bit != 0 && has_any(proc::threads(id)) {
            let since = *self.census.thread(id).waits_since.get_or_insert(now);
            if self.control.clock.since(since) < WAIT_MAX {
                return Err(Unhandled::Wait);
            }
        }
        self.census.thread(id).waits_since = None;
        self.resume(id, Resume::Run(0))
    }
}
