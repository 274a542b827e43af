//! The marks of the volumes that tasks map, kept for a switch that has lost its own memory of them.

use fatewire_port::Marks;
use fatewire_wire::command::Attachment;
use fatewire_wire::processor::Told;
use fatewire_wire::{Generation, GroupId, MapId, SwitchEpoch};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Ended mappings whose marks are kept. They matter until the switch has flushed the volume, and the oldest goes first.
const ENDED_MAX: usize = 256;

/// Mappings of volumes beyond which no more get marks. Each takes one of the 65,530 areas that a process may map.
const MARKED_MAX: usize = 16_384;

/// The most marks in one answer, which so fits in a frame. Nobody vouches for the rest.
const TOLD_MAX: usize = 1 << 20;

struct Volume {
    groups: Vec<GroupId>,
    marks: Option<Marks>,
}

#[derive(Default)]
pub(crate) struct Volumes {
    mappings: BTreeMap<MapId, Volume>,
    ended: VecDeque<MapId>,
}

impl Volumes {
    pub fn attach(&mut self, attachment: &Attachment) {
        if attachment.durable {
            let groups = attachment.extents.iter().map(|extent| extent.group).collect();
            self.mappings.insert(attachment.mapping, Volume { groups, marks: None });
        }
    }

    /// Has `make` make a mapping's marks for so many extents, and returns how many that is.
    pub fn mark(&mut self, mapping: MapId, make: impl FnOnce(usize) -> Result<Marks, String>) -> Result<usize, String> {
        if self.mappings.len() > MARKED_MAX {
            return Err(format!("a processor blade keeps marks for at most {MARKED_MAX} mappings of volumes"));
        }
        let volume = self.mappings.get_mut(&mapping).filter(|volume| volume.marks.is_none());
        let volume = volume.ok_or("only a volume has marks, and they are given once")?;
        volume.marks = Some(make(volume.groups.len())?);
        Ok(volume.groups.len())
    }

    pub fn end(&mut self, mapping: MapId) {
        self.ended.extend(self.mappings.contains_key(&mapping).then_some(mapping));
        for oldest in self.ended.drain(..self.ended.len().saturating_sub(ENDED_MAX)) {
            self.mappings.remove(&oldest);
        }
    }

    /// Answers the switch of `reign`, which every gate must name by now.
    pub fn told(&self, reign: SwitchEpoch, groups: &BTreeSet<GroupId>) -> Vec<Told> {
        let kept = self.mappings.iter().filter_map(|(id, it)| Some((*id, &it.groups, it.marks.as_ref()?)));
        let all = kept.filter(|(.., marks)| marks.are_kept()).flat_map(|(mapping, extents, marks)| {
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

    fn map(volumes: &mut Volumes, id: usize, kept: bool) -> Result<usize, String> {
        let (mapping, marks) = (MapId(id as u64), Marks::on_heap(1));
        let extents = vec![Extent { first: 0, pages: 1, group: GROUP, pipeline: PipelineId(0) }];
        volumes.attach(&Attachment { mapping, region: RegionId(2), bytes: 4096, durable: true, extents });
        kept.then(|| Gate::on_heap().keep_marks(mapping, marks.clone()));
        volumes.mark(mapping, |_| Ok(marks))
    }

    #[test]
    fn it_speaks_only_for_marks_that_are_kept_and_not_too_long_ended() {
        let mut volumes = Volumes::default();
        (0..ENDED_MAX + 2).for_each(|id| assert_eq!(map(&mut volumes, id, id != 1), Ok(1)));
        (0..=ENDED_MAX).for_each(|id| volumes.end(MapId(id as u64)));
        let told = volumes.told(SwitchEpoch(1), &[GROUP].into());
        assert_eq!((told.len(), told[0].mapping), (ENDED_MAX, MapId(2)));
    }

    #[test]
    fn marks_are_given_once_and_not_without_end() {
        let mut volumes = Volumes::default();
        assert_eq!((0..=MARKED_MAX).position(|id| map(&mut volumes, id, false).is_err()), Some(MARKED_MAX));
        let mut volumes = Volumes::default();
        map(&mut volumes, 0, false).unwrap();
        assert!(volumes.mark(MapId(0), |extents| Ok(Marks::on_heap(extents))).is_err());
    }
}
