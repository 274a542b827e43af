//! Checks that need the simulator's complete view of the rack. They see each commit as it happens, and the contents of
//! every replica at every moment.

use crate::consensus::Commit;
use crate::history::value_in;
use crate::parts::Part;
use crate::reports::Unreported;
use crate::{Rig, trace};
use fatewire_check::Promise;
use fatewire_check::record::{self, Copies, Death, NEVER, Nanos, RegionIndex, Span, TaskIndex};
use fatewire_control_state::query::EventKind;
use fatewire_wire::command::{Command, MoveRequest, MoveRoute, Refusal, Reply};
use fatewire_wire::copies::{GroupChange, NewTerm};
use fatewire_wire::domain::{Break, Verdict};
use fatewire_wire::view::{Change, Extent, GroupRow, PartKind, RegionRow, RegionState, TaskState, View};
use fatewire_wire::{Generation, GroupId, Identity, Incarnation, MapId, RegionId, Version};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Observer {
    /// The rows as they were before the commit that is being observed.
    pub before: View,
    pub last_event: u64,
    pub regions: BTreeMap<RegionIndex, RegionId>,
    pub unreported: Unreported,
    /// The parts that were alive when the latest switch replaced another.
    inherited: BTreeSet<Incarnation>,
    /// Volumes that have lost unflushed writes.
    rolled_back: BTreeSet<RegionIndex>,
    /// The generations of regions that were lost, and that a copy which lacks writes has brought back as tainted.
    pub stale: BTreeSet<(RegionId, Generation)>,
    /// The volumes that have not been flushed since one of their tasks died with its processor, each with the version
    /// of that death.
    unaccounted: BTreeMap<RegionId, Version>,
    /// The number of faults on storage blades so far, and the time at which the last one began or ended.
    pub storage_faults: (usize, Nanos),
    /// Whether a storage blade has ended without a chance to sync its disk.
    pub storage_crashed: bool,
    /// Whether a page on some disk has been corrupted.
    pub rotted: bool,
    /// Whether some disk has been wiped, rolled back or corrupted.
    pub disk_damaged: bool,
    /// Whether the controller's log has gone back.
    pub log_went_back: bool,
    /// See [`Rig::keep_operator_away`].
    pub is_operator_away: bool,
    /// Counts the interesting events that have happened, so that tests can check that the runs reach them.
    pub coverage: BTreeMap<&'static str, u64>,
}

fn maps(task: &record::Task, region: RegionIndex) -> bool {
    task.mappings.iter().any(|mapping| mapping.region == region)
}

/// Returns the number in a task's or region's name, such as `t3` or `r0`.
fn index_in(name: &str) -> usize {
    name[1..].parse().expect("the rig made this name")
}

/// The numbers in `names`, without the movable service and its region, which keep their own record.
fn recorded(names: &[String]) -> impl Iterator<Item = usize> {
    names.iter().filter(|name| *name != crate::moves::SERVICE).map(|name| index_in(name))
}

impl Rig {
    pub(crate) fn cover(&mut self, what: &'static str) {
        *self.observer.coverage.entry(what).or_default() += 1;
    }

