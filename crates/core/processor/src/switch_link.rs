//! The link to the active switch: the report, heartbeats, and the confirmation of holds.
//!
//! The switch takes a closed link for a death, so this end closes one only for a later switch epoch or a malformed frame.

use fatewire_wire::control_page::Switch;
use fatewire_wire::domain::Touch;
use fatewire_wire::switch::{ToProcessor, ToSwitch};
use fatewire_wire::{Endpoint, Incarnation, Io, Lane, LinkId, Time};
use std::time::Duration;

/// A switch may hear of its own switch epoch, or of this incarnation, a moment after we do. So the first redial is quick.
const REDIAL_FIRST: Duration = Duration::from_millis(1);
const REDIAL_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct SwitchLink {
    switch: Option<Switch>,
    link: Option<LinkId>,
    /// When to beat, or with no link to dial.
    due: Time,
    redial: Duration,
    /// The switch has not spoken since the last beat.
    unanswered: bool,
    /// The last beat that a lease has answered.
    leased: Time,
    /// The hold that has yet to be confirmed on this link.
    owed: Option<u64>,
}

impl SwitchLink {
    /// The latest active switch that this processor has heard of.
    pub fn switch(&self) -> Option<&Switch> {
        self.switch.as_ref()
    }

    pub fn is(&self, link: LinkId) -> bool {
        self.link == Some(link)
    }

    /// Leaves the old switch for this one. Every control page must name it by the next [`SwitchLink::tick`].
    pub fn follow<M>(&mut self, switch: Switch, io: &mut impl Io<M>) {
        self.link.into_iter().for_each(|link| io.close(link));
        *self = Self { switch: Some(switch), ..Self::default() };
    }

    /// The switch has spoken, so it accepted the report.
    pub fn heard(&mut self, message: &ToProcessor) {
        if let ToProcessor::Lease { asked, .. } = message {
            self.leased = *asked;
        }
        (self.redial, self.unanswered) = (Duration::ZERO, false);
    }

    /// Whether a dial or a beat is due, and the last went unanswered. The switch may then have a successor.
    pub fn is_in_doubt(&self, now: Time) -> bool {
        self.due <= now && self.unanswered
    }

    pub fn lost(&mut self, now: Time) {
        self.redial = (self.redial * 2).clamp(REDIAL_FIRST, REDIAL_MAX);
        (self.link, self.owed, self.due) = (None, None, now + self.redial);
    }

    pub fn owe_confirmation(&mut self, serial: u64) {
        self.owed = Some(serial);
    }

    /// Confirms the last hold, unless that has been done.
    pub fn confirm<M>(&mut self, io: &mut impl Io<M>) {
        if let Some((link, serial)) = self.link.zip(self.owed.take()) {
            io.say(link, &ToSwitch::Held(serial));
        }
    }

    /// Dials, reports and beats as is due, and returns when to call again.
    pub fn tick<M>(
        &mut self,
        now: Time,
        processor: Incarnation,
        heartbeat: Duration,
        touches: impl FnOnce() -> Vec<Touch>,
        io: &mut impl Io<M>,
    ) -> Time {
        let Some(switch) = &self.switch else { return Time::NEVER };
        if self.due <= now {
            let link = *self.link.get_or_insert_with(|| {
                let link =
                    io.dial(&Endpoint { name: switch.name.clone(), address: switch.address, lane: Lane::Control });
                io.say(link, &ToSwitch::Report { processor, switch: switch.switch_epoch, touches: touches() });
                link
            });
            io.say(link, &ToSwitch::Beat(now, self.leased));
            (self.due, self.unanswered) = (now + heartbeat, true);
        }
        if self.link.is_some() {
            // A new specification may have asked for quicker beats.
            self.due = self.due.min(now + heartbeat);
        }
        self.due
    }
}
