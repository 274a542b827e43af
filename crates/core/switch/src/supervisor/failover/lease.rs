//! The active switch's lease, from the standby or from a controller majority.
//!
//! A lease counts from before it was asked for. None is used until every lease of an earlier switch epoch must be over:
//! this switch stopped granting when it heard of its promotion, and no majority grants once a majority has heard.

use super::lease_length::{self, LeaseLength};
use crate::Mail;
use crate::supervisor::Base;
use crate::supervisor::detector::second_opinion::SecondOpinion;
use fatewire_wire::controller::RequestId;
use fatewire_wire::switch::{Condition, Renewal, ToSwitch};
use fatewire_wire::time::outlast;
use fatewire_wire::view::PartKind;
use fatewire_wire::{Event, Incarnation, Io, Lane, LinkId, SwitchEpoch, Time, decode};
use std::time::Duration;

/// Renewals in one lease, so that a few may be late.
const RENEWALS: u32 = 4;

const REDIAL_DELAY: Duration = Duration::from_millis(50);

/// A switch calls itself slow once no grant has come within half a lease for this many leases.
const LEASES_UNTIL_SLOW: u32 = 5;

/// A switch that has had no grant at all for this long was probably cut off itself.
const ISOLATION_MIN: Duration = Duration::from_millis(400);

/// Its other links may take as long again to recover, and it allows them up to this much.
const RECOVERY_MAX: Duration = Duration::from_secs(2);

pub struct Lease {
    /// When any grant last came, and when links should have recovered from the last isolation, on the detector's clock.
    granted_at: Time,
    recovered_at: Option<Time>,
    length: LeaseLength,
    /// When a grant last came within half a lease, on the detector's clock.
    timely_at: Time,
    /// When the replicas may next be asked to relay a renewal.
    relay_at: Time,
    switch_epoch: SwitchEpoch,
    /// When earlier leases are over, once that is known.
    starts_at: Option<Time>,
    /// The latest request that has been granted.
    granted: Option<Time>,
    /// What the pipelines have been told.
    published: Time,
    renew_at: Time,
    standby: Option<(Incarnation, LinkId)>,
    dial_at: Time,
    /// The standby has yet to grant this request.
    owed: Option<Time>,
    probing: bool,
    /// The latest request that a controller majority has granted, and when it did.
    controller_granted: Option<(Time, Time)>,
}

impl Lease {
    pub fn new(now: Time, base: &Base, switch_epoch: SwitchEpoch) -> Self {
        Self {
            granted_at: base.watch.clock(),
            recovered_at: None,
            length: LeaseLength::default(),
            timely_at: base.watch.clock(),
            relay_at: now,
            switch_epoch,
            starts_at: None,
            granted: None,
            published: Time(0),
            renew_at: now,
            standby: None,
            dial_at: now,
            owed: None,
            probing: false,
            controller_granted: None,
        }
    }

    /// When the last lease of an earlier switch epoch ended, if it has.
    pub fn started(&self, now: Time) -> Option<Time> {
        self.starts_at.filter(|at| *at <= now)
    }

    /// Whether a controller majority has answered within the last few leases.
    pub fn hears_controller(&self, now: Time, base: &Base) -> bool {
        self.controller_granted.is_some_and(|(_, at)| now.since(at) < base.timing.switch_lease() * 4)
    }

    /// Whether its renewals have been coming late, or not at all.
    pub fn is_slow(&self, base: &Base) -> bool {
        base.watch.clock().since(self.timely_at) >= base.timing.switch_lease() * LEASES_UNTIL_SLOW
    }

    /// Whether a silence of this length could still be this switch's own recent isolation.
    pub fn may_explain(&self, base: &Base, silence: Duration) -> bool {
        self.recovered_at.is_some_and(|at| base.watch.clock() < at + silence)
    }

    fn take_grant(&mut self, now: Time, base: &Base, asked: Time) {
        let timely = now.since(asked) <= base.timing.switch_lease() / 2;
        if timely {
            self.timely_at = base.watch.clock();
        }
        if self.granted < Some(asked) {
            let clock = base.watch.clock();
            let gap = clock.since(std::mem::replace(&mut self.granted_at, clock));
            if gap >= ISOLATION_MIN + base.timing.slack() {
                self.recovered_at = Some(clock + gap.min(RECOVERY_MAX));
            }
            self.granted = Some(asked);
            self.length.granted(now, timely);
        }
    }

