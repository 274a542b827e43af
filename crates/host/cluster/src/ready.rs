//! Waiting until parts that were started serve.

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

/// How long a command waits unless told otherwise. A part's last incarnation may first have to be declared dead.
pub const PATIENCE: Duration = Duration::from_secs(60);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(10);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(500);

/// What a wait still lacks, in words, or `None` when it is over.
pub type Lack = Option<String>;

/// The whole fleet's status, with or without its tasks.
pub fn status(config: &Config, tasks: bool) -> anyhow::Result<Status> {
    status_of(config, &config.racks(), tasks)
}

fn status_of(config: &Config, racks: &[RackId], tasks: bool) -> anyhow::Result<Status> {
    Ok(Client::new(config, &config.caller(None)?)?.status(racks, tasks)?)
}

/// Calls `look` until it lacks nothing or `patience` runs out, and reports progress meanwhile.
pub fn wait(patience: Duration, mut look: impl FnMut() -> anyhow::Result<Lack>) -> anyhow::Result<Lack> {
    let start = Instant::now();
    let mut reported = start;
    loop {
        let Some(lack) = look()? else { return Ok(None) };
        if start.elapsed() >= patience {
            return Ok(Some(lack));
        }
        if reported.elapsed() >= PROGRESS_INTERVAL {
            crate::cli::complain(&format!("waiting: {lack}"));
            reported = Instant::now();
        }
        std::thread::sleep((start.elapsed() / 10).clamp(POLL_INTERVAL_MIN, POLL_INTERVAL_MAX));
    }
}

/// What keeps these local parts from being live in their present processes, and their racks from serving.
/// It is an error if one of them has exited.
pub fn serving(config: &Config, parts: &[&Part]) -> anyhow::Result<Lack> {
    joined_and(config, parts, |status| racks_serve(status, parts.iter().copied()))
}

/// What keeps the racks of these parts from serving.
pub fn racks_serve<'a>(status: &Status, parts: impl Iterator<Item = &'a Part>) -> Lack {
    let racks: BTreeSet<_> = parts.filter(|part| part.kind != PartKind::Controller).map(|part| part.rack).collect();
    racks.into_iter().find_map(|id| match status.racks.iter().find(|rack| rack.rack == id) {
        Some(rack) if rack.stale.is_some() => rack.stale.clone(),
        Some(rack) if rack.serving => None,
        _ => Some(format!("rack {id} has no active switch")),
    })
}

/// What keeps these local parts from being live in their present processes, or else what `more` lacks.
pub fn joined_and(config: &Config, parts: &[&Part], more: impl FnOnce(&Status) -> Lack) -> anyhow::Result<Lack> {
    let mut awaited = BTreeMap::new();
    for part in parts {
        let Some(pid) = lock::holder(&config.folder, &part.name)? else {
            bail!("{} stopped: {}", part.name, process::last_words(&config.folder, &part.name));
        };
        awaited.insert(part.name.as_str(), pid.as_raw_nonzero().get().unsigned_abs());
    }
    // Every host of a fleet may be waiting at once, so each asks only about the racks in which it has a share.
    let has_share = |rack: &RackId| config.local().any(|part| part.kind == PartKind::Controller || part.rack == *rack);
    let racks: Vec<_> = config.racks().into_iter().filter(has_share).collect();
    let status = match status_of(config, &racks, false) {
        Ok(status) => status,
        Err(error) => return Ok(Some(format!("{error:#}"))),
    };
    // A used folder's rows still show the last lives, which only the pids tell from the new ones.
    for row in status.parts.iter().filter(|row| row.state == PartHealth::Live) {
        if awaited.get(row.name.as_str()) == Some(&row.pid) {
            awaited.remove(row.name.as_str());
        }
    }
    let stale = status.racks.iter().find_map(|rack| rack.stale.as_ref()).map(|why| format!(" ({why})"));
    let stale = stale.unwrap_or_default();
    Ok(match (awaited.keys().next(), awaited.len()) {
        (None, _) => more(&status),
        (Some(first), 1) => Some(format!("{first} has not joined{stale}")),
        (Some(first), all) => Some(format!("{first} and {} more have not joined{stale}", all - 1)),
    })
}
