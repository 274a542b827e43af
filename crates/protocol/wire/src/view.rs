//! The rows that a rack's controller compiles and streams to the rack's parts.
//!
//! A [`View`] changes only by applying [`Change`]s, so the controller and every subscriber have the same rows at the
//! same [`Version`]. Ids are never reused: if an id is at most [`View::last_id`] and has no row, that row will never
//! return.

use crate::copies::{Aside, Side};
use crate::cut::CutRow;
use crate::derived::{Link, PastSource, Pending};
use crate::domain::{Cause, Edge, Verdict};
use crate::era::Era;
use crate::fabric::Fabric;
use crate::service::ServiceRow;
use crate::*;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

/// The kinds of part in a rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "lowercase")]
#[cbor(map)]
pub enum PartKind {
    /// A blade that runs tasks.
    #[n(0)]
    Processor,
    /// A blade that holds copies of regions.
    #[n(1)]
    Memory,
    /// A blade that holds copies of volumes.
    #[n(2)]
    Storage,
    /// The active switch or the standby. A rack has at most two switches.
    #[n(3)]
    Switch,
    /// A replica of the controller.
    #[n(4)]
    Controller,
}

/// The timeouts with which the switch detects a part's death.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Detect {
    /// The time between heartbeats.
    #[n(0)]
    pub heartbeat: Duration,
    /// How long a part must be silent to count as dead.
    #[n(1)]
    pub silence: Duration,
    /// The longer silence that applies if the part's death would destroy the last copy of some mirrored memory.
    #[n(2)]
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

/// The state of a part's incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum PartState {
    /// The part is serving.
    #[n(0)]
    Live,
    /// The controller wants the switch to hold the part's failure domain and propose its death.
    #[n(1)]
    Condemned(#[n(0)] Verdict),
    /// The incarnation has been declared dead.
    #[n(2)]
    Dead,
}

/// A part's present incarnation, or its last one if it is dead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct PartRow {
    /// The part's name, which is unique across all racks.
    #[n(0)]
    pub name: String,
    /// The kind of part.
    #[n(1)]
    pub kind: PartKind,
    /// The number of the incarnation, which rises each time the part joins.
    #[n(2)]
    pub epoch: Epoch,
    /// The random id of the process that joined.
    #[n(3)]
    pub boot: Boot,
    /// The address at which the part listens.
    #[n(4)]
    pub address: SocketAddr,
    /// Whether the incarnation is alive.
    #[n(5)]
    pub state: PartState,
    /// Whether the part is being drained, and so gets no new tasks, copies or role.
    #[n(6)]
    pub drained: bool,
    /// The timeouts with which the switch detects the part's death.
    #[n(7)]
    pub detect: Detect,
    /// Whether a memory blade keeps its pages on a disk.
    #[cbor(n(230), default)]
    pub is_on_disk: bool,
    /// Set while a memory blade answers this much later than its peers. Its copies then move away.
    #[n(440)]
    pub slow_by: Option<Duration>,
}

/// The switch that was promoted last. It may serve until that incarnation is declared dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Active {
    /// The promoted incarnation.
    #[n(0)]
    pub switch: Incarnation,
    /// The switch epoch that the promotion began.
    #[n(1)]
    pub epoch: SwitchEpoch,
    /// How many times the switches' leases have been toggled between short and long. A promotion keeps this count.
    #[n(2)]
    pub lease_changes: u32,
    /// The longest timeouts under which this switch or an earlier one may hold or have granted a lease that has not
    /// expired. A promotion keeps them.
    #[n(3)]
    pub timing: crate::Timing,
}

impl Active {
    /// Whether this switch or an earlier one may hold a [long lease](crate::Timing::long_switch_lease).
    pub fn has_long_leases(self) -> bool {
        self.lease_changes % 2 == 1
    }
}

