//! Forks. The fork's event makes the child's space, and the front end then says which process that belongs to.

use std::io;
use std::sync::Arc;

use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use fatewire_sys::uffd::Uffd;

use crate::memory::space::{Space, pages};
use crate::pager::Pager;

impl Space {
    /// Announces a fork, for which eviction must be paused. If it `leaves_child_unpaged`, no page may be remote.
    pub fn begin_fork(&self, leaves_child_unpaged: bool) {
        let mut events = self.exclusive();
        events.leaves_child_unpaged = leaves_child_unpaged;
        events.postponed_unmaps.get_or_insert_default();
    }

    /// The space that the announced fork has made. Its process may not run before [`Space::born`].
    pub fn take_child(&self) -> Option<Arc<Space>> {
        self.exclusive().forked_space.take()
    }

    /// Whether [`Space::take_child`] would return a space.
    pub fn has_child(&self) -> bool {
        self.steady().forked_space.is_some()
    }

    /// The userfaultfd for shared memory that the announced fork has made.
    pub fn take_child_shared_uffd(&self) -> Option<Uffd> {
        self.exclusive().forked_shared_uffd.take()
    }

    /// Ends the announced fork, whether or not it made a child.
    pub fn end_fork(&self, pager: &Pager) {
        let mut events = self.exclusive();
        // A failed fork sends no event.
        self.apply_postponed_unmaps(&mut events);
        events.forked_shared_uffd = None;
        // A fork can still fail after its copy has been reported.
        let unused = events.forked_space.take();
        drop(events);
        if let Some(child) = unused {
            pager.remove_space(&child);
        }
    }

    /// Corrects a child's table before its `thread` first runs. With `may_lack_memory`, the parent has used
    /// `MADV_DONTFORK` or `MADV_WIPEONFORK`, and the child's `smaps` must be readable.
    pub fn born(&self, thread: Tid, may_lack_memory: bool) -> io::Result<()> {
        if may_lack_memory {
            let mappings = proc::inherited_mappings(thread)?;
            let (_events, mut table) = (self.exclusive(), self.table());
            let mut covered = 0;
            for (range, wiped) in mappings.into_iter().map(|(range, wiped)| (pages(range), wiped)) {
                table.unmap(covered..range.start);
                covered = range.end;
                if wiped {
                    table.discard(range);
                }
            }
        }
        self.open_page_map(thread);
        // The table was copied without the unmap events that had not been applied, and some may have come before the fork.
        self.forget_unmapped();
        Ok(())
    }
}
