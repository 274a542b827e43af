//! Decides when a task that has asked to queue may start: once the pool has room for the size that it expects.
//!
//! A task that has started counts for that size until it ends, so those behind it need not see it grow first. Each tenant's tasks
//! start in order. Every arbiter finds the same ones, so no two give out the same room.

use crate::ledger::Entry;
use std::collections::BTreeSet;

/// The places of the queued tasks that may start now, in a pool of `total`.
pub(crate) fn starters(entries: &[(usize, Entry)], total: i64) -> Vec<usize> {
    let mut queued = Vec::from_iter(entries.iter().filter(|(_, it)| it.is_queued && !it.claim.is_stuck));
    if queued.is_empty() {
        return Vec::new();
    }
    // A process's number begins with its start time.
    queued.sort_by_key(|(_, it)| it.pager);
    // One that expects more than there can be starts once it would have the pool to itself, even if floors take all of that.
    let lendable = (total - entries.iter().map(|(_, it)| it.claim.floor).sum::<i64>()).max(1);
    let expected_loan = |it: &Entry| (it.expected - it.claim.floor).min(lendable).max(0);
    let started = entries.iter().filter(|(_, it)| !it.is_queued);
    let lent = started.map(|(_, it)| (it.claim.used - it.claim.floor).max(expected_loan(it))).sum::<i64>();
    let (mut room, mut blocked) = (lendable - lent, BTreeSet::new());
    queued.retain(|(_, it)| {
        let tenant = (it.rack, it.tenant);
        let starts = !blocked.contains(&tenant) && expected_loan(it) <= room.max(0);
        if starts {
            room -= expected_loan(it);
        } else {
            blocked.insert(tenant);
        }
        starts
    });
    queued.iter().map(|(place, _)| *place).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::law::Claim;
    use crate::ledger::Process;
    use fatewire_wire::TenantId;

    fn running(used: i64, expected: i64) -> Entry {
        Entry { expected, claim: Claim { floor: 10, used, ..Claim::default() }, ..Entry::default() }
    }

    fn queued(tenant: u64, began: u64, expected: i64) -> Entry {
        Entry { is_queued: true, tenant: TenantId(tenant), pager: Process(began), ..running(1, expected) }
    }

    fn start(entries: &[Entry]) -> Vec<usize> {
        starters(&Vec::from_iter(entries.iter().copied().enumerate()), 100)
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
    fn a_task_larger_than_the_pool_starts_when_nobody_borrows() {
        assert_eq!(start(&[running(10, 0), queued(1, 1, 5000), queued(1, 2, 20)]), [1]);
        assert_eq!(start(&[running(11, 0), queued(1, 1, 5000)]), [0; 0]);
        assert_eq!(start(&[queued(1, 1, 50); 10]), [0], "floors fill the pool");
    }
}
