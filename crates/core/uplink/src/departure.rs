//! Decides when a blade that has been declared dead restarts.
//!
//! The controller places replicas or tasks on each new incarnation, and an unreachable one stalls them until it is
//! declared dead. So the blade first waits until it can exchange a page with a switch. If that is only the standby, a takeover may
//! follow, and the standby says whether that is worth another try.

use fatewire_wire::switch::ToSwitch;
use fatewire_wire::view::{PartKind, PartState, View};
use fatewire_wire::{Event, Io, Lane, LinkId, PAGE_SIZE, Time};
use std::time::Duration;

/// How often the blade dials. Earlier dials stay open until they fail, so a slow link needs no longer interval.
const DIAL_INTERVAL: Duration = Duration::from_millis(250);
const DIALS_MAX: usize = 64;

/// A dead blade's wait for a switch's word that it may restart.
pub struct Departure {
    dial_at: Time,
    links: Vec<LinkId>,
    is_answered: bool,
}

impl Departure {
    /// Starts to ask at `dial_at`.
    pub fn new(dial_at: Time) -> Self {
        Self { dial_at, links: Vec::new(), is_answered: false }
    }

    /// Handles `event` if it is on a link to a switch that the blade has dialled, and returns whether it was.
    pub fn handle<M>(&mut self, event: &Event<'_, M>) -> bool {
        let (Event::Frame(link, _) | Event::Closed { link, .. }) = *event else { return false };
        let is_own = self.links.contains(&link);
        match event {
            Event::Frame(..) => self.is_answered |= is_own,
            _ => self.links.retain(|open| *open != link),
        }
        is_own
    }

    /// Closes its links, for a blade that restarts in the same process.
    pub fn close<M>(&self, io: &mut impl Io<M>) {
        self.links.iter().for_each(|link| io.close(*link));
    }

    /// Returns the time at which to call again, or `None` when the blade is to restart.
    pub fn tick<M>(&mut self, now: Time, view: &View, io: &mut impl Io<M>) -> Option<Time> {
        if self.dial_at <= now {
            view.active_switch()?;
            for switch in view.parts.values().filter(|row| row.kind == PartKind::Switch && row.state != PartState::Dead)
            {
                if self.links.len() == DIALS_MAX {
                    io.close(self.links.remove(0));
                }
                let link = io.dial(&switch.endpoint(Lane::Control));
                io.say(link, &ToSwitch::MayRestart { page: vec![0; PAGE_SIZE] });
                self.links.push(link);
            }
            self.dial_at = now + DIAL_INTERVAL;
        }
        (!self.is_answered).then_some(self.dial_at)
    }
}
