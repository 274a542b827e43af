//! The match-action tables, which the supervisor writes and every pipeline reads.
//!
//! Holding or fencing a task is one bit of a register array, so a domain of thousands takes a few dozen word writes.
//!
//! A hold needs no help from the pipelines. A pipeline records a touch and *then* looks at the hold bits; the
//! supervisor sets hold bits and *then* reads the touches, until a pass finds nothing new. All of these are
//! sequentially consistent, so either the supervisor sees the touch or the pipeline sees the hold.

use crate::Map;
use arc_swap::{ArcSwap, ArcSwapOption};
use fatewire_wire::domain::{Edge, Touch};
use fatewire_wire::view::{RegionRow, TableSizes};
use fatewire_wire::{Generation, MapId, SwitchEpoch, TaskId, Time};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// A row number of the task or the region table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot(pub usize);

/// One bit for each row of a table.
pub(crate) struct Bits(Box<[AtomicU64]>);

impl Bits {
    fn new(rows: u32) -> Self {
        Self((0..rows.div_ceil(64)).map(|_| AtomicU64::new(0)).collect())
    }

    pub fn get(&self, Slot(slot): Slot) -> bool {
        self.0[slot / 64].load(SeqCst) >> (slot % 64) & 1 == 1
    }

    fn words(&self, slots: impl IntoIterator<Item = Slot>) -> Vec<u64> {
        let mut words = vec![0; self.0.len()];
        slots.into_iter().for_each(|Slot(slot)| words[slot / 64] |= 1 << (slot % 64));
        words
    }

    /// Sets these bits, and returns how many words that changed.
    pub fn add(&self, slots: impl IntoIterator<Item = Slot>) -> usize {
        let words = self.0.iter().zip(self.words(slots));
        words.filter(|(word, bits)| *bits != 0 && word.fetch_or(*bits, SeqCst) & bits != *bits).count()
    }

    /// Leaves exactly these bits set, and returns how many words that changed.
    pub fn replace(&self, slots: impl IntoIterator<Item = Slot>) -> usize {
        self.0.iter().zip(self.words(slots)).filter(|(word, bits)| word.swap(*bits, SeqCst) != *bits).count()
    }

    pub fn clear(&self, Slot(slot): Slot) {
        self.0[slot / 64].fetch_and(!(1 << (slot % 64)), SeqCst);
    }
}

/// A row of the admission table, with the id that it must still carry.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TaskKey {
    pub id: TaskId,
    pub slot: Slot,
}

/// Whether a task's requests pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Admitted,
    Held,
    Fenced,
}

/// A row of the protection table.
pub(crate) struct RegionEntry {
    pub slot: Slot,
    pub row: ArcSwap<RegionRow>,
}

/// A row of the touch table, reserved when the region is mapped.
pub(crate) struct MappingEntry {
    pub task: TaskKey,
    pub region: Arc<RegionEntry>,
    pub dies_when_hurt: bool,
    /// The mapping has ended. Pipelines that have cached the row look here.
    pub gone: AtomicBool,
    /// The generation in the upper half, and the edge's bits in the lowest byte.
    cell: AtomicU64,
}

fn unpack(cell: u64) -> (Generation, Edge) {
    (Generation((cell >> 32) as u32), Edge(cell.to_le_bytes()[0]))
}

impl MappingEntry {
    pub fn new(task: TaskKey, region: Arc<RegionEntry>, dies_when_hurt: bool) -> Self {
        let cell = AtomicU64::new(u64::from(region.row.load().generation.0) << 32);
        Self { task, region, dies_when_hurt, gone: AtomicBool::new(false), cell }
    }

    pub fn edge(&self) -> (Generation, Edge) {
        unpack(self.cell.load(SeqCst))
    }

    /// Drops the edge.
    pub fn begin(&self, generation: Generation) {
        self.cell.store(u64::from(generation.0) << 32, SeqCst);
    }

