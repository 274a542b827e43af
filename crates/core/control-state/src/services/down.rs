//! Finds the services that should be running but are not, and explains why, for `status`.

use super::{STREAK_MAX, Service};
use crate::Rack;
use crate::authority::may_see;
use crate::state::TaskInfo;
use crate::status::ServiceDown;
use bytesize::ByteSize;
use fatewire_wire::service::{ServiceRow, Workload};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Identity, ServiceId};

impl Rack {
    pub(crate) fn services_down(&self, asker: &Identity) -> Vec<ServiceDown> {
        let visible = self.state.services.all.iter().filter(|(_, it)| it.restart && may_see(asker, &it.tenant));
        let down = |(id, service): (&ServiceId, &Service)| {
            let cause = self.why_down(*id, service)?;
            Some(ServiceDown { name: service.name.clone(), tenant: service.tenant.clone(), cause })
        };
        visible.filter_map(down).collect()
    }

    pub(crate) fn services_unready(&self, asker: &Identity) -> Vec<ServiceDown> {
        let unready = self.view().services.values().filter(|it| it.is_unready && may_see(asker, &it.tenant));
        let describe = |ServiceRow { name, tenant, .. }: &ServiceRow| {
            let cause = format!("its `ready` command fails; `fatewire logs --tenant {tenant} {name}` may say why");
            ServiceDown { name: name.clone(), tenant: tenant.clone(), cause }
        };
        unready.map(describe).collect()
    }

    /// The name of each service that may start again, with the class that it names.
    pub(crate) fn classes_of_services(&self) -> impl Iterator<Item = (&str, &str)> {
        let restarting = self.state.services.all.values().filter(|it| it.restart && !self.is_over(it));
        restarting.filter_map(|service| match &service.launch.workload {
            Workload::Run(member, _) | Workload::Mount(member, _) => Some((&*service.name, member.class.as_deref()?)),
            Workload::OldCommandLine(_) => None,
        })
    }

    /// Why the service is not running, or `None` if it is. A first attempt that is still starting does not count as
    /// down, because the command that detached it is waiting for it.
    fn why_down(&self, id: ServiceId, service: &Service) -> Option<String> {
        let Some(row) = self.view().services.get(&id) else { return Some(self.why_unplaced(service)) };
        let (processor, name) = (self.state.part_name(row.processor.part), &service.name);
        match service.task.map(|task| (task, self.state.tasks.get(&task))) {
            Some((task, None)) => self.state.history.failure(task).map(|(_, cause)| cause),
            Some((_, Some(info))) if info.mounted || !service.is_mount() => None,
            Some((_, Some(TaskInfo { holders: Some(holders), .. }))) => Some(format!(
                "it waits for these processes of host {}, which have a file of its last mount mapped and would get old \
                 data: {holders}",
                self.host_of(row.processor.part)
            )),
            _ if service.attempt == 0 => None,
            _ => Some(format!("it is starting again on {processor}; `fatewire logs {name}` shows how that goes")),
        }
    }

    pub(super) fn why_unplaced(&self, service: &Service) -> String {
        let name = &service.name;
        if service.is_given_up() {
            return format!(
                "it failed {STREAK_MAX} restarts, and was given up; start it again, or `fatewire stop {name}`"
            );
        }
        if let Some(why) =
            self.why_held().or_else(|| self.why_userless(&service.tenant).filter(|_| !service.is_mount()))
        {
            return why;
        }
        let may_choose = self.choice_for(service);
        let usable: Vec<_> = self.available(PartKind::Processor).filter(|it| may_choose(*it)).collect();
        let (rivals, usable): (Vec<_>, Vec<_>) =
            usable.into_iter().partition(|it| self.rival_on(service, *it).is_some());
        if let Some(rival) = rivals.iter().find_map(|it| self.rival_on(service, *it)).filter(|_| usable.is_empty()) {
            return format!(
                "it waits for a host that has no service from which it is kept apart, such as {}",
                rival.name
            );
        }
        let missing: Option<Vec<_>> = usable.iter().map(|part| self.missing_mount(service, *part)).collect();
        let lacks_root = |part| self.user_on(service, part).is_none();
        match missing.as_deref() {
            Some([]) if service.needs_root() && self.available(PartKind::Processor).any(lacks_root) => format!(
                "it waits for a processor blade on host {}; to mount its volume on another takes `fatewire tenant user {} {}`",
                service.origin.0,
                service.tenant,
                if service.launch.follows_tenant { "USER" } else { "root" }
            ),
            Some([]) if self.bound_host(service).is_none() && self.available(PartKind::Processor).any(lacks_root) => {
                format!(
                    "it waits for a processor blade on host {}; another host needs `fatewire tenant user`",
                    service.origin.0
                )
            }
            Some([]) => format!(
                "it waits for a processor blade on host {}",
                self.bound_host(service).unwrap_or(&service.origin.0)
            ),
            Some([volume, ..]) => format!("it waits for {} to be mounted", self.state.regions[volume].title()),
            None => format!(
                "it waits for {} of local memory, on a processor blade and in its tenant's quota",
                ByteSize(self.local_bytes_of(service))
            ),
        }
    }
}
