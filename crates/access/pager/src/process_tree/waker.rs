//! Wakes a pager that SIGSTOP has stopped, so that it freezes the program before the lease ends.

use std::io;

use fatewire_sys::child::WakeTimer;
use fatewire_wire::Time;

pub struct Waker {
    timer: WakeTimer,
    due: Time,
}

impl Waker {
    pub fn new() -> io::Result<Self> {
        Ok(Self { timer: WakeTimer::new()?, due: Time(0) })
    }

    /// Sets the timer for `time`, or unsets it with zero.
    pub fn set(&mut self, time: Time) {
        if std::mem::replace(&mut self.due, time) != time {
            self.timer.set(time.0);
        }
    }
}
