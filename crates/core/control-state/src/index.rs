//! Indexes over the state, which let a command take time proportional to the rows that it changes.
//!
//! Every row changes through a method in this file. The method removes the old row from the indexes, adds the new one,
//! and records the [`Change`]. Snapshots contain no indexes: [`Index::of`] rebuilds them by adding each row with the
//! same code.

use crate::Rack;
use crate::derived::{can_link, links_max};
use crate::place::hosts::Hosts;
use crate::rebuild::{Need, need};
use crate::state::{RegionInfo, RegionKind, State, TaskInfo};
use crate::tier::Tier;
use fatewire_wire::derived::{Link, PastSource};
use fatewire_wire::view::{Change, GroupRow, MappingRow, PartRow, RegionRow, TaskRow};
use fatewire_wire::*;
use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Whether a row is being added to the indexes or removed from them.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Direction {
    In,
    Out,
}

/// A sum for each key. A key whose sum is zero has no entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Tally<K>(BTreeMap<K, u64>);

impl<K> Default for Tally<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> Tally<K> {
    /// Adds `amount` to the sum for `key` or subtracts it, and returns whether that created or removed the key's entry.
    fn count<Q: Ord + ToOwned<Owned = K> + ?Sized>(&mut self, direction: Direction, key: &Q, amount: u64) -> bool
    where
        K: Borrow<Q>,
    {
        match (self.0.get_mut(key), direction) {
            _ if amount == 0 => {}
            (None, Direction::In) => return self.0.insert(key.to_owned(), amount).is_none(),
            (None, Direction::Out) => unreachable!("only what was counted in is counted out"),
            (Some(sum), Direction::Out) if *sum == amount => return self.0.remove(key).is_some(),
            (Some(sum), Direction::In) => *sum += amount,
            (Some(sum), Direction::Out) => *sum -= amount,
        }
        false
    }

    pub fn of<Q: Ord + ?Sized>(&self, key: &Q) -> u64
    where
        K: Borrow<Q>,
    {
        self.0.get(key).copied().unwrap_or(0)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.0.keys()
    }

    pub fn total(&self) -> u64 {
        self.0.values().sum()
    }
}

/// A one-to-many relation between ids.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Relation<K, V>(BTreeSet<(K, V)>);

impl<K: Ord + Copy, V: Ord + Copy + Default> Relation<K, V> {
    fn link(&mut self, direction: Direction, key: K, value: V) {
        match direction {
            Direction::In => self.0.insert((key, value)),
            Direction::Out => self.0.remove(&(key, value)),
        };
    }

    pub fn of(&self, key: K) -> impl Iterator<Item = V> {
        self.0.range((key, V::default())..).take_while(move |(other, _)| *other == key).map(|(_, value)| *value)
    }

    pub fn list(&self, key: K) -> Vec<V> {
        self.of(key).collect()
    }
}

/// Finds ids by tenant and name. It offers no unsorted iteration, because a hash map's order would differ between
/// replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Names<V>(HashMap<String, HashMap<String, V>>);

impl<V: Copy> Names<V> {
    fn link(&mut self, direction: Direction, tenant: &str, name: &str, value: V) {
        if direction == Direction::In {
            self.0.entry(tenant.to_owned()).or_default().insert(name.to_owned(), value);
        } else if self.0.get_mut(tenant).is_some_and(|names| names.remove(name).is_some() && names.is_empty()) {
            self.0.remove(tenant);
        }
    }

    pub fn count(&self, tenant: &str) -> u64 {
        self.0.get(tenant).map_or(0, |names| names.len() as u64)
    }

    /// What has this name, in any tenant.
    pub fn of_all_tenants(&self, name: &str) -> BTreeSet<V>
    where
        V: Ord,
    {
        self.0.values().filter_map(|names| names.get(name).copied()).collect()
    }

