//! A blade's store, which can lose power, be wiped, rot, or be swapped for an earlier copy of itself.

use fatewire_blade::store::{Content, Edit, Pages, Store, StoreError};
use fatewire_wire::blade::{Allowance, Supply, checksum};
use fatewire_wire::era::Stamp;
use fatewire_wire::lineage::{Form, Pedigree, Term};
use fatewire_wire::retry_table::RetryTable;
use fatewire_wire::{Epoch, GroupId, MapId, Page, Position, TaskId};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use xxhash_rust::xxh3::xxh3_64;

/// A page's image, or none if it fails its checksum.
type Image = Option<Arc<Page>>;

/// A copy as some commit left it.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Snapshot {
    pub position: Position,
    pub pages: BTreeMap<u32, Image>,
    /// For each corrupt page, the checksum that it should have, if that is known.
    sums: BTreeMap<u32, Option<u32>>,
    /// The sequence number of the last commit that wrote each page, which stands for that of its leaf in an index.
    last_changes: BTreeMap<u32, u64>,
    retry_table: RetryTable,
    pedigree: Option<Arc<Pedigree>>,
    clean_shutdowns: Vec<Epoch>,
}

#[derive(Clone, Default)]
struct Copy {
    now: Snapshot,
    /// What a loss of power could go back to, oldest first.
    unsynced: Vec<Snapshot>,
}

impl Copy {
    /// Corrupts the image that a page has now. A loss of power does not undo that.
    fn rot(&mut self, page: u32) -> Image {
        let image = self.now.pages.get(&page).cloned()??;
        let holds_it = |it: &&mut Snapshot| it.pages.get(&page).is_some_and(|it| it.as_ref() == Some(&image));
        for snapshot in self.unsynced.iter_mut().chain([&mut self.now]).filter(holds_it) {
            snapshot.pages.insert(page, None);
            snapshot.sums.insert(page, Some(checksum(xxh3_64(&*image))));
        }
        Some(image)
    }
}

/// All that is on one blade's disk, or in its memory.
#[derive(Clone, Default)]
pub struct Contents {
    durable: bool,
    failing: bool,
    unreadable: bool,
    allowance: Option<u32>,
    /// The stamp, and the one that a loss of power goes back to.
    stamps: [Option<Stamp>; 2],
    copies: BTreeMap<GroupId, Copy>,
    /// How far each copy ever came in each term, whatever has become of it since.
    reached: BTreeMap<(GroupId, u64), u64>,
    /// How many copies have begun with a seed.
    sown: u64,
    /// Each image that a fault has made corrupt here.
    rotted: Vec<(GroupId, u32, Arc<Page>)>,
}

impl Contents {
    fn rot(&mut self, group: GroupId, page: u32) {
        let image = self.copies.get_mut(&group).and_then(|copy| copy.rot(page));
        self.rotted.extend(image.map(|image| (group, page, image)));
    }

    fn sync_stamp(&mut self) {
        self.stamps[1] = self.stamps[0];
    }
}

/// A handle to one blade's contents, which outlive the blade's process.
#[derive(Clone)]
pub struct Disk(Arc<Mutex<Contents>>);

impl Disk {
    pub fn new(durable: bool) -> Self {
        Self(Arc::new(Mutex::new(Contents { durable, ..Contents::default() })))
    }

    /// The empty memory of the blade's next process.
    pub fn fresh_memory(&self) -> Self {
        Self(Arc::new(Mutex::new(Contents { reached: self.contents().reached.clone(), ..Contents::default() })))
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("one thread uses a disk")
    }

    pub fn copy(&self, group: GroupId) -> Option<Snapshot> {
        self.contents().copies.get(&group).map(|copy| copy.now.clone())
    }

