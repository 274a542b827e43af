//! One address space of the tenant: its userfaultfd, its table, and the events that keep the two in step.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::ops::{Deref, DerefMut, Range};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{
    AtomicBool, AtomicI64, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst,
};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Instant;

use fatewire_sys::keep_alive::KeepAliveRing;
use fatewire_sys::maps::Maps;
use fatewire_sys::page_map;
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::uffd::{Message, Uffd};

use zerocopy::IntoBytes;

use crate::abi::{PAGE, area};
use crate::evict::clock::{Observation, Victim};
use crate::evict::evictor::Evictor;
use crate::memory::fork::Family;
use crate::memory::table::{CHUNK_PAGES, PageCounts, Table, index};
use crate::pager::{Pager, ring};
use crate::threads::{self, lock};
use crate::{Failure, proc};

/// The count in [`Space::overtaken`] at which a space has starved.
const STARVED: u32 = 16;

/// With more threads than this waiting for pages, the tracer stops some of them.
pub const WAITERS_MAX: usize = 128;

/// What the stub set up at an exec, and every fork of that address space inherits.
pub struct Origin {
    /// The address of the stub's area.
    pub stub: u64,
    pub keep_alive: KeepAliveRing,
}

pub struct Space {
    pager: Arc<Pager>,
    /// Its place in the anchor, which another space gets after it.
    pub place: u32,
    /// Reports faults on private memory, and changes to it.
    pub uffd: Uffd,
    /// Reports faults on shared memory. The space gets it with its first shared mapping that is paged, or from its parent.
    pub shared_uffd: OnceLock<Uffd>,
    pub origin: Arc<Origin>,
    /// It has one from its first fork on, or from the fork that made it.
    pub family: OnceLock<Arc<Family>>,
    /// Reading an event lets the tenant go on with the change that it reports. So events are read and applied under
    /// this lock, and a page is looked up and filled under a share of it.
    events: RwLock<Events>,
    /// Zero unless the pager waits for a moment when no change is under way. Each change that it reads then adds one.
    overtaken: AtomicU32,
    table: Mutex<Table>,
    /// A copy of the table's count, for those who only glance.
    pub local_pages: AtomicI64,
    /// Its other anonymous pages, when they were last measured.
    pub unpaged_pages: AtomicI64,
    /// How many of its paged ones it shared with older relatives when that was last measured.
    pub inherited: AtomicI64,
    /// A copy of [`Table::is_paused`].
    pub is_paused: AtomicBool,
    /// The process that had it first.
    pub process: OnceLock<Tracee>,
    pub threads: AtomicUsize,
    /// The threads that have faulted since the tracer last asked, if there are enough threads for a crowd.
    pub faulters: Mutex<BTreeSet<i32>>,
    /// How often its userfaultfd has been read, and the events by which its threads are held.
    pub slept_faults: AtomicU64,
    pub spin_events: Mutex<Vec<OwnedFd>>,
    pub page_map: OnceLock<File>,
    /// Its mappings, from when it may first have had paged shared memory.
    pub maps: OnceLock<Maps>,
    /// Whether it has anonymous mappings that are not paged. One could take the place of a victim's mapping.
    pub has_unregistered: AtomicBool,
    /// Whether its pages can be taken only by moving them, and not by having the kernel reclaim them.
    pub must_move_pages: AtomicBool,
    /// Read from the choice of its pages until it has answered.
    pub evictor: RwLock<Option<Arc<Evictor>>>,
    /// Whether starting an evictor has been tried. Until then the clock leaves the space alone.
    pub under_clock: AtomicBool,
    /// The next page for the clock's hand.
    pub hand: Mutex<u64>,
    /// How far the hand has come, in the units of [`Pager::clock`].
    pub clock: AtomicU64,
}

/// A page that a thread waits for.
pub struct Fault {
    pub space: Arc<Space>,
    pub address: u64,
    /// Whether it is known to be a write. A held fault never is.
    pub write: bool,
    pub heard: Instant,
    pub is_spinning: bool,
    /// Whether [`Space::shared_uffd`] reported it.
    pub is_shared: bool,
}

