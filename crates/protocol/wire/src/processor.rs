//! What a controller replica, an operator or a tenant can ask on a processor blade's control lane.
//!
//! Each [`Question`] but `Follow` gets exactly one [`Answer`]. A tenant sees only its own tasks, and must
//! read each answer before it asks again on that link.

use crate::cap::Cap;

use crate::service::{Output, Progress};
use crate::usage::Paging;
use crate::{Boot, ServiceId, SwitchEpoch, TaskId, Time};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

/// To a processor blade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// How its tasks are doing. Answered by `Tasks`.
    Tasks,
    /// Asks a task to end, within this timeout or else its class's. Answered at once, by `Stopping` or as `AwaitStop` is.
    Stop(TaskId, Option<Duration>),
    /// Answered by `Stopped` or `Killed` once the task has ended, or by `Stopping` if its timeout is changed.
    AwaitStop(TaskId),
    /// How far a service's attempt has come. Answered by `Progress`.
    Progress(ServiceId),
    /// What a detached task has printed on this host. Answered by `Output`.
    Log(LogRange),
    /// For the operator: when a `run` task last confirmed the signal of its notice. Answered by `LastSignal`.
    LastSignal,
    /// From an active switch that has had no report. Answered by the report, or by `Joining` if it cannot make one yet.
    Follow {
        /// Its switch epoch.
        switch_epoch: SwitchEpoch,
        /// Where it listens.
        address: SocketAddr,
    },

    /// From the standby, which wants to know whether it hears this processor. Answered by `Pong`.
    Ping,
    /// Gives a `run` task another cap. Answered by `Resized` once the controller has admitted that.
    Resize(TaskId, Cap),
}

/// Some of a detached task's output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRange {
    /// Whose it is.
    pub tenant: String,
    /// Its name.
    pub name: String,
    /// The first byte wanted.
    pub from: u64,
}

/// From a processor blade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Its tasks that still have a process.
    Tasks(Vec<Usage>),
    /// The task is no longer running.
    Stopped,
    /// The task has this much longer to end.
    Stopping(Duration),
    /// The task is no longer running, and did not end by itself, for this reason.
    Killed(String),
    /// The attempt's progress.
    Progress(Progress),
    /// `None` if no detached task of that name has run on this host.
    Output(Option<Output>),
    /// On the processor's own clock.
    LastSignal(Time),
    /// One line that says why not.
    Refused(String),
    /// This process lives, and waits to hear from the controller that it has joined.
    Joining(Boot),

    /// This process lives.
    Pong(Boot),
    /// The task has its new cap.
    Resized,
}

/// What a processor knows about a task, and the controller does not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The task.
    pub task: TaskId,
    /// A `run` task's first process, or zero while it has none. For another task, the process that opened it.
    pub pid: u32,
    /// Where its memory is, and what paging costs it.
    pub paging: Paging,
    /// Why it waits, if it does.
    pub waiting: Option<String>,
}
