//! The limits that a task asks for itself, and what its pager and its *warden* tell each other.
//!
//! The warden is a process of the processor blade's user that makes the task's cgroups, and removes them once the pager has gone.

use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// The values of [`Limits::cpu_weight`], as in a cgroup's `cpu.weight`.
pub const CPU_WEIGHTS: RangeInclusive<u16> = 1..=10_000;
/// The weight of a thread whose nice value is zero.
pub const CPU_WEIGHT_USUAL: u16 = 100;

/// The largest packet on a warden's channel.
pub const WARDEN_PACKET_BYTES_MAX: usize = 16 << 10;

/// A task without any has no cgroup of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// The most bytes of local and remote memory that its program may have.
    pub memory_max: Option<u64>,
    /// Its share of busy cores.
    pub cpu_weight: Option<u16>,
}

/// A pager's request to its warden. Each gets a [`WardenAnswer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToWarden {
    /// Makes the cgroups, and moves the pager to its place.
    Make(Limits),
    /// Moves a process of the program to its place. The packet carries its pidfd.
    Admit,
}

/// Why the request failed, if it did.
pub type WardenAnswer = Result<(), String>;
