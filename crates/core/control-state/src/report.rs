//! Everything that describes a rack to people: the history, the explanations of failures, and the answers to queries.
//!
//! Commands add to the history, which is part of the replicated state. Nothing in this module changes a row.

pub mod capacity;
pub(crate) mod explanation;
pub(crate) mod history;
pub mod inventory;
pub mod query;
pub mod status;

use crate::Rack;
use crate::authority::may_see;
use crate::query::{Answer, Casualty, ClassUse, Description, Query, Rules, TableUse, TenantUsage};
use crate::rebuild::present;
use crate::report::explanation::Explanation;
use crate::report::history::Ended;
use crate::state::{RegionInfo, RegionKind, TaskInfo, bytes};
use crate::status::*;
use crate::tier::Tier;
use fatewire_wire::command::{RegionName, TaskKind};
use fatewire_wire::domain::{Break, Cause, Domain, Seeds, Verdict};
use fatewire_wire::view::{GroupRow, PartKind, PartRow, PartState, RegionState};
use fatewire_wire::*;
use std::collections::{BTreeMap, BTreeSet};

impl Rack {
    /// Answers any query, with only what `asker` may see.
    pub fn query(&self, asker: &Identity, query: Query) -> Answer {
        match query {
            Query::Status { tasks } => Answer::Status(self.status(asker, tasks)),
            Query::Named(name) => Answer::Status(self.status_of(asker, true, Some(&name))),
            Query::Events { after } => Answer::Events(self.events(asker, after)),
            Query::Why { tenant, task } => Answer::Why(self.why(asker, tenant.as_deref(), &task)),
            Query::WhyRegion(name) => Answer::WhyRegion(self.why_region(asker, &name)),
            Query::Capacity => Answer::Capacity(self.capacity()),
            Query::Services => Answer::Services(self.declared_services(asker)),
            Query::Trials { service, is_warm } if *asker == Identity::Operator => {
                Answer::Trials(self.trials(service, is_warm))
            }
            Query::Programs => Answer::Services(self.all_programs(asker)),
            Query::Movable => Answer::Services(self.movable_services(asker)),
            Query::Trials { .. } => Answer::Trials(crate::invalid("only the operator may ask that")),
            Query::SharedUser { tenant, host, uid } => {
                Answer::SharedUser(self.check_own_user(&tenant, &host, uid).err().filter(|_| may_see(asker, &tenant)))
            }
            Query::Start { tenant, workload } => {
                Answer::Start(self.check_start(&tenant, &workload).err().filter(|_| may_see(asker, &tenant)))
            }
            Query::Rules => Answer::Rules(self.rules(asker)),
            Query::Inventory => Answer::Inventory(self.inventory(asker)),
            Query::Revocations if *asker == Identity::Operator => Answer::Revocations(self.view().generations.clone()),
            Query::Revocations => Answer::Revocations(BTreeMap::new()),
            Query::Tenants => Answer::Tenants(self.tenants(asker)),
            Query::Describe { seeds, domain } => Answer::Describe(self.describe(asker, &seeds, &domain)),
        }
    }

    /// The rack's status as far as the controller knows it. [`Status::merge_health`] adds what only the switch knows.
    pub fn status(&self, asker: &Identity, with_tasks: bool) -> Status {
        self.status_of(asker, with_tasks, None)
    }

