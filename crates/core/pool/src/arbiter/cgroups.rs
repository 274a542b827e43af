//! Shares the room of a limited cgroup among the tasks in it, if their blades are outside. Each task also keeps within its
//! cgroups by itself, but only an arbiter can take an idle one's loan for its neighbour.

use super::{SPARE_PERIOD, Surroundings};
use crate::law::{Claim, Group};
use crate::ledger::Entry;
use fatewire_wire::Time;
use fatewire_wire::pool::Bound;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct SharedCgroups {
    read: Time,
    /// What the tasks in each could have together then.
    rooms: BTreeMap<u32, Option<i64>>,
}

fn may_borrow(claim: &Claim) -> bool {
    claim.limit > claim.floor
}

impl SharedCgroups {
    /// A group for each cgroup in which a borrower has a neighbour.
    pub fn groups(&mut self, now: Time, entries: &[(usize, Entry)], host: &impl Surroundings) -> Vec<Group> {
        if now.since(self.read) >= SPARE_PERIOD {
            *self = Self { read: now, rooms: BTreeMap::new() };
        }
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (member, (_, entry)) in entries.iter().enumerate().filter(|(_, (_, it))| it.shared_cgroup != 0) {
            all.entry(entry.shared_cgroup).or_default().push(member);
        }
        let group = |(cgroup, members): (u32, Vec<usize>)| {
            let inside = || members.iter().map(|member| &entries[*member].1);
            if members.len() < 2 || !inside().any(|it| may_borrow(&it.claim)) {
                return None;
            }
            // A task with a fixed cap does not report what it uses.
            let used =
                |it: &Entry| if it.claim.used == 0 && !may_borrow(&it.claim) { it.claim.floor } else { it.claim.used };
            let read = || Some(inside().find_map(|it| host.spare_around(it.pager))? + inside().map(used).sum::<i64>());
            let room = (*self.rooms.entry(cgroup).or_insert_with(read))?;
            let limit = room.max(inside().map(|it| it.claim.floor).sum());
            Some(Group { members, limit, bound: Bound::Pool })
        };
        all.into_iter().filter_map(group).collect()
    }
}
