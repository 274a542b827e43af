//! Who dies together: the one fixpoint behind holds, declarations, `what-if` and `why`.

use crate::view::{MappingRow, RegionState, TaskState, View};
use crate::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::BitOr;

/// What a task has done with a region, as a set of bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge(pub u8);

impl Edge {
    /// Nothing.
    pub const NONE: Self = Self(0);
    /// The switch returned its data.
    pub const READ: Self = Self(1);
    /// The switch admitted a write or a discard.
    pub const WROTE: Self = Self(2);
    /// Either of those.
    pub const TOUCHED: Self = Self(3);
    /// True of every mapping.
    pub const MAPPED: Self = Self(4);

    /// Whether the two have a bit in common.
    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

impl BitOr for Edge {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// One end's memory of an edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Touch {
    /// The mapping.
    pub mapping: MapId,
    /// It counts only while the region is in this generation.
    pub generation: Generation,
    /// What the task did.
    pub edge: Edge,
}

/// Why a part is held to be dead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Verdict {
    /// Its link closed.
    #[error("its link closed")]
    LinkClosed,
    /// It said nothing for its silence timeout.
    #[error("it went silent")]
    Silent,
    /// A new process joined under its name.
    #[error("it was restarted")]
    Restarted,
    /// `declare-dead`.
    #[error("the operator declared it dead")]
    Operator,
    /// It reported that it cannot go on.
    #[error("{0}")]
    Failed(String),
}

/// The link in the chain that led to a task's failure.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cause {
    /// It crashed, in this way.
    Crashed(String),
    /// It passed its tenant's quota, or the rack is full, as this text says.
    Quota(String),
    /// Every copy of this volume lost writes that had been acknowledged but not flushed.
    LostWrites(RegionId),
    /// Its processor blade died.
    Processor(PartId),
    /// It depends on this region, which broke.
    Broken(RegionId),
    /// It depends on this region, which had a copy on this dead blade.
    Hurt(RegionId, PartId),
    /// This task of its declared group failed.
    Team(TaskId),
}

/// Why a region broke.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Break {
    /// The last copies of one of its extents were on these blades.
    Lost(Vec<PartId>),
    /// This failed task had written it.
    Tainted(TaskId),
}

/// The deaths that a domain grows from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seeds {
    /// Dead parts. A life that has been declared already counts for nothing.
    pub parts: BTreeMap<Incarnation, Verdict>,
    /// Tasks that failed by themselves.
    pub tasks: BTreeMap<TaskId, Cause>,
}

/// All that the specification ends. Following the causes leads back to a seed by a shortest chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Domain {
    /// Regions with a copy on a dead blade.
    pub hurt: BTreeMap<RegionId, PartId>,
    /// Regions that break now.
    pub broken: BTreeMap<RegionId, Break>,
    /// Tasks that fail now.
    pub failed: BTreeMap<TaskId, Cause>,
}

impl Domain {
    /// Computes the domain of `seeds`. `edge` tells what was done through a mapping, and is asked only where it matters.
    pub fn of(view: &View, seeds: &Seeds, edge: impl FnMut(MapId, &MappingRow) -> Edge) -> Self {
        let mut search = Search::new(view, edge);
        let dead = |life: &Incarnation| seeds.parts.contains_key(life) && view.alive(*life).is_some();
        for (id, cause) in &seeds.tasks {
            search.fail(*id, cause.clone());
        }
        let dead_parts: BTreeSet<_> = seeds.parts.keys().filter(|life| dead(life)).map(|life| life.part).collect();
        if !dead_parts.is_empty() {
            for (id, task) in view.tasks.iter().filter(|(_, task)| dead_parts.contains(&task.processor)) {
                search.fail(*id, Cause::Processor(task.processor));
            }
            for group in view.groups.values() {
                let Some(copy) = group.copies().find(dead) else { continue };
                search.domain.hurt.entry(group.region).or_insert(copy.part);
                if group.floor.is_none() && group.members.iter().all(dead) {
                    search.break_region(group.region, Break::Lost(group.members.iter().map(|m| m.part).collect()));
                }
            }
        }
        search.run()
    }

