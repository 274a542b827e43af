//! Serves faults on shared memory.

use std::sync::Arc;
use std::time::Instant;

use fatewire_sys::uffd::FillError;

use super::object::{Object, Waiter};
use crate::abi::PAGE;
use crate::fault::readahead::{self, Plan};
use crate::fault::run::Run;
use crate::memory::space::{Fault, Space, addresses};
use crate::memory::table::{State, Table};
use crate::pager::Pager;
use crate::threads::lock;
use crate::{Failure, PAGE_BYTES, ZEROS};

/// The result of [`serve`].
pub enum Served {
    /// The fault is on private memory, so the caller must serve it.
    Private,
    /// The fault cannot be served yet, and the caller must retry it.
    Later,
    /// The fault is resolved once the caller has fetched and filled these runs. There may be none.
    By(Vec<Run>),
}

/// Starts to serve a fault, if it is on shared memory.
pub fn serve(pager: &Pager, fault: &Fault) -> Served {
    let (space, mapped_at) = (&fault.space, fault.address / PAGE);
    let must_not_wait = match space.table() {
        table if table.mapped.contains(&mapped_at) => return Served::Private,
        table => table.overcommit.allows(mapped_at, fault.heard, Instant::now(), fault.has_credit()),
    };
    // For a forked child, the front end sets `maps` before `process`. So if `process` is set and `maps` is not, the space
    // has no paged shared memory. If neither is set, it is too early to tell.
    let is_born = space.process.get().is_some();
    let Some(maps) = space.maps.get() else { return if is_born { Served::Private } else { Served::Later } };
    let mapping = match maps.at(fault.address) {
        Ok(Some(mapping)) if !mapping.is_shared => return Served::Private,
        found => found.ok().flatten(),
    };
    let place = mapping.and_then(|mapping| {
        let offset = mapping.offset + (fault.address - mapping.addresses.start);
        pager.objects.behind(&mapping).map(|object| (object, offset))
    });
    let try_again = || {
        if fault.is_spinning {
            space.release(mapped_at..mapped_at + 1);
        } else if fault.is_shared {
            space.wake_shared(mapped_at..mapped_at + 1);
        } else {
            // The fault was on a private mapping that this one has replaced, or the front end queued it to fetch a page.
            space.wake(mapped_at..mapped_at + 1);
        }
        Served::By(Vec::new())
    };
    // If no object is mapped there, the mapping has changed since the fault, so the thread repeats its access.
    let Some((object, offset)) = place else { return try_again() };
    // A process that has opened the file has grown it. The new part is never paged.
    if offset >= object.bytes() {
        // If memory is short, the thread faults again.
        let _ = object.memory.allocate(offset / PAGE * PAGE, PAGE);
        return try_again();
    }

    let (mut contents, page) = (object.lock(), offset / PAGE);
    let entry = contents.table.get(page);
    let free = if contents.stays_local { usize::MAX } else { usize::try_from(pager.ledger.budget.free()).unwrap_or(0) };
    match entry.state() {
        _ if contents.removals > 0 => return Served::Later,
        State::Moving | State::Dropped | State::Filling => return Served::Later,
        State::Absent if free == 0 && !must_not_wait => {
            fault.has_lacked_room.set(true);
            return Served::Later;
        }
        State::Absent | State::Fetching => {}
        // The page should be in the file. Either the fault is stale, or only the kernel's page table lacked the page,
        // or the program has removed the page. The fill supplies zeros in the last case, and does nothing in the
        // others.
        State::Resident | State::Pinned => {
            if !fault.is_spinning {
                let _ = object.memory.fill(page * PAGE, &ZEROS[..PAGE_BYTES]);
            }
            // An eviction may have failed to lift its write protection. Lifting it here is safe, because no new
            // eviction can claim this page while `contents` is locked.
            if fault.write
                && let Some(uffd) = space.shared_uffd.get()
            {
                let _ = uffd.write_protect(addresses(mapped_at..mapped_at + 1), false);
            }
            return try_again();
        }
    }
    if !fault.is_spinning && !fault.is_shared {
        space.wake(mapped_at..mapped_at + 1);
    }
    contents.waiters.push(Waiter { page, space: Arc::clone(space), mapped_at });
    let table = &mut contents.table;
    let access = pager.access(offset, fault.write);
    let plan = readahead::plan(table, &pager.neighbours, access, (free / 2).max(1));
    table.stalls.begin(page, fault.heard, entry.slot.is_some());
    pager.totals.waits.count_room(fault.has_lacked_room.get().then_some(fault.heard), entry.slot.is_some());
    pager.count_refault(entry, &plan);
    Served::By(object.runs(space, table, &plan))
}

impl Object {
    /// Splits `plan` into runs to fetch, which will be filled into this object rather than into `space`.
    pub(super) fn runs(self: &Arc<Self>, space: &Arc<Space>, table: &Table, plan: &Plan) -> Vec<Run> {
        let mut runs = Run::all(space, table, &mut lock(&self.pager.ledger.slots), plan);
        for run in &mut runs {
            run.object = Some(Arc::clone(self));
        }
        runs
    }

    /// Fills the pages of `run` that are still being fetched from the same slots, and wakes the threads that wait for
    /// any page of the run.
    pub fn fill(&self, run: &Run) {
        let mut contents = self.lock();
        let table = &mut contents.table;
        let is_wanted = |(index, page): &(usize, u64)| {
            let entry = table.get(*page);
            entry.state() == State::Fetching && entry.slot == run.sources.get(*index).map(|source| source.slot)
        };
        let wanted: Vec<(usize, u64)> = run.pages.clone().enumerate().filter(is_wanted).collect();
        let data = if run.data.is_empty() { &ZEROS[..] } else { &run.data };
        for mut left in wanted.chunk_by(|a, b| a.0 + 1 == b.0) {
            while let [(index, page), ..] = *left {
                let (count, state) =
                    match self.memory.fill(page * PAGE, &data[index * PAGE_BYTES..][..left.len() * PAGE_BYTES]) {
                        Ok(bytes) => (bytes / PAGE_BYTES, State::Resident),
                        // The kernel has already supplied the zero page, because it was touched before its mapping was
                        // registered, or by a process that is not paged.
                        Err(FillError::Present) if run.sources.is_empty() => (1, State::Resident),
                        Err(FillError::Present) => {
                            self.pager.fail(Failure::SharedPageReplaced);
                            (1, State::Absent)
                        }
                        // Memory is short, or the file has been truncated. A thread that needs the pages faults again.
                        Err(_) => (left.len(), State::Absent),
                    };
                for (_, page) in left.split_off(..count).unwrap_or_default() {
                    table.set(*page, state);
                }
            }
        }
        table.released.extend(run.sources.iter().map(|source| source.slot));
        table.stalls.end(&run.pages, &self.pager.totals);
        let waiters: Vec<Waiter> = contents.waiters.extract_if(.., |waiter| run.pages.contains(&waiter.page)).collect();
        drop(contents);
        for Waiter { space, mapped_at, .. } in waiters {
            space.wake_shared(mapped_at..mapped_at + 1);
        }
    }
}
