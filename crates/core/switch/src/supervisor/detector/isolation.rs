//! Tracks whether the active switch is, or recently was, cut off itself. The silence of other parts proves nothing then.
//!
//! All times are on the detector's clock, unless they say otherwise.

use crate::Mail;
use crate::supervisor::Base;
use fatewire_wire::{Io, Time};
use std::time::Duration;

/// How often the switch checks that a controller majority answers. The standby's grants do not show that.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// A switch whose grant or probe is overdue by this much assumes that it is cut off from the network.
const ISOLATION_MIN: Duration = Duration::from_millis(400);

/// After such an isolation, TCP's back-off may stall the switch's other links for as long again. The switch allows them
/// that time, up to this limit, before it trusts a silence.
const RECOVERY_MAX: Duration = Duration::from_secs(2);

pub struct Isolation {
    /// When the last grant arrived from anyone, and when the next answer from a controller majority is due.
    granted_at: Time,
    majority_due: Time,
    /// When the links should have recovered from the last isolation.
    recovered_at: Option<Time>,
    /// The real times of the next probe, and of the latest one that a majority has answered.
    probe_at: Time,
    probed: Time,
}

impl Isolation {
    pub fn new(now: Time, base: &Base) -> Self {
        let clock = base.watch.clock();
        Self { granted_at: clock, majority_due: clock, recovered_at: None, probe_at: now, probed: Time(0) }
    }

    fn is_overdue(base: &Base, due: Time) -> bool {
        base.watch.clock().since(due) >= ISOLATION_MIN + base.timing.slack()
    }

    fn answered(&mut self, base: &Base, due: Time) {
        if Self::is_overdue(base, due) {
            let clock = base.watch.clock();
            self.recovered_at = self.recovered_at.max(Some(clock + clock.since(due).min(RECOVERY_MAX)));
        }
    }

    /// Records a new grant of the switch's lease.
    pub fn granted(&mut self, base: &Base) {
        self.answered(base, self.granted_at);
        self.granted_at = base.watch.clock();
    }

    /// Records a new answer from a controller majority.
    pub fn majority_answered(&mut self, base: &Base) {
        self.answered(base, self.majority_due);
        self.majority_due = base.watch.clock() + PROBE_INTERVAL;
    }

    /// Whether a controller majority has stopped answering this switch.
    pub fn lacks_majority(&self, base: &Base) -> bool {
        Self::is_overdue(base, self.majority_due)
    }

    /// How long the switch's own links have been sound, which limits the silence that it may hold against any part.
    pub fn sound_for(&self, base: &Base) -> Duration {
        self.recovered_at.map_or(Duration::MAX, |at| base.watch.clock().since(at))
    }

    /// Takes note of answered probes, and sends the next one when it is due.
    pub fn probe(&mut self, now: Time, base: &Base, io: &mut impl Io<Mail>) {
        let probed = base.uplink.majority_probed();
        if std::mem::replace(&mut self.probed, probed) < probed {
            self.majority_answered(base);
        }
        if self.probe_at <= now {
            self.probe_at = now + PROBE_INTERVAL;
            base.uplink.probe(now, io);
        }
    }
}
