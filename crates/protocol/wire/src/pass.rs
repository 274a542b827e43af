//! Which of a tenant's credentials still count.
//!
//! Keys derive from what their holders claim to be, so a revoked key still completes a handshake. Each part that serves
//! tenants therefore passes every request's claim through [`admit`]. Its rows may be old, so a claim also goes into the log
//! with its command, and the rack checks it again as it applies that.

use crate::view::View;
use crate::{Identity, ServiceId, Version};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The answer to a caller whose credentials no longer count.
pub const REVOKED: &str = "these credentials have been revoked; ask the operator for new ones";

const SEALED: &str = "a rack is sealed because its log went back, and takes no tenant's credentials; ask the operator";

/// The answer to a caller whose credentials cannot be checked yet.
pub const CALLING_ROLL: &str = "after a cold start, the rack waits for some of its parts, and cannot check a tenant's credentials; ask the operator";

/// In place of a tenant's name, this revokes every tenant's credentials.
pub const EVERY_TENANT: &str = "*";

/// Stands for the last revocation before a credential was made, or is zero. It rises with each by a random step, and must match
/// exactly. So a log that has forgotten some revocations takes none of the credentials that followed them.
pub type Generation = u64;

/// The generation that follows `latest`, by a step that `random` picks.
pub fn next_generation(latest: Generation, random: u32) -> Generation {
    latest.saturating_add(u64::from(random) + 1)
}

/// The generation of the credentials that `tenant` is given under these revocations.
pub fn generation_in(revocations: &BTreeMap<String, Generation>, tenant: &str) -> Generation {
    [tenant, EVERY_TENANT].into_iter().filter_map(|name| revocations.get(name)).copied().max().unwrap_or(0)
}

/// The terms on which a tenant's credentials were made. [`Identity::Tenant`] stands for `Issued(0)`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
#[allow(missing_docs, reason = "the variants explain the fields")]
pub enum Pass {
    /// The operator acts as the tenant. Such credentials never leave its process, and are never revoked.
    #[n(0)] Operator,
    /// They were handed out, and count until the next revocation.
    #[n(1)] Issued(#[n(0)] Generation),
    /// Like `Issued`, but they also count for as long as this attempt of a service is placed on this processor blade.
    #[n(2)] Attempt { #[n(0)] generation: Generation, #[n(1)] processor: String, #[n(2)] service: ServiceId, #[n(3)] attempt: u32 },
}

impl Pass {
    fn counts<'a>(&self, tenant: &str, mut racks: impl Iterator<Item = &'a View> + Clone) -> bool {
        let is_current =
            |generation: Generation| racks.clone().map(|view| view.generation(tenant)).max() == Some(generation);
        match self {
            Self::Operator => true,
            Self::Issued(generation) => is_current(*generation),
            Self::Attempt { generation, processor, service, attempt } => {
                let runs = |view: &View| {
                    let row = view.services.get(service).filter(|row| row.attempt == *attempt && row.tenant == tenant);
                    row.and_then(|row| view.parts.get(&row.processor.part)).is_some_and(|part| part.name == *processor)
                };
                is_current(*generation) || racks.any(runs)
            }
        }
    }
}

impl View {
    /// The generation of the credentials that `tenant` is given now.
    pub fn generation(&self, tenant: &str) -> Generation {
        generation_in(&self.generations, tenant)
    }
}

/// Returns whom a caller that has proved `claim` may act as, by the rows of these racks.
pub fn admit<'a>(claim: &Identity, racks: impl Iterator<Item = &'a View> + Clone) -> Result<Identity, &'static str> {
    let (tenant, pass) = match claim {
        Identity::Tenant(tenant) => (tenant, &Pass::Issued(0)),
        Identity::Holder(tenant, pass) => (tenant, &**pass),
        other => return Ok(other.clone()),
    };
    if *pass != Pass::Operator && racks.clone().all(|view| view.version == Version::default()) {
        return Err("a tenant's credentials cannot be checked until a majority has been heard");
    }
    if *pass != Pass::Operator && racks.clone().any(|view| view.era.seal.is_some()) {
        return Err(SEALED);
    }
    pass.counts(tenant, racks).then(|| claim.acts_as()).ok_or(REVOKED)
}

/// Refuses to show a rack's rows to the holder of `claim` while a part that may know of its revocation has yet to answer the
/// roll call. Commands wait for that in the log.
pub fn check_roll(claim: &Identity, rack: &View) -> Result<(), &'static str> {
    if claim.is_revocable() && !rack.era.absent.is_empty() { Err(CALLING_ROLL) } else { Ok(()) }
}

impl Identity {
    /// Whether a revocation can end this claim.
    pub fn is_revocable(&self) -> bool {
        match self {
            Self::Tenant(_) => true,
            Self::Holder(_, pass) => **pass != Pass::Operator,
            Self::Operator | Self::Part(_) | Self::Port(..) => false,
        }
    }

    /// The claim without what it owes to being a running service's, so that it ends with the next revocation.
    pub fn as_issued(&self) -> Self {
        match self {
            Self::Holder(tenant, pass) if let Pass::Attempt { generation, .. } = **pass => {
                Self::Holder(tenant.clone(), Pass::Issued(generation).into())
            }
            other => other.clone(),
        }
    }

    /// The last generation of credentials that the holder of this claim may pass on to a service.
    pub fn last_generation(&self) -> Generation {
        match self {
            Self::Holder(_, pass) => match **pass {
                Pass::Operator => Generation::MAX,
                Pass::Issued(generation) | Pass::Attempt { generation, .. } => generation,
            },
            Self::Operator => Generation::MAX,
            Self::Tenant(_) | Self::Part(_) | Self::Port(..) => 0,
        }
    }

    /// The identity without its [`Pass`].
    pub fn acts_as(&self) -> Self {
        if let Self::Holder(tenant, _) = self { Self::Tenant(tenant.clone()) } else { self.clone() }
    }
}
