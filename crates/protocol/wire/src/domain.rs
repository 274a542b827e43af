//! Who dies together: the one fixpoint behind holds, declarations, `what-if` and `why`.

use crate::view::{MappingRow, RegionState, TaskRow, TaskState, View};
use crate::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{BitOr, Range};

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
    /// This volume may have lost writes that had been acknowledged but not flushed.
    LostWrites(RegionId),
    /// Its processor blade died.
    Processor(PartId),
    /// It depends on this region, which broke.
    Broken(RegionId),
    /// It depends on this region, which had a copy on this dead blade.
    Hurt(RegionId, PartId),
    /// This task of its declared group failed.
    TaskGroup(TaskId),
    /// It ended in this way, which its class counts as a failure.
    Error(String),
    /// It uses the file system of this mount, which failed or was stopped with its processor blade.
    Mount(TaskId),
}

/// Why a region broke.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Break {
    /// The last copies of one of its extents were on these blades.
    Lost(Vec<PartId>),
    /// This failed task had written it.
    Tainted(TaskId),
    /// It is derived from this region, which was tainted.
    Derived(RegionId),
}

/// The deaths that a domain grows from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seeds {
    /// Dead parts. An incarnation that has been declared already counts for nothing.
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
        let dead =
            |incarnation: &Incarnation| seeds.parts.contains_key(incarnation) && view.alive(*incarnation).is_some();
        for (id, cause) in &seeds.tasks {
            search.fail(*id, cause.clone());
        }
        let dead_parts: BTreeSet<_> =
            seeds.parts.keys().filter(|incarnation| dead(incarnation)).map(|incarnation| incarnation.part).collect();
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
        /// One walk along both, which are in order.
        fn has_keys<K: Ord, V>(whole: &BTreeMap<K, V>, part: &BTreeMap<K, V>) -> bool {
            let mut keys = whole.keys();
            part.keys().all(|wanted| keys.find(|key| *key >= wanted) == Some(wanted))
        }
        has_keys(&self.hurt, &other.hurt)
            && has_keys(&self.broken, &other.broken)
            && has_keys(&self.failed, &other.failed)
    }
}

enum Step {
    Task(usize),
    Region(RegionId),
    Taint(RegionId),
}

/// What the walk needs of a task.
struct Member {
    id: TaskId,
    task_group: Option<TaskGroupId>,
    can_fail: bool,
    cause: Option<Cause>,
}

/// A breadth-first walk over the edges.
///
/// It copies the rows into arrays in one pass, because thousands of look-ups in cold trees would take most of its time.
struct Search<'a, F> {
    view: &'a View,
    edge: F,
    /// In id order.
    tasks: Vec<Member>,
    /// The mappings that can taint.
    by_task: Vec<(MapId, MappingRow)>,
    by_region: Vec<(MapId, MappingRow)>,
    task_groups: BTreeMap<TaskGroupId, Vec<TaskId>>,
    /// The tasks that use each mount.
    users: BTreeMap<TaskId, Vec<TaskId>>,
    /// Regions that taint has reached. One that is lost as well still passes it on.
    tainted: BTreeSet<RegionId>,
    queue: VecDeque<Step>,
    /// All but its tasks, until the walk ends.
    domain: Domain,
}

/// Where the mappings with this key are, among some that are sorted by it.
fn span<K: Ord>(mappings: &[(MapId, MappingRow)], key: impl Fn(&MappingRow) -> K, wanted: K) -> Range<usize> {
    let first = mappings.partition_point(|(_, row)| key(row) < wanted);
    first..first + mappings[first..].iter().take_while(|(_, row)| key(row) == wanted).count()
}

impl<'a, F: FnMut(MapId, &MappingRow) -> Edge> Search<'a, F> {
    fn new(view: &'a View, edge: F) -> Self {
        let mut by_region: Vec<_> = view.mappings.iter().map(|(id, row)| (*id, *row)).collect();
        let mut by_task: Vec<_> = by_region.iter().filter(|(_, row)| row.rule.taints).copied().collect();
        by_task.sort_by_key(|(_, row)| row.task);
        by_region.sort_by_key(|(_, row)| row.region);
        let mut users = BTreeMap::<_, Vec<_>>::new();
        let member = |(id, row): (&TaskId, &TaskRow)| {
            for mount in &row.mounts {
                users.entry(*mount).or_default().push(*id);
            }
            Member {
                id: *id,
                task_group: row.task_group,
                can_fail: !matches!(row.state, TaskState::Failed(_)),
                cause: None,
            }
        };
        let tasks: Vec<_> = view.tasks.iter().map(member).collect();
        let mut task_groups = BTreeMap::<_, Vec<_>>::new();
        for (task_group, id) in tasks.iter().filter_map(|task| Some((task.task_group?, task.id))) {
            task_groups.entry(task_group).or_default().push(id);
        }
        let (tainted, queue, domain) = Default::default();
        Self { view, edge, tasks, by_task, by_region, task_groups, users, tainted, queue, domain }
    }

    fn fail(&mut self, id: TaskId, cause: Cause) {
        let Ok(index) = self.tasks.binary_search_by_key(&id, |task| task.id) else { return };
        if std::mem::take(&mut self.tasks[index].can_fail) {
            self.tasks[index].cause = Some(cause);
            self.queue.push_back(Step::Task(index));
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

    fn taint(&mut self, id: RegionId, how: Break) {
        self.break_region(id, how);
        if self.tainted.insert(id) {
            self.queue.push_back(Step::Taint(id));
        }
    }

    fn fail_dependents(&mut self, region: RegionId, cause: &Cause) {
        for index in span(&self.by_region, |row| row.region, region) {
            let (id, row) = self.by_region[index];
            let exposed = row.rule.dies_when_hurt || matches!(cause, Cause::Broken(_));
            if exposed && ((self.edge)(id, &row) | Edge::MAPPED).meets(row.rule.depends) {
                self.fail(row.task, cause.clone());
            }
        }
    }

    fn spread_from(&mut self, member: usize) {
        let Member { id: task, task_group, .. } = self.tasks[member];
        for index in span(&self.by_task, |row| row.task, task) {
            let (id, row) = self.by_task[index];
            if (self.edge)(id, &row).meets(Edge::WROTE) {
                self.taint(row.region, Break::Tainted(task));
            }
        }
        for other in task_group.and_then(|task_group| self.task_groups.remove(&task_group)).unwrap_or_default() {
            self.fail(other, Cause::TaskGroup(task));
        }
        for user in self.users.remove(&task).unwrap_or_default() {
            self.fail(user, Cause::Mount(task));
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
                Step::Taint(source) => {
                    self.view.derived_from(source).for_each(|derived| self.taint(derived, Break::Derived(source)));
                }
            }
        }
        let failed = self.tasks.into_iter().filter_map(|task| Some((task.id, task.cause?))).collect();
        Domain { failed, ..self.domain }
    }
}
