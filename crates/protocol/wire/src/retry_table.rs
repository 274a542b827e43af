//! What a mirror group remembers of its writers, beside its pages.
//!
//! The pipeline and every replica each keep one, from the same sequence of writes, so a new switch can take it from
//! whichever replica is furthest ahead.

use crate::blade::Apply;
use crate::domain::{Edge, Touch};
use crate::{Generation, MapId, PortId, TaskId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The serials in one retry table. At ten bytes each, they leave room in its frame for the writers and a tail of writes.
const SERIALS_MAX: usize = 4 << 20;

/// What a port's name and count take, in serials.
const PORT_WEIGHT: usize = 2;

/// About what one entry of `serials` or `writers` takes in memory, with its share of the tree and its allocation.
const ENTRY_BYTES: usize = 80;

/// Writes that a volume's copies have, and whose records were lost with the switch and every copy's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The last of them has this number.
    pub seq: u64,
    /// They came through this mapping or earlier ones.
    pub last_mapping: MapId,
    /// The switch epoch that found the gap. A write that carries it was begun afterwards, so cannot lie in it.
    pub generation: Generation,
}

/// A group's retry records and writer set. A storage blade's will stores it, so its encoding is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Sent")]
pub struct RetryTable {
    /// For each slot of each port, one more than the serial of the last write applied. A port reuses a slot only
    /// once it has the answer, so one number a slot names every write that may still come again.
    serials: BTreeMap<PortId, Vec<u64>>,
    writers: BTreeMap<MapId, Generation>,
    gap: Option<Gap>,
    /// What `serials` counts for against [`SERIALS_MAX`].
    #[serde(skip)]
    weight: usize,
}

#[derive(Deserialize)]
struct Sent(BTreeMap<PortId, Vec<u64>>, BTreeMap<MapId, Generation>, Option<Gap>);

impl From<Sent> for RetryTable {
    fn from(Sent(serials, writers, gap): Sent) -> Self {
        Self { weight: weigh(&serials), serials, writers, gap }
    }
}

/// A retry table as a will of format 1 stores it. Its gap is the three serials of a port that no task can have.
#[derive(Deserialize)]
pub struct RetryTableV1(BTreeMap<PortId, Vec<u64>>, BTreeMap<MapId, Generation>);

impl From<RetryTableV1> for RetryTable {
    fn from(RetryTableV1(mut serials, writers): RetryTableV1) -> Self {
        let gap = serials.remove(&PortId { task: TaskId(u64::MAX), index: 0 }).and_then(|fields| {
            let [seq, last_mapping, generation] = fields[..] else { return None };
            Some(Gap { seq, last_mapping: MapId(last_mapping), generation: Generation(generation.try_into().ok()?) })
        });
        Sent(serials, writers, gap).into()
    }
}

fn weigh(serials: &BTreeMap<PortId, Vec<u64>>) -> usize {
    serials.values().map(|slots| PORT_WEIGHT + slots.len()).sum()
}

impl RetryTable {
    /// A retry table that starts after `gap`.
    pub fn after(gap: Gap) -> Self {
        Self { gap: Some(gap), ..Self::default() }
    }

    /// What it has no record of.
    pub fn gap(&self) -> Option<Gap> {
        self.gap
    }

    /// Whether a write from this slot can be recorded. A full retry table still takes those that it has a place for.
    pub fn has_room(&self, port: PortId, slot: u16) -> bool {
        self.weight < SERIALS_MAX || self.has_place(port, slot)
    }

    /// Whether a write from this slot can be recorded without a new retry record.
    pub fn has_place(&self, port: PortId, slot: u16) -> bool {
        self.serials.get(&port).is_some_and(|slots| usize::from(slot) < slots.len())
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.weight * size_of::<u64>() + self.entries() * ENTRY_BYTES
    }

    /// Notes a write that has been sequenced.
    pub fn record(&mut self, apply: &Apply) {
        let port = PortId { task: TaskId(apply.task.get()), index: apply.port.get() };
        let (slots, slot) = (self.serials.entry(port).or_default(), usize::from(apply.slot.get()));
        if slots.len() <= slot {
            self.weight += slot + 1 - slots.len() + if slots.is_empty() { PORT_WEIGHT } else { 0 };
            slots.resize(slot + 1, 0);
        }
        slots[slot] = apply.serial.get().saturating_add(1);
        self.writers.insert(MapId(apply.mapping.get()), Generation(apply.generation.get()));
    }

    /// Whether this write, or a later one from its slot, has been sequenced.
    pub fn has(&self, port: PortId, slot: u16, serial: u64) -> bool {
        self.serials.get(&port).and_then(|slots| slots.get(usize::from(slot))).is_some_and(|next| serial < *next)
    }

    /// Takes back the record of a write that no surviving copy has.
    pub fn revoke(&mut self, port: PortId, slot: u16, serial: u64) {
        if let Some(next) = self.serials.get_mut(&port).and_then(|slots| slots.get_mut(usize::from(slot))) {
            *next = serial.min(*next);
        }
    }

    /// The tasks that have retry records, once for each of their ports.
    pub fn tasks(&self) -> impl Iterator<Item = TaskId> {
        self.serials.keys().map(|port| port.task)
    }

    /// The mappings that have written.
    pub fn writers(&self) -> impl Iterator<Item = Touch> {
        self.writers.iter().map(|(&mapping, &generation)| Touch { mapping, generation, edge: Edge::WROTE })
    }

    /// How many ports and mappings it knows.
    pub fn entries(&self) -> usize {
        self.serials.len() + self.writers.len()
    }

    /// Drops what it knows of tasks and mappings that have ended. Both lists are sorted.
    pub fn forget(&mut self, tasks: &[TaskId], mappings: &[MapId]) {
        self.serials.retain(|port, _| tasks.binary_search(&port.task).is_err());
        self.writers.retain(|mapping, _| mappings.binary_search(mapping).is_err());
        self.weight = weigh(&self.serials);
    }
}
