//! The [`Store`] implementation. Commits take one lock, and one sync serves every lane that is waiting (group commit).

use crate::blob::Blob;
use crate::block::{JOURNAL_BLOCKS, Link};
use crate::checkpoint::Anchor;
use crate::index::{Index, LEAF_PAGES};
use crate::journal::{Change, Journal, NumberedChange, Record};
use crate::metadata::StoredTable;
use crate::migrate::import_shutdown_file;
use crate::recover::recover;
use crate::seal::Seal;
use crate::space::{GROWTH_FLOOR, OVERWRITE_FLOOR};
use crate::{Error, FileMedium, Medium};
use fatewire_blade::{Content, Edit, Pages, Store, StoreError};
use fatewire_wire::blade::Room;
use fatewire_wire::era::Stamp;
use fatewire_wire::lineage::Pedigree;
use fatewire_wire::retry_table::RetryTable;
use fatewire_wire::{Epoch, GroupId, MapId, PAGE_SIZE, Page, Position, TaskId, stored};
use std::fs::{self, File};
use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Reads of this many consecutive slots are taken for part of a scan.
const SCAN_PAGES_MIN: usize = 16;

/// A step of upkeep begins no further read once it has taken this long, because requests wait meanwhile.
const STEP_TIME: Duration = Duration::from_millis(20);

/// The limits on the store's memory, on its wasted disk space, and on the time that recovery takes.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many unchanged index leaves are cached. The least recently used leaf is evicted first.
    pub cached_leaves: NonZeroUsize,
    /// A checkpoint starts when more index leaves than this have changed.
    pub dirty_leaves: usize,
    /// A checkpoint starts when the journal has more blocks than this. The limit must leave room for one more commit.
    pub journal_blocks: usize,
    /// A checkpoint starts when more slots than this hold replaced images.
    pub retired_slots: u64,
    /// A sync starts when more images than this are unsynced, because recovery may have to read and check them all.
    pub unsynced_pages: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            cached_leaves: const { NonZeroUsize::new(16_384).unwrap() },
            dirty_leaves: 4096,
            journal_blocks: JOURNAL_BLOCKS as usize - 256,
            retired_slots: 16_384,
            unsynced_pages: 16_384,
        }
    }
}

/// A storage blade's replicas.
#[derive(Debug)]
pub struct DiskStore<M = FileMedium> {
    shared: Arc<Shared<M>>,
    groups: Vec<GroupId>,
}

/// One replica in a [`DiskStore`].
#[derive(Debug)]
pub struct DiskPages<M = FileMedium> {
    shared: Arc<Shared<M>>,
    group: GroupId,
    pages: u32,
    position: Position,
    /// This replica is durable once `State::durable` has reached this count.
    needs: u64,
    image: Box<Page>,
    /// The pages of the leaves that commits could not read.
    lacking: Vec<Range<u32>>,
    /// The first page of the last uncached read.
    last_uncached: Option<u32>,
}

#[derive(Debug)]
struct Shared<M> {
    name: String,
    medium: M,
    seal: Seal<M>,
    limits: Limits,
    state: Mutex<State>,
    sync_ended: Condvar,
}

#[derive(Debug)]
struct State {
    anchor: Anchor,
    index: Index,
    journal: Journal,
    /// Commits since the store was opened, and how many of them are durable.
    committed: u64,
    durable: u64,
    unsynced_pages: usize,
    /// Only one sync runs at a time, since the kernel reports a lost write to only one caller.
    syncing: bool,
    /// The first failure, which every later call returns. A failed sync must not be retried, because the retry can
    /// succeed although the data has been lost.
    failure: Option<StoreError>,
}

type Locked<'a> = MutexGuard<'a, State>;

fn describe(name: &str, error: &Error) -> StoreError {
    StoreError(format!("the store in {name} cannot be used: {error}"))
}

