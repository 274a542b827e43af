//! Tells the controller that the active switch has seen the other switch's death.
//!
//! Until then the two may both be unaware of it, and go on serving on each other's leases. So the controller lets no
//! process on another machine take the dead one's place.

use crate::supervisor::Base;
use fatewire_wire::command::{Command, Outcome};
use fatewire_wire::controller::RequestId;
use fatewire_wire::view::{PartKind, PartState};
use fatewire_wire::{Incarnation, SwitchEpoch, Time};

#[derive(Default)]
pub struct Confirmation {
    /// The death that is being confirmed or has been, and the request that says so.
    sent: Option<(Incarnation, RequestId)>,
}

impl Confirmation {
    pub fn tick(&mut self, now: Time, base: &mut Base, switch: SwitchEpoch) {
        let mut parts = base.uplink.view().parts.iter();
        let dead = parts.find(|(_, row)| row.kind == PartKind::Switch && row.state == PartState::Dead);
        let Some(dead) = dead.map(|(part, row)| Incarnation { part: *part, epoch: row.epoch }) else { return };
        if self.sent.is_none_or(|(sent, _)| sent != dead) {
            self.sent = Some((dead, base.uplink.propose(now, Command::ConfirmDeath { switch, dead })));
        }
    }

    pub fn answered(&mut self, id: RequestId, outcome: &Outcome) {
        self.sent.take_if(|(_, sent)| *sent == id && outcome.is_err());
    }
}
