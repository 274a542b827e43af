//! Records which copies of a mirror group are current: its terms, its forks, and the operator's choices between them.
//!
//! The switch decides from what the blades show. Nothing here ranks copies, and only a deletion frees one that lost.

use crate::forks::is_on_trial;
use crate::index::holders;
use crate::rebuild::was_whole;
use crate::state::{RegionKind, count};
use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::command::RegionName;
use fatewire_wire::copies::{Aside, Exposed, GroupChange, Likeness, NewTerm};
use fatewire_wire::domain::Cause;
use fatewire_wire::view::{GroupRow, PartKind};
use fatewire_wire::{Epoch, GroupId, Incarnation, PartId, RegionId};

pub(crate) const WAS_DELETED: &str = "was deleted, as its blades remember, and the controller's log has forgotten that";

impl Rack {
    pub(crate) fn change_group(&mut self, id: GroupId, epoch: Epoch, change: GroupChange) -> CommandResult {
        let (region, is_volume) = self.group_at(id, epoch).map(|row| (row.region, row.floor.is_some()))?;
        let was_chosen = self.view().groups[&id].chosen.is_some();
        // An extent that goes on by itself has not followed the choice.
        if matches!(change, GroupChange::Term(_)) && is_on_trial(&self.view().groups[&id]) {
            self.reject_choice(id);
        }
        match change {
            GroupChange::Term(term) => self.begin_term(id, term)?,
            GroupChange::Doubt(members) if !is_volume => return self.doubt_copies(id, members),
            GroupChange::Fork(sides) if is_volume => {
                self.log_region(region, &format!("has stopped, because its copies have gone different ways: {sides}"));
                self.edit_group(id, |row| (row.fork, row.chosen, row.rebuild_target) = (Some(sides), None, None));
            }
            GroupChange::Forked(sides) if is_volume => self.note_fork(id, sides),
            GroupChange::PostponeRebuild => self.postpone_rebuild(id),
            GroupChange::RejectChoice => self.reject_choice(id),
            GroupChange::ChoiceIsPossible => self.confirm_choice(id),
            GroupChange::Freed(blade) => {
                self.edit_group(id, |row| row.aside.retain(|it| it.blade != blade));
            }
            GroupChange::SetAside(aside) if is_volume => self.set_aside(id, aside)?,
            GroupChange::Deleted if is_volume => {
                let name = self.state.regions[&region].name.clone();
                self.give_up(region, WAS_DELETED, &format!("run `fatewire volume delete {name}` again"));
                return Ok(());
            }
            _ => return invalid("only a volume can fork, and only a region can be in doubt"),
        }
        if was_chosen {
            self.settle_choice(region);
        }
        self.end_epoch(id, epoch);
        Ok(())
    }

    fn set_aside(&mut self, id: GroupId, aside: Aside) -> CommandResult {
        let (row, blade) = (&self.view().groups[&id], aside.blade);
        if !self.view().parts.contains_key(&blade) || row.members.iter().any(|it| it.part == blade) {
            return invalid("only a copy on a blade that is no member can be set aside");
        }
        if self.groups_of(row.region).all(|(_, row)| !row.is_aside(blade)) {
            let name = self.state.part_name(blade);
            let text =
                format!("has a copy from before the upgrade set aside on {name}, which may have writes of its own");
            self.log_region(row.region, &text);
        }
        self.edit_group(id, |row| {
            row.rebuild_target.take_if(|target| target.part == blade);
            row.former.retain(|part| *part != blade);
            row.aside.retain(|it| it.blade != blade);
            row.aside.push(aside);
        });
        Ok(())
    }

