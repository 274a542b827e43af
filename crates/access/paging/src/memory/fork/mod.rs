//! Accounting and eviction for pages that are shared copy-on-write after a fork.
//!
//! Such a page appears in the table of every space that maps it. The budget subtracts the duplicates, so the page is
//! charged once. Evicting it from only one space would free nothing. So only the clock of the oldest space may choose
//! it, and it is then removed from all the spaces and stored once.

pub mod family;
mod overrun;
mod sharing;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

pub use self::sharing::Sharing;
use super::space::Space;
use super::table::State;
use crate::Failure;
use crate::cap::budget::Budget;
use crate::evict::clock::Victim;
use crate::pager::Pager;
use crate::remote::slots::Slot;
use crate::threads::lock;

/// How much faster the clock turns in a snapshot child that is displacing its parent's pages. Such a child, like the
/// one that Redis forks to save, reads all memory once, and at the normal rate it would push out the parent's whole
/// working set.
const SPEEDUP: u64 = 32;
/// A child counts as displacing its parent once it has more than `cap / CHILD_SHARE` unshared local pages.
const CHILD_SHARE: i64 = 4;
/// A child counts as a snapshot while more than `1 / SNAPSHOT_SHARE` of its local pages are shared.
const SNAPSHOT_SHARE: i64 = 16;
/// When free pages are scarce, a snapshot child's fault waits this long, so that other processes get them first.
const SNAPSHOT_BACK_OFF: Duration = Duration::from_millis(2);

fn is_snapshot(space: &Space, budget: &Budget) -> bool {
    budget.shared() > 0 && space.inherited.load(Relaxed) * SNAPSHOT_SHARE > space.local_pages.load(Relaxed)
}

/// How many pages a fault received at `heard` may bring in. A snapshot child backs off when memory is short, so that
/// its parent need not wait.
pub fn room(space: &Space, budget: &Budget, heard: Instant) -> i64 {
    let defers = is_snapshot(space, budget) && heard.elapsed() < SNAPSHOT_BACK_OFF;
    if defers && budget.free() < budget.reserve() / 2 { 0 } else { budget.free() }
}

/// The other spaces in one space's [`Family`] from which pages can be evicted.
pub struct Relatives {
    older: Vec<Arc<Space>>,
    younger: Vec<Arc<Space>>,
    /// How many times as fast as usual the space's hand is to turn.
    pub speedup: u64,
}

impl Relatives {
    pub fn of(space: &Space, budget: &Budget) -> Self {
        let mut older: Vec<Arc<Space>> = Vec::new();
        if let Some(family) = space.family.get().filter(|_| budget.shared() > 0) {
            older = family.members();
        }
        let place = older.iter().position(|other| std::ptr::eq(&raw const **other, space));
        let mut younger = older.split_off(place.unwrap_or(0));
        for others in [&mut older, &mut younger] {
            others.retain(|other| other.under_clock.load(Relaxed) && !std::ptr::eq(&raw const **other, space));
        }
        let own = space.local_pages.load(Relaxed) - space.inherited.load(Relaxed);
        let crowds = !older.is_empty() && is_snapshot(space, budget) && own * CHILD_SHARE > budget.cap();
        Self { older, younger, speedup: if crowds { SPEEDUP } else { 1 } }
    }

    /// Removes from `victims`, which must be sorted, the pages that an older space shares, and renews their lifetime.
    pub fn leave_to_older(&self, space: &Space, victims: &mut Vec<Victim>) {
        for older in &self.older {
            let shared: Vec<u64> = shared_pages(victims).collect();
            // With only one relative, a shared page must be shared with that one, so its table is enough and `pagemap`
            // need not be read.
            let theirs: Vec<u64> = if self.older.len() + self.younger.len() == 1 {
                let table = older.table();
                shared.into_iter().filter(|page| table.get(*page).is_local()).collect()
            } else {
                shared_pages(&older.observe_each(&shared)).collect()
            };
            let mut table = space.table();
            for victim in victims.extract_if(.., |victim| theirs.binary_search(&victim.page).is_ok()) {
                let entry = table.get(victim.page);
                if entry.is_local() {
                    table.set(victim.page, entry.state()).recency.arrive(entry.recency.rank);
                }
            }
        }
    }

    /// Calls `evict` on each younger relative for the victims that it shares, and then on `space` for all of `victims`.
    pub fn evict_together(
        &self,
        pager: &Pager,
        space: &Arc<Space>,
        victims: &[Victim],
        mut evict: impl FnMut(&Arc<Space>, &[Victim]) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let shared: Vec<u64> = shared_pages(victims).collect();
        // Read every relative's `pagemap` before evicting from any. A page no longer shows as shared once only one
        // space maps it.
        let theirs: Vec<_> = self.younger.iter().map(|other| (other, other.observe_each(&shared))).collect();
        let mut stored = SharedSlots { pager, slots: Vec::new() };
        for (other, mut victims) in theirs {
            victims.retain(|victim| victim.seen.is_shared());
            if !victims.is_empty() {
                stored.offer_to(other, &victims);
                evict(other, &victims)?;
                pager.ledger.budget.share(-stored.learn_from(other, &victims));
            }
        }
        stored.offer_to(space, victims);
        evict(space, victims)
    }
}

/// The slots to which relatives have already evicted shared pages, sorted by page. It holds a reference to each slot.
struct SharedSlots<'a> {
    pager: &'a Pager,
    slots: Vec<(u64, Slot)>,
}

impl SharedSlots<'_> {
    /// Records the slots to which `space` has just evicted `victims`, and returns how many of them it evicted.
    fn learn_from(&mut self, space: &Space, victims: &[Victim]) -> i64 {
        let table = space.table();
        let (mut slots, mut gone) = (lock(&self.pager.ledger.slots), 0);
        for &Victim { page, .. } in victims.iter().filter(|victim| table.get(victim.page).state() == State::Absent) {
            gone += 1;
            if let (Some(slot), Err(index)) = (table.get(page).slot, self.find(page)) {
                slots.share(slot);
                self.slots.insert(index, (page, slot));
            }
        }
        gone
    }

    /// Points each victim at the slot that a relative stored it in. The victim is then written again only if its digest
    /// differs.
    fn offer_to(&self, space: &Space, victims: &[Victim]) {
        if self.slots.is_empty() {
            return;
        }
        let mut table = space.table();
        let mut slots = lock(&self.pager.ledger.slots);
        for &Victim { page, .. } in victims {
            if let (State::Resident, Ok(index)) = (table.get(page).state(), self.find(page)) {
                slots.share(self.slots[index].1);
                let former = table.set(page, State::Resident).slot.replace(self.slots[index].1);
                table.released.extend(former);
            }
        }
    }

    fn find(&self, page: u64) -> Result<usize, usize> {
        self.slots.binary_search_by_key(&page, |(page, _)| *page)
    }
}

impl Drop for SharedSlots<'_> {
    fn drop(&mut self) {
        for (_, slot) in self.slots.drain(..) {
            self.pager.ledger.release_slot(slot);
        }
    }
}

fn shared_pages(victims: &[Victim]) -> impl Iterator<Item = u64> {
    victims.iter().filter(|victim| victim.seen.is_shared()).map(|victim| victim.page)
}
