//! When a thread with nothing to do should poll, and when it should sleep.
//!
//! Waking a sleeping core costs more than a whole page operation, so a thread that has just had work polls for a
//! moment. It yields between polls if the thread that it waits for may share its core, and otherwise only now and then.
//!
//! A lane cannot leave its core, so it sleeps with a high weight, and then wakes ahead of whatever has moved in. It polls
//! with an ordinary one, since a yield from a heavy thread gives a tenant on that core too little.

use crate::migration::{self, Migration};
use crate::now;
use fatewire_sys::priority::{self, Priority};
use fatewire_sys::scheduling::NICE_BOOST;
use fatewire_wire::Time;
use rustix::event::epoll::{self, EventFlags};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::time::Duration;

/// Links and descriptors served in one turn. The kernel rotates through the rest.
const EVENTS_PER_TURN: usize = 256;

/// Work that comes less often than this is not worth polling for.
const GAP_MAX: Duration = Duration::from_millis(2);

/// The first waits after such a gap poll for only one part in this many of the window, in case a burst has begun.
const DOUBT: u32 = 8;

/// While its yields run nobody else, a thread doubles the time between them up to this.
const YIELD_INTERVAL_MAX: Duration = Duration::from_micros(50);

/// A yield that takes longer than this has run another thread.
const SWITCH_MIN: Duration = Duration::from_micros(2);

/// A yield that takes longer than this gave the core to a thread that did not give it back soon. A sleeper would have
/// been woken ahead of that thread.
const YIELD_MAX: Duration = Duration::from_micros(500);

/// So many slow yields in close succession are put down to a partner that works through a batch.
const SLOW_YIELDS_EXCUSED: u32 = 2;

/// No batch takes this long, so a thread that has had the core for longer would take it again at every yield.
const TIME_SLICE_MIN: Duration = Duration::from_micros(1500);

/// Such a loss counts as this many slow yields in close succession, which stops polling for four times as long.
const SLOW_YIELDS_PER_SLICE: u32 = SLOW_YIELDS_EXCUSED + 2;

/// The longest that polling stops for.
const BACK_OFF_MAX: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Idle {
    /// The longest that one wait polls.
    pub window: Duration,
    /// The thread's machine does not let it poll at present.
    pub is_forbidden: bool,
    /// The thread has done something since its last wait that may have woken another on its core.
    pub woke_peer: bool,
    /// It is set on a lane that polls only on a core that is migration.
    pub migration: Option<Migration>,
    next_yield: Time,
    yield_interval: Duration,
    /// The thread's own niceness, if it may be boosted, and whether it is.
    boost: Option<(i32, bool)>,
    not_before: Time,
    doubtful_until: Time,
    /// Slow yields in close succession, and until when the next would be one more of them.
    streak: u32,
    streak_until: Time,
}

impl Idle {
    /// Favours the calling thread whenever it does not poll, if it has the privilege.
    pub fn boost(&mut self) {
        self.boost = rustix::process::getpriority_process(None).ok().map(|nice| (nice, false));
        self.set_boosted(true);
    }

    #[inline]
    fn set_boosted(&mut self, wanted: bool) {
        if let Some((nice, _)) = self.boost.filter(|(_, boosted)| *boosted != wanted) {
            let set = priority::set(Priority::Nice(if wanted { nice - NICE_BOOST } else { nice }));
            self.boost = set.ok().map(|()| (nice, wanted));
        }
    }

    /// Polls until `found` is true, or until it is better to sleep.
    pub fn poll(&mut self, start: Time, until: Time, mut found: impl FnMut(Time) -> bool) -> bool {
        if let Some(migration) = &mut self.migration {
            migration.turn(start);
        }
        if std::mem::take(&mut self.woke_peer) {
            (self.next_yield, self.yield_interval) = (start, Duration::ZERO);
        }
        let mut last = start;
        while last < until && last < self.poll_until(start) {
            if found(last) {
                return true;
            }
            last = now();
            if last >= self.next_yield {
                last = self.give_way(last);
            }
        }
        if let Some(migration) = self.migration.as_mut().filter(|_| last < until) {
            migration.go_home();
        }
        self.set_boosted(true);
        false
    }

