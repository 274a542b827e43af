//! Manages detached tasks, which are called services here. It decides on which processor blade and as which user each
//! one runs, and when it restarts.

mod amendments;
mod apart;
mod bequests;
mod declared;
mod down;
mod forecast;
mod hosts;
mod sealing;
mod starts;
mod turns;

use crate::migrate::{RULES_OF_PROTOCOL_2, RULES_OF_PROTOCOL_3};
use crate::state::TaskInfo;
use crate::{CommandResult, Feature, Rack, check_name, invalid};
use fatewire_wire::cap::Cap;
use fatewire_wire::command::Refusal;
use fatewire_wire::restore::Past;
use fatewire_wire::service::{
    Account, Ending, LAUNCH_BYTES_MAX, Launch, NewService, Placed, Seen, ServiceRow, Workload, name_is_taken,
};
use fatewire_wire::view::{Change, PartKind};
use fatewire_wire::{Incarnation, PartId, RegionId, ServiceId, TaskId, stored};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// The most services in a rack, and for one tenant. Every snapshot contains each service's environment.
const SERVICES_MAX: usize = 1024;
const SERVICES_PER_TENANT_MAX: usize = 512;

/// The most bytes of commands and environments that all services may have together. A snapshot contains each twice, and
/// must fit in one frame.
const LAUNCHES_BYTES_MAX: usize = 8 << 20;
const LAUNCHES_PER_TENANT_BYTES_MAX: usize = LAUNCHES_BYTES_MAX / 2;

/// The most tenants that may have a user assigned.
const USERS_MAX: usize = 4096;

/// The wait before the first restart. It doubles with each consecutive attempt that fails early.
const BACKOFF_FIRST: Duration = Duration::from_millis(100);
const BACKOFF_MAX: Duration = Duration::from_secs(30);

/// After this many consecutive early failures, which take about ten minutes, the rack stops restarting a service.
const STREAK_MAX: u32 = 30;

