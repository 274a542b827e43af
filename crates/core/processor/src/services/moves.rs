//! Asks an attempt to [move with its memory](fatewire_wire::moving), and passes its answer on to the controller.
//!
//! Only the attempt's pager knows whether its program can run on, so nothing here has a timeout.

use super::{Attempt, Services};
use crate::Processor;
use crate::host::{BlockingJob, Host};
use crate::task::Task;
use fatewire_wire::checks::{Checks, Serial};
use fatewire_wire::command::{NewTask, TaskEnd, TaskKind};
use fatewire_wire::control_page::Gauge;
use fatewire_wire::moving::{Bequest, Reading};
use fatewire_wire::processor::Answer;
use fatewire_wire::service::AttemptNews;
use fatewire_wire::{Identity, LinkId, ServiceId, TaskId};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;

/// The most characters that are kept of a pager's reason for staying.
const REASON_CHARACTERS_MAX: usize = 400;

/// A request to move.
#[derive(Clone, Debug)]
pub(super) struct Departure {
    serial: Serial,
    /// The `stays` of the row that has asked for it.
    stays: u32,
    answer: Option<Result<TaskEnd, String>>,
}

impl Attempt {
    /// Whether its pager has been asked to move and has not declined.
    fn is_departing(&self) -> bool {
        self.departure.as_ref().is_some_and(|it| !matches!(it.answer, Some(Err(_))))
    }

    /// Makes the request that the row calls for, and adds the task to `to_ring` if it does. Returns any refusal.
    pub(super) fn follow_move(&mut self, task: &Task, to_ring: &mut Vec<TaskId>) -> Option<AttemptNews> {
        let stays = self.row.stays;
        if !self.is_departing() && self.departure.as_ref().is_none_or(|it| it.stays != stays) {
            self.departure =
                Some(Departure { serial: Checks::of(&task.control_page).ask_to_move(), stays, answer: None });
            to_ring.extend(self.task);
        }
        let why = self.departure.as_ref()?.answer.clone()?.err()?;
        Some(AttemptNews::Stays { stays, why })
    }
}

impl Services {
    /// Whether a handover would lose the answer of `task`.
    pub fn is_departing(&self, task: TaskId) -> bool {
        self.attempts.values().any(|it| it.task == Some(task) && it.is_departing())
    }

    /// Whether `task` is a movable service's attempt, or could be the mount of one that is starting. An heir gets no second
    /// try, so these admissions must outlast a lost majority.
    pub fn may_be_for_heir(&self, task: &NewTask, service: Option<ServiceId>, tasks: &BTreeMap<TaskId, Task>) -> bool {
        let is_starting = |it: &Task| it.control_page.gauge(Gauge::Pid).load(SeqCst) == 0;
        let could_own = |it: &Attempt| it.row.tenant == task.tenant && it.serving(tasks).is_some_and(is_starting);
        let mut movable = self.attempts.iter().filter(|(_, it)| it.row.first_pid.is_some());
        movable.any(|(id, it)| service == Some(*id) || (task.kind == TaskKind::Mount && could_own(it)))
    }

    pub fn on_moved(&mut self, task: TaskId, serial: Serial, answer: Result<Bequest, String>) {
        let Some(attempt) = self.attempts.values_mut().find(|it| it.task == Some(task)) else { return };
        if let Some(departure) = attempt.departure.as_mut().filter(|it| it.serial == serial && it.answer.is_none()) {
            // Its program is gone even if the move has been called off.
            attempt.is_moving |= answer.is_ok();
            departure.answer =
                Some(answer.map(TaskEnd::Bequeathed).map_err(|why| why.chars().take(REASON_CHARACTERS_MAX).collect()));
        }
    }

    pub fn on_returned(&mut self, task: TaskId, bequest: Bequest, why: &str) {
        if let Some(attempt) = self.attempts.values_mut().find(|it| it.task == Some(task) && it.row.first_pid.is_some())
        {
            let end = TaskEnd::Returned(bequest, why.chars().take(REASON_CHARACTERS_MAX).collect());
            attempt.is_moving = true;
            attempt.departure = Some(Departure { serial: 0, stays: attempt.row.stays, answer: Some(Ok(end)) });
        }
    }

    /// The end of a task that has left a bequest, unless that was for a move which has since been called off.
    pub fn bequest_of(&self, task: TaskId) -> Option<TaskEnd> {
        let attempt = self.attempts.values().find(|it| it.task == Some(task))?;
        attempt.departure.clone().filter(|it| it.stays == attempt.row.stays)?.answer?.ok()
    }
}

impl<H: Host> Processor<H> {
    /// Returns the answer to the operator's question, unless a job will give it.
    pub(crate) fn survey(&mut self, link: LinkId, id: ServiceId, clocks: Vec<Reading>) -> Option<Answer> {
        let running = self.services.attempts.get(&id).and_then(|it| Some((it, it.serving(&self.tasks)?)));
        let pid =
            |task: &Task| u32::try_from(task.control_page.gauge(Gauge::Pid).load(SeqCst)).ok().filter(|pid| *pid != 0);
        let Some((attempt, pid)) = running.and_then(|(attempt, task)| Some((attempt, pid(task)?))) else {
            return Some(Answer::Refused("it is not running".into()));
        };
        self.blocking_jobs.push(BlockingJob::Survey(link, attempt.row.clone(), pid, clocks));
        None
    }

    pub(crate) fn pause(&self, id: ServiceId, peer: &Identity) -> Answer {
        let attempt = self.services.attempts.get(&id).filter(|it| crate::questions::acts_for(peer, &it.row.tenant));
        let page = attempt.and_then(|it| it.serving(&self.tasks)).map(|it| &it.control_page);
        let started = page.filter(|it| it.gauge(Gauge::Pid).load(SeqCst) != 0);
        started.map_or(Answer::Preparing, |it| Answer::Pause(Checks::of(it).pause()))
    }
}
