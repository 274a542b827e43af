//! The marks of the volumes that tasks map, kept for a switch that has lost its own memory of them.

use fatewire_port::Marks;
use fatewire_wire::command::Attachment;
use fatewire_wire::processor::Told;
use fatewire_wire::{Generation, GroupId, MapId, SwitchEpoch};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Each tenant's ended mappings whose marks are kept. They matter until the switch has flushed the volume, and the oldest
/// goes first.
const ENDED_MAX: usize = 256;

/// Mappings that have marks. Each takes one of the 65,530 areas that a process may map. A tenant gets no more once it
/// has as many as are left.
const MARKED_MAX: usize = 32_768;

/// The most marks in one answer, which so fits in a frame. Nobody vouches for the rest.
const TOLD_MAX: usize = 1 << 20;

#[derive(Default)]
struct Tenant {
    /// The groups of each mapping that has yet to ask for its marks.
    unmarked: BTreeMap<MapId, Vec<GroupId>>,
    marked: BTreeMap<MapId, (Vec<GroupId>, Marks)>,
    ended: VecDeque<MapId>,
}

#[derive(Default)]
pub(crate) struct Volumes(BTreeMap<String, Tenant>);

impl Volumes {
    pub fn attach(&mut self, tenant: &str, attachment: &Attachment) {
        if attachment.durable {
            let groups = attachment.extents.iter().map(|extent| extent.group).collect();
            self.0.entry(tenant.into()).or_default().unmarked.insert(attachment.mapping, groups);
        }
    }

    /// Has `make` make a mapping's marks for so many extents, and returns how many that is.
    pub fn mark(
        &mut self,
        tenant: &str,
        mapping: MapId,
        make: impl FnOnce(usize) -> Result<Marks, String>,
    ) -> Result<usize, String> {
        let left = MARKED_MAX - self.0.values().map(|tenant| tenant.marked.len()).sum::<usize>();
        let asked = self.0.get_mut(tenant).and_then(|it| Some((it.unmarked.remove(&mapping)?, &mut it.marked)));
        let (groups, marked) = asked.ok_or("only a volume has marks, and they are given once")?;
        if marked.len() >= left {
            tracing::warn!(
                tenant,
                "no room for more marks; a crash of the switch and all copies will fail this volume's tasks"
            );
            return Err("the tenant has its share of this processor blade's marks".into());
        }
        let extents = groups.len();
        marked.insert(mapping, (groups, make(extents)?));
        Ok(extents)
    }

    pub fn end(&mut self, tenant: &str, mapping: MapId) {
        let Some(Tenant { unmarked, marked, ended }) = self.0.get_mut(tenant) else { return };
        unmarked.remove(&mapping);
        ended.extend(marked.contains_key(&mapping).then_some(mapping));
        for oldest in ended.drain(..ended.len().saturating_sub(ENDED_MAX)) {
            marked.remove(&oldest);
        }
    }

    /// Answers the switch of `reign`, which every gate must name by now.
    pub fn told(&self, reign: SwitchEpoch, groups: &BTreeSet<GroupId>) -> Vec<Told> {
        let kept = self.0.values().flat_map(|tenant| &tenant.marked).filter(|(_, (_, marks))| marks.are_kept());
        let all = kept.flat_map(|(&mapping, (extents, marks))| {
            extents.iter().enumerate().filter(|(_, group)| groups.contains(group)).map(move |(extent, &group)| {
                marks.date(extent, Generation(reign.0));
                Told { group, mapping, mark: marks.get(extent).0 }
            })
        });
        all.take(TOLD_MAX).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_port::gate::Gate;
    use fatewire_wire::view::Extent;
    use fatewire_wire::{PipelineId, RegionId};

    const GROUP: GroupId = GroupId(1);

    fn map(volumes: &mut Volumes, tenant: &str, id: usize, kept: bool) -> Result<usize, String> {
        let (mapping, marks) = (MapId(id as u64), Marks::on_heap(1));
        let extents = vec![Extent { first: 0, pages: 1, group: GROUP, pipeline: PipelineId(0) }];
        volumes.attach(tenant, &Attachment { mapping, region: RegionId(2), bytes: 4096, durable: true, extents });
        kept.then(|| Gate::on_heap().keep_marks(mapping, marks.clone()));
        volumes.mark(tenant, mapping, |_| Ok(marks))
    }

    #[test]
    fn it_speaks_only_for_marks_that_are_kept_and_among_their_tenant_s_last_to_end() {
        let mut volumes = Volumes::default();
        for id in 0..ENDED_MAX + 2 {
            let tenant = if id == 0 { "quiet" } else { "busy" };
            map(&mut volumes, tenant, id, id != 2).unwrap();
            volumes.end(tenant, MapId(id as u64));
        }
        let mut told: Vec<_> = volumes.told(SwitchEpoch(1), &[GROUP].into()).iter().map(|it| it.mapping.0).collect();
        told.sort_unstable();
        assert_eq!((told.len(), &told[..2]), (ENDED_MAX, &[0, 3][..]));
    }

    #[test]
    fn marks_are_given_once_and_no_tenant_gets_them_all() {
        let mut volumes = Volumes::default();
        assert_eq!(
            (0..MARKED_MAX).position(|id| map(&mut volumes, "greedy", id, false).is_err()),
            Some(MARKED_MAX / 2)
        );
        map(&mut volumes, "other", MARKED_MAX, false).unwrap();
        assert!(volumes.mark("other", MapId(MARKED_MAX as u64), |extents| Ok(Marks::on_heap(extents))).is_err());
    }
}
