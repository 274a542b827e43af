//! One direction of one emulated link. Each frame first waits for the link's latency, and then for its turn at a shared
//! bandwidth meter.

use fatewire_wire::{Closure, Identity, Time};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The size of a frame's length prefix, which counts against the bandwidth.
const PREFIX_BYTES: usize = size_of::<u32>();

/// Limits bandwidth, by modelling a wire that carries one frame at a time.
pub struct Meter {
    bytes_per_s: u64,
    /// The time at which the last booked frame finishes crossing the wire.
    free_at: AtomicU64,
}

impl Meter {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, free_at: AtomicU64::new(0) }
    }

    /// Reserves the wire for `bytes`, starting no earlier than `ready`. Returns the time at which they finish crossing
    /// it.
    fn book(&self, ready: Time, bytes: usize) -> Time {
        let nanos = (bytes as u64 * 1_000_000_000).div_ceil(self.bytes_per_s);
        let end = |free_at: u64| free_at.max(ready.0) + nanos;
        let (Ok(free_at) | Err(free_at)) = self.free_at.fetch_update(Relaxed, Relaxed, |free_at| Some(end(free_at)));
        Time(end(free_at))
    }
}

/// The conditions in one direction of a link.
#[derive(Clone, Default)]
pub struct Path {
    pub delay: Duration,
    pub is_cut: bool,
    pub meter: Option<Arc<Meter>>,
}

impl Path {
    /// Adds `delay` to the path, or cuts the path if `delay` is `None`.
    pub fn impair(&mut self, delay: Option<Duration>) {
        self.delay = self.delay.saturating_add(delay.unwrap_or_default());
        self.is_cut |= delay.is_none();
    }
}

pub enum Item {
    Accepted(Identity),
    Frame(Vec<u8>),
    Closed { closure: Closure },
}

impl Item {
    fn bytes(&self) -> usize {
        if let Self::Frame(frame) = self { PREFIX_BYTES + frame.len() } else { 0 }
    }
}

#[derive(Default)]
pub struct Line {
    path: Path,
    /// When the path last changed. No booking of its meter may start earlier.
    changed: Time,
    /// The held items, each with the time at which it was queued.
    queue: VecDeque<(Time, Item)>,
    bytes: usize,
    /// The time at which the first item finishes crossing the wire, once it is booked. Only the first item is booked,
    /// so that busy links which share a meter alternate frame by frame.
    booked: Option<Time>,
}

impl Line {
    /// Changes the path. The new conditions also apply to the items that are already queued.
    pub fn set_path(&mut self, now: Time, path: Path) {
        self.path = path;
        self.changed = now;
        self.booked = None;
    }

    /// Whether a new item must go through the queue.
    pub fn must_queue(&self) -> bool {
        !self.queue.is_empty() || !self.path.delay.is_zero() || self.path.is_cut || self.path.meter.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether a cut is still holding back the link's `Accepted` event.
    pub fn blocks_dial(&self) -> bool {
        self.path.is_cut && matches!(self.queue.front(), Some((_, Item::Accepted(_))))
    }

    pub fn push(&mut self, now: Time, item: Item) {
        self.bytes += item.bytes();
        self.queue.push_back((now, item));
    }

    /// Drops the queued frames, but keeps the `Accepted` and `Closed` events.
    pub fn drop_frames(&mut self) {
        self.queue.retain(|(_, item)| !matches!(item, Item::Frame(_)));
        self.bytes = 0;
        self.booked = None;
    }

    pub fn clear(&mut self) {
        self.drop_frames();
        self.queue.clear();
    }

    /// Returns the time at which the first item is due. While that item still waits for its latency, it returns the end
    /// of that wait, and must be called again then.
    pub fn due(&mut self, now: Time) -> Time {
        let Some((entered, item)) = self.queue.front().filter(|_| !self.path.is_cut) else { return Time::NEVER };
        let ready = *entered + self.path.delay;
        match &self.path.meter {
            // The booking may start in the past, so that a thread that runs late loses no bandwidth.
            Some(meter) if ready <= now => {
                *self.booked.get_or_insert_with(|| meter.book(ready.max(self.changed), item.bytes()))
            }
            _ => ready,
        }
    }

    /// Takes the first item, if it is due.
    pub fn pop(&mut self, now: Time) -> Option<Item> {
        if self.due(now) > now {
            return None;
        }
        let (_, item) = self.queue.pop_front()?;
        self.bytes -= item.bytes();
        self.booked = None;
        Some(item)
    }
}
