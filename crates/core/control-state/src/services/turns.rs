//! Stops a running service on purpose, to move it or to replace its launch.
//!
//! One command checks that the next start is possible and that the tenant's other services are as its sender saw them, and
//! marks the attempt as leaving. The rack does the rest, so the sender may be interrupted at any time.

use super::Service;
use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::command::Refusal;
use fatewire_wire::processor::Trial;
use fatewire_wire::service::{Ending, Folder, Placed, Seen, ServiceRow, Turn};
use fatewire_wire::view::Change;
use fatewire_wire::{PartId, RegionId, ServiceId};
use std::net::SocketAddr;

impl Service {
    pub(super) fn port(&self) -> Option<u16> {
        self.launch.declared()?.port
    }

    /// How many tasks each attempt has: its own, and a mount for each declared volume.
    fn tasks(&self) -> u64 {
        1 + self.program().map_or(0, |it| it.volumes.len() as u64)
    }
}

impl Rack {
    pub(super) fn seen(&self, id: ServiceId, service: &Service) -> Seen {
        let is_running = service.task.is_some_and(|task| self.running(task).is_ok());
        Seen { service: id, attempt: service.attempt, is_running }
    }

    /// Stops a service, which then starts again on the best processor blade.
    pub(crate) fn move_service(&mut self, tenant: &str, turn: &Turn) -> CommandResult {
        let service = self.check_turn(tenant, turn)?;
        if !service.restart {
            return invalid(format!("the class of {} does not start it again", service.name));
        }
        if turn.is_warm && !self.warm_places(service)?.into_iter().any(|part| turn.to == Some(part)) {
            return Err(Refusal::Stale(self.view().version));
        }
        let part = self.next_place(service, &Service { next: turn.to, ..service.clone() })?;
        if turn.to.is_some_and(|to| to != part) {
            return Err(Refusal::Stale(self.view().version));
        }
        self.state.services.all.get_mut(&turn.service).expect("it was checked").next = turn.to;
        if turn.is_warm {
            self.keep_volumes(turn.service);
        }
        self.dismiss(turn.service, turn.is_warm);
        Ok(())
    }

    /// The processor blades to which a service could move with its memory, best first.
    fn warm_places(&self, service: &Service) -> CommandResult<Vec<PartId>> {
        self.check_can_carry(service)?;
        self.next_place(service, service)?;
        let from = service.task.map(|task| self.view().tasks[&task].processor);
        let mut places = self.places_for(service, service.task);
        places.retain(|part| Some(*part) != from && self.is_root_on(service, *part));
        if places.is_empty() {
            return invalid(format!(
                "{} cannot move with its memory, because no other processor blade that has room for it would run it as root",
                service.name
            ));
        }
        Ok(places)
    }

    /// The starts that could follow if the service `id` left its place, best first, or why there is none.
    pub(crate) fn trials(&self, id: ServiceId, is_warm: bool) -> CommandResult<Vec<Trial>> {
        let service = self.state.services.all.get(&id).ok_or(Refusal::Stale(self.view().version))?;
        self.next_place(service, service)?;
        // An heir is given the memory that its service has.
        if !is_warm && let Err(why) = self.check_memory_blades(&service.launch.workload, |_| false) {
            return invalid(format!(
                "{} of {} could not start again, so it runs on: {why}",
                service.name, service.tenant
            ));
        }
        let task = service.task.filter(|task| self.state.tasks.contains_key(task));
        let is_away = |part| task.is_some_and(|task| !self.share_a_host(self.view().tasks[&task].processor, part));
        let places = if is_warm { self.warm_places(service)? } else { self.places_for(service, task) };
        // Hosts on loopback addresses share their ports with the present attempt.
        let trial = |&part: &PartId| Trial {
            row: self.row_for(service, part),
            floor_bytes: if is_away(part) { self.local_bytes_of(service) } else { 0 },
            survey: None,
            address: service
                .port()
                .map(|port| SocketAddr::new(self.view().parts[&part].address.ip(), port))
                .filter(|address| is_away(part) && !address.ip().is_loopback()),
        };
        let is_port_taken = |part: &PartId| self.is_port_taken(service, *part);
        let usable = places.iter().filter(|part| **part == places[0] || !is_port_taken(part));
        Ok(usable.map(trial).collect())
    }

