//! The rows that a rack's controller compiles and streams to the rack's parts.
//!
//! A [`View`] changes only through [`Change`]s, so the controller and every listener hold the same rows at the
//! same [`Version`]. A row that is absent, with an id at most [`View::last_id`], has gone for good.

use crate::derived::{Link, Pending};
use crate::domain::{Cause, Edge, Verdict};
use crate::fabric::Fabric;
use crate::service::ServiceRow;
use crate::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

/// What a part is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PartKind {
    /// Runs tasks.
    Processor,
    /// Holds copies of regions.
    Memory,
    /// Holds copies of volumes.
    Storage,
    /// Active or standby. A rack has at most two.
    Switch,
    /// A replica of the controller.
    Controller,
}

/// How the switch watches a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Detect {
    /// The time between heartbeats.
    pub heartbeat: Duration,
    /// The silence that counts as death.
    pub silence: Duration,
    /// The silence that counts as death when it would cost mirrored memory its last copy.
    pub last_copy_grace: Duration,
}

impl Default for Detect {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(100),
            silence: Duration::from_secs(1),
            last_copy_grace: Duration::from_secs(20),
        }
    }
}

/// Where a part stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartState {
    /// Serving.
    Live,
    /// The controller wants the switch to hold it and propose its death.
    Condemned(Verdict),
    /// Declared dead at this epoch.
    Dead,
}

/// A part's present or last incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartRow {
    /// Unique in the fleet.
    pub name: String,
    /// What it is.
    pub kind: PartKind,
    /// Rises at each join.
    pub epoch: Epoch,
    /// The process that joined.
    pub boot: Boot,
    /// Where it listens.
    pub address: SocketAddr,
    /// Where it stands.
    pub state: PartState,
    /// It takes no new tasks, copies or role.
    pub drained: bool,
    /// How the switch watches it.
    pub detect: Detect,
}

/// The switch that may serve, for as long as that incarnation of it is not dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Active {
    /// The promoted incarnation.
    pub switch: Incarnation,
    /// Its switch epoch.
    pub epoch: SwitchEpoch,
    /// How often the switches' leases have changed between short and long. A promotion keeps the count.
    #[serde(deserialize_with = "crate::stored::since_5")]
    pub lease_changes: u32,
}

impl Active {
    /// Whether this switch or an earlier one may hold a [long lease](crate::Timing::long_switch_lease).
    pub fn has_long_leases(self) -> bool {
        self.lease_changes % 2 == 1
    }
}

/// Where a task stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskState {
    /// Admitted.
    Running,
    /// The controller wants the switch to hold it and propose its death. Its mappings stay until then.
    Condemned(Cause),
    /// Declared dead, for this reason. The row stays until its processor confirms the notice, or dies.
    Failed(String),
}

/// A task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskRow {
    /// The processor blade, which is not dead.
    pub processor: PartId,
    /// Its declared group.
    pub task_group: Option<TaskGroupId>,
    /// Where it stands.
    pub state: TaskState,
    /// The mounts on which its program has opened a file. Some may have ended since.
    #[serde(deserialize_with = "stored::since_5")]
    pub mounts: Vec<TaskId>,
}

/// Whether a region answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegionState {
    /// It does.
    Sound,
    /// A failed task wrote it. The text is its answer to every request.
    Tainted(String),
    /// A page has no copy left. The text is its answer to every request.
    Lost(String),
}

/// A run of a region's pages, which is one mirror group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Its first page, counted from the start of the region.
    pub first: u64,
    /// Its length, at most [`EXTENT_PAGES_MAX`].
    pub pages: u32,
    /// The group.
    pub group: GroupId,
    /// The pipeline that owns the group.
    pub pipeline: PipelineId,
}

impl Extent {
    /// The extent that holds `page`, among a region's.
    pub fn find(extents: &[Self], page: u64) -> Option<&Self> {
        let extent = extents[..extents.partition_point(|extent| extent.first <= page)].last()?;
        (page < extent.end()).then_some(extent)
    }

    /// The page after its last.
    pub fn end(&self) -> u64 {
        self.first + u64::from(self.pages)
    }
}

/// A region or a volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionRow {
    /// Whether it answers.
    pub state: RegionState,
    /// Rises at `untaint` and `reset`.
    pub generation: Generation,
    /// In page order, with gaps only where a private region has shrunk. A lost region has none.
    pub extents: Vec<Extent>,
}

/// What the specification says about one mapping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    /// The task depends on the region if its edge has any of these bits.
    pub depends: Edge,
    /// A task that depends on the region fails when any copy dies, not only when the region breaks.
    pub dies_when_hurt: bool,
    /// The region is tainted if the task fails after writing it.
    pub taints: bool,
}

