//! The length of the active switch's leases. They are short, so that a takeover is quick.
//!
//! A switch whose renewals keep coming too late, and that no standby has replaced, can serve only with long ones. The
//! rows allow that before any is used, and go on saying so until the last has ended. So a successor knows how long to wait.

use crate::supervisor::Base;
use fatewire_wire::command::Command;
use fatewire_wire::controller::RequestId;
use fatewire_wire::view::Active;
use fatewire_wire::{Time, Timing};
use std::time::Duration;

/// Leases become long once only late grants have come for this long. A standby that does better has taken over by then.
const LENGTHEN_AFTER: Duration = Duration::from_millis(500);

/// They become short again once timely grants have come for this long.
const SHORTEN_AFTER: Duration = Duration::from_secs(3);

/// A pause in grants that is this long ends a run of them.
const PAUSE: Duration = Duration::from_millis(250);

/// An unbroken run of grants that were all timely, or all late.
#[derive(Clone, Copy, Default)]
struct Run {
    first: Time,
    last: Time,
}

impl Run {
    fn extend(&mut self, now: Time) {
        if now.since(self.last) > PAUSE {
            self.first = now;
        }
        self.last = now;
    }

    fn length(self, now: Time) -> Duration {
        if now.since(self.last) > PAUSE { Duration::ZERO } else { self.last.since(self.first) }
    }
}

#[derive(Default)]
pub struct LeaseLength {
    timely: Run,
    late: Run,
    /// This switch has given up the long leases that the rows allow at this count of changes.
    given_up: Option<u32>,
    /// No long lease that it has used outlasts this.
    long_until: Time,
    in_flight: Option<RequestId>,
}

/// The longest lease that any switch may hold under these rows.
pub fn longest(active: Active, timing: Timing) -> Duration {
    if active.has_long_leases() { timing.long_switch_lease() } else { timing.switch_lease() }
}

impl LeaseLength {
    /// Notes a grant, and whether it came in time for a short lease.
    pub fn granted(&mut self, now: Time, timely: bool) {
        if timely {
            self.timely.extend(now);
            self.late = Run::default();
        } else {
            self.late.extend(now);
        }
    }

    pub fn answered(&mut self, id: RequestId) {
        self.in_flight.take_if(|in_flight| *in_flight == id);
    }

    /// The end of a lease that was asked for at this time, and that is about to be used.
    pub fn end_of_lease(&mut self, asked: Time, active: Active, timing: Timing) -> Time {
        if active.has_long_leases() && self.given_up != Some(active.lease_changes) {
            self.long_until = asked + timing.long_switch_lease();
            return self.long_until;
        }
        asked + timing.switch_lease()
    }

    /// Proposes the other length if that is due. Every lease of an earlier switch epoch must be over.
    pub fn tick(&mut self, now: Time, base: &mut Base, active: Active) {
        let is_due = if active.has_long_leases() {
            if self.timely.length(now) >= SHORTEN_AFTER {
                self.given_up = Some(active.lease_changes);
            }
            self.given_up == Some(active.lease_changes) && self.long_until <= now
        } else {
            self.late.length(now) >= LENGTHEN_AFTER
        };
        if is_due && self.in_flight.is_none() {
            let command = Command::ChangeLeaseLength { switch: active.epoch, changes: active.lease_changes };
            self.in_flight = Some(base.uplink.propose(now, command));
        }
    }
}
