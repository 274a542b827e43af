//! Time as the state machines see it, and the timeouts that follow from a network's round trip.

use serde::{Deserialize, Serialize};
use std::ops::Add;
use std::time::Duration;

/// Nanoseconds on one host's `CLOCK_MONOTONIC`. Another host's times mean nothing here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    /// Later than every deadline.
    pub const NEVER: Self = Self(u64::MAX);

    /// The time since `earlier`, or zero if that is still to come.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

/// The timeouts that a cluster's parts must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The longest ordinary round trip between two parts. Zero on one host.
    pub round_trip: Duration,
}

impl Timing {
    /// Timing for a cluster on one host.
    pub const LOOPBACK: Self = Self { round_trip: Duration::ZERO };

    /// How long the active switch may serve after asking for a renewal. A takeover waits this out.
    pub fn switch_lease(self) -> Duration {
        Duration::from_millis(25) + self.round_trip * 8
    }

    /// The same for a switch whose renewals come too late for that, and that has no better standby.
    pub fn long_switch_lease(self) -> Duration {
        Duration::from_secs(1) + self.round_trip * 8
    }

    /// The silence after which the standby takes over. It is shorter than any part's, since a takeover kills no task.
    pub fn switch_silence(self) -> Duration {
        Duration::from_millis(100) + self.round_trip * 8
    }

    /// Added to every silence timeout of the specification.
    pub fn slack(self) -> Duration {
        self.round_trip * 4
    }

    /// How long a command waits for a controller majority before it is refused.
    pub fn command_deadline(self) -> Duration {
        Duration::from_secs(3) + self.round_trip * 20
    }

    /// How long a library or NBD request waits before it ends in an error.
    pub fn request_deadline(self) -> Duration {
        Duration::from_secs(30) + self.round_trip * 20
    }
}

/// How long a grantor must treat `lease` as outstanding, given that two clocks may differ in rate by 5%.
pub fn outlast(lease: Duration) -> Duration {
    lease + lease / 20
}
