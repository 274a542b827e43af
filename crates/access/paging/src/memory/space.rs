//! One address space of the program: its userfaultfds, its page table, and the handling of the events that keep that
//! table up to date.

use std::collections::BTreeSet;
use std::fs::File;
use std::ops::{Deref, DerefMut, Range};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Instant;

use fatewire_sys::keep_alive::KeepAliveRing;
use fatewire_sys::maps::Maps;
use fatewire_sys::thread::Tid;
use fatewire_sys::uffd::{FillError, Uffd};
use fatewire_sys::{page_map, proc};
use zerocopy::IntoBytes;

use super::fork::family::Family;
use super::reach::Reach;
use super::table::{CHUNK_PAGES, PageCounts, Table, index};
use crate::abi::{PAGE, area};
use crate::evict::clock::{Observation, Victim};
use crate::evict::evictor::Evictor;
use crate::evict::lull::Lull;
use crate::evict::spared::SparedLists;
use crate::fault::queue::Requests;
use crate::ledger::{Ledger, ring};
use crate::threads::{self, lock};

/// A space is *starved* when [`Space::overtaken`] reaches this value.
const STARVED: u32 = 16;

/// When more threads than this are waiting for pages, the front end should hold some of them.
pub const WAITERS_MAX: usize = 128;

/// What the stub set up when it attached to a program. Every fork of that address space inherits it.
pub struct Origin {
    /// The address of the stub's area.
    pub stub: u64,
    /// The ring that the address space maps.
    pub keep_alive: KeepAliveRing,
}

/// An address space that is paged.
pub struct Space {
    pub(crate) ledger: Arc<Ledger>,
    requests: Arc<Requests>,
    /// The space's id, which is also the index of its userfaultfd in the keep-alive ring's file table. It is reused
    /// once the space has gone.
    pub place: u32,
    /// Reports faults on private memory, and changes to it.
    pub(crate) uffd: Uffd,
    /// Reports faults on shared memory. The space gets it with its first shared mapping that is paged, or from its parent.
    pub(crate) shared_uffd: OnceLock<Uffd>,
    /// The pager's calls on it.
    pub reach: Arc<Reach>,
    /// What the stub has set up in it.
    pub origin: Arc<Origin>,
    /// The related spaces. It is set when this space first forks, or when a fork creates it.
    pub(crate) family: OnceLock<Arc<Family>>,
    /// Whether its process had a child before it was paged, which makes no family.
    pub was_parent: AtomicBool,
    /// Orders fills against changes to the mappings. Reading an event lets the program continue with the change, so
    /// events are read and applied under the write lock. Pages are looked up and filled under the read lock.
    events: RwLock<Events>,
    /// Zero unless a step of the pager's is waiting for a moment when no mapping change is in progress. It then counts
    /// the changes that get ahead of that step, starting from one.
    overtaken: AtomicU32,
    table: Mutex<Table>,
    /// A copy of the table's count of local pages, readable without the lock.
    pub(crate) local_pages: AtomicI64,
    /// How many paged pages this space shared with older relatives, at the last measurement.
    pub(crate) inherited: AtomicI64,
    /// A copy of [`Table::is_paused`].
    pub(crate) is_paused: AtomicBool,
    /// Whether it has a [`Table::hold`].
    pub(crate) is_held: AtomicBool,
    pub(crate) began: Instant,
    /// The first process that used this address space.
    pub(crate) process: OnceLock<Tid>,
    pub(crate) threads: AtomicUsize,
    /// The threads that have faulted since the front end last looked. It is kept only if the space has more than
    /// [`WAITERS_MAX`] threads.
    pub(crate) faulters: Mutex<BTreeSet<i32>>,
    /// How many times the userfaultfd has been read, which decides when spin-waiting is turned on. `spin_events` then
    /// holds its perf events open.
    pub(crate) slept_faults: AtomicU64,
    pub(crate) spin_events: Mutex<Vec<OwnedFd>>,
    pub(crate) page_map: OnceLock<File>,
    /// The space's `/proc/PID/maps`. It is opened once the space may have paged shared memory.
    pub maps: OnceLock<Maps>,
    /// Whether the space has anonymous mappings that are not paged. One of them could replace a victim's mapping during
    /// an eviction.
    pub(crate) has_unregistered: AtomicBool,
    /// See [`Space::keep_local`].
    pub(crate) stays_local: AtomicBool,
    /// See [`Space::begin_pinning`].
    pub(crate) has_uncounted_pins: AtomicBool,
    /// Whether a seccomp filter of the program keeps the evictor from starting threads.
    pub(crate) forbids_threads: AtomicBool,
    pub(crate) spared_lists: Mutex<SparedLists>,
    /// The evictor, if there is one. Reclaimers hold the read lock from claiming pages until the evictor has answered.
    pub(crate) evictor: RwLock<Option<Arc<Evictor>>>,
    pub(crate) lull: Lull,
    /// Whether the clock visits this space. It is set after the first attempt to start an evictor, successful or not.
    pub(crate) under_clock: AtomicBool,
    /// The next page for the clock's hand.
    pub(crate) hand: Mutex<u64>,
    /// How far this space's hand has turned, in the units of [`Ledger::clock`].
    pub(crate) clock: AtomicU64,
}

