//! Passes a service's private region from one attempt to the next, when it [moves with its memory](fatewire_wire::moving).
//!
//! The commit that ends the source also ends its mapping, and keeps the region here. The commit that admits the heir takes the
//! region out again. So a program's state is given to one task at a time, and only once its last one is fenced. It goes to a
//! second heir only if the first has ended with the word that it never ran.

use super::{Service, Services};
use crate::state::TaskInfo;
use crate::{CommandResult, Feature, Rack, check_name, invalid};
use fatewire_wire::command::{NewTask, TaskKind};
use fatewire_wire::moving::{Bequest, INDEX_PAGES_MAX};
use fatewire_wire::service::{AttemptNews, Ending, User};
use fatewire_wire::view::{PartState, RegionState};
use fatewire_wire::{Incarnation, PartId, RegionId, ServiceId, TaskId};

/// The first process id of a movable service's first attempt. The one before is its namespace's init.
const FIRST_PID: u32 = 2;

impl Rack {
    /// Why a service cannot move with its memory, whatever the other host.
    pub(super) fn check_can_carry(&self, service: &Service) -> CommandResult {
        let is_running = service.task.is_some_and(|task| self.state.tasks.contains_key(&task));
        let why = self.lasting_obstacle(service).or((!is_running).then_some("it is not running"));
        why.map_or(Ok(()), |why| invalid(format!("{} cannot move with its memory, because {why}", service.name)))
    }

