//! Flushes a volume whenever one of its mappings ends, and tells the controller when the flush is done.
//!
//! Until then, only the task's processor blade knows which writes the task has seen. A new switch does not know which
//! mappings ended before its promotion, so it flushes every volume.

use super::Base;
use super::groups::Groups;
use crate::mail::{Mail, Message};
use fatewire_wire::command::{Command, Outcome};
use fatewire_wire::controller::RequestId;
use fatewire_wire::view::{Change, Update, View};
use fatewire_wire::{GroupId, Io, MapId, RegionId, SwitchEpoch, Time, Version};
use std::collections::{BTreeMap, BTreeSet};

/// A flush of one volume, which covers every mapping that had ended by `version`.
struct Round {
    version: Version,
    awaited: BTreeSet<GroupId>,
    /// Whether another mapping has ended since this round began. That mapping gets a later round, so that a stream of
    /// endings cannot delay this one for ever.
    again: bool,
}

#[derive(Default)]
pub struct Departures {
    /// The volume of each volume mapping. It is kept here because an update gives only the id of a removed row.
    mappings: BTreeMap<MapId, RegionId>,
    due: BTreeSet<RegionId>,
    rounds: BTreeMap<RegionId, Round>,
    /// The finished flushes that have not been proposed to the controller yet. `proposed` is the proposal in flight.
    flushed: BTreeMap<RegionId, Version>,
    proposed: Option<(RequestId, Vec<(RegionId, Version)>)>,
}

fn groups_of(view: &View, region: RegionId) -> impl Iterator<Item = GroupId> {
    view.regions.get(&region).into_iter().flat_map(|row| &row.extents).map(|extent| extent.group)
}

impl Departures {
    pub fn inherit(view: &View) -> Self {
        let due: BTreeSet<_> = view.groups.values().filter(|row| row.floor.is_some()).map(|row| row.region).collect();
        let mappings = view.mappings.iter().map(|(id, row)| (*id, row.region)).filter(|(_, it)| due.contains(it));
        Self { mappings: mappings.collect(), due, ..Self::default() }
    }

    pub fn update(&mut self, view: &View, update: &Update) {
        let is_volume = |region| groups_of(view, region).next().is_some_and(|id| view.groups[&id].floor.is_some());
        for change in &update.changes {
            match change {
                Change::Mapping(id, Some(row)) if is_volume(row.region) => _ = self.mappings.insert(*id, row.region),
                Change::Mapping(id, None) => self.due.extend(self.mappings.remove(id)),
                Change::Region(id, None) => _ = self.rounds.remove(id),
                _ => {}
            }
        }
    }

    /// Asks `group` to flush, if its volume's round is waiting for it. A group that is moving between pipelines is
    /// asked again once it has moved.
    pub fn ask(&self, view: &View, group: GroupId, groups: &Groups, io: &mut impl Io<Mail>) {
        let round = view.groups.get(&group).and_then(|row| self.rounds.get(&row.region));
        if let Some(round) = round.filter(|round| round.awaited.contains(&group)) {
            groups.tell(group, Message::Flush(group, round.version), io);
        }
    }

    pub fn flushed(&mut self, view: &View, group: GroupId, version: Version) {
        let Some(volume) = view.groups.get(&group).map(|row| row.region) else { return };
        let Some(round) = self.rounds.get_mut(&volume).filter(|round| round.version == version) else { return };
        round.awaited.remove(&group);
        if round.awaited.is_empty() {
            if round.again {
                self.due.insert(volume);
            }
            self.rounds.remove(&volume);
            self.flushed.insert(volume, version);
        }
    }

    pub fn answered(&mut self, id: RequestId, outcome: &Outcome) {
        let refused = self.proposed.take_if(|(asked, _)| *asked == id).filter(|_| outcome.is_err());
        for (volume, version) in refused.into_iter().flat_map(|(_, volumes)| volumes) {
            self.flushed.entry(volume).or_insert(version);
        }
    }

    /// Starts the rounds that are due. The switch's tables must already refuse every mapping that has left the rows, so
    /// that no write through one can follow the flush.
    pub fn start(&mut self, view: &View, groups: &Groups, io: &mut impl Io<Mail>) {
        while let Some(volume) = self.due.pop_first() {
            if let Some(round) = self.rounds.get_mut(&volume) {
                round.again = true;
            } else if view.regions.contains_key(&volume) {
                let awaited = groups_of(view, volume).collect();
                self.rounds.insert(volume, Round { version: view.version, awaited, again: false });
                for group in groups_of(view, volume) {
                    self.ask(view, group, groups, io);
                }
            }
        }
    }

    pub fn propose(&mut self, now: Time, base: &mut Base, switch: SwitchEpoch) {
        if self.flushed.is_empty() || self.proposed.is_some() {
            return;
        }
        let volumes = Vec::from_iter(std::mem::take(&mut self.flushed));
        let request = base.uplink.propose(now, Command::Flushed { switch, volumes: volumes.clone() });
        self.proposed = Some((request, volumes));
    }
}
