//! A fate specification with every default filled in. The controller stores this form and never the text, so that its
//! replicas agree on the meaning whichever release parsed it.

use crate::command::Mitigation;
use crate::view::Detect;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Which of its mapped regions a task depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(map)]
pub enum DependsOn {
    /// The task depends only on its private region.
    #[n(0)]
    Nothing,
    /// The task depends on the regions that it has read.
    #[n(1)]
    Read,
    /// The task depends on the regions that it has read or written.
    #[n(2)]
    Touched,
    /// The task depends on every region that it maps.
    #[n(3)]
    Mapped,
}

/// Which damage to a region makes a task that depends on the region fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(map)]
pub enum DiesOn {
    /// The task fails when the region is lost or tainted.
    #[n(0)]
    LastCopy,
    /// The task also fails when any blade with a copy of the region dies.
    #[n(1)]
    AnyCopy,
}

/// Which ways of ending count as a task's failure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(map)]
pub enum FailsOn {
    /// Only a crash is a failure.
    #[default]
    #[n(0)]
    Crash,
    /// A non-zero exit status and death by any signal are failures too, unless the program was asked to stop and did so
    /// in time.
    #[n(1)]
    Error,
}

/// How a region's extents are distributed over the rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(map)]
pub enum Placement {
    /// The region uses as few blades as possible, so that few failures affect it. The balancer moves it away from busy
    /// neighbours.
    #[n(0)]
    Packed,
    /// The region is spread over all pipelines and their blades, for bandwidth.
    #[n(1)]
    Spread,
    /// The region is packed, and the balancer never moves it to even out load.
    #[n(2)]
    Fixed,
}

/// Where a region's copies are, other than the one that answers reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(map)]
pub enum SecondCopy {
    /// In DRAM, like the first.
    #[default]
    #[n(0)]
    Memory,
    /// On memory blades that keep their pages on disks.
    #[n(1)]
    Disk,
}

/// A fate class, which sets how failures are detected, how far they spread, and what is done about them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Class {
    /// The timeouts for the parts that host this class's tasks and regions.
    #[n(0)]
    pub detect: Detect,
    /// For a task: which regions it depends on.
    #[n(1)]
    pub depends_on: DependsOn,
    /// For a task: which damage to those regions makes it fail.
    #[n(2)]
    pub dies_on: DiesOn,
    /// For a region: whether it becomes tainted when a task that wrote to it fails.
    #[n(3)]
    pub taintable: bool,
    /// For a region: the number of copies of each page.
    #[n(4)]
    pub replicas: u8,
    /// For a new region: where its copies after the first are.
    #[cbor(n(230), default)]
    pub second_copy: SecondCopy,
    /// For a region: whether the ports of new mappings pack its pages between hosts. That saves two fifths of most programs'
    /// bytes. It is off by default because lengths tell an eavesdropper about contents, and because it costs the tasks' cores
    /// time. Turn it on where a trusted network is the bottleneck. See `journal/decisions/pages-packed-once.md`.
    #[cbor(n(3200), default)]
    pub compress: bool,
    /// For a region: how its extents are distributed.
    #[n(5)]
    pub placement: Placement,
    /// For a region: the speed limit of one rebuild, in bytes a second.
    #[n(6)]
    pub rebuild_rate: u64,
    /// For a task: which ends count as failures, and what happens after one.
    #[n(7)]
    pub mitigation: Mitigation,
}

/// A rack's fate specification: all the classes from which tenants may choose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Spec {
    /// The name of the class for tasks and regions that do not name one.
    #[n(0)]
    pub default: String,
    /// The shortest timeouts allowed. They apply wherever a class asks for shorter ones.
    #[n(1)]
    pub floor: Detect,
    /// The classes, by name.
    #[n(2)]
    pub classes: BTreeMap<String, Class>,
}
