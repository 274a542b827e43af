//! Lists a space's remote pages for an heir: nearly all in a draft while the program runs, and the changes in the pause.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian as le};

use super::in_parallel;
use super::storage::{Pinned, Pointer, Writer};
use crate::ledger::Ledger;
use crate::memory::chunk::{ENTRIES, Frozen};
use crate::memory::space::Space;
use crate::memory::table::{CHUNK_PAGES, Entry, State, Table};
use crate::pager::Pager;
use crate::remote::slots::Slot;
use crate::threads::lock;
use crate::{Failure, NotYet, PAGE_BYTES, home};

/// The pages that a chunk's pointers fill.
pub const SHEET_PAGES: usize = ENTRIES * size_of::<Pointer>() / PAGE_BYTES;
/// How many sheets are written or read at a time.
pub const BATCH_SHEETS: usize = 64;
/// A chunk with fewer remote pages than this gets no sheet.
const SHEET_POINTERS_MIN: usize = 128;

const WRITE_WAIT: Duration = Duration::from_secs(5);
const WRITE_POLL: Duration = Duration::from_micros(200);

/// Says where the pointers of one chunk are stored.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Sheet {
    pub chunk: le::U64,
    pub pages: [Pointer; SHEET_PAGES],
}

/// A page that is not where its sheet says, or that has no sheet.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Amendment {
    pub page: le::U64,
    pub pointer: Pointer,
}

/// The remote pages of one address space. Both lists are in order.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct RemotePages {
    #[serde(with = "serde_bytes")]
    sheets: Vec<u8>,
    #[serde(with = "serde_bytes")]
    amendments: Vec<u8>,
}

impl RemotePages {
    pub(super) fn parts(&self) -> (&[Sheet], &[Amendment]) {
        let parts = <[_]>::ref_from_bytes(&self.sheets).ok().zip(<[_]>::ref_from_bytes(&self.amendments).ok());
        parts.expect("it has whole records")
    }
}

/// A space's table as it once was. It shares its chunks as a fork does, so their slots keep their contents while it lives.
pub struct Snapshot {
    ledger: Arc<Ledger>,
    chunks: BTreeMap<u64, Arc<Frozen>>,
}

/// A [`Snapshot`] that is stored in the region.
pub struct Draft {
    snapshot: Snapshot,
    sheets: BTreeMap<u64, Sheet>,
    _pinned: Pinned,
}

impl Space {
    /// A snapshot for a [`Draft`]. It lacks the chunks that eviction is working on.
    pub fn rough_snapshot(&self) -> Snapshot {
        let _events = self.exclusive();
        Snapshot { ledger: Arc::clone(&self.ledger), chunks: self.table().share_chunks() }
    }

    /// A whole snapshot, once no page is on its way. Eviction must be paused, and the program must not run.
    pub fn final_snapshot(&self) -> Result<Snapshot, NotYet> {
        let _events = self.caught_up().ok_or(NotYet)?;
        let (mut table, unsettled) = (self.table(), [State::Fetching, State::Filling, State::Moving, State::Dropped]);
        NotYet::unless(table.pages_in(0..u64::MAX, &unsettled).next().is_none())?;
        Ok(Snapshot { ledger: Arc::clone(&self.ledger), chunks: table.share_chunks() })
    }
}

/// The slot of a page that is remote.
pub fn remote_slot(entry: &Entry) -> Option<Slot> {
    entry.slot.filter(|_| entry.state() == State::Absent)
}

impl Snapshot {
    /// Stores it. It blocks.
    pub fn draft(self, pager: &Pager) -> Result<Draft, Failure> {
        home::leave();
        let (mut writer, mut sheets) = (Writer::new(pager, self.chunks.len() * SHEET_PAGES)?, BTreeMap::new());
        let (mut numbers, mut pointers) = (Vec::new(), Vec::new());
        for batch in Vec::from_iter(&self.chunks).chunks(BATCH_SHEETS) {
            for &(&number, chunk) in batch {
                let slots = chunk.view().entries.each_ref().map(remote_slot);
                if slots.iter().flatten().count() >= SHEET_POINTERS_MIN {
                    numbers.push(number);
                    pointers.extend(self.point_to(&slots)?);
                }
            }
            let stored = writer.store(pointers.as_bytes())?;
            let sheet = |(number, pages): (u64, &[_; _])| (number, Sheet { chunk: number.into(), pages: *pages });
            sheets.extend(numbers.drain(..).zip(stored.as_chunks().0).map(sheet));
            pointers.clear();
        }
        Ok(Draft { snapshot: self, sheets, _pinned: writer.pinned })
    }

