//! Decides which reads go ahead of bulk traffic on their way to blades on other hosts.
//!
//! No port declares that. A *demand* read is one whose link has hardly anything else in flight, so that a thread probably
//! waits for it alone. A tenant could spread bulk work over many such links, so each has only a rate of them.

use crate::Map;
use crate::meter::Meter;
use fatewire_wire::{PAGE_SIZE, TenantId, Time};
use std::time::Duration;

/// How long after bulk traffic a pipeline expects more. Without any, all reads share the same links and batches.
const BULK_EXPECTED: Duration = Duration::from_millis(5);

/// On a full link bulk arrives seldom, and stays long. It has left once no more pages than this are in flight.
const DRAINED_PAGES: usize = 32;

/// The reads a second that go first for one tenant in one pipeline, which is about an eighth of what a core forwards.
const DEMANDS_PER_SECOND: u64 = 40_000;

#[derive(Default)]
pub struct Demand {
    bulk_until: Time,
    is_draining: bool,
    allowances: Map<TenantId, Meter>,
}

impl Demand {
    pub fn saw_bulk(&mut self, now: Time) {
        (self.bulk_until, self.is_draining) = (now + BULK_EXPECTED, true);
    }

    /// `pages` are in flight on the links to the blades.
    pub fn turn_ended(&mut self, pages: usize) {
        self.is_draining &= pages > DRAINED_PAGES;
    }

    pub fn has_bulk(&self, now: Time) -> bool {
        self.is_draining || now < self.bulk_until
    }

    /// Takes one read from the tenant's allowance, if it has any left.
    pub fn allows(&mut self, now: Time, tenant: TenantId) -> bool {
        self.allowances.entry(tenant).or_insert_with(|| Meter::new(DEMANDS_PER_SECOND * PAGE_SIZE as u64)).take(now)
    }

    pub fn trim(&mut self, now: Time) {
        self.allowances.retain(|_, meter| !meter.is_full(now));
    }
}
