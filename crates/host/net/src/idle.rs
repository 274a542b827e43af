//! Decides whether an idle thread polls for work or sleeps.
//!
//! Waking a sleeping core costs more than a whole page operation, so a thread that has just had work polls for a
//! moment. It yields between polls if the thread that it waits for may share its core, and otherwise yields only
//! occasionally.
//!
//! A port is *frugal* while its cores are scarce, and never polls. It says so in its rings, and a lane that serves only such
//! ports does not poll either. The two must agree, or a thread that spins for a page could keep its sleeping lane off the core.
//!
//! A lane is pinned to its core, so it sleeps with a raised scheduling weight, in order to wake ahead of any thread
//! that has moved there. It polls with the ordinary weight, because a yield by a heavy thread gives too little time to
//! a tenant on that core.

use crate::migration::{self, Migration};
use crate::now;
use fatewire_sys::priority::{self, Priority};
use fatewire_sys::scheduling::NICE_BOOST;
use fatewire_wire::Time;
use rustix::event::epoll::{self, EventFlags};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::time::Duration;

/// The most epoll events handled in one turn. The kernel reports the others in later turns, in rotation.
const EVENTS_PER_TURN: usize = 256;

/// Polling is not worthwhile for work that arrives at intervals of more than this many windows.
const WINDOWS_PER_GAP: u32 = 2;

/// For how long a lane remembers that it has had input from another host.
const DISTANT_MEMORY: Duration = Duration::from_millis(2);

/// After such a gap, the next waits poll for only the window divided by this, which is enough to
/// catch a new burst.
const WINDOW_DIVISOR_AFTER_GAP: u32 = 8;

/// While its yields find no other thread to run, a thread doubles the time between them, up to this limit.
const YIELD_INTERVAL_MAX: Duration = Duration::from_micros(50);

/// A yield that takes longer than this has run another thread.
const SWITCH_MIN: Duration = Duration::from_micros(2);

/// A yield that takes longer than this is *slow*: the core went to a thread that kept it. Sleeping would have been
/// better, because a thread that wakes preempts such a thread.
const YIELD_MAX: Duration = Duration::from_micros(500);

/// This many slow yields in close succession are tolerated, because a peer that works through a batch causes them.
const SLOW_YIELDS_TOLERATED: u32 = 2;

/// No batch takes this long. A thread that keeps the core for longer is using whole time slices, and would do so again
/// at every yield.
const TIME_SLICE_MIN: Duration = Duration::from_micros(1500);

/// A lost time slice counts as this many slow yields in close succession. That stops polling for four times the lost
/// time.
const SLOW_YIELDS_PER_SLICE: u32 = SLOW_YIELDS_TOLERATED + 2;

/// The longest time for which polling is suspended.
const BACK_OFF_MAX: Duration = Duration::from_millis(200);

/// For how long a lane remembers that it has served a port of either kind.
const PORT_MEMORY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Idle {
    /// The longest time for which one wait polls.
    pub window: Duration,
    /// The least window after input from another host. A blade's lane then shares its core with no pipeline.
    pub distant_window: Duration,
    distant_until: Time,
    /// Whether the thread's machine currently forbids polling. See [`fatewire_wire::Machine::may_poll`].
    pub is_forbidden: bool,
    /// See [`fatewire_wire::Machine::wants_its_core`].
    pub wants_its_core: bool,
    /// Whether, since its last wait, the thread has done something that may have woken another thread on its core.
    pub woke_peer: bool,
    /// Present on a lane that polls only after it has moved to an idle core.
    pub migration: Option<Migration>,
    /// Whether this is a frugal port.
    pub is_frugal: bool,
    /// Until when a lane remembers a frugal port, and any other.
    frugal_until: Time,
    eager_until: Time,
    /// Whether this is a lane whose ports were all frugal at its last request.
    has_only_frugal_ports: bool,
    next_yield: Time,
    yield_interval: Duration,
    /// If the thread may be boosted, its original nice value and whether it is boosted now.
    boost: Option<(i32, bool)>,
    not_before: Time,
    short_window_until: Time,
    /// The number of slow yields in close succession so far, and the time until which another one would continue that
    /// streak.
    streak: u32,
    streak_until: Time,
}

impl Idle {
    /// Raises the calling thread's weight for the times when it is not polling, if it has the privilege.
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

