//! What `status` and the web page show. Serialised as JSON, these types are the documented interface.

mod condition;

pub use condition::{Condition, Severity};

use fatewire_wire::command::TaskKind;
use fatewire_wire::switch::Health;
use fatewire_wire::usage::LocalMemory;
use fatewire_wire::view::PartKind;
use fatewire_wire::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// One rack, or several after [`Status::append`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Some rack's figures were not confirmed by a controller majority.
    pub stale: bool,
    /// The racks covered.
    pub racks: Vec<RackStatus>,
    /// Every part.
    pub parts: Vec<PartStatus>,
    /// Running tasks, and then those that ended lately, newest first.
    pub tasks: Vec<TaskStatus>,
    /// Named regions.
    pub regions: Vec<RegionStatus>,
    /// Volumes.
    pub volumes: Vec<RegionStatus>,
}

/// A rack as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RackStatus {
    /// Its number.
    pub rack: RackId,
    /// The last change that the answering replica had applied.
    pub version: Version,
    /// Why the figures may be out of date.
    pub stale: Option<String>,
    /// The active switch's account of what is wrong, and of whose fault that is.
    pub trouble: Option<String>,
    /// The active switch holds a lease.
    pub serving: bool,
    /// Mirror groups that lack a copy, or whose copies share a host.
    pub degraded_groups: u64,
    /// Those of them that have all their copies, on fewer hosts than they could.
    pub colocated_groups: u64,
    /// Mirror groups with a copy being built.
    pub rebuilding_groups: u64,
    /// Mirror groups that keep requests waiting.
    pub stalled_groups: u64,
    /// What the active switch has copied to rebuild and repair.
    pub copied_bytes: u64,
    /// Parts that the operator has removed.
    pub removed: Vec<String>,
    /// The detached tasks that should run and do not, as far as the asker may see them.
    pub services_down: Vec<ServiceDown>,
    /// The latency and bandwidth that it emulates.
    pub fabric: fabric::Fabric,
}

/// A detached task or a mount that its class restarts, and that is not running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceDown {
    /// The name of its tasks.
    pub name: String,
    /// Whose it is.
    pub tenant: String,
    /// What it waits for, or that it has been given up.
    pub cause: String,
}

/// Where a part stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PartHealth {
    /// Serving.
    Live,
    /// Quiet, held or condemned.
    Suspect,
    /// Declared dead.
    Dead,
    /// Waiting to be granted an epoch.
    Joining,
}

/// What a switch or a controller replica does.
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

/// A part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartStatus {
    /// Unique in the fleet.
    pub name: String,
    /// What it is.
    pub kind: PartKind,
    /// Its rack.
    pub rack: RackId,
    /// Where it stands.
    pub state: PartHealth,
    /// Its present or last incarnation.
    pub epoch: Epoch,
    /// Its machine.
    pub host: String,
    /// Its process. Zero if it is dead or has never joined, and then null in JSON, where nobody can signal it by mistake.
    #[serde(with = "zero_as_null")]
    pub pid: u32,
    /// Its folder.
    pub data_dir: String,
    /// For a switch or a controller replica that is not dead.
    pub role: Option<Role>,
    /// Its id in its rack.
    pub id: PartId,
    /// Where it listens.
    pub address: SocketAddr,
    /// It takes nothing new.
    pub drained: bool,
    /// What a blade can hold. For a processor blade that is local memory.
    pub capacity_bytes: u64,
    /// What is placed on a blade, written or not. For a processor blade it is the sum of its tasks' caps.
    pub placed_bytes: u64,
    /// Mirror groups with a copy on it.
    pub groups: u64,
    /// Tasks on it.
    pub tasks: u64,
    /// Page operations that the active switch has sent it.
    pub operations: u64,
    /// Who does not hear it, and what that shows of where the fault lies.
    pub cause: Option<String>,
}

/// Where a task stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TaskHealth {
    /// Admitted, and not declared dead.
    Running,
    /// It ended without failing. If it was killed during a stop, it has a cause.
    Exited,
    /// Declared dead.
    Failed,
}

/// A task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskStatus {
    /// Unique among its tenant's running tasks in the rack.
    pub name: String,
    /// Its processor blade.
    pub processor: String,
    /// Where it stands.
    pub state: TaskHealth,
    /// Its first process, which only its processor blade knows.
    pub pid: Option<u32>,
    /// The blades with whole copies of what it maps, those of its private region first.
    pub blades: Vec<String>,
    /// Whose it is.
    pub tenant: String,
    /// Its fate class.
    pub class: String,
    /// Why it failed, or was killed during a stop.
    pub cause: Option<String>,
    /// Memory on its processor blade.
    pub local_bytes: u64,
    /// The same by the reason for which it is local.
    pub local: LocalMemory,
    /// Its cap as it is now. It is zero for a task that has no pager.
    pub local_limit_bytes: u64,
    /// Memory on memory blades.
    pub remote_bytes: u64,
    /// Local memory that cannot be evicted.
    pub pinned_bytes: u64,
    /// The faults that its pager has outcome_cache.
    pub faults: u64,
    /// Those of them that were on evicted pages.
    pub remote_faults: u64,
    /// The time for which its threads have waited for them, summed over the threads.
    pub stall_seconds: f64,
    /// The share of the last five seconds in which at least one of its threads waited for a fault.
    pub stall_share: f64,
    /// The share that its cap keeps to, if that is automatic.
    pub stall_budget: Option<f64>,
    /// Its rack.
    pub rack: RackId,
    /// Its id in its rack.
    pub id: TaskId,
    /// How it reaches its memory.
    pub kind: TaskKind,
    /// Its declared group.
    pub group: Option<String>,
    /// The status of a task that exited.
    pub exit_status: Option<i32>,
    /// The switch holds it until the controller has ruled on a death in its domain.
    pub held: bool,
    /// Why it is waiting, if it is.
    pub waiting: Option<String>,
    /// The regions and volumes that it maps.
    pub maps: Vec<(MapId, String)>,
    /// Its private region.
    pub private: Option<RegionStatus>,
}

