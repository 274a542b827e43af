//! Parked requests, which a pipeline has received but cannot start yet. Each port has a fixed number of request slots,
//! which bounds how many can be parked.
//!
//! Thousands of tasks may wait at once, for a slow blade or for a hold, so a pipeline keeps the data of only a limited
//! number of parked writes. Any further write is parked without its data. When it can start, its port is told to resend
//! it.

use crate::mail::Origin;
use fatewire_wire::page::Request;
use fatewire_wire::permit::{Permit, Permits};
use fatewire_wire::view::TableSizes;

/// A pipeline may keep the data of one parked write for each so many rows of the admission table. That is 1 MiB by
/// default.
const TASKS_PER_PAGE: u32 = 64;

/// The same once ports on other hosts use the pipeline, which gives 32 MiB. Their writes wait when the network is full, and
/// resending them would then take a quarter of it.
const TASKS_PER_DISTANT_PAGE: u32 = 2;

#[derive(Debug)]
pub struct Parked {
    pub origin: Origin,
    pub request: Request,
    pub rounds: u32,
    body: Option<Vec<u8>>,
    _counted: Option<Permit>,
}

impl Parked {
    /// The request's body, or `None` if the request was parked without it.
    pub fn body(&self) -> Option<&[u8]> {
        self.body.as_deref()
    }
}

/// Limits the number of bodies that one pipeline's parked requests keep.
pub struct BodyQuota {
    kept: Permits,
    kept_max: usize,
}

impl BodyQuota {
    pub fn new(sizes: TableSizes) -> Self {
        Self { kept: Permits::default(), kept_max: (sizes.tasks / TASKS_PER_PAGE) as usize }
    }

    /// Raises the limit, because a relay on another host has dialled the pipeline.
    pub fn serve_other_hosts(&mut self, sizes: TableSizes) {
        self.kept_max = (sizes.tasks / TASKS_PER_DISTANT_PAGE) as usize;
    }

    /// Makes a parked request, which keeps `body` if the quota allows. If `must_keep` is true, the body is always kept
    /// and does not count against the quota.
    pub fn park(&self, origin: Origin, request: Request, body: &[u8], must_keep: bool) -> Parked {
        let free = body.is_empty() || must_keep;
        let counted = if free { None } else { self.kept.try_take(self.kept_max) };
        let body = (free || counted.is_some()).then(|| body.to_vec());
        Parked { origin, request, rounds: 0, body, _counted: counted }
    }
}
