//! Limits the number of links that one task or tenant may hold, so that no caller can use up a part's descriptors.

use fatewire_wire::{Identity, PortId};
use std::collections::HashMap;
use std::sync::Arc;

/// Links of one task, over all its ports.
const TASK_LINKS_MAX: usize = 1024;

/// Links of one tenant's commands.
const TENANT_LINKS_MAX: usize = 1024;

/// One link's claim, given up when it is dropped.
pub type Seat = Arc<()>;

#[derive(Default)]
pub struct Seats {
    /// A caller holds as many links as there are other references to its entry.
    callers: HashMap<Identity, Seat>,
    sweep_at: usize,
}

impl Seats {
    pub fn take(&mut self, peer: &Identity) -> Option<Seat> {
        let (caller, limit) = match peer {
            Identity::Port(rack, port) => (Identity::Port(*rack, PortId { index: 0, ..*port }), TASK_LINKS_MAX),
            Identity::Tenant(_) => (peer.clone(), TENANT_LINKS_MAX),
            Identity::Part(_) | Identity::Operator => return Some(Seat::default()),
        };
        if self.callers.len() >= self.sweep_at {
            self.callers.retain(|_, seat| Arc::strong_count(seat) > 1);
            self.sweep_at = 2 * self.callers.len();
        }
        let seat = self.callers.entry(caller).or_default();
        (Arc::strong_count(seat) <= limit).then(|| seat.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::{RackId, TaskId};

    #[test]
    fn a_task_gets_its_share_over_all_its_ports_and_leaves_nothing_behind() {
        let port = |task, index| Identity::Port(RackId(0), PortId { task: TaskId(task), index });
        let mut seats = Seats::default();
        let mut held: Vec<_> = (0..2000).map_while(|index| seats.take(&port(1, index))).collect();
        assert_eq!(held.len(), TASK_LINKS_MAX);
        assert!((2..1000).all(|task| seats.take(&port(task, 0)).is_some()));
        assert!(seats.callers.len() <= 2);
        held.pop();
        assert!(seats.take(&port(1, 0)).is_some());
    }
}
