//! The match-action tables, which the supervisor writes and every pipeline reads.
//!
//! Holding or fencing a task is one bit of a register array, so a domain of thousands takes a few dozen word writes.
//!
//! A hold needs no help from the pipelines. A pipeline records a touch and *then* looks at the hold bits; the
//! supervisor sets hold bits and *then* reads the touches, until a pass finds nothing new. All of these are
//! sequentially consistent, so either the supervisor sees the touch or the pipeline sees the hold.

use crate::Map;
use crate::meter::Meter;
use arc_swap::{ArcSwap, ArcSwapOption};
use fatewire_wire::domain::{Edge, Touch};
use fatewire_wire::view::{RegionRow, TableSizes};
use fatewire_wire::{Generation, MapId, PartId, SwitchEpoch, TaskId, TenantId, Time};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// The index of a row in the task table or the region table.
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
        for Slot(slot) in slots {
            words[slot / 64] |= 1 << (slot % 64);
        }
        words
    }

    /// Sets the bits of `slots`, and returns the number of words that changed.
    pub fn add(&self, slots: impl IntoIterator<Item = Slot>) -> usize {
        let words = self.0.iter().zip(self.words(slots));
        words.filter(|(word, bits)| *bits != 0 && word.fetch_or(*bits, SeqCst) & bits != *bits).count()
    }

    /// Sets the bits of `slots` and clears all others. Returns the number of words that changed.
    pub fn replace(&self, slots: impl IntoIterator<Item = Slot>) -> usize {
        self.0.iter().zip(self.words(slots)).filter(|(word, bits)| word.swap(*bits, SeqCst) != *bits).count()
    }

    pub fn clear(&self, Slot(slot): Slot) {
        self.0[slot / 64].fetch_and(!(1 << (slot % 64)), SeqCst);
    }
}

/// A task's row in the admission table. Rows are reused, so the key is valid only while `Tables::admitted` has `id` at
/// `slot`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TaskKey {
    pub id: TaskId,
    pub slot: Slot,
}

/// What the switch does with a task's requests: it serves them, makes them wait, or refuses them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Admitted,
    Held,
    Fenced,
}

/// A region's row in the protection table, which has its state and its extents.
pub(crate) struct RegionEntry {
    pub slot: Slot,
    pub row: ArcSwap<RegionRow>,
}

/// A mapping's row in the touch table, which records whether the task has read or written the region. The row is
/// allocated when the task maps the region.
pub(crate) struct MappingEntry {
    pub task: TaskKey,
    pub region: Arc<RegionEntry>,
    pub dies_when_hurt: bool,
    /// Set when the mapping ends, so that pipelines which have cached this entry stop using it.
    pub gone: AtomicBool,
    /// The region's [`Generation`] in the upper 32 bits, and the mapping's [`Edge`] in the lowest byte.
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

    /// Clears the recorded reads and writes, because the region has entered a new `generation`.
    pub fn begin(&self, generation: Generation) {
        self.cell.store(u64::from(generation.0) << 32, SeqCst);
    }

    /// Merges in a touch that a processor or a blade reported after a failover. A touch from another generation is
    /// ignored.
    pub fn restore(&self, touch: &Touch) {
        if touch.generation == self.edge().0 {
            self.cell.fetch_or(u64::from(touch.edge.0 & Edge::TOUCHED.0), SeqCst);
        }
    }
}

/// Finds rows by id. It is behind a lock, so each pipeline caches the mappings that it has looked up.
#[derive(Default)]
pub(crate) struct Index {
    pub tasks: Map<TaskId, TaskKey>,
    pub mappings: Map<MapId, Arc<MappingEntry>>,
    /// Every live row with an id up to this one is loaded, so such an id that is absent will never appear. The row of a
    /// greater id may still arrive.
    pub complete_through: u64,
}

pub(crate) type Meters = Map<TenantId, Arc<Meter>>;

/// The tables of one switch.
pub struct Tables {
    pub(crate) sizes: TableSizes,
    switch_epoch: AtomicU64,
    lease: AtomicU64,
    stamp: AtomicU64,
    /// Pipelines do not busy-poll before this time, because the tasks of a large domain need the cores to freeze and to
    /// receive their notices.
    polling_resumes: AtomicU64,
    rebuilds_resume: AtomicU64,
    has_fabric: AtomicBool,
    carried: AtomicU64,
    index: RwLock<Index>,
    pub(crate) meters: ArcSwap<Meters>,
    /// The supervisor's description of what is wrong and which part is at fault. See [`Tables::explain`].
    pub(crate) diagnosis: ArcSwapOption<String>,
    /// The blades that reads avoid, because their rows call them slow.
    pub(crate) slow_blades: ArcSwap<Vec<PartId>>,
    /// The id of the task that each row admits. Task ids are never reused, so a task stays fenced after its row is
    /// freed.
    pub(crate) admitted: Box<[AtomicU64]>,
    pub(crate) held_tasks: Bits,
    pub(crate) fenced_tasks: Bits,
    /// The regions that will be lost or tainted if the pending declaration commits, or a group's doubt of its copies.
    pub(crate) held_regions: Bits,
    /// Regions with a copy on a blade that is about to be declared dead.
    pub(crate) hurt_regions: Bits,
}

