//! Keeps the watermarks of the volumes that tasks map, for a new switch that must check whether the disks have lost
//! writes.

use fatewire_wire::command::Attachment;
use fatewire_wire::switch::MappingWatermark;
use fatewire_wire::watermarks::Watermarks;
use fatewire_wire::{GroupId, MapId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// How many ended mappings of each tenant keep their watermarks. Those are needed until the switch has flushed the
/// volume. The oldest is dropped first.
const ENDED_MAX: usize = 256;

/// The limit on mappings with watermarks, since each may take one of the 65,530 memory areas that a process may have. A
/// tenant gets no more once it has as many as remain free.
const MAPPINGS_MAX: usize = 32_768;

/// The most watermarks in one report, so that it fits in a frame. A mapping that is left out counts as having lost
/// writes.
const REPORTED_MAX: usize = 1 << 20;

#[derive(Default)]
struct Tenant {
    /// Each mapping's groups, in the order of its watermarks.
    mappings: BTreeMap<MapId, (Vec<GroupId>, Watermarks)>,
    ended: VecDeque<MapId>,
}

#[derive(Default)]
pub(crate) struct Volumes(BTreeMap<String, Tenant>);

impl Volumes {
    /// Whether the tenant may have another file of watermarks.
    pub fn has_room(&self, tenant: &str) -> bool {
        let all: usize = self.0.values().map(|tenant| tenant.mappings.len()).sum();
        all + self.0.get(tenant).map_or(0, |tenant| tenant.mappings.len()) < MAPPINGS_MAX
    }

    pub fn attach(&mut self, tenant: &str, volume: &Attachment, watermarks: Watermarks) {
        let groups = volume.extents.iter().map(|extent| extent.group).collect();
        self.0.entry(tenant.into()).or_default().mappings.insert(volume.mapping, (groups, watermarks));
    }

    pub fn end(&mut self, tenant: &str, mapping: MapId) {
        let Some(Tenant { mappings, ended }) = self.0.get_mut(tenant) else { return };
        if mappings.contains_key(&mapping) {
            ended.push_back(mapping);
        }
        for oldest in ended.drain(..ended.len().saturating_sub(ENDED_MAX)) {
            mappings.remove(&oldest);
        }
    }

    /// The watermarks of every kept mapping in `groups`. Every control page must already name the switch that asks.
    pub fn report(&self, groups: &BTreeSet<GroupId>) -> Vec<MappingWatermark> {
        let kept = self.0.values().flat_map(|tenant| &tenant.mappings);
        let all = kept.flat_map(|(&mapping, (extents, watermarks))| {
            extents
                .iter()
                .enumerate()
                .filter(|(_, group)| groups.contains(group))
                .map(move |(extent, &group)| MappingWatermark { group, mapping, watermark: watermarks.get(extent) })
        });
        all.take(REPORTED_MAX).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::view::Extent;
    use fatewire_wire::{PipelineId, RegionId};

    const GROUP: GroupId = GroupId(1);

    fn map(volumes: &mut Volumes, tenant: &str, id: usize) {
        let mapping = MapId(id as u64);
        let extents = vec![Extent { first: 0, pages: 1, group: GROUP, pipeline: PipelineId(0) }];
        let volume = Attachment { mapping, region: RegionId(2), bytes: 4096, durable: true, extents };
        volumes.attach(tenant, &volume, Watermarks::on_heap(1));
    }

    #[test]
    fn it_reports_only_mappings_that_are_among_their_tenant_s_last_to_end() {
        let mut volumes = Volumes::default();
        for id in 0..ENDED_MAX + 2 {
            let tenant = if id == 0 { "quiet" } else { "busy" };
            map(&mut volumes, tenant, id);
            volumes.end(tenant, MapId(id as u64));
        }
        let mut reported: Vec<_> = volumes.report(&[GROUP].into()).iter().map(|it| it.mapping.0).collect();
        reported.sort_unstable();
        assert_eq!((reported.len(), &reported[..2]), (ENDED_MAX + 1, &[0, 2][..]));
    }

    #[test]
    fn no_tenant_gets_all_the_watermarks() {
        let mut volumes = Volumes::default();
        for id in 0..MAPPINGS_MAX / 2 {
            assert!(volumes.has_room("greedy"));
            map(&mut volumes, "greedy", id);
        }
        assert!(!volumes.has_room("greedy") && volumes.has_room("other"));
    }
}
