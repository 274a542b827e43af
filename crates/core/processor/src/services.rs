//! Runs the services (detached tasks) that the controller places on this processor, and reports how each attempt ended.
//!
//! The controller decides whether and where a service runs again. An attempt is one run of a service. It is an ordinary
//! `fatewire run` process, which names its service when it opens its task.

mod checks;
mod moves;

use self::checks::Farewell;
use crate::Processor;
use crate::endings::Batch;
use crate::host::{BlockingJob, Host};
use crate::proposals::Proposal;
use crate::questions::acts_for;
use crate::task::Stage;
use fatewire_wire::checks::{Checks, Finding};
use fatewire_wire::command::{Command, NewTask, Refusal};
use fatewire_wire::control_page::Gauge;
use fatewire_wire::service::{Ending, Progress, ServiceRow, name_is_taken};
use fatewire_wire::{Identity, ServiceId, TaskId, Time};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// How many exits are remembered, so that `fatewire run --detach` can learn whether its program started.
const EXITS_MAX: usize = 256;

/// How many launched attempts are remembered, so that none is launched again if a recovery of the controller repeats its
/// order.
const PAST_MAX: usize = 1 << 16;

/// An attempt that fails sooner than this is reported as `Ending::FailedEarly`.
const STEADY: Duration = Duration::from_secs(10);

/// The most attempts that are started at once. Each start makes threads in the blade, and its heartbeats may wait behind those.
const STARTS_MAX: usize = 4;

/// An attempt that has not been admitted after this long waits for something else, and no longer counts among those.
const START_TIME: Duration = Duration::from_millis(500);

/// The statuses with which `fatewire run` says that it could not start its program.
const UNSTARTED: RangeInclusive<i32> = 125..=127;

/// A service, one of its attempts, and how that ended.
pub(crate) type AttemptEnd = (ServiceId, u32, Ending);

pub(crate) struct Services {
    attempts: BTreeMap<ServiceId, Attempt>,
    exits: VecDeque<(ServiceId, String, i32)>,
    /// The launched attempts that have been withdrawn, oldest first.
    past: VecDeque<AttemptEnd>,
    pub over: Batch<AttemptEnd>,
}

/// What is [handed over](crate::handover) of [`Services`].
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct SuspendedServices {
    #[n(0)]
    attempts: BTreeMap<ServiceId, Attempt>,
    #[n(1)]
    exits: VecDeque<(ServiceId, String, i32)>,
    #[n(2)]
    past: VecDeque<AttemptEnd>,
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(map)]
struct Attempt {
    #[n(0)]
    row: ServiceRow,
    #[n(1)]
    start_at: Time,
    #[n(2)]
    launched: bool,
    #[n(3)]
    task: Option<TaskId>,
    /// Whether the service should run again. It is `None` until the attempt's task has ended.
    #[n(4)]
    again: Option<bool>,
    /// Whether the attempt's task could not start the program.
    #[n(5)]
    unstarted: bool,
    #[n(6)]
    exited: bool,
    /// Whether the controller has taken the attempt from this processor, or the attempt's end has been reported.
    #[n(7)]
    withdrawn: bool,
    /// Whether the service is to run again, however its task ends.
    #[cbor(n(360), default)]
    is_moving: bool,
    /// The last run of its `before_stop` command. After a handover it is run again.
    #[cbor(skip)]
    farewell: Option<Farewell>,
    #[cbor(skip)]
    departure: Option<moves::Departure>,
    /// When the controller may next be told about it.
    #[cbor(skip)]
    report_at: Option<Time>,
}

impl Attempt {
    fn is_named_as(&self, task: &NewTask) -> bool {
        self.row.tenant == task.tenant && task.name.as_ref() == Some(&self.row.name)
    }

