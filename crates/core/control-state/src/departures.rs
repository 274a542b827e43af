//! Who may have been told of writes that a volume's disks do not have.
//!
//! That is each task that maps it, and each that has left it since the switch last flushed it. The rows show only the
//! first kind, and a switch's memory of the second dies with it, so they are kept here.

use crate::migrate::RULES_OF_DEPARTURES;
use crate::state::RegionKind;
use crate::{CommandResult, Rack};
use fatewire_wire::derived::Pending;
use fatewire_wire::{Epoch, GroupId, Incarnation, MapId, Position, RegionId, TaskId, Version};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The ended mappings that are kept by name for one volume. Further ones count as [`OVERFLOW`].
const DEPARTURES_MAX: usize = 256;

/// Nobody can vouch for it.
const OVERFLOW: MapId = MapId(0);

/// A group's last start from its disks. It settled the mappings that had ended by its version, and those that it
/// condemned, whose watermarks may be of a history that it gave up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Restart {
    version: Version,
    condemned_through: Option<MapId>,
}

impl Restart {
    fn condemned(&self, mapping: MapId) -> bool {
        mapping != OVERFLOW && Some(mapping) <= self.condemned_through
    }
}

/// A volume that has yet to be flushed for some who have left it, or are about to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Departures {
    /// Each with the version that showed its end.
    ended: BTreeMap<MapId, Version>,
    restarts: BTreeMap<GroupId, Restart>,
}

impl Rack {
    fn departures(&mut self, region: RegionId) -> Option<&mut Departures> {
        let kept = self.state.regions[&region].kind == RegionKind::Volume && self.follows(RULES_OF_DEPARTURES);
        kept.then(|| self.state.departures.entry(region).or_default())
    }

    pub(crate) fn end_mapping(&mut self, id: MapId) {
        let version = Version(self.view().version.0 + 1);
        if let Some(Departures { ended, .. }) = self.departures(self.view().mappings[&id].region) {
            ended.insert(if ended.len() < DEPARTURES_MAX { id } else { OVERFLOW }, version);
        }
        self.drop_pending(Pending::Unmap(id));
        self.put_mapping(id, None);
    }

    /// Notes that a group of `volume` starts again from its disks, at the price of the `condemned`.
    pub(crate) fn note_restart(&mut self, volume: RegionId, group: GroupId, condemned: &[TaskId]) {
        // A task's later mapping of the volume may be younger than some that were spared.
        let first = |task: &TaskId| {
            self.index.maps_of_task.of(*task).filter(|id| self.view().mappings[id].region == volume).min()
        };
        let last = condemned.iter().filter_map(first).max();
        let version = self.view().version;
        if let Some(Departures { restarts, .. }) = self.departures(volume) {
            let restart = restarts.entry(group).or_default();
            *restart = Restart { version, condemned_through: last.max(restart.condemned_through) };
        }
        self.flushed(volume, Version(0));
    }

    /// Forgets the mappings that had ended by a version, and the restarts that then bear on none.
    pub(crate) fn flushed(&mut self, volume: RegionId, through: Version) {
        let Some(Departures { ended, restarts }) = self.state.departures.get_mut(&volume) else { return };
        let oldest = self.index.maps_of_region.of(volume).min();
        ended.retain(|_, version| *version > through);
        restarts.retain(|_, restart| !ended.is_empty() || oldest.is_some_and(|id| restart.condemned(id)));
        if ended.is_empty() && restarts.is_empty() {
            self.state.departures.remove(&volume);
        }
    }

    pub(crate) fn resume(
        &mut self,
        id: GroupId,
        epoch: Epoch,
        members: Vec<Incarnation>,
        floor: Position,
        exposed: Vec<TaskId>,
    ) -> CommandResult {
        let spared = exposed.is_empty();
        self.settle(id, epoch, members, floor, exposed)?;
        if spared {
            let text = "restarted from its disks, and no task had seen more than they hold";
            self.log_region(self.view().groups[&id].region, text);
        }
        Ok(())
    }

    /// The tasks that map a group's volume through `last` or an earlier mapping. None, if all that may have been told
    /// anything through one of those are `unaffected` for.
    pub(crate) fn exposed(&self, group: GroupId, last: MapId, unaffected: Vec<MapId>) -> Vec<TaskId> {
        let Some(volume) = self.view().groups.get(&group).map(|row| row.region) else { return Vec::new() };
        let Departures { ended, mut restarts } = self.state.departures.get(&volume).cloned().unwrap_or_default();
        let (restart, unaffected) = (restarts.remove(&group).unwrap_or_default(), BTreeSet::from_iter(unaffected));
        let present = || self.index.maps_of_region.of(volume).filter(|id| *id <= last);
        let ended = ended.range(..=last).filter(|(_, version)| **version > restart.version).map(|(id, _)| *id);
        let lost = present().chain(ended).any(|id| !unaffected.contains(&id) && !restart.condemned(id));
        present().filter(|_| lost).map(|id| self.view().mappings[&id].task).collect()
    }
}
