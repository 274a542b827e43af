//! Decides on which hosts a service may run, and as whom.
//!
//! A program that declares its volumes may run wherever root may mount them for it. One that uses a mount of its whole host runs
//! beside that. Such a mount has users that the rack does not know, so it leaves only a dead host, and only with a service.

use super::Service;
use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::service::{Folder, Program, User, Workload};
use fatewire_wire::view::{PartKind, PartState};
use fatewire_wire::{PartId, RegionId, TaskId};
use std::collections::BTreeSet;
use std::sync::Arc;

pub(super) const ROOT: &str = "root";

impl Service {
    pub(super) fn program(&self) -> Option<&Program> {
        if let Workload::Run(_, program) = &self.launch.workload { Some(program) } else { None }
    }

    /// The names that lead to a mount's folder.
    fn mount_path(&self) -> Option<Vec<&[u8]>> {
        let Workload::Mount(_, mount) = &self.launch.workload else { return None };
        let path = mount.path.as_encoded_bytes();
        let from = if path.starts_with(b"/") { &[][..] } else { self.launch.folder.as_encoded_bytes() };
        let names = [from, path].into_iter().flat_map(|it| it.split(|byte| *byte == b'/'));
        Some(names.filter(|name| !matches!(*name, b"" | b".")).collect())
    }

    fn declares_volumes(&self) -> bool {
        self.program().is_some_and(|it| !it.volumes.is_empty())
    }

    pub(super) fn needs_root(&self) -> bool {
        self.is_mount() || self.declares_volumes()
    }

    /// Whether only the hosts that the program has run on know its folders.
    pub(super) fn is_unrecorded(&self) -> bool {
        self.program().is_some_and(|it| it.folders.is_none())
    }

    pub(super) fn folders(&self) -> &[Folder] {
        self.program().and_then(|it| it.folders.as_deref()).unwrap_or_default()
    }

    /// The record of a program's folders, which is begun if there is none.
    pub(super) fn folders_mut(&mut self) -> Option<&mut Vec<Folder>> {
        let Workload::Run(_, program) = &mut Arc::make_mut(&mut self.launch).workload else { return None };
        Some(program.folders.get_or_insert_default())
    }

    /// Whether the program stays on its host, because it works on a mounted volume that this rack cannot name. That is
    /// another rack's or tenant's, or one that no attempt has opened yet.
    pub(super) fn stays(&self) -> bool {
        let has_folders = self.launch.volume_folder().is_some() || !self.folders().is_empty();
        self.is_tied || (has_folders && self.volumes.is_empty())
    }
}

impl Rack {
    pub(super) fn host_of(&self, part: PartId) -> &str {
        &self.state.parts[&part].host
    }

    /// The host of the service's last attempt, or else the one that it was detached on.
    fn home<'a>(&'a self, service: &'a Service) -> &'a str {
        let last = service.last.and_then(|part| self.state.parts.get(&part));
        last.map_or(&service.origin.0, |part| &part.host)
    }

    /// The user as whom the service would run on blade `part`, or `None` if it may not run there.
    pub(super) fn user_on(&self, service: &Service, part: PartId) -> Option<User> {
        self.user_at(service, self.host_of(part))
    }

    /// A tenant's user applies on every host. Without one, the caller's does, which is valid only on the caller's host.
    fn user_at(&self, service: &Service, host: &str) -> Option<User> {
        if self.is_user_unknown(&service.tenant) && !service.is_mount() {
            return None;
        }
        let (home, caller) = &service.origin;
        let (is_root, user) = (caller.uid == 0, self.state.services.users.get(&service.tenant));
        let follows_tenant = service.launch.follows_tenant && (is_root || !service.needs_root());
        // A mount is root's everywhere.
        let applies_at_home =
            follows_tenant && !service.is_mount() && self.replaces_caller(&service.tenant, caller.uid);
        if host == home && !applies_at_home {
            return (is_root || !service.declares_volumes()).then(|| User::Caller(caller.clone()));
        }
        let user = user.filter(|it| follows_tenant || *it == ROOT || !service.needs_root())?;
        Some(User::Named(if service.is_mount() { ROOT } else { user }.to_owned()))
    }

