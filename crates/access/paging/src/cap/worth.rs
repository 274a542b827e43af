//! Estimates what local memory is worth to a task: the time that one more page would save, and that one less would cost.
//!
//! A page's *refault distance* is the number of pages that were evicted while it was away. With that many more pages, the task
//! would have kept it. So the cost of all recent faults up to a distance, over that distance, is a saving for each page.
#![allow(clippy::cast_precision_loss, reason = "counts of pages and of nanoseconds are estimates here")]

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// What a busy host spends on a fault, and on fetching and later evicting a page. Measured waits would let a task that waits
/// for cores, or that has many threads, outbid others with the same faults.
const FAULT_NANOS: u64 = 80_000;
const PAGE_NANOS: u64 = 12_000;
/// Distances are counted by their binary logarithm.
const CLASSES: usize = 32;
/// A shorter distance counts as this one. Any clock evicts a few pages that are wanted at once, whatever its cap.
const DISTANCE_MIN: i64 = 2048;
/// The time over which the gain is averaged.
const GAIN_MEMORY: Duration = Duration::from_millis(400);
/// A task that fits has no faults that would show what its pages save. So the loss is the highest recent gain, which fades over
/// this time.
const LOSS_MEMORY: Duration = Duration::from_millis(800);

/// A task that cannot wait for its turn, as a server cannot, thrashes for as long as it is outbid, and its clients feel each cut.
/// So its pages count for this many times as much, and its loss lasts this many times as long.
const SERVER_WEIGHT: f64 = 4.0;
const SERVER_MEMORY: u32 = 3;

/// The cost of the refaults that [`Worth`] has yet to see, by their distance.
#[derive(Default)]
pub struct Refaults([AtomicU64; CLASSES]);

impl Refaults {
    /// Counts a fault that brings in `pages`, on a page that was away for `distance` evictions.
    pub fn count(&self, distance: i64, pages: usize) {
        let class = (distance.max(1).ilog2() as usize).min(CLASSES - 1);
        self.0[class].fetch_add(FAULT_NANOS + PAGE_NANOS * pages as u64, Relaxed);
    }
}

pub struct Worth {
    last: Instant,
    /// The nanoseconds a second that refaults of each class have cost lately.
    rates: [f64; CLASSES],
    loss: f64,
    pub is_server: bool,
}

impl Worth {
    pub fn new(now: Instant) -> Self {
        Self { last: now, rates: [0.0; _], loss: 0.0, is_server: false }
    }

    /// The cores that refaults have taken lately.
    pub fn load(&self) -> f64 {
        self.rates.iter().sum::<f64>() / 1e9
    }

    /// Leaves out the time since the last update, in which the task could not fault.
    pub fn skip_to(&mut self, now: Instant) {
        self.last = now;
    }

    /// Returns the gain and the loss, in nanoseconds a second for each page. No more than `remote` pages could be of use.
    pub fn update(&mut self, refaults: &Refaults, remote: i64, now: Instant) -> [f64; 2] {
        let span = now.saturating_duration_since(std::mem::replace(&mut self.last, now));
        let (kept, mut sum, mut gain) = (fading(span, GAIN_MEMORY), 0.0, 0.0_f64);
        for (class, (rate, cost)) in self.rates.iter_mut().zip(&refaults.0).enumerate() {
            *rate = *rate * kept + cost.swap(0, Relaxed) as f64 / GAIN_MEMORY.as_secs_f64();
            sum += *rate;
            gain = gain.max(sum / (2 << class).min(remote).max(DISTANCE_MIN) as f64);
        }
        let (weight, memory) = if self.is_server { (SERVER_WEIGHT, SERVER_MEMORY) } else { (1.0, 1) };
        self.loss = gain.max(self.loss * fading(span, LOSS_MEMORY * memory));
        [gain * weight, self.loss * weight]
    }
}

/// The weight that is left after `span`, in an average over `memory`.
pub fn fading(span: Duration, memory: Duration) -> f64 {
    (-span.div_duration_f64(memory)).exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// The worth after five seconds of a thousand faults a second at each distance.
    fn steady(distances: &[i64], remote: i64) -> (Worth, [f64; 2]) {
        let (mut worth, refaults, mut last) = (Worth::new(Instant::now()), Refaults::default(), [0.0; 2]);
        for _ in 0..500 {
            distances.iter().flat_map(|it| [*it; 10]).for_each(|distance| refaults.count(distance, 1));
            last = worth.update(&refaults, remote, worth.last + STEP);
        }
        (worth, last)
    }

    #[test]
    fn a_page_is_worth_the_faults_that_it_would_save_at_the_best_distance() {
        let gain = |distances, remote| steady(distances, remote).1[0];
        let each_second = 1000.0 * (FAULT_NANOS + PAGE_NANOS) as f64;
        for (found, pages, faults) in [
            (gain(&[8000], 1 << 20), 8192.0, 1.0),
            (gain(&[8000, 500_000], 1 << 20), 8192.0, 1.0),
            (gain(&[8000, 9000, 9000, 9000], 1 << 20), 16_384.0, 4.0),
            (gain(&[500_000], 10_000), 10_000.0, 1.0),
        ] {
            assert!((found / (each_second * faults / pages) - 1.0).abs() < 0.02, "{found} for {pages} pages");
        }
    }

    #[test]
    fn once_faults_stop_the_loss_outlasts_the_gain_and_both_end() {
        let (mut worth, [before, _]) = steady(&[8000], 1 << 20);
        let mut after =
            |seconds| worth.update(&Refaults::default(), 1 << 20, worth.last + Duration::from_secs(seconds));
        let [gain, loss] = after(1);
        assert!(gain < before / 10.0 && loss > 3.0 * gain, "{gain} and {loss}, after {before}");
        assert!(after(30)[1] < 1.0);
    }
}