/// A class with this signal kills a failed program at once, so its `grace` does not apply.
const SIGKILL: i32 = 9;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Services {
    /// Every service. One that has no row in the view is waiting for a processor blade or a mount, or has been given
    /// up.
    #[n(0)]
    all: BTreeMap<ServiceId, Service>,
    #[n(1)]
    pub users: BTreeMap<String, String>,
    /// Whether something has changed that may have taken a service's processor blade away, or made room for a waiting
    /// service.
    #[n(2)]
    pub unsettled: bool,
    /// The private region of each service that is between two attempts of a move.
    #[cbor(n(2400), default)]
    bequests: BTreeMap<ServiceId, (RegionId, fatewire_wire::moving::Bequest)>,
    /// The volumes of each service that moves, until its heir has mounted them.
    #[cbor(n(2401), default)]
    kept_volumes: BTreeMap<ServiceId, BTreeSet<RegionId>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
struct Service {
    #[n(0)]
    name: String,
    #[n(1)]
    tenant: String,
    #[cbor(n(2), with = "stored::shared")]
    launch: Arc<Launch>,
    #[n(3)]
    launch_bytes: usize,
    /// The host on which the service was detached, and the user who detached it.
    #[n(4)]
    origin: (String, Account),
    /// Whether the service restarts after a failure, as its class said when it was detached.
    #[n(5)]
    restart: bool,
    #[n(6)]
    attempt: u32,
    /// The number of failures since the service last ran steadily.
    #[n(7)]
    streak: u32,
    /// The processor blade that the next attempt avoids: that of the last attempt that ended, or else the first one, if
    /// the rack chose it.
    #[n(8)]
    last: Option<PartId>,
    /// The time that the service's class gives a failed program to exit.
    #[n(9)]
    grace: Duration,
    /// The task of the present attempt, once that has been admitted.
    #[n(10)]
    task: Option<TaskId>,
    /// The volumes on whose mounts the program has opened files. The service restarts only on a host where all are
    /// mounted.
    #[n(11)]
    volumes: BTreeSet<RegionId>,
    /// The cap that the service was resized to, which replaces the one that it was detached with.
    #[n(12)]
    resized: Option<Cap>,
    /// Whether the program has used a mount that this rack cannot move with it.
    #[cbor(n(140), default)]
    is_tied: bool,
    /// For a mount: whether its file system has been put in place, and no orderly stop has taken it away since.
    #[cbor(n(141), default)]
    was_in_place: bool,
    /// Whether the present attempt is being stopped, so that the service can move or be replaced.
    #[cbor(n(800), default)]
    is_leaving: bool,
    /// The service that replaces this one once it has left.
    #[n(801)]
    successor: Option<Box<(ServiceId, Service)>>,
    /// Whether the present attempt follows a move or a replacement.
    #[cbor(n(802), default)]
    is_moved: bool,
    /// The processor blade that the attempt after a move prefers.
    #[n(2400)]
    next: Option<PartId>,
    /// Why the present attempt did not leave when it was last told to.
    #[n(2401)]
    why_stayed: Option<String>,
    /// Its tenant's other declared services that were serving when it was last told to leave.
    #[cbor(n(2403), default)]
    peers: Vec<Seen>,
    /// Those of `volumes` that only a predecessor has used, which worked in a folder that this service has left. It may still
    /// open files there, so it starts beside their mounts. But it does not depend on them until then.
    #[cbor(n(200), default)]
    unproven: BTreeSet<RegionId>,
    /// Whether it can move with its memory, as its class said when it was detached.
    #[cbor(n(2402), default)]
    is_movable: bool,
    /// The origin of the restore that has started it.
    #[n(4300)]
    restore: Option<String>,
}

impl Service {
    /// Whether the service is a mount for its whole host.
    fn is_mount(&self) -> bool {
        matches!(self.launch.workload, Workload::Mount(..))
    }

    fn is_given_up(&self) -> bool {
        self.streak > STREAK_MAX
    }
}

impl Services {
    /// The tenant of each service.
    pub fn tenants(&self) -> impl Iterator<Item = &String> {
        self.all.values().map(|service| &service.tenant)
    }

    pub fn launches_mut(&mut self) -> impl Iterator<Item = &mut Arc<Launch>> {
        self.all.values_mut().map(|service| &mut service.launch)
    }

    /// Whether a task is the present attempt of a service.
    pub fn is_attempt(&self, task: TaskId) -> bool {
        self.all.values().any(|service| service.task == Some(task))
    }

    /// Whether a task is the present attempt of a service that restarts.
    pub fn restarts(&self, task: TaskId) -> bool {
        self.all.values().any(|service| service.task == Some(task) && service.restart)
    }

    /// If `task` is the attempt of a service, keeps its new cap for that service's later attempts.
    pub fn keep_cap(&mut self, task: TaskId, cap: Cap) {
        if let Some(service) = self.all.values_mut().find(|service| service.task == Some(task)) {
            service.resized = Some(cap);
        }
    }

    /// The cap that a service has been resized to.
    pub fn resized(&self, id: ServiceId) -> Option<Cap> {
        self.all[&id].resized
    }

    /// Has the services that used the mount of volume `old` wait for that of `new`.
    pub fn replace_volume(&mut self, old: RegionId, new: RegionId) {
        for service in self.all.values_mut().filter(|service| service.volumes.contains(&old)) {
            service.volumes.remove(&old);
            service.volumes.insert(new);
        }
    }

    /// If `task` is the attempt of a service, records that the service uses the mount of `volume`.
    pub fn note_use(&mut self, task: TaskId, volume: RegionId) {
        if let Some(service) = self.all.values_mut().find(|service| service.task == Some(task)) {
            service.volumes.insert(volume);
            service.unproven.remove(&volume);
        }
    }

    /// The mount of `volume` has been stopped, so the running services that have not used it no longer need it.
    pub fn release_unproven(&mut self, volume: RegionId) {
        for service in self.all.values_mut().filter(|it| it.task.is_some()) {
            if service.unproven.remove(&volume) {
                service.volumes.remove(&volume);
            }
        }
    }
}

impl Rack {
    pub(crate) fn add_service(
        &mut self,
        via: Incarnation,
        caller: Account,
        new: NewService,
        past: Past,
    ) -> CommandResult<Placed> {
        let NewService { name, tenant, class, on, mut launch, replaces, claim } = new;
        self.check_processor(via, true)?;
        check_name("tenant", &tenant)?;
        self.why_userless(&tenant).map_or(Ok(()), invalid)?;
        let name = match name {
            Some(name) if replaces.is_some() => name,
            name => self.task_name(&tenant, name)?,
        };
        let namesake = self.service_named(&tenant, &name);
        if replaces.is_none() {
            if namesake.is_some_and(|id| !self.is_over(&self.state.services.all[&id])) {
                return Err(name_is_taken(&name));
            }
            self.check_task_quota(&tenant)?;
        }
        let launch_bytes = self.migrate_launch(&mut launch)?;
        if launch_bytes > LAUNCH_BYTES_MAX {
            return invalid(format!(
                "a detached task's arguments and environment hold at most {LAUNCH_BYTES_MAX} bytes"
            ));
        }
        if replaces.is_none() {
            self.check_room_for_service(&tenant, launch_bytes)?;
        }
        let mitigation = self.state.class(&self.class_named(class)?).mitigation;
        let (launch, origin) = (Arc::new(launch), (past.host.unwrap_or_else(|| self.host_of(via.part).into()), caller));
        let volumes = past.volumes.iter().filter_map(|it| self.index.region_names.get(&tenant, it)).collect();
        let mut service = Service {
            name: name.clone(),
            tenant,
            launch,
            launch_bytes,
            origin,
            restart: mitigation.restart,
            attempt: 0,
            streak: 0,
            last: None,
            grace: if mitigation.signal == SIGKILL { Duration::ZERO } else { mitigation.grace },
            task: None,
            volumes,
            resized: None,
            is_tied: false,
            was_in_place: false,
            is_leaving: false,
            successor: None,
            is_moved: false,
            next: None,
            why_stayed: None,
            peers: Vec::new(),
            unproven: BTreeSet::new(),
            is_movable: mitigation.movable && mitigation.restart,
            restore: past.restore,
        };
        if service.origin.0 != self.host_of(via.part) || !service.volumes.is_empty() {
            self.check_restorable(&service)?;
        } else if self.user_on(&service, via.part).is_none() {
            return invalid("only root can mount a volume; run this with sudo");
        }
        let (host, uid) = (&service.origin.0, service.origin.1.uid);
        let is_new_caller =
            |id| self.state.services.all[&id].origin.0 != *host || self.state.services.all[&id].origin.1.uid != uid;
        // A service that an old log holds has neither a claim nor a restore.
        let is_checked = match replaces {
            Some(_) => self.has(Feature::WiderDoubts) && namesake.is_some_and(is_new_caller),
            None => claim.is_some() || service.restore.is_some(),
        };
        if is_checked && !service.is_mount() {
            self.check_own_user_beside(&service.tenant, host, uid, &past.neighbours)?;
        }
        if let Some(turn) = replaces {
            return self.replace_service(&turn, service);
        }
        let part = match &on {
            Some(on) => self.named_processor(&service, on)?,
            None => self.pick_processor(&service).map_or_else(|| self.fall_back(&service, via.part), Ok)?,
        };
        service.last = Some(part).filter(|_| on.is_none() && self.follows(RULES_OF_PROTOCOL_3));
        self.check_local(&service.tenant, part, 0, self.local_bytes_of(&service))?;
        if let Some(program) = service.program().filter(|it| it.cap.is_range()) {
            self.check_floor(part, 0, program.cap.floor_bytes())?;
        }
        if namesake.is_some() {
            self.remove_service(&service.tenant, &name)?;
        }
        let id = ServiceId(self.next_id());
        self.state.services.all.insert(id, service);
        self.assign(id, part);
        Ok(Placed { service: id, name, processor: self.state.part_name(part).to_owned() })
    }

    /// The blade that was asked, for a new service that the rack has no place for. Its admission then says what it lacks.
    fn fall_back(&self, service: &Service, via: PartId) -> CommandResult<PartId> {
        let (name, why) = (&service.name, || self.why_unplaced(service));
        if self.view().parts[&via].drained {
            let via = self.state.part_name(via);
            return invalid(format!("{via} is drained, and no other processor blade can take {name}: {}", why()));
        }
        self.rival_on(service, via).map_or(Ok(via), |_| invalid(format!("{name} has no place: {}", why())))
    }

    /// Checks that a restored service, which cannot fall back on the blade that was asked, has one to run on.
    fn check_restorable(&self, service: &Service) -> CommandResult {
        let (host, tenant) = (&service.origin.0, &service.tenant);
        if let Some(&volume) = service.volumes.iter().find(|it| self.mount_of(**it).is_none()) {
            let why = format!("it works on {}, which is not mounted", self.state.regions[&volume].title());
            let is_mounting = self.index.maps_of_region.of(volume).next().is_some();
            return Err(if is_mounting { Refusal::Busy(why) } else { Refusal::Invalid(why) });
        }
        match self.pick_processor(service) {
            Some(_) => Ok(()),
            None => invalid(format!(
                "no processor blade can take it; start or undrain one on its host {host} or beside its mounts, or see \
                 `fatewire tenant user {tenant}`"
            )),
        }
    }

    /// The local memory that each attempt of a service needs. Earlier releases placed services without regard to their
    /// caps, so this is zero while one of their logs is replayed.
    fn local_bytes_of(&self, service: &Service) -> u64 {
        match &service.launch.workload {
            Workload::Run(_, program) if self.follows(RULES_OF_PROTOCOL_2) => {
                self.charge_for(service.resized.unwrap_or(program.cap))
            }
            _ => 0,
        }
    }

    /// Whether a service will never run again, so that a new one may take its name. That is so if it has been given up,
    /// or if its task has ended cleanly and the processor blade has not reported that yet.
    fn is_over(&self, service: &Service) -> bool {
        let has_exited = |task| self.state.history.exits().any(|exit| exit.task.id == task);
        self.follows(RULES_OF_PROTOCOL_2)
            && !service.is_leaving
            && (service.is_given_up() || service.task.is_some_and(has_exited))
    }

    pub(crate) fn saved_services(&self) -> Vec<crate::inventory::SavedService> {
        let save = |service: &Service| {
            let Service { name, tenant, launch, origin, resized, .. } = service.clone();
            let mut launch = Arc::unwrap_or_clone(launch);
            if let (Workload::Run(_, program), Some(cap)) = (&mut launch.workload, resized) {
                program.cap = cap;
            }
            let volumes =
                service.volumes.iter().filter_map(|id| Some(self.state.regions.get(id)?.name.clone())).collect();
            crate::inventory::SavedService { name, tenant, launch, origin, volumes }
        };
        // A shutdown also ends the task of one that will start again.
        let may_run = |it: &&Service| (it.restart && !it.is_given_up()) || !self.is_over(it);
        self.state.services.all.values().filter(may_run).map(save).collect()
    }

    fn check_room_for_service(&self, tenant: &str, launch_bytes: usize) -> CommandResult {
        let all = &self.state.services.all;
        let own = all.values().filter(|it| it.tenant == tenant).count();
        if all.len() >= SERVICES_MAX || own >= SERVICES_PER_TENANT_MAX {
            return Err(Refusal::Full(format!(
                "a rack has at most {SERVICES_MAX} detached tasks, and a tenant {SERVICES_PER_TENANT_MAX}; stop one"
            )));
        }
        self.check_room_for_launch(tenant, launch_bytes)
    }

    /// Checks that the services' launches may hold `launch_bytes` more.
    fn check_room_for_launch(&self, tenant: &str, launch_bytes: usize) -> CommandResult {
        let all = &self.state.services.all;
        let own = all.values().filter(|it| it.tenant == tenant);
        let add = |total, service: &Service| total + service.launch_bytes;
        if all.values().fold(launch_bytes, add) > LAUNCHES_BYTES_MAX
            || own.fold(launch_bytes, add) > LAUNCHES_PER_TENANT_BYTES_MAX
        {
            return Err(Refusal::Full(format!(
                "detached tasks' arguments and environments hold at most {LAUNCHES_BYTES_MAX} bytes in a rack, and \
                 {LAUNCHES_PER_TENANT_BYTES_MAX} for a tenant; stop one, or trim the environment with `env -i`"
            )));
        }
        Ok(())
    }

    fn named_processor(&self, service: &Service, name: &str) -> CommandResult<PartId> {
        let (part, tenant) = (self.part(name)?.0, &service.tenant);
        if !self.available(PartKind::Processor).any(|other| other == part) {
            return invalid(format!("{name} is not a live processor blade that takes tasks; see `fatewire status`"));
        }
        if service.is_mount() && self.state.parts[&part].host != service.origin.0 {
            return invalid(format!("{name} is on another host; mount the volume there, or leave out --on"));
        }
        if self.user_on(service, part).is_none() {
            return invalid(format!(
                "{name} is on another host, and tenant {tenant} has no user to run as there; the operator names one \
                 with `fatewire tenant user {tenant} USER`"
            ));
        }
        Ok(part)
    }

    fn service_named(&self, tenant: &str, name: &str) -> Option<ServiceId> {
        self.state.services.all.iter().find(|(_, it)| it.tenant == tenant && it.name == name).map(|(id, _)| *id)
    }

    /// Picks the least busy processor blade that the service may use and that has room for it. The blade of the last
    /// attempt is picked only if no other will do.
    fn pick_processor(&self, service: &Service) -> Option<PartId> {
        self.pick_processor_instead_of(service, None)
    }

    /// Works like [`Self::pick_processor`], as if the task `leaving` had ended.
    fn pick_processor_instead_of(&self, service: &Service, leaving: Option<TaskId>) -> Option<PartId> {
        self.places_for(service, leaving).first().copied()
    }

    /// The processor blades that could take the service if the task `leaving` had ended, best first.
    fn places_for(&self, service: &Service, leaving: Option<TaskId>) -> Vec<PartId> {
        let on = |part| self.view().services.iter().filter(move |(_, row)| row.processor.part == part);
        let load = |part| self.index.tasks_on.of(part).count() + on(part).count();
        // Attempts that have been placed but not yet admitted are not charged yet, so their caps are added here.
        let needed = |part| {
            let starting = on(part).map(|(id, _)| &self.state.services.all[id]).filter(|it| it.task.is_none());
            starting.map(|it| self.local_bytes_of(it)).fold(self.local_bytes_of(service), u64::saturating_add)
        };
        let (may_choose, preferred) = (self.choice_for(service), self.preferred_host(service));
        let may_use = |part: &PartId| {
            may_choose(*part) && self.missing_mount(service, *part).is_none() && self.rival_on(service, *part).is_none()
        };
        let is_away = |part| preferred.is_some_and(|host| host != self.host_of(part));
        let has_room =
            |part: &PartId| self.local_bytes_of(service) <= self.local_room_without(&service.tenant, *part, leaving);
        let mut usable = Vec::from_iter(self.available(PartKind::Processor).filter(may_use).filter(has_room));
        usable.sort_by_cached_key(|&part| {
            (
                self.is_port_taken(service, part),
                service.next != Some(part),
                needed(part) > self.local_free(part),
                is_away(part),
                service.last == Some(part),
                load(part),
            )
        });
        usable
    }

    /// Refuses an attempt that was launched before its service was stopped or moved.
    pub(crate) fn check_placed(&self, id: ServiceId, processor: Incarnation) -> CommandResult {
        // Whoever detached it would get an error, though the drain came later.
        let is_first = self.view().services.get(&id).is_some_and(|row| row.attempt == 0);
        // A drain takes an heir on from there.
        let is_heir = self.has(Feature::ReturnedBequests) && self.state.services.bequests.contains_key(&id);
        self.check_processor(processor, is_first || is_heir)?;
        match self.view().services.get(&id) {
            Some(row) if row.processor == processor => self
                .why_userless(&row.tenant)
                .filter(|_| !self.state.services.all[&id].is_mount())
                .map_or(Ok(()), invalid),
            _ => invalid("the task was stopped as it started"),
        }
    }

    /// The service, if any, whose attempt is asking to admit `task`. It fails if a mount that the service needs has
    /// gone since the attempt was placed, or if the task has the name of a service that is to restart elsewhere.
    pub(crate) fn attempt_of(&self, processor: Incarnation, task: &TaskInfo) -> CommandResult<Option<ServiceId>> {
        let is_here = |id: &ServiceId| self.view().services.get(id).is_some_and(|row| row.processor == processor);
        let Some(id) = self.service_named(&task.tenant, &task.name) else { return Ok(None) };
        if !is_here(&id) {
            let service = &self.state.services.all[&id];
            let will_run = self.follows(RULES_OF_PROTOCOL_3) && service.restart && !self.is_over(service);
            return if will_run { Err(name_is_taken(&task.name)) } else { Ok(None) };
        }
        match self.missing_mount(&self.state.services.all[&id], processor.part) {
            Some(volume) => invalid(format!("{} is no longer mounted", self.state.regions[&volume].title())),
            None => Ok(Some(id)),
        }
    }

    /// Records that a new task is the attempt of a service. From the start, the task depends on the mounts that earlier
    /// attempts used.
    pub(crate) fn adopt_task(&mut self, id: ServiceId, task: TaskId) {
        let keeps_folders = self.has(Feature::MountsFollowServices);
        let service = self.state.services.all.get_mut(&id).expect("it has a row");
        service.task = Some(task);
        if keeps_folders && service.is_unrecorded() {
            service.folders_mut();
        }
        service.volumes.retain(|volume| self.state.regions.contains_key(volume));
        for volume in &service.volumes - &service.unproven {
            // A refusal for too many mounts is ignored here. The program gets it when it first uses this mount.
            if let Some((mount, _)) = self.mount_of(volume) {
                drop(self.depend_on_mount(task, mount));
            }
        }
    }

    pub(crate) fn has_waiting_service(&self) -> bool {
        self.state.services.all.len() > self.view().services.len()
    }

    /// The order for the service's present attempt on `part`.
    fn row_for(&self, service: &Service, part: PartId) -> ServiceRow {
        let doubled = |times: u32| BACKOFF_FIRST.saturating_mul(2_u32.saturating_pow(times)).min(BACKOFF_MAX);
        ServiceRow {
            name: service.name.clone(),
            tenant: service.tenant.clone(),
            launch: service.launch.clone(),
            processor: self.view().incarnation(part).expect("it is available"),
            user: self.user_on(service, part).expect("it was chosen for having one"),
            attempt: service.attempt,
            backoff: service.streak.checked_sub(1).map_or(Duration::ZERO, doubled),
            grace: service.grace,
            is_leaving: false,
            stays: 0,
            is_unready: false,
            is_cleared: false,
            first_pid: None,
            is_warm: false,
        }
    }

    fn assign(&mut self, id: ServiceId, part: PartId) {
        let service = self.state.services.all.get_mut(&id).expect("it is being placed");
        (service.next, service.why_stayed) = (None, None);
        let row = ServiceRow { first_pid: self.first_pid(id), ..self.row_for(&self.state.services.all[&id], part) };
        if row.attempt > 0 {
            let predicate = format!("starts again on {} in {:?}", self.state.part_name(part), row.backoff);
            self.log_service(&row.tenant, &row.name, &predicate);
        }
        self.record(Change::Service(id, Some(row)));
    }

    pub(crate) fn end_attempt(&mut self, id: ServiceId, attempt: u32, ending: Ending) {
        let Some(row) = self.view().services.get(&id).filter(|row| row.attempt == attempt) else { return };
        let last = Some(row.processor.part);
        self.record(Change::Service(id, None));
        let service = self.state.services.all.remove(&id).expect("a row has its service");
        if service.is_leaving {
            return self.pass_turn(id, Service { last, ..service });
        }
        let streak = if ending == Ending::FailedEarly { service.streak + 1 } else { 1 };
        if streak > STREAK_MAX {
            let predicate = format!("failed {STREAK_MAX} restarts, and was given up");
            self.log_service(&service.tenant, &service.name, &predicate);
        }
        // A service that was given up stays until it is stopped or replaced, so that `status` shows it.
        let has_failed = matches!(ending, Ending::Failed | Ending::FailedEarly);
        let has_never_run = ending == Ending::Unstarted || (has_failed && !service.restart && service.task.is_none());
        if let Some(origin) = service.restore.as_ref().filter(|_| has_never_run) {
            self.return_to_restore(origin, (service.tenant.clone(), service.name.clone()));
        }
        if service.restart && has_failed && (streak <= STREAK_MAX || self.follows(RULES_OF_PROTOCOL_2)) {
            self.state
                .services
                .all
                .insert(id, Service { attempt: attempt + 1, streak, last, task: None, is_moved: false, ..service });
            self.state.services.unsettled = true;
        }
    }

    /// Ends the service whose attempt is `task`. It must end in the same command as the task, or the death of the processor
    /// blade in between would start it again.
    pub(crate) fn finish_service(&mut self, task: TaskId, status: i32) {
        if let Some((id, service)) = self.state.services.all.iter().find(|(_, service)| service.task == Some(task)) {
            // A server that finds its port taken exits with an error, which would pass for a clean end.
            let met_rival =
                status != 0 && service.attempt > 0 && self.is_port_taken(service, self.view().tasks[&task].processor);
            self.end_attempt(*id, service.attempt, if met_rival { Ending::FailedEarly } else { Ending::Finished });
        }
    }

    pub(crate) fn remove_service(&mut self, tenant: &str, name: &str) -> CommandResult {
        let Some(id) = self.service_named(tenant, name) else {
            return invalid(format!("tenant {tenant} has no detached task named {name:?}"));
        };
        self.state.services.all.remove(&id);
        self.record(Change::Service(id, None));
        self.state.services.unsettled |= self.has_waiting_rival();
        Ok(())
    }

    pub(crate) fn set_user(&mut self, tenant: String, user: Option<String>) -> CommandResult {
        check_name("tenant", &tenant)?;
        if let Some(user) = &user {
            check_name("user", user.trim_start_matches('_'))?;
        }
        let Services { users, unsettled, .. } = &mut self.state.services;
        match user {
            Some(_) if users.len() >= USERS_MAX && !users.contains_key(&tenant) => {
                return Err(Refusal::Full(format!("{USERS_MAX} tenants have users already; take one away first")));
            }
            Some(user) => users.insert(tenant.clone(), user),
            None => users.remove(&tenant),
        };
        *unsettled = true;
        self.state.roll.trust_user(tenant);
        Ok(())
    }

    /// Gives a service that does not restart to another processor blade, if the rack chose one that has died without
    /// starting it. A program runs only once its task is admitted, so it still runs at most once. Returns whether it moved.
    fn move_unstarted(&mut self, id: ServiceId) -> bool {
        let service = &self.state.services.all[&id];
        let may_move = !service.restart && service.last.is_some() && service.task.is_none();
        let Some(part) = may_move.then(|| self.pick_processor(service)).flatten() else { return false };
        self.state.services.all.get_mut(&id).expect("it was just read").attempt += 1;
        self.assign(id, part);
        true
    }

    /// Ends the attempts on dead processor blades, and places the services that are waiting.
    pub(crate) fn settle_services(&mut self) {
        if !self.state.services.unsettled {
            return;
        }
        let view = self.view();
        let orphans = view.services.iter().filter(|(_, row)| view.alive(row.processor).is_none());
        for (id, attempt) in orphans.map(|(id, row)| (*id, row.attempt)).collect::<Vec<_>>() {
            if !self.move_unstarted(id) {
                self.end_attempt(id, attempt, Ending::Failed);
            }
        }
        let all = self.state.services.all.iter();
        let waiting = all.filter(|(id, service)| !self.view().services.contains_key(id) && !service.is_given_up());
        for id in waiting.map(|(id, _)| *id).filter(|_| !self.view().era.is_held()).collect::<Vec<_>>() {
            if let Some(part) = self.pick_processor(&self.state.services.all[&id]) {
                self.assign(id, part);
            }
        }
        self.state.services.unsettled = false;
    }
}
