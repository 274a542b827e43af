//! What a backup records of a tenant whose volumes it could not all save.
//!
//! The volumes that have their own names in a backup are always of one moment. So if the earlier backup has an unsaved volume,
//! all of that tenant's earlier volumes stay, and the new copies go beside them under other names.

use super::archive::hash;
use super::{show_time, title};
use fatewire_control_state::inventory::SavedService;
use fatewire_spec::NAME_BYTES_MAX;
use fatewire_wire::command::RegionName;
use fatewire_wire::service::Workload;
use minicbor::{Decode, Encode};

const LATER: &str = "@later";

#[derive(Encode, Decode)]
#[cbor(map)]
pub struct Gap {
    #[n(0)]
    pub tenant: String,
    /// The volumes that could not be saved, each with the reason.
    #[n(1)]
    pub unsaved: Vec<(RegionName, String)>,
    /// When the tenant's volumes were saved, if those of an earlier backup have stayed.
    #[n(2)]
    pub kept_since: Option<u64>,
    /// The tenant's volumes that the backup does not have under their own names: unsaved ones, and those that it has only as a later copy.
    #[n(3)]
    pub lacking: Vec<String>,
}

/// The name of a volume's new copy, beside the volumes that have stayed.
pub fn later(RegionName { tenant, name }: &RegionName) -> RegionName {
    let mut end = LATER.to_owned();
    if name.len() + end.len() > NAME_BYTES_MAX {
        end = format!("-{}{end}", hex::encode(&hash(name.as_bytes())[..8]));
    }
    let start = &name[..name.floor_char_boundary(NAME_BYTES_MAX - end.len())];
    RegionName { tenant: tenant.clone(), name: format!("{start}{end}") }
}

impl Gap {
    /// Says what is missing, and what the backup has instead.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let kept = self.kept_since.map(|since| {
            format!(
                "the backup has the volumes of tenant {} as of {}, and later copies of the sound ones as NAME{LATER}",
                self.tenant,
                show_time(since)
            )
        });
        self.unsaved.iter().map(|(name, why)| format!("could not save {}: {why}", title(name))).chain(kept)
    }

    /// A volume that `service` works on and that the backup lacks. One of that name in the rack would be of another moment.
    pub fn lacking_for(&self, service: &SavedService) -> Option<&String> {
        let is_used = |name: &&String| {
            service.volumes.contains(name)
                || match &service.launch.workload {
                    Workload::Run(_, program) => {
                        program.volumes.iter().any(|it| it.volume == **name)
                            || program.maps.iter().any(|(it, _)| it == *name)
                    }
                    Workload::Mount(_, mount) => mount.volume == **name,
                    Workload::OldCommandLine(_) => false,
                }
        };
        self.lacking.iter().find(is_used).filter(|_| service.tenant == self.tenant)
    }
}
