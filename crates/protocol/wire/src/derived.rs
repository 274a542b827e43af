//! Derived output: the rows that tie a finished task's output to work that is still unfinished.
//!
//! Only the switch knows who has read and written what. So a step that could make or end a link is first recorded as
//! [`Pending`]. The switch answers with a [`Survey`] of the edges, and the controller then completes the step.

use crate::domain::Touch;
use crate::view::View;
use crate::{MapId, RegionId, TaskId, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// One region is derived from another, and is tainted whenever that one is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    /// The region that was open when a task that depended on it ended.
    pub source: RegionId,
    /// The region that this task had written.
    pub derived: RegionId,
}

/// A step that waits for the switch's survey.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pending {
    /// This task ends cleanly. Until then it counts as running, and can still fail.
    End(TaskId),
    /// This mapping ends.
    Unmap(MapId),
    /// A `reset` or a deletion ended links after this version, so regions further down may no longer be open.
    Recheck(Version),
}

/// What the switch knew at one moment, after it had seen some pending steps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// Every step that was pending then.
    pub steps: Vec<Pending>,
    /// The edges of the taintable regions that are sources of links, or that the ending tasks map.
    pub touches: Vec<Touch>,
}

impl Survey {
    /// Surveys the pending steps of `view`. `touch` tells what was done through a mapping, if anything was.
    pub fn of(view: &View, touch: impl Fn(MapId) -> Option<Touch>) -> Self {
        let taintable = || view.mappings.iter().filter(|(_, row)| row.rule.taints);
        let of_ending =
            taintable().filter(|(_, row)| view.pending.contains(&Pending::End(row.task))).map(|(_, row)| row.region);
        let regions: BTreeSet<_> = of_ending.chain(view.links.keys().map(|link| link.source)).collect();
        let touches = taintable().filter(|(_, row)| regions.contains(&row.region)).filter_map(|(id, _)| touch(*id));
        Self { steps: view.pending.iter().copied().collect(), touches: touches.collect() }
    }
}

impl View {
    /// The regions that are derived directly from `source`.
    pub fn derived_from(&self, source: RegionId) -> impl Iterator<Item = RegionId> {
        let links = self.links.range(Link { source, derived: RegionId(0) }..).map(|(link, _)| link);
        links.take_while(move |link| link.source == source).map(|link| link.derived)
    }
}
