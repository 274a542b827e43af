//! Trials, which show whether a new link would carry pages between a switch and a part. Heartbeats do not show that, since a
//! network may drop only large packets or new connections.
//!
//! A trial dials, pings, and has a page echoed. A processor must then dial back, as its tasks would. The time that the ping took
//! sets the time for the rest, so a queue or a crowded host, which delays every step, fails no trial. All times are on the detector's clock.

use crate::Mail;
use crate::supervisor::Base;
use fatewire_wire::blade::{FromBlade, ToBlade};
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::switch::{Lack, Proof};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Event, Incarnation, Io, Lane, LinkId, PAGE_SIZE, PartId, SwitchEpoch, Time, decode};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

/// Lanes that have passed take turns, one in each `TURN`, or as often as it takes to try each within `ROUND`.
const TURN: Duration = Duration::from_millis(100);
const ROUND: Duration = Duration::from_secs(1);

/// A lane that has failed is tried again at once for this long, and then once in each `ROUND`.
const HURRY_LASTS: Duration = Duration::from_secs(2);

/// The time for the dial and the ping, and the least time for the rest on a data lane, which may wait for a core or a disk.
const LANE_TIME: Duration = Duration::from_secs(1);
/// The least time for the rest with a processor, which answers ahead of its host's tenants.
const PROCESSOR_TIME: Duration = Duration::from_millis(100);
/// The rest also gets this many times as long as the dial and the ping took.
const PINGS_FOR_THE_REST: u32 = 4;

struct Attempt {
    link: LinkId,
    /// Where the part is to dial back, if it is a processor.
    call_at: Option<SocketAddr>,
    awaited: Lack,
    deadline: Time,
}

#[derive(Default)]
struct Trial {
    attempt: Option<Attempt>,
    proof: Proof,
    /// When the last attempt began, and the first and the last of an unbroken run of failed ones.
    began: Time,
    failures: Option<(Time, Time)>,
}

impl Trial {
    fn end(&mut self, proof: Proof, io: &mut impl Io<Mail>) {
        self.attempt.take().inspect(|attempt| io.close(attempt.link));
        self.proof = proof;
        let first = self.failures.map_or(self.began, |(first, _)| first);
        self.failures = (proof != Proof::Passed).then_some((first, self.began));
    }

    /// When to try again, unless the lane has passed.
    fn retry_at(&self) -> Option<Time> {
        match self.failures {
            Some((first, last)) => Some(last + if last.since(first) < HURRY_LASTS { TURN } else { ROUND }),
            None => (self.proof == Proof::Untried).then_some(Time(0)),
        }
    }
}

#[derive(Default)]
pub struct Trials {
    lanes: BTreeMap<(Incarnation, Lane), Trial>,
    turn_at: Time,
}

impl Trials {
    fn of(&self, part: Incarnation) -> impl Iterator<Item = &Trial> {
        self.lanes.range((part, Lane::Control)..).take_while(move |((it, _), _)| *it == part).map(|(_, trial)| trial)
    }

    /// The worst result among the part's lanes.
    pub fn proof(&self, part: Incarnation) -> Proof {
        self.of(part).map(|trial| trial.proof).max().unwrap_or_default()
    }

    /// When the part's last failed attempt began, and the first of that run.
    pub fn failures(&self, part: Incarnation) -> Option<(Time, Time)> {
        self.of(part).find_map(|trial| trial.failures)
    }

    /// Has the lanes that have passed tried again at once, since something may have changed.
    pub fn doubt_passes(&mut self) {
        self.lanes.values_mut().filter(|it| it.proof == Proof::Passed).for_each(|it| it.proof = Proof::Untried);
    }

    /// A call that comes too late for its attempt counts too.
    pub fn called_back(&mut self, part: PartId, io: &mut impl Io<Mail>) {
        for (_, trial) in self.lanes.iter_mut().filter(|((it, _), _)| it.part == part) {
            let is_awaited = trial.attempt.as_ref().is_some_and(|attempt| attempt.awaited == Lack::Call);
            if is_awaited || trial.proof == Proof::Failed(Lack::Call) {
                trial.end(Proof::Passed, io);
            }
        }
    }

