//! The block-device interface under the store, and its implementation on a real file.

use crate::spares::{self, SPARES_MAX};
use fatewire_wire::{PAGE_SIZE, Page};
use fiemap::{Fiemap, FiemapExtentFlags};
use roaring::RoaringBitmap;
use rustix::fs::{Advice, AtFlags, CWD, FallocateFlags, OFlags, StatxFlags, fadvise, fallocate, fstatvfs, statx};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Writes to consecutive blocks are gathered into one run, which is written at the latest when it has this many blocks.
const RUN_BLOCKS_MAX: usize = 256;

/// A run of at least this many blocks uses direct I/O, because copying it to the page cache costs more than writing it.
/// Shorter runs go through the page cache, so that the next sync sends them to the disk together.
const DIRECT_BLOCKS_MIN: usize = 32;

/// A sequential read drops its blocks from the page cache each time that it has read this many. The kernel then reuses
/// the same memory, which is cheaper than fresh memory and evicts nothing else.
const SCAN_BLOCKS: u32 = 4096;

/// A read still counts as sequential if it skips up to this many blocks, as it does over index leaves.
const SCAN_GAP_MAX: u32 = 256;

/// A block counts as bad once it has failed this many uncached reads, between which the disk could read other blocks.
const READ_ATTEMPTS: u32 = 4;

/// The first blocks of the file, which show whether the disk can read at all. A store's anchors and journal begin there.
const PROBE_BLOCKS: u32 = 3;

/// The room that is left for the disk's other files, such as the controller's logs. A small disk leaves an eighth.
const OTHERS_BYTES: u64 = 64 << 20;

/// The room that new copies leave for the volumes which a disk serves already. A small disk keeps an eighth.
const SERVICE_RESERVE_BYTES: u64 = 1 << 30;

/// A sparse array of blocks. A power cut may drop, reorder and tear whatever was done since the last sync.
pub trait Medium: Send + Sync + 'static {
    /// How many whole blocks there are.
    fn blocks(&self) -> io::Result<u64>;

    /// Reads a block. A block that was never written, or lies past the end, reads as zeros. So does a bad sector, which
    /// the checksums then detect like any other damage. If the whole disk fails its reads, this returns the error.
    fn read(&self, block: u32, into: &mut Page) -> io::Result<()>;

    /// Reads consecutive blocks from the device, and leaves the cache as it is.
    fn read_device(&self, first: u32, into: &mut [Page]) -> io::Result<()> {
        (first..).zip(into).try_for_each(|(block, image)| self.read(block, image))
    }

    /// Starts to read blocks into the cache, and does not wait for them.
    fn read_ahead(&self, _blocks: Range<u32>) {}

    /// Whether a read has given zeros for a bad sector.
    fn has_bad_blocks(&self) -> bool {
        false
    }

    /// Fails if the next start would not find what has been synced, because the files are not where they were opened.
    fn check_in_place(&self) -> io::Result<()> {
        Ok(())
    }

    /// Writes a block.
    fn write(&self, block: u32, image: &Page) -> io::Result<()>;

    /// Hands what was written to the kernel, so that it outlives the process.
    fn submit(&self) -> io::Result<()>;

    /// Allocates disk space for `blocks`. Returns whether the disk had the space.
    fn reserve(&self, blocks: Range<u32>) -> bool;

    /// Whether [`Self::allocated`] has found blocks that share their disk space with another file, as after a `cp -a` on XFS.
    fn has_shared_blocks(&self) -> bool {
        false
    }

    /// The blocks that have disk space of their own, whether written or only reserved, if the file system can tell.
    fn allocated(&self) -> io::Result<Option<RoaringBitmap>>;

    /// How many more blocks the store may take, or `u64::MAX` if the file system does not say. Some room is left for other
    /// files.
    fn available(&self) -> u64;

    /// How many of the available blocks new copies must leave.
    fn service_reserve(&self) -> u64 {
        0
    }

    /// Returns the disk space of blocks whose contents are no longer needed.
    fn punch(&self, blocks: Range<u32>) -> io::Result<()>;

    /// Makes everything durable. After a failure, reads may show writes that no later sync will save.
    fn sync(&self) -> io::Result<()>;

    /// Drops clean blocks from the cache, so that later reads show what the device holds.
    fn uncache(&self) -> io::Result<()>;
}

/// A real file, which one process uses at a time. It gathers writes to neighbouring blocks into one.
#[derive(Debug)]
pub struct FileMedium {
    path: PathBuf,
    cached: File,
    /// The same file without the page cache, if its file system allows that.
    direct: Option<File>,
    spares: BTreeMap<u32, File>,
    run: Mutex<Run>,
    /// The blocks that have lately been read in order.
    scan: Mutex<Range<u32>>,
    /// Set if the page cache could not be dropped. Reads then use direct I/O.
    cache_is_suspect: AtomicBool,
    has_bad_blocks: AtomicBool,
    has_shared_blocks: AtomicBool,
}

