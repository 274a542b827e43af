//! The index, which maps each page of each replica to its slot.
//!
//! The index has two levels. The upper one, the [`Directory`], is always in memory, and takes about 30 bytes for each
//! leaf. A leaf covers 2 MiB of a replica and fills one slot. It is in memory only while it is changed or recently
//! used. A second slot holds its *twin*, because no page of a lost leaf can be recognised on another disk.
//!
//! A leaf that cannot be read when it must change is *buried*. It keeps its slots, and a new leaf in which every page is lost takes the
//! change. Once the disk reads the buried leaf again, that supplies the pages which are still lost.

mod trash;

use crate::blob::Blob;
use crate::block::Link;
use crate::checkpoint::Root;
use crate::families::Families;
use crate::journal::{Change, NumberedChange, Record};
use crate::leaf_map::LeafMap;
use crate::metadata::{Metadata, StoredTable};
use crate::missed::{LeafChange, Missed};
use crate::pedigrees::{self, Pedigrees};
use crate::space::{GROWTH_FLOOR, OVERWRITE_FLOOR, Space};
use crate::{Error, Medium, numbered};
use fatewire_blade::Edit;
use fatewire_wire::{GroupId, PAGE_SIZE, Position, stored};
use lru::LruCache;
use serde::{Deserialize, Serialize};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZeroUsize;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use zerocopy::{transmute_mut, transmute_ref};

pub const LEAF_PAGES: u32 = 512;

const ROOT_ENTRIES_PER_SLOT: usize = 48;

type Leaf = [Link; LEAF_PAGES as usize];
pub type LeafId = (GroupId, u32);

const _: () = assert!(size_of::<Leaf>() == PAGE_SIZE);

/// The upper level of the index, which each checkpoint stores whole.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Directory {
    /// The position of every replica in the store.
    pub positions: BTreeMap<GroupId, Position>,
    /// Where each leaf is stored. A leaf that has changed since the last checkpoint has no link here, and is in
    /// `Index::dirty`.
    leaves: LeafMap<StoredLeaf>,
    /// The replicas whose leaves and pages may be in the same slots.
    #[serde(skip)]
    pub families: Families,
    /// The leaves that lie buried under each one, oldest first.
    #[serde(skip)]
    pub buried: Buried,
}

/// Each buried leaf has its slot, its checksum and the slot of its twin.
pub type Buried = BTreeMap<LeafId, Vec<(u32, u32, u32)>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StoredLeaf {
    link: Link,
    /// The slot of the twin, or zero if an earlier release or a full disk has left the leaf without one.
    #[serde(skip)]
    twin: u32,
    /// No commit with a later sequence number has changed the leaf. If the leaf is lost, this shows whether a mirror that
    /// was away has missed a write to it.
    #[serde(skip)]
    last_change: u64,
}

impl StoredLeaf {
    fn is_dirty(self) -> bool {
        self.link == Link::HOLE
    }

    fn of_buried((slot, sum, twin): (u32, u32, u32)) -> Self {
        Self { link: (slot, sum).into(), twin, last_change: 0 }
    }

    /// Each slot that holds the leaf, with the link to it.
    fn copies(self) -> impl Iterator<Item = (u32, Link)> {
        [self.link, self.link.in_slot(self.twin)].into_iter().filter_map(|link| Some((link.slot()?, link)))
    }
}

impl Directory {
    /// The slots of the leaves' twins, in the order of the leaves. They are a section of the root of their own.
    pub fn twins(&self) -> Vec<u32> {
        self.leaves.values().map(|leaf| leaf.twin).collect()
    }

    /// Restores what [`Self::twins`] returned.
    pub fn set_twins(&mut self, twins: Vec<u32>) {
        for ((_, leaf), twin) in self.leaves.iter_mut().zip(twins) {
            leaf.twin = twin;
        }
    }

    /// The sequence numbers of the leaves' last changes, in the order of the leaves.
    pub fn last_changes(&self) -> Vec<u64> {
        self.leaves.values().map(|leaf| leaf.last_change).collect()
    }

    /// Restores what [`Self::last_changes`] returned. An earlier format has none, so its replicas' positions stand in.
    pub fn set_last_changes(&mut self, last_changes: Vec<u64>) {
        let mut last_changes = last_changes.into_iter();
        for (group, leaf) in self.leaves.iter_mut() {
            leaf.last_change = last_changes.next().or(self.positions.get(group).map(|it| it.seq)).unwrap_or(u64::MAX);
        }
    }

