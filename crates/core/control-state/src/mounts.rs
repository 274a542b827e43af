//! Tracks mounted volumes and the programs that depend on them.
//!
//! A program depends on the mount of a volume that it has declared from its start. It depends on one that serves its whole
//! host from the first time that it opens a file there. Only the mount task sees that happen, and it identifies the program
//! by the pid of its `fatewire run` process.

use crate::state::TaskInfo;
use crate::tasks::one_line;
use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::class::DependsOn;
use fatewire_wire::command::{Refusal, TaskKind};
use fatewire_wire::domain::Cause;
use fatewire_wire::service::Need;
use fatewire_wire::view::{Change, PartKind, PartState, TaskState};
use fatewire_wire::{PartId, RegionId, TaskId};
use std::net::SocketAddr;

/// The most mounts that one task may depend on.
const MOUNTS_PER_TASK_MAX: usize = 64;

impl Rack {
    fn mount(&self, task: TaskId) -> CommandResult<&TaskInfo> {
        let info = self.running(task)?;
        if info.kind == TaskKind::Mount { Ok(info) } else { invalid(format!("task {} is not a mount", info.name)) }
    }

    /// The volume of `task`, if that is a mount.
    pub(crate) fn volume_of(&self, task: TaskId) -> Option<RegionId> {
        self.state.tasks.get(&task).filter(|it| it.kind == TaskKind::Mount)?;
        self.index.maps_of_task.of(task).map(|id| self.view().mappings[&id].region).next()
    }

    /// Records that a mount's file system is now in place, or is about to be unmounted.
    pub(crate) fn set_mounted(&mut self, mount: TaskId, mounted: bool) -> CommandResult {
        self.mount(mount)?;
        self.state.tasks.get_mut(&mount).expect("it is running").mounted = mounted;
        self.state.services.unsettled = true;
        self.note_mounted(mount, mounted);
        if let Some(volume) = self.volume_of(mount).filter(|_| mounted && self.has(Feature::OwnPlaces)) {
            let host = self.state.parts[&self.view().tasks[&mount].processor].host.clone();
            self.state.last_mounts.retain(|id, _| self.state.regions.contains_key(id));
            self.state.last_mounts.insert(volume, host);
        }
        // A service's attempt stops with its processor blade, and its users must fail so that they start again with it.
        if !mounted && (self.has(Feature::UsersEndWithMounts) || self.state.services.is_attempt(mount)) {
            let users = self.view().tasks.iter().filter(|(_, row)| row.mounts.contains(&mount)).map(|(id, _)| *id);
            for user in users.collect::<Vec<_>>() {
                self.condemn(user, Cause::Mount(mount));
            }
        }
        Ok(())
    }

    /// The name and the address of a live processor blade on the host of a volume's last mount, unless that is the host of `task`.
    pub(crate) fn other_host_of(&self, volume: RegionId, task: TaskId) -> Option<(String, SocketAddr)> {
        let (host, own) = (self.state.last_mounts.get(&volume)?, self.view().tasks.get(&task)?.processor);
        let is_there = |part: &PartId| self.state.parts[part].host == *host;
        let mut live =
            self.view().parts.iter().filter(|(_, row)| row.kind == PartKind::Processor && row.state == PartState::Live);
        let (part, row) = live.find(|(part, _)| is_there(part)).filter(|_| !is_there(&own))?;
        Some((self.state.part_name(*part).to_owned(), row.address))
    }

    /// Records that the program run by process `pid` has opened a file on `mount`.
    ///
    /// It does nothing unless that process is a task of the mount's tenant, because a failure never spreads between
    /// tenants.
    pub(crate) fn use_mount(&mut self, mount: TaskId, pid: u32) -> CommandResult {
        let (tenant, near) = (&self.mount(mount)?.tenant, self.view().tasks[&mount].processor);
        let is_user = |(id, info): &(&TaskId, &TaskInfo)| {
            (info.pid, info.kind, &info.tenant) == (pid, TaskKind::Run, tenant)
                && self.share_a_host(near, self.view().tasks[id].processor)
        };
        let Some((&user, _)) = self.state.tasks.iter().rev().find(is_user) else { return Ok(()) };
        self.depend_on_mount(user, mount)?;
        if let Some(volume) = self.volume_of(mount) {
            self.state.services.note_use(user, volume);
        }
        Ok(())
    }

