//! The types that `fatewire status` and the web page show. Their JSON form is a documented interface.

mod condition;
mod flaws;
mod outages;

pub use condition::{Condition, Severity};
pub use flaws::FlawStatus;

use fatewire_wire::command::TaskKind;
use fatewire_wire::switch::Health;
use fatewire_wire::usage::LocalMemory;
use fatewire_wire::view::PartKind;
use fatewire_wire::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

const UNANSWERING: &str = "it does not answer the controller; whether it or the network is at fault is not known";

/// The status of one rack, or of several after [`Status::append`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Whether the figures of some rack were not confirmed by a majority of the controller replicas.
    pub stale: bool,
    /// The racks that this status covers.
    pub racks: Vec<RackStatus>,
    /// Every part.
    pub parts: Vec<PartStatus>,
    /// The running tasks, followed by those that ended recently, newest first.
    pub tasks: Vec<TaskStatus>,
    /// Named regions.
    pub regions: Vec<RegionStatus>,
    /// Volumes.
    pub volumes: Vec<RegionStatus>,
}

/// The status of a rack as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RackStatus {
    /// The rack's number.
    pub rack: RackId,
    /// The version of the rows that the answering replica had applied.
    pub version: Version,
    /// Why the figures may be out of date.
    pub stale: Option<String>,
    /// The active switch's description of what is wrong, and of where the fault lies.
    pub trouble: Option<String>,
    /// Why the rack takes no new work after a cold start, with the command that goes on.
    pub held: Option<String>,
    /// Whether that is because its log has gone back.
    pub sealed: bool,
    /// Whether the active switch holds a lease.
    pub serving: bool,
    /// The number of mirror groups that lack a copy, or whose copies share a host.
    pub degraded_groups: u64,
    /// The number of degraded groups that have all their copies, but on fewer hosts than they could.
    pub colocated_groups: u64,
    /// The number of mirror groups for which a copy is being built.
    pub rebuilding_groups: u64,
    /// The number of mirror groups that are keeping requests waiting.
    pub stalled_groups: u64,
    /// The number of memory blades whose hosts are short of memory.
    pub short_blades: u64,
    /// The disk-memory blades whose disk is nearly full.
    pub short_disks: u64,
    /// The number of memory blades that are much slower than their peers.
    pub slow_blades: u64,
    /// Whether the memory blades are so unequal that the largest one's copies would not all fit on the others.
    pub lacks_room_to_rebuild: bool,
    /// The bytes that the active switch has copied for rebuilds and repairs.
    pub copied_bytes: u64,
    /// The bytes that it has read to check copies.
    pub checked_bytes: u64,
    /// The pages that copies have failed to read, also after a repair.
    pub flaws: Vec<FlawStatus>,
    /// Parts that the operator has removed.
    pub removed: Vec<String>,
    /// The detached tasks that should be running but are not. A tenant sees only its own.
    pub services_down: Vec<ServiceDown>,
    /// The services that run, and fail their checks of readiness. A tenant sees only its own.
    pub services_unready: Vec<ServiceDown>,
    /// The latency and bandwidth that the rack emulates.
    pub fabric: fabric::Fabric,
}

/// A detached task or a mount that should serve, and does not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceDown {
    /// The name of the detached task or mount.
    pub name: String,
    /// The tenant that owns it.
    pub tenant: String,
    /// What it is waiting for, or that the rack has stopped restarting it.
    pub cause: String,
}

/// The health of a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PartHealth {
    /// The part is serving.
    Live,
    /// The part does not answer, or is about to be declared dead.
    Suspect,
    /// The part has been declared dead.
    Dead,
    /// The part is waiting to be granted an epoch.
    Joining,
}

/// The role of a switch or a controller replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// The switch that serves.
    Active,
    /// The other switch.
    Standby,
    /// The replica that leads this rack's Raft group.
    Leader,
    /// Any other replica.
    Follower,
}