/// A page that a thread waits for.
pub struct Fault {
    pub space: Arc<Space>,
    pub address: u64,
    /// Whether the access is known to be a write. It is always false for a spinning fault, which does not report the
    /// kind of access.
    pub write: bool,
    /// The thread's id, if a userfaultfd reported the fault, and otherwise zero.
    pub thread: i32,
    pub heard: Instant,
    pub is_spinning: bool,
    /// Whether [`Space::shared_uffd`] reported it.
    pub is_shared: bool,
    /// Whether it has had to wait for eviction, because the cap was full.
    pub has_lacked_room: std::cell::Cell<bool>,
}

impl Fault {
    pub fn new(space: &Arc<Space>, address: u64, write: bool, heard: Instant) -> Self {
        let (space, has_lacked_room) = (Arc::clone(space), false.into());
        Self { space, address, write, thread: 0, heard, is_spinning: false, is_shared: false, has_lacked_room }
    }

    pub fn spinning(space: &Arc<Space>, address: u64, heard: Instant) -> Self {
        Self { is_spinning: true, ..Self::new(space, address, false, heard) }
    }
}

#[derive(Default)]
pub struct Events {
    /// While a fork has yet to be reported, the unmap events that have been read. The fork may have copied the address
    /// space before those changes, and then the child's table needs the pages.
    pub postponed_unmaps: Option<Vec<Range<u64>>>,
    /// The child space of the fork in progress, once the kernel has reported it.
    pub forked_space: Option<Arc<Space>>,
    /// The child's userfaultfd for shared memory, which the kernel reports separately.
    pub forked_shared_uffd: Option<Uffd>,
    /// Whether the child of the fork in progress will not be paged, because the task is at its limit of spaces. All
    /// pages have been made local first.
    pub leaves_child_unpaged: bool,
    pub closed: bool,
}

impl Space {
    pub(crate) fn new(
        ledger: Arc<Ledger>,
        requests: Arc<Requests>,
        place: u32,
        uffd: Uffd,
        origin: Arc<Origin>,
        table: Table,
    ) -> Self {
        let counts = table.counts();
        ledger.budget.share(counts.charged);
        ledger.budget.record(PageCounts::default(), counts);
        Self {
            place,
            uffd,
            shared_uffd: OnceLock::new(),
            reach: Arc::default(),
            origin,
            family: OnceLock::new(),
            was_parent: false.into(),
            events: RwLock::default(),
            overtaken: 0.into(),
            table: Mutex::new(table),
            local_pages: (counts.charged + counts.pinned).into(),
            inherited: 0.into(),
            is_paused: false.into(),
            is_held: false.into(),
            began: Instant::now(),
            process: OnceLock::new(),
            threads: 0.into(),
            faulters: Mutex::default(),
            slept_faults: 0.into(),
            spin_events: Mutex::default(),
            page_map: OnceLock::new(),
            maps: OnceLock::new(),
            has_unregistered: false.into(),
            stays_local: false.into(),
            has_uncounted_pins: false.into(),
            forbids_threads: false.into(),
            spared_lists: Mutex::default(),
            evictor: RwLock::default(),
            lull: Lull::default(),
            under_clock: false.into(),
            hand: Mutex::default(),
            clock: ledger.clock().into(),
            ledger,
            requests,
        }
    }

    /// Reports that `count` threads use the address space now, among them `one` if that is given.
    pub fn set_users(&self, count: usize, one: Option<Tid>) {
        self.threads.store(count, Relaxed);
        if let Some(thread) = one {
            let _ = self.process.set(thread);
        }
    }

    /// The count of its local pages, which others keep up to date.
    pub fn local_pages(&self) -> &AtomicI64 {
        &self.local_pages
    }

    /// The threads that have faulted since the last call, if the space has more than [`WAITERS_MAX`] threads.
    pub fn take_faulters(&self) -> BTreeSet<i32> {
        std::mem::take(&mut *lock(&self.faulters))
    }

