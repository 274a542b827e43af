//! The one file that all of a blade's replicas share, with its key, its room, and the thread that keeps it out of memory.
//!
//! A write goes to the kernel's cache, and is acknowledged from there. That is as safe as a page in memory. A full disk is rationed
//! as [a short host](crate::gauge) is, except that an overwrite takes no room and is never refused.

use super::index::{Index, Place};
use super::space::Space;
use crate::gauge::judge;
use fatewire_blade::StoreError;
use fatewire_sys::host_memory::Ceiling;
use fatewire_wire::blade::{Allowance, MemoryUse, Supply, Wear};
use fatewire_wire::{PAGE_SIZE, Page};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate, fstatvfs};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::thread;
use std::time::{Duration, Instant};

const PAGE_BYTES: u64 = PAGE_SIZE as u64;

/// How often the cache is written out and dropped, and how often the room is measured.
const INTERVAL: Duration = Duration::from_millis(250);

/// The room is also measured at each so many new pages (1 MiB).
const SLOTS_PER_MEASUREMENT: u64 = 256;

/// A larger disk keeps the slack and the reserve of one of this size, which are 1 GiB each.
const RATIONED_BYTES_MAX: u64 = 16 << 30;

/// The most pages (256 MiB) that are kept in memory for a full disk. The blade stops beyond that.
const SPILLED_MAX: i64 = 1 << 16;

/// The most blocks that are punched at once. Writes wait meanwhile.
const BLOCKS_PUNCHED_AT_ONCE: u32 = 16;

pub struct SwapFile {
    pub(super) file: File,
    key: LessSafeKey,
    /// How many pages have been written, which makes each nonce unique.
    writes: AtomicU64,
    /// How many of those writes have returned, and how many of them had when the last sync began.
    landed: AtomicU64,
    synced: AtomicU64,
    /// How many pages have been read.
    reads: AtomicU64,
    /// The sum of the landed writes and the reads when the cache was last dropped.
    tidied: AtomicU64,
    began: Instant,
    space: Mutex<Space>,
    /// The latest measurement, with the bytes that are left before the slack.
    room: Mutex<(Supply, u64)>,
    spilled: AtomicI64,
    /// The indexes of large replicas that have been dropped.
    dropped: Mutex<Vec<Index>>,
    /// Why the disk may have lost pages.
    failure: OnceLock<StoreError>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

fn failure(error: &io::Error) -> StoreError {
    StoreError(format!("its disk cannot be written: {error}"))
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn nonce(count: [u8; 8]) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..count.len()].copy_from_slice(&count);
    Nonce::assume_unique_for_key(nonce)
}

fn runs(slots: &mut [u32]) -> impl Iterator<Item = Range<u32>> {
    slots.sort_unstable();
    slots.chunk_by(|one, next| one + 1 == *next).map(|run| run[0]..run[run.len() - 1] + 1)
}

/// The offset and the length of these slots.
fn bytes(slots: &Range<u32>) -> (u64, u64) {
    (u64::from(slots.start) * PAGE_BYTES, u64::from(slots.end - slots.start) * PAGE_BYTES)
}

fn repeat(file: &Weak<SwapFile>, work: fn(&SwapFile)) {
    while file.upgrade().inspect(|file| work(file)).is_some() {
        thread::sleep(INTERVAL);
    }
}

impl SwapFile {
    pub fn start(folder: &Path) -> io::Result<Arc<Self>> {
        let key = UnboundKey::new(&AES_256_GCM, &rand::random::<[u8; 32]>()).expect("the key has the cipher's length");
        let (writes, landed, synced, reads, tidied, spilled, dropped, failure) = Default::default();
        let file = Arc::new(Self {
            file: tempfile::tempfile_in(folder)?,
            key: LessSafeKey::new(key),
            writes,
            landed,
            synced,
            reads,
            tidied,
            began: Instant::now(),
            space: Space::new().into(),
            room: (Supply::AMPLE, 0).into(),
            spilled,
            dropped,
            failure,
        });
        fadvise(&file.file, 0, None, Advice::Random)?;
        file.measure();
        for (name, work) in [("gauge", Self::measure as fn(&Self)), ("writeback", Self::tidy)] {
            let file = Arc::downgrade(&file);
            thread::Builder::new().name(name.into()).spawn(move || repeat(&file, work))?;
        }
        Ok(file)
    }

    pub fn take_slot(&self) -> Result<u32, StoreError> {
        let mut space = lock(&self.space);
        let (slot, used) = (space.take(), space.used);
        drop(space);
        if used.is_multiple_of(SLOTS_PER_MEASUREMENT) {
            self.measure();
        }
        slot.ok_or_else(|| StoreError("its file has reached the largest size, 16 TiB".into()))
    }

    pub fn free(&self, mut slots: Vec<u32>) {
        runs(&mut slots).for_each(|run| lock(&self.space).free(run));
    }

    pub fn free_all(&self, index: Index) {
        index.into_slots().for_each(|slots| self.free(slots));
    }

    pub fn free_later(&self, index: Index) {
        lock(&self.dropped).push(index);
    }

