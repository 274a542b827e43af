//! Lets only so many small groups copy pages between two blades at once as the path holds.
//!
//! A small group's rebuild is mostly round trips, so the controller starts many together. If all of those had pages in flight, they
//! would fill the link that tenants use too. Each pair of blades has its own queue, so that a stuck blade holds up no others.

use super::throttle::CopyWindow;
use fatewire_wire::{GroupId, Incarnation, Time};
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

/// So many groups may always copy. Their own windows are small at first.
const COPYING_MIN: u32 = 4;

/// A place in a queue, which is given up by dropping it.
pub struct Ticket(Arc<AtomicBool>);

impl Ticket {
    pub fn is_admitted(&self) -> bool {
        self.0.load(Relaxed)
    }
}

struct Queue {
    /// What all of its groups may have in flight.
    window: CopyWindow,
    copying: Vec<Weak<AtomicBool>>,
    waiting: VecDeque<(GroupId, Weak<AtomicBool>)>,
}

/// A pipeline's queues, by source and target.
#[derive(Default)]
pub struct CopyQueues {
    queues: BTreeMap<[Incarnation; 2], Queue>,
    /// The pairs whose chunks go through the switch, and until when.
    detours: BTreeMap<[Incarnation; 2], Time>,
}

impl CopyQueues {
    pub fn join(&mut self, blades: [Incarnation; 2], group: GroupId) -> Ticket {
        let ticket = Ticket(Arc::default());
        let new = || Queue { window: CopyWindow::new(true), copying: Vec::new(), waiting: VecDeque::new() };
        self.queues.entry(blades).or_insert_with(new).waiting.push_back((group, Arc::downgrade(&ticket.0)));
        ticket
    }

    pub fn window(&mut self, blades: [Incarnation; 2]) -> Option<&mut CopyWindow> {
        Some(&mut self.queues.get_mut(&blades)?.window)
    }

    pub fn add_detour(&mut self, blades: [Incarnation; 2], now: Time, until: Time) {
        self.detours.retain(|_, until| now < *until);
        self.detours.insert(blades, until);
    }

    pub fn has_detour(&self, blades: [Incarnation; 2], now: Time) -> bool {
        self.detours.get(&blades).is_some_and(|until| now < *until)
    }

    /// Fills the places that are free, and names each group that got one.
    #[inline]
    pub fn admit(&mut self, mut wake: impl FnMut(GroupId)) {
        if self.queues.is_empty() {
            return;
        }
        self.queues.retain(|_, Queue { window, copying, waiting }| {
            let (pages, each) = window.limits();
            let places = (COPYING_MIN + (pages - each) / each) as usize;
            copying.retain(|ticket| ticket.strong_count() > 0);
            while let Some((group, ticket)) = waiting.pop_front_if(|_| copying.len() < places) {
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
        let admit = |queues: &mut CopyQueues| {
            let mut woken = Vec::new();
            queues.admit(|group| woken.push(group.0));
            woken
        };
        assert_eq!(admit(&mut queues), [0, 1, 2, 3, 7]);
        assert!(admit(&mut queues).is_empty() && other.is_admitted() && !tickets[4].as_ref().unwrap().is_admitted());
        (tickets[1], tickets[4]) = (None, None);
        assert_eq!(admit(&mut queues), [5]);
        queues.window(to(1)).unwrap().confirmed(std::time::Duration::ZERO, 256, true);
        assert_eq!(admit(&mut queues), [6]);
        drop((tickets, other));
        assert!(admit(&mut queues).is_empty() && queues.queues.is_empty());
    }
}