    /// How many threads are waiting for its private pages.
    pub fn waiters(&self) -> usize {
        let counts = std::fs::read_to_string(format!("/proc/self/fdinfo/{}", self.uffd.as_fd().as_raw_fd()));
        proc::word_after(&counts.unwrap_or_default(), "total:").and_then(|count| count.parse().ok()).unwrap_or(0)
    }

    /// Asks a server to bring in a page, as if a thread had faulted on it.
    pub fn request(self: &Arc<Self>, page: u64) {
        lock(&self.requests.queue).push(Fault::new(self, page * PAGE, false, Instant::now()));
        ring(&self.requests.doorbell);
    }

    pub(crate) fn table(&self) -> TableGuard<'_> {
        let table = lock(&self.table);
        TableGuard { space: self, before: table.counts(), table }
    }

    pub(crate) fn evictor(&self) -> RwLockReadGuard<'_, Option<Arc<Evictor>>> {
        threads::read(&self.evictor)
    }

    /// Blocks the reading of events. A thread that changes the mappings waits for its event to be read, so the table
    /// stays valid while the guard lives.
    pub(crate) fn steady(&self) -> RwLockReadGuard<'_, Events> {
        threads::read(&self.events)
    }

    /// Blocks both the reading of events and fills.
    pub(crate) fn exclusive(&self) -> RwLockWriteGuard<'_, Events> {
        threads::write(&self.events)
    }

    /// Like [`Space::exclusive`], but returns `None` while a mapping change has not yet been applied to the table.
    pub(crate) fn caught_up(&self) -> Option<RwLockWriteGuard<'_, Events>> {
        let is_changing = self.is_changing(&self.uffd);
        self.set_deferred(is_changing);
        (!is_changing).then(|| self.exclusive())
    }

    pub(crate) fn is_changing(&self, uffd: &Uffd) -> bool {
        self.reach.call(|| uffd.is_changing(self.sentinel())) == Some(true)
    }

    /// Fills private pages, and returns how many bytes that was. A thread that is about to be killed waits in vain.
    pub(crate) fn fill(&self, page: u64, data: &[u8]) -> Result<usize, FillError> {
        self.reach.call(|| self.uffd.fill(page * PAGE, data)).unwrap_or(Err(FillError::Later))
    }

    /// Records whether a mapping change has just forced the pager to defer a step, which starts or resets the count in
    /// `overtaken`.
    pub fn set_deferred(&self, waits: bool) {
        let _ = self.overtaken.fetch_update(SeqCst, SeqCst, |count| (waits == (count == 0)).then_some(waits.into()));
    }

    /// Whether so many mapping changes have overtaken a deferred step that the front end must pause the threads that make
    /// them.
    pub fn is_starved(&self) -> bool {
        self.overtaken.load(SeqCst) == STARVED
    }

    pub(crate) fn count_change(&self) {
        let next = |count| (1..STARVED).contains(&count).then_some(count + 1);
        if self.overtaken.fetch_update(SeqCst, SeqCst, next) == Ok(STARVED - 1) {
            self.ledger.has_starved.store(true, SeqCst);
            ring(&self.ledger.alarm);
        }
    }

    fn ask_page_map<T>(&self, ask: impl FnOnce(&File) -> std::io::Result<T>) -> Option<T> {
        self.reach.call(|| ask(self.page_map.get()?).ok())?
    }

    /// Reads the `pagemap` entries of `pages`. For a non-dumpable process, every page appears absent.
    pub(crate) fn observe(&self, pages: Range<u64>) -> Vec<Observation> {
        let mut words: Vec<u64> = pages.clone().map(|_| 0).collect();
        // A short read leaves zeros.
        let _ = self.ask_page_map(|map| map.read_exact_at(words.as_mut_bytes(), pages.start * 8));
        words.into_iter().map(Observation).collect()
    }

    /// Reads the `pagemap` entry of each of `pages`, which must be sorted.
    pub(crate) fn observe_each(&self, pages: &[u64]) -> Vec<Victim> {
        let mut found = Vec::with_capacity(pages.len());
        for group in pages.chunk_by(|a, b| a / CHUNK_PAGES == b / CHUNK_PAGES) {
            let seen = self.observe(group[0]..group[group.len() - 1] + 1);
            found.extend(group.iter().map(|&page| Victim { page, seen: seen[index(page - group[0])] }));
        }
        found
    }

    /// The parts of `range` that are registered with the userfaultfd. The kernel will not say for a non-dumpable process.
    pub(crate) fn registered(&self, range: Range<u64>) -> Option<Vec<Range<u64>>> {
        let found = self.ask_page_map(|map| page_map::registered(map, addresses(range)))?;
        Some(found.into_iter().map(pages).collect())
    }

    /// Whether the kernel says that a page is registered, and neither present nor in swap.
    pub(crate) fn is_missing(&self, page: u64) -> bool {
        let mut word = 0_u64;
        self.ask_page_map(|map| map.read_exact_at(word.as_mut_bytes(), page * 8)).is_some()
            && Observation(word).is_empty()
            && self.registered(page..page + 1).is_some_and(|found| !found.is_empty())
    }

    /// Removes from the table the pages of `range` that are not registered. This is also how an unmap event is applied,
    /// because the kernel sends one even if the call then fails, and the addresses may already have been reused.
    ///
    /// If the kernel will not say, the table keeps its entries until their addresses are paged again. None of them is
    /// evicted meanwhile.
    pub(crate) fn trim(&self, range: Range<u64>) {
        if !self.table().covers_any(&range) {
            return;
        }
        let Some(survivors) = self.registered(range.clone()) else { return };
        let (mut table, mut start) = (self.table(), range.start);
        for survivor in survivors {
            table.unmap(start..survivor.start);
            start = survivor.end;
        }
        table.unmap(start..range.end);
    }

    /// Like [`Space::trim`], after changes that no event has reported and whose addresses are not known.
    pub(crate) fn trim_all(&self) {
        let table = self.table();
        let ends = [&table.mapped, &table.guards].into_iter().flat_map(|set| [set.first(), set.last()]).flatten();
        let all = ends.cloned().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or(0..0);
        drop(table);
        self.trim(all);
    }

    pub(crate) fn apply_postponed_unmaps(&self, events: &mut Events) {
        for range in events.postponed_unmaps.take().into_iter().flatten() {
            self.trim(range);
        }
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.steady().closed
    }

    /// Releases the threads that are spinning on these pages.
    pub(crate) fn release(&self, pages: Range<u64>) {
        if let Some(spin_table) = self.ledger.spin_table() {
            spin_table.release(self.place, addresses(pages));
        }
    }

    /// Makes the threads that are waiting for these pages, asleep or spinning, retry their accesses.
    pub(crate) fn wake(&self, pages: Range<u64>) {
        self.uffd.wake(addresses(pages.clone()));
        self.release(pages);
    }

    /// Like [`Space::wake`], for pages of shared memory.
    pub(crate) fn wake_shared(&self, pages: Range<u64>) {
        if let Some(uffd) = self.shared_uffd.get() {
            uffd.wake(addresses(pages.clone()));
        }
        self.release(pages);
    }

    pub(crate) fn sentinel(&self) -> Range<u64> {
        self.origin.stub + area::SENTINEL..self.origin.stub + area::SENTINEL + PAGE
    }

    /// Marks the space as closed, and releases its slots and its charge against the cap.
    pub(crate) fn close(&self) {
        self.exclusive().closed = true;
        self.under_clock.store(false, SeqCst);
        self.table().clear();
    }
}

