//! The types that describe detached tasks. A *service* records what to run and for whom. Each *attempt* to run the
//! service is a new task with the service's name.

use crate::cap::{CAP_BYTES_MIN, Cap};
use crate::command::Refusal;
use crate::limits::Limits;
use crate::{Identity, Incarnation, RackId, TaskId, stored};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::sync::Arc;
use std::time::Duration;

/// The most that a service's command line and environment may hold together.
pub const LAUNCH_BYTES_MAX: usize = 64 << 10;

/// How many bytes are kept at the end of a service's log.
pub const LOG_BYTES_KEPT: u64 = 16 << 20;

/// The [`Declared::min_uptime`] of a service whose file gives none.
pub const MIN_UPTIME: Duration = Duration::from_secs(5);

/// Precedes the names of a program's variables while its attempt is root and the program is not. One such as `LD_LIBRARY_PATH`
/// may name a folder that the program can write, and must not act on a process of root's.
pub const DEFERRED_PREFIX: &str = "FATEWIRE_DEFERRED_";

/// A user on one host, as the kernel reported it for the peer of a socket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Account {
    /// The user id.
    #[n(0)]
    pub uid: u32,
    /// The primary group id.
    #[n(1)]
    pub gid: u32,
    /// The supplementary group ids.
    #[n(2)]
    pub groups: Vec<u32>,
}

/// The fate class and the task group that each attempt of a service asks for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Membership {
    /// The fate class, or `None` for the default class.
    #[n(0)]
    pub class: Option<String>,
    /// The name of the task group to join.
    #[n(1)]
    pub group: Option<String>,
}

/// An unmodified program, and how to page its memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Program {
    /// The program's name or path, followed by its arguments.
    #[cbor(n(0), with = "stored::os_text")]
    pub command: Vec<OsString>,
    /// The cap on the program's local memory.
    #[n(1)]
    pub cap: Cap,
    /// The name of each region or volume that the program sees as a file, and the path of that file.
    #[cbor(n(2), with = "stored::os_text")]
    pub maps: Vec<(String, OsString)>,
    /// Memory blades that must each hold a copy of the program's memory.
    #[n(3)]
    pub memory_on: Vec<String>,
    /// Whether to print a summary of the program's paging when it ends.
    #[n(4)]
    pub summary: bool,
    /// The volumes that are mounted for this program alone, on absolute paths.
    #[cbor(n(140), default)]
    pub volumes: Vec<Mount>,
    /// The folders on which a service has used a volume that its host had mounted. No attempt starts while one is bare.
    /// It is `None` until the first attempt, if the release that stored the service left that record to its hosts.
    #[n(141)]
    pub folders: Option<Vec<Folder>>,
    /// The bytes of memory that the program is told it has, if those are not its host's.
    #[n(330)]
    pub shown_memory: Option<u64>,
    /// It has this if it is a service from a tenant's file.
    #[n(360)]
    pub declared: Option<Box<Declared>>,
    /// See [`Limits::memory_max`].
    #[n(3000)]
    pub memory_max: Option<u64>,
    /// See [`Limits::cpu_weight`].
    #[n(3001)]
    pub cpu_weight: Option<u16>,
    /// The name of the user that it asks to run as. Its processor blade grants that only in the place of root.
    #[n(3002)]
    pub user: Option<String>,
    /// The room in its host's pool for which it waits before it starts.
    #[n(3300)]
    pub queue: Option<u64>,
}

impl Program {
    /// What its task's cgroups enforce.
    pub fn limits(&self) -> Limits {
        Limits { memory_max: self.memory_max, cpu_weight: self.cpu_weight }
    }
}

/// What a tenant's file says of a service, beyond how to run it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Declared {
    /// A keyed hash of all in the file but the cap and the [`Terms`].
    #[cbor(n(0), with = "minicbor::bytes")]
    pub fingerprint: Vec<u8>,
    /// How many services came before it in the file.
    #[n(1)]
    pub place: u32,
    /// The port on which it listens.
    #[n(2)]
    pub port: Option<u16>,
    /// A command that succeeds once it is ready, or nothing.
    #[n(3)]
    pub ready: Vec<String>,
    /// How long that may take.
    #[n(4)]
    pub ready_timeout: Duration,
    /// How often the check is repeated once it has passed.
    #[n(2400)]
    pub ready_every: Option<Duration>,
    /// How long it must have been ready before the next service is stopped, if that is not [`MIN_UPTIME`].
    #[n(2401)]
    pub min_uptime: Option<Duration>,
    /// The tenant's services with which it never shares a host.
    #[cbor(n(2402), default)]
    pub apart: Vec<String>,
    /// A command that must succeed before a planned stop, or nothing.
    #[cbor(n(2403), default)]
    pub before_stop: Vec<String>,
}

