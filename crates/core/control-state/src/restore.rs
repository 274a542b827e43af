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

/// The most that all records may hold, counting one for each and one for each of its services.
const ENTRIES_MAX: usize = 8192;

/// How many finished records are kept. The repeat of a restore that is unfinished in another rack needs its own.
const FINISHED_MAX: usize = 256;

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
        let earlier = self.record_of(&record.origin).cloned();
        if self.has(Feature::OwnRecords) {
            let has_origin = |id| self.state.regions[&id].origin.as_ref().is_some_and(|it| it.name == record.origin);
            if moves.iter().any(|(_, replaced)| replaced.is_some_and(has_origin)) {
                return invalid("another command has just restored the same volumes");
            }
            let entries: usize = self.state.restores.iter().chain([&record]).map(|it| 1 + it.services.len()).sum();
            if earlier.is_none() && entries > ENTRIES_MAX {
                return Err(Refusal::Full("too many restores are unfinished; repeat some of those first".into()));
            }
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
        if let Some(earlier) = earlier.filter(|_| self.has(Feature::RestoredOnce) && !record.has_ended) {
            record.services.retain(|it| earlier.services.contains(it));
        }
        let (keeps_others, records) = (self.has(Feature::OwnRecords), &mut self.state.restores);
        records.retain(|it| keeps_others && it.origin != record.origin);
        records.push(record);
        let surplus = records.iter().filter(|it| it.is_finished()).count().saturating_sub(FINISHED_MAX);
        records.extract_if(.., |it| it.is_finished()).take(surplus).for_each(drop);
        Ok(())
    }

    fn record_of(&mut self, origin: &str) -> Option<&mut Record> {
        self.state.restores.iter_mut().find(|it| it.origin == origin)
    }

    /// Starts a service that its restore has yet to start.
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
        let is_own = |it: &Record| past.restore.as_ref().is_none_or(|origin| it.origin == *origin);
        let own = self.state.restores.iter().position(is_own);
        if own.is_none() && past.restore.is_some() {
            return invalid("the rack has no record of this restore, as when its log has gone back");
        }
        let own = own.filter(|own| self.state.restores[*own].services.contains(&key));
        let own = own.ok_or(Refusal::Stale(self.view().version))?;
        let placed = self.add_service(processor, caller, service, past)?;
        // A command that may still be running must find out for itself that the name is taken.
        for (_, record) in self.state.restores.iter_mut().enumerate().filter(|(nth, it)| *nth == own || it.has_ended) {
            record.services.remove(&key);
        }
        Ok(placed)
    }

    /// Has a repeat of the restore `origin` try a service again whose program has never run.
    pub(crate) fn return_to_restore(&mut self, origin: &str, service: (String, String)) {
        self.record_of(origin).map(|record| record.services.insert(service));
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

    /// Takes a service that has been detached or stopped by hand out of the restores' records.
    pub(crate) fn release_from_restores(&mut self, service: &(String, String)) {
        for record in self.state.restores.iter_mut().filter(|it| !it.is_filling) {
            record.has_ended |= record.services.remove(service) && record.services.is_empty();
        }
    }
}