/// A task's attachment to a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MappingRow {
    /// The task.
    pub task: TaskId,
    /// The region.
    pub region: RegionId,
    /// How their fates are tied.
    pub rule: Rule,
}

/// A mirror group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRow {
    /// Whose extent it is.
    pub region: RegionId,
    /// That region's tenant.
    #[serde(deserialize_with = "crate::stored::since_5")]
    pub tenant: TenantId,
    /// The extent's length.
    pub pages: u32,
    /// The pipeline that owns it.
    pub pipeline: PipelineId,
    /// Rises at every change to this row.
    pub epoch: Epoch,
    /// The copies that its class asks for.
    pub replicas: u8,
    /// The whole copies, each with the incarnation in which it was last known to be current.
    ///
    /// A memory blade leaves when it is declared dead. A storage blade stays, since its disk holds every
    /// acknowledged flush, until [`crate::command::Command::Settle`] or `FinishRebuild` drops it.
    pub members: Vec<Incarnation>,
    /// The copy being built. Cleared when that blade dies.
    pub rebuild_target: Option<Incarnation>,
    /// Storage blades that were dropped from `members`, and keep their data until the group is whole again.
    pub former: Vec<PartId>,
    /// For a volume: a position known to be durable, below which no copy may win. It starts at zero.
    pub floor: Option<Position>,
    /// The pace of a rebuild, in bytes a second.
    pub rebuild_rate: u64,
}

impl GroupRow {
    /// Every copy that has been placed, whole or not.
    pub fn copies(&self) -> impl Iterator<Item = Incarnation> {
        self.members.iter().copied().chain(self.rebuild_target)
    }
}

/// The fixed sizes of a switch's tables. The controller refuses whatever would not fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSizes {
    /// Rows of the admission table.
    pub tasks: u32,
    /// Rows of the protection table.
    pub regions: u32,
    /// Rows of the touch table, and of the derivation table.
    pub mappings: u32,
    /// Rows of the translation table.
    pub groups: u32,
    /// Table entries that the switch changes in a second.
    pub updates_per_second: u32,
}

impl Default for TableSizes {
    fn default() -> Self {
        Self { tasks: 16_384, regions: 32_768, mappings: 131_072, groups: 65_536, updates_per_second: 20_000 }
    }
}

/// How far versions and ids jump after a recovery that may have lost the end of the controller's log.
pub const LEAP: u64 = 1 << 40;

/// The origins from which logs count their ids are this far apart.
pub const ORIGIN_STEP: u64 = 1 << 32;

/// The ids that a listener knows its log to have handed out, as against those of a log that was lost.
///
/// The rows do not name the origin, so this goes by the steps in which it has seen the log at work.
#[derive(Clone, Debug, Default)]
pub struct OwnIds {
    steps: BTreeSet<u64>,
    last: u64,
}

impl OwnIds {
    /// Learns from an update.
    pub fn note(&mut self, update: &Update) {
        let groups =
            update.changes.iter().filter_map(|it| if let Change::Group(id, _) = it { Some(id.0) } else { None });
        let used = groups.chain([update.last_id]).filter(|id| !id.is_multiple_of(ORIGIN_STEP));
        self.steps.extend(used.map(|id| id / ORIGIN_STEP));
        self.last = update.last_id;
    }

    /// Whether `id` is one of them.
    pub fn contains(&self, id: u64) -> bool {
        id <= self.last && self.steps.contains(&(id / ORIGIN_STEP))
    }
}

/// A rack's rows at one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The last update applied.
    pub version: Version,
    /// The greatest task, region, mapping or group id handed out. All four come from one counter.
    pub last_id: u64,
    /// The last promotion.
    pub active: Option<Active>,
    /// Parts that have joined.
    pub parts: BTreeMap<PartId, PartRow>,
    /// Tasks.
    pub tasks: BTreeMap<TaskId, TaskRow>,
    /// Regions and volumes.
    pub regions: BTreeMap<RegionId, RegionRow>,
    /// Mappings of tasks that have not failed.
    pub mappings: BTreeMap<MapId, MappingRow>,
    /// Mirror groups.
    pub groups: BTreeMap<GroupId, GroupRow>,
    /// Detached tasks that have a processor to run on.
    pub services: BTreeMap<ServiceId, ServiceRow>,
    /// Derived output, each link with the name of the task whose end made it.
    #[serde(deserialize_with = "stored::since_5")]
    pub links: BTreeMap<Link, String>,
    /// Steps that wait for the switch's survey.
    #[serde(deserialize_with = "stored::since_5")]
    pub pending: BTreeSet<Pending>,
    /// How slow the switch makes the links that carry pages.
    #[serde(deserialize_with = "stored::since_5")]
    pub fabric: Fabric,
}

