//! A liveness link: an idle connection to a part, which closes as soon as the part's process is killed. It reveals a
//! crash much sooner than missed heartbeats do.
//!
//! Only an orderly close counts, because only the part's own kernel can make one. Resets, refusals and timeouts may all
//! be the network's doing.

use crate::Mail;
use fatewire_wire::blade::ToBlade;
use fatewire_wire::redial::{Backoff, Redial};
use fatewire_wire::switch::ToSwitch;
use fatewire_wire::view::{PartKind, PartRow};
use fatewire_wire::{Closure, Event, Io, Lane, SwitchEpoch, Time};
use std::time::Duration;

const BACKOFF: Backoff = Backoff::Fixed(Duration::from_millis(100));

#[derive(Default)]
pub struct LivenessLink {
    pub redial: Redial,
    /// Whether the part has answered on the current link.
    pub established: bool,
    /// Whether the part has closed an established link in order, and no new one has been established since.
    pub ended: bool,
}

impl LivenessLink {
    /// Dials the part if there is no link and the redial delay has passed.
    pub fn keep(&mut self, now: Time, part: &PartRow, switch_epoch: SwitchEpoch, io: &mut impl Io<Mail>) {
        let Some(link) = self.redial.dial(now, || part.endpoint(Lane::Control), io) else { return };
        if part.kind == PartKind::Switch {
            io.say(link, &ToSwitch::LivenessLink);
        } else {
            io.say(link, &ToBlade::Claim { boot: part.boot, switch: switch_epoch });
            io.say(link, &ToBlade::LivenessLink);
        }
    }

    /// Handles an event on the link. Any frame means that the link is established.
    pub fn handle(&mut self, now: Time, event: &Event<'_, Mail>) {
        if let Event::Closed { closure, .. } = event {
            self.redial.failed(now, BACKOFF);
            self.ended |= self.established && *closure == Closure::Ended;
            self.established = false;
        } else {
            self.established = true;
            self.ended = false;
        }
    }
}
