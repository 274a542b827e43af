//! Tracks derived output. It creates links between regions when a task ends cleanly, and removes a link once its source
//! can no longer be tainted.
//!
//! A region is *open* (it can still be tainted) while a running task has written it, or while it is derived from an
//! open region. The controller does not know who has written what, so a task's end or an unmap that could change the
//! links waits for a survey from the switch. A failure needs no survey, because it taints every region that it could
//! have closed.

use crate::declare::Edges;
use crate::migrate::{RULES_OF_PROTOCOL_2, RULES_OF_PROTOCOL_3};
use crate::shares::Table;
use crate::{CommandResult, Rack};
use fatewire_wire::command::{Outcome, Refusal, Reply, TaskEnd};
use fatewire_wire::derived::{Link, Pending, Survey};
use fatewire_wire::domain::Edge;
use fatewire_wire::view::{Change, MappingRow, RegionState, Rule, TaskState};
use fatewire_wire::{MapId, RegionId, TaskId, Version};
use std::collections::BTreeSet;

/// Whether a mapping with this rule can make its region the source or the target of a link.
pub(crate) fn can_link(rule: Rule) -> bool {
    rule.taints && rule.depends != Edge::NONE
}

/// The most links that a task's end can create, if it has this many mappings for which [`can_link`] is true.
pub(crate) fn links_max(mappings: u64) -> u64 {
    mappings * mappings.saturating_sub(1)
}

impl Rack {
    /// Checks that the derivation table has room for the extra links that a task could create if it had `more` linkable
    /// mappings in addition to the number that it `has`.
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

    /// Whether an existing link, or one that a pending task's end may create, depends on whether `region` is open.
    fn openness_matters(&self, region: RegionId) -> bool {
        let maps_it = |step: &Pending| match step {
            Pending::End(task) => self.taintable_mappings(*task).any(|(_, row)| row.region == region),
            Pending::Unmap(_) | Pending::Recheck(_) => false,
        };
        self.view().derived_from(region).next().is_some() || self.view().pending.iter().any(maps_it)
    }

    /// Defers a running task's clean end until the next survey if that is needed, and returns whether it did. It is
    /// needed if the end could create or remove a link, or if the death of another task could have caused it.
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
        // A program can exit because of a dead mount's I/O errors, or because a dead task of its group has closed a
        // pipe, before that death is declared. Waiting for the survey lets the death catch up with it.
        let may_follow_a_death = if self.follows(RULES_OF_PROTOCOL_3) {
            let has_mates =
                self.view().tasks[&task].task_group.is_some_and(|it| self.index.task_group_sizes.of(&it) > 1);
            // A task that ends as `Confirmed` has never run.
            *end != TaskEnd::Confirmed && (has_mates || self.uses_mount(task))
        } else {
            *end != TaskEnd::exited(0) && self.uses_mount(task)
        };
        let waits = bears_on_links || may_follow_a_death;
        if waits {
            self.record(Change::Pending(Pending::End(task), true));
            self.state.pending_ends.insert(task, end.clone());
        }
        waits
    }

    /// Defers the end of a mapping until the next survey if it could remove a link, and returns whether it is deferred.
    pub(crate) fn defer_unmap(&mut self, mapping: MapId) -> bool {
        let (row, step) = (self.view().mappings[&mapping], Pending::Unmap(mapping));
        if !self.view().pending.contains(&step) && row.rule.taints && self.openness_matters(row.region) {
            self.record(Change::Pending(step, true));
        }
        self.view().pending.contains(&step)
    }

    /// Removes `step` from the pending steps, and returns whether it was among them.
    pub(crate) fn drop_pending(&mut self, step: Pending) -> bool {
        let was_pending = self.view().pending.contains(&step);
        if was_pending {
            self.record(Change::Pending(step, false));
        }
        was_pending
    }

    /// Completes those steps of a survey that are still pending.
    ///
    /// A survey lists every step that was pending when the switch took it. So if a later survey has already been
    /// applied, this one has no step left, and its outdated edges must not be used to remove links.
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
        for (task, _) in &ends {
            self.condemn_with_mount(*task);
        }
        // A task that was condemned in the meantime does not end cleanly. It keeps its edges until it is declared dead.
        ends.retain(|(task, _)| self.view().tasks[task].state == TaskState::Running);
        for (task, _) in &ends {
            self.link_output(*task, &edges);
        }
        for (task, end) in ends {
            self.exit(task, &end);
        }
        self.unlink_closed(&edges);
    }

    /// The running tasks that have written a region.
    fn writers(&self, region: RegionId, edges: &Edges) -> impl Iterator<Item = TaskId> {
        let wrote = move |id: &MapId| edges.of(self.view(), *id, region).meets(Edge::WROTE);
        self.index.maps_of_region.of(region).filter(wrote).map(|id| self.view().mappings[&id].task)
    }

    /// Links each region that `task` wrote to each open region that it depended on. The task's own writes do not count
    /// towards making a region open.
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

    /// Removes the links whose sources are no longer open. A cycle of links does not keep its own regions open.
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
        for link in closed {
            self.put_link(link, None);
        }
    }

    pub(crate) fn links_of(&self, region: RegionId) -> Vec<Link> {
        let inward = self.index.sources.of(region).map(|source| Link { source, derived: region });
        inward.chain(self.view().derived_from(region).map(|derived| Link { source: region, derived })).collect()
    }

    /// Removes every link to or from `region`.
    pub(crate) fn unlink(&mut self, region: RegionId) {
        for link in self.links_of(region) {
            self.put_link(link, None);
        }
    }

    /// Removes every link of a region that is being emptied or deleted. If regions derived from it have links of their
    /// own, it asks the switch for a survey, so that those links are checked again.
    pub(crate) fn unlink_emptied(&mut self, region: RegionId) {
        let view = self.view();
        if view.derived_from(region).any(|derived| view.derived_from(derived).next().is_some()) {
            self.record(Change::Pending(Pending::Recheck(view.version), true));
        }
        self.unlink(region);
    }

    /// Replaces the outcome of a command that emptied a region with `Busy`, until the survey that
    /// [`Rack::unlink_emptied`] asked for has been applied.
    ///
    /// Otherwise a write that follows the reply could keep one of the remaining links alive. The real outcome is
    /// already cached, so the caller's retry only polls, and does not empty the region twice.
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
