//! The part of a backup that `restore --only` takes: one tenant, or one of its volumes.

use super::archive::{SavedRack, hash};
use fatewire_spec::check_name;
use fatewire_wire::command::RegionName;
use fatewire_wire::pass::generation_in;

#[derive(Clone)]
pub struct Selection {
    tenant: String,
    volume: Option<String>,
}

impl std::str::FromStr for Selection {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (tenant, volume) = text.split_once('/').map_or((text, None), |(tenant, volume)| (tenant, Some(volume)));
        check_name("tenant", tenant)?;
        Ok(Self { tenant: tenant.into(), volume: volume.map(Into::into) })
    }
}

impl Selection {
    pub fn title(&self) -> String {
        let volume = self.volume.as_ref().map(|name| format!("volume {name} of ")).unwrap_or_default();
        format!("{volume}tenant {}", self.tenant)
    }

    /// Ends the origin of the volumes that it restores, so that only the same selection resumes that restore.
    pub fn mark(&self) -> String {
        hex::encode(&hash(self.title().as_bytes())[..4])
    }

    /// Drops all else from one rack's share of a backup, except for the classes. Returns whether anything is left.
    pub fn narrow(&self, SavedRack { inventory, contents, gaps, .. }: &mut SavedRack) -> bool {
        let has_volume = |it: &RegionName| it.tenant == self.tenant && self.volume.iter().all(|name| *name == it.name);
        let is_taken_whole = |tenant: &String| *tenant == self.tenant && self.volume.is_none();
        let volumes = std::mem::take(&mut inventory.volumes).into_iter().zip(std::mem::take(contents));
        (inventory.volumes, *contents) = volumes.filter(|((it, _), _)| has_volume(&it.name)).unzip();
        inventory.services.retain(|it| is_taken_whole(&it.tenant));
        inventory.quotas.retain(|tenant, _| is_taken_whole(tenant));
        inventory.users.retain(|tenant, _| is_taken_whole(tenant));
        inventory.unsure_users.iter_mut().for_each(|tenants| tenants.retain(is_taken_whole));
        gaps.retain(|it| it.tenant == self.tenant);
        let counts = [inventory.volumes.len(), inventory.services.len(), inventory.quotas.len(), inventory.users.len()];
        let is_revoked = inventory.generations.keys().any(is_taken_whole);
        // The revocation of every tenant's credentials becomes one of this tenant's.
        let generation = generation_in(&inventory.generations, &self.tenant);
        inventory.generations = (generation > 0).then(|| (self.tenant.clone(), generation)).into_iter().collect();
        counts.iter().any(|count| *count > 0) || is_revoked
    }
}