/// The state of a task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum TaskState {
    /// The task has been admitted and has not failed.
    #[n(0)]
    Running,
    /// The controller wants the switch to hold the task and propose its death. The task keeps its mappings until then.
    #[n(1)]
    Condemned(#[n(0)] Cause),
    /// The task has been declared dead, for this reason. The row stays until the task's processor blade confirms the
    /// notice or dies.
    #[n(2)]
    Failed(#[n(0)] String),
}

/// A task's row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct TaskRow {
    /// The processor blade that runs the task. The row is removed when that blade is declared dead.
    #[n(0)]
    pub processor: PartId,
    /// The task group that it belongs to, if any.
    #[n(1)]
    pub task_group: Option<TaskGroupId>,
    /// Whether the task is running.
    #[n(2)]
    pub state: TaskState,
    /// The mount tasks on whose file systems this task's program has opened a file. Some of them may have ended since.
    #[n(3)]
    pub mounts: Vec<TaskId>,
}

/// Whether a region can be used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum RegionState {
    /// The region serves requests.
    #[n(0)]
    Sound,
    /// A task that wrote the region has failed, or its copies may be stale. Every request gets this text as its error.
    #[n(1)]
    Tainted(#[n(0)] String),
    /// Some page has no copy left. Every request gets this text as its error.
    #[n(2)]
    Lost(#[n(0)] String),
}

/// A contiguous range of a region's pages, which one mirror group stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Extent {
    /// The extent's first page, counted from the start of the region.
    #[n(0)]
    pub first: u64,
    /// The number of pages, which is at most [`EXTENT_PAGES_MAX`].
    #[n(1)]
    pub pages: u32,
    /// The mirror group that stores the pages.
    #[n(2)]
    pub group: GroupId,
    /// The pipeline that owns the group.
    #[n(3)]
    pub pipeline: PipelineId,
}

impl Extent {
    /// Finds the extent that contains `page`. `extents` must be in page order.
    pub fn find(extents: &[Self], page: u64) -> Option<&Self> {
        let extent = extents[..extents.partition_point(|extent| extent.first <= page)].last()?;
        (page < extent.end()).then_some(extent)
    }

    /// The number of the first page after the extent.
    pub fn end(&self) -> u64 {
        self.first + u64::from(self.pages)
    }
}

/// The row of a region or a volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct RegionRow {
    /// Whether the region can be used.
    #[n(0)]
    pub state: RegionState,
    /// Rises at each `untaint` and `reset`, which invalidates the edges that were recorded before.
    #[n(1)]
    pub generation: Generation,
    /// The extents in page order. There are gaps only where a private region has shrunk. A lost region has no extents,
    /// unless one is [missing](GroupRow::is_missing).
    #[n(2)]
    pub extents: Vec<Extent>,
    /// Whether it is a snapshot, which cannot be written.
    #[cbor(n(240), default)]
    pub is_read_only: bool,
}

/// How the fate specification ties a task to a region that it maps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Rule {
    /// The task depends on the region if the mapping's edge has any of these bits.
    #[n(0)]
    pub depends: Edge,
    /// Whether a dependent task fails as soon as any copy of the region dies, instead of only when the region breaks.
    #[n(1)]
    pub dies_when_hurt: bool,
    /// Whether the region is tainted if the task fails after writing it.
    #[n(2)]
    pub taints: bool,
}

/// The row that records that a task maps a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct MappingRow {
    /// The task that has the mapping.
    #[n(0)]
    pub task: TaskId,
    /// The region that it maps.
    #[n(1)]
    pub region: RegionId,
    /// How a failure of either one spreads to the other.
    #[n(2)]
    pub rule: Rule,
}

