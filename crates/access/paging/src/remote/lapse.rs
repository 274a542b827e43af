//! Lets the remote copies of pages *lapse* once those have long been local, and has the blades free them.
//!
//! A fetched page keeps its copy, so that it need not be written if it is evicted unchanged. For a page that stays, one write
//! costs less than two copies in the blades' memory. See `journal/decisions/packing-cold-pages.md`.
//!
//! A copy that forked processes share lapses only if its page has changed. Otherwise each of them would store it anew.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::PAGE_BYTES;
use crate::abi::PAGE;
use crate::evict::robust;
use crate::memory::space::Space;
use crate::memory::table::{CHUNK_PAGES, Entry, Table};
use crate::pager::Pager;
use crate::remote::growth::shrink;
use crate::shmem::Object;
use crate::threads::lock;

/// The time between sweeps. A copy lapses if its page was local during the whole of it.
const PERIOD: Duration = Duration::from_secs(5);

/// A sweep runs on the front end's thread, so it rests after each step.
const STEP: Duration = Duration::from_micros(500);
const REST: Duration = Duration::from_millis(2);

/// Sweeps the pager's tables for copies that have lapsed.
pub struct Lapses {
    due: Instant,
    /// The tables that the sweep has yet to finish, and its next chunk in the last of them.
    unswept: Vec<Holder>,
    chunk: u64,
    /// Whether the sweep has seen a local page with a copy.
    has_found_any: bool,
    /// The copies that it has left.
    copies: i64,
    /// The task's count of faults when the sweep began.
    faults: u64,
    giving_up: Option<JoinHandle<()>>,
}

enum Holder {
    Space(Weak<Space>),
    Object(Weak<Object>),
}

impl Holder {
    fn all(pager: &Pager) -> Vec<Self> {
        let spaces = pager.all_spaces().into_iter().map(|it| Self::Space(Arc::downgrade(&it)));
        spaces.chain(pager.objects.all().iter().map(|it| Self::Object(Arc::downgrade(it)))).collect()
    }

    fn sweep(&self, from: u64, is_urgent: bool) -> Option<(u64, bool, i64)> {
        match self {
            Self::Space(space) => sweep_space(&*space.upgrade()?, from, is_urgent),
            Self::Object(object) => object.upgrade()?.with_table(|table| sweep(table, from, is_urgent, |_, _| false)),
        }
    }
}

/// Frees the slots of all local pages at once, for a region that is full and may not grow.
pub fn lapse_all(pager: &Pager) {
    for holder in Holder::all(pager) {
        let mut chunk = 0;
        while let Some((number, ..)) = holder.sweep(chunk, true) {
            chunk = number + 1;
        }
    }
}

impl Default for Lapses {
    fn default() -> Self {
        Self {
            due: Instant::now() + PERIOD,
            unswept: Vec::new(),
            chunk: 0,
            has_found_any: false,
            copies: 0,
            faults: 0,
            giving_up: None,
        }
    }
}

impl Lapses {
    /// Takes the next step that is due, and returns the time until another. A task that has stopped faulting soon needs none.
    pub fn tick(&mut self, pager: &Arc<Pager>) -> Duration {
        let now = Instant::now();
        if self.unswept.is_empty() {
            let faults = pager.totals.faults.load(Relaxed);
            if !self.has_found_any && faults == self.faults {
                return Duration::MAX;
            } else if now < self.due {
                return self.due - now;
            }
            (self.faults, self.has_found_any) = (faults, false);
            self.unswept = Holder::all(pager);
            pager.all_spaces().iter().for_each(robust::catch_up);
        }
        while let Some(holder) = self.unswept.last() {
            if now.elapsed() > STEP {
                return REST;
            }
            if let Some((number, has_any, copies)) = holder.sweep(self.chunk, false) {
                self.copies += copies;
                (self.chunk, self.has_found_any) = (number + 1, self.has_found_any || has_any);
            } else {
                self.chunk = 0;
                self.unswept.pop();
            }
        }
        pager.ledger.copied_pages.store(std::mem::take(&mut self.copies), Relaxed);
        pager.report();
        let is_free = self.giving_up.as_ref().is_none_or(JoinHandle::is_finished);
        if is_free && lock(&pager.ledger.slots).has_many_stale() && !pager.remote.has_ended() {
            let (pager, thread) = (Arc::clone(pager), std::thread::Builder::new().name("stale slots".into()));
            self.giving_up = thread.spawn(move || shrink::give_up_stale(&pager)).ok();
        }
        self.due = now + PERIOD;
        PERIOD
    }
}

