//! The timeouts that depend on each other: leases, heartbeats, elections, takeovers and request deadlines.
//!
//! Different crates use them, so they are defined together here, and `check` asserts their relations at compile time.
//! The limits on ending a task are in [`crate::stop`]. The heartbeat and silence of a part come from the fate
//! specification, whose parser checks them.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The longest [`Timing::round_trip`] that a cluster may be created with.
pub const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

/// How long a dial and its handshake may take.
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

/// A blade closes its link to a rebuild's target after this long without a chunk.
pub const PUSH_LINK_KEPT: Duration = Duration::from_secs(5);

/// For so long, copies go through the switch between two blades that have lost a chunk. The next then gets a new link.
pub const DETOUR_LASTS: Duration = PUSH_LINK_KEPT.saturating_mul(2);

/// How long a processor blade tries to hand its tasks over to a new program, before it refuses.
pub const HANDOVER_WAIT: Duration = Duration::from_secs(10);

/// How long a processor blade may be silent during that handover, whatever its classes say. It takes milliseconds, unless
/// the host is overloaded.
pub const HANDOVER_SILENCE: Duration = Duration::from_secs(5);

/// How often a part pings each controller replica.
pub const PING_INTERVAL: Duration = Duration::from_secs(1);

/// A controller replica counts a part as unreachable when it has heard nothing from it for this long, plus the slack.
pub const PART_SILENCE: Duration = Duration::from_millis(1500);

/// A link to a controller replica is replaced when it has been silent for this long, plus the slack, because the link
/// may be stuck while the replica is fine.
pub const LINK_SILENCE: Duration = Duration::from_secs(3);

/// A part sends a command to another replica when the presumed leader has not answered for this long, plus the slack.
pub const LEADER_SILENCE: Duration = Duration::from_millis(150);

/// The interval between the Raft leader's heartbeats.
pub const RAFT_HEARTBEAT: Duration = Duration::from_millis(150);

/// The timeouts that a cluster's parts must agree on. They all grow with the network's round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Timing {
    /// The longest ordinary round trip between two parts. It is zero on one host.
    #[n(0)]
    pub round_trip: Duration,
}

impl Timing {
    /// The timing of a cluster on one host.
    pub const LOOPBACK: Self = Self { round_trip: Duration::ZERO };

    const fn scaled(self, millis: u64, round_trips: u32) -> Duration {
        Duration::from_millis(millis).saturating_add(self.round_trip.saturating_mul(round_trips))
    }

    /// How long the active switch may serve after it has asked for a renewal. A takeover waits for this to pass.
    pub const fn switch_lease(self) -> Duration {
        self.scaled(25, 8)
    }

    /// The lease of a switch whose renewals are too slow for [`Timing::switch_lease`], and that has no faster standby.
    pub const fn long_switch_lease(self) -> Duration {
        self.scaled(1000, 8)
    }

    /// How long the active switch must be silent before the standby takes over. It can be short, because a needless
    /// takeover fails no task.
    pub const fn switch_silence(self) -> Duration {
        self.scaled(100, 8)
    }

    /// The allowance for network delay that is added to every silence timeout.
    pub const fn slack(self) -> Duration {
        self.scaled(0, 4)
    }

    /// A link between a switch and a blade is replaced when a heartbeat on it has been unanswered for this long. After
    /// a partition heals, TCP's back-off could keep the old link stalled for as long as the partition lasted.
    pub const fn stale_link(self) -> Duration {
        self.scaled(3000, 8)
    }

    /// The lower bound of Raft's election timeout. A follower that hears no leader waits for [`Timing::election_max`],
    /// and then for a random time between the two bounds. A closed link or a failed probe starts an election sooner.
    pub const fn election_min(self) -> Duration {
        ELECTION_MIN.saturating_add(self.slack())
    }

    /// The upper bound of Raft's election timeout.
    pub const fn election_max(self) -> Duration {
        ELECTION_MAX.saturating_add(self.slack().saturating_mul(2))
    }

    /// How long a command waits for a controller majority before it is refused.
    pub const fn command_deadline(self) -> Duration {
        self.scaled(3000, 20)
    }

    /// How long a library or NBD request waits before it ends in an error.
    pub const fn request_deadline(self) -> Duration {
        self.scaled(30_000, 20)
    }
}

const ELECTION_MIN: Duration = Duration::from_millis(400);

/// The part of [`Timing::election_max`] that does not depend on the network.
pub const ELECTION_MAX: Duration = Duration::from_millis(650);

/// How long a grantor must treat `lease` as outstanding, given that the rates of two clocks may differ by 5%.
pub const fn outlast(lease: Duration) -> Duration {
    lease.saturating_add(lease.checked_div(20).expect("20 is not zero"))
}

/// Whether `steps`, taken one after another, end before `limit`. Constants cannot use `+` or `<` on a `Duration`.
pub(crate) const fn fits(steps: &[Duration], limit: Duration) -> bool {
    match steps {
        [] => !limit.is_zero(),
        [first, rest @ ..] => fits(rest, limit.saturating_sub(*first)),
    }
}

const fn check(timing: Timing) {
    let (slack, election) = (timing.slack(), timing.election_max().saturating_mul(2));
    assert!(fits(&[PING_INTERVAL], PART_SILENCE), "an idle part would count as unreachable");
    assert!(fits(&[PING_INTERVAL, PING_INTERVAL], LINK_SILENCE), "one late ping would close a healthy link");
    assert!(
        fits(&[RAFT_HEARTBEAT, RAFT_HEARTBEAT, timing.round_trip], timing.election_min()),
        "one late heartbeat would start an election"
    );
    assert!(fits(&[timing.election_min()], timing.election_max()), "followers would stand for election together");
    assert!(
        fits(&[election, LEADER_SILENCE, slack], timing.command_deadline()),
        "a command would be refused during one ordinary election"
    );
    assert!(fits(&[timing.switch_lease()], timing.switch_silence()), "a switch would be replaced between renewals");
    assert!(fits(&[timing.switch_lease()], timing.long_switch_lease()), "a slow switch would get a shorter lease");
    assert!(
        fits(&[timing.switch_silence(), election, outlast(timing.long_switch_lease())], timing.request_deadline()),
        "a request would time out during a takeover that has to wait for an election"
    );
}

// Every timeout is linear in the round trip, so a relation that holds at both ends of its range holds in between.
const _: () = check(Timing::LOOPBACK);
const _: () = check(Timing { round_trip: ROUND_TRIP_MAX });
