//! Describes a timerfd by its deadline, and makes it again.

use crate::clocks::{self, Pair, nanos, timespec};
use crate::inspect::{info, number};
use rustix::time::{Itimerspec, TimerfdClockId as Clock, TimerfdFlags, TimerfdTimerFlags as Flags};
use rustix::time::{timerfd_create, timerfd_gettime, timerfd_settime};
use serde::{Deserialize, Serialize};
use std::io;
use std::os::fd::OwnedFd;

const CLOCKS: [Clock; 5] =
    [Clock::Realtime, Clock::Monotonic, Clock::Boottime, Clock::RealtimeAlarm, Clock::BoottimeAlarm];

#[derive(Serialize, Deserialize)]
pub(crate) struct TimerFile {
    clock: u64,
    flags: u32,
    ticks: u64,
    interval: i64,
    /// On the source's clock that [`TimerFile::now`] reads. It has none while it is disarmed.
    deadline: Option<i64>,
}

impl TimerFile {
    pub fn of(timer: &OwnedFd) -> io::Result<Self> {
        let read = || {
            // This counts the periods that have passed.
            let (Itimerspec { it_interval, it_value }, text) = (timerfd_gettime(timer)?, info(timer)?);
            let (clock, ticks) = (number(&text, "clockid:", 10)?, number(&text, "ticks:", 10)?);
            let flags = number(&text, "settime flags:", 8)?.try_into().map_err(io::Error::other)?;
            let this = Self { clock, flags, ticks, interval: nanos(it_interval), deadline: None };
            let deadline = (nanos(it_value) > 0).then(|| this.now([0; 2]).saturating_add(nanos(it_value)));
            io::Result::Ok(Self { deadline, ..this })
        };
        // It may expire between the two looks. One that always does so is off by a period at most.
        let mut last = read()?;
        for _ in 0..3 {
            let earlier = std::mem::replace(&mut last, read()?);
            if (earlier.ticks, earlier.deadline.is_some()) == (last.ticks, last.deadline.is_some()) {
                break;
            }
        }
        Ok(last)
    }

    fn clock(&self) -> Clock {
        CLOCKS.into_iter().find(|it| *it as u64 == self.clock).unwrap_or(Clock::Monotonic)
    }

    /// The source's time on the clock that decides when it expires.
    fn now(&self, skew: Pair) -> i64 {
        match self.clock() {
            Clock::Realtime | Clock::RealtimeAlarm if self.flags != 0 => clocks::wall(),
            Clock::Boottime | Clock::BoottimeAlarm => clocks::now()[1] + skew[1],
            _ => clocks::now()[0] + skew[0],
        }
    }

    pub fn rebuild(&self, skew: Pair) -> io::Result<OwnedFd> {
        let (timer, flags) =
            (timerfd_create(self.clock(), TimerfdFlags::CLOEXEC)?, Flags::from_bits_retain(self.flags));
        let now = self.now(skew);
        let (ticks, left) = match self.deadline.map(|it| it - now) {
            None => (0, None),
            Some(left @ 1..) => (0, Some(left)),
            Some(_) if self.interval == 0 => (1, None),
            Some(left) => (1 - left / self.interval, Some(self.interval + left % self.interval)),
        };
        let start = match self.clock() {
            _ if !flags.contains(Flags::ABSTIME) => 0,
            Clock::Realtime | Clock::RealtimeAlarm => now,
            Clock::Boottime | Clock::BoottimeAlarm => now - skew[1],
            _ => now - skew[0],
        };
        let it_value = timespec(left.map_or(0, |it| it.saturating_add(start)));
        timerfd_settime(&timer, flags, &Itimerspec { it_interval: timespec(self.interval), it_value })?;
        if let ticks @ 1.. = self.ticks + ticks.cast_unsigned() {
            fatewire_sys::carry::set_ticks(&timer, ticks)?;
        }
        Ok(timer)
    }
}
