//! AdmissionQueue control: how much of a replica's work may be for tenants, and for any one of them.
//!
//! A tenant's requests wait in a queue of its own, and only a few of them run at once. So a request of the rack itself,
//! such as a promotion or a declaration, finds a short queue whatever tenants do, and tenants take turns.

use fatewire_wire::command::DEFAULT_TENANT;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The limits on one kind of request.
#[derive(Clone, Copy)]
pub struct Limits {
    /// What the requests are called in a refusal.
    pub noun: &'static str,
    /// Requests that are for no tenant. They never wait here, and one more is refused.
    pub reserved: usize,
    /// Requests that run at once, for all tenants together.
    pub running: usize,
    /// Requests that run at once for one tenant.
    pub running_per_tenant: usize,
    /// Requests that run or wait for one tenant. One more is refused.
    pub held_per_tenant: usize,
    /// The same for the default tenant, which is the operator's own.
    pub held_by_default_tenant: usize,
}

/// Commands that wait for their commit in one rack. At 10,000 commits a second, tenants' commands delay a promotion
/// by 7 ms for each tenant, and by 26 ms at most.
pub const COMMANDS: Limits = Limits {
    noun: "commands",
    reserved: 16_384,
    running: 256,
    running_per_tenant: 64,
    held_per_tenant: 1024,
    held_by_default_tenant: 16_384,
};

/// Queries to one replica.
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
    /// Each request holds a reference to its tenant's semaphore, so the references count the requests.
    tenants: Mutex<HashMap<String, Arc<Semaphore>>>,
}

/// A request's leave to run, which ends when this is dropped.
pub struct Permit {
    _shared: OwnedSemaphorePermit,
    _own: Option<OwnedSemaphorePermit>,
}

impl AdmissionQueue {
    pub fn new(limits: Limits) -> Self {
        let [reserved, running] = [limits.reserved, limits.running].map(|permits| Arc::new(Semaphore::new(permits)));
        Self { limits, reserved, running, tenants: Mutex::default() }
    }

    /// Waits for the turn of a request for `tenant`, or says at once why there is no room for it.
    pub async fn admit(&self, tenant: Option<&str>) -> Result<Permit, String> {
        let Limits { noun, reserved, .. } = self.limits;
        let Some(tenant) = tenant else {
            let permit = self.reserved.clone().try_acquire_owned();
            let permit = permit.map_err(|_| format!("{reserved} {noun} already wait for the controller"))?;
            return Ok(Permit { _shared: permit, _own: None });
        };
        let own = self.queue_of(tenant)?.acquire_owned().await.expect("nothing closes a queue");
        let shared = self.running.clone().acquire_owned().await.expect("nothing closes a queue");
        Ok(Permit { _shared: shared, _own: Some(own) })
    }

    fn queue_of(&self, tenant: &str) -> Result<Arc<Semaphore>, String> {
        let Limits { noun, running_per_tenant, held_per_tenant, held_by_default_tenant, .. } = self.limits;
        let mut tenants = self.tenants.lock();
        if !tenants.contains_key(tenant) {
            tenants.retain(|_, queue| Arc::strong_count(queue) > 1);
            tenants.insert(tenant.to_owned(), Arc::new(Semaphore::new(running_per_tenant)));
        }
        let (queue, most) =
            (&tenants[tenant], if tenant == DEFAULT_TENANT { held_by_default_tenant } else { held_per_tenant });
        if Arc::strong_count(queue) > most {
            return Err(format!("tenant {tenant} already has {most} {noun} waiting for the controller"));
        }
        Ok(queue.clone())
    }
}