    pub fn get(&self, tenant: &str, name: &str) -> Option<V> {
        self.0.get(tenant)?.get(name).copied()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Index {
    pub task_names: Names<TaskId>,
    pub region_names: Names<RegionId>,
    pub task_groups: Names<TaskGroupId>,
    pub task_group_sizes: Tally<TaskGroupId>,
    /// The tasks on each processor blade, including failed tasks that still have a row.
    pub tasks_on: Relation<PartId, TaskId>,
    pub maps_of_task: Relation<TaskId, MapId>,
    pub maps_of_region: Relation<RegionId, MapId>,
    /// The snapshots of each backup's task.
    pub snapshots_of: Relation<TaskId, RegionId>,
    pub snapshot_holders: Tally<TaskId>,
    /// For each region, the regions that it is derived from.
    pub sources: Relation<RegionId, RegionId>,
    pub past_sources: Relation<TaskId, RegionId>,
    /// For each task, the number of its past sources and of its mappings for which [`can_link`] is true.
    pub linkable: Tally<TaskId>,
    /// Each tenant's rows of the derivation table: its links, plus the rows reserved for links that its running tasks
    /// may create.
    pub tenant_links: Tally<String>,
    /// For each blade, the mirror groups of which it is a member, the rebuild target or a former member.
    pub groups_on: Relation<PartId, GroupId>,
    pub pages_on: Tally<PartId>,
    /// For each tier and number of copies, the pages of the mirror groups that ask for that many there.
    pub pages_by_replicas: Tally<(Tier, u8)>,
    /// For each pipeline and blade, the number of mirror groups that use the link between them.
    pub links: Tally<(PipelineId, PartId)>,
    /// For each class and [`RegionInfo::is_on_disk`], the sum of the regions' [`RegionInfo::given_back`].
    pub given_back: Tally<(String, bool)>,
    pub tenant_tasks: Tally<String>,
    /// The number of each tenant's regions and volumes, including private regions.
    pub tenant_regions: Tally<String>,
    pub tenant_mappings: Tally<String>,
    pub tenant_groups: Tally<String>,
    pub tenant_memory: Tally<String>,
    pub tenant_storage: Tally<String>,
    /// The sum of the caps of each tenant's tasks, in bytes. `local_on` is the same sum for each processor blade.
    pub tenant_local: Tally<String>,
    pub local_on: Tally<PartId>,
    /// For each part, the fate classes of the tasks or mirror groups on it.
    pub classes_on: BTreeMap<PartId, Tally<String>>,
    /// Parts whose set of classes has changed during this command.
    pub reclassed: BTreeSet<PartId>,
    /// For each pipeline, the mirror groups that need a rebuild target and may be able to get one, the most urgent
    /// first.
    pub needy: Relation<PipelineId, (Need, GroupId)>,
    /// For each pipeline, urgency and [smallness](GroupRow::is_small), the number of mirror groups that have a rebuild target.
    pub rebuilding: Tally<(PipelineId, Need, bool)>,
    /// The hosts as they were at the end of the last command.
    pub hosts: Hosts,
    /// Groups whose copies are on fewer hosts than they could be.
    pub colocated: BTreeSet<GroupId>,
    /// Whether an event has reported that `colocated` is not empty, and it has not been empty since.
    pub colocation_announced: bool,
}

/// Each blade that holds data for a mirror group, listed once.
pub(crate) fn holders(row: &GroupRow) -> impl Iterator<Item = PartId> {
    let kept = || row.members.iter().map(|incarnation| incarnation.part).chain(row.former.iter().copied());
    kept().chain(row.rebuild_target.map(|incarnation| incarnation.part).filter(|new| kept().all(|part| part != *new)))
}

impl Index {
    pub fn of(state: &State) -> Self {
        let mut index = Self { hosts: Hosts::of(state), ..Self::default() };
        for (id, info) in &state.regions {
            index.region(Direction::In, *id, info);
        }
        for (id, row) in &state.view.tasks {
            index.task(Direction::In, *id, row, state.tasks.get(id));
        }
        for (id, row) in &state.view.mappings {
            index.mapping(Direction::In, state, *id, row);
        }
        for id in state.view.groups.keys() {
            index.group(Direction::In, state, *id);
        }
        for link in state.view.links.keys() {
            index.link(Direction::In, state, *link);
        }
        for past in &state.view.past_sources {
            index.past_source(Direction::In, state, *past);
        }
        index.reclassed.clear();
        index.colocation_announced = state.separates_copies() && !index.colocated.is_empty();
        index
    }

    /// The pages that the blades of `tier` would hold if each group had `copies(replicas)` copies.
    pub fn pages_wanted(&self, tier: Tier, copies: impl Fn(u8) -> u64) -> u64 {
        let of_tier = self.pages_by_replicas.0.iter().filter(|((it, _), _)| *it == tier);
        of_tier.map(|((_, replicas), pages)| pages * copies(*replicas)).sum()
    }

    fn class_on(&mut self, direction: Direction, part: PartId, class: &str) {
        let classes = self.classes_on.entry(part).or_default();
        if classes.count(direction, class, 1) {
            self.reclassed.insert(part);
        }
        if classes.0.is_empty() {
            self.classes_on.remove(&part);
        }
    }

    fn region(&mut self, direction: Direction, id: RegionId, info: &RegionInfo) {
        if info.kind != RegionKind::Private {
            self.region_names.link(direction, &info.tenant, &info.name, id);
        }
        let usage = if info.kind == RegionKind::Volume { &mut self.tenant_storage } else { &mut self.tenant_memory };
        usage.count(direction, &info.tenant, info.pages);
        self.given_back.count(direction, &(info.class.clone(), info.is_on_disk), info.given_back);
        self.tenant_regions.count(direction, &info.tenant, 1);
        if let Some(holder) = info.holder {
            self.snapshots_of.link(direction, holder, id);
            self.snapshot_holders.count(direction, &holder, 1);
        }
    }

    fn task(&mut self, direction: Direction, id: TaskId, row: &TaskRow, info: Option<&TaskInfo>) {
        self.tasks_on.link(direction, row.processor, id);
        let Some(info) = info else { return };
        self.task_names.link(direction, &info.tenant, &info.name, id);
        self.tenant_tasks.count(direction, &info.tenant, 1);
        self.tenant_local.count(direction, &info.tenant, info.local_bytes);
        self.local_on.count(direction, &row.processor, info.local_bytes);
        self.class_on(direction, row.processor, &info.class);
        if let (Some(task_group), Some(group)) = (row.task_group, &info.group)
            && self.task_group_sizes.count(direction, &task_group, 1)
        {
            self.task_groups.link(direction, &info.tenant, group, task_group);
        }
    }

    fn mapping(&mut self, direction: Direction, state: &State, id: MapId, row: &MappingRow) {
        self.tenant_mappings.count(direction, &state.regions[&row.region].tenant, 1);
        self.maps_of_task.link(direction, row.task, id);
        self.maps_of_region.link(direction, row.region, id);
        if can_link(row.rule) {
            self.count_linkable(direction, state, row.task, row.region);
        }
    }

    fn past_source(&mut self, direction: Direction, state: &State, PastSource { source, task }: PastSource) {
        self.past_sources.link(direction, task, source);
        self.count_linkable(direction, state, task, source);
    }

    fn count_linkable(&mut self, direction: Direction, state: &State, task: TaskId, region: RegionId) {
        let before = links_max(self.linkable.of(&task));
        self.linkable.count(direction, &task, 1);
        let reserved = links_max(self.linkable.of(&task)).abs_diff(before);
        self.tenant_links.count(direction, &state.regions[&region].tenant, reserved);
    }

    fn link(&mut self, direction: Direction, state: &State, link: Link) {
        self.sources.link(direction, link.derived, link.source);
        self.tenant_links.count(direction, &state.regions[&link.source].tenant, 1);
    }

    fn group(&mut self, direction: Direction, state: &State, id: GroupId) {
        let Some(row) = state.view.groups.get(&id) else { return };
        let region = &state.regions[&row.region];
        let pages = if region.holder.is_some() { 0 } else { row.pages.into() };
        for part in holders(row) {
            self.groups_on.link(direction, part, id);
            self.pages_on.count(direction, &part, pages);
            self.links.count(direction, &(row.pipeline, part), 1);
            self.class_on(direction, part, &region.class);
        }
        for aside in &row.aside {
            self.pages_on.count(direction, &aside.blade, pages);
        }
        self.tenant_groups.count(direction, &region.tenant, 1);
        for share in region.tiers(row.replicas) {
            self.pages_by_replicas.count(direction, &share, pages);
        }
        self.need(direction, state, id);
    }

    fn need(&mut self, direction: Direction, state: &State, id: GroupId) {
        let row = &state.view.groups[&id];
        if row.rebuild_target.is_some() {
            self.rebuilding.count(direction, &(row.pipeline, Need::of(state, row), row.is_small()), 1);
        }
        if let Some(need) = need(state, &self.hosts, id) {
            self.needy.link(direction, row.pipeline, (need, id));
        }
        if direction == Direction::Out {
            self.colocated.remove(&id);
        } else if self.hosts.colocated_on(state, row).is_some() {
            self.colocated.insert(id);
        }
    }
}

impl Rack {
    pub(crate) fn record(&mut self, change: Change) {
        self.state.view.change(&change);
        self.changes.push(change);
    }

    /// Runs `change`, which alters the info of the region that has these `groups`.
    pub(crate) fn with_groups_reindexed(&mut self, groups: &[GroupId], change: impl FnOnce(&mut Self)) {
        groups.iter().for_each(|id| self.index.group(Direction::Out, &self.state, *id));
        change(self);
        groups.iter().for_each(|id| self.index.group(Direction::In, &self.state, *id));
    }

    /// Runs `change`, which alters something outside the rows of `groups` that decides whether they need a rebuild
    /// target, and keeps their entries in the index up to date.
    pub(crate) fn with_needs_reindexed(&mut self, groups: &[GroupId], change: impl FnOnce(&mut Self)) {
        for id in groups {
            self.index.need(Direction::Out, &self.state, *id);
        }
        change(self);
        for id in groups {
            self.index.need(Direction::In, &self.state, *id);
        }
    }

    pub(crate) fn put_past_source(&mut self, past: PastSource, is_present: bool) {
        if self.view().past_sources.contains(&past) != is_present {
            self.index.past_source(if is_present { Direction::In } else { Direction::Out }, &self.state, past);
            self.record(Change::PastSource(past, is_present));
        }
    }

    pub(crate) fn put_part(&mut self, id: PartId, row: Option<PartRow>) {
        self.state.services.unsettled = true;
        self.with_needs_reindexed(&self.index.groups_on.list(id), |rack| rack.record(Change::Part(id, row)));
    }

    pub(crate) fn edit_part(&mut self, id: PartId, edit: impl FnOnce(&mut PartRow)) {
        let mut row = self.state.view.parts[&id].clone();
        edit(&mut row);
        if row != self.state.view.parts[&id] {
            self.put_part(id, Some(row));
        }
    }

    /// Sets or removes a task's row and its info, and returns the info that it had before. A failed task has a row but
    /// no info.
    pub(crate) fn put_task(&mut self, id: TaskId, row: Option<TaskRow>, info: Option<TaskInfo>) -> Option<TaskInfo> {
        let old = self.state.tasks.remove(&id);
        if let Some(row) = self.state.view.tasks.get(&id) {
            self.index.task(Direction::Out, id, row, old.as_ref());
        }
        if let Some(row) = &row {
            self.index.task(Direction::In, id, row, info.as_ref());
        }
        if let Some(info) = info {
            self.state.tasks.insert(id, info);
        }
        // A service may be waiting for the local memory that this frees.
        self.state.services.unsettled |= old.is_some() && self.has_waiting_service();
        self.record(Change::Task(id, row));
        old
    }

    /// Changes the local memory that a running task is charged for. The task's row does not change, so no part gets an
    /// update.
    pub(crate) fn set_local_bytes(&mut self, id: TaskId, bytes: u64) {
        let (row, info) = (&self.state.view.tasks[&id], self.state.tasks.get_mut(&id).expect("it is running"));
        self.index.task(Direction::Out, id, row, Some(info));
        let frees_some = std::mem::replace(&mut info.local_bytes, bytes) > bytes;
        self.index.task(Direction::In, id, row, Some(info));
        self.state.services.unsettled |= frees_some && self.has_waiting_service();
    }

    /// Sets or removes a region's row and info. The info must exist for as long as the region has any mirror group.
    pub(crate) fn put_region(&mut self, id: RegionId, region: Option<(RegionRow, RegionInfo)>) {
        if region.is_none() || !self.has(crate::Feature::LocksOutlastGrowth) {
            self.state.locks.remove(&id);
        }
        if let Some(old) = self.state.regions.remove(&id) {
            self.index.region(Direction::Out, id, &old);
        }
        let (row, info) = region.unzip();
        if let Some(info) = info {
            self.index.region(Direction::In, id, &info);
            self.state.regions.insert(id, info);
        }
        self.record(Change::Region(id, row));
    }

    pub(crate) fn edit_region(&mut self, id: RegionId, edit: impl FnOnce(&mut RegionRow)) {
        let mut row = self.state.view.regions[&id].clone();
        edit(&mut row);
        self.record(Change::Region(id, Some(row)));
    }

    pub(crate) fn put_mapping(&mut self, id: MapId, row: Option<MappingRow>) {
        if let Some(old) = self.state.view.mappings.get(&id) {
            self.index.mapping(Direction::Out, &self.state, id, old);
        }
        if let Some(row) = &row {
            self.index.mapping(Direction::In, &self.state, id, row);
        }
        self.record(Change::Mapping(id, row));
    }

    /// Adds a new link if `maker` names the task that created it, and otherwise removes an existing link.
    pub(crate) fn put_link(&mut self, link: Link, maker: Option<String>) {
        self.index.link(if maker.is_some() { Direction::In } else { Direction::Out }, &self.state, link);
        self.record(Change::Link(link, maker));
    }

    pub(crate) fn put_group(&mut self, id: GroupId, row: Option<GroupRow>) {
        self.index.group(Direction::Out, &self.state, id);
        self.state.repairs.group_changes(id, self.state.view.groups.get(&id), row.as_ref());
        self.record(Change::Group(id, row));
        self.index.group(Direction::In, &self.state, id);
    }

    /// Changes a group's row and raises its epoch, unless `edit` changes nothing.
    pub(crate) fn edit_group(&mut self, id: GroupId, edit: impl FnOnce(&mut GroupRow)) {
        let mut row = self.state.view.groups[&id].clone();
        edit(&mut row);
        if row != self.state.view.groups[&id] {
            row.epoch = Epoch(self.state.after(row.epoch.0));
            self.put_group(id, Some(row));
        }
    }
}
