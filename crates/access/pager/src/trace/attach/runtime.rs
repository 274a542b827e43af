//! Leaves a container's *runtime* unpaged: runc, and its child until that begins the container's program.
//!
//! They are the host's and not the tenant's, and paging them would take most of a container's start. They are still traced, so
//! that they share the task's fate and no child escapes. See `journal/decisions/containers-are-tasks.md`.

use fatewire_paging::abi::area;
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::state::{FILTER_ADDRESS, Runtime};
use crate::calls::confinement::installs_filter;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::again;
use crate::trace::Tracer;

impl Tracer {
    /// Handles an exec by a thread that `was` the runtime's, and returns whether it still is.
    pub(super) fn stays_runtime(&mut self, id: Tid, was: Runtime) -> Result<bool, Unhandled> {
        let is_child = || proc::read(id, "cmdline").is_ok_and(|words| words.split('\0').skip(1).eq(["init", ""]));
        let now = match was {
            Runtime::Starting => Some(Runtime::Parent),
            Runtime::Parent | Runtime::Newborn => (is_child() && proc::shares_root(id)).then_some(Runtime::Newborn),
            // The container's program can have any arguments, and even the host's root.
            Runtime::Child | Runtime::Confining => None,
        };
        self.census.thread(id).runtime = now;
        Ok(now.is_some())
    }

    /// Call it when a thread has made another, before that is registered.
    pub(in crate::trace) fn note_runtimes_thread(&mut self, id: Tid) {
        if let Some(runtime @ Runtime::Newborn) = &mut self.census.thread(id).runtime {
            *runtime = Runtime::Child;
            self.init.propose(id);
        }
    }

    /// Handles the entry to a call of the runtime's. Returns `None` if the usual handler must.
    pub(in crate::trace) fn enter_runtimes_call(&mut self, id: Tid, number: i64) -> Option<Handled> {
        let runtime = self.census.thread(id).runtime?;
        match number {
            libc::SYS_seccomp | libc::SYS_prctl if runtime == Runtime::Child => {
                let call = id.registers().ok().filter(|call| installs_filter(call) && call.rdx != 0)?;
                self.census.thread(id).runtime = Some(Runtime::Confining);
                Some(self.substitute(id, mapping_room(call), again(call)))
            }
            libc::SYS_rt_sigaction | libc::SYS_close | libc::SYS_clone3 | libc::SYS_memfd_create => {
                Some(self.resume(id, Resume::Run(0)))
            }
            _ => None,
        }
    }
}

fn mapping_room(call: Registers) -> Registers {
    Registers {
        orig_rax: libc::SYS_mmap.cast_unsigned(),
        rdi: FILTER_ADDRESS,
        rsi: area::SHARED_SENTINEL - area::FILTER,
        rdx: libc::PROT_READ.cast_unsigned().into(),
        r10: (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE).cast_unsigned().into(),
        r8: u64::MAX,
        r9: 0,
        ..call
    }
}