/// The part of [`Declared`] that holds no secret and runs nothing, so that any of the tenant's credentials may change it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
#[allow(missing_docs, reason = "the fields are those of `Declared`")]
#[rustfmt::skip]
pub struct Terms {
    #[n(0)] pub place: u32,
    #[n(1)] pub ready_timeout: Duration,
    #[n(2)] pub ready_every: Option<Duration>,
    #[n(3)] pub min_uptime: Option<Duration>,
    #[n(4)] pub apart: Vec<String>,
}

impl Declared {
    /// Its terms.
    pub fn terms(&self) -> Terms {
        let Self { place, ready_timeout, ready_every, min_uptime, apart, .. } = self.clone();
        Terms { place, ready_timeout, ready_every, min_uptime, apart }
    }

    /// Replaces its terms.
    pub fn set_terms(&mut self, terms: Terms) {
        Terms {
            place: self.place,
            ready_timeout: self.ready_timeout,
            ready_every: self.ready_every,
            min_uptime: self.min_uptime,
            apart: self.apart,
        } = terms;
    }

    /// See [`Launch::bytes`].
    fn bytes(&self) -> usize {
        let Self { fingerprint, place, port, ready, ready_timeout, ready_every: _, min_uptime: _, apart, before_stop } =
            self;
        let words = apart.iter().chain(before_stop).map(|word| word.len() + 1);
        crate::encode(&(fingerprint, place, port, ready, ready_timeout)).len() + words.sum::<usize>()
    }
}

/// The real path of a folder that a volume is mounted on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct Folder(#[cbor(n(0), with = "stored::os_text")] pub OsString);

/// What a `run` task needs of its host's file systems.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
#[allow(missing_docs, reason = "the variants explain their fields")]
#[rustfmt::skip]
pub enum Need {
    /// This task mounts a volume that the program has declared, or that holds its mapped file. The program fails with it, whatever its class.
    #[n(0)] Declared(#[n(0)] TaskId),
    /// The program uses the volume that its host has on `folder`. Only the logs of earlier releases name its `mount`.
    #[n(1)] Folder { #[n(0)] folder: Folder, #[n(1)] mount: Option<(RackId, TaskId)> },
    /// The program has a database in a mapped file, whose journal it expects beside the path that `place` names.
    #[n(1200)] Journal { #[n(0)] mapping: crate::MapId, #[n(1)] place: String, #[n(2)] journal: Journal },
    /// The task is a mount that waits for these processes to let go of its dead predecessor, or no longer for any.
    #[n(201)] Release(#[n(0)] Option<String>),
}

/// What a program does about the journal of a mapped database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum Journal {
    /// It reads the database, and would have to see any journal.
    #[n(0)]
    Read,
    /// From now on the database may be incomplete without the journal.
    #[n(1)]
    Kept,
    /// Its lock keeps every other writer out, and there is no journal.
    #[n(2)]
    Gone,
    /// The database is still whole, but from now on the journal may undo what others write.
    #[n(3)]
    Begun,
    /// There is a journal, which it would play into the database.
    #[n(4400)]
    Found,
}

impl Default for Program {
    fn default() -> Self {
        let cap = Cap::Fixed(CAP_BYTES_MIN);
        let (command, maps, memory_on, summary, volumes, folders) = Default::default();
        let (shown_memory, declared, memory_max, cpu_weight, user, queue) = Default::default();
        Self {
            command,
            cap,
            maps,
            memory_on,
            summary,
            volumes,
            folders,
            shown_memory,
            declared,
            memory_max,
            cpu_weight,
            user,
            queue,
        }
    }
}

