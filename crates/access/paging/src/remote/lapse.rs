//! Lets the remote copies of pages *lapse* once those have long been local, and has the blades free them.
//!
//! A fetched page keeps its copy, so that it need not be written if it is evicted unchanged. For a page that stays, one write
//! costs less than two copies in the blades' memory. See `journal/decisions/packing-cold-pages.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crate::memory::space::Space;
use crate::memory::table::Table;
use crate::pager::Pager;
use crate::remote::growth;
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
    /// The task's count of faults when the sweep began.
    faults: u64,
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

    fn sweep(&self, from: u64) -> Option<(u64, bool)> {
        match self {
            Self::Space(space) => sweep(&mut space.upgrade()?.table(), from),
            Self::Object(object) => object.upgrade()?.with_table(|table| sweep(table, from)),
        }
    }
}

/// Frees the slots of all local pages at once, for a region that is full and may not grow.
pub fn lapse_all(pager: &Pager) {
    for holder in Holder::all(pager) {
        let mut chunk = 0;
        while let Some((number, _)) = holder.sweep(chunk).and_then(|_| holder.sweep(chunk)) {
            chunk = number + 1;
        }
    }
}

impl Default for Lapses {
    fn default() -> Self {
        Self { due: Instant::now() + PERIOD, unswept: Vec::new(), chunk: 0, has_found_any: false, faults: 0 }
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
        }
        while let Some(holder) = self.unswept.last() {
            if now.elapsed() > STEP {
                return REST;
            }
            if let Some((number, has_any)) = holder.sweep(self.chunk) {
                (self.chunk, self.has_found_any) = (number + 1, self.has_found_any || has_any);
            } else {
                self.chunk = 0;
                self.unswept.pop();
            }
        }
        lock(&pager.slots).give_up_stale();
        if growth::has_stale_slots(pager) {
            pager.activate_reclaimer(1);
        }
        self.due = now + PERIOD;
        PERIOD
    }
}

/// Sweeps the first chunk from this number on. Returns its number, and whether it had a local page with a copy.
fn sweep(table: &mut Table, from: u64) -> Option<(u64, bool)> {
    let (number, mut lapsed, mut has_any) = (table.next_chunk(from)?, Vec::new(), false);
    for entry in table.chunk_mut(number)?.entries.iter_mut().filter(|entry| entry.is_local() && entry.slot.is_some()) {
        has_any = true;
        if std::mem::replace(&mut entry.has_stayed, true) {
            lapsed.extend(entry.slot.take());
        }
    }
    table.released.append(&mut lapsed);
    Some((number, has_any))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::table::State;
    use crate::remote::slots::Slot;

    #[test]
    fn a_copy_lapses_only_if_its_page_was_local_from_one_sweep_to_the_next() {
        let mut table = Table::default();
        for (page, state) in
            (0..).zip([State::Resident, State::Resident, State::Absent, State::Fetching, State::Moving])
        {
            table.set(u64::from(page), state).slot = Some(Slot::at(page));
        }
        assert_eq!((sweep(&mut table, 0), table.released.len()), (Some((0, true)), 0));
        table.set(1, State::Absent);
        table.set(1, State::Resident);
        sweep(&mut table, 0);
        assert_eq!(table.released, [Slot::at(0)]);
        sweep(&mut table, 0);
        assert_eq!((sweep(&mut table, 0), table.slots().count()), (Some((0, false)), 3));
    }
}
