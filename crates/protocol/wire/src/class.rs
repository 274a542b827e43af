//! A fate specification with every default filled in. The controller stores this form and never the text, so that its
//! replicas agree on the meaning whichever release parsed it.

use crate::command::Mitigation;
use crate::view::Detect;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Which of its mapped regions a task depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DependsOn {
    /// The task depends only on its private region.
    Nothing,
    /// The task depends on the regions that it has read.
    Read,
    /// The task depends on the regions that it has read or written.
    Touched,
    /// The task depends on every region that it maps.
    Mapped,
}

/// Which damage to a region makes a task that depends on the region fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiesOn {
    /// The task fails when the region is lost or tainted.
    LastCopy,
    /// The task also fails when any blade with a copy of the region dies.
    AnyCopy,
}

/// Which ways of ending count as a task's failure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailsOn {
    /// Only a crash is a failure.
    #[default]
    Crash,
    /// A non-zero exit status and death by any signal are failures too, unless the program was asked to stop and did so
    /// in time.
    Error,
}

/// How a region's extents are distributed over the rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// The region uses as few blades as possible, so that few failures affect it. The balancer moves it away from busy
    /// neighbours.
    Packed,
    /// The region is spread over all pipelines and their blades, for bandwidth.
    Spread,
    /// The region is packed, and the balancer never moves it to even out load.
    Fixed,
}

/// A fate class, which sets how failures are detected, how far they spread, and what is done about them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Class {
    /// The timeouts for the parts that host this class's tasks and regions.
    pub detect: Detect,
    /// For a task: which regions it depends on.
    pub depends_on: DependsOn,
    /// For a task: which damage to those regions makes it fail.
    pub dies_on: DiesOn,
    /// For a region: whether it becomes tainted when a task that wrote to it fails.
    pub taintable: bool,
    /// For a region: the number of copies of each page.
    pub replicas: u8,
    /// For a region: how its extents are distributed.
    pub placement: Placement,
    /// For a region: the speed limit of one rebuild, in bytes a second.
    pub rebuild_rate: u64,
    /// For a task: which ends count as failures, and what happens after one.
    pub mitigation: Mitigation,
}

/// A rack's fate specification: all the classes from which tenants may choose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    /// The name of the class for tasks and regions that do not name one.
    pub default: String,
    /// The shortest timeouts allowed. They apply wherever a class asks for shorter ones.
    pub floor: Detect,
    /// The classes, by name.
    #[serde(deserialize_with = "read_classes")]
    pub classes: BTreeMap<String, Class>,
}

/// Reads [`Spec::classes`]. A class that was stored without `fails_on` fails only on a crash, except for the built-in
/// class `tainted`.
fn read_classes<'de, D: serde::Deserializer<'de>>(from: D) -> Result<BTreeMap<String, Class>, D::Error> {
    crate::stored::changed_in_5(from, |mut classes: BTreeMap<String, Class>| {
        if let Some(tainted) = classes.get_mut("tainted") {
            tainted.mitigation.fails_on = FailsOn::Error;
        }
        classes
    })
}
