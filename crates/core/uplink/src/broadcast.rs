//! A command that goes to every replica at once, so that it never waits for a leader that has gone silent.

use fatewire_wire::command::Command;
use fatewire_wire::controller::{RequestId, ToController};
use fatewire_wire::{Io, LinkId, Time};
use std::time::Duration;

/// A replica that could not commit the command is asked again this soon, since it may have just been elected.
const RETRY_DELAY: Duration = Duration::from_millis(8);

pub struct Broadcast {
    pub id: RequestId,
    command: Command,
    /// When to send it to each replica.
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

    /// Sends it where that is due, and gives each of those replicas `patience` to answer. Returns when to call again.
    pub fn tick<M>(
        &mut self,
        now: Time,
        links: impl Iterator<Item = Option<LinkId>>,
        patience: Duration,
        io: &mut impl Io<M>,
    ) -> Time {
        let mut due = Time::NEVER;
        for (send_at, link) in self.send_at.iter_mut().zip(links) {
            let Some(link) = link else { continue };
            if *send_at <= now {
                io.say(link, &ToController::Propose(self.id, self.command.clone()));
                *send_at = now + patience;
            }
            due = due.min(*send_at);
        }
        due
    }
}
