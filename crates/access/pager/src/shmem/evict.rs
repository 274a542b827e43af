//! Evicting shared memory, and sharing the shortage between it and private memory.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fatewire_sys::shmem::TakeError;
use rand::seq::IndexedRandom;

use super::Object;
use crate::crew::lock;
use crate::evict::Writer;
use crate::pager::Pager;
use crate::slots::Stored;
use crate::space::addresses;
use crate::table::{CHUNK_PAGES, State};
use crate::{Failure, PAGE_BYTES, ZEROS, clock, growth};

/// The most chunks that the hand passes in search of one batch, while faults wait for the object's lock.
const CHUNKS_PER_BATCH_MAX: usize = 16;

/// Evicts a batch of shared pages if it is their turn, by way of `data`. Says whether it did.
pub fn evict(pager: &Arc<Pager>, writer: &mut Writer, data: &mut Vec<u8>) -> Result<bool, Failure> {
    // Each kind of memory gives up batches in proportion to its size, so that all hands turn at about the same rate.
    let evictable = pager.objects.evictable.load(Relaxed);
    if evictable <= 0 || rand::random_range(0..pager.budget.charged().max(1)) >= evictable || pager.bar.is_set() {
        return Ok(false);
    }
    let size = |object: &Arc<Object>| {
        let contents = object.lock();
        if contents.may_evict() { contents.table.census().charged } else { 0 }
    };
    let objects: Vec<_> = pager.objects.all().into_iter().map(|object| (size(&object), object)).collect();
    let Ok((_, object)) = objects.choose_weighted(&mut rand::rng(), |(size, _)| *size) else { return Ok(false) };
    growth::grow_ahead(pager);
    let victims = object.claim(pager.budget.batch());
    if !victims.is_empty() {
        data.resize(data.len().max(victims.len() * PAGE_BYTES), 0);
        object.take(&victims, writer, &mut data[..victims.len() * PAGE_BYTES])?;
        pager.report();
    }
    Ok(true)
}

impl Object {
    /// Turns the hand, and makes up to `batch` victims `Moving`. They are in order.
    fn claim(&self, batch: usize) -> Vec<u64> {
        let (mut contents, mut victims) = (self.lock(), Vec::with_capacity(batch));
        for _ in 0..CHUNKS_PER_BATCH_MAX {
            if !contents.may_evict() || victims.len() * 2 >= batch {
                break;
            }
            let Some(number) = contents.table.next_chunk(contents.hand / CHUNK_PAGES) else {
                contents.hand = 0;
                break;
            };
            let from = contents.hand.max(number * CHUNK_PAGES);
            (contents.hand, _) = clock::pass(&mut contents.table, from, &mut victims, batch);
        }
        victims.retain(|page| !contents.table.is_kept(*page));
        for page in &victims {
            contents.table.set(*page, State::Moving);
        }
        victims
    }

    /// Takes `Moving` pages out of the file, and stores them.
    fn take(&self, victims: &[u64], writer: &mut Writer, data: &mut [u8]) -> Result<(), Failure> {
        let pager = &self.pager;
        let runs = victims.chunk_by(|a, b| a + 1 == *b).map(|run| addresses(run[0]..run[run.len() - 1] + 1));
        match self.memory.take(&runs.collect::<Vec<_>>(), data) {
            Ok(()) => pager.budget.count_evictions(victims.len()),
            Err(TakeError::Refused(_)) => {
                let mut contents = self.lock();
                for page in victims {
                    match contents.table.get(*page).state() {
                        State::Dropped => contents.table.forget(*page),
                        _ => contents.table.set(*page, State::Pinned).standing.arrive(clock::RANK_MAX),
                    }
                }
                return Ok(());
            }
            // The pages stay `Moving`, so whoever wants one waits until the task has been ended.
            Err(TakeError::Lost(error)) => return Err(Failure::step("evict shared memory")(error)),
        }
        let pages = data.chunks_exact(PAGE_BYTES);
        let digest = |data: &[u8]| (data != &ZEROS[..PAGE_BYTES]).then(|| pager.key.digest(data));
        let digests: Vec<_> = pages.clone().map(digest).collect();
        let (now, mut writes, mut contents) = (pager.budget.now(), Vec::new(), self.lock());
        let table = &mut contents.table;
        for ((&page, data), digest) in victims.iter().zip(pages).zip(digests) {
            let Some(digest) = digest.filter(|_| table.get(page).state() == State::Moving) else {
                table.forget(page);
                continue;
            };
            let stored = lock(&pager.slots).store(table.set(page, State::Moving).slot.take(), digest);
            let Some(stored @ (Stored::Unchanged(slot) | Stored::Write(slot))) = stored else {
                drop(contents);
                return Err(growth::out_of_room(pager));
            };
            let entry = table.set(page, State::Absent);
            (entry.slot, entry.standing.evicted) = (Some(slot), now);
            if let Stored::Write(_) = stored {
                // The slot may have held an earlier version of the page.
                pager.cache.forget(slot, &pager.budget);
                writes.push((slot, data));
            }
        }
        drop(contents);
        writer.write(pager, &writes)
    }
}