    /// The pages of a replica's leaves that have not changed after `seq`.
    pub fn unchanged_since(&self, group: GroupId, seq: u64) -> Vec<Range<u32>> {
        let unchanged = self.leaves.from((group, 0)).filter(|(_, it)| it.last_change <= seq);
        unchanged.map(|(number, _)| number * LEAF_PAGES..(number + 1) * LEAF_PAGES).collect()
    }
}

/// The state of every replica, as of the last commit.
#[derive(Debug)]
pub struct Index {
    /// The upper level.
    pub directory: Directory,
    /// Each replica's retry table and clean-shutdown record.
    pub metadata: Metadata,
    /// Each replica's pedigree.
    pub pedigrees: Pedigrees,
    /// What absent mirrors have missed.
    pub missed: Missed,
    /// The slot allocator.
    pub space: Space,
    dirty: BTreeMap<LeafId, Arc<Leaf>>,
    /// How many entries of `dirty` only repeat another, because one replica is a clone of the other.
    repeats: usize,
    clean: LruCache<LeafId, Arc<Leaf>>,
    /// The leaves that have been buried since their replica last asked.
    newly_buried: BTreeSet<LeafId>,
    /// The replica that last put a leaf in the [trash], and the bin that took it.
    last_bin: Option<(GroupId, GroupId)>,
}

impl Index {
    /// The index as a checkpoint left it.
    pub fn new((directory, space, metadata, pedigrees, missed): Root, cached_leaves: NonZeroUsize) -> Self {
        Self {
            directory,
            metadata,
            pedigrees,
            missed,
            space,
            dirty: BTreeMap::new(),
            repeats: 0,
            clean: LruCache::sparse(cached_leaves),
            newly_buried: BTreeSet::new(),
            last_bin: None,
        }
    }

    /// How many leaves the next checkpoint will write.
    pub fn dirty_leaves(&self) -> usize {
        self.dirty.len() - self.repeats
    }

    /// An upper bound on the slots that the next checkpoint will take, for the changed leaves and retry tables and for
    /// the root.
    pub fn checkpoint_slots(&self) -> u64 {
        let root_entries = self.directory.leaves.len()
            + self.directory.buried.values().map(Vec::len).sum::<usize>()
            + self.metadata.root_entries()
            + self.pedigrees.root_entries()
            + self.directory.families.members().len();
        let root = root_entries.div_ceil(ROOT_ENTRIES_PER_SLOT) + self.space.root_slots();
        (2 * self.dirty_leaves() + self.metadata.pending_slots() + root) as u64
    }

    /// An upper bound on the slots that a commit of `edits` takes, together with what it adds to the next checkpoint.
    pub fn commit_slots(&self, group: GroupId, edits: &[Edit<'_>]) -> u64 {
        let mut last_leaf = None;
        let mut leaf_of = |page: u32| 2 * usize::from(last_leaf.replace(page / LEAF_PAGES) != Some(page / LEAF_PAGES));
        let slots_for = |edit: &Edit<'_>| match edit {
            Edit::Write(page, _) => 1 + leaf_of(*page),
            Edit::Poison(page, _) => leaf_of(*page),
            // The leaves in between are dropped.
            Edit::Discard(pages) => leaf_of(pages.start) + leaf_of(pages.end.saturating_sub(1)),
            Edit::Record(_) => self.metadata.slots_to_record(group),
            Edit::RetryTable(table) => StoredTable::slots_for(table),
            Edit::CleanShutdowns(_) => 1,
            Edit::Clone(source) => 1 + self.directory.leaves.len_of(*source).div_ceil(ROOT_ENTRIES_PER_SLOT),
            Edit::Pedigree(pedigree) => 1 + Blob::slots_for(stored::encode(pedigree).len()),
        };
        edits.iter().map(slots_for).sum::<usize>() as u64
    }

    /// The link to a page's image.
    pub fn find(&mut self, medium: &impl Medium, group: GroupId, page: u32) -> io::Result<Link> {
        let leaf = self.leaf(medium, (group, page / LEAF_PAGES))?;
        Ok(leaf.map_or(Link::HOLE, |leaf| leaf[(page % LEAF_PAGES) as usize]))
    }

