//! The active switch's lease, without which it serves no request. The standby or a controller majority grants it.
//!
//! A lease is measured from the time at which it was requested. A new switch uses none until all leases of earlier
//! switches must have expired. Those were last granted by this switch before it learned of its promotion, or by a
//! majority before a majority learned of it. So the new switch waits for one lease length from when it sees that a
//! majority knows.

use super::lease_length::{self, LeaseLength};
use super::standby::{Predecessor, Standby};
use crate::Mail;
use crate::supervisor::Base;
use crate::supervisor::detector::congestion::Congestion;
use crate::supervisor::detector::isolation::Isolation;
use crate::supervisor::detector::reach::Reach;
use fatewire_wire::command::{Command, Outcome};
use fatewire_wire::controller::RequestId;
use fatewire_wire::redial::{Backoff, Redial};
use fatewire_wire::switch::{Condition, Path, Renewal, ToSwitch};
use fatewire_wire::timeouts::outlast;
use fatewire_wire::view::PartKind;
use fatewire_wire::{Closure, Event, Incarnation, Io, Lane, LinkId, SwitchEpoch, Time, Timing, decode};
use std::time::Duration;

/// The number of renewals in each lease length, so that a few can be late without the lease expiring.
const RENEWALS: u32 = 4;

const LOG_INTERVAL: Duration = Duration::from_secs(10);

const BACKOFF: Backoff = Backoff::Fixed(Duration::from_millis(50));

/// The switch reports itself as slow when no grant has been timely for this many lease lengths. A grant is timely if it
/// arrives within half a lease of its request.
pub const LEASES_UNTIL_SLOW: u32 = 5;

pub struct Lease {
    pub isolation: Isolation,
    pub congestion: Congestion,
    length: LeaseLength,
    /// When the last timely grant arrived, on the detector's clock.
    timely_at: Time,
    /// The earliest time at which the controller's replicas may be asked again to relay a renewal to the standby.
    relay_at: Time,
    switch_epoch: SwitchEpoch,
    /// The longest timeouts that an earlier switch is known to have had.
    inherited: Timing,
    /// The request that puts this switch's timeouts into the rows.
    setting_timing: Option<RequestId>,
    /// See [`Renewal::stands_in`].
    pub stands_in: bool,
    /// See [`Renewal::excused`].
    excused: Vec<(Incarnation, Duration)>,
    /// The time by which all leases of earlier switches have expired, once it is known.
    starts_at: Option<Time>,
    /// The time of the latest request that anyone has granted.
    granted: Option<Time>,
    /// The expiry that was last written to the tables, where the pipelines read it.
    published: Time,
    renew_at: Time,
    standby: Option<(Incarnation, LinkId)>,
    redial: Redial,
    /// The time of the latest request to the standby, until the standby grants it.
    owed: Option<Time>,
    probing: bool,
    /// The earliest time at which a request to be replaced is logged again.
    logs_at: Time,
    /// The time of the latest request that a controller majority has granted, and the time at which that grant arrived.
    controller_granted: Option<(Time, Time)>,
}

impl Lease {
    pub fn new(now: Time, base: &Base, switch_epoch: SwitchEpoch, standby: &Standby) -> Self {
        let mut congestion = Congestion::new(base.timing, base.watch.clock(), base.tables.carried());
        match standby.predecessor {
            Predecessor::Left => {}
            Predecessor::GaveWay => congestion.suspect(),
            Predecessor::WentSilent => congestion.predecessor_went_silent(),
        }
        Self {
            isolation: Isolation::new(now, base),
            congestion,
            length: LeaseLength::default(),
            timely_at: base.watch.clock(),
            relay_at: now,
            switch_epoch,
            inherited: standby.timing(base),
            stands_in: base.uplink.view().active_switch().is_some_and(|(_, me)| me.drained)
                && matches!(
                    standby.last_report(),
                    Some(Condition::CutOff(Path::Pages) | Condition::Starved | Condition::NoMajority)
                ),
            excused: Vec::new(),
            setting_timing: None,
            starts_at: None,
            granted: None,
            published: Time(0),
            renew_at: now,
            standby: None,
            redial: Redial::default(),
            owed: None,
            probing: false,
            logs_at: now,
            controller_granted: None,
        }
    }

    /// Returns the time at which the leases of earlier switches expired, or `None` if one may still be valid.
    pub fn started(&self, now: Time) -> Option<Time> {
        self.starts_at.filter(|at| *at <= now)
    }

