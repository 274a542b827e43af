//! Routes the calls that affect shared memory.

use fatewire_gate::calls::FUTEX2_CALLS;
use fatewire_paging::shmem::EvictionGuard;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::job::Job;
use super::{EVERYTHING, Reason, maps_objects};
use crate::calls::filter::MADV_GUARD_INSTALL;
use crate::calls::inspect::may_inspect;
use crate::calls::outcome::Handled;
use crate::calls::registers::{has, int, span};
use crate::trace::Tracer;

impl Tracer {
    /// Handles the entry of a system call that affects shared memory. Returns `None` if the caller must go on to handle
    /// the call.
    pub(in crate::trace) fn enter_shared_call(&mut self, id: Tid, number: i64) -> Option<Handled> {
        if self.shared.jobs.get(&id).is_some_and(Job::is_with_evictor) {
            return Some(self.follow_evictor(id));
        }
        let is_candidate = [libc::SYS_mmap, libc::SYS_madvise, libc::SYS_process_madvise].contains(&number);
        let entered = match number {
            libc::SYS_futex => return self.enter_shared_futex(id),
            libc::SYS_shmat => return Some(self.enter_segment_attachment(id)),
            libc::SYS_shmdt => return Some(self.enter_segment_detachment(id)),
            libc::SYS_shmctl => return Some(self.enter_segment_removal(id)),
            libc::SYS_memfd_create => {
                self.shared.review.begin();
                Ok(())
            }
            libc::SYS_mlock | libc::SYS_mlock2 | libc::SYS_remap_file_pages => self.enter_keeping_call(id),
            _ if FUTEX2_CALLS.contains(&number) => {
                self.shared.inhibit_shared_eviction(&self.pager, Reason::Call("futex_waitv or one of its kin"))
            }
            _ if is_candidate => return self.enter_by_arguments(id, &id.registers().ok()?),
            // The next three calls also affect private memory, so they return `None` unless they must wait or have
            // failed.
            libc::SYS_io_uring_setup => {
                return self.shared.inhibit_shared_eviction(&self.pager, Reason::Call("io_uring_setup")).err().map(Err);
            }
            libc::SYS_fork | libc::SYS_clone if maps_objects(&mut self.census, &self.pager, id) && !may_inspect(id) => {
                let is_fork = number == libc::SYS_fork || !has(id.registers().ok()?.rdi, libc::CLONE_VM);
                return is_fork
                    .then(|| self.shared.share_with_unpaged_child(&self.census, &self.pager, id))?
                    .err()
                    .map(Err);
            }
            libc::SYS_mlockall => {
                return self
                    .shared
                    .keep_shared(&self.census, &self.pager, id, EVERYTHING, &Reason::Locked)
                    .err()
                    .map(Err);
            }
            _ => return None,
        };
        Some(entered.and_then(|()| self.resume(id, Resume::Run(0))))
    }

    /// Handles the entry of `mmap`, `madvise` or `process_madvise`, if its flags or advice affect shared memory.
    pub(in crate::trace) fn enter_by_arguments(&mut self, id: Tid, call: &Registers) -> Option<Handled> {
        let number = call.orig_rax.cast_signed();
        let entered = match (number, int(if number == libc::SYS_madvise { call.rdx } else { call.r10 })) {
            (libc::SYS_mmap, flags) if flags & libc::MAP_SHARED != 0 => return self.enter_shared_memory(id, *call),
            (libc::SYS_mmap, _) => return None,
            (libc::SYS_madvise, libc::MADV_REMOVE) => return Some(self.enter_removal(id, call)),
            (libc::SYS_madvise, libc::MADV_COLLAPSE) => self.enter_keeping_call(id),
            // Write protection skips a guard page, so a write could pin its page unseen once the guard has been removed.
            (libc::SYS_madvise, MADV_GUARD_INSTALL) if maps_objects(&mut self.census, &self.pager, id) => {
                let reason = Reason::Call("madvise with MADV_GUARD_INSTALL");
                return self
                    .shared
                    .keep_shared(&self.census, &self.pager, id, span(call.rdi, call.rsi), &reason)
                    .err()
                    .map(Err);
            }
            (libc::SYS_madvise, _) => return None,
            // This is `process_madvise`, whose ranges are in the program's memory and not in registers. Refuse it with
            // `EINVAL`, as Linux did before 6.13.
            (_, libc::MADV_REMOVE) if maps_objects(&mut self.census, &self.pager, id) => {
                return Some(self.answer(id, *call, -libc::EINVAL));
            }
            (_, libc::MADV_REMOVE) => Ok(()),
            (_, libc::MADV_COLLAPSE) => {
                self.shared.inhibit_shared_eviction(&self.pager, Reason::Call("process_madvise with MADV_COLLAPSE"))
            }
            _ => return None,
        };
        Some(entered.and_then(|()| self.resume(id, Resume::Run(0))))
    }

    /// Handles the entry of `mlock`, `mlock2`, `remap_file_pages` or `MADV_COLLAPSE`. The objects in the call's range
    /// must never be evicted again.
    pub(in crate::trace) fn enter_keeping_call(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        let pages = span(call.rdi, call.rsi);
        match call.orig_rax.cast_signed() {
            libc::SYS_madvise => self.shared.keep_shared(
                &self.census,
                &self.pager,
                id,
                pages,
                &Reason::Call("madvise with MADV_COLLAPSE"),
            ),
            // This call replaces the mapping with one that has no userfaultfd, so every page must come back first.
            libc::SYS_remap_file_pages => {
                self.shared.keep_shared(
                    &self.census,
                    &self.pager,
                    id,
                    pages.clone(),
                    &Reason::Call("remap_file_pages"),
                )?;
                self.shared
                    .guard_shared(&self.census, &self.pager, id, pages, |object, _| EvictionGuard::whole(object))?;
                self.shared.release_shared(id);
                Ok(())
            }
            _ => self.shared.keep_shared(&self.census, &self.pager, id, pages, &Reason::Locked),
        }
    }
}
