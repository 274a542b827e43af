//! Replays what a log did to keep its counters apart from those of lost entries, before there were [eras](crate::eras).

use super::RULES_OF_PROTOCOL_3;
use crate::query::EventKind;
use crate::state::{PartInfo, State};
use crate::{CommandResult, Rack};
use fatewire_wire::command::Join;
use fatewire_wire::view::{PartKind, PartRow, PartState};
use fatewire_wire::{Epoch, EraId};

/// How far versions and ids jumped at a forced recovery.
const LEAP: u64 = 1 << 40;

/// An epoch or a generation that is granted after `n` leaps is at least `n` times this.
const EPOCH_LEAP: u32 = 1 << 22;

impl State {
    /// The epoch or generation after `last`.
    pub fn after(&self, last: u32) -> u32 {
        (last + 1).max(self.leaps.wrapping_mul(EPOCH_LEAP))
    }

    /// The number of ids that leaps have passed over.
    pub fn leapt_ids(&self) -> u64 {
        u64::from(self.leaps) * LEAP
    }
}

impl Rack {
    /// Applies a forced recovery, unless the log has had an era.
    pub fn replay_leap(&mut self) {
        if self.view().era.id != EraId(0) {
            return;
        }
        self.state.leaps += 1;
        self.state.view.version.0 += LEAP;
        self.state.view.last_id += LEAP;
        self.state.history.skip(LEAP);
        if self.follows(RULES_OF_PROTOCOL_3) {
            let disks = self.view().parts.iter().filter(|(_, row)| row.kind == PartKind::Storage && row.drained);
            for id in disks.map(|(id, _)| *id).collect::<Vec<_>>() {
                self.edit_part(id, |row| row.drained = false);
                self.log_part(EventKind::Changed, id, "is back in use after the controller's recovery");
            }
        }
        self.end_switches("its tables may hold rows that the controller has lost");
        self.changes.clear();
    }

    /// After a promotion, moves the version ahead to the wall clock in milliseconds, unless the log has had an era. Terms
    /// were versions then.
    pub(crate) fn replay_clock(&mut self, unix_ns: u64) {
        const START_OF_2026_MS: u64 = 1_767_225_600_000;
        if self.view().era.id == EraId(0) && self.follows(RULES_OF_PROTOCOL_3) {
            let clock = (unix_ns / 1_000_000).saturating_sub(START_OF_2026_MS).min(LEAP - LEAP / 16);
            let version = &mut self.state.view.version.0;
            *version = (*version).max(*version / LEAP * LEAP + clock);
        }
    }

    pub(super) fn replay_expect_disks(&mut self, disks: Vec<Join>) -> CommandResult {
        if self.view().groups.values().all(|row| row.floor.is_none()) {
            return Ok(());
        }
        for Join { name, boot, host, address, data_dir, .. } in disks {
            if self.view().part_named(&name).is_some() || self.state.removed.contains(&name) {
                continue;
            }
            let (kind, past_boots) = (PartKind::Storage, Default::default());
            // A sibling knows no host's name, and gives the address in its place.
            let is_unnamed = host == address.ip().to_string();
            let neighbour = self.view().parts.iter().find(|(_, row)| is_unnamed && row.address.ip() == address.ip());
            let host = neighbour.map_or(host, |(id, _)| self.state.parts[id].host.clone());
            let id = self.new_part(&name, kind)?;
            let info = PartInfo {
                host,
                pid: 0,
                data_dir,
                capacity_pages: 0,
                past_boots,
                overcommits: false,
                is_short: false,
                pool: None,
            };
            self.state.parts.insert(id, info);
            let (epoch, state, detect) = (Epoch(0), PartState::Dead, self.detect_for(id));
            self.put_part(
                id,
                Some(PartRow {
                    name,
                    kind,
                    epoch,
                    boot,
                    address,
                    state,
                    drained: false,
                    detect,
                    is_on_disk: false,
                    slow_by: None,
                }),
            );
            self.log_part(EventKind::Changed, id, "is in the cluster's description, and has not joined");
        }
        Ok(())
    }
}
