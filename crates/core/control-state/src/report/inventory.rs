//! What a backup records of a rack, besides its volumes' pages. Backups store these types, so their numbers never change.

use crate::Rack;
use crate::state::{RegionKind, bytes};
use fatewire_wire::Identity;
use fatewire_wire::class::Spec;
use fatewire_wire::command::{DEFAULT_TENANT, NewRegion, Quota, RegionName};
use fatewire_wire::era::{Era, Progress};
use fatewire_wire::pass::{EVERY_TENANT, Generation};
use fatewire_wire::restore::Record;
use fatewire_wire::service::{Account, Launch};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A rack's policy, services and volumes at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Inventory {
    /// The fate specification.
    #[n(0)]
    pub spec: Spec,
    /// The tenants' quotas.
    #[n(1)]
    pub quotas: BTreeMap<String, Quota>,
    /// The users as whom the tenants' services run on other hosts.
    #[n(2)]
    pub users: BTreeMap<String, String>,
    /// The services that run or will run again, oldest first.
    #[n(3)]
    pub services: Vec<SavedService>,
    /// How to create each volume, and whether it is a snapshot.
    #[n(4)]
    pub volumes: Vec<(NewRegion, bool)>,
    /// The generation of each tenant whose credentials have been revoked.
    #[cbor(n(760), default)]
    pub generations: BTreeMap<String, Generation>,
    /// How far the rack's log had come. Early backups lack this.
    #[n(761)]
    pub log: Option<(Era, Progress)>,
    /// Only earlier backups hold this, and nothing reads it. Without a place for it they would be refused.
    #[n(762)]
    pub last_restore: Option<Record>,
    /// How far the unfinished restores and the last few others have come.
    #[cbor(n(4300), default)]
    pub restores: Vec<Record>,
    /// The tenants whose user a seal may have taken away. Earlier backups lack this.
    #[n(4301)]
    pub unsure_users: Option<BTreeSet<String>>,
}

/// All that it takes to start a service in another cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct SavedService {
    /// Its name.
    #[n(0)]
    pub name: String,
    /// Its tenant.
    #[n(1)]
    pub tenant: String,
    /// What it runs, with its present cap.
    #[n(2)]
    pub launch: Launch,
    /// The host on which it was detached, and the user who did that.
    #[n(3)]
    pub origin: (String, Account),
    /// The volumes whose mounts it has used.
    #[cbor(n(760), default)]
    pub volumes: Vec<String>,
}

impl Inventory {
    /// The tenants whose services must not start until the operator has named their users. An earlier backup shows only that a
    /// loss had been accepted.
    pub fn userless(&self) -> BTreeSet<String> {
        self.unsure_users.clone().unwrap_or_else(|| {
            let owners =
                self.volumes.iter().map(|(it, _)| &it.name.tenant).chain(self.services.iter().map(|it| &it.tenant));
            let was_sealed = self.generations.contains_key(EVERY_TENANT);
            owners.filter(|it| was_sealed && *it != DEFAULT_TENANT && !self.users.contains_key(*it)).cloned().collect()
        })
    }

    /// Whether the log of this inventory has all that the log of `earlier` had, if both say how far they had come.
    pub fn follows_on(&self, earlier: &Self) -> Option<bool> {
        let ((era, progress), (old, reached)) = (self.log.as_ref()?, earlier.log.as_ref()?);
        Some(if era.id == old.id { progress.covers(*reached) } else { era.follows_on(old.id, *reached) })
    }
}

impl Rack {
    /// Only the operator gets one.
    pub(crate) fn inventory(&self, asker: &Identity) -> Option<Box<Inventory>> {
        let volumes =
            self.state.regions.iter().filter(|(_, info)| info.kind == RegionKind::Volume).map(|(id, info)| {
                let name = RegionName { tenant: info.tenant.clone(), name: info.name.clone() };
                let (class, bytes) = (Some(info.class.clone()), bytes(info.pages));
                (
                    NewRegion { name, class, bytes, durable: true, on: Vec::new(), spread: info.spread },
                    self.view().regions[id].is_read_only,
                )
            });
        let view = self.view();
        let owners = self.state.regions.values().map(|it| &it.tenant).chain(self.state.services.tenants());
        let tenants = owners.chain(self.state.quotas.keys()).chain(&self.state.roll.unsure_users);
        let inventory = || Inventory {
            spec: self.state.spec.clone(),
            quotas: self.state.quotas.clone(),
            users: self.state.services.users.clone(),
            services: self.saved_services(),
            volumes: volumes.collect(),
            generations: view.generations.clone(),
            log: Some((self.whole_past(), view.stamp().progress)),
            last_restore: None,
            restores: self.state.restores.clone(),
            unsure_users: Some(tenants.filter(|it| self.is_user_unknown(it)).cloned().collect()),
        };
        (*asker == Identity::Operator).then(|| Box::new(inventory()))
    }
}
