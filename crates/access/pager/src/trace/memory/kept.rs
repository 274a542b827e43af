//! Keeps pages local for a thread when the kernel or the tracer is about to access them and cannot wait for a fault.
//!
//! The kernel does not wait for a userfaultfd when it writes to a futex word, or when it cleans up after an exiting
//! thread.

use std::sync::Arc;
use std::time::Duration;

use fatewire_paging::abi::PAGE;
use fatewire_paging::shmem::EvictionGuard;
use fatewire_paging::{Gathering, Kept, ROBUST_LIST_MAX, Space, SparedList, Sparing};
use fatewire_sys::ptrace::{Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::Walk;
use super::call::Call;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::span;
use crate::trace::Tracer;
use crate::trace::census::Census;
use crate::trace::control::Control;
use crate::trace::shmem::windows;
use crate::trace::thread::{Phase, Thread};

/// A list with more robust mutexes than this is not walked at every stop. It stays local from then on.
const WALKED_MAX: usize = 16;
/// The only length that `set_robust_list` accepts.
const LIST_HEAD_BYTES: u64 = 24;
/// The longest wait for a page that may never come, such as a guard page, or one whose evictor has been killed.
const WAIT_MAX: Duration = Duration::from_secs(10);

impl Tracer {
    /// Resumes a thread from its exit stop, once the pages are local that the kernel needs to wake the thread's joiner
    /// and the waiters on its robust mutexes.
    pub(in crate::trace) fn finish_exit(&mut self, id: Tid) -> Handled {
        if let Some(thread) = self.census.threads.get_mut(&id) {
            thread.parked = None;
        }
        self.await_exit_pages(id)?;
        self.outlast_evictor(id)?;
        Ok(id.resume(Resume::Run(0))?)
    }

    /// Waits for the pages that a thread's exit needs. That is also done before `exit_group`, since a thread that is killed
    /// in that call skips its exit stop.
    pub(in crate::trace) fn await_exit_pages(&mut self, id: Tid) -> Handled {
        // A task that is being killed may have lost its remote pages, so it must not wait for them.
        let space = self.census.space(id).filter(|_| !self.control.dying);
        let Some(space) = space else { return Ok(()) };
        let kept = self.census.thread(id).keeping.kept.len();
        let waits = self.prepare_exit(id, &space).is_err();
        // Each page gets the whole wait.
        if self.census.thread(id).keeping.kept.len() > kept {
            self.census.thread(id).waits_since = None;
        }
        if waits && self.is_patient(id) { Err(Unhandled::Wait) } else { Ok(()) }
    }

    /// Waits for the robust mutexes of the untraced threads that this one's `exit_group` will kill.
    pub(in crate::trace) fn await_spared_lists(&mut self, id: Tid) -> Handled {
        let is_due = !self.control.dying && !self.census.thread(id).has_finished;
        let waits = is_due && self.census.image(id).is_some_and(|image| image.space.fetch_spared_lists().is_err());
        let now = self.control.clock.now();
        let since = *self.census.thread(id).keeping.exits_since.get_or_insert(now);
        if waits && self.control.clock.since(since) < WAIT_MAX { Err(Unhandled::Wait) } else { Ok(()) }
    }

    /// Makes a traced thread's robust mutexes local until it has been resumed. If it is killed just then, it passes its exit
    /// stop unseen.
    pub(in crate::trace) fn keep_robust_list(&mut self, id: Tid) -> Handled {
        let is_due = |it: &&Thread| {
            it.robust_list.is_none()
                && it.keeping.until_resumed.is_none()
                && matches!(it.phase, Phase::Running | Phase::Calling(_))
        };
        let image = self.census.threads.get(&id).filter(is_due).and_then(|it| self.census.images.get(&it.image?));
        let Some(space) = image.filter(|it| it.has_had_evictor).map(|it| Arc::clone(&it.space)) else { return Ok(()) };
        let (head, mut pages) = (id.robust_list().unwrap_or(0), Vec::new());
        if head != 0 && space.has_page(head / PAGE) && id.read_word(head).is_ok_and(|first| first != head) {
            self.await_exit_pages(id)?;
            let thread = self.census.thread(id);
            thread.waits_since = None;
            thread.robust_list =
                (thread.keeping.walk.seen.len() > WALKED_MAX).then(|| SparedList::new(&space, id, Sparing::Always));
            pages.extend(thread.keeping.kept.keys().map(|page| Kept::new(&space, *page..page + 1)));
            self.keep_only_exit_word(id);
        }
        self.census.thread(id).keeping.until_resumed = Some(pages);
        Ok(())
    }

    /// Handles the entry to `set_robust_list`. A small process's lists are found when it is paged.
    pub(in crate::trace) fn enter_new_robust_list(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        if let Some(space) = self.census.space(id).filter(|_| call.rsi == LIST_HEAD_BYTES) {
            space.note_robust_list(id, call.rdi);
        }
        self.resume(id, Resume::Run(0))
    }

    /// Ends [`Tracer::keep_robust_list`] for a thread that has just been resumed, unless it is dying.
    pub(in crate::trace) fn release_robust_list(&mut self, id: Tid) {
        let has_pages = |it: &Thread| it.keeping.until_resumed.as_ref().is_some_and(|pages| !pages.is_empty());
        if self.census.threads.get(&id).is_some_and(has_pages) && !self.census.is_leaving(id) {
            self.census.thread(id).keeping.until_resumed = None;
        }
    }

    pub(super) fn is_patient(&mut self, id: Tid) -> bool {
        let now = self.control.clock.now();
        let since = *self.census.thread(id).waits_since.get_or_insert(now);
        self.control.clock.since(since) < WAIT_MAX
    }

    /// Brings in the pages that the kernel accesses when a thread exits or calls exec: its `clear_child_tid` word and
    /// its list of robust mutexes.
    pub(in crate::trace) fn prepare_exit(&mut self, id: Tid, space: &Arc<Space>) -> Handled {
        let exit_word = self.census.thread(id).exit_word;
        self.keep(id, space, exit_word / PAGE)?;
        let head = id.robust_list().unwrap_or(0);
        let Some(lock_offset) = self.read_kept(id, space, head.saturating_add(8))? else { return Ok(()) };
        // The lowest bit of a link marks a mutex with priority inheritance.
        let lock_page = |link: u64| (link & !1).wrapping_add(lock_offset) / PAGE;
        if let Some(pending @ 1..) = self.read_kept(id, space, head.saturating_add(16))? {
            self.keep(id, space, lock_page(pending))?;
        }
        while self.census.thread(id).keeping.walk.seen.len() < ROBUST_LIST_MAX {
            let link = self.census.thread(id).keeping.walk.last.unwrap_or(head);
            let next = self.read_kept(id, space, link)?.map(|next| next & !1);
            let Some(next) =
                next.filter(|next| *next != head && !self.census.thread(id).keeping.walk.seen.contains(next))
            else {
                break;
            };
            self.keep(id, space, lock_page(next))?;
            let walk = &mut self.census.thread(id).keeping.walk;
            walk.seen.insert(next);
            walk.last = Some(next);
            self.progressed = true;
        }
        Ok(())
    }

    /// Reads a word of the program's memory without blocking, and keeps its page local. Returns `None` if it cannot be
    /// read.
    pub(in crate::trace) fn read_kept(
        &mut self,
        id: Tid,
        space: &Arc<Space>,
        address: u64,
    ) -> Result<Option<u64>, Unhandled> {
        for page in span(address, 8) {
            if !self.keep(id, space, page)? {
                return Ok(Some(0));
            }
            // This is a file page that is not resident. Reading it would wait for a file system, whose server may be a
            // process that the tracer has stopped.
            if !space.has_page(page) && windows(&self.census, &self.pager, id, page..page + 1)?.is_empty() {
                return Ok(None);
            }
        }
        Ok(id.read_word(address).ok())
    }

    /// Keeps a page local for this thread, and waits until its contents have been fetched. Returns false if the program
    /// has never touched the page.
    pub(super) fn keep(&mut self, id: Tid, space: &Arc<Space>, page: u64) -> Result<bool, Unhandled> {
        self.shared.guard_shared_of(&self.pager, id, space, page..page + 1, EvictionGuard::pages)?;
        self.census.thread(id).keeping.kept.entry(page).or_insert_with(|| Kept::new(space, page..page + 1));
        Ok(space.fetch(page)?)
    }

    pub(in crate::trace) fn keep_only_exit_word(&mut self, id: Tid) {
        self.keep_only(id, None);
    }

    /// Stops keeping the thread's pages local, except for the page of its exit word and the page `also`.
    pub(super) fn keep_only(&mut self, id: Tid, also: Option<u64>) {
        self.shared.release_shared_pages(id);
        let Some(space) = self.census.space(id) else { return };
        let thread = self.census.thread(id);
        thread.keeping.walk = Walk::default();
        let pages = std::iter::once(thread.exit_word / PAGE).chain(also);
        thread.keeping.kept = pages.map(|page| (page, Kept::new(&space, page..page + 1))).collect();
    }

    /// Handles a thread that is stopped at its exit or after an exec. If it is the last in its address space, this kills
    /// the evictor, and returns [`Unhandled::Wait`] until that has gone and the pager's own calls on the space have returned.
    pub(in crate::trace) fn outlast_evictor(&mut self, id: Tid) -> Handled {
        self.census.note_finished(id);
        let place = self.census.threads.get(&id).and_then(|thread| thread.image);
        if self.releases.iter().any(|(its, _)| Some(*its) == place) {
            return Err(Unhandled::Wait);
        }
        if let Some(image) =
            self.census.image(id).filter(|image| image.has_had_evictor && image.finished == image.users)
        {
            image.space.stop_evicting();
            if let Some(place) = place.filter(|_| !image.has_crashed) {
                let killed = self.helpers.kill_evictor(&mut self.census, place);
                self.census.thread(id).outlasts.extend(killed);
            }
        }
        let is_reached = self
            .census
            .image(id)
            .is_some_and(|image| image.finished == image.users && !image.has_crashed && !image.space.reach.give_up());
        // The evictor's SIGCHLD must have been removed too, or the one for this process would merge with it.
        let is_there = |evictor: &Tid| evictor.exists() || self.helpers.is_pausing_for(&self.control, *evictor, id);
        let waits = !self.control.dying
            && (is_reached || self.census.threads.get(&id).is_some_and(|thread| thread.outlasts.iter().any(is_there)));
        if waits { Err(Unhandled::Wait) } else { Ok(()) }
    }

    /// Ends the thread's traced call, so that eviction and the traced calls of the space's other threads can continue.
    pub(in crate::trace) fn release(&mut self, id: Tid) {
        let was = std::mem::replace(&mut self.census.thread(id).phase, Phase::Running);
        self.accesses.remove(&id);
        self.census.thread(id).keeping.inquiries.clear();
        self.shared.release_shared(id);
        self.census.thread(id).checking.end_call();
        self.census.thread(id).gathering = Gathering::default();
        let Some(image) = self.census.image(id) else { return };
        if image.owner.take_if(|owner| *owner == id).is_none() {
            return;
        }
        image.space.settle();
        if let Phase::Calling(Call::Fork) = was {
            image.space.end_fork(&self.pager);
        }
    }

    /// Records a thread's `clear_child_tid` address, and keeps its page local. With glibc that page also holds the list
    /// of robust mutexes, which the kernel must be able to read even when the task has failed and no page can be
    /// fetched.
    pub(in crate::trace) fn set_exit_word(&mut self, id: Tid, address: u64) {
        self.census.thread(id).exit_word = address;
        self.keep_only_exit_word(id);
    }
}

pub fn join_image(census: &mut Census, control: &Control, id: Tid, place: u32) {
    census.thread(id).image = Some(place);
    let space = census.space(id);
    let spare = |sparing| space.as_ref().map(|space| SparedList::new(space, id, sparing));
    if control.gate.is_some() && !census.thread(id).confinement.is_handed_over {
        census.thread(id).robust_list = spare(Sparing::Always);
    } else {
        census.thread(id).keeping.shared_list = spare(Sparing::ForOutsiders);
    }
    let has_finished = census.thread(id).has_finished;
    if let Some(image) = census.image(id) {
        image.finished += usize::from(has_finished);
        image.users += 1;
        image.space.set_users(image.users, Some(id));
    }
}
