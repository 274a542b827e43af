//! When a server with nothing to do should poll, and when it should sleep.
//!
//! Waking a sleeping core costs more than a whole miss, so a server polls for a while after its last work. But on a
//! crowded host that takes the core from a tenant. The crowd shows in how long the polling server waits for its core.

use std::time::{Duration, Instant};

/// How long a server polls after its last work.
const WINDOW: Duration = Duration::from_millis(1);
/// Polling stops when the server has waited this long for its core, less a quarter of the time that has passed.
const BACKLOG_MAX: Duration = Duration::from_millis(6);
/// It stops for twice as long each time that the crowd is still there, within these bounds.
const PAUSE_MIN: Duration = Duration::from_millis(8);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// The crowd is still there if it shows within this time of the end of a pause.
const PROBATION: Duration = Duration::from_millis(100);

pub struct Polling {
    worked: Instant,
    backlog: Duration,
    paused_until: Instant,
    pause: Duration,
}

impl Polling {
    pub fn new(now: Instant) -> Self {
        Self { worked: now, backlog: Duration::ZERO, paused_until: now, pause: PAUSE_MIN / 2 }
    }

    pub fn note_work(&mut self, now: Instant) {
        self.worked = now;
    }

    /// Whether cores have been spare lately.
    pub fn is_allowed(&self, now: Instant) -> bool {
        now >= self.paused_until
    }

    pub fn is_worthwhile(&self, now: Instant) -> bool {
        self.is_allowed(now) && now - self.worked < WINDOW
    }

    /// Takes note of a `period` that ends `now`, for `waited` of which the server was ready to run and had no core.
    pub fn note_period(&mut self, now: Instant, period: Duration, waited: Duration) {
        if now < self.paused_until + period {
            return;
        }
        self.backlog = (self.backlog + waited).saturating_sub(period / 4);
        if self.backlog > BACKLOG_MAX {
            let is_still_crowded = now - self.paused_until < PROBATION;
            self.pause = if is_still_crowded { (2 * self.pause).min(PAUSE_MAX) } else { PAUSE_MIN };
            (self.paused_until, self.backlog) = (now + self.pause, BACKLOG_MAX / 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of ten seconds for which a server polls, if it waits for its core for this share of the time.
    fn share_polled(waiting_percent: u32) -> u32 {
        let (start, period) = (Instant::now(), Duration::from_millis(2));
        let mut polling = Polling::new(start);
        let polled = (1..=5000).map(|index| start + index * period).filter(|now| {
            polling.note_period(*now, period, period * waiting_percent / 100);
            polling.is_allowed(*now)
        });
        u32::try_from(polled.count() / 50).unwrap()
    }

    #[test]
    fn a_server_polls_only_on_a_core_that_it_has_nearly_to_itself() {
        assert_eq!(share_polled(20), 100);
        assert!(share_polled(50) <= 3);
    }
}
