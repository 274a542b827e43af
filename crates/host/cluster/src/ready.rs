//! Waits until newly started parts have joined, and their racks are serving.

use super::process;
use crate::lock;
use anyhow::bail;
use fatewire_config::{Config, Part};
use fatewire_control_state::status::{PartHealth, Status};
use fatewire_controller::Client;
use fatewire_wire::RackId;
use fatewire_wire::view::PartKind;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// The default time that a command waits. It allows for a part's previous incarnation to be declared dead first.
pub const TIMEOUT: Duration = Duration::from_secs(60);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(10);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(500);

/// A description of the condition that a wait has not met yet, or `None` if the wait is over.
pub type Unmet = Option<String>;

/// Fetches the status of all racks. The tasks are listed only if `tasks` is set.
pub fn status(config: &Config, tasks: bool) -> anyhow::Result<Status> {
    status_of(config, &config.racks(), tasks)
}

fn status_of(config: &Config, racks: &[RackId], tasks: bool) -> anyhow::Result<Status> {
    Ok(Client::new(config, &config.caller(None)?)?.status(racks, tasks)?)
}

/// Polls `look` until it returns `None` or `timeout` has passed, and returns its last result. Prints progress on stderr
/// meanwhile.
pub fn wait(timeout: Duration, mut look: impl FnMut() -> anyhow::Result<Unmet>) -> anyhow::Result<Unmet> {
    let start = Instant::now();
    let mut reported = start;
    loop {
        let Some(unmet) = look()? else { return Ok(None) };
        if start.elapsed() >= timeout {
            return Ok(Some(unmet));
        }
        if reported.elapsed() >= PROGRESS_INTERVAL {
            crate::cli::complain(&format!("waiting: {unmet}"));
            reported = Instant::now();
        }
        std::thread::sleep((start.elapsed() / 10).clamp(POLL_INTERVAL_MIN, POLL_INTERVAL_MAX));
    }
}

/// Checks that the current processes of these local parts have joined, and that their racks are serving. Fails if one
/// of the processes has exited.
pub fn serving(config: &Config, parts: &[&Part]) -> anyhow::Result<Unmet> {
    joined_and(config, parts, |status| racks_serve(status, parts.iter().copied()))
}

/// Checks that the rack of each of these parts has an active switch, according to a status that is not stale.
pub fn racks_serve<'a>(status: &Status, parts: impl Iterator<Item = &'a Part>) -> Unmet {
    let racks: BTreeSet<_> = parts.filter(|part| part.kind != PartKind::Controller).map(|part| part.rack).collect();
    racks.into_iter().find_map(|id| match status.racks.iter().find(|rack| rack.rack == id) {
        Some(rack) if rack.stale.is_some() => rack.stale.clone(),
        Some(rack) if rack.serving => None,
        _ => Some(format!("rack {id} has no active switch")),
    })
}

/// Checks that the current processes of these local parts have joined, and then applies the further check `more`.
pub fn joined_and(config: &Config, parts: &[&Part], more: impl FnOnce(&Status) -> Unmet) -> anyhow::Result<Unmet> {
    let mut awaited = BTreeMap::new();
    for part in parts {
        let Some(pid) = lock::holder(&config.folder, &part.name)? else {
            bail!("{} stopped: {}", part.name, process::exit_reason(&config.folder, &part.name));
        };
        awaited.insert(part.name.as_str(), pid.as_raw_nonzero().get().unsigned_abs());
    }
    // All hosts of a fleet may be polling at once, so each host asks only about the racks that it has parts in.
    let has_share = |rack: &RackId| config.local().any(|part| part.kind == PartKind::Controller || part.rack == *rack);
    let racks: Vec<_> = config.racks().into_iter().filter(has_share).collect();
    let status = match status_of(config, &racks, false) {
        Ok(status) => status,
        Err(error) => return Ok(Some(format!("{error:#}"))),
    };
    // After a restart, the status may still show a part's previous incarnation as live. Only the pid tells the two
    // apart.
    for row in status.parts.iter().filter(|row| row.state == PartHealth::Live) {
        if awaited.get(row.name.as_str()) == Some(&row.pid) {
            awaited.remove(row.name.as_str());
        }
    }
    let stale =
        status.racks.iter().find_map(|rack| rack.stale.as_ref().or(rack.held.as_ref())).map(|why| format!(" ({why})"));
    let stale = stale.unwrap_or_default();
    Ok(match (awaited.keys().next(), awaited.len()) {
        (None, _) => more(&status),
        (Some(first), 1) => Some(format!("{first} has not joined{stale}")),
        (Some(first), all) => Some(format!("{first} and {} more have not joined{stale}", all - 1)),
    })
}