    /// Fails if the disk may have lost pages.
    pub fn check(&self) -> Result<(), StoreError> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// How many writes have returned so far.
    pub fn landed(&self) -> u64 {
        self.landed.load(Relaxed)
    }

    /// Writes out the first `writes` writes and drops the cache, so that reads show what the disk has.
    pub fn uncache(&self, writes: u64) -> Result<(), StoreError> {
        if self.synced.load(Relaxed) < writes {
            let covers = self.landed();
            match self.file.sync_data() {
                Ok(()) => _ = self.synced.fetch_max(covers, Relaxed),
                Err(error) => _ = self.failure.get_or_init(|| failure(&error)),
            }
        }
        // Pages that the disk has failed to take may be nowhere else.
        self.check()?;
        let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
        Ok(())
    }

    /// Writes a page to a slot. It returns `None` if the disk is full, and the slot may then hold anything.
    pub fn write(&self, slot: u32, image: &Page) -> Result<Option<Place>, StoreError> {
        self.check()?;
        let (count, mut sealed) = (self.writes.fetch_add(1, Relaxed).to_le_bytes(), *image);
        let tag =
            self.key.seal_in_place_separate_tag(nonce(count), Aad::empty(), &mut sealed).expect("a page is short");
        let tag = tag.as_ref().try_into().expect("it is the cipher's tag");
        let written = self.file.write_all_at(&sealed, u64::from(slot) * PAGE_BYTES);
        self.landed.fetch_add(1, Relaxed);
        match written {
            Ok(()) => Ok(Some(Place { slot, nonce: count, tag })),
            Err(error) if is_full(&error) => Ok(None),
            Err(error) => Err(failure(&error)),
        }
    }

    /// Reads a page into `image`, and returns whether it is the one that was written there.
    pub fn read(&self, place: Place, image: &mut Page) -> bool {
        self.reads.fetch_add(1, Relaxed);
        let (nonce, tag) = (nonce(place.nonce), place.tag.into());
        place.slot().is_some_and(|slot| self.file.read_exact_at(image, u64::from(slot) * PAGE_BYTES).is_ok())
            && self.key.open_in_place_separate_tag(nonce, Aad::empty(), tag, image, 0..).is_ok()
    }

    /// Has the disk fetch these slots together.
    pub fn prefetch(&self, mut slots: Vec<u32>) {
        for (offset, length) in runs(&mut slots).map(|run| bytes(&run)) {
            // Without the hint, the reads only take longer.
            let _ = fadvise(&self.file, offset, length.try_into().ok(), Advice::WillNeed);
        }
    }

    /// Records a change in the number of pages that are in memory because the disk was full, or could not be read.
    pub fn count_spilled(&self, change: i64) -> Result<(), StoreError> {
        if change != 0 && self.spilled.fetch_add(change, Relaxed) + change > SPILLED_MAX {
            return Err(StoreError(
                "its disk is full or bad, and takes no overwrite; make room on it, or replace it".into(),
            ));
        }
        Ok(())
    }

    pub fn supply(&self) -> Supply {
        lock(&self.room).0
    }

    pub fn usage(&self) -> MemoryUse {
        let written_bytes = self.writes.load(Relaxed) * PAGE_BYTES;
        let wear = Some(Wear { written_bytes, seconds: self.began.elapsed().as_secs() });
        let used_bytes = lock(&self.space).used * PAGE_BYTES;
        MemoryUse { used_bytes, spare_bytes: lock(&self.room).1, wear }
    }

    fn measure(&self) {
        let Ok(disk) = fstatvfs(&self.file) else { return };
        let available = disk.f_bavail * disk.f_frsize;
        // Stale slots may have no room either, if the disk refused them.
        let stale = if self.spilled.load(Relaxed) > 0 { 0 } else { lock(&self.space).stale_count * PAGE_BYTES };
        let total = (disk.f_blocks * disk.f_frsize).min(RATIONED_BYTES_MAX);
        let (ceiling, mut room) = (Ceiling { total, available: available + stale }, lock(&self.room));
        let supply = judge(&[ceiling], room.0.allowance.is_some());
        let allowance = supply.allowance.map(|it| Allowance { grace: Allowance::ANY_OVERWRITE, ..it });
        *room = (Supply { allowance, ..supply }, ceiling.left());
    }

    /// Gives free room back to the file system, and the cache's memory to the host.
    pub(super) fn tidy(&self) {
        let dropped = std::mem::take(&mut *lock(&self.dropped));
        dropped.into_iter().for_each(|index| self.free_all(index));
        let mut next = Some(0);
        while let Some(from) = next {
            let slots;
            (slots, next) = lock(&self.space).take_blocks(from, BLOCKS_PUNCHED_AT_ONCE);
            if let Some(slots) = slots {
                let (offset, length) = bytes(&slots);
                // If the room stays with the file, it is used again all the same.
                let _ = fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length);
                lock(&self.space).punched(slots);
            }
        }
        let uses = self.landed() + self.reads.load(Relaxed);
        if self.tidied.swap(uses, Relaxed) != uses {
            // The blade finds a failure at its next check.
            let _ = self.uncache(self.landed());
        }
    }
}
