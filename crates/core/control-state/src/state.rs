//! The state that a snapshot contains: the rows that the switch sees, plus the names, policy and history that it does
//! not.

use crate::Settings;
use crate::balance::Pins;
use crate::declare::Quarantine;
use crate::departures::Departures;
use crate::features::Feature;
use crate::outcome_cache::OutcomeCache;
use crate::rebuild::Repairs;
use crate::report::history::History;
use crate::services::Services;
use fatewire_wire::class::{Class, Spec};
use fatewire_wire::command::{Quota, TaskEnd, TaskKind};
use fatewire_wire::view::{PartKind, View};
use fatewire_wire::*;
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct State {
    #[n(0)]
    pub settings: Settings,
    #[n(1)]
    pub view: View,
    #[n(2)]
    pub parts: BTreeMap<PartId, PartInfo>,
    #[n(3)]
    pub last_part: PartId,
    /// The names of parts that the operator removed, which may not join.
    #[n(4)]
    pub removed: BTreeSet<String>,
    /// The tasks that have been admitted, and have neither ended nor been declared dead.
    #[n(5)]
    pub tasks: BTreeMap<TaskId, TaskInfo>,
    #[n(6)]
    pub last_task_group: TaskGroupId,
    #[n(7)]
    pub services: Services,
    #[n(8)]
    pub regions: BTreeMap<RegionId, RegionInfo>,
    #[n(9)]
    pub spec: Spec,
    #[n(10)]
    pub spec_version: u64,
    #[n(11)]
    pub quotas: BTreeMap<String, Quota>,
    /// For each [`RegionKind`], the pipeline on which the next region starts.
    #[n(12)]
    pub cursors: [u16; 3],
    #[n(13)]
    pub quarantine: Option<Quarantine>,
    #[n(14)]
    pub repairs: Repairs,
    #[n(15)]
    pub history: History,
    #[n(16)]
    pub outcome_cache: OutcomeCache,
    /// The number of forced recoveries before the log's first era.
    #[n(17)]
    pub leaps: u32,
    #[n(18)]
    pub pins: Pins,
    /// For each blade, the boot id of the last process that asked to replace its present incarnation. Only the rules
    /// before protocol 3 use it.
    #[n(19)]
    pub join_attempts: BTreeMap<PartId, Boot>,
    #[n(20)]
    pub departures: BTreeMap<RegionId, Departures>,
    /// The rules that a log entry has put in force, or zero. See [`crate::migrate`].
    #[n(21)]
    pub rules: u64,
    /// How each task ended, for the tasks whose end is waiting for the switch's survey.
    #[n(22)]
    pub pending_ends: BTreeMap<TaskId, TaskEnd>,
    /// How far [`View::last_id`] is ahead of the ids that were counted. See [`crate::ids`].
    #[n(23)]
    pub skipped_ids: u64,
    /// The features that log entries have enabled.
    #[cbor(n(24), default)]
    pub features: BTreeSet<Feature>,
    /// The task that had each mapping whose marks are being cleared.
    #[cbor(n(200), default)]
    pub clearing: BTreeMap<MapId, TaskId>,
    /// See [`crate::Rack::cold_start`].
    #[n(120)]
    pub cold_start: Option<u64>,
    /// The advisory locks on each region, by the mapping that holds them. Some of those mappings may have ended.
    #[cbor(n(180), default)]
    pub locks: BTreeMap<RegionId, BTreeMap<MapId, Vec<command::lock::Lock>>>,
    /// Where the database in a region may have a journal, and how far that has come. Some of the regions may have gone.
    #[cbor(n(1200), default)]
    pub journals: BTreeMap<RegionId, (String, fatewire_wire::service::Journal)>,
    /// The host on which each volume was last mounted for all its processes. Some of the volumes may have gone.
    #[cbor(n(4400), default)]
    pub last_mounts: BTreeMap<RegionId, String>,
    /// Only old snapshots hold this. Reading one moves it to `restores`.
    #[n(760)]
    pub last_restore: Option<restore::Record>,
    /// The records of the unfinished restores and of the last few others, in the order in which they were written.
    #[cbor(n(4300), default)]
    pub restores: Vec<restore::Record>,
    /// The nonces of the last cuts that were cancelled, or whose volumes were deleted.
    #[cbor(n(761), default)]
    pub undone_cuts: VecDeque<u64>,
    /// The tasks from before the last cold start that may hold locks which the log has forgotten. Some may have ended.
    #[cbor(n(762), default)]
    pub uncompared: BTreeSet<TaskId>,
    /// The eras before those that the rows list, oldest first.
    #[cbor(n(763), default)]
    pub distant_past: Vec<(EraId, era::Progress)>,
    #[cbor(n(1100), default)]
    pub roll: crate::roll_call::Roll,
    /// The parts that are drained only for as long as their restart takes.
    #[cbor(n(2400), default)]
    pub briefly_drained: BTreeSet<PartId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct PartInfo {
    #[n(0)]
    pub host: String,
    #[n(1)]
    pub pid: u32,
    #[n(2)]
    pub data_dir: String,
    #[n(3)]
    pub capacity_pages: u64,
    /// The boot ids of the part's last few incarnations. A delayed join from one of them must not replace the present
    /// one. A dead switch's own boot id is added once that process is known to be harmless.
    #[n(4)]
    pub past_boots: VecDeque<Boot>,
    /// See [`command::Join::overcommits`].
    #[n(5)]
    pub overcommits: bool,
    /// Whether this incarnation of a memory blade has said that its host is short of memory.
    #[cbor(n(160), default)]
    pub is_short: bool,
    /// See [`command::Join::pool`].
    #[n(210)]
    pub pool: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct TaskInfo {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub tenant: String,
    #[n(2)]
    pub class: String,
    #[n(3)]
    pub group: Option<String>,
    #[n(4)]
    pub kind: TaskKind,
    #[n(5)]
    pub private: Option<MapId>,
    /// The task's fixed cap or floor of local memory.
    #[n(6)]
    pub local_bytes: u64,
    /// The process that opened the task.
    #[n(7)]
    pub pid: u32,
    /// Whether the task is a mount whose file system is mounted now.
    #[n(8)]
    pub mounted: bool,
    /// The processes for which a mount waits, since they have a file of its dead predecessor mapped.
    #[n(201)]
    pub holders: Option<String>,
    /// A past source that has been tainted. The task can no longer give up a taintable region that it has written.
    #[n(200)]
    pub spoiled_by: Option<RegionId>,
    /// Only old snapshots hold this, and nothing reads it. Without a place for it they would be refused.
    #[n(140)]
    pub watched_mounts: Option<Vec<(RackId, TaskId)>>,
}

/// Whether a region is a task's private memory, a named region or a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) enum RegionKind {
    #[n(0)]
    Private,
    #[n(1)]
    Region,
    #[n(2)]
    Volume,
}

impl RegionKind {
    pub fn named(durable: bool) -> Self {
        if durable { Self::Volume } else { Self::Region }
    }

    pub fn blade_kind(self) -> PartKind {
        if self == Self::Volume { PartKind::Storage } else { PartKind::Memory }
    }

    pub fn noun(self) -> &'static str {
        match self {
            Self::Private => "the memory of task",
            Self::Region => "region",
            Self::Volume => "volume",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct RegionInfo {
    /// The region's name. A private region has the name of its task.
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub tenant: String,
    #[n(2)]
    pub class: String,
    #[n(3)]
    pub kind: RegionKind,
    /// The region's size. A lost region keeps its size, and its tenant is still charged for it.
    #[n(4)]
    pub pages: u64,
    #[n(5)]
    pub spread: bool,
    /// The page after the last extent that a private region has dropped. New extents start at or beyond this page, so
    /// that a switch with outdated rows cannot mistake a write to a new extent for one to a dropped extent.
    #[n(6)]
    pub retired_end: u64,
    /// Whether its copies after the first are on [disks](crate::tier). Its class decides that when it is made.
    #[cbor(n(231), default)]
    pub is_on_disk: bool,
    /// The pages by which a private region is smaller than it has been, on which its task has a [claim](crate::room).
    #[cbor(n(230), default)]
    pub given_back: u64,
    #[n(240)]
    pub origin: Option<Origin>,
    /// For a backup's snapshot: the task with which it ends. Such a volume takes none of its blades' capacity.
    #[n(1300)]
    pub holder: Option<TaskId>,
}

/// Where a snapshot or a clone came from.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Origin {
    /// The name that its source had then.
    #[n(0)]
    pub name: String,
    /// That of the request which made it.
    #[n(1)]
    pub nonce: u64,
}

impl RegionInfo {
    pub fn title(&self) -> String {
        format!("{} {}", self.kind.noun(), self.name)
    }
}

pub(crate) fn bytes(pages: u64) -> u64 {
    pages.saturating_mul(PAGE_SIZE as u64)
}

pub(crate) fn show(pages: u64) -> bytesize::ByteSize {
    bytesize::ByteSize(bytes(pages))
}

pub(crate) fn kind_noun(kind: PartKind) -> &'static str {
    match kind {
        PartKind::Processor => "processor blade",
        PartKind::Memory => "memory blade",
        PartKind::Storage => "storage blade",
        PartKind::Switch => "switch",
        PartKind::Controller => "controller replica",
    }
}

/// Formats a number with its noun, as in "1 task" or "2 tasks".
pub(crate) fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

impl State {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            view: View::default(),
            parts: BTreeMap::new(),
            last_part: PartId(0),
            removed: BTreeSet::new(),
            briefly_drained: BTreeSet::new(),
            tasks: BTreeMap::new(),
            last_task_group: TaskGroupId(0),
            services: Services::default(),
            regions: BTreeMap::new(),
            spec: fatewire_spec::builtin(),
            spec_version: 0,
            locks: BTreeMap::new(),
            journals: BTreeMap::new(),
            last_mounts: BTreeMap::new(),
            quotas: BTreeMap::new(),
            cursors: [0; 3],
            quarantine: None,
            repairs: Repairs::default(),
            history: History::default(),
            outcome_cache: OutcomeCache::default(),
            leaps: 0,
            pins: Pins::default(),
            join_attempts: BTreeMap::new(),
            departures: BTreeMap::new(),
            rules: crate::RULES,
            pending_ends: BTreeMap::new(),
            skipped_ids: 0,
            features: Feature::all(),
            clearing: BTreeMap::new(),
            cold_start: None,
            last_restore: None,
            restores: Vec::new(),
            undone_cuts: VecDeque::new(),
            uncompared: BTreeSet::new(),
            distant_past: Vec::new(),
            roll: Default::default(),
        }
    }

    /// Looks up the class of an existing task or region. This cannot fail, because a new specification must keep such
    /// classes.
    pub fn class(&self, name: &str) -> &Class {
        &self.spec.classes[name]
    }

    pub fn part_name(&self, part: PartId) -> &str {
        self.view.parts.get(&part).map_or("(removed)", |row| &row.name)
    }

    /// Formats a part's kind and name, as in "memory blade m3".
    pub fn part_title(&self, part: PartId) -> String {
        let title = |row: &view::PartRow| format!("{} {}", kind_noun(row.kind), row.name);
        self.view.parts.get(&part).map_or_else(|| "a part that has been removed".to_owned(), title)
    }
}
