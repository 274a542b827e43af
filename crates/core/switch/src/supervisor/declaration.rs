//! The pending declaration: the parts and tasks that the switch believes to be dead, until the controller commits it.
//!
//! The suspected deaths are the *seeds*, and all that fails with them is their *domain*. The switch holds the domain,
//! and then proposes it to the controller until the rows show the result.
//!
//! A hold that has not been proposed is lifted if the suspect recovers. A proposal can still be committed at any later
//! time, whatever answer the switch got, so its hold stays until the rows show that all of its seeds have been
//! declared.

use super::Base;
use super::loader::Loader;
use fatewire_wire::command::{Command, Outcome, Proposal, Refusal, Reply};
use fatewire_wire::controller::RequestId;
use fatewire_wire::domain::{Cause, Domain, Edge, Seeds, Touch, Verdict};
use fatewire_wire::view::{MappingRow, TaskState, View};
use fatewire_wire::{GroupId, Incarnation, MapId, PartId, RegionId, SwitchEpoch, TaskId, Time, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The delay before the next proposal, after any refusal other than `Stale`.
const RETRY_DELAY: Duration = Duration::from_millis(20);

fn absorb(whole: &mut Domain, mut part: Domain) {
    whole.hurt.append(&mut part.hurt);
    whole.broken.append(&mut part.broken);
    whole.failed.append(&mut part.failed);
}

/// Whether the report of an `unreported` processor that is not among the `seeds` could change their domain.
pub fn needs_reports(
    view: &View,
    seeds: &Seeds,
    unreported: &BTreeSet<PartId>,
    known: impl Fn(MapId, &MappingRow) -> Edge,
    unknowable: impl Fn(&MappingRow) -> bool,
) -> bool {
    let is_seed = |part: PartId| view.incarnation(part).is_some_and(|it| seeds.parts.contains_key(&it));
    let awaited: BTreeSet<_> = unreported.iter().copied().filter(|part| !is_seed(*part)).collect();
    let assuming = |unreported_edge: Edge| {
        Domain::of(view, seeds, |id, row| match awaited.contains(&view.tasks[&row.task].processor) {
            true => known(id, row) | unreported_edge,
            false if unknowable(row) => Edge::TOUCHED,
            false => known(id, row),
        })
    };
    // More edges never make a domain smaller. So if it is the same with no unreported edge as with all, it is exact.
    !awaited.is_empty() && !assuming(Edge::NONE).covers(&assuming(Edge::TOUCHED))
}

/// Who has yet to tell a new switch of the edges from before its promotion.
pub struct Untold<'a> {
    /// The processors that have not reported.
    pub processors: BTreeSet<PartId>,
    /// The groups whose blades have not named their writers. A processor knows only of the writes that were answered.
    pub groups: &'a BTreeMap<GroupId, RegionId>,
    /// Mappings with higher ids are newer than the promotion, so this switch has seen all their writes.
    pub inherited: MapId,
}

impl Untold<'_> {
    /// The regions for which a blade that outlives `seeds` may yet name a writer.
    pub fn silent_regions(&self, view: &View, seeds: &Seeds) -> BTreeSet<RegionId> {
        let outlives = |member: &Incarnation| view.alive(*member).is_some() && !seeds.parts.contains_key(member);
        let may_speak = |id: &GroupId| view.groups.get(id).is_some_and(|row| row.members.iter().any(outlives));
        self.groups.iter().filter(|(id, _)| may_speak(id)).map(|(_, region)| *region).collect()
    }

    /// Whether the blades of the `silent` regions may know of a write by this mapping that would taint its region.
    pub fn may_hide_taint(&self, silent: &BTreeSet<RegionId>, id: MapId, row: &MappingRow) -> bool {
        id <= self.inherited && row.rule.taints && silent.contains(&row.region)
    }
}

