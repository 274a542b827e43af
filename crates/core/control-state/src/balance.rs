//! Carries out the switch's requests to move a region away from busy neighbours, or a volume's copy off a slow disk.
//!
//! Only the switch knows the load, and only the controller knows classes, free room and what users asked for. So the
//! switch proposes each move, and this module refuses it if it would override a user's choice or make the region less
//! safe.

use crate::place::{PlacementRequest, Ring};
use crate::query::EventKind;
use crate::state::RegionKind;
use crate::tier::Tier;
use crate::{CommandResult, Rack, invalid};
use fatewire_wire::class::{DiesOn, Placement};
use fatewire_wire::command::{MoveRequest, MoveRoute};
use fatewire_wire::view::GroupRow;
use fatewire_wire::*;
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;

/// The most mirror groups that one request may move. Each is a row that the switch must update.
const GROUPS_MAX: usize = 256;

/// The regions whose blades or pipelines a user chose by name. Load balancing leaves those choices alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Pins {
    /// Pins are recorded for regions whose id is greater than this. The first release recorded none, so any region that
    /// it created is treated as having pinned blades. This is set by the command that completes the upgrade, so that
    /// all replicas agree on it whichever release wrote their snapshots.
    #[n(0)]
    since: Option<u64>,
    #[n(1)]
    blades: BTreeSet<RegionId>,
    #[n(2)]
    pipelines: BTreeSet<RegionId>,
}

impl Pins {
    pub fn pin_blades(&mut self, region: RegionId) {
        if self.since.is_some() {
            self.blades.insert(region);
        }
    }

    pub fn pin_pipelines(&mut self, region: RegionId) {
        if self.since.is_some() {
            self.pipelines.insert(region);
        }
    }

    pub fn has_blades(&self, region: RegionId) -> bool {
        self.blades.contains(&region)
    }

    pub fn has_pipelines(&self, region: RegionId) -> bool {
        self.pipelines.contains(&region)
    }

    /// Whether it is known that no user chose the region's blades.
    pub fn leaves_blades_free(&self, region: RegionId) -> bool {
        self.since.is_some_and(|since| region.0 > since) && !self.has_blades(region)
    }

    pub fn forget(&mut self, region: RegionId) {
        self.blades.remove(&region);
        self.pipelines.remove(&region);
    }
}

impl Rack {
    /// Starts to record pins once the rules in force have them. This runs after every command.
    pub(crate) fn begin_pins(&mut self) {
        if self.state.pins.since.is_none() && self.follows_rules_of_shares() {
            self.state.pins.since = Some(self.state.view.last_id);
        }
    }

    pub(crate) fn balance(&mut self, MoveRequest { region, neighbours, route }: MoveRequest) -> CommandResult {
        let Some(info) = self.state.regions.get(&region) else { return invalid("the region has gone") };
        if let (MoveRoute::SlowDisk { from, to }, RegionKind::Volume) = (&route, info.kind) {
            return self.leave_slow_disk(region, *from, to);
        }
        if info.spread || self.state.class(&info.class).placement == Placement::Spread || !self.may_be_moved(region) {
            return invalid(format!("{} stays where it was placed", info.title()));
        }
        let (from, to) = match route {
            MoveRoute::Pipeline { from, to } if !self.state.pins.has_pipelines(region) => {
                (format!("pipeline {from}"), format!("pipeline {}", self.rebalance_pipeline(region, from, &to)?))
            }
            MoveRoute::Blade { from, to } if self.state.pins.leaves_blades_free(region) => {
                let to = self.rebalance_blade(region, from, &to)?;
                (self.state.part_title(from), self.state.part_title(to))
            }
            _ => return invalid(format!("{} was placed by name", info.title())),
        };
        let text = format!("moves to {to} from {from}, where others made {neighbours} requests a second");
        self.log_about_region(EventKind::Balanced, region, &text);
        Ok(())
    }

    /// Whether the region's kind and class let the rack move it for a better balance. A volume's speed depends on its disks,
    /// and its pipeline remembers which position a restarted disk must have reached.
    pub(crate) fn may_be_moved(&self, region: RegionId) -> bool {
        let info = &self.state.regions[&region];
        info.kind != RegionKind::Volume && self.state.class(&info.class).placement != Placement::Fixed
    }

    /// Whether losing one copy of the region fails no task. Only then is it safe to put it on one more blade for a while.
    pub(crate) fn outlives_a_blade(&self, region: RegionId) -> bool {
        !self.dies_with_any_copy(region) && self.state.class(&self.state.regions[&region].class).replicas > 1
    }

    pub(crate) fn dies_with_any_copy(&self, region: RegionId) -> bool {
        self.state.class(&self.state.regions[&region].class).dies_on == DiesOn::AnyCopy
            || self.index.maps_of_region.of(region).any(|id| self.view().mappings[&id].rule.dies_when_hurt)
    }

