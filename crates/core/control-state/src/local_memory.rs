//! Checks tasks' caps on local memory against their processor blade's capacity, their host's pool and their tenant's quota.
//!
//! A task is charged for its whole fixed cap or floor, however much of it the task uses. Every new or larger one must pass
//! these checks. What a task borrows above its floor is its host's affair, and never reaches the controller.

use crate::state::bytes;
use crate::{CommandResult, Feature, Rack};
use bytesize::ByteSize;
use fatewire_wire::cap::Cap;
use fatewire_wire::command::Refusal;
use fatewire_wire::view::Change;
use fatewire_wire::{PartId, TaskId, TenantId};

/// What a new automatic cap was charged before [`Feature::Pools`].
const AUTO_BYTES_BEFORE_POOLS: u64 = 64 << 20;

impl Rack {
    /// What a new task with this cap is charged.
    pub(crate) fn charge_for(&self, cap: Cap) -> u64 {
        match cap {
            Cap::Auto(_) if !self.has(Feature::Pools) => AUTO_BYTES_BEFORE_POOLS,
            _ => cap.floor_bytes(),
        }
    }

    /// The sum of the charges on a host.
    fn floors_on(&self, host: &str) -> u64 {
        let parts = self.state.parts.iter().filter(|(_, info)| info.host == host);
        parts.fold(0, |sum, (id, _)| sum.saturating_add(self.index.local_on.of(id)))
    }

    /// The part of the pool on a processor blade's host that is no task's floor.
    pub(crate) fn room_in_pool(&self, part: PartId) -> u64 {
        let info = &self.state.parts[&part];
        info.pool.map_or(u64::MAX, |pool| pool.saturating_sub(self.floors_on(&info.host)))
    }

    /// Checks that a host can guarantee a floor that rises from `old` to `new`. Without a set size, its pool takes any number
    /// of fixed caps, which promise nothing, but no floor beyond its memory.
    pub(crate) fn check_floor(&self, part: PartId, old: u64, new: u64) -> CommandResult {
        let (info, memory) = (&self.state.parts[&part], self.local_capacity(part));
        let others = self.floors_on(&info.host).saturating_sub(old);
        if info.overcommits && new > old && others.saturating_add(new) > memory {
            return Err(Refusal::NoLocalRoom(format!(
                "a floor of {} does not fit on {}, where other tasks' floors and caps take {} of its {}; ask for less, or stop one",
                ByteSize(new),
                info.host,
                ByteSize(others),
                ByteSize(memory)
            )));
        }
        Ok(())
    }

    /// Applies [`Command::SizePool`](fatewire_wire::command::Command::SizePool).
    pub(crate) fn size_pool(&mut self, host: &str, bytes: Option<u64>) -> CommandResult {
        let floors = self.floors_on(host);
        if let Some(bytes) = bytes.filter(|bytes| *bytes < floors) {
            return Err(Refusal::NoLocalRoom(format!(
                "the floors and fixed caps on {host} take {}, which a pool of {} cannot hold; stop or resize a task first",
                ByteSize(floors),
                ByteSize(bytes)
            )));
        }
        self.state.parts.values_mut().filter(|info| info.host == host).for_each(|info| info.pool = bytes);
        self.state.services.unsettled = true;
        Ok(())
    }

    /// Gives the processor blades a tenant's quota of local memory.
    pub(crate) fn list_local_quota(&mut self, tenant: TenantId, bytes: Option<u64>) {
        if self.has(Feature::Pools) && self.view().local_quotas.get(&tenant) != bytes.as_ref() {
            self.record(Change::LocalQuota(tenant, bytes));
        }
    }

    /// Does so for every quota, since some may be older than [`Feature::Pools`].
    pub(crate) fn list_local_quotas(&mut self) {
        let quotas = self.state.quotas.iter().map(|(tenant, quota)| (TenantId::of(tenant), quota.local));
        for (tenant, bytes) in Vec::from_iter(quotas) {
            self.list_local_quota(tenant, bytes);
        }
    }

    /// A processor blade's local memory in bytes. A blade that joined under an earlier release reported none, and has
    /// no limit.
    pub(crate) fn local_capacity(&self, part: PartId) -> u64 {
        Some(bytes(self.state.parts[&part].capacity_pages)).filter(|bytes| *bytes > 0).unwrap_or(u64::MAX)
    }