    /// Refuses a new program of `tenant` that would run as its caller, if one of another tenant does too. Processes of one
    /// user can read each other's credentials.
    pub(crate) fn check_own_user(&self, tenant: &str, host: &str, uid: u32) -> CommandResult {
        self.check_own_user_beside(tenant, host, uid, &BTreeSet::new())
    }

    /// Works like [`Self::check_own_user`], but overlooks the `neighbours` that had that user too in the tenant's backup.
    pub(super) fn check_own_user_beside(
        &self,
        tenant: &str,
        host: &str,
        uid: u32,
        neighbours: &BTreeSet<String>,
    ) -> CommandResult {
        let runs_as_caller = |it: &Service| {
            (it.origin.0.as_str(), it.origin.1.uid) == (host, uid)
                && !it.is_mount()
                && matches!(self.user_at(it, host), Some(User::Caller(_)))
        };
        let mut others =
            self.state.services.all.values().filter(|it| it.tenant != tenant && !neighbours.contains(&it.tenant));
        if !self.replaces_caller(tenant, uid) && others.any(|it| runs_as_caller(it) && !self.is_over(it)) {
            return invalid(format!(
                "another tenant's detached tasks run as user {uid} on host {host}, and each could read the other's \
                 credentials; the operator gives this one a user with `fatewire tenant user {tenant} USER`"
            ));
        }
        Ok(())
    }

    /// Whether `tenant` has a user that stands in for the caller `uid` on its own host. Nobody becomes root that way.
    fn replaces_caller(&self, tenant: &str, uid: u32) -> bool {
        self.state.services.users.get(tenant).is_some_and(|user| uid == 0 || user != ROOT)
    }

