//! Futexes in shared memory.
//!
//! The kernel knows such a futex by its file and offset, so a waiter outlasts an eviction. But a call fails with
//! `EFAULT` if its page leaves the file just as the kernel looks it up, and the C library then aborts or loses a wake.
//! So each call that is not marked as private stops, and its pages stay until the thread's next such call.

use std::sync::Arc;

use fatewire_sys::ptrace::{Resume, Tracee};

use crate::abi::PAGE;
use crate::shmem::Hold;
use crate::trace::entry::int;
use crate::trace::memory::kept::{FUTEX_OPERATION, FUTEX_WRITES};
use crate::trace::{Handled, Tracer, Unhandled};

/// `futex_waitv`, `futex_wake`, `futex_wait` and `futex_requeue`. The filter cannot see whether some of them are private.
pub const FUTEX2_CALLS: [i64; 4] = [449, 454, 455, 456];

/// The operations whose fifth argument is another futex.
const TWO_FUTEXES: [i32; 5] = [
    libc::FUTEX_REQUEUE,
    libc::FUTEX_CMP_REQUEUE,
    libc::FUTEX_WAKE_OP,
    libc::FUTEX_WAIT_REQUEUE_PI,
    libc::FUTEX_CMP_REQUEUE_PI,
];

/// The pages of a thread's last call. A wait that a signal interrupts starts again without a stop, and needs them still.
pub(super) struct Held {
    pages: Vec<u64>,
    holds: Vec<Hold>,
}

impl Tracer {
    /// Deals with the entry of `futex`, unless it writes to a futex, which may be in private memory.
    pub(super) fn enter_shared_futex(&mut self, id: Tracee) -> Option<Handled> {
        let call = id.registers().ok()?;
        let operation = int(call.rsi) & FUTEX_OPERATION.cast_signed();
        if self.maps_objects(id) {
            let second = TWO_FUTEXES.contains(&operation).then_some(call.r8);
            if let Err(unhandled) =
                self.hold_futexes(id, [call.rdi].into_iter().chain(second).map(|at| at / PAGE).collect())
            {
                return Some(Err(unhandled));
            }
        }
        FUTEX_WRITES.iter().all(|(writing, _)| *writing != operation).then(|| self.resume(id, Resume::Run(0)))
    }

    fn hold_futexes(&mut self, id: Tracee, pages: Vec<u64>) -> Handled {
        let Some(space) = self.image(id).map(|image| Arc::clone(&image.space)) else { return Ok(()) };
        let mut held = Held { pages, holds: Vec::new() };
        for &page in &held.pages {
            let windows = self.windows(id, page..page + 1)?;
            held.holds.extend(windows.into_iter().map(|window| Hold::pages(window.object, window.pages)));
        }
        let missing = held.holds.iter_mut().map(|hold| hold.is_ready(&space)).filter(|is_ready| !is_ready).count();
        self.shared.futexes.insert(id, held);
        if missing == 0 { Ok(()) } else { Err(Unhandled::Wait) }
    }

    /// Holds the pages of each thread's last call again, since they may be in an object that is new.
    pub(super) fn hold_last_futexes(&mut self) {
        let calls: Vec<_> = self.shared.futexes.iter().map(|(id, held)| (*id, held.pages.clone())).collect();
        for (id, pages) in calls {
            // All of a new object is local, so there is nothing to wait for.
            let _ = self.hold_futexes(id, pages);
        }
    }

    /// Lets go of all that was held for a thread that has left its address space.
    pub(in crate::trace) fn forget_shared_holds(&mut self, id: Tracee) {
        self.release_shared(id);
        self.shared.futexes.remove(&id);
        self.shared.jobs.remove(&id);
    }
}