impl DiskStore {
    /// Opens the store in a blade's folder, creating both if need be.
    pub fn open(data_dir: &Path) -> Result<Self, StoreError> {
        let name = data_dir.display().to_string();
        let files = || fs::read_dir(data_dir).map_or(0, Iterator::count);
        loop {
            let (medium, seal) = open_files(data_dir).map_err(|error| describe(&name, &error.into()))?;
            let before = files();
            let opened = Self::on(name.clone(), medium, seal, Limits::default());
            match opened.and_then(|store| import_shutdown_file(&store, data_dir).map(|()| store)) {
                // The attempt met a bad block and created a spare for it, so try again. The loop ends because the
                // number of spares is limited.
                Err(_) if files() > before => {}
                outcome => return outcome,
            }
        }
    }
}

fn open_files(dir: &Path) -> io::Result<(FileMedium, FileMedium)> {
    fs::create_dir_all(dir)?;
    let files = (FileMedium::open(&dir.join("pages"))?, FileMedium::open(&dir.join("seal"))?);
    // The files' names must outlive a power cut too, and so must those of the blade's folder and its parent.
    dir.canonicalize()?.ancestors().take(3).try_for_each(|folder| File::open(folder)?.sync_all())?;
    Ok(files)
}

impl<M: Medium> DiskStore<M> {
    /// Opens the store on any [`Medium`], such as a fake one. `medium` stands for the file `pages`, and `seal` for the
    /// file that records how much of the journal is durable. Error messages refer to the store as `name`.
    pub fn on(name: String, medium: M, seal: M, limits: Limits) -> Result<Self, StoreError> {
        let (seal, is_readable) = Seal::open(seal);
        let (anchor, index) = recover(&medium, seal.durable(), &limits).map_err(|error| describe(&name, &error))?;
        if !is_readable && !index.directory.positions.is_empty() {
            seal.set_stamp(Stamp::LOST);
        }
        seal.write(Some(anchor.start)).map_err(|error| describe(&name, &error.into()))?;
        let groups = index.directory.positions.keys().copied().collect();
        let mut journal = Journal::default();
        journal.restart(anchor.start);
        let state = State {
            anchor,
            index,
            journal,
            committed: 0,
            durable: 0,
            unsynced_pages: 0,
            syncing: false,
            failure: None,
        };
        let shared = Shared { name, medium, seal, limits, state: Mutex::new(state), sync_ended: Condvar::new() };
        Ok(Self { shared: Arc::new(shared), groups })
    }
}