    /// Whether a controller majority has answered within the last few leases.
    pub fn hears_controller(&self, now: Time, base: &Base) -> bool {
        self.controller_granted.is_some_and(|(_, at)| now.since(at) < base.timing.switch_lease() * 4)
    }

    /// Whether this switch's grants have recently been late or missing.
    pub fn is_slow(&self, base: &Base) -> bool {
        base.watch.clock().since(self.timely_at) >= base.timing.switch_lease() * LEASES_UNTIL_SLOW
    }

    /// Has [`Lease::congestion`] take this turn's measurements.
    pub fn measure_congestion(&mut self, now: Time, base: &Base) {
        let (clock, late_for) = (base.watch.clock(), base.watch.clock().since(self.timely_at));
        let delay = self.granted.map_or(late_for, |asked| now.since(asked));
        self.congestion.measure(clock, base.tables.carried(), delay, late_for);
    }

    fn take_grant(&mut self, now: Time, base: &Base, asked: Time) {
        let timely = now.since(asked) <= base.timing.switch_lease() / 2;
        if timely {
            self.timely_at = base.watch.clock();
        } else {
            self.congestion.grant_was_late();
        }
        if self.granted < Some(asked) {
            self.isolation.granted(base);
            if self.granted.replace(asked).is_some_and(|last| now.since(last) > 2 * base.timing.switch_lease()) {
                self.length.short_lease_lapsed(now);
            }
            if timely || !self.congestion.is_draining() {
                self.length.granted(now, timely);
            }
        }
    }

    pub fn granted_by_controller(&mut self, now: Time, base: &Base, switch_epoch: SwitchEpoch, asked: Time) {
        // The uplink repeats the majority's latest grant whenever any one replica answers. Only a newer grant shows
        // that a majority is still reachable.
        if switch_epoch == self.switch_epoch && self.controller_granted.is_none_or(|(latest, _)| latest < asked) {
            self.controller_granted = Some((asked, now));
            self.isolation.majority_answered(base);
            self.take_grant(now, base, asked);
        }
    }

    pub fn answered(&mut self, id: RequestId, outcome: &Outcome) {
        self.setting_timing.take_if(|sent| *sent == id && outcome.is_err());
        self.length.answered(id);
    }

    /// Handles `event` if it is on the link to the standby, and returns whether it was.
    pub fn handle(
        &mut self,
        now: Time,
        base: &mut Base,
        event: &Event<'_, Mail>,
        reach: &mut Reach,
        io: &mut impl Io<Mail>,
    ) -> bool {
        let (Event::Frame(link, _) | Event::Closed { link, .. }) = *event else { return false };
        let Some((standby, _)) = self.standby.filter(|(_, open)| *open == link) else { return false };
        let message = if let Event::Frame(_, frame) = event { decode(frame).ok() } else { None };
        match message {
            Some(ToSwitch::Grant { switch, asked }) if switch == self.switch_epoch => {
                base.watch.heard(standby.part);
                self.congestion.standby_answered();
                self.take_grant(now, base, asked);
                self.owed.take_if(|owed| *owed <= asked);
            }
            Some(ToSwitch::Opinion(switch, opinion)) if switch == self.switch_epoch => reach.received(base, opinion),
            _ => {
                io.close(link);
                base.watch.closed(standby.part, matches!(event, Event::Closed { closure: Closure::Refused, .. }));
                self.standby = None;
                if !matches!(event, Event::Closed { closure: Closure::Stuck, .. }) {
                    self.redial.failed(now, BACKOFF);
                }
                self.renew_at = now;
            }
        }
        true
    }

    /// Sets [`Renewal::excused`]. The standby is told of a new handover at once, before its processor gets leave to begin.
    pub fn pass_on_excuses(&mut self, now: Time, excused: Vec<(Incarnation, Duration)>) {
        if excused.iter().any(|(new, _)| self.excused.iter().all(|(old, _)| old != new)) {
            self.renew_at = now;
        }
        self.excused = excused;
    }

    fn find_standby(&mut self, now: Time, base: &Base, io: &mut impl Io<Mail>) {
        let view = base.uplink.view();
        if let Some((_, link)) = self.standby.take_if(|(incarnation, _)| view.alive(*incarnation).is_none()) {
            io.close(link);
        }
        if self.standby.is_none() && self.redial.is_due(now) {
            let other = base.watch.peers(view).find(|(_, row, _)| row.kind == PartKind::Switch);
            self.standby = other.map(|(peer, row, _)| (peer.incarnation, io.dial(&row.endpoint(Lane::Control))));
        }
    }

