//! Detached tasks: where each runs, as whom, and when it runs again.

use crate::{Rack, Step, check_name, invalid};
use fatewire_wire::command::Refusal;
use fatewire_wire::service::{Account, Ending, LAUNCH_BYTES_MAX, Launch, NewService, Placed, ServiceRow, User};
use fatewire_wire::view::{Change, PartKind};
use fatewire_wire::{Incarnation, PartId, ServiceId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// A rack's services, and those of one tenant. Each carries its environment in every snapshot.
const SERVICES_MAX: usize = 1024;
const SERVICES_PER_TENANT_MAX: usize = 512;

/// Their arguments and environments together. A snapshot holds each twice, and must fit in one frame.
const LAUNCHES_BYTES_MAX: usize = 8 << 20;
const LAUNCHES_PER_TENANT_BYTES_MAX: usize = LAUNCHES_BYTES_MAX / 2;

/// Tenants that have a user.
const USERS_MAX: usize = 4096;

/// The wait before a restart. It doubles with each attempt in a row that fails early.
const BACKOFF_FIRST: Duration = Duration::from_millis(100);
const BACKOFF_MAX: Duration = Duration::from_secs(30);

/// After this many early failures in a row, some ten minutes of them, a service is given up.
const STREAK_MAX: u32 = 30;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Services {
    /// Those that have no row in the view wait for a processor.
    all: BTreeMap<ServiceId, Service>,
    pub users: BTreeMap<String, String>,
    /// A part has changed, so some may have lost their processor, or found one.
    pub unsettled: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Service {
    name: String,
    tenant: String,
    launch: Arc<Launch>,
    launch_bytes: usize,
    /// The host on which it was detached, and by whom.
    origin: (String, Account),
    /// What its class said when it was detached.
    restart: bool,
    attempt: u32,
    /// Failures since it last ran steadily.
    streak: u32,
    /// Where it last ran.
    last: Option<PartId>,
}

impl Rack {
    pub(crate) fn add_service(&mut self, via: Incarnation, caller: Account, new: NewService) -> Step<Placed> {
        let NewService { name, tenant, class, on, launch } = new;
        self.check_processor(via)?;
        check_name("tenant", &tenant)?;
        let name = self.task_name(&tenant, name)?;
        if self.service_named(&tenant, &name).is_some() {
            return invalid(format!("a detached task is named {name}; pick another name, or `fatewire stop {name}`"));
        }
        self.check_task_quota(&tenant)?;
        let launch_bytes = fatewire_wire::encode(&launch).len();
        self.check_room_for_service(&tenant, launch_bytes)?;
        let restart = self.state.class(&self.class_named(class)?).mitigation.restart;
        let (launch, origin) = (Arc::new(launch), (self.state.parts[&via.part].host.clone(), caller));
        let service = Service {
            name: name.clone(),
            tenant,
            launch,
            launch_bytes,
            origin,
            restart,
            attempt: 0,
            streak: 0,
            last: None,
        };
        let part = match on {
            Some(on) => self.named_processor(&service, &on)?,
            None => self.pick_processor(&service).unwrap_or(via.part),
        };
        let id = ServiceId(self.next_id());
        self.state.services.all.insert(id, service);
        self.assign(id, part);
        Ok(Placed { service: id, name, processor: self.state.part_name(part).to_owned() })
    }

    fn check_room_for_service(&self, tenant: &str, launch_bytes: usize) -> Step {
        let all = &self.state.services.all;
        if launch_bytes > LAUNCH_BYTES_MAX {
            return invalid(format!(
                "a detached task's arguments and environment hold at most {LAUNCH_BYTES_MAX} bytes"
            ));
        }
        let own = all.values().filter(|it| it.tenant == tenant);
        if all.len() >= SERVICES_MAX || own.clone().count() >= SERVICES_PER_TENANT_MAX {
            return Err(Refusal::Full(format!(
                "a rack has at most {SERVICES_MAX} detached tasks, and a tenant {SERVICES_PER_TENANT_MAX}; stop one"
            )));
        }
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

    fn named_processor(&self, service: &Service, name: &str) -> Step<PartId> {
        let (part, tenant) = (self.part(name)?.0, &service.tenant);
        if !self.available(PartKind::Processor).any(|other| other == part) {
            return invalid(format!("{name} is not a live processor blade that takes tasks; see `fatewire status`"));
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

    /// A caller's uid means something only on the caller's host. Elsewhere it takes the operator's word.
    fn user_on(&self, service: &Service, part: PartId) -> Option<User> {
        match &service.origin {
            (host, caller) if *host == self.state.parts[&part].host => Some(User::Caller(caller.clone())),
            _ => self.state.services.users.get(&service.tenant).cloned().map(User::Named),
        }
    }

    /// The least busy processor that it may use. The one that it last ran on is the last resort.
    fn pick_processor(&self, service: &Service) -> Option<PartId> {
        let rows = || self.view().services.values();
        let load =
            |part| self.index.tasks_on.of(part).count() + rows().filter(|row| row.processor.part == part).count();
        let usable = self.available(PartKind::Processor).filter(|part| self.user_on(service, *part).is_some());
        usable.min_by_key(|part| (service.last == Some(*part), load(*part)))
    }

    fn assign(&mut self, id: ServiceId, part: PartId) {
        let service = &self.state.services.all[&id];
        let doubled = |times: u32| BACKOFF_FIRST.saturating_mul(2_u32.saturating_pow(times)).min(BACKOFF_MAX);
        let row = ServiceRow {
            name: service.name.clone(),
            tenant: service.tenant.clone(),
            launch: service.launch.clone(),
            processor: self.view().life(part).expect("it is available"),
            user: self.user_on(service, part).expect("it was chosen for having one"),
            attempt: service.attempt,
            backoff: service.streak.checked_sub(1).map_or(Duration::ZERO, doubled),
        };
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
        let services = &mut self.state.services;
        let service = services.all.remove(&id).expect("a row has its service");
        let streak = if ending == Ending::FailedEarly { service.streak + 1 } else { 1 };
        if streak > STREAK_MAX {
            let predicate = format!("failed {STREAK_MAX} restarts, and was given up");
            self.log_service(&service.tenant, &service.name, &predicate);
        } else if service.restart && ending != Ending::Finished {
            services.all.insert(id, Service { attempt: attempt + 1, streak, last, ..service });
            services.unsettled = true;
        }
    }

    pub(crate) fn remove_service(&mut self, tenant: &str, name: &str) -> Step {
        let Some(id) = self.service_named(tenant, name) else {
            return invalid(format!("tenant {tenant} has no detached task named {name:?}"));
        };
        self.state.services.all.remove(&id);
        self.record(Change::Service(id, None));
        Ok(())
    }

    pub(crate) fn set_user(&mut self, tenant: String, user: Option<String>) -> Step {
        check_name("tenant", &tenant)?;
        user.iter().try_for_each(|user| check_name("user", user.trim_start_matches('_')))?;
        let Services { users, unsettled, .. } = &mut self.state.services;
        match user {
            Some(_) if users.len() >= USERS_MAX && !users.contains_key(&tenant) => {
                return Err(Refusal::Full(format!("{USERS_MAX} tenants have users already; take one away first")));
            }
            Some(user) => users.insert(tenant, user),
            None => users.remove(&tenant),
        };
        *unsettled = true;
        Ok(())
    }

    /// Ends the attempts of dead processors, and places the services that wait.
    pub(crate) fn settle_services(&mut self) {
        if !self.state.services.unsettled {
            return;
        }
        let view = self.view();
        let orphans = view.services.iter().filter(|(_, row)| view.alive(row.processor).is_none());
        for (id, attempt) in orphans.map(|(id, row)| (*id, row.attempt)).collect::<Vec<_>>() {
            self.end_attempt(id, attempt, Ending::Failed);
        }
        let waiting = self.state.services.all.keys().filter(|id| !self.view().services.contains_key(id));
        for id in waiting.copied().collect::<Vec<_>>() {
            self.pick_processor(&self.state.services.all[&id]).into_iter().for_each(|part| self.assign(id, part));
        }
        self.state.services.unsettled = false;
    }
}
