//! Brings in remote pages before a read or write through `/proc/PID/mem` or `ptrace`, which fails on a missing page and
//! does not wait for it.
//!
//! The seccomp filter cannot tell which file a descriptor refers to. It stops the calls whose offset is as large as an
//! address, which is true of practically no other file.

use std::ops::Range;
use std::sync::Arc;

use fatewire_paging::abi::PAGE;
use fatewire_paging::shmem::EvictionGuard;
use fatewire_paging::{Kept, Space};
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::call::Call;
use crate::calls::inspect::{memory_owner, shares_ids};
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::{int, span};
use crate::trace::Tracer;
use crate::trace::thread::Phase;

/// The least offset that is taken for an address.
pub(super) const ADDRESS_MIN: u64 = 1 << 46;
/// The most that is brought in for one call. A longer call may return a short count, as any `read` may.
pub(super) const BYTES_MAX: u64 = 16 << 20;
/// How much is brought in for a call whose registers do not give a length.
const BYTES_GUESSED: u64 = 16 * PAGE;

impl Tracer {
    /// Brings in the pages that the call is about to touch, and keeps them local until it ends.
    pub(in crate::trace) fn enter_memory_file(
        &mut self,
        id: Tid,
        registers: &Registers,
    ) -> Result<Option<Call>, Unhandled> {
        let Some(space) = self.space_behind(id, registers.rdi) else { return Ok(None) };
        let pages = match registers.orig_rax.cast_signed() {
            libc::SYS_lseek => span(registers.rsi, BYTES_GUESSED),
            libc::SYS_pread64 | libc::SYS_pwrite64 => span(registers.r10, registers.rdx.min(BYTES_MAX)),
            _ => span(registers.r10, BYTES_GUESSED),
        };
        self.bring_in(id, space, pages).map(|()| Some(Call::MemoryFile))
    }

    /// Handles the entry to a `ptrace` that reads or writes a word of a debuggee.
    pub(in crate::trace) fn enter_peek(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        let named = int(call.rsi);
        let is_named = |it: &Tid| proc::own_thread_id(*it) == Some(named) && proc::tracer(*it) == Some(id.0);
        let debuggee =
            if shares_ids(id) { Some(Tid(named)) } else { self.census.threads.keys().copied().find(is_named) };
        let Some(space) = debuggee.and_then(|it| self.census.space(it)) else { return self.resume(id, Resume::Run(0)) };
        self.bring_in(id, space, span(call.rdx, 8))?;
        self.census.thread(id).phase = Phase::Calling(Call::Inquiry);
        self.resume(id, Resume::UntilCallExit)
    }

    /// Waits until these pages are local, and keeps them so until the thread's call ends.
    pub(in crate::trace) fn bring_in(&mut self, id: Tid, space: Arc<Space>, pages: Range<u64>) -> Handled {
        self.shared.guard_shared_of(&self.pager, id, &space, pages.clone(), EvictionGuard::pages)?;
        let access = match self.accesses.remove(&id) {
            Some(access) if access.is(&space, &pages) => access,
            _ => Kept::new(&space, pages),
        };
        Ok(self.accesses.entry(id).insert_entry(access).get().bring_in()?)
    }

    /// The address space that `fd` gives access to, if it is a `/proc/PID/mem` file.
    fn space_behind(&mut self, id: Tid, fd: u64) -> Option<Arc<Space>> {
        let owner = memory_owner(id, fd)?;
        // If the pid is unknown, it may be from another pid namespace. Assume the caller's own memory, which is what
        // most programs open.
        let owner = if self.census.threads.contains_key(&owner) { owner } else { id };
        self.census.space(owner)
    }
}
