//! All that a snapshot holds: the switch's rows, and beside them the names and policy that the switch never sees.

use crate::Settings;
use crate::balance::Pins;
use crate::declare::Quarantine;
use crate::departures::Departures;
use crate::outcome_cache::OutcomeCache;
use crate::rebuild::Repairs;
use crate::report::history::History;
use crate::services::Services;
use fatewire_wire::class::{Class, Spec};
use fatewire_wire::command::{Quota, TaskEnd, TaskKind};
use fatewire_wire::view::{PartKind, View};
use fatewire_wire::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    pub settings: Settings,
    pub view: View,
    pub parts: BTreeMap<PartId, PartInfo>,
    pub last_part: PartId,
    /// The names of parts that the operator removed, which may not join.
    pub removed: BTreeSet<String>,
    /// Tasks that have not failed.
    pub tasks: BTreeMap<TaskId, TaskInfo>,
    pub last_task_group: TaskGroupId,
    pub services: Services,
    pub regions: BTreeMap<RegionId, RegionInfo>,
    pub spec: Spec,
    pub spec_version: u64,
    pub quotas: BTreeMap<String, Quota>,
    /// The pipeline on which the next region of each [`RegionKind`] starts.
    pub cursors: [u16; 3],
    pub quarantine: Option<Quarantine>,
    pub repairs: Repairs,
    pub history: History,
    #[serde(deserialize_with = "OutcomeCache::read")]
    pub outcome_cache: OutcomeCache,
    pub leaps: u32,
    #[serde(deserialize_with = "stored::since_5")]
    pub pins: Pins,
    /// The last boot that asked to replace each blade's present incarnation.
    #[serde(deserialize_with = "stored::since_5")]
    pub join_attempts: BTreeMap<PartId, Boot>,
    #[serde(deserialize_with = "stored::since_5")]
    pub departures: BTreeMap<RegionId, Departures>,
    /// The rules that a log entry has put in force, or zero. See [`crate::migrate`].
    #[serde(deserialize_with = "stored::since_5")]
    pub rules: u64,
    /// How each task ended whose end waits for the switch's survey.
    #[serde(deserialize_with = "stored::since_5")]
    pub pending_ends: BTreeMap<TaskId, TaskEnd>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartInfo {
    pub host: String,
    pub pid: u32,
    pub data_dir: String,
    pub capacity_pages: u64,
    /// The processes of its last few lives, whose late requests to join must not unseat the present one.
    pub past_boots: VecDeque<Boot>,
    /// See [`command::Join::overcommits`].
    #[serde(deserialize_with = "stored::since_5")]
    pub overcommits: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TaskInfo {
    pub name: String,
    pub tenant: String,
    pub class: String,
    pub group: Option<String>,
    pub kind: TaskKind,
    pub private: Option<MapId>,
    /// Its cap on local memory.
    #[serde(deserialize_with = "stored::since_5")]
    pub local_bytes: u64,
    /// The process that opened it.
    #[serde(deserialize_with = "stored::since_5")]
    pub pid: u32,
    /// It is a mount whose file system is in place.
    #[serde(deserialize_with = "stored::since_5")]
    pub mounted: bool,
}

/// The three sorts of region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RegionKind {
    Private,
    Region,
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RegionInfo {
    /// For a private region, its task's.
    pub name: String,
    pub tenant: String,
    pub class: String,
    pub kind: RegionKind,
    /// Its size, which a lost region keeps, and stays charged for.
    pub pages: u64,
    pub spread: bool,
    /// Where the extents end that a private region has dropped. It grows beyond them, so that a switch with old rows
    /// cannot take a write to a new extent for one to a dropped extent.
    #[serde(deserialize_with = "stored::since_5")]
    pub retired_end: u64,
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

/// "1 task", "2 tasks".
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
            tasks: BTreeMap::new(),
            last_task_group: TaskGroupId(0),
            services: Services::default(),
            regions: BTreeMap::new(),
            spec: fatewire_spec::builtin(),
            spec_version: 0,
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
        }
    }

    /// The epoch or generation after `last`.
    pub fn after(&self, last: u32) -> u32 {
        (last + 1).max(self.leaps << 22)
    }

    /// A class that something uses, which a new specification must therefore keep.
    pub fn class(&self, name: &str) -> &Class {
        &self.spec.classes[name]
    }

    pub fn part_name(&self, part: PartId) -> &str {
        self.view.parts.get(&part).map_or("(removed)", |row| &row.name)
    }

    /// "memory blade m3".
    pub fn part_title(&self, part: PartId) -> String {
        let title = |row: &view::PartRow| format!("{} {}", kind_noun(row.kind), row.name);
        self.view.parts.get(&part).map_or_else(|| "a part that has been removed".to_owned(), title)
    }
}
