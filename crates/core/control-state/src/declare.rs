//! Applies a declaration: checks the failure domain that the switch proposes against the committed rows, and then ends
//! everything in that domain in one step.

use crate::report::explanation::Explanation;
use crate::report::history::follow_up::CopyOutcome;
use crate::report::history::{Death, Incident};
use crate::state::RegionKind;
use crate::{CommandResult, Feature, Rack};
use fatewire_wire::command::{Proposal, Refusal};
use fatewire_wire::controller::RequestId;
use fatewire_wire::derived::Pending;
use fatewire_wire::domain::{Break, Domain, Edge, Seeds, Touch, Verdict};
use fatewire_wire::view::{PartKind, PartState, RegionState, TaskRow, TaskState, View};
use fatewire_wire::*;
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

/// A quarantine ends after this many ticks, on the assumption that the switch has dropped its proposal.
const QUARANTINE_TICKS: u8 = 6;

/// The tasks that a declaration fails, each with its cause, grouped by processor blade.
pub type Notices = BTreeMap<PartId, Vec<(TaskId, String)>>;

/// The part of a command's result that is known before the rows have been updated, and can be sent at once.
#[derive(Debug)]
pub struct EarlyVerdict {
    /// The failure notices for the processor blades.
    pub notices: Notices,
    /// For the switch, the request id of the accepted declaration and the version of the rows that will show it.
    pub declared: Option<(RequestId, Version)>,
}

/// The members of a domain whose proposal was refused as stale. Commands that would add to the domain are refused for a
/// while, so that the switch's next proposal is not stale as well.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Quarantine {
    #[n(0)]
    parts: BTreeSet<PartId>,
    #[n(1)]
    regions: BTreeSet<RegionId>,
    #[n(2)]
    tasks: BTreeSet<TaskId>,
    #[n(3)]
    task_groups: BTreeSet<TaskGroupId>,
    #[n(4)]
    ticks_left: u8,
}

/// The edges that the switch has reported.
pub(crate) struct Edges(HashMap<(MapId, Generation), Edge>);

impl Edges {
    pub fn new(touches: Vec<Touch>) -> Self {
        let mut edges = HashMap::<_, Edge>::with_capacity(touches.len());
        for touch in touches {
            let edge = edges.entry((touch.mapping, touch.generation)).or_default();
            *edge = *edge | touch.edge;
        }
        Self(edges)
    }

    /// What a task has done through `mapping` in the present generation of `region`.
    pub fn of(&self, view: &View, mapping: MapId, region: RegionId) -> Edge {
        self.0.get(&(mapping, view.regions[&region].generation)).copied().unwrap_or_default()
    }
}

impl Rack {
    pub(crate) fn declare(&mut self, proposal: Proposal, notify: impl FnOnce(Notices)) -> CommandResult {
        let Proposal { mut seeds, held, touches, silent_for } = proposal;
        let view = self.view();
        seeds.parts.retain(|incarnation, _| view.alive(*incarnation).is_some());
        seeds.drop_settled_regions(view);
        let edges = Edges::new(touches);
        let (domain, tainted) = Domain::with_taint(view, &seeds, |id, row| edges.of(view, id, row.region));
        if !held.covers(&domain) {
            self.state.quarantine = Some(Quarantine {
                parts: seeds.parts.keys().map(|incarnation| incarnation.part).collect(),
                regions: domain.hurt.keys().chain(domain.broken.keys()).copied().collect(),
                task_groups: domain.failed.keys().filter_map(|task| view.tasks[task].task_group).collect(),
                tasks: domain.failed.into_keys().collect(),
                ticks_left: QUARANTINE_TICKS,
            });
            return Err(Refusal::Stale(self.view().version));
        }
        let explanation = Explanation::of(&self.state, &seeds, &domain);
        assert_eq!(explanation.tasks.len(), domain.failed.len(), "every failure leads back to a seed");
        let notices = self.notices(&seeds, &explanation);
        if !notices.is_empty() {
            notify(notices);
        }
        self.end_quarantine();
        // A lost region is not marked as tainted, but what was read from it is no better.
        for region in tainted {
            self.spoil_past_users(region);
            if self.drop_pending(Pending::Judge(region)) {
                self.unlink(region);
            }
        }
        self.end_domain(&seeds, &domain, explanation, Some(silent_for));
        Ok(())
    }

