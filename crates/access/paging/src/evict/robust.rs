//! Keeps the pages of held robust mutexes local, for threads that can end with no warning.
//!
//! The kernel walks a dead thread's list of such mutexes to release them, and gives up at a remote page.
//!
//! A traced thread's pages are fetched at its exit stop, but not if its whole task is killed. Only processes outside the task are left
//! to notice that, so its list is spared only if they may share a mutex with it. Nor can an ordinary user's tracer follow the list of a
//! process that forbids inspection, so that is always spared.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;

use fatewire_sys::proc;
use fatewire_sys::thread::Tid;

use super::spared::{SparedLists, Sparing};
use crate::NotYet;
use crate::abi::PAGE;
use crate::memory::space::Space;
use crate::memory::table::State;
use crate::threads::lock;

/// The most robust mutexes that the kernel releases for a thread.
pub const ROBUST_LIST_MAX: usize = 2048;

/// While no list has been seen in use, each batch pays for reading this many.
const LISTS_PER_BATCH: usize = 2;

/// A thread's list, which is spared for as long as this value lives.
pub struct SparedList {
    space: Arc<Space>,
    entry: (Tid, Sparing),
}

impl SparedList {
    /// Spares the list of a thread of `space`.
    pub fn new(space: &Arc<Space>, thread: Tid, sparing: Sparing) -> Self {
        space.find_robust_list(thread);
        lock(&space.spared_lists).threads.push((thread, sparing));
        Self { space: Arc::clone(space), entry: (thread, sparing) }
    }
}

impl Drop for SparedList {
    fn drop(&mut self) {
        let SparedLists { threads, heads, .. } = &mut *lock(&self.space.spared_lists);
        if let Some(index) = threads.iter().position(|entry| *entry == self.entry) {
            threads.swap_remove(index);
        }
        if !threads.iter().any(|(thread, _)| *thread == self.entry.0) {
            heads.remove(&self.entry.0);
        }
    }
}

impl Space {
    /// Records that a thread's list begins at `head`.
    pub fn note_robust_list(&self, thread: Tid, head: u64) {
        lock(&self.spared_lists).heads.insert(thread, head);
    }

    /// Records where a thread's list begins, if the kernel says.
    pub fn find_robust_list(&self, thread: Tid) {
        if let Ok(head) = thread.robust_list() {
            self.note_robust_list(thread, head);
        }
    }

    /// Stops eviction for good, and waits until the spared lists are local. Call it before all of their threads are killed.
    pub fn fetch_spared_lists(self: &Arc<Self>) -> Result<(), NotYet> {
        self.keep_local()?;
        let mut was_cut = false;
        let pages = look(self, |unread| was_cut |= !self.table().get(unread / PAGE).is_blank());
        NotYet::unless(!was_cut && !pages.iter().any(|page| self.table().has_remote_pages(*page..page + 1)))
    }
}

/// The pages that the spared lists pass through. Any that is remote is fetched: its mutex was locked just as it was evicted.
pub(super) fn spared_pages(space: &Arc<Space>) -> Arc<BTreeSet<u64>> {
    let mut lists = lock(&space.spared_lists);
    if !lists.has_seen_mutex && lists.batches_left > 0 {
        lists.batches_left -= 1;
        lists.is_behind = true;
        return Arc::clone(&lists.pages);
    }
    (lists.batches_left, lists.is_behind) = (lists.threads.len() / LISTS_PER_BATCH, false);
    drop(lists);
    let pages = Arc::new(look(space, drop));
    lock(&space.spared_lists).pages = Arc::clone(&pages);
    pages
}

/// Fetches the page of any mutex that was locked during a batch, in a space that is known to use some.
pub(super) fn look_again(space: &Arc<Space>) {
    if lock(&space.spared_lists).has_seen_mutex {
        look(space, drop);
    }
}

/// Fetches the page of any mutex that the last batches have evicted without a look. There may be no further batch.
pub fn catch_up(space: &Arc<Space>) {
    if std::mem::take(&mut lock(&space.spared_lists).is_behind) {
        look(space, drop);
    }
}

fn shares_a_file(space: &Space, thread: Tid) -> bool {
    let shares =
        lock(&space.spared_lists).shares_a_file || space.reach.call(|| proc::shares_a_file(thread)) == Some(true);
    lock(&space.spared_lists).shares_a_file |= shares;
    shares
}

/// `note_cut` gets each address at which a list cannot be read.
fn look(space: &Arc<Space>, mut note_cut: impl FnMut(u64)) -> BTreeSet<u64> {
    let (threads, evictor) = (lock(&space.spared_lists).threads.clone(), space.evictor().clone());
    let mut pages = BTreeSet::new();
    let Some(evictor) = evictor else { return pages };
    for (thread, sparing) in threads {
        let (head, sparing) = match thread.robust_list() {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                (lock(&space.spared_lists).heads.get(&thread).copied(), Sparing::Always)
            }
            head => (head.ok(), sparing),
        };
        let Some(head @ 1..) = head else { continue };
        let own_pages = [head / PAGE, head.wrapping_add(16) / PAGE];
        pages.extend(own_pages.into_iter().filter(|_| sparing == Sparing::Always));
        let Some([first, lock_offset, pending]) = evictor.read::<[u64; 3]>(head) else {
            note_cut(head);
            continue;
        };
        if (first == head && pending == 0) || (sparing == Sparing::ForOutsiders && !shares_a_file(space, thread)) {
            continue;
        }
        pages.extend(own_pages);
        lock(&space.spared_lists).has_seen_mutex = true;
        // The lowest bit of a link marks a mutex with priority inheritance.
        let next = |link: &u64| {
            let next = evictor.read(*link).map(|next: u64| next & !1);
            if next.is_none() {
                note_cut(*link);
            }
            next
        };
        let links = std::iter::successors(Some(first & !1), next).take_while(|link| *link != head);
        for link in links.take(ROBUST_LIST_MAX).chain([pending & !1]).filter(|link| *link != 0) {
            pages.extend([link / PAGE, link.wrapping_add(lock_offset) / PAGE]);
        }
    }
    for &page in &pages {
        let entry = space.table().get(page);
        if entry.state() == State::Absent && entry.slot.is_some() {
            space.request(page);
        }
    }
    pages
}
