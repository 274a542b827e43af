//! Stops the parts of a host in a safe order, and records that they were stopped on purpose.

use crate::lock;
use crate::process::{self, Stopped};
use fatewire_config::{Config, Folder};
use fatewire_wire::view::PartKind;
use std::time::Duration;

/// The mark that `down` leaves among the locks. No part's name starts with a dot.
const STOPPED: &str = ".stopped";

/// Stops every part that runs in the folder.
pub fn stop_everything(folder: &Folder) -> anyhow::Result<Stopped> {
    stop_within(folder, None)
}

/// Like [`stop_everything`], but gives each task `timeout` to end, in place of its class's timeout.
pub fn stop_within(folder: &Folder, timeout: Option<Duration>) -> anyhow::Result<Stopped> {
    if lock::names(folder)?.is_empty() {
        return Ok(Stopped::default());
    }
    let _turn = super::take_turn(folder)?;
    std::fs::File::create(folder.lock(STOPPED))?;
    stop_in_order(folder, &lock::names(folder)?, timeout)
}

/// Whether the folder's parts were stopped on purpose since the last `up`. Otherwise those that are gone have crashed.
pub fn happened(folder: &Folder) -> bool {
    folder.lock(STOPPED).exists()
}

/// Undoes [`happened`].
pub fn forget(folder: &Folder) -> std::io::Result<()> {
    if happened(folder) { std::fs::remove_file(folder.lock(STOPPED)) } else { Ok(()) }
}

/// Processors go first, while the rack can still take their tasks' last writes. Switches and controllers go
/// before the other blades, so that nobody is left to declare those dead and start rebuilds.
pub fn stop_in_order(folder: &Folder, names: &[String], timeout: Option<Duration>) -> anyhow::Result<Stopped> {
    let config = Config::load(folder.root()).ok();
    let wave = |name: &str| match config.as_ref().and_then(|config| config.part(name).ok()).map(|part| part.kind) {
        Some(PartKind::Processor) => 0,
        Some(PartKind::Switch | PartKind::Controller) => 1,
        Some(PartKind::Memory | PartKind::Storage) | None => 2,
    };
    let mut all = Stopped::default();
    for now in 0..=2 {
        let names = names.iter().map(String::as_str).filter(|name| wave(name) == now);
        let stopped = process::stop_all(folder, names, timeout)?;
        all.parts += stopped.parts;
        all.killed.0.extend(stopped.killed.0);
    }
    Ok(all)
}