/// A volume whose file system is to be mounted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Mount {
    /// The volume's name.
    #[n(0)]
    pub volume: String,
    /// The folder to mount it on.
    #[cbor(n(1), with = "stored::os_text")]
    pub path: OsString,
}

/// What each attempt of a service does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Workload {
    /// Runs a program, as `fatewire run` does.
    #[n(0)]
    Run(#[n(0)] Membership, #[n(1)] Program),
    /// Mounts a volume, as `fatewire volume mount` does.
    #[n(1)]
    Mount(#[n(0)] Membership, #[n(1)] Mount),
    /// The arguments of `fatewire`, which is what logs and snapshots stored before format 5. The controller converts
    /// them to `Run` as it reads them, and refuses a new service that has them.
    #[n(2)]
    OldCommandLine(#[cbor(n(0), with = "stored::os_text")] Vec<OsString>),
}

impl Default for Workload {
    fn default() -> Self {
        Self::Run(Membership::default(), Program::default())
    }
}

/// Everything that a processor blade needs in order to start an attempt's process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Launch {
    /// What the process does.
    #[n(0)]
    pub workload: Workload,
    /// The environment of the command that started the service. An entry with an empty name, which no variable has,
    /// holds the [`Launch::volume_folder`].
    #[cbor(n(1), with = "stored::os_text")]
    pub environment: Vec<(OsString, OsString)>,
    /// That command's working folder, against which the workload's relative paths are resolved.
    #[cbor(n(2), with = "stored::os_text")]
    pub folder: OsString,
    /// That command's file mode creation mask.
    #[n(3)]
    pub umask: u32,
    /// The encrypted variables of a service from a release that sealed nothing else.
    #[cbor(n(200), default, with = "minicbor::bytes")]
    #[serde(with = "serde_bytes")]
    pub sealed_variables: Vec<u8>,
    /// That of the credentials which detached the service, and so of its attempts' own. The processor blade sets it.
    #[cbor(n(760), default)]
    pub generation: crate::pass::Generation,
    /// The [`Secrets`], which the processor blade takes out and encrypts before the controller sees them.
    #[cbor(n(1500), default, with = "minicbor::bytes")]
    #[serde(with = "serde_bytes")]
    pub sealed: Vec<u8>,
    /// Whether its tenant's user also applies on the host where it was detached. The processor blade sets it. A service of
    /// an earlier release lacks it, and stays with the user who owns its files there.
    #[cbor(n(1501), default)]
    pub follows_tenant: bool,
}

/// The parts of a [`Launch`] that may hold passwords and keys.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secrets {
    /// The environment.
    pub variables: Vec<(OsString, OsString)>,
    /// What follows the program's name.
    pub arguments: Vec<OsString>,
    /// What follows the first word of the check of readiness, and then that of `before_stop`.
    pub check_arguments: Vec<String>,
}

impl Launch {
    /// The size that counts against the limits on services. A log must replay with the same refusals, so the size of a
    /// stored launch never changes: a new field may add to it only when it is not empty.
    pub fn bytes(&self) -> usize {
        let Self { workload, environment, folder, umask, sealed_variables, sealed, generation: _, follows_tenant: _ } =
            self;
        let workload = match workload {
            Workload::Run(Membership { class, group }, program) => {
                let Program {
                    command,
                    cap,
                    maps,
                    memory_on,
                    summary,
                    volumes,
                    folders,
                    shown_memory: _,
                    declared,
                    memory_max: _,
                    cpu_weight: _,
                    user,
                    queue: _,
                } = program;
                let mounts = volumes.iter().map(crate::encode).chain(folders.iter().flatten().map(crate::encode));
                crate::encode(&(class, group, command, cap, maps, memory_on, summary)).len()
                    + mounts.map(|it| it.len()).chain(declared.iter().map(|it| it.bytes())).sum::<usize>()
                    + user.as_ref().map_or(0, String::len)
            }
            Workload::Mount(Membership { class, group }, Mount { volume, path }) => {
                crate::encode(&(class, group, volume, path)).len()
            }
            Workload::OldCommandLine(arguments) => crate::encode(arguments).len() - 1,
        };
        workload + crate::encode(&(environment, folder, umask)).len() + sealed_variables.len() + sealed.len()
    }

