//! Keeps every mirror group at its full number of copies, on the right blades.
//!
//! A rebuild has three steps: the controller names a rebuild target, the switch copies the data to it, and
//! [`Rack::finish_rebuild`] makes it a member. The same steps replace a dead copy, empty a drained or slow blade, separate
//! copies that share a host, and carry out a move.

use crate::index::holders;
use crate::migrate::{RULES_OF_PROTOCOL_2, RULES_OF_PROTOCOL_3};
use crate::place::hosts::Hosts;
use crate::place::{PlacementRequest, Ring};
use crate::query::EventKind;
use crate::report::history::follow_up::CopyOutcome;
use crate::spreading::Spreading;
use crate::state::{State, count, show};
use crate::tier::Tier;
use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::command::{Destination, Refusal};
use fatewire_wire::view::{GroupRow, PartState};
use fatewire_wire::*;
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};

/// The most mirror groups of one pipeline that are rebuilt at once. The others wait, but not for less urgent
/// ones, since a class's `rebuild_rate` can make those take hours.
pub const REBUILDS_PER_PIPELINE_MAX: u64 = 4;

/// So many [small](GroupRow::is_small) groups count as one of those. The switch lets only a few of them copy at once.
const SMALL_GROUPS_PER_REBUILD: u64 = 16;

/// The ticks for which a volume waits for a dead storage blade to return, before it rebuilds on another blade. A blade
/// that returns needs only the pages that differ.
const RETURN_TICKS: u8 = 10;

/// The ticks for which no rebuild goes to a storage blade whose disk was full. Each attempt reads what the last one
/// copied, and `drain` gives up only after a minute without progress.
const FULL_TICKS: u8 = 180;

/// The same for a memory blade. Its room can come back at any moment, when a task ends.
const SHORT_TICKS: u8 = 30;

/// How urgently a mirror group needs a rebuild target. The smallest value is the most urgent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Need {
    /// Whether the group has all its copies, and only needs to move one.
    pub whole: bool,
    copies: usize,
}

