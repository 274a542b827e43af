//! The pages that a memory blade keeps from an incarnation that was declared dead while it ran.
//!
//! A *seed* belongs to no replica, and nothing reads it. If its group is rebuilt on this blade, the partial replica begins with its
//! pages, and the switch compares every one with a member's. See `journal/decisions/a-fenced-blade-keeps-its-pages.md`.

use crate::blade::{Blade, lock};
use crate::replica::Replica;
use crate::store::{Store, StoreError};
use fatewire_wire::lineage::Form;
use fatewire_wire::{GroupId, Time};
use std::time::Duration;

/// Seeds are freed once no copy has been built on the blade for this long.
const KEPT_FOR: Duration = Duration::from_secs(30);

/// How often the control lane looks whether they are still wanted.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

impl<S: Store> Blade<S> {
    /// Gives a replica that has just become partial the pages of its group's seed, unless a window shows its present ones. No seed
    /// outlasts the first such call, since a bookmark may vouch for the replica's pages from then on.
    pub(crate) fn sow(&self, group: GroupId, copy: &mut Replica<S::Pages>, is_exposed: bool) -> Result<(), StoreError> {
        let seed = lock(&self.seeds).remove(&group);
        seed.filter(|_| !is_exposed).map_or(Ok(()), |seed| copy.sow(seed))
    }

    pub(crate) fn has_seed(&self, group: GroupId) -> bool {
        lock(&self.seeds).contains_key(&group)
    }

    pub(crate) fn free_seeds(&self) {
        let seeds = std::mem::take(&mut *lock(&self.seeds));
        drop(seeds);
    }
}

/// Decides when a blade's seeds are freed.
pub struct Keeper {
    left: usize,
    until: Time,
    pub look_at: Time,
}

impl Keeper {
    pub fn new(now: Time) -> Self {
        Self { left: usize::MAX, until: now + KEPT_FOR, look_at: now }
    }

    /// Whether the seeds should go. They count against no quota, so they give way as soon as the host's memory is short.
    pub fn has_expired(&mut self, now: Time, blade: &Blade<impl Store>) -> bool {
        if now < self.look_at {
            return false;
        }
        self.look_at = now + LOOK_INTERVAL;
        let left = lock(&blade.seeds).len();
        let is_building = || blade.groups().iter().any(|(_, form)| *form == Form::Partial);
        if std::mem::replace(&mut self.left, left) != left || self.until <= now && is_building() {
            self.until = now + KEPT_FOR;
        }
        left == 0 || self.until <= now || blade.supply().is_some_and(|it| it.allowance.is_some() || !it.takes_copies)
    }
}
