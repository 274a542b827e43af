//! What a task's faults have waited for, and how long single ones took.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A wait is counted by its highest bit and this many more, so within an eighth.
const PRECISION_BITS: u32 = 3;
/// They reach 17 s.
const BUCKETS: usize = 256;

/// The waits for faults, from when the pager received each. The three sums are over the threads, and do not overlap.
#[derive(Clone, Copy, Debug)]
pub struct Waits {
    /// For eviction to make room under the cap.
    pub room: Duration,
    /// For evicted pages, once there was room.
    pub remote: Duration,
    /// For pages that had never been touched, once there was room.
    pub first_touch: Duration,
    /// The median of the whole waits for evicted pages.
    pub remote_p50: Duration,
    /// Their 99th percentile.
    pub remote_p99: Duration,
}

pub struct WaitCounts {
    /// The waits for room of first touches, and of faults on evicted pages.
    room_nanos: [AtomicU64; 2],
    remote: [AtomicU64; BUCKETS],
}

impl Default for WaitCounts {
    fn default() -> Self {
        Self { room_nanos: Default::default(), remote: std::array::from_fn(|_| AtomicU64::new(0)) }
    }
}

impl WaitCounts {
    /// Is called when a fault's page is asked for, with the time since which it has lacked room, if it has.
    pub fn count_room(&self, since: Option<Instant>, is_remote: bool) {
        if let Some(since) = since {
            self.room_nanos[usize::from(is_remote)].fetch_add(nanos(since.elapsed()), Relaxed);
        }
    }

    pub fn count_remote(&self, nanos: u64) {
        let shift = nanos.max(1).ilog2().saturating_sub(PRECISION_BITS);
        let bucket = (u64::from(shift) << PRECISION_BITS) + (nanos >> shift);
        self.remote[usize::try_from(bucket).unwrap_or(BUCKETS).min(BUCKETS - 1)].fetch_add(1, Relaxed);
    }

    /// The start of the bucket that holds this percentile.
    fn percentile(&self, percent: u64) -> Duration {
        let counts = self.remote.each_ref().map(|count| count.load(Relaxed));
        let mut left = (counts.iter().sum::<u64>() * percent).div_ceil(100);
        let reaches = |count: &u64| {
            left = left.saturating_sub(*count);
            left == 0
        };
        let bucket = counts.iter().position(reaches).unwrap_or(0) as u64;
        let shift = (bucket >> PRECISION_BITS).saturating_sub(1);
        Duration::from_nanos((bucket - (shift << PRECISION_BITS)) << shift)
    }

    /// Takes the sums of all waits, and of those for evicted pages.
    pub fn split(&self, all: Duration, remote: Duration) -> Waits {
        let [first_room, remote_room] = self.room_nanos.each_ref().map(|sum| Duration::from_nanos(sum.load(Relaxed)));
        Waits {
            room: first_room + remote_room,
            remote: remote.saturating_sub(remote_room),
            first_touch: all.saturating_sub(remote + first_room),
            remote_p50: self.percentile(50),
            remote_p99: self.percentile(99),
        }
    }
}

pub(super) fn nanos(span: Duration) -> u64 {
    u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_is_at_most_an_eighth_below_its_wait() {
        for typical in (0..28).flat_map(|bit| [1 << bit, (3 << bit) - 1]) {
            let counts = WaitCounts::default();
            [typical; 98].into_iter().chain([typical * 9, u64::MAX]).for_each(|wait| counts.count_remote(wait));
            for (percent, wait) in [(50, typical), (98, typical), (99, typical * 9)] {
                let found = nanos(counts.percentile(percent));
                assert!((wait - wait / 8..=wait).contains(&found), "{found} for {wait}");
            }
        }
        assert_eq!(WaitCounts::default().percentile(99), Duration::ZERO);
    }
}
