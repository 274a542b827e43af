//! The advisory locks that tasks hold on regions and volumes.
//!
//! A lock belongs to a mapping, and counts for as long as its task may use that mapping. So a task that is only paused
//! or cut off keeps its locks, and one that is declared dead loses them as it is fenced.

use crate::{CommandResult, Rack, invalid};
use fatewire_wire::command::Refusal;
use fatewire_wire::command::lock::{Action, Lock};
use fatewire_wire::view::Change;
use fatewire_wire::{MapId, TaskId};

/// The most locks of one mapping.
const LOCKS_MAX: usize = 1024;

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
    /// Carries out a task's request, or returns a lock that is in its way.
    pub(crate) fn lock(
        &mut self,
        task: TaskId,
        mapping: MapId,
        action: Action,
        lock: Lock,
    ) -> CommandResult<Option<Lock>> {
        self.running(task)?;
        let (tasks, mappings) = (&self.state.tasks, &self.state.view.mappings);
        let Some(region) = mappings.get(&mapping).filter(|row| row.task == task).map(|row| row.region) else {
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
        let all = self.state.locks.entry(region).or_default();
        all.retain(|id, locks| !locks.is_empty() && mappings.get(id).is_some_and(|row| tasks.contains_key(&row.task)));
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
            if next.len() <= LOCKS_MAX {
                *own = next;
            } else {
                outcome = Err(Refusal::Full(format!("a task holds at most {LOCKS_MAX} locks on one file")));
            }
        }
        if all.values().all(Vec::is_empty) {
            self.state.locks.remove(&region);
        }
        if action != Action::Test && outcome == Ok(None) {
            self.record(Change::Locks);
        }
        outcome
    }
}
