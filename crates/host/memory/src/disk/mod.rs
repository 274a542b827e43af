//! The store of a memory blade that keeps its pages on a disk.
//!
//! It is like an encrypted swap file. The file has no name, the key is in this process alone, and the index is in memory, so
//! nothing outlives the process and nothing is ever synced for a caller. See `journal/decisions/a-copy-on-disk.md`.

mod file;
mod index;
mod space;

use self::file::SwapFile;
use self::index::{Index, Place};
use fatewire_blade::{Content, Edit, Pages, Store, StoreError};
use fatewire_wire::blade::{MemoryUse, Supply};
use fatewire_wire::retry_table::RetryTable;
use fatewire_wire::{GroupId, MapId, PAGE_SIZE, Page, Position, TaskId};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Freeing more pages than this would delay the lane's other replicas, so another thread does it.
const PAGES_FREED_IN_LINE_MAX: usize = 1 << 16;

/// An uncached read fetches this many pages together and then twice as many, until it has taken this long.
const STEP_PAGES: usize = 8;
const STEP_TIME: Duration = Duration::from_millis(25);

/// The bytes that have been written to a page since it could last be read.
type Amendment = Box<[Option<u8>; PAGE_SIZE]>;

/// Keeps pages on a disk, and nothing across a restart.
pub struct DiskMemoryStore(Arc<SwapFile>);

impl DiskMemoryStore {
    /// An empty store on the file system of `folder`.
    pub fn new(folder: &Path) -> io::Result<Self> {
        SwapFile::start(folder).map(Self)
    }
}

impl Store for DiskMemoryStore {
    type Pages = DiskMemoryPages;

    fn open(&self, _: GroupId, _: u32) -> Result<DiskMemoryPages, StoreError> {
        let (index, spilled, amendments, landed, position, retry_table, image) = Default::default();
        Ok(DiskMemoryPages { file: self.0.clone(), index, spilled, amendments, landed, position, retry_table, image })
    }

    fn check(&self) -> Result<(), StoreError> {
        self.0.check()
    }

    fn remove(&self, _: GroupId) -> Result<(), StoreError> {
        Ok(())
    }

    fn groups(&self) -> Vec<GroupId> {
        Vec::new()
    }

    fn supply(&self) -> Option<Supply> {
        Some(self.0.supply())
    }

    fn memory_use(&self) -> Option<MemoryUse> {
        Some(self.0.usage())
    }
}

/// One replica in a [`DiskMemoryStore`].
pub struct DiskMemoryPages {
    file: Arc<SwapFile>,
    index: Index,
    /// The pages that a full disk has not taken, until each is written again. They were on their way when it filled up. Repairs that could not be
    /// read back are here too.
    spilled: BTreeMap<u32, Box<Page>>,
    /// What has been written to pages that the disk could not read. They count as spilled, until the page is read or replaced.
    amendments: BTreeMap<u32, Amendment>,
    /// What [`SwapFile::landed`] was after this replica's last write.
    landed: u64,
    position: Position,
    retry_table: RetryTable,
    /// The last page that was read.
    image: Option<Box<Page>>,
}

impl DiskMemoryPages {
    fn write(&mut self, page: u32, image: &Page) -> Result<(), StoreError> {
        let slot = self.index.get(page).and_then(Place::slot).map_or_else(|| self.file.take_slot(), Ok)?;
        let written = self.file.write(slot, image)?;
        self.landed = self.file.landed();
        let kept = self.spilled.remove(&page).is_some() || self.amendments.remove(&page).is_some();
        self.file.count_spilled(i64::from(written.is_none()) - i64::from(kept))?;
        self.index.set(page, written.unwrap_or(Place::NOWHERE));
        if written.is_none() {
            self.file.free(vec![slot]);
            self.spilled.insert(page, Box::new(*image));
        }
        Ok(())
    }

    fn discard(&mut self, pages: Range<u32>) -> Result<(), StoreError> {
        self.file.free(self.index.remove(pages.clone()));
        let spilled = self.spilled.extract_if(pages.clone(), |_, _| true).map(|_| -1);
        let dropped = spilled.chain(self.amendments.extract_if(pages, |_, _| true).map(|_| -1)).sum();
        self.file.count_spilled(dropped)
    }

    fn slots(&self, pages: impl Iterator<Item = u32>) -> Vec<u32> {
        pages.filter_map(|page| self.index.get(page)?.slot()).collect()
    }
}

impl Pages for DiskMemoryPages {
    fn position(&self) -> Position {
        self.position
    }

