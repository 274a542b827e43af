//! The marks of the volumes that tasks map, kept for a switch that has lost its own memory of them.

use fatewire_port::Marks;
use fatewire_wire::command::Attachment;
use fatewire_wire::processor::Told;
use fatewire_wire::{Generation, GroupId, MapId, SwitchEpoch};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Each tenant's ended mappings whose marks are kept. They matter until the switch has flushed the volume, and the oldest
/// goes first.
const ENDED_MAX: usize = 256;

/// Mappings that have marks. Each may take one of the 65,530 areas that a process may map. A tenant gets no further area
/// once it has as many mappings as are left.
const MARKED_MAX: usize = 32_768;

/// The most marks in one answer, which so fits in a frame. Nobody vouches for the rest.
const TOLD_MAX: usize = 1 << 20;

#[derive(Default)]
struct Tenant {
    /// Each mapping's groups, in the order of its marks.
    marked: BTreeMap<MapId, (Vec<GroupId>, Marks)>,
    ended: VecDeque<MapId>,
}

#[derive(Default)]
pub(crate) struct Volumes(BTreeMap<String, Tenant>);

impl Volumes {
    /// Whether the tenant may have another file of marks.
    pub fn has_room(&self, tenant: &str) -> bool {
        let all: usize = self.0.values().map(|tenant| tenant.marked.len()).sum();
        all + self.0.get(tenant).map_or(0, |tenant| tenant.marked.len()) < MARKED_MAX
    }

    pub fn attach(&mut self, tenant: &str, volume: &Attachment, marks: Marks) {
        let groups = volume.extents.iter().map(|extent| extent.group).collect();
        self.0.entry(tenant.into()).or_default().marked.insert(volume.mapping, (groups, marks));
    }

    pub fn end(&mut self, tenant: &str, mapping: MapId) {
        let Some(Tenant { marked, ended }) = self.0.get_mut(tenant) else { return };
        ended.extend(marked.contains_key(&mapping).then_some(mapping));
        for oldest in ended.drain(..ended.len().saturating_sub(ENDED_MAX)) {
            marked.remove(&oldest);
        }
    }

    /// Answers the switch of `switch_epoch`, which every control page must name by now.
    pub fn told(&self, switch_epoch: SwitchEpoch, groups: &BTreeSet<GroupId>) -> Vec<Told> {
        let kept = self.0.values().flat_map(|tenant| &tenant.marked);
        let all = kept.flat_map(|(&mapping, (extents, marks))| {
            extents.iter().enumerate().filter(|(_, group)| groups.contains(group)).map(move |(extent, &group)| {
                marks.date(extent, Generation(switch_epoch.0));
                Told { group, mapping, mark: marks.get(extent).0 }
            })
        });
        all.take(TOLD_MAX).collect()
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
        volumes.attach(tenant, &volume, Marks::on_heap(1));
    }

    #[test]
    fn it_speaks_only_for_mappings_that_are_among_their_tenant_s_last_to_end() {
        let mut volumes = Volumes::default();
        for id in 0..ENDED_MAX + 2 {
            let tenant = if id == 0 { "quiet" } else { "busy" };
            map(&mut volumes, tenant, id);
            volumes.end(tenant, MapId(id as u64));
        }
        let mut told: Vec<_> = volumes.told(SwitchEpoch(1), &[GROUP].into()).iter().map(|it| it.mapping.0).collect();
        told.sort_unstable();
        assert_eq!((told.len(), &told[..2]), (ENDED_MAX + 1, &[0, 2][..]));
    }

    #[test]
    fn no_tenant_gets_all_the_marks() {
        let mut volumes = Volumes::default();
        for id in 0..MARKED_MAX / 2 {
            assert!(volumes.has_room("greedy"));
            map(&mut volumes, "greedy", id);
        }
        assert!(!volumes.has_room("greedy") && volumes.has_room("other"));
    }
}
