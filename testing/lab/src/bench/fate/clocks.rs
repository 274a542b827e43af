//! Converts the time of a declaration to this host's clock, since the controller replicas may be on other hosts.
//!
//! A replica reads its clocks between our request and its answer, which bounds their offset from ours. The early
//! verdict is placed as early as those bounds allow, so any error makes notices look slower and acknowledgements later,
//! never the reverse. Readings are taken both before and after the kill, to cover a steady drift.

use super::scenario::Scenario;
use fatewire_controller::{Client, Clocks, Report, Unreached};
use fatewire_net::now;
use fatewire_wire::Time;
use std::time::Duration;

/// How many times each replica's clocks are read. The reading with the shortest round trip is used.
const PROBES: usize = 16;

/// How long to wait for a leader that does not answer, since it may have given the first early verdict.
const LEADER_WAIT: Duration = Duration::from_secs(10);

/// One replica's report on the rack, and the offset of its clocks from ours.
pub struct Reading {
    replica: String,
    pid: u32,
    leads: bool,
    declared_at: Time,
    theirs: Clocks,
    /// The earliest time on our clock at which `theirs` can have been read. The true time is at most `error` later.
    ours: Time,
    error: Duration,
}

/// A declaration, on this host's clock.
#[derive(Debug, PartialEq, Eq)]
pub struct Declaration {
    /// The time by which the leader had certainly received the proposal, or the first known early verdict if that is
    /// sooner.
    pub proposed: Time,
    /// When the first replica gave its early verdict.
    pub decided: Time,
    /// How much too early `decided` may be, because the clocks differ or because the leader's own time is unknown.
    pub error: Duration,
    /// The part of `error` that is due to the leader's time being unknown. It runs from `decided` to the first early
    /// verdict that some replica remembers.
    pub unwitnessed: Duration,
}

/// Takes a reading from each replica that answers. If the replica that led in the readings `before` does not answer,
/// this retries for a while.
pub fn read(scenario: &Scenario, client: &mut Client, before: &[Reading]) -> Vec<Reading> {
    let (leader, give_up) = (before.iter().find(|it| it.leads), now() + LEADER_WAIT);
    let reports = loop {
        let reports = client.reports();
        let report = leader.and_then(|leader| reports.iter().find(|(name, _)| **name == leader.replica));
        if !matches!(report, Some((_, Err(Unreached::Silent(_))))) || give_up <= now() {
            break reports;
        }
    };
    let read = |(replica, report): (String, Result<Report, _>)| {
        let Report { pid, racks, .. } = report.ok()?;
        let rack = racks.into_iter().find(|it| it.rack == scenario.rack)?;
        let local = scenario.config.local().any(|part| part.name == replica);
        let probe = |_| {
            let asked = now();
            let theirs = if local { Clocks::read() } else { client.clocks(&replica)? };
            Some((now().since(asked), asked, theirs))
        };
        let (error, asked, theirs) = (0..PROBES).map_while(probe).min_by_key(|(error, ..)| *error)?;
        let (ours, error) = if local { (theirs.monotonic, Duration::ZERO) } else { (asked, error) };
        Some(Reading { replica, pid, leads: rack.leads, declared_at: rack.declared_at, theirs, ours, error })
    };
    reports.into_iter().filter_map(read).collect()
}

impl Reading {
    /// Converts `moment`, on a clock of the replica that showed `shown` at this reading, to the earliest possible time
    /// on our clock. Returns `None` if it certainly lies before `kill`.
    fn place(&self, moment: u64, shown: u64, kill: Time) -> Option<Time> {
        let earliest = Time(self.ours.0.checked_add_signed(moment.checked_signed_diff(shown)?)?);
        (earliest + self.error >= kill).then_some(earliest.max(kill))
    }
}

