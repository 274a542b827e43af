//! How tenants share the memory that a pipeline's retry tables may take.
//!
//! Each replica keeps the same retry table as the pipeline, so this bounds the blades and the next switch too.

use crate::Map;
use fatewire_wire::{TenantId, Time};
use std::time::Duration;

/// The memory for all of one pipeline's retry tables. A tenant gets no more once it has as much as is left.
const BYTES_MAX: usize = 512 << 20;

/// The least time between two sweeps of all of a tenant's retry tables, which hold up the pipeline.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// What a write is told if it needs a new retry record and its tenant has no room for one.
pub const SPENT: &str = "the tenant's retry records fill its share of the switch's memory; \
    end some of its tasks, or have them write through fewer ports";

/// What each tenant's retry tables take. Growth counts at once, and any other change at the next [`Budget::recount`].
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

    /// Starts again from the tenant and the size of each retry table.
    pub fn recount(&mut self, now: Time, retry_tables: impl Iterator<Item = (TenantId, usize)>) {
        self.total = 0;
        self.taken.clear();
        self.next_sweep.retain(|_, at| now < *at);
        for (tenant, bytes) in retry_tables {
            self.add(tenant, bytes);
        }
    }

    /// Whether the tenant's retry tables may be swept for ended tasks now. If so, the next sweep has to wait.
    pub fn begin_sweep(&mut self, now: Time, tenant: TenantId) -> bool {
        let due = self.next_sweep.get(&tenant).is_none_or(|at| *at <= now);
        if due {
            self.next_sweep.insert(tenant, now + SWEEP_INTERVAL);
        }
        due
    }
}
