//! Loads the controller's rows into the tables, at no more than the rate at which a hardware switch accepts rule
//! updates.
//!
//! Fences and holds are applied first, and cost only a few register words. New rows are loaded next, in id order. The
//! rows of fenced tasks are removed last.

use crate::tables::{MappingEntry, RegionEntry, Slot, Tables, TaskKey};
use arc_swap::ArcSwap;
use fatewire_wire::domain::{Domain, Edge, Touch};
use fatewire_wire::view::{Change, TaskState, Update, View};
use fatewire_wire::{MapId, RegionId, TaskId, Time};
use foldhash::fast::FixedState;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// The number of row updates that may be made in a burst, above the steady rate. Holds and fences may burst to twice
/// this number.
const BURST: u32 = 256;

/// When a domain has at least `LARGE_DOMAIN_TASKS` tasks, pipelines stop busy-polling for `POLLING_PAUSE`. The kernel
/// does not move a runnable task to a core on which a thread polls, so tasks queued behind a real-time thread elsewhere
/// would freeze, and get their notices, late.
const LARGE_DOMAIN_TASKS: usize = 64;
const POLLING_PAUSE: Duration = Duration::from_millis(150);

/// Limits the rate of table updates.
struct RateLimiter {
    each: Duration,
    /// The time at which all updates so far would be complete, if each took `each`.
    done_at: Time,
    total: u64,
}

impl RateLimiter {
    fn charge(&mut self, now: Time, updates: usize) {
        self.done_at = self.done_at.max(now) + self.each * u32::try_from(updates).unwrap_or(u32::MAX);
        self.total += updates as u64;
    }

    /// Charges for updates that could not wait for their turn. They use up the burst and no more, or a flood of commands
    /// could run up a debt that every later hold would have to wait out.
    fn charge_unqueued(&mut self, now: Time, updates: usize) {
        let limit = self.done_at.max(now + self.each * BURST);
        self.charge(now, updates);
        self.done_at = self.done_at.min(limit);
    }

    /// The time from which at most `ahead` updates are outstanding.
    fn within(&self, ahead: u32) -> Time {
        Time(0) + self.done_at.since(Time(0) + self.each * ahead)
    }
}

/// The free rows of a table. The lowest is allocated first, so that live rows occupy few words of the bit arrays.
struct Slots(BTreeSet<Slot>);

impl Slots {
    fn new(rows: u32) -> Self {
        Self((0..rows as usize).map(Slot).collect())
    }
}

enum Row {
    Task(TaskKey),
    Mapping(MapId),
    /// Pipelines reach a region only through its mappings, so it has no entry in the index. It still costs an update.
    Region,
}

pub struct Loader {
    tables: Arc<Tables>,
    tasks: HashMap<TaskId, TaskKey, FixedState>,
    regions: BTreeMap<RegionId, Arc<RegionEntry>>,
    mappings: HashMap<MapId, Arc<MappingEntry>, FixedState>,
    /// The regions that are held whatever the domain.
    doubted: BTreeSet<RegionId>,
    task_slots: Slots,
    region_slots: Slots,
    arriving: BTreeMap<u64, Row>,
    leaving: VecDeque<Row>,
    /// The value last written to the index's `complete_through`.
    published: u64,
    limiter: RateLimiter,
}

impl Loader {
    pub fn new(tables: Arc<Tables>) -> Self {
        let sizes = tables.sizes;
        Self {
            tables,
            tasks: HashMap::default(),
            regions: BTreeMap::new(),
            mappings: HashMap::default(),
            doubted: BTreeSet::new(),
            task_slots: Slots::new(sizes.tasks),
            region_slots: Slots::new(sizes.regions),
            arriving: BTreeMap::new(),
            leaving: VecDeque::new(),
            published: 0,
            limiter: RateLimiter {
                each: Duration::from_secs(1) / sizes.updates_per_second.max(1),
                done_at: Time(0),
                total: 0,
            },
        }
    }

    /// Returns the number of table updates made so far, and the number still waiting.
    pub fn progress(&self) -> (u64, u64) {
        (self.limiter.total, (self.arriving.len() + self.leaving.len()) as u64)
    }

    /// Charges the rate limiter for `updates` that were made outside the loader.
    pub fn charge(&mut self, now: Time, updates: usize) {
        self.limiter.charge_unqueued(now, updates);
    }

    /// The time at which all holds set so far would be in force on a hardware switch with this update rate.
    pub fn holds_bind_at(&self) -> Time {
        self.limiter.within(2 * BURST)
    }

