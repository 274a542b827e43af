//! Records which memory blades' hosts are short of memory.
//!
//! A blade's size only bounds what may be placed on it, and regions are sparse. What really fits is for the blade to
//! measure, and for the switch to enforce. The controller uses the blade's word to prefer others for new copies.

use crate::query::EventKind;
use crate::tier::Tier;
use crate::{CommandResult, Rack};
use fatewire_wire::view::PartState;
use fatewire_wire::{Incarnation, PartId};

impl Rack {
    pub(crate) fn report_shortage(&mut self, blade: Incarnation, is_short: bool) -> CommandResult {
        let (is_alive, is_on_disk) = self.view().alive(blade).map_or((false, false), |row| (true, row.is_on_disk));
        if let Some(info) = self.state.parts.get_mut(&blade.part).filter(|it| is_alive && it.is_short != is_short) {
            info.is_short = is_short;
            let news = match (is_short, is_on_disk) {
                (true, false) => "is short of memory, so tasks that keep growing are refused",
                (true, true) => "is short of room on its disk, so tasks that keep growing are refused",
                (false, false) => "has memory again",
                (false, true) => "has room on its disk again",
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
        match self.state.tier(blade)? {
            Tier::DiskMemory if self.is_short(blade) => {
                Some("its disk is nearly full, so tasks that keep growing are refused")
            }
            _ if self.is_short(blade) => Some("its host is short of memory, so tasks that keep growing are refused"),
            _ if !self.is_full(blade) => None,
            Tier::Memory => {
                Some("a rebuild did not fit in its host's memory; free some, and it is tried again within a minute")
            }
            _ => Some("a rebuild did not fit on its disk; make room there, and it is tried again within two minutes"),
        }
    }

    pub(crate) fn is_short(&self, blade: PartId) -> bool {
        self.state.parts[&blade].is_short && self.view().parts[&blade].state != PartState::Dead
    }
}