impl Drop for Space {
    /// Pages stay charged after it is closed if the evictor was killed before it had answered for them.
    fn drop(&mut self) {
        self.ledger.budget.record(lock(&self.table).counts(), PageCounts::default());
    }
}

/// The pages that these addresses touch.
pub fn pages(addresses: Range<u64>) -> Range<u64> {
    addresses.start / PAGE..addresses.end.div_ceil(PAGE)
}

pub fn addresses(pages: Range<u64>) -> Range<u64> {
    pages.start * PAGE..pages.end * PAGE
}

/// A locked [`Table`]. Dropping the guard applies the table's changes to the task's budget, and releases the slots that
/// it gave up.
pub struct TableGuard<'a> {
    space: &'a Space,
    table: MutexGuard<'a, Table>,
    before: PageCounts,
}

impl Deref for TableGuard<'_> {
    type Target = Table;

    fn deref(&self) -> &Table {
        &self.table
    }
}

impl DerefMut for TableGuard<'_> {
    fn deref_mut(&mut self) -> &mut Table {
        &mut self.table
    }
}

impl Drop for TableGuard<'_> {
    fn drop(&mut self) {
        let (ledger, after) = (&self.space.ledger, self.table.counts());
        if after != self.before {
            ledger.budget.record(self.before, after);
            self.space.local_pages.store(after.charged + after.pinned, Relaxed);
        }
        if self.table.is_paused() != self.space.is_paused.load(Relaxed) {
            self.space.is_paused.store(self.table.is_paused(), Relaxed);
        }
        ledger.settle(&mut self.table);
    }
}

impl Fault {
    /// Whether it may go further past the cap while eviction is stuck. The front end's own requests always may, as before
    /// a core dump.
    pub fn has_credit(&self) -> bool {
        (self.thread == 0 && !self.is_spinning) || self.space.ledger.budget.has_credit()
    }
}