    /// Lists its remote pages, once the blades have them all. The list is true for as long as this and the `draft` live.
    pub fn list(&self, draft: Option<&Draft>) -> Result<RemotePages, Failure> {
        let sheet = |number: &u64| draft.and_then(|it| Some((it.sheets.get(number)?, &it.snapshot.chunks[number])));
        let amend = |chunks: &[(&u64, &Arc<Frozen>)]| {
            let (mut pages, mut slots) = (Vec::new(), Vec::new());
            for &(number, chunk) in chunks {
                let drafted = sheet(number).map(|(_, it)| it);
                if drafted.is_some_and(|it| Arc::ptr_eq(it, chunk)) {
                    continue;
                }
                let drafted = drafted.map(|it| it.view());
                for (index, slot) in chunk.view().entries.iter().map(remote_slot).enumerate() {
                    if slot != drafted.as_ref().and_then(|it| remote_slot(&it.entries[index])) {
                        pages.push(number * CHUNK_PAGES + index as u64);
                        slots.push(slot);
                    }
                }
            }
            let amendments = pages.into_iter().zip(self.point_to(&slots)?);
            Ok(Vec::from_iter(amendments.map(|(page, pointer)| Amendment { page: page.into(), pointer })))
        };
        let amendments =
            in_parallel(&Vec::from_iter(&self.chunks), amend).into_iter().collect::<Result<Vec<_>, _>>()?;
        let sheets = Vec::from_iter(self.chunks.keys().filter_map(sheet).map(|(it, _)| *it));
        Ok(RemotePages { sheets: sheets.as_bytes().to_vec(), amendments: amendments.concat().as_bytes().to_vec() })
    }

    /// Waits until the blades have these slots of its own.
    fn point_to(&self, wanted: &[Option<Slot>]) -> Result<Vec<Pointer>, Failure> {
        let began = Instant::now();
        loop {
            let slots = lock(&self.ledger.slots);
            if wanted.iter().flatten().all(|slot| slots.is_readable(*slot)) {
                let pointer =
                    |slot: &Option<_>| slot.map_or_else(Pointer::default, |it| Pointer::new(it, slots.digest(it)));
                return Ok(wanted.iter().map(pointer).collect());
            } else if began.elapsed() > WRITE_WAIT {
                return Err(Failure::step("store its last pages")(io::Error::from(io::ErrorKind::TimedOut)));
            }
            drop(slots);
            std::thread::sleep(WRITE_POLL);
        }
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        let mut table = Table::default();
        table.dropped.extend(std::mem::take(&mut self.chunks).into_values());
        self.ledger.settle(&mut table);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Inheritance;
    use crate::remote::heap::Heap;
    use crate::remote::slots::{Digest, Stored};

    const PAGES: u64 = 600 * CHUNK_PAGES;

    fn pager(heap: &Arc<Heap>) -> Arc<Pager> {
        Pager::new(Arc::clone(heap) as _, 4096, 64, 32, Box::new(|_, _| Ok(Vec::new()))).unwrap()
    }

    /// Writes, fetches or discards some pages.
    fn change(ledger: &Arc<Ledger>, table: &mut Table, pages: std::ops::Range<u64>, random: &mut SmallRng) {
        match random.random_range(0..4) {
            0 => table.discard(pages),
            1 => pages.for_each(|page| _ = table.set(page, State::Resident)),
            _ => {
                pages.clone().for_each(|page| _ = table.set(page, State::Moving));
                ledger.settle(table);
                for page in pages {
                    let (entry, mut slots) = (table.set(page, State::Absent), lock(&ledger.slots));
                    let Some(Stored::Write(slot)) = slots.store(entry.slot, Digest(random.random())) else { panic!() };
                    slots.written(slot);
                    entry.slot = Some(slot);
                }
            }
        }
        ledger.settle(table);
    }

    #[test]
    fn an_heir_gets_the_table_as_it_was_in_the_pause_and_every_other_slot_is_free() {
        let heap = Arc::new(Heap::new(Duration::ZERO));
        crate::remote::Remote::grow(&*heap, 1 << 20, 1).unwrap();
        let (source, mut table, mut random) = (pager(&heap), Table::default(), SmallRng::seed_from_u64(1));
        let mut run = |table: &mut Table, changes, longest| {
            for _ in 0..changes {
                let start = random.random_range(0..PAGES - longest);
                change(&source.ledger, table, start..start + random.random_range(1..longest), &mut random);
            }
            Snapshot { ledger: Arc::clone(&source.ledger), chunks: table.share_chunks() }
        };
        let draft = run(&mut table, 500, 2000).draft(&source).unwrap();
        let last = run(&mut table, 100, 700);
        let list = last.list(Some(&draft)).unwrap();
        let remote = |table: &Table, pager: &Pager| {
            let pages = table.used_pages(0..PAGES).filter_map(|(page, it)| Some((page, remote_slot(&it)?)));
            Vec::from_iter(pages.map(|(page, slot)| (page, slot, lock(&pager.ledger.slots).digest(slot))))
        };
        let wanted = remote(&table, &source);
        assert!(list.parts().0.len() > 256 && (1..wanted.len() / 4).contains(&list.parts().1.len()));

        let (bequest, _pinned) = source.bequeath(b"state".into()).unwrap();
        let inheritance = Inheritance::read(&*heap, &bequest).unwrap();
        assert_eq!(inheritance.state, b"state");
        let ((mut tables, region), mut heir) = (inheritance.read_tables(&*heap, &[list]).unwrap(), pager(&heap));
        heir.inherit(region);
        let mut table = Table::default();
        table.map(0..PAGES);
        tables.remove(0).enter(&mut table).unwrap();
        assert!(remote(&table, &heir) == wanted);
        assert_eq!(lock(&heir.ledger.slots).used() as usize, wanted.len());
    }
}
