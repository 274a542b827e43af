//! Lets only a few small groups copy pages between two blades at once.
//!
//! A small group's rebuild is mostly round trips, so the controller starts many together. If all of those had pages in flight, they
//! would fill the link that tenants use too. Each pair of blades has its own queue, so that a stuck blade holds up no others.

use fatewire_wire::{GroupId, Incarnation};
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

const COPYING_MAX: usize = 4;

/// A place in a queue, which is given up by dropping it.
pub struct Ticket(Arc<AtomicBool>);

impl Ticket {
    pub fn is_admitted(&self) -> bool {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
struct Queue {
    copying: Vec<Weak<AtomicBool>>,
    waiting: VecDeque<(GroupId, Weak<AtomicBool>)>,
}

/// A pipeline's queues, by source and target.
#[derive(Default)]
pub struct CopyQueues(BTreeMap<[Incarnation; 2], Queue>);

impl CopyQueues {
    pub fn join(&mut self, blades: [Incarnation; 2], group: GroupId) -> Ticket {
        let ticket = Ticket(Arc::default());
        self.0.entry(blades).or_default().waiting.push_back((group, Arc::downgrade(&ticket.0)));
        ticket
    }

    /// Fills the places that are free, and names each group that got one.
    #[inline]
    pub fn admit(&mut self, mut wake: impl FnMut(GroupId)) {
        if self.0.is_empty() {
            return;
        }
        self.0.retain(|_, Queue { copying, waiting }| {
            copying.retain(|ticket| ticket.strong_count() > 0);
            while let Some((group, ticket)) = waiting.pop_front_if(|_| copying.len() < COPYING_MAX) {
                if let Some(is_admitted) = ticket.upgrade() {
                    is_admitted.store(true, Relaxed);
                    copying.push(ticket);
                    wake(group);
                }
            }
            !copying.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::{Epoch, PartId};

    #[test]
    fn groups_are_admitted_in_order_as_others_leave_and_other_blades_do_not_wait() {
        let to = |target| [0, target].map(|part| Incarnation { part: PartId(part), epoch: Epoch(1) });
        let mut queues = CopyQueues::default();
        let mut tickets: Vec<_> = (0..7).map(|group| Some(queues.join(to(1), GroupId(group)))).collect();
        let other = queues.join(to(2), GroupId(7));
        let mut admit = || {
            let mut woken = Vec::new();
            queues.admit(|group| woken.push(group.0));
            woken
        };
        assert_eq!(admit(), [0, 1, 2, 3, 7]);
        assert!(admit().is_empty() && other.is_admitted() && !tickets[4].as_ref().unwrap().is_admitted());
        (tickets[1], tickets[4]) = (None, None);
        assert_eq!(admit(), [5]);
        drop((tickets, other));
        assert!(admit().is_empty() && queues.0.is_empty());
    }
}