    pub(crate) fn observe_commit(&mut self, commit: &Commit) {
        let Commit { command, outcome, update, .. } = commit;
        trace::log_commit(commit);
        if matches!(outcome, Err(Refusal::Full(_))) {
            self.cover("refusals for want of room");
        } else if matches!(outcome, Err(Refusal::Stale(_))) {
            self.cover("stale proposals");
        }
        if let (Command::Flushed { volumes, .. }, Ok(_)) = (command, outcome) {
            self.observer.unaccounted.retain(|id, since| !volumes.iter().any(|(it, at)| it == id && at >= since));
        }
        if update.changes.is_empty() {
            return;
        }
        if update.changes.iter().any(|change| matches!(change, Change::Era(_))) {
            self.observe_hold();
            if self.view().era.seal.is_some() && self.observer.before.era.seal.is_none() {
                self.observe_seal(commit);
            }
        }
        let condemns = update.changes.iter().any(|change| matches!(change, Change::Task(..)));
        let now = self.now();
        match (command, outcome) {
            (Command::Create(spec), _) => {
                let id = self.view().regions.keys().last().copied();
                self.observer.regions.extend(id.map(|id| (index_in(&spec.name.name), id)));
            }
            (Command::AddTask { .. }, Ok(Reply::Admitted(admission))) => {
                let private = self.task(index_in(&admission.name)).private;
                self.observer.regions.extend(private.zip(admission.private.as_ref().map(|it| it.region)));
            }
            (Command::Untaint(name) | Command::Reset(name), _) => {
                let region = &mut self.history.borrow_mut().record.regions[index_in(&name.name)];
                region.healed.push(Span::at(now));
                if matches!(command, Command::Reset(_)) {
                    region.emptied.push(Span::at(now));
                }
            }
            (Command::ChangeGroup { group, change: GroupChange::Term(NewTerm { members, exposed, .. }), .. }, _) => {
                let before = &self.observer.before.groups[group];
                if exposed.is_some() {
                    self.cover(if condemns {
                        "watermark queries that ended tasks"
                    } else {
                        "watermark queries that ended none"
                    });
                    self.observe_restart(*group, condemns);
                } else if before.floor.is_some() && !before.is_new() && !before.members.contains(&members[0]) {
                    self.observe_restart(*group, false);
                }
            }
            (Command::ChangeGroup { group, change: GroupChange::Fork(sides), .. }, _) => {
                self.cover("forks");
                let is_due = self.observer.disk_damaged || self.observer.log_went_back;
                let complaint = || format!("group {group} has forked, and nothing went back: {sides}");
                self.history.borrow_mut().record.expect(Promise::Resumes, is_due, complaint);
            }
            (Command::ChangeGroup { group, change: GroupChange::Doubt(members), .. }, _) => {
                self.observe_doubt(*group, members)
            }
            (Command::FinishRebuild { .. }, _) => {
                self.cover("copies rebuilt");
                let sown: u64 = self.parts.iter().map(|part| part.disk.take_sown()).sum();
                (0..sown).for_each(|_| self.cover("copies begun with a seed"));
            }
            (Command::Balance { request: MoveRequest { route: MoveRoute::Pipeline { .. }, .. }, .. }, _) => {
                self.cover("regions moved off a busy pipeline");
            }
            (Command::Balance { .. }, _) => self.cover("regions moved off a busy blade"),
            (Command::Promote { replacing, .. }, _) if replacing.0 > 0 => {
                self.cover("switch failovers");
                self.observer.inherited =
                    self.view().parts.keys().filter_map(|part| self.view().incarnation(*part)).collect();
            }
            (Command::Survey { .. }, _) => {
                for change in &update.changes {
                    if let Change::Link(_, maker) = change {
                        self.cover(if maker.is_some() { "links made" } else { "links whose sources closed" });
                    }
                }
            }
            (Command::Declare { proposal, .. }, _) => {
                for how in proposal.held.broken.values() {
                    if matches!(how, Break::Derived(_)) {
                        self.cover("regions tainted through a link");
                    }
                }
                for (incarnation, verdict) in &proposal.seeds.parts {
                    self.check_cause_of_death(*incarnation, verdict);
                }
            }
            _ => {}
        }
        self.observe_hosts(commit);
        self.observe_deaths(commit);
        self.observer.before.apply(update);
    }

    /// Returns the part, if `incarnation` is alive in `view`, is the part's latest process, and is running or paused.
    pub(crate) fn holder(&self, view: &View, incarnation: Incarnation) -> Option<&Part> {
        let row = view.alive(incarnation)?;
        Some(&self.parts[self.part(&row.name)])
            .filter(|part| part.boot == row.boot && self.world.is_alive(part.process))
    }

    fn check_cause_of_death(&self, incarnation: Incarnation, verdict: &Verdict) {
        if let Some(part) = self.holder(&self.observer.before, incarnation).filter(|part| part.kind != PartKind::Switch)
        {
            self.history.borrow_mut().record.expect(Promise::ExactDomain, part.had_fault, || {
                format!("{} was declared dead ({verdict}), and nothing was wrong with it", part.name)
            });
        }
    }

