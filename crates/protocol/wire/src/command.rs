//! What parts and operators ask a rack's controller to commit, and what it answers.
//!
//! Commands and outcomes are stored in Raft logs and snapshots, where a variant is its position. Only append variants,
//! and mark a new field as [`crate::stored`] describes.

use crate::cap::Cap;
use crate::class::{FailsOn, Spec};
use crate::derived::Survey;
use crate::domain::{Cause, Domain, Seeds, Touch};
use crate::fabric::FabricChange;
use crate::service::{Account, Ending, NewService, Placed};
use crate::view::{Extent, PartKind};
use crate::*;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// A process that wants to become a part's next incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// The part's name.
    pub name: String,
    /// What it is.
    pub kind: PartKind,
    /// Joining again with the same boot changes nothing, and never revives a dead incarnation.
    pub boot: Boot,
    /// The machine that it runs on.
    pub host: String,
    /// Where it listens.
    pub address: SocketAddr,
    /// Its process.
    pub pid: u32,
    /// Its folder.
    pub data_dir: String,
    /// The bytes that a blade can hold. For a processor blade that is local memory.
    pub capacity: u64,
    /// The caps on this processor blade may add up to more than its capacity, though each must fit in it.
    #[serde(deserialize_with = "stored::since_5")]
    pub overcommits: bool,
}

/// How a task reaches its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TaskKind {
    /// An unmodified program.
    Run,
    /// A client of the library.
    #[default]
    Library,
    /// An NBD export or a mounted volume.
    Export,
    /// A mounted volume, which no other task may map meanwhile. `status` shows it as an export.
    Mount,
}

/// A task to admit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewTask {
    /// The controller makes one up if there is none.
    pub name: Option<String>,
    /// Whose it is.
    pub tenant: String,
    /// Its fate class, or the default.
    pub class: Option<String>,
    /// Its declared group.
    pub group: Option<String>,
    /// How it reaches its memory.
    pub kind: TaskKind,
    /// The first size of its private region, in pages. Zero for none.
    pub private_pages: u64,
    /// Memory blades that must each hold a copy of its private region. The controller picks the rest.
    pub memory_on: Vec<String>,
    /// Regions and volumes to map in the same step.
    pub maps: Vec<String>,
    /// Its cap on local memory. Only a `run` task has one.
    #[serde(deserialize_with = "stored::since_5")]
    pub local_bytes: u64,
    /// The process that opened it. Its processor blade fills this in from what the kernel says.
    #[serde(deserialize_with = "stored::since_5")]
    pub pid: u32,
}

/// A mapping, as its task needs to know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// What requests name.
    pub mapping: MapId,
    /// The region.
    pub region: RegionId,
    /// Its size in bytes, a whole number of pages.
    pub bytes: u64,
    /// It is a volume.
    pub durable: bool,
    /// Its layout. A port that is behind on this loses time, never an answer.
    pub extents: Vec<Extent>,
}

/// What a task's class asks of its processor blade when the task fails or is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mitigation {
    /// The signal that a `run` task gets.
    pub signal: i32,
    /// The time from any other signal to SIGKILL.
    pub grace: std::time::Duration,
    /// A detached task starts again, as a new task, on another processor.
    pub restart: bool,
    /// Which ends of a task count as failures.
    #[serde(deserialize_with = "stored::since_5")]
    pub fails_on: FailsOn,
    /// The time from a stop's signal to SIGKILL.
    #[serde(deserialize_with = "read_stop_timeout")]
    pub stop_timeout: std::time::Duration,
}

fn read_stop_timeout<'de, D: serde::Deserializer<'de>>(from: D) -> Result<std::time::Duration, D::Error> {
    stored::changed_in_5(from, |()| crate::stop::DEFAULT_TIMEOUT)
}

/// A task that has been admitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// Its id.
    pub task: TaskId,
    /// Its name.
    pub name: String,
    /// What to do when it fails.
    pub mitigation: Mitigation,
    /// Its private region.
    pub private: Option<Attachment>,
    /// In the order of [`NewTask::maps`].
    pub maps: Vec<Attachment>,
    /// The cap that its service has been resized to, which it has in place of the one that it asked for.
    #[serde(deserialize_with = "stored::since_5")]
    pub cap: Option<Cap>,
}

