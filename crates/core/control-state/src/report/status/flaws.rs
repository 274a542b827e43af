//! Says which pages the copies cannot read, by what the switch has found.

use super::{RegionHealth, Status};
use crate::state::{bytes, count};
use fatewire_wire::GroupId;
use fatewire_wire::switch::{Flaw, FlawKind};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Pages of one mirror group that a copy has failed to read, also after a repair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlawStatus {
    /// The mirror group's id within its rack.
    pub group: GroupId,
    /// The blades with its copies.
    pub blades: Vec<String>,
    /// What follows from it.
    pub kind: FlawKind,
    /// A sentence that names the pages.
    pub cause: String,
}

/// Describes a flaw in an extent that begins at page `start` of what is called `owner`.
fn describe(flaw: &Flaw, owner: &str, start: u64) -> String {
    let (pages, first) =
        (count(flaw.pages.try_into().unwrap_or(usize::MAX), "page"), bytes(start + u64::from(flaw.first)));
    let pages = format!("{pages} of {owner}, the first at byte {first}");
    match flaw.kind {
        FlawKind::Unrepaired => {
            format!("one copy cannot read {pages}, and its disk is too full or too bad for a repair")
        }
        FlawKind::Unreadable => format!("no copy can read {pages}"),
        FlawKind::HoldsMove => format!("the new copy cannot get or read {pages}, so the old copy stays"),
    }
}

impl Status {
    /// Adds the flaws to the status of a single rack. Pages that no copy can read only give their region a cause, since it
    /// serves the others and no crash can make them worse.
    pub(super) fn merge_flaws(&mut self, flaws: &[Flaw]) {
        let mut causes = BTreeMap::new();
        let private = self.tasks.iter_mut().filter_map(|task| task.private.as_mut());
        for region in self.regions.iter_mut().chain(&mut self.volumes).chain(private).take_while(|_| !flaws.is_empty())
        {
            let mut start = 0;
            for (group, pages) in Vec::from_iter(region.extents.iter().map(|it| (it.group, it.pages))) {
                for (nth, flaw) in flaws.iter().enumerate().filter(|(_, it)| it.group == group) {
                    let cause = causes.entry(nth).or_insert(describe(flaw, &region.name, start));
                    if flaw.kind != FlawKind::Unreadable {
                        region.state = region.state.max(RegionHealth::Degraded);
                    }
                    if region.cause.is_none()
                        || flaw.kind == FlawKind::HoldsMove && region.state == RegionHealth::Degraded
                    {
                        region.cause = Some(cause.clone());
                    }
                }
                start += u64::from(pages);
            }
        }
        let status = |(nth, flaw): (usize, &Flaw)| FlawStatus {
            group: flaw.group,
            blades: self
                .parts
                .iter()
                .filter(|it| flaw.blades.contains(&it.id) && it.groups > 0)
                .map(|it| it.name.clone())
                .collect(),
            kind: flaw.kind,
            cause: causes.remove(&nth).unwrap_or_else(|| describe(flaw, &format!("mirror group {}", flaw.group), 0)),
        };
        let flaws: Vec<_> = flaws.iter().enumerate().map(status).collect();
        self.racks.iter_mut().for_each(|rack| rack.flaws.clone_from(&flaws));
    }
}
