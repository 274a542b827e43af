//! A paged shared memory object: its shmem file, and the table that says where each of its pages is.

use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use fatewire_sys::shmem::Shmem;

use crate::abi::PAGE;
use crate::evict::clock;
use crate::memory::space::{Space, pages};
use crate::memory::table::{PageCounts, State, Table};
use crate::pager::Pager;
use crate::threads::lock;

/// One paged shmem file.
pub struct Object {
    pub(super) pager: Arc<Pager>,
    /// The file.
    pub memory: Shmem,
    /// See [`super::file_of`].
    pub file: (u64, u64),
    pub(crate) pages: u64,
    contents: Mutex<Contents>,
    /// Locked by an eviction while it has pages write-protected. Otherwise one eviction could, as it ends, lift the
    /// protection that another still needs.
    pub(super) protecting: Mutex<()>,
}

/// A thread that waits for one of an object's pages.
pub(super) struct Waiter {
    pub page: u64,
    pub space: Arc<Space>,
    /// The page of `space` at which the thread faulted.
    pub mapped_at: u64,
}

#[derive(Default)]
pub(super) struct Contents {
    /// The state of each page, numbered from the start of the file. Pages are filled with the object locked, so none is
    /// ever `Filling`.
    pub table: Table,
    pub waiters: Vec<Waiter>,
    /// The next page for the clock's hand.
    pub hand: u64,
    /// The number of [`super::EvictionGuard`]s that stop eviction of the whole object.
    pub pauses: u32,
    /// How many of those guards are for `MADV_REMOVE`, which also stops pages from being filled.
    pub removals: u32,
    /// Whether the object is exempt from eviction. The budget then does not count its pages as paged memory.
    pub stays_local: bool,
    /// The pages of an address space outside which no process maps the object, if they are known. Eviction looks for
    /// mappings only there, since listing all of a program's thousands of mappings would take milliseconds a batch.
    pub only_mapped_at: Option<Range<u64>>,
    /// The counts that were last reported to the budget.
    booked: PageCounts,
    /// The number of local pages at that report.
    local: i64,
}

impl Contents {
    pub fn may_evict(&self) -> bool {
        !self.stays_local && self.pauses == 0
    }
}

impl Object {
    /// Creates the object for `file`. Its pages stay local until [`Object::allow_eviction`].
    pub fn new(pager: &Arc<Pager>, file: File, id: (u64, u64)) -> io::Result<Arc<Self>> {
        let about = file.metadata()?;
        let pages = about.len().div_ceil(PAGE);
        let memory = Shmem::new(file, usize::try_from(pages * PAGE).map_err(io::Error::other)?)?;
        let mut contents = Contents { stays_local: true, ..Contents::default() };
        contents.table.map(0..pages);
        // A partial last page is never evicted. Eviction reads pages with `splice`, which stops at the end of the file.
        if !about.len().is_multiple_of(PAGE) {
            contents.table.keep(pages - 1);
        }
        Ok(Arc::new(Self {
            pager: Arc::clone(pager),
            memory,
            file: id,
            pages,
            contents: contents.into(),
            protecting: Mutex::default(),
        }))
    }

    /// Records as resident each page that the file already has. All mappings of the file must be registered first.
    pub fn find_pages(&self) -> io::Result<()> {
        let mut contents = self.lock();
        for page in self.memory.data()?.into_iter().flat_map(pages) {
            contents.table.set(page, State::Resident).recency.arrive(clock::USUAL);
        }
        Ok(())
    }

    /// Records the pages at which new anonymous memory has been mapped. `fork` keeps addresses, so every process that
    /// maps the object has it there until [`Object::forget_address`].
    pub fn set_address(&self, pages: Range<u64>) {
        self.lock().only_mapped_at = Some(pages);
    }

    /// Makes eviction search whole address spaces for the object. It must be called before `mremap` moves or copies it.
    pub fn forget_address(&self) {
        self.lock().only_mapped_at = None;
    }

    /// Lets its pages be evicted.
    pub fn allow_eviction(&self) {
        self.lock().stays_local = false;
        self.pager.make_room();
    }

    /// Calls `visit` with the locked table. It may read the table, and change which slots the pages refer to.
    pub(crate) fn with_table<T>(&self, visit: impl FnOnce(&mut Table) -> T) -> T {
        visit(&mut self.lock().table)
    }

    /// Its length, rounded up to whole pages.
    pub fn bytes(&self) -> u64 {
        self.pages * PAGE
    }

    pub(super) fn lock(&self) -> Locked<'_> {
        Locked { pager: &self.pager, contents: lock(&self.contents) }
    }

    /// Stops evicting this object. Returns whether the evictions that were under way have ended.
    pub fn keep_local(&self) -> bool {
        let mut contents = self.lock();
        contents.stays_local = true;
        contents.table.counts().moving == 0
    }

    pub(crate) fn is_being_evicted(&self) -> bool {
        self.lock().table.counts().moving > 0
    }

    /// The number of local pages if the object is exempt from eviction, and otherwise zero. The caller must report them
    /// to the budget, which does not count them as paged memory.
    pub fn kept_pages(&self) -> i64 {
        let contents = self.lock();
        if contents.stays_local { contents.local } else { 0 }
    }

    /// How many of its pages are remote.
    pub fn remote_pages(&self) -> usize {
        self.lock().table.remote_pages(0..self.pages).count()
    }

    /// Releases the object's slots and its share of the budget. If some pages are not local, the file is truncated,
    /// because a process outside the task may be waiting to open it, and must not read zeros in their place.
    pub(super) fn close(&self) {
        let mut contents = self.lock();
        contents.stays_local = true;
        let is_whole = contents.table.counts().moving == 0 && !contents.table.has_remote_pages(0..self.pages);
        contents.table.clear();
        drop(contents);
        if !is_whole {
            // This fails only if a process has sealed the file, for which it would need a descriptor.
            let _ = self.memory.destroy();
        }
    }
}

/// The lock guard of an object's [`Contents`]. When it is dropped, it reports changed page counts to the budget, and
/// frees the slots that the table has released.
pub(super) struct Locked<'a> {
    pager: &'a Pager,
    contents: MutexGuard<'a, Contents>,
}

impl Deref for Locked<'_> {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        &self.contents
    }
}

impl DerefMut for Locked<'_> {
    fn deref_mut(&mut self) -> &mut Contents {
        &mut self.contents
    }
}

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        let (pager, contents) = (self.pager, &mut *self.contents);
        let counts = contents.table.counts();
        let (local, booked) =
            (counts.charged + counts.pinned, if contents.stays_local { PageCounts::default() } else { counts });
        if (local, booked) != (contents.local, contents.booked) {
            pager.ledger.budget.record(contents.booked, booked);
            pager
                .objects
                .evictable
                .fetch_add(booked.charged + booked.pinned - contents.booked.charged - contents.booked.pinned, Relaxed);
            pager.objects.local.fetch_add(local - contents.local, Relaxed);
            contents.local = local;
            contents.booked = booked;
        }
        pager.ledger.settle(&mut contents.table);
    }
}