/// The status of one part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartStatus {
    /// The part's name, which is unique across all racks.
    pub name: String,
    /// The kind of part.
    pub kind: PartKind,
    /// The rack that the part belongs to.
    pub rack: RackId,
    /// The part's health.
    pub state: PartHealth,
    /// The number of the part's present or last incarnation.
    pub epoch: Epoch,
    /// The host that the part runs on.
    pub host: String,
    /// The part's process id, or zero if it is dead or has never joined. JSON shows zero as null, so that a script
    /// cannot pass it to `kill` by mistake.
    #[serde(with = "zero_as_null")]
    pub pid: u32,
    /// The folder in which the part stores its data.
    pub data_dir: String,
    /// The role of a switch or a controller replica that is not dead.
    pub role: Option<Role>,
    /// The part's id within its rack.
    pub id: PartId,
    /// The address at which the part listens.
    pub address: SocketAddr,
    /// Whether the part is being drained, and so gets nothing new.
    pub drained: bool,
    /// The bytes that a blade can hold. For a processor blade, this is its local memory.
    pub capacity_bytes: u64,
    /// The bytes that are placed on a blade, whether written or not. For a processor blade, this is the sum of its
    /// tasks' caps.
    pub placed_bytes: u64,
    /// The number of mirror groups with a copy on the blade. A dead blade's copy counts until it has been replaced.
    pub groups: u64,
    /// The number of tasks on the blade.
    pub tasks: u64,
    /// The number of page operations that the active switch has sent to the blade.
    pub operations: u64,
    /// The mirror groups of which a storage blade has a copy, and that the controller has forgotten.
    pub forgotten_extents: Vec<GroupId>,
    /// If the part is unhealthy, who cannot reach it and what that says about where the fault lies.
    pub cause: Option<String>,
}

/// The state of a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TaskHealth {
    /// The task has been admitted, and has not been declared dead.
    Running,
    /// The task ended without failing. If it was killed during a stop, [`TaskStatus::cause`] says so.
    Exited,
    /// The task has been declared dead.
    Failed,
}

/// The status of one task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskStatus {
    /// The task's name, which is unique among its tenant's running tasks in the rack.
    pub name: String,
    /// The processor blade that runs the task.
    pub processor: String,
    /// Whether the task is running.
    pub state: TaskHealth,
    /// The task's first process. Only the processor blade knows it, so it is `None` if that was not asked or did not
    /// answer.
    pub pid: Option<u32>,
    /// The process of Fatewire's own that keeps the task: its pager, its export or its mount.
    pub keeper_pid: Option<u32>,
    /// Whether its processor blade says that it has started and is not stopping, and that it passes any check of readiness.
    pub is_ready: bool,
    /// The blades with complete copies of what the task maps, starting with those of its private region.
    pub blades: Vec<String>,
    /// The tenant that owns the task.
    pub tenant: String,
    /// The task's fate class.
    pub class: String,
    /// Why the task failed, or was killed during a stop.
    pub cause: Option<String>,
    /// The memory that the task uses on its processor blade.
    pub local_bytes: u64,
    /// `local_bytes`, broken down by the reason why the memory is local.
    pub local: LocalMemory,
    /// The task's present cap. It is zero for a task that has no pager.
    pub local_limit_bytes: u64,
    /// The local memory that the task is guaranteed: its fixed cap, or its floor.
    pub local_floor_bytes: u64,
    /// The most that its user allows it, if that is limited.
    pub local_max_bytes: Option<u64>,
    /// What its host's pool has lent it above its floor.
    pub loan_bytes: u64,
    /// What it has yet to give back to the pool.
    pub owed_bytes: u64,
    /// The seconds of stall each second that one more MiB would save it.
    pub gain_per_mib: f64,
    /// What keeps a task that may borrow from having more. It is `None` for any other.
    pub limited_by: Option<fatewire_wire::pool::Bound>,
    /// The memory that the task has on memory blades.
    pub remote_bytes: u64,
    /// The part of that whose pages are local too, as of a few seconds ago.
    pub copied_bytes: u64,
    /// Local memory that cannot be evicted.
    pub pinned_bytes: u64,
    /// The number of page faults that the task's pager has handled.
    pub faults: u64,
    /// The number of those faults that were on evicted pages.
    pub remote_faults: u64,
    /// The time that the task's threads have waited for faults, summed over the threads.
    pub stall_seconds: f64,
    /// The fraction of the last five seconds in which at least one of the task's threads waited for a fault.
    pub stall_share: f64,
    /// If the cap is automatic, the `stall_share` that it aims to stay below.
    pub stall_budget: Option<f64>,
    /// How its pager follows its program, and why, if it has a pager.
    pub followed_by: Option<String>,
    /// The rack that the task runs in.
    pub rack: RackId,
    /// The task's id within its rack.
    pub id: TaskId,
    /// How the task reaches its memory.
    pub kind: TaskKind,
    /// The task group that it belongs to, if any.
    pub group: Option<String>,
    /// The status of a task that exited.
    pub exit_status: Option<i32>,
    /// Whether the switch is holding the task's requests until the controller has decided on a death in its domain.
    pub held: bool,
    /// Why the task is waiting, if it is.
    pub waiting: Option<String>,
    /// The regions and volumes that the task maps.
    pub maps: Vec<(MapId, String)>,
    /// The ids of the mounts that the task has declared, or on which it has opened a file.
    pub mounts: Vec<TaskId>,
    /// Whether the task has a volume mounted for its whole host.
    pub mounted: bool,
    /// Whether the task is running, and would start again after a failure.
    pub restarts: bool,
    /// Where it listens, if it is a running service whose file gives a port.
    pub address: Option<SocketAddr>,
    /// The task's private region.
    pub private: Option<RegionStatus>,
}

