//! The blocking client through which CLI commands talk to the controller.
//!
//! It sends each call to every replica at once and takes the first good answer, so a dead or paused replica causes no
//! delay.

mod status;

use crate::calls::{self, Call, Clocks};
use crate::leaving::Process;
use crate::roster::Reports;
use fatewire_config::Config;
use fatewire_control_state::query::{Answer, Description, Event as RackEvent, Query};
use fatewire_net::{Credentials, Driver, LinkError, now};
use fatewire_wire::command::{Command, Outcome, Refusal};
use fatewire_wire::controller::{FromController, RequestId, ToController};
use fatewire_wire::domain::Seeds;
use fatewire_wire::pass::{CALLING_ROLL, REVOKED};
use fatewire_wire::peer_clock::PeerClock;
use fatewire_wire::{Endpoint, Event, Io, LinkId, RackId, Time, Version, decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(15);
/// How long a replica may take to answer a call that needs no majority.
const REPLICA_TIME_LIMIT: Duration = Duration::from_millis(1500);
const DOUBTFUL_TIME_LIMIT: Duration = Duration::from_millis(100);
/// The longest single wait. At most this much of each wait counts towards a time limit, so a pause of this process is
/// not mistaken for a silent replica.
const WAIT_STEP: Duration = Duration::from_millis(25);
const FOLLOW_INTERVAL: Duration = Duration::from_millis(50);

/// Why a replica gave no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreached {
    /// Nothing listens at the replica's address.
    #[error("{0} is not running; `fatewire up` or `fatewire start {0}` starts it")]
    Down(String),
    /// The replica does not answer. It may be paused or cut off.
    #[error("{0} does not answer")]
    Silent(String),
    /// The replica or its link gave this error. The text is empty if the replica is a follower that knows the leader.
    #[error("{0}")]
    Said(String),
}

/// The answer to a query, and whether it is known to be current.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// The answer.
    pub answer: Answer,
    /// If no majority confirmed the answer, the reason.
    pub stale: Option<String>,
}

type Answers<T> = Vec<Result<T, Unreached>>;

/// The answer to [`Call::Read`], with the replica's Raft term.
type Read = (Answer, u64);

/// Something that happened on the link to a replica.
enum LinkEvent<'a> {
    /// The body of the answer to the call with this serial.
    Answer(u64, &'a [u8]),
    /// The first reading of the replica's clock on this link has arrived, so a command can be sent.
    FirstClock,
    /// The link closed. An earlier incarnation of the replica may have accepted it, so the call should be sent again.
    LinkEnded,
    Unreached(Unreached),
}

/// A client with a link to each controller replica.
pub struct Client {
    config: Config,
    credentials: Credentials,
    driver: Driver,
    replicas: Vec<(Endpoint, Option<LinkId>)>,
    /// What is known of each replica's clock, from its present link.
    clocks: Vec<PeerClock>,
    last: RequestId,
    /// A query has just found no majority. Until this time, further queries wait only briefly for one, so that a
    /// listing of many racks does not wait the full time for each.
    doubt_until: Time,
}

impl Client {
    /// Creates a client, which dials each replica when it first needs to.
    pub fn new(config: &Config, credentials: &Credentials) -> io::Result<Self> {
        let replicas: Vec<_> = config.controllers().into_iter().map(|endpoint| (endpoint, None)).collect();
        let clocks = vec![PeerClock::default(); replicas.len()];
        let last = RequestId { client: rand::random(), serial: 0 };
        let (config, driver) = (config.clone(), Driver::new(credentials)?);
        Ok(Self { config, credentials: credentials.clone(), driver, replicas, clocks, last, doubt_until: Time(0) })
    }

