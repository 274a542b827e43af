//! The questions that a part, the operator or a tenant can ask on a processor blade's control lane, and their answers.
//!
//! Each [`Question`] but `Follow` and `CallBack` gets exactly one [`Answer`]. A tenant sees only its own tasks, and must
//! read each answer before it asks again on that link.

use crate::cap::Cap;

use crate::service::{Output, Progress};
use crate::usage::Paging;
use crate::{Boot, ServiceId, SwitchEpoch, TaskId, Time};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

/// A question to a processor blade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Asks for the usage of the processor's tasks. Answered by `Tasks`.
    Tasks,
    /// Asks a task to end within this timeout, or within that of its class if there is none. The answer comes at once.
    /// It is `Stopping`, or `Stopped` if the processor has no such task.
    Stop(TaskId, Option<Duration>),
    /// Waits for a stop. Answered by `Stopped` or `Killed` once the task has ended, by `Stopping` if its timeout is
    /// changed, or by `Overdue`.
    AwaitStop(TaskId),
    /// Asks whether a service's program has started. Answered by `Progress`.
    Progress(ServiceId),
    /// Asks for what a detached task has printed on this host. Answered by `Output`.
    Log(LogRange),
    /// The operator asks when a `run` task last confirmed the signal for its failure notice. Answered by `LastSignal`.
    LastSignal,
    /// A new active switch that has had no report from this processor announces itself. The processor dials it and
    /// reports, or answers `Joining` if it does not know its own incarnation yet.
    Follow {
        /// The epoch in which the switch is active.
        switch_epoch: SwitchEpoch,
        /// The switch's address.
        address: SocketAddr,
    },

    /// The standby switch tests whether it can reach this processor. Answered by `Pong`.
    Ping,
    /// Changes the cap of a `run` task. Answered by `Resized` once the controller has accepted the new cap.
    Resize(TaskId, Cap),
    /// Works like `Stop`, but the task is not killed at its timeout, and a service whose class restarts it starts again. One that
    /// has a `before_stop` command leaves only as its row says, and until then the answer is `Preparing`.
    Move(TaskId),
    /// A switch tests whether large packets pass in both directions. Answered by `Echo`.
    Echo(Vec<u8>),
    /// A switch tests whether the processor can dial it at this address. It sends `CalledBack` there, and no answer here.
    CallBack(SocketAddr),
    /// Has a service pass its check of readiness anew. Answered by `Progress`.
    CheckAgain(ServiceId),
    /// Asks whether a service runs with the variables and arguments that have this digest. Answered by `Same`.
    HasSecrets(ServiceId, Digest),
    /// Has a service run its `before_stop` command, unless it is doing so. Answered as `AwaitBeforeStop` is.
    BeforeStop(ServiceId),
    /// Answered at once: by `Preparing` while that command runs, by `Prepared` if it has succeeded, or else by `Refused`.
    AwaitBeforeStop(ServiceId),
    /// The operator asks whether this attempt could start on this host. Answered by `Prepared` or `Refused`.
    TryStart(Box<Trial>),
    /// The operator asks what a movable service would need of another host. Answered by `Survey`, or by `Refused` if it cannot move.
    /// It comes with the survey's [`clocks`](crate::moving::Survey::clocks).
    Survey(ServiceId, Vec<crate::moving::Reading>),
    /// The operator asks what the host's clocks show. Answered by `Clocks`.
    Clocks,
    /// Asks for how long an heir's program was paused. Answered by `Pause`, or by `Preparing` until the program runs.
    Pause(ServiceId),
    /// The operator asks whether the processor's rows have this tenant's revocation, or a later one. Answered by `Same`.
    HasGeneration(String, crate::pass::Generation),
    /// The operator gives the pool of local memory on the processor's host a size, or with `None` has it follow what the host can spare. Answered by `Pool`.
    SizePool(Option<u64>),
    /// Asks for what `Tasks` gives, with the tasks' histories and their host's pool. Answered by `Borrowers`.
    Borrowers,
    /// Asks whether a process of this host would get old data from a dead mount if this volume were written. Answered by `Refused` if so, and
    /// else by `Prepared`.
    Holders(crate::command::RegionName),
}

/// A hash of what is sealed in a service's launch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// Whether it also covers the `ready` and `before_stop` commands.
    pub covers_checks: bool,
    /// The hash.
    pub hash: Vec<u8>,
}

/// A start that the rack would make if a service left its place now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    /// The order that the processor blade would get.
    pub row: crate::service::ServiceRow,
    /// The address that must be free, if the service has a port and would change its host.
    pub address: Option<SocketAddr>,
    /// The local memory that the host's pool must give it, beyond what its present attempt would give back there.
    pub floor_bytes: u64,
    /// What its program needs, if that is to go on there.
    pub survey: Option<crate::moving::Survey>,
}

/// Names the part of a detached task's output to read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRange {
    /// The task's tenant.
    pub tenant: String,
    /// The task's name.
    pub name: String,
    /// The first byte wanted.
    pub from: u64,
}

/// A processor blade's answer to a [`Question`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The usage of each task that still has a process.
    Tasks(Vec<Usage>),
    /// The task is no longer running.
    Stopped,
    /// The task has this much longer to end.
    Stopping(Duration),
    /// The task is no longer running, and did not end by itself, for this reason.
    Killed(String),
    /// Whether the service's program has started.
    Progress(Progress),
    /// The output, or `None` if no detached task of that name has run on this host.
    Output(Option<Output>),
    /// The time of the last confirmation, on the processor's own clock.
    LastSignal(Time),
    /// The question was refused, for this one-line reason.
    Refused(String),
    /// The processor's process is running, and is waiting for the controller to confirm its join.
    Joining(Boot),

    /// The processor's process is running.
    Pong(Boot),
    /// The task has its new cap.
    Resized,
    /// The bytes of the question.
    Echo(Vec<u8>),
    /// Whether what was asked is so.
    Same(bool),
    /// The task was asked to move, has not ended within this timeout, and runs on.
    Overdue(Duration),
    /// What was asked about has yet to happen.
    Preparing,
    /// Nothing is in the way.
    Prepared,
    /// The host's pool.
    Pool(crate::pool::Totals),
    /// What the service needs.
    Survey(Box<crate::moving::Survey>),
    /// What the host's clocks show.
    Clocks(crate::moving::Reading),
    /// The pause, or `None` unless the service's attempt here has continued a program.
    Pause(Option<Duration>),
    /// The usage of each task with its samples, oldest first, and the host's pool.
    Borrowers(Vec<(Usage, Vec<crate::pool::Sample>)>, crate::pool::Totals),
}

/// The figures of a task that its processor blade knows and the controller does not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The task.
    pub task: TaskId,
    /// A `run` task's first process, or zero while it has none. For another task, the process that opened it.
    pub pid: u32,
    /// The process that opened it, unless that is a library program's.
    pub keeper: Option<u32>,
    /// Whether it has started and is not stopping, and has passed its check of readiness if it has one.
    pub is_ready: bool,
    /// Where the task's memory is, and what paging costs it.
    pub paging: Paging,
    /// A `run` task's place in its host's pool.
    pub standing: Option<crate::pool::Standing>,
    /// Why the task is waiting, if it is.
    pub waiting: Option<String>,
}
