//! Decides when a task that has asked to queue may start: once the pool has room for the size that it expects.
//!
//! A task that has started counts for that size until it ends, so those behind it need not see it grow first. Each tenant's tasks
//! start in order. Every arbiter finds the same ones, so no two give out the same room.

use crate::law::Group;
use crate::ledger::Entry;
use std::collections::BTreeSet;

/// What the pool, or a group within it, has for queued tasks.
struct Room {
    /// The limit beyond the floors, and what is left of that.
    lendable: i64,
    left: i64,
}

impl Room {
    fn new<'a>(members: impl Iterator<Item = &'a Entry> + Clone, limit: i64) -> Self {
        // One that expects more than there can be starts once it would have all to itself, even if floors take all of that.
        let lendable = (limit - members.clone().map(|it| it.claim.floor).sum::<i64>()).max(1);
        let whole = Self { lendable, left: lendable };
        let lent = members.filter(|it| !it.is_queued).map(|it| (it.claim.used - it.claim.floor).max(whole.loan(it)));
        Self { left: lendable - lent.sum::<i64>(), ..whole }
    }

    /// The loan that a task expects of it.
    fn loan(&self, task: &Entry) -> i64 {
        (task.expected - task.claim.floor).min(self.lendable).max(0)
    }
}

/// The places of the queued tasks that may start now, in a pool of `total` and in each of the `groups` that they are in.
pub(crate) fn starters(entries: &[(usize, Entry)], groups: &[Group], total: i64) -> Vec<usize> {
    let entry = |member: &usize| &entries[*member].1;
    let mut queued = Vec::from_iter((0..entries.len()).filter(|it| entry(it).is_queued && !entry(it).claim.is_stuck));
    if queued.is_empty() {
        return Vec::new();
    }
    queued.sort_by_key(|it| (entry(it).arrived, entry(it).task));
    let (all, mut blocked) = (Vec::from_iter(0..entries.len()), BTreeSet::new());
    let limits = groups.iter().map(|it| (&it.members, it.limit)).chain([(&all, total)]);
    let mut rooms =
        Vec::from_iter(limits.map(|(members, limit)| (members, Room::new(members.iter().map(entry), limit))));
    queued.retain(|member| {
        let (task, own) =
            (entry(member), rooms.iter_mut().filter(|(members, _)| members.binary_search(member).is_ok()));
        let (tenant, own) = ((task.rack, task.tenant), Vec::from_iter(own.map(|(_, room)| room)));
        let starts = task.expected > 0
            && !blocked.contains(&tenant)
            && own.iter().all(|room| room.loan(task) <= room.left.max(0));
        if starts {
            own.into_iter().for_each(|room| room.left -= room.loan(task));
        } else {
            blocked.insert(tenant);
        }
        starts
    });
    queued.iter().map(|member| entries[*member].0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::law::Claim;
    use crate::ledger::Arrival;
    use fatewire_wire::pool::Bound;
    use fatewire_wire::{TenantId, Time};

    fn running(used: i64, expected: i64) -> Entry {
        Entry { expected, claim: Claim { floor: 10, used, ..Claim::default() }, ..Entry::default() }
    }

    fn queued(tenant: u64, began: u64, expected: i64) -> Entry {
        Entry {
            is_queued: true,
            tenant: TenantId(tenant),
            arrived: Arrival::at(Time(began << 20)),
            ..running(1, expected)
        }
    }

    fn start(entries: &[Entry]) -> Vec<usize> {
        starters(&Vec::from_iter(entries.iter().copied().enumerate()), &[], 100)
    }

    #[test]
    fn tasks_start_in_order_while_they_fit_beside_what_others_use_or_expect() {
        assert_eq!(start(&[queued(1, 3, 40), queued(1, 1, 40), queued(1, 2, 40)]), [1, 2]);
        assert_eq!(start(&[running(60, 0), queued(1, 1, 40)]), [1]);
        assert_eq!(start(&[running(61, 0), queued(1, 1, 40)]), [0; 0]);
        assert_eq!(start(&[running(1, 61), queued(1, 1, 40)]), [0; 0]);
    }

    #[test]
    fn a_task_that_does_not_fit_holds_up_only_its_own_tenant() {
        assert_eq!(start(&[running(40, 0), queued(1, 1, 70), queued(1, 2, 20), queued(2, 3, 20)]), [3]);
    }

    #[test]
    fn a_task_starts_only_if_its_cgroup_quota_or_blade_has_room_too() {
        let entries = Vec::from_iter([queued(1, 1, 40), queued(2, 2, 40), queued(3, 3, 40)].into_iter().enumerate());
        let group = |limit| [Group { members: vec![0, 1], limit, bound: Bound::Quota, is_hard: false }];
        assert_eq!([79, 80].map(|limit| starters(&entries, &group(limit), 1000)), [vec![0, 2], vec![0, 1, 2]]);
    }

    #[test]
    fn a_task_that_has_yet_to_report_is_not_overtaken() {
        assert_eq!(start(&[queued(1, 1, 0), queued(1, 2, 20), queued(2, 3, 20)]), [2]);
    }

    #[test]
    fn a_task_larger_than_the_pool_starts_when_nobody_borrows() {
        assert_eq!(start(&[running(10, 0), queued(1, 1, 5000), queued(1, 2, 20)]), [1]);
        assert_eq!(start(&[running(11, 0), queued(1, 1, 5000)]), [0; 0]);
        assert_eq!(start(&[queued(1, 1, 50); 10]), [0], "floors fill the pool");
    }
}
