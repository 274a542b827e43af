//! The counter from which tasks, services, regions, mappings and mirror groups all get their ids.
//!
//! Tickets and the copies on blades' disks are identified by these ids, and can outlive the logs of all replicas. So
//! that a new log does not repeat a lost log's ids, each log counts from its own origin, which its first entry picks at
//! random.

use crate::Rack;
use fatewire_wire::view::{LEAP, ORIGIN_STEP};
use std::ops::Range;

/// The range of origins. It lies above the ids of any old log that counts from zero, and below 2^53, so that a program
/// which reads JSON numbers as doubles gets exact ids.
const ORIGINS: Range<u64> = 1 << 48..7 << 50;

impl Rack {
    pub(crate) fn next_id(&mut self) -> u64 {
        self.state.view.last_id += 1;
        self.state.view.last_id
    }

    /// The last id minus the log's origin. This is a small number, which suits generated names.
    pub(crate) fn ids_counted(&self) -> u64 {
        let last = self.view().last_id;
        if self.has_origin() { last % ORIGIN_STEP } else { last }
    }

    /// A number that tells this log from another cluster's, or `None` while the log has no ids.
    pub fn origin(&self) -> Option<u64> {
        (!self.has_no_ids()).then(|| (self.view().last_id - u64::from(self.state.leaps) * LEAP) / ORIGIN_STEP)
    }

    fn has_origin(&self) -> bool {
        self.view().last_id >= ORIGINS.start
    }

    fn has_no_ids(&self) -> bool {
        self.view().last_id == u64::from(self.state.leaps) * LEAP
    }

    /// Moves the counter to an origin chosen by `random`, unless the log has already handed out an id.
    pub(crate) fn draw_origin(&mut self, random: u64) {
        if self.has_no_ids() {
            let origins = (ORIGINS.end - ORIGINS.start) / ORIGIN_STEP;
            self.state.view.last_id += ORIGINS.start + random % origins * ORIGIN_STEP;
        }
    }
}