/// A row's new value, or `None` once it has gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant names a field of View")]
pub enum Change {
    Active(Active),
    Part(PartId, Option<PartRow>),
    Task(TaskId, Option<TaskRow>),
    Region(RegionId, Option<RegionRow>),
    Mapping(MapId, Option<MappingRow>),
    Group(GroupId, Option<GroupRow>),
    Service(ServiceId, Option<ServiceRow>),
    Link(Link, Option<String>),
    /// The flag says whether the step is now pending.
    Pending(Pending, bool),
    Fabric(Fabric),
}

/// The changes of one committed command, which take effect together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// The view's version afterwards.
    pub version: Version,
    /// The view's last id afterwards.
    pub last_id: u64,
    /// In order. A row may change more than once.
    pub changes: Vec<Change>,
}

impl View {
    /// Applies one change.
    pub fn change(&mut self, change: &Change) {
        fn put<K: Ord + Copy, V: Clone>(table: &mut BTreeMap<K, V>, key: &K, row: &Option<V>) {
            match row {
                Some(row) => table.insert(*key, row.clone()),
                None => table.remove(key),
            };
        }
        match change {
            Change::Active(active) => self.active = Some(*active),
            Change::Part(id, row) => put(&mut self.parts, id, row),
            Change::Task(id, row) => put(&mut self.tasks, id, row),
            Change::Region(id, row) => put(&mut self.regions, id, row),
            Change::Mapping(id, row) => put(&mut self.mappings, id, row),
            Change::Group(id, row) => put(&mut self.groups, id, row),
            Change::Service(id, row) => put(&mut self.services, id, row),
            Change::Link(link, row) => put(&mut self.links, link, row),
            Change::Pending(step, true) => _ = self.pending.insert(*step),
            Change::Pending(step, false) => _ = self.pending.remove(step),
            Change::Fabric(fabric) => self.fabric = fabric.clone(),
        }
    }

    /// Applies one update.
    pub fn apply(&mut self, update: &Update) {
        update.changes.iter().for_each(|change| self.change(change));
        (self.version, self.last_id) = (update.version, update.last_id);
    }

    /// The update that turns this view into `newer`.
    pub fn diff(&self, newer: &Self) -> Update {
        fn rows<'a, K: Ord + Copy, V: Clone + Eq>(
            old: &'a BTreeMap<K, V>,
            new: &'a BTreeMap<K, V>,
            change: fn(K, Option<V>) -> Change,
        ) -> impl Iterator<Item = Change> {
            let gone = old.keys().filter(|key| !new.contains_key(key)).map(move |key| change(*key, None));
            let changed = new.iter().filter(|(key, row)| old.get(key) != Some(row));
            gone.chain(changed.map(move |(key, row)| change(*key, Some(row.clone()))))
        }
        let steps = self.pending.symmetric_difference(&newer.pending);
        let changes = (newer.active.filter(|active| self.active != Some(*active)).map(Change::Active).into_iter())
            .chain(rows(&self.parts, &newer.parts, Change::Part))
            .chain(rows(&self.tasks, &newer.tasks, Change::Task))
            .chain(rows(&self.regions, &newer.regions, Change::Region))
            .chain(rows(&self.mappings, &newer.mappings, Change::Mapping))
            .chain(rows(&self.groups, &newer.groups, Change::Group))
            .chain(rows(&self.services, &newer.services, Change::Service))
            .chain(rows(&self.links, &newer.links, Change::Link))
            .chain((self.fabric != newer.fabric).then(|| Change::Fabric(newer.fabric.clone())))
            .chain(steps.map(|step| Change::Pending(*step, newer.pending.contains(step))));
        Update { version: newer.version, last_id: newer.last_id, changes: changes.collect() }
    }

    /// The part's row, if that incarnation of it has not been declared dead.
    pub fn alive(&self, incarnation: Incarnation) -> Option<&PartRow> {
        self.parts.get(&incarnation.part).filter(|row| row.epoch == incarnation.epoch && row.state != PartState::Dead)
    }

    /// The part's present incarnation, unless it is dead.
    pub fn incarnation(&self, part: PartId) -> Option<Incarnation> {
        let row = self.parts.get(&part).filter(|row| row.state != PartState::Dead)?;
        Some(Incarnation { part, epoch: row.epoch })
    }

    /// The active switch and its row, unless it is dead.
    pub fn active_switch(&self) -> Option<(Active, &PartRow)> {
        let active = self.active?;
        Some((active, self.alive(active.switch)?))
    }

    /// Looks a part up by name.
    pub fn part_named(&self, name: &str) -> Option<(PartId, &PartRow)> {
        self.parts.iter().find(|(_, row)| row.name == name).map(|(id, row)| (*id, row))
    }
}

impl PartRow {
    /// Where to dial one of its lanes.
    pub fn endpoint(&self, lane: Lane) -> Endpoint {
        Endpoint { name: self.name.clone(), address: self.address, lane }
    }
}
