//! Decides when a copy on a blade that the group's row does not name may be freed.
//!
//! The row alone is no proof. A blade may have started on another's folder, or the controller may have lost the record
//! of a move, and then the stray copy is the only current one. So it stays until the members have shown that they hold
//! the data.

use super::Group;
use crate::mail::{Mail, Message};
use crate::pipeline::Turn;
use fatewire_wire::{Io, PartId};

impl Group {
    /// Notes that `blade` has a stray copy.
    pub fn stray_found(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, blade: PartId) {
        self.strays.insert(blade);
        self.release_strays(turn);
    }

    /// Lets the stray copies go, if the group serves on every member. A volume must also have all its copies.
    pub(super) fn release_strays(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let row = &self.assignment.row;
        if self.serving() && self.is_complete() && (!self.durable() || row.members.len() >= row.replicas.into()) {
            for blade in std::mem::take(&mut self.strays) {
                turn.tell(Message::Unneeded(self.id, row.epoch, blade));
            }
        }
    }
}