    /// Marks the attempt of `service` as withdrawn, and adds it to `past` if it was launched. Returns false if it had been
    /// withdrawn already.
    fn withdraw(&mut self, service: ServiceId, ending: Ending, past: &mut VecDeque<AttemptEnd>) -> bool {
        if std::mem::replace(&mut self.withdrawn, true) {
            return false;
        }
        if self.launched {
            past.drain(..past.len().saturating_sub(PAST_MAX - 1));
            past.push_back((service, self.row.attempt, ending));
        }
        true
    }

    fn has_finished(&self) -> bool {
        self.again == Some(false) && !self.unstarted
    }
}

impl Services {
    /// The tasks of the attempts that have a check of readiness, and do not pass it now.
    pub fn unready(&self, tasks: &BTreeMap<TaskId, crate::task::Task>) -> std::collections::BTreeSet<TaskId> {
        let finding = |id: &TaskId| tasks.get(id).map(|it| Checks::of(&it.control_page).finding());
        let checked = self.attempts.values().filter(|it| it.row.launch.declared().is_some()).filter_map(|it| it.task);
        checked.filter(|id| !matches!(finding(id), Some(Finding::Ready | Finding::Steady))).collect()
    }

    pub fn new() -> Self {
        Self { attempts: BTreeMap::new(), exits: VecDeque::new(), past: VecDeque::new(), over: Batch::new() }
    }

    pub fn suspend(&self) -> SuspendedServices {
        SuspendedServices { attempts: self.attempts.clone(), exits: self.exits.clone(), past: self.past.clone() }
    }

    pub fn resume(&mut self, SuspendedServices { attempts, exits, past }: SuspendedServices) {
        (self.attempts, self.exits, self.past) = (attempts, exits, past);
    }

    /// The order for a service's attempt here, if `peer` may see it.
    pub fn row(&self, id: ServiceId, peer: &Identity) -> Option<&ServiceRow> {
        self.attempts.get(&id).map(|it| &it.row).filter(|row| acts_for(peer, &row.tenant))
    }

    pub fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    /// If `task` belongs to an attempt, records that it has ended and whether its service should run again.
    pub fn task_ended(&mut self, task: TaskId, again: bool) {
        for attempt in self.attempts.values_mut().filter(|attempt| attempt.task == Some(task)) {
            attempt.again = Some(again || attempt.is_moving || attempt.again == Some(true));
        }
    }

    /// Whether `task` may not simply be stopped for its service's next start, because it has a `before_stop` command or is movable.
    pub fn must_prepare(&self, task: TaskId) -> bool {
        self.attempts.values().any(|it| it.task == Some(task) && (it.has_before_stop() || it.row.first_pid.is_some()))
    }

    /// Records that `task` is closing with `status` before it has started its program or mounted its file system.
    pub fn task_closed_early(&mut self, task: TaskId, status: i32) {
        for attempt in self.attempts.values_mut().filter(|attempt| attempt.task == Some(task)) {
            attempt.unstarted = UNSTARTED.contains(&status);
        }
    }

    /// Whether `task` belongs to an attempt that has run its program, and whose service is not to run again. A withdrawn
    /// attempt does not count, because the controller may have taken its task for that of a new service of the same name.
    pub fn has_finished(&self, task: TaskId) -> bool {
        self.attempts.values().any(|it| !it.withdrawn && it.task == Some(task) && it.has_finished())
    }

    /// Checks that a task that is no attempt does not have the name of one that is yet to start, or to start again.
    pub fn check_name(&self, task: &NewTask) -> Result<(), Refusal> {
        let is_due = |it: &Attempt| it.task.is_none() || it.again == Some(true);
        let waiting = self.attempts.values().find(|it| is_due(it) && !it.withdrawn && it.is_named_as(task));
        waiting.map_or(Ok(()), |attempt| Err(name_is_taken(&attempt.row.name)))
    }

    /// Assigns a new task to the launched attempt of `service`, if that has its tenant and name, and no task yet. Returns
    /// true if there is such an attempt and it has been withdrawn or told to leave.
    pub fn adopt(&mut self, id: TaskId, task: &NewTask, service: ServiceId) -> bool {
        let waiting =
            self.attempts.get_mut(&service).filter(|it| it.launched && it.task.is_none() && it.is_named_as(task));
        waiting.is_some_and(|attempt| {
            attempt.task = Some(id);
            attempt.withdrawn || attempt.is_moving
        })
    }