    /// Handles `event` if it is on a trial link, and returns whether it was.
    pub fn handle(&mut self, base: &Base, event: &Event<'_, Mail>, io: &mut impl Io<Mail>) -> bool {
        let (Event::Frame(link, _) | Event::Closed { link, .. }) = *event else { return false };
        let mut trials = self.lanes.values_mut();
        let Some(trial) = trials.find(|it| it.attempt.as_ref().is_some_and(|it| it.link == link)) else { return false };
        let (clock, attempt) = (base.watch.clock(), trial.attempt.as_mut().expect("it has just been found"));
        let (Event::Frame(_, frame), awaited) = (event, attempt.awaited) else {
            let lack = attempt.awaited;
            trial.end(Proof::Failed(lack), io);
            return true;
        };
        match (awaited, attempt.call_at) {
            (Lack::Link, call_at) => {
                let least = if call_at.is_some() { PROCESSOR_TIME } else { LANE_TIME };
                attempt.deadline = clock + least + base.timing.slack() + clock.since(trial.began) * PINGS_FOR_THE_REST;
                attempt.awaited = Lack::Pages;
                match call_at {
                    Some(_) => io.say(link, &Question::Echo(vec![0; PAGE_SIZE])),
                    None => io.say(link, &ToBlade::Echo(vec![0; PAGE_SIZE])),
                }
            }
            (Lack::Pages, Some(address)) if matches!(decode(frame), Ok(Answer::Echo(_))) => {
                attempt.awaited = Lack::Call;
                io.say(link, &Question::CallBack(address));
            }
            (Lack::Pages, None) if matches!(decode(frame), Ok(FromBlade::Echo(_))) => trial.end(Proof::Passed, io),
            // A blade may also say how much room it has.
            _ => {}
        }
        true
    }

    /// Tries the `wanted` lanes, and forgets all others. Each renewal of the active switch's lease causes a call.
    pub fn tick(&mut self, base: &Base, wanted: &[(Incarnation, Lane)], io: &mut impl Io<Mail>) {
        let (view, clock) = (base.uplink.view(), base.watch.clock());
        for (_, trial) in self.lanes.extract_if(.., |lane, _| !wanted.contains(lane) || view.alive(lane.0).is_none()) {
            trial.attempt.inspect(|attempt| io.close(attempt.link));
        }
        for lane in wanted.iter().filter(|(part, _)| view.alive(*part).is_some()) {
            let trial = self.lanes.entry(*lane).or_default();
            if let Some(lack) = trial.attempt.as_ref().filter(|it| it.deadline <= clock).map(|it| it.awaited) {
                trial.end(Proof::Failed(lack), io);
            }
        }
        let resting = self.lanes.iter().filter(|(_, it)| it.attempt.is_none() && it.retry_at().is_none());
        let in_turn = resting.min_by_key(|(_, it)| it.began).map(|(lane, _)| *lane).filter(|_| self.turn_at <= clock);
        let turn = TURN.min(ROUND / u32::try_from(self.lanes.len().max(1)).unwrap_or(u32::MAX));
        for (&(part, lane), trial) in self.lanes.iter_mut().filter(|(_, it)| it.attempt.is_none()) {
            if in_turn != Some((part, lane)) && trial.retry_at().is_none_or(|at| clock < at) {
                continue;
            }
            let row = &view.parts[&part.part];
            let link = io.dial(&row.endpoint(lane));
            let call_at = base.watch.own_address.filter(|_| row.kind == PartKind::Processor);
            if call_at.is_some() {
                io.say(link, &Question::Ping);
            } else {
                io.say(link, &ToBlade::Claim { boot: row.boot, switch: SwitchEpoch(0) });
                io.say(link, &ToBlade::Ping);
            }
            let deadline = clock + LANE_TIME + base.timing.slack() * PINGS_FOR_THE_REST;
            (trial.attempt, trial.began) = (Some(Attempt { link, call_at, awaited: Lack::Link, deadline }), clock);
            if trial.retry_at().is_none() {
                self.turn_at = clock + turn;
            }
        }
    }
}