    /// Checks a volume's group that has restarted from its disks, and returns the volume's index.
    ///
    /// The volume may roll back only if no task that had used it survives. Tasks may be failed for lost writes only if
    /// some copy had more writes than the chosen one, if the operator chose it, or if what some task had seen can no longer
    /// be found out. `condemns` says that the commit failed tasks.
    fn observe_restart(&mut self, group: GroupId, condemns: bool) {
        let row @ &GroupRow { region: id, replicas: copies, floor, .. } = &self.view().groups[&group];
        let before = &self.observer.before.groups[&group];
        let [old, new] = [before.floor, floor].map(Option::unwrap_or_default);
        // Writes may go on in a term before the floor has it.
        let lineage = self.parts[self.part(&self.view().parts[&row.members[0].part].name)].disk.lineage(group);
        let mut terms = lineage.iter().skip_while(|term| term.id != old.term);
        let shorter = terms.any(|term| self.parts.iter().any(|part| part.disk.reached(group, term.id) > new.seq));
        let forked = before.chosen.is_some();
        self.cover("volumes restarted from their disks");
        // No task maps a snapshot.
        let Some((&volume, _)) = self.observer.regions.iter().find(|(_, it)| **it == id) else { return };
        let view = self.consensus.rack.view();
        let mappings = view.mappings.iter().filter(|(_, row)| row.region == id);
        let mut survivors = mappings.filter(|(_, row)| view.tasks[&row.task].state == TaskState::Running);
        let used = |mapping: &MapId| self.tasks.iter().any(|task| task.client.borrow().was_attached(*mapping, group));
        let may_go_back = !survivors.any(|(mapping, _)| used(mapping));
        let record = &mut self.history.borrow_mut().record;
        let mut users = record.tasks.iter().zip(&self.tasks).filter(|(it, _)| maps(it, volume));
        let unknowable = self.observer.unaccounted.contains_key(&id)
            || users.any(|(_, task)| task.client.borrow().lacks_watermarks());
        if may_go_back {
            record.regions[volume].rollbacks.push(Span::at(self.now()));
        }
        if condemns {
            let complaint = || format!("r{volume} lost writes with fewer faults than copies");
            // After a cold start, a copy that has kept running cannot show that the others did not go on without it.
            let needed = if self.observer.before.groups[&group].inherited { 1 } else { copies.into() };
            record.expect(Promise::ExactDomain, self.observer.storage_faults.0 >= needed, complaint);
            let complaint = || format!("r{volume} is said to have lost writes, and no storage blade crashed");
            record.expect(Promise::ExactDomain, self.observer.storage_crashed, complaint);
            let complaint = || format!("r{volume} is said to have lost writes, and has all that any copy ever had");
            record.expect(Promise::ExactDomain, shorter || forked || unknowable, complaint);
            self.observer.rolled_back.insert(volume);
        }
    }

    /// Checks that a region is in doubt only if it has lost a blade together with a majority and the switch's lease, and
    /// adds its break to the history.
    fn observe_doubt(&mut self, group: GroupId, members: &[Incarnation]) {
        self.cover("regions in doubt after a cold start");
        let GroupRow { region: id, inherited, .. } = self.observer.before.groups[&group];
        let (&region, _) = self.observer.regions.iter().find(|(_, it)| **it == id).expect("the rig made this region");
        let has_lost_a_blade = self.parts(PartKind::Memory).into_iter().any(|blade| self.has_died(blade));
        let is_due = (inherited || self.observer.before.groups[&group].is_missing()) && has_lost_a_blade
            || self.observer.log_went_back;
        let complaint = || format!("r{region} is in doubt for no reason");
        self.history.borrow_mut().record.expect(Promise::WritesSurvive, is_due, complaint);
        let RegionRow { state, generation, .. } = self.observer.before.regions[&id].clone();
        if matches!(state, RegionState::Lost(_)) && !self.observer.log_went_back {
            let last_write = self.parts.iter().map(|part| part.disk.last_write(group)).max().unwrap_or(0);
            let copy_of = |member: &Incarnation| self.holder(self.view(), *member)?.disk.copy(group);
            if members.first().and_then(copy_of).is_some_and(|copy| copy.position.seq < last_write) {
                self.observer.stale.insert((id, generation));
                self.cover("lost regions that an old copy brought back");
            } else if !members.is_empty() {
                self.cover("lost regions that their latest copy brought back");
            }
        }
        self.record_undeclared_taint(region);
    }