    /// Commits a command at most once. It retries [`Refusal::Busy`], and returns that only at the deadline.
    pub fn propose(&mut self, rack: RackId, command: Command) -> Outcome {
        self.last.serial += 1;
        let call = Call::Propose(rack, self.last, command, Time(0));
        let settled = |outcome: &Outcome| !matches!(outcome, Err(Refusal::Busy(_)));
        let deadline = self.config.timing.command_deadline();
        let heard = self.gather(&call, deadline, true, |heard| heard.iter().flatten().any(settled));
        let outcome = heard.iter().flatten().max_by_key(|outcome| settled(outcome)).cloned();
        outcome.unwrap_or_else(|| Err(unanswered(self.why_uncommitted(&heard))))
    }

    /// Explains a command without an outcome. A leader that waits for the disks says nothing, though it can be reached.
    fn why_uncommitted(&mut self, heard: &Answers<Outcome>) -> String {
        let is_silent = |index: &usize| matches!(heard[*index], Err(Unreached::Silent(_)));
        let is_explained = heard.iter().any(|it| matches!(it, Err(Unreached::Said(text)) if !text.is_empty()));
        let silent: Vec<_> = (0..heard.len()).filter(|index| is_silent(index) && !is_explained).collect();
        let all_answer = |clocks: &Answers<Clocks>| silent.iter().all(|index| clocks[*index].is_ok());
        let time_limit = DOUBTFUL_TIME_LIMIT + self.config.timing.slack() * 2;
        match silent.first() {
            Some(&first) if all_answer(&self.gather(&Call::Clocks, time_limit, false, all_answer)) => format!(
                "{} answers, but has not committed the command in time; the replicas' disks, or the links between \
                 them, may be slow",
                self.replicas[first].0.name
            ),
            _ => why_not(heard),
        }
    }

    /// Waits, up to the command deadline, until the serving switch checks every new page request against rows that are
    /// at least as new as `version`.
    pub fn await_applied(&mut self, rack: RackId, version: Version) -> Result<(), Unreached> {
        let (call, deadline) = (Call::CheckApplied(rack, version), self.config.timing.command_deadline());
        let heard = self.gather::<()>(&call, deadline, true, |heard| heard.iter().any(Result::is_ok));
        if heard.iter().any(Result::is_ok) { Ok(()) } else { Err(Unreached::Said(why_not(&heard))) }
    }

    /// Asks the leader a query, and waits for a majority for as long as a command would.
    pub fn query_majority(&mut self, rack: RackId, query: Query) -> Result<Answer, Refusal> {
        let (call, deadline) = (Call::Read { rack, query, fresh: true }, self.config.timing.command_deadline());
        let heard = self.gather::<Read>(&call, deadline, true, |heard| heard.iter().any(Result::is_ok));
        let why = why_not(&heard);
        heard.into_iter().flatten().next().map(|(answer, _)| answer).ok_or(unanswered(why))
    }

    /// Asks the leader a query. If there is no majority, it takes the answer of the replica with the latest term, and
    /// marks it stale. Another one may hold a state that a forced recovery has abandoned.
    pub fn query(&mut self, rack: RackId, query: Query) -> Result<Reading, Refusal> {
        let decided = |heard: &Answers<Read>| {
            let down = heard.iter().filter(|it| matches!(it, Err(Unreached::Down(_)))).count();
            heard.iter().any(Result::is_ok) || heard.len() - down <= heard.len() / 2
        };
        let (deadline, doubtful) = (self.config.timing.command_deadline(), now() < self.doubt_until);
        let time_limit = if doubtful { DOUBTFUL_TIME_LIMIT } else { deadline };
        let heard = self.gather(&Call::Read { rack, query: query.clone(), fresh: true }, time_limit, true, decided);
        let mut why = why_not(&heard);
        if let Some((answer, _)) = heard.into_iter().flatten().next() {
            self.doubt_until = Time(0);
            return Ok(Reading { answer, stale: None });
        }
        if !doubtful {
            self.doubt_until = now() + deadline;
        }
        let call = Call::Read { rack, query, fresh: false };
        let latecomer = DOUBTFUL_TIME_LIMIT + self.config.timing.slack() * 2;
        let time_limit = |heard: &Answers<_>| if heard.iter().any(Result::is_ok) { latecomer } else { deadline };
        let heard: Answers<Read> = self.gather_while(&call, false, time_limit);
        if !heard.iter().any(Result::is_ok) {
            why = why_not(&heard);
        }
        let refusal = unanswered(why);
        let stale = Some(refusal.to_string());
        let latest = heard.into_iter().flatten().max_by_key(|(_, term)| *term);
        latest.map(|(answer, _)| Reading { answer, stale }).ok_or(refusal)
    }

