//! The clock of the tracer's timeouts.
//!
//! A timeout concludes that something will never happen, so it counts only the time in which that could have happened.
//! The clock stands still while `run` is stopped, while the program is frozen, and while the rack does not answer.

use std::time::{Duration, Instant};

/// The most that one tick adds. The tracer ticks far more often than this while a stop is waiting, so a longer gap
/// means that it did not run.
const STEP_MAX: Duration = Duration::from_millis(50);

pub struct Clock {
    ticked: Instant,
    now: Moment,
}

/// A reading of a [`Clock`].
#[derive(Clone, Copy)]
pub struct Moment(Duration);

impl Default for Clock {
    fn default() -> Self {
        Self { ticked: Instant::now(), now: Moment(Duration::ZERO) }
    }
}

impl Clock {
    /// Adds the time since the last tick, unless `is_halted`.
    pub fn tick(&mut self, time: Instant, is_halted: bool) {
        let step = time.saturating_duration_since(std::mem::replace(&mut self.ticked, time));
        if !is_halted {
            self.now.0 += step.min(STEP_MAX);
        }
    }

    pub fn now(&self) -> Moment {
        self.now
    }

    pub fn since(&self, moment: Moment) -> Duration {
        self.now.0.saturating_sub(moment.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_gap_nor_a_halt_counts() {
        let mut clock = Clock::default();
        let (began, start) = (clock.now(), clock.ticked);
        for (millis, is_halted) in [(10, false), (20, true), (30, false), (60_000, false)] {
            clock.tick(start + Duration::from_millis(millis), is_halted);
        }
        assert_eq!(clock.since(began), Duration::from_millis(20) + STEP_MAX);
    }
}
