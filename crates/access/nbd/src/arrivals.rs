//! When each byte of a connection's unread input came, which is where its command's deadline counts from.

use fatewire_wire::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// Bytes that come this close together share a time, the later one.
const GRAIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Arrivals {
    received: u64,
    /// Oldest first: the first so many bytes had all come by then.
    marks: VecDeque<(u64, Time)>,
    /// When the last mark was begun.
    begun: Time,
}

impl Arrivals {
    /// Notes that `bytes` have come, behind `unread` others.
    pub fn note(&mut self, now: Time, unread: usize, bytes: usize) {
        while self.marks.pop_front_if(|(end, _)| *end + unread as u64 <= self.received).is_some() {}
        self.received += bytes as u64;
        if now.since(self.begun) >= GRAIN || self.marks.pop_back().is_none() {
            self.begun = now;
        }
        self.marks.push_back((self.received, now));
    }

    /// When all but the last `unread` bytes had come.
    pub fn before(&self, unread: usize) -> Time {
        self.marks[self.marks.partition_point(|(end, _)| *end + (unread as u64) < self.received)].1
    }
}
