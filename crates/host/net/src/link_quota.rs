//! Limits the number of links that tasks and tenants may hold, so that callers cannot use up a part's descriptors.

use fatewire_wire::permit::{Permit, Permits};
use fatewire_wire::{Identity, PortId};
use rustix::process::{Resource, getrlimit};
use std::collections::HashMap;
use std::os::fd::{AsFd, AsRawFd};

/// The most links that one task may hold, over all of its ports.
const TASK_LINKS_MAX: usize = 1024;

/// The most links that one tenant's commands may hold.
const TENANT_LINKS_MAX: usize = 1024;

/// One in this many of a process's descriptors is kept from tasks, for the links of parts and operators.
const RESERVED_SHARE: u64 = 8;
const RESERVED_MAX: u64 = 1024;

/// Whether a new descriptor is one of those that are kept from tasks. The kernel hands out the lowest free number, so a
/// high one shows that all below it were in use.
pub fn is_reserved(descriptor: &impl AsFd) -> bool {
    let Some(limit) = getrlimit(Resource::Nofile).current else { return false };
    u64::from(descriptor.as_fd().as_raw_fd().unsigned_abs()) >= limit - RESERVED_MAX.min(limit / RESERVED_SHARE)
}

#[derive(Default)]
pub struct LinkQuota {
    /// Each link holds one of its caller's permits.
    callers: HashMap<Identity, Permits>,
    sweep_at: usize,
}

impl LinkQuota {
    pub fn take(&mut self, peer: &Identity) -> Option<Permit> {
        let (caller, limit) = match peer {
            Identity::Port(rack, port) => (Identity::Port(*rack, PortId { index: 0, ..*port }), TASK_LINKS_MAX),
            Identity::Tenant(_) | Identity::Holder(..) => (peer.clone(), TENANT_LINKS_MAX),
            Identity::Part(_) | Identity::Operator => return Some(Permits::default().take()),
        };
        if self.callers.len() >= self.sweep_at {
            self.callers.retain(|_, permits| permits.held() > 0);
            self.sweep_at = 2 * self.callers.len();
        }
        self.callers.entry(caller).or_default().try_take(limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::{RackId, TaskId};

    #[test]
    fn a_task_gets_its_share_over_all_its_ports_and_leaves_nothing_behind() {
        let port = |task, index| Identity::Port(RackId(0), PortId { task: TaskId(task), index });
        let mut link_quota = LinkQuota::default();
        let mut held: Vec<_> = (0..2000).map_while(|index| link_quota.take(&port(1, index))).collect();
        assert_eq!(held.len(), TASK_LINKS_MAX);
        assert!((2..1000).all(|task| link_quota.take(&port(task, 0)).is_some()));
        assert!(link_quota.callers.len() <= 2);
        held.pop();
        assert!(link_quota.take(&port(1, 0)).is_some());
    }
}
