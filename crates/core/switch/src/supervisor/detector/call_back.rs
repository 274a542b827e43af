//! Shows a standby whether a processor can dial it.
//!
//! The standby dials for its pings, but a processor and its tasks would have to dial it after a takeover. A firewall often
//! lets only one of the two through. All times are on the detector's clock.

use fatewire_wire::Time;
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(250);

/// A processor that has called stops counting when a later call is this overdue, plus the network's slack.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct CallBack {
    ask_at: Time,
    owed_since: Option<Time>,
    has_come: bool,
}

impl CallBack {
    /// Whether to ask for a call now.
    pub fn asks(&mut self, clock: Time) -> bool {
        let is_due = self.ask_at <= clock;
        if is_due {
            self.ask_at = clock + INTERVAL;
            self.owed_since.get_or_insert(clock);
        }
        is_due
    }

    pub fn came(&mut self) {
        self.has_come |= self.owed_since.take().is_some();
    }

    pub fn works(&self, clock: Time, slack: Duration) -> bool {
        self.has_come && self.owed_since.is_none_or(|since| clock.since(since) < OVERDUE_AFTER + slack)
    }
}
