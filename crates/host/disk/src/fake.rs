//! A disk in memory that fails as real ones do, for seeded tests and simulations.

use crate::{DiskStore, Limits, Medium};
use fatewire_blade::StoreError;
use fatewire_wire::{PAGE_SIZE, Page};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use roaring::RoaringBitmap;
use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

const SECTOR_BYTES: usize = 512;

/// The room that is left for the disk's other files.
pub const OTHERS_BLOCKS: u64 = 4096;

/// Limits that are small enough for a short test to reach every one of them.
pub const TINY: Limits = Limits {
    cached_leaves: NonZeroUsize::new(2).unwrap(),
    dirty_leaves: 5,
    journal_blocks: 12,
    retired_slots: 24,
    unsynced_pages: 40,
};

/// The two files of a store. A clone shares the same files, and [`FakeDisk::snapshot`] copies them.
#[derive(Clone, Debug, Default)]
pub struct FakeDisk {
    /// The file of anchors, journal and slots.
    pub pages: FakeFile,
    /// The seal.
    pub seal: FakeFile,
}

impl FakeDisk {
    /// Opens the store. Drop the previous store and its replicas first, which simulates a crash of the process.
    pub fn open(&self, limits: Limits) -> Result<DiskStore<FakeFile>, StoreError> {
        DiskStore::on("a fake disk".into(), self.pages.clone(), self.seal.clone(), limits)
    }

    /// Drops, reorders and tears what is unsynced, as the seed decides.
    pub fn cut_power(&self, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        self.pages.inner().cut_power(&mut rng);
        self.seal.inner().cut_power(&mut rng);
    }

    /// A copy of the folder as it is now.
    pub fn snapshot(&self) -> Self {
        let copy = |file: &FakeFile| FakeFile(Arc::new(Mutex::new(file.inner().clone())));
        // The seal is copied first, so that it cannot be newer than the pages if the store is in use.
        let seal = copy(&self.seal);
        Self { pages: copy(&self.pages), seal }
    }
}

/// One file of a [`FakeDisk`].
#[derive(Clone, Debug, Default)]
pub struct FakeFile(Arc<Mutex<Inner>>);

#[derive(Clone, Debug, Default)]
struct Inner {
    device: BTreeMap<u32, Arc<Page>>,
    /// Every version of each block since the last sync.
    dirty: BTreeMap<u32, Vec<Arc<Page>>>,
    /// The blocks that a failed sync left in the cache, marked as clean although they never reached the device.
    abandoned: BTreeMap<u32, Arc<Page>>,
    /// How many more writes and syncs will succeed.
    fuse: Option<u64>,
    syncs: u64,
    /// The blocks that have disk space.
    allocated: RoaringBitmap,
    /// How many blocks the disk has space for, if that is limited.
    capacity: Option<u64>,
}

impl Inner {
    fn cut_power(&mut self, rng: &mut SmallRng) {
        let survival = [0.0, 0.5, 0.95, 1.0][rng.random_range(0..4)];
        for (block, versions) in std::mem::take(&mut self.dirty) {
            for version in versions.iter().filter(|_| rng.random_bool(survival)).collect::<Vec<_>>() {
                let image = Arc::make_mut(self.device.entry(block).or_insert_with(|| Arc::new([0; PAGE_SIZE])));
                let torn = rng.random_bool(0.1);
                for (old, new) in image.chunks_mut(SECTOR_BYTES).zip(version.chunks(SECTOR_BYTES)) {
                    if !torn || rng.random() {
                        old.copy_from_slice(new);
                    }
                }
            }
        }
        self.abandoned.clear();
    }

    fn allocate(&mut self, blocks: Range<u32>) -> bool {
        let missing = blocks.len() as u64 - self.allocated.range_cardinality(blocks.clone());
        let fits = missing == 0 || self.capacity.is_none_or(|capacity| self.allocated.len() + missing <= capacity);
        if fits {
            self.allocated.insert_range(blocks);
        }
        fits
    }

    fn put(&mut self, block: u32, image: &Page) -> io::Result<()> {
        self.burn()?;
        self.abandoned.remove(&block);
        self.dirty.entry(block).or_default().push(Arc::new(*image));
        Ok(())
    }

    fn burn(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.fuse {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }
}

impl FakeFile {
    fn inner(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().expect("a panic ends the test")
    }

