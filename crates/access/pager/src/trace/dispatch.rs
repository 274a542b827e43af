//! Offers each stop to the handlers in turn, and keeps the stops that must wait.
//!
//! The order of the arms is the behaviour.

use std::time::Duration;

use fatewire_paging::Failure;
use fatewire_sys::ptrace::{Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::Tracer;
use super::attach::evictor::{is_lost_launcher, leaves_launcher};
use super::images::appoint_deputy;
use super::thread::{Phase, Thread};
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::signals::is_unseen;

impl Tracer {
    /// Deals with a stop, now or later.
    pub fn handle(&mut self, id: Tid, mut stop: Stop) {
        if let Some(guard) = &self.control.guard {
            guard.set_running(id, false);
            if stop == Stop::Signal(libc::SIGSTOP) && guard.has_stopped(id) {
                stop = Stop::Paused;
                if guard.has_discarded_continue(id) {
                    // SIGCONT in turn discards the stops that other threads have yet to take.
                    self.freeze();
                    let _ = id.signal_process(libc::SIGCONT);
                }
            }
        }
        if stop == Stop::CallExit && self.pass_interrupted_arrival(id) {
            return;
        }
        // A thread with a waiting stop reports another only if it was killed, or if an exec took over its id. Either
        // way the old stop is void.
        self.waiting.retain(|(waiter, _)| *waiter != id);
        self.blocking.forget_close(id);
        self.init.watch(id, stop);
        self.note_continued_call(id, stop);
        if let Some(thread) = self.census.threads.get_mut(&id) {
            thread.has_reported_signal = false;
            thread.unchecked_signal = 0;
            thread.keeping.begin_stop();
            thread.signalled.retain(|_| stop == Stop::Spawned);
        }
        // Load control keeps a thread stopped only if it was interrupted in a fault. One that is in a system call
        // continues.
        if self.load_control.was_asked(id)
            && stop == Stop::Paused
            && !self.control.dying
            && self.debugging.session.is_none()
            && self
                .census
                .threads
                .get(&id)
                .is_some_and(|it| matches!(it.phase, Phase::Running) && it.forced_attach.is_none())
            && id.registers().is_ok_and(|registers| registers.orig_rax.cast_signed() < 0)
        {
            return self.load_control.add_stopped(id);
        }
        self.attempt(id, stop);
    }

    pub(in crate::trace) fn dispatch(&mut self, id: Tid, stop: Stop) -> Handled {
        self.census.execing.remove(&id);
        self.helpers.watch_helpers(&self.census, &self.control, id, stop)?;
        self.end_forced_attach(id, stop)?;
        if self.helpers.follow_reaper(&self.census, &self.control, id, stop)? {
            return Ok(());
        }
        if let Stop::Exiting | Stop::Exited(_) | Stop::Killed(_) | Stop::Exec = stop {
            self.abandon_rest(id);
        }
        if let Stop::Exited(_) | Stop::Killed(_) | Stop::Exec = stop {
            self.lose_debuggee(id, stop);
        }
        if let Stop::Exited(_) | Stop::Killed(_) = stop {
            self.helpers.judge_evictors_end(&self.census, &self.control, &self.pager, id, stop);
            appoint_deputy(&mut self.census, &self.control, id);
            self.control.forget_in_gate(id);
            self.leave_image(id);
            self.census.threads.remove(&id);
            self.helpers.note_gone(id);
            return Ok(());
        }
        if stop == Stop::Exiting {
            self.record_killed_call(id)?;
            self.end_removal(id)?;
            self.note_last_state(id);
            let waits = self.helpers.must_go_later(id) || leaves_launcher(&mut self.census, &self.control, id);
            return if waits { Err(Unhandled::Wait) } else { self.finish_exit(id) };
        }
        if !self.control.dying && self.begin_forced_attach(id, stop)? {
            return Ok(());
        }
        if !self.control.dying
            && let Some(handled) = self.police_stub(id, stop)
        {
            return handled;
        }
        self.keep_robust_list(id)?;
        let waits_for_dump = self.census.threads.contains_key(&id) && self.census.waits_for_dump(id);
        let is_throttled = self.starvation.is_throttled(&self.census, id);
        let is_from_helper =
            stop == Stop::Signal(libc::SIGCHLD) && self.helpers.is_signal_from_helper(&self.census, id);
        let is_held = stop == Stop::Paused && self.is_held(id);
        let is_lost_launcher = is_lost_launcher(&self.census, id);
        let orphan_wait = if self.census.threads.len() <= 1 { ORPHAN_WAIT / 100 } else { ORPHAN_WAIT };
        let thread = self
            .census
            .threads
            .entry(id)
            .or_insert_with(|| Thread::new(id, Phase::Unclaimed(self.control.clock.now())));
        if self.control.dying {
            return Ok(id.signal_process(libc::SIGKILL)?);
        }
        match (&thread.phase, stop) {
            // The record of the first thread, whose id this is now, may have gone.
            (_, Stop::Exec) => self.begin_image(id),
            (&Phase::Unclaimed(since), _) if thread.leads_process && self.control.clock.since(since) > orphan_wait => {
                // The parent's report may itself be waiting.
                if self.waiting.iter().any(|(_, stop)| *stop == Stop::Spawned) {
                    return Err(Unhandled::Wait);
                }
                Ok(id.signal_process(libc::SIGKILL)?)
            }
            (Phase::Unclaimed(_), _) if is_lost_launcher => Ok(id.signal_process(libc::SIGKILL)?),
            (Phase::Unclaimed(_), _) => Err(Unhandled::Wait),
            _ if waits_for_dump => Err(Unhandled::Wait),
            (Phase::Running, Stop::Paused) if is_throttled || is_held => Err(Unhandled::Wait),
            (Phase::Finishing(_), _) if is_from_helper => self.follow_rest(id, Stop::Paused),
            (Phase::Finishing(_), _) => self.follow_rest(id, stop),
            (&Phase::Evictor(place), Stop::Spawned) => self.add_evictor_thread(id, place),
            (Phase::Evictor(_), _) => Ok(id.resume(Resume::Run(0))?),
            (Phase::Substituting(_), _) => self.follow_substitute(id, stop),
            (Phase::Shielded(_), _) => self.follow_shielded(id, stop),
            (Phase::Confining(_), _) => self.follow_seccomp(id, stop),
            (Phase::Piecing(_), _) => self.follow_pieces(id, stop),
            (Phase::Launcher, _) => self.follow_launcher(id, stop),
            (Phase::InStub(_), _) => self.follow_stub(id, stop),
            (&Phase::Starting { forked }, _) => {
                self.restore_clone_flags(id).and_then(|()| self.admit(id, stop, forked))
            }
            _ => self.follow_program(id, stop, is_from_helper),
        }
    }

    /// Handles a stop of a thread that runs the program's own code, or is in one of its calls.
    pub(in crate::trace) fn follow_program(&mut self, id: Tid, stop: Stop, is_from_helper: bool) -> Handled {
        let is_32_bit = self.census.is_32_bit(id);
        match stop {
            _ if let Some(handled) = self.follow_gate(id, stop) => handled,
            _ if let Some(handled) = self.widen_if_due(id, stop) => handled,
            Stop::CallEntry => self.route_call(id),
            Stop::CallExit => self.restore_clone_flags(id).and_then(|()| self.exit_call(id)),
            Stop::Spawned => self.claim_child(id),
            Stop::GroupStop(_) => {
                self.blocking.clear_for_closes(id);
                self.resume(id, Resume::Listen)
            }
            Stop::Signal(libc::SIGCHLD) if is_from_helper => self.resume_interrupted(id, 0),
            Stop::Signal(signal) if is_32_bit && !is_unseen(id, signal) => self.resume_32_bit(id, signal),
            _ if is_32_bit => self.resume_32_bit(id, 0),
            Stop::Signal(signal) => {
                let handled = (signal == libc::SIGSYS).then(|| self.complete_kill(id)).flatten();
                handled.or_else(|| self.trap(id, signal)).unwrap_or_else(|| self.resume_interrupted(id, signal))
            }
            _ => self.resume_interrupted(id, 0),
        }
    }

    pub(super) fn attempt(&mut self, id: Tid, stop: Stop) {
        let mut handled = self.dispatch(id, stop);
        loop {
            handled = match handled {
                Ok(()) => return,
                Err(Unhandled::Anew(next)) => self.dispatch(id, next),
                Err(Unhandled::Reroute) => self.route_call(id),
                Err(Unhandled::Wait) => return self.waiting.push_back((id, stop)),
                Err(Unhandled::Step(..)) if id.has_left_stop() => return,
                Err(Unhandled::Step(step, error)) => return self.pager.fail(Failure::step(step)(error)),
                Err(Unhandled::Fatal(failure)) => return self.pager.fail(failure),
            };
        }
    }
}

/// If a new process's parent has not reported it within this time, the parent was killed by SIGKILL. The new process,
/// which has never run, is killed too. A new thread dies with its parent anyway.
const ORPHAN_WAIT: Duration = Duration::from_secs(10);