    /// The groups of which the disk has more than a stub.
    pub fn copies(&self) -> Vec<GroupId> {
        let has_pages = |copy: &Copy| copy.now.pedigree.as_ref().map_or(Form::Whole, |it| it.form).has_pages();
        self.contents().copies.iter().filter(|(_, copy)| has_pages(copy)).map(|(group, _)| *group).collect()
    }

    /// How many copies have begun with a seed since the last call.
    pub fn take_sown(&self) -> u64 {
        std::mem::take(&mut self.contents().sown)
    }

    /// The lineage of a copy.
    pub fn lineage(&self, group: GroupId) -> Vec<Term> {
        self.copy(group).and_then(|copy| copy.pedigree).map(|it| it.lineage.clone()).unwrap_or_default()
    }

    /// The last write that the copy ever applied in this term.
    pub fn reached(&self, group: GroupId, term: u64) -> u64 {
        self.contents().reached.get(&(group, term)).copied().unwrap_or(0)
    }

    /// The same, in any term.
    pub fn last_write(&self, group: GroupId) -> u64 {
        self.contents().reached.range((group, 0)..=(group, u64::MAX)).map(|(_, seq)| *seq).max().unwrap_or(0)
    }

    /// What a page holds: none for a hole.
    pub fn peek(&self, group: GroupId, page: u32) -> Option<Image> {
        self.contents().copies.get(&group)?.now.pages.get(&page).cloned()
    }

    /// What a corrupt page should hold, if a fault on one of the `disks` has made it corrupt, since copying spreads that. It has
    /// no image once it has lost its checksum.
    pub fn lost_image<'a>(&self, group: GroupId, page: u32, disks: impl Iterator<Item = &'a Self>) -> Option<Image> {
        let sum = self.contents().copies[&group].now.sums[&page];
        let mut rotted =
            disks.flat_map(|disk| disk.contents().rotted.clone()).filter(|it| (it.0, it.1) == (group, page));
        rotted
            .find(|(.., image)| sum.is_none_or(|sum| sum == checksum(xxh3_64(&**image))))
            .map(|(.., image)| sum.and(Some(image)))
    }

    /// Takes each copy back to its last sync, or to some commit since.
    pub fn lose_power(&self, random: &mut impl Rng) {
        let [_, synced] = self.contents().stamps;
        self.contents().stamps = [synced; 2];
        for copy in self.contents().copies.values_mut() {
            let kept = if random.random() { 0 } else { random.random_range(0..=copy.unsynced.len()) };
            copy.now = std::mem::take(&mut copy.unsynced).into_iter().nth(kept).unwrap_or_else(|| copy.now.clone());
        }
    }

    pub fn back_up(&self) -> Contents {
        self.contents().clone()
    }

    pub fn restore(&self, backup: Contents) {
        let mut contents = self.contents();
        *contents = Contents {
            reached: std::mem::take(&mut contents.reached),
            rotted: std::mem::take(&mut contents.rotted),
            ..backup
        };
    }

    /// Exchanges the copies of two disks.
    pub fn swap(&self, other: &Self) {
        std::mem::swap(&mut self.contents().copies, &mut other.contents().copies);
        std::mem::swap(&mut self.contents().stamps, &mut other.contents().stamps);
    }

    pub fn wipe(&self) {
        self.contents().copies.clear();
        self.contents().stamps = [None; 2];
    }

    /// Makes every later commit and sync fail, or work again.
    pub fn set_failing(&self, failing: bool) {
        self.contents().failing = failing;
    }

    /// Flips a bit in some page.
    pub fn rot(&self, random: &mut impl Rng) {
        let mut contents = self.contents();
        let pages = contents.copies.iter().flat_map(|(id, copy)| copy.now.pages.keys().map(|page| (*id, *page)));
        if let Some((group, page)) = pages.choose(random) {
            contents.rot(group, page);
        }
    }

    /// Flips a bit in this page of every copy.
    pub fn rot_page(&self, page: u32) {
        let mut contents = self.contents();
        for group in contents.copies.keys().copied().collect::<Vec<_>>() {
            contents.rot(group, page);
        }
    }

    /// Begins or ends a shortage of memory. See [`Supply::allowance`].
    pub fn set_allowance(&self, allowance: Option<u32>) {
        self.contents().allowance = allowance;
    }

    /// Makes this page of every copy corrupt, and loses its checksum too.
    pub fn lose_leaf(&self, page: u32) {
        self.rot_page(page);
        for Copy { now, unsynced } in self.contents().copies.values_mut() {
            unsynced.iter_mut().chain([now]).for_each(|snapshot| _ = snapshot.sums.insert(page, None));
        }
    }

    /// Makes every page unreadable, however often it is rewritten, or readable again.
    pub fn set_unreadable(&self, unreadable: bool) {
        self.contents().unreadable = unreadable;
    }
}