    /// With `only`, it is as [`crate::query::Listing::Named`] says.
    fn status_of(&self, asker: &Identity, with_tasks: bool, only: Option<&str>) -> Status {
        let view = self.view();
        let lacking = |row: &&GroupRow| present(&self.state, row).count() < row.replicas.into() && !row.is_missing();
        let colocated = self.index.colocated.iter().filter(|id| !lacking(&&view.groups[*id])).count() as u64;
        let short = |tier| {
            view.parts.iter().filter(|(id, row)| Tier::of(row) == Some(tier) && self.is_short(**id)).count() as u64
        };
        let rack = RackStatus {
            rack: self.state.settings.rack,
            version: view.version,
            stale: None,
            trouble: None,
            held: self.why_held(),
            sealed: view.era.seal.is_some(),
            serving: view.active_switch().is_some(),
            degraded_groups: view.groups.values().take_while(|_| only.is_none()).filter(lacking).count() as u64
                + colocated,
            colocated_groups: colocated,
            rebuilding_groups: self.index.rebuilding.total(),
            stalled_groups: 0,
            lacks_room_to_rebuild: [Tier::Memory, Tier::DiskMemory]
                .into_iter()
                .any(|tier| crate::place::Ring::of(self, tier).lacks_room_to_rebuild()),
            short_blades: short(Tier::Memory),
            short_disks: short(Tier::DiskMemory),
            slow_blades: view.parts.keys().filter(|id| self.state.is_slow(**id)).count() as u64,
            copied_bytes: 0,
            checked_bytes: 0,
            flaws: Vec::new(),
            fabric: view.fabric.clone(),
            removed: self.state.removed.iter().cloned().collect(),
            services_down: self.services_down(asker),
            services_unready: self.services_unready(asker),
        };
        let regions = only.map_or_else(
            || self.state.regions.keys().copied().collect(),
            |name| self.index.region_names.of_all_tenants(name),
        );
        let kind = |kind: RegionKind| {
            let is_wanted = |info: &RegionInfo| info.kind == kind && may_see(asker, &info.tenant);
            let wanted = regions.iter().filter(|id| is_wanted(&self.state.regions[id]));
            let mut regions: Vec<_> = wanted.map(|id| self.region_status(*id)).collect();
            regions.sort_unstable_by(|a, b| (&a.tenant, &a.name).cmp(&(&b.tenant, &b.name)));
            regions
        };
        let mut parts: Vec<_> = view.parts.iter().map(|(id, row)| self.part_status(*id, row, only.is_none())).collect();
        parts.sort_by(|a, b| (a.kind, a.name.len(), &a.name).cmp(&(b.kind, b.name.len(), &b.name)));
        Status {
            stale: false,
            racks: vec![rack],
            parts,
            tasks: if with_tasks { self.task_statuses(asker, only) } else { Vec::new() },
            regions: kind(RegionKind::Region),
            volumes: kind(RegionKind::Volume),
        }
    }

    /// Whether two of the rack's parts run on the same host.
    pub fn share_a_host(&self, one: PartId, other: PartId) -> bool {
        self.state.parts[&one].host == self.state.parts[&other].host
    }

    fn part_status(&self, id: PartId, row: &PartRow, counts: bool) -> PartStatus {
        let info = &self.state.parts[&id];
        let active = self.view().active_switch().is_some_and(|(active, _)| active.switch.part == id);
        let role = if active { Role::Active } else { Role::Standby };
        PartStatus {
            name: row.name.clone(),
            kind: row.kind,
            rack: self.state.settings.rack,
            state: match row.state {
                PartState::Live => PartHealth::Live,
                PartState::Condemned(Verdict::Restarted) => PartHealth::Joining,
                PartState::Condemned(_) => PartHealth::Suspect,
                PartState::Dead => PartHealth::Dead,
            },
            epoch: row.epoch,
            host: info.host.clone(),
            pid: if row.state == PartState::Dead { 0 } else { info.pid },
            data_dir: info.data_dir.clone(),
            role: (row.kind == PartKind::Switch && row.state != PartState::Dead).then_some(role),
            id,
            address: row.address,
            drained: row.drained,
            capacity_bytes: if row.kind == PartKind::Controller { 0 } else { bytes(info.capacity_pages) },
            placed_bytes: bytes(self.index.pages_on.of(&id)) + self.index.local_on.of(&id),
            groups: self
                .index
                .groups_on
                .of(id)
                .take_while(|_| counts)
                .filter(|group| !self.is_replaced(id, *group))
                .count() as u64,
            tasks: self.index.tasks_on.of(id).take_while(|_| counts).count() as u64,
            operations: 0,
            forgotten_extents: Vec::new(),
            cause: self.lack_of_room(id).map(str::to_owned).or_else(|| self.slowness(id)),
        }
    }

    fn names(&self, parts: impl IntoIterator<Item = PartId>) -> Vec<String> {
        parts.into_iter().map(|part| self.state.part_name(part).to_owned()).collect()
    }