impl TaskStatus {
    /// Whether the task fails with the task `mount`, because it uses that one's file system.
    pub fn depends_on(&self, mount: &Self) -> bool {
        self.rack == mount.rack && self.mounts.contains(&mount.id)
    }
}

/// The health of a region or a volume. Later variants are worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RegionHealth {
    /// Every page has all its copies, on as many hosts as possible.
    Healthy,
    /// A copy is missing, suspect, slow or still being built, or copies share a host.
    Degraded,
    /// No copy of some page can be reached now.
    Unavailable,
    /// A task that wrote the region has failed, or its copies may be stale after a recovery of the controller.
    Tainted,
    /// A page has no copy left.
    Lost,
}

/// The status of one region or volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionStatus {
    /// The region's name. A private region has the name of its task.
    pub name: String,
    /// The region's health.
    pub state: RegionHealth,
    /// The blades with a complete copy of some extent.
    pub blades: Vec<String>,
    /// The tenant that owns the region.
    pub tenant: String,
    /// The region's fate class.
    pub class: String,
    /// The rack that holds the region.
    pub rack: RackId,
    /// The region's size.
    pub bytes: u64,
    /// Why the region is not healthy.
    pub cause: Option<String>,
    /// The number of tasks that map the region.
    pub tasks: u64,
    /// The region's extents, in page order.
    pub extents: Vec<ExtentStatus>,
    /// The blades with a copy that lost in a choice, and is kept until it is deleted.
    pub set_aside: Vec<String>,
    /// Whether it is a snapshot, which cannot be written.
    pub read_only: bool,
    /// For a snapshot or a clone, the name of what it was made from.
    pub origin: Option<String>,
    /// The regions that this one is derived from and that can still be tainted. This region is tainted if one of them
    /// is.
    pub derived_from: Vec<String>,
}

