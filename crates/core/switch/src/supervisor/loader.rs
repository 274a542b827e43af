//! Loads the controller's rows into the tables, no faster than a real switch takes rule updates.
//!
//! Fences and holds go first, as a few register words. New rows come next, in id order. The rows of tasks that have
//! been fenced are cleared away last.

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

/// Updates that rows may run ahead of the rate. Holds and fences may run as far ahead again.
const BURST: u32 = 256;

/// Pipelines stop polling for this long once so many tasks are held. The kernel moves no waiting task to a core on which
/// a thread polls, so those that queue behind a real-time thread would be the last to freeze and to hear.
const CROWD_TASKS: usize = 64;
const CROWD_SPAN: Duration = Duration::from_millis(150);

/// Spaces table updates out in time.
struct RateLimiter {
    each: Duration,
    /// When the updates so far would have finished at the rate.
    done_at: Time,
    total: u64,
}

impl RateLimiter {
    fn charge(&mut self, now: Time, updates: usize) {
        self.done_at = self.done_at.max(now) + self.each * u32::try_from(updates).unwrap_or(u32::MAX);
        self.total += updates as u64;
    }

    /// When no more than `ahead` updates will be outstanding.
    fn within(&self, ahead: u32) -> Time {
        Time(0) + self.done_at.since(Time(0) + self.each * ahead)
    }
}

/// Free rows, lowest first, so that live rows share few words.
struct Slots(BTreeSet<Slot>);

impl Slots {
    fn new(rows: u32) -> Self {
        Self((0..rows as usize).map(Slot).collect())
    }
}

enum Row {
    Task(TaskKey),
    Mapping(MapId),
    /// Reached only through its mappings, so it needs no place in the index.
    Region,
}

pub struct Loader {
    tables: Arc<Tables>,
    tasks: HashMap<TaskId, TaskKey, FixedState>,
    regions: BTreeMap<RegionId, Arc<RegionEntry>>,
    mappings: HashMap<MapId, Arc<MappingEntry>, FixedState>,
    task_slots: Slots,
    region_slots: Slots,
    arriving: BTreeMap<u64, Row>,
    leaving: VecDeque<Row>,
    /// The index's `complete_through`.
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

    /// Updates made, and updates waiting.
    pub fn progress(&self) -> (u64, u64) {
        (self.limiter.total, (self.arriving.len() + self.leaving.len()) as u64)
    }

    /// Counts updates made elsewhere against the rate.
    pub fn charge(&mut self, now: Time, updates: usize) {
        self.limiter.charge(now, updates);
    }

    /// When the holds set so far would all be in force on a switch of this rate.
    pub fn holds_bind_at(&self) -> Time {
        self.limiter.within(2 * BURST)
    }

