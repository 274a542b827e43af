//! The commands that start and stop this host's parts, and the code that works out a cluster's configuration for them.
//!
//! The handling of the processes themselves is in `fatewire-cluster`.

pub mod bundle;
pub mod controller;
pub mod down;
mod keep_tasks;
mod loopback;
mod mount_users;
pub mod restart;
mod spare;
pub mod start;
mod topology;
mod twin;
pub mod up;

use fatewire_cluster::{foreground, local_parts, lock_folder, lock_maintenance, process, ready, shutdown};
use fatewire_wire::view::PartKind;

/// The most parts of one kind that a host may have in a rack. It keeps a mistyped count from starting thousands of
/// processes.
const COUNT_MAX: u16 = 256;

/// The most controller replicas. More would only slow each commit.
const CONTROLLERS_MAX: u16 = 9;

/// The default size of a blade. Blades are sparse, so only the pages that have been written take up space.
const BLADE_BYTES: u64 = 1 << 40;

/// The smallest blade.
const BLADE_BYTES_MIN: u64 = 1 << 20;

/// Parses a blade's size.
fn blade_size(text: &str) -> Result<u64, String> {
    let bytes = crate::units::size(text)?;
    if bytes < BLADE_BYTES_MIN { Err("a blade holds at least 1MiB".to_owned()) } else { Ok(bytes) }
}

/// Parses a processor blade's capacity or the size of a pool. `host` is zero: see [`fatewire_config::Part::capacity`].
pub fn local_capacity(text: &str) -> Result<u64, String> {
    if text == "host" { Ok(0) } else { blade_size(text).map_err(|error| format!("{error}, or write `host`")) }
}

/// Whether parts of this kind hold pages.
fn holds_pages(kind: PartKind) -> bool {
    matches!(kind, PartKind::Memory | PartKind::Storage)
}
