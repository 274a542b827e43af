//! Applies and enforces the operator's policy: the fate specification and tenants' quotas.

use crate::migrate::RULES_OF_PROTOCOL_3;
use crate::state::{RegionInfo, RegionKind, State, bytes, show};
use crate::{CommandResult, Rack, check_name, invalid};
use bytesize::ByteSize;
use fatewire_spec::compile;
use fatewire_wire::TenantId;
use fatewire_wire::class::{Class, Spec};
use fatewire_wire::command::{Policy, Quota, Refusal};
use fatewire_wire::pass::{EVERY_TENANT, Generation};
use fatewire_wire::view::{Change, PartKind};

/// At this many bytes a second, a port's full queue takes a second.
const BANDWIDTH_MIN: u64 = 1_000_000;

/// The most tenants that may have a quota.
const QUOTAS_MAX: usize = 4096;

fn check_count(tenant: &str, what: &str, held: u64, limit: Option<u64>) -> CommandResult {
    match limit.filter(|limit| held >= *limit) {
        None => Ok(()),
        Some(limit) => Err(Refusal::Full(format!(
            "tenant {tenant} is at its quota of {limit} {what}; end one, or have the operator raise it"
        ))),
    }
}

impl Rack {
    /// Resolves the class that a task or region asked for.
    pub(crate) fn class_named(&self, name: Option<String>) -> CommandResult<String> {
        let spec = &self.state.spec;
        let name = name.unwrap_or_else(|| spec.default.clone());
        if spec.classes.contains_key(&name) {
            return Ok(name);
        }
        let known: Vec<_> = spec.classes.keys().map(String::as_str).collect();
        check_name("class", &name)?;
        invalid(format!("there is no fate class named {name}; use one of: {}", known.join(", ")))
    }

    pub(crate) fn quota(&self, tenant: &str) -> Quota {
        self.state.quotas.get(tenant).copied().unwrap_or_default()
    }

    pub(crate) fn check_quota(&self, region: &RegionInfo, more: u64) -> CommandResult {
        let (tenant, quota) = (&region.tenant, self.quota(&region.tenant));
        let (what, limit, held) = match region.kind {
            RegionKind::Volume => ("storage", quota.storage, self.index.tenant_storage.of(tenant)),
            RegionKind::Private | RegionKind::Region => ("memory", quota.memory, self.index.tenant_memory.of(tenant)),
        };
        match limit.filter(|limit| bytes(held.saturating_add(more)) > *limit) {
            None => Ok(()),
            Some(limit) => Err(Refusal::Full(format!(
                "tenant {tenant} holds {} and needs {} more, which passes its {what} quota of {}; free some, or have \
                 the operator raise it",
                show(held),
                show(more),
                ByteSize(limit)
            ))),
        }
    }

    pub(crate) fn check_task_quota(&self, tenant: &str) -> CommandResult {
        check_count(tenant, "tasks", self.index.tenant_tasks.of(tenant), self.quota(tenant).tasks)
    }

    pub(crate) fn check_region_quota(&self, tenant: &str) -> CommandResult {
        check_count(tenant, "regions and volumes", self.index.region_names.count(tenant), self.quota(tenant).regions)
    }

    pub(crate) fn set_quota(&mut self, tenant: String, quota: Quota) -> CommandResult {
        check_name("tenant", &tenant)?;
        if quota.bandwidth.is_some_and(|rate| rate < BANDWIDTH_MIN) {
            return invalid(format!(
                "a bandwidth limit must be at least {}/s, or requests would time out",
                ByteSize(BANDWIDTH_MIN).display().si()
            ));
        }
        let meter = TenantId::of(&tenant);
        self.state.services.unsettled = true;
        let quotas = &mut self.state.quotas;
        if quota == Quota::default() {
            quotas.remove(&tenant);
        } else if quotas.len() < QUOTAS_MAX || quotas.contains_key(&tenant) {
            quotas.insert(tenant, quota);
        } else {
            return Err(Refusal::Full(format!("{QUOTAS_MAX} tenants have quotas already; lift one first")));
        }
        if self.view().meters.get(&meter) != quota.bandwidth.as_ref() {
            self.record(Change::Meter(meter, quota.bandwidth));
        }
        self.list_local_quota(meter, quota.local);
        Ok(())
    }

    pub(crate) fn revoke(&mut self, tenant: String, generation: Generation) -> CommandResult {
        if tenant != EVERY_TENANT {
            check_name("tenant", &tenant)?;
        }
        if generation > self.view().generation(&tenant) {
            let whose = if tenant == EVERY_TENANT { "every" } else { "a" };
            self.log_change(format!("{whose} tenant's credentials were revoked"));
            let mut all = self.view().generations.clone();
            all.insert(tenant, generation);
            self.record(Change::Generations(all));
        }
        Ok(())
    }

