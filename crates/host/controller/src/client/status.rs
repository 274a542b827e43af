//! Fetches a status in two steps. First every replica reports its state, and then the most up-to-date replica is asked
//! for each rack's status.
//!
//! The second step goes only to replicas that have just answered, so the client waits for a silent one only once, and
//! briefly. The chosen replica may still fall silent during the call, so the others are asked too after a short delay.

use super::{Answers, Client, LinkEvent, RETRY_DELAY, Reading, Unreached, WAIT_STEP, why_not};
use crate::calls::{self, Call, Report};
use crate::roster::{self, Reports};
use fatewire_control_state::query::Answer;
use fatewire_control_state::query::Listing;
use fatewire_control_state::status::Status;
use fatewire_net::now;
use fatewire_wire::command::Refusal;
use fatewire_wire::pass::CALLING_ROLL;
use fatewire_wire::{RackId, Time};
use std::cmp::Reverse;
use std::time::Duration;

/// Once one replica has answered, the others get the time limit of the whole status divided by this.
const LATECOMER_SHARE: u32 = 3;
/// However long the time limit is, a replica that answers this much later than another counts as silent.
const LATECOMER_MAX: Duration = Duration::from_millis(700);

/// Adds the racks that the replicas report.
fn with_reported(mut racks: Vec<RackId>, heard: &Answers<Report>) -> Vec<RackId> {
    racks.extend(heard.iter().flatten().flat_map(|report| &report.racks).map(|it| it.rack));
    racks.sort();
    racks.dedup();
    racks
}

impl Client {
    /// The status of these racks, including their switches' health and each controller replica's report on itself.
    ///
    /// A rack for which no replica can answer is listed as empty and stale. The call fails only if no replica answers
    /// at all, or if a roll call keeps the caller from every rack.
    pub fn status(&mut self, racks: &[RackId], listing: impl Into<Listing>) -> Result<Status, Refusal> {
        self.status_of(|_| racks.to_vec(), &listing.into(), self.config.timing.command_deadline())
    }

    /// Works like [`Client::status`], but waits at most `within` in total for silent replicas and switches.
    pub fn status_within(&mut self, racks: &[RackId], tasks: bool, within: Duration) -> Result<Status, Refusal> {
        self.status_of(|_| racks.to_vec(), &tasks.into(), within)
    }

    /// Works like [`Client::status_within`], for the racks of the description and any others that a replica knows.
    pub fn status_of_all(&mut self, tasks: bool, within: Duration) -> Result<Status, Refusal> {
        let described = self.config.racks();
        self.status_of(|heard| with_reported(described, heard), &tasks.into(), within)
    }

    /// The racks of the description, and any others that a replica knows. This waits for slow replicas, and for the
    /// first answer as long as a command would.
    pub fn all_racks(&mut self) -> Result<Vec<RackId>, Refusal> {
        let is_answered = |heard: &Answers<Report>| heard.iter().any(Result::is_ok);
        let mut heard = self.gather(&Call::Report, self.time_limit(), false, |_| false);
        if !is_answered(&heard) {
            heard = self.gather(&Call::Report, self.config.timing.command_deadline(), true, is_answered);
        }
        if !is_answered(&heard) {
            return Err(super::unanswered(why_not(&heard)));
        }
        Ok(with_reported(self.config.racks(), &heard))
    }

    /// The status of the racks that `choose` picks, given the replicas' reports.
    fn status_of(
        &mut self,
        choose: impl FnOnce(&Answers<Report>) -> Vec<RackId>,
        listing: &Listing,
        within: Duration,
    ) -> Result<Status, Refusal> {
        let start = now();
        let (mut heard, latecomer) = self.gather_reports(within);
        if heard.iter().all(Result::is_err) {
            return Err(super::unanswered(why_not(&heard)));
        }
        let within = within - now().since(start).min(latecomer);
        let racks = choose(&heard);
        let said = if let [rack] = &racks[..] {
            vec![self.read_status(&heard, *rack, listing, within)]
        } else {
            let (config, credentials, heard) = (&self.config, &self.credentials, &heard);
            let read = |rack| match Self::new(config, credentials) {
                Ok(mut client) => client.read_status(heard, rack, listing, within),
                Err(error) => RackAnswer {
                    status: None,
                    stale: Some(format!("cannot ask the controller: {error}")),
                    silent: Vec::new(),
                },
            };
            std::thread::scope(|scope| {
                let threads: Vec<_> = racks.iter().map(|rack| scope.spawn(move || read(*rack))).collect();
                threads.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect()
            })
        };
        if !said.is_empty() && said.iter().all(|it| it.stale.as_deref() == Some(CALLING_ROLL)) {
            return Err(Refusal::Busy(CALLING_ROLL.into()));
        }
        for index in said.iter().flat_map(|said| &said.silent) {
            heard[*index] = Err(Unreached::Silent(self.replicas[*index].0.name.clone()));
        }
        let reports: Reports = self.replicas.iter().map(|(endpoint, _)| endpoint.name.clone()).zip(heard).collect();
        let mut all = Status::default();
        for (rack, RackAnswer { status, stale, .. }) in racks.iter().zip(said) {
            all.append(roster::complete(&self.config, &reports, *rack, status, stale));
        }
        Ok(all)
    }

    /// Each replica's report, by name. Once one has answered, this waits only briefly for the others.
    pub fn prompt_reports(&mut self) -> Reports {
        let heard = self.gather_reports(self.time_limit()).0;
        self.replicas.iter().map(|(endpoint, _)| endpoint.name.clone()).zip(heard).collect()
    }

