//! Detached tasks. A service is what to run and where; each attempt to run it is a new task of the same name.

use crate::{Incarnation, stored};
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::sync::Arc;
use std::time::Duration;

/// The most that a service's command line and environment may hold together.
pub const LAUNCH_BYTES_MAX: usize = 64 << 10;

/// A local user, as the kernel reported it for a connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The user.
    pub uid: u32,
    /// Its group.
    pub gid: u32,
    /// Its further groups.
    pub groups: Vec<u32>,
}

/// How `fatewire run --detach` or `fatewire volume mount` was called.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launch {
    /// Its arguments, after the program's name.
    pub arguments: Vec<OsString>,
    /// Its environment.
    pub environment: Vec<(OsString, OsString)>,
    /// Its working folder.
    pub folder: OsString,
    /// Its file mode mask.
    pub umask: u32,
}

/// A service to start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewService {
    /// The name of its tasks. The controller makes one up if there is none.
    pub name: Option<String>,
    /// Whose it is.
    pub tenant: String,
    /// Its fate class, which says whether it is restarted.
    pub class: Option<String>,
    /// The processor blade of its first attempt.
    pub on: Option<String>,
    /// What to run.
    pub launch: Launch,
    /// The cap on local memory that its tasks ask for.
    #[serde(deserialize_with = "stored::since_5")]
    pub local_bytes: u64,
    /// It is a mount, which belongs on its caller's host.
    #[serde(deserialize_with = "stored::since_5")]
    pub mount: bool,
}

/// Whom an attempt runs as.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum User {
    /// On the host where it was detached: whoever did that.
    Caller(Account),
    /// On any other: the user of this name, whom the operator gave to its tenant.
    Named(String),
}

/// The attempt that a processor blade is to make.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceRow {
    /// The name of its tasks.
    pub name: String,
    /// Whose it is.
    pub tenant: String,
    /// What to run.
    pub launch: Arc<Launch>,
    /// The incarnation that is to run it.
    pub processor: Incarnation,
    /// Whom to run it as.
    pub user: User,
    /// Counts from zero.
    pub attempt: u32,
    /// How long to wait first.
    pub backoff: Duration,
    /// The time that an earlier attempt's program has from its notice to SIGKILL.
    #[serde(deserialize_with = "stored::since_5")]
    pub grace: Duration,
}

/// Where a new service went.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    /// Its id.
    pub service: crate::ServiceId,
    /// Its name.
    pub name: String,
    /// The processor blade of its first attempt.
    pub processor: String,
}

/// How far a service's attempt on one processor has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// Its program does not run yet.
    Starting,
    /// Its program runs, or has run.
    Started,
    /// `fatewire run` could not start it, and ended with this status.
    Unstarted(i32),
}

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// Cleanly, with any status, or as a first attempt that could not start. It does not run again.
    Finished,
    /// Its task failed, or its processor went away.
    Failed,
    /// The same before it had run steadily, or it could not start again. The next attempt waits longer.
    FailedEarly,
}

/// Some of what a service has printed on one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    /// The latest service of that name to have run there.
    pub service: crate::ServiceId,
    /// Where `bytes` start. It is later than was asked for if older output has been dropped.
    pub from: u64,
    /// Empty at the end.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}