    /// Renews the lease when that is due, and writes its expiry to the tables. Returns the time at which to call again.
    ///
    /// The controller is asked too only if the standby is absent or late, or if `probe` is set to test that the
    /// controller is reachable. A controller leader that is granting leases can therefore tell that the active switch
    /// is alive, and that only the standby has lost contact with it.
    pub fn tick(&mut self, now: Time, base: &mut Base, probe: bool, reach: &Reach, io: &mut impl Io<Mail>) -> Time {
        let active = base.uplink.view().active.expect("this switch is the active one");
        let length = base.timing.switch_lease();
        if self.starts_at.is_none() && base.uplink.majority_knows(self.switch_epoch) {
            let length = lease_length::longest(active, self.inherited);
            self.starts_at = Some(now + outlast(length));
        }
        self.isolation.probe(now, base, io);
        if self.congestion.needs_look() {
            base.lanes.look(base.watch.clock(), io);
        }
        let is_congested = self.congestion.is_suspected();
        let begins_to_probe = !std::mem::replace(&mut self.probing, probe) && probe;
        if self.renew_at <= now || begins_to_probe {
            self.renew_at = now + length / RENEWALS;
            self.find_standby(now, base, io);
            let condition = match reach.judge.condition() {
                Condition::CutOff(path) => Condition::CutOff(path),
                _ if base.lanes.are_starved(base.watch.clock()) => Condition::Starved,
                _ if self.is_slow(base) && self.congestion.is_ruled_out(base.lanes.looked_at) => Condition::Slow,
                // The replicas' answers are in the same queue as the late grants.
                _ if self.isolation.lacks_majority(base) && !self.is_slow(base) => Condition::NoMajority,
                _ if is_congested => Condition::Congested,
                other => other,
            };
            let gives_way = matches!(condition, Condition::CutOff(_) | Condition::Slow | Condition::Starved);
            if gives_way && self.logs_at <= now {
                self.logs_at = now + LOG_INTERVAL;
                let quiet = reach.table.unheard().map(|row| (row.quiet, row.part.part)).max();
                let quietest = quiet.map(|(span, part)| (&base.uplink.view().parts[&part].name, span));
                tracing::info!(?condition, is_congested, ?quietest, "asking to be replaced");
            }
            let renewal = ToSwitch::Renew(Renewal {
                switch: self.switch_epoch,
                asked: now,
                condition,
                unheard: reach.table.unheard().map(|row| row.part).collect(),
                timing: base.timing,
                stands_in: self.stands_in,
                trials: reach.asked.clone(),
                excused: self.excused.clone(),
                known: (self.isolation.lacks_majority(base))
                    .then(|| base.watch.peers(base.uplink.view()).map(|(peer, ..)| peer.incarnation).collect()),
            });
            let standby_is_late = self.standby.is_none() || self.owed.is_some();
            if probe || standby_is_late {
                base.uplink.ask_lease(now, self.switch_epoch, io);
            }
            let mut peers = base.watch.peers(base.uplink.view());
            if standby_is_late && self.relay_at <= now && peers.any(|(_, row, _)| row.kind == PartKind::Switch) {
                self.relay_at = now + length / 2;
                base.uplink.relay(renewal.clone(), io);
            }
            if let Some((_, link)) = self.standby {
                io.say(link, &renewal);
                self.owed = Some(now);
            }
        }
        if self.started(now).is_some() {
            self.length.tick(now, base, active, is_congested && !self.congestion.is_draining());
        }
        // The rows tell a successor how long to wait, so they must cover every lease that has not expired.
        let inherited_until = self.starts_at.map_or(Time::NEVER, |at| at + outlast(self.inherited.long_switch_lease()));
        let is_due = active.timing < base.timing || (active.timing > base.timing && inherited_until <= now);
        if is_due && self.setting_timing.is_none() {
            let command = Command::SetTiming { switch: self.switch_epoch, timing: base.timing };
            self.setting_timing = Some(base.uplink.propose(now, command));
        }
        let usable = self.started(now).and(self.granted).filter(|_| active.timing >= base.timing);
        let until = usable.map(|asked| self.length.end_of_lease(asked, active, base.timing));
        if let Some(until) = until.filter(|until| *until > self.published) {
            base.tables.set_lease(until);
            // Pipelines may have parked requests because the previous lease had expired, so make them retry.
            base.tables.changed();
            self.published = until;
        }
        self.renew_at.min(self.starts_at.filter(|at| *at > now).unwrap_or(Time::NEVER))
    }
}
