//! The one counter behind the ids of tasks, services, regions, mappings and groups.
//!
//! Tickets, and copies on blades' disks, go by id and can outlive every replica's log. So each log counts from an origin
//! of its own, which its first entry draws at random.

use crate::Rack;
use fatewire_wire::view::{LEAP, ORIGIN_STEP};
use std::ops::Range;

/// Above the ids of any log that counts from zero, and low enough for whoever reads JSON numbers as doubles.
const ORIGINS: Range<u64> = 1 << 48..7 << 50;

impl Rack {
    pub(crate) fn next_id(&mut self) -> u64 {
        self.state.view.last_id += 1;
        self.state.view.last_id
    }

    /// The last id without its origin, for names that people read.
    pub(crate) fn ids_counted(&self) -> u64 {
        let last = self.view().last_id;
        if self.has_origin() { last % ORIGIN_STEP } else { last }
    }

    fn has_origin(&self) -> bool {
        self.view().last_id >= ORIGINS.start
    }

    fn has_no_ids(&self) -> bool {
        self.view().last_id == u64::from(self.state.leaps) * LEAP
    }

    /// Moves the counter to this log's origin, unless it has been used.
    pub(crate) fn draw_origin(&mut self, random: u64) {
        if self.has_no_ids() {
            let origins = (ORIGINS.end - ORIGINS.start) / ORIGIN_STEP;
            self.state.view.last_id += ORIGINS.start + random % origins * ORIGIN_STEP;
        }
    }
}
