//! `fatewire backup` and `fatewire restore`.
//!
//! Both work on volumes of a tenant of their own, so no other tenant's quota can stop them, and no tenant sees half a volume.

mod archive;
mod gap;
mod kin;
mod pages;
pub mod restore;
pub mod save;
mod selection;
mod volumes;

use crate::cli::Global;
use crate::operate::Session;
use anyhow::bail;
use fatewire_control_state::inventory::Inventory;
use fatewire_control_state::query::{Answer, Query};
use fatewire_wire::RackId;
use fatewire_wire::command::{Command, RegionName};
use fatewire_wire::restore::BACKUP_TENANT as TENANT;
use std::time::{Duration, SystemTime};

/// The name of a volume of [`TENANT`].
fn working(name: impl Into<String>) -> RegionName {
    RegionName { tenant: TENANT.into(), name: name.into() }
}

fn title(volume: &RegionName) -> String {
    format!("volume {} of tenant {}", volume.name, volume.tenant)
}

fn operator(global: &Global, command: &str) -> anyhow::Result<Session> {
    let session = Session::open_to_all_racks(global)?;
    session.require_operator(command).map(|()| session)
}

fn inventory(session: &mut Session, rack: RackId) -> anyhow::Result<Inventory> {
    let Answer::Inventory(Some(inventory)) = session.client.query_majority(rack, Query::Inventory)? else {
        bail!("the controller gave an unexpected answer");
    };
    Ok(*inventory)
}

/// Stands for the cluster's secret.
fn cluster(session: &Session) -> archive::Hash {
    archive::hash(session.credentials.viewing_token().as_bytes())
}

/// How the origin of each volume begins that was restored from the backup with this `id`.
fn origin_of(id: u32) -> String {
    format!("backup-{id:08x}.")
}

/// Whether a volume's origin is a restore, and so names no volume.
pub fn is_restore(origin: &str) -> bool {
    let id = origin.split(['-', '.']).nth(1).and_then(|it| u32::from_str_radix(it, 16).ok());
    id.is_some_and(|id| origin.starts_with(&origin_of(id)))
}

fn show_time(unix_seconds: u64) -> String {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds)).to_string()
}

/// Deletes the volumes of [`TENANT`] whose names are `wanted`.
fn clear(session: &mut Session, rack: RackId, wanted: impl Fn(&str) -> bool) -> anyhow::Result<()> {
    let volumes = session.current(rack, false)?.volumes.into_iter();
    for name in volumes.filter(|it| it.tenant == TENANT && wanted(&it.name)).map(|it| working(it.name)) {
        // Another command may be deleting them too.
        if let Err(error) = session.commit(rack, Command::Delete { name: name.clone(), durable: true })
            && inventory(session, rack)?.volumes.iter().any(|(it, _)| it.name == name)
        {
            return Err(error);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_restores_origin_is_taken_for_one() {
        assert!(is_restore(&format!("{}0badcafe", origin_of(7))));
        assert!(!["data", "backup-2026", "backup-1.db", "nightly-00000007.db"].into_iter().any(is_restore));
    }
}
