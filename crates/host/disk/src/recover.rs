//! Recovery, which runs every time that a store is opened.

use crate::block::FIRST_SLOT;
use crate::checkpoint::Anchor;
use crate::index::Index;
use crate::journal::{self, Batch, Change, NumberedChange};
use crate::{Error, Limits, Medium, numbered};
use fatewire_wire::PAGE_SIZE;

/// Replays the journal onto the last checkpoint, and writes the result as a new checkpoint.
///
/// If the replay ends before a point that is known to have been durable, synced commits have been lost, and it is not
/// known which replicas they changed. Every replica is then invalidated, so that it is rebuilt from its mirror.
///
/// That cannot be undone, and a replica may have no mirror. So recovery fails, with nothing written, if the disk may yet
/// read what is missing, or if pages are there and the root that lists them is not.
pub fn recover(medium: &impl Medium, sealed: u64, limits: &Limits) -> Result<(Anchor, Index), Error> {
    // After a failed sync, the page cache still shows blocks that never reached the disk, so it must be dropped.
    medium.sync()?;
    medium.uncache()?;

    let mut anchor = Anchor::newest(medium)?.unwrap_or_default();
    let scan = journal::scan(medium, anchor.start)?;
    let durable = scan.durable.max(sealed);
    let root = anchor.load(medium, durable)?;
    if root.is_none() && anchor.start == 0 && durable > 0 && medium.blocks()? > FIRST_SLOT.into() {
        return Err(Error::Damaged);
    }
    let batches = if root.is_some() { &scan.batches[..] } else { &[] };
    let mut reached = if root.is_some() { anchor.start } else { 0 };
    let mut index = Index::new(root.unwrap_or_default(), limits.cached_leaves);

    for batch in batches {
        // In a batch that was synced, a bad image is later damage, and only that page is corrupt. In any other batch it
        // is a torn write, and the replay stops.
        if batch.end > durable && !is_whole(medium, batch)? {
            break;
        }
        batch.records.iter().try_for_each(|record| index.apply(medium, record))?;
        reached = batch.end;
    }

    let truncated = reached > 0 && medium.blocks()? < u64::from(index.space.end());
    let mut damaged = index.metadata.take_damaged();
    damaged.extend(index.pedigrees.damaged());
    // Without the seal, a batch that the disk could not read may have been synced.
    if medium.has_bad_blocks() && (reached == 0 || sealed == 0 || reached < durable || !damaged.is_empty()) {
        return Err(Error::Damaged);
    }
    if reached < durable || truncated {
        tracing::warn!(reached, durable, truncated, "the store has lost synced data, so its copies must be rebuilt");
        for group in Vec::from_iter(index.directory.positions.keys().copied()) {
            index.invalidate(group);
        }
    }
    // Without its retry table, a replica could apply a resent write twice. Without its pedigree, it has no history.
    for group in damaged {
        tracing::warn!(%group, "a retry table or a pedigree is damaged, so its copy must be rebuilt");
        index.invalidate(group);
    }
    index.space.survey(medium, index.checkpoint_slots())?;
    anchor.advance(medium, &mut index, anchor.start.max(durable), limits.retired_slots)?;
    index.space.make_room(medium, index.checkpoint_slots());
    index.space.fill_holes(medium);
    Ok((anchor, index))
}

fn is_whole(medium: &impl Medium, batch: &Batch) -> Result<bool, Error> {
    let (mut image, blocks) = ([0; PAGE_SIZE], medium.blocks()?);
    for change in batch.records.iter().flat_map(|record| &record.changes) {
        let is_intact = match change {
            Change::Put(_, link) => match link.slot() {
                Some(slot) => u64::from(slot) < blocks && link.load(medium, &mut image)?,
                None => true,
            },
            Change::RetryTable { stored, .. } => stored.load(medium)?.is_some(),
            Change::Numbered(bytes) => match numbered(bytes)? {
                NumberedChange::Pedigree(blob) => blob.load(medium)?.is_some(),
                NumberedChange::Clone(_) => true,
            },
            Change::Discard(_) | Change::Record(_) | Change::CleanShutdowns(_) => true,
        };
        if !is_intact {
            return Ok(false);
        }
    }
    Ok(true)
}
