//! Applies the commands that create, grow, delete, untaint and reset regions and volumes.

use crate::migrate::{RULES_OF_PROTOCOL_2, RULES_OF_PROTOCOL_3};
use crate::shares::Table;
use crate::state::{RegionInfo, RegionKind, count, show};
use crate::{CommandResult, Rack, check_name, invalid};
use fatewire_wire::class::{Class, Placement, SecondCopy};
use fatewire_wire::command::{NewRegion, Refusal, RegionName};
use fatewire_wire::view::{Change, RegionRow, RegionState, Tombstone};
use fatewire_wire::*;

/// A storage blade that is away while more volumes than this are deleted keeps its copies of the earliest.
const TOMBSTONES_MAX: usize = 4096;

pub(crate) fn empty_row() -> RegionRow {
    RegionRow { state: RegionState::Sound, generation: Generation(0), extents: Vec::new(), is_read_only: false }
}

impl Rack {
    pub(crate) fn region(&self, tenant: &str, name: &str) -> CommandResult<RegionId> {
        check_name("tenant", tenant).and(check_name("region or volume", name))?;
        self.index.region_names.get(tenant, name).ok_or_else(|| {
            Refusal::Invalid(format!(
                "tenant {tenant} has no region or volume named {name:?} in rack {}; `fatewire status` lists them",
                self.state.settings.rack
            ))
        })
    }

    pub(crate) fn region_on(&self, kind: RegionKind, name: &RegionName) -> CommandResult<RegionId> {
        let id = self.region(&name.tenant, &name.name)?;
        match self.state.regions[&id].kind {
            found if found == kind => Ok(id),
            found => invalid(format!("{} is a {}, not a {}", name.name, found.noun(), kind.noun())),
        }
    }

    /// The info for a new region without extents. It fails if the protection table has no room for the region.
    pub(crate) fn blank_region(
        &self,
        kind: RegionKind,
        tenant: &str,
        name: &str,
        class: &str,
    ) -> CommandResult<RegionInfo> {
        self.check_table(Table::Protection, tenant, 1)?;
        let Class { placement, second_copy, .. } = *self.state.class(class);
        Ok(RegionInfo {
            name: name.into(),
            tenant: tenant.into(),
            class: class.into(),
            kind,
            pages: 0,
            spread: placement == Placement::Spread,
            retired_end: 0,
            given_back: 0,
            is_on_disk: kind != RegionKind::Volume && second_copy == SecondCopy::Disk,
            origin: None,
            holder: None,
        })
    }

    pub(crate) fn check_new_name(&self, kind: RegionKind, tenant: &str, name: &str) -> CommandResult {
        check_name("tenant", tenant)?;
        check_name(kind.noun(), name)?;
        match self.index.region_names.get(tenant, name).map(|id| self.state.regions[&id].title()) {
            Some(title) => invalid(format!("{title} already exists; delete it, or pick another name")),
            None => Ok(()),
        }
    }

    pub(crate) fn create(&mut self, new: NewRegion) -> CommandResult {
        let NewRegion { name: RegionName { tenant, name }, class, bytes, durable, on, spread } = new;
        let kind = RegionKind::named(durable);
        self.check_new_name(kind, &tenant, &name)?;
        if bytes == 0 {
            return invalid(format!("a {} needs a size above zero", kind.noun()));
        }
        let class = self.class_named(class)?;
        if durable
            && self.state.class(&class).taintable
            && self.follows(RULES_OF_PROTOCOL_2)
            && !self.holds_copies(&tenant)
        {
            return invalid(format!(
                "class {class} is taintable, and a volume is never tainted; pick another class with --fate, or keep \
                 this data in a region"
            ));
        }
        let mut info = self.blank_region(kind, &tenant, &name, &class)?;
        info.spread |= spread;
        let pages = bytes.div_ceil(PAGE_SIZE as u64);
        self.check_region_quota(&tenant)?;
        self.check_quota(&info, pages)?;
        let plan = self.plan(&info, &[], pages, &self.named_blades(&info, &on)?)?;
        let id = RegionId(self.next_id());
        self.build(id, empty_row(), info, plan);
        if !on.is_empty() {
            self.state.pins.pin_blades(id);
        }
        self.log_region(id, &format!("was created with {}", show(pages)));
        Ok(())
    }

    pub(crate) fn grow_volume(&mut self, name: &RegionName, bytes: u64) -> CommandResult {
        let id = self.region_on(RegionKind::Volume, name)?;
        let (row, info) = (self.view().regions[&id].clone(), self.state.regions[&id].clone());
        let (title, pages) = (info.title(), bytes.div_ceil(PAGE_SIZE as u64));
        if let RegionState::Lost(why) = &row.state {
            return invalid(why);
        } else if row.is_read_only {
            return invalid(format!("{} is a snapshot, which cannot change; resize a clone of it", info.name));
        } else if pages < info.pages {
            return invalid(format!("{title} has {}, and a volume cannot shrink", show(info.pages)));
        } else if pages == info.pages {
            return Ok(());
        } else if self.state.roll.unsure_sizes.contains(&id) {
            return invalid(format!(
                "{}, and may have forgotten that {title} grew; the operator must put back a later log, or give up what \
                 was forgotten with `fatewire volume prune --erase`",
                fatewire_wire::era::WENT_BACK
            ));
        } else if self.groups_of(id).any(|(_, row)| row.fork.is_some() || row.kept().next().is_some()) {
            return invalid(format!(
                "{title} has two sides, and only one would grow; first end that with `fatewire volume choose` and \
                 `fatewire volume delete-copy`"
            ));
        } else if self.cuts_of(id).iter().any(|cut| !self.view().cuts[cut].is_refused()) {
            return Err(Refusal::Busy(format!("a snapshot of {title} is being made")));
        }
        self.check_quota(&info, pages - info.pages)?;
        let plan = self.plan(&info, &row.extents, pages - info.pages, &[])?;
        self.build(id, row, info, plan);
        self.log_region(id, &format!("has grown to {}", show(pages)));
        Ok(())
    }

