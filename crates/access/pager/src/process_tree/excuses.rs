//! Tells a container's crash from a death that its manager has asked for.
//!
//! A manager stops a container with a signal, and sends SIGKILL when its patience ends. Any other SIGKILL is a crash. Nothing in
//! runc's command line says which is which.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

/// How long any stop counts as under way. The defaults of managers and of systemd are at most 90 s.
const STOP_LASTS: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Excuses {
    /// The signal with which the manager asks for a stop, if that is known.
    stop_signal: Option<i32>,
    /// A bit for each signal by which init may die without having crashed.
    signals: u128,
    /// When the last signal came that may have begun a stop.
    stopped: Option<Instant>,
    /// The process that last asked for what can only be a stop. It may wait for any time.
    stopper: Option<OwnedFd>,
}

fn lives(process: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
}

impl Excuses {
    pub fn new(stop_signal: Option<i32>) -> Self {
        Self { stop_signal, ..Self::default() }
    }

    pub fn cover(&self, signal: i32) -> bool {
        self.signals >> signal & 1 == 1
    }

    pub fn add(&mut self, signal: i32) {
        self.signals |= 1_u128.unbounded_shl(signal.cast_unsigned());
    }

    /// Takes note of a signal for which the process `manager` has called the runtime.
    pub fn note(&mut self, signal: i32, manager: i32, now: Instant) {
        let is_stop = signal == libc::SIGTERM || Some(signal) == self.stop_signal;
        // Some images stop at these, and a JVM prints its threads at the second.
        let may_be_stop = self.stop_signal.is_none() && matches!(signal, libc::SIGINT | libc::SIGQUIT);
        if is_stop || may_be_stop {
            self.stopped = Some(now);
        }
        if is_stop && let Some(stopper) = Pid::from_raw(manager).and_then(|it| pidfd_open(it, PidfdFlags::empty()).ok())
        {
            self.stopper = Some(stopper);
        }
        if signal != libc::SIGKILL
            || self.stopped.is_some_and(|since| now - since < STOP_LASTS)
            || self.stopper.as_ref().is_some_and(lives)
        {
            self.add(signal);
        }
    }
}

#[cfg(test)]
mod tests {
    use libc::{SIGKILL, SIGQUIT, SIGTERM};

    use super::*;

    #[test]
    fn only_a_stop_that_is_under_way_excuses_a_kill() {
        for (stop_signal, signal, has_sender_gone, seconds, is_excused) in [
            (Some(SIGTERM), SIGQUIT, false, 1, false),
            (Some(SIGQUIT), SIGQUIT, false, 3600, true),
            (None, SIGQUIT, false, 90, true),
            (None, SIGQUIT, false, 3600, false),
            (None, SIGTERM, false, 3600, true),
            (None, SIGTERM, true, 90, true),
            (None, SIGTERM, true, 3600, false),
        ] {
            let (mut excuses, began) = (Excuses::new(stop_signal), Instant::now());
            let mut sender = std::process::Command::new("sleep").arg("60").spawn().unwrap();
            excuses.note(signal, sender.id().cast_signed(), began);
            let mut end = || sender.kill().and_then(|()| sender.wait()).unwrap();
            has_sender_gone.then(&mut end);
            excuses.note(SIGKILL, 0, began + Duration::from_secs(seconds));
            end();
            assert_eq!(excuses.cover(SIGKILL), is_excused, "{stop_signal:?} {signal} {has_sender_gone} {seconds}");
        }
    }
}
