//! What a mirror group remembers of its writers, beside its pages.
//!
//! The pipeline and every replica each keep one, from the same sequence of writes, so a new switch can take it from
//! whichever replica is furthest ahead.

use crate::blade::Apply;
use crate::domain::{Edge, Touch};
use crate::{Generation, MapId, PortId, TaskId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A group's retry records and writer set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// For each slot of each port, one more than the serial of the last write applied. A port reuses a slot only
    /// once it has the answer, so one number a slot names every write that may still come again.
    serials: BTreeMap<PortId, Vec<u64>>,
    writers: BTreeMap<MapId, Generation>,
}

impl Ledger {
    /// Notes a write that has been sequenced.
    pub fn record(&mut self, apply: &Apply) {
        let port = PortId { task: TaskId(apply.task.get()), index: apply.port.get() };
        let (slots, slot) = (self.serials.entry(port).or_default(), usize::from(apply.slot.get()));
        if slots.len() <= slot {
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
    }
}
