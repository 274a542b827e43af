//! Records when each byte of a connection's unread input arrived. A command's deadline starts when its header arrives,
//! even if the command then waits in the input buffer.

use fatewire_wire::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// Reads that are less than this far apart share one entry of `checkpoints`, which gets the later time.
const GRAIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Arrivals {
    received: u64,
    /// Pairs of a byte count and a time, oldest first: that many bytes of the stream had arrived by that time.
    checkpoints: VecDeque<(u64, Time)>,
    /// When the newest entry of `checkpoints` was started.
    begun: Time,
}

impl Arrivals {
    /// Records that `bytes` more bytes arrived while `unread` earlier ones were still in the buffer.
    pub fn note(&mut self, now: Time, unread: usize, bytes: usize) {
        while self.checkpoints.pop_front_if(|(end, _)| *end + unread as u64 <= self.received).is_some() {}
        self.received += bytes as u64;
        if now.since(self.begun) >= GRAIN || self.checkpoints.pop_back().is_none() {
            self.begun = now;
        }
        self.checkpoints.push_back((self.received, now));
    }

    /// Returns the time by which all input except the last `unread` bytes had arrived.
    pub fn before(&self, unread: usize) -> Time {
        self.checkpoints[self.checkpoints.partition_point(|(end, _)| *end + (unread as u64) < self.received)].1
    }
}