#[derive(Default)]
pub struct Declaration {
    seeds: Seeds,
    /// The domain of `seeds`, and the touches from which it was computed.
    domain: Domain,
    touches: Vec<Touch>,
    /// Whether the report of a processor that is not among the seeds could still change `domain`.
    needs_reports: bool,
    /// Whether `domain` assumes a write that a blade may yet confirm or rule out.
    needs_writers: bool,
    /// The seeds and the domain that have been proposed, and that the controller may still commit.
    proposed_seeds: Seeds,
    proposed: Domain,
    /// The union of `proposed` and `domain`, which is what the tables hold.
    held: Domain,
    /// Whether `domain` must be computed again, even if the seeds are the same.
    stale: bool,
    /// Whether the proposed seeds were refused as stale. The controller then keeps their domain from growing.
    is_repeating: bool,
    in_flight: Option<RequestId>,
    /// The next proposal must wait until the rows have reached this version, and until this time.
    not_before: (Version, Time),
}

impl Declaration {
    pub fn holds(&self, task: TaskId) -> bool {
        self.held.failed.contains_key(&task)
    }

    pub fn breaks(&self, region: RegionId) -> bool {
        self.held.broken.contains_key(&region)
    }

    pub fn held(&self) -> &Domain {
        &self.held
    }

    pub fn held_tasks(&self) -> impl Iterator<Item = TaskId> {
        self.held.failed.keys().copied()
    }

    pub fn proposed_parts(&self) -> impl Iterator<Item = Incarnation> {
        self.proposed_seeds.parts.keys().copied()
    }

    pub fn seeds(&self) -> &Seeds {
        &self.seeds
    }

    pub fn needs_reports(&self) -> bool {
        self.needs_reports
    }

    pub fn needs_writers(&self) -> bool {
        self.needs_writers
    }

    /// Whether some seed has not been proposed to the controller yet.
    pub fn is_unproposed(&self) -> bool {
        self.seeds != self.proposed_seeds
    }

    /// Whether some part that has not been proposed yet is suspected only because it is silent.
    pub fn rests_on_silence(&self) -> bool {
        let mut new =
            self.seeds.parts.iter().filter(|(incarnation, _)| !self.proposed_seeds.parts.contains_key(incarnation));
        new.any(|(_, verdict)| *verdict == Verdict::Silent)
    }

    /// Forces the domain to be computed again. Call it after restoring touches that a processor or a blade reported.
    pub fn invalidate(&mut self) {
        self.stale |= self.seeds != Seeds::default();
    }