    /// Each blade that has a complete copy of some extent of these regions, listed once.
    fn blades_of(&self, regions: impl Iterator<Item = RegionId>) -> Vec<PartId> {
        let mut blades = Vec::new();
        for extent in regions.flat_map(|region| &self.view().regions[&region].extents) {
            for blade in present(&self.state, &self.view().groups[&extent.group]) {
                if !blades.contains(&blade) {
                    blades.push(blade);
                }
            }
        }
        blades
    }

    pub(crate) fn blades_of_task(&self, task: TaskId) -> Vec<PartId> {
        let mappings = self.state.tasks[&task].private.into_iter().chain(self.index.maps_of_task.of(task));
        self.blades_of(mappings.map(|mapping| self.view().mappings[&mapping].region))
    }

    fn region_status(&self, id: RegionId) -> RegionStatus {
        let (info, row) = (&self.state.regions[&id], &self.view().regions[&id]);
        let mut status = RegionStatus {
            name: info.name.clone(),
            state: RegionHealth::Healthy,
            blades: self.names(self.blades_of([id].into_iter())),
            tenant: info.tenant.clone(),
            class: info.class.clone(),
            rack: self.state.settings.rack,
            bytes: bytes(info.pages),
            cause: None,
            tasks: self.index.maps_of_region.of(id).count() as u64,
            extents: Vec::new(),
            read_only: row.is_read_only,
            origin: info.origin.as_ref().map(|it| it.name.clone()),
            set_aside: self.names(self.kept_aside(id)),
            derived_from: self.index.sources.of(id).map(|source| self.state.regions[&source].name.clone()).collect(),
        };
        match &row.state {
            RegionState::Sound => {}
            RegionState::Tainted(cause) => status.degrade_to(RegionHealth::Tainted, || cause.clone()),
            RegionState::Lost(cause) => status.degrade_to(RegionHealth::Lost, || cause.clone()),
        }
        let (sides, is_sealed) = (self.sides_of(id), self.view().era.seal.is_some());
        for extent in row.extents.iter().filter(|_| !self.is_lost(id)) {
            let group = &self.view().groups[&extent.group];
            let rebuilding_on =
                group.rebuild_target.map(|incarnation| self.state.part_name(incarnation.part).to_owned());
            let live =
                present(&self.state, group).filter(|part| self.view().parts[part].state == PartState::Live).count();
            if let Some(first) = &group.fork {
                status.degrade_to(RegionHealth::Unavailable, String::new);
                status.cause = Some(copies::explain_fork(&info.name, sides.as_ref().unwrap_or(first)));
            } else if let Some(why) =
                self.why_held().filter(|_| group.floor.is_some() && (group.inherited || is_sealed))
            {
                status.degrade_to(RegionHealth::Unavailable, || why);
            } else if live == 0 || group.inherited {
                let holders = self.names(group.members.iter().map(|incarnation| incarnation.part)).join(" and ");
                status.degrade_to(RegionHealth::Unavailable, || format!("it waits for a current copy on {holders}"));
            } else if live < group.replicas.into() {
                status.degrade_to(RegionHealth::Degraded, || match &rebuilding_on {
                    Some(blade) => format!("a copy is being rebuilt on {blade}"),
                    None => {
                        let aside = self.names(self.barred_from(group)).into_iter();
                        let name = &info.name;
                        let aside = aside
                            .map(|it| format!("; {it} can be one after `fatewire volume delete-copy {name} {it}`"));
                        let crowded = self.names(self.crowded_mirrors(group).map(|it| it.part)).into_iter().map(|it| {
                            format!(
                                "; {it} has no room to catch up beside its stale copy, so make room on its disk, or give that \
                                 copy up with `fatewire volume delete-copy {name} {it}`"
                            )
                        });
                        let aside: String = aside.chain(crowded).collect();
                        format!(
                            "it has {live} of {} copies, and waits for a blade to rebuild on{aside}",
                            group.replicas
                        )
                    }
                });
            } else if let Some(host) = self.index.hosts.colocated_on(&self.state, group) {
                let queued =
                    self.index.hosts.can_separate(&self.state, group) && !self.state.repairs.is_parked(extent.group);
                status.degrade_to(RegionHealth::Degraded, || match &rebuilding_on {
                    Some(blade) => format!("its copies share host {host}, and one is moving to {blade}"),
                    None if queued => format!("its copies share host {host}, and one is about to move"),
                    None => format!("its copies share host {host}, and it waits for a blade with room on another host"),
                });
            }
            status.extents.push(ExtentStatus {
                group: extent.group,
                pipeline: extent.pipeline,
                pages: extent.pages,
                blades: self.names(present(&self.state, group)),
                rebuilding_on,
                rebuilt_pages: 0,
                is_settled: group.fork.is_none() && self.view().has_witness(group),
                chosen: group.chosen.map(|blade| self.state.part_name(blade).to_owned()),
            });
        }
        status
    }