    pub fn on_exit(&mut self, id: ServiceId, number: u32, status: i32) {
        if let Some(attempt) = self.attempts.get_mut(&id).filter(|attempt| attempt.row.attempt == number) {
            attempt.exited = true;
            self.exits.drain(..self.exits.len().saturating_sub(EXITS_MAX - 1));
            self.exits.push_back((id, attempt.row.tenant.clone(), status));
        }
    }
}

impl<H: Host> Processor<H> {
    /// The attempts that the host was told to launch, and whose exits it has not reported.
    pub fn running_attempts(&self) -> impl Iterator<Item = (ServiceId, u32)> {
        let running = self.services.attempts.iter().filter(|(_, it)| it.launched && !it.exited);
        running.map(|(service, it)| (*service, it.row.attempt))
    }

    /// Stops a task, and has its service run again once it has ended.
    pub(crate) fn leave(&mut self, now: Time, task: TaskId) {
        self.services.attempts.values_mut().filter(|it| it.task == Some(task)).for_each(|it| it.is_moving = true);
        self.ask_to_leave(now, task);
    }

    pub(crate) fn on_service_row(&mut self, now: Time, id: ServiceId, row: Option<ServiceRow>) {
        let row = row.filter(|row| Some(row.processor) == self.uplink.me());
        let Services { attempts, past, .. } = &mut self.services;
        if let Some(known) = attempts.get_mut(&id) {
            let number = row.as_ref().map(|row| row.attempt);
            if number == Some(known.row.attempt) && !known.withdrawn {
                let old = std::mem::replace(&mut known.row, row.expect("it has a number"));
                if old.launch != known.row.launch && known.launched && !known.exited {
                    self.blocking_jobs.push(BlockingJob::Amend(id, known.row.clone()));
                    let uptime = |row: &ServiceRow| row.launch.declared().map(|it| it.min_uptime);
                    if let Some(task) = known.serving(&self.tasks).filter(|_| uptime(&old) != uptime(&known.row)) {
                        Checks::of(&task.control_page).doubt();
                    }
                }
                if known.row.is_leaving && !known.row.is_warm && !(known.has_before_stop() && known.task.is_some()) {
                    known.is_moving = true;
                    if let Some(task) = known.task.filter(|task| self.tasks.contains_key(task)) {
                        self.ask_to_leave(now, task);
                    }
                }
                return;
            }
            known.withdraw(id, if known.has_finished() { Ending::Finished } else { Ending::Failed }, past);
            // A later attempt ends this one's processes as it starts.
            if let Some(task) = known.task.filter(|_| number <= Some(known.row.attempt))
                && self.tasks.contains_key(&task)
            {
                self.stop(now, task, None);
            }
        }
        let Some(row) = row else { return };
        match self.services.past.iter().rfind(|(service, ..)| *service == id) {
            // A recovery of the controller has forgotten that this attempt was made.
            Some(&(_, last, ending)) if row.attempt <= last => {
                let ending = if ending == Ending::FailedEarly { Ending::Failed } else { ending };
                self.services.over.add(now, (id, row.attempt, ending));
            }
            _ => {
                let attempt = Attempt {
                    start_at: now + row.backoff,
                    row,
                    launched: false,
                    task: None,
                    again: None,
                    unstarted: false,
                    exited: false,
                    withdrawn: false,
                    is_moving: false,
                    farewell: None,
                    departure: None,
                    report_at: None,
                };
                self.services.attempts.insert(id, attempt);
            }
        }
    }

