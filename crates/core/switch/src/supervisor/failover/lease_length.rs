//! Chooses the length of the active switch's leases. They are normally short, so that a takeover is quick.
//!
//! If renewals keep arriving too late for short leases and no standby takes over, the switch can serve only with long
//! ones. It has the controller record that before it uses a long lease, and has the record cleared only after the last
//! one has expired. A successor therefore knows from the rows how long it must wait.

use super::lease::LEASES_UNTIL_SLOW;
use crate::supervisor::Base;
use fatewire_wire::command::Command;
use fatewire_wire::controller::RequestId;
use fatewire_wire::view::Active;
use fatewire_wire::{Time, Timing};
use std::time::Duration;

/// The time that a standby gets to replace a switch that has reported itself as slow. See [`lengthen_after`].
const TAKEOVER_ALLOWANCE: Duration = Duration::from_millis(350);

/// The switch returns to short leases when timely grants have been arriving for this long.
const SHORTEN_AFTER: Duration = Duration::from_secs(3);

/// A gap between two grants that is longer than this ends a [`Run`].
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
    /// The value of `Active::lease_changes` at which this switch stopped using the long leases that the rows still
    /// allow.
    given_up: Option<u32>,
    /// The time by which every long lease that this switch has used has expired.
    long_until: Time,
    /// Until when a congested switch needs long leases, because a short one would lately have lapsed.
    uneven_until: Time,
    in_flight: Option<RequestId>,
}

/// The longest lease that any switch may hold while the rows show `active`.
pub fn longest(active: Active, timing: Timing) -> Duration {
    if active.has_long_leases() { timing.long_switch_lease() } else { timing.switch_lease() }
}

/// How long all grants must have been late before the switch asks for long leases. It is 500 ms on one host.
///
/// A faster standby must take over first, or it would have to wait for a long lease. The switch reports itself as slow
/// after [`LEASES_UNTIL_SLOW`] leases, and one more lease covers the wait for the next renewal, which carries that report.
fn lengthen_after(timing: Timing) -> Duration {
    timing.switch_lease() * (LEASES_UNTIL_SLOW + 1) + TAKEOVER_ALLOWANCE
}

impl LeaseLength {
    /// Records a grant. It is `timely` if it arrived soon enough for a short lease.
    pub fn granted(&mut self, now: Time, timely: bool) {
        if timely {
            self.timely.extend(now);
            self.late = Run::default();
        } else {
            self.late.extend(now);
            self.timely = Run::default();
        }
    }

    /// Records a gap between grants in which a short lease would have been out for as long as it lasts.
    pub fn short_lease_lapsed(&mut self, now: Time) {
        self.uneven_until = now + SHORTEN_AFTER;
    }

    pub fn answered(&mut self, id: RequestId) {
        self.in_flight.take_if(|in_flight| *in_flight == id);
    }

    /// Returns the expiry of a lease that was requested at `asked`, and records that the switch is about to use it.
    pub fn end_of_lease(&mut self, asked: Time, active: Active, timing: Timing) -> Time {
        if active.has_long_leases() && self.given_up != Some(active.lease_changes) {
            self.long_until = asked + timing.long_switch_lease();
            return self.long_until;
        }
        asked + timing.switch_lease()
    }

    /// Proposes to change between short and long leases, if a change is due. Call it only after all leases of earlier
    /// switches have expired.
    pub fn tick(&mut self, now: Time, base: &mut Base, active: Active, is_congested: bool) {
        // Each lapse has the requests in flight sent again, which a full network cannot afford.
        let is_uneven = is_congested && now < self.uneven_until;
        let is_due = if active.has_long_leases() {
            if self.timely.length(now) >= SHORTEN_AFTER && !is_uneven {
                self.given_up = Some(active.lease_changes);
            }
            self.given_up == Some(active.lease_changes) && self.long_until <= now
        } else {
            // Only the grants under long leases count towards giving those up.
            self.timely = Run::default();
            self.late.length(now) >= lengthen_after(base.timing) || is_uneven
        };
        if is_due && self.in_flight.is_none() {
            let command = Command::ChangeLeaseLength { switch: active.epoch, changes: active.lease_changes };
            self.in_flight = Some(base.uplink.propose(now, command));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_grant_ends_the_run_of_timely_ones() {
        let (mut length, step) = (LeaseLength::default(), Duration::from_millis(10));
        for count in 100..1000 {
            length.granted(Time(0) + step * count, count % 100 != 0);
            assert!(length.timely.length(Time(0) + step * count) < step * 100);
        }
    }
}