    /// Applies `update` to the tables, or queues its rows for [`Loader::tick`]. `view` must already include the update.
    pub fn apply(&mut self, now: Time, view: &View, update: &Update) {
        let (mut tasks, mut regions, mut mappings) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for change in &update.changes {
            match change {
                Change::Task(id, _) => tasks.insert(*id),
                Change::Region(id, _) => regions.insert(*id),
                Change::Mapping(id, _) => mappings.insert(*id),
                Change::Meter(tenant, rate) => {
                    self.tables.set_meter(*tenant, *rate);
                    continue;
                }
                Change::Fabric(fabric) => {
                    self.tables.set_fabric(fabric.is_set());
                    continue;
                }
                Change::Part(..) => {
                    let slow = view.parts.iter().filter(|(_, row)| row.slow_by.is_some());
                    self.tables.slow_blades.store(Arc::new(slow.map(|(part, _)| *part).collect()));
                    continue;
                }
                Change::Active(_) | Change::Group(..) | Change::Service(..) => continue,
                Change::Link(..)
                | Change::PastSource(..)
                | Change::Pending(..)
                | Change::LocalQuota(..)
                | Change::Generations(_) => continue,
                Change::Tombstone(..) | Change::Cut(..) | Change::Era(_) | Change::Unlisted => continue,
            };
        }
        // Removals come first, so that new rows can use the slots that they free.
        let admitted = |id: &TaskId| view.tasks.get(id).is_some_and(|row| !matches!(row.state, TaskState::Failed(_)));
        self.fence(now, tasks.iter().filter(|id| !admitted(id)));
        for id in mappings.iter().filter(|id| !view.mappings.contains_key(id)) {
            self.remove_mapping(now, *id);
        }
        for id in regions.iter().filter(|id| !view.regions.contains_key(id)) {
            self.remove_region(*id);
        }
        for id in tasks.iter().filter(|id| admitted(id)) {
            self.add_task(now, *id);
        }
        for id in regions {
            self.write_region(now, view, id);
        }
        for id in mappings {
            self.add_mapping(view, id);
        }
        self.tables.changed();
    }