/// Writes that the kernel has not seen yet.
#[derive(Debug, Default)]
struct Run {
    first: u32,
    images: Vec<Aligned>,
    /// The blocks that have been handed to the kernel since the last sync began. If the next sync fails, they are
    /// tested for bad blocks.
    unsynced: RoaringBitmap,
}

#[derive(Clone, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Aligned(Page);

impl Run {
    fn index(&self, block: u32) -> Option<usize> {
        block.checked_sub(self.first).map(|index| index as usize)
    }
}

impl FileMedium {
    /// Opens the file, creating it if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        let cached = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        // A process that has been killed keeps the lock until its last write or sync has ended.
        if cached.try_lock().is_err() {
            tracing::warn!(?path, "waiting for another process to let go of the file");
            cached.lock()?;
        }
        let direct =
            File::options().read(true).write(true).custom_flags(OFlags::DIRECT.bits().cast_signed()).open(path);
        Ok(Self {
            path: path.into(),
            cached,
            direct: direct.inspect_err(|error| tracing::warn!(?path, "no direct I/O, so it is slower: {error}")).ok(),
            spares: spares::open(path)?,
            run: Mutex::default(),
            scan: Mutex::default(),
            cache_is_suspect: AtomicBool::new(false),
            has_bad_blocks: AtomicBool::new(false),
            has_shared_blocks: AtomicBool::new(false),
        })
    }

    fn run(&self) -> MutexGuard<'_, Run> {
        self.run.lock().expect("a panic ends the process")
    }

    fn uncached(&self) -> &File {
        self.direct.as_ref().unwrap_or(&self.cached)
    }

    /// Records that `block` is about to be read, and drops from the page cache what a long sequential read has passed.
    fn follow_scan(&self, block: u32) {
        let mut scan = self.scan.lock().expect("a panic ends the process");
        let start = if block.wrapping_sub(scan.end) <= SCAN_GAP_MAX { scan.start.min(block) } else { block };
        let long = block - start >= SCAN_BLOCKS;
        *scan = if long { block } else { start }..block;
        drop(scan);
        if long {
            // If this is refused, the kernel drops the pages later.
            let _ = fadvise(&self.cached, bytes(start), NonZeroU64::new(bytes(block - start)), Advice::DontNeed);
        }
    }

    fn end_run(&self, run: &mut Run) -> io::Result<()> {
        let file = if run.images.len() >= DIRECT_BLOCKS_MIN { self.uncached() } else { &self.cached };
        let blocks = run.first..run.first + u32::try_from(run.images.len()).expect("a run is short");
        run.unsynced.insert_range(blocks.clone());
        let written = file.write_all_at(run.images.as_bytes(), bytes(run.first));
        written.inspect_err(|error| self.replace_bad_blocks(error, blocks))?;
        run.images.clear();
        Ok(())
    }

    fn read_uncached(&self, block: u32, into: &mut Page) -> io::Result<()> {
        let mut image = Aligned([0; PAGE_SIZE]);
        read_or_zeros(self.uncached(), bytes(block), &mut image.0).map(|()| *into = image.0)
    }

    /// Reads the halves of a block separately, because one half of a twinned block is enough. A half that cannot be read
    /// is zeros.
    fn read_halves(&self, block: u32) -> Page {
        let mut image = Aligned([0; PAGE_SIZE]);
        for (half, offset) in image.0.chunks_mut(PAGE_SIZE / 2).zip((bytes(block)..).step_by(PAGE_SIZE / 2)) {
            if read_or_zeros(self.uncached(), offset, half).is_err() {
                half.fill(0);
            }
        }
        image.0
    }

    /// Whether the disk can read anything. Zeros prove nothing, because the file system reads a hole without the disk.
    fn is_readable(&self) -> bool {
        (0..PROBE_BLOCKS).any(|block| {
            let mut image = [0; PAGE_SIZE];
            if self.read_uncached(block, &mut image).is_err() {
                image = self.read_halves(block);
            }
            image != [0; PAGE_SIZE]
        })
    }

    /// Reads as much of a block as possible after a media error. It retries with direct I/O, because the page cache
    /// reads many blocks at once and fails them all.
    ///
    /// The store gives up what a bad block held. A disk that fails every read may work again with all its data, so that
    /// is an error.
    fn salvage(&self, block: u32, into: &mut Page, error: io::Error) -> io::Result<()> {
        // Past the end of the file there is nothing to lose.
        if bytes(block) >= self.cached.metadata()?.len() {
            into.fill(0);
            return Ok(());
        }
        for _ in 0..READ_ATTEMPTS {
            if self.read_uncached(block, into).is_ok() {
                return Ok(());
            }
            if !self.is_readable() {
                return Err(error);
            }
        }
        tracing::warn!(path = ?self.path, block, "cannot read a block, so it counts as damaged: {error}");
        self.has_bad_blocks.store(true, Relaxed);
        *into = self.read_halves(block);
        Ok(())
    }

    /// After a failed write or sync, finds the blocks that cannot be written and creates spares for them. The store
    /// still stops, but it avoids those blocks at its next start.
    ///
    /// The test rewrites each block with its own contents. That cannot undo another write, because the caller holds the
    /// lock on the run.
    fn replace_bad_blocks(&self, error: &io::Error, suspects: impl IntoIterator<Item = u32>) {
        if !is_media_error(error) {
            return;
        }
        let is_bad = |&block: &u32| {
            let mut image = Aligned([0; PAGE_SIZE]);
            let read = read_or_zeros(self.uncached(), bytes(block), &mut image.0);
            let written = read.and_then(|()| self.uncached().write_all_at(&image.0, bytes(block)));
            written.is_err_and(|error| is_media_error(&error))
        };
        let room = SPARES_MAX.saturating_sub(self.spares.len());
        let bad: Vec<_> = suspects.into_iter().filter(is_bad).take(room + 1).collect();
        if bad.len() > room {
            return tracing::error!(path = ?self.path, "more than {SPARES_MAX} blocks are bad; replace the disk");
        }
        for block in bad {
            match spares::add(&self.path, block) {
                Ok(()) => tracing::warn!(path = ?self.path, block, "a spare replaces a block that cannot be written"),
                Err(error) => tracing::error!(path = ?self.path, block, "a bad block gets no spare: {error}"),
            }
        }
    }
}