    /// When a wait that began at `start` stops polling.
    #[inline]
    fn poll_until(&self, start: Time) -> Time {
        if self.is_forbidden {
            start
        } else if self.migration.as_ref().is_some_and(Migration::is_away) {
            start + migration::PERIOD
        } else if start < self.not_before {
            start
        } else if start < self.doubtful_until {
            start + self.window / DOUBT
        } else {
            start + self.window
        }
    }

    /// Yields, and returns the time afterwards.
    fn give_way(&mut self, before: Time) -> Time {
        self.set_boosted(false);
        std::thread::yield_now();
        let time = now();
        let took = time.since(before);
        self.yield_interval = if took > SWITCH_MIN {
            Duration::ZERO
        } else {
            (2 * self.yield_interval).clamp(SWITCH_MIN, YIELD_INTERVAL_MAX)
        };
        self.next_yield = time + self.yield_interval;
        if let Some(migration) = self.migration.as_mut().filter(|_| took > SWITCH_MIN) {
            migration.lost(time, took);
        }
        self.yielded(time, took);
        time
    }

    /// Stops polling once another thread keeps taking the core, and for twice as long each time that it is still there.
    fn yielded(&mut self, time: Time, took: Duration) {
        if took <= YIELD_MAX {
            return;
        }
        self.streak = if time <= self.streak_until + took { self.streak.saturating_add(1) } else { 1 };
        if took > TIME_SLICE_MIN {
            self.streak = self.streak.max(SLOW_YIELDS_PER_SLICE);
        }
        if let Some(beyond) = self.streak.checked_sub(SLOW_YIELDS_EXCUSED + 1) {
            self.not_before = time + took.saturating_mul(2_u32.saturating_pow(beyond + 1)).min(BACK_OFF_MAX);
        }
        self.streak_until = self.not_before.max(time) + 2 * took;
    }

    /// Learns from writes that took from `start` to `end`. One that wakes a peer on this core can lose the core too.
    #[inline]
    pub fn sent(&mut self, start: Time, end: Time) {
        if end.since(start) > TIME_SLICE_MIN {
            self.yielded(end, end.since(start));
        }
    }

    /// Learns from a wait that began at `start` and had to sleep until `time`.
    pub fn slept(&mut self, start: Time, time: Time) {
        if time.since(start) > GAP_MAX {
            self.doubtful_until = time + self.window;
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

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: Duration = Duration::from_millis(1);
    const SLICE: Duration = Duration::from_millis(3);

    /// How long polling stops after each of some yields that each `took` so long, and begin `gap` after it has resumed.
    fn pauses(took: Duration, gap: Duration, yields: usize) -> Vec<u128> {
        let (mut idle, mut time) = (Idle::default(), Time(1_000_000_000));
        let mut pause = || {
            time = time.max(idle.not_before) + gap + took;
            idle.yielded(time, took);
            idle.not_before.since(time).as_millis()
        };
        (0..yields).map(|_| pause()).collect()
    }

    #[test]
    fn batches_stop_polling_only_if_they_keep_coming_and_then_ever_longer() {
        assert_eq!(pauses(BATCH, 10 * BATCH, 50), [0; 50]);
        assert_eq!(pauses(BATCH, Duration::ZERO, 100)[..11], [0, 0, 2, 4, 8, 16, 32, 64, 128, 200, 200]);
    }

    #[test]
    fn a_lost_time_slice_stops_polling_at_once_and_for_longer_only_if_the_thread_stays() {
        assert_eq!(pauses(SLICE, 10 * SLICE, 50), [12; 50]);
        assert_eq!(pauses(SLICE, Duration::ZERO, 100)[..7], [12, 24, 48, 96, 192, 200, 200]);
    }

    #[test]
    fn a_write_stops_polling_only_if_it_lost_a_time_slice() {
        let (mut idle, start) = (Idle { window: BATCH, ..Idle::default() }, Time(1_000_000_000));
        for (took, polls) in [(BATCH, true), (SLICE, false)] {
            idle.sent(start, start + took);
            assert_eq!(idle.poll_until(start + took) > start + took, polls);
        }
    }
}