impl Tables {
    /// Creates empty tables of the given sizes. The switch serves nothing until it is promoted and has a lease.
    pub fn new(sizes: TableSizes) -> Arc<Self> {
        Arc::new(Self {
            sizes,
            switch_epoch: AtomicU64::new(0),
            lease: AtomicU64::new(0),
            stamp: AtomicU64::new(0),
            polling_resumes: AtomicU64::new(0),
            rebuilds_resume: AtomicU64::new(0),
            has_fabric: AtomicBool::new(false),
            carried: AtomicU64::new(0),
            index: RwLock::default(),
            meters: ArcSwap::default(),
            diagnosis: ArcSwapOption::empty(),
            slow_blades: ArcSwap::default(),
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

    /// Whether the rack emulates a slower fabric.
    pub(crate) fn has_fabric(&self) -> bool {
        self.has_fabric.load(SeqCst)
    }

    pub(crate) fn set_fabric(&self, is_set: bool) {
        self.has_fabric.store(is_set, SeqCst);
    }

    /// Limits a tenant to so many bytes a second, or lifts its limit.
    pub(crate) fn set_meter(&self, tenant: TenantId, rate: Option<u64>) {
        let mut meters = Meters::clone(&self.meters.load());
        match rate {
            Some(rate) => meters.insert(tenant, Arc::new(Meter::new(rate))),
            None => meters.remove(&tenant),
        };
        self.meters.store(Arc::new(meters));
        self.changed();
    }

    /// Returns `reason`, which says why a request waits, followed by the supervisor's diagnosis if there is one.
    pub fn explain(&self, reason: &str) -> String {
        self.diagnosis.load().as_ref().map_or_else(|| reason.to_owned(), |diagnosis| format!("{reason}; {diagnosis}"))
    }

    /// The epoch in which this switch is active, or `None` on a standby.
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

    /// The time before which no rebuild may start to copy a chunk.
    pub(crate) fn rebuilds_resume(&self) -> Time {
        Time(self.rebuilds_resume.load(SeqCst))
    }

    pub(crate) fn pause_rebuilds(&self, until: Time) {
        self.rebuilds_resume.store(until.0, SeqCst);
    }

    /// The bytes that the pipelines have received or served so far. Each adds its own every few milliseconds.
    pub(crate) fn carried(&self) -> u64 {
        self.carried.load(SeqCst)
    }

    pub(crate) fn add_carried(&self, bytes: u64) {
        self.carried.fetch_add(bytes, SeqCst);
    }

    /// A counter that [`Tables::changed`] increments whenever a waiting request might now pass. Pipelines poll it.
    pub(crate) fn stamp(&self) -> u64 {
        self.stamp.load(SeqCst)
    }

    pub(crate) fn changed(&self) {
        self.stamp.fetch_add(1, SeqCst);
    }

    pub(crate) fn access(&self, task: TaskKey) -> Access {
        // The supervisor sets the fence bit before it clears the hold bit, and clears `admitted` before it clears the
        // fence bit. Reading the three in this order means that a task on its way from held to fenced is never seen as
        // admitted.
        let held = self.held_tasks.get(task.slot);
        if self.fenced_tasks.get(task.slot) || self.admitted[task.slot.0].load(SeqCst) != task.id.0 {
            Access::Fenced
        } else if held {
            Access::Held
        } else {
            Access::Admitted
        }
    }

    /// Whether a hold or a fence blocks requests through `mapping`. A hurt region, which is about to lose one of its
    /// copies, blocks only the mappings with `dies_when_hurt`.
    pub(crate) fn holds(&self, mapping: &MappingEntry) -> bool {
        let region = mapping.region.slot;
        self.held_regions.get(region)
            || (mapping.dies_when_hurt && self.hurt_regions.get(region))
            || self.access(mapping.task) != Access::Admitted
    }

    /// Records that a task is about to read or write through `mapping`, in the `generation` of the row that routed the
    /// request. Returns false if a hold or a reset came in between, in which case the request must wait.
    pub(crate) fn touch(&self, mapping: &MappingEntry, generation: Generation, edge: Edge) -> bool {
        let add = |cell| {
            let (current, known) = unpack(cell);
            (current == generation && known | edge != known).then_some(cell | u64::from(edge.0))
        };
        match mapping.cell.fetch_update(SeqCst, SeqCst, add) {
            Ok(_) => !self.holds(mapping),
            Err(cell) => unpack(cell).0 == generation,
        }
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "a test of memory order needs real threads")]
mod tests {
    use super::*;
    use fatewire_wire::view::RegionState;
    use std::sync::Barrier;

    #[test]
    fn a_touch_that_races_a_hold_is_seen_or_stopped() {
        const ROWS: u32 = 20_000;
        let tables = Tables::new(TableSizes { tasks: ROWS, ..TableSizes::default() });
        let row = RegionRow {
            state: RegionState::Sound,
            generation: Generation(0),
            is_read_only: false,
            extents: Vec::new(),
        };
        let region = Arc::new(RegionEntry { slot: Slot(0), row: ArcSwap::from_pointee(row) });
        let mapping = |slot| MappingEntry::new(TaskKey { id: TaskId(0), slot: Slot(slot) }, region.clone(), false);
        let mappings: Vec<_> = (0..ROWS as usize).map(mapping).collect();
        // The two threads walk the rows in opposite directions, so each is first on some rows, and they race where they
        // meet.
        let start = Barrier::new(2);
        let (passed, seen) = std::thread::scope(|scope| {
            let pipeline = scope.spawn(|| {
                start.wait();
                mappings.iter().map(|mapping| tables.touch(mapping, Generation(0), Edge::WROTE)).collect::<Vec<_>>()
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
