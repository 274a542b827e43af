//! Taints regions after the log has lost entries: those whose copies the switch cannot show to be current, and those
//! that a forgotten task has written.

use crate::state::RegionKind;
use crate::tasks::one_line;
use crate::{CommandResult, Rack};
use fatewire_wire::domain::{Cause, Edge};
use fatewire_wire::view::RegionState;
use fatewire_wire::{Generation, GroupId, Incarnation, RegionId, TaskId};

pub(crate) const MAY_BE_STALE: &str =
    "may lack writes, because the controller's recovery may have forgotten that its blades were replaced";
const FORGOTTEN_WRITER: &str = "which a recovery of the controller forgot";
const FORGOTTEN_SOURCE: &str = "which was tainted after a recovery of the controller";

/// Whether the cause of a taint comes from this module, and so from no declaration.
pub(crate) fn is_undeclared(cause: &str) -> bool {
    [MAY_BE_STALE, crate::copies::WAS_DELETED, FORGOTTEN_WRITER, FORGOTTEN_SOURCE, fatewire_wire::era::WENT_BACK]
        .iter()
        .any(|words| cause.contains(words))
}

impl Rack {
    /// Carries out a [`Doubt`](fatewire_wire::copies::GroupChange::Doubt).
    pub(crate) fn doubt_copies(&mut self, id: GroupId, members: Vec<Incarnation>) -> CommandResult {
        let row = &self.view().groups[&id];
        let (region, epoch, info) = (row.region, row.epoch, &self.state.regions[&row.region]);
        if info.kind == RegionKind::Region && members.is_empty() {
            // The group is now missing. The switch declares the region's loss, because only it knows the domain.
            self.edit_group(id, |row| (row.members, row.rebuild_target, row.inherited) = (members, None, false));
            self.end_epoch(id, epoch);
            return Ok(());
        } else if info.kind == RegionKind::Region {
            self.check_members(row, &members)?;
        }
        let members = self.within_tiers(row, members);
        let is_lost = self.is_lost(region);
        if !is_lost {
            self.condemn_dependents(region, &Cause::LostWrites(region));
        }
        let info = &self.state.regions[&region];
        // A private region goes with its task. Its group keeps its epoch, and so never serves again.
        if info.kind == RegionKind::Region {
            let (title, name) = (info.title(), &info.name);
            let cause = format!(
                "{title} {MAY_BE_STALE}; `fatewire region untaint {name}` accepts its contents, and \
                 `fatewire region reset {name}` empties it"
            );
            let stays_lost = is_lost && self.groups_of(region).any(|(other, row)| other != id && row.is_missing());
            if !stays_lost && self.view().regions[&region].state != RegionState::Tainted(cause.clone()) {
                self.log_region(region, MAY_BE_STALE);
                self.taint(region, cause);
            }
            self.edit_group(id, |row| {
                row.rebuild_target.take_if(|target| members.contains(target));
                (row.members, row.inherited) = (members, false);
            });
            self.end_epoch(id, epoch);
        }
        Ok(())
    }

    /// Makes a volume lost without a declaration, because no blade turns out to have a copy.
    pub(crate) fn give_up(&mut self, id: RegionId, why: &str, remedy: &str) {
        self.condemn_dependents(id, &Cause::Broken(id));
        self.log_region(id, why);
        self.lose(id, format!("{} {why}; {remedy}", self.state.regions[&id].title()));
    }

    pub(crate) fn fail_forgotten(&mut self, task: TaskId, name: &str, wrote: Vec<(RegionId, Generation)>) {
        // A task that has a row taints by its declaration.
        if self.view().tasks.contains_key(&task) {
            return;
        }
        // A generation that is later than the row's has been forgotten too.
        let taints = |(id, generation): &(RegionId, Generation)| {
            self.state.regions.get(id).is_some_and(|info| {
                info.kind == RegionKind::Region
                    && self.state.class(&info.class).taintable
                    && self.view().regions[id].generation <= *generation
            })
        };
        let written = format!("was written by task {}, {FORGOTTEN_WRITER}", one_line(name));
        let mut reached: Vec<_> = wrote.into_iter().filter(taints).map(|(id, _)| (id, written.clone())).collect();
        while let Some((id, why)) = reached.pop() {
            if self.view().regions[&id].state != RegionState::Sound {
                continue;
            }
            let title = self.state.regions[&id].title();
            let derived = format!("is derived from {title}, {FORGOTTEN_SOURCE}");
            reached.extend(self.view().derived_from(id).map(|it| (it, derived.clone())));
            self.condemn_dependents(id, &Cause::Broken(id));
            self.log_region(id, &why);
            self.taint(id, format!("{title} {why}"));
        }
    }

    /// Condemns every task that may depend on `region`. Only the switch knows which of them have touched it.
    fn condemn_dependents(&mut self, region: RegionId, cause: &Cause) {
        for mapping in self.index.maps_of_region.list(region) {
            let mapping = self.view().mappings[&mapping];
            if mapping.rule.depends != Edge::NONE {
                self.condemn(mapping.task, cause.clone());
            }
        }
    }
}