    /// What a tenant's file has said of the service, if it came from one.
    pub fn declared(&self) -> Option<&Declared> {
        if let Workload::Run(_, program) = &self.workload { program.declared.as_deref() } else { None }
    }

    /// Like [`Launch::declared`].
    pub fn declared_mut(&mut self) -> Option<&mut Declared> {
        if let Workload::Run(_, program) = &mut self.workload { program.declared.as_deref_mut() } else { None }
    }

    /// Removes the secrets that are not sealed, and returns them.
    pub fn take_secrets(&mut self) -> Secrets {
        fn tail<T>(words: &mut Vec<T>) -> Vec<T> {
            words.split_off(words.len().min(1))
        }
        let variables = self.environment.extract_if(.., |(name, _)| !name.is_empty()).collect();
        let Workload::Run(_, program) = &mut self.workload else { return Secrets { variables, ..Secrets::default() } };
        let mut check_arguments = Vec::new();
        if let Some(declared) = &mut program.declared {
            check_arguments = tail(&mut declared.ready);
            // These leave empty words behind, which show how many of the arguments are theirs.
            check_arguments.extend(declared.before_stop.iter_mut().skip(1).map(std::mem::take));
        }
        Secrets { variables, arguments: tail(&mut program.command), check_arguments }
    }

    /// Undoes [`Launch::take_secrets`].
    pub fn put_back(&mut self, Secrets { variables, arguments, mut check_arguments }: Secrets) {
        self.environment.extend(variables);
        let Workload::Run(_, program) = &mut self.workload else { return };
        program.command.extend(arguments);
        if let Some(declared) = &mut program.declared {
            for word in declared.before_stop.iter_mut().skip(1).rev() {
                *word = check_arguments.pop().unwrap_or_default();
            }
            declared.ready.extend(check_arguments);
        }
    }

    /// Where the volume was mounted that held the working folder, in a service from before [`Program::folders`].
    pub fn volume_folder(&self) -> Option<&OsString> {
        self.environment.iter().find(|(name, _)| name.is_empty()).map(|(_, folder)| folder)
    }
}

/// A request to start a service.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct NewService {
    /// The name of the service and its tasks. The controller generates one if this is `None`.
    #[n(0)]
    pub name: Option<String>,
    /// The tenant that owns the service.
    #[n(1)]
    pub tenant: String,
    /// The fate class, which decides whether the service restarts after a failure.
    #[n(2)]
    pub class: Option<String>,
    /// The processor blade for the first attempt. The controller picks one if this is `None`.
    #[n(3)]
    pub on: Option<String>,
    /// What to run.
    #[n(4)]
    pub launch: Launch,
    /// The service of the same name that is stopped to make way for this one, if this one can start.
    #[n(800)]
    pub replaces: Option<Turn>,
    /// What the caller's credentials prove, for the rack to check as it adds the service. The processor blade sets it.
    #[n(1500)]
    pub claim: Option<Identity>,
}

/// Names a service from a tenant's file that is to be stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Turn {
    /// The service.
    #[n(0)]
    pub service: crate::ServiceId,
    /// All of the file's services, as they were before the sender judged that this one can be spared.
    #[n(1)]
    pub seen: Vec<Seen>,
    /// The processor blade on which the sender has found that the service can start.
    #[n(2400)]
    pub to: Option<crate::PartId>,
    /// Whether the replacement differs only in what is [`Declared`], so that the service runs on unless its user would change.
    #[cbor(n(2401), default)]
    pub is_amendment: bool,
    /// Whether the service is to move with its memory, and is not stopped.
    #[cbor(n(2402), default)]
    pub is_warm: bool,
}

/// The state of a service, as far as a [`Turn`] depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Seen {
    /// The service.
    #[n(0)]
    pub service: crate::ServiceId,
    /// The number of its present attempt.
    #[n(1)]
    pub attempt: u32,
    /// Whether that attempt has a running task.
    #[n(2)]
    pub is_running: bool,
}