    /// Holds the domain of `seeds`, together with everything already proposed, and lifts all other holds. A mapping for
    /// which `unknowable` is true counts as read and written. A failing task's mapping counts as written if silent
    /// blades [may know that it was](Untold::may_hide_taint). Returns whether the domain was computed again.
    pub fn hold(
        &mut self,
        now: Time,
        view: &View,
        loader: &mut Loader,
        mut seeds: Seeds,
        untold: &Untold<'_>,
        unknowable: impl Fn(&MappingRow) -> bool,
    ) -> bool {
        let undeclared = |id: &TaskId| view.tasks.get(id).is_some_and(|row| !matches!(row.state, TaskState::Failed(_)));
        self.proposed_seeds.parts.retain(|incarnation, _| view.alive(*incarnation).is_some());
        self.proposed_seeds.tasks.retain(|id, _| undeclared(id));
        self.proposed_seeds.drop_settled_regions(view);
        if self.proposed_seeds == Seeds::default() {
            self.stale |= self.proposed != Domain::default();
            self.proposed = Domain::default();
            self.in_flight = None;
            self.is_repeating = false;
        }
        // Another crash could bring in a domain that is still free to grow, and make the next proposal stale too.
        if self.is_repeating {
            seeds.tasks.retain(|_, cause| matches!(cause, Cause::LostWrites(_)));
        }
        seeds.parts.extend(self.proposed_seeds.parts.clone());
        seeds.tasks.extend(self.proposed_seeds.tasks.clone());
        seeds.regions.extend(self.proposed_seeds.regions.clone());
        let stale = self.stale && view.version >= self.not_before.0;
        if seeds == self.seeds && !stale {
            return false;
        }
        self.seeds = seeds;
        self.stale &= !stale;

        let (silent, mut failing) = (untold.silent_regions(view, &self.seeds), BTreeSet::new());
        let guess = |failing: &BTreeSet<TaskId>, id: MapId, row: &MappingRow| {
            let may_taint = untold.may_hide_taint(&silent, id, row) && failing.contains(&row.task);
            if may_taint { Edge::WROTE } else { Edge::NONE }
        };
        // Pipelines record touches concurrently. So compute the domain, set its holds, and repeat if any edge that the
        // computation read has changed in the meantime. The loop ends because held tasks and regions gain no touches.
        loop {
            let (mut consulted, mut has_guessed) = (Vec::new(), false);
            let edge = |id: MapId, row: &MappingRow| {
                let Some(seen) = loader.touch(id) else { return Edge::NONE };
                let known = if unknowable(row) { Edge::TOUCHED } else { seen.edge };
                let edge = known | guess(&failing, id, row);
                has_guessed |= edge != known;
                consulted.push((seen, edge));
                edge
            };
            self.domain =
                if self.seeds == Seeds::default() { Domain::default() } else { Domain::of(view, &self.seeds, edge) };
            self.needs_writers = has_guessed;
            if !silent.is_empty() && self.domain.failed.keys().any(|task| !failing.contains(task)) {
                failing.extend(self.domain.failed.keys());
                continue;
            }
            loader.hold(now, &self.domain, false);
            if consulted.iter().all(|(seen, _)| loader.touch(seen.mapping) == Some(*seen)) {
                let touched = consulted.into_iter().filter(|(_, edge)| *edge != Edge::NONE);
                self.touches = touched.map(|(seen, edge)| Touch { edge, ..seen }).collect();
                self.touches.sort_by_key(|touch| touch.mapping);
                self.touches.dedup();
                break;
            }
        }
        // A guess can make a report matter, but it cannot stand in for one.
        let needs_reports_if = |failing: &BTreeSet<TaskId>| {
            let known = |id, row: &MappingRow| loader.edge(id) | guess(failing, id, row);
            needs_reports(view, &self.seeds, &untold.processors, known, &unknowable)
        };
        self.needs_reports = needs_reports_if(&BTreeSet::new()) || !failing.is_empty() && needs_reports_if(&failing);
        self.held = self.proposed.clone();
        absorb(&mut self.held, self.domain.clone());
        loader.hold(now, &self.held, true);
        true
    }

    /// Proposes the held domain, unless a proposal is in flight. Returns the time at which to call again.
    pub fn propose(&mut self, now: Time, base: &mut Base, switch: SwitchEpoch) -> Time {
        if self.in_flight.is_some() || self.stale {
            return Time::NEVER;
        }
        if now < self.not_before.1 {
            return self.not_before.1;
        }
        tracing::info!(parts = ?self.seeds.parts, tasks = self.domain.failed.len(), "proposing a declaration");
        (self.proposed_seeds, self.proposed) = (self.seeds.clone(), self.held.clone());
        let silent_for =
            self.seeds.parts.keys().map(|incarnation| base.watch.quiet(incarnation.part)).max().unwrap_or_default();
        let proposal = Proposal {
            seeds: self.seeds.clone(),
            held: self.domain.clone(),
            touches: self.touches.clone(),
            silent_for,
        };
        self.in_flight = Some(base.uplink.propose(now, Command::Declare { switch, proposal }));
        Time::NEVER
    }

    /// Handles the controller's answer to request `id`. Returns true if [`Declaration::proposed_parts`] were declared
    /// dead in the version right after `seen`, so that groups may drop those blades before the new rows arrive.
    ///
    /// If other versions lay between the two, one of them could still arrive with a row that makes a dead blade a
    /// member again.
    pub fn answered(&mut self, now: Time, seen: Version, id: RequestId, outcome: &Outcome) -> bool {
        if self.in_flight.take_if(|in_flight| *in_flight == id).is_none() {
            return false;
        }
        self.stale = true;
        self.is_repeating = matches!(outcome, Err(Refusal::Stale(_)));
        match outcome {
            Ok(Reply::Done(version)) | Err(Refusal::Stale(version)) => self.not_before = (*version, now),
            other => {
                tracing::warn!(?other, "the declaration has not been committed; its domain stays held");
                self.not_before.1 = now + RETRY_DELAY;
            }
        }
        *outcome == Ok(Reply::Done(Version(seen.0 + 1)))
    }
}
