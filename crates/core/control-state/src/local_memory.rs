//! Checks tasks' caps on local memory against their processor blade's capacity and their tenant's quota.
//!
//! A task is charged for its whole cap, however much of it the task uses. Every new or larger cap must pass these
//! checks.

use crate::state::bytes;
use crate::{CommandResult, Rack};
use bytesize::ByteSize;
use fatewire_wire::command::Refusal;
use fatewire_wire::{PartId, TaskId};

impl Rack {
    /// A processor blade's local memory in bytes. A blade that joined under an earlier release reported none, and has
    /// no limit.
    pub(crate) fn local_capacity(&self, part: PartId) -> u64 {
        Some(bytes(self.state.parts[&part].capacity_pages)).filter(|bytes| *bytes > 0).unwrap_or(u64::MAX)
    }

    /// The part of a processor blade's capacity that no task's cap has taken.
    pub(crate) fn local_free(&self, part: PartId) -> u64 {
        self.local_capacity(part).saturating_sub(self.index.local_on.of(&part))
    }

    pub(crate) fn room_on(&self, part: PartId) -> u64 {
        if self.state.parts[&part].overcommits { self.local_capacity(part) } else { self.local_free(part) }
    }

    fn room_in_quota(&self, tenant: &str) -> u64 {
        self.quota(tenant).local.unwrap_or(u64::MAX).saturating_sub(self.index.tenant_local.of(tenant))
    }

    /// The most by which the caps of a tenant's tasks on one processor blade may grow now.
    pub(crate) fn local_room(&self, tenant: &str, part: PartId) -> u64 {
        self.room_on(part).min(self.room_in_quota(tenant))
    }

    /// Works like [`Self::local_room`], as if the tenant's task `gone` had ended.
    pub(crate) fn local_room_without(&self, tenant: &str, part: PartId, gone: Option<TaskId>) -> u64 {
        let Some(gone) = gone else { return self.local_room(tenant, part) };
        let freed = self.state.tasks[&gone].local_bytes;
        let freed_here = if self.view().tasks[&gone].processor == part { freed } else { 0 };
        let others = self.index.tenant_local.of(tenant).saturating_sub(freed);
        let in_quota = self.quota(tenant).local.unwrap_or(u64::MAX).saturating_sub(others);
        self.room_on(part).saturating_add(freed_here).min(self.local_capacity(part)).min(in_quota)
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
        } else {
            Ok(())
        }
    }
}
