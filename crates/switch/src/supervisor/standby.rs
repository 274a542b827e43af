//! The standby: it grants the active switch its lease, and asks to be promoted when that switch is gone or deaf.
//!
//! It grants for as long as its rows name that reign as the active one. A takeover waits out a full lease from after
//! the rows have changed, so asking for promotion, and being refused, costs the active switch nothing.

use super::Base;
use crate::mail::{Letter, Mail};
use fatewire_wire::command::Command;
use fatewire_wire::controller::RequestId;
use fatewire_wire::view::{Active, Change, PartKind, PartRow, PartState, Update};
use fatewire_wire::{Io, Lane, LinkId, PipelineId, SwitchEpoch, Time};
use std::collections::BTreeSet;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// After this many silence timeouts, a standby that hears few blades still beats no switch at all.
const SILENCES_UNTIL_DESPERATE: u32 = 3;

/// What the active switch of one reign has shown.
#[derive(Clone, Copy)]
struct Contact {
    reign: SwitchEpoch,
    /// `None` once it has closed.
    link: Option<LinkId>,
    hears_blades: bool,
}

#[derive(Default)]
pub struct Standby {
    contact: Option<Contact>,
    asking: Option<RequestId>,
    ask_at: Time,
    /// Pipelines whose threads have been started.
    roused: BTreeSet<PipelineId>,
}

impl Standby {
    /// Takes a request for a lease from the switch called `name`, and says whether it is granted.
    pub fn renew(&mut self, base: &mut Base, link: LinkId, name: &str, reign: SwitchEpoch, hears_blades: bool) -> bool {
        let active = base.uplink.view().reigning().filter(|(active, row)| active.epoch == reign && row.name == name);
        let Some((active, _)) = active else { return false };
        base.watch.heard(active.switch.part);
        self.contact = Some(Contact { reign, link: Some(link), hears_blades });
        true
    }

    /// Starts the pipelines that a takeover would need. Starting them then would put off the wait for the old lease.
    pub fn rouse(&mut self, update: &Update, io: &mut impl Io<Mail>) {
        for change in &update.changes {
            if let Change::Group(_, Some(row)) = change
                && self.roused.insert(row.pipeline)
            {
                io.post(Lane::Data(row.pipeline), Mail(Letter::Assign(Vec::new())));
            }
        }
    }

    pub fn closed(&mut self, link: LinkId) {
        if let Some(contact) = &mut self.contact {
            contact.link.take_if(|open| *open == link);
        }
    }

    pub fn answered(&mut self, now: Time, id: RequestId) {
        if self.asking.take_if(|asking| *asking == id).is_some() {
            self.ask_at = now + RETRY_DELAY;
        }
    }

    /// Whether to ask for promotion, and if so whether even a switch that the controller can hear must give way.
    fn wants_promotion(&self, base: &Base) -> Option<bool> {
        let (view, me) = (base.uplink.view(), base.uplink.me()?);
        let drained = view.alive(me)?.drained;
        let Some((active, row)) = view.reigning() else {
            let mut others = view.parts.values().filter(|row| row.kind == PartKind::Switch);
            return (!drained || !others.any(|other| other.state == PartState::Live && !other.drained)).then_some(true);
        };
        let contact = self.contact.filter(|contact| contact.reign == active.epoch);
        let hears_blades = base.watch.hears_blades(view);
        let (quiet, silence) = (base.watch.quiet(active.switch.part), row.detect.silence + base.timing.slack());
        let deaf = contact.is_some_and(|contact| !contact.hears_blades);
        let hung_up = contact.is_some_and(|contact| contact.link.is_none()) || base.watch.hung_up(active.switch.part);
        let gone = hung_up || quiet >= silence;
        if hears_blades && !drained && (row.drained || deaf) {
            Some(true)
        } else {
            ((gone && hears_blades) || quiet >= silence * SILENCES_UNTIL_DESPERATE).then_some(false)
        }
    }

    pub fn tick(&mut self, now: Time, base: &mut Base) -> Time {
        if let (None, Some(urgent), Some(switch)) = (self.asking, self.wants_promotion(base), base.uplink.me()) {
            if now < self.ask_at {
                return self.ask_at;
            }
            let replacing = base.uplink.view().active.map_or(SwitchEpoch(0), |active| active.epoch);
            tracing::info!(%replacing, urgent, "asking to be promoted");
            self.asking = Some(base.uplink.propose(now, Command::Promote { switch, replacing, urgent }));
        }
        // No event marks the end of a silence.
        let left = |(active, row): (Active, &PartRow)| {
            (row.detect.silence + base.timing.slack()).checked_sub(base.watch.quiet(active.switch.part))
        };
        base.uplink
            .view()
            .reigning()
            .and_then(left)
            .filter(|left| !left.is_zero())
            .map_or(Time::NEVER, |left| now + left)
    }
}