    fn record_undeclared_taint(&mut self, region: RegionIndex) {
        self.observer.rolled_back.insert(region);
        let (parts, copies, unheard, tasks) = Default::default();
        let (declared, rolled_back, regions) = (Span::at(self.now()), vec![region], vec![region]);
        self.history.borrow_mut().record.deaths.push(Death {
            declared,
            parts,
            copies,
            rolled_back,
            unheard,
            tasks,
            regions,
        });
    }

    /// Adds what a seal ends to the history: every task, as if it had crashed, and the regions that were sound.
    fn observe_seal(&mut self, commit: &Commit) {
        self.cover("seals");
        for task in self.history.borrow_mut().record.tasks.iter_mut().filter(|task| task.closed.end == NEVER) {
            task.crashed = task.crashed.min(self.now());
        }
        let is_tainted = |id: &RegionId| {
            commit.update.changes.iter().any(|it| matches!(it, Change::Region(other, _) if other == id))
        };
        let regions: Vec<_> =
            self.observer.regions.iter().filter(|(_, id)| is_tainted(id)).map(|(index, _)| *index).collect();
        regions.into_iter().for_each(|region| self.record_undeclared_taint(region));
    }

    /// Whether a task had ended before a log that forgot that ends it again.
    fn had_ended(&self, task: TaskIndex) -> bool {
        let record = &self.history.borrow().record;
        let was_declared = record.deaths.iter().any(|death| death.tasks.contains(&task));
        self.observer.log_went_back && (was_declared || record.tasks[task].closed.end != NEVER)
    }

    /// Adds a declaration to the history, as `fatewire events` would show it, and checks that the failed tasks'
    /// programs were frozen.
    fn observe_deaths(&mut self, commit: &Commit) {
        let events = self.consensus.rack.events(&Identity::Operator, self.observer.last_event);
        self.observer.last_event = events.last().map_or(self.observer.last_event, |event| event.seq);
        let declared: Vec<_> = events.iter().filter(|event| event.event == EventKind::Declared).collect();
        let Some(first) = declared.first() else { return };
        let tasks: Vec<TaskIndex> = recorded(&first.tasks).filter(|it| !self.had_ended(*it)).collect();
        let took_its_edges = self.ends_unreported_processor(&commit.command);
        let death = Death {
            declared: Span::at(self.now()),
            parts: declared.iter().filter_map(|event| event.part.clone()).collect(),
            copies: self
                .observer
                .regions
                .iter()
                .filter_map(|(region, id)| Some((*region, self.copies_before(*id)?)))
                .collect(),
            rolled_back: self.observer.rolled_back.iter().copied().collect(),
            unheard: self
                .observer
                .regions
                .iter()
                .filter(|(_, id)| took_its_edges && self.unheard(**id))
                .map(|(region, _)| *region)
                .collect(),
            tasks: tasks.clone(),
            regions: recorded(&first.regions).collect(),
        };
        self.cover("declarations");
        for (volume, id) in &self.observer.regions {
            let lost_its_processor = |task: &record::Task| maps(task, *volume) && death.parts.contains(&task.processor);
            if self.history.borrow().record.tasks.iter().any(lost_its_processor) {
                self.observer.unaccounted.insert(*id, commit.update.version);
            }
        }
        let tainted = |change: &&Change| matches!(change, Change::Region(_, Some(row)) if matches!(row.state, RegionState::Tainted(_)));
        for _ in commit.update.changes.iter().filter(tainted) {
            self.cover("regions tainted");
        }
        for task in tasks {
            self.cover("tasks failed");
            let runs =
                self.world.is_running(self.tasks[task].process) && self.tasks[task].client.borrow().program_runs();
            let complaint = || format!("t{task}'s program was not frozen when it was declared dead");
            self.history.borrow_mut().record.expect(Promise::PromptNotice, !runs, complaint);
        }
        self.history.borrow_mut().record.deaths.push(death);
    }

