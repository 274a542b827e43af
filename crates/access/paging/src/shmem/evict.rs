//! Evicts pages of shared memory, and divides evictions between shared and private memory.

use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use fatewire_sys::shmem::TakeError;
use rand::seq::IndexedRandom;

use super::Object;
use super::protection::Protection;
use crate::evict::hand::pass;
use crate::evict::{Writer, clock};
use crate::memory::space::addresses;
use crate::memory::table::{CHUNK_PAGES, State};
use crate::pager::Pager;
use crate::remote::growth;
use crate::remote::slots::Stored;
use crate::threads::lock;
use crate::{Failure, PAGE_BYTES, ZEROS};

/// The most chunks that the clock's hand scans for one batch. Faults wait for the object's lock during the scan.
const CHUNKS_PER_BATCH_MAX: usize = 16;

/// Draws whether the next batch should come from shared memory rather than from private memory.
pub fn has_turn(pager: &Pager) -> bool {
    // Shared and private memory supply batches in proportion to their sizes, so that all clock hands turn at about the
    // same rate. Pinned pages count, because only another attempt to evict one shows that its pin has gone.
    let (evictable, local) =
        (pager.objects.evictable.load(Relaxed), pager.ledger.budget.charged() + pager.ledger.budget.pinned());
    evictable > 0 && rand::random_range(0..local.max(1)) < evictable
}

/// Evicts a batch of shared pages, with `data` as the buffer. Returns false if there was nothing that could be evicted.
pub fn evict(pager: &Arc<Pager>, writer: &mut Writer, data: &mut Vec<u8>) -> Result<bool, Failure> {
    if pager.objects.evictable.load(Relaxed) <= 0 {
        return Ok(false);
    }
    let size = |object: &Arc<Object>| {
        let contents = object.lock();
        let counts = contents.table.counts();
        if contents.may_evict() { counts.charged + counts.pinned } else { 0 }
    };
    let objects: Vec<_> = pager.objects.all().into_iter().map(|object| (size(&object), object)).collect();
    let Ok((_, object)) = objects.choose_weighted(&mut rand::rng(), |(size, _)| *size) else { return Ok(false) };
    if !growth::grow_ahead(pager) {
        return Ok(true);
    }
    let victims = object.claim(pager.ledger.budget.batch());
    let mut evicted = 0;
    if !victims.is_empty() {
        data.resize(data.len().max(victims.len() * PAGE_BYTES), 0);
        evicted = object.take(&victims, writer, data)?;
        pager.report();
    }
    // If all of the object's local pages are pinned, report no progress, so that the reclaimer may sleep.
    Ok(evicted > 0 || object.lock().table.counts().charged > 0)
}

impl Object {
    /// Advances the clock's hand, and marks up to `batch` victims as `Moving`. Returns them in ascending order.
    fn claim(&self, batch: usize) -> Vec<u64> {
        let (mut contents, mut victims) = (self.lock(), Vec::with_capacity(batch));
        for _ in 0..CHUNKS_PER_BATCH_MAX {
            if !contents.may_evict() || victims.len() * 2 >= batch {
                break;
            }
            let Some(number) = contents.table.next_local_chunk(contents.hand / CHUNK_PAGES) else {
                contents.hand = 0;
                break;
            };
            let from = contents.hand.max(number * CHUNK_PAGES);
            (contents.hand, _) = pass(&mut contents.table, from, &mut victims, batch);
        }
        victims.retain(|page| !contents.table.is_kept(*page));
        for page in &victims {
            contents.table.set(*page, State::Moving);
        }
        victims
    }

    /// Punches the `victims` that are not pinned out of the file, and returns them. Their contents are left in `data`.
    fn take_unpinned(&self, victims: &[u64], data: &mut [u8]) -> Result<Vec<u64>, TakeError> {
        // The victims then become `Pinned`, and stop counting against the cap.
        if self.pager.inhibitor.is_set() {
            return Ok(Vec::new());
        }
        let objects = &self.pager.objects;
        let _turn = lock(&self.protecting);
        let _protection = Protection::new(self, &runs(victims)).map_err(TakeError::Refused)?;
        let unpinned = (objects.pin_check)(self.memory.as_fd(), victims).map_err(|error| {
            if matches!(error.raw_os_error(), Some(libc::EPERM | libc::EACCES | libc::ENOSYS)) {
                objects.cannot_check_pins.store(true, SeqCst);
            }
            TakeError::Refused(error)
        })?;
        let taken: Vec<u64> =
            victims.iter().zip(unpinned).filter(|(_, is_free)| *is_free).map(|(page, _)| *page).collect();
        if !taken.is_empty() {
            let bytes: Vec<_> = runs(&taken).into_iter().map(addresses).collect();
            self.memory.take(&bytes, &mut data[..taken.len() * PAGE_BYTES])?;
        }
        Ok(taken)
    }

    /// Removes the `claimed` pages, which are `Moving`, from the file and writes them to remote memory. Pages that
    /// cannot be removed become `Pinned`. Returns the number removed.
    fn take(&self, claimed: &[u64], writer: &mut Writer, data: &mut [u8]) -> Result<usize, Failure> {
        let pager = &self.pager;
        let victims = match self.take_unpinned(claimed, data) {
            Ok(taken) => taken,
            Err(TakeError::Refused(_)) => Vec::new(),
            // The contents may be lost. The pages stay `Moving`, so a thread that touches one waits until the task is
            // killed.
            Err(TakeError::Lost(error)) => return Err(Failure::step("evict shared memory")(error)),
        };
        pager.ledger.budget.count_evictions(victims.len());
        let mut contents = self.lock();
        for page in claimed.iter().filter(|page| victims.binary_search(page).is_err()) {
            match contents.table.get(*page).state() {
                State::Dropped => contents.table.forget(*page),
                _ => contents.table.set(*page, State::Pinned).recency.arrive(clock::PINNED),
            }
        }
        drop(contents);
        let pages = data[..victims.len() * PAGE_BYTES].chunks_exact(PAGE_BYTES);
        let digest = |data: &[u8]| (data != &ZEROS[..PAGE_BYTES]).then(|| pager.ledger.key.digest(data));
        let digests: Vec<_> = pages.clone().map(digest).collect();
        let (now, mut writes, mut contents) = (pager.ledger.budget.now(), Vec::new(), self.lock());
        let table = &mut contents.table;
        for ((&page, data), digest) in victims.iter().zip(pages).zip(digests) {
            let Some(digest) = digest.filter(|_| table.get(page).state() == State::Moving) else {
                table.forget(page);
                continue;
            };
            let stored = lock(&pager.ledger.slots).store(table.set(page, State::Moving).slot.take(), digest);
            let Some(stored @ (Stored::Unchanged(slot) | Stored::Write(slot))) = stored else {
                drop(contents);
                return Err(growth::out_of_room(pager));
            };
            let entry = table.set(page, State::Absent);
            entry.slot = Some(slot);
            entry.recency.evicted = now;
            if let Stored::Write(_) = stored {
                // The slot may have held an earlier version of the page.
                pager.ledger.cache.forget(slot, &pager.ledger.budget);
                writes.push((slot, data));
            }
        }
        drop(contents);
        writer.write(pager, &writes)?;
        Ok(victims.len())
    }
}

/// Groups ascending pages into runs.
fn runs(pages: &[u64]) -> Vec<Range<u64>> {
    pages.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[run.len() - 1] + 1).collect()
}
