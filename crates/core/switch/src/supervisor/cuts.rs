//! Carries out the [cuts](fatewire_wire::cut) that the controller has recorded, one at a time for each volume.

use super::Base;
use super::groups::Groups;
use super::processors::Processors;
use crate::group::CutOrder;
use crate::mail::{CutStep, Mail, Message};
use fatewire_wire::command::{Command, Outcome};
use fatewire_wire::controller::RequestId;
use fatewire_wire::cut::{CutEnd, CutRow, Offshoot, VolumeNews};
use fatewire_wire::view::{TaskState, View};
use fatewire_wire::{GroupId, Io, RegionId, SwitchEpoch, TaskId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How soon a mount is asked again, or a volume that did not serve is tried again.
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// How long a backup's cut waits for a mount or an extent, before it names that volume so that the others can be saved.
const BACKUP_PATIENCE: Duration = Duration::from_secs(45);

/// The least of that time which mounts and databases get, if a cut follows one that was cancelled.
const PATIENCE_MIN: Duration = Duration::from_secs(5);

enum Stage {
    /// These mounts have yet to write their caches, and are asked at this time. Mapped databases end their transactions.
    WritingCaches(BTreeSet<TaskId>, Time),
    /// An attempt begins at this time.
    Due(Time),
    /// These groups have yet to hold their writes.
    Holding(BTreeSet<GroupId>),
    Cloning(BTreeMap<GroupId, Offshoot>),
    /// The controller is told, by this request once it has been sent.
    Ending(CutEnd, Option<RequestId>),
}

struct Cut {
    row: CutRow,
    /// Tells the groups' answers from those to earlier attempts, at this cut or another.
    attempt: u64,
    stage: Stage,
    /// The groups that could not be held in that attempt.
    failed: BTreeSet<GroupId>,
    patient_until: Time,
    began: Time,
}

impl Cut {
    fn new(row: &CutRow, stage: Stage, began: Time, patient_until: Time) -> Self {
        Self { row: row.clone(), attempt: 0, stage, failed: BTreeSet::new(), patient_until, began }
    }

    fn old_groups(&self) -> impl Iterator<Item = GroupId> {
        self.row.all_groups().map(|(old, _)| old)
    }

    /// The stage that ends the cut because of the volumes for which `reason` has one, if there are any.
    fn blame(&self, reason: impl Fn(&CutRow) -> Option<String>) -> Option<Stage> {
        let reasons: BTreeMap<_, _> = self.row.volumes().filter_map(|it| Some((it.source, reason(it)?))).collect();
        (!reasons.is_empty()).then_some(Stage::Ending(CutEnd::Hindered(reasons), None))
    }

    /// Blames the volumes for which the cut still waits.
    fn lose_patience(&self, groups: &Groups) -> Option<Stage> {
        let is_out = |(old, _): &(GroupId, GroupId)| self.failed.contains(old) || groups.owner(*old).is_none();
        self.blame(|volume| match &self.stage {
            Stage::WritingCaches(mounts, _) if volume.mount.is_some_and(|it| mounts.contains(&it)) => {
                Some(format!("its mount has not written its cache within {BACKUP_PATIENCE:?}"))
            }
            Stage::WritingCaches(..) if volume.awaits_journal => Some(format!(
                "SQLite has not ended its transaction within {BACKUP_PATIENCE:?}, and its journal is not in the volume"
            )),
            Stage::Due(_) if volume.groups.iter().any(is_out) => {
                Some("one of its extents does not serve; `fatewire status` shows why".into())
            }
            _ => None,
        })
    }

    fn is_under_way(&self) -> bool {
        matches!(self.stage, Stage::Holding(_) | Stage::Cloning(_))
    }

    /// Whether every group can be reached. One that is moving between pipelines cannot.
    fn is_within_reach(&self, groups: &Groups) -> bool {
        self.old_groups().all(|old| groups.owner(old).is_some())
    }

    fn order(&self, groups: &Groups, order: impl Fn(GroupId) -> CutOrder, io: &mut impl Io<Mail>) {
        for (old, new) in self.row.all_groups() {
            groups.tell(old, Message::Cut(old, self.attempt, order(new)), io);
        }
    }

    fn give_up(&mut self, groups: &Groups, next: Stage, io: &mut impl Io<Mail>) {
        self.order(groups, |_| CutOrder::Release, io);
        self.stage = next;
    }
}

pub struct Cuts {
    cuts: BTreeMap<RegionId, Cut>,
    attempts: u64,
    /// The deadline of each backup's task. The deletion of any of its volumes cancels a cut, which must not renew that.
    deadlines: BTreeMap<TaskId, Time>,
}

fn unrefused(view: &View) -> impl Iterator<Item = (&RegionId, &CutRow)> {
    view.cuts.iter().filter(|(_, row)| !row.is_refused())
}

impl Cuts {
    /// The last switch may have used the ids of any cut that is under way.
    pub fn inherit(view: &View) -> Self {
        let interrupted = |row| Cut::new(row, Stage::Ending(CutEnd::Interrupted, None), Time::NEVER, Time::NEVER);
        Self {
            cuts: unrefused(view).map(|(id, row)| (*id, interrupted(row))).collect(),
            attempts: 0,
            deadlines: BTreeMap::new(),
        }
    }

    pub fn cache_written(&mut self, task: TaskId, id: RegionId) {
        if let Some(Cut { stage: Stage::WritingCaches(mounts, _), .. }) = self.cuts.get_mut(&id) {
            mounts.remove(&task);
        }
    }

    pub fn step(
        &mut self,
        now: Time,
        (group, attempt): (GroupId, u64),
        step: CutStep,
        groups: &Groups,
        io: &mut impl Io<Mail>,
    ) {
        let Some(cut) = self.cuts.values_mut().find(|it| it.attempt == attempt) else { return };
        if matches!(step, CutStep::Failed) {
            cut.failed.insert(group);
        }
        if !cut.is_under_way() {
            return;
        }
        let is_within_reach = |awaited: &BTreeSet<_>| awaited.len() > 1 || cut.is_within_reach(groups);
        let may_go_on = !matches!(&cut.stage, Stage::Holding(awaited) if !is_within_reach(awaited));
        match (&mut cut.stage, step) {
            (Stage::Holding(awaited), CutStep::Held) if may_go_on => {
                if awaited.remove(&group) && awaited.is_empty() {
                    cut.order(groups, CutOrder::Clone, io);
                    cut.stage = Stage::Cloning(BTreeMap::new());
                }
            }
            (Stage::Cloning(made), CutStep::Cloned(offshoot)) => {
                made.insert(group, offshoot);
                if made.len() == cut.row.volumes().map(|it| it.groups.len()).sum() {
                    let offshoots = cut.row.all_groups().filter_map(|(old, _)| made.remove(&old)).collect();
                    cut.stage = Stage::Ending(CutEnd::Taken(offshoots), None);
                }
            }
            (_, CutStep::Refused(why)) => {
                let ending = cut.blame(|it| it.groups.iter().any(|(old, _)| *old == group).then(|| why.clone()));
                cut.give_up(groups, ending.expect("the attempt has only the cut's groups"), io);
            }
            (Stage::Holding(_), _) => cut.give_up(groups, Stage::Due(now + RETRY_DELAY), io),
            _ => cut.give_up(groups, Stage::Ending(CutEnd::Interrupted, None), io),
        }
    }

    pub fn answered(&mut self, id: RequestId, outcome: &Outcome) {
        for cut in self.cuts.values_mut().filter(|_| outcome.is_err()) {
            if let Stage::Ending(_, request) = &mut cut.stage {
                request.take_if(|it| *it == id);
            }
        }
    }

    /// Follows the rows, and takes the steps that are due. Returns the time at which to call again.
    pub fn tick(
        &mut self,
        now: Time,
        base: &mut Base,
        switch: SwitchEpoch,
        (groups, processors): (&Groups, &Processors),
        io: &mut impl Io<Mail>,
    ) -> Time {
        let view = base.uplink.view();
        for (_, cut) in self.cuts.extract_if(.., |id, _| view.cuts.get(id).is_none_or(CutRow::is_refused)) {
            if cut.is_under_way() {
                cut.order(groups, |_| CutOrder::Release, io);
            }
        }
        self.deadlines.retain(|holder, _| view.tasks.contains_key(holder));
        for (id, row) in unrefused(view) {
            self.cuts.entry(*id).or_insert_with(|| {
                let stage = Stage::WritingCaches(row.volumes().filter_map(|it| it.mount).collect(), now);
                let deadline = row.holder.map(|it| *self.deadlines.entry(it).or_insert(now + BACKUP_PATIENCE));
                Cut::new(row, stage, now, deadline.unwrap_or(Time::NEVER))
            });
        }
        let under_way = self.cuts.values().filter(|it| it.is_under_way());
        let mut busy: BTreeSet<_> = under_way.flat_map(|cut| cut.row.volumes().map(|it| it.source)).collect();
        let mut due = Time::NEVER;
        for (id, cut) in &mut self.cuts {
            let view = base.uplink.view();
            if let Stage::WritingCaches(mounts, at) = &mut cut.stage {
                cut.row.clone_from(&view.cuts[id]);
                // A mount that has ended has written its cache, or lost it.
                mounts.retain(|it| view.tasks.get(it).is_some_and(|row| row.state == TaskState::Running));
                if mounts.is_empty() && !cut.row.awaits_journals() {
                    cut.stage = Stage::Due(now);
                } else if *at <= now {
                    mounts.iter().for_each(|task| processors.tell(view, *task, VolumeNews::WriteCache(*id), io));
                    *at = now + RETRY_DELAY;
                }
            }
            // All the answers to the last attempt have come by the time that the next is due.
            if cut.patient_until <= now
                && !matches!(cut.stage, Stage::Due(at) if at > now)
                && !matches!(cut.stage, Stage::WritingCaches(..) if now < cut.began + PATIENCE_MIN)
                && let Some(ending) = cut.lose_patience(groups)
            {
                cut.row.holder.map(|it| self.deadlines.remove(&it));
                cut.stage = ending;
            }
            let sources = || cut.row.volumes().map(|it| it.source);
            match cut.stage {
                Stage::Due(at) if at > now => {}
                Stage::Due(_) if cut.is_within_reach(groups) && sources().all(|it| !busy.contains(&it)) => {
                    busy.extend(sources());
                    self.attempts += 1;
                    cut.attempt = self.attempts;
                    cut.failed.clear();
                    cut.order(groups, |_| CutOrder::Hold, io);
                    cut.stage = Stage::Holding(cut.old_groups().collect());
                }
                Stage::Due(_) => cut.stage = Stage::Due(now + RETRY_DELAY),
                Stage::Ending(ref end, ref mut request @ None) => {
                    *request = Some(base.uplink.propose(now, Command::EndCut { switch, cut: *id, end: end.clone() }));
                }
                _ => {}
            }
            if let Stage::WritingCaches(_, at) | Stage::Due(at) = cut.stage {
                due = due.min(at);
            }
        }
        due
    }
}