/// The status of one extent and its mirror group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtentStatus {
    /// The mirror group's id within its rack.
    pub group: GroupId,
    /// The pipeline that serves the group.
    pub pipeline: PipelineId,
    /// The number of pages in the extent.
    pub pages: u32,
    /// The blades with a complete copy.
    pub blades: Vec<String>,
    /// The blade on which a copy is being built.
    pub rebuilding_on: Option<String>,
    /// The number of pages that the rebuild has covered so far.
    pub rebuilt_pages: u32,
    /// Whether the extent has no fork, and a live blade is known to have its current copy.
    pub is_settled: bool,
    /// The blade whose copy the operator has chosen, until the switch has acted on that.
    pub chosen: Option<String>,
}

impl PartStatus {
    /// The part's `cause`, prefixed with its name and host so that it can be printed alone.
    pub fn complaint(&self) -> Option<String> {
        self.cause.as_ref().map(|cause| format!("{} on host {}: {cause}", self.name, self.host))
    }
}

impl RegionStatus {
    /// Sets the region's state and cause, if `state` is worse than the present one.
    pub(crate) fn degrade_to(&mut self, state: RegionHealth, cause: impl FnOnce() -> String) {
        if state > self.state {
            self.state = state;
            self.cause = Some(cause());
        }
    }
}

impl Status {
    /// Adds the status of other racks. Every rack lists the controller replicas, so only the first rack's entries for
    /// them are kept. A replica is live only if it is so in every rack.
    pub fn append(&mut self, mut other: Self) {
        for replica in self.parts.iter_mut().filter(|part| part.kind == PartKind::Controller) {
            let theirs = other.parts.extract_if(.., |part| part.name == replica.name).next();
            if let Some(theirs) = theirs.filter(|it| it.state != PartHealth::Live && replica.state == PartHealth::Live)
            {
                let cause = theirs.cause.as_deref().unwrap_or("it has not caught up");
                (replica.state, replica.role) = (theirs.state, None);
                replica.cause = Some(format!("in rack {}, {cause}", theirs.rack));
            }
        }
        self.stale |= other.stale;
        self.racks.append(&mut other.racks);
        self.parts.append(&mut other.parts);
        self.tasks.append(&mut other.tasks);
        self.regions.append(&mut other.regions);
        self.volumes.append(&mut other.volumes);
    }

    /// Notes that no controller majority confirmed these figures.
    pub fn mark_stale(&mut self, why: &str) {
        self.stale = true;
        for rack in &mut self.racks {
            rack.stale = Some(why.to_owned());
        }
    }

    /// Records that neither switch answers, so that nothing vouches for the standby.
    pub fn suspect_standby(&mut self) {
        for part in self.parts.iter_mut().filter(|it| it.role == Some(Role::Standby) && it.state == PartHealth::Live) {
            (part.state, part.cause) = (PartHealth::Suspect, Some(UNANSWERING.to_owned()));
        }
    }

