//! Who may have been told of writes that a volume's disks do not have.
//!
//! That is each task that maps it, and each that has left it since the switch last flushed it. The rows show only the
//! first kind, and a switch's memory of the second dies with it, so they are kept here.

use crate::state::Shelf;
use crate::{Rack, Step};
use fatewire_wire::command::EDITION_OF_MARKS;
use fatewire_wire::{Epoch, GroupId, Incarnation, MapId, Position, RegionId, TaskId, Version};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The ended mappings that are kept by name for one volume. Further ones count as [`NAMELESS`].
const DEPARTURES_MAX: usize = 256;

/// Nobody can vouch for it.
const NAMELESS: MapId = MapId(0);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Unflushed {
    /// Each with the version that showed its end.
    ended: BTreeMap<MapId, Version>,
    /// Groups that have started again from their disks, which settled what had ended by these versions.
    restarted: BTreeMap<GroupId, Version>,
}

/// The mappings of each volume that have ended since it was flushed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Departures(BTreeMap<RegionId, Unflushed>);

impl Departures {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn add(&mut self, volume: RegionId, mapping: MapId, version: Version) {
        let ended = &mut self.0.entry(volume).or_default().ended;
        ended.insert(if ended.len() < DEPARTURES_MAX { mapping } else { NAMELESS }, version);
    }

    pub fn flushed(&mut self, volume: RegionId, through: Version) {
        let mut rest = self.0.remove(&volume).unwrap_or_default();
        rest.ended.retain(|_, version| *version > through);
        self.0.extend((!rest.ended.is_empty()).then_some((volume, rest)));
    }

    pub fn restarted(&mut self, volume: RegionId, group: GroupId, version: Version) {
        self.0.entry(volume).and_modify(|unflushed| _ = unflushed.restarted.insert(group, version));
    }

    /// The ended mappings that may have been told of writes that a group's disks do not have.
    fn of(&self, volume: RegionId, group: GroupId) -> impl Iterator<Item = MapId> {
        self.0.get(&volume).into_iter().flat_map(move |Unflushed { ended, restarted }| {
            ended.iter().filter(move |(_, version)| Some(*version) > restarted.get(&group)).map(|(id, _)| *id)
        })
    }
}

impl Rack {
    pub(crate) fn end_mapping(&mut self, id: MapId) {
        let region = self.view().mappings[&id].region;
        if self.state.regions[&region].shelf == Shelf::Volume && self.edition() >= EDITION_OF_MARKS {
            self.state.departures.add(region, id, Version(self.view().version.0 + 1));
        }
        self.put_mapping(id, None);
    }

    pub(crate) fn resume(
        &mut self,
        id: GroupId,
        epoch: Epoch,
        members: Vec<Incarnation>,
        floor: Position,
        exposed: Vec<TaskId>,
    ) -> Step {
        let spared = exposed.is_empty();
        self.settle(id, epoch, members, floor, exposed)?;
        if spared {
            self.log_region(
                self.view().groups[&id].region,
                "restarted from its disks, and no task had seen more than they hold",
            );
        }
        Ok(())
    }

    /// The tasks that map a group's volume through `last` or an earlier mapping. None, if all that may have been told
    /// anything through one of those are `vouched` for.
    pub(crate) fn exposed(&self, group: GroupId, last: MapId, vouched: Vec<MapId>) -> Vec<TaskId> {
        let Some(volume) = self.view().groups.get(&group).map(|row| row.region) else { return Vec::new() };
        let present = || self.index.maps_of_region.of(volume).filter(|id| *id <= last);
        let ended = self.state.departures.of(volume, group).filter(|id| *id <= last);
        let vouched = BTreeSet::from_iter(vouched);
        let lost = present().chain(ended).any(|id| !vouched.contains(&id));
        present().filter(|_| lost).map(|id| self.view().mappings[&id].task).collect()
    }
}
