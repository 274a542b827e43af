//! Carrying out the switch's wanted to move a region away from busy neighbours, unless that would overrule someone.
//! A volume's copy leaves a slow disk in the same way.
//!
//! The switch knows the load, and the controller knows names, classes and room. So the switch chooses, and this refuses.

use crate::place::{PlacementRequest, Ring};
use crate::query::EventKind;
use crate::state::RegionKind;
use crate::{CommandResult, Rack, invalid};
use fatewire_wire::class::{DiesOn, Placement};
use fatewire_wire::command::{MoveRequest, MoveRoute};
use fatewire_wire::view::GroupRow;
use fatewire_wire::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The most mirror groups that one shift moves. Each is a row that the switch must change.
const GROUPS_MAX: usize = 256;

/// Regions that somebody placed by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pins {
    /// Pins are kept for regions with a later id. The first release kept none, so any of its regions may have one.
    /// It is set once the rack is follows_rules_of_shares, so that replicas agree whichever release wrote their snapshots.
    since: Option<u64>,
    blades: BTreeSet<RegionId>,
    pipelines: BTreeSet<RegionId>,
}

impl Pins {
    pub fn pin_blades(&mut self, region: RegionId) {
        self.blades.extend(self.since.and(Some(region)));
    }

    pub fn pin_pipelines(&mut self, region: RegionId) {
        self.pipelines.extend(self.since.and(Some(region)));
    }

    pub fn has_blades(&self, region: RegionId) -> bool {
        self.blades.contains(&region)
    }

    pub fn forget(&mut self, region: RegionId) {
        self.blades.remove(&region);
        self.pipelines.remove(&region);
    }
}

impl Rack {
    /// Runs after every command.
    pub(crate) fn begin_pins(&mut self) {
        if self.state.pins.since.is_none() && self.follows_rules_of_shares() {
            self.state.pins.since = Some(self.state.view.last_id);
        }
    }

    pub(crate) fn balance(&mut self, MoveRequest { region, neighbours, route }: MoveRequest) -> CommandResult {
        let since = self.state.pins.since.unwrap_or(u64::MAX);
        let Some(info) = self.state.regions.get(&region) else { return invalid("the region has gone") };
        if let (MoveRoute::SlowDisk { from, to }, RegionKind::Volume) = (&route, info.kind) {
            return self.leave_slow_disk(region, *from, to);
        }
        // A volume waits for its disks, and its pipeline remembers what a restarted disk must have.
        if info.kind == RegionKind::Volume
            || info.spread
            || self.state.class(&info.class).placement != Placement::Packed
        {
            return invalid(format!("{} stays where it was placed", info.title()));
        }
        let (from, to) = match route {
            MoveRoute::Pipeline { from, to } if !self.state.pins.pipelines.contains(&region) => {
                (format!("pipeline {from}"), format!("pipeline {}", self.rebalance_pipeline(region, from, &to)?))
            }
            MoveRoute::Blade { from, to } if region.0 > since && !self.state.pins.blades.contains(&region) => {
                let to = self.rebalance_blade(region, from, &to)?;
                (self.state.part_title(from), self.state.part_title(to))
            }
            _ => return invalid(format!("{} was placed by name", info.title())),
        };
        let text = format!("moves to {to} from {from}, where others made {neighbours} requests a second");
        self.log_about_region(EventKind::Balanced, region, &text);
        Ok(())
    }

    /// Moves the volume's copies off a slow disk, as far as `offered` blades have room. Like a death, this overrules a
    /// placement by name. A group that lacks a copy is left alone, and the slow copy stays until the new one is whole.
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
            if let Some(to) = Ring::of(self, RegionKind::Volume.blade_kind()).pick_in_place_of(from, offered, &wanted) {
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

    fn groups_of(&self, region: RegionId) -> impl Iterator<Item = (GroupId, &GroupRow)> {
        self.view().regions[&region].extents.iter().map(|extent| (extent.group, &self.view().groups[&extent.group]))
    }

    /// All of the region's groups that are `there`. They move together, so the region ends up on no more places.
    fn bundle(&self, region: RegionId, there: impl Fn(&GroupRow) -> bool) -> CommandResult<Vec<GroupId>> {
        let groups: Vec<_> = self.groups_of(region).filter(|(_, row)| there(row)).map(|(id, _)| id).collect();
        if groups.is_empty() || groups.len() > GROUPS_MAX {
            return invalid(format!("the region has {} mirror groups there", groups.len()));
        }
        // Not `Busy`, which would be tried again at once.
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
        let ring = Ring::of(self, RegionKind::Region.blade_kind());
        // A task's stripes lie on different pipelines so that its faults need not wait behind its evictions.
        let unused = |to: &PipelineId| self.groups_of(region).all(|(_, row)| row.pipeline != *to);
        let offered = to.iter().copied().filter(|to| to.0 < self.state.settings.pipelines).filter(unused);
        let Some(to) = offered.min_by_key(|to| ring.new_links(*to, &blades)) else {
            return invalid("the region uses each of those pipelines already");
        };
        self.move_to_pipeline(region, &groups, to);
        Ok(to)
    }

    fn rebalance_blade(&mut self, region: RegionId, from: PartId, to: &[PartId]) -> CommandResult<PartId> {
        // While it moves, the region lies on one more blade. Only a spare copy's death harms nobody.
        let class = self.state.class(&self.state.regions[&region].class);
        let maps = self.index.maps_of_region.list(region);
        let fragile = maps.iter().any(|id| self.view().mappings[id].rule.dies_when_hurt);
        if fragile || class.dies_on == DiesOn::AnyCopy || class.replicas < 2 {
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
        let Some(to) = Ring::of(self, RegionKind::Region.blade_kind()).pick_in_place_of(from, &offered, &wanted) else {
            return invalid("none of those blades has room to spare, on a host apart from the mirror's");
        };
        groups.into_iter().for_each(|id| self.move_to_blade(id, from, to));
        Ok(to)
    }
}
