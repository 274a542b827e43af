//! Keeps the pages of futexes in shared memory local while threads use them.
//!
//! The kernel identifies such a futex by its file and offset, so evicting its page does not disturb a waiter. But a
//! call fails with `EFAULT` if the page leaves the file just as the kernel looks it up, and the C library then aborts
//! or loses a wake-up. So every `futex` call without `FUTEX_PRIVATE_FLAG` is traced, and its pages stay local until the
//! thread's next such call.

use fatewire_gate::calls::FUTEX_OPERATION;
use fatewire_paging::abi::PAGE;
use fatewire_paging::shmem::EvictionGuard;
use fatewire_sys::ptrace::{Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::{maps_objects, windows};
use crate::calls::filter::FUTEX_WRITES;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::int;
use crate::trace::Tracer;

/// The operations whose fifth argument is another futex.
const TWO_FUTEXES: [i32; 5] = [
    libc::FUTEX_REQUEUE,
    libc::FUTEX_CMP_REQUEUE,
    libc::FUTEX_WAKE_OP,
    libc::FUTEX_WAIT_REQUEUE_PI,
    libc::FUTEX_CMP_REQUEUE_PI,
];

impl Tracer {
    /// Handles the entry of `futex`, by guarding its pages. Returns `None` if the operation writes to a futex, because
    /// the caller must then also handle it as private memory.
    pub(super) fn enter_shared_futex(&mut self, id: Tid) -> Option<Handled> {
        let call = id.registers().ok()?;
        let operation = int(call.rsi) & FUTEX_OPERATION;
        if maps_objects(&mut self.census, &self.pager, id) {
            let second = TWO_FUTEXES.contains(&operation).then_some(call.r8);
            if let Err(unhandled) =
                self.guard_futexes(id, [call.rdi].into_iter().chain(second).map(|at| at / PAGE).collect())
            {
                return Some(Err(unhandled));
            }
        }
        FUTEX_WRITES.iter().all(|(writing, _)| *writing != operation).then(|| self.resume(id, Resume::Run(0)))
    }

    fn guard_futexes(&mut self, id: Tid, pages: Vec<u64>) -> Handled {
        let Some(space) = self.census.space(id) else { return Ok(()) };
        let mut guards = Vec::new();
        for page in pages {
            let windows = windows(&self.census, &self.pager, id, page..page + 1)?;
            guards.extend(windows.into_iter().map(|window| EvictionGuard::pages(window.object, window.pages)));
        }
        let missing = guards.iter_mut().map(|guard| guard.is_ready(&space)).filter(|is_ready| !is_ready).count();
        self.shared.futexes.insert(id, guards);
        if missing == 0 { Ok(()) } else { Err(Unhandled::Wait) }
    }
}
