//! Puts the volumes of a [restore](fatewire_wire::restore) in place.

use crate::rebuild::present;
use crate::state::{Origin, RegionInfo, RegionKind};
use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::command::{Refusal, RegionName};
use fatewire_wire::restore::{BACKUP_TENANT, Past, Record, STAGED, Staged, staged_in};
use fatewire_wire::service::{Account, NewService, Placed};
use fatewire_wire::view::{GroupRow, RegionRow, RegionState};
use fatewire_wire::{Incarnation, RegionId, TenantId};
use std::collections::BTreeSet;

impl Rack {
    /// Whether `tenant` holds only copies of other tenants' volumes, which have already passed the checks on those.
    pub(crate) fn holds_copies(&self, tenant: &str) -> bool {
        tenant == BACKUP_TENANT && self.has(Feature::UnhinderedBackups)
    }

    /// Whether a cold start may have made the log forget that this volume was put in place, and has been used since.
    pub(crate) fn may_have_been_put_back(&self, RegionName { tenant, name }: &RegionName) -> bool {
        self.holds_copies(tenant) && name.starts_with(STAGED) && !name.starts_with(&staged_in(self.view().era.id))
    }

    pub(crate) fn put_back(&mut self, volumes: &[Staged], mut record: Record) -> CommandResult {
        let moves = volumes.iter().map(|it| self.check_staged(it)).collect::<CommandResult<Vec<_>>>()?;
        let names: BTreeSet<_> = volumes.iter().map(|it| &it.name).collect();
        let ids: BTreeSet<_> = moves.iter().flat_map(|(new, old)| [Some(*new), *old]).flatten().collect();
        if names.len() < volumes.len() || ids.len() < moves.iter().map(|(_, old)| 1 + old.iter().len()).sum() {
            return invalid("a restore names each volume once");
        }
        for (volume, (id, replaced)) in volumes.iter().zip(moves) {
            if let Some(old) = replaced {
                self.cuts_of(old).into_iter().for_each(|cut| _ = self.drop_cut(cut));
                self.rename_aside(old, &names);
                self.state.services.replace_volume(old, id);
            }
            self.hand_over(id, volume, &record.origin);
        }
        // A repeated restore may have read the record just before a service left it.
        if let Some(old) = self.state.last_restore.as_ref().filter(|it| it.origin == record.origin)
            && self.has(Feature::RestoredOnce)
            && !record.has_ended
        {
            record.services.retain(|it| old.services.contains(it));
        }
        self.state.last_restore = Some(record);
        Ok(())
    }

    /// Starts a service that the last restore has yet to start.
    pub(crate) fn restore_service(
        &mut self,
        via: &str,
        caller: Account,
        service: NewService,
        past: Past,
    ) -> CommandResult<Placed> {
        let processor = self.part(via).map(|(part, row)| Incarnation { part, epoch: row.epoch })?;
        if !self.has(Feature::RestoredOnce) {
            return self.add_service(processor, caller, service, past);
        }
        let key = (service.tenant.clone(), service.name.clone().unwrap_or_default());
        if self.state.last_restore.as_ref().is_none_or(|it| !it.services.contains(&key)) {
            return Err(Refusal::Stale(self.view().version));
        }
        let placed = self.add_service(processor, caller, service, past)?;
        self.state.last_restore.iter_mut().for_each(|it| _ = it.services.remove(&key));
        Ok(placed)
    }

    /// Returns the staged volume, and the one that it replaces.
    fn check_staged(&self, Staged { working_name, name, .. }: &Staged) -> CommandResult<(RegionId, Option<RegionId>)> {
        let working_name = RegionName { tenant: BACKUP_TENANT.into(), name: working_name.clone() };
        let id = self.region_on(RegionKind::Volume, &working_name)?;
        self.check_unmapped(id)?;
        let is_away = |row: &GroupRow| present(&self.state, row).next().is_none();
        if self.view().regions[&id].state != RegionState::Sound || self.groups_of(id).any(|(_, row)| is_away(row)) {
            return invalid(format!("the blades with the restored copy of volume {} are down", name.name));
        }
        let replaced = self.region_on(RegionKind::Volume, name).ok();
        match replaced {
            // A service that keeps failing lets go of its volumes between attempts.
            Some(old) => self.check_unmapped(old).map_err(|why| Refusal::Busy(why.to_string()))?,
            None => self.check_new_name(RegionKind::Volume, &name.tenant, &name.name)?,
        }
        Ok((id, replaced))
    }

    /// Gives a volume a name that is free, and is not among the `reserved`.
    pub(crate) fn rename_aside(&mut self, id: RegionId, reserved: &BTreeSet<&RegionName>) {
        let (row, info) = (self.view().regions[&id].clone(), self.state.regions[&id].clone());
        let mut names = (1..).map(|nth: u64| format!("@replaced-{nth}")).map(|end| {
            let start = &info.name[..info.name.floor_char_boundary(fatewire_spec::NAME_BYTES_MAX - end.len())];
            RegionName { tenant: info.tenant.clone(), name: format!("{start}{end}") }
        });
        let RegionName { name, .. } = names
            .find(|it| self.index.region_names.get(&it.tenant, &it.name).is_none() && !reserved.contains(it))
            .expect("the names are endless");
        self.log_region(id, &format!("was replaced by a backup, and is kept as {name}"));
        self.put_region(id, Some((row, RegionInfo { name, ..info })));
    }

    fn hand_over(&mut self, id: RegionId, staged: &Staged, origin: &str) {
        let RegionName { tenant, name } = staged.name.clone();
        let (groups, meter) = (self.groups_where(id, |_| true), TenantId::of(&tenant));
        let row = RegionRow { is_read_only: staged.is_read_only, ..self.view().regions[&id].clone() };
        let origin = Some(Origin { name: origin.into(), nonce: id.0 });
        let info = RegionInfo { tenant, name, origin, ..self.state.regions[&id].clone() };
        self.with_groups_reindexed(&groups, |rack| rack.put_region(id, Some((row, info))));
        groups.into_iter().for_each(|group| self.edit_group(group, |row| row.tenant = meter));
        self.log_region(id, "was restored from a backup");
    }

    /// Takes a service that has been detached or stopped by hand out of the record of the last restore.
    pub(crate) fn release_from_restore(&mut self, tenant: String, name: String) {
        if let Some(record) = &mut self.state.last_restore {
            record.has_ended |= record.services.remove(&(tenant, name)) && record.services.is_empty();
        }
    }
}
