//! Handles the stops of untraced threads, where they differ from those of traced ones.

use fatewire_paging::abi::PAGE;
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::state::Errand;
use crate::calls::filter::PAGED_BYTES_MIN;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::{has, int};
use crate::trace::Tracer;
use crate::trace::attach::evictor::has_launcher_copies;
use crate::trace::attach::share::claim;
use crate::trace::memory::call::Call;
use crate::trace::thread::Phase;

impl Tracer {
    /// Handles a stop of an untraced or borrowed thread. Returns `None` if the usual handler must.
    pub(in crate::trace) fn follow_gate(&mut self, id: Tid, stop: Stop) -> Option<Handled> {
        if stop == Stop::CallExit
            && self.control.gate.is_some()
            && let Err(unhandled) = self.outlast_dead_children(id)
        {
            return Some(Err(unhandled));
        } else if self.control.is_untraced(id) {
            return match stop {
                Stop::Paused | Stop::CallEntry | Stop::CallExit if self.census.is_beside_attaching(id) => {
                    Some(Err(Unhandled::Wait))
                }
                Stop::Paused if has_launcher_copies(&mut self.census, &self.control, id) => Some(Err(Unhandled::Wait)),
                // No call has been interrupted.
                Stop::Paused => Some(self.resume(id, Resume::Run(0))),
                Stop::CallEntry => self.enter_untraced_call(id),
                Stop::CallExit if let Some(handled) = self.exit_overdue_call(id) => Some(handled),
                Stop::CallExit if matches!(self.census.thread(id).phase, Phase::Running) => {
                    if let Some(owed) = self.control.gate().waits.owed(id) {
                        self.exit_passed_call(id, id.registers().ok()?, owed)
                    } else {
                        Some(self.exit_unfollowed_call(id))
                    }
                }
                _ => None,
            };
        }
        self.control.gate.is_some().then(|| self.follow_loan(id, stop))?
    }

    /// Handles the entry to the calls that an untraced thread makes unchanged, though a traced one would not.
    pub(in crate::trace) fn enter_untraced_call(&mut self, id: Tid) -> Option<Handled> {
        let call = id.registers().ok()?;
        let (number, is_unpaged) = (call.orig_rax.cast_signed(), self.census.thread(id).is_unpaged());
        match number {
            libc::SYS_setrlimit | libc::SYS_prlimit64 => Some(self.resume(id, Resume::UntilCallExit)),
            libc::SYS_clone | libc::SYS_clone3 if is_unpaged => Some(self.resume(id, Resume::Run(0))),
            libc::SYS_exit_group => Some(self.enter_untraced_exit(id)),
            libc::SYS_exit => self.await_exit_pages(id).and_then(|()| self.outlast_evictor(id)).err().map(Err),
            // The new program may forbid inspection, and must then stay traced.
            libc::SYS_execve | libc::SYS_execveat if !rustix::process::geteuid().is_root() => {
                self.census.wait_for_owner(id).map(|()| self.reserve(id, Errand::None)).err().map(Err)
            }
            libc::SYS_mmap => {
                let is_shared = has(call.r10, libc::MAP_SHARED);
                let is_paged = !is_unpaged && (!is_shared || call.rsi >= PAGED_BYTES_MIN);
                let may_be_device = !has(call.r10, libc::MAP_ANONYMOUS | libc::MAP_GROWSDOWN);
                let is_device = may_be_device && is_paged && proc::is_zero_device(id, call.r8);
                let fills = libc::MAP_ANONYMOUS | libc::MAP_POPULATE | libc::MAP_PRIVATE;
                let is_filled = int(call.r10) & (fills | libc::MAP_TYPE | libc::MAP_HUGETLB) == fills
                    && self.census.image(id).is_some();
                let errand = if is_shared { Errand::MapAgain } else { Errand::ReplaceMapping };
                ((is_device || is_filled) && self.borrow(id, errand)).then_some(Ok(()))
            }
            _ => None,
        }
    }

    /// Does at the entry to `exit_group` what a traced process has done at its threads' exit stops. A thread that needs an
    /// evicted page meanwhile waits until it is killed.
    pub(in crate::trace) fn enter_untraced_exit(&mut self, id: Tid) -> Handled {
        self.await_exit_pages(id)?;
        if self.census.image(id).is_some_and(|image| image.users > 1) && self.census.processes_sharing(id) == 1 {
            self.await_spared_lists(id)?;
            proc::threads(id).into_iter().for_each(|thread| self.census.note_finished(thread));
        }
        self.outlast_evictor(id)?;
        self.resume(id, Resume::Run(0))
    }

    /// Handles the exit from a call that began without a wait. Returns `None` if the usual handler must.
    pub(in crate::trace) fn exit_passed_call(&mut self, id: Tid, call: Registers, owed: u64) -> Option<Handled> {
        let Some(small) = self.census.thread(id).small.clone() else {
            return self.announce_late(id, call).err().map(Err);
        };
        let is_attaching = if claim(&self.census, &self.pager, &small, owed * PAGE) {
            Ok(false)
        } else {
            self.begin_attaching(id, call)
        };
        Some(is_attaching.and_then(|is_attaching| if is_attaching { Ok(()) } else { self.resume(id, Resume::Run(0)) }))
    }

    /// Does for a paged process's `mmap` or `brk` what a wait at its entry would have.
    pub(in crate::trace) fn announce_late(&mut self, id: Tid, mut registers: Registers) -> Handled {
        let Some(space) = self.census.space(id) else { return Ok(()) };
        self.census.wait_for_owner(id)?;
        let call = match registers.orig_rax.cast_signed() {
            libc::SYS_mmap => self.enter_mmap(id, &space, &mut registers)?,
            libc::SYS_brk => Call::Break,
            _ => return Ok(()),
        };
        self.census.own(id);
        self.census.thread(id).phase = Phase::Calling(call);
        Ok(())
    }
}
