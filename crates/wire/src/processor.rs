//! What a controller replica, an operator or a tenant can ask on a processor blade's control lane.
//!
//! Each [`Question`] gets one [`Answer`]. A tenant sees only its own tasks.

use crate::TaskId;
use serde::{Deserialize, Serialize};

/// To a processor blade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// How its tasks are doing. Answered by `Tasks`.
    Tasks,
    /// Ends a task cleanly. Answered by `Stopped` once it has ended.
    Stop(TaskId),
}

/// From a processor blade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Its tasks that still have a process.
    Tasks(Vec<Usage>),
    /// The task is no longer running.
    Stopped,
    /// One line that says why not.
    Refused(String),
}

/// What a processor knows about a task, and the controller does not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The task.
    pub task: TaskId,
    /// A `run` task's first process, or else the process that opened it.
    pub pid: u32,
    /// Bytes of its memory that are local.
    pub local_bytes: u64,
    /// Bytes of its memory that are on memory blades.
    pub remote_bytes: u64,
    /// Local bytes that cannot be evicted.
    pub pinned_bytes: u64,
    /// Why it waits, if it does.
    pub waiting: Option<String>,
}