    /// Stops a service, and has `next` start in its place.
    pub(super) fn replace_service(&mut self, turn: &Turn, mut next: Service) -> CommandResult<Placed> {
        let old = self.check_turn(&next.tenant, turn)?;
        if old.name != next.name {
            return invalid("a service keeps its name when it is replaced");
        }
        self.check_room_for_launch(&next.tenant, next.launch_bytes.saturating_sub(old.launch_bytes))?;
        // The service has run before, so a start that fails is repeated.
        (next.attempt, next.is_moved) = (1, true);
        let heir = self.heir(old, next.clone());
        if turn.is_amendment
            && let Some(placed) = self.amend(turn.service, &heir)
        {
            return Ok(placed);
        }
        let part = self.next_place(&self.state.services.all[&turn.service], &heir)?;
        let (id, name) = (ServiceId(self.next_id()), next.name.clone());
        self.state.services.all.get_mut(&turn.service).expect("it was checked").successor = Some(Box::new((id, next)));
        self.dismiss(turn.service, false);
        Ok(Placed { service: id, name, processor: self.state.part_name(part).to_owned() })
    }

    /// Returns the service whose turn it is, unless one of its tenant's is leaving, or has changed since the sender looked.
    fn check_turn(&self, tenant: &str, turn: &Turn) -> CommandResult<&Service> {
        let all = &self.state.services.all;
        let declared = all.iter().filter(|(_, it)| it.tenant == tenant && it.launch.declared().is_some());
        let is_as_seen = declared.clone().all(|(id, it)| !it.is_leaving && turn.seen.contains(&self.seen(*id, it)))
            && declared.count() == turn.seen.len();
        all.get(&turn.service)
            .filter(|it| it.tenant == tenant && is_as_seen && !it.is_leaving)
            .ok_or(Refusal::Stale(self.view().version))
    }

    /// The other declared services of a service's tenant that run and do not fail their checks.
    fn serving_peers(&self, id: ServiceId) -> Vec<Seen> {
        let all = &self.state.services.all;
        let peers = all.iter().filter(|(_, it)| it.tenant == all[&id].tenant && it.launch.declared().is_some());
        let is_ready = |other| self.view().services.get(other).is_some_and(|row| !row.is_unready);
        let ready = peers.filter(|(other, _)| **other != id && is_ready(*other));
        ready.map(|(other, it)| self.seen(*other, it)).filter(|it| it.is_running).collect()
    }

    /// Whether one that served when the service `id` was given its turn still runs, but fails its check. The `before_stop` of `id`
    /// may have upset it, as by handing it a role.
    pub(super) fn has_recovering_peer(&self, id: ServiceId) -> bool {
        self.state.services.all[&id].peers.iter().any(|peer| self.is_only_unready(peer))
    }

    fn is_only_unready(&self, peer: &Seen) -> bool {
        self.state.services.all.get(&peer.service).is_some_and(|it| self.seen(peer.service, it) == *peer)
            && self.view().services.get(&peer.service).is_some_and(|row| row.is_unready)
    }

    /// What has changed since the service `id` was given its turn, so that it must not leave after all.
    pub(super) fn obstacle_to_leaving(&self, id: ServiceId) -> Option<String> {
        let (all, serving) = (&self.state.services.all, self.serving_peers(id));
        let service = &all[&id];
        if let Some(lost) = service.peers.iter().find(|it| !serving.contains(it)) {
            let name = all.get(&lost.service).map_or("another service", |it| &it.name);
            let what =
                if self.is_only_unready(lost) { "has failed its check since" } else { "has stopped serving during" };
            return Some(format!("{name} {what} its `before_stop`"));
        }
        let heir = service.successor.as_ref().map(|successor| self.heir(service, successor.1.clone()));
        let place = self.next_place(service, heir.as_ref().unwrap_or(service));
        let has_place = place.is_ok_and(|part| service.next.is_none_or(|tried| tried == part));
        (!has_place).then(|| "the place for its next start has gone during its `before_stop`".into())
    }

    /// Where `next` would start once the present attempt of `old` has ended.
    fn next_place(&self, old: &Service, next: &Service) -> CommandResult<PartId> {
        let (name, tenant) = (&old.name, &old.tenant);
        let task = old.task.filter(|task| self.state.tasks.contains_key(task));
        let others = self.index.tenant_tasks.of(tenant).saturating_sub(task.map_or(0, |_| old.tasks()));
        if let Some(quota) = self.quota(tenant).tasks.filter(|quota| others + next.tasks() > *quota) {
            return invalid(format!(
                "{name} of {tenant} could not start again within a quota of {quota} tasks, so it is left as it is"
            ));
        }
        let host = task.map(|task| self.host_of(self.view().tasks[&task].processor));
        match self.pick_processor_instead_of(next, task) {
            None => invalid(format!(
                "no other processor blade can take {name} of {tenant}, so it runs on; after a restart {}; `fatewire stop {name}` ends it all the same",
                self.why_unplaced(next)
            )),
            Some(part) if self.is_port_taken(next, part) && host.is_some_and(|it| it != self.host_of(part)) => invalid(
                format!("the port of {name} of {tenant} is taken on every host that has room for it, so it runs on"),
            ),
            Some(part) => Ok(part),
        }
    }

