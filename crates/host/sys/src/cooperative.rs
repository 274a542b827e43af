//! Long work on a core whose other threads serve requests.
//!
//! Those threads poll and yield, and each yield hands over a whole time slice, whatever the weight of the thread that
//! gets it. Nothing wakes to take the core back, so the worker has to return it.

use std::thread;
use std::time::{Duration, Instant};

/// The shortest turn, which is a fraction of what a request takes anyway, and the longest.
const TURN_MIN: Duration = Duration::from_micros(40);
const TURN_MAX: Duration = Duration::from_millis(1);

/// A turn lasts one part in this many of the wait for it, so that work goes on beside threads that never yield.
const WAIT_PER_TURN: u32 = 16;

/// Cuts the calling thread's work into short turns.
#[derive(Debug)]
pub struct Yielder {
    turn_ends: Instant,
}

impl Yielder {
    /// Starts the first turn.
    pub fn begin() -> Self {
        Self { turn_ends: Instant::now() + TURN_MIN }
    }

    /// Lets the core's other threads run, if this turn is over. Call it every few microseconds, holding no lock.
    pub fn yield_if_due(&mut self) {
        let stopped = Instant::now();
        if stopped >= self.turn_ends {
            thread::yield_now();
            let resumed = Instant::now();
            self.turn_ends = resumed + ((resumed - stopped) / WAIT_PER_TURN).clamp(TURN_MIN, TURN_MAX);
        }
    }
}