/// Places the declaration that bears the wall-clock `stamp`, from readings `before` the `kill` and `after` it.
///
/// A replica remembers only the time of its latest early verdict. So `stamp` is used in its place unless this
/// declaration was the `last` one. It is also used if the leader has since been lost or restarted, because the leader
/// may have given its verdict before any other replica.
pub fn place(before: &[Reading], after: &[Reading], kill: Time, stamp: u64, last: bool) -> Option<Declaration> {
    let readings_of = |replica: &str| before.iter().chain(after).filter(|it| it.replica == replica).collect::<Vec<_>>();
    let early_verdicts = after.iter().filter(|it| it.declared_at != Time(0)).flat_map(|said| {
        let place = |it: &Reading| Some((it.place(said.declared_at.0, it.theirs.monotonic.0, kill)?, it.error));
        readings_of(&said.replica).into_iter().filter_map(place)
    });
    let (decided, error) = early_verdicts.min()?;

    // A stamp that falls outside these bounds is from another leader, or from a clock that was set meanwhile.
    let leader = before.iter().find(|it| it.leads);
    let place = |it: &Reading| Some((it.place(stamp, it.theirs.unix_ns, kill)?, it.error));
    let stamped = leader
        .into_iter()
        .flat_map(|it| readings_of(&it.replica))
        .filter_map(place)
        .min()
        .filter(|(at, _)| *at <= decided);
    let Some((stamped, stamp_error)) = stamped else {
        return last.then_some(Declaration { proposed: decided, decided, error, unwitnessed: Duration::ZERO });
    };
    // A legitimate acknowledgement may come just before the proposal, so `proposed` takes the latest time that the
    // stamp's error allows.
    let proposed = decided.min(stamped + stamp_error);
    let remembers = |it: &Reading| leader.is_some_and(|leader| (&it.replica, it.pid) == (&leader.replica, leader.pid));
    let earliest = if last && after.iter().any(remembers) { decided } else { stamped };
    let unwitnessed = decided.since(earliest);
    Some(Declaration { proposed, decided: earliest, error: unwitnessed + error, unwitnessed })
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;
    const KILL: Time = Time(10_000 * MS);
    /// The leader's wall clock minus our monotonic clock.
    const WALL: u64 = 1_700_000_000_000 * MS;
    const STAMP: u64 = WALL + 10_010 * MS;

    /// Builds a reading that was requested at `asked` ms on our clock, and taken a millisecond later. Replica `n`
    /// booted `n` hours before us, its wall clock is `n` days ahead of the leader's, and it gives its early verdict at
    /// 10,020 + `n` ms.
    fn reading(n: u64, asked: u64) -> Reading {
        let (booted, read) = (n * 3_600_000 * MS, (asked + 1) * MS);
        Reading {
            replica: format!("ctl{n}"),
            pid: 1,
            leads: n == 0,
            declared_at: Time(booted + (10_020 + n) * MS),
            theirs: Clocks { monotonic: Time(booted + read), unix_ns: WALL + n * 86_400_000 * MS + read },
            ours: Time(asked * MS),
            error: Duration::from_millis(2),
        }
    }

    fn placed(after: &[Reading], stamp: u64, last: bool) -> Option<(u64, u64, u128)> {
        let found = place(&[reading(0, 9_000), reading(1, 9_000)], after, KILL, stamp, last)?;
        Some((found.proposed.0 / MS, found.decided.0 / MS, found.error.as_millis()))
    }

    #[test]
    fn clocks_that_disagree_cost_only_the_way_to_the_replica() {
        assert_eq!(placed(&[reading(0, 11_000), reading(1, 11_000)], STAMP, true), Some((10_011, 10_019, 2)));
    }

    #[test]
    fn a_replica_that_has_not_decided_yet_does_not_count() {
        let behind = Reading { declared_at: Time(3_600_000 * MS + 5_000 * MS), ..reading(1, 11_000) };
        assert_eq!(placed(&[reading(0, 11_000), behind], STAMP, true), Some((10_011, 10_019, 2)));
    }

    #[test]
    fn the_stamp_stands_for_an_early_verdict_that_nobody_remembers() {
        assert_eq!(placed(&[reading(1, 11_000)], STAMP, true), Some((10_011, 10_009, 13)));
        assert_eq!(placed(&[reading(0, 11_000)], STAMP, false), Some((10_011, 10_009, 12)));
    }

    #[test]
    fn a_leader_that_was_started_again_is_no_witness() {
        let reborn = Reading { pid: 2, declared_at: Time(10_900 * MS), ..reading(0, 11_000) };
        assert_eq!(placed(&[reborn, reading(1, 11_000)], STAMP, true), Some((10_011, 10_009, 13)));
    }

    #[test]
    fn a_stamp_from_another_clock_is_not_believed() {
        for stamp in [STAMP + 86_400_000 * MS, STAMP - 3_600_000 * MS] {
            assert_eq!(placed(&[reading(1, 11_000)], stamp, true), Some((10_020, 10_020, 2)));
            assert_eq!(placed(&[reading(1, 11_000)], stamp, false), None);
        }
    }
}
