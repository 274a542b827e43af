//! When a thread with nothing to do should poll, and when it should sleep.
//!
//! Waking a sleeping core costs more than a whole page operation, so a thread that has just had work polls for a
//! moment. It yields between polls, because the thread that it waits for often shares its core.

use crate::now;
use fatewire_wire::Time;
use rustix::event::epoll::{self, EventFlags};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::time::Duration;

/// Links and descriptors served in one turn. The kernel rotates through the rest.
const EVENTS_PER_TURN: usize = 256;

/// Work that comes less often than this is not worth polling for.
const GAP_MAX: Duration = Duration::from_millis(2);

/// A yield that takes longer than this gave the core to a thread that will not give it back soon. A sleeper would
/// have been woken ahead of that thread, so polling does harm. A partner that works through a batch takes less.
const YIELD_MAX: Duration = Duration::from_millis(1);

/// Polling stops for this many times as long as such a yield took, which bounds the share of time so lost.
const BACK_OFF: u32 = 100;

/// The longest that polling stops for.
const BACK_OFF_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Idle {
    /// The longest that one wait polls.
    pub window: Duration,
    not_before: Time,
}

impl Idle {
    /// Polls until `found` is true, or until it is better to sleep.
    pub fn poll(&mut self, start: Time, until: Time, mut found: impl FnMut(Time) -> bool) -> bool {
        let (mut last, end) = (start, until.min(start + self.window));
        while self.not_before <= last && last < end {
            if found(last) {
                return true;
            }
            std::thread::yield_now();
            let time = now();
            if time.since(last) > YIELD_MAX {
                self.not_before = time + (time.since(last) * BACK_OFF).min(BACK_OFF_MAX);
            }
            last = time;
        }
        false
    }

    /// Learns from a wait that began at `start` and had to sleep until `time`.
    pub fn slept(&mut self, start: Time, time: Time) {
        if time.since(start) > GAP_MAX {
            self.not_before = self.not_before.max(time + self.window);
        }
    }
}

/// Adds the tokens that are ready to `events`. A signal ends the wait early.
pub fn wait(poller: &OwnedFd, events: &mut Vec<(u64, EventFlags)>, timeout: Option<Duration>) {
    let timeout = timeout.and_then(|timeout| timeout.try_into().ok());
    match epoll::wait(poller, &mut [MaybeUninit::uninit(); EVENTS_PER_TURN], timeout.as_ref()) {
        Ok((ready, _)) => events.extend(ready.iter().map(|event| (event.data.u64(), event.flags))),
        Err(rustix::io::Errno::INTR) => {}
        Err(error) => panic!("epoll_pwait2 failed, and Linux has had it since 5.11: {error}"),
    }
}