    /// Follows an update that `view` has just taken.
    pub fn apply(&mut self, now: Time, view: &View, update: &Update) {
        let (mut tasks, mut regions, mut mappings) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for change in &update.changes {
            match change {
                Change::Task(id, _) => tasks.insert(*id),
                Change::Region(id, _) => regions.insert(*id),
                Change::Mapping(id, _) => mappings.insert(*id),
                Change::Active(_) | Change::Part(..) | Change::Group(..) | Change::Service(..) => continue,
                Change::Link(..) | Change::Pending(..) | Change::Fabric(_) => continue,
            };
        }
        // Whatever has gone goes first, so that its room is there for what comes.
        let admitted = |id: &TaskId| view.tasks.get(id).is_some_and(|row| !matches!(row.state, TaskState::Failed(_)));
        self.fence(now, tasks.iter().filter(|id| !admitted(id)));
        mappings.iter().filter(|id| !view.mappings.contains_key(id)).for_each(|id| self.remove_mapping(now, *id));
        regions.iter().filter(|id| !view.regions.contains_key(id)).for_each(|id| self.remove_region(*id));
        tasks.iter().filter(|id| admitted(id)).for_each(|id| self.add_task(now, *id));
        regions.iter().for_each(|id| self.write_region(now, view, *id));
        mappings.iter().for_each(|id| self.add_mapping(view, *id));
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
            self.unload(now, Row::Mapping(id));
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
            self.unload(now, row);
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
            let mappings = self.mappings.values().filter(|mapping| Arc::ptr_eq(&mapping.region, entry));
            mappings.for_each(|mapping| mapping.begin(row.generation));
        }
        entry.row.store(Arc::new(row.clone()));
        self.limiter.charge(now, 1);
    }

    fn add_mapping(&mut self, view: &View, id: MapId) {
        let Some(row) = view.mappings.get(&id).filter(|_| !self.mappings.contains_key(&id)) else { return };
        let (task, region) = (self.tasks[&row.task], self.regions[&row.region].clone());
        self.mappings.insert(id, Arc::new(MappingEntry::new(task, region, row.rule.dies_when_hurt)));
        self.arriving.insert(id.0, Row::Mapping(id));
    }

    fn load(&mut self, now: Time, row: &Row) {
        self.limiter.charge(now, 1);
        match row {
            Row::Task(key) => _ = self.tables.index_mut().tasks.insert(key.id, *key),
            Row::Mapping(id) => _ = self.tables.index_mut().mappings.insert(*id, self.mappings[id].clone()),
            Row::Region => {}
        }
    }

    fn unload(&mut self, now: Time, row: Row) {
        self.limiter.charge(now, 1);
        match row {
            Row::Task(key) => {
                self.tables.index_mut().tasks.remove(&key.id);
                self.tables.admitted[key.slot.0].store(0, SeqCst);
                self.tables.fenced_tasks.clear(key.slot);
                self.tables.held_tasks.clear(key.slot);
                self.task_slots.0.insert(key.slot);
            }
            Row::Mapping(id) => {
                let entry = self.tables.index_mut().mappings.remove(&id);
                entry.into_iter().for_each(|entry| entry.gone.store(true, SeqCst));
            }
            Row::Region => {}
        }
    }

    /// Does as much waiting work as the rate allows, and returns when to do more.
    pub fn tick(&mut self, now: Time, view: &View) -> Time {
        while self.limiter.within(BURST) <= now {
            if let Some((_, row)) = self.arriving.pop_first() {
                self.load(now, &row);
            } else if let Some(row) = self.leaving.pop_front() {
                self.unload(now, row);
            } else {
                break;
            }
        }
        let complete_through = self.arriving.first_key_value().map_or(view.last_id, |(id, _)| id - 1);
        if std::mem::replace(&mut self.published, complete_through) != complete_through {
            self.tables.index_mut().complete_through = complete_through;
            self.tables.changed();
        }
        if self.progress().1 == 0 { Time::NEVER } else { self.limiter.within(BURST - BURST / 8) }
    }

    /// What has been done through a mapping.
    pub fn touch(&self, mapping: MapId) -> Option<Touch> {
        let (generation, edge) = self.mappings.get(&mapping)?.edge();
        Some(Touch { mapping, generation, edge })
    }

    pub fn edge(&self, mapping: MapId) -> Edge {
        self.touch(mapping).map_or(Edge::NONE, |touch| touch.edge)
    }

    /// Takes in what one end of an edge remembers.
    pub fn restore(&self, touch: &Touch) {
        self.mappings.get(&touch.mapping).into_iter().for_each(|entry| entry.restore(touch));
    }

    /// Holds `domain`. If `only`, every other hold lifts.
    pub fn hold(&mut self, now: Time, domain: &Domain, only: bool) {
        let tables = &self.tables;
        if domain.failed.len() >= CROWD_TASKS {
            tables.pause_polling(now + CROWD_SPAN);
        }
        let region = |id| self.regions.get(id).map(|entry| entry.slot);
        let arrays: [(_, Vec<_>); 3] = [
            (&tables.held_tasks, domain.failed.keys().filter_map(|id| Some(self.tasks.get(id)?.slot)).collect()),
            (&tables.held_regions, domain.broken.keys().filter_map(region).collect()),
            (&tables.hurt_regions, domain.hurt.keys().filter_map(region).collect()),
        ];
        for (bits, slots) in arrays {
            self.limiter.charge(now, if only { bits.replace(slots) } else { bits.add(slots) });
        }
        tables.changed();
    }
}
