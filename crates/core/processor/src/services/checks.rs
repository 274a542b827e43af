//! Follows the checks of services from tenants' files. It tells the controller which are not ready, and lets one leave only
//! once its `before_stop` command has succeeded, and the controller has looked at the rack again.

use super::Attempt;
use crate::Processor;
use crate::host::Host;
use crate::questions::acts_for;
use crate::task::{Stage, Task};
use fatewire_wire::checks::{CHECK_TIMEOUT, COMMAND_FAILED, Checks, Finding, KILLED, Serial};
use fatewire_wire::command::Command;
use fatewire_wire::processor::Answer;
use fatewire_wire::service::AttemptNews;
use fatewire_wire::{Identity, ServiceId, TaskId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// The least time between two reports on one attempt. Each is repeated until the attempt's row shows it.
const REPORT_GAP: Duration = Duration::from_secs(1);

/// How often the answer of `before_stop` is looked for.
const ANSWER_POLL: Duration = Duration::from_millis(20);

/// The time that a task has to answer beyond its command's own. It may first have to finish a check.
const ANSWER_MARGIN: Duration = CHECK_TIMEOUT.saturating_mul(2);

/// One run of an attempt's `before_stop` command.
#[derive(Clone, Debug)]
pub(super) struct Farewell {
    serial: Serial,
    deadline: Time,
    occasion: Occasion,
    outcome: Option<Result<(), String>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Occasion {
    /// The attempt's row, which has these `stays`, says that it is to leave.
    Turn(u32),
    /// A command waits for the outcome.
    Question,
    /// The task is stopped afterwards, whatever the outcome.
    Shutdown,
}

impl Farewell {
    fn begin(now: Time, task: &Task, occasion: Occasion) -> Self {
        let deadline = match occasion {
            Occasion::Shutdown => now + task.stop_timeout / 2,
            Occasion::Turn(_) | Occasion::Question => now + task.stop_timeout.max(CHECK_TIMEOUT) + ANSWER_MARGIN,
        };
        Self { serial: Checks::of(&task.control_page).ask(), deadline, occasion, outcome: None }
    }

    fn outcome(&mut self, now: Time, task: &Task) -> Option<Result<(), String>> {
        let failure = |how: &str| Some(Err(format!("{COMMAND_FAILED} {how}")));
        self.outcome = self.outcome.take().or_else(|| match Checks::of(&task.control_page).status(self.serial) {
            Some(0) => Some(Ok(())),
            Some(KILLED) => failure("was killed, or took longer than the `stop_timeout` of its class"),
            Some(status) => failure(&format!("exited with status {status}")),
            None if now >= self.deadline => failure("did not end in time"),
            None => None,
        });
        self.outcome.clone()
    }
}

impl Attempt {
    pub(super) fn has_before_stop(&self) -> bool {
        self.row.launch.declared().is_some_and(|it| !it.before_stop.is_empty())
    }

    /// Its task, while that runs and has not been asked to stop.
    pub(super) fn serving<'a>(&self, tasks: &'a BTreeMap<TaskId, Task>) -> Option<&'a Task> {
        tasks.get(&self.task?).filter(|task| task.stage == Stage::Running && task.stop_at.is_none())
    }
}

impl<H: Host> Processor<H> {
    pub(crate) fn check_again(&self, id: ServiceId, peer: &Identity) {
        let attempt = self.services.attempts.get(&id).filter(|attempt| acts_for(peer, &attempt.row.tenant));
        let has_check = |it: &&Attempt| it.row.launch.declared().is_some_and(|it| !it.ready.is_empty());
        if let Some(task) = attempt.filter(has_check).and_then(|attempt| attempt.serving(&self.tasks)) {
            Checks::of(&task.control_page).doubt();
        }
    }