fn bytes(blocks: u32) -> u64 {
    u64::from(blocks) * PAGE_SIZE as u64
}

/// A file's device and inode. It does not ask for the file's times, because Linux would then give the next write a time of
/// its own, and on a file system without a journal every sync would write the inode too.
fn identity(base: impl AsFd, path: &Path) -> rustix::io::Result<(u32, u32, u64)> {
    statx(base, path, AtFlags::EMPTY_PATH, StatxFlags::INO).map(|it| (it.stx_dev_major, it.stx_dev_minor, it.stx_ino))
}

/// Whether the device, or a file system's own checksum, failed the data.
fn is_media_error(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::NODATA | Errno::ILSEQ | Errno::BADMSG | Errno::UCLEAN)
    )
}

fn read_or_zeros(file: &File, offset: u64, into: &mut [u8]) -> io::Result<()> {
    match file.read_exact_at(into, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            into.fill(0);
            Ok(())
        }
        other => other,
    }
}

impl Medium for FileMedium {
    fn blocks(&self) -> io::Result<u64> {
        self.submit()?;
        let spared = self.spares.last_key_value().map_or(0, |(&block, _)| u64::from(block) + 1);
        Ok(spared.max(self.cached.metadata()?.len() / PAGE_SIZE as u64))
    }

    fn read(&self, block: u32, into: &mut Page) -> io::Result<()> {
        if let Some(spare) = self.spares.get(&block) {
            return read_or_zeros(spare, 0, into);
        }
        let run = self.run();
        if let Some(image) = run.index(block).and_then(|index| run.images.get(index)) {
            *into = image.0;
            return Ok(());
        }
        drop(run);
        self.follow_scan(block);
        let read = if self.cache_is_suspect.load(Relaxed) {
            self.read_uncached(block, into)
        } else {
            read_or_zeros(&self.cached, bytes(block), into)
        };
        match read {
            Err(error) if is_media_error(&error) => self.salvage(block, into, error),
            other => other,
        }
    }

    fn read_device(&self, first: u32, into: &mut [Page]) -> io::Result<()> {
        self.submit()?;
        let mut run = vec![Aligned([0; PAGE_SIZE]); into.len()];
        let is_read = self.uncached().read_exact_at(run.as_mut_bytes(), bytes(first)).is_ok();
        for ((block, into), image) in (first..).zip(into).zip(&run) {
            if self.spares.contains_key(&block) {
                self.read(block, into)?;
            } else if is_read {
                *into = image.0;
            } else {
                match self.read_uncached(block, into) {
                    Err(error) if is_media_error(&error) => self.salvage(block, into, error)?,
                    other => other?,
                }
            }
        }
        Ok(())
    }

