//! Decides whether an idle server should poll or sleep.
//!
//! Waking an idle core costs more than a whole fetch, so a server polls for a while after its last work. On a busy
//! host, though, polling takes a core from the program. So it never polls while [cores are scarce](cores), and also stops if it waits long
//! on the run queue, which shows sooner.

use std::time::{Duration, Instant};

use fatewire_sys::cores;

/// How long a server polls after its last work.
const WINDOW: Duration = Duration::from_millis(1);
/// Polling stops when the server's accumulated run-queue wait, less a quarter of the elapsed time, exceeds this.
const BACKLOG_MAX: Duration = Duration::from_millis(6);
/// How long polling stops for. The pause doubles, within these bounds, each time that the host is still busy
/// afterwards.
const PAUSE_MIN: Duration = Duration::from_millis(8);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// The host counts as still busy if polling has to stop again within this time of the end of a pause.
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

    /// When the server last had work.
    pub fn worked(&self) -> Instant {
        self.worked
    }

    /// Whether cores have been spare lately.
    pub fn is_allowed(&self, now: Instant) -> bool {
        now >= self.paused_until && !cores::are_scarce()
    }

    pub fn is_worthwhile(&self, now: Instant) -> bool {
        self.is_allowed(now) && now - self.worked < WINDOW
    }

    /// Records that the server spent `waited` on the run queue during the `period` that ends at `now`.
    pub fn note_period(&mut self, now: Instant, period: Duration, waited: Duration) {
        if now < self.paused_until + period {
            return;
        }
        self.backlog = (self.backlog + waited).saturating_sub(period / 4);
        if self.backlog > BACKLOG_MAX {
            let is_still_crowded = now - self.paused_until < PROBATION;
            self.pause = if is_still_crowded { (2 * self.pause).min(PAUSE_MAX) } else { PAUSE_MIN };
            self.paused_until = now + self.pause;
            self.backlog = BACKLOG_MAX / 2;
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