    /// Adds the active switch's `health` report to the status of a single rack. `None` means that the switch did not
    /// answer.
    pub fn merge_health(&mut self, health: Option<&Health>) {
        let silent = Health::default();
        let answers = health.is_some();
        let health = health.unwrap_or(&silent);
        let copied = crate::state::bytes(health.pipelines.iter().map(|counters| counters.copied).sum());
        for rack in &mut self.racks {
            rack.serving = health.serving;
            rack.copied_bytes = copied;
            rack.checked_bytes = crate::state::bytes(health.pipelines.iter().map(|counters| counters.checked).sum());
            rack.trouble = health.trouble.clone();
            rack.stalled_groups = health.stalled.len() as u64;
        }

        let operations: BTreeMap<_, _> = health.blade_operations.iter().copied().collect();
        for part in &mut self.parts {
            part.operations = operations.get(&part.id).copied().unwrap_or(0);
            let forgotten = health.forgotten.iter().find(|(blade, _)| *blade == part.id);
            part.forgotten_extents = forgotten.map(|(_, groups)| groups.clone()).unwrap_or_default();
            let cause = if health.unlinked.contains(&part.id) {
                "the active switch cannot make a new link to it"
            } else if health.suspects.contains(&part.id) {
                "the active switch does not hear it"
            } else if !answers && part.role == Some(Role::Active) {
                UNANSWERING
            } else {
                continue;
            };
            if part.state == PartHealth::Live {
                part.state = PartHealth::Suspect;
                part.cause = Some(cause.to_owned());
            }
        }

        let dying = self.parts.iter().filter(|part| health.suspects.contains(&part.id)).map(|part| &*part.name);
        let why_held = match &*dying.collect::<Vec<_>>().join(" or ") {
            "" => "held until the controller rules on a failed task in its domain; no part is suspected".to_owned(),
            parts => format!("held until the controller rules on the death of {parts}"),
        };
        let held: BTreeSet<_> = health.held.iter().collect();
        for task in self.tasks.iter_mut().filter(|task| task.state == TaskHealth::Running && held.contains(&task.id)) {
            task.held = true;
            task.waiting.get_or_insert_with(|| why_held.clone());
        }

        let suspects = self.parts.iter().filter(|part| part.state == PartHealth::Suspect);
        let (unlinked, suspects): (Vec<_>, Vec<_>) = suspects.partition(|part| health.unlinked.contains(&part.id));
        let [unlinked, suspects] = [unlinked, suspects].map(|it| BTreeSet::from_iter(it.iter().map(|part| &part.name)));
        let not_serving = match self.parts.iter().find(|part| part.role == Some(Role::Active)) {
            Some(switch) if !answers => {
                format!("{} does not answer, so whether it serves is not known", switch.name)
            }
            _ => "no switch is serving".to_owned(),
        };
        let stalled: BTreeMap<_, _> = health.stalled.iter().map(|stall| (stall.group, stall)).collect();
        let rebuilt: BTreeMap<_, _> = health.rebuilding.iter().copied().collect();
        let held: Vec<_> = self.racks.iter().filter_map(|rack| rack.held.clone()).collect();
        let private = self.tasks.iter_mut().filter_map(|task| task.private.as_mut());
        for region in self.regions.iter_mut().chain(&mut self.volumes).chain(private) {
            if !health.serving {
                region.degrade_to(RegionHealth::Unavailable, || not_serving.clone());
            }
            let is_explained =
                region.cause.as_ref().is_some_and(|cause| cause.starts_with(copies::FORKED) || held.contains(cause));
            let mut extents = std::mem::take(&mut region.extents);
            for extent in &mut extents {
                extent.rebuilt_pages = rebuilt.get(&extent.group).copied().unwrap_or(0);
                let quiet: Vec<_> = extent.blades.iter().filter(|blade| suspects.contains(blade)).collect();
                if let Some(blade) = quiet.first() {
                    let all = quiet.len() == extent.blades.len();
                    let state = if all { RegionHealth::Unavailable } else { RegionHealth::Degraded };
                    region.degrade_to(state, || format!("{blade} is not answering"));
                } else if let Some(stall) = stalled.get(&extent.group) {
                    let state = if stall.is_brief { RegionHealth::Degraded } else { RegionHealth::Unavailable };
                    region.degrade_to(state, || stall.reason.clone());
                    if stall.is_explained && region.state == state && !is_explained {
                        region.cause = Some(stall.reason.replace("choose NAME", &format!("choose {}", region.name)));
                    }
                }
                if let Some(blade) = extent.blades.iter().find(|blade| unlinked.contains(blade)) {
                    region.degrade_to(RegionHealth::Degraded, || format!("{blade} accepts no new link"));
                }
            }
            region.extents = extents;
        }
        self.merge_flaws(&health.flaws);
    }
}

mod zero_as_null {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(number: &u32, to: S) -> Result<S::Ok, S::Error> {
        if *number == 0 && to.is_human_readable() { to.serialize_none() } else { number.serialize(to) }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<u32, D::Error> {
        if from.is_human_readable() {
            Option::deserialize(from).map(Option::unwrap_or_default)
        } else {
            u32::deserialize(from)
        }
    }
}