    /// Whether holding this domain also holds all of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        other.hurt.keys().all(|id| self.hurt.contains_key(id))
            && other.broken.keys().all(|id| self.broken.contains_key(id))
            && other.failed.keys().all(|id| self.failed.contains_key(id))
    }
}

enum Step {
    Task(TaskId),
    Region(RegionId),
}

/// A breadth-first walk over the edges.
struct Search<'a, F> {
    view: &'a View,
    edge: F,
    by_task: Vec<(TaskId, MapId)>,
    by_region: Vec<(RegionId, MapId)>,
    teams: BTreeMap<TeamId, Vec<TaskId>>,
    queue: VecDeque<Step>,
    domain: Domain,
}

fn mappings_of<K: Ord + Copy>(index: &[(K, MapId)], key: K) -> Vec<MapId> {
    let first = index.partition_point(|(other, _)| *other < key);
    index[first..].iter().take_while(|(other, _)| *other == key).map(|(_, id)| *id).collect()
}

impl<'a, F: FnMut(MapId, &MappingRow) -> Edge> Search<'a, F> {
    fn new(view: &'a View, edge: F) -> Self {
        let tainting = view.mappings.iter().filter(|(_, row)| row.rule.taints);
        let mut by_task: Vec<_> = tainting.map(|(id, row)| (row.task, *id)).collect();
        let mut by_region: Vec<_> = view.mappings.iter().map(|(id, row)| (row.region, *id)).collect();
        by_task.sort_unstable();
        by_region.sort_unstable();
        let mut teams = BTreeMap::<_, Vec<_>>::new();
        for (team, id) in view.tasks.iter().filter_map(|(id, row)| Some((row.team?, *id))) {
            teams.entry(team).or_default().push(id);
        }
        Self { view, edge, by_task, by_region, teams, queue: VecDeque::new(), domain: Domain::default() }
    }

    fn fail(&mut self, id: TaskId, cause: Cause) {
        let can_fail = self.view.tasks.get(&id).is_some_and(|task| !matches!(task.state, TaskState::Failed(_)));
        if can_fail && !self.domain.failed.contains_key(&id) {
            self.domain.failed.insert(id, cause);
            self.queue.push_back(Step::Task(id));
        }
    }

    fn break_region(&mut self, id: RegionId, how: Break) {
        let can_break = match self.view.regions.get(&id).map(|region| &region.state) {
            Some(RegionState::Sound) => true,
            Some(RegionState::Tainted(_)) => matches!(how, Break::Lost(_)),
            Some(RegionState::Lost(_)) | None => false,
        };
        if can_break && !self.domain.broken.contains_key(&id) {
            self.domain.broken.insert(id, how);
            self.queue.push_back(Step::Region(id));
        }
    }

    fn fail_dependents(&mut self, region: RegionId, cause: &Cause) {
        for id in mappings_of(&self.by_region, region) {
            let row = &self.view.mappings[&id];
            let exposed = row.rule.dies_when_hurt || matches!(cause, Cause::Broken(_));
            if exposed && ((self.edge)(id, row) | Edge::MAPPED).meets(row.rule.depends) {
                self.fail(row.task, cause.clone());
            }
        }
    }

    fn spread_from(&mut self, task: TaskId) {
        for id in mappings_of(&self.by_task, task) {
            let row = &self.view.mappings[&id];
            if (self.edge)(id, row).meets(Edge::WROTE) {
                self.break_region(row.region, Break::Tainted(task));
            }
        }
        for other in self.view.tasks[&task].team.and_then(|team| self.teams.remove(&team)).unwrap_or_default() {
            self.fail(other, Cause::Team(task));
        }
    }

    fn run(mut self) -> Domain {
        for (region, blade) in self.domain.hurt.clone() {
            if !self.domain.broken.contains_key(&region) {
                self.fail_dependents(region, &Cause::Hurt(region, blade));
            }
        }
        while let Some(step) = self.queue.pop_front() {
            match step {
                Step::Task(task) => self.spread_from(task),
                Step::Region(region) => self.fail_dependents(region, &Cause::Broken(region)),
            }
        }
        self.domain
    }
}
