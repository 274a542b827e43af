//! The advisory locks that tasks hold on regions and volumes.
//!
//! A lock belongs to a mapping, and counts for as long as its task may use that mapping. So a task that is only paused
//! or cut off keeps its locks, and one that is declared dead loses them as it is fenced.

use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::command::Refusal;
use fatewire_wire::command::lock::{Action, Lock};
use fatewire_wire::view::Change;
use fatewire_wire::{MapId, RegionId, TaskId};

/// The most locks of one mapping.
const LOCKS_MAX: usize = 1024;

/// The most locks of one tenant in a rack. Every snapshot contains them.
const LOCKS_PER_TENANT_MAX: usize = 16 * LOCKS_MAX;

/// Adds a lock whose range its owner does not hold, and joins it to the like ones that it touches.
fn add(locks: &mut Vec<Lock>, mut new: Lock) {
    locks.retain(|held| {
        let touches = held.last.checked_add(1) == Some(new.first) || new.last.checked_add(1) == Some(held.first);
        let joins = touches && (held.owner, held.is_exclusive) == (new.owner, new.is_exclusive);
        if joins {
            (new.first, new.last) = (new.first.min(held.first), new.last.max(held.last));
        }
        !joins
    });
    locks.push(new);
}

impl Rack {
    /// Forgets the locks on `region` whose mappings or tasks have ended, and returns how many are left.
    fn forget_ended_locks(&mut self, region: RegionId) -> usize {
        let (tasks, mappings) = (&self.state.tasks, &self.state.view.mappings);
        let Some(all) = self.state.locks.get_mut(&region) else { return 0 };
        all.retain(|id, locks| !locks.is_empty() && mappings.get(id).is_some_and(|row| tasks.contains_key(&row.task)));
        all.values().map(Vec::len).sum()
    }

    /// Whether a task has an exclusive lock on any part of `region`.
    pub(crate) fn is_locked_exclusively(&self, region: RegionId) -> bool {
        let is_live = |id| self.view().mappings.get(id).is_some_and(|row| self.state.tasks.contains_key(&row.task));
        let mut all = self.state.locks.get(&region).into_iter().flatten();
        all.any(|(id, locks)| is_live(id) && locks.iter().any(|it| it.is_exclusive && !it.owner.is_flock))
    }

    /// Whether the tenant of `region` may hold one more lock.
    fn has_room_for_lock(&mut self, region: RegionId) -> bool {
        let tenant = |region| self.state.regions.get(region).map(|it| &it.tenant);
        let own = Vec::from_iter(self.state.locks.keys().filter(|it| tenant(it) == tenant(&region)).copied());
        own.into_iter().map(|it| self.forget_ended_locks(it)).sum::<usize>() < LOCKS_PER_TENANT_MAX
    }

    /// Carries out a task's request, or returns a lock that is in its way.
    pub(crate) fn lock(
        &mut self,
        task: TaskId,
        mapping: MapId,
        action: Action,
        lock: Lock,
    ) -> CommandResult<Option<Lock>> {
        self.running(task)?;
        let Some(region) = self.view().mappings.get(&mapping).filter(|row| row.task == task).map(|row| row.region)
        else {
            return invalid(format!("the task has no mapping {mapping}"));
        };
        if lock.first > lock.last {
            return invalid("the lock's range is empty");
        }
        if action != Action::Release && self.may_lack_locks(region, task) {
            return Err(Refusal::Busy(
                "after the controller's cold start, it has yet to hear who else holds locks".into(),
            ));
        }
        let has_room = action == Action::Test || !self.has(Feature::BoundedLocks) || self.has_room_for_lock(region);
        self.forget_ended_locks(region);
        let all = self.state.locks.entry(region).or_default();
        let conflicts = |(id, held): &(MapId, Lock)| {
            (*id, held.owner) != (mapping, lock.owner)
                && held.owner.is_flock == lock.owner.is_flock
                && (held.is_exclusive || lock.is_exclusive)
                && held.overlaps(&lock)
        };
        let mut held = all.iter().flat_map(|(id, locks)| locks.iter().map(|held| (*id, *held)));
        let rival = held.find(conflicts).filter(|_| action != Action::Release);
        let mut outcome = Ok(rival.map(|(id, held)| if id == mapping { held } else { Lock { pid: 0, ..held } }));
        if rival.is_none() && action != Action::Test {
            let own = all.entry(mapping).or_default();
            let mut next: Vec<_> = own.iter().flat_map(|held| held.without(&lock)).collect();
            if action == Action::Take {
                add(&mut next, lock);
            }
            if next.len() > LOCKS_MAX {
                outcome = Err(Refusal::Full(format!("a task holds at most {LOCKS_MAX} locks on one file")));
            } else if next.len() > own.len() && !has_room {
                outcome = Err(Refusal::Full(format!("a tenant holds at most {LOCKS_PER_TENANT_MAX} locks in a rack")));
            } else {
                *own = next;
            }
        }
        if all.values().all(Vec::is_empty) {
            self.state.locks.remove(&region);
        }
        if action != Action::Test && outcome == Ok(None) {
            self.record(Change::Unlisted);
        }
        outcome
    }
}