/// A domain that the active switch holds, and proposes to end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// What died.
    pub seeds: Seeds,
    /// What is held. The controller computes the domain again from its own rows and `touches`, and
    /// commits the result only if this covers it.
    pub held: Domain,
    /// Every edge that the computation consulted and found touched.
    pub touches: Vec<Touch>,
    /// The longest time for which a dead part had not been heard. Zero if only tasks died.
    pub silent_for: std::time::Duration,
}

/// The tenant of whoever names none.
pub const DEFAULT_TENANT: &str = "default";

/// A region or a volume. Each tenant has one set of names for both.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RegionName {
    /// Whose it is.
    pub tenant: String,
    /// What the tenant calls it.
    pub name: String,
}

/// A region or a volume to create.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewRegion {
    /// Its name.
    pub name: RegionName,
    /// Its fate class, or the default.
    pub class: Option<String>,
    /// Its size, which is rounded up to whole pages.
    pub bytes: u64,
    /// It is a volume.
    pub durable: bool,
    /// Blades that must each hold a copy. The controller picks the rest.
    pub on: Vec<String>,
    /// Place it as [`crate::class::Placement::Spread`], whatever its class says.
    pub spread: bool,
}

impl NewRegion {
    /// A region of the default tenant and class, placed by the controller.
    pub fn new(name: &str, bytes: u64) -> Self {
        let name = RegionName { tenant: DEFAULT_TENANT.to_owned(), name: name.to_owned() };
        Self { name, class: None, bytes, durable: false, on: Vec::new(), spread: false }
    }
}

/// What a tenant may hold in one rack. Sizes count each page once, however many copies it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// Bytes of regions, private ones included.
    pub memory: Option<u64>,
    /// Bytes of volumes.
    pub storage: Option<u64>,
    /// Running tasks.
    pub tasks: Option<u64>,
    /// Named regions and volumes, each of which takes rows of the switch's tables however small it is.
    pub regions: Option<u64>,
    /// Bytes of local memory, as the sum of its tasks' caps.
    #[serde(deserialize_with = "stored::since_5")]
    pub local: Option<u64>,
}

/// Where a mirror group is to go.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Destination {
    /// Another pipeline takes it over.
    Pipeline(PipelineId),
    /// A copy is built on `to`, and then the one on `from` is dropped.
    Blade { from: String, to: String },
}

/// A region that would be better off elsewhere.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveRequest {
    /// The region.
    pub region: RegionId,
    /// The requests a second that other regions make where it is now.
    pub neighbours: u64,
    /// What it would leave.
    pub route: MoveRoute,
}

/// The place that all of a region's mirror groups there would leave, and the places that would do, best first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields explain themselves")]
pub enum MoveRoute {
    Pipeline {
        from: PipelineId,
        to: Vec<PipelineId>,
    },
    Blade {
        from: PartId,
        to: Vec<PartId>,
    },
    /// A volume's copies leave a disk that stays much slower than their mirrors.
    SlowDisk {
        from: PartId,
        to: Vec<PartId>,
    },
}

/// What a processor blade reports of a task that it has finished with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskEnd {
    /// The task closed. If it has been declared dead meanwhile, the controller sends its notice again.
    Exited {
        /// Its exit status.
        status: i32,
        /// What `status` shows beside that, if the status alone would mislead.
        cause: Option<String>,
    },
    /// The task has had its notice, or it never reached its client. It then ends with [`FAILED_STATUS`].
    Confirmed,
}

impl TaskEnd {
    /// A close that needs no explanation.
    pub fn exited(status: i32) -> Self {
        Self::Exited { status, cause: None }
    }
}

/// Old logs have only a status, where [`FAILED_STATUS`] stands for a confirmed notice.
fn read_ends<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<(TaskId, TaskEnd)>, D::Error> {
    let end = |status| if status == FAILED_STATUS { TaskEnd::Confirmed } else { TaskEnd::exited(status) };
    stored::changed_in_5(from, |old: Vec<(TaskId, i32)>| old.into_iter().map(|(id, it)| (id, end(it))).collect())
}

