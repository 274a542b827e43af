//! Writes and loads checkpoints.
//!
//! A checkpoint's root holds the index's directory, the free slots, each replica's metadata, the leaves' twins and a
//! section with numbered fields. It is stored as a linked list of twinned blocks. Successive checkpoints use the two anchors alternately, so a torn write leaves the
//! previous anchor intact.

use crate::blob::Blob;
use crate::block::{JOURNAL_BLOCKS, PIECE_BYTES, read_twinned, write_twinned};
use crate::families::Families;
use crate::index::{Buried, Directory, Index};
use crate::metadata::Metadata;
use crate::missed::{Absences, Missed};
use crate::pedigrees::Pedigrees;
use crate::space::{GROWTH_FLOOR, Space};
use crate::{Error, FORMAT_VERSION, Medium, numbered};
use fatewire_wire::{GroupId, stored};
use minicbor::{Decode, Encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const MAGIC: [u8; 8] = *b"fatewire";

/// The start of an anchor, in every format version.
#[derive(Serialize, Deserialize)]
struct Stamp {
    magic: [u8; 8],
    version: u32,
}

/// The superblock that points at a checkpoint.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Anchor {
    /// Which of the two anchor blocks holds this anchor.
    block: u32,
    /// The number of the first journal block after this checkpoint. It rises with each checkpoint, so it also
    /// identifies the checkpoint.
    pub start: u64,
    root: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct RootBlock {
    start: u64,
    next: Option<u32>,
    piece: Vec<u8>,
}

/// The last section of a root, in which all new metadata goes.
#[derive(Default, Encode, Decode)]
#[cbor(map)]
struct NumberedSection {
    #[n(0)]
    pedigrees: BTreeMap<GroupId, Blob>,
    /// What [`Directory::last_changes`] returned.
    #[n(1)]
    last_changes: Vec<u64>,
    /// What [`Families::list`] returned, unless that was empty.
    #[n(240)]
    families: Option<Vec<Vec<GroupId>>>,
    #[n(280)]
    absences: Option<Absences>,
    #[n(4100)]
    buried: Option<Buried>,
}

/// What a checkpoint holds.
pub type Root = (Directory, Space, Metadata, Pedigrees, Missed);

/// Takes the next section of a root. An earlier release's root ends before the later sections.
fn section<T: DeserializeOwned + Default>(rest: &mut &[u8]) -> Result<T, Error> {
    if rest.is_empty() {
        return Ok(T::default());
    }
    let (value, later) = postcard::take_from_bytes(rest).map_err(|_| Error::Damaged)?;
    *rest = later;
    Ok(value)
}

impl Anchor {
    /// The newest anchor that can be read.
    pub fn newest(medium: &impl Medium) -> Result<Option<Self>, Error> {
        let mut anchors = Vec::new();
        for block in 0..2 {
            match read_twinned(medium, block)? {
                Some(Stamp { magic: MAGIC, version: 1..=FORMAT_VERSION }) => {
                    anchors.extend(read_twinned::<(Stamp, Self)>(medium, block)?.map(|(_, anchor)| anchor));
                }
                Some(Stamp { magic: MAGIC, version }) => return Err(Error::Version(version)),
                _ => {}
            }
        }
        Ok(anchors.into_iter().max_by_key(|anchor| anchor.start))
    }

    /// Loads the root and what it points at. Returns `None` if there is no root, or the file has been cut short of it.
    /// The same goes if the journal was `durable` up to a later checkpoint, which may have reused the root's slots.
    pub fn load(&self, medium: &impl Medium, durable: u64) -> Result<Option<Root>, Error> {
        if self.root.is_none() {
            return Ok(None);
        }
        let (mut bytes, mut slots, mut next) = (Vec::new(), Vec::new(), self.root);
        while let Some(slot) = next {
            let block = read_twinned::<RootBlock>(medium, slot)?;
            let Some(block) = block.filter(|block| block.start == self.start) else {
                let is_latest = durable <= self.start + u64::from(JOURNAL_BLOCKS);
                return if is_latest && u64::from(slot) < medium.blocks()? { Err(Error::Damaged) } else { Ok(None) };
            };
            bytes.extend(block.piece);
            slots.push(slot);
            next = block.next;
        }
        let mut rest = &bytes[..];
        let (mut directory, mut space, mut metadata): (Directory, Space, Metadata) =
            (section(&mut rest)?, section(&mut rest)?, section(&mut rest)?);
        directory.set_twins(section(&mut rest)?);
        let last: Vec<u8> = section(&mut rest)?;
        let last = if last.is_empty() { NumberedSection::default() } else { numbered(&last)? };
        directory.set_last_changes(last.last_changes);
        directory.families = Families::new(last.families.unwrap_or_default());
        directory.buried = last.buried.unwrap_or_default();
        metadata.load_tables(medium)?;
        space.set_root(&slots);
        let missed = Missed::new(last.absences.unwrap_or_default());
        Ok(Some((directory, space, metadata, Pedigrees::load(medium, last.pedigrees)?, missed)))
    }

    /// Writes the next checkpoint durably, and frees the slots that it replaces. `spare` is passed to
    /// [`Space::settle`].
    ///
    /// `lap` must be at least the number at which the current pass over the journal began. The new pass starts more
    /// than a whole journal after that, so no old block can have one of its numbers.
    pub fn advance(&mut self, medium: &impl Medium, index: &mut Index, lap: u64, spare: u64) -> Result<(), Error> {
        let start = lap + u64::from(JOURNAL_BLOCKS) + 1;
        index.store_leaves(medium)?;
        index.metadata.store_tables(medium, &mut index.space)?;
        // No room is reserved for these, so a full disk does without them.
        let absences = index.missed.absences().cloned().filter(|absences| {
            let slots = index.checkpoint_slots() + 1 + Blob::slots_for(stored::encode(absences).len()) as u64;
            index.space.make_room(medium, slots) >= Some(GROWTH_FLOOR)
        });
        let Index { directory, space, metadata, pedigrees, .. } = &*index;
        let families = Some(directory.families.list()).filter(|list| !list.is_empty());
        let last = NumberedSection {
            families,
            pedigrees: pedigrees.blobs(),
            last_changes: directory.last_changes(),
            absences,
            buried: Some(directory.buried.clone()).filter(|buried| !buried.is_empty()),
        };
        let root =
            postcard::to_stdvec(&(directory, space.settled(), metadata, directory.twins(), stored::encode(&last)))
                .expect("a vector takes any root");
        let slots = root.chunks(PIECE_BYTES).map(|_| index.space.take(medium)).collect::<Result<Vec<_>, _>>()?;
        for (at, piece) in root.chunks(PIECE_BYTES).enumerate() {
            let block = RootBlock { start, next: slots.get(at + 1).copied(), piece: piece.into() };
            write_twinned(medium, slots[at], &block)?;
        }
        medium.sync()?;

        *self = Self { block: 1 - self.block, start, root: slots.first().copied() };
        write_twinned(medium, self.block, &(Stamp { magic: MAGIC, version: FORMAT_VERSION }, *self))?;
        medium.sync()?;

        index.space.settle(medium, spare, index.checkpoint_slots())?;
        index.space.set_root(&slots);
        Ok(())
    }
}