    /// The members that the caller may see of the domain that the deaths in `seeds` would have now.
    pub fn what_if(&mut self, rack: RackId, seeds: Seeds) -> Result<Description, Unreached> {
        let deadline = self.config.timing.command_deadline();
        let heard = self.gather(&Call::WhatIf(rack, seeds), deadline, true, |heard| heard.iter().any(Result::is_ok));
        let why = why_not(&heard);
        heard.into_iter().flatten().next().ok_or(Unreached::Said(why))
    }

    /// Waits for new events and returns them. `seen` holds the last event of each rack to follow, and is advanced.
    pub fn next_events(&mut self, seen: &mut BTreeMap<RackId, Option<RackEvent>>) -> Result<Vec<RackEvent>, Refusal> {
        loop {
            let mut fresh = Vec::new();
            for (rack, last) in seen.iter_mut() {
                match self.events_since(*rack, last) {
                    // The racks keep their recent events, so a later query gets them once the outage is over.
                    Err(Refusal::NoMajority(_) | Refusal::Busy(_)) => {}
                    events => fresh.extend(events?),
                }
            }
            if !fresh.is_empty() {
                return Ok(fresh);
            }
            std::thread::sleep(FOLLOW_INTERVAL);
        }
    }

    /// The rack's events since `last`, which is advanced. If the rack no longer has that one, as after it has gone back to
    /// a backup, its numbers may repeat, so the times decide.
    fn events_since(&mut self, rack: RackId, last: &mut Option<RackEvent>) -> Result<Vec<RackEvent>, Refusal> {
        let mut ask = |after| match self.query(rack, Query::Events { after })? {
            Reading { answer: Answer::Events(events), stale } => Ok((events, stale)),
            _ => Err(Refusal::Invalid("the controller gave an unexpected answer".into())),
        };
        let (seq, unix_ns) = last.as_ref().map_or((0, 0), |it| (it.seq, it.unix_ns));
        let (mut events, stale) = ask(seq.saturating_sub(1))?;
        let is_continued = seq == 0 || events.first().is_some_and(|it| (it.seq, it.unix_ns) == (seq, unix_ns));
        if !is_continued {
            events = stale.map_or_else(|| ask(0), |why| Err(Refusal::NoMajority(why)))?.0;
        }
        *last = events.last().cloned();
        events.retain(|it| if is_continued { it.seq > seq } else { it.unix_ns > unix_ns });
        Ok(events)
    }

    /// Each replica's report, by name. This waits for slow replicas.
    pub fn reports(&mut self) -> Reports {
        let heard = self.gather(&Call::Report, self.time_limit(), false, |_| false);
        self.replicas.iter().map(|(endpoint, _)| endpoint.name.clone()).zip(heard).collect()
    }

    /// The clocks of the replica called `name`, read at some moment during this call.
    pub fn clocks(&mut self, name: &str) -> Option<Clocks> {
        let index = self.replicas.iter().position(|(endpoint, _)| endpoint.name == name)?;
        self.gather(&Call::Clocks, self.time_limit(), false, |heard| heard[index].is_ok()).swap_remove(index).ok()
    }

