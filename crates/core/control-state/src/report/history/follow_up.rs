//! What follows from a declaration: its notices, and the rebuilding of the copies that it cost.
//!
//! The outcome is kept with the incident, because other events are dropped sooner and do not say which death they repair.

use super::History;
use crate::Rack;
use crate::migrate::RULES_OF_PROTOCOL_2;
use crate::query::EventKind;
use crate::rebuild::present;
use crate::state::count;
use fatewire_wire::view::Change;
use fatewire_wire::{GroupId, TaskId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The most incidents whose rebuilds are followed at once. Beyond that, the oldest says nothing of its rebuild.
const REBUILDS_FOLLOWED_MAX: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FollowUp {
    /// When a processor last confirmed one of its notices.
    pub confirmed_ns: Option<u64>,
    /// Failed tasks whose processor died before it confirmed a notice.
    pub unnotified: BTreeSet<TaskId>,
    pub rebuild: Option<Rebuild>,
}

/// What has become of the mirror groups that lost a copy and lived on. Those in none of these fields were deleted, or
/// got their old copy back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rebuild {
    pub groups: usize,
    pub waiting: BTreeSet<GroupId>,
    pub rebuilt: usize,
    /// Those that lost their last copy in a later death.
    pub lost: usize,
    /// When the last of them stopped waiting.
    pub ended_ns: Option<u64>,
}

/// Why a group no longer waits for a copy.
#[derive(Clone, Copy)]
pub(crate) enum CopyOutcome {
    Rebuilt,
    Lost,
    NotNeeded,
}

impl History {
    /// Stops waiting for a task's notice, which its processor has confirmed or now never will.
    pub fn settle_notice(&mut self, task: TaskId, is_confirmed: bool) {
        let Some(seq) = self.awaited.remove(&task) else { return };
        let Some(incident) = self.incidents.get_mut(&seq) else { return };
        incident.unconfirmed -= 1;
        if is_confirmed {
            incident.follow_up.confirmed_ns = Some(self.unix_ns);
        } else {
            incident.follow_up.unnotified.insert(task);
        }
        if incident.unconfirmed == 0 {
            let text = match incident.follow_up.unnotified.len() {
                0 => "every failed task has had its notice".to_owned(),
                missed => format!("no notice is outstanding; {} died with a processor first", count(missed, "task")),
            };
            self.note(EventKind::Notified, text).follows = Some(seq);
        }
    }

    /// Follows the rebuilding of `groups` for the newest incident.
    fn await_copies(&mut self, groups: BTreeSet<GroupId>) {
        let Some((seq, incident)) = self.incidents.iter_mut().next_back() else { return };
        incident.follow_up.rebuild = Some(Rebuild { groups: groups.len(), waiting: groups, ..Rebuild::default() });
        self.rebuilding.insert(*seq);
        if self.rebuilding.len() > REBUILDS_FOLLOWED_MAX
            && let Some(oldest) = self.rebuilding.pop_first().and_then(|seq| self.incidents.get_mut(&seq))
        {
            oldest.follow_up.rebuild = None;
        }
    }

    /// Notes for every incident that `group` no longer waits for a copy.
    pub fn settle_copy(&mut self, group: GroupId, outcome: CopyOutcome) {
        self.rebuilding.retain(|seq| {
            let Some(rebuild) = self.incidents.get_mut(seq).and_then(|it| it.follow_up.rebuild.as_mut()) else {
                return false;
            };
            if rebuild.waiting.remove(&group) {
                match outcome {
                    CopyOutcome::Rebuilt => rebuild.rebuilt += 1,
                    CopyOutcome::Lost => rebuild.lost += 1,
                    CopyOutcome::NotNeeded => {}
                }
            }
            rebuild.ended_ns = rebuild.waiting.is_empty().then_some(self.unix_ns);
            rebuild.ended_ns.is_none()
        });
    }
}

impl Rack {
    pub(crate) fn lacks_a_copy(&self, id: GroupId) -> bool {
        self.view().groups.get(&id).is_some_and(|row| present(&self.state, row).count() < row.replicas.into())
    }

    /// Starts to follow those of `groups` that the newest incident has left short of a copy.
    pub(crate) fn follow_rebuild(&mut self, mut groups: BTreeSet<GroupId>) {
        groups.retain(|id| self.lacks_a_copy(*id));
        if !groups.is_empty() && self.follows(RULES_OF_PROTOCOL_2) {
            self.state.history.await_copies(groups);
        }
    }

    /// Stops waiting for the groups that the present command has deleted, or made whole without a rebuild.
    pub(crate) fn settle_needless_rebuilds(&mut self) {
        if self.state.history.rebuilding.is_empty() {
            return;
        }
        let changed = self.changes.iter().filter_map(|it| if let Change::Group(id, _) = it { Some(*id) } else { None });
        for id in changed.filter(|id| !self.lacks_a_copy(*id)).collect::<Vec<_>>() {
            self.state.history.settle_copy(id, CopyOutcome::NotNeeded);
        }
    }
}
