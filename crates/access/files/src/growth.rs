//! Grows an ext4 file system that is not mounted to the size of its volume, in one step that a crash cannot tear.
//!
//! `resize2fs` has no journal of its own, so it works on a [`Draft`] in memory. Its changes to the old blocks are first written
//! to a log among the new ones. A *header* in the unused bytes before the superblock then points at the log. The page with both
//! is written last, which ends the growth and removes the header at once.

use crate::{Device, Error, Image, run};
use fatewire_client::PAGE_SIZE;
use std::collections::BTreeMap;
use std::io;
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard};

type Page = [u8; PAGE_SIZE];

const PAGE: u64 = PAGE_SIZE as u64;

/// Less than this may be too little for one more block group.
const GAIN_BYTES_MIN: u64 = 8 << 20;

/// A header is this, the log's offset, its number of entries, the [`fingerprint`] and the digest of all that follows the file
/// system. It has no entries while the new blocks are being written. Earlier releases left the last two at zero.
const MARK: &[u8; 32] = b"fatewire is growing this volume\n";

/// An entry is a page's number and its image.
const ENTRY_BYTES: usize = size_of::<u64>() + PAGE_SIZE;

const SUPERBLOCK: usize = 1024;

fn number(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |high, low| high << 8 | u64::from(*low))
}

/// The size of the file system whose first page this is, rounded up to whole pages.
fn file_system_bytes(first: &Page) -> Option<u64> {
    const INCOMPAT_64BIT: u64 = 0x80;
    let field = |offset: usize| number(&first[SUPERBLOCK + offset..][..4]);
    let high = if field(0x60) & INCOMPAT_64BIT == 0 { 0 } else { field(0x150) };
    let block = 1024_u64.checked_shl(field(0x18).try_into().ok()?)?;
    (high << 32 | field(0x4)).checked_mul(block)?.checked_next_multiple_of(PAGE)
}

fn first_page(device: &impl Device) -> io::Result<Page> {
    let mut first = [0; PAGE_SIZE];
    device.read(0, &mut first).map(|()| first)
}

/// A digest of the superblock, which changes whenever anything mounts the file system for writing, checks it or resizes it.
fn fingerprint(first: &Page) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&first[SUPERBLOCK..])
}

fn put_header(device: &impl Device, mark: &[u8], fields: [u64; 4]) -> io::Result<()> {
    device.flush()?;
    device.write(0, &[mark, fields.map(u64::to_le_bytes).as_flattened()].concat())?;
    device.flush()
}

/// The sum of the digests of the pages from `end` on.
fn digest_of_room(device: &impl Device, end: u64) -> io::Result<u64> {
    let mut sum = 0_u64;
    crate::format::survey(device, end, |digest| {
        sum = sum.wrapping_add(digest);
        true
    })?;
    Ok(sum)
}

/// Completes or gives up a growth that was interrupted. This must precede every use of the file system.
///
/// Anything may have stored data after the file system since, so that room is erased only if it holds just what the growth wrote.
pub fn settle_growth(device: &Arc<impl Device>) -> Result<(), Error> {
    let first = first_page(&**device).map_err(Error::Device)?;
    let Some((header, end)) = first.strip_prefix(MARK).zip(file_system_bytes(&first)) else { return Ok(()) };
    let [log, entries, found, digest] = [0, 8, 16, 24].map(|at| number(&header[at..at + 8]));
    let is_own = digest != 0 && digest == digest_of_room(&**device, end).map_err(Error::Device)?;
    if entries > 0 {
        if (found == 0 || found == fingerprint(&first)) && (is_own || digest == 0) {
            return replay(&**device, log, entries).map_err(Error::Device);
        }
        // Something else has used the volume since. The log would undo that work, but part of it may have been replayed.
        let draft = Arc::new(Draft { device: device.clone(), pages: Mutex::default() });
        match Image::serve(draft, |path| run(Command::new("e2fsck").arg("-fn").arg(path)))?.1 {
            Err(Error::Tool(..)) => return Err(Error::HalfGrown),
            other => other?,
        }
    }
    let undo = if is_own { device.zero(end, device.bytes().saturating_sub(end)) } else { Ok(()) };
    undo.and_then(|()| put_header(&**device, &[0; MARK.len()], [0; 4])).map_err(Error::Device)
}

fn replay(device: &impl Device, log: u64, entries: u64) -> io::Result<()> {
    let mut entry = [0; ENTRY_BYTES];
    for nth in (0..entries).rev() {
        device.read(log + nth * ENTRY_BYTES as u64, &mut entry)?;
        let (page, image) = entry.split_at(size_of::<u64>());
        if nth == 0 {
            device.flush()?;
        }
        device.write(number(page) * PAGE, image)?;
    }
    device.flush()?;
    device.zero(log, (entries * ENTRY_BYTES as u64).next_multiple_of(PAGE))
}

