//! Reports on the services that a tenant's file has declared.

use super::Service;
use crate::Rack;
use crate::authority::may_see;
use crate::query::ServiceStatus;
use fatewire_wire::{Identity, TaskId};
use std::net::SocketAddr;

impl Rack {
    /// Each tenant's are in the order of its file.
    pub(crate) fn declared_services(&self, asker: &Identity) -> Vec<ServiceStatus> {
        self.service_statuses(|it| may_see(asker, &it.tenant) && it.launch.declared().is_some())
    }

    pub(crate) fn movable_services(&self, asker: &Identity) -> Vec<ServiceStatus> {
        self.service_statuses(|it| may_see(asker, &it.tenant) && it.is_movable)
    }

    pub(crate) fn all_programs(&self, asker: &Identity) -> Vec<ServiceStatus> {
        self.service_statuses(|it| may_see(asker, &it.tenant))
    }

    fn service_statuses(&self, is_wanted: impl Fn(&Service) -> bool) -> Vec<ServiceStatus> {
        let visible = self.state.services.all.iter().filter(|(_, it)| is_wanted(it));
        let statuses = visible.filter_map(|(id, service)| {
            let program = service.program()?;
            Some(ServiceStatus {
                declared: *program.declared.clone().unwrap_or_default(),
                id: *id,
                name: service.name.clone(),
                tenant: service.tenant.clone(),
                cap: service.resized.unwrap_or(program.cap),
                processor: self.view().services.get(id).map(|row| self.state.part_name(row.processor.part).into()),
                attempt: service.attempt,
                task: service.task,
                restarts: service.restart,
                seen: self.seen(*id, service),
                is_leaving: service.is_leaving,
                is_moved: service.is_moved,
                is_carried: self.state.services.bequests.contains_key(id),
                is_movable: service.is_movable,
                can_carry: self.lasting_obstacle(service).is_none() && self.has_root_elsewhere(service),
                why_stayed: service.why_stayed.clone(),
                host: self.view().services.get(id).map(|row| self.host_of(row.processor.part).into()),
                workload: service.launch.workload.clone(),
                folder: service.launch.folder.clone(),
            })
        });
        let mut all: Vec<_> = statuses.collect();
        all.sort_by_cached_key(|it| (it.tenant.clone(), it.declared.place));
        all
    }

    /// Where a running task listens, if it is a service that has declared a port.
    pub(crate) fn service_address(&self, task: TaskId) -> Option<SocketAddr> {
        let service = self.state.services.all.values().find(|it| it.task == Some(task))?;
        let port = service.program()?.declared.as_ref()?.port?;
        Some((self.view().parts.get(&self.view().tasks[&task].processor)?.address.ip(), port).into())
    }
}
