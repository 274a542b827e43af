//! Spreads the work of a rebuild over the rack's pipelines, and its result over the memory blades.
//!
//! A blade's groups are on few pipelines, each of which copies with one core. So a large group *borrows* an idle pipeline
//! until it is whole. A memory blade that comes into use is empty, so it is *refilled* from the fullest ones.

use crate::place::{PlacementRequest, Ring};
use crate::query::EventKind;
use crate::state::show;
use crate::tier::Tier;
use crate::{Feature, Rack};
use fatewire_wire::view::GroupRow;
use fatewire_wire::{GroupId, PartId, PipelineId};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};

/// So many of a pipeline's waiting groups are looked at for one that is large enough.
const BORROWERS_SOUGHT: usize = 16;

/// The ticks for which a blade must have been in use before it is refilled, in case it fails again.
const REFILL_TICKS: u8 = 60;

/// A blade gives copies only to one that has this much less (256 MiB), and less by an eighth.
const GAP_PAGES_MIN: u64 = 1 << 16;
const GAP_FRACTION: u64 = 8;

/// One step of a refill ends once it moves so many groups. The next begins when no copy is being built.
const REFILL_GROUPS: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Spreading {
    /// The groups that have borrowed a pipeline, each with its own.
    #[n(0)]
    borrowers: BTreeMap<GroupId, PipelineId>,
    /// The blades to refill, each with the ticks until that begins.
    #[n(1)]
    refills: BTreeMap<PartId, u8>,
}

impl Spreading {
    pub fn wants_tick(&self) -> bool {
        !self.refills.is_empty()
    }
}

fn is_worth_a_refill(fuller: u64, emptier: u64) -> bool {
    fuller >= emptier + GAP_PAGES_MIN.max(fuller / GAP_FRACTION)
}

impl Rack {
    pub(crate) fn return_pipelines(&mut self) {
        let groups = &self.state.view.groups;
        let is_done = |id: &GroupId, _: &mut _| groups.get(id).is_none_or(|row| row.rebuild_target.is_none());
        for (id, own) in self.state.repairs.spreading.borrowers.extract_if(.., is_done).collect::<Vec<_>>() {
            if let Some(row) = self.view().groups.get(&id) {
                self.move_to_pipeline(row.region, &[id], own);
            }
        }
    }

    /// Whether a group with a copy on `blade` will return to `pipeline`.
    pub(crate) fn will_link(&self, pipeline: PipelineId, blade: PartId) -> bool {
        let mut borrowers = self.state.repairs.spreading.borrowers.iter().filter(|(_, own)| **own == pipeline);
        borrowers.any(|(id, _)| self.view().groups.get(id).is_some_and(|row| !row.is_stray(blade)))
    }

    /// Starts the rebuilds of large memory groups on idle pipelines, if their own have others to do.
    pub(crate) fn borrow_pipelines(&mut self) {
        let pipelines = (0..self.state.settings.pipelines).map(PipelineId);
        let is_needy = |pipeline: &PipelineId| self.index.needy.of(*pipeline).next().is_some();
        if !pipelines.clone().any(|it| is_needy(&it)) || !self.has(Feature::RackWideRebuilds) {
            return;
        }
        let running: BTreeSet<_> = self.index.rebuilding.keys().map(|(pipeline, ..)| *pipeline).collect();
        let (mut needy, mut idle): (Vec<_>, Vec<_>) = pipelines.partition(is_needy);
        idle.retain(|pipeline| !running.contains(pipeline));
        while !needy.is_empty() {
            needy.retain(|own| {
                let has_borrowed =
                    idle.last().is_some_and(|to| self.borrow(*own, running.contains(own), *to).is_some());
                idle.pop_if(|_| has_borrowed).is_some()
            });
        }
    }

    fn borrow(&mut self, own: PipelineId, is_running: bool, idle: PipelineId) -> Option<()> {
        // A small group is copied about as soon as its tasks could follow it to another pipeline.
        let may_borrow = |id: &GroupId| {
            let row = &self.view().groups[id];
            row.floor.is_none() && !row.is_small() && !self.state.pins.has_pipelines(row.region)
        };
        let waiting = self.index.needy.of(own).map(|(_, id)| id);
        let id = waiting.skip(usize::from(!is_running)).take(BORROWERS_SOUGHT).find(may_borrow)?;
        let target = self.view().incarnation(self.rebuild_target_for(id)?);
        self.edit_group(id, |row| row.rebuild_target = target);
        self.move_to_pipeline(self.view().groups[&id].region, &[id], idle);
        self.state.repairs.spreading.borrowers.insert(id, own);
        Some(())
    }

    /// The pages on each memory blade that may take or give copies, in the tier of `part`.
    fn memory_loads(&self, part: PartId) -> BTreeMap<PartId, u64> {
        let tier = self.state.tier(part).filter(|tier| *tier != Tier::Storage);
        let blades = tier.into_iter().flat_map(|tier| self.available_in(tier)).filter(|it| !self.state.is_slow(*it));
        blades.map(|blade| (blade, self.index.pages_on.of(&blade))).collect()
    }