    pub(crate) fn check_unmapped(&self, id: RegionId) -> CommandResult {
        let maps = self.index.maps_of_region.list(id);
        let Some(first) = maps.first() else { return self.check_not_kept(None, id) };
        let (title, tasks) = (self.state.regions[&id].title(), count(maps.len(), "task"));
        let task = &self.state.tasks[&self.view().mappings[first].task].name;
        invalid(format!("{title} is mapped by {tasks}; stop them first, as with `fatewire stop {task}`"))
    }

    pub(crate) fn delete(&mut self, name: &RegionName, durable: bool) -> CommandResult {
        if let Some(cut) = self.cut_named(name).filter(|_| durable && self.region(&name.tenant, &name.name).is_err()) {
            let nonce = self.drop_cut(cut).nonce;
            self.note_undone(nonce);
            return Ok(());
        }
        let id = self.region_on(RegionKind::named(durable), name)?;
        self.check_unmapped(id)?;
        if let Some(nonce) = self.state.regions[&id].origin.as_ref().map(|it| it.nonce)
            && !self.holds_copies(&name.tenant)
        {
            self.note_undone(nonce);
        }
        if durable && self.follows(RULES_OF_PROTOCOL_3) && !self.may_have_been_put_back(name) {
            self.add_tombstones(&self.groups_where(id, |_| true));
        }
        self.forget_deleted(id);
        Ok(())
    }

    /// Removes the rows of a region or a volume that is not mapped.
    pub(crate) fn forget_deleted(&mut self, id: RegionId) {
        self.log_region(id, "was deleted");
        self.cuts_of(id).into_iter().for_each(|cut| _ = self.drop_cut(cut));
        self.unlink_emptied(id);
        self.free_region(id);
    }

    /// Has the storage blades free their copies of these groups, which are in order.
    pub(crate) fn add_tombstones(&mut self, groups: &[GroupId]) {
        for run in groups.chunk_by(|one, next| one.0 + 1 == next.0) {
            self.put_tombstone(run[0], Tombstone { last: run[run.len() - 1], version: self.view().version });
        }
    }

    fn put_tombstone(&mut self, first: GroupId, tombstone: Tombstone) {
        let view = self.view();
        if view.tombstones.len() >= TOMBSTONES_MAX
            && let Some((oldest, _)) = view.tombstones.iter().min_by_key(|(_, it)| it.version)
        {
            self.record(Change::Tombstone(*oldest, None));
        }
        self.record(Change::Tombstone(first, Some(tombstone)));
    }

    pub(crate) fn free_groups(&mut self, id: RegionId) {
        for extent in self.view().regions[&id].extents.clone() {
            self.put_group(extent.group, None);
        }
    }

    pub(crate) fn free_region(&mut self, id: RegionId) {
        self.free_groups(id);
        self.put_region(id, None);
        self.state.pins.forget(id);
        self.state.departures.remove(&id);
    }

    pub(crate) fn untaint(&mut self, name: &RegionName) -> CommandResult {
        let id = self.region_on(RegionKind::Region, name)?;
        self.check_taint_passed_on(id)?;
        let row = &self.view().regions[&id];
        let name = &name.name;
        match row.state {
            RegionState::Tainted(_) => self.check_not_quarantined(id)?,
            RegionState::Sound => return invalid(format!("region {name} is not tainted")),
            RegionState::Lost(_) => {
                return invalid(format!(
                    "region {name} is lost, not tainted; `fatewire region reset {name}` empties it"
                ));
            }
        }
        let generation = Generation(self.state.after(row.generation.0));
        self.edit_region(id, |row| {
            row.state = RegionState::Sound;
            row.generation = generation;
        });
        self.log_region(id, "was untainted");
        Ok(())
    }

    /// Empties a region by replacing its mirror groups with new ones, of which no blade has any page. The region stays
    /// on the same blades, unless it was lost.
    pub(crate) fn reset(&mut self, name: &RegionName) -> CommandResult {
        let id = self.region_on(RegionKind::Region, name)?;
        self.check_not_quarantined(id)?;
        self.check_taint_passed_on(id)?;
        let (row, info) = (self.view().regions[&id].clone(), self.state.regions[&id].clone());
        let plan = match self.plan_again(&row.extents) {
            Some(plan) => plan,
            None => self.plan(&info, &[], info.pages, &[])?,
        };
        self.free_groups(id);
        self.unlink_emptied(id);
        let generation = Generation(self.state.after(row.generation.0));
        self.build(id, RegionRow { generation, ..empty_row() }, info, plan);
        self.log_region(id, "was reset");
        Ok(())
    }
}
