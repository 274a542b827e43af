//! The read-only queries that a rack answers, and the types of the answers.

pub use crate::report::history::timeline::Timeline;
use crate::status::Status;
use fatewire_wire::class::Spec;
use fatewire_wire::command::{Quota, RegionName};
use fatewire_wire::domain::{Domain, Seeds};
use fatewire_wire::view::Detect;
use fatewire_wire::*;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ffi::OsString;

/// A query about a rack. The answer to a tenant leaves out other tenants' tasks, regions and events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Query {
    /// Asks for the parts, regions and volumes, and also for the tasks if `tasks` is set.
    Status { tasks: bool },
    /// Asks for the events that are still kept and have a sequence number above `after`.
    Events { after: u64 },
    /// Asks for the chain of causes that killed the last failed task of this name.
    Why { tenant: Option<String>, task: String },
    /// Asks for the chain of causes that broke this region, as one sentence for each. It is empty if the region is not
    /// broken.
    WhyRegion(RegionName),
    /// Asks for the fate specification, and the use of the tables that are compiled from it.
    Rules,
    /// Asks for the tenants that have a quota or hold something.
    Tenants,
    /// Asks for the generations of the credentials that have been revoked. Only the operator gets any.
    Revocations,
    /// Asks for the names and causes of the members of a failure domain.
    Describe { seeds: Seeds, domain: Domain },
    /// Asks for what a backup records.
    Inventory,
    /// Asks for the services that tenants' files have declared.
    Services,
    /// Asks whether a new service of `tenant`, detached by `uid` on `host`, would share that user with another tenant's.
    SharedUser { tenant: String, host: String, uid: u32 },
    /// The operator asks where a service could start if it left its place, or if it `is_warm`, where it could go on.
    Trials { service: ServiceId, is_warm: bool },
    /// Asks for the services whose classes let them move with their memory, declared or not. It is answered as `Services` is.
    Movable,
    /// Asks for every service that runs a program. It is answered as `Services` is.
    Programs,
    /// Asks for the room that is left.
    Capacity,
    /// Asks for the status that [`Listing::Named`] describes.
    Named(String),
    /// Asks why a file of `tenant` could not start `workload` now, on any processor blade.
    Start { tenant: String, workload: Box<service::Workload> },
}

/// What a status lists besides the parts. A `bool` says whether it lists the tasks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Listing {
    /// The regions and volumes, and the tasks if `tasks` is set.
    #[allow(missing_docs, reason = "the variant says it")]
    All { tasks: bool },
    /// Only the tasks, regions and volumes of this name. Nor does it count each part's tasks and groups, or the groups that lack a
    /// copy, so its cost does not grow with the rack.
    Named(String),
}

impl Listing {
    /// Lists only the parts, since nothing has an empty name.
    pub const PARTS: Self = Self::Named(String::new());
}

impl From<bool> for Listing {
    fn from(tasks: bool) -> Self {
        Self::All { tasks }
    }
}

impl From<&str> for Listing {
    fn from(name: &str) -> Self {
        Self::Named(name.into())
    }
}

impl From<Listing> for Query {
    fn from(listing: Listing) -> Self {
        match listing {
            Listing::All { tasks } => Self::Status { tasks },
            Listing::Named(name) => Self::Named(name),
        }
    }
}

/// The answer to the [`Query`] of the same name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant answers the query of its name")]
pub enum Answer {
    Status(Status),
    Events(Vec<Event>),
    Why(Option<Why>),
    WhyRegion(Vec<String>),
    Rules(Rules),
    Tenants(Vec<TenantUsage>),
    /// To [`Query::Revocations`].
    Revocations(std::collections::BTreeMap<String, fatewire_wire::pass::Generation>),
    Describe(Description),
    Inventory(Option<Box<crate::inventory::Inventory>>),
    Services(Vec<ServiceStatus>),
    SharedUser(Option<fatewire_wire::command::Refusal>),
    Trials(Result<Vec<processor::Trial>, command::Refusal>),
    Capacity(crate::capacity::Capacity),
    Start(Option<command::Refusal>),
}

/// A service that a tenant's file has declared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceStatus {
    /// Its id, which changes when the file replaces it.
    pub id: fatewire_wire::ServiceId,
    /// Its name.
    pub name: String,
    /// Its tenant.
    pub tenant: String,
    /// What the file said of it.
    pub declared: fatewire_wire::service::Declared,
    /// Its present cap.
    pub cap: fatewire_wire::cap::Cap,
    /// The processor blade of its present attempt, unless it waits for one.
    pub processor: Option<String>,
    /// The number of that attempt.
    pub attempt: u32,
    /// That attempt's task, once it has been admitted.
    pub task: Option<fatewire_wire::TaskId>,
    /// Whether its class starts it again.
    pub restarts: bool,
    /// What a command that stops one of the tenant's services checks again.
    pub seen: fatewire_wire::service::Seen,
    /// Whether it is being stopped, to move or to be replaced.
    pub is_leaving: bool,
    /// Whether the present attempt follows a move or a replacement.
    pub is_moved: bool,
    /// Whether its program is saved in the rack, and waits for an heir.
    pub is_carried: bool,
    /// Whether its class had `movable = true` and `restart = true`.
    pub is_movable: bool,
    /// Whether its launch and its user let it move with its memory. Its program or the other host may still refuse.
    pub can_carry: bool,
    /// Why the present attempt did not leave when it was last told to.
    pub why_stayed: Option<String>,
    /// The host of its processor blade.
    pub host: Option<String>,
    /// What it runs.
    pub workload: fatewire_wire::service::Workload,
    /// Its working folder.
    pub folder: OsString,
}