    /// Tells the replicas that are recovering to stop waiting for the log of the one called `name`.
    pub fn abandon(&mut self, name: &str) -> Result<(), Refusal> {
        let heard = self.gather::<()>(&Call::Abandon(name.to_owned()), self.time_limit(), false, |_| false);
        if heard.iter().any(Result::is_ok) { Ok(()) } else { Err(unanswered(why_not(&heard))) }
    }

    /// Says that these `processes` of this host are about to stop, and returns those of all hosts that have said so. An
    /// empty list takes that back. It fails unless a majority of the replicas answer.
    pub fn leave(&mut self, processes: Vec<Process>) -> Result<Vec<Process>, Refusal> {
        let call = Call::Leave(self.config.host.clone(), processes);
        let heard = self.gather::<Vec<Process>>(&call, self.time_limit(), false, |_| false);
        if heard.iter().flatten().count() <= heard.len() / 2 {
            return Err(unanswered(why_not(&heard)));
        }
        Ok(heard.into_iter().flatten().flatten().collect())
    }

    fn time_limit(&self) -> Duration {
        REPLICA_TIME_LIMIT + self.config.timing.slack() * 2
    }

    /// Sends `call` to every replica, and returns each one's latest answer once `enough` accepts them or the time is
    /// up. With `retry`, a replica that has answered is asked again.
    fn gather<T: DeserializeOwned>(
        &mut self,
        call: &Call,
        time_limit: Duration,
        retry: bool,
        enough: impl Fn(&Answers<T>) -> bool,
    ) -> Answers<T> {
        self.gather_while(call, retry, |heard| if enough(heard) { Duration::ZERO } else { time_limit })
    }

    /// Works like [`Client::gather`], but calls `time_limit` after each answer, which may shorten the remaining time.
    fn gather_while<T: DeserializeOwned>(
        &mut self,
        call: &Call,
        retry: bool,
        time_limit: impl Fn(&Answers<T>) -> Duration,
    ) -> Answers<T> {
        let serial = self.next_serial();
        let mut heard: Answers<T> =
            self.replicas.iter().map(|(to, _)| Err(Unreached::Silent(to.name.clone()))).collect();
        let (mut answered, mut ask_at) = (vec![false; heard.len()], vec![Time(0); heard.len()]);
        let mut left = time_limit(&heard);
        while !left.is_zero() && (retry || answered.contains(&false)) {
            let (start, step) = (now(), left.min(WAIT_STEP));
            for (index, at) in ask_at.iter_mut().enumerate().filter(|(_, at)| **at <= now()) {
                *at = Time::NEVER;
                self.send_call(index, serial, call, start + left);
            }
            self.listen(ask_at.iter().copied().fold(start + step, Time::min), |index, arrival| {
                let answer = match arrival {
                    LinkEvent::Answer(to, body) if to == serial => calls::answer(body).map_err(Unreached::Said),
                    LinkEvent::FirstClock if matches!(call, Call::Propose(..)) => return ask_at[index] = now(),
                    LinkEvent::Answer(..) | LinkEvent::FirstClock => return,
                    LinkEvent::LinkEnded => return ask_at[index] = now() + RETRY_DELAY,
                    LinkEvent::Unreached(why) => Err(why),
                };
                // The last resending of a command that was busy may expire on its way, which says nothing new.
                if heard[index].is_err() || !matches!(&answer, Err(Unreached::Said(why)) if why.contains(calls::LATE)) {
                    heard[index] = answer;
                }
                answered[index] = true;
                ask_at[index] = if retry { now() + RETRY_DELAY } else { Time::NEVER };
            });
            left = left.saturating_sub(now().since(start).min(step)).min(time_limit(&heard));
            if heard.iter().any(|it| matches!(it, Err(Unreached::Said(why)) if why == REVOKED)) {
                return heard.iter().map(|_| Err(Unreached::Said(REVOKED.into()))).collect();
            }
        }
        heard
    }

    fn next_serial(&mut self) -> u64 {
        self.last.serial += 1;
        self.last.serial
    }