    /// The blades on which a copy of some extent of a volume is set aside.
    fn kept_aside(&self, volume: RegionId) -> BTreeSet<PartId> {
        self.groups_of(volume).flat_map(|(_, row)| row.kept()).map(|it| it.blade).collect()
    }

    /// One status for each task name. It describes the running task of that name, or else the last one that ended.
    fn task_statuses(&self, asker: &Identity, only: Option<&str>) -> Vec<TaskStatus> {
        let visible = |info: &TaskInfo| only.is_none_or(|name| name == info.name) && may_see(asker, &info.tenant);
        let ids = only.map_or_else(
            || self.state.tasks.keys().copied().collect(),
            |name| self.index.task_names.of_all_tenants(name),
        );
        let running = || ids.iter().map(|id| (*id, &self.state.tasks[id])).filter(|(_, info)| visible(info));
        let mut statuses: Vec<_> = running().map(|(id, info)| self.running_status(id, info)).collect();

        let history = &self.state.history;
        let failed = history.failed().map(|(task, incident, link)| (task, Err((incident, link))));
        let ended = failed.chain(history.exits().map(|exit| (&exit.task, Ok(exit))));
        let mut ended: Vec<_> = ended.filter(|(task, _)| visible(&task.info)).collect();
        ended.sort_unstable_by_key(|(task, _)| std::cmp::Reverse(task.id));
        let mut listed: BTreeSet<_> = running().map(|(_, info)| (&info.tenant, &info.name)).collect();
        for (Ended { id, info, processor, blades }, end) in ended {
            if listed.insert((&info.tenant, &info.name)) {
                statuses.push(TaskStatus {
                    state: if end.is_ok() { TaskHealth::Exited } else { TaskHealth::Failed },
                    exit_status: end.ok().map(|exit| exit.status),
                    cause: match end {
                        Ok(exit) => exit.cause.clone(),
                        Err((incident, link)) => Some(incident.chain.line("it", link)),
                    },
                    ..self.task_status(*id, info, *processor, blades)
                });
            }
        }
        statuses
    }

    fn running_status(&self, id: TaskId, info: &TaskInfo) -> TaskStatus {
        let region = |mapping: MapId| self.view().mappings[&mapping].region;
        let shared = self.index.maps_of_task.of(id).filter(|mapping| Some(*mapping) != info.private);
        TaskStatus {
            maps: shared.map(|mapping| (mapping, self.state.regions[&region(mapping)].name.clone())).collect(),
            mounts: self.view().tasks[&id].mounts.clone(),
            mounted: info.mounted,
            restarts: self.state.services.restarts(id),
            address: self.service_address(id),
            private: info.private.map(|mapping| self.region_status(region(mapping))),
            ..self.task_status(id, info, self.view().tasks[&id].processor, &self.blades_of_task(id))
        }
    }

    fn task_status(&self, id: TaskId, info: &TaskInfo, processor: PartId, blades: &[PartId]) -> TaskStatus {
        let TaskInfo { name, tenant, class, group, kind, .. } = info.clone();
        TaskStatus {
            name,
            processor: self.state.part_name(processor).to_owned(),
            state: TaskHealth::Running,
            pid: None,
            keeper_pid: None,
            is_ready: false,
            blades: self.names(blades.iter().copied()),
            tenant,
            class,
            cause: None,
            local_bytes: 0,
            local: Default::default(),
            local_limit_bytes: 0,
            local_floor_bytes: 0,
            local_max_bytes: None,
            loan_bytes: 0,
            owed_bytes: 0,
            gain_per_mib: 0.0,
            limited_by: None,
            remote_bytes: 0,
            copied_bytes: 0,
            pinned_bytes: 0,
            faults: 0,
            remote_faults: 0,
            stall_seconds: 0.0,
            stall_share: 0.0,
            stall_budget: None,
            followed_by: None,
            rack: self.state.settings.rack,
            id,
            kind: if kind == TaskKind::Mount { TaskKind::Export } else { kind },
            group,
            exit_status: None,
            held: false,
            waiting: None,
            maps: Vec::new(),
            mounts: Vec::new(),
            mounted: false,
            restarts: false,
            address: None,
            private: None,
        }
    }