/// Where a region or a volume stands. Later variants are worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RegionHealth {
    /// Every page has all of its copies, on as many hosts as it can.
    Healthy,
    /// A copy is missing, suspect or still being built, or copies share a host.
    Degraded,
    /// No copy of some page can be reached now.
    Unavailable,
    /// A failed task wrote it.
    Tainted,
    /// A page has no copy left.
    Lost,
}

/// A region or a volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionStatus {
    /// Its name, which for a private region is its task's.
    pub name: String,
    /// Where it stands.
    pub state: RegionHealth,
    /// The blades with whole copies.
    pub blades: Vec<String>,
    /// Whose it is.
    pub tenant: String,
    /// Its fate class.
    pub class: String,
    /// Its rack.
    pub rack: RackId,
    /// Its size.
    pub bytes: u64,
    /// Why it is not healthy.
    pub cause: Option<String>,
    /// The tasks that map it.
    pub tasks: u64,
    /// Its mirror groups, in page order.
    pub extents: Vec<ExtentStatus>,
    /// The open regions that it is derived from. It is tainted if one of them is.
    pub derived_from: Vec<String>,
}

/// A mirror group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtentStatus {
    /// Its id in its rack.
    pub group: GroupId,
    /// The pipeline that owns it.
    pub pipeline: PipelineId,
    /// Its length.
    pub pages: u32,
    /// The blades with whole copies.
    pub blades: Vec<String>,
    /// The blade on which a copy is being built.
    pub rebuilding_on: Option<String>,
    /// How far that has come.
    pub rebuilt_pages: u32,
}

impl PartStatus {
    /// Its cause as a line that stands alone.
    pub fn complaint(&self) -> Option<String> {
        self.cause.as_ref().map(|cause| format!("{} on host {}: {cause}", self.name, self.host))
    }
}

impl RegionStatus {
    /// Takes `state`, for that reason, if it is worse than what is known.
    pub(crate) fn degrade_to(&mut self, state: RegionHealth, cause: impl FnOnce() -> String) {
        if state > self.state {
            (self.state, self.cause) = (state, Some(cause()));
        }
    }
}

impl Status {
    /// Adds other racks. Each rack lists the controller replicas, and the first rack's entries stay.
    pub fn append(&mut self, mut other: Self) {
        let is_controller = |part: &&PartStatus| part.kind == PartKind::Controller;
        let listed: BTreeSet<_> = self.parts.iter().filter(is_controller).map(|part| part.name.clone()).collect();
        other.parts.retain(|part| !listed.contains(&part.name));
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
        self.racks.iter_mut().for_each(|rack| rack.stale = Some(why.to_owned()));
    }

    /// Adds what the active switch knows to the status of its one rack. `None` means that it did not answer.
    pub fn merge_health(&mut self, health: Option<&Health>) {
        let silent = Health::default();
        let outcome_cache = health.is_some();
        let health = health.unwrap_or(&silent);
        let copied = crate::state::bytes(health.pipelines.iter().map(|counters| counters.copied).sum());
        for rack in &mut self.racks {
            (rack.serving, rack.copied_bytes, rack.trouble) = (health.serving, copied, health.trouble.clone());
            rack.stalled_groups = health.stalled.len() as u64;
        }

        let operations: BTreeMap<_, _> = health.blade_operations.iter().copied().collect();
        for part in &mut self.parts {
            part.operations = operations.get(&part.id).copied().unwrap_or(0);
            let cause = if health.suspects.contains(&part.id) {
                "the active switch does not hear it"
            } else if !outcome_cache && part.role == Some(Role::Active) {
                "it does not answer the controller; whether it or the network is at fault is not known"
            } else {
                continue;
            };
            if part.state == PartHealth::Live {
                (part.state, part.cause) = (PartHealth::Suspect, Some(cause.to_owned()));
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
        let suspects: BTreeSet<_> = suspects.map(|part| &part.name).collect();
        let not_serving = match self.parts.iter().find(|part| part.role == Some(Role::Active)) {
            Some(switch) if !outcome_cache => {
                format!("{} does not answer, so whether it serves is not known", switch.name)
            }
            _ => "no switch is serving".to_owned(),
        };
        let stalled: BTreeMap<_, _> = health.stalled.iter().map(|(group, why)| (*group, why)).collect();
        let rebuilt: BTreeMap<_, _> = health.rebuilding.iter().copied().collect();
        let private = self.tasks.iter_mut().filter_map(|task| task.private.as_mut());
        for region in self.regions.iter_mut().chain(&mut self.volumes).chain(private) {
            if !health.serving {
                region.degrade_to(RegionHealth::Unavailable, || not_serving.clone());
            }
            let mut extents = std::mem::take(&mut region.extents);
            for extent in &mut extents {
                extent.rebuilt_pages = rebuilt.get(&extent.group).copied().unwrap_or(0);
                let quiet: Vec<_> = extent.blades.iter().filter(|blade| suspects.contains(blade)).collect();
                if let Some(blade) = quiet.first() {
                    let all = quiet.len() == extent.blades.len();
                    let state = if all { RegionHealth::Unavailable } else { RegionHealth::Degraded };
                    region.degrade_to(state, || format!("{blade} is not answering"));
                } else if let Some(why) = stalled.get(&extent.group) {
                    region.degrade_to(RegionHealth::Unavailable, || (*why).clone());
                }
            }
            region.extents = extents;
        }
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
