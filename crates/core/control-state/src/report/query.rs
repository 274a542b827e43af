//! Read-only questions about a rack, and their answers.

pub use crate::report::history::timeline::Timeline;
use crate::status::Status;
use fatewire_wire::class::Spec;
use fatewire_wire::command::{Quota, RegionName};
use fatewire_wire::domain::{Domain, Seeds};
use fatewire_wire::view::Detect;
use fatewire_wire::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What can be asked of a rack. A tenant's answers leave out other tenants' things.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Query {
    /// Parts, regions, volumes and, if wanted, tasks.
    Status { tasks: bool },
    /// The events that are still kept, with a sequence number above `after`.
    Events { after: u64 },
    /// The chain of edges that killed the last failed task of this name.
    Why { tenant: Option<String>, task: String },
    /// The chain of edges that broke this region, one sentence for each. It is empty for a sound region.
    WhyRegion(RegionName),
    /// The specification, and the tables compiled from it.
    Rules,
    /// Tenants that have a quota or hold something.
    Tenants,
    /// A domain, in names.
    Describe { seeds: Seeds, domain: Domain },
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
    Describe(Description),
}

/// What kind of thing happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EventKind {
    /// A part or a task was declared dead, with its domain.
    Declared,
    /// The last notice of a declaration has been confirmed, or its processor has died.
    Notified,
    /// A part joined for the first time.
    Joined,
    /// A part joined at a later epoch.
    Rejoined,
    /// A switch became the active one.
    Promoted,
    /// Copies started to be built, where none were.
    Rebuilding,
    /// The last copy being built became whole.
    Rebuilt,
    /// The operator or a tenant changed something.
    Changed,
    /// The rack moved a region away from busy neighbours.
    Balanced,
    /// Some mirror group's copies have come to share a host, where none did.
    Degraded,
}

/// Something that happened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Its kind.
    pub event: EventKind,
    /// The leader's wall clock when it proposed the command.
    pub unix_ns: u64,
    /// Its rack.
    pub rack: RackId,
    /// One line on what happened, and why.
    pub cause: String,
    /// The part that it is about.
    pub part: Option<String>,
    /// That part's incarnation.
    pub epoch: Option<Epoch>,
    /// The tasks that failed.
    pub tasks: Vec<String>,
    /// The named regions that broke or changed.
    pub regions: Vec<String>,
    /// Its place in its rack's history. Parts that were declared together share one, and one domain.
    pub seq: u64,
    /// For a notice: the `seq` of its declaration.
    pub follows: Option<u64>,
    /// For a declaration: how long the switch had not heard from the first of its dead parts.
    pub silent_ns: Option<u64>,
}

/// Why a task failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Why {
    /// The task.
    pub task: String,
    /// Whose it was.
    pub tenant: String,
    /// Its rack.
    pub rack: RackId,
    /// When it was declared dead.
    pub unix_ns: u64,
    /// The line that its notice carried.
    pub cause: String,
    /// One sentence for each edge, from the task back to the first death.
    pub chain: Vec<String>,
}

/// A task or a region of a domain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Casualty {
    /// Its name.
    pub name: String,
    /// Whose it is.
    pub tenant: String,
    /// The chain that reaches it, in one line.
    pub cause: String,
}

/// A domain, in names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// Tasks that fail.
    pub tasks: Vec<Casualty>,
    /// Named regions that break.
    pub regions: Vec<Casualty>,
    /// Named regions and volumes that lose a copy, and do not break.
    pub hurt: Vec<Casualty>,
    /// Tasks that live on, and whose private memory loses a copy.
    pub private: Vec<Casualty>,
    /// Those of the hurt volumes that have no copy of some page left to reach.
    pub unavailable: Vec<Casualty>,
}

impl Description {
    /// The hurt regions and volumes that can still be used.
    pub fn hurt_but_available(&self) -> Vec<Casualty> {
        let unavailable: BTreeSet<_> = self.unavailable.iter().map(|it| (&it.tenant, &it.name)).collect();
        self.hurt.iter().filter(|it| !unavailable.contains(&(&it.tenant, &it.name))).cloned().collect()
    }

    /// Adds the domain of another rack.
    pub fn append(&mut self, Self { tasks, regions, hurt, private, unavailable }: Self) {
        self.tasks.extend(tasks);
        self.regions.extend(regions);
        self.hurt.extend(hurt);
        self.private.extend(private);
        self.unavailable.extend(unavailable);
    }
}

/// How full one of the switch's tables is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableUse {
    /// The table.
    pub table: String,
    /// Its rows.
    pub used: u64,
    /// Its fixed size.
    pub size: u64,
}

/// What uses a class.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassUse {
    /// The class.
    pub class: String,
    /// Tasks that have not failed.
    pub tasks: u64,
    /// Named regions and volumes.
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
    /// Each class's use.
    pub classes: Vec<ClassUse>,
    /// Each table's use.
    pub tables: Vec<TableUse>,
    /// How each part is watched.
    pub detect: Vec<(String, Detect)>,
}

/// A tenant's limits and holdings in one rack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantUsage {
    /// Its name.
    pub name: String,
    /// The rack.
    pub rack: RackId,
    /// Its limits.
    pub quota: Quota,
    /// Its regions, private ones included.
    pub memory_bytes: u64,
    /// The sum of its tasks' caps on local memory.
    pub local_bytes: u64,
    /// Its volumes.
    pub storage_bytes: u64,
    /// Its tasks that have not failed.
    pub tasks: u64,
    /// Its named regions and volumes.
    pub regions: u64,
    /// Who runs its detached tasks on other hosts than their caller's.
    pub user: Option<String>,
}