/// The row of a mirror group, which is the set of copies of one extent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct GroupRow {
    /// The region that the extent belongs to.
    #[n(0)]
    pub region: RegionId,
    /// That region's tenant.
    #[n(1)]
    pub tenant: TenantId,
    /// The number of pages in the extent.
    #[n(2)]
    pub pages: u32,
    /// The pipeline that serves the group.
    #[n(3)]
    pub pipeline: PipelineId,
    /// Rises each time this row changes.
    #[n(4)]
    pub epoch: Epoch,
    /// The number of copies that the region's class asks for.
    #[n(5)]
    pub replicas: u8,
    /// The blades with a complete copy, each with the incarnation in which its copy was last known to be current.
    ///
    /// A memory blade is removed when it is declared dead. A dead storage blade stays, because its disk still holds
    /// every acknowledged flush, until a new [term](crate::copies::NewTerm) or the end of a rebuild removes it.
    #[n(6)]
    pub members: Vec<Incarnation>,
    /// The blade on which a new copy is being built. It is cleared if that blade dies.
    #[n(7)]
    pub rebuild_target: Option<Incarnation>,
    /// Storage blades that were removed from `members`. They keep their data until the group has all its copies again,
    /// and those have no corrupt page that a former member might still supply.
    #[n(8)]
    pub former: Vec<PartId>,
    /// For a volume, its last committed term and a sequence number that is durable in it. No copy that lacks those serves
    /// unless the operator chooses it. It starts at zero, and is `None` for a region.
    #[n(9)]
    pub floor: Option<Position>,
    /// The rate at which a rebuild copies, in bytes per second.
    #[n(10)]
    pub rebuild_rate: u64,
    /// Whether the region is taintable, so that the copies keep [`marks`].
    #[cbor(n(200), default)]
    pub keeps_marks: bool,
    /// Whether the log may have lost changes to this row. Until a new term is committed, even a member that has kept
    /// running may be one that the group has left behind.
    #[cbor(n(100), default)]
    pub inherited: bool,
    /// Set if a volume's copies have gone different ways, and says what each side has. The group does not serve meanwhile.
    #[n(101)]
    pub fork: Option<String>,
    /// What each blade has of this extent, once the switch has looked during a fork.
    #[n(240)]
    pub sides: Option<Vec<Side>>,
    /// The blade whose copy the operator has chosen, until the switch has acted on that.
    #[n(102)]
    pub chosen: Option<PartId>,
    /// How far that choice has come. It means nothing without one.
    #[n(4100)]
    pub choice_step: Option<crate::copies::ChoiceStep>,
    /// The copies that have lost in a choice.
    #[cbor(n(103), default)]
    pub aside: Vec<Aside>,
    /// The blade whose stale copy the operator has given up, so that it can catch up on a full disk.
    #[n(1100)]
    pub expendable: Option<Incarnation>,
}

impl GroupRow {
    /// Whether the group is in memory and under 64 MiB, so that a rebuild is mostly round trips and commits.
    pub fn is_small(&self) -> bool {
        self.floor.is_none() && self.pages < 1 << 14
    }

    /// The members, followed by the rebuild target if there is one.
    pub fn copies(&self) -> impl Iterator<Item = Incarnation> {
        self.members.iter().copied().chain(self.rebuild_target)
    }

    /// Whether it is a volume's, and has had no term.
    pub fn is_new(&self) -> bool {
        self.floor == Some(Position::default())
    }

    /// Whether it is a region's, and no copy has been found since a cold start. The row stays until the region is reset or
    /// deleted, because the log may have forgotten a blade that has one.
    pub fn is_missing(&self) -> bool {
        self.floor.is_none() && self.members.is_empty() && !self.inherited
    }

    /// Whether `blade` has a copy that is set aside.
    pub fn is_aside(&self, blade: PartId) -> bool {
        self.aside.iter().any(|it| it.blade == blade)
    }

    /// The copies that are set aside, and have not been deleted.
    pub fn kept(&self) -> impl Iterator<Item = &Aside> {
        self.aside.iter().filter(|it| !it.is_deleted)
    }

    /// The one of those that is on `blade`.
    pub fn kept_on(&self, blade: PartId) -> Option<&Aside> {
        self.kept().find(|it| it.blade == blade)
    }

    /// Whether some incarnation of `blade` is a member.
    pub fn has_member(&self, blade: PartId) -> bool {
        self.members.iter().any(|member| member.part == blade)
    }

    /// The record of the copy at `position` on `blade`, if that very copy is set aside.
    pub fn aside_at(&self, blade: PartId, position: Position) -> Option<&Aside> {
        self.aside.iter().find(|it| it.blade == blade && it.position == position)
    }

    /// Whether a copy on `blade` is not in use.
    pub fn is_stray(&self, blade: PartId) -> bool {
        self.copies().all(|copy| copy.part != blade)
    }
}