    /// Adds what one end of the edge remembers, unless that is from before the edge was dropped.
    pub fn restore(&self, touch: &Touch) {
        if touch.generation == self.edge().0 {
            self.cell.fetch_or(u64::from(touch.edge.0 & Edge::TOUCHED.0), SeqCst);
        }
    }
}

/// The rows that pipelines look up by id, once each.
#[derive(Default)]
pub(crate) struct Index {
    pub tasks: Map<TaskId, TaskKey>,
    pub mappings: Map<MapId, Arc<MappingEntry>>,
    /// An id up to this one that is absent has gone for good. A greater one may be on its way.
    pub complete_through: u64,
}

/// The tables of one switch.
pub struct Tables {
    pub(crate) sizes: TableSizes,
    switch_epoch: AtomicU32,
    lease: AtomicU64,
    stamp: AtomicU64,
    /// Until this time, a large domain's tasks need the cores to freeze and to hear their notices.
    polling_resumes: AtomicU64,
    rebuilds_resume: AtomicU64,
    index: RwLock<Index>,
    /// What the supervisor knows to be wrong, and whose fault that is.
    pub(crate) diagnosis: ArcSwapOption<String>,
    /// The allow-list: the task that each row admits. Ids are never reused, so a fence takes no room.
    pub(crate) admitted: Box<[AtomicU64]>,
    pub(crate) held_tasks: Bits,
    pub(crate) fenced_tasks: Bits,
    /// Regions that are about to break.
    pub(crate) held_regions: Bits,
    /// Regions with a copy on a blade that is about to be declared dead.
    pub(crate) hurt_regions: Bits,
}

impl Tables {
    /// Empty tables of these sizes, for a switch that is not active.
    pub fn new(sizes: TableSizes) -> Arc<Self> {
        Arc::new(Self {
            sizes,
            switch_epoch: AtomicU32::new(0),
            lease: AtomicU64::new(0),
            stamp: AtomicU64::new(0),
            polling_resumes: AtomicU64::new(0),
            rebuilds_resume: AtomicU64::new(0),
            index: RwLock::default(),
            diagnosis: ArcSwapOption::empty(),
            admitted: (0..sizes.tasks).map(|_| AtomicU64::new(0)).collect(),
            held_tasks: Bits::new(sizes.tasks),
            fenced_tasks: Bits::new(sizes.tasks),
            held_regions: Bits::new(sizes.regions),
            hurt_regions: Bits::new(sizes.regions),
        })
    }

