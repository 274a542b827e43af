//! The two ways in which a block is checked.
//!
//! Page images and index leaves fill their blocks, and whoever points at one holds its checksum (a [`Link`]).
//! All other metadata is *twinned*: each half of the block holds the same value and its hash, so a flipped bit costs
//! nothing. Every format version twins its anchors this way, so that any release can read the version in them.

use crate::Medium;
use fatewire_wire::{PAGE_SIZE, Page};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The journal's first block. The two before it are the anchors.
pub const JOURNAL_START: u32 = 2;

/// Blocks in the journal.
pub const JOURNAL_BLOCKS: u32 = 4096;

/// The first block after the journal.
pub const FIRST_SLOT: u32 = JOURNAL_START + JOURNAL_BLOCKS;

/// How much of a long value goes in each twinned block. The rest of a half is room for a header and the hash.
pub const PIECE_BYTES: usize = 2000;

const HALF: usize = PAGE_SIZE / 2;
const HASH_BYTES: usize = size_of::<u64>();

/// Where an image is, and its checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, Serialize, Deserialize)]
#[serde(from = "(u32, u32)", into = "(u32, u32)")]
#[repr(C)]
pub struct Link {
    slot: U32,
    sum: U32,
}

impl Link {
    /// No image: the page reads as zeros.
    pub const HOLE: Self = Self { slot: U32::ZERO, sum: U32::ZERO };

    /// No image: the page must not read as anything.
    pub const LOST: Self = Self { slot: U32::ZERO, sum: U32::new(1) };

    /// Writes an image to a slot.
    pub fn store(medium: &impl Medium, slot: u32, image: &Page) -> io::Result<Self> {
        medium.write(slot, image)?;
        Ok((slot, checksum(image)).into())
    }

    /// Reads the image, and says whether it is whole.
    pub fn load(self, medium: &impl Medium, into: &mut Page) -> io::Result<bool> {
        let Some(slot) = self.slot() else { return Ok(false) };
        medium.read(slot, into)?;
        Ok(checksum(into) == self.sum.get())
    }

    /// The slot that it takes, if any.
    pub fn slot(self) -> Option<u32> {
        Some(self.slot.get()).filter(|&slot| slot >= FIRST_SLOT)
    }
}

impl From<(u32, u32)> for Link {
    fn from((slot, sum): (u32, u32)) -> Self {
        Self { slot: slot.into(), sum: sum.into() }
    }
}

impl From<Link> for (u32, u32) {
    fn from(link: Link) -> Self {
        (link.slot.get(), link.sum.get())
    }
}

/// Not a CRC: all pages that end in their own CRC share one, so a stale image could pass for a new one.
#[expect(clippy::cast_possible_truncation, reason = "32 bits keep an index entry at 8 bytes")]
fn checksum(image: &Page) -> u32 {
    xxh3_64(image) as u32
}

/// Writes a value that is at most a piece and a small header.
pub fn write_twinned(medium: &impl Medium, block: u32, value: &impl Serialize) -> io::Result<()> {
    let mut image = [0; PAGE_SIZE];
    let (hash, body) = image[..HALF].split_at_mut(HASH_BYTES);
    postcard::to_slice(value, body).expect("a piece and its header fit in half a block");
    hash.copy_from_slice(&xxh3_64(body).to_le_bytes());
    image.copy_within(..HALF, HALF);
    medium.write(block, &image)
}

/// Reads the value from the first half that is whole. It may be an old one, so callers check what it says of itself.
pub fn read_twinned<T: DeserializeOwned>(medium: &impl Medium, block: u32) -> io::Result<Option<T>> {
    let mut image = [0; PAGE_SIZE];
    medium.read(block, &mut image)?;
    Ok(image.chunks(HALF).find_map(|half| {
        let (hash, body) = half.split_at(HASH_BYTES);
        (hash == xxh3_64(body).to_le_bytes()).then(|| postcard::from_bytes(body).ok())?
    }))
}