    /// Explains why a region is broken, with one sentence for each step back to the initial death. It is empty if the
    /// region is not broken.
    pub fn why_region(&self, asker: &Identity, RegionName { tenant, name }: &RegionName) -> Vec<String> {
        let Some(id) = self.index.region_names.get(tenant, name).filter(|_| may_see(asker, tenant)) else {
            return Vec::new();
        };
        match &self.view().regions[&id].state {
            RegionState::Sound => Vec::new(),
            // No declaration led to this, so any chain in the history is that of an earlier break.
            RegionState::Tainted(cause) if crate::doubt::is_undeclared(cause) => vec![cause.clone()],
            RegionState::Tainted(cause) | RegionState::Lost(cause) => {
                self.state.history.break_chain(&self.state.regions[&id]).unwrap_or_else(|| vec![cause.clone()])
            }
        }
    }

    /// Removes from `domain` every entry that mentions a task or region which `asker` may not see. The asker chooses
    /// the deaths that the domain starts from, so it may reach into other tenants.
    fn visible_part(&self, asker: &Identity, domain: &Domain) -> Domain {
        let task = |id: &TaskId| self.state.tasks.get(id).is_none_or(|info| may_see(asker, &info.tenant));
        let region = |id: &RegionId| self.state.regions.get(id).is_none_or(|info| may_see(asker, &info.tenant));
        let mut domain = domain.clone();
        domain.hurt.retain(|id, _| region(id));
        domain.broken.retain(|id, how| match how {
            Break::Tainted(writer) => region(id) && task(writer),
            Break::Derived(source) => region(id) && region(source),
            Break::Lost(_) | Break::UnknownWriter | Break::UnknownSource => region(id),
        });
        domain.failed.retain(|id, cause| match cause {
            Cause::LostWrites(used) | Cause::Spoiled(used) | Cause::Broken(used) | Cause::Hurt(used, _) => {
                task(id) && region(used)
            }
            Cause::TaskGroup(other) | Cause::Mount(other) => task(id) && task(other),
            Cause::Crashed(_) | Cause::Error(_) | Cause::Quota(_) | Cause::Processor(_) => task(id),
        });
        domain
    }

    /// The names of a domain's members, each with the cause that its notice would carry.
    pub fn describe(&self, asker: &Identity, seeds: &Seeds, domain: &Domain) -> Description {
        let stranded = self.stranded_services(asker, seeds, domain);
        let domain = &self.visible_part(asker, domain);
        let mut explanation = Explanation::of(&self.state, seeds, domain);
        let hurt = domain.hurt.iter().filter(|(id, _)| !domain.broken.contains_key(id));
        let hurt: BTreeMap<_, _> = hurt.map(|(id, blade)| (*id, explanation.hurt(&self.state, *id, *blade))).collect();
        let casualty = |name: &String, tenant: &String, link: &usize| Casualty {
            name: name.clone(),
            tenant: tenant.clone(),
            cause: explanation.chain.line("it", *link),
        };
        let regions = |links: &BTreeMap<RegionId, usize>| {
            let named = |id| self.state.regions.get(id).filter(|info| info.kind != RegionKind::Private);
            links
                .iter()
                .filter_map(|(id, link)| named(id).map(|info| casualty(&info.name, &info.tenant, link)))
                .collect()
        };
        let task = |(id, link)| self.state.tasks.get(id).map(|info| casualty(&info.name, &info.tenant, link));
        let survivor = |(id, link): (&RegionId, &usize)| {
            let info = self.state.regions.get(id).filter(|info| info.kind == RegionKind::Private)?;
            let owner = self.view().mappings[&self.index.maps_of_region.of(*id).next()?].task;
            let cause = explanation.chain.line("its private memory", *link);
            (!domain.failed.contains_key(&owner))
                .then(|| Casualty { cause, ..casualty(&info.name, &info.tenant, link) })
        };
        Description {
            private: hurt.iter().filter_map(survivor).collect(),
            unavailable: hurt.keys().filter_map(|id| self.unavailable_after(seeds, *id)).collect(),
            tasks: explanation.tasks.iter().filter_map(task).collect(),
            regions: regions(&explanation.regions),
            hurt: regions(&hurt),
            stranded,
        }
    }

