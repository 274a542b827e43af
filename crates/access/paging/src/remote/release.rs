//! Settles what a table owes to the [`Ledger`]'s slots, and frees those of a large range in the background.

use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::slots::Slot;
use crate::home;
use crate::ledger::{Ledger, ring};
use crate::memory::chunk::Frozen;
use crate::memory::table::Table;
use crate::threads::lock;

/// A table that drops no more chunks than this frees their slots itself, which is about as quick as starting a thread.
const CHUNKS_AT_ONCE: usize = 8;

/// Chunks that tables have dropped, and whose slots are still in use.
#[derive(Default)]
pub struct Backlog {
    chunks: Vec<Arc<Frozen>>,
    /// The userfaultfds of address spaces that have ended meanwhile.
    descriptors: Vec<OwnedFd>,
    has_thread: bool,
}

impl Ledger {
    /// Call it before a table is unlocked. Only then are the counts of its slots' references true again.
    pub(crate) fn settle(self: &Arc<Self>, table: &mut Table) {
        // References are added first, since a copied chunk may have given up some already.
        for original in std::mem::take(&mut table.copied) {
            let (shared, mut slots) = (original.slots(), lock(&self.slots));
            shared.into_iter().for_each(|slot| slots.share(slot));
            table.dropped.push(original);
        }
        self.release_slots(std::mem::take(&mut table.released));
        if table.arrived_with_slots != 0 {
            self.copied_pages.fetch_add(std::mem::take(&mut table.arrived_with_slots), Relaxed);
        }
        table.pack();
        if table.dropped.len() > CHUNKS_AT_ONCE {
            self.release_later(std::mem::take(&mut table.dropped));
        }
        table.dropped.drain(..).for_each(|chunk| self.release_chunk(chunk));
    }

    /// Frees the slots of one chunk of the backlog, and returns whether there was any.
    pub(crate) fn release_next(&self) -> bool {
        let chunk = lock(&self.backlog).chunks.pop();
        chunk.map(|chunk| self.release_chunk(chunk)).is_some()
    }

    /// Keeps the userfaultfd of a space that has ended open until the backlog is done, if there is one. Whoever closes it last may
    /// have to walk that space's page tables, and then free its memory.
    pub(crate) fn close_later(&self, uffd: BorrowedFd<'_>) {
        let mut backlog = lock(&self.backlog);
        if backlog.has_thread {
            backlog.descriptors.extend(uffd.try_clone_to_owned());
        }
    }

    fn release_later(self: &Arc<Self>, mut chunks: Vec<Arc<Frozen>>) {
        let mut backlog = lock(&self.backlog);
        backlog.chunks.append(&mut chunks);
        if std::mem::replace(&mut backlog.has_thread, true) {
            return;
        }
        drop(backlog);
        let ledger = Arc::clone(self);
        let work = move || {
            home::leave();
            ledger.work_off_backlog();
        };
        if std::thread::Builder::new().name("release".into()).spawn(work).is_err() {
            self.work_off_backlog();
        }
    }

    fn work_off_backlog(&self) {
        loop {
            while self.release_next() {}
            let mut backlog = lock(&self.backlog);
            if backlog.chunks.is_empty() {
                let done = std::mem::take(&mut *backlog);
                drop(backlog);
                drop(done);
                // The region may shrink now.
                return ring(&self.alarm);
            }
        }
    }

    fn release_chunk(&self, chunk: Arc<Frozen>) {
        if let Some(last) = Arc::into_inner(chunk) {
            self.release_slots(last.slots());
        }
    }

    /// Gives up a reference to a slot.
    pub(crate) fn release_slot(&self, slot: Slot) {
        if lock(&self.slots).release(slot) {
            self.cache.forget(slot, &self.budget);
        }
    }

