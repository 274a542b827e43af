//! Chooses the next batch of victims. It prefers prefetched zero pages that were never used, then pages that a scan
//! brought in, and then the clock's choice.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::clock::{Observation, Victim};
use super::hand::{pass, scanned, sweep};
use crate::memory::fork::Relatives;
use crate::memory::space::Space;
use crate::memory::table::{CHUNK_PAGES, State};
use crate::pager::Pager;
use crate::threads::lock;

/// The amount by which [`Space::clock`] advances in one full turn of the hand.
const TURN: u64 = 1 << 32;
/// The most chunks that the hand passes in search of one batch.
const CHUNKS_PER_BATCH_MAX: usize = 512;
/// The most times that the hand is advanced for one batch. Several are needed when most of its victims are shared with
/// an older space, which has to evict them.
const ADVANCES_MAX: usize = 16;
/// The newest `cap / SCANS_SHARE` pages of scans are not evicted, because the program may not have reached them yet.
const SCANS_SHARE: u64 = 16;
/// The same for prefetched zero pages, up to a bound. An allocator that has many sizes reaches them much later.
const ZEROS_SHARE: u64 = 4;
const NEW_ZEROS_MAX: u64 = 8192;

/// Victims in one space.
pub struct Choice {
    pub space: Arc<Space>,
    pub relatives: Relatives,
    pub victims: Vec<Victim>,
    /// Whether the victims are likely to fault back one at a time. Only then is it worth keeping them in the compressed
    /// cache.
    pub is_worth_caching: bool,
}

/// Chooses about a batch. `None` if no space can give up pages at present.
pub fn choose(pager: &Pager) -> Option<Choice> {
    let (budget, batch) = (&pager.ledger.budget, pager.ledger.budget.batch());
    let cap = budget.cap().cast_unsigned();
    let (new_zeros, new_scans) = ((cap / ZEROS_SHARE).min(NEW_ZEROS_MAX), cap / SCANS_SHARE);
    // A batch has a fixed cost, and a draw from a queue may give few victims, so it draws until it has half a batch.
    let (mut from, mut pages) = (None::<Arc<Space>>, Vec::new());
    for _ in 0..ADVANCES_MAX {
        let (wanted, mut streams) = ((batch - pages.len()) as u64, lock(&pager.streams));
        // Few zero pages turn out to be unused, so once some are due, it looks at many.
        let new_zeros = if from.is_some() { new_zeros / 4 * 3 } else { new_zeros };
        if let Some((space, runs)) = streams.zeros.take(wanted, new_zeros, from.as_ref()) {
            drop(streams);
            pages.extend(unused_zeros(from.insert(space), runs));
        } else if let Some((space, runs)) = streams.scans.take(wanted, new_scans, from.as_ref()) {
            drop(streams);
            let table = from.insert(space).table();
            pages.extend(runs.into_iter().flat_map(|run| scanned(&table, run)));
        } else {
            break;
        }
        if pages.len() * 2 >= batch {
            break;
        }
    }
    if let Some(space) = from {
        return Some(Choice::new(pager, space, false).with(pages));
    }
    // Pick the space whose hand is furthest behind. All hands then turn at the same rate, so a page's lifetime means
    // the same in every process.
    let candidate = |space: &Space| {
        let has_pages = space.under_clock.load(Relaxed) && space.local_pages.load(Relaxed) > 0;
        (has_pages && !space.is_paused.load(Relaxed)).then(|| (!space.gives_way(), space.clock.load(Relaxed)))
    };
    let mut choice = Choice::new(pager, pager.least_space(candidate)?, true);
    for _ in 0..ADVANCES_MAX {
        let pages = advance(pager, &choice.space, batch - choice.victims.len(), choice.relatives.speedup);
        let wanted = choice.victims.len() + pages.len();
        choice = choice.with(pages);
        if choice.victims.len() == wanted || choice.victims.len() * 2 >= batch {
            break;
        }
    }
    Some(choice)
}