    /// Tries again to load a page's leaf, and those buried under it, because the device may read them by now.
    pub fn retry_lost_leaf(&mut self, medium: &impl Medium, group: GroupId, page: u32) -> io::Result<()> {
        let id = (group, page / LEAF_PAGES);
        if self.clean.peek(&id).is_some_and(|leaf| is_lost(leaf)) {
            self.clean.pop(&id);
        }
        while let Some(below) = self.directory.buried.get(&id).and_then(|it| it.last().copied())
            && self.space.make_room(medium, self.checkpoint_slots() + 2) >= Some(OVERWRITE_FLOOR)
            && let below = StoredLeaf::of_buried(below)
            && let Some(old) = read_leaf(medium, id, below)?
        {
            self.fill(medium, id, 0..0, Link::HOLE, 0)?;
            let buried = self.directory.buried.get_mut(&id);
            // The leaf on top may just have been buried too, or have had no lost page left.
            if buried.and_then(|it| it.pop_if(|last| last.0 == below.link.slot().unwrap_or(0))).is_none() {
                break;
            }
            self.directory.buried.retain(|_, buried| !buried.is_empty());
            // The images that have been replaced meanwhile are leaked, since a relative may have freed them already.
            for (link, old) in self.change(id).iter_mut().zip(old.iter()).filter(|it| it.0.is_lost_with_leaf()) {
                *link = *old;
            }
            self.retire_leaf(id, below);
        }
        Ok(())
    }

    /// Takes the pages of the leaves of `group` that have been buried since the last call.
    pub fn take_buried(&mut self, group: GroupId) -> Vec<Range<u32>> {
        let leaves = self.newly_buried.extract_if(leaves_of(group), |_| true);
        leaves.map(|(_, number)| number * LEAF_PAGES..(number + 1) * LEAF_PAGES).collect()
    }