    /// Whether another service that is placed on the host of `part` has declared this one's port.
    pub(super) fn is_port_taken(&self, service: &Service, part: PartId) -> bool {
        // An attempt outlasts the removal of its processor blade until the services are settled.
        let host = |part| self.state.parts.get(&part).map(|it| &it.host);
        let is_rival = |(id, row): (&ServiceId, &ServiceRow)| {
            (&row.tenant, &row.name) != (&service.tenant, &service.name)
                && self.state.services.all[id].port() == service.port()
                && host(row.processor.part) == host(part)
        };
        self.has(Feature::ServicesTakeTurns) && service.port().is_some() && self.view().services.iter().any(is_rival)
    }

    /// Ends a service's present attempt. One that runs is stopped in order by its processor blade, which reports the end.
    fn dismiss(&mut self, id: ServiceId, is_warm: bool) {
        let peers = self.serving_peers(id);
        let service = self.state.services.all.get_mut(&id).expect("it was checked");
        (service.is_leaving, service.why_stayed, service.peers) = (true, None, peers);
        let is_admitted = service.task.is_some();
        match self.view().services.get(&id).cloned() {
            Some(row) if is_admitted => {
                self.record(Change::Service(id, Some(ServiceRow { is_leaving: true, is_warm, ..row })))
            }
            Some(row) => self.end_attempt(id, row.attempt, Ending::Failed),
            None => {
                let service = self.state.services.all.remove(&id).expect("it was checked");
                self.pass_turn(id, service);
            }
        }
    }

    /// Queues the start that follows an attempt that has left.
    pub(super) fn pass_turn(&mut self, id: ServiceId, mut old: Service) {
        let (id, next) = match old.successor.take() {
            Some(successor) => (successor.0, self.heir(&old, successor.1)),
            None => (
                id,
                Service { attempt: old.attempt + 1, streak: 0, task: None, is_leaving: false, is_moved: true, ..old },
            ),
        };
        self.state.services.all.insert(id, next);
        self.state.services.unsettled = true;
    }

    /// Gives `next` the record of the hosts' mounts that `old` has used, but for volumes that are gone or that `next` mounts itself.
    fn heir(&self, old: &Service, mut next: Service) -> Service {
        let own = next.program().map(|it| it.volumes.clone()).unwrap_or_default();
        let is_own = |volume| own.iter().any(|it| self.index.region_names.get(&old.tenant, &it.volume) == Some(volume));
        let is_needed = |volume: &RegionId| self.state.regions.contains_key(volume) && !is_own(*volume);
        next.volumes.extend(old.volumes.iter().copied().filter(is_needed));
        next.is_tied = old.is_tied;
        // Nothing says which folder was a volume's, so once one is no longer needed, the others are known only as volumes.
        let keeps_folders = old.volumes.iter().all(is_needed);
        let is_left = |folder: &Folder| {
            let rest = old.launch.folder.as_encoded_bytes().strip_prefix(folder.0.as_encoded_bytes());
            let has_worked_in = matches!(rest, Some([] | [b'/', ..]));
            self.has(Feature::LeftMounts) && !old.stays() && has_worked_in && !next.folders().contains(folder)
        };
        let (left, kept): (Vec<_>, Vec<_>) = old.folders().iter().partition(|it| is_left(it));
        // A start opens the folders that are kept, which proves their volumes.
        next.unproven = if left.is_empty() { &old.unproven & &next.volumes } else { next.volumes.clone() };
        for folder in kept.into_iter().filter(|folder| keeps_folders && own.iter().all(|it| it.path != folder.0)) {
            if !next.folders().contains(folder) {
                next.launch_bytes += fatewire_wire::encode(folder).len();
                next.folders_mut().into_iter().for_each(|folders| folders.push(folder.clone()));
            }
        }
        if old.stays() {
            next.last = old.last.or(self.view().parts.keys().copied().find(|it| self.host_of(*it) == old.origin.0));
        }
        next
    }
}
