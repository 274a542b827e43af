//! The one counter behind the ids of tasks, services, regions, mappings and groups.
//!
//! Tickets, and copies on blades' disks, go by id and can outlive every replica's log. So each log counts from an origin
//! of its own, drawn from the random boots of its replicas.

use crate::Rack;
use fatewire_wire::view::{LEAP, PartKind};
use std::ops::Range;

/// Origins are this far apart.
const ORIGIN_STEP: u64 = 1 << 32;

/// Above the ids of any log that counts from zero, and low enough for whoever reads JSON numbers as doubles.
const ORIGINS: Range<u64> = 1 << 48..7 << 50;

impl Rack {
    pub(crate) fn next_id(&mut self) -> u64 {
        let is_first = self.view().last_id == u64::from(self.state.leaps) * LEAP;
        if is_first && self.edition() >= 2 {
            self.state.view.last_id += self.origin();
        }
        self.state.view.last_id += 1;
        self.state.view.last_id
    }

    /// The last id without its origin, for names that people read.
    pub(crate) fn ids_counted(&self) -> u64 {
        let last = self.view().last_id;
        if last < ORIGINS.start { last } else { last % ORIGIN_STEP }
    }

    fn origin(&self) -> u64 {
        let replicas = self.view().parts.values().filter(|row| row.kind == PartKind::Controller);
        let random = replicas.fold(0, |random, row| random ^ row.boot.0);
        ORIGINS.start + random % ((ORIGINS.end - ORIGINS.start) / ORIGIN_STEP) * ORIGIN_STEP
    }
}
