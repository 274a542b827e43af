//! Reclaimers: the threads that keep a reserve of local memory free, off the path of any fault.

mod spans;
mod take;
mod write;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::clock::{self, Victim};
use crate::crew::lock;
use crate::pager::Pager;
use crate::space::{Space, addresses};
use crate::table::{CHUNK_PAGES, State};
use crate::{Failure, PAGE_BYTES, growth};

/// One turn of a clock's hand.
pub const TURN: u64 = 1 << 32;
/// The most chunks that the hand passes in search of one batch.
const CHUNKS_PER_BATCH_MAX: usize = 512;
/// Turns that may find no victim while faults wait, before any page will do.
const BARREN_TURNS_MAX: u64 = 8;
/// Most forks are followed by an exec within this time, which ends the excess that they caused.
const FORK_GRACE: Duration = Duration::from_millis(20);
/// How long to pause when nothing can be evicted.
const PAUSE: Duration = Duration::from_micros(200);
/// Scanned pages go first once they are more than the cap divided by this. The rest may not have been read yet.
const SCANNED_SHARE: u64 = 16;
const DISCARDS_AT_ONCE: usize = 8;

pub fn run(pager: &Arc<Pager>) -> Result<(), Failure> {
    let writer = write::Writer::open(pager)?;
    let mut reclaimer = Reclaimer { pager, writer, data: vec![0; pager.budget.batch() * PAGE_BYTES] };
    while !pager.reclaimers.is_disbanded() {
        reclaimer.step()?;
    }
    Ok(())
}

struct Reclaimer<'a> {
    pager: &'a Arc<Pager>,
    writer: write::Writer,
    /// The pages of the batch in hand.
    data: Vec<u8>,
}

impl Reclaimer<'_> {
    fn step(&mut self) -> Result<(), Failure> {
        let (pager, budget) = (self.pager, &self.pager.budget);
        if budget.excess() <= 0 {
            if growth::has_stale_slots(pager) {
                return self.discard_stale_slots();
            }
            pager.report();
            pager.reclaimers.rest(0);
            return Ok(());
        }
        let scanned = lock(&pager.streams).take(budget.batch() as u64, budget.cap().cast_unsigned() / SCANNED_SHARE);
        if let Some((space, runs)) = scanned {
            let mut victims = Vec::new();
            for run in runs {
                let seen = space.observe(run.clone());
                clock::inspect_scanned(&mut space.table(), run, &seen, &mut victims);
            }
            // They come back in bulk, so they are not worth a place in the cache.
            return self.evict_all(&space, &victims, false);
        }
        let just_forked = lock(&pager.last_fork).is_some_and(|fork| fork.elapsed() < FORK_GRACE);
        // Every hand turns at the same rate, so a page is judged by the same time whichever process it is in.
        let candidate = |space: &Space| {
            let has_pages = space.under_clock.load(Relaxed) && space.local_pages.load(Relaxed) > 0;
            (has_pages && !space.is_paused.load(Relaxed)).then(|| space.clock.load(Relaxed))
        };
        let space = pager.least_space(candidate).filter(|_| !just_forked || budget.free() < budget.reserve());
        let Some(space) = space else {
            std::thread::sleep(PAUSE);
            return Ok(());
        };
        self.evict_all(&space, &self.advance_hand(&space), pager.cache.is_on())
    }

    fn evict_all(&mut self, space: &Space, victims: &[Victim], caches: bool) -> Result<(), Failure> {
        for batch in victims.chunks(self.pager.budget.batch()).filter(|_| space.under_clock.load(Relaxed)) {
            growth::grow_ahead(self.pager);
            self.evict(space, batch, caches)?;
        }
        self.pager.report();
        Ok(())
    }

    fn advance_hand(&self, space: &Space) -> Vec<Victim> {
        let mut victims = Vec::new();
        // A space that was left alone for a while does not make up for it.
        space.clock.fetch_max(self.pager.clock.fetch_max(space.clock.load(Relaxed), Relaxed), Relaxed);
        for _ in 0..CHUNKS_PER_BATCH_MAX {
            let mut hand = lock(&space.hand);
            let mut table = space.table();
            let Some(number) = table.next_chunk(*hand) else {
                *hand = 0;
                table.turns += 1;
                space.clock.fetch_add(1, Relaxed);
                break;
            };
            *hand = number + 1;
            // A thread that writes every page faster than the hand goes round must not starve the others.
            let is_desperate = self.pager.budget.free() <= 0
                && space.clock.load(Relaxed) > space.last_victim.load(Relaxed) + BARREN_TURNS_MAX * TURN;
            let (local, due) = clock::pass(&mut table, number);
            let chunk = number * CHUNK_PAGES..(number + 1) * CHUNK_PAGES;
            let mappings: Vec<_> = table.mapped.overlapping(&chunk).cloned().collect();
            drop((table, hand));
            let all = space.local_pages.load(Relaxed).max(1).cast_unsigned();
            space.clock.fetch_add(local * TURN / all, Relaxed);
            if !(due || is_desperate) {
                continue;
            }
            let seen = space.observe(chunk.clone());
            if clock::inspect(&mut space.table(), number, &seen, is_desperate, &mut victims) {
                for mapping in mappings {
                    let pages = mapping.start.max(chunk.start)..mapping.end.min(chunk.end);
                    // A page that misses its mark only looks used for one more turn.
                    let _ = space.uffd.mark(addresses(pages));
                }
            }
            if victims.len() * 2 >= self.pager.budget.batch() {
                break;
            }
        }
        if victims.iter().any(|victim| space.table().get(victim.page).state() == State::Resident) {
            space.last_victim.store(space.clock.load(Relaxed), Relaxed);
        }
        victims
    }

    fn discard_stale_slots(&mut self) -> Result<(), Failure> {
        let mut slots = lock(&self.pager.slots);
        let ranges: Vec<_> =
            std::iter::from_fn(|| slots.take_stale(growth::GRAIN_PAGES)).take(DISCARDS_AT_ONCE).collect();
        drop(slots);
        self.writer.discard(self.pager, &ranges)
    }
}
