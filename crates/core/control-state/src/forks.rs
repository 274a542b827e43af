//! Treats a fork as a matter of the whole volume, although the switch judges each extent by itself.
//!
//! A fork in one extent stops them all, and a choice goes to them all. Each then sets every other copy aside. Once the last
//! has done so, the copies that belong to no losing side are released, and the rest are numbered as one side.
//!
//! Without a fork, an extent that did not follow a choice could later go on by itself. So the choice is first *on trial*: each extent
//! says whether it could follow, and only then does one commit send it to all.

use crate::rebuild::was_whole;
use crate::state::count;
use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::command::RegionName;
use fatewire_wire::copies::{Aside, ChoiceStep, Likeness, Side};
use fatewire_wire::era::WENT_BACK;
use fatewire_wire::view::GroupRow;
use fatewire_wire::{GroupId, PartId, RegionId};
use std::collections::{BTreeMap, BTreeSet};

/// Says what each blade has of a volume with this many extents.
fn describe<'a>(sides: impl Iterator<Item = &'a Side>, extents: usize) -> String {
    let mut blades = BTreeMap::<_, Vec<_>>::new();
    sides.for_each(|side| blades.entry(&side.blade).or_default().extend(side.writes));
    let side = |(blade, writes): (&String, Vec<u64>)| {
        let share = if writes.len() < extents {
            format!(" in its {} of the {extents} extents", writes.len())
        } else {
            String::new()
        };
        match writes.into_iter().reduce(u64::saturating_add) {
            None => format!("{blade} has no copy and knows of a later one"),
            Some(0) => format!("{blade} has had no write{share}"),
            Some(writes) => {
                format!("{blade} has had {}{share}", count(writes.try_into().unwrap_or(usize::MAX), "write"))
            }
        }
    };
    format!("since they parted, {}", blades.into_iter().map(side).collect::<Vec<_>>().join(", and "))
}

pub(crate) fn is_on_trial(row: &GroupRow) -> bool {
    row.chosen.is_some() && matches!(row.choice_step, Some(ChoiceStep::Asked | ChoiceStep::Possible))
}

impl Rack {
    /// What each side of a volume's fork has, summed over the extents that have reported so far.
    pub(crate) fn sides_of(&self, volume: RegionId) -> Option<String> {
        let reports: Vec<_> = self.groups_of(volume).filter_map(|(_, row)| row.sides.as_ref()).collect();
        (!reports.is_empty()).then(|| describe(reports.iter().copied().flatten(), reports.len()))
    }

    /// Records one extent's report of a fork. The first stops the other extents, which then report too.
    pub(crate) fn note_fork(&mut self, id: GroupId, sides: Vec<Side>) {
        let GroupRow { region, ref fork, .. } = self.view().groups[&id];
        let (is_first, text) = (fork.is_none(), describe(sides.iter(), 1));
        if is_first {
            let scope = if self.groups_of(region).count() > 1 { "in one extent, " } else { "" };
            self.log_region(
                region,
                &format!("has stopped, because its copies have gone different ways: {scope}{text}"),
            );
            self.stop_extents(region, &text, |_| None);
        }
        self.edit_group(id, |row| row.sides = Some(sides));
    }

    fn stop_extents(&mut self, volume: RegionId, why: &str, chosen: impl Fn(GroupId) -> Option<PartId>) {
        for id in self.groups_where(volume, |_| true) {
            self.edit_group(id, |row| {
                (row.fork, row.sides, row.chosen, row.rebuild_target) = (Some(why.into()), None, chosen(id), None);
                row.choice_step = None;
            });
        }
    }