impl Fault {
    pub fn new(space: &Arc<Space>, address: u64, write: bool, heard: Instant) -> Self {
        Self { space: Arc::clone(space), address, write, heard, is_spinning: false, is_shared: false }
    }

    pub fn spinning(space: &Arc<Space>, address: u64, heard: Instant) -> Self {
        Self { is_spinning: true, ..Self::new(space, address, false, heard) }
    }
}

#[derive(Default)]
pub struct Events {
    /// The thread that is forking, if other threads could be changing the mappings meanwhile.
    pub forker: Option<Tracee>,
    /// The copy that the fork under way has made.
    pub forked_space: Option<Arc<Space>>,
    /// That copy's userfaultfd for shared memory, which the kernel reports separately.
    pub forked_shared_uffd: Option<Uffd>,
    /// Whether that copy is left to the kernel, because every page is local and the task has no place for it.
    pub leaves_child_unpaged: bool,
    pub closed: bool,
}

impl Space {
    pub fn new(pager: Arc<Pager>, place: u32, uffd: Uffd, origin: Arc<Origin>, table: Table) -> Self {
        let counts = table.counts();
        pager.budget.share(counts.charged);
        pager.budget.record(PageCounts::default(), counts);
        Self {
            place,
            uffd,
            shared_uffd: OnceLock::new(),
            origin,
            family: OnceLock::new(),
            events: RwLock::default(),
            overtaken: 0.into(),
            table: Mutex::new(table),
            local_pages: (counts.charged + counts.pinned).into(),
            unpaged_pages: 0.into(),
            inherited: 0.into(),
            is_paused: false.into(),
            process: OnceLock::new(),
            threads: 0.into(),
            faulters: Mutex::default(),
            slept_faults: 0.into(),
            spin_events: Mutex::default(),
            page_map: OnceLock::new(),
            maps: OnceLock::new(),
            has_unregistered: false.into(),
            must_move_pages: false.into(),
            evictor: RwLock::default(),
            under_clock: false.into(),
            hand: Mutex::default(),
            clock: pager.clock().into(),
            pager,
        }
    }

