//! Derived output: making links when a task ends cleanly, and ending them once their sources are no longer open.
//!
//! A region is open while a running task has written it, or while it is derived from an open one. The controller does
//! not know who has written what, so an end or an unmap that could change the links waits for the switch's survey.
//! A failure needs none, since it taints all that it could have closed.

use crate::declare::Edges;
use crate::migrate::RULES_OF_PROTOCOL_2;
use crate::shares::Table;
use crate::{CommandResult, Rack};
use fatewire_wire::command::{Outcome, Refusal, Reply, TaskEnd};
use fatewire_wire::derived::{Link, Pending, Survey};
use fatewire_wire::domain::Edge;
use fatewire_wire::view::{Change, MappingRow, RegionState, Rule, TaskState};
use fatewire_wire::{MapId, RegionId, TaskId, Version};
use std::collections::BTreeSet;

/// Whether a mapping with this rule can be an end of a link.
pub(crate) fn can_link(rule: Rule) -> bool {
    rule.taints && rule.depends != Edge::NONE
}

/// The most links that the end of a task with so many such mappings can make.
pub(crate) fn links_max(mappings: u64) -> u64 {
    mappings * mappings.saturating_sub(1)
}

impl Rack {
    /// Checks that there is room for the links that `more` new mappings add to those that a task may make.
    pub(crate) fn check_link_room(&self, name: &str, tenant: &str, has: u64, more: usize) -> CommandResult {
        let needed = links_max(has + more as u64) - links_max(has);
        if needed == 0 || !self.follows(RULES_OF_PROTOCOL_2) {
            return Ok(());
        }
        self.check_table(Table::Derivation, tenant, usize::try_from(needed).unwrap_or(usize::MAX)).map_err(|full| {
            Refusal::Full(format!("task {name} cannot map another taintable region, which takes {needed} rows: {full}"))
        })
    }

    fn taintable_mappings(&self, task: TaskId) -> impl Iterator<Item = (MapId, MappingRow)> {
        self.index.maps_of_task.of(task).map(|id| (id, self.view().mappings[&id])).filter(|(_, row)| row.rule.taints)
    }

    /// Whether a link, made already or about to be, rests on whether this region is open.
    fn openness_matters(&self, region: RegionId) -> bool {
        let maps_it = |step: &Pending| match step {
            Pending::End(task) => self.taintable_mappings(*task).any(|(_, row)| row.region == region),
            Pending::Unmap(_) | Pending::Recheck(_) => false,
        };
        self.view().derived_from(region).next().is_some() || self.view().pending.iter().any(maps_it)
    }

    /// Makes a running task's clean end wait for a survey if it could make or end a link, or if it has an error
    /// status and uses a mount. Says whether it waits.
    pub(crate) fn defer_end(&mut self, task: TaskId, end: &TaskEnd) -> bool {
        if self.state.pending_ends.contains_key(&task) {
            return true;
        }
        let may_be_open = |region| {
            self.is_derived(region)
                || self.index.maps_of_region.of(region).any(|id| self.view().mappings[&id].task != task)
        };
        let may_link = self.index.linkable.of(&task) > 1;
        let bears_on_links = self.follows(RULES_OF_PROTOCOL_2)
            && (self.taintable_mappings(task))
                .any(|(_, row)| (may_link && may_be_open(row.region)) || self.openness_matters(row.region));
        // A program can exit of a dead mount's I/O errors before that death has been declared.
        let waits = bears_on_links || (*end != TaskEnd::exited(0) && self.uses_mount(task));
        if waits {
            self.record(Change::Pending(Pending::End(task), true));
            self.state.pending_ends.insert(task, end.clone());
        }
        waits
    }

    /// Makes the end of a mapping wait for a survey if it could end a link, and says whether it waits.
    pub(crate) fn defer_unmap(&mut self, mapping: MapId) -> bool {
        let (row, step) = (self.view().mappings[&mapping], Pending::Unmap(mapping));
        if !self.view().pending.contains(&step) && row.rule.taints && self.openness_matters(row.region) {
            self.record(Change::Pending(step, true));
        }
        self.view().pending.contains(&step)
    }

    /// Drops a step if it is pending, and says whether it was.
    pub(crate) fn drop_pending(&mut self, step: Pending) -> bool {
        let was_pending = self.view().pending.contains(&step);
        if was_pending {
            self.record(Change::Pending(step, false));
        }
        was_pending
    }

