//! One direction of one link: a queue in which each frame waits out a delay, and then its turn on a shared wire.

use fatewire_wire::{Identity, Time};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// What a frame's length takes on a real link.
const PREFIX_BYTES: usize = size_of::<u32>();

/// A wire that carries one frame at a time.
pub struct Meter {
    bytes_per_s: u64,
    /// When the last frame that was booked will have passed.
    free_at: AtomicU64,
}

impl Meter {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, free_at: AtomicU64::new(0) }
    }

    /// Books the wire from `ready` or later, and returns when these bytes will have passed.
    fn book(&self, ready: Time, bytes: usize) -> Time {
        let nanos = (bytes as u64 * 1_000_000_000).div_ceil(self.bytes_per_s);
        let end = |free_at: u64| free_at.max(ready.0) + nanos;
        let (Ok(free_at) | Err(free_at)) = self.free_at.fetch_update(Relaxed, Relaxed, |free_at| Some(end(free_at)));
        Time(end(free_at))
    }
}

/// What lies between the two ends.
#[derive(Clone, Default)]
pub struct Path {
    pub delay: Duration,
    pub is_cut: bool,
    pub meter: Option<Arc<Meter>>,
}

impl Path {
    /// Adds a delay, or with none a cut.
    pub fn impair(&mut self, delay: Option<Duration>) {
        self.delay = self.delay.saturating_add(delay.unwrap_or_default());
        self.is_cut |= delay.is_none();
    }
}

pub enum Item {
    Accepted(Identity),
    Frame(Vec<u8>),
    Closed { refused: bool },
}

impl Item {
    fn bytes(&self) -> usize {
        if let Self::Frame(frame) = self { PREFIX_BYTES + frame.len() } else { 0 }
    }
}

#[derive(Default)]
pub struct Line {
    path: Path,
    /// When the path last changed. Nothing can have used its wire before that.
    changed: Time,
    /// Each item, with when it entered.
    queue: VecDeque<(Time, Item)>,
    bytes: usize,
    /// When the first item will have passed the wire. Only that one is booked, so busy links take turns frame by frame.
    booked: Option<Time>,
}

impl Line {
    /// The new path applies to the items that already wait, too.
    pub fn set_path(&mut self, now: Time, path: Path) {
        (self.path, self.changed, self.booked) = (path, now, None);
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

    /// Whether the link is a dial that a cut has kept from arriving.
    pub fn blocks_dial(&self) -> bool {
        self.path.is_cut && matches!(self.queue.front(), Some((_, Item::Accepted(_))))
    }

    pub fn push(&mut self, now: Time, item: Item) {
        self.bytes += item.bytes();
        self.queue.push_back((now, item));
    }

    /// Drops the frames that wait, and keeps the start and the end of the link.
    pub fn drop_frames(&mut self) {
        self.queue.retain(|(_, item)| !matches!(item, Item::Frame(_)));
        (self.bytes, self.booked) = (0, None);
    }

    pub fn clear(&mut self) {
        self.drop_frames();
        self.queue.clear();
    }

    /// When the first item may leave, or when that can next be told.
    pub fn due(&mut self, now: Time) -> Time {
        let Some((entered, item)) = self.queue.front().filter(|_| !self.path.is_cut) else { return Time::NEVER };
        let ready = *entered + self.path.delay;
        match &self.path.meter {
            // The booking may begin in the past, so that a thread that comes late loses no bandwidth.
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
        (self.bytes, self.booked) = (self.bytes - item.bytes(), None);
        Some(item)
    }
}
