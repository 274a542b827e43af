//! A liveness link: an idle connection to a part, which closes as soon as the part's process is killed. It reveals a
//! crash much sooner than missed heartbeats do.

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
    /// Whether the part has answered on `link`. Only the closing of an established link is evidence of a crash, and a
    /// failed dial is not.
    established: bool,
    /// Whether an established link has closed, and no new one has been established since.
    pub cut: bool,
    dial_at: Time,
}

impl LivenessLink {
    /// Dials the part if there is no link and the redial delay has passed.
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

    /// Handles an event on the link. Any frame means that the link is established.
    pub fn handle(&mut self, now: Time, event: &Event<'_, Mail>) {
        if let Event::Closed { .. } = event {
            *self =
                Self { link: None, established: false, cut: self.cut || self.established, dial_at: now + REDIAL_DELAY };
        } else {
            self.established = true;
            self.cut = false;
        }
    }
}