    /// Whether `command` declares a processor dead that ran under an earlier switch, and never reported to this one.
    fn ends_unreported_processor(&self, command: &Command) -> bool {
        let Command::Declare { switch, proposal } = command else { return false };
        let Observer { before, inherited, unreported, .. } = &self.observer;
        proposal.seeds.parts.keys().any(|part| {
            before.alive(*part).is_some_and(|row| row.kind == PartKind::Processor)
                && inherited.contains(part)
                && unreported.borrow().contains(&(*switch, *part))
        })
    }

    /// Whether the region is lost, or every copy of one of its extents may have been unreachable for the switch.
    fn unheard(&self, region: RegionId) -> bool {
        let view = &self.observer.before;
        let silent = |incarnation: &Incarnation| self.holder(view, *incarnation).is_none_or(|part| part.had_fault);
        let mut groups = view.groups.values().filter(|row| row.region == region);
        let is_lost = view.regions.get(&region).is_some_and(|row| matches!(row.state, RegionState::Lost(_)));
        is_lost || groups.any(|row| row.members.iter().all(silent))
    }

    fn copies_before(&self, region: RegionId) -> Option<Copies> {
        let view = &self.observer.before;
        let row = view.regions.get(&region).filter(|row| !matches!(row.state, RegionState::Lost(_)));
        let groups = || row.into_iter().flat_map(|row| &row.extents).map(|it| &view.groups[&it.group]);
        // A dead storage blade stays in the group's row, and its next incarnation has no valid copy until it has caught
        // up. So only live incarnations count.
        let name = |incarnation: &Incarnation| Some(view.alive(*incarnation)?.name.clone());
        groups().next().map(|_| Copies {
            whole: groups().map(|group| group.members.iter().filter_map(name).collect()).collect(),
            building: groups().filter_map(|group| name(&group.rebuild_target?)).collect(),
            outdated: false,
        })
    }

    /// Checks that no live replica of a memory region is older than what a client has just seen.
    pub(crate) fn audit_copies(&mut self) {
        let (history, view) = (&mut *self.history.borrow_mut(), self.consensus.rack.view());
        while let Some(cell @ (region, half)) = history.to_audit.pop() {
            let row = self.observer.regions.get(&region).and_then(|id| view.regions.get(id));
            let Some(extent) = row.and_then(|row| Extent::find(&row.extents, half / 2)) else { continue };
            let page = u32::try_from(half / 2 - extent.first).expect("within an extent");
            let members = &view.groups[&extent.group].members;
            let members = members.iter().filter_map(|incarnation| self.holder(view, *incarnation));
            for part in members.filter(|part| part.kind == PartKind::Memory) {
                // A corrupt page must be one that a fault has hit, and any checksum that it has kept must be a fresh value's.
                let lost = || part.disk.lost_image(extent.group, page, self.parts.iter().map(|it| &it.disk));
                let value = match part.disk.peek(extent.group, page) {
                    Some(Some(image)) => Some(value_in(&*image, cell)),
                    Some(None) => match lost() {
                        Some(None) => continue,
                        image => image.flatten().map(|image| value_in(&*image, cell)),
                    },
                    None => Some(0),
                };
                let (fresh, at) =
                    (value.is_some_and(|it| history.is_fresh(cell, it)), fatewire_check::record::Clock(self.now()));
                history.record.expect(Promise::WritesSurvive, fresh, || {
                    format!(
                        "at {at} {} holds {value:?} in r{region} half-page {half}, and clients know better",
                        part.name
                    )
                });
            }
        }
    }
}
