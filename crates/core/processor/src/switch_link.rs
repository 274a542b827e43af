//! The link to the active switch: the report, heartbeats, and the confirmation of holds.
//!
//! The switch takes a closed link for a death, so this end closes one only for a later switch epoch or a malformed frame.

use fatewire_wire::control_page::Switch;
use fatewire_wire::domain::Touch;
use fatewire_wire::redial::{Backoff, Redial};
use fatewire_wire::switch::{ToProcessor, ToSwitch};
use fatewire_wire::{Endpoint, Incarnation, Io, Lane, LinkId, Time};
use std::time::Duration;

/// The first redial is quick, because the switch may learn of its own promotion, or of this incarnation, a moment after
/// the processor does, and closes the link until then.
const BACKOFF: Backoff =
    Backoff::Doubling { immediate: 0, min: Duration::from_millis(1), max: Duration::from_millis(50) };

#[derive(Default)]
pub(crate) struct SwitchLink {
    switch: Option<Switch>,
    redial: Redial,
    /// When the next heartbeat is due, while there is a link.
    beat_at: Time,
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
        self.redial.link() == Some(link)
    }

    /// Leaves the old switch for this one. Every control page must name it by the next [`SwitchLink::tick`].
    pub fn follow<M>(&mut self, switch: Switch, io: &mut impl Io<M>) {
        self.redial.close(io);
        *self = Self { switch: Some(switch), ..Self::default() };
    }

    /// The switch has spoken, so it accepted the report.
    pub fn heard(&mut self, message: &ToProcessor) {
        if let ToProcessor::Lease { asked, .. } = message {
            self.leased = *asked;
        }
        self.redial.answered();
        self.unanswered = false;
    }

    /// Whether a dial or a beat is due, and the last went unanswered. The switch may then have a successor.
    pub fn is_in_doubt(&self, now: Time) -> bool {
        self.due() <= now && self.unanswered
    }

    pub fn lost(&mut self, now: Time) {
        self.redial.failed(now, BACKOFF);
        self.owed = None;
    }

    pub fn owe_confirmation(&mut self, serial: u64) {
        self.owed = Some(serial);
    }

    /// Confirms the last hold, unless that has been done.
    pub fn confirm<M>(&mut self, io: &mut impl Io<M>) {
        if let Some((link, serial)) = self.redial.link().zip(self.owed.take()) {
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
        if self.due() <= now {
            let endpoint = || Endpoint { name: switch.name.clone(), address: switch.address, lane: Lane::Control };
            if let Some(link) = self.redial.dial(now, endpoint, io) {
                io.say(link, &ToSwitch::Report { processor, switch: switch.switch_epoch, touches: touches() });
            }
            io.say(self.redial.link().expect("a dial was due"), &ToSwitch::Beat(now, self.leased));
            self.beat_at = now + heartbeat;
            self.unanswered = true;
        }
        // A new specification may have shortened the heartbeat interval.
        self.beat_at = self.beat_at.min(now + heartbeat);
        self.due()
    }

    /// When the next heartbeat is due, or the next dial if there is no link.
    fn due(&self) -> Time {
        if self.redial.link().is_some() { self.beat_at } else { self.redial.next_dial() }
    }
}
