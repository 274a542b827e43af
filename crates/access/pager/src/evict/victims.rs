//! Where the next victims come from: pages of zeros that were never used, then scanned pages, and then the clock.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::evict::clock::{self, Victim};
use crate::memory::fork::Relatives;
use crate::memory::space::Space;
use crate::memory::table::{CHUNK_PAGES, State};
use crate::pager::Pager;
use crate::threads::lock;

/// One turn of a clock's hand.
const TURN: u64 = 1 << 32;
/// The most chunks that the hand passes in search of one batch.
const CHUNKS_PER_BATCH_MAX: usize = 512;
/// The most times that a hand goes on for one batch, when most of what it finds is shared with an older space.
const ADVANCES_MAX: usize = 16;
/// The newest pages of each queue stay, up to the cap divided by this, since the program may not have reached them yet.
const QUEUE_SHARE: u64 = 16;
/// At most this many of those are zeros.
const NEW_ZEROS_MAX: u64 = 1024;

/// Victims in one space.
pub struct Choice {
    pub space: Arc<Space>,
    pub relatives: Relatives,
    pub victims: Vec<Victim>,
    /// Whether they are likely to come back one by one, and so are worth a place in the cache.
    pub is_worth_caching: bool,
}

/// Chooses about a batch. `None` if no space can give up pages at present.
pub fn choose(pager: &Pager) -> Option<Choice> {
    let (budget, batch) = (&pager.budget, pager.budget.batch());
    let newest = budget.cap().cast_unsigned() / QUEUE_SHARE;
    let zeros = lock(&pager.streams).zeros.take(batch as u64, newest.min(NEW_ZEROS_MAX));
    if let Some((space, runs)) = zeros {
        let pages = unused_zeros(&space, runs);
        return Some(Choice::new(pager, space, false).with(pages));
    }
    let scans = lock(&pager.streams).scans.take(batch as u64, newest);
    if let Some((space, runs)) = scans {
        let pages = runs.into_iter().flat_map(|run| clock::scanned(&space.table(), run).collect::<Vec<_>>()).collect();
        return Some(Choice::new(pager, space, false).with(pages));
    }
    // Every hand turns at the same rate, so a page is judged by the same time whichever process it is in.
    let candidate = |space: &Space| {
        let has_pages = space.under_clock.load(Relaxed) && space.local_pages.load(Relaxed) > 0;
        (has_pages && !space.is_paused.load(Relaxed)).then(|| space.clock.load(Relaxed))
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

/// The pages of these runs, which were filled with zeros, that still hold nothing else.
fn unused_zeros(space: &Space, runs: Vec<Range<u64>>) -> Vec<u64> {
    let Some(evictor) = space.evictor().clone() else { return Vec::new() };
    let is_unused = |page: &u64| {
        let entry = space.table().get(*page);
        entry.state() == State::Resident && entry.slot.is_none() && evictor.finds_zeros(*page)
    };
    // Memory is used from one end, so a run with something at both is not worth reading.
    let promising = runs.into_iter().filter(|run| is_unused(&(run.end - 1)) || is_unused(&run.start));
    promising.flatten().filter(is_unused).collect()
}

/// Turns a space's hand until it has found at least half a batch, or has reached the end.
fn advance(pager: &Pager, space: &Space, batch: usize, speedup: u64) -> Vec<u64> {
    let (mut victims, mut hand) = (Vec::with_capacity(batch), lock(&space.hand));
    // A space that was left alone for a while does not make up for it.
    space.clock.fetch_max(pager.clock.fetch_max(space.clock.load(Relaxed), Relaxed), Relaxed);
    for _ in 0..CHUNKS_PER_BATCH_MAX {
        let mut table = space.table();
        let Some(number) = table.next_chunk(*hand / CHUNK_PAGES) else {
            *hand = 0;
            space.clock.fetch_add(1, Relaxed);
            break;
        };
        let local;
        (*hand, local) = clock::pass(&mut table, (*hand).max(number * CHUNK_PAGES), &mut victims, batch);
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
        Self { relatives: Relatives::of(&space, &pager.budget), space, victims: Vec::new(), is_worth_caching }
    }

    /// Adds these pages, but for those that a relative's hand is to choose.
    fn with(mut self, mut pages: Vec<u64>) -> Self {
        pages.sort_unstable();
        let mut victims = self.space.observe_each(&pages);
        self.relatives.leave_to_older(&self.space, &mut victims);
        self.victims.append(&mut victims);
        self.victims.sort_unstable_by_key(|victim| victim.page);
        self.victims.dedup_by_key(|victim| victim.page);
        self
    }
}
