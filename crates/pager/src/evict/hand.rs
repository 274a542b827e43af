//! Where the next victims come from: pages of zeros that were never used, then scanned pages, and then the clock.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::clock::{self, Victim};
use crate::crew::lock;
use crate::pager::Pager;
use crate::space::Space;
use crate::table::{CHUNK_PAGES, State, index};

/// One turn of a clock's hand.
const TURN: u64 = 1 << 32;
/// The most chunks that the hand passes in search of one batch.
const CHUNKS_PER_BATCH_MAX: usize = 512;
/// Most forks are followed by an exec within this time, which ends the excess that they caused.
const FORK_GRACE: Duration = Duration::from_millis(20);
/// The newest pages of each queue stay, up to the cap divided by this, since the program may not have reached them yet.
const QUEUE_SHARE: u64 = 16;
/// At most this many of those are zeros.
const NEW_ZEROS_MAX: u64 = 1024;

/// Victims in one space.
pub struct Choice {
    pub space: Arc<Space>,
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
        return Some(observe(space, pages, false));
    }
    let scans = lock(&pager.streams).scans.take(batch as u64, newest);
    if let Some((space, runs)) = scans {
        let pages = runs.into_iter().flat_map(|run| clock::scanned(&space.table(), run).collect::<Vec<_>>()).collect();
        return Some(observe(space, pages, false));
    }
    let just_forked = lock(&pager.last_fork).is_some_and(|fork| fork.elapsed() < FORK_GRACE);
    // Every hand turns at the same rate, so a page is judged by the same time whichever process it is in.
    let candidate = |space: &Space| {
        let has_pages = space.under_clock.load(Relaxed) && space.local_pages.load(Relaxed) > 0;
        (has_pages && !space.is_paused.load(Relaxed)).then(|| space.clock.load(Relaxed))
    };
    let space = pager.least_space(candidate).filter(|_| !just_forked || budget.free() < budget.reserve())?;
    let pages = advance(pager, &space, batch);
    Some(observe(space, pages, true))
}

/// The pages of these runs, which were filled with zeros, that still hold nothing else.
fn unused_zeros(space: &Space, runs: Vec<Range<u64>>) -> Vec<u64> {
    let Some(evictor) = lock(&space.evictor).clone() else { return Vec::new() };
    let is_unused = |page: &u64| {
        let entry = space.table().get(*page);
        entry.state() == State::Resident && entry.slot.is_none() && evictor.finds_zeros(*page)
    };
    // Memory is used from one end, so a run with something at both is not worth reading.
    let promising = runs.into_iter().filter(|run| is_unused(&(run.end - 1)) || is_unused(&run.start));
    promising.flatten().filter(is_unused).collect()
}

/// Turns a space's hand until it has found at least half a batch, or has reached the end.
fn advance(pager: &Pager, space: &Space, batch: usize) -> Vec<u64> {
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
        space.clock.fetch_add(local * TURN / space.local_pages.load(Relaxed).max(1).cast_unsigned(), Relaxed);
        if victims.len() * 2 >= batch {
            break;
        }
    }
    victims
}

/// Asks the kernel about each of the pages.
fn observe(space: Arc<Space>, mut pages: Vec<u64>, is_worth_caching: bool) -> Choice {
    pages.sort_unstable();
    pages.dedup();
    let mut victims = Vec::with_capacity(pages.len());
    for group in pages.chunk_by(|a, b| a / CHUNK_PAGES == b / CHUNK_PAGES) {
        let seen = space.observe(group[0]..group[group.len() - 1] + 1);
        victims.extend(group.iter().map(|&page| Victim { page, seen: seen[index(page - group[0])] }));
    }
    Choice { space, victims, is_worth_caching }
}