    fn fence<'a>(&mut self, now: Time, tasks: impl Iterator<Item = &'a TaskId>) {
        let keys: Vec<_> = tasks.filter_map(|id| self.tasks.remove(id)).collect();
        if !keys.is_empty() {
            self.limiter.charge(now, self.tables.fenced_tasks.add(keys.iter().map(|key| key.slot)));
        }
        for key in keys {
            self.arriving.remove(&key.id.0);
            self.leaving.push_back(Row::Task(key));
        }
    }

    fn remove_mapping(&mut self, now: Time, id: MapId) {
        let Some(entry) = self.mappings.remove(&id) else { return };
        self.arriving.remove(&id.0);
        if self.tasks.contains_key(&entry.task.id) {
            self.limiter.charge_unqueued(now, 1);
            self.unload(Row::Mapping(id));
        } else {
            self.leaving.push_back(Row::Mapping(id));
        }
    }

    fn remove_region(&mut self, id: RegionId) {
        let Some(entry) = self.regions.remove(&id) else { return };
        self.arriving.remove(&id.0);
        self.region_slots.0.insert(entry.slot);
        self.leaving.push_back(Row::Region);
    }

    fn add_task(&mut self, now: Time, id: TaskId) {
        if self.tasks.contains_key(&id) {
            return;
        }
        while self.task_slots.0.is_empty() {
            let row = self.leaving.pop_front().expect("the controller admits no more tasks than the table holds");
            self.limiter.charge_unqueued(now, 1);
            self.unload(row);
        }
        let key = TaskKey { id, slot: self.task_slots.0.pop_first().expect("just checked") };
        self.tables.admitted[key.slot.0].store(id.0, SeqCst);
        self.tasks.insert(id, key);
        self.arriving.insert(id.0, Row::Task(key));
    }

    fn write_region(&mut self, now: Time, view: &View, id: RegionId) {
        let Some(row) = view.regions.get(&id) else { return };
        let Some(entry) = self.regions.get(&id) else {
            let slot =
                self.region_slots.0.pop_first().expect("the controller makes no more regions than the table holds");
            self.regions.insert(id, Arc::new(RegionEntry { slot, row: ArcSwap::from_pointee(row.clone()) }));
            self.arriving.insert(id.0, Row::Region);
            return;
        };
        if entry.row.load().generation != row.generation {
            for mapping in self.mappings.values().filter(|mapping| Arc::ptr_eq(&mapping.region, entry)) {
                mapping.begin(row.generation);
            }
        }
        entry.row.store(Arc::new(row.clone()));
        self.limiter.charge_unqueued(now, 1);
    }

    fn add_mapping(&mut self, view: &View, id: MapId) {
        let Some(row) = view.mappings.get(&id).filter(|_| !self.mappings.contains_key(&id)) else { return };
        let (task, region) = (self.tasks[&row.task], self.regions[&row.region].clone());
        self.mappings.insert(id, Arc::new(MappingEntry::new(task, region, row.rule.dies_when_hurt)));
        self.arriving.insert(id.0, Row::Mapping(id));
    }

    fn load(&mut self, row: &Row) {
        match row {
            Row::Task(key) => _ = self.tables.index_mut().tasks.insert(key.id, *key),
            Row::Mapping(id) => _ = self.tables.index_mut().mappings.insert(*id, self.mappings[id].clone()),
            Row::Region => {}
        }
    }

    fn unload(&mut self, row: Row) {
        match row {
            Row::Task(key) => {
                self.tables.index_mut().tasks.remove(&key.id);
                self.tables.admitted[key.slot.0].store(0, SeqCst);
                self.tables.fenced_tasks.clear(key.slot);
                self.tables.held_tasks.clear(key.slot);
                self.task_slots.0.insert(key.slot);
            }
            Row::Mapping(id) => {
                let removed = self.tables.index_mut().mappings.remove(&id);
                if let Some(entry) = removed {
                    entry.gone.store(true, SeqCst);
                }
            }
            Row::Region => {}
        }
    }

    /// Loads and removes as many queued rows as the rate allows. Returns the time at which to call again.
    pub fn tick(&mut self, now: Time, view: &View) -> Time {
        while self.limiter.within(BURST) <= now {
            if let Some((_, row)) = self.arriving.pop_first() {
                self.load(&row);
            } else if let Some(row) = self.leaving.pop_front() {
                self.unload(row);
            } else {
                break;
            }
            self.limiter.charge(now, 1);
        }
        let complete_through = self.arriving.first_key_value().map_or(view.last_id, |(id, _)| id - 1);
        if std::mem::replace(&mut self.published, complete_through) != complete_through {
            self.tables.index_mut().complete_through = complete_through;
            self.tables.changed();
        }
        if self.progress().1 == 0 { Time::NEVER } else { self.limiter.within(BURST - BURST / 8) }
    }

    /// Returns the reads and writes recorded for `mapping`, or `None` if the mapping is unknown.
    pub fn touch(&self, mapping: MapId) -> Option<Touch> {
        let (generation, edge) = self.mappings.get(&mapping)?.edge();
        Some(Touch { mapping, generation, edge })
    }

    pub fn edge(&self, mapping: MapId) -> Edge {
        self.touch(mapping).map_or(Edge::NONE, |touch| touch.edge)
    }

    /// Merges in a touch that a processor or a blade reported after a failover. A generation that is later than the
    /// region's is one that a recovery of the controller has forgotten, so its touches count in the present one.
    pub fn restore(&self, touch: &Touch) {
        if let Some(entry) = self.mappings.get(&touch.mapping) {
            entry.restore(&Touch { generation: touch.generation.min(entry.edge().0), ..*touch });
        }
    }

    /// Holds `regions`, in place of those of the last call, beside the domain that is `held` already.
    pub fn hold_doubted(&mut self, now: Time, regions: BTreeSet<RegionId>, held: &Domain) {
        if regions != self.doubted {
            self.doubted = regions;
            self.hold(now, held, true);
        }
    }

    /// Sets the hold bits of `domain` and of the doubted regions. If `only` is true, it also clears all other hold bits.
    pub fn hold(&mut self, now: Time, domain: &Domain, only: bool) {
        let tables = &self.tables;
        if domain.failed.len() >= LARGE_DOMAIN_TASKS {
            tables.pause_polling(now + POLLING_PAUSE);
        }
        let region = |id| self.regions.get(id).map(|entry| entry.slot);
        let arrays: [(_, Vec<_>); 3] = [
            (&tables.held_tasks, domain.failed.keys().filter_map(|id| Some(self.tasks.get(id)?.slot)).collect()),
            (&tables.held_regions, domain.broken.keys().chain(&self.doubted).filter_map(region).collect()),
            (&tables.hurt_regions, domain.hurt.keys().filter_map(region).collect()),
        ];
        for (bits, slots) in arrays {
            self.limiter.charge(now, if only { bits.replace(slots) } else { bits.add(slots) });
        }
        tables.changed();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::view::TableSizes;

    #[test]
    fn a_flood_of_new_groups_delays_no_hold() {
        let (mut loader, now) = (Loader::new(Tables::new(TableSizes::default())), Time(1_000_000_000));
        for _ in 0..1000 {
            loader.charge(now, 256);
        }
        assert!(loader.holds_bind_at() <= now);
        assert_eq!(loader.progress(), (256_000, 0));
    }
}
