//! Removes the SIGCHLD that an evictor's exit sends to a *reaper*: a process of the program that has adopted the
//! evictor.
//!
//! The reaper may read signals with `signalfd` or `sigwait`, which the tracer does not see. So all of the reaper's
//! threads are kept stopped while the evictor exits. One of them is then resumed with only SIGCHLD unblocked. It stops
//! for that signal before it runs any user code, and the tracer discards the signal.

use std::time::Duration;

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::Helpers;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::again;
use crate::trace::blocking::interrupt;
use crate::trace::census::Census;
use crate::trace::clock::Moment;
use crate::trace::control::Control;
use crate::trace::thread::Phase;

/// The longest that a reaper is kept stopped. It is generous because the evictor's exit may have to free all of a
/// process's memory.
const PAUSE_MAX: Duration = Duration::from_secs(5);

/// The calls whose entry may be waiting for the pause to end. The thread that is to take the signal backs out of one, and
/// makes it again afterwards.
const MAY_WAIT: [i64; 6] =
    [libc::SYS_wait4, libc::SYS_waitid, libc::SYS_close, libc::SYS_close_range, libc::SYS_dup2, libc::SYS_dup3];

/// A reaper that is kept stopped while one evictor exits.
pub struct ReaperPause {
    evictor: Tid,
    reaper: Tid,
    threads: Vec<Tid>,
    since: Moment,
    stage: Stage,
    /// Whether a real child of the reaper has exited meanwhile, so that its SIGCHLD may have merged with the evictor's.
    has_news: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The evictor has yet to end.
    Ending,
    /// The signal has been sent. Once a thread has been chosen to take it, that thread is advanced to a stop at which
    /// it can.
    Sent(Option<Tid>),
    /// This thread is about to take the signal, after which this signal mask is restored.
    Taking(Tid, u64),
}

impl Helpers {
    /// Stops the reaper's threads, and waits until none of them can read a signal. The evictor may then leave its exit
    /// stop.
    pub fn pause_reaper(&mut self, census: &Census, control: &Control, reaper: Tid, evictor: Tid) -> Handled {
        self.reaper_pause.take_if(|pause| control.clock.since(pause.since) > PAUSE_MAX && pause.evictor != evictor);
        if control.dying || census.is_leaving(reaper) {
            return Ok(());
        }
        let pause = self.reaper_pause.get_or_insert_with(|| {
            let threads = proc::threads(reaper).into_iter().filter(|id| interrupt(census, *id).is_ok()).collect();
            ReaperPause { evictor, reaper, threads, since: control.clock.now(), stage: Stage::Ending, has_news: false }
        });
        let is_awake = |id: &Tid| matches!(proc::state(*id), Some('R' | 'S')) || id.is_entering_call();
        if pause.evictor != evictor
            || (control.clock.since(pause.since) < PAUSE_MAX && pause.threads.iter().any(is_awake))
        {
            return Err(Unhandled::Wait);
        }
        Ok(())
    }

    /// Whether the SIGCHLD of this evictor has yet to be removed, and that can happen while `waiter` stays stopped.
    pub(in crate::trace) fn is_pausing_for(&self, control: &Control, evictor: Tid, waiter: Tid) -> bool {
        self.reaper_pause.as_ref().is_some_and(|pause| {
            pause.evictor == evictor && !pause.threads.contains(&waiter) && control.clock.since(pause.since) < PAUSE_MAX
        })
    }