/// The fixed sizes of a switch's tables. The controller refuses any command whose rows would not fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
#[serde(deny_unknown_fields)]
pub struct TableSizes {
    /// Rows of the admission table.
    #[n(0)]
    pub tasks: u32,
    /// Rows of the protection table.
    #[n(1)]
    pub regions: u32,
    /// Rows of the touch table, and of the derivation table.
    #[n(2)]
    pub mappings: u32,
    /// Rows of the translation table.
    #[n(3)]
    pub groups: u32,
    /// The number of table entries that the switch can change per second.
    #[n(4)]
    pub updates_per_second: u32,
}

impl Default for TableSizes {
    fn default() -> Self {
        Self { tasks: 16_384, regions: 32_768, mappings: 131_072, groups: 65_536, updates_per_second: 20_000 }
    }
}

/// Each controller log counts its ids from a random origin. Origins are multiples of this.
pub const ORIGIN_STEP: u64 = 1 << 32;

/// The mirror groups of a volume that has been deleted. A storage blade's copy is erased only on such a record, since a
/// group that the controller does not know may be one that it has forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Tombstone {
    /// The last of a run of consecutive ids.
    #[n(0)]
    pub last: GroupId,
    /// The version of the rows before the deletion.
    #[n(1)]
    pub version: Version,
}

/// A rack's rows at one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct View {
    /// The version of the last update that was applied.
    #[n(0)]
    pub version: Version,
    /// The greatest id that has been handed out. Tasks, services, regions, mappings and groups share one counter.
    #[n(1)]
    pub last_id: u64,
    /// The switch that was promoted last.
    #[n(2)]
    pub active: Option<Active>,
    /// Parts that have joined.
    #[n(3)]
    pub parts: BTreeMap<PartId, PartRow>,
    /// Tasks that are running, and failed tasks whose notices have not been confirmed.
    #[n(4)]
    pub tasks: BTreeMap<TaskId, TaskRow>,
    /// Regions and volumes.
    #[n(5)]
    pub regions: BTreeMap<RegionId, RegionRow>,
    /// Mappings of tasks that have not failed.
    #[n(6)]
    pub mappings: BTreeMap<MapId, MappingRow>,
    /// Mirror groups.
    #[n(7)]
    pub groups: BTreeMap<GroupId, GroupRow>,
    /// Detached tasks that have been placed on a processor blade.
    #[n(8)]
    pub services: BTreeMap<ServiceId, ServiceRow>,
    /// The links between regions and the regions derived from them, each with the name of the task whose end created
    /// it.
    #[n(9)]
    pub links: BTreeMap<Link, String>,
    /// Steps that wait for the switch's survey.
    #[n(10)]
    pub pending: BTreeSet<Pending>,
    /// The open regions that running tasks have depended on and then unmapped.
    #[cbor(n(200), default)]
    pub past_sources: BTreeSet<PastSource>,
    /// The emulated latency and bandwidth of the links that carry pages.
    #[n(11)]
    pub fabric: Fabric,
    /// The bytes a second to which some tenants are limited.
    #[cbor(n(300), default)]
    pub meters: BTreeMap<TenantId, u64>,
    /// The volumes that were deleted last, each under the id of its first group.
    #[n(12)]
    pub tombstones: BTreeMap<GroupId, Tombstone>,
    /// The era to which these rows belong.
    #[cbor(n(120), default)]
    pub era: Era,
    /// The snapshots and clones that are being made.
    #[cbor(n(240), default)]
    pub cuts: BTreeMap<RegionId, CutRow>,
    /// The tenants whose credentials have been revoked, each with the first generation that still counts.
    #[cbor(n(530), default)]
    pub generations: BTreeMap<String, crate::pass::Generation>,
    /// The tenants' quotas of local memory, within which each host's pool keeps its loans.
    #[cbor(n(210), default)]
    pub local_quotas: BTreeMap<TenantId, u64>,
}

/// Sets one row of a [`View`], or removes it if the value is `None`.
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
    /// Adds the step to [`View::pending`] if the flag is set, and otherwise removes it.
    Pending(Pending, bool),
    /// Adds the row to [`View::past_sources`] if the flag is set, and otherwise removes it.
    PastSource(PastSource, bool),
    Fabric(Fabric),
    Meter(TenantId, Option<u64>),
    Tombstone(GroupId, Option<Tombstone>),
    Era(Era),
    /// Something has changed that has no row, such as a lock or a quota. A version of its own shows whether a log has forgotten it.
    Unlisted,
    Cut(RegionId, Option<CutRow>),
    Generations(BTreeMap<String, crate::pass::Generation>),
    LocalQuota(TenantId, Option<u64>),
}