impl Store for Disk {
    type Pages = Handle;

    fn open(&self, group: GroupId, _: u32) -> Result<Handle, StoreError> {
        self.contents().copies.entry(group).or_default();
        Ok(Handle { disk: self.clone(), group, last_read: None })
    }

    fn remove(&self, group: GroupId) -> Result<(), StoreError> {
        self.contents().copies.remove(&group);
        Ok(())
    }

    fn can_clone(&self) -> bool {
        self.contents().durable
    }

    fn supply(&self) -> Option<Supply> {
        let Contents { durable, allowance, .. } = *self.contents();
        let takes_copies = allowance != Some(0);
        let allowance = allowance.map(|pages| Allowance { pages, grace: 256 });
        (!durable).then_some(Supply { allowance, takes_copies })
    }

    fn stamp(&self) -> Option<Stamp> {
        self.contents().stamps[0]
    }

    fn set_stamp(&self, stamp: Stamp) -> bool {
        let mut contents = self.contents();
        contents.durable && contents.stamps[0].replace(stamp) != Some(stamp)
    }

    fn sync_stamp(&self) -> Result<(), StoreError> {
        self.contents().sync_stamp();
        Ok(())
    }

    fn groups(&self) -> Vec<GroupId> {
        self.contents().copies.keys().copied().collect()
    }

    fn keeps_seeds(&self) -> bool {
        !self.contents().durable
    }

    fn set_aside(&self, group: GroupId, pages: Handle) -> Handle {
        let disk = Self::new(false);
        disk.contents().copies.extend(self.contents().copies.remove_entry(&group));
        Handle { disk, ..pages }
    }
}

/// One open copy.
pub struct Handle {
    disk: Disk,
    group: GroupId,
    last_read: Image,
}

impl Handle {
    fn change(&self, change: impl FnOnce(&mut Copy, bool)) -> Result<(), StoreError> {
        let Contents { durable, failing, copies, reached, .. } = &mut *self.disk.contents();
        if *failing {
            return Err(StoreError("the disk has failed".into()));
        }
        let copy = copies.get_mut(&self.group).expect("a copy is not removed while it is open");
        let before = copy.now.position;
        change(copy, *durable);
        // A position that the copy has only adopted shows no write in that term.
        if copy.now.position.term == before.term && copy.now.position.seq > before.seq {
            let furthest = reached.entry((self.group, before.term)).or_default();
            *furthest = copy.now.position.seq.max(*furthest);
        }
        Ok(())
    }
}

impl Pages for Handle {
    fn sow(&mut self, seed: Self) {
        let Snapshot { pages, sums, .. } = seed.disk.copy(seed.group).expect("it was set aside");
        let mut contents = self.disk.contents();
        contents.sown += 1;
        contents.copies.entry(self.group).and_modify(|copy| (copy.now.pages, copy.now.sums) = (pages, sums));
    }

    fn position(&self) -> Position {
        self.disk.contents().copies[&self.group].now.position
    }

    fn retry_table(&self) -> Result<RetryTable, StoreError> {
        Ok(self.disk.contents().copies[&self.group].now.retry_table.clone())
    }

