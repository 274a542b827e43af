//! The marks of the volumes that tasks map, kept for a switch that has lost its own memory of them.

use fatewire_port::Marks;
use fatewire_wire::command::Attachment;
use fatewire_wire::processor::Told;
use fatewire_wire::{Generation, GroupId, MapId, SwitchEpoch};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Ended mappings whose marks are kept. They matter until the switch has flushed the volume, and the oldest goes first.
const ENDED_MAX: usize = 256;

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