    pub(crate) fn index(&self) -> RwLockReadGuard<'_, Index> {
        self.index.read().expect("a panic ends the process")
    }

    pub(crate) fn index_mut(&self) -> RwLockWriteGuard<'_, Index> {
        self.index.write().expect("a panic ends the process")
    }

    /// The reason why a request waits, with what the supervisor knows of the cause.
    pub fn explain(&self, reason: &str) -> String {
        self.diagnosis.load().as_ref().map_or_else(|| reason.to_owned(), |diagnosis| format!("{reason}; {diagnosis}"))
    }

    /// This switch's switch epoch, once it has been promoted.
    pub(crate) fn switch_epoch(&self) -> Option<SwitchEpoch> {
        Some(SwitchEpoch(self.switch_epoch.load(SeqCst))).filter(|switch_epoch| switch_epoch.0 != 0)
    }

    pub(crate) fn begin_switch_epoch(&self, switch_epoch: SwitchEpoch) {
        self.switch_epoch.store(switch_epoch.0, SeqCst);
    }

    pub(crate) fn leased(&self, now: Time) -> bool {
        now.0 < self.lease.load(SeqCst)
    }

    pub(crate) fn set_lease(&self, until: Time) {
        self.lease.store(until.0, SeqCst);
    }

    pub(crate) fn is_polling_paused(&self, now: Time) -> bool {
        now.0 < self.polling_resumes.load(SeqCst)
    }

    pub(crate) fn pause_polling(&self, until: Time) {
        self.polling_resumes.store(until.0, SeqCst);
    }

    /// No rebuild starts a chunk before this.
    pub(crate) fn rebuilds_resume(&self) -> Time {
        Time(self.rebuilds_resume.load(SeqCst))
    }

    pub(crate) fn pause_rebuilds(&self, until: Time) {
        self.rebuilds_resume.store(until.0, SeqCst);
    }

    /// Rises whenever a request that had to wait might now pass.
    pub(crate) fn stamp(&self) -> u64 {
        self.stamp.load(SeqCst)
    }

    pub(crate) fn changed(&self) {
        self.stamp.fetch_add(1, SeqCst);
    }

    pub(crate) fn access(&self, task: TaskKey) -> Access {
        // The supervisor clears each of these marks only after setting the next, so no task slips between two of them.
        let held = self.held_tasks.get(task.slot);
        if self.fenced_tasks.get(task.slot) || self.admitted[task.slot.0].load(SeqCst) != task.id.0 {
            Access::Fenced
        } else if held {
            Access::Held
        } else {
            Access::Admitted
        }
    }

    /// Whether a hold stops requests through this mapping. A hurt region stops only those whom a touch would kill.
    pub(crate) fn holds(&self, mapping: &MappingEntry) -> bool {
        let region = mapping.region.slot;
        self.held_regions.get(region)
            || (mapping.dies_when_hurt && self.hurt_regions.get(region))
            || self.access(mapping.task) != Access::Admitted
    }

    /// Records a touch, and returns its generation. `None` means that a hold raced it, and the request must wait.
    pub(crate) fn touch(&self, mapping: &MappingEntry, edge: Edge) -> Option<Generation> {
        let (generation, known) = mapping.edge();
        if known | edge == known {
            return Some(generation);
        }
        let (generation, _) = unpack(mapping.cell.fetch_or(u64::from(edge.0), SeqCst));
        (!self.holds(mapping)).then_some(generation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::view::RegionState;
    use std::sync::Barrier;

    #[test]
    fn a_touch_that_races_a_hold_is_seen_or_stopped() {
        const ROWS: u32 = 20_000;
        let tables = Tables::new(TableSizes { tasks: ROWS, ..TableSizes::default() });
        let row = RegionRow { state: RegionState::Sound, generation: Generation(0), extents: Vec::new() };
        let region = Arc::new(RegionEntry { slot: Slot(0), row: ArcSwap::from_pointee(row) });
        let mapping = |slot| MappingEntry::new(TaskKey { id: TaskId(0), slot: Slot(slot) }, region.clone(), false);
        let mappings: Vec<_> = (0..ROWS as usize).map(mapping).collect();
        // The two threads walk the rows in opposite directions, so each wins some and they meet in between.
        let start = Barrier::new(2);
        let (passed, seen) = std::thread::scope(|scope| {
            let pipeline = scope.spawn(|| {
                start.wait();
                mappings.iter().map(|mapping| tables.touch(mapping, Edge::WROTE).is_some()).collect::<Vec<_>>()
            });
            start.wait();
            let hold = |mapping: &MappingEntry| {
                tables.held_tasks.add([mapping.task.slot]);
                mapping.edge().1 == Edge::WROTE
            };
            let seen: Vec<_> = mappings.iter().rev().map(hold).collect();
            (pipeline.join().unwrap(), seen)
        });
        assert!(passed.iter().zip(seen.iter().rev()).all(|(passed, seen)| !passed || *seen));
        assert!(mappings.iter().all(|mapping| tables.holds(mapping)));
    }

    #[test]
    fn holding_thousands_of_tasks_changes_a_few_words() {
        let tables = Tables::new(TableSizes::default());
        assert_eq!(tables.held_tasks.add((0..3000).map(Slot)), 47);
        assert_eq!(tables.held_tasks.add((0..3000).map(Slot)), 0);
        assert_eq!(tables.held_tasks.replace((0..64).map(Slot)), 46);
    }
}