    pub fn granted_by_controller(&mut self, now: Time, base: &Base, switch_epoch: SwitchEpoch, asked: Time) {
        // Each replica's grant repeats what the majority has granted, even if only that replica still answers.
        if switch_epoch == self.switch_epoch && self.controller_granted.is_none_or(|(latest, _)| latest < asked) {
            self.controller_granted = Some((asked, now));
            self.take_grant(now, base, asked);
        }
    }

    pub fn answered(&mut self, id: RequestId) {
        self.length.answered(id);
    }

    /// Takes the event if it is on the link to the standby, and says whether it was.
    pub fn handle(
        &mut self,
        now: Time,
        base: &mut Base,
        event: &Event<'_, Mail>,
        second_opinion: &mut SecondOpinion,
        io: &mut impl Io<Mail>,
    ) -> bool {
        let (Event::Frame(link, _) | Event::Closed { link, .. }) = *event else { return false };
        let Some((standby, _)) = self.standby.filter(|(_, open)| *open == link) else { return false };
        let message = if let Event::Frame(_, frame) = event { decode(frame).ok() } else { None };
        match message {
            Some(ToSwitch::Grant { switch, asked }) if switch == self.switch_epoch => {
                base.watch.heard(standby.part);
                self.take_grant(now, base, asked);
                self.owed.take_if(|owed| *owed <= asked);
            }
            Some(ToSwitch::Opinion(switch, opinion)) if switch == self.switch_epoch => {
                second_opinion.received(base, opinion)
            }
            _ => {
                io.close(link);
                base.watch.closed(standby.part, matches!(event, Event::Closed { refused: true, .. }));
                (self.standby, self.dial_at, self.renew_at) = (None, now + REDIAL_DELAY, now);
            }
        }
        true
    }

    fn find_standby(&mut self, now: Time, base: &Base, io: &mut impl Io<Mail>) {
        let view = base.uplink.view();
        if let Some((_, link)) = self.standby.take_if(|(incarnation, _)| view.alive(*incarnation).is_none()) {
            io.close(link);
        }
        if self.standby.is_none() && self.dial_at <= now {
            let other = base.watch.peers(view).find(|(_, row, _)| row.kind == PartKind::Switch);
            self.standby = other.map(|(peer, row, _)| (peer.incarnation, io.dial(&row.endpoint(Lane::Control))));
        }
    }

    /// Renews and publishes the lease. The controller is asked only if the standby is slow, or if `probe` wants to
    /// know that it is there; so a leader that is granting knows that the standby alone has lost touch.
    pub fn tick(
        &mut self,
        now: Time,
        base: &mut Base,
        probe: bool,
        second_opinion: &SecondOpinion,
        io: &mut impl Io<Mail>,
    ) -> Time {
        let active = base.uplink.view().active.expect("this switch is the active one");
        let length = base.timing.switch_lease();
        if self.starts_at.is_none() && base.uplink.majority_knows(self.switch_epoch) {
            let length = lease_length::longest(active, base.timing);
            self.starts_at = Some(now + outlast(length));
        }
        let begins_to_probe = !std::mem::replace(&mut self.probing, probe) && probe;
        if self.renew_at <= now || begins_to_probe {
            self.renew_at = now + length / RENEWALS;
            self.find_standby(now, base, io);
            let condition = if self.is_slow(base) { Condition::Slow } else { second_opinion.condition() };
            let renewal = ToSwitch::Renew(Renewal {
                switch: self.switch_epoch,
                asked: now,
                condition,
                unheard: second_opinion.unheard(),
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
            self.length.tick(now, base, active);
        }
        let usable = self.started(now).and(self.granted);
        let until = usable.map(|asked| self.length.end_of_lease(asked, active, base.timing));
        if let Some(until) = until.filter(|until| *until > self.published) {
            base.tables.set_lease(until);
            // A pipeline may have found the last lease over at any moment before the line above.
            base.tables.changed();
            self.published = until;
        }
        self.renew_at.min(self.starts_at.filter(|at| *at > now).unwrap_or(Time::NEVER))
    }
}