    /// Checks that `members` are distinct blades that can hold a copy of the group.
    pub(crate) fn check_members(&self, row: &GroupRow, members: &[Incarnation]) -> CommandResult {
        let kind = self.state.regions[&row.region].kind.blade_kind();
        // A storage blade that has died since it was stamped stays a member, like any other.
        let can_hold = |member: &Incarnation| match self.view().parts.get(&member.part) {
            Some(blade) if blade.kind == kind => kind == PartKind::Storage || self.view().alive(*member).is_some(),
            _ => false,
        };
        let is_once = |member: &Incarnation| members.iter().filter(|it| it.part == member.part).count() == 1;
        if members.is_empty() || !members.iter().all(|it| can_hold(it) && is_once(it)) {
            return invalid("a group's members must be one or more blades of its kind");
        }
        Ok(())
    }

    fn begin_term(&mut self, id: GroupId, NewTerm { members, floor, exposed, aside }: NewTerm) -> CommandResult {
        let row = self.view().groups[&id].clone();
        self.check_members(&row, &members)?;
        let members = self.within_tiers(&row, members);
        let is_member = |blade: PartId| members.iter().any(|it| it.part == blade);
        let is_kept = |blade: &PartId| was_whole(&row, *blade) && aside.iter().all(|it| it.blade != *blade);
        let former: Vec<_> = holders(&row).filter(|it| row.floor.is_some() && !is_member(*it) && is_kept(it)).collect();
        let mut set_aside = row.aside.clone();
        set_aside.retain(|old| !is_member(old.blade) && aside.iter().all(|new| new.blade != old.blade));
        set_aside.extend(aside.iter().filter(|it| self.view().parts.contains_key(&it.blade)));

        let was_exposed = exposed.is_some();
        let condemned = exposed.map(|Exposed { last_mapping, unaffected }| self.exposed(id, last_mapping, unaffected));
        let condemned = condemned.unwrap_or_default();
        // New members have synced every write, so the mappings that have ended are dealt with.
        if was_exposed || members != row.members {
            self.note_restart(row.region, id, &condemned);
        }
        let losers: Vec<_> = aside.iter().filter(|it| it.likeness == Likeness::Diverged).collect();
        if row.fork.is_some() && self.view().regions[&row.region].extents[0].group == id || !losers.is_empty() {
            let kept = losers.iter().filter(|it| !it.is_deleted && self.view().parts.contains_key(&it.blade));
            let kept: String =
                kept.map(|it| format!("; that on {} is set aside", self.state.part_name(it.blade))).collect();
            self.log_region(
                row.region,
                &format!("goes on with the copy on {}{kept}", self.state.part_name(members[0].part)),
            );
        }
        self.edit_group(id, |row| {
            row.rebuild_target
                .take_if(|target| is_member(target.part) || set_aside.iter().any(|it| it.blade == target.part));
            (row.members, row.former, row.aside) = (members.clone(), former, set_aside);
            (row.inherited, row.fork, row.sides, row.chosen, row.choice_step) = (false, None, None, None, None);
            row.floor = row.floor.and(Some(floor));
        });
        self.note_evenness(id);
        if !condemned.is_empty() {
            for task in condemned {
                self.condemn(task, Cause::LostWrites(row.region));
            }
            self.log_region(row.region, "may have lost writes that had not been flushed");
        } else if was_exposed {
            self.log_region(row.region, "restarted from its disks, and no task had seen more than they hold");
        }
        Ok(())
    }

    pub(crate) fn volume_and_blade(&self, name: &RegionName, blade: &str) -> CommandResult<(RegionId, PartId)> {
        let (volume, (id, row)) = (self.region_on(RegionKind::Volume, name)?, self.part(blade)?);
        if row.kind == PartKind::Storage {
            Ok((volume, id))
        } else {
            invalid(format!("{blade} is not a storage blade"))
        }
    }

    pub(crate) fn groups_where(&self, volume: RegionId, test: impl Fn(&GroupRow) -> bool) -> Vec<GroupId> {
        self.groups_of(volume).filter(|(_, row)| test(row)).map(|(id, _)| id).collect()
    }

    /// The live blades that have a stale copy of the group, and have found no room to catch up beside it.
    pub(crate) fn crowded_mirrors(&self, row: &GroupRow) -> impl Iterator<Item = Incarnation> {
        let stale = holders(row).filter(|part| row.floor.is_some() && was_whole(row, *part) && self.is_full(*part));
        let live = stale.filter_map(|part| self.view().incarnation(part));
        live.filter(|blade| !row.members.contains(blade) && row.expendable != Some(*blade))
    }