/// A change to a rack. Those that carry a [`SwitchEpoch`] are accepted only from the active switch's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Command {
    /// Answers [`Reply::Joined`]. While an earlier incarnation of a blade has not been declared dead, this condemns it and is
    /// refused as [`Refusal::Busy`]. A switch or controller replica has no domain, so its earlier incarnation ends at once.
    Join(Join),
    /// A live standby takes over from switch epoch `replacing` (zero for none), whose switch is declared dead.
    /// Unless `urgent`, the leader refuses this while it is itself granting that switch epoch leases.
    Promote { switch: Incarnation, replacing: SwitchEpoch, urgent: bool },
    /// Ends a domain, or is refused as [`Refusal::Stale`].
    Declare { switch: SwitchEpoch, proposal: Proposal },
    /// The rebuild target of the group at `epoch` is whole, and for a volume durable up to `floor`. It becomes a member,
    /// in place of an earlier incarnation of itself, and of absent or draining members that are no longer needed.
    /// `copied` counts the pages of data that it was sent.
    FinishRebuild {
        switch: SwitchEpoch,
        group: GroupId,
        epoch: Epoch,
        floor: Position,
        #[serde(deserialize_with = "stored::since_5")]
        copied: u32,
    },
    /// The members of a volume's group at `epoch` become exactly `members`, all durable up to `floor`; the rest become
    /// former. The tasks in `lost_writes` are condemned. Only old logs name any, since `Resume` finds them.
    Settle {
        switch: SwitchEpoch,
        group: GroupId,
        epoch: Epoch,
        members: Vec<Incarnation>,
        floor: Position,
        lost_writes: Vec<TaskId>,
    },
    /// Answers [`Reply::Admitted`].
    AddTask { processor: Incarnation, task: NewTask },
    /// Answers [`Reply::Attached`].
    Map { task: TaskId, name: String },
    /// Ends a mapping and its edges. It may answer [`Reply::Pending`].
    Unmap { task: TaskId, mapping: MapId },
    /// Adds extents until the task's private region has at least `pages`. Answers [`Reply::Attached`].
    /// They are spread over `lanes` pipelines, or over as many as the region has already.
    Grow { task: TaskId, pages: u64, lanes: u16 },
    /// Condemns tasks that failed by themselves.
    Condemn { tasks: Vec<(TaskId, Cause)> },
    /// Ends running tasks cleanly, and confirms the notices of failed ones.
    /// A condemned task stays until it has been declared, and until then the answer is [`Refusal::Busy`].
    /// It may answer [`Reply::Pending`].
    EndTasks {
        #[serde(deserialize_with = "read_ends")]
        tasks: Vec<(TaskId, TaskEnd)>,
    },
    /// Places a detached task. The sender vouches that `caller`, on its host, asked. Answers [`Reply::Placed`].
    AddService { processor: Incarnation, caller: Account, service: Box<NewService> },
    /// These attempts of the sender's are over. Each names its service, its number, and how it ended.
    EndAttempts(Vec<(ServiceId, u32, Ending)>),
    /// The tenant's detached task of this name is not to run any more. Refused as invalid if there is none.
    RemoveService { tenant: String, name: String },
    /// Names the user that runs a tenant's detached tasks on hosts other than their caller's, or takes that away.
    SetUser { tenant: String, user: Option<String> },
    /// Time has passed. The leader proposes this while the state machine asks for it.
    Tick,
    /// Creates a region or a volume.
    Create(NewRegion),
    /// Deletes a region, or with `durable` a volume, that no task maps.
    Delete { name: RegionName, durable: bool },
    /// Accepts a tainted region's contents as they are, and drops its edges.
    Untaint(RegionName),
    /// Empties a region, placing it anew, and drops its edges.
    Reset(RegionName),
    /// Installs a specification as one version, or refuses all of it. With `dry_run` it only checks.
    ApplySpec { spec: Spec, dry_run: bool },
    /// Sets a tenant's limits. What the tenant holds already stays.
    SetQuota { tenant: String, quota: Quota },
    /// The part takes nothing new, and its copies or its role move away.
    Drain(String),
    /// The part may be used again. For a part that was removed, it may join again.
    Undrain(String),
    /// Forgets a part that is dead or drained, and holds nothing.
    Remove(String),
    /// The operator's verdict on the part's incarnation at `epoch`.
    DeclareDead { part: String, epoch: Epoch },
    /// Moves a mirror group, after which the rack leaves that side of its region's placement alone.
    Move { group: GroupId, to: Destination },
    /// Moves a region away from busy neighbours. Refused as invalid if it was placed on purpose.
    Balance { switch: SwitchEpoch, request: MoveRequest },
    /// A `Settle` by a switch that does not remember how far the group had come. The `unaffected` mappings were told of
    /// nothing past `floor`. If any other up to `last_mapping` may have been, the tasks of all of those are condemned.
    Resume {
        switch: SwitchEpoch,
        group: GroupId,
        epoch: Epoch,
        members: Vec<Incarnation>,
        floor: Position,
        last_mapping: MapId,
        unaffected: Vec<MapId>,
    },
    /// Each volume has on disk all that was told through the mappings that had ended by its version.
    Flushed { switch: SwitchEpoch, volumes: Vec<(RegionId, Version)> },
    /// Completes pending steps, and makes and ends links as the edges say.
    Survey { switch: SwitchEpoch, survey: Survey },
    /// Makes the switches' leases long if they are short, or short if they are long. It does nothing unless they have
    /// changed exactly `changes` times so far.
    ChangeLeaseLength { switch: SwitchEpoch, changes: u32 },
    /// A mount's file system is now in place, or is about to be unmounted.
    SetMounted { task: TaskId, mounted: bool },
    /// The program that process `pid` runs, on the host of the mount `task`, is opening a file there.
    UseMount { task: TaskId, pid: u32 },
    /// Gives a `run` task another cap, which a service keeps for its later attempts.
    Resize { task: TaskId, cap: Cap },
    /// Charges a task whose cap is automatic for as much of `bytes` as fits. Answers [`Reply::Reserved`].
    ReserveLocal { task: TaskId, bytes: u64 },
    /// Drops the extents of a `run` task's private region that lie within `pages`. Answers [`Reply::Attached`].
    /// Their page numbers are never used again, so this does no harm if it takes effect late or twice.
    Shrink { task: TaskId, pages: std::ops::Range<u64> },
    /// Changes the latency and bandwidth that the rack emulates.
    ChangeFabric(FabricChange),
}