/// Works like [`sweep`]. A page is compared with its shared copy once after it has been fetched, and whenever slots run out.
fn sweep_space(space: &Space, from: u64, is_urgent: bool) -> Option<(u64, bool, i64)> {
    let (ledger, mut table, mut shared) = (&space.ledger, space.table(), Vec::new());
    // The slots of a chunk that is shared count as shared only once it has been copied.
    let from = table.next_local_chunk(from)?;
    table.chunk_mut(from);
    ledger.settle(&mut table);
    let slots = lock(&ledger.slots);
    let swept = sweep(&mut table, from, is_urgent, |page, entry| {
        let slot = entry.slot.filter(|slot| slots.is_shared(*slot));
        shared.extend(slot.filter(|_| is_urgent || !entry.has_stayed()).map(|slot| (page, slot, slots.digest(slot))));
        slot.is_some()
    });
    drop((slots, table));
    let evictor = space.evictor().clone();
    for (page, slot, digest) in shared {
        let contents = evictor.as_ref().and_then(|evictor| evictor.read::<[u8; PAGE_BYTES]>(page * PAGE));
        if contents.is_none_or(|contents| ledger.key.digest(&contents) != digest) {
            let mut table = space.table();
            let entry = table.get(page);
            if entry.is_local() && entry.slot == Some(slot) {
                table.set(page, entry.state()).slot = None;
                table.released.push(slot);
            }
        }
    }
    swept
}

/// Sweeps the first chunk from this number on that has a local page. Returns its number, whether such a page's copy may
/// lapse, and how many of those copies are left.
fn sweep(
    table: &mut Table,
    from: u64,
    is_urgent: bool,
    mut is_shared: impl FnMut(u64, &Entry) -> bool,
) -> Option<(u64, bool, i64)> {
    let (number, mut lapsed, mut has_any) = (table.next_local_chunk(from)?, Vec::new(), false);
    let mut copies = 0;
    let entries = (number * CHUNK_PAGES..).zip(&mut table.chunk_mut(number)?.entries);
    for (page, entry) in entries.filter(|(_, entry)| entry.is_local() && entry.slot.is_some()) {
        let may_lapse = !is_shared(page, entry);
        let has_stayed = entry.has_stayed();
        entry.note_stay();
        has_any |= may_lapse || !has_stayed;
        if may_lapse && (has_stayed || is_urgent) {
            lapsed.extend(entry.slot.take());
        }
        copies += i64::from(entry.slot.is_some());
    }
    table.released.append(&mut lapsed);
    Some((number, has_any, copies))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::table::State;
    use crate::remote::slots::Slot;

    #[test]
    fn a_copy_lapses_only_if_its_page_was_local_from_one_sweep_to_the_next() {
        let sweep = |table: &mut Table, from| sweep(table, from, false, |_, _| false);
        let mut table = Table::default();
        for (page, state) in
            (0..).zip([State::Resident, State::Resident, State::Absent, State::Fetching, State::Moving])
        {
            table.set(u64::from(page), state).slot = Some(Slot::at(page));
        }
        assert_eq!((sweep(&mut table, 0), table.released.len()), (Some((0, true, 2)), 0));
        table.set(1, State::Absent);
        table.set(1, State::Resident);
        sweep(&mut table, 0);
        assert_eq!(table.released, [Slot::at(0)]);
        sweep(&mut table, 0);
        assert_eq!((sweep(&mut table, 0), table.slots().count()), (Some((0, false, 0)), 3));
    }
}