/// The pages in `runs`, which were prefilled with zeros, that seem to be unused still.
fn unused_zeros(space: &Space, runs: Vec<Range<u64>>) -> Vec<u64> {
    let Some(evictor) = space.evictor().clone() else { return Vec::new() };
    let is_fresh = |page: &u64| {
        let entry = space.table().get(*page);
        entry.state() == State::Resident && entry.slot.is_none()
    };
    let is_unused = |page| is_fresh(&page) && evictor.finds_zeros(page);
    runs.into_iter().flat_map(|run| unused_part(run, is_unused)).filter(is_fresh).collect()
}

/// Finds the unused part of `run` by bisection, since programs use new memory from one end, and a look costs as much as an
/// eviction. A page in that part which is in use after all is stored like any other victim.
fn unused_part(run: Range<u64>, mut is_unused: impl FnMut(u64) -> bool) -> Range<u64> {
    let (mut low, mut high) = (run.start, run.end - 1);
    let starts_unused = is_unused(low);
    if low == high || is_unused(high) == starts_unused {
        return if starts_unused { run } else { low..low };
    }
    while high - low > 1 {
        let middle = low.midpoint(high);
        (low, high) = if is_unused(middle) == starts_unused { (middle, high) } else { (low, middle) };
    }
    if starts_unused { run.start..high } else { high..run.end }
}

/// Advances a space's hand until it has found at least half a batch, or has reached the end of the address space.
fn advance(pager: &Pager, space: &Space, batch: usize, speedup: u64) -> Vec<u64> {
    let (mut victims, mut hand) = (Vec::with_capacity(batch), lock(&space.hand));
    let pass = if pager.ledger.budget.is_emptying() { sweep } else { pass };
    // If this space's clock has fallen behind the task's, as it does during a pause, skip it forward. Otherwise it
    // would be picked again and again.
    space.clock.fetch_max(pager.ledger.clock.fetch_max(space.clock.load(Relaxed), Relaxed), Relaxed);
    for _ in 0..CHUNKS_PER_BATCH_MAX {
        let mut table = space.table();
        let Some(number) = table.next_local_chunk(*hand / CHUNK_PAGES) else {
            *hand = 0;
            space.clock.fetch_add(1, Relaxed);
            break;
        };
        let local;
        (*hand, local) = pass(&mut table, (*hand).max(number * CHUNK_PAGES), &mut victims, batch);
        drop(table);
        space.clock.fetch_add(local * TURN / speedup / space.local_pages.load(Relaxed).max(1).cast_unsigned(), Relaxed);
        if victims.len() * 2 >= batch {
            break;
        }
    }
    victims
}

impl Choice {
    fn new(pager: &Pager, space: Arc<Space>, is_worth_caching: bool) -> Self {
        Self { relatives: Relatives::of(&space, &pager.ledger.budget), space, victims: Vec::new(), is_worth_caching }
    }

    /// Adds `pages` to the victims, except those shared with an older space, whose own clock decides about them.
    fn with(mut self, mut pages: Vec<u64>) -> Self {
        pages.sort_unstable();
        // Only a fork makes it worth asking which are shared. The evictor refuses any that is, which is then unshared.
        let mut victims = if self.space.family.get().is_some() && self.space.ledger.budget.shared() > 0 {
            self.space.observe_each(&pages)
        } else {
            pages.into_iter().map(|page| Victim { page, seen: Observation(0) }).collect()
        };
        self.relatives.leave_to_older(&self.space, &mut victims);
        self.victims.append(&mut victims);
        self.victims.sort_unstable_by_key(|victim| victim.page);
        self.victims.dedup_by_key(|victim| victim.page);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_looks_find_the_unused_end_of_a_run() {
        for (end, cut) in (101..=116).flat_map(|end| (100..=end).map(move |cut| (end, cut))) {
            for unused in [100..cut, cut..end] {
                let mut looks = 0;
                let found = unused_part(100..end, |page| {
                    looks += 1;
                    unused.contains(&page)
                });
                assert!(found.clone().eq(unused.clone()) && looks <= 6, "{found:?} for {unused:?}, in {looks} looks");
            }
        }
    }
}
