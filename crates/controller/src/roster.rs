//! The controller replicas' own rows in a status.
//!
//! No switch watches a replica, so a rack knows only its epoch. The rest comes from asking the replica itself.

use crate::{Report, Unreached};
use fatewire_config::{Config, Part};
use fatewire_rack::status::{PartHealth, PartStatus, RackStatus, Role, Status};
use fatewire_wire::RackId;
use fatewire_wire::view::PartKind;
use std::collections::BTreeMap;

/// Each replica's account of itself, by name.
pub type Reports = BTreeMap<String, Result<Report, Unreached>>;

/// One rack's status with a row for every replica, from what the rack `said`, if it could say anything.
pub fn complete(
    config: &Config,
    reports: &Reports,
    rack: RackId,
    said: Option<Status>,
    stale: Option<String>,
) -> Status {
    let unknown = || Status { racks: vec![RackStatus { rack, ..RackStatus::default() }], ..Status::default() };
    let mut status = said.map_or_else(unknown, |status| with_unjoined(config, rack, status));
    stale.inspect(|why| status.mark_stale(why));
    for part in config.of_kind(PartKind::Controller) {
        let listed = status.parts.extract_if(.., |row| row.name == part.name).next();
        let mut row = listed.unwrap_or_else(|| unjoined(config, part, rack));
        (row.state, row.role) = match reports.get(&part.name) {
            Some(Ok(report)) => {
                let joined = std::mem::replace(&mut row.pid, report.pid) == report.pid;
                row.data_dir.clone_from(&report.data_dir);
                match report.racks.iter().find(|it| it.rack == rack && it.caught_up && (joined || status.stale)) {
                    Some(it) => (PartHealth::Live, Some(if it.leads { Role::Leader } else { Role::Follower })),
                    None => (PartHealth::Joining, None),
                }
            }
            Some(Err(Unreached::Down(_))) => {
                row.pid = 0;
                (PartHealth::Dead, None)
            }
            _ => (PartHealth::Suspect, None),
        };
        status.parts.push(row);
    }
    status
}

/// Lists the parts that the cluster's description has, and the rack has yet to hear from.
fn with_unjoined(config: &Config, rack: RackId, mut status: Status) -> Status {
    for part in config.parts.iter().filter(|part| part.rack == rack && part.kind != PartKind::Controller) {
        let removed = status.racks.iter().any(|it| it.removed.contains(&part.name));
        if !removed && status.parts.iter().all(|row| row.name != part.name) {
            status.parts.push(unjoined(config, part, rack));
        }
    }
    status
}

fn unjoined(config: &Config, part: &Part, rack: RackId) -> PartStatus {
    PartStatus {
        name: part.name.clone(),
        kind: part.kind,
        rack,
        state: PartHealth::Joining,
        epoch: Default::default(),
        host: part.host.clone(),
        pid: 0,
        data_dir: config.data_dir(part).to_string_lossy().into_owned(),
        role: None,
        id: Default::default(),
        address: part.address(part.bind.port()),
        drained: false,
        capacity_bytes: 0,
        placed_bytes: 0,
        groups: 0,
        tasks: 0,
        operations: 0,
    }
}