    /// Examines any thread's stop while a reaper is paused, and returns whether it has handled that stop.
    pub fn follow_reaper(
        &mut self,
        census: &Census,
        control: &Control,
        id: Tid,
        stop: Stop,
    ) -> Result<bool, Unhandled> {
        let is_evictor = self.reaper_pause.is_some() && self.is_evictor(id);
        let Some(pause) = &mut self.reaper_pause else { return Ok(false) };
        let has_ended = matches!(stop, Stop::Exited(_) | Stop::Killed(_));
        if has_ended && id == pause.evictor {
            pause.stage = Stage::Sent(None);
        } else if has_ended && proc::parent(id) == Some(pause.reaper) {
            pause.has_news |= !is_evictor;
        }
        if !pause.threads.contains(&id) {
            return Ok(false);
        }
        // An exec leaves one thread, which has the main thread's id.
        if stop == Stop::Exec {
            pause.threads = vec![id];
        }
        let is_gone = has_ended || stop == Stop::Exiting;
        match pause.stage {
            // A thread that was interrupted while already stopped reports one more stop before it checks for signals.
            Stage::Taking(taker, _)
                if taker == id && stop == Stop::Paused && proc::is_pending_for_process(id, libc::SIGCHLD) =>
            {
                return Ok(id.resume_unless_killed(Resume::Run(0)).map(|()| true)?);
            }
            Stage::Taking(taker, mask) if taker == id => {
                let has_news = self.reaper_pause.take().is_some_and(|pause| pause.has_news);
                return if has_ended { Ok(false) } else { self.take_signal(census, id, stop, mask, has_news) };
            }
            Stage::Taking(..) if !is_gone => return Err(Unhandled::Wait),
            _ if is_gone => pause.threads.retain(|thread| *thread != id),
            _ if control.dying || control.clock.since(pause.since) > PAUSE_MAX => pause.threads.clear(),
            // The thread is entering a resumed blocking call, which could read the signal. It makes that call now, before
            // the signal is sent, and the interrupt cuts the call short again.
            Stage::Ending if id.is_entering_call() => id.interrupt()?,
            Stage::Sent(chosen) if chosen.is_none_or(|chosen| chosen == id || !pause.threads.contains(&chosen)) => {
                pause.stage = Stage::Sent(Some(id));
                return self.approach_signal(census, id, stop);
            }
            _ => return Err(Unhandled::Wait),
        }
        self.reaper_pause.take_if(|pause| pause.threads.is_empty());
        Ok(false)
    }

    fn approach_signal(&mut self, census: &Census, id: Tid, stop: Stop) -> Result<bool, Unhandled> {
        let is_running = census.is_running(id);
        let is_free =
            census.threads.get(&id).is_some_and(|it| matches!(it.phase, Phase::Running | Phase::Finishing(_)));
        if matches!(stop, Stop::GroupStop(_)) || !proc::is_pending_for_process(id, libc::SIGCHLD) {
            self.reaper_pause = None;
        } else if stop == Stop::CallEntry && is_running && MAY_WAIT.contains(&id.registers()?.orig_rax.cast_signed()) {
            id.set_registers(&again(id.registers()?))?;
            id.interrupt()?;
            return Ok(id.resume_unless_killed(Resume::Run(0)).map(|()| true)?);
        } else if stop != Stop::Paused {
            id.interrupt()?;
        } else if is_free {
            let mask = id.swap_signal_mask(!(1 << (libc::SIGCHLD - 1)))?;
            if let Some(pause) = &mut self.reaper_pause {
                pause.stage = Stage::Taking(id, mask);
            }
            return Ok(id.resume_unless_killed(Resume::Run(0)).map(|()| true)?);
        }
        Ok(false)
    }

    /// Restores the signal mask, and discards the SIGCHLD if it is only about the evictor. Otherwise the signal is
    /// delivered, or queued again if the mask blocks it.
    fn take_signal(
        &mut self,
        census: &Census,
        id: Tid,
        stop: Stop,
        mask: u64,
        has_news: bool,
    ) -> Result<bool, Unhandled> {
        id.swap_signal_mask(mask)?;
        if stop != Stop::Signal(libc::SIGCHLD) {
            return Ok(false);
        }
        let is_dropped = self.was_sent_by_helper(id) && !has_news && !self.has_own_child_in(census, id, &['T', 't']);
        if !is_dropped && mask >> (libc::SIGCHLD - 1) & 1 == 0 {
            return Ok(false);
        }
        // Interrupt the thread, so that it stops once more. Any blocking call that was cut short is resumed from that
        // stop.
        id.interrupt()?;
        Ok(id.resume_unless_killed(Resume::Run(if is_dropped { 0 } else { libc::SIGCHLD })).map(|()| true)?)
    }
}
