//! A fate specification with every default filled in. The controller stores this, never the text, so that replicas
//! agree on its meaning whichever release parsed it.

use crate::command::Mitigation;
use crate::view::Detect;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Which of its mappings a task depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DependsOn {
    /// None but its private region.
    Nothing,
    /// Those that it has read.
    Read,
    /// Those that it has read or written.
    Touched,
    /// All of them.
    Mapped,
}

/// Which loss ends a task that depends on a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiesOn {
    /// The region breaks.
    LastCopy,
    /// The region breaks, or any blade with a copy dies.
    AnyCopy,
}

/// Which ends of a task count as failures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailsOn {
    /// Only a crash does.
    #[default]
    Crash,
    /// A non-zero status and death by any signal do too, except at a stop that the program obeyed in time.
    Error,
}

/// How a region's extents lie over the rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// On as few blades as will hold it, so that few deaths reach it. It moves away from busy neighbours.
    Packed,
    /// Over every pipeline and its blades, for bandwidth.
    Spread,
    /// Packed, and never moved to even out load.
    Fixed,
}

/// How deaths are detected, how far they spread, and what is done about them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Class {
    /// How the parts under its tasks and regions are watched.
    pub detect: Detect,
    /// For a task.
    pub depends_on: DependsOn,
    /// For a task.
    pub dies_on: DiesOn,
    /// For a region: a failed task that wrote it breaks it.
    pub taintable: bool,
    /// For a region: copies of each page.
    pub replicas: u8,
    /// For a region.
    pub placement: Placement,
    /// For a region: the pace of one rebuild, in bytes a second.
    pub rebuild_rate: u64,
    /// For a task.
    pub mitigation: Mitigation,
}

/// Every class that tenants may pick from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    /// The class of whatever names none.
    pub default: String,
    /// No part is watched more strictly than this.
    pub floor: Detect,
    /// By name.
    #[serde(deserialize_with = "read_classes")]
    pub classes: BTreeMap<String, Class>,
}

/// A class that was stored without `fails_on` fails only on a crash, except for the built-in `tainted`.
fn read_classes<'de, D: serde::Deserializer<'de>>(from: D) -> Result<BTreeMap<String, Class>, D::Error> {
    crate::stored::changed_in_5(from, |mut classes: BTreeMap<String, Class>| {
        if let Some(tainted) = classes.get_mut("tainted") {
            tainted.mitigation.fails_on = FailsOn::Error;
        }
        classes
    })
}