    /// Moves a volume's copies from the slow blade `from` to those of the `offered` blades that have room.
    ///
    /// Like a blade's death, this overrides a pin. A group that already lacks a copy is skipped, and the slow copy
    /// stays until the new one is complete.
    fn leave_slow_disk(&mut self, region: RegionId, from: PartId, offered: &[PartId]) -> CommandResult {
        let there =
            self.groups_of(region).filter(|(_, row)| row.members.iter().any(|incarnation| incarnation.part == from));
        let groups: Vec<_> = there.map(|(id, _)| id).filter(|id| self.check_movable(*id).is_ok()).collect();
        let mut targets = BTreeSet::new();
        for id in groups.into_iter().take(GROUPS_MAX) {
            let row = &self.view().groups[&id];
            let beside: Vec<_> =
                row.copies().map(|incarnation| incarnation.part).filter(|part| *part != from).collect();
            let wanted =
                PlacementRequest { pipeline: row.pipeline, pages: row.pages.into(), beside: &beside, prefer: &[] };
            if let Some(to) = Ring::of(self, Tier::Storage).without_aside(row).pick_in_place_of(from, offered, &wanted)
            {
                self.move_to_blade(id, from, to);
                targets.insert(self.state.part_title(to));
            }
        }
        if targets.is_empty() {
            return invalid(
                "the copies cannot move now, or no quicker blade has room on a host apart from the mirror's",
            );
        }
        let (to, from) = (Vec::from_iter(targets).join(" and "), self.state.part_title(from));
        let text = format!("moves to {to} from {from}, which has stayed much slower than the other copy");
        self.log_about_region(EventKind::Balanced, region, &text);
        Ok(())
    }

    pub(crate) fn groups_of(&self, region: RegionId) -> impl Iterator<Item = (GroupId, &GroupRow)> {
        self.view().regions[&region].extents.iter().map(|extent| (extent.group, &self.view().groups[&extent.group]))
    }

    /// The region's mirror groups for which `there` is true, if all of them can move now. They move together, so that
    /// the region does not end up on more pipelines or blades than before.
    fn bundle(&self, region: RegionId, there: impl Fn(&GroupRow) -> bool) -> CommandResult<Vec<GroupId>> {
        let groups: Vec<_> = self.groups_of(region).filter(|(_, row)| there(row)).map(|(id, _)| id).collect();
        if groups.is_empty() || groups.len() > GROUPS_MAX {
            return invalid(format!("the region has {} mirror groups there", groups.len()));
        }
        // The refusal is turned from `Busy` into `Invalid`, because the switch would retry `Busy` at once.
        groups.iter().try_for_each(|id| self.check_movable(*id)).or_else(|refusal| invalid(refusal.to_string()))?;
        Ok(groups)
    }

    fn rebalance_pipeline(
        &mut self,
        region: RegionId,
        from: PipelineId,
        to: &[PipelineId],
    ) -> CommandResult<PipelineId> {
        let groups = self.bundle(region, |row| row.pipeline == from)?;
        let blades: Vec<_> = self.view().groups[&groups[0]].copies().map(|incarnation| incarnation.part).collect();
        let ring = Ring::of(self, self.state.tier(blades[0]).unwrap_or(Tier::Memory));
        // Only a pipeline that the region does not use will do. A task's stripes are on different pipelines so that its
        // faults do not wait behind its evictions.
        let unused = |to: &PipelineId| self.groups_of(region).all(|(_, row)| row.pipeline != *to);
        let offered = to.iter().copied().filter(|to| to.0 < self.state.settings.pipelines).filter(unused);
        let Some(to) = offered.min_by_key(|to| ring.new_links(*to, &blades)) else {
            return invalid("the region uses each of those pipelines already");
        };
        self.move_to_pipeline(region, &groups, to);
        Ok(to)
    }

    fn rebalance_blade(&mut self, region: RegionId, from: PartId, to: &[PartId]) -> CommandResult<PartId> {
        if !self.outlives_a_blade(region) {
            return invalid("the move would change which blade's death ends a task");
        }
        let groups = self.bundle(region, |row| row.members.iter().any(|incarnation| incarnation.part == from))?;
        let rows = || groups.iter().map(|id| &self.view().groups[id]);
        let mirrors =
            rows().flat_map(GroupRow::copies).map(|incarnation| incarnation.part).filter(|part| *part != from);
        let beside = Vec::from_iter(mirrors.collect::<BTreeSet<_>>());
        let (pipeline, pages) = (self.view().groups[&groups[0]].pipeline, rows().map(|row| u64::from(row.pages)).sum());
        let wanted = PlacementRequest { pipeline, pages, beside: &beside, prefer: &[] };
        let mut offered = to.to_vec();
        // The switch may offer a blade that has been removed since.
        offered.retain(|to| self.state.parts.contains_key(to));
        offered.retain(|to| !rows().any(|row| self.state.move_loses_a_host(row, from, *to)));
        let Some(to) =
            Ring::of(self, self.state.tier(from).unwrap_or(Tier::Memory)).pick_in_place_of(from, &offered, &wanted)
        else {
            return invalid("none of those blades has room to spare, on a host apart from the mirror's");
        };
        for id in groups {
            self.move_to_blade(id, from, to);
        }
        Ok(to)
    }
}
