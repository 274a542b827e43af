//! Counts the pages that a program would have natively, by their contents.
//!
//! A page of zeros may be the pager's guess, and does not count. Processes that have the same contents at the same
//! address may have shared that page since a fork, until it was paged or they moved, so it counts once. Reading a page is slow, so samples come first.
#![allow(clippy::cast_precision_loss, reason = "counts of pages are far below 2^52")]

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use fatewire_sys::proc;

use crate::abi::PAGE;
use crate::memory::space::Space;
use crate::memory::table::{CHUNK_PAGES, State, Table};
use crate::pager::Pager;
use crate::remote::slots::Digest;
use crate::shmem::Object;
use crate::threads::lock;
use crate::{PAGE_BYTES, ZEROS};

/// The first sample has about this many addresses of a program that is at its limit. Each later one is `GROWTH` times as large.
const SAMPLE_FIRST: f64 = 4096.0;
const GROWTH: f64 = 8.0;
/// A sample decides only if it is this many standard deviations over the limit.
const DEVIATIONS: f64 = 6.0;
/// Processes may also write equal contents to their own copies. So remote pages always count for this part of their number.
const SLOT_WEIGHT: f64 = 0.5;

/// Whether the pages in the task's tables count for more than `limit`.
pub fn are_more_than(pager: &Pager, limit: u64) -> bool {
    let spaces = pager.all_spaces().into_iter().map(Holder::Space);
    let holders = Vec::from_iter(spaces.chain(pager.objects.all().into_iter().map(Holder::Object)));
    let (chunks, limit) = (chunks(&holders), limit as f64);
    // The pages at one address are drawn together, which makes a sample that much less certain.
    let members = chunks.values().map(Vec::len).max().unwrap_or(1) as f64;
    let mut share = SAMPLE_FIRST * members / limit;
    loop {
        let mut sample = Sample { pager, share: share.min(1.0), seed: RandomState::new(), contents: 0, slots: 0 };
        chunks.iter().for_each(|((_, number), holders)| sample.add(*number, holders));
        let pages = (sample.contents as f64).max(sample.slots as f64 * SLOT_WEIGHT) / sample.share;
        if share >= 1.0 || pages <= limit || pages > limit + DEVIATIONS * (limit * members / share).sqrt() {
            return pages > limit;
        }
        share *= GROWTH;
    }
}

/// The holders that have each chunk, by its number. An object's numbers are its own, and so come with its place.
fn chunks(holders: &[Holder]) -> BTreeMap<(Option<usize>, u64), Vec<&Holder>> {
    let mut chunks = BTreeMap::<_, Vec<_>>::new();
    for (place, holder) in holders.iter().enumerate() {
        let next = |from: u64| holder.with_table(|table| table.next_chunk(from));
        for number in std::iter::successors(next(0), |number| next(number + 1)) {
            chunks.entry((matches!(holder, Holder::Object(_)).then_some(place), number)).or_default().push(holder);
        }
    }
    chunks
}

enum Holder {
    Space(Arc<Space>),
    Object(Arc<Object>),
}

impl Holder {
    fn with_table<T>(&self, visit: impl FnOnce(&mut Table) -> T) -> T {
        match self {
            Self::Space(space) => visit(&mut space.table()),
            Self::Object(object) => object.with_table(visit),
        }
    }

    /// Whether its process is still being forked, or is ending. Its pages cannot be read then, and are its parent's or about to go.
    fn is_passing(&self) -> bool {
        matches!(self, Self::Space(space) if space.process.get().is_none_or(|id| proc::is_dying(proc::live_thread(*id))))
    }

    /// Reads a page, if it is local and may be inspected. `memory` keeps a process's file open. This never waits for a fault.
    fn read(&self, page: u64, memory: &mut Option<File>) -> Option<[u8; PAGE_BYTES]> {
        let mut data = [0; PAGE_BYTES];
        match self {
            Self::Object(object) => rustix::io::pread(&object.memory, &mut data[..], page * PAGE).ok().map(|_| data),
            Self::Space(space) if let Some(evictor) = space.evictor().clone() => evictor.read(page * PAGE),
            Self::Space(space) => {
                let open = || File::open(format!("/proc/{}/mem", proc::live_thread(*space.process.get()?).0)).ok();
                *memory = memory.take().or_else(open);
                memory.as_ref()?.read_exact_at(&mut data, page * PAGE).ok().map(|()| data)
            }
        }
    }
}

struct Sample<'a> {
    pager: &'a Pager,
    /// The part of all addresses that it has.
    share: f64,
    seed: RandomState,
    /// The different contents at those addresses, and the different slots of the pages that are only remote.
    contents: usize,
    slots: usize,
}

impl Sample<'_> {
    fn add(&mut self, number: u64, holders: &[&Holder]) {
        let is_drawn = |page: &u64| self.seed.hash_one(page) as f64 <= self.share * u64::MAX as f64;
        let pages = Vec::from_iter((number * CHUNK_PAGES..(number + 1) * CHUNK_PAGES).filter(is_drawn));
        let (mut contents, mut slots) = (Vec::new(), Vec::new());
        for holder in holders {
            let mut memory = None;
            for &page in &pages {
                let stored = |table: &mut Table| {
                    let entry = table.get(page);
                    (entry, entry.slot.map(|slot| lock(&self.pager.ledger.slots).digest(slot)))
                };
                let (entry, digest) = holder.with_table(stored);
                if !entry.is_local() {
                    contents.extend(digest.map(|Digest(digest)| (page, digest)));
                    slots.extend(entry.slot);
                    continue;
                }
                match holder.read(page, &mut memory) {
                    Some(data) if data == ZEROS[..PAGE_BYTES] && entry.state() != State::Pinned => {}
                    Some(data) => contents.push((page, self.pager.ledger.key.digest(&data).0)),
                    None if holder.is_passing() => break,
                    // It has just left, or else its process forbids inspection.
                    None => self.contents += usize::from(holder.with_table(|table| table.get(page).is_local())),
                }
            }
        }
        contents.sort_unstable();
        slots.sort_unstable();
        self.contents += contents.chunk_by(PartialEq::eq).count();
        self.slots += slots.chunk_by(PartialEq::eq).count();
    }
}
