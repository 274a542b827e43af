//! Finds what the rack would refuse a program's next start on any processor blade.
//!
//! `apply`, `drain` and `what-if` all ask here, before a service is stopped or called safe.

use crate::state::count;
use crate::tier::Tier;
use crate::{CommandResult, Rack, invalid};
use fatewire_wire::PartId;
use fatewire_wire::class::SecondCopy;
use fatewire_wire::command::TaskKind;
use fatewire_wire::service::Workload;
use fatewire_wire::view::RegionState;

impl Rack {
    /// Checks that a tenant's file could start `workload` now.
    pub(crate) fn check_start(&self, tenant: &str, workload: &Workload) -> CommandResult {
        self.check_memory_blades(workload, |_| false)?;
        let Workload::Run(_, program) = workload else { return Ok(()) };
        program.volumes.iter().try_for_each(|it| self.check_mountable(tenant, &it.volume))
    }

    /// Checks that a program's memory could have all its copies, without the blades that are `gone`.
    pub(super) fn check_memory_blades(&self, workload: &Workload, gone: impl Fn(PartId) -> bool) -> CommandResult {
        let Workload::Run(membership, program) = workload else { return Ok(()) };
        let name = self.class_named(membership.class.clone())?;
        let (class, mut usable) = (self.state.class(&name), Vec::new());
        for (tier, copies) in Tier::shares(class.replicas, class.second_copy == SecondCopy::Disk) {
            let blades = Vec::from_iter(self.available_in(tier).filter(|blade| !gone(*blade)));
            if blades.len() < copies.into() {
                let (wanted, left) = (count(copies.into(), tier.noun()), blades.len());
                return invalid(format!("class {name} needs {wanted}, and its start would find {left} in use"));
            }
            usable.extend(blades.into_iter().map(|blade| self.state.part_name(blade)));
        }
        match program.memory_on.iter().all(|name| usable.contains(&name.as_str())) {
            true => Ok(()),
            false => invalid(format!("its memory must be on {}", program.memory_on.join(" and "))),
        }
    }

    /// Checks a volume that a file declares. The file makes one that is missing, and frees one that it has mounted.
    fn check_mountable(&self, tenant: &str, name: &str) -> CommandResult {
        let Some(id) = self.index.region_names.get(tenant, name) else { return Ok(()) };
        let row = &self.view().regions[&id];
        if row.is_read_only {
            return invalid(format!(
                "{name} is a snapshot; mount a clone of it, from `fatewire volume clone {name} NEW`"
            ));
        } else if let RegionState::Lost(why) = &row.state {
            return invalid(why);
        }
        let declared =
            self.state.services.all.values().filter(|it| it.tenant == tenant && it.launch.declared().is_some());
        let is_declared = declared.filter_map(|it| it.program()).flat_map(|it| &it.volumes).any(|it| it.volume == name);
        let mut users = self.index.maps_of_region.of(id).map(|it| &self.state.tasks[&self.view().mappings[&it].task]);
        match users.find(|it| !is_declared || it.kind != TaskKind::Mount) {
            Some(user) => invalid(format!("task {0} is using {name}; end that with `fatewire stop {0}`", user.name)),
            None => Ok(()),
        }
    }
}
