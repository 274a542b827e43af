//! Shares the memory for a pipeline's retry tables among tenants.
//!
//! Each replica keeps the same retry table as its pipeline, and a new switch loads the tables from the replicas. This
//! limit therefore also bounds the memory used on the blades and on the next switch.

use crate::Map;
use fatewire_wire::{TenantId, Time};
use std::time::Duration;

/// The memory for all the retry tables of one pipeline. A tenant gets no more once it uses as much as remains free.
const BYTES_MAX: usize = 512 << 20;

/// The minimum time between two sweeps of a tenant's retry tables. A sweep blocks the pipeline while it runs.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// The error for a write that needs a new retry record when its tenant has no room for one.
pub const SPENT: &str = "the tenant's retry records fill its share of the switch's memory; \
    end some of its tasks, or have them write through fewer ports";

/// The bytes that each tenant's retry tables use. Growth is counted at once. Any other change is counted at the next
/// [`Budget::recount`].
#[derive(Default)]
pub struct Budget {
    total: usize,
    taken: Map<TenantId, usize>,
    next_sweep: Map<TenantId, Time>,
}

impl Budget {
    pub fn has_room(&self, tenant: TenantId) -> bool {
        self.total < BYTES_MAX / 2 || self.taken.get(&tenant).unwrap_or(&0) + self.total < BYTES_MAX
    }

    pub fn add(&mut self, tenant: TenantId, bytes: usize) {
        if bytes > 0 {
            self.total += bytes;
            *self.taken.entry(tenant).or_default() += bytes;
        }
    }

    /// Recomputes the totals from the tenant and the size of every retry table.
    pub fn recount(&mut self, now: Time, retry_tables: impl Iterator<Item = (TenantId, usize)>) {
        self.total = 0;
        self.taken.clear();
        self.next_sweep.retain(|_, at| now < *at);
        for (tenant, bytes) in retry_tables {
            self.add(tenant, bytes);
        }
    }

    /// Returns whether the tenant's retry tables may be swept for the records of ended tasks now. If so, no other sweep
    /// is allowed for [`SWEEP_INTERVAL`].
    pub fn begin_sweep(&mut self, now: Time, tenant: TenantId) -> bool {
        let due = self.next_sweep.get(&tenant).is_none_or(|at| *at <= now);
        if due {
            self.next_sweep.insert(tenant, now + SWEEP_INTERVAL);
        }
        due
    }
}
