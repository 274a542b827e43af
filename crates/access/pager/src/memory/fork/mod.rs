//! Pages that the two sides of a fork share.
//!
//! Each address space's table has such a page, and the budget takes off the count of those extra entries, so that the
//! page is charged once. Evicting it from one side would free nothing. So only the clock of the oldest space that has it
//! chooses it, and it is then taken from all of them and stored once.

mod sharing;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

pub use self::sharing::Sharing;
use crate::Failure;
use crate::cap::budget::Budget;
use crate::evict::clock::Victim;
use crate::memory::space::Space;
use crate::memory::table::State;
use crate::pager::Pager;
use crate::remote::slots::Slot;
use crate::threads::lock;

/// How much faster the hand turns in a child that crowds its parent. A child that saves a snapshot reads all of memory
/// once, and at the usual rate it would replace all that its parent has local.
const SPEEDUP: u64 = 32;
/// A child crowds its parent once the pages that are only its own are more than the cap divided by this.
const CHILD_SHARE: i64 = 4;
/// A child is taken for a snapshot while it shares more than its local pages divided by this.
const SNAPSHOT_SHARE: i64 = 16;
/// For this long a snapshot's fault leaves the last free pages to others.
const SNAPSHOT_BACK_OFF: Duration = Duration::from_millis(2);

/// The address spaces that come from one exec, oldest first.
#[derive(Default)]
pub struct Family(Mutex<Vec<Weak<Space>>>);

impl Family {
    pub fn add_child(parent: &Arc<Space>, child: &Arc<Space>) {
        let family = parent.family.get_or_init(Arc::default);
        let mut members = lock(&family.0);
        members.retain(|member| member.strong_count() > 0);
        if members.is_empty() {
            members.push(Arc::downgrade(parent));
        }
        members.push(Arc::downgrade(child));
        let _ = child.family.set(Arc::clone(family));
        child.inherited.store(child.local_pages.load(Relaxed), Relaxed);
    }

    /// Takes note that a space shares this many of its pages. The oldest space has inherited none of them.
    fn set_shared(&self, space: &Space, shared: i64) {
        let oldest = lock(&self.0).iter().find(|member| member.strong_count() > 0).map(Weak::as_ptr);
        space.inherited.store(if oldest == Some(&raw const *space) { 0 } else { shared }, Relaxed);
    }

    fn has_several(&self) -> bool {
        lock(&self.0).iter().filter(|member| member.strong_count() > 0).nth(1).is_some()
    }
}

fn is_snapshot(space: &Space, budget: &Budget) -> bool {
    budget.shared() > 0 && space.inherited.load(Relaxed) * SNAPSHOT_SHARE > space.local_pages.load(Relaxed)
}

/// How many pages a fault that was heard at this time may bring in. The parent of a snapshot need not wait for room.
pub fn room(space: &Space, budget: &Budget, heard: Instant) -> i64 {
    let defers = is_snapshot(space, budget) && heard.elapsed() < SNAPSHOT_BACK_OFF;
    if defers && budget.free() < budget.reserve() / 2 { 0 } else { budget.free() }
}

/// The other spaces of one's family from which pages can be evicted.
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
            older.extend(lock(&family.0).iter().filter_map(Weak::upgrade));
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

    /// Removes the victims that an older space shares, and gives them a new life. They are in order.
    pub fn leave_to_older(&self, space: &Space, victims: &mut Vec<Victim>) {
        for older in &self.older {
            let shared: Vec<u64> = shared_pages(victims).collect();
            // With one relative, there is nobody else to share a page with, and its table says enough.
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

    /// Has `evict` take the victims from the space, and before that the shared ones from its younger relatives.
    pub fn evict_together(
        &self,
        pager: &Pager,
        space: &Space,
        victims: &[Victim],
        mut evict: impl FnMut(&Space, &[Victim]) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let shared: Vec<u64> = shared_pages(victims).collect();
        // All are observed first, since a page stops being shared when the last but one lets go of it.
        let theirs: Vec<_> = self.younger.iter().map(|other| (other, other.observe_each(&shared))).collect();
        let mut stored = SharedSlots { pager, slots: Vec::new() };
        for (other, mut victims) in theirs {
            victims.retain(|victim| victim.seen.is_shared());
            if !victims.is_empty() {
                stored.offer_to(other, &victims);
                evict(other, &victims)?;
                pager.budget.share(-stored.learn_from(other, &victims));
            }
        }
        stored.offer_to(space, victims);
        evict(space, victims)
    }
}

/// The slots in which relatives have stored shared pages, in the order of the pages, with a reference to each.
struct SharedSlots<'a> {
    pager: &'a Pager,
    slots: Vec<(u64, Slot)>,
}

impl SharedSlots<'_> {
    /// Returns how many of the victims have left that space.
    fn learn_from(&mut self, space: &Space, victims: &[Victim]) -> i64 {
        let table = space.table();
        let (mut slots, mut gone) = (lock(&self.pager.slots), 0);
        for &Victim { page, .. } in victims.iter().filter(|victim| table.get(victim.page).state() == State::Absent) {
            gone += 1;
            if let (Some(slot), Err(index)) = (table.get(page).slot, self.find(page)) {
                slots.share(slot);
                self.slots.insert(index, (page, slot));
            }
        }
        gone
    }

    /// Makes these slots the victims' former ones. A victim is then written only if its digest is another.
    fn offer_to(&self, space: &Space, victims: &[Victim]) {
        if self.slots.is_empty() {
            return;
        }
        let mut table = space.table();
        let mut slots = lock(&self.pager.slots);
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
            if lock(&self.pager.slots).release(slot) {
                self.pager.cache.forget(slot, &self.pager.budget);
            }
        }
    }
}

fn shared_pages(victims: &[Victim]) -> impl Iterator<Item = u64> {
    victims.iter().filter(|victim| victim.seen.is_shared()).map(|victim| victim.page)
}
