//! Admission control, which limits how much of a replica's work may be for tenants, and for any one tenant.
//!
//! Each tenant's requests wait in a separate queue, and only a few of them run at once. So tenants take turns, and the
//! rack's own requests, such as a promotion or a declaration, find a short queue whatever tenants do.

use fatewire_wire::command::DEFAULT_TENANT;
use fatewire_wire::permit::{Permit, Permits};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The limits on one kind of request.
#[derive(Clone, Copy)]
pub struct Limits {
    /// What the requests are called in a refusal.
    pub noun: &'static str,
    /// The most requests that may run for the rack itself or the operator. These never queue, and any further one is
    /// refused.
    pub reserved: usize,
    /// The most requests that run at once for all tenants together.
    pub running: usize,
    /// The most requests that run at once for one tenant.
    pub running_per_tenant: usize,
    /// The most requests that run or wait for one tenant. Any further one is refused.
    pub held_per_tenant: usize,
    /// Replaces `held_per_tenant` for the default tenant, which belongs to the operator.
    pub held_by_default_tenant: usize,
}

/// The limits on commands that are waiting to be committed in one rack. At 10,000 commits per second, tenants' commands
/// delay a promotion by at most 7 ms for each tenant, and by at most 26 ms in all.
pub const COMMANDS: Limits = Limits {
    noun: "commands",
    reserved: 16_384,
    running: 256,
    running_per_tenant: 64,
    held_per_tenant: 1024,
    held_by_default_tenant: 16_384,
};

/// The limits on queries to one replica.
pub const QUERIES: Limits = Limits {
    noun: "queries",
    reserved: 64,
    running: 32,
    running_per_tenant: 4,
    held_per_tenant: 64,
    held_by_default_tenant: 64,
};

/// The queues for one kind of request.
pub struct AdmissionQueue {
    limits: Limits,
    reserved: Arc<Semaphore>,
    running: Arc<Semaphore>,
    tenants: Mutex<HashMap<String, TenantQueue>>,
}

struct TenantQueue {
    /// Each of the tenant's requests holds a permit, whether it is waiting or running.
    places: Permits,
    running: Arc<Semaphore>,
}

/// Permission for one request to run, until this is dropped.
pub struct Admitted {
    _shared: OwnedSemaphorePermit,
    _own: Option<(OwnedSemaphorePermit, Permit)>,
}

impl AdmissionQueue {
    pub fn new(limits: Limits) -> Self {
        let [reserved, running] = [limits.reserved, limits.running].map(|permits| Arc::new(Semaphore::new(permits)));
        Self { limits, reserved, running, tenants: Mutex::default() }
    }

    /// Waits until a request for `tenant` may run. If the queue is full, it fails at once with the reason.
    pub async fn admit(&self, tenant: Option<&str>) -> Result<Admitted, String> {
        let Limits { noun, reserved, .. } = self.limits;
        let Some(tenant) = tenant else {
            let permit = self.reserved.clone().try_acquire_owned();
            let permit = permit.map_err(|_| format!("{reserved} {noun} already wait for the controller"))?;
            return Ok(Admitted { _shared: permit, _own: None });
        };
        let (place, running) = self.join_queue(tenant)?;
        let own = running.acquire_owned().await.expect("nothing closes a queue");
        let shared = self.running.clone().acquire_owned().await.expect("nothing closes a queue");
        Ok(Admitted { _shared: shared, _own: Some((own, place)) })
    }

    fn join_queue(&self, tenant: &str) -> Result<(Permit, Arc<Semaphore>), String> {
        let Limits { noun, running_per_tenant, held_per_tenant, held_by_default_tenant, .. } = self.limits;
        let mut tenants = self.tenants.lock();
        if !tenants.contains_key(tenant) {
            tenants.retain(|_, queue| queue.places.held() > 0);
            let running = Arc::new(Semaphore::new(running_per_tenant));
            tenants.insert(tenant.to_owned(), TenantQueue { places: Permits::default(), running });
        }
        let (queue, most) =
            (&tenants[tenant], if tenant == DEFAULT_TENANT { held_by_default_tenant } else { held_per_tenant });
        let full = || format!("tenant {tenant} already has {most} {noun} waiting for the controller");
        Ok((queue.places.try_take(most).ok_or_else(full)?, queue.running.clone()))
    }
}
