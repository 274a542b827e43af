//! Holds a group's requests that cannot start yet, and keeps the pipeline's [`Scheduler`] informed of the group's load.

use super::Group;
use crate::pipeline::Parked;
use crate::pipeline::scheduler::{Channel, Direction, Scheduler};
use fatewire_wire::TenantId;
use std::collections::VecDeque;

/// The requests of one direction, in order.
#[derive(Default)]
pub struct Queue {
    pub requests: VecDeque<Parked>,
    /// The channel on which the group is waiting for its turn, when the scheduler will start the requests. If it is
    /// `None`, the requests wait for the group itself to make progress.
    pub awaited: Option<Channel>,
}

/// A group's waiting requests. Reads and writes have separate queues, so that a read never waits behind a write.
#[derive(Default)]
pub struct Backlog {
    queues: [Queue; 2],
    /// The pages for which the scheduler has charged the group, on each channel that it uses.
    charged: Vec<(Channel, usize)>,
    /// The tenant that bears those charges. A restored volume changes its tenant.
    payer: TenantId,
}

impl Backlog {
    pub fn queue(&mut self, direction: Direction) -> &mut Queue {
        &mut self.queues[direction as usize]
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.requests.is_empty())
    }

    /// Takes every request out, reads first.
    pub fn drain(&mut self) -> impl Iterator<Item = Parked> {
        self.queues.iter_mut().flat_map(|queue| std::mem::take(&mut queue.requests))
    }
}

impl Group {
    /// The channels that a request in this direction would use now.
    pub fn channels(&self, direction: Direction) -> impl Iterator<Item = Channel> {
        self.backlog.charged.iter().map(|(channel, _)| *channel).filter(move |channel| channel.direction == direction)
    }

    /// Updates the scheduler's count of the pages that the group has in flight. Call it after anything that may have
    /// changed the group.
    ///
    /// The counts are recomputed from the stream each time, so they cannot leak, however a request ends.
    pub fn update_charges(&mut self, scheduler: &mut Scheduler) {
        let (tenant, mut charged) = (self.tenant(), std::mem::take(&mut self.backlog.charged));
        let payer = std::mem::replace(&mut self.backlog.payer, tenant);
        if payer != tenant {
            charged.drain(..).for_each(|(channel, pages)| scheduler.charge(channel, payer, pages, 0));
        }
        let mut count = 0;
        for (channel, pages) in self.load() {
            if charged.get(count).is_none_or(|(same, _)| *same != channel) {
                charged.insert(count, (channel, 0));
            }
            scheduler.charge(channel, tenant, std::mem::replace(&mut charged[count].1, pages), pages);
            count += 1;
        }
        for (channel, pages) in charged.drain(count..) {
            scheduler.charge(channel, tenant, pages, 0);
        }
        for queue in &mut self.backlog.queues {
            queue.awaited.take_if(|awaited| charged.iter().all(|(channel, _)| channel != awaited));
        }
        self.backlog.charged = charged;
    }
}