    /// Polls `found` until it returns true, until the time `until`, or until the polling window that began at `start`
    /// ends. The window is short or empty if other threads have lately wanted this core. Returns whether work was
    /// found.
    pub fn poll(&mut self, start: Time, until: Time, mut found: impl FnMut(Time) -> bool) -> bool {
        if let Some(migration) = &mut self.migration {
            migration.turn(start);
        }
        if std::mem::take(&mut self.woke_peer) {
            self.next_yield = start;
            self.yield_interval = Duration::ZERO;
        }
        let mut last = start;
        while last < until && last < self.poll_until(start) {
            if found(last) {
                return true;
            }
            last = now();
            if last >= self.next_yield {
                last = self.yield_core(last);
            }
        }
        if let Some(migration) = self.migration.as_mut().filter(|_| last < until) {
            migration.go_home();
        }
        self.set_boosted(true);
        false
    }

    /// The time at which a wait that began at `start` stops polling.
    #[inline]
    fn poll_until(&self, start: Time) -> Time {
        if self.is_forbidden || self.is_frugal || (self.eager_until..self.frugal_until).contains(&start) {
            start
        } else if self.migration.as_ref().is_some_and(Migration::is_away) {
            start + migration::PERIOD
        } else if start < self.not_before {
            start
        } else if start < self.distant_until && self.window < self.distant_window {
            start + self.distant_window
        } else if start < self.short_window_until {
            start + self.window / WINDOW_DIVISOR_AFTER_GAP
        } else {
            start + self.window
        }
    }

    /// Yields the core, and returns the time afterwards.
    fn yield_core(&mut self, before: Time) -> Time {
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

    /// Records a yield that lasted for `took`. Suspends polling if another thread keeps taking the core, and doubles
    /// the suspension each time that this happens again.
    fn yielded(&mut self, time: Time, took: Duration) {
        if took <= YIELD_MAX {
            return;
        }
        self.streak = if time <= self.streak_until + took { self.streak.saturating_add(1) } else { 1 };
        if took > TIME_SLICE_MIN {
            self.streak = self.streak.max(SLOW_YIELDS_PER_SLICE);
        }
        if let Some(beyond) = self.streak.checked_sub(SLOW_YIELDS_TOLERATED + 1) {
            self.not_before = time + took.saturating_mul(2_u32.saturating_pow(beyond + 1)).min(BACK_OFF_MAX);
        }
        self.streak_until = self.not_before.max(time) + 2 * took;
    }

    /// Records that sending took from `start` to `end`. A send that wakes a peer on this core can lose the core, just
    /// as a yield can.
    #[inline]
    pub fn sent(&mut self, start: Time, end: Time) {
        if end.since(start) > TIME_SLICE_MIN {
            self.yielded(end, end.since(start));
        }
    }

    /// Records that a port's requests arrived at `time`.
    #[inline]
    pub fn served(&mut self, time: Time, is_frugal: bool) {
        let until = if is_frugal { &mut self.frugal_until } else { &mut self.eager_until };
        *until = time + PORT_MEMORY;
        self.has_only_frugal_ports = time >= self.eager_until;
    }

    /// What the thread says of itself in its rings.
    #[inline]
    pub fn shows_as_frugal(&self) -> bool {
        self.is_frugal || self.has_only_frugal_ports && !self.wants_its_core
    }

    /// Records that input from another host arrived at `time`.
    #[inline]
    pub fn heard_from_afar(&mut self, time: Time) {
        self.distant_until = time + DISTANT_MEMORY;
    }

    /// Records that a wait which began at `start` slept until `time`.
    pub fn slept(&mut self, start: Time, time: Time) {
        if time.since(start) > WINDOWS_PER_GAP * self.window {
            self.short_window_until = time + self.window;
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

    /// Returns the milliseconds for which polling is suspended after each of several yields. Each yield lasts for
    /// `took`, and begins `gap` after polling has resumed.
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
    fn a_lane_sleeps_only_while_all_its_ports_are_frugal() {
        let (mut idle, start) = (Idle { window: BATCH, ..Idle::default() }, Time(1_000_000_000));
        for (millis, is_frugal, polls) in [(0, true, false), (1, false, true), (2, true, true), (30, true, false)] {
            let time = start + millis * BATCH;
            idle.served(time, is_frugal);
            assert_eq!((idle.poll_until(time) > time, idle.shows_as_frugal()), (polls, !polls));
        }
        idle.wants_its_core = true;
        assert!(!idle.shows_as_frugal());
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