/// Grows the file system on `device`, if the pages after it are many enough. They must all be holes. After an error other than
/// [`Error::Device`] nothing has changed. After that one, [`settle_growth`] must follow.
pub fn grow(device: &Arc<impl Device>) -> Result<(), Error> {
    let first = first_page(&**device).map_err(Error::Device)?;
    let end = file_system_bytes(&first).unwrap_or(u64::MAX);
    let gain = device.bytes().saturating_sub(end);
    if gain < GAIN_BYTES_MIN || first[..SUPERBLOCK] != [0; SUPERBLOCK] {
        return Ok(());
    }
    if !device.is_blank(end, gain).map_err(Error::Device)? {
        return Err(Error::RoomInUse { offset: end, bytes: gain });
    }
    let draft = Arc::new(Draft { device: device.clone(), pages: Mutex::default() });
    let resize = |path: &std::path::Path| {
        crate::repair::preen(path)?;
        run(Command::new("resize2fs").env("RESIZE2FS_FORCE_LAZY_ITABLE_INIT", "1").arg("-f").arg(path))
    };
    Image::serve(draft.clone(), resize)?.1?;
    commit(&**device, &draft.pages(), end / PAGE)
}

/// Gives the device `pages`. Those from `end` on are holes so far.
fn commit(device: &impl Device, pages: &BTreeMap<u64, Box<Page>>, end: u64) -> Result<(), Error> {
    let log: Vec<u8> =
        pages.range(..end).flat_map(|(page, image)| [&page.to_le_bytes(), &image[..]].concat()).collect();
    let mut start = end;
    let mut taken = pages.range(end..).map(|(page, _)| *page).chain([device.bytes() / PAGE]);
    let gap =
        |next: u64| Some(std::mem::replace(&mut start, next + 1)).filter(|it| (next - it) * PAGE >= log.len() as u64);
    let offset = taken.find_map(gap).filter(|_| pages.contains_key(&0)).ok_or(Error::LittleGrowth)? * PAGE;
    let write = || {
        let found = fingerprint(&first_page(device)?);
        put_header(device, MARK, [0, 0, found, 0])?;
        let written = pages.range(end..).try_for_each(|(page, image)| device.write(page * PAGE, &image[..]));
        // A full disk gets its room back, and a later growth finds only holes.
        let erase = |_: &io::Error| drop(device.zero(end * PAGE, device.bytes() - end * PAGE));
        written.and_then(|()| device.write(offset, &log)).inspect_err(erase)?;
        let entries = (log.len() / ENTRY_BYTES) as u64;
        put_header(device, MARK, [offset, entries, found, digest_of_room(device, end * PAGE)?])?;
        replay(device, offset, entries)
    };
    write().map_err(Error::Device)
}

/// A device whose changes stay in memory.
struct Draft<D> {
    device: Arc<D>,
    pages: Mutex<BTreeMap<u64, Box<Page>>>,
}

impl<D> Draft<D> {
    fn pages(&self) -> MutexGuard<'_, BTreeMap<u64, Box<Page>>> {
        self.pages.lock().expect("a panic ends the process")
    }
}