    /// What keeps a service from ever moving with its memory.
    pub(super) fn lasting_obstacle(&self, service: &Service) -> Option<&'static str> {
        let task = service.task.and_then(|task| Some((self.view().tasks.get(&task)?, self.state.tasks.get(&task)?)));
        Some(match (service.program(), task) {
            _ if !service.is_movable => "its class lacked `movable = true` or `restart = true` when it was detached",
            (None, _) => "it is a mount",
            (Some(program), _) if !program.maps.is_empty() => "it has a `--map`",
            (_, Some((_, info))) if info.group.is_some() => "it is in a group",
            _ if service.is_tied || !service.volumes.is_empty() || !service.folders().is_empty() => {
                "it uses a mount of its host"
            }
            (_, Some((row, _))) if !self.is_root_on(service, row.processor) => "it does not run as root",
            _ => return None,
        })
    }

    /// Whether a service could stay root's if it left. That is not ruled out while it has no place at all.
    pub(super) fn has_root_elsewhere(&self, service: &Service) -> bool {
        let places = if service.is_movable { self.places_for(service, service.task) } else { Vec::new() };
        service.program().is_some_and(|it| it.user.as_ref().is_none_or(|user| user == super::hosts::ROOT))
            && (places.is_empty() || places.iter().any(|part| self.is_root_on(service, *part)))
    }

    pub(super) fn is_root_on(&self, service: &Service, part: PartId) -> bool {
        self.user_on(service, part).is_some_and(|user| match user {
            User::Caller(account) => account.uid == 0,
            User::Named(name) => name == super::hosts::ROOT,
        })
    }

    /// See [`ServiceRow::first_pid`](fatewire_wire::service::ServiceRow::first_pid).
    pub(super) fn first_pid(&self, id: ServiceId) -> Option<u32> {
        let bequeathed = self.state.services.bequests.get(&id).map(|(_, it)| it.free_pid);
        self.state.services.all[&id].is_movable.then_some(bequeathed.unwrap_or(FIRST_PID))
    }

    /// Takes the private region from a task that is about to be retired, and queues its heir. If the move has been called off,
    /// the region stays with the task, and the service starts afresh once its processor blade has reported the attempt's end.
    pub(crate) fn bequeath(&mut self, task: TaskId, bequest: &Bequest) {
        let is_source = |(id, _): &(&ServiceId, &Service)| self.view().services.get(id).is_some_and(|row| row.is_warm);
        let mut services = self.state.services.all.iter().filter(|(_, it)| it.task == Some(task));
        let Some((&id, &Service { attempt, .. })) = services.find(is_source) else { return };
        self.keep_region(id, task, bequest);
        self.end_attempt(id, attempt, Ending::Failed);
    }

    /// Like [`Rack::bequeath`], for an heir that could not restore its program. That goes back to the source's blade, but only once.
    pub(crate) fn take_back(&mut self, task: TaskId, bequest: &Bequest, why: &str) {
        let Some((&id, service)) = self.state.services.all.iter().find(|(_, it)| it.task == Some(task)) else { return };
        let (Service { attempt, last, tenant, name, .. }, may_return) =
            (service.clone(), service.is_moved && !service.is_leaving);
        let blade = self.state.part_name(self.view().tasks[&task].processor);
        let why = format!("it could not go on at {blade}: {why}");
        if !may_return {
            self.log_service(&tenant, &name, &format!("has lost its memory in a move: {why}"));
            return self.end_attempt(id, attempt, Ending::Failed);
        }
        self.log_service(&tenant, &name, &format!("goes back, because {why}"));
        self.keep_region(id, task, bequest);
        self.end_attempt(id, attempt, Ending::Failed);
        let Some(service) = self.state.services.all.get(&id) else { return };
        let is_live = |part: &PartId| self.view().parts.get(part).is_some_and(|it| it.state == PartState::Live);
        if let Some(home) = last.filter(|it| is_live(it) && self.is_root_on(service, *it) && !self.view().era.is_held())
        {
            self.assign(id, home);
        }
        self.state.services.all.entry(id).and_modify(|it| it.why_stayed = Some(why));
    }

    fn keep_region(&mut self, id: ServiceId, task: TaskId, bequest: &Bequest) {
        let private = &mut self.state.tasks.get_mut(&task).expect("it is running").private;
        if let Some(mapping) = private.take_if(|_| bequest.pages.len() <= INDEX_PAGES_MAX) {
            let region = self.view().mappings[&mapping].region;
            self.state.services.bequests.insert(id, (region, bequest.clone()));
        }
    }

    /// The region that waits for a service's next task, if that is to be a `task` with a pager.
    pub(crate) fn inheritance(&self, id: ServiceId, task: &TaskInfo) -> CommandResult<Option<RegionId>> {
        let waiting = self.state.services.bequests.get(&id).filter(|_| task.local_bytes > 0);
        waiting.map(|&(region, _)| self.check_not_quarantined(region).map(|()| region)).transpose()
    }

    /// Removes what waits for a service's next task, once that has been given the region.
    pub(crate) fn take_bequest(&mut self, id: ServiceId) -> Option<Bequest> {
        self.state.services.bequests.remove(&id).map(|(_, bequest)| bequest)
    }

    /// Keeps a service's own volumes for its heir, whose memory goes with their contents.
    pub(super) fn keep_volumes(&mut self, id: ServiceId) {
        let mounts = self.state.services.all[&id].task.iter().flat_map(|task| &self.view().tasks[task].mounts);
        let volumes = mounts.filter_map(|mount| self.volume_of(*mount)).collect();
        self.state.services.kept_volumes.insert(id, volumes);
    }

    /// Refuses a volume that is kept for an heir, unless `task` is that heir's mount.
    pub(crate) fn check_not_kept(&self, task: Option<&TaskInfo>, volume: RegionId) -> CommandResult {
        if task.is_none() && !self.has(Feature::KeptForHeirs) {
            return Ok(());
        }
        let keeper = self.state.services.kept_volumes.iter().find(|(_, volumes)| volumes.contains(&volume));
        let Some(service) = keeper.and_then(|(id, _)| self.state.services.all.get(id)) else { return Ok(()) };
        let info = &self.state.regions[&volume];
        let mount = format!("{}@{}", service.name, info.name);
        // A mount whose name would be too long is given any.
        if task
            .is_some_and(|it| it.kind == TaskKind::Mount && (it.name == mount || check_name("task", &mount).is_err()))
        {
            return Ok(());
        }
        invalid(format!("{} is kept for {}, which is moving", info.title(), service.name))
    }

    /// Whether `task` mounts a volume that is kept for an heir on `processor`. A drain must not refuse that, since the heir has
    /// no second try.
    pub(crate) fn is_heirs_mount(&self, processor: Incarnation, task: &NewTask) -> bool {
        let is_here = |id| self.view().services.get(id).is_some_and(|row| row.processor == processor);
        let kept = self.state.services.kept_volumes.iter().filter(|(id, _)| is_here(*id)).flat_map(|(_, it)| it);
        let mut kept = kept.filter_map(|id| self.state.regions.get(id));
        self.has(Feature::KeptForHeirs)
            && task.kind == TaskKind::Mount
            && kept.any(|it| it.tenant == task.tenant && task.maps == [&*it.name])
    }

    /// Records that `user` has a volume of its own on `mount`. An heir's must be one that its source had.
    pub(crate) fn claim_kept_volume(&mut self, user: TaskId, mount: TaskId) -> CommandResult {
        // They stay kept, since the heir may give its program back.
        let stay_kept = self.has(Feature::ReturnedBequests);
        let (volume, services) = (self.volume_of(mount), &mut self.state.services);
        let is_users = |id: &ServiceId| services.all.get(id).is_some_and(|it| it.task == Some(user));
        let Some((_, kept)) = services.kept_volumes.iter_mut().find(|(id, _)| is_users(id)) else { return Ok(()) };
        match volume.is_some_and(|it| if stay_kept { kept.contains(&it) } else { kept.remove(&it) }) {
            true => Ok(()),
            false => invalid("its volume has been replaced during its move"),
        }
    }

    /// Frees the regions and the volumes that no heir will get.
    pub(crate) fn settle_bequests(&mut self) {
        for (id, region) in Vec::from_iter(self.state.services.bequests.iter().map(|(id, it)| (*id, it.0))) {
            let is_wanted = self.state.services.all.get(&id).is_some_and(|it| !it.is_given_up() && it.task.is_none());
            match self.view().regions[&region].state.clone() {
                RegionState::Sound if is_wanted => {}
                RegionState::Sound => self.drop_bequest(id, "it has not started again"),
                RegionState::Tainted(why) | RegionState::Lost(why) => self.drop_bequest(id, &why),
            }
        }
        let Services { all, bequests, kept_volumes, .. } = &mut self.state.services;
        kept_volumes.retain(|id, volumes| {
            !volumes.is_empty() && (bequests.contains_key(id) || all.get(id).is_some_and(|it| it.task.is_some()))
        });
    }

    /// Ends every move. A log that has gone back may have forgotten an heir, whose work a second one would undo.
    pub(crate) fn call_off_service_moves(&mut self) {
        const WHY: &str = "the controller has had a cold start";
        for id in Vec::from_iter(self.state.services.bequests.keys().copied()) {
            self.drop_bequest(id, WHY);
        }
        if self.has(Feature::ReturnedBequests) {
            // Nor may an heir give its program back.
            self.state.services.all.values_mut().filter(|it| it.is_movable).for_each(|it| it.is_moved = false);
        }
        let moving = self.view().services.iter().filter(|(_, row)| row.is_warm);
        for (id, attempt, stays) in Vec::from_iter(moving.map(|(id, row)| (*id, row.attempt, row.stays))) {
            self.report_attempt(id, attempt, AttemptNews::Stays { stays, why: WHY.into() });
        }
    }

    fn drop_bequest(&mut self, id: ServiceId, why: &str) {
        let (region, _) = self.state.services.bequests.remove(&id).expect("it waits");
        let info = self.state.regions[&region].clone();
        self.log_service(&info.tenant, &info.name, &format!("has lost its memory in a move: {why}"));
        self.free_region(region);
    }
}