    /// Completes the steps of a survey that are still pending.
    ///
    /// Each survey lists all that was pending when it was taken. So one that a later survey has missed_notices has no step
    /// left, and must not judge the links by its old edges.
    pub(crate) fn complete_pending(&mut self, Survey { mut steps, touches }: Survey) {
        steps.retain(|step| self.drop_pending(*step));
        if steps.is_empty() {
            return;
        }
        let edges = Edges::new(touches);
        let mut ends = Vec::new();
        for step in steps {
            match step {
                Pending::End(task) => ends.extend(self.state.pending_ends.remove_entry(&task)),
                Pending::Unmap(mapping) => self.end_mapping(mapping),
                Pending::Recheck(_) => {}
            }
        }
        ends.iter().for_each(|(task, _)| self.condemn_with_mount(*task));
        // A task that has been condemned meanwhile keeps its edges until it is declared.
        ends.retain(|(task, _)| self.view().tasks[task].state == TaskState::Running);
        ends.iter().for_each(|(task, _)| self.link_output(*task, &edges));
        ends.into_iter().for_each(|(task, end)| self.exit(task, &end));
        self.unlink_closed(&edges);
    }

    /// The running tasks that have written a region.
    fn writers(&self, region: RegionId, edges: &Edges) -> impl Iterator<Item = TaskId> {
        let wrote = move |id: &MapId| edges.of(self.view(), *id, region).meets(Edge::WROTE);
        self.index.maps_of_region.of(region).filter(wrote).map(|id| self.view().mappings[&id].task)
    }

    /// Links what a task wrote to what it depended on and is open. The task's own writes make nothing open.
    fn link_output(&mut self, task: TaskId, edges: &Edges) {
        let view = self.view();
        let regions = |wanted: fn(Edge, Rule) -> bool| -> BTreeSet<_> {
            let untainted = |region: &RegionId| !matches!(view.regions[region].state, RegionState::Tainted(_));
            let mappings =
                self.taintable_mappings(task).filter(|(id, row)| wanted(edges.of(view, *id, row.region), row.rule));
            mappings.map(|(_, row)| row.region).filter(untainted).collect()
        };
        let written = regions(|edge, _| edge.meets(Edge::WROTE));
        let mut sources = regions(|edge, rule| (edge | Edge::MAPPED).meets(rule.depends));
        sources.retain(|source| self.is_derived(*source) || self.writers(*source, edges).any(|writer| writer != task));
        for source in sources {
            for link in written.iter().map(|derived| Link { source, derived: *derived }) {
                if link.derived != source && !self.view().links.contains_key(&link) {
                    self.put_link(link, Some(self.state.tasks[&task].name.clone()));
                }
            }
        }
    }

    fn is_derived(&self, region: RegionId) -> bool {
        self.index.sources.of(region).next().is_some()
    }

    /// Ends the links whose sources are not open. Regions that are derived only from each other are not.
    fn unlink_closed(&mut self, edges: &Edges) {
        let view = self.view();
        let sources: BTreeSet<_> = view.links.keys().map(|link| link.source).collect();
        let mut reached: Vec<_> =
            sources.into_iter().filter(|source| self.writers(*source, edges).next().is_some()).collect();
        let mut open = BTreeSet::new();
        while let Some(region) = reached.pop() {
            if open.insert(region) {
                reached.extend(view.derived_from(region));
            }
        }
        let closed: Vec<_> = view.links.keys().filter(|link| !open.contains(&link.source)).copied().collect();
        closed.into_iter().for_each(|link| self.put_link(link, None));
    }

    pub(crate) fn links_of(&self, region: RegionId) -> Vec<Link> {
        let inward = self.index.sources.of(region).map(|source| Link { source, derived: region });
        inward.chain(self.view().derived_from(region).map(|derived| Link { source: region, derived })).collect()
    }

    /// Ends every link of a region.
    pub(crate) fn unlink(&mut self, region: RegionId) {
        self.links_of(region).into_iter().for_each(|link| self.put_link(link, None));
    }

    /// Ends every link of a region whose contents are going, and has the links further down looked at again.
    pub(crate) fn unlink_emptied(&mut self, region: RegionId) {
        let view = self.view();
        if view.derived_from(region).any(|derived| view.derived_from(derived).next().is_some()) {
            self.record(Change::Pending(Pending::Recheck(view.version), true));
        }
        self.unlink(region);
    }

    /// Holds back the outcome of a command that emptied a region until the links further down have been looked at.
    ///
    /// Otherwise a write that follows the answer could keep one of those links alive. The command's outcome is stored
    /// already, so the caller's next try only asks again, and does not empty the region twice.
    pub(crate) fn after_recheck(&self, outcome: Outcome) -> Outcome {
        let waits = |done: Version| self.view().pending.contains(&Pending::Recheck(Version(done.0.saturating_sub(1))));
        match outcome {
            Ok(Reply::Done(done)) if waits(done) => Err(Refusal::Busy(
                "the region's contents are gone, but the links of what was derived from it wait for a serving switch"
                    .into(),
            )),
            outcome => outcome,
        }
    }
}