/// The kinds of event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "lowercase")]
#[cbor(map)]
pub enum EventKind {
    /// A part or a task was declared dead, with its domain.
    #[n(0)]
    Declared,
    /// Every notice of a declaration has been confirmed, or its processor blade has died.
    #[n(1)]
    Notified,
    /// A part joined for the first time.
    #[n(2)]
    Joined,
    /// A part joined at a later epoch.
    #[n(3)]
    Rejoined,
    /// A switch became the active one.
    #[n(4)]
    Promoted,
    /// The rack started to build new copies, after a time in which it built none.
    #[n(5)]
    Rebuilding,
    /// The last copy that was being built is complete.
    #[n(6)]
    Rebuilt,
    /// The operator or a tenant changed something.
    #[n(7)]
    Changed,
    /// The rack moved a region away from busy neighbours.
    #[n(8)]
    Balanced,
    /// The copies of some mirror group now share a host, after a time in which no group's copies did.
    #[n(9)]
    Degraded,
}

/// An entry in a rack's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The kind of event.
    pub event: EventKind,
    /// The leader's wall clock when it proposed the command.
    pub unix_ns: u64,
    /// The rack in which it happened.
    pub rack: RackId,
    /// One line that says what happened and why.
    pub cause: String,
    /// The part that the event is about, if any.
    pub part: Option<String>,
    /// That part's incarnation.
    pub epoch: Option<Epoch>,
    /// The tasks that failed.
    pub tasks: Vec<String>,
    /// The named regions that broke or changed.
    pub regions: Vec<String>,
    /// The event's position in its rack's history. Parts that were declared dead together share one number and one
    /// domain.
    pub seq: u64,
    /// For a `Notified` event, the `seq` of the declaration that it belongs to.
    pub follows: Option<u64>,
    /// For a declaration, the longest time for which the switch had not heard from one of the dead parts.
    pub silent_ns: Option<u64>,
}

/// Why a task failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Why {
    /// The task's name.
    pub task: String,
    /// The tenant that owned the task.
    pub tenant: String,
    /// The rack in which the task ran.
    pub rack: RackId,
    /// The time at which the task was declared dead.
    pub unix_ns: u64,
    /// The cause that the task's notice carried.
    pub cause: String,
    /// One sentence for each step from the task back to the initial death.
    pub chain: Vec<String>,
}

/// A task or a region that is in a failure domain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Casualty {
    /// The name of the task or region.
    pub name: String,
    /// The tenant that owns it.
    pub tenant: String,
    /// One line that explains how the failure reaches it.
    pub cause: String,
}

/// The members of a failure domain, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// Tasks that fail.
    pub tasks: Vec<Casualty>,
    /// Named regions that break.
    pub regions: Vec<Casualty>,
    /// Named regions and volumes that lose a copy, and do not break.
    pub hurt: Vec<Casualty>,
    /// Tasks that survive, but whose private memory loses a copy.
    pub private: Vec<Casualty>,
    /// The volumes in `hurt` for which some page has no reachable copy left.
    pub unavailable: Vec<Casualty>,
    /// The services among `tasks` that their classes restart, and that would have no place to start.
    pub stranded: Vec<Casualty>,
}

impl Description {
    /// The regions and volumes that lose a copy but can still be used.
    pub fn hurt_but_available(&self) -> Vec<Casualty> {
        let unavailable: BTreeSet<_> = self.unavailable.iter().map(|it| (&it.tenant, &it.name)).collect();
        self.hurt.iter().filter(|it| !unavailable.contains(&(&it.tenant, &it.name))).cloned().collect()
    }

    /// Adds the domain of another rack.
    pub fn append(&mut self, Self { tasks, regions, hurt, private, unavailable, stranded }: Self) {
        self.tasks.extend(tasks);
        self.regions.extend(regions);
        self.hurt.extend(hurt);
        self.private.extend(private);
        self.unavailable.extend(unavailable);
        self.stranded.extend(stranded);
    }
}

/// How full one of the switch's tables is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableUse {
    /// The table's name.
    pub table: String,
    /// The number of rows in use.
    pub used: u64,
    /// The number of rows that the table can hold.
    pub size: u64,
}

/// How many tasks and regions use one fate class.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassUse {
    /// The class's name.
    pub class: String,
    /// The number of its tasks that have not failed.
    pub tasks: u64,
    /// The number of its named regions and volumes.
    pub regions: u64,
}

/// The installed specification, and what it compiles to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    /// The rack.
    pub rack: RackId,
    /// Rises each time a different specification is applied.
    pub spec_version: u64,
    /// The specification.
    pub spec: Spec,
    /// How much each class is used.
    pub classes: Vec<ClassUse>,
    /// How full each table is.
    pub tables: Vec<TableUse>,
    /// Each part's name, with the timeouts by which the switch detects its death.
    pub detect: Vec<(String, Detect)>,
}

/// A tenant's quota and usage in one rack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantUsage {
    /// The tenant's name.
    pub name: String,
    /// The rack that these figures are for.
    pub rack: RackId,
    /// The tenant's limits.
    pub quota: Quota,
    /// The total size of the tenant's regions, including private ones.
    pub memory_bytes: u64,
    /// The sum of the caps on local memory of the tenant's tasks.
    pub local_bytes: u64,
    /// The total size of the tenant's volumes.
    pub storage_bytes: u64,
    /// The number of the tenant's tasks that have not failed.
    pub tasks: u64,
    /// The number of the tenant's named regions and volumes.
    pub regions: u64,
    /// The user as whom the tenant's detached tasks run on hosts other than the one where they were detached.
    pub user: Option<String>,
    /// The generation of the credentials that it is given now.
    #[serde(default)]
    pub generation: fatewire_wire::pass::Generation,
}