    /// Has a part refilled in a while, if it is a memory blade in use that holds much less than some other.
    pub(crate) fn plan_refill(&mut self, part: PartId) {
        let loads = self.memory_loads(part);
        let is_emptier = loads.get(&part).is_some_and(|own| loads.values().any(|it| is_worth_a_refill(*it, *own)));
        if is_emptier && self.has(Feature::RackWideRebuilds) {
            self.state.repairs.spreading.refills.insert(part, REFILL_TICKS);
        }
    }

    /// Takes the next step of a refill, if one is due. This runs at every tick.
    pub(crate) fn refill(&mut self) {
        let refills = &mut self.state.repairs.spreading.refills;
        refills.values_mut().for_each(|ticks| *ticks = ticks.saturating_sub(1));
        let due = refills.iter().find(|(_, ticks)| **ticks == 0).map(|(blade, _)| *blade);
        let Some(to) = due.filter(|_| self.index.rebuilding.total() == 0) else { return };
        let (mut loads, before) = (self.memory_loads(to), self.index.pages_on.of(&to));
        let Some(ring) = self.state.tier(to).map(|tier| Ring::of(self, tier)) else {
            self.state.repairs.spreading.refills.remove(&to);
            return;
        };
        let homes: Vec<_> =
            (0..self.state.settings.pipelines).map(|it| [0, 1].map(|nth| ring.home(PipelineId(it), nth))).collect();
        let copies = loads.keys().flat_map(|from| self.index.groups_on.of(*from).map(move |id| (*from, id)));
        let mut copies: Vec<_> = copies.filter(|_| loads.contains_key(&to)).collect();
        // Copies that go back to their pipeline's home need no link of their own any more.
        copies.sort_by_cached_key(|(from, id)| {
            let homes = homes[usize::from(self.view().groups[id].pipeline.0)];
            (!homes.contains(&to), homes.contains(from), std::cmp::Reverse(loads[from]))
        });
        let mut moved = 0;
        for (from, id) in copies {
            if moved < REFILL_GROUPS && is_worth_a_refill(loads[&from], loads[&to]) {
                let groups = self.give(id, from, to, (loads[&from] - loads[&to]) / 2).unwrap_or_default();
                let pages: u64 = groups.iter().map(|id| u64::from(self.view().groups[id].pages)).sum();
                loads.extend([(from, loads[&from] - pages), (to, loads[&to] + pages)]);
                moved += groups.len();
            }
        }
        if moved == 0 {
            self.state.repairs.spreading.refills.remove(&to);
        } else {
            let news = format!("takes {} of copies from fuller blades", show(loads[&to] - before));
            self.log_part(EventKind::Balanced, to, &news);
        }
    }

    /// Moves the copy of a group to another blade, together with those that lie with it, so that its region is on no more
    /// blades than its stripes need. Returns those groups, unless they may not move or have more than `most` pages.
    fn give(&mut self, id: GroupId, from: PartId, to: PartId, most: u64) -> Option<Vec<GroupId>> {
        let GroupRow { region, pipeline, .. } = self.view().groups[&id];
        let is_free = self.may_be_moved(region) && self.state.pins.leaves_blades_free(region);
        let (is_spread, is_striped) = (self.state.regions[&region].spread, self.may_lie_apart(region));
        let lies_with_it =
            |row: &GroupRow| row.has_member(from) && (row.pipeline == pipeline || !is_spread && !is_striped);
        let (groups, others): (Vec<_>, Vec<_>) = self.groups_of(region).partition(|(_, row)| lies_with_it(row));
        let pages = groups.iter().map(|(_, row)| u64::from(row.pages)).sum();
        let is_on_target = |(_, row): &(_, &GroupRow)| !row.is_stray(to);
        let joins_stripes = is_striped && !others.is_empty() && others.iter().all(is_on_target);
        let is_movable = |(id, row): &(_, &GroupRow)| {
            self.check_movable(*id).is_ok() && !self.state.move_loses_a_host(row, from, to)
        };
        if !is_free || pages > most || joins_stripes || !groups.iter().all(is_movable) || !self.outlives_a_blade(region)
        {
            return None;
        }
        let mirrors = groups.iter().flat_map(|(_, row)| row.copies()).map(|it| it.part).filter(|part| *part != from);
        let beside = Vec::from_iter(mirrors.collect::<BTreeSet<_>>());
        let request = PlacementRequest { pipeline, pages, beside: &beside, prefer: &[] };
        Ring::of(self, self.state.tier(from)?).with_room_for_a_copy(pages).pick_in_place_of(from, &[to], &request)?;
        let groups: Vec<_> = groups.into_iter().map(|(id, _)| id).collect();
        groups.iter().for_each(|id| self.move_to_blade(*id, from, to));
        Some(groups)
    }
}