/// The changes of one committed command, which take effect together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// The view's version after the update.
    pub version: Version,
    /// The view's [`View::last_id`] after the update.
    pub last_id: u64,
    /// The changes, in the order in which to apply them. A row may change more than once.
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
            Change::PastSource(past, true) => _ = self.past_sources.insert(*past),
            Change::PastSource(past, false) => _ = self.past_sources.remove(past),
            Change::Fabric(fabric) => self.fabric = fabric.clone(),
            Change::Tombstone(first, row) => put(&mut self.tombstones, first, row),
            Change::Meter(tenant, rate) => put(&mut self.meters, tenant, rate),
            Change::Era(era) => self.era = era.clone(),
            Change::Generations(all) => self.generations.clone_from(all),
            Change::LocalQuota(tenant, bytes) => put(&mut self.local_quotas, tenant, bytes),
            Change::Unlisted => {}
            Change::Cut(id, row) => put(&mut self.cuts, id, row),
        }
    }

    /// Applies one update.
    pub fn apply(&mut self, update: &Update) {
        for change in &update.changes {
            self.change(change);
        }
        self.version = update.version;
        self.last_id = update.last_id;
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
        let pasts = self.past_sources.symmetric_difference(&newer.past_sources);
        let changes = (newer.active.filter(|active| self.active != Some(*active)).map(Change::Active).into_iter())
            .chain(rows(&self.parts, &newer.parts, Change::Part))
            .chain(rows(&self.tasks, &newer.tasks, Change::Task))
            .chain(rows(&self.regions, &newer.regions, Change::Region))
            .chain(rows(&self.mappings, &newer.mappings, Change::Mapping))
            .chain(rows(&self.groups, &newer.groups, Change::Group))
            .chain(rows(&self.services, &newer.services, Change::Service))
            .chain(rows(&self.links, &newer.links, Change::Link))
            .chain((self.fabric != newer.fabric).then(|| Change::Fabric(newer.fabric.clone())))
            .chain((self.generations != newer.generations).then(|| Change::Generations(newer.generations.clone())))
            .chain(rows(&self.local_quotas, &newer.local_quotas, Change::LocalQuota))
            .chain(rows(&self.meters, &newer.meters, Change::Meter))
            .chain(rows(&self.cuts, &newer.cuts, Change::Cut))
            .chain(rows(&self.tombstones, &newer.tombstones, Change::Tombstone))
            .chain((self.era != newer.era).then(|| Change::Era(newer.era.clone())))
            .chain(pasts.map(|past| Change::PastSource(*past, newer.past_sources.contains(past))))
            .chain(steps.map(|step| Change::Pending(*step, newer.pending.contains(step))));
        Update { version: newer.version, last_id: newer.last_id, changes: changes.collect() }
    }

    /// Whether the row shows that one of the group's members has every acknowledged write.
    pub fn has_witness(&self, row: &GroupRow) -> bool {
        !row.inherited && !row.is_new() && row.members.iter().any(|member| self.alive(*member).is_some())
    }

    /// Whether `group` has a row, or is about to get one from a cut.
    pub fn knows(&self, group: GroupId) -> bool {
        self.groups.contains_key(&group) || self.cuts.values().flat_map(CutRow::all_groups).any(|(_, new)| new == group)
    }

    /// Whether the copies of `group` on blades of this kind may be freed, because it is gone for good. The rows must be the
    /// active switch's, since only those are at least as new as every copy.
    pub fn has_deleted(&self, group: GroupId, kind: PartKind) -> bool {
        match kind {
            _ if self.groups.contains_key(&group) => false,
            PartKind::Storage => self.tombstones.range(..=group).next_back().is_some_and(|(_, it)| group <= it.last),
            _ => true,
        }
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
    /// The endpoint at which to dial one of the part's lanes.
    pub fn endpoint(&self, lane: Lane) -> Endpoint {
        Endpoint { name: self.name.clone(), address: self.address, lane }
    }
}
