//! The one counter behind the ids of tasks, services, regions, mappings and groups.
//!
//! Tickets, and copies on blades' disks, go by id and can outlive every replica's log. So each log counts from an origin
//! of its own, drawn from the random boots of its replicas.

use crate::Rack;
use fatewire_wire::view::{LEAP, ORIGIN_STEP, PartKind};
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

    pub(crate) fn has_origin(&self) -> bool {
        self.view().last_id >= ORIGINS.start
    }

    fn has_no_ids(&self) -> bool {
        self.view().last_id == u64::from(self.state.leaps) * LEAP
    }

    fn boots_of_replicas(&self) -> impl Iterator<Item = u64> {
        self.view().parts.values().filter(|row| row.kind == PartKind::Controller).map(|row| row.boot.0)
    }

    /// If [`Rack::draw_origin`] is still to come, how many replicas have joined with a release that knows it.
    pub fn ready_for_origin(&self) -> usize {
        if self.has_no_ids() && self.edition() >= 2 { self.boots_of_replicas().count() } else { 0 }
    }

    /// Moves the counter to this log's origin, unless it has been used.
    pub fn draw_origin(&mut self) {
        if self.has_no_ids() {
            let random = self.boots_of_replicas().fold(0, |random, boot| random ^ boot);
            let origins = (ORIGINS.end - ORIGINS.start) / ORIGIN_STEP;
            self.state.view.last_id += ORIGINS.start + random % origins * ORIGIN_STEP;
        }
    }
}