    pub(crate) fn progress(&self, id: ServiceId, peer: &Identity) -> Progress {
        let attempt = self.services.attempts.get(&id).filter(|attempt| acts_for(peer, &attempt.row.tenant));
        let task = attempt.and_then(|attempt| self.tasks.get(&attempt.task?));
        let finding = attempt.and_then(|it| it.serving(&self.tasks)).map(|it| Checks::of(&it.control_page).finding());
        match self.services.exits.iter().find(|(exited, tenant, _)| *exited == id && acts_for(peer, tenant)) {
            _ if finding == Some(Finding::Steady) => Progress::Steady,
            _ if finding == Some(Finding::Ready) => Progress::Ready,
            Some((.., status)) if UNSTARTED.contains(status) => Progress::Unstarted(*status),
            Some(_) => Progress::Started,
            None if task.is_some_and(|task| task.control_page.gauge(Gauge::Pid).load(Relaxed) != 0) => {
                Progress::Started
            }
            None if attempt.is_some() => Progress::Starting,
            None => Progress::Unknown,
        }
    }

    /// Starts a few of the attempts that are due, and returns when to call again.
    fn launch_attempts(&mut self, now: Time) -> Time {
        let attempts = &mut self.services.attempts;
        let starting = attempts.values().filter(|it| it.launched && it.task.is_none() && !it.exited);
        let mut ends = Vec::from_iter(starting.map(|it| it.start_at + START_TIME).filter(|end| now < *end));
        let mut waiting = Vec::from_iter(attempts.iter_mut().filter(|(_, it)| !it.launched && !it.withdrawn));
        // A command waits for a start that follows no failure.
        waiting.sort_by_key(|(_, it)| (!it.row.backoff.is_zero(), it.start_at));
        let mut due = Time::NEVER;
        for (id, attempt) in waiting {
            if attempt.start_at > now {
                due = due.min(attempt.start_at);
            } else if ends.len() >= STARTS_MAX {
                return ends.into_iter().fold(due, Time::min);
            } else {
                (attempt.launched, attempt.start_at) = (true, now);
                ends.push(now + START_TIME);
                // A restart must not carry a service past a revocation, or its credentials would outlast it.
                let generation = attempt.row.launch.generation;
                self.blocking_jobs.push(BlockingJob::Launch(*id, attempt.row.clone(), generation));
            }
        }
        due
    }

    /// Starts the attempts that are due, reports those that are over, and returns when to call again.
    pub(crate) fn keep_services(&mut self, now: Time) -> Time {
        // A processor that is shutting down starts no attempts. The controller moves them once it is declared dead.
        let due = if self.shutdown.is_none() { self.launch_attempts(now) } else { Time::NEVER };
        let Services { attempts, past, over, .. } = &mut self.services;
        attempts.retain(|id, attempt| {
            let verdict = match (attempt.task.filter(|_| !attempt.unstarted), attempt.again) {
                // If the first attempt cannot start, the command is at fault and is not retried. A later attempt is
                // retried, because the service has run before and the obstacle may be temporary.
                (None, _) => attempt.exited.then_some(attempt.row.attempt > 0),
                // A declaration can still overtake a close that has not been committed.
                (Some(task), _) if self.tasks.get(&task).is_some_and(|task| task.stage == Stage::Closing) => None,
                // The next attempt may need the same files and ports, so the report waits until this one's process has
                // exited.
                (Some(_), again) => again.filter(|again| !again || attempt.exited),
            };
            let failure = if now.since(attempt.start_at) < STEADY { Ending::FailedEarly } else { Ending::Failed };
            let end = if attempt.task.is_none() || attempt.unstarted { Ending::Unstarted } else { Ending::Finished };
            if let Some(ending) = verdict.map(|again| if again { failure } else { end })
                && attempt.withdraw(*id, ending, past)
            {
                over.add(now, (*id, attempt.row.attempt, ending));
            }
            !(attempt.withdrawn && (attempt.exited || !attempt.launched))
        });
        if let Some(attempts) = self.services.over.take(now) {
            self.propose(now, Command::EndAttempts(attempts.clone()), Proposal::EndAttempts(attempts));
        }
        due.min(self.services.over.due())
    }
}