/// What a command yields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// It took effect, in this version or an earlier one.
    Done(Version),
    /// The incarnation that was granted.
    Joined(Incarnation),
    /// The new task.
    Admitted(Admission),
    /// The mapping as it is now.
    Attached(Attachment),
    /// The new service.
    Placed(Placed),
    /// Only old snapshots hold this.
    Edition(u64),
    /// For these tasks, the command waits for the switch's survey. Sending it again says whether that has come.
    Pending(Vec<TaskId>),
    /// The local memory that a task may now have.
    Reserved {
        /// How much that is.
        bytes: u64,
        /// Why it is less than was asked for, if it is.
        shortfall: Option<String>,
    },
}

/// Why a command did not take effect. Each text is one line that names the cause and what to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// No leader with a majority answered in time. The command may yet take effect, once.
    #[error("no controller majority is reachable: {0}")]
    NoMajority(String),
    /// It was computed from rows older than this version.
    #[error("the rack's configuration changed; try again")]
    Stale(Version),
    /// The sender's incarnation or switch epoch is over.
    #[error("{0}")]
    Fenced(String),
    /// The same command may succeed in a moment.
    #[error("{0}")]
    Busy(String),
    /// A table, a quota or the rack has no room.
    #[error("{0}")]
    Full(String),
    /// It names something that does not exist, or asks for something that is not allowed.
    #[error("{0}")]
    Invalid(String),
    /// This processor blade lacks the local memory. Another may have it.
    #[error("{0}")]
    NoLocalRoom(String),
}

/// How a command ended.
pub type Outcome = Result<Reply, Refusal>;

/// The exit status of a task that never reached its client.
pub const FAILED_STATUS: i32 = 123;