    /// Asks every replica for its report. Returns the answers, and the time that it allowed after the first answer.
    fn gather_reports(&mut self, within: Duration) -> (Answers<Report>, Duration) {
        let latecomer = (within / LATECOMER_SHARE).min(LATECOMER_MAX + self.config.timing.slack() * 2);
        let time_limit = |heard: &Answers<Report>| if heard.iter().any(Result::is_ok) { latecomer } else { within };
        (self.gather_while(&Call::Report, false, time_limit), latecomer)
    }

    /// Asks the most up-to-date replica for one rack's status, and the others too if that one is slow.
    fn read_status(
        &mut self,
        reports: &Answers<Report>,
        rack: RackId,
        listing: &Listing,
        within: Duration,
    ) -> RackAnswer {
        let rank = |index: &usize| {
            let mine = reports[*index].as_ref().ok()?.racks.iter().find(|it| it.rack == rack)?;
            Some((mine.trouble.is_none(), mine.term, mine.leads, mine.applied))
        };
        let mut answering: Vec<_> = (0..reports.len()).filter(|index| reports[*index].is_ok()).collect();
        answering.sort_by_key(|index| Reverse(rank(index)));
        let mut sources: Vec<_> = answering.into_iter().map(Source::new).collect();
        let (serial, probe) = (self.next_serial(), calls::frame(self.next_serial(), &Call::Report));
        let (head_start, mut waited) = (within / LATECOMER_SHARE, Duration::ZERO);
        loop {
            let is_late = waited >= head_start;
            let pending = sources.iter_mut().filter(|source| source.answer.is_none());
            for source in pending.take(if is_late { usize::MAX } else { 1 }) {
                if source.ask_at.take_if(|at| *at <= now()).is_some() {
                    let call = Call::Status { rack, listing: listing.clone(), within: within.saturating_sub(waited) };
                    self.send(source.index, &calls::frame(serial, &call));
                }
                if is_late && source.probe_at.take_if(|at| *at <= now()).is_some() {
                    self.send(source.index, &probe);
                }
            }
            let start = now();
            self.listen(start + WAIT_STEP, |index, arrival| {
                let source = sources.iter_mut().find(|source| source.index == index && source.answer.is_none());
                if let Some(source) = source {
                    source.hear(&arrival, serial, waited);
                }
            });
            waited += now().since(start).min(WAIT_STEP);

            // A full rack's status takes a while to build and send, so keep waiting for a replica as long as it answers
            // probes. Wait only briefly for a silent one, unless no other replica has given a status.
            let reading = |source: &Source| source.answer.as_ref()?.as_ref().ok().map(|it| it.stale.is_none());
            let first = sources.iter().position(|source| reading(source).is_some());
            let silence = if first.is_some() { head_start } else { within };
            let is_silent = |source: &Source| source.answer.is_none() && waited >= source.heard_at + silence;
            let is_awaited = |source: &Source| source.answer.is_none() && (waited < within || !is_silent(source));
            let confirmed = sources.iter().position(|source| reading(source) == Some(true));
            let better = &sources[..first.unwrap_or(sources.len())];
            if confirmed.is_none()
                && better.iter().any(is_awaited)
                && waited < within + self.config.timing.command_deadline()
            {
                continue;
            }
            let silent = better.iter().filter(|it| confirmed.is_none() && is_silent(it)).map(|it| it.index).collect();
            let name = |source: &Source| self.replicas[source.index].0.name.clone();
            let mut answers: Answers<Reading> =
                sources.iter_mut().map(|it| it.answer.take().unwrap_or(Err(Unreached::Silent(name(it))))).collect();
            let why = super::unanswered(why_not(&answers)).to_string();
            return match confirmed.or(first).map(|at| answers.swap_remove(at)) {
                Some(Ok(Reading { answer: Answer::Status(status), stale })) => {
                    RackAnswer { status: Some(status), stale, silent }
                }
                _ => RackAnswer { status: None, stale: Some(why), silent },
            };
        }
    }
}

/// The best answer that the replicas gave about one rack.
struct RackAnswer {
    status: Option<Status>,
    /// Why `status` may be out of date, or is missing.
    stale: Option<String>,
    /// The indexes of the replicas that fell silent during the call.
    silent: Vec<usize>,
}

/// A replica that can be asked for a rack's status.
struct Source {
    index: usize,
    /// When to send the call. It is `None` while a call is in flight.
    ask_at: Option<Time>,
    /// When to send the next probe, whose answer shows that the replica is alive. It is `None` while one is in flight.
    probe_at: Option<Time>,
    /// How long the client had waited when it last heard from the replica.
    heard_at: Duration,
    answer: Option<Result<Reading, Unreached>>,
}

impl Source {
    fn new(index: usize) -> Self {
        Self { index, ask_at: Some(Time(0)), probe_at: Some(Time(0)), heard_at: Duration::ZERO, answer: None }
    }

    fn hear(&mut self, arrival: &LinkEvent<'_>, serial: u64, waited: Duration) {
        match arrival {
            LinkEvent::Answer(to, body) if *to == serial => {
                self.answer = Some(calls::answer(body).map_err(Unreached::Said))
            }
            LinkEvent::Answer(..) => {
                self.heard_at = waited;
                self.probe_at = Some(now() + WAIT_STEP);
            }
            LinkEvent::FirstClock => {}
            LinkEvent::LinkEnded => {
                self.ask_at = Some(now() + RETRY_DELAY);
                self.probe_at = Some(now() + RETRY_DELAY);
            }
            LinkEvent::Unreached(why) => self.answer = Some(Err(why.clone())),
        }
    }
}

#[cfg(test)]
mod tests;
