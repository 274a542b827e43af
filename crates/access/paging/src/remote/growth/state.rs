//! What the pager remembers between attempts to grow the region.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU64};
use std::time::Instant;

use fatewire_sys::cores;

use crate::remote::LANES_MAX;

/// The region's initial size, and the smallest growth that is requested unless the rack refuses it.
pub const GROWTH_PAGES_MIN: u32 = 4096;

/// The number of lanes, which are pipelines of the switch, that are requested for a program that faults on one thread.
/// With one, a whole miss can be served on [one core](crate::home).
pub const LANES_MIN: u16 = 1;

/// A busy lane polls on up to three cores, so lanes are limited to one for this many cores, which leaves most to the
/// program.
const CORES_PER_LANE: usize = 24;

/// The recent refusals to grow the region.
#[derive(Default)]
pub struct Growth {
    /// The last refusal, and when it came.
    pub(super) refusal: Option<(String, Instant)>,
    /// When [`grow_around_stall`] was last refused. It is separate from `refusal`, because a smaller request might
    /// still succeed.
    pub(super) stall_refusal: Option<Instant>,
    /// When the region was first both nearly full and refused growth.
    pub(super) full_since: Option<Instant>,
}

/// Measures how often consecutive faults come from different threads, which decides how many lanes the next growth asks
/// for.
#[derive(Default)]
pub struct Parallelism {
    pub(super) faults: AtomicU64,
    pub(super) changes: AtomicU64,
    pub(super) last_thread: AtomicI32,
}

impl Parallelism {
    pub fn record_fault(&self, thread: i32) {
        self.faults.fetch_add(1, Relaxed);
        self.changes.fetch_add((self.last_thread.swap(thread, Relaxed) != thread).into(), Relaxed);
    }

    pub(super) fn take_lanes(&self, cores: usize) -> u16 {
        let is_mixed = self.changes.swap(0, Relaxed) * 8 > self.faults.swap(0, Relaxed);
        let is_mixed = is_mixed && !cores::are_scarce();
        let lanes = if is_mixed { u16::try_from(cores / CORES_PER_LANE).unwrap_or(u16::MAX) } else { 0 };
        lanes.clamp(LANES_MIN, LANES_MAX)
    }
}
