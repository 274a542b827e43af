//! What the pager remembers between attempts to grow the region.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU64};
use std::time::Instant;

use fatewire_sys::cores;

use crate::remote::LANES_MAX;

/// The region's initial size, and the smallest growth that is requested unless the rack refuses it.
pub const GROWTH_PAGES_MIN: u32 = 4096;

/// The most that is added around stalls, which is about a second of eviction. On a full link every stripe stalls however many
/// there are, and the empty room counts against the quota and the blades.
const STALL_PAGES_MAX: u32 = 128 << 10;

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
    /// The capacity before any growth around a stall, unless the region has had to grow for its use since.
    pub(super) before_stalls: Option<u32>,
}

impl Growth {
    /// The pages that may be added to a region whose free slots are stalled. That stops once half of it is free.
    pub(super) fn step_around_stall(&mut self, capacity: u32, used: u32) -> Option<u32> {
        let added = capacity.saturating_sub(*self.before_stalls.get_or_insert(capacity));
        let has_room = capacity < used.saturating_add(GROWTH_PAGES_MIN).saturating_mul(2) && added < STALL_PAGES_MAX;
        has_room.then_some((capacity / 2).clamp(GROWTH_PAGES_MIN, STALL_PAGES_MAX / 2))
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalls_that_never_end_double_a_small_region_and_add_little_to_a_large_one() {
        let grown = |used: u32| {
            let (mut growth, mut capacity) = (Growth::default(), used + used / 4);
            while let Some(step) = growth.step_around_stall(capacity, used) {
                capacity += step;
            }
            capacity
        };
        assert_eq!(grown(16 << 10), 45 << 10);
        assert_eq!(grown(1 << 20), (1280 << 10) + STALL_PAGES_MAX);
    }
}
