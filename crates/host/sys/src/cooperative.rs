//! Cooperative yielding, for long background work on a core whose other threads serve requests.
//!
//! Those threads poll and yield, and each yield gives the background thread a whole time slice, however low its weight.
//! No wake-up preempts it, so the background thread has to yield the core back itself.

use std::thread;
use std::time::{Duration, Instant};

/// The bounds on how long the thread runs between yields. The minimum is a fraction of the time that a request takes
/// anyway.
const TURN_MIN: Duration = Duration::from_micros(40);
const TURN_MAX: Duration = Duration::from_millis(1);

/// After a yield, the thread runs for `1 / WAIT_PER_TURN` of the time that it waited. That lets it progress next to
/// threads that never yield.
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