    fn retry_table(&self) -> Result<RetryTable, StoreError> {
        Ok(self.retry_table.clone())
    }

    fn forget(&mut self, tasks: &[TaskId], mappings: &[MapId]) -> Result<(), StoreError> {
        self.retry_table.forget(tasks, mappings);
        self.image = None;
        Ok(())
    }

    fn read(&mut self, page: u32) -> Result<Content<'_>, StoreError> {
        let Some(place) = self.index.get(page) else { return Ok(Content::Hole) };
        if self.spilled.contains_key(&page) {
            return Ok(Content::Data(&self.spilled[&page]));
        }
        let mut image = self.image.take().unwrap_or_else(|| Box::new([0; _]));
        let is_read = self.file.read(place, &mut image);
        if let Some(amendment) = self.amendments.get(&page).filter(|_| is_read) {
            image.iter_mut().zip(amendment.iter()).for_each(|(byte, new)| *byte = new.unwrap_or(*byte));
            self.write(page, &image)?;
        }
        let image = self.image.insert(image);
        Ok(if is_read { Content::Data(image) } else { Content::Corrupt(None) })
    }

    fn read_uncached(&mut self, pages: &[u32], mut found: impl FnMut(u32, Content<'_>)) -> Result<(), StoreError> {
        self.file.uncache(self.landed)?;
        let (began, mut rest, mut width) = (Instant::now(), pages, STEP_PAGES);
        while !rest.is_empty() {
            let step;
            (step, rest) = rest.split_at(width.min(rest.len()));
            self.expect_copying(step);
            for &page in step {
                found(page, self.read(page)?);
            }
            if began.elapsed() > STEP_TIME {
                break;
            }
            width *= 2;
        }
        Ok(())
    }

    fn amend(&mut self, page: u32, offset: usize, bytes: &[u8]) -> Result<(), StoreError> {
        if self.index.get(page).and_then(Place::slot).is_some() {
            self.file.count_spilled((!self.amendments.contains_key(&page)).into())?;
            let amendment = self.amendments.entry(page).or_insert_with(|| Box::new([None; _]));
            amendment[offset..].iter_mut().zip(bytes).for_each(|(place, byte)| *place = Some(*byte));
        }
        Ok(())
    }

    fn read_back(&mut self, pages: &[u32], images: &[Page]) -> Result<(), StoreError> {
        self.file.uncache(self.landed)?;
        self.expect_copying(pages);
        for (&page, image) in pages.iter().zip(images) {
            // Stopping would lose every page that only this blade has, and the disk may yet read those.
            if !matches!(self.read(page)?, Content::Data(_)) {
                // The slot is never freed, so that no other page gets it.
                self.index.set(page, Place::NOWHERE);
                self.spilled.insert(page, Box::new(*image));
                self.file.count_spilled(1)?;
            }
        }
        Ok(())
    }

    fn expect_reads(&self, pages: impl Iterator<Item = u32>) {
        self.file.prefetch(self.slots(pages));
    }

    fn expect_copying(&self, pages: &[u32]) {
        self.expect_reads(pages.iter().copied());
    }

    fn begin_step(&self) -> impl Fn() -> bool + use<> {
        let began = Instant::now();
        move || began.elapsed() < STEP_TIME
    }

    fn next_filled(&self, page: u32) -> Option<u32> {
        self.index.next(page)
    }

    fn commit(&mut self, edits: &[Edit<'_>], position: Position) -> Result<(), StoreError> {
        for edit in edits {
            match edit {
                Edit::Write(page, image) => self.write(*page, image)?,
                Edit::Discard(pages) => self.discard(pages.clone())?,
                Edit::Poison(page, _) => {
                    self.discard(*page..page + 1)?;
                    self.index.set(*page, Place::NOWHERE);
                }
                Edit::Record(record) => self.retry_table.record(record),
                Edit::RetryTable(table) => self.retry_table.clone_from(table),
                Edit::CleanShutdowns(_) | Edit::Pedigree(_) => {}
                Edit::Clone(_) => unreachable!("this store cannot clone"),
            }
        }
        self.position = position;
        Ok(())
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
}

impl Drop for DiskMemoryPages {
    fn drop(&mut self) {
        let _ = self.file.count_spilled(self.spilled.keys().chain(self.amendments.keys()).map(|_| -1).sum());
        let index = std::mem::take(&mut self.index);
        if index.is_larger_than(PAGES_FREED_IN_LINE_MAX) {
            self.file.free_later(index)
        } else {
            self.file.free_all(index)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::PAGE_SIZE;
    use rand::prelude::*;
    use std::os::unix::fs::FileExt;

    fn open(store: &DiskMemoryStore) -> DiskMemoryPages {
        store.open(GroupId(0), 1000).unwrap()
    }

    fn commit(pages: &mut DiskMemoryPages, edit: Edit<'_>) {
        pages.commit(&[edit], Position::default()).unwrap();
    }

    fn on_disk(store: &DiskMemoryStore, slot: u64) -> Page {
        let mut image = [0; _];
        store.0.file.read_exact_at(&mut image, slot * PAGE_SIZE as u64).unwrap();
        image
    }

    #[test]
    fn replicas_that_share_a_file_agree_with_a_model_and_give_all_room_back() {
        let (store, mut random) = (DiskMemoryStore::new(&std::env::temp_dir()).unwrap(), SmallRng::seed_from_u64(1));
        let mut replicas = [(); 3].map(|()| (open(&store), BTreeMap::new()));
        for step in 0..6000 {
            let ((pages, model), page) = (replicas.choose_mut(&mut random).unwrap(), random.random_range(0..1000));
            let (image, end): (Page, _) = ([random.random(); _], page + random.random_range(0..150));
            if step % 50 == 0 {
                commit(pages, Edit::Discard(page..end));
                model.retain(|it, _| !(page..end).contains(it));
            } else if step % 31 == 0 {
                commit(pages, Edit::Poison(page, None));
                model.insert(page, None);
            } else {
                commit(pages, Edit::Write(page, &image));
                model.insert(page, Some(image));
            }
            if step % 1000 == 0 {
                store.0.tidy();
            }
            let page = random.random_range(0..1000);
            let wanted = model.get(&page).map(|it| it.as_ref().map_or(Content::Corrupt(None), Content::Data));
            assert_eq!(pages.next_filled(page), model.range(page..).next().map(|(page, _)| *page));
            assert!(pages.read(page).unwrap() == wanted.unwrap_or(Content::Hole), "step {step}");
        }
        drop(replicas);
        assert_eq!(store.0.usage().used_bytes, 0);
    }

    #[test]
    fn a_write_to_part_of_a_page_that_cannot_be_read_keeps_the_rest() {
        let store = DiskMemoryStore::new(&std::env::temp_dir()).unwrap();
        let mut pages = open(&store);
        commit(&mut pages, Edit::Write(0, &[1; _]));
        let sound = on_disk(&store, 0);
        store.0.file.write_all_at(&[0; PAGE_SIZE], 0).unwrap();
        pages.amend(0, 2, &[2, 2]).and_then(|()| pages.amend(0, 3, &[3])).unwrap();
        assert_eq!(pages.read(0).unwrap(), Content::Corrupt(None));
        store.0.file.write_all_at(&sound, 0).unwrap();
        let mut wanted = [1; PAGE_SIZE];
        wanted[2..4].copy_from_slice(&[2, 3]);
        assert!((0..2).all(|_| pages.read(0).unwrap() == Content::Data(&wanted)));
    }

    #[test]
    fn the_file_shows_neither_a_page_nor_that_two_are_equal() {
        let store = DiskMemoryStore::new(&std::env::temp_dir()).unwrap();
        let mut pages = open(&store);
        let images = [0, 1, 0].map(|page| {
            commit(&mut pages, Edit::Write(page, &[7; _]));
            on_disk(&store, page.into())
        });
        assert!(images[0] != images[1] && images[0] != images[2]);
        assert!(images.iter().all(|image| image.windows(8).all(|bytes| bytes != [7; 8])));
    }

    #[test]
    fn a_flipped_bit_a_lost_write_and_a_misplaced_one_are_corrupt_until_the_page_is_written_again() {
        let store = DiskMemoryStore::new(&std::env::temp_dir()).unwrap();
        let mut pages = open(&store);
        (0..2).for_each(|page| commit(&mut pages, Edit::Write(page, &[1; _])));
        let damages: [&dyn Fn(Page) -> Page; 3] =
            [&|_| std::array::from_fn(|at| on_disk(&store, 0)[at] ^ u8::from(at == 9)), &|earlier| earlier, &|_| {
                on_disk(&store, 1)
            }];
        for damage in damages {
            let earlier = on_disk(&store, 0);
            commit(&mut pages, Edit::Write(0, &[2; _]));
            assert!(pages.read(0).unwrap() == Content::Data(&[2; _]));
            store.0.file.write_all_at(&damage(earlier), 0).unwrap();
            assert_eq!(pages.read(0).unwrap(), Content::Corrupt(None));
        }
    }
}
