//! Makes ext4 on a blank volume, in such a way that an interruption leaves a volume that can be formatted again.

use crate::{Device, Error, run};
use rustix::fs::{FallocateFlags, MemfdFlags, SeekFrom, fallocate, memfd_create, seek};
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::process::Command;

/// The smallest volume on which ext4 has a journal and room to be of use.
pub const VOLUME_BYTES_MIN: u64 = 16 << 20;

/// The block size is the page size, because the rack writes a page atomically and so no block can be torn.
const BLOCK_BYTES: usize = fatewire_client::PAGE_SIZE;
const COPY_BYTES: usize = 1 << 20;

const MAGIC_OFFSET: usize = 1080;
const MAGIC: &[u8] = &0xEF53_u16.to_le_bytes();

/// The byte of the superblock's features that says whether there is a journal, and its bit.
const HAS_JOURNAL: (usize, u8) = (1024 + 0x5C, 0x4);

/// What the first block starts with until the rest has been formatted.
const UNFINISHED: &[u8] = b"fatewire has begun to format this volume\n";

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
    let is_unused = first.starts_with(UNFINISHED) || device.is_blank(0, device.bytes()).map_err(Error::Device)?;
    if is_unused { Ok(true) } else { Err(Error::Foreign) }
}

/// Makes the file system in memory, and copies it to `image`.
pub(crate) fn format(image: &File) -> Result<(), Error> {
    let draft = make_in_memory(image.metadata().map_err(Error::Format)?.len(), &[])?;
    copy(&draft, image).map_err(Error::Format)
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

/// Copies the first block last. It has the superblock.
fn copy(draft: &File, image: &File) -> io::Result<()> {
    image.write_all_at(UNFINISHED, 0)?;
    image.sync_all()?;
    let (mut at, mut buffer) = (BLOCK_BYTES as u64, vec![0; COPY_BYTES]);
    fallocate(image, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, at, image.metadata()?.len() - at)?;
    loop {
        let start = match seek(draft, SeekFrom::Data(at)) {
            Err(Errno::NXIO) => break,
            other => other?,
        };
        at = seek(draft, SeekFrom::Hole(start))?.min(start + COPY_BYTES as u64);
        let piece = &mut buffer[..(start..at).count()];
        draft.read_exact_at(piece, start)?;
        image.write_all_at(piece, start)?;
    }
    image.sync_all()?;
    draft.read_exact_at(&mut buffer[..BLOCK_BYTES], 0)?;
    image.write_all_at(&buffer[..BLOCK_BYTES], 0)?;
    image.sync_all()
}
