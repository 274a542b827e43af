//! Makes ext4 on a blank volume, in such a way that an interruption leaves a volume that can be formatted again.

use crate::{Device, Error, run};
use rustix::fs::{FallocateFlags, MemfdFlags, SeekFrom, fallocate, memfd_create, seek};
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::process::Command;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The smallest volume on which ext4 has a journal and room to be of use.
pub const VOLUME_BYTES_MIN: u64 = 16 << 20;

/// The block size is the page size, because the rack writes a page atomically and so no block can be torn.
const BLOCK_BYTES: usize = fatewire_client::PAGE_SIZE;

/// The digests of one batch fill half a block.
const BATCH_BYTES: usize = 1 << 20;

const MAGIC_OFFSET: usize = 1080;
const MAGIC: &[u8] = &0xEF53_u16.to_le_bytes();

/// The byte of the superblock's features that says whether there is a journal, and its bit.
const HAS_JOURNAL: (usize, u8) = (1024 + 0x5C, 0x4);

/// What the first block starts with until the rest has been formatted.
const UNFINISHED: &[u8] = b"fatewire has begun to format this volume\n";

/// What an unfinished format has written, by which the next one tells that from data that was stored since.
#[derive(Default)]
struct Progress {
    /// The number of blocks that are durable and not all zeros, and the sum of their digests.
    done: (u64, u64),
    /// The digests of the blocks that are being written.
    batch: Vec<u64>,
}

impl Progress {
    /// Where the first block has `done` and `batch`. They leave the place of the [`MAGIC`] alone.
    const DONE: usize = 64;
    const BATCH: usize = BLOCK_BYTES / 2;

    fn begin_batch(&mut self, batch: Vec<u64>) {
        self.done = std::mem::replace(&mut self.batch, batch).into_iter().fold(self.done, count);
    }

    fn to_block(&self) -> [u8; BLOCK_BYTES] {
        let mut block = [0; BLOCK_BYTES];
        block[..UNFINISHED.len()].copy_from_slice(UNFINISHED);
        for (at, words) in [(Self::DONE, &[self.done.0, self.done.1][..]), (Self::BATCH, &self.batch)] {
            for (place, word) in block[at..].as_chunks_mut().0.iter_mut().zip(words) {
                *place = word.to_le_bytes();
            }
        }
        block
    }

    fn from_block(block: &[u8; BLOCK_BYTES]) -> Option<Self> {
        let words = |at: usize| block[at..].as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let done = words(Self::DONE).zip(words(Self::DONE).skip(1)).next()?;
        Some(Self { done, batch: words(Self::BATCH).collect() }).filter(|it| it.to_block() == *block)
    }

    /// Whether the device has no other data. It may have none at all, if a second format has begun.
    fn accounts_for(&self, device: &impl Device) -> io::Result<bool> {
        let mut found = (0, 0);
        survey(device, BLOCK_BYTES as u64, |digest| {
            if !self.batch.contains(&digest) {
                found = count(found, digest);
            }
            found.0 <= self.done.0
        })?;
        Ok(found == self.done || found.0 == 0)
    }
}

/// Passes `goes_on` the digest of each block from `start` on that is not all zeros, until it returns false.
pub(crate) fn survey(device: &impl Device, start: u64, mut goes_on: impl FnMut(u64) -> bool) -> io::Result<()> {
    let mut ranges = vec![(start, device.bytes())];
    while let Some((start, end)) = ranges.pop() {
        if start >= end || device.is_blank(start, end - start)? {
            continue;
        }
        if end - start > BATCH_BYTES as u64 {
            let middle = start.midpoint(end).next_multiple_of(BLOCK_BYTES as u64);
            ranges.extend([(start, middle), (middle, end)]);
            continue;
        }
        let mut piece = vec![0; (start..end).count()];
        device.read(start, &mut piece)?;
        if !digests(start, &piece).all(&mut goes_on) {
            break;
        }
    }
    Ok(())
}

fn count((blocks, sum): (u64, u64), digest: u64) -> (u64, u64) {
    (blocks + 1, sum.wrapping_add(digest))
}

/// The digest of each block at `start` that is not all zeros.
fn digests(start: u64, piece: &[u8]) -> impl Iterator<Item = u64> {
    let blocks = (start..).step_by(BLOCK_BYTES).zip(piece.chunks(BLOCK_BYTES));
    blocks.filter(|(_, block)| block.iter().any(|byte| *byte != 0)).map(|(at, block)| xxh3_64_with_seed(block, at))
}