    /// Lets this many more writes and syncs succeed, and fails all later ones. `None` makes the file work again.
    pub fn fail_after(&self, operations: Option<u64>) {
        self.inner().fuse = operations;
    }

    /// Lets other files take all the free space of the disk.
    pub fn fill_disk(&self) {
        self.leave_room(0);
    }

    /// Lets other files take all but this many free blocks of the disk.
    pub fn leave_room(&self, blocks: u64) {
        let mut inner = self.inner();
        inner.capacity = Some(inner.allocated.len() + blocks);
    }

    /// How many blocks of a limited disk are free.
    pub fn room(&self) -> Option<u64> {
        let inner = self.inner();
        Some(inner.capacity? - inner.allocated.len())
    }

    /// Makes holes of the blocks that hold zeros, as `cp -a` does.
    pub fn make_sparse(&self) {
        let used = self.used_blocks();
        self.inner().allocated = used.into_iter().collect();
    }

    /// How many syncs have succeeded.
    pub fn syncs(&self) -> u64 {
        self.inner().syncs
    }

    /// The durable blocks that are not all zeros.
    pub fn used_blocks(&self) -> Vec<u32> {
        self.inner().device.iter().filter(|(_, image)| ***image != [0; PAGE_SIZE]).map(|(block, _)| *block).collect()
    }

    /// Changes a durable block behind the store's back.
    pub fn damage(&self, block: u32, change: impl FnOnce(&mut Page)) {
        if let Some(image) = self.inner().device.get_mut(&block) {
            change(Arc::make_mut(image));
        }
    }

    /// Cuts the durable file short.
    pub fn truncate(&self, blocks: u32) {
        self.inner().device.retain(|&block, _| block < blocks);
    }
}

impl Medium for FakeFile {
    fn blocks(&self) -> io::Result<u64> {
        let inner = self.inner();
        let last = inner.device.keys().next_back().max(inner.dirty.keys().next_back());
        Ok(last.map_or(0, |&block| u64::from(block) + 1))
    }

    fn read(&self, block: u32, into: &mut Page) -> io::Result<()> {
        let inner = self.inner();
        let cached = inner.dirty.get(&block).and_then(|versions| versions.last()).or(inner.abandoned.get(&block));
        *into = cached.or(inner.device.get(&block)).map_or([0; PAGE_SIZE], |image| **image);
        Ok(())
    }

    fn write(&self, block: u32, image: &Page) -> io::Result<()> {
        let mut inner = self.inner();
        if inner.allocate(block..block + 1) { inner.put(block, image) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn submit(&self) -> io::Result<()> {
        Ok(())
    }

    fn reserve(&self, blocks: Range<u32>) -> bool {
        self.inner().allocate(blocks)
    }

    fn available(&self) -> u64 {
        let inner = self.inner();
        inner.capacity.map_or(u64::MAX, |capacity| capacity.saturating_sub(inner.allocated.len() + OTHERS_BLOCKS))
    }

    fn allocated(&self) -> io::Result<Option<RoaringBitmap>> {
        Ok(Some(self.inner().allocated.clone()))
    }

    fn punch(&self, blocks: Range<u32>) -> io::Result<()> {
        let (end, mut inner) = (self.blocks()?, self.inner());
        inner.allocated.remove_range(blocks.clone());
        blocks.filter(|&block| u64::from(block) < end).try_for_each(|block| inner.put(block, &[0; PAGE_SIZE]))
    }

    fn sync(&self) -> io::Result<()> {
        let mut inner = self.inner();
        let dirty = std::mem::take(&mut inner.dirty);
        let newest = dirty.into_iter().filter_map(|(block, mut versions)| Some((block, versions.pop()?)));
        if let Err(error) = inner.burn() {
            for (block, image) in newest {
                // Some of it reached the device before the failure.
                if (u64::from(block) + inner.syncs).is_multiple_of(3) {
                    &mut inner.abandoned
                } else {
                    &mut inner.device
                }
                .insert(block, image);
            }
            return Err(error);
        }
        inner.device.extend(newest);
        inner.syncs += 1;
        Ok(())
    }

    fn uncache(&self) -> io::Result<()> {
        self.inner().abandoned.clear();
        Ok(())
    }
}
