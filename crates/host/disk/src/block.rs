//! The file's layout, and the two ways in which a block is checksummed.
//!
//! A page image or an index leaf fills its block, so its checksum is kept in the [`Link`] that points at it. All other
//! metadata is *twinned*: both halves of the block hold the same value and its hash, so that the value survives a
//! flipped bit. Every format version twins its anchors in this way, so that any release can read the version number.

use crate::Medium;
use fatewire_wire::{PAGE_SIZE, Page, blade};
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

/// A value that is too long for one twinned block is split into pieces of this size. The rest of each half-block holds
/// a header and the hash.
pub const PIECE_BYTES: usize = 2000;

const HALF: usize = PAGE_SIZE / 2;
const HASH_BYTES: usize = size_of::<u64>();

/// A pointer to a block: its slot, and the checksum of its contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, Serialize, Deserialize)]
#[serde(from = "(u32, u32)", into = "(u32, u32)")]
#[repr(C)]
pub struct Link {
    slot: U32,
    sum: U32,
}

impl Link {
    /// The link of a page that has no image, and reads as zeros.
    pub const HOLE: Self = Self { slot: U32::ZERO, sum: U32::ZERO };

    /// The link of a page whose image has been lost. Reading the page reports corruption.
    pub const LOST: Self = Self { slot: U32::ZERO, sum: U32::new(1) };

    /// The link of a page whose image has been lost, which keeps that image's checksum if it is known.
    pub fn lost(sum: Option<u32>) -> Self {
        sum.map(|sum| Self::from((0, sum))).filter(|link| *link != Self::HOLE).unwrap_or(Self::LOST)
    }

    /// The link of a page of a lost leaf, whose last change had the sequence number `seq`. That number takes the place of
    /// the checksum, and its high bits make a block number that no slot has.
    pub fn lost_with_leaf(seq: u64) -> Self {
        let (high, low) = (u32::try_from((seq >> 32) + 1).ok(), u32::try_from(seq % (1 << 32)).ok());
        high.filter(|high| *high < FIRST_SLOT).zip(low).map_or(Self::LOST, Self::from)
    }

    /// The number that [`Self::lost_with_leaf`] was given.
    pub fn unchanged_since(self) -> Option<u64> {
        let high = self.slot.get().checked_sub(1).filter(|_| self.slot().is_none())?;
        Some(u64::from(high) << 32 | u64::from(self.sum.get()))
    }

    /// Whether [`Self::lost_with_leaf`] made it.
    pub fn is_lost_with_leaf(self) -> bool {
        self.unchanged_since().is_some()
    }

    /// The checksum of the image that the page should hold, if it is known.
    pub fn sum(self) -> Option<u32> {
        (self != Self::HOLE && self != Self::LOST && self.unchanged_since().is_none()).then_some(self.sum.get())
    }

    /// The link to the same image in another slot.
    pub fn in_slot(self, slot: u32) -> Self {
        Self { slot: slot.into(), ..self }
    }

    /// Whether `image` matches the checksum.
    pub fn matches(self, image: &Page) -> bool {
        checksum(image) == self.sum.get()
    }

    /// Writes an image to a slot.
    pub fn store(medium: &impl Medium, slot: u32, image: &Page) -> io::Result<Self> {
        medium.write(slot, image)?;
        Ok((slot, checksum(image)).into())
    }

    /// Reads the image. Returns whether it matches the checksum.
    pub fn load(self, medium: &impl Medium, into: &mut Page) -> io::Result<bool> {
        let Some(slot) = self.slot() else { return Ok(false) };
        medium.read(slot, into)?;
        Ok(self.matches(into))
    }

    /// The slot that the link points at. That of a hole or a lost image has none.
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

/// This is deliberately not a CRC. All pages that end in their own CRC, as some databases' pages do, have the same CRC,
/// so a stale image could pass for a new one.
fn checksum(image: &Page) -> u32 {
    blade::checksum(xxh3_64(image))
}

/// Writes `value` to both halves of a block. Its encoding must fit in [`PIECE_BYTES`] plus a small header.
pub fn write_twinned(medium: &impl Medium, block: u32, value: &impl Serialize) -> io::Result<()> {
    let mut image = [0; PAGE_SIZE];
    let (hash, body) = image[..HALF].split_at_mut(HASH_BYTES);
    postcard::to_slice(value, body).expect("a piece and its header fit in half a block");
    hash.copy_from_slice(&xxh3_64(body).to_le_bytes());
    image.copy_within(..HALF, HALF);
    medium.write(block, &image)
}

/// Reads the value from the first half whose hash matches. The block may be stale, so the caller must check a number or
/// hash that identifies the value.
pub fn read_twinned<T: DeserializeOwned>(medium: &impl Medium, block: u32) -> io::Result<Option<T>> {
    let mut image = [0; PAGE_SIZE];
    medium.read(block, &mut image)?;
    Ok(image.chunks(HALF).find_map(|half| {
        let (hash, body) = half.split_at(HASH_BYTES);
        (hash == xxh3_64(body).to_le_bytes()).then(|| postcard::from_bytes(body).ok())?
    }))
}
