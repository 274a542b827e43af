//! An arbiter's record of one task, which turns the task's demands into a claim.

use super::{Member, PATIENCE, Surroundings, signed};
use crate::law::{Award, Claim, STEP};
use crate::ledger::{Entry, Ledger};
use fatewire_wire::Time;
use fatewire_wire::pool::{Demand, GAIN_MIN, Grant};
use std::time::Duration;

/// A task without a budget of its own is in need from this share of stalled time. It then takes twice as long as it could.
const NEED: f64 = 0.5;
/// That must have lasted this long, less the time for which it has been better since. When all want more for a moment, equal shares
/// make all thrash, and it is quicker for all to let the highest bidder finish.
const NEED_TIME: Duration = Duration::from_secs(5);

static TRACE: std::sync::LazyLock<Option<std::fs::File>> = std::sync::LazyLock::new(|| std::fs::File::options().append(true).create(true).open(std::env::var_os("K_TRACE")?).ok());

pub(super) struct Seated {
    pub member: Member,
    /// Its place in the ledger, unless that is full.
    pub place: Option<usize>,
    pub claim: Claim,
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
    /// For how long it has stalled too much, up to twice [`NEED_TIME`], as of the last round.
    hardship: Duration,
    heard: Time,
    pub lag: super::lag::Lag,
    award: Option<Award>,
    traced: Time,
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
            entry,
            grant,
            demand: Demand::default(),
            reports: 0,
            reported: Time(0),
            period: None,
            is_sized: None,
            progressed: Time::NEVER,
            hardship: Duration::ZERO,
            heard: Time::NEVER,
            lag: Default::default(),
            award: None,
            traced: Time(0),
        }
    }

    /// Brings the claim up to date. Returns whether the seat must be read again after `period`.
    pub fn hear(&mut self, now: Time, period: Duration) -> bool {
        let seat = self.member.control_page.seat();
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

        let (demand, cap, patience) = (&self.demand, signed(self.grant.cap), PATIENCE + 4 * period);
        // Until it has seen the last grant, it may use up any earlier one.
        let unconfirmed = if demand.obeyed == self.grant.serial { 0 } else { self.claim.held };
        let held = signed(demand.held).max(cap).max(unconfirmed);
        let is_owing = held > cap.max(signed(demand.least));
        if !is_owing || held < self.claim.held || self.progressed == Time::NEVER {
            self.progressed = now;
        }
        let is_busy = demand.is_busy && now.since(self.reported) < patience;
        let need = Some(demand.stall_budget.fraction()).filter(|budget| *budget > 0.0).unwrap_or(NEED);
        let stall = if is_busy && demand.gain >= GAIN_MIN {
            self.member.control_page.paging().stall_share.fraction()
        } else {
            0.0
        };
        let span = now.since(std::mem::replace(&mut self.heard, now));
        self.hardship =
            if stall > need { (self.hardship + span).min(2 * NEED_TIME) } else { self.hardship.saturating_sub(span) };
        let is_old = knob!("K_OLD", 0.0) > 0.0;
        if let Some(award) = &self.award {
            self.lag.add(span, award, demand, stall);
        }
        let weigh = |bid| if is_old { bid } else { self.lag.weigh(bid) };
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
            gain: if is_busy { weigh(demand.gain) } else { 0 },
            loss: weigh(demand.loss),
            is_busy,
            is_in_need: if is_old { stall > need && self.hardship >= NEED_TIME && knob!("K_OLD", 0.0) < 2.0 } else { self.lag.is_in_need() },
            is_stuck: now.since(self.progressed) > patience,
        };
        if let Some(file) = TRACE.as_ref() && now.since(self.traced) > Duration::from_millis(250) {
            use std::io::Write;
            self.traced = now;
            let (c, p) = (self.claim, self.member.control_page.paging());
            let _ = (&*file).write_all(format!("{} {} {} {} {} {} {} {} {:.2} {} {} {}\n", now.0 / 1_000_000, self.member.pager.0 as u32, c.floor >> 20, c.cap >> 20, c.used >> 20, p.remote_bytes >> 20, c.gain, c.loss, stall, u8::from(c.is_in_need), p.remote_faults, format!("{}{:.1}", if self.lag.has_yielded { "Y" } else { "" }, self.lag.seconds)).as_bytes());
        }
        self.period.is_some() || (is_owing && !self.claim.is_stuck)
    }

    /// Writes the claim in the ledger, with the rest of `entry`.
    pub fn record(&mut self, ledger: &Ledger, entry: Entry) {
        let Member { pager, tenant, is_in_cgroup, .. } = self.member;
        let entry = Entry { pager, tenant, is_in_cgroup, claim: self.claim, ..entry };
        if let Some(place) = self.place.filter(|_| entry != self.entry) {
            self.entry = entry;
            ledger.write(place, &entry);
        }
    }

    /// Makes a grant, and gives up whatever else has been reserved for it.
    pub fn grant(&mut self, now: Time, award: Award, is_sized: bool, ledger: &Ledger, host: &impl Surroundings) {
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
        self.award = Some(award);
        let is_behind = award.is_outbid && (award.cap as f64) < award.share as f64 * knob!("K_BELOW", 1.0) && !self.claim.is_in_need && knob!("K_OLD", 0.0) == 0.0;
        let must_ring = is_new || is_behind != self.grant.is_behind;
        if must_ring || !is_near || award.bound != self.grant.bound {
            self.grant =
                Grant { serial: self.grant.serial.wrapping_add(is_new.into()), cap, reach, bound: award.bound, is_behind };
            seat.set_grant(self.grant);
        }
        if must_ring {
            host.ring(seat.bell());
        }
    }
}