    /// Whether any switch or blade has joined, and has not been removed.
    pub fn has_parts(&self) -> bool {
        self.view().parts.values().any(|row| row.kind != PartKind::Controller)
    }

    /// Whether a storage blade has ever joined, and so has had its say on whether the log went back.
    pub fn has_heard_a_disk(&self) -> bool {
        !self.state.removed.is_empty() || self.view().parts.values().any(|row| row.kind == PartKind::Storage)
    }

    /// What a new rack inherits from this one.
    pub fn policy(&self) -> Policy {
        let State { spec, quotas, services, view, roll, .. } = &self.state;
        Policy {
            spec: spec.clone(),
            quotas: quotas.clone(),
            users: services.users.clone(),
            generations: view.generations.clone(),
            unsure_users: roll.unsure_users.clone(),
            sure_users: roll.sure_users.clone(),
        }
    }

    pub(crate) fn inherit_policy(&mut self, policy: Policy) -> CommandResult {
        let Policy { spec, quotas, users, generations, unsure_users, sure_users } = policy;
        if self.has_parts() {
            return Ok(());
        }
        let is_reused = !self.state.removed.is_empty();
        if is_reused {
            self.state.services.users.clear();
            for tenant in self.state.quotas.keys().cloned().collect::<Vec<_>>() {
                self.set_quota(tenant, Quota::default())?;
            }
        }
        for (tenant, generation) in generations {
            self.revoke(tenant, generation)?;
        }
        for (tenant, user) in users {
            self.state.services.users.entry(tenant).or_insert(user);
        }
        self.doubt_users(unsure_users);
        if let Some(mut theirs) = sure_users {
            theirs.retain(|tenant| !self.is_user_unknown(tenant));
            self.state.roll.sure_users = Some(theirs);
        }
        for (tenant, theirs) in quotas {
            let Quota { memory, storage, tasks, regions, local, bandwidth } = self.quota(&tenant);
            let quota = Quota {
                memory: memory.or(theirs.memory),
                storage: storage.or(theirs.storage),
                tasks: tasks.or(theirs.tasks),
                regions: regions.or(theirs.regions),
                local: local.or(theirs.local),
                bandwidth: bandwidth.or(theirs.bandwidth),
            };
            self.set_quota(tenant, quota)?;
        }
        // This comes last, since a lost region that a removed rack has left may make it fail.
        if is_reused || self.state.spec_version == 0 { self.apply_spec(spec, false) } else { Ok(()) }
    }

    pub(crate) fn apply_spec(&mut self, spec: Spec, dry_run: bool) -> CommandResult {
        fatewire_spec::check(&spec).map_err(Refusal::Invalid)?;
        self.check_promises(&spec)?;
        if dry_run || spec == self.state.spec {
            return Ok(());
        }
        self.state.spec = spec;
        self.state.spec_version += 1;
        for id in self.view().groups.keys().copied().collect::<Vec<_>>() {
            let rate = self.state.class(&self.state.regions[&self.view().groups[&id].region].class).rebuild_rate;
            self.edit_group(id, |row| row.rebuild_rate = rate);
        }
        self.index.reclassed.extend(self.state.view.parts.keys());
        self.log_change(format!("version {} of the fate specification was applied", self.state.spec_version));
        Ok(())
    }

    fn check_promises(&self, spec: &Spec) -> CommandResult {
        let check =
            |class: &str, user: &dyn Fn() -> String, changed: &dyn Fn(&Class, &Class) -> Option<&'static str>| {
                let change = match spec.classes.get(class).map(|new| changed(self.state.class(class), new)) {
                    Some(None) => return Ok(()),
                    Some(Some(key)) => format!("change {key} in class {class}"),
                    None => format!("remove class {class}"),
                };
                invalid(format!("this would {change}, which {} relies on; keep that class and add a new one", user()))
            };
        for task in self.state.tasks.values() {
            check(&task.class, &|| format!("task {}", task.name), &compile::changed_for_task)?;
        }
        if self.follows(RULES_OF_PROTOCOL_3) {
            // An earlier release may have removed such a class already.
            for (name, class) in self.classes_of_services().filter(|(_, it)| self.state.spec.classes.contains_key(*it))
            {
                check(class, &|| format!("task {name}"), &compile::changed_for_task)?;
            }
        }
        for (id, region) in self.state.regions.iter().filter(|(_, region)| region.kind != RegionKind::Private) {
            let mapped = region.kind == RegionKind::Region && self.index.maps_of_region.of(*id).next().is_some();
            let in_use = mapped || !self.links_of(*id).is_empty();
            check(&region.class, &|| region.title(), &|old, new| compile::changed_for_region(old, new, in_use))?;
        }
        Ok(())
    }
}
