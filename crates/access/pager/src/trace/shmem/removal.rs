//! Follows `madvise` with `MADV_REMOVE`, which makes holes in shared memory.
//!
//! The kernel takes one mapping after another, each wholly or not at all, and stops at the first that refuses. Its
//! result does not say which that was. So a call on several mappings runs with all of its pages local, and the files
//! then show what it has removed.

use fatewire_paging::shmem::{EvictionGuard, Window};
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::{maps_objects, windows};
use crate::calls::outcome::{Handled, to};
use crate::calls::registers::{int, span};
use crate::trace::Tracer;
use crate::trace::memory::call::Call;
use crate::trace::thread::Phase;

impl Tracer {
    /// Handles the call's entry. The affected objects are neither filled nor evicted until it ends.
    pub(super) fn enter_removal(&mut self, id: Tid, call: &Registers) -> Handled {
        if !maps_objects(&mut self.census, &self.pager, id) {
            return self.resume(id, Resume::Run(0));
        }
        self.census.wait_for_owner(id)?;
        self.census.own(id);
        let range = span(call.rdi, call.rsi);
        let is_all = |window: &Window| window.pages.end - window.pages.start == range.end - range.start;
        if !windows(&self.census, &self.pager, id, range.clone())?.iter().all(is_all) {
            self.shared.guard_shared(&self.census, &self.pager, id, range.clone(), EvictionGuard::part)?;
        }
        self.shared.guard_shared(&self.census, &self.pager, id, range, EvictionGuard::for_removal)?;
        self.census.thread(id).phase = Phase::Calling(Call::Remove);
        self.resume(id, Resume::UntilCallExit)
    }

    /// Records what the call has removed, if the thread is in one. The thread is stopped at the call's exit, or at its
    /// own.
    pub(in crate::trace) fn end_removal(&mut self, id: Tid) -> Handled {
        if !self.census.threads.get(&id).is_some_and(|thread| matches!(thread.phase, Phase::Calling(Call::Remove))) {
            return Ok(());
        }
        // `ENOMEM` means that the range has gaps, and that the rest of it was removed.
        let is_complete = [0, -libc::ENOMEM].contains(&int(id.registers()?.rax));
        for (_, guard) in self.shared.guards.get(&id).into_iter().flatten() {
            guard.note_removal(is_complete).map_err(to("find the holes in shared memory"))?;
        }
        self.release(id);
        Ok(())
    }
}