    /// Asks the switch to go on with the side of a volume that `blade` has.
    pub(crate) fn choose(&mut self, name: &RegionName, blade: &str, may_mix: bool) -> CommandResult {
        let (volume, part) = self.volume_and_blade(name, blade)?;
        if self.view().incarnation(part).is_none() {
            return invalid(format!("{blade} is dead; start it, or choose another blade's copy"));
        }
        let (extents, title) = (self.groups_of(volume).count(), self.state.regions[&volume].title());
        let mixture = |some: usize| {
            invalid(format!(
                "only {some} of the {extents} extents of {title} would go on from {blade}, so it may then mix two \
                 histories, which can corrupt a file system on it; add --mix to accept that"
            ))
        };
        let needs_choice = |row: &GroupRow| row.fork.is_some() || !self.view().has_witness(row);
        let mut groups = self.groups_where(volume, |row| row.kept_on(part).is_some() || needs_choice(row));
        if groups.is_empty() {
            return invalid(format!("{title} needs no choice, and has no copy set aside on {blade}"));
        }
        // This comes after every other refusal, so that the option which it asks for accepts nothing else.
        let is_of_one_moment = match extents > 1 && !may_mix && self.state.roll.unsure_volumes.contains(&volume) {
            true => invalid(format!(
                "{WENT_BACK}, and cannot show that the {extents} extents of {title} on {blade} are of one moment; a mixture \
                 can corrupt a file system on it, so add --mix to accept that"
            )),
            false => Ok(()),
        };
        let is_whole_choice = extents > 1 && self.has(Feature::WholeChoices);
        if extents > 1 && self.has(Feature::WholeForks) {
            let (side, forked) = (self.side_with(volume, part), self.groups_where(volume, |row| row.fork.is_some()));
            let is_half_settled = (1..extents).contains(&forked.len());
            if may_mix && is_half_settled {
                groups = forked;
            } else if !forked.is_empty() || side.len() == extents {
                if !is_half_settled {
                    is_of_one_moment?;
                }
                // An extent whose copy turns out to be missing must not go on with the other side's.
                let why = format!("the side on {blade} was chosen");
                self.stop_extents(volume, &why, |id| Some(*side.get(&id).unwrap_or(&part)));
                return Ok(());
            } else if !may_mix && !side.is_empty() {
                return mixture(side.len());
            }
        }
        // The other extents go on as they are, and may have been written since the two sides parted.
        if !may_mix && groups.len() < extents && groups.iter().any(|id| !self.view().groups[id].has_member(part)) {
            return mixture(groups.len());
        }
        if is_whole_choice && !may_mix {
            // Even a member's folder may have gone back, so one moment is certain only if one disk supplies it all.
            let held = groups.iter().filter(|id| was_whole(&self.view().groups[id], part)).count();
            if held == 0 {
                return invalid(format!(
                    "{blade} has no whole copy of {title}, so choose another blade; if the log may not know its copies, add --mix"
                ));
            } else if held < extents {
                return mixture(held);
            } else if self.state.repairs.uneven.contains(&(volume, part)) {
                return invalid(format!(
                    "{blade} has caught up with only some of the {extents} extents of {title}, so it may then mix two moments, \
                     which can corrupt a file system on it; add --mix to accept that"
                ));
            }
        }
        // A catch-up that was cut short leaves some extents as they were when the blade left, and others as they were later.
        let (behind, current) = (
            self.groups_where(volume, |row| row.former.contains(&part)),
            self.groups_where(volume, |row| row.has_member(part)),
        );
        if !may_mix && !behind.is_empty() && !current.is_empty() && self.has(Feature::UnevenChoices) {
            return invalid(format!(
                "{blade} has caught up with only {} of the {extents} extents of {title}, so it may then mix two moments, \
                 which can corrupt a file system on it; add --mix to accept that",
                current.len()
            ));
        }
        is_of_one_moment?;
        let step = match may_mix {
            false => Some(ChoiceStep::Asked),
            // Folders that are empty by mistake must not cost a volume all its extents.
            true => (groups.len() < extents).then_some(ChoiceStep::MayStartEmpty),
        };
        for id in self.groups_where(volume, is_on_trial).into_iter().filter(|id| !groups.contains(id)) {
            self.edit_group(id, |row| row.chosen = None);
        }
        for id in groups {
            self.edit_group(id, |row| (row.chosen, row.choice_step) = (Some(part), step.filter(|_| is_whole_choice)));
        }
        Ok(())
    }

    /// Ends a choice that one extent does not follow. If that is on trial, no extent does.
    pub(crate) fn reject_choice(&mut self, id: GroupId) {
        let row = &self.view().groups[&id];
        for id in if is_on_trial(row) { self.groups_where(row.region, is_on_trial) } else { vec![id] } {
            self.edit_group(id, |row| (row.chosen, row.choice_step) = (None, None));
        }
    }