/// Whether a device is blank, or holds an unfinished format. One that holds anything else but ext4 with a journal
/// is refused, since nothing but the journal repairs a file system after a crash.
pub fn needs_format(device: &impl Device) -> Result<bool, Error> {
    if device.bytes() < VOLUME_BYTES_MIN {
        return Err(Error::TooSmall);
    }
    let mut first = [0; BLOCK_BYTES];
    device.read(0, &mut first).map_err(Error::Device)?;
    if first[MAGIC_OFFSET..].starts_with(MAGIC) {
        return if first[HAS_JOURNAL.0] & HAS_JOURNAL.1 == 0 { Err(Error::NoJournal) } else { Ok(false) };
    }
    // A device without an ext4 superblock may still hold other data, so it is formatted only if it is entirely blank.
    let is_unused = match Progress::from_block(&first) {
        Some(progress) => progress.accounts_for(device),
        None => device.is_blank(0, device.bytes()),
    };
    if is_unused.map_err(Error::Device)? { Ok(true) } else { Err(Error::Foreign) }
}

/// Makes the file system in memory, and copies it to `image`.
pub(crate) fn format(image: &File) -> Result<(), Error> {
    let draft = make_in_memory(image.metadata().map_err(Error::Format)?.len(), &[])?;
    copy(&draft, image, || image.sync_all()).map_err(Error::Format)
}

/// Makes a file system in a file in memory. `options` are for `mkfs.ext4`.
pub(crate) fn make_in_memory(bytes: u64, options: &[&str]) -> Result<File, Error> {
    let blank = || {
        let draft = File::from(memfd_create(crate::image::FILE_NAME, MemfdFlags::CLOEXEC)?);
        draft.set_len(bytes).map(|()| draft)
    };
    let draft = blank().map_err(Error::Format)?;
    let path = format!("/proc/{}/fd/{}", std::process::id(), draft.as_raw_fd());
    run(Command::new("mkfs.ext4").args(options).args(["-q", "-F", "-m", "0", "-b", &BLOCK_BYTES.to_string(), &path]))?;
    Ok(draft)
}

/// Copies the first block last. It has the superblock. Until then it has the [`Progress`].
fn copy(draft: &File, image: &File, mut sync: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    let mut at = BLOCK_BYTES as u64;
    fallocate(image, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, at, image.metadata()?.len() - at)?;
    let mut progress = Progress::default();
    loop {
        let (mut pieces, mut room) = (Vec::new(), BATCH_BYTES);
        while room > 0 {
            let start = match seek(draft, SeekFrom::Data(at)) {
                Err(Errno::NXIO) => break,
                other => other?,
            };
            at = seek(draft, SeekFrom::Hole(start))?.min(start + room as u64);
            let mut piece = vec![0; (start..at).count()];
            draft.read_exact_at(&mut piece, start)?;
            room -= piece.len();
            pieces.push((start, piece));
        }
        sync()?;
        if pieces.is_empty() {
            break;
        }
        progress.begin_batch(pieces.iter().flat_map(|(start, piece)| digests(*start, piece)).collect());
        image.write_all_at(&progress.to_block(), 0)?;
        sync()?;
        pieces.iter().try_for_each(|(start, piece)| image.write_all_at(piece, *start))?;
    }
    let mut first = [0; BLOCK_BYTES];
    draft.read_exact_at(&mut first, 0)?;
    image.write_all_at(&first, 0)?;
    sync()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::growth::tests::{BYTES, Mortal};

    #[test]
    fn a_format_that_is_cut_off_at_any_step_is_repeated_unless_the_volume_has_been_written_since() {
        let draft = make_in_memory(BYTES, &[]).unwrap();
        draft.write_all_at(&vec![1; 2 * BATCH_BYTES], BYTES / 2).unwrap();
        let device = Mortal(tempfile::tempfile().unwrap(), 0.into());
        device.0.set_len(BYTES).unwrap();
        for syncs in 0.. {
            let mut left = 0..syncs;
            drop(copy(&draft, &device.0, || left.next().map(drop).ok_or(io::ErrorKind::Other.into())));
            if !needs_format(&device).unwrap() {
                return assert!(syncs > 6);
            }
            for offset in [440, BYTES / 2, BYTES - 1] {
                let mut old = [0];
                device.read(offset, &mut old).unwrap();
                device.0.write_all_at(b"x", offset).unwrap();
                assert!(matches!(needs_format(&device), Err(Error::Foreign)), "at {offset} after {syncs} syncs");
                device.0.write_all_at(&old, offset).unwrap();
            }
        }
    }
}