    fn check_in_place(&self) -> io::Result<()> {
        let spares = self.spares.iter().map(|(block, file)| (spares::path_of(&self.path, *block), file));
        for (path, file) in spares.chain([(self.path.clone(), &self.cached)]) {
            let (open, lost) =
                (identity(file, Path::new(""))?, "has been moved, deleted or replaced while the blade ran");
            match identity(CWD, &path) {
                Ok(named) if named == open => {}
                Err(error) if error != Errno::NOENT => return Err(error.into()),
                _ => return Err(io::Error::other(format!("{} {lost}", path.display()))),
            }
        }
        Ok(())
    }

    fn read_ahead(&self, blocks: Range<u32>) {
        // If this is refused, each read waits for the disk by itself.
        let length = NonZeroU64::new(bytes(blocks.end - blocks.start));
        let _ = fadvise(&self.cached, bytes(blocks.start), length, Advice::WillNeed);
    }

    fn has_bad_blocks(&self) -> bool {
        self.has_bad_blocks.load(Relaxed)
    }

    fn write(&self, block: u32, image: &Page) -> io::Result<()> {
        if let Some(spare) = self.spares.get(&block) {
            return spare.write_all_at(image, 0).and_then(|()| spare.sync_data());
        }
        let mut run = self.run();
        if run.index(block) != Some(run.images.len()) || run.images.len() == RUN_BLOCKS_MAX {
            self.end_run(&mut run)?;
            run.first = block;
        }
        run.images.push(Aligned(*image));
        Ok(())
    }

    fn submit(&self) -> io::Result<()> {
        self.end_run(&mut self.run())
    }

    fn reserve(&self, blocks: Range<u32>) -> bool {
        let (offset, length) = (bytes(blocks.start), bytes(blocks.end - blocks.start));
        // If `fallocate` is not supported, each write allocates its own space.
        let fits = |mode| {
            let outcome = fallocate(&self.cached, FallocateFlags::KEEP_SIZE | mode, offset, length);
            !matches!(outcome, Err(Errno::NOSPC | Errno::DQUOT | Errno::FBIG))
        };
        fits(FallocateFlags::empty()) && (!self.has_shared_blocks() || fits(FallocateFlags::UNSHARE_RANGE))
    }

    fn has_shared_blocks(&self) -> bool {
        self.has_shared_blocks.load(Relaxed)
    }

    fn available(&self) -> u64 {
        let known = fstatvfs(&self.cached).ok().filter(|disk| disk.f_blocks > 0);
        known.map_or(u64::MAX, |disk| {
            let [free, size] = [disk.f_bavail, disk.f_blocks].map(|blocks| blocks.saturating_mul(disk.f_frsize));
            free.saturating_sub(OTHERS_BYTES.min(size / 8)) / PAGE_SIZE as u64
        })
    }

    fn service_reserve(&self) -> u64 {
        let size = fstatvfs(&self.cached).map_or(0, |disk| disk.f_blocks.saturating_mul(disk.f_frsize));
        SERVICE_RESERVE_BYTES.min(size / 8) / PAGE_SIZE as u64
    }

    fn allocated(&self) -> io::Result<Option<RoaringBitmap>> {
        let block = |offset: u64| u32::try_from(offset / PAGE_SIZE as u64).unwrap_or(u32::MAX);
        let (mut blocks, mut span) = (RoaringBitmap::new(), 0..0);
        for extent in Fiemap::new(&self.cached) {
            let extent = match extent {
                Err(error) if Errno::from_io_error(&error) == Some(Errno::OPNOTSUPP) => return Ok(None),
                other => other?,
            };
            if extent.fe_flags.contains(FiemapExtentFlags::SHARED) {
                self.has_shared_blocks.store(true, Relaxed);
                continue;
            }
            // An extent may end within a block, and the next one continue it.
            let start = if extent.fe_logical == span.end { span.start } else { extent.fe_logical };
            span = start..extent.fe_logical + extent.fe_length;
            let first = block(start.next_multiple_of(PAGE_SIZE as u64)).max(block(extent.fe_logical));
            blocks.insert_range(first..block(span.end));
        }
        Ok(Some(blocks))
    }

    fn punch(&self, blocks: Range<u32>) -> io::Result<()> {
        self.submit()?;
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        // If punching holes is not supported, the file keeps the space for later writes.
        let _ = fallocate(&self.cached, mode, bytes(blocks.start), bytes(blocks.end - blocks.start));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut run = self.run();
        self.end_run(&mut run)?;
        let unsynced = std::mem::take(&mut run.unsynced);
        drop(run);
        self.cached.sync_data().inspect_err(|error| {
            let run = self.run();
            self.replace_bad_blocks(error, unsynced | &run.unsynced);
        })?;
        self.check_in_place()
    }

    fn uncache(&self) -> io::Result<()> {
        match fadvise(&self.cached, 0, None, Advice::DontNeed) {
            Err(_) if self.direct.is_some() => self.cache_is_suspect.store(true, Relaxed),
            other => other?,
        }
        Ok(())
    }
}