    /// The notices for the tasks that fail. A processor blade that dies in this declaration gets none, because it is
    /// told only that it has been fenced.
    fn notices(&self, seeds: &Seeds, explanation: &Explanation) -> Notices {
        let mut notices = Notices::new();
        for (id, _, cause) in explanation.causes() {
            notices.entry(self.view().tasks[&id].processor).or_default().push((id, cause));
        }
        for incarnation in seeds.parts.keys() {
            notices.remove(&incarnation.part);
        }
        notices
    }

    /// Declares the death of a part that has no failure domain, which is a switch or a controller replica.
    pub(crate) fn end_alone(&mut self, incarnation: Incarnation, verdict: Verdict) {
        let (seeds, domain) = (Seeds { parts: [(incarnation, verdict)].into(), ..Seeds::default() }, Domain::default());
        self.end_domain(&seeds, &domain, Explanation::of(&self.state, &seeds, &domain), None);
    }

    /// Ends the parts and tasks in `seeds`, and everything in their `domain`. Every part in `seeds` must still be
    /// alive.
    fn end_domain(&mut self, seeds: &Seeds, domain: &Domain, explanation: Explanation, silent_for: Option<Duration>) {
        if seeds.parts.is_empty() && domain.broken.is_empty() && domain.failed.is_empty() {
            return;
        }
        let (mut incident, mut unconfirmed) = (Incident { silent_for, ..Incident::default() }, Vec::new());
        for incarnation in seeds.parts.keys() {
            let cause =
                explanation.chain.line(&self.state.part_title(incarnation.part), explanation.parts[&incarnation.part]);
            incident.deaths.push(Death {
                part: self.state.part_name(incarnation.part).to_owned(),
                epoch: incarnation.epoch,
                cause,
            });
            self.edit_part(incarnation.part, |row| row.state = PartState::Dead);
        }
        for (id, _) in domain.broken.iter().filter(|(_, how)| matches!(how, Break::Lost(_))) {
            for extent in &self.state.view.regions[id].extents {
                self.state.history.settle_copy(extent.group, CopyOutcome::Lost);
            }
        }
        let had_copy =
            |part, id: &GroupId| self.view().groups[id].members.iter().any(|incarnation| incarnation.part == part);
        let hurt = |part| self.index.groups_on.of(part).filter(move |id| had_copy(part, id));
        let hurt = seeds.parts.keys().flat_map(|incarnation| hurt(incarnation.part)).collect();
        for (id, link, cause) in explanation.causes() {
            let row = &self.view().tasks[&id];
            let reachable = self.view().incarnation(row.processor).is_some();
            let row = reachable.then_some(TaskRow { state: TaskState::Failed(cause), mounts: Vec::new(), ..*row });
            if reachable {
                unconfirmed.push(id);
            } else {
                incident.follow_up.unnotified.insert(id);
            }
            incident.failed_tasks.push((self.retire(id, row), link));
        }
        for (id, how) in &domain.broken {
            let Some(info) = self.state.regions.get(id).filter(|info| info.kind == RegionKind::Region) else {
                continue;
            };
            incident.broken.push((info.tenant.clone(), info.name.clone()));
            incident.broken_links.push(explanation.regions[id]);
            self.break_region(*id, how, explanation.chain.line(&info.title(), explanation.regions[id]));
        }
        for (incarnation, verdict) in &seeds.parts {
            let is_memory = self.view().parts[&incarnation.part].kind == PartKind::Memory;
            let may_keep_pages = is_memory && *verdict == Verdict::Silent && self.has(Feature::Seeds);
            let kept = if may_keep_pages { self.index.groups_on.list(incarnation.part) } else { Vec::new() };
            self.remove_dead_part(incarnation.part);
            let lacking = kept
                .into_iter()
                .filter(|id| self.state.view.groups[id].members.len() < self.state.view.groups[id].replicas.into());
            self.state.repairs.seeds.extend(lacking.map(|id| (id, incarnation.part)));
        }
        incident.chain = explanation.chain;
        self.state.history.declared(incident, unconfirmed);
        self.follow_rebuild(hurt);
    }