    pub(crate) fn release_slots(&self, mut released: Vec<Slot>) {
        if !released.is_empty() {
            released.sort_unstable();
            lock(&self.slots).release_all(&mut released);
            released.into_iter().for_each(|slot| self.cache.forget(slot, &self.budget));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::memory::table::{CHUNK_PAGES, State};
    use crate::remote::slots::{Digest, Stored};

    const PAGES: u64 = 12 * CHUNK_PAGES;

    /// A ledger whose backlog waits for the test.
    fn ledger() -> Arc<Ledger> {
        let ledger = Arc::new(Ledger::new(1000, vec![1 << 16, 1 << 17]).unwrap());
        lock(&ledger.backlog).has_thread = true;
        ledger
    }

    /// Gives each of `pages` new contents, and evicts it.
    fn write(ledger: &Arc<Ledger>, table: &mut Table, pages: std::ops::Range<u64>, digest: Digest) {
        pages.clone().for_each(|page| _ = table.set(page, State::Moving));
        ledger.settle(table);
        for page in pages {
            let (entry, mut slots) = (table.set(page, State::Absent), lock(&ledger.slots));
            let Some(Stored::Write(slot)) = slots.store(entry.slot, digest) else { panic!("no write") };
            slots.written(slot);
            entry.slot = Some(slot);
        }
        ledger.settle(table);
    }

    #[test]
    fn a_fork_and_an_exit_leave_the_slots_of_whole_chunks_alone_until_later() {
        let (ledger, mut parent) = (ledger(), Table::default());
        write(&ledger, &mut parent, 0..PAGES, Digest::of_number(1));
        let (slot, mut child) = (parent.get(0).slot.unwrap(), parent.fork());
        assert!(!lock(&ledger.slots).is_shared(slot));
        for table in [&mut parent, &mut child] {
            table.clear();
            ledger.settle(table);
        }
        assert_eq!(u64::from(lock(&ledger.slots).used()), PAGES);
        ledger.work_off_backlog();
        assert_eq!(lock(&ledger.slots).used(), 0);
    }

    #[test]
    fn forked_tables_keep_their_own_contents_and_no_slot_is_lost() {
        for seed in 0..8 {
            let (ledger, mut random) = (ledger(), SmallRng::seed_from_u64(seed));
            let mut spaces = vec![(Table::default(), BTreeMap::new())];
            for step in 1..150 {
                let (count, start) = (spaces.len(), random.random_range(0..PAGES));
                let length = [3, CHUNK_PAGES, PAGES][random.random_range(0..3)];
                let pages = start..(start + random.random_range(1..=length)).min(PAGES);
                let (table, model) = &mut spaces[random.random_range(0..count)];
                match random.random_range(0..10) {
                    0..4 => {
                        write(&ledger, table, pages.clone(), Digest::of_number(step));
                        model.extend(pages.map(|page| (page, Digest::of_number(step))));
                    }
                    4 => {
                        table.discard(pages.clone());
                        model.retain(|page, _| !pages.contains(page));
                    }
                    5 => {
                        let (source, target) = (pages.start / 2..pages.end / 2, PAGES / 2);
                        table.relocate(source.clone(), target);
                        model.retain(|page, _| !(target..target + source.end - source.start).contains(page));
                        let moved: Vec<_> = model.extract_if(source.clone(), |_, _| true).collect();
                        model.extend(moved.into_iter().map(|(page, digest)| (page - source.start + target, digest)));
                    }
                    6 => _ = table.set(start, [State::Fetching, State::Resident][random.random_range(0..2)]),
                    7 | 8 if count < 5 => {
                        let child = (table.fork(), model.clone());
                        spaces.push(child);
                    }
                    _ if random.random() => _ = ledger.release_next(),
                    _ => {
                        table.clear();
                        model.clear();
                    }
                }
                spaces.iter_mut().for_each(|(table, _)| ledger.settle(table));
                for (table, model) in spaces.iter().filter(|_| step % 10 == 9) {
                    let (slots, used) = (lock(&ledger.slots), || table.used_pages(0..PAGES));
                    let found = used().filter_map(|(page, entry)| Some((page, slots.digest(entry.slot?))));
                    assert!(found.eq(model.clone()), "seed {seed}, step {step}");
                    let charged = used().filter(|(_, entry)| entry.state() != State::Absent).count();
                    assert_eq!(table.counts().charged, i64::try_from(charged).unwrap());
                }
                spaces.retain(|(table, _)| count == 1 || table.next_chunk(0).is_some());
                spaces.resize_with(spaces.len().max(1), Default::default);
            }
            ledger.work_off_backlog();
            let held: BTreeSet<_> = spaces.iter().flat_map(|(table, _)| table.slots()).collect();
            assert_eq!(lock(&ledger.slots).used() as usize, held.len(), "seed {seed}");
        }
    }
}