    /// The first page from `page` on that is not a hole.
    pub fn next_filled(&mut self, medium: &impl Medium, group: GroupId, mut page: u32) -> io::Result<Option<u32>> {
        while let Some(number) = self.next_leaf(group, page) {
            let pages = page.max(number * LEAF_PAGES)..(number + 1) * LEAF_PAGES;
            page = pages.end;
            let leaf = self.leaf(medium, (group, number))?.expect("the directory lists it");
            if let Some(found) = pages.into_iter().find(|page| leaf[(page % LEAF_PAGES) as usize] != Link::HOLE) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Checks a page's stored leaf on the device. One that lacks two good copies counts as changed if the disk has room, so that
    /// the next checkpoint writes it again.
    pub fn check_leaf(&mut self, medium: &impl Medium, group: GroupId, page: u32) -> io::Result<()> {
        let (id, mut image, mut good) = ((group, page / LEAF_PAGES), [[0; PAGE_SIZE]], 0);
        self.retry_lost_leaf(medium, group, page)?;
        let Some(&stored) = self.directory.leaves.get(&id).filter(|it| !it.is_dirty()) else { return Ok(()) };
        for (slot, link) in stored.copies() {
            medium.read_device(slot, &mut image)?;
            good += usize::from(link.matches(&image[0]));
        }
        // A leaf that is cached as lost has nothing to save, and the device may yet read it again.
        if good < 2
            && self.leaf(medium, id)?.is_some_and(|leaf| !is_lost(leaf))
            && self.space.make_room(medium, self.checkpoint_slots() + 2) >= Some(OVERWRITE_FLOOR)
        {
            if good < stored.copies().count() {
                tracing::warn!(%group, first_page = id.1 * LEAF_PAGES, "rewriting a damaged index leaf");
            }
            self.fill(medium, id, 0..0, Link::HOLE, 0)?;
        }
        Ok(())
    }

    /// Whether the next checkpoint will write any leaf of `group`.
    pub fn has_dirty_leaves(&self, group: GroupId) -> bool {
        self.dirty.range(leaves_of(group)).next().is_some()
    }

    /// Applies a record, whether new or replayed.
    pub fn apply(&mut self, medium: &impl Medium, record: &Record) -> Result<(), Error> {
        let (group, seq) = (record.group, record.position.unwrap_or_default().seq);
        // A clean-shutdown record describes the replica only until its next commit.
        self.metadata.set_clean_shutdowns(group, &[]);
        for change in &record.changes {
            match change {
                // No copy could read the page, and this one's disk may yet.
                Change::Put(page, link)
                    if link.slot().is_none()
                        && link.sum().is_some()
                        && self.find(medium, group, *page)?.sum() == link.sum() => {}
                Change::Put(page, link) => {
                    if let Some(slot) = link.slot() {
                        self.space.claim(slot);
                        self.directory.families.note_write(group, slot);
                    }
                    self.fill(medium, (group, page / LEAF_PAGES), *page..page + 1, *link, seq)?;
                }
                Change::Discard(pages) => self.discard(medium, group, pages.clone(), seq)?,
                Change::Record(record) => self.metadata.edit_table(group, |table| table.record(record)),
                Change::RetryTable { stored, table } => {
                    let table = if table.is_some() { table.clone() } else { stored.load(medium)? };
                    self.metadata.replace_table(&mut self.space, group, stored, table);
                }
                Change::CleanShutdowns(record) => self.metadata.set_clean_shutdowns(group, record),
                Change::Numbered(bytes) => match numbered(bytes)? {
                    NumberedChange::Clone(source) => self.clone_replica(source, group),
                    NumberedChange::Pedigree(blob) => {
                        self.pedigrees.set(&mut self.space, group, &blob, pedigrees::load(medium, &blob)?);
                    }
                },
            }
        }
        if let Some(position) = record.position {
            let before = self.directory.positions.insert(group, position);
            // A rebuild keeps the pages that happen to be right, and their numbers may be from another history.
            // So are those of a clone, but it has changed no page yet, so any number is late enough.
            if before.is_some_and(|it| it.term == 0) && position.term != 0 {
                for leaf in self.directory.leaves.of_mut(group) {
                    leaf.last_change = seq;
                }
                self.missed.forget(group);
            }
            match self.pedigrees.get(group).and_then(|it| it.lineage.last()) {
                Some(term) if term.is_degraded && position.term != 0 => self.missed.begin(group, seq),
                _ => {
                    // A mirror may yet return with the pages of a lost leaf, which a rebuild elsewhere could not copy.
                    for id in self.missed.end(group) {
                        if !self.leaf(medium, id)?.is_some_and(is_lost) {
                            self.missed.release(id);
                        }
                    }
                }
            }
        } else {
            self.missed.forget(group);
            self.directory.positions.remove(&group);
            self.directory.families.remove(group);
            self.metadata.remove(&mut self.space, group);
            self.pedigrees.remove(&mut self.space, group);
        }
        Ok(())
    }

    /// Moves a replica to the zero position and drops its metadata, so that no switch trusts it. Its pages stay, because a
    /// rebuild copies only the pages that differ.
    pub fn invalidate(&mut self, group: GroupId) {
        self.directory.positions.insert(group, Position::default());
        self.metadata.remove(&mut self.space, group);
        self.pedigrees.remove(&mut self.space, group);
    }

    /// Writes every changed leaf to two free slots. On a full disk it may get only one, because the twins that an earlier
    /// release's leaves lack would use up the room for overwrites.
    pub fn store_leaves(&mut self, medium: &impl Medium) -> Result<(), Error> {
        let left = self.space.make_room(medium, self.checkpoint_slots());
        let has_room = left.is_some_and(|left| left + self.space.retired() >= GROWTH_FLOOR);
        let mut places = BTreeMap::new();
        for leaf in self.dirty.values() {
            if let Entry::Vacant(place) = places.entry(Arc::as_ptr(leaf)) {
                place.insert((Link::store(medium, self.space.take(medium)?, transmute_ref!(&**leaf))?, 0));
            }
        }
        self.repeats = 0;
        for (id, leaf) in std::mem::take(&mut self.dirty) {
            let (link, twin) = places.get_mut(&Arc::as_ptr(&leaf)).expect("it was just stored");
            if has_room && *twin == 0 {
                *twin = self.space.take(medium)?;
                medium.write(*twin, transmute_ref!(&*leaf))?;
            }
            let stored = self.directory.leaves.get_mut(&id).expect("the directory lists it as dirty");
            (stored.link, stored.twin) = (*link, *twin);
            // A cached leaf must be its replica's own, or it would count as a repeat once it is changed.
            if Arc::strong_count(&leaf) == 1 {
                self.clean.put(id, leaf);
            }
        }
        Ok(())
    }

    fn clone_replica(&mut self, source: GroupId, clone: GroupId) {
        self.directory.leaves.clone_replica(source, clone);
        let changed = self.dirty.range(leaves_of(source)).map(|(id, leaf)| ((clone, id.1), leaf.clone()));
        self.dirty.extend(Vec::from_iter(changed));
        self.repeats += self.dirty.range(leaves_of(clone)).count();
        let buried = self.directory.buried.range(leaves_of(source)).map(|(id, it)| ((clone, id.1), it.clone()));
        self.directory.buried.extend(Vec::from_iter(buried));
        self.directory.families.add(source, clone);
        // A bin must not take leaves from two families.
        self.last_bin = None;
    }

    /// Whether a relative has this very leaf, and so all its pages too.
    fn is_shared(&self, (group, number): LeafId, stored: StoredLeaf) -> bool {
        let has_it = |relative| self.directory.leaves.get(&(relative, number)).is_some_and(|it| it.link == stored.link);
        !stored.is_dirty() && self.directory.families.relatives(group).any(has_it)
    }

    /// Retires a stored leaf's own slots, unless a relative has it too, even buried.
    fn retire_leaf(&mut self, id: LeafId, stored: StoredLeaf) {
        let has_it = |relative| {
            let mut buried = self.directory.buried.get(&(relative, id.1)).into_iter().flatten();
            buried.any(|it| StoredLeaf::of_buried(*it).link == stored.link)
        };
        if !self.is_shared(id, stored) && !self.directory.families.relatives(id.0).any(has_it) {
            stored.copies().for_each(|(slot, _)| self.space.retire(slot));
        }
    }

    /// A dirty leaf, which from now on is its replica's own.
    fn change(&mut self, id: LeafId) -> &mut Leaf {
        let leaf = self.dirty.get_mut(&id).expect("the directory lists it as dirty");
        self.repeats -= usize::from(Arc::strong_count(leaf) > 1);
        Arc::make_mut(leaf)
    }

    /// Retires the slots that a leaf had at these places, except those that a relative has too, or may have.
    fn release(
        &mut self,
        medium: &impl Medium,
        (group, number): LeafId,
        mut slots: Vec<(usize, u32)>,
    ) -> io::Result<()> {
        for (_, slot) in slots.extract_if(.., |(_, slot)| !self.directory.families.may_share(*slot)) {
            self.space.retire(slot);
        }
        // Most relatives in a large family have the same stored leaf, which is looked at only once.
        let mut seen = BTreeSet::new();
        for relative in self.directory.families.relatives(group) {
            if slots.is_empty() {
                break;
            }
            let is_new = |it: &StoredLeaf| it.link.slot().is_none_or(|slot| seen.insert(slot));
            if self.directory.leaves.get(&(relative, number)).is_some_and(is_new)
                && let Some(leaf) = self.leaf(medium, (relative, number))?
            {
                slots.retain(|(place, slot)| !leaf[*place].is_lost_with_leaf() && leaf[*place].slot() != Some(*slot));
            }
        }
        slots.into_iter().for_each(|(_, slot)| self.space.retire(slot));
        Ok(())
    }

    fn next_leaf(&self, group: GroupId, page: u32) -> Option<u32> {
        self.directory.leaves.from((group, page / LEAF_PAGES)).next().map(|(number, _)| *number)
    }

    fn leaf(&mut self, medium: &impl Medium, id: LeafId) -> io::Result<Option<&Leaf>> {
        match self.directory.leaves.get(&id) {
            None => Ok(None),
            Some(stored) if stored.is_dirty() => Ok(Some(&self.dirty[&id])),
            Some(&stored) => {
                let lost = || lost_leaf(id, stored, &self.missed);
                let load = || read_leaf(medium, id, stored).map(|leaf| leaf.unwrap_or_else(lost));
                Ok(Some(self.clean.try_get_or_insert(id, load)?))
            }
        }
    }

    fn discard(&mut self, medium: &impl Medium, group: GroupId, mut pages: Range<u32>, seq: u64) -> io::Result<()> {
        let mut reads = 0;
        while let Some(number) = self.next_leaf(group, pages.start) {
            let within = pages.start.max(number * LEAF_PAGES)..pages.end.min((number + 1) * LEAF_PAGES);
            if within.is_empty() {
                break;
            }
            pages.start = within.end;
            let (id, is_whole) = ((group, number), within.len() == LEAF_PAGES as usize);
            let stored = *self.directory.leaves.get(&id).expect("it was just found");
            let is_shared = is_whole && self.is_shared(id, stored);
            if is_whole && !is_shared {
                reads += 1 + self.directory.families.relatives(group).count();
            }
            if is_shared || is_whole && reads > trash::READS_IN_LINE_MAX && !trash::is_bin(group) {
                self.missed.note(LeafChange { leaf: id, pages: within, seq, previous: Some(stored.last_change) });
                if !is_shared {
                    self.throw_away(id, stored);
                }
                self.directory.leaves.remove(&id);
                self.directory.buried.remove(&id);
                self.clean.pop(&id);
                continue;
            }
            self.fill(medium, id, within, Link::HOLE, seq)?;
            if self.dirty[&id].iter().all(|link| *link == Link::HOLE) {
                self.dirty.remove(&id);
                self.directory.leaves.remove(&id);
            }
        }
        Ok(())
    }

    /// Points pages of one leaf at `link` for the commit `seq`, and retires what they pointed at.
    fn fill(&mut self, medium: &impl Medium, id: LeafId, pages: Range<u32>, link: Link, seq: u64) -> io::Result<()> {
        let last_change = self.directory.leaves.get(&id).map_or(seq, |stored| stored.last_change.max(seq));
        let stored = self.directory.leaves.insert(id, StoredLeaf { link: Link::HOLE, twin: 0, last_change });
        if !stored.is_some_and(StoredLeaf::is_dirty) {
            let leaf = stored.map_or_else(|| Ok(Arc::new([Link::HOLE; _])), |it| self.take_leaf(medium, id, it))?;
            self.dirty.insert(id, leaf);
        }
        if !pages.is_empty() {
            self.missed.note(LeafChange {
                leaf: id,
                pages: pages.clone(),
                seq,
                previous: stored.map(|it| it.last_change),
            });
        }
        let mut replaced = Vec::new();
        for place in pages.map(|page| (page % LEAF_PAGES) as usize) {
            replaced.extend(std::mem::replace(&mut self.change(id)[place], link).slot().map(|slot| (place, slot)));
        }
        // Buried leaves that have nothing left to supply are leaked, with their pages.
        if self.directory.buried.contains_key(&id) && !self.dirty[&id].iter().any(|link| link.is_lost_with_leaf()) {
            self.directory.buried.remove(&id);
            self.newly_buried.remove(&id);
        }
        self.release(medium, id, replaced)
    }

    /// Loads a stored leaf that is about to change, and retires it. If it cannot be read, it is buried instead.
    fn take_leaf(&mut self, medium: &impl Medium, id: LeafId, stored: StoredLeaf) -> io::Result<Arc<Leaf>> {
        let cached = self.clean.pop(&id).filter(|leaf| !is_lost(leaf));
        if let Some(leaf) = cached.map_or_else(|| read_leaf(medium, id, stored), |leaf| Ok(Some(leaf)))? {
            self.retire_leaf(id, stored);
            return Ok(leaf);
        }
        let (slot, sum) = stored.link.into();
        self.directory.buried.entry(id).or_default().push((slot, sum, stored.twin));
        self.newly_buried.insert(id);
        Ok(lost_leaf(id, stored, &self.missed))
    }
}

fn leaves_of(group: GroupId) -> RangeInclusive<LeafId> {
    (group, 0)..=(group, u32::MAX)
}

fn is_lost(leaf: &Leaf) -> bool {
    leaf.iter().all(|link| *link != Link::HOLE && link.sum().is_none())
}

/// What stands for a leaf that cannot be read. All its pages are corrupt, because any of them may hold data.
fn lost_leaf(id: LeafId, stored: StoredLeaf, missed: &Missed) -> Arc<Leaf> {
    Arc::new(missed.ages(id, stored.last_change).map(Link::lost_with_leaf))
}

/// Reads a leaf, unless its twin is damaged too.
fn read_leaf(medium: &impl Medium, (group, number): LeafId, stored: StoredLeaf) -> io::Result<Option<Arc<Leaf>>> {
    let mut leaf: Leaf = [Link::HOLE; _];
    for (slot, link) in stored.copies() {
        if link.load(medium, transmute_mut!(&mut leaf))? {
            return Ok(Some(Arc::new(leaf)));
        }
        tracing::warn!(%group, first_page = number * LEAF_PAGES, slot, "a copy of an index leaf fails its checksum");
    }
    Ok(None)
}
