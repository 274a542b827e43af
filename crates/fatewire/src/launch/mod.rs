//! Starting and stopping the processes of this host's parts.
//!
//! There is no supervisor: parts run on their own, and each command finds them by their locks.

pub mod bundle;
pub mod controller;
pub mod down;
mod foreground;
mod loopback;
pub mod process;
pub mod ready;
pub mod restart;
mod shutdown;
pub mod start;
mod topology;
pub mod up;

use anyhow::{Context, bail};
use fatewire_config::{Config, Folder, Part};
use fatewire_wire::view::PartKind;
use std::fs::File;

/// The most parts of one kind that a host has in a rack, which keeps a slip of the finger from forking without end.
const COUNT_MAX: u16 = 256;

/// The most controller replicas. More would only slow each commit.
const CONTROLLERS_MAX: u16 = 9;

/// The size of a blade for which none is given. Blades are sparse, so only pages that were written cost anything.
const BLADE_BYTES: u64 = 1 << 40;

/// The smallest blade.
const BLADE_BYTES_MIN: u64 = 1 << 20;

/// Parses a blade's size.
fn blade_size(text: &str) -> Result<u64, String> {
    let bytes = crate::units::size(text)?;
    if bytes < BLADE_BYTES_MIN { Err("a blade holds at least 1MiB".to_owned()) } else { Ok(bytes) }
}

/// Parses a processor blade's capacity. See [`Part::capacity`] for what zero means.
fn local_capacity(text: &str) -> Result<u64, String> {
    if text == "host" { Ok(0) } else { blade_size(text).map_err(|error| format!("{error}, or write `host`")) }
}

/// Whether parts of this kind hold pages.
fn holds_pages(kind: PartKind) -> bool {
    matches!(kind, PartKind::Memory | PartKind::Storage)
}

/// Waits until no other command is changing the folder or starting parts in it, and keeps them out until dropped.
fn take_turn(folder: &Folder) -> anyhow::Result<File> {
    // No part's name starts with a dot.
    let path = folder.lock(".launcher");
    let file = File::create(&path);
    let file = file.with_context(|| format!("cannot open {path:?}, which takes the user who started the cluster"))?;
    file.lock()?;
    Ok(file)
}

/// The named parts, each once, all of which must be on this host.
fn local_parts<'a>(config: &'a Config, names: &[String]) -> anyhow::Result<Vec<&'a Part>> {
    let mut parts = Vec::new();
    for name in names {
        let part = config.part(name)?;
        if part.host != config.host {
            bail!("{name} belongs to host {}; run this command there", part.host);
        }
        if !parts.contains(&part) {
            parts.push(part);
        }
    }
    Ok(parts)
}

/// Stops a part if it runs here, and takes it out of this host's description. Its data folder stays.
pub fn forget(folder: &Folder, name: &str) -> anyhow::Result<()> {
    let _turn = take_turn(folder)?;
    process::stop_all(folder, [name], None)?;
    let mut config = Config::load(folder.root())?;
    config.parts.retain(|part| part.name != name);
    Ok(config.save()?)
}