    /// Records a mount that a program's own `run` process reports, or what a mount waits for.
    pub(crate) fn need_mount(&mut self, user: TaskId, need: Need) -> CommandResult {
        let info = self.running(user)?;
        match need {
            Need::Release(holders) => {
                self.mount(user)?;
                self.state.tasks.get_mut(&user).expect("it is running").holders = holders.as_deref().map(one_line);
                Ok(())
            }
            _ if info.kind != TaskKind::Run => invalid(format!("task {} runs no program", info.name)),
            Need::Declared(mount) if self.state.tasks.get(&mount).is_none_or(|it| it.tenant != info.tenant) => {
                invalid("the mount of its volume has ended")
            }
            Need::Declared(mount) => {
                self.mount(mount)?;
                self.claim_kept_volume(user, mount)?;
                self.add_dependency(user, mount)
            }
            Need::Journal { mapping, place, journal } => self.note_journal(user, mapping, place, journal),
            Need::Folder { folder, mount } => {
                let is_in_domain = |(rack, mount): &(_, _)| {
                    *rack == self.state.settings.rack && self.view().tasks[&user].mounts.contains(mount)
                };
                self.note_folder(user, folder, mount.is_some_and(|it| !is_in_domain(&it)))
            }
        }
    }

    /// Makes a task fail with a mount of its host, unless its class depends on nothing.
    pub(crate) fn depend_on_mount(&mut self, user: TaskId, mount: TaskId) -> CommandResult {
        let is_outside = self.state.class(&self.state.tasks[&user].class).depends_on == DependsOn::Nothing;
        if is_outside { Ok(()) } else { self.add_dependency(user, mount) }
    }

    fn add_dependency(&mut self, user: TaskId, mount: TaskId) -> CommandResult {
        let (info, mut row) = (&self.state.tasks[&user], self.view().tasks[&user].clone());
        if row.state != TaskState::Running || row.mounts.contains(&mount) {
            return Ok(());
        }
        row.mounts.retain(|other| self.state.tasks.contains_key(other));
        if row.mounts.len() >= MOUNTS_PER_TASK_MAX {
            let name = &info.name;
            return Err(Refusal::Full(format!("task {name} uses {MOUNTS_PER_TASK_MAX} mounts, which is the most")));
        }
        row.mounts.push(mount);
        self.record(Change::Task(user, Some(row)));
        Ok(())
    }

    /// The task that has a volume mounted for its whole host and ready for use, and its processor blade.
    pub(crate) fn mount_of(&self, volume: RegionId) -> Option<(TaskId, PartId)> {
        let task = self.view().mappings[&self.index.maps_of_region.of(volume).next()?].task;
        self.running(task).is_ok_and(|info| info.mounted).then(|| (task, self.view().tasks[&task].processor))
    }

    /// Whether a task depends on a mount that has not ended.
    pub(crate) fn uses_mount(&self, task: TaskId) -> bool {
        self.view().tasks[&task].mounts.iter().any(|mount| self.state.tasks.contains_key(mount))
    }

    /// Condemns a closing task if one of its mounts is about to be declared dead. The program has probably exited
    /// because of an I/O error, so its end must not count as clean.
    pub(crate) fn condemn_with_mount(&mut self, task: TaskId) {
        let is_condemned = |mount: &&TaskId| self.state.tasks.contains_key(mount) && self.running(**mount).is_err();
        if let Some(&mount) = self.view().tasks[&task].mounts.iter().find(is_condemned) {
            self.condemn(task, Cause::Mount(mount));
        }
    }
}