    /// Sends a call to the replica with this index. A command is made to expire by `deadline`, which takes a reading of
    /// the replica's clock. So each sending asks for one, and the first on a link does nothing else.
    fn send_call(&mut self, index: usize, serial: u64, call: &Call, deadline: Time) {
        let Call::Propose(rack, id, command, _) = call else { return self.send(index, &calls::frame(serial, call)) };
        self.send(index, &encode(&ToController::Ping));
        if self.clocks[index].is_known() {
            let call = Call::Propose(*rack, *id, command.clone(), self.clocks[index].reached_by(deadline));
            self.send(index, &calls::frame(serial, &call));
        }
    }

    /// Sends a frame to the replica with this index, and dials it if need be.
    fn send(&mut self, index: usize, frame: &[u8]) {
        let (endpoint, link) = &mut self.replicas[index];
        let link = *link.get_or_insert_with(|| self.driver.dial(endpoint));
        self.driver.send(link, frame, &[]);
    }

    /// Waits until something happens on a link or until the time `until`. It calls `hear` with each event and the index
    /// of its replica.
    fn listen(&mut self, until: Time, mut hear: impl FnMut(usize, LinkEvent<'_>)) {
        let Self { driver, replicas, clocks, .. } = self;
        driver.poll(until, |_, event, driver| {
            let (Event::Frame(link, _) | Event::Closed { link, .. }) = event else { return };
            let Some(index) = replicas.iter().position(|(_, open)| *open == Some(link)) else { return };
            if let Event::Frame(_, frame) = event {
                if let Ok((serial, body)) = calls::split(frame) {
                    hear(index, LinkEvent::Answer(serial, body));
                } else if let Ok(FromController::Pong(reading)) = decode(frame)
                    && !std::mem::replace(&mut clocks[index], PeerClock::heard(now(), reading)).is_known()
                {
                    hear(index, LinkEvent::FirstClock);
                }
                return;
            }
            let (Endpoint { name, .. }, open) = &mut replicas[index];
            (*open, clocks[index]) = (None, PeerClock::default());
            let why = match driver.take_failure() {
                Some(error) if error.refused() => Unreached::Down(name.clone()),
                Some(LinkError::Ended) | None => return hear(index, LinkEvent::LinkEnded),
                Some(LinkError::Io(_) | LinkError::TimedOut) => Unreached::Silent(name.clone()),
                Some(error) => Unreached::Said(format!("{name}: {error}")),
            };
            hear(index, LinkEvent::Unreached(why));
        });
    }
}

/// The refusal of a call that no replica answered, for this reason.
fn unanswered(why: String) -> Refusal {
    match why.as_str() {
        REVOKED => Refusal::Invalid(why),
        CALLING_ROLL => Refusal::Busy(why),
        _ => Refusal::NoMajority(why),
    }
}

/// Picks the most informative of the replicas' errors. A replica's own explanation ranks above what its link showed.
fn why_not<T>(heard: &Answers<T>) -> String {
    let rank = |reason: &&Unreached| match reason {
        Unreached::Said(text) if text.is_empty() => (3, 0),
        // Prefer the longest text, because that is the one that tells the operator how to force a recovery.
        Unreached::Said(text) => (0, usize::MAX - text.len()),
        Unreached::Silent(_) => (1, 0),
        Unreached::Down(_) => (2, 0),
    };
    let reasons = || heard.iter().filter_map(|it| it.as_ref().err());
    match reasons().min_by_key(rank) {
        Some(Unreached::Silent(_)) => {
            let silent =
                reasons().filter_map(|it| if let Unreached::Silent(name) = it { Some(&name[..]) } else { None });
            let silent = silent.collect::<Vec<_>>().join(" or ");
            format!("this host gets no answer from {silent}; whether a host or the network is at fault is not known")
        }
        reason => reason.map(Unreached::to_string).unwrap_or_default(),
    }
}