    pub fn table(&self) -> TableGuard<'_> {
        let table = lock(&self.table);
        TableGuard { space: self, before: table.counts(), table }
    }

    pub fn evictor(&self) -> RwLockReadGuard<'_, Option<Arc<Evictor>>> {
        threads::read(&self.evictor)
    }

    /// Holds back events, and so every change to the mappings that the table has not seen.
    pub fn steady(&self) -> RwLockReadGuard<'_, Events> {
        threads::read(&self.events)
    }

    /// Holds back events and fills.
    pub fn exclusive(&self) -> RwLockWriteGuard<'_, Events> {
        threads::write(&self.events)
    }

    /// The same, once the table has seen every change made so far. `None` until then.
    pub fn caught_up(&self) -> Option<RwLockWriteGuard<'_, Events>> {
        let is_changing = self.uffd.is_changing(self.sentinel());
        self.set_deferred(is_changing);
        (!is_changing).then(|| self.exclusive())
    }

    /// Notes whether a change to the mappings has just put off a step of the pager's.
    pub fn set_deferred(&self, waits: bool) {
        let _ = self.overtaken.fetch_update(SeqCst, SeqCst, |count| (waits == (count == 0)).then_some(waits.into()));
    }

    /// Whether so many changes have overtaken that step that their threads must be held back.
    pub fn is_starved(&self) -> bool {
        self.overtaken.load(SeqCst) == STARVED
    }

    fn count_change(&self) {
        let next = |count| (1..STARVED).contains(&count).then_some(count + 1);
        if self.overtaken.fetch_update(SeqCst, SeqCst, next) == Ok(STARVED - 1) {
            self.pager.has_starved.store(true, SeqCst);
            ring(&self.pager.alarm);
        }
    }

    /// What the kernel says of these pages. For a process that forbids inspection, none seems present.
    pub fn observe(&self, pages: Range<u64>) -> Vec<Observation> {
        let mut words: Vec<u64> = pages.clone().map(|_| 0).collect();
        // A short read leaves zeros.
        let _ = self.page_map.get().map(|map| map.read_exact_at(words.as_mut_bytes(), pages.start * 8));
        words.into_iter().map(Observation).collect()
    }

    /// The same of each of these pages, which are in order.
    pub fn observe_each(&self, pages: &[u64]) -> Vec<Victim> {
        let mut found = Vec::with_capacity(pages.len());
        for group in pages.chunk_by(|a, b| a / CHUNK_PAGES == b / CHUNK_PAGES) {
            let seen = self.observe(group[0]..group[group.len() - 1] + 1);
            found.extend(group.iter().map(|&page| Victim { page, seen: seen[index(page - group[0])] }));
        }
        found
    }

    /// The parts of these pages that are registered, as far as the kernel will say.
    ///
    /// For a process that forbids inspection it is all of them. Its table then keeps entries for pages that have gone,
    /// until their addresses are mapped again. That is harmless, since none of its pages is evicted.
    pub fn registered(&self, range: Range<u64>) -> Vec<Range<u64>> {
        match self.page_map.get().map(|file| page_map::registered(file, addresses(range.clone()))) {
            Some(Ok(found)) => found.into_iter().map(pages).collect(),
            _ => vec![range],
        }
    }

    /// The kernel reports an unmapping even if the call then failed, and perhaps after the addresses were used again.
    /// So only what is no longer registered has gone.
    fn follow_unmapping(&self, range: Range<u64>) {
        let survivors = self.registered(range.clone());
        let (mut table, mut start) = (self.table(), range.start);
        for survivor in survivors {
            table.unmap(start..survivor.start);
            start = survivor.end;
        }
        table.unmap(start..range.end);
    }

    pub fn is_closed(&self) -> bool {
        self.steady().closed
    }

    /// Lets go of the threads that are held for these pages.
    pub fn release(&self, pages: Range<u64>) {
        if let Some(spin_table) = self.pager.spin_table() {
            spin_table.release(self.place, addresses(pages));
        }
    }

    /// Makes the threads that wait for these pages, asleep or held, try again.
    pub fn wake(&self, pages: Range<u64>) {
        self.uffd.wake(addresses(pages.clone()));
        self.release(pages);
    }

    /// The same for pages of shared memory.
    pub fn wake_shared(&self, pages: Range<u64>) {
        if let Some(uffd) = self.shared_uffd.get() {
            uffd.wake(addresses(pages.clone()));
        }
        self.release(pages);
    }

    pub fn sentinel(&self) -> Range<u64> {
        self.origin.stub + area::SENTINEL..self.origin.stub + area::SENTINEL + PAGE
    }

    /// Applies the events that wait on one of the two userfaultfds, and appends the pages that threads wait for.
    pub fn receive(
        self: &Arc<Self>,
        faults: &mut VecDeque<Fault>,
        is_shared: bool,
        now: Instant,
    ) -> Result<(), Failure> {
        let mut events = self.exclusive();
        // A thread reports its fork some time after the copy is made. An unmapping that another began in between must not
        // be read first, or the child would lose pages that it has a right to.
        if events.closed || events.forker.is_some_and(|forker| !proc::may_wait_for_pager(forker)) {
            return Ok(());
        }
        // A fork is reported to the two userfaultfds in turn, so a forker that waits may have yet to reach `uffd`.
        if is_shared || events.forker.is_some() {
            let has_forked = self.receive_shared(&mut events, faults, now)?;
            if is_shared || has_forked {
                return Ok(());
            }
        }
        let mut messages = Vec::new();
        self.uffd.read(&mut messages).map_err(Failure::step("read a userfaultfd"))?;
        // The child may have been copied before an unmapping that is read with it, and otherwise cannot reach those pages.
        messages.sort_by_key(|message| !matches!(message, Message::Fork(_)));
        for message in messages {
            if let Message::Unmap(_) = message {
                self.count_change();
            }
            match message {
                Message::Fault { address, write, thread } => {
                    faults.push_back(Fault::new(self, address, write, now));
                    if self.threads.load(Relaxed) > WAITERS_MAX {
                        lock(&self.faulters).insert(thread);
                    }
                    self.pager.parallelism.record_fault(thread);
                }
                Message::Unmap(addresses) => self.follow_unmapping(pages(addresses)),
                // The evictor takes unwritable pages this way, and answers for them itself.
                Message::Remap { to, .. } if (self.origin.stub..self.origin.stub + area::BYTES).contains(&to) => {}
                Message::Remap { from, to } => self.table().relocate(pages(from), to / PAGE),
                Message::Fork(uffd) => {
                    events.forker = None;
                    events.forked_space = (!events.leaves_child_unpaged).then(|| self.fork(uffd)).transpose()?;
                }
            }
        }
        Ok(())
    }

    /// Reads [`Space::shared_uffd`], and returns whether it has reported a fork.
    fn receive_shared(
        self: &Arc<Self>,
        events: &mut Events,
        faults: &mut VecDeque<Fault>,
        now: Instant,
    ) -> Result<bool, Failure> {
        let Some(uffd) = self.shared_uffd.get() else { return Ok(false) };
        let (mut messages, mut has_forked) = (Vec::new(), false);
        uffd.read(&mut messages).map_err(Failure::step("read a userfaultfd"))?;
        for message in messages {
            match message {
                Message::Fault { address, write, thread } => {
                    faults.push_back(Fault { is_shared: true, ..Fault::new(self, address, write, now) });
                    self.pager.parallelism.record_fault(thread);
                }
                Message::Fork(uffd) => {
                    events.forked_shared_uffd = (!events.leaves_child_unpaged).then_some(uffd);
                    has_forked = true;
                }
                // The pager asks the kernel where a shared mapping is whenever it needs to know.
                Message::Remap { .. } | Message::Unmap(_) => {}
            }
        }
        Ok(has_forked)
    }

    fn fork(self: &Arc<Self>, uffd: Uffd) -> Result<Arc<Space>, Failure> {
        let table = self.table();
        let child = table.fork();
        let mut slots = lock(&self.pager.slots);
        child.slots().for_each(|slot| slots.share(slot));
        drop((slots, table));
        let child = self.pager.add_space(uffd, Arc::clone(&self.origin), child)?;
        Family::add_child(self, &child);
        self.pager.make_room();
        child.has_unregistered.store(self.has_unregistered.load(SeqCst), SeqCst);
        Ok(child)
    }

    /// Leaves the pages local from now on, as the evictor has given up. Returns false if it has yet to answer for some.
    pub fn dismiss_evictor(&self) -> bool {
        *threads::write(&self.evictor) = None;
        self.table().counts().moving == 0
    }

    /// Gives back all that the space holds.
    pub fn close(&self) {
        self.exclusive().closed = true;
        self.under_clock.store(false, SeqCst);
        self.table().clear();
    }
}

impl Drop for Space {
    /// Pages stay charged past [`Space::close`] if the evictor was killed before it had answered for them.
    fn drop(&mut self) {
        self.pager.budget.record(lock(&self.table).counts(), PageCounts::default());
    }
}

pub fn pages(addresses: Range<u64>) -> Range<u64> {
    addresses.start / PAGE..addresses.end.div_ceil(PAGE)
}

pub fn addresses(pages: Range<u64>) -> Range<u64> {
    pages.start * PAGE..pages.end * PAGE
}

/// A locked table, whose changes reach the task's budget and slots when it is unlocked.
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
        let (pager, after) = (&self.space.pager, self.table.counts());
        if after != self.before {
            pager.budget.record(self.before, after);
            self.space.local_pages.store(after.charged + after.pinned, Relaxed);
        }
        if self.table.is_paused() != self.space.is_paused.load(Relaxed) {
            self.space.is_paused.store(self.table.is_paused(), Relaxed);
        }
        pager.release_slots(&mut self.table.released);
    }
}