impl<M: Medium> Shared<M> {
    fn lock(&self) -> Result<Locked<'_>, StoreError> {
        let state = self.state.lock().expect("a panic ends the process");
        state.failure.clone().map_or(Ok(state), Err)
    }

    /// Runs a step, and stops the store for good if it fails.
    fn attempt<T>(
        &self,
        state: &mut State,
        step: impl FnOnce(&mut State) -> Result<T, Error>,
    ) -> Result<T, StoreError> {
        if let Some(failure) = &state.failure {
            return Err(failure.clone());
        }
        step(state).map_err(|error| state.failure.insert(describe(&self.name, &error)).clone())
    }

    /// Applies and journals one commit. A `position` of `None` removes the replica. Returns the number of commits so
    /// far, and the pages of any leaves that could not be read.
    fn commit(
        &self,
        group: GroupId,
        edits: &[Edit<'_>],
        position: Option<Position>,
    ) -> Result<(u64, Vec<Range<u32>>), StoreError> {
        let mut state = self.lock()?;
        // A checkpoint releases the lock, and another lane may take the room that it frees, so everything is checked
        // again after each.
        loop {
            let fits = self.attempt(&mut state, |state| self.make_room(state, group, edits))?;
            if fits & state.journal.make_room(&self.medium) && !self.needs_checkpoint(&state) {
                break;
            }
            if !fits && state.index.has_trash() {
                self.attempt(&mut state, |state| Ok(state.index.empty_trash(&self.medium, || true)?))?;
            } else if state.journal.blocks() == 0
                && state.index.metadata.pending_slots() == 0
                && state.index.space.retired() == 0
            {
                // A checkpoint would free nothing. A removal only shrinks the next one, so it goes ahead.
                let may_commit = fits || position.is_none();
                self.attempt(&mut state, |state| if may_commit { Ok(()) } else { Err(state.index.space.shortage()) })?;
                break;
            }
            state = self.checkpoint(state)?;
        }
        let committed = self.attempt(&mut state, |state| {
            let changes = edits.iter().map(|edit| self.stage(state, edit)).collect::<Result<_, _>>()?;
            let record = Record { group, position, changes };
            state.index.apply(&self.medium, &record)?;
            state.journal.push(&record);
            state.committed += 1;
            Ok(state.committed)
        })?;
        let lacking = state.index.take_buried(group);
        if state.unsynced_pages > self.limits.unsynced_pages {
            drop(self.sync(state, committed)?);
        }
        Ok((committed, lacking))
    }

    fn stage(&self, state: &mut State, edit: &Edit<'_>) -> Result<Change, Error> {
        Ok(match edit {
            Edit::Write(page, image) => {
                state.unsynced_pages += 1;
                Change::Put(*page, Link::store(&self.medium, state.index.space.take(&self.medium)?, image)?)
            }
            Edit::Discard(pages) => Change::Discard(pages.clone()),
            Edit::Poison(page, sum) => Change::Put(*page, Link::lost(*sum)),
            Edit::Record(record) => Change::Record(*record),
            Edit::RetryTable(table) => {
                let stored = StoredTable::store(&self.medium, &mut state.index.space, table)?;
                Change::RetryTable { stored, table: Some((*table).clone()) }
            }
            Edit::CleanShutdowns(record) => Change::CleanShutdowns(record.iter().map(|epoch| (*epoch, 0)).collect()),
            Edit::Clone(source) => Change::Numbered(stored::encode(&NumberedChange::Clone(*source))),
            Edit::Pedigree(pedigree) => {
                let blob = Blob::store(&self.medium, &mut state.index.space, &stored::encode(pedigree))?;
                Change::Numbered(stored::encode(&NumberedChange::Pedigree(blob)))
            }
        })
    }

    /// Returns once the first `needs` commits are durable. A caller that finds no sync running starts one, which covers
    /// every commit so far.
    fn sync<'a>(&'a self, state: Locked<'a>, needs: u64) -> Result<Locked<'a>, StoreError> {
        let waiting = |state: &mut State| state.syncing && state.durable < needs;
        let mut state = self.sync_ended.wait_while(state, waiting).expect("a panic ends the process");
        if state.durable >= needs {
            return Ok(state);
        }
        self.attempt(&mut state, |state| {
            state.journal.write_batch(&self.medium)?;
            Ok(state.index.space.prime(&self.medium, state.unsynced_pages)?)
        })?;
        let (covers, end) = (state.committed, state.journal.next());
        state.syncing = true;
        state.unsynced_pages = 0;
        drop(state);

        let outcome = self.medium.sync().and_then(|()| self.seal.write(Some(end)));

        let mut state = self.state.lock().expect("a panic ends the process");
        state.syncing = false;
        self.sync_ended.notify_all();
        self.attempt(&mut state, |_| Ok(outcome?))?;
        state.durable = covers;
        Ok(state)
    }

    fn needs_checkpoint(&self, state: &State) -> bool {
        state.index.dirty_leaves() > self.limits.dirty_leaves
            || state.journal.blocks() > self.limits.journal_blocks
            || state.index.space.retired() > self.limits.retired_slots
    }

    /// Reserves disk space for a commit of `edits` and a checkpoint after it. Returns whether there is enough.
    ///
    /// Every start takes a checkpoint, so a commit that left no room for one would keep the blade from ever starting.
    fn make_room(&self, State { index, .. }: &mut State, group: GroupId, edits: &[Edit<'_>]) -> Result<bool, Error> {
        let slots = index.checkpoint_slots() + index.commit_slots(group, edits);
        let Some(left) = index.space.make_room(&self.medium, slots) else { return Ok(false) };
        if left < GROWTH_FLOOR {
            for edit in edits {
                if let Edit::Write(page, _) | Edit::Poison(page, _) = edit
                    && (left < OVERWRITE_FLOOR || index.find(&self.medium, group, *page)? == Link::HOLE)
                {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Takes a checkpoint, unless another lane does so first.
    fn checkpoint<'a>(&'a self, state: Locked<'a>) -> Result<Locked<'a>, StoreError> {
        let (committed, lap) = (state.committed, state.anchor.start);
        // The bulk of the writing happens here, with the lock released, so that reads go on.
        let state = self.sync(state, committed)?;
        let mut state = self.sync_ended.wait_while(state, |state| state.syncing).expect("a panic ends the process");
        if state.anchor.start == lap {
            self.attempt(&mut state, |state| {
                state.anchor.advance(&self.medium, &mut state.index, lap, self.limits.retired_slots)?;
                state.journal.restart(state.anchor.start);
                state.durable = state.committed;
                state.unsynced_pages = 0;
                Ok(self.seal.write(Some(state.anchor.start))?)
            })?;
        }
        Ok(state)
    }
}

impl<M: Medium> Store for DiskStore<M> {
    type Pages = DiskPages<M>;

    fn open(&self, group: GroupId, pages: u32) -> Result<DiskPages<M>, StoreError> {
        let state = self.shared.lock()?;
        let position = state.index.directory.positions.get(&group).copied().unwrap_or_default();
        let image = Box::new([0; PAGE_SIZE]);
        let (shared, needs) = (self.shared.clone(), state.committed);
        Ok(DiskPages { shared, group, pages, position, needs, image, lacking: Vec::new(), last_uncached: None })
    }

    fn remove(&self, group: GroupId) -> Result<(), StoreError> {
        if self.shared.lock()?.index.directory.positions.contains_key(&group) {
            self.shared.commit(group, &[Edit::Discard(0..u32::MAX)], None)?;
        }
        Ok(())
    }

    fn reclaim(&self) -> Result<(), StoreError> {
        let Self { shared, .. } = self;
        let mut state = shared.lock()?;
        shared.attempt(&mut state, |state| Ok(state.index.empty_trash(&shared.medium, || true)?))?;
        shared.checkpoint(state).map(drop)
    }

    fn tidy(&self) -> Result<bool, StoreError> {
        let Self { shared, .. } = self;
        let (mut state, began) = (shared.lock()?, Instant::now());
        if !state.index.has_trash() {
            return Ok(false);
        }
        let has_time = || began.elapsed() < STEP_TIME;
        shared.attempt(&mut state, |state| Ok(state.index.empty_trash(&shared.medium, has_time)?))?;
        let has_more = state.index.has_trash();
        if !has_more || shared.needs_checkpoint(&state) {
            drop(shared.checkpoint(state)?);
        }
        Ok(has_more)
    }

    fn stamp(&self) -> Option<Stamp> {
        self.shared.seal.stamp()
    }

    fn set_stamp(&self, stamp: Stamp) -> bool {
        self.shared.seal.set_stamp(stamp)
    }

    fn sync_stamp(&self) -> Result<(), StoreError> {
        drop(self.shared.lock()?);
        let outcome = self.shared.seal.write(None);
        self.shared.attempt(&mut *self.shared.lock()?, |_| Ok(outcome?))
    }

    fn room(&self) -> Option<Room> {
        /// A page, and both copies of a leaf.
        const SLOTS_PER_WRITE: u64 = 3;
        let available = self.shared.medium.available();
        // A store that has failed must not be taken for a full one.
        let index = &mut self.shared.lock().ok()?.index;
        let writes = index.space.spare(&self.shared.medium, index.checkpoint_slots(), available) / SLOTS_PER_WRITE;
        Some(Room { writes: writes.try_into().unwrap_or(usize::MAX), holds_zeros: index.space.is_allocated() })
    }

    fn is_at_reserve(&self) -> bool {
        let medium = &self.shared.medium;
        let (available, reserve) = (medium.available(), medium.service_reserve());
        self.shared.lock().is_ok_and(|mut state| {
            let index = &mut state.index;
            index.space.spare(medium, index.checkpoint_slots(), available) < reserve
        })
    }

    /// The next checkpoint may then have twice as much to write.
    fn can_clone(&self) -> bool {
        let available = self.shared.medium.available();
        self.shared.lock().is_ok_and(|mut state| {
            let index = &mut state.index;
            index.space.spare(&self.shared.medium, index.checkpoint_slots(), available) > index.checkpoint_slots()
        })
    }

    fn sharing(&self) -> Vec<GroupId> {
        let Ok(state) = self.shared.lock() else { return Vec::new() };
        let index = &state.index;
        if self.shared.medium.has_shared_blocks() && !index.space.is_allocated() {
            return index.directory.positions.keys().copied().collect();
        }
        index.directory.families.members().collect()
    }

    fn groups(&self) -> Vec<GroupId> {
        self.groups.clone()
    }
}

impl<M: Medium> Pages for DiskPages<M> {
    const SPANS_PER_CHUNK_MAX: usize = 16;

    fn position(&self) -> Position {
        self.position
    }

    fn retry_table(&self) -> Result<RetryTable, StoreError> {
        Ok(self.shared.lock()?.index.metadata.retry_table(self.group))
    }

    fn forget(&mut self, tasks: &[TaskId], mappings: &[MapId]) -> Result<(), StoreError> {
        let index = &mut self.shared.lock()?.index;
        // A replica that has had no commit has no metadata, and `remove` would not free any.
        if index.directory.positions.contains_key(&self.group) {
            index.metadata.edit_table(self.group, |table| table.forget(tasks, mappings));
        }
        Ok(())
    }

    fn clean_shutdowns(&self) -> Result<Vec<Epoch>, StoreError> {
        Ok(self.shared.lock()?.index.metadata.clean_shutdowns(self.group))
    }

    fn pedigree(&self) -> Result<Option<Pedigree>, StoreError> {
        Ok(self.shared.lock()?.index.pedigrees.get(self.group).cloned())
    }

    fn unchanged_since(&self, seq: u64) -> Result<Vec<Range<u32>>, StoreError> {
        Ok(self.shared.lock()?.index.directory.unchanged_since(self.group, seq))
    }

    fn lost_unchanged_since(&self, page: u32) -> Result<Option<u64>, StoreError> {
        let Self { shared, group, .. } = self;
        shared.attempt(&mut *shared.lock()?, |it| Ok(it.index.find(&shared.medium, *group, page)?.unchanged_since()))
    }

    fn read(&mut self, page: u32) -> Result<Content<'_>, StoreError> {
        let Self { shared, group, image, .. } = self;
        let link = shared.attempt(&mut *shared.lock()?, |State { index, .. }| {
            index.retry_lost_leaf(&shared.medium, *group, page)?;
            Ok(index.find(&shared.medium, *group, page)?)
        })?;
        if link == Link::HOLE {
            return Ok(Content::Hole);
        }
        // The image is read without the lock. Only a commit through this handle could retire its slot.
        match link.load(&shared.medium, image) {
            Ok(true) => Ok(Content::Data(image)),
            Ok(false) => Ok(Content::Corrupt(link.sum())),
            Err(error) => shared.attempt(&mut *shared.lock()?, |_| Err(error.into())),
        }
    }

    fn expect_reads(&self, pages: impl Iterator<Item = u32>) {
        let Self { shared, group, .. } = self;
        let find = |State { index, .. }: &mut State| {
            let links = pages.filter(|page| *page < self.pages).map(|page| index.find(&shared.medium, *group, page));
            Ok(links.filter_map(|link| link.map(|it| it.slot()).transpose()).collect::<Result<Vec<_>, _>>()?)
        };
        // A failure stays in the state, where the read finds it.
        let slots = shared.lock().and_then(|mut state| shared.attempt(&mut state, find)).unwrap_or_default();
        // The kernel's own read-ahead serves long runs better.
        for run in
            slots.chunk_by(|one, next| *next == one + 1).filter(|run| run.len() < slots.len().min(SCAN_PAGES_MIN))
        {
            shared.medium.read_ahead(run[0]..run[run.len() - 1] + 1);
        }
    }

    fn expect_copying(&self, pages: &[u32]) {
        self.expect_reads(pages.iter().copied());
    }

    fn read_uncached(&mut self, pages: &[u32], mut found: impl FnMut(u32, Content<'_>)) -> Result<(), StoreError> {
        let (shared, group, began) = (&self.shared, self.group, Instant::now());
        // A pass that goes on within a leaf has checked that already.
        let last = std::mem::replace(&mut self.last_uncached, pages.first().copied());
        let is_checked = |first: u32| last.is_some_and(|last| last < first && last / LEAF_PAGES == first / LEAF_PAGES);
        shared.attempt(&mut *shared.lock()?, |_| Ok(shared.medium.check_in_place()?))?;
        let mut left = pages.len();
        for pages in pages.chunk_by(|one, next| one / LEAF_PAGES == next / LEAF_PAGES) {
            let links: Vec<_> = shared.attempt(&mut *shared.lock()?, |State { index, .. }| {
                if !is_checked(pages[0]) {
                    index.check_leaf(&shared.medium, group, pages[0])?;
                }
                pages.iter().map(|&page| Ok((page, index.find(&shared.medium, group, page)?))).collect()
            })?;
            let follows =
                |one: Link, next: Link| one.slot().is_some_and(|slot| next.slot() == Some(slot.wrapping_add(1)));
            for run in links.chunk_by(|one, next| follows(one.1, next.1)) {
                let mut images = vec![[0; PAGE_SIZE]; run.len()];
                if let Some(Err(error)) = run[0].1.slot().map(|first| shared.medium.read_device(first, &mut images)) {
                    return shared.attempt(&mut *shared.lock()?, |_| Err(error.into()));
                }
                for (&(page, link), image) in run.iter().zip(&images) {
                    let content = match link {
                        Link::HOLE => Content::Hole,
                        _ if link.slot().is_some() && link.matches(image) => Content::Data(image),
                        _ => Content::Corrupt(link.sum()),
                    };
                    found(page, content);
                }
                left -= run.len();
                if left > 0 && run[0].1.slot().is_some() && began.elapsed() > STEP_TIME {
                    return Ok(());
                }
            }
        }
        // Recovery builds a changed leaf from its stored version, which may be damaged. So a pass over the replica ends
        // with those leaves stored afresh.
        let is_last = pages.last().is_some_and(|last| self.next_filled(last + 1).is_none());
        let state = shared.lock()?;
        if is_last && state.index.has_dirty_leaves(group) {
            drop(shared.checkpoint(state)?);
        }
        Ok(())
    }

    fn begin_step(&self) -> impl Fn() -> bool + use<M> {
        let began = Instant::now();
        move || began.elapsed() < STEP_TIME
    }

    fn next_filled(&self, page: u32) -> Option<u32> {
        let Self { shared, group, .. } = self;
        let search = |state: &mut State| Ok(state.index.next_filled(&shared.medium, *group, page)?);
        // A failed store must not report a page as a hole. It reports the page as filled, and reading the page then
        // returns the failure.
        let found = shared.lock().and_then(|mut state| shared.attempt(&mut state, search)).unwrap_or(Some(page));
        found.filter(|&page| page < self.pages)
    }

    fn commit(&mut self, edits: &[Edit<'_>], position: Position) -> Result<(), StoreError> {
        let (needs, lacking) = self.shared.commit(self.group, edits, Some(position))?;
        self.needs = needs;
        self.lacking.extend(lacking);
        self.position = position;
        Ok(())
    }

    fn take_lacking(&mut self) -> Option<Range<u32>> {
        self.lacking.pop()
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        self.shared.sync(self.shared.lock()?, self.needs).map(drop)
    }
}