    /// The part of a processor blade's capacity that no task's cap has taken.
    pub(crate) fn local_free(&self, part: PartId) -> u64 {
        self.local_capacity(part).saturating_sub(self.index.local_on.of(&part)).min(self.room_in_pool(part))
    }

    pub(crate) fn room_on(&self, part: PartId) -> u64 {
        let taken = if self.state.parts[&part].overcommits { 0 } else { self.index.local_on.of(&part) };
        self.local_capacity(part).saturating_sub(taken)
    }

    fn room_in_quota(&self, tenant: &str) -> u64 {
        self.quota(tenant).local.unwrap_or(u64::MAX).saturating_sub(self.index.tenant_local.of(tenant))
    }

    /// The most by which the caps of a tenant's tasks on one processor blade may grow now.
    pub(crate) fn local_room(&self, tenant: &str, part: PartId) -> u64 {
        self.room_on(part).min(self.room_in_pool(part)).min(self.room_in_quota(tenant))
    }

    /// Works like [`Self::local_room`], as if the tenant's task `gone` had ended.
    pub(crate) fn local_room_without(&self, tenant: &str, part: PartId, gone: Option<TaskId>) -> u64 {
        let Some(gone) = gone else { return self.local_room(tenant, part) };
        let freed = self.state.tasks[&gone].local_bytes;
        let blade = self.view().tasks[&gone].processor;
        let freed_here = if blade == part { freed } else { 0 };
        let is_near = self.state.parts[&blade].host == self.state.parts[&part].host;
        let in_pool = self.room_in_pool(part).saturating_add(if is_near { freed } else { 0 });
        let others = self.index.tenant_local.of(tenant).saturating_sub(freed);
        let in_quota = self.quota(tenant).local.unwrap_or(u64::MAX).saturating_sub(others);
        self.room_on(part).saturating_add(freed_here).min(self.local_capacity(part)).min(in_pool).min(in_quota)
    }

    /// The largest cap that a tenant's task on blade `part` could have, if its present cap is `old`.
    pub(crate) fn largest_cap(&self, tenant: &str, part: PartId, old: u64) -> u64 {
        old.saturating_add(self.local_room(tenant, part)).min(self.local_capacity(part)).max(old)
    }

    /// Checks that the cap of a tenant's task on blade `part` may change from `old` to `new`. A smaller cap is always
    /// allowed.
    pub(crate) fn check_local(&self, tenant: &str, part: PartId, old: u64, new: u64) -> CommandResult {
        let (more, name, capacity) = (new.saturating_sub(old), self.state.part_name(part), self.local_capacity(part));
        let cap = ByteSize(new);
        if more == 0 {
            Ok(())
        } else if new > capacity {
            Err(Refusal::NoLocalRoom(format!(
                "a cap of {cap} is above the capacity of {name}, which has {} of local memory; ask for less",
                ByteSize(capacity)
            )))
        } else if more > self.room_in_quota(tenant) {
            Err(Refusal::Full(format!(
                "a cap of {cap} passes tenant {tenant}'s local-memory quota of {}, of which its other tasks have {}; \
                 ask for less, or have the operator raise it",
                ByteSize(self.quota(tenant).local.unwrap_or(u64::MAX)),
                ByteSize(self.index.tenant_local.of(tenant).saturating_sub(old))
            )))
        } else if more > self.room_on(part) {
            Err(Refusal::NoLocalRoom(format!(
                "a cap of {cap} does not fit on {name}, where other tasks have {} of its capacity of {}; ask for less, \
                 or stop one",
                ByteSize(self.index.local_on.of(&part).saturating_sub(old)),
                ByteSize(capacity)
            )))
        } else if more > self.room_in_pool(part) {
            let info = &self.state.parts[&part];
            Err(Refusal::NoLocalRoom(format!(
                "{cap} of local memory does not fit in the pool of {}, where other tasks are guaranteed {} of {}; ask for \
                 less, stop one, or see `fatewire pool --size`",
                info.host,
                ByteSize(self.floors_on(&info.host).saturating_sub(old)),
                ByteSize(info.pool.unwrap_or(u64::MAX))
            )))
        } else {
            Ok(())
        }
    }
}
