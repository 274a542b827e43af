//! Shares the room of a limited cgroup among the tasks in it, if their blades are outside. Each task also keeps within its
//! cgroups by itself, but only an arbiter can take an idle one's loan for its neighbour. Such a cgroup has no slack, so
//! a new floor waits until the loan is back.

use super::{SPARE_PERIOD, Surroundings};
use crate::law::Group;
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
            if members.len() < 2 || !inside().any(|it| it.claim.may_borrow()) {
                return None;
            }
            let used = inside().map(|it| it.claim.used).sum::<i64>();
            let read = || Some(inside().find_map(|it| host.spare_around(it.pager))? + used);
            let room = (*self.rooms.entry(cgroup).or_insert_with(read))?;
            // Floors that do not fit are taken as given, so they wait only for what will come back.
            let fits = inside().map(|it| it.claim.base()).sum::<i64>() <= room;
            let limit = if fits { room } else { inside().map(|it| it.claim.kept()).sum() };
            Some(Group { members, limit, bound: Bound::Pool, is_hard: true })
        };
        all.into_iter().filter_map(group).collect()
    }
}