impl Need {
    pub fn of(state: &State, row: &GroupRow) -> Self {
        let copies = present(state, row).count();
        Self { whole: copies >= row.replicas.into(), copies }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Repairs {
    /// Mirror groups for which no suitable blade was found. They are not tried again until something changes.
    #[n(0)]
    parked: BTreeSet<GroupId>,
    /// Whether room has been freed since a group was parked, so that the next tick should try the parked groups again.
    #[n(1)]
    retry: bool,
    /// Blades with the ticks left for each: dead ones that volumes still wait for, and others that were
    /// too full for a rebuild.
    #[n(2)]
    awaited: BTreeMap<PartId, u8>,
    /// For each group that is being moved, the blade that its rebuild target will replace.
    #[n(3)]
    leaving: BTreeMap<GroupId, PartId>,
    /// While any rebuild is running, the number of groups finished and of pages copied since rebuilding began.
    #[n(4)]
    batch: Option<(usize, u64)>,
    #[cbor(n(440), default)]
    pub spreading: Spreading,
    /// For each group that lacks a copy, the memory blade that went silent with it, and may have kept its pages.
    #[cbor(n(3100), default)]
    pub seeds: BTreeMap<GroupId, PartId>,
    /// The blades that have joined some extents of a volume since they were last a member of all.
    #[cbor(n(4100), default)]
    pub uneven: BTreeSet<(RegionId, PartId)>,
}

impl Repairs {
    pub fn is_parked(&self, id: GroupId) -> bool {
        self.parked.contains(&id)
    }

    pub fn wants_tick(&self) -> bool {
        self.retry || !self.awaited.is_empty() || self.spreading.wants_tick()
    }

    pub fn await_return(&mut self, blade: PartId) {
        self.awaited.insert(blade, RETURN_TICKS);
    }

    pub fn returned(&mut self, blade: PartId) {
        self.awaited.remove(&blade);
    }

    pub fn group_changes(&mut self, id: GroupId, old: Option<&GroupRow>, new: Option<&GroupRow>) {
        self.parked.remove(&id);
        if new.is_none_or(|row| row.rebuild_target.is_none()) {
            self.leaving.remove(&id);
        }
        if new.is_none_or(|row| row.members.len() >= row.replicas.into()) {
            self.seeds.remove(&id);
        }
        if let (Some(old), None) = (old, new) {
            self.uneven.retain(|(volume, _)| *volume != old.region);
        }
        let blades = |row: Option<&GroupRow>| row.map_or(0, |row| holders(row).count() + row.aside.len());
        self.retry |= !self.parked.is_empty() && blades(new) < blades(old);
    }
}

/// The group's members that are alive. A storage blade that has restarted since it became a member does not count.
pub(crate) fn present(state: &State, row: &GroupRow) -> impl Iterator<Item = PartId> {
    row.members
        .iter()
        .filter(|incarnation| state.view.alive(**incarnation).is_some())
        .map(|incarnation| incarnation.part)
}

/// Whether the blade is a member or a former member.
pub(crate) fn was_whole(row: &GroupRow, blade: PartId) -> bool {
    row.former.contains(&blade) || row.members.iter().any(|incarnation| incarnation.part == blade)
}

/// Whether a blade that has kept a copy may be rebuilt on. A drained one may only if the group has all its copies without it, since
/// it is then kept for pages that those lack.
fn can_return(state: &State, row: &GroupRow, blade: PartId) -> bool {
    let is_needed = || {
        state.features.contains(&Feature::DrainedBladesSupplyPages)
            && Need::of(state, row).whole
            && row.former.contains(&blade)
    };
    state.view.parts.get(&blade).is_some_and(|it| it.state == PartState::Live && (!it.drained || is_needed()))
}

/// How urgently the group needs a rebuild target, or `None` if it should not get one now.
pub(crate) fn need(state: &State, hosts: &Hosts, id: GroupId) -> Option<Need> {
    let row = &state.view.groups[&id];
    let need = Need::of(state, row);
    let staying = present(state, row).filter(|part| !state.view.parts[part].drained).count();
    // A whole group has former members only while they may hold the only good image of a page.
    let is_back = |part: &PartId| can_return(state, row, *part);
    let wanted = row.rebuild_target.is_none()
        && need.copies > 0
        && row.fork.is_none()
        && (staying < row.replicas.into()
            || hosts.can_separate(state, row)
            || row.former.iter().any(is_back)
            || present(state, row).any(|part| state.is_slow(part)));
    (wanted && !state.repairs.is_parked(id)).then_some(need)
}

impl Rack {
    pub(crate) fn unpark(&mut self) {
        let parked: Vec<_> = self.state.repairs.parked.iter().copied().collect();
        self.with_needs_reindexed(&parked, |rack| rack.state.repairs.parked.clear());
        self.state.repairs.retry = false;
    }

    pub(crate) fn age_repairs(&mut self) {
        let (parts, Repairs { awaited, retry, .. }) = (&self.state.view.parts, &mut self.state.repairs);
        // A full disk is not tried again while a rebuild runs, or two could take turns while a third has room.
        let is_rebuilding = self.index.rebuilding.total() > 0;
        for (part, ticks) in awaited.iter_mut() {
            *ticks -= u8::from(!is_rebuilding || parts[part].state == PartState::Dead);
        }
        if awaited.extract_if(.., |_, ticks| *ticks == 0).count() > 0 || *retry {
            self.unpark();
        }
    }

    /// Gives rebuild targets to the groups that need them, and logs when rebuilding starts or ends. This runs after
    /// every command.
    pub(crate) fn start_rebuilds(&mut self) {
        self.follow_hosts();
        self.settle_needless_rebuilds();
        self.return_pipelines();
        self.borrow_pipelines();
        let mut parked = Vec::new();
        for pipeline in (0..self.state.settings.pipelines).map(PipelineId) {
            while let Some(id) = self.next_rebuild(pipeline) {
                match self.rebuild_target_for(id).and_then(|blade| self.view().incarnation(blade)) {
                    Some(incarnation) => self.edit_group(id, |row| row.rebuild_target = Some(incarnation)),
                    None => self.with_needs_reindexed(&[id], |rack| rack.state.repairs.parked.extend([id])),
                }
                parked.extend(self.state.repairs.is_parked(id).then_some(id));
            }
        }
        self.make_room_for_any(&parked);
        match (self.state.repairs.batch, self.index.rebuilding.total()) {
            (None, 1..) => {
                self.state.repairs.batch = Some((0, 0));
                self.log(EventKind::Rebuilding, "new copies are being built".to_owned());
            }
            (Some((groups, pages)), 0) => {
                self.state.repairs.batch = None;
                let (whole, size) = (count(groups, "mirror group"), show(pages));
                let (kind, mut text) = match groups {
                    _ if !self.follows(RULES_OF_PROTOCOL_2) => {
                        (EventKind::Rebuilt, format!("{whole} ({size}) got a new copy"))
                    }
                    0 => (EventKind::Changed, "no copy is being built any more, and none was finished".to_owned()),
                    _ => (EventKind::Rebuilt, format!("{whole} got a new copy, for which {size} of data was copied")),
                };
                if let stuck @ 1.. = self.state.repairs.parked.len() {
                    text += &format!("; {stuck} still wait for a blade");
                }
                if let colocated @ 1.. = self.index.colocated.len()
                    && self.state.separates_copies()
                {
                    text += &format!("; the copies of {colocated} share a host");
                }
                self.log(kind, text);
            }
            _ => {}
        }
    }

    /// The pipeline's most urgent waiting group, if its rebuild may start now.
    fn next_rebuild(&self, pipeline: PipelineId) -> Option<GroupId> {
        let (need, id) = self.index.needy.of(pipeline).next()?;
        let may_overtake = !need.whole && self.follows(RULES_OF_PROTOCOL_3);
        let running = &self.index.rebuilding;
        let ahead = running.keys().filter(|(on, other, _)| *on == pipeline && (*other <= need || !may_overtake));
        let weight =
            |is_small| if is_small && self.has(Feature::SmallRebuildsTogether) { 1 } else { SMALL_GROUPS_PER_REBUILD };
        let taken: u64 = ahead.map(|key| running.of(key) * weight(key.2)).sum();
        (taken < REBUILDS_PER_PIPELINE_MAX * SMALL_GROUPS_PER_REBUILD).then_some(id)
    }

    /// Whether `blade` had returned to one of these groups, and had not caught up yet. If it dies then, its volumes do
    /// not wait for it again, because a failing disk may end every attempt.
    pub(crate) fn was_catching_up(&self, blade: PartId, groups: &[GroupId]) -> bool {
        let catches_up =
            |row: &GroupRow| row.rebuild_target.is_some_and(|it| it.part == blade) && was_whole(row, blade);
        self.follows(RULES_OF_PROTOCOL_3) && groups.iter().any(|id| catches_up(&self.view().groups[id]))
    }

    pub(crate) fn rebuild_target_for(&self, id: GroupId) -> Option<PartId> {
        let row = &self.view().groups[&id];
        let present: Vec<_> = present(&self.state, row).collect();
        let barred = self.barred_from(row);
        let away: Vec<_> = holders(row).filter(|part| !present.contains(part) && !barred.contains(part)).collect();
        let is_open = |part: &PartId| !self.quarantines_part(*part) && !self.is_full(*part);
        if let Some(back) = away.iter().copied().filter(|it| can_return(&self.state, row, *it)).filter(is_open).min() {
            return Some(back);
        }
        let awaited = |part: &PartId| self.state.repairs.awaited.contains_key(part) && !self.view().parts[part].drained;
        if away.iter().filter(|part| !self.is_full(**part)).any(awaited) {
            return None;
        }
        // Drained members are left out. They cannot be picked anyway, and their copies are leaving, so the new copy may
        // use their host.
        let beside: Vec<_> = present.into_iter().filter(|part| !self.view().parts[part].drained).collect();
        let seeded = self.state.repairs.seeds.get(&id).filter(|part| self.view().incarnation(**part).is_some());
        let prefer: Vec<_> = match self.state.regions[&row.region].spread {
            _ if let Some(part) = seeded => vec![*part],
            true => Vec::new(),
            false => self.blades_to_rebuild_on(row),
        };
        let request =
            PlacementRequest { pipeline: row.pipeline, pages: row.pages.into(), beside: &beside, prefer: &prefer };
        let is_move = Need::of(&self.state, row).whole;
        let in_tier = |(tier, copies): (Tier, u8)| {
            let is_short = beside.iter().filter(|it| self.state.tier(**it) == Some(tier)).count() < copies.into();
            if !is_short && beside.len() < row.replicas.into() {
                return None;
            }
            let ring = Ring::of(self, tier).with_room_for_a_copy(request.pages).without_aside(row);
            let ring = ring.only(|blade| !(is_move && self.refuses_moves(blade)));
            let best = ring.pick(&request)?;
            // A blade on the host of one of the copies does not separate them. Nor does one whose tier has no copy there.
            let is_doubled = |it: &PartId| self.state.tier(*it) == Some(tier) && self.state.shares_host(*it, &beside);
            let separates = self.index.hosts.can_separate(&self.state, row)
                && !self.state.shares_host(best, &beside)
                && beside.iter().any(is_doubled);
            (is_short || separates).then_some(best).or_else(|| self.quicker_blade(row, &ring, &request))
        };
        self.state.regions[&row.region].tiers(row.replicas).find_map(in_tier)
    }

    /// Whether a rebuild has lately found no room on this blade.
    pub(crate) fn is_full(&self, blade: PartId) -> bool {
        self.state.repairs.awaited.contains_key(&blade) && self.view().parts[&blade].state != PartState::Dead
    }

    /// Takes the group's rebuild away from a target that is full, so that another blade gets it.
    pub(crate) fn abandon_rebuild(&mut self, id: GroupId, epoch: Epoch) -> CommandResult {
        let target = self.group_at(id, epoch)?.rebuild_target.ok_or(Refusal::Stale(self.view().version))?;
        self.edit_group(id, |row| row.rebuild_target = None);
        let (ticks, news) = match self.state.tier(target.part) {
            Some(Tier::DiskMemory) => (SHORT_TICKS, "has no room on its disk for the copy that was being built"),
            Some(Tier::Memory) => (SHORT_TICKS, "has no room in its host's memory for the copy that was being built"),
            _ => (FULL_TICKS, "has no room on its disk for the copy that was being built"),
        };
        if self.state.repairs.awaited.insert(target.part, ticks).is_none() {
            self.log_part(EventKind::Changed, target.part, news);
        }
        Ok(())
    }

    /// Takes the group's rebuild away from its target for a while, so that it does not hold up the pipeline's others.
    pub(crate) fn postpone_rebuild(&mut self, id: GroupId) {
        if let Some(target) = self.view().groups[&id].rebuild_target {
            self.edit_group(id, |row| row.rebuild_target = None);
            self.state.repairs.await_return(target.part);
        }
    }

    /// The group, if it is still at `epoch`.
    pub(crate) fn group_at(&self, id: GroupId, epoch: Epoch) -> CommandResult<&GroupRow> {
        self.view().groups.get(&id).filter(|row| row.epoch == epoch).ok_or(Refusal::Stale(self.view().version))
    }

    pub(crate) fn finish_rebuild(
        &mut self,
        id: GroupId,
        epoch: Epoch,
        floor: Position,
        copied: u32,
        has_corrupt_pages: bool,
    ) -> CommandResult {
        let row = self.group_at(id, epoch)?;
        let rebuild_target = row.rebuild_target.ok_or(Refusal::Stale(self.view().version))?;
        let mut members: Vec<_> =
            row.members.iter().copied().filter(|incarnation| incarnation.part != rebuild_target.part).collect();
        let mut former: Vec<_> = row.former.iter().copied().filter(|part| *part != rebuild_target.part).collect();
        let leaving = self.state.repairs.leaving.get(&id);
        // If copies share a host, drop the one that joined last, because the user may have asked for the first one's
        // blade.
        let copies: Vec<_> = present(&self.state, row).chain([rebuild_target.part]).collect();
        let doubled = |blade: &PartId| self.state.separates_copies() && self.state.shares_host(*blade, &copies);
        let tier = self.state.tier(rebuild_target.part);
        let surplus = present(&self.state, row).filter(|it| doubled(it) && self.state.tier(*it) == tier).last();
        let keep_rank = |incarnation: &Incarnation| {
            let row = self.view().alive(*incarnation)?;
            Some((
                row.state == PartState::Live,
                !row.drained,
                leaving != Some(&incarnation.part),
                !self.state.is_slow(incarnation.part) || surplus.is_some() && !doubled(&incarnation.part),
                surplus != Some(incarnation.part),
            ))
        };
        let mut shares = self.state.regions[&row.region].tiers(row.replicas);
        let wanted = shares.find(|it| Some(it.0) == tier).map_or(row.replicas, |it| it.1);
        let is_peer = |it: &Incarnation| self.state.tier(it.part).is_none_or(|its| Some(its) == tier);
        while members.iter().filter(|it| is_peer(it)).count() >= wanted.into() {
            let (least, _) = members
                .iter()
                .enumerate()
                .filter(|(_, it)| is_peer(it))
                .min_by_key(|(_, incarnation)| keep_rank(incarnation))
                .expect("replicas is not zero");
            former.push(members.remove(least).part);
        }
        members.push(rebuild_target);
        if self.has_all_copies(row, &members) || row.floor.is_none() {
            // A member that was present has been asked for the corrupt pages already.
            former.retain(|part| has_corrupt_pages && row.floor.is_some() && !copies.contains(part));
        }
        if let Some((groups, pages)) = self.state.repairs.batch {
            // An old log does not say how much was copied, so the whole extent is counted.
            let copied = if self.follows(RULES_OF_PROTOCOL_2) { copied } else { row.pages };
            self.state.repairs.batch = Some((groups + 1, pages + u64::from(copied)));
        }
        // Only a move is sent to a disk that was full, so its end shows that room has been made.
        if self.state.repairs.leaving.contains_key(&id) && self.is_full(rebuild_target.part) {
            self.state.repairs.returned(rebuild_target.part);
            self.state.repairs.retry = true;
        }
        self.set_members(id, members, former, floor);
        self.note_evenness(id);
        if !self.lacks_a_copy(id) {
            self.state.history.settle_copy(id, CopyOutcome::Rebuilt);
        }
        Ok(())
    }

    /// Raises the group's epoch, even if nothing else has changed, because the switch waits for the one after `epoch`.
    pub(crate) fn end_epoch(&mut self, id: GroupId, epoch: Epoch) {
        if self.view().groups[&id].epoch == epoch {
            let row = GroupRow { epoch: Epoch(self.state.after(epoch.0)), ..self.view().groups[&id].clone() };
            self.put_group(id, Some(row));
        }
    }

    /// Whether `blade` is dead, and the group has all its copies without it. Its copy is kept only for corrupt pages.
    pub(crate) fn is_replaced(&self, blade: PartId, id: GroupId) -> bool {
        let row = &self.view().groups[&id];
        self.view().parts[&blade].state == PartState::Dead && self.has_all_copies(row, &row.members)
    }

    pub(crate) fn has_all_copies(&self, row: &GroupRow, members: &[Incarnation]) -> bool {
        members.iter().filter(|member| self.view().alive(**member).is_some()).count() >= row.replicas.into()
    }

    pub(crate) fn set_members(&mut self, id: GroupId, members: Vec<Incarnation>, former: Vec<PartId>, floor: Position) {
        let has_numbered_terms = !self.has(Feature::Lineage);
        self.edit_group(id, |row| {
            row.rebuild_target = row.rebuild_target.filter(|incarnation| !members.contains(incarnation));
            row.members = members;
            row.former = former;
            row.floor = row.floor.map(|old| if has_numbered_terms { old.max(floor) } else { floor });
        });
    }

    pub(crate) fn check_movable(&self, id: GroupId) -> CommandResult {
        let row = &self.view().groups[&id];
        if row.fork.is_some() {
            return invalid(format!("mirror group {id} waits for `fatewire volume choose`"));
        }
        if row.rebuild_target.is_some() || present(&self.state, row).count() < row.replicas.into() {
            return Err(Refusal::Busy(format!("mirror group {id} is being rebuilt; move it once it is whole")));
        }
        self.check_not_quarantined(row.region)
    }

    pub(crate) fn move_to_pipeline(&mut self, region: RegionId, groups: &[GroupId], pipeline: PipelineId) {
        for id in groups {
            self.edit_group(*id, |row| row.pipeline = pipeline);
        }
        self.edit_region(region, |row| {
            for it in row.extents.iter_mut().filter(|it| groups.contains(&it.group)) {
                it.pipeline = pipeline;
            }
        });
    }

    pub(crate) fn move_to_blade(&mut self, id: GroupId, from: PartId, to: PartId) {
        let rebuild_target = self.view().incarnation(to);
        self.edit_group(id, |row| row.rebuild_target = rebuild_target);
        self.state.repairs.leaving.insert(id, from);
    }

    pub(crate) fn move_group(&mut self, id: GroupId, to: Destination) -> CommandResult {
        let Some(row) = self.view().groups.get(&id) else {
            return invalid(format!("there is no mirror group {id}; `fatewire status --json` lists them"));
        };
        let region = row.region;
        self.check_movable(id)?;
        match to {
            Destination::Pipeline(pipeline) if pipeline.0 >= self.state.settings.pipelines => {
                return invalid(format!("the switch's pipelines are 0 to {}", self.state.settings.pipelines - 1));
            }
            Destination::Pipeline(pipeline) => {
                self.move_to_pipeline(region, &[id], pipeline);
                self.state.pins.pin_pipelines(region);
            }
            Destination::Blade { from, to } => {
                let source = self.part(&from)?.0;
                let target = self.named_blades(&self.state.regions[&region], std::slice::from_ref(&to))?[0];
                if holders(row).all(|part| part != source)
                    || holders(row).any(|part| part == target)
                    || self.barred_from(row).contains(&target)
                {
                    return invalid(format!("to move mirror group {id}, {from} must hold a copy and {to} must not"));
                } else if let Some(tier) = self.state.tier(source).filter(|it| Some(*it) != self.state.tier(target)) {
                    return invalid(format!("{from} is a {}, so its copy can move only to another", tier.noun()));
                } else if self.free_pages(target) < row.pages.into() || self.quarantines_part(target) {
                    return Err(Refusal::Full(format!(
                        "{to} has no room for {}; pick another",
                        show(row.pages.into())
                    )));
                } else if self.state.move_loses_a_host(row, source, target) {
                    let host = self.state.host(target);
                    return invalid(format!(
                        "host {host} has another copy of mirror group {id}, so the rack would move this one away \
                         again; pick a blade on another host"
                    ));
                }
                self.move_to_blade(id, source, target);
                self.state.pins.pin_blades(region);
            }
        }
        Ok(())
    }
}