    /// Notes that one extent could follow the choice that is on trial. The last sends it to all.
    pub(crate) fn confirm_choice(&mut self, id: GroupId) {
        let row = &self.view().groups[&id];
        let (volume, Some(blade)) = (row.region, row.chosen.filter(|_| is_on_trial(row))) else { return };
        self.edit_group(id, |row| row.choice_step = Some(ChoiceStep::Possible));
        if self.groups_of(volume).all(|(_, row)| row.choice_step == Some(ChoiceStep::Possible)) {
            let why = format!("the side on {} was chosen", self.state.part_name(blade));
            self.stop_extents(volume, &why, |_| Some(blade));
        }
    }

    /// Records which of an extent's new members hold its volume at one moment, and which do not.
    pub(crate) fn note_evenness(&mut self, id: GroupId) {
        let GroupRow { region, members, floor, .. } = &self.view().groups[&id];
        let (volume, is_noted) = (*region, floor.is_some() && self.has(Feature::WholeChoices));
        for member in members.clone().into_iter().filter(|_| is_noted) {
            if self.groups_of(volume).all(|(_, row)| row.members.contains(&member)) {
                self.state.repairs.uneven.remove(&(volume, member.part));
            } else {
                self.state.repairs.uneven.insert((volume, member.part));
            }
        }
    }

    /// Where each extent is of the side that is set aside on `blade`, as far as that is beyond doubt.
    fn side_with(&self, volume: RegionId, blade: PartId) -> BTreeMap<GroupId, PartId> {
        let (mut numbers, mut rivals) = (BTreeSet::new(), BTreeSet::new());
        for (row, own) in self.groups_of(volume).filter_map(|(_, row)| Some((row, row.kept_on(blade)?))) {
            numbers.extend(own.side);
            rivals.extend(row.kept().filter(|it| it.position != own.position).map(|it| it.blade));
        }
        let is_fellow = |it: &&Aside| it.side.is_some_and(|it| numbers.contains(&it)) && !rivals.contains(&it.blade);
        let holder = |row: &GroupRow| {
            let fellows = || row.kept().filter(is_fellow);
            let live = fellows().find(|it| self.view().incarnation(it.blade).is_some());
            let only = live.filter(|live| fellows().all(|it| it.position == live.position));
            row.kept_on(blade).or(only).map(|it| it.blade)
        };
        self.groups_of(volume).filter_map(|(id, row)| Some((id, holder(row)?))).collect()
    }

    /// Sorts out the copies that a choice has set aside, if every extent has followed it.
    pub(crate) fn settle_choice(&mut self, volume: RegionId) {
        let rows = || self.groups_of(volume).map(|(_, row)| row);
        if !self.has(Feature::WholeForks) || rows().any(|row| row.fork.is_some() || row.chosen.is_some()) {
            return;
        }
        let all = || rows().flat_map(GroupRow::kept);
        let has_loser = all().any(|it| it.side.is_none() && it.likeness == Likeness::Diverged);
        let is_side = |it: &&Aside| it.side.is_some() || has_loser && it.likeness != Likeness::Equal;
        let losers: BTreeSet<_> = all().filter(is_side).map(|it| it.blade).collect();
        let side = self.view().version;
        for id in self.groups_where(volume, |row| row.kept().any(|it| it.side.is_none())) {
            self.edit_group(id, |row| {
                let released = row.aside.extract_if(.., |it| !it.is_deleted && !losers.contains(&it.blade));
                let released: Vec<_> = released.map(|it| it.blade).collect();
                if row.members.len() < row.replicas.into() {
                    row.former.extend(released);
                }
                row.aside.iter_mut().for_each(|it| _ = it.side.get_or_insert(side));
            });
        }
    }

    /// The blades that take no copy of the group, because they hold a side of its volume.
    pub(crate) fn barred_from(&self, row: &GroupRow) -> BTreeSet<PartId> {
        let is_wide = row.floor.is_some() && self.has(Feature::WholeForks);
        let siblings = self.groups_of(row.region).take_while(|_| is_wide).flat_map(|(_, row)| row.kept());
        row.aside.iter().chain(siblings).map(|it| it.blade).collect()
    }
}