    /// Says how far a service's `before_stop` command has come. With `is_new`, it first starts that unless it is running.
    pub(crate) fn before_stop(&mut self, now: Time, id: ServiceId, peer: &Identity, is_new: bool) -> Answer {
        let own =
            self.services.attempts.get_mut(&id).filter(|it| acts_for(peer, &it.row.tenant) && it.has_before_stop());
        let Some((task, attempt)) = own.and_then(|it| Some((it.serving(&self.tasks)?, it))) else {
            return Answer::Prepared;
        };
        attempt.farewell.take_if(|it| is_new && !attempt.row.is_leaving && it.outcome(now, task).is_some());
        match attempt.farewell.get_or_insert_with(|| Farewell::begin(now, task, Occasion::Question)).outcome(now, task)
        {
            Some(outcome) => outcome.map_or_else(Answer::Refused, |()| Answer::Prepared),
            None => Answer::Preparing,
        }
    }

    /// For a shutdown, begins the stop timeout of a task that has a `before_stop` command, and gives that the first half.
    /// Returns false for any other task.
    pub(crate) fn stop_after_farewell(&mut self, now: Time, id: TaskId, timeout: Option<Duration>) -> bool {
        let is_meant = |it: &Attempt| it.task == Some(id) && it.has_before_stop() && it.serving(&self.tasks).is_some();
        let found = self.services.attempts.iter().find(|(_, it)| is_meant(it) && timeout != Some(Duration::ZERO));
        let Some((&service, _)) = found else { return false };
        self.begin_stop_timeout(now, id, timeout);
        let farewell = Farewell::begin(now, &self.tasks[&id], Occasion::Shutdown);
        self.services.attempts.entry(service).and_modify(|it| it.farewell = Some(farewell));
        true
    }

    /// Acts on what the attempts' checks have found, and returns when to call again.
    pub(crate) fn follow_checks(&mut self, now: Time) -> Time {
        let (mut due, mut leaving, mut stopping) = (Time::NEVER, Vec::new(), Vec::new());
        let declared =
            self.services.attempts.iter_mut().filter(|(_, it)| it.row.launch.declared().is_some() || it.row.is_warm);
        for (&service, attempt) in declared {
            if let Some(farewell) = attempt.farewell.as_mut().filter(|it| it.occasion == Occasion::Shutdown)
                && let Some((&id, task)) = attempt.task.and_then(|id| self.tasks.get_key_value(&id))
                && task.stage == Stage::Running
            {
                let Some(outcome) = farewell.outcome(now, task) else {
                    due = now + ANSWER_POLL;
                    continue;
                };
                outcome
                    .err()
                    .zip(self.shutdown.as_mut())
                    .into_iter()
                    .for_each(|(why, it)| it.note_kill(&task.name, &why));
                attempt.farewell = None;
                stopping.push(id);
            }
            let Some(task) = attempt.serving(&self.tasks).filter(|_| !attempt.withdrawn) else { continue };
            let is_failing = Checks::of(&task.control_page).finding() == Finding::Failing;
            let mut news = (is_failing != attempt.row.is_unready).then_some(AttemptNews::Unready(is_failing));
            if attempt.row.is_warm {
                news = attempt.follow_move(task, &mut self.to_ring);
            } else if attempt.row.is_cleared {
                leaving.extend(attempt.task);
            } else if attempt.row.is_leaving && attempt.has_before_stop() {
                let stays = attempt.row.stays;
                attempt.farewell.take_if(|it| it.occasion != Occasion::Turn(stays));
                let farewell =
                    attempt.farewell.get_or_insert_with(|| Farewell::begin(now, task, Occasion::Turn(stays)));
                match farewell.outcome(now, task) {
                    None => due = now + ANSWER_POLL,
                    Some(Ok(())) => news = Some(AttemptNews::Prepared { stays, may_wait: now < farewell.deadline }),
                    Some(Err(why)) => news = Some(AttemptNews::Stays { stays, why }),
                }
            }
            if let Some(news) = news.filter(|_| attempt.report_at.is_none_or(|at| at <= now)) {
                attempt.report_at = Some(now + REPORT_GAP);
                self.uplink.propose(now, Command::ReportAttempt { service, attempt: attempt.row.attempt, news });
            }
        }
        leaving.into_iter().for_each(|task| self.leave(now, task));
        stopping.into_iter().for_each(|task| self.ask_to_stop(task));
        due
    }
}
