//! Records which memory blades' hosts are short of memory.
//!
//! A blade's size only bounds what may be placed on it, and regions are sparse. What really fits is for the blade to
//! measure, and for the switch to enforce. The controller uses the blade's word to prefer others for new copies.

use crate::query::EventKind;
use crate::{CommandResult, Rack};
use fatewire_wire::view::{PartKind, PartState};
use fatewire_wire::{Incarnation, PartId};

impl Rack {
    pub(crate) fn report_shortage(&mut self, blade: Incarnation, is_short: bool) -> CommandResult {
        let is_alive = self.view().alive(blade).is_some();
        if let Some(info) = self.state.parts.get_mut(&blade.part).filter(|it| is_alive && it.is_short != is_short) {
            info.is_short = is_short;
            let news = if is_short {
                "is short of memory, so tasks that keep growing are refused"
            } else {
                "has memory again"
            };
            self.log_part(EventKind::Changed, blade.part, news);
            self.call_off_moves(blade.part);
            if !is_short && self.has(crate::Feature::RoomForThoseWhoRun) {
                self.unpark();
            }
        }
        Ok(())
    }

    /// What `status` says of a blade that lacks room.
    pub(crate) fn lack_of_room(&self, blade: PartId) -> Option<&'static str> {
        match self.view().parts[&blade].kind {
            _ if self.is_short(blade) => Some("its host is short of memory, so tasks that keep growing are refused"),
            _ if !self.is_full(blade) => None,
            PartKind::Memory => {
                Some("a rebuild did not fit in its host's memory; free some, and it is tried again within a minute")
            }
            _ => Some("a rebuild did not fit on its disk; make room there, and it is tried again within two minutes"),
        }
    }

    pub(crate) fn is_short(&self, blade: PartId) -> bool {
        self.state.parts[&blade].is_short && self.view().parts[&blade].state != PartState::Dead
    }
}