    /// Describes the volume `id` if the deaths in `seeds` would leave some page of it without a reachable copy.
    fn unavailable_after(&self, seeds: &Seeds, id: RegionId) -> Option<Casualty> {
        let info = self.state.regions.get(&id).filter(|info| info.kind == RegionKind::Volume)?;
        let dies = |part: PartId| seeds.parts.keys().any(|incarnation| incarnation.part == part);
        let mut groups = self.view().regions[&id].extents.iter().map(|extent| &self.view().groups[&extent.group]);
        let group = groups.find(|group| present(&self.state, group).all(dies))?;
        let holders = self.names(group.members.iter().map(|incarnation| incarnation.part)).join(" or ");
        let cause = format!("it has no other copy, so its users wait or get errors until {holders} returns");
        Some(Casualty { name: info.name.clone(), tenant: info.tenant.clone(), cause })
    }

    /// The specification, who uses it, and how full the switch's tables are.
    pub fn rules(&self, asker: &Identity) -> Rules {
        let (state, view, sizes) = (&self.state, self.view(), self.state.settings.tables);
        let used = |class: &String| {
            let counts = |of: &String, tenant: &str| of == class && may_see(asker, tenant);
            let named = state.regions.values().filter(|info| info.kind != RegionKind::Private);
            ClassUse {
                class: class.clone(),
                tasks: state.tasks.values().filter(|info| counts(&info.class, &info.tenant)).count() as u64,
                regions: named.filter(|info| counts(&info.class, &info.tenant)).count() as u64,
            }
        };
        let tables = [
            ("class", state.spec.classes.len(), fatewire_spec::CLASSES_MAX as u64),
            ("admission", view.tasks.len(), sizes.tasks.into()),
            ("protection", view.regions.len(), sizes.regions.into()),
            ("translation", view.groups.len(), sizes.groups.into()),
            ("touch", view.mappings.len(), sizes.mappings.into()),
            ("derivation", self.link_rows(), sizes.mappings.into()),
        ];
        Rules {
            rack: state.settings.rack,
            spec_version: state.spec_version,
            spec: state.spec.clone(),
            classes: state.spec.classes.keys().map(used).collect(),
            tables: tables.map(|(table, used, size)| TableUse { table: table.into(), used: used as u64, size }).into(),
            detect: view.parts.values().map(|row| (row.name.clone(), row.detect)).collect(),
        }
    }

    /// Tenants that have a quota or hold something.
    pub fn tenants(&self, asker: &Identity) -> Vec<TenantUsage> {
        let index = &self.index;
        let holding =
            [&index.tenant_tasks, &index.tenant_memory, &index.tenant_storage].into_iter().flat_map(|held| held.keys());
        let names: BTreeSet<_> = holding
            .chain(self.state.quotas.keys())
            .chain(self.state.services.users.keys())
            .chain(self.view().generations.keys().filter(|name| *name != pass::EVERY_TENANT))
            .filter(|name| may_see(asker, name))
            .collect();
        let tenant = |name: &String| TenantUsage {
            name: name.clone(),
            rack: self.state.settings.rack,
            quota: self.quota(name),
            memory_bytes: bytes(index.tenant_memory.of(name)),
            local_bytes: index.tenant_local.of(name),
            storage_bytes: bytes(index.tenant_storage.of(name)),
            tasks: index.tenant_tasks.of(name),
            regions: index.region_names.count(name),
            user: self.state.services.users.get(name).cloned(),
            generation: self.view().generation(name),
        };
        names.into_iter().map(tenant).collect()
    }
}
