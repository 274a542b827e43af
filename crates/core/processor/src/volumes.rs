//! Keeps the watermarks of the volumes that tasks map, for a new switch that must check whether the disks have lost
//! writes.

use fatewire_wire::command::Attachment;
use fatewire_wire::control_page::Words;
use fatewire_wire::switch::MappingWatermark;
use fatewire_wire::watermarks::Watermarks;
use fatewire_wire::{GroupId, Malformed, MapId};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// How many ended mappings of each tenant keep their watermarks. Those are needed until the switch has flushed the
/// volume. The oldest is dropped first.
const ENDED_MAX: usize = 256;

/// How many of those a tenant keeps even when their files are needed for running tasks.
const ENDED_MIN: usize = 8;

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

impl Tenant {
    fn keep_last_ended(&mut self, count: usize) {
        for oldest in self.ended.drain(..self.ended.len().saturating_sub(count)) {
            self.mappings.remove(&oldest);
        }
    }
}

#[derive(Default)]
pub(crate) struct Volumes(BTreeMap<String, Tenant>);

/// One mapping's watermarks, as they are [handed over](crate::handover).
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct SuspendedMapping {
    #[n(0)]
    tenant: String,
    #[n(1)]
    mapping: MapId,
    #[n(2)]
    groups: Vec<GroupId>,
    /// The shared memory, and the place of the first watermark in it.
    #[n(3)]
    memory: u32,
    #[n(4)]
    first: usize,
    #[n(5)]
    has_ended: bool,
}

impl Volumes {
    /// Lists every mapping, with each tenant's ended ones last and in the order of their ends.
    pub fn suspend<E>(&self, mut number: impl FnMut(&Words) -> Result<u32, E>) -> Result<Vec<SuspendedMapping>, E> {
        let mut all = Vec::new();
        for (tenant, Tenant { mappings, ended }) in &self.0 {
            let live = mappings.keys().filter(|mapping| !ended.contains(mapping)).map(|mapping| (*mapping, false));
            for (mapping, has_ended) in live.chain(ended.iter().map(|mapping| (*mapping, true))) {
                let Some((groups, watermarks)) = mappings.get(&mapping) else { continue };
                let ((words, first), tenant, groups) = (watermarks.place(), tenant.clone(), groups.clone());
                all.push(SuspendedMapping { tenant, mapping, groups, memory: number(words)?, first, has_ended });
            }
        }
        Ok(all)
    }

    pub fn resume(
        &mut self,
        all: Vec<SuspendedMapping>,
        words: impl Fn(u32) -> Result<Words, Malformed>,
    ) -> Result<(), Malformed> {
        for SuspendedMapping { tenant, mapping, groups, memory, first, has_ended } in all {
            let tenant = self.0.entry(tenant).or_default();
            tenant.mappings.insert(mapping, (groups, Watermarks::new(words(memory)?, first)));
            tenant.ended.extend(has_ended.then_some(mapping));
        }
        Ok(())
    }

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
        let Some(tenant) = self.0.get_mut(tenant) else { return };
        if tenant.mappings.contains_key(&mapping) {
            tenant.ended.push_back(mapping);
        }
        tenant.keep_last_ended(ENDED_MAX);
    }

    /// Drops ended mappings until `is_enough`, each time the oldest of the tenant that has most.
    pub fn drop_ended(&mut self, is_enough: impl Fn() -> bool) {
        while !is_enough()
            && let Some(tenant) = self.0.values_mut().max_by_key(|tenant| tenant.ended.len())
            && tenant.ended.len() > ENDED_MIN
        {
            tenant.keep_last_ended(tenant.ended.len() - 1);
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
        let volume = Attachment {
            mapping,
            region: RegionId(2),
            bytes: 4096,
            durable: true,
            last_mounted_at: None,
            is_read_only: false,
            compress: false,
            extents,
        };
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
    fn room_is_made_from_the_oldest_ended_mappings_of_the_busiest_tenant() {
        let mut volumes = Volumes::default();
        map(&mut volumes, "busy", 0);
        for id in 1..=50 {
            let tenant = if id <= 10 { "quiet" } else { "busy" };
            map(&mut volumes, tenant, id);
            volumes.end(tenant, MapId(id as u64));
        }
        let kept =
            |volumes: &Volumes| BTreeSet::from_iter(volumes.report(&[GROUP].into()).iter().map(|it| it.mapping.0));
        let asked = std::cell::Cell::new(0);
        volumes.drop_ended(|| asked.replace(asked.get() + 1) == 5);
        assert_eq!(kept(&volumes), (0..=10).chain(16..=50).collect());
        volumes.drop_ended(|| false);
        assert_eq!(kept(&volumes), [0].into_iter().chain(3..=10).chain(43..=50).collect());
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
