//! Sends a command to every controller replica at once, so that the command never waits for a leader that has gone
//! silent. It has no deadline, so it must be one that does no harm if it arrives late.

use fatewire_wire::command::Command;
use fatewire_wire::controller::{RequestId, ToController};
use fatewire_wire::{Io, LinkId, Time};
use std::time::Duration;

/// A replica that could not commit the command is asked again after this delay, because it may be about to become
/// leader.
const RETRY_DELAY: Duration = Duration::from_millis(8);

pub struct Broadcast {
    pub id: RequestId,
    command: Command,
    /// When to send the command to each replica.
    send_at: Vec<Time>,
}

impl Broadcast {
    pub fn new(id: RequestId, command: Command, replicas: usize) -> Self {
        Self { id, command, send_at: vec![Time(0); replicas] }
    }

    /// Notes that this replica cannot commit the command yet.
    pub fn retry(&mut self, now: Time, replica: usize) {
        self.send_at[replica] = now + RETRY_DELAY;
    }

    /// Sends the command to each replica for which it is due, and repeats it if the replica has not answered within
    /// `answer_timeout`. Returns when to call again.
    pub fn tick<M>(
        &mut self,
        now: Time,
        links: impl Iterator<Item = Option<LinkId>>,
        answer_timeout: Duration,
        io: &mut impl Io<M>,
    ) -> Time {
        let mut due = Time::NEVER;
        for (send_at, link) in self.send_at.iter_mut().zip(links) {
            let Some(link) = link else { continue };
            if *send_at <= now {
                io.say(link, &ToController::Propose(self.id, self.command.clone(), Time::NEVER));
                *send_at = now + answer_timeout;
            }
            due = due.min(*send_at);
        }
        due
    }
}