impl<D: Device> Device for Draft<D> {
    fn bytes(&self) -> u64 {
        self.device.bytes()
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.device.read(offset, into)?;
        for piece in fatewire_port::split::bytes(offset, into.len()) {
            if let Some(image) = self.pages().get(&piece.page) {
                into[piece.in_range].copy_from_slice(&image[piece.in_page]);
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut pages = self.pages();
        for piece in fatewire_port::split::bytes(offset, data.len()) {
            let is_unknown = !pages.contains_key(&piece.page) && piece.in_page.len() < PAGE_SIZE;
            let image = pages.entry(piece.page).or_insert_with(|| Box::new([0; PAGE_SIZE]));
            if is_unknown {
                self.device.read(piece.page * PAGE, &mut image[..])?;
            }
            image[piece.in_page].copy_from_slice(&data[piece.in_range]);
        }
        Ok(())
    }

    fn zero(&self, offset: u64, bytes: u64) -> io::Result<()> {
        let end = offset + bytes;
        (offset..end)
            .step_by(PAGE_SIZE)
            .try_for_each(|at| self.write(at, &[0; PAGE_SIZE][..(at..end.min(at + PAGE)).count()]))
    }

    fn flush(&self) -> io::Result<()> {
        Ok(())
    }

    fn is_blank(&self, offset: u64, bytes: u64) -> io::Result<bool> {
        let is_unchanged = self.pages().range(offset / PAGE..(offset + bytes).div_ceil(PAGE)).next().is_none();
        Ok(is_unchanged && self.device.is_blank(offset, bytes)?)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use std::fs::File;
    use std::os::unix::fs::FileExt;
    use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

    pub const BYTES: u64 = 300 << 20;

    /// A file as a device that fails once it has taken some number of changes.
    pub struct Mortal(pub File, pub AtomicI64);

    impl Mortal {
        fn spend(&self) -> io::Result<()> {
            if self.1.fetch_sub(1, SeqCst) > 0 { Ok(()) } else { Err(io::ErrorKind::Other.into()) }
        }
    }

    impl Device for Mortal {
        fn bytes(&self) -> u64 {
            BYTES
        }

        fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
            self.0.read_exact_at(into, offset)
        }

        fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
            self.spend().and_then(|()| self.0.write_all_at(data, offset))
        }

        fn zero(&self, offset: u64, bytes: u64) -> io::Result<()> {
            use rustix::fs::{FallocateFlags as Flags, fallocate};
            self.spend().and_then(|()| Ok(fallocate(&self.0, Flags::PUNCH_HOLE | Flags::KEEP_SIZE, offset, bytes)?))
        }

        fn flush(&self) -> io::Result<()> {
            Ok(())
        }

        fn is_blank(&self, offset: u64, bytes: u64) -> io::Result<bool> {
            Ok(!rustix::fs::seek(&self.0, rustix::fs::SeekFrom::Data(offset)).is_ok_and(|it| it < offset + bytes))
        }
    }

    /// Cuts a growth off after each write in turn, and then calls `meanwhile` with the volume and its path.
    fn cut_off_at_each_write(mut meanwhile: impl FnMut(&Arc<Mortal>, &str)) {
        let content = tempfile::tempdir().unwrap();
        std::fs::write(content.path().join("kept"), "intact").unwrap();
        for changes in 0.. {
            let file = crate::format::make_in_memory(32 << 20, &["-d", content.path().to_str().unwrap()]).unwrap();
            file.set_len(BYTES).unwrap();
            let path = format!("/proc/{}/fd/{}", std::process::id(), std::os::fd::AsRawFd::as_raw_fd(&file));
            let device = Arc::new(Mortal(file, changes.into()));
            let is_whole = grow(&device).is_ok();
            device.1.store(i64::MAX, SeqCst);
            meanwhile(&device, &path);
            settle_growth(&device).unwrap();
            run(Command::new("e2fsck").arg("-fn").arg(&path)).unwrap();
            if let Err(error) = grow(&device) {
                let Error::RoomInUse { offset, bytes } = error else { panic!("{error}") };
                device.zero(offset, bytes).unwrap();
                grow(&device).unwrap();
            }
            assert_eq!(file_system_bytes(&first_page(&*device).unwrap()), Some(BYTES), "after {changes} changes");
            assert_eq!(Command::new("debugfs").args(["-R", "cat kept"]).arg(&path).output().unwrap().stdout, b"intact");
            if is_whole {
                return assert!(changes > 5);
            }
        }
    }

    #[test]
    fn a_growth_that_is_cut_off_after_any_write_leaves_a_sound_file_system() {
        cut_off_at_each_write(|_, _| {});
    }

    #[test]
    fn data_that_was_stored_after_the_file_system_outlasts_an_interrupted_growth() {
        let mut stores = 0;
        cut_off_at_each_write(|device, path| {
            if file_system_bytes(&first_page(&**device).unwrap()) == Some(BYTES) {
                return;
            }
            stores += 1;
            device.write(BYTES - PAGE, b"raw").unwrap();
            if matches!(settle_growth(device), Err(Error::HalfGrown)) {
                crate::run_accepting(Command::new("e2fsck").args(["-fy", path]), 1).unwrap();
                settle_growth(device).unwrap();
            }
            assert!(matches!(grow(device), Err(Error::RoomInUse { .. })));
            let mut found = [0; 3];
            device.read(BYTES - PAGE, &mut found).unwrap();
            assert_eq!(&found, b"raw");
        });
        assert!(stores > 5);
    }

    #[test]
    fn a_half_grown_file_system_that_was_changed_since_is_refused_until_it_is_repaired_and_then_grows() {
        let mut refusals = 0;
        cut_off_at_each_write(|device, path| {
            run(Command::new("tune2fs").args(["-L", "changed", path])).unwrap();
            if matches!(settle_growth(device), Err(Error::HalfGrown)) {
                refusals += 1;
                crate::run_accepting(Command::new("e2fsck").args(["-fy", path]), 1).unwrap();
            }
        });
        assert!(refusals > 0);
    }
}
