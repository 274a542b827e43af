//! An arbiter's record of one task, which turns the task's demands into a claim.

use super::lag::Lag;
use super::{Member, PATIENCE, Surroundings, signed};
use crate::law::{Award, Claim, STEP};
use crate::ledger::{Arrival, Entry, Ledger};
use fatewire_wire::Time;
use fatewire_wire::pool::{Bound, Demand, GAIN_MIN, Grant};
use std::time::Duration;

/// A new task keeps its place in the queue for this long, until it has said whether it queues.
const FIRST_REPORT_WAIT: Duration = Duration::from_secs(10);

pub(super) struct Seated {
    pub member: Member,
    /// Its place in the ledger, unless that is full.
    pub place: Option<usize>,
    pub claim: Claim,
    /// When its first round was.
    arrived: Option<Arrival>,
    /// Until when its first demand is waited for.
    awaited: Option<Time>,
    /// What the ledger says of it.
    entry: Entry,
    grant: Grant,
    demand: Demand,
    /// The number of its last demand, and when that was first seen.
    reports: u64,
    reported: Time,
    /// What its seat says of the arbiter's period and of the pool.
    period: Option<Duration>,
    is_sized: Option<bool>,
    /// When it last owed nothing, or gave something back.
    progressed: Time,
    /// What the last round gave it, its lag until then, and when that was.
    award: Option<Award>,
    lag: Lag,
    heard: Time,
}

impl Seated {
    /// The record of a task, which goes on with any grant that this process made before it replaced its program.
    pub fn new(member: Member, inherited: Option<(usize, Entry)>) -> Self {
        let entry = inherited.map_or_else(Entry::default, |(_, entry)| entry);
        let grant = Grant { cap: entry.claim.cap.cast_unsigned(), ..member.control_page.seat().grant() };
        member.control_page.seat().set_period(None);
        Self {
            member,
            place: inherited.map(|(place, _)| place),
            claim: entry.claim,
            arrived: inherited.map(|_| entry.arrived),
            awaited: None,
            entry,
            grant,
            demand: Demand::default(),
            reports: 0,
            reported: Time(0),
            period: None,
            is_sized: None,
            progressed: Time::NEVER,
            award: None,
            lag: Lag::default(),
            heard: Time::NEVER,
        }
    }

    /// Brings the claim up to date. Returns whether the seat must be read again after `period`.
    pub fn hear(&mut self, now: Time, period: Duration) -> bool {
        let seat = self.member.control_page.seat();
        if self.arrived.is_none() {
            (self.arrived, self.awaited) = (Some(Arrival::at(now)), Some(now + FIRST_REPORT_WAIT));
        }
        let watch = |reported: Time| Some(period).filter(|_| now.since(reported) <= PATIENCE + period);
        if self.period.take_if(|_| watch(self.reported).is_none()).is_some() {
            seat.set_period(None);
        }
        if let reports = seat.reports()
            && reports != self.reports
        {
            (self.reports, self.reported, self.demand) = (reports, now, seat.demand());
            self.period = Some(period);
            seat.set_period(self.period);
        }

        self.awaited.take_if(|end| self.reports > 0 || now >= *end);
        let (demand, cap, patience) = (&self.demand, signed(self.grant.cap), PATIENCE + 4 * period);
        // Until it has seen the last grant, it may use up any earlier one.
        let unconfirmed = if demand.obeyed == self.grant.serial { 0 } else { self.claim.held };
        let held = signed(demand.held).max(cap).max(unconfirmed);
        let is_owing = held > cap.max(signed(demand.least));
        if !is_owing || held < self.claim.held || self.progressed == Time::NEVER {
            self.progressed = now;
        }
        let is_busy = demand.is_busy && now.since(self.reported) < patience;
        let stall = if is_busy && demand.gain >= GAIN_MIN {
            self.member.control_page.paging().stall_share.fraction()
        } else {
            0.0
        };
        let span = now.since(std::mem::replace(&mut self.heard, now));
        if let Some(award) = &self.award {
            self.lag.add(span, award, demand, stall);
        }
        // A bid speaks for the next few MiB, so it asks for those, and need not wait for a round after each fault.
        let more = if is_busy && demand.gain >= GAIN_MIN { STEP } else { 0 };
        self.claim = Claim {
            floor: signed(self.member.floor_bytes),
            limit: signed(demand.limit),
            least: signed(demand.least),
            used: signed(demand.used),
            wanted: signed(demand.wanted) + more,
            cap,
            held,
            gain: if is_busy { self.lag.weigh(demand.gain) } else { 0 },
            loss: self.lag.weigh(demand.loss),
            is_busy,
            is_in_need: self.lag.is_in_need(),
            is_stuck: now.since(self.progressed) > patience,
        };
        self.period.is_some() || (is_owing && !self.claim.is_stuck)
    }

    pub fn is_queued(&self) -> bool {
        self.demand.expected > 0 && !self.member.control_page.seat().may_start()
    }

    /// Writes the claim in the ledger, with the rest of `entry`.
    pub fn record(&mut self, ledger: &Ledger, entry: Entry) {
        let Member { pager, tenant, is_in_cgroup, shared_cgroup, .. } = self.member;
        let is_queued = self.is_queued() || self.awaited.is_some();
        // It may have been resized since it started.
        let expected = signed(self.demand.expected.min(if is_queued { u64::MAX } else { self.demand.max }));
        let (claim, arrived) = (self.claim, self.arrived.unwrap_or_default());
        let entry = Entry { pager, tenant, is_in_cgroup, shared_cgroup, expected, is_queued, arrived, claim, ..entry };
        if let Some(place) = self.place.filter(|_| entry != self.entry) {
            self.entry = entry;
            ledger.write(place, entry);
        }
    }

    /// Makes a grant, and gives up whatever else has been reserved for it.
    pub fn grant(&mut self, now: Time, award: Award, is_sized: bool, ledger: &Ledger, host: &impl Surroundings) {
        let award = *self.award.insert(Award { bound: self.bound(&award), ..award });
        let is_new = award.cap != self.claim.cap;
        if self.claim.held == self.claim.cap {
            self.progressed = now;
        }
        self.claim = Claim { cap: award.cap, held: self.claim.held.max(award.cap), ..self.claim };
        self.record(ledger, self.entry);
        self.place.into_iter().for_each(|place| ledger.set_held(place, self.claim.held));

        let (seat, [cap, reach]) = (self.member.control_page.seat(), [award.cap, award.reach].map(i64::cast_unsigned));
        if self.is_sized.replace(is_sized) != Some(is_sized) {
            seat.set_sized(is_sized);
        }
        // An idle task reads its reach only when it wakes, so a rough figure will do.
        let is_near = reach.abs_diff(self.grant.reach) <= if self.claim.is_busy { 0 } else { reach / 8 };
        if is_new || !is_near || award.bound != self.grant.bound {
            self.grant =
                Grant { serial: self.grant.serial.wrapping_add(is_new.into()), cap, reach, bound: award.bound };
            seat.set_grant(self.grant);
        }
        if is_new || (self.demand.is_yielding && award.bound != Bound::Turn) {
            host.ring(seat.bell());
        }
    }

    /// Waiting pays only if a turn brings much more than the floor. A task with a budget of stalls has asked not to wait.
    fn bound(&self, award: &Award) -> Bound {
        let is_behind = award.bound == Bound::Pool && award.is_outbid && award.cap < award.share;
        let is_worth_it = award.share / 3 >= self.claim.floor / 2 && self.demand.stall_budget.ppm() == 0;
        if is_behind && is_worth_it && !self.claim.is_in_need { Bound::Turn } else { award.bound }
    }
}
