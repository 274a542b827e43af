//! A liveness link: an idle connection to a part, which closes as soon as the part's process is killed. It reveals a
//! crash much sooner than missed heartbeats do.

use crate::Mail;
use fatewire_wire::blade::ToBlade;
use fatewire_wire::redial::{Backoff, Redial};
use fatewire_wire::switch::ToSwitch;
use fatewire_wire::view::{PartKind, PartRow};
use fatewire_wire::{Event, Io, Lane, SwitchEpoch, Time};
use std::time::Duration;

const BACKOFF: Backoff = Backoff::Fixed(Duration::from_millis(100));

#[derive(Default)]
pub struct LivenessLink {
    pub redial: Redial,
    /// Whether the part has answered on the current link. Only the closing of an established link is evidence of a crash, and a
    /// failed dial is not.
    pub established: bool,
    /// Whether an established link has closed, and no new one has been established since.
    pub cut: bool,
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

    /// Closes the link, which is no evidence of a crash.
    pub fn close(&mut self, io: &mut impl Io<Mail>) {
        self.redial.close(io);
        self.established = false;
    }

    /// Handles an event on the link. Any frame means that the link is established.
    pub fn handle(&mut self, now: Time, event: &Event<'_, Mail>) {
        if let Event::Closed { .. } = event {
            self.redial.failed(now, BACKOFF);
            self.cut |= self.established;
            self.established = false;
        } else {
            self.established = true;
            self.cut = false;
        }
    }
}