    fn forget(&mut self, tasks: &[TaskId], mappings: &[MapId]) -> Result<(), StoreError> {
        self.change(|copy, _| copy.now.retry_table.forget(tasks, mappings))
    }

    fn clean_shutdowns(&self) -> Result<Vec<Epoch>, StoreError> {
        Ok(self.disk.contents().copies[&self.group].now.clean_shutdowns.clone())
    }

    fn pedigree(&self) -> Result<Option<Pedigree>, StoreError> {
        Ok(self.disk.contents().copies[&self.group].now.pedigree.as_deref().cloned())
    }

    fn unchanged_since(&self, seq: u64) -> Result<Vec<Range<u32>>, StoreError> {
        let last_changes = &self.disk.contents().copies[&self.group].now.last_changes;
        Ok(last_changes.iter().filter(|(_, last)| **last <= seq).map(|(page, _)| *page..page + 1).collect())
    }

    fn lost_unchanged_since(&self, page: u32) -> Result<Option<u64>, StoreError> {
        Ok(self.disk.contents().copies[&self.group].now.last_changes.get(&page).copied())
    }

    fn read(&mut self, page: u32) -> Result<Content<'_>, StoreError> {
        let Some(image) = self.disk.peek(self.group, page) else { return Ok(Content::Hole) };
        self.last_read = image;
        let contents = self.disk.contents();
        Ok(match self.last_read.as_deref() {
            Some(image) if contents.unreadable => Content::Corrupt(Some(checksum(xxh3_64(image)))),
            Some(image) => Content::Data(image),
            None => Content::Corrupt(contents.copies[&self.group].now.sums[&page]),
        })
    }

    fn next_filled(&self, page: u32) -> Option<u32> {
        self.disk.contents().copies[&self.group].now.pages.range(page..).next().map(|(page, _)| *page)
    }

    fn commit(&mut self, edits: &[Edit<'_>], position: Position) -> Result<(), StoreError> {
        let source =
            edits.iter().find_map(|edit| if let Edit::Clone(source) = edit { self.disk.copy(*source) } else { None });
        self.change(|Copy { now, unsynced }, durable| {
            unsynced.extend(durable.then(|| now.clone()));
            if now.position.term == 0 {
                now.last_changes.values_mut().for_each(|last| *last = position.seq);
            }
            now.position = position;
            now.clean_shutdowns.clear();
            for edit in edits {
                match edit {
                    Edit::Write(page, image) => {
                        now.pages.insert(*page, Some(Arc::new(**image)));
                        now.last_changes.insert(*page, position.seq);
                    }
                    Edit::Discard(range) => {
                        now.pages.retain(|page, _| !range.contains(page));
                        now.last_changes.retain(|page, _| !range.contains(page));
                    }
                    Edit::Record(record) => now.retry_table.record(record),
                    Edit::RetryTable(table) => now.retry_table.clone_from(table),
                    Edit::CleanShutdowns(record) => now.clean_shutdowns = record.to_vec(),
                    Edit::Clone(_) => {
                        let source = source.clone().expect("the blade has the source");
                        (now.pages, now.sums, now.last_changes) = (source.pages, source.sums, source.last_changes);
                    }
                    Edit::Pedigree(pedigree) => now.pedigree = Some(Arc::new((*pedigree).clone())),
                    Edit::Poison(page, Some(sum))
                        if now
                            .pages
                            .get(page)
                            .is_some_and(|it| it.as_ref().is_some_and(|it| checksum(xxh3_64(&**it)) == *sum)) => {}
                    Edit::Poison(page, sum) => {
                        now.pages.insert(*page, None);
                        now.sums.insert(*page, *sum);
                        now.last_changes.remove(page);
                    }
                }
            }
        })
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        self.change(|copy, _| copy.unsynced.clear())?;
        self.disk.sync_stamp()
    }
}
