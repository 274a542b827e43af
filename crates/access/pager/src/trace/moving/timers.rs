//! Stops a parked process's timers of real time, and starts them again with their deadlines.
//!
//! CRIU would restore the time that was left, and lose the signal of one that expires during the dump.

use std::io;

use fatewire_checkpoint::clocks::{self, SECOND};
use fatewire_sys::proc;
use serde::{Deserialize, Serialize};

use super::injection::Caller;

/// The clocks that go on while a process is parked.
const REAL_CLOCKS: [i32; 6] = [
    libc::CLOCK_REALTIME,
    libc::CLOCK_MONOTONIC,
    libc::CLOCK_BOOTTIME,
    libc::CLOCK_REALTIME_ALARM,
    libc::CLOCK_BOOTTIME_ALARM,
    libc::CLOCK_TAI,
];
const MICROSECOND: i64 = 1000;

#[derive(Serialize, Deserialize)]
pub struct Timer {
    /// The id and the clock of a POSIX timer. `ITIMER_REAL` has none.
    posix: Option<(u32, i32)>,
    interval: i64,
    /// On the source's monotonic clock.
    deadline: Option<i64>,
}

/// An `itimerspec`, or with a larger `unit` an `itimerval`.
fn encode(times: [i64; 2], unit: i64) -> Vec<u8> {
    times.into_iter().flat_map(|it| [it / SECOND, it % SECOND / unit]).flat_map(i64::to_ne_bytes).collect()
}

fn decode(bytes: [u8; 32], unit: i64) -> [i64; 2] {
    let word = |at: usize| i64::from_ne_bytes(bytes.as_chunks().0[at]);
    [0, 2].map(|at| word(at).saturating_mul(SECOND).saturating_add(word(at + 1) * unit))
}

impl Timer {
    /// Sets the interval and the value, and returns the former ones.
    fn swap(&self, caller: &Caller, flags: i32, times: [i64; 2]) -> io::Result<[i64; 2]> {
        let unit = if self.posix.is_some() { 1 } else { MICROSECOND };
        let (new, flags) = (caller.place(&encode(times, unit))?, flags.cast_unsigned().into());
        let old = caller.fetch(|old| match self.posix {
            Some((id, _)) => caller.call(libc::SYS_timer_settime, [id.into(), flags, new, old, 0]),
            None => caller.call(libc::SYS_setitimer, [libc::ITIMER_REAL.cast_unsigned().into(), new, old, 0, 0]),
        });
        Ok(decode(old?, unit))
    }

    pub fn stop_all(caller: &Caller) -> io::Result<Vec<Self>> {
        let text = std::fs::read_to_string(format!("/proc/{}/timers", caller.id.0))?;
        let listed = format!("\n{text}");
        let posix = listed.split("\nID: ").skip(1).filter_map(|entry| {
            Some((entry.lines().next()?.parse().ok()?, proc::word_after(entry, "ClockID:")?.parse().ok()?))
        });
        let stop = |posix| {
            let this = Self { posix, interval: 0, deadline: None };
            let [interval, left] = this.swap(caller, 0, [0; 2])?;
            // A periodic `ITIMER_REAL` rests until its signal has been delivered.
            let left = if left == 0 && posix.is_none() { interval } else { left };
            Ok(Self { interval, deadline: (left > 0).then(|| clocks::now()[0].saturating_add(left)), ..this })
        };
        posix.filter(|(_, clock)| REAL_CLOCKS.contains(clock)).map(Some).chain([None]).map(stop).collect()
    }

    /// Starts it on a host whose monotonic clock is `skew` behind the source's.
    pub fn start(&self, caller: &Caller, skew: i64) -> io::Result<()> {
        self.deadline.map_or(Ok(()), |deadline| self.start_at(caller, deadline - skew))
    }

    /// Starts it again in the process in which it was stopped. The kernel drops the `pending` signal of a timer that has been
    /// set since, unless that expires again.
    pub fn resume(&self, caller: &Caller, pending: &[[u32; 32]]) -> io::Result<()> {
        let is_own =
            |it: &[u32; 32]| it[2].cast_signed() == libc::SI_TIMER && self.posix.is_some_and(|(id, _)| id == it[4]);
        match self.deadline {
            Some(next) if self.interval > 0 && pending.iter().any(is_own) => {
                self.start_at(caller, next - self.interval)
            }
            None if pending.iter().any(is_own) => self.start_at(caller, clocks::now()[0]),
            _ => self.start(caller, 0),
        }
    }

    fn start_at(&self, caller: &Caller, deadline: i64) -> io::Result<()> {
        let left = deadline - clocks::now()[0];
        let Some((_, clock)) = self.posix else {
            return self.swap(caller, 0, [self.interval, left.max(MICROSECOND)]).map(drop);
        };
        let now =
            caller.fetch(|time| caller.call(libc::SYS_clock_gettime, [clock.cast_unsigned().into(), time, 0, 0, 0]))?;
        self.swap(caller, libc::TIMER_ABSTIME, [self.interval, decode(now, 1)[0].saturating_add(left).max(1)]).map(drop)
    }
}