    pub(crate) fn taint(&mut self, id: RegionId, cause: String) {
        // An unjudged source keeps its links for the declaration that follows them.
        if !self.view().pending.contains(&Pending::Judge(id)) {
            self.spoil_past_users(id);
            self.unlink(id);
        }
        self.edit_region(id, |row| row.state = RegionState::Tainted(cause));
    }

    fn break_region(&mut self, id: RegionId, how: &Break, cause: String) {
        match how {
            Break::Tainted(_) | Break::Derived(_) | Break::UnknownWriter | Break::UnknownSource => {
                self.taint(id, cause)
            }
            Break::Lost(_) => self.lose(id, cause),
        }
    }

    pub(crate) fn lose(&mut self, id: RegionId, cause: String) {
        // The log may have forgotten a copy, and a blade frees those of a group that has no row.
        let may_be_found =
            self.groups_of(id).any(|(_, row)| row.floor.is_none() && (row.inherited || row.is_missing()));
        if may_be_found {
            for group in self.groups_where(id, |row| row.members.is_empty()) {
                self.edit_group(group, |row| row.inherited = false);
            }
            return self.edit_region(id, |row| row.state = RegionState::Lost(cause));
        }
        self.free_groups(id);
        self.edit_region(id, |row| {
            row.state = RegionState::Lost(cause);
            row.extents.clear();
        });
    }

    pub(crate) fn is_lost(&self, id: RegionId) -> bool {
        matches!(self.view().regions[&id].state, RegionState::Lost(_))
    }

    /// Removes a dead part from its mirror groups, and drops the failed tasks whose notices it never confirmed.
    fn remove_dead_part(&mut self, part: PartId) {
        for task in self.index.tasks_on.list(part) {
            self.state.history.settle_notice(task, false);
            self.end_task(task, &command::TaskEnd::exited(0));
        }
        let storage = self.view().parts[&part].kind == PartKind::Storage;
        // No absent part is declared dead for its silence. A storage blade's stamp outlives it.
        if !storage {
            self.strike_from_roll(part);
        }
        let groups = self.index.groups_on.list(part);
        self.state.repairs.returned(part);
        if storage && !groups.is_empty() && !self.was_catching_up(part, &groups) {
            self.state.repairs.await_return(part);
        }
        for id in groups {
            let row = &self.view().groups[&id];
            let has_source = row.members.iter().any(|incarnation| self.view().alive(*incarnation).is_some());
            let is_lost = self.is_lost(row.region);
            self.edit_group(id, |row| {
                row.members.retain(|incarnation| storage || incarnation.part != part);
                row.inherited &= !(is_lost && row.members.is_empty());
                row.rebuild_target = row.rebuild_target.filter(|incarnation| incarnation.part != part && has_source);
            });
        }
    }

    pub(crate) fn age_quarantine(&mut self) {
        let Some(quarantine) = &mut self.state.quarantine else { return };
        quarantine.ticks_left -= 1;
        if quarantine.ticks_left == 0 {
            self.end_quarantine();
        }
    }

    pub(crate) fn end_quarantine(&mut self) {
        if self.state.quarantine.take().is_some() {
            self.unpark();
        }
    }

    pub(crate) fn quarantines_part(&self, part: PartId) -> bool {
        self.state.quarantine.as_ref().is_some_and(|quarantine| quarantine.parts.contains(&part))
    }

    pub(crate) fn quarantines_task(&self, task: TaskId) -> bool {
        self.state.quarantine.as_ref().is_some_and(|quarantine| quarantine.tasks.contains(&task))
    }

    pub(crate) fn quarantines_task_group(&self, task_group: TaskGroupId) -> bool {
        self.state.quarantine.as_ref().is_some_and(|quarantine| quarantine.task_groups.contains(&task_group))
    }

    pub(crate) fn check_not_quarantined(&self, region: RegionId) -> CommandResult {
        if self.state.quarantine.as_ref().is_some_and(|quarantine| quarantine.regions.contains(&region)) {
            let title = self.state.regions[&region].title();
            return Err(Refusal::Busy(format!("{title} is held until a death that reaches it has been declared")));
        }
        Ok(())
    }
}