/// The user as whom an attempt runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum User {
    /// The user who detached the task. This is valid only on the host where that happened.
    #[n(0)]
    Caller(#[n(0)] Account),
    /// The name of the user that the operator assigned to the tenant.
    #[n(1)]
    Named(#[n(0)] String),
}

/// Tells a processor blade to make one attempt of a service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct ServiceRow {
    /// The name of the service and its tasks.
    #[n(0)]
    pub name: String,
    /// The tenant that owns the service.
    #[n(1)]
    pub tenant: String,
    /// What to run.
    #[cbor(n(2), with = "stored::shared")]
    pub launch: Arc<Launch>,
    /// The incarnation of the processor blade that is to run the attempt.
    #[n(3)]
    pub processor: Incarnation,
    /// The user to run the attempt as.
    #[n(4)]
    pub user: User,
    /// The number of the attempt, counted from zero.
    #[n(5)]
    pub attempt: u32,
    /// How long the processor blade waits before it starts the attempt.
    #[n(6)]
    pub backoff: Duration,
    /// The time between a failed attempt's notice and its SIGKILL. A new attempt lets an earlier one's processes use
    /// it.
    #[n(7)]
    pub grace: Duration,
    /// Whether the processor blade is to stop the attempt, and report its end once its processes have exited.
    #[cbor(n(800), default)]
    pub is_leaving: bool,
    /// How often the attempt was to leave, and has stayed because its `before_stop` command or its move failed.
    #[cbor(n(2400), default)]
    pub stays: u32,
    /// Whether the processor blade has reported that the attempt [fails its check](crate::checks::Finding::Failing).
    #[cbor(n(2401), default)]
    pub is_unready: bool,
    /// Whether an attempt that is leaving may still do so, now that its `before_stop` command has succeeded.
    #[cbor(n(2404), default)]
    pub is_cleared: bool,
    /// If the service is movable, the process id from which the attempt numbers its own processes.
    #[n(2402)]
    pub first_pid: Option<u32>,
    /// Whether the attempt leaves with its memory.
    #[cbor(n(2403), default)]
    pub is_warm: bool,
}

/// The controller's reply to a new service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Placed {
    /// The service's id.
    #[n(0)]
    pub service: crate::ServiceId,
    /// The name that was asked for, or the one that the controller generated.
    #[n(1)]
    pub name: String,
    /// The processor blade that makes the first attempt.
    #[n(2)]
    pub processor: String,
}

/// How far a processor blade has come with an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// The program is not running yet.
    Starting,
    /// The program is running, or has run.
    Started,
    /// The attempt could not start the program, and exited with this status.
    Unstarted(i32),
    /// The processor blade has not been given the service, or has yet to hear of that.
    Unknown,
    /// The program is running, and has passed its check of readiness.
    Ready,
    /// It has been ready for its `min_uptime`.
    Steady,
}

/// What a processor blade reports of an attempt that runs on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
#[allow(missing_docs, reason = "the variants explain their fields")]
#[rustfmt::skip]
pub enum AttemptNews {
    /// The new value of [`ServiceRow::is_unready`].
    #[n(0)] Unready(#[n(0)] bool),
    /// It does not leave, for this reason. This applies only while its row has these `stays`.
    #[n(1)] Stays { #[n(0)] stays: u32, #[n(1)] why: String },
    /// Its `before_stop` command has succeeded. This too applies only while its row has these `stays`. While it `may_wait`,
    /// the report is repeated, and another service that fails its check has time to pass it again.
    #[n(2)] Prepared { #[n(0)] stays: u32, #[cbor(n(1), default)] may_wait: bool },
}

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Ending {
    /// The attempt ended cleanly with any exit status. The service does not run again.
    #[n(0)]
    Finished,
    /// The attempt's task failed, or its processor blade went away.
    #[n(1)]
    Failed,
    /// The attempt failed soon after it started, or it was a restart that could not start. The next attempt waits
    /// longer.
    #[n(2)]
    FailedEarly,
    /// It was the first attempt, and could not start. The service does not run again.
    #[n(4300)]
    Unstarted,
}

/// A piece of the output that a service has printed on one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    /// The latest service with the requested name that ran on that host.
    pub service: crate::ServiceId,
    /// The offset of `bytes` in the output. It is later than the requested offset if older output has been dropped.
    pub from: u64,
    /// The output itself. It is empty if there is nothing after `from`.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// The refusal for a new task or service that has the name of a service.
pub fn name_is_taken(name: &str) -> Refusal {
    Refusal::Invalid(format!("a detached task is named {name}; pick another name, or `fatewire stop {name}`"))
}
