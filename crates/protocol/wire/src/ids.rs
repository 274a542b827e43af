//! Identifiers. Each has its own type, so that mixing two of them fails to compile.
//!
//! A rack hands out task, region, mapping and group ids in rising order and never reuses one.

use serde::{Deserialize, Serialize};
use std::fmt;

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

ids! {
    /// A rack of the fleet.
    RackId(u16);
    /// A part of one rack. It stays the same across restarts.
    PartId(u16);
    /// Which incarnation of a part, or which configuration of a mirror group. It starts at 1.
    Epoch(u32);
    /// Which switch epoch of a rack's active switch. It rises with every promotion.
    SwitchEpoch(u32);
    /// A point in a rack's committed history.
    Version(u64);
    /// A tenant, for parts that share something out and never see its name.
    TenantId(u64);
    /// What dies as one.
    TaskId(u64);
    /// A detached task, across its restarts.
    ServiceId(u64);
    /// A declared group of tasks, which fail together.
    TaskGroupId(u64);
    /// A region or a volume.
    RegionId(u64);
    /// One task's attachment to one region.
    MapId(u64);
    /// A mirror group: one extent of a region, and the blades that hold it.
    GroupId(u64);
    /// A switch thread, which alone sequences the groups that it owns.
    PipelineId(u16);
    /// How many times a region's edges have been dropped. A touch counts only in its own generation.
    Generation(u32);
    /// A random number that tells one run of a part's process from every other.
    Boot(u64);
}

impl TenantId {
    /// The id of the tenant with this name. It is stored, so the hash may not change.
    pub fn of(name: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
    }
}

/// One incarnation of one part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// The part.
    pub part: PartId,
    /// The epoch that the controller granted when it joined.
    pub epoch: Epoch,
}

/// One thread's path from a task to the switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PortId {
    /// The task that owns the port.
    pub task: TaskId,
    /// Below [`crate::page::PORTS_PER_TASK_MAX`]. A port that takes over an index carries on its serials.
    pub index: u16,
}

/// How far a copy of a mirror group has come. Later positions compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// Rises whenever a volume's history may have forked. Zero marks a copy that is empty or not yet whole.
    pub term: u64,
    /// The last write applied.
    pub seq: u64,
}
