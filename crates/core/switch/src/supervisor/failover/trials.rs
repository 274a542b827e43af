//! Trial links, which show whether a blade would accept a switch's links, and whether pages would pass between the switch
//! and a processor's host or a blade's data lane. Heartbeats do not show that, since a network may drop only large packets.
//! A processor must also dial back, as its tasks would, since a firewall may drop only new connections in that direction.

use crate::Mail;
use crate::supervisor::Base;
use fatewire_wire::blade::{FromBlade, ToBlade};
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::redial::{Backoff, Redial};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Event, Incarnation, Io, Lane, PAGE_SIZE, PartId, SwitchEpoch, Time, decode};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

const BACKOFF: Backoff = Backoff::Fixed(Duration::from_millis(250));

/// A lane is tried again this long after it has answered, in case the takeover has had to wait.
const REPEAT: Backoff = Backoff::Fixed(Duration::from_secs(1));

/// A lane that has answered a ping has this long to echo a page, and to dial back.
const ECHO_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Trial {
    redial: Redial,
    /// Since when every trial has been answered.
    passing_since: Option<Time>,
    /// When the last trial that passed was dialled, and when the present one was.
    passed: Time,
    dialled: Time,
    /// Where the part is to dial back, if it is a processor, and whether it has been asked to on the present link.
    call_at: Option<SocketAddr>,
    awaits_call: bool,
    /// Whether the last trial failed for want of that call.
    lacked_call: bool,
    /// When the present link was sent a page to echo, and when the first of an unbroken run of lost pages was sent.
    echo_asked: Option<Time>,
    losing_since: Option<Time>,
}

impl Trial {
    fn end(&mut self, now: Time, passed: bool, io: &mut impl Io<Mail>) {
        self.redial.link().inspect(|link| io.close(*link));
        self.passing_since = passed.then(|| self.passing_since.unwrap_or(now));
        self.lacked_call = std::mem::take(&mut self.awaits_call) && !passed;
        self.passed = if passed { self.dialled } else { self.passed };
        self.losing_since = self.echo_asked.take().filter(|_| !passed).map(|at| self.losing_since.unwrap_or(at));
        self.redial.failed(now, if passed { REPEAT } else { BACKOFF });
    }
}

#[derive(Default)]
pub struct Trials(BTreeMap<(Incarnation, Lane), Trial>);

impl Trials {
    /// How long all of the `wanted` lanes have been passing their trials.
    pub fn passing_for(&self, now: Time, wanted: &[(Incarnation, Lane)]) -> Duration {
        let span = |lane| Some(now.since(self.0.get(lane)?.passing_since?));
        wanted.iter().map(|lane| span(lane).unwrap_or_default()).min().unwrap_or(Duration::MAX)
    }

    /// For how long no trial has passed, or zero if nothing is being tried.
    pub fn unproven_for(&self, now: Time) -> Duration {
        self.0.values().map(|trial| now.since(trial.passed)).min().unwrap_or_default()
    }

    /// The parts that answer pings and fail the rest, each with how long that has lasted, and whether only its call is missing.
    pub fn losing_pages(&self, now: Time) -> impl Iterator<Item = (Incarnation, Duration, bool)> {
        self.0.iter().filter_map(move |((part, _), it)| Some((*part, now.since(it.losing_since?), it.lacked_call)))
    }

    pub fn called_back(&mut self, now: Time, part: PartId, io: &mut impl Io<Mail>) {
        for (_, trial) in self.0.iter_mut().filter(|((it, _), trial)| it.part == part && trial.awaits_call) {
            trial.end(now, true, io);
        }
    }

    /// Handles `event` if it is on a trial link, and returns whether it was.
    pub fn handle(&mut self, now: Time, event: &Event<'_, Mail>, io: &mut impl Io<Mail>) -> bool {
        let (Event::Frame(link, _) | Event::Closed { link, .. }) = *event else { return false };
        let Some(((_, lane), trial)) = self.0.iter_mut().find(|(_, trial)| trial.redial.link() == Some(link)) else {
            return false;
        };
        match event {
            Event::Frame(_, frame) if let Some(address) = trial.call_at => match decode(frame) {
                Ok(Answer::Pong(_)) => {
                    trial.echo_asked = Some(now);
                    io.say(link, &Question::Echo(vec![0; PAGE_SIZE]));
                }
                Ok(Answer::Echo(_)) => {
                    trial.awaits_call = true;
                    io.say(link, &Question::CallBack(address));
                }
                _ => trial.end(now, false, io),
            },
            // A blade may first say how much room it has.
            Event::Frame(_, frame) if *lane != Lane::Control && !matches!(decode(frame), Ok(FromBlade::Echo(_))) => {
                if trial.echo_asked.is_none() {
                    trial.echo_asked = Some(now);
                    io.say(link, &ToBlade::Echo(vec![0; PAGE_SIZE]));
                }
            }
            _ => trial.end(now, matches!(event, Event::Frame(..)), io),
        }
        true
    }

    /// Tries the `wanted` lanes, and forgets all others. Each renewal of the active switch's lease causes a call.
    pub fn tick(&mut self, now: Time, base: &Base, wanted: &[(Incarnation, Lane)], io: &mut impl Io<Mail>) {
        for (_, mut trial) in self.0.extract_if(.., |lane, _| !wanted.contains(lane)) {
            trial.redial.close(io);
        }
        for &(part, lane) in wanted {
            let Some(row) = base.uplink.view().alive(part) else { continue };
            let trial = self.0.entry((part, lane)).or_default();
            trial.call_at = base.watch.own_address.filter(|_| row.kind == PartKind::Processor);
            if trial.echo_asked.is_some_and(|at| now.since(at) >= ECHO_MAX + base.timing.slack()) {
                trial.end(now, false, io);
            }
            if trial.redial.is_due(now) {
                trial.dialled = now;
            }
            match trial.redial.dial(now, || row.endpoint(lane), io) {
                Some(link) if trial.call_at.is_some() => io.say(link, &Question::Ping),
                Some(link) => {
                    io.say(link, &ToBlade::Claim { boot: row.boot, switch: SwitchEpoch(0) });
                    io.say(link, &ToBlade::Ping);
                }
                None => {}
            }
        }
    }
}