    /// Returns a test of whether the rack may choose a blade for the service, once its volumes are mounted there.
    pub(super) fn choice_for<'a>(&'a self, service: &'a Service) -> impl Fn(PartId) -> bool {
        let bound = self.bound_host(service);
        move |part| self.user_on(service, part).is_some() && bound.is_none_or(|host| host == self.host_of(part))
    }

    /// The only host that the service may be given now, if there is such a limit.
    pub(super) fn bound_host<'a>(&'a self, service: &'a Service) -> Option<&'a str> {
        let is_bound = service.is_mount() || service.stays() || self.waits_beside_mounts(service);
        is_bound.then(|| self.refuge(service).unwrap_or(self.home(service)))
    }

    /// Whether a program that may be about to use a mount has a blade beside it, at which it only has to find room. Elsewhere it
    /// would write to the bare folder. It leaves when it is moved, or is kept apart from what runs there.
    fn waits_beside_mounts(&self, service: &Service) -> bool {
        let home = self.home(service);
        let is_usable = |part: PartId| {
            self.host_of(part) == home
                && self.user_on(service, part).is_some()
                && self.rival_on(service, part).is_none()
                && !self.is_port_taken(service, part)
        };
        self.has(Feature::OwnPlaces)
            && (service.task, service.next) == (None, None)
            && self.preferred_host(service) == Some(home)
            && self.available(PartKind::Processor).any(is_usable)
    }

    /// The host that a mount moves to, if its own has died under it and a service that has used it can follow. Every such
    /// mount picks the same one, since a service may need several, and none may find its path taken there.
    fn refuge(&self, mount: &Service) -> Option<&str> {
        let Workload::Mount(_, what) = &mount.launch.workload else { return None };
        // Nobody declares a controller replica dead.
        let is_home = |part: &PartId| self.host_of(*part) == self.home(mount);
        let mut at_home = self.view().parts.iter().filter(|(id, row)| row.kind != PartKind::Controller && is_home(id));
        if !mount.was_in_place || at_home.any(|(_, row)| row.state != PartState::Dead) {
            return None;
        }
        let volume = self.index.region_names.get(&mount.tenant, &what.volume)?;
        let follows = |it: &Service| it.restart && !it.is_given_up() && !it.stays() && it.volumes.contains(&volume);
        let usable = self.available(PartKind::Processor).filter(|part| self.user_on(mount, *part).is_some());
        let is_free = |host: &&str| {
            let clashes =
                |other: &Service| self.mounts_on(self.home(mount)).any(|it| it.mount_path() == other.mount_path());
            !self.has(Feature::ServicesTakeTurns) || !self.mounts_on(host).any(clashes)
        };
        usable
            .map(|part| self.host_of(part))
            .filter(is_free)
            .min()
            .filter(|_| self.state.services.all.values().any(follows))
    }

    /// The host that a program goes to if it can, because it may be about to use a mount there that no record shows.
    pub(super) fn preferred_host<'a>(&'a self, service: &'a Service) -> Option<&'a str> {
        if !self.has(Feature::MountsFollowServices) || service.needs_root() || !service.volumes.is_empty() {
            return None;
        }
        let mut mounts = self.state.tasks.iter().filter(|(_, it)| it.mounted && it.tenant == service.tenant);
        let origin = service.origin.0.as_str();
        let has_mount = mounts.any(|(id, _)| self.host_of(self.view().tasks[id].processor) == origin)
            || self.mounts_on(origin).any(|it| it.tenant == service.tenant);
        if service.is_unrecorded() && service.attempt > 0 {
            Some(self.home(service))
        } else {
            has_mount.then_some(origin)
        }
    }

    /// A volume that the service has used, that still exists, and that is not mounted on the host of `part`.
    pub(super) fn missing_mount(&self, service: &Service, part: PartId) -> Option<RegionId> {
        let is_near = |volume| self.mount_of(volume).is_some_and(|(_, other)| self.share_a_host(part, other));
        service.volumes.iter().copied().find(|volume| self.state.regions.contains_key(volume) && !is_near(*volume))
    }

    /// Has each program start only beside its tenant's mounts on its host, since the log may have forgotten that it used them.
    pub(crate) fn doubt_use_of_mounts(&mut self) {
        let host = |service: &Service| {
            let row = service.task.and_then(|task| self.view().tasks.get(&task));
            row.and_then(|it| self.state.parts.get(&it.processor)).map_or(self.home(service), |it| &it.host).to_owned()
        };
        let running = self.state.tasks.iter().filter(|(_, it)| it.mounted).filter_map(|(id, it)| {
            Some(((it.tenant.clone(), self.host_of(self.view().tasks[id].processor).to_owned()), self.volume_of(*id)?))
        });
        let all = &self.state.services.all;
        let stored = all.values().filter_map(|it| {
            let Workload::Mount(_, mount) = &it.launch.workload else { return None };
            Some(((it.tenant.clone(), host(it)), self.index.region_names.get(&it.tenant, &mount.volume)?))
        });
        let mounts: BTreeSet<_> = running.chain(stored).collect();
        let programs = all.iter().filter(|(_, it)| !it.is_mount());
        for (id, place) in Vec::from_iter(programs.map(|(id, it)| (*id, (it.tenant.clone(), host(it))))) {
            let service = self.state.services.all.get_mut(&id).expect("it was just listed");
            for (_, volume) in mounts.iter().filter(|(its, _)| *its == place) {
                if service.volumes.insert(*volume) {
                    service.unproven.insert(*volume);
                }
            }
        }
    }

    fn mounts_on(&self, host: &str) -> impl Iterator<Item = &Service> {
        self.state.services.all.values().filter(move |it| it.is_mount() && self.home(it) == host)
    }

    fn service_of(&mut self, task: TaskId) -> Option<&mut Service> {
        self.state.services.all.values_mut().find(|service| service.task == Some(task))
    }

    /// If the mount `task` is the attempt of a service, records whether its file system is in place.
    pub(crate) fn note_mounted(&mut self, task: TaskId, mounted: bool) {
        let may_move = self.has(Feature::MountsFollowServices);
        if let Some(service) = self.service_of(task) {
            service.was_in_place = mounted && may_move;
        }
    }

    /// If `task` is the attempt of a service, records that its later attempts need a volume on `folder`.
    pub(crate) fn note_folder(&mut self, task: TaskId, folder: Folder, ties: bool) -> CommandResult {
        let Some(service) = self.service_of(task) else { return Ok(()) };
        service.is_tied |= ties;
        if !service.folders().contains(&folder) {
            let (tenant, bytes) = (service.tenant.clone(), fatewire_wire::encode(&folder).len());
            self.check_room_for_launch(&tenant, bytes)?;
            let service = self.service_of(task).expect("it was just found");
            service.launch_bytes += bytes;
            service.folders_mut().into_iter().for_each(|folders| folders.push(folder.clone()));
        }
        Ok(())
    }
}
