//! Finds the services that could not start again after a failure, for `what-if`.

use super::Service;
use crate::Rack;
use crate::authority::may_see;
use crate::query::Casualty;
use bytesize::ByteSize;
use fatewire_wire::domain::{Domain, Seeds};
use fatewire_wire::view::{PartKind, PartState};
use fatewire_wire::{Identity, PartId};
use std::collections::BTreeMap;

/// The rack as it would be, while the services that have failed are placed one after the other.
struct Aftermath<'a> {
    rack: &'a Rack,
    seeds: &'a Seeds,
    /// Where each service would run.
    placed: Vec<(&'a Service, PartId)>,
    /// The local memory that each processor blade would have left, or that one task could have there.
    room: BTreeMap<PartId, u64>,
    /// What each host's pool would have left for floors.
    pools: BTreeMap<&'a str, u64>,
}

impl Rack {
    pub(crate) fn stranded_services(&self, asker: &Identity, seeds: &Seeds, domain: &Domain) -> Vec<Casualty> {
        let all = &self.state.services.all;
        let rows = self.view().services.iter().map(|(id, row)| (&all[id], row.processor.part));
        let (failed, placed): (Vec<_>, _) =
            rows.partition(|(it, _)| it.task.is_some_and(|task| domain.failed.contains_key(&task)));
        let mut after = Aftermath { rack: self, seeds, placed, room: BTreeMap::new(), pools: BTreeMap::new() };
        let survivors = self.available(PartKind::Processor).filter(|part| !after.dies(*part));
        after.room = survivors.map(|part| (part, self.room_on(part))).collect();
        after.pools = after.room.keys().map(|part| (self.host_of(*part), self.room_in_pool(*part))).collect();
        for (task, info) in domain.failed.keys().filter_map(|task| Some((task, self.state.tasks.get(task)?))) {
            let part = self.view().tasks[task].processor;
            for room in after.room.get_mut(&part).into_iter().chain(after.pools.get_mut(self.host_of(part))) {
                *room = room.saturating_add(info.local_bytes);
            }
        }
        let stranded = failed.into_iter().filter(|(it, _)| it.restart).filter_map(|(service, from)| {
            let cause = after.place(service, from).err().filter(|_| may_see(asker, &service.tenant))?;
            Some(Casualty { name: service.name.clone(), tenant: service.tenant.clone(), cause })
        });
        stranded.collect()
    }
}

impl<'a> Aftermath<'a> {
    fn dies(&self, part: PartId) -> bool {
        self.seeds.parts.keys().any(|it| it.part == part)
    }

    /// Whether a host would have no part left, so that its mounts could move.
    fn loses(&self, host: &str) -> bool {
        let parts = self.rack.view().parts.iter().filter(|(id, _)| self.rack.host_of(**id) == host);
        parts
            .filter(|(_, row)| row.kind != PartKind::Controller && row.state != PartState::Dead)
            .all(|(id, _)| self.dies(*id))
    }

    /// Places a service that ran on `from`, or says why it would wait.
    fn place(&mut self, service: &'a Service, from: PartId) -> Result<(), String> {
        let (rack, mut parts) = (self.rack, Vec::from_iter(self.room.keys().copied()));
        let (home, bytes) = (rack.host_of(from), rack.local_bytes_of(service));
        let uses_mounts = service.is_mount() || !service.volumes.is_empty();
        let is_bound = service.stays() || (uses_mounts && !self.loses(home));
        let mut keep = |test: &dyn Fn(PartId) -> bool, why: String| {
            parts.retain(|part| test(*part));
            if parts.is_empty() { Err(why) } else { Ok(()) }
        };
        keep(&|_| true, "no processor blade would be left that takes tasks".into())?;
        keep(&|part| !is_bound || rack.host_of(part) == home, format!("its mounts keep it on host {home}"))?;
        keep(
            &|part| rack.user_on(service, part).is_some(),
            format!("it has no user on another host; see `fatewire tenant user {}`", service.tenant),
        )?;
        rack.check_memory_blades(&service.launch.workload, |blade| self.dies(blade)).map_err(|why| why.to_string())?;
        let lacks = |part, is_rival: &dyn Fn(&Service) -> bool| {
            !self.placed.iter().any(|(other, its)| is_rival(other) && rack.share_a_host(part, *its))
        };
        keep(
            &|part| lacks(part, &|it| service.avoids(it)),
            "every host would have a service that it is kept apart from".into(),
        )?;
        let has_port = |other: &Service| other.port().is_some() && other.port() == service.port();
        keep(&|part| lacks(part, &has_port), "its port would be taken on every host that it may use".into())?;
        keep(
            &|part| bytes <= self.room[&part].min(rack.local_capacity(part)).min(self.pools[rack.host_of(part)]),
            format!("no processor blade that it may use would have {} of local memory left", ByteSize(bytes)),
        )?;
        let load = |part: &PartId| {
            rack.index.tasks_on.of(*part).count() + self.placed.iter().filter(|it| it.1 == *part).count()
        };
        let part = parts.into_iter().min_by_key(load).expect("one was kept");
        if !rack.state.parts[&part].overcommits {
            self.room.entry(part).and_modify(|room| *room -= bytes);
        }
        self.pools.entry(rack.host_of(part)).and_modify(|room| *room -= bytes);
        self.placed.push((service, part));
        Ok(())
    }
}