    /// Gives up the stale copies of a volume that keep `blade` from catching up. Returns whether it has any.
    fn expend_stale_copies(&mut self, volume: RegionId, blade: PartId) -> bool {
        let Some(live) = self.view().incarnation(blade).filter(|_| self.has(Feature::KeptCopies)) else { return false };
        let has_source = |row: &GroupRow| self.view().has_witness(row) && row.fork.is_none();
        let groups =
            self.groups_where(volume, |row| was_whole(row, blade) && !row.members.contains(&live) && has_source(row));
        for &id in &groups {
            self.edit_group(id, |row| {
                (row.expendable, row.rebuild_target) = (Some(live), row.rebuild_target.filter(|it| *it != live))
            });
        }
        if !groups.is_empty() {
            self.state.repairs.returned(blade);
            self.unpark();
        }
        !groups.is_empty()
    }

    /// Deletes the copies of a volume that are set aside on `blade`, or else its stale ones.
    pub(crate) fn delete_copy(&mut self, name: &RegionName, blade: &str) -> CommandResult {
        let (volume, part) = self.volume_and_blade(name, blade)?;
        let groups = self.groups_where(volume, |row| row.is_aside(part));
        if groups.is_empty() && self.expend_stale_copies(volume, part) {
            self.log_region(volume, &format!("gives up its stale copy on {blade}, which catches up in its place"));
            return Ok(());
        } else if groups.is_empty() {
            return invalid(format!("{} has no copy set aside on {blade}", self.state.regions[&volume].title()));
        }
        for id in groups {
            self.edit_group(id, |row| {
                row.chosen.take_if(|chosen| *chosen == part);
                row.aside.iter_mut().filter(|it| it.blade == part).for_each(|it| it.is_deleted = true);
            });
        }
        self.log_region(volume, &format!("has had its copy on {blade} deleted, which was set aside"));
        Ok(())
    }

    /// Drops a blade that is being removed from the choices. It refuses if a live one still has a copy set aside.
    pub(crate) fn release_aside(&mut self, blade: PartId) -> CommandResult {
        let is_involved = |(_, row): &(&GroupId, &GroupRow)| row.chosen == Some(blade) || row.is_aside(blade);
        let groups: Vec<_> = self.view().groups.iter().filter(is_involved).map(|(id, _)| *id).collect();
        let mut rows =
            groups.iter().map(|id| &self.view().groups[id]).filter(|_| self.view().incarnation(blade).is_some());
        if let Some(row) = rows.find(|row| row.aside.iter().any(|it| it.blade == blade && !it.is_deleted)) {
            let (blade, info) = (self.state.part_name(blade), &self.state.regions[&row.region]);
            return invalid(format!(
                "{blade} has a copy of {} set aside; delete that with `fatewire volume delete-copy {} {blade}`",
                info.title(),
                info.name
            ));
        }
        for id in groups {
            self.edit_group(id, |row| {
                row.chosen.take_if(|chosen| *chosen == blade);
                row.aside.retain(|it| it.blade != blade);
            });
        }
        Ok(())
    }

    /// Has the storage blades free their copies of these groups, which the log does not know.
    pub(crate) fn prune(&mut self, mut groups: Vec<GroupId>) -> CommandResult {
        if let Some(id) = groups.iter().find(|id| self.view().knows(**id)) {
            return invalid(format!("mirror group {id} is in use"));
        }
        groups.retain(|id| !self.view().has_deleted(*id, PartKind::Storage));
        self.state.roll.unsure_sizes.clear();
        groups.sort_unstable();
        groups.dedup();
        self.add_tombstones(&groups);
        let text = format!("the copies of {} of forgotten volumes are erased", count(groups.len(), "extent"));
        self.log(crate::query::EventKind::Changed, text);
        Ok(())
    }
}
