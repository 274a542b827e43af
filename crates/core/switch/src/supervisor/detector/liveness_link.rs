//! A link that carries nothing, and closes the moment the part at its other end is killed.

use crate::Mail;
use fatewire_wire::blade::ToBlade;
use fatewire_wire::switch::ToSwitch;
use fatewire_wire::view::{PartKind, PartRow};
use fatewire_wire::{Event, Io, Lane, LinkId, SwitchEpoch, Time};
use std::time::Duration;

const REDIAL_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct LivenessLink {
    pub link: Option<LinkId>,
    /// The part has answered on `link`. A dial that fails proves nothing.
    taut: bool,
    /// A taut line has closed, and no other has been made since.
    pub cut: bool,
    dial_at: Time,
}

impl LivenessLink {
    /// Dials, if there is no line.
    pub fn keep(&mut self, now: Time, part: &PartRow, switch_epoch: SwitchEpoch, io: &mut impl Io<Mail>) {
        if self.link.is_some() || now < self.dial_at {
            return;
        }
        let link = *self.link.insert(io.dial(&part.endpoint(Lane::Control)));
        if part.kind == PartKind::Switch {
            io.say(link, &ToSwitch::LivenessLink);
        } else {
            io.say(link, &ToBlade::Claim { boot: part.boot, switch: switch_epoch });
            io.say(link, &ToBlade::LivenessLink);
        }
    }

    /// Takes an event on the line.
    pub fn handle(&mut self, now: Time, event: &Event<'_, Mail>) {
        if let Event::Closed { .. } = event {
            *self = Self { link: None, taut: false, cut: self.cut || self.taut, dial_at: now + REDIAL_DELAY };
        } else {
            (self.taut, self.cut) = (true, false);
        }
    }
}
