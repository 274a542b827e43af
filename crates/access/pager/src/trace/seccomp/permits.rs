//! Decides the calls that are left to the tracer by the copy of a program's seccomp filter, and by an evictor's own. See
//! [`crate::calls::permits`] and [`fatewire_paging::filter`].
//!
//! A launcher runs code that the program can overwrite. So it gets no userfaultfd, no channel and no child until the tracer has
//! seen it drop every descriptor under the right filter. From then on it has no way to pass anything to the program.

use std::io::ErrorKind;

use fatewire_paging::abi::UNTRACED;
use fatewire_paging::filter::{DROP_ALL, PERMIT_TAG, PROGRAM};
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use crate::calls::outcome::Handled;
use crate::calls::permits::CALLS;
use crate::calls::registers::int;
use crate::trace::Tracer;
use crate::trace::thread::Phase;

impl Tracer {
    /// Handles such a call, or one that breaks the rules of [`super::escort`]. Returns `None` for any other stop.
    pub(in crate::trace) fn police_stub(&mut self, id: Tid, stop: Stop) -> Option<Handled> {
        if stop != Stop::CallEntry {
            return self.check_escorted(id, stop);
        }
        let thread = self.census.threads.get(&id)?;
        let is_helper = matches!(thread.phase, Phase::Launcher | Phase::Evictor(_));
        let (_, number, tag) = (is_helper || thread.confinement.has_permits).then(|| id.call().ok())??;
        // The tag is that of the newest filter, which may be the program's.
        let is_marked = |call: &Registers| CALLS.contains(&number) && int(call.r9).cast_unsigned() == UNTRACED;
        let call = (tag == PERMIT_TAG || CALLS.contains(&number)).then(|| id.registers().ok())??;
        let is_needed = match &thread.phase {
            _ if tag != PERMIT_TAG && !is_marked(&call) => return None,
            Phase::InStub(injection) => number == libc::SYS_io_uring_setup && injection.needs_ring(),
            Phase::Launcher if number == libc::SYS_close_range => return Some(self.check_launcher(id, &call)),
            Phase::Launcher => thread.confinement.is_evictors,
            _ => false,
        };
        Some(if is_needed { self.resume(id, Resume::Run(0)) } else { self.answer(id, call, -libc::ENOSYS) })
    }

    /// Lets a launcher drop its descriptors if it has the right filter. It stops again once it has.
    fn check_launcher(&mut self, id: Tid, call: &Registers) -> Handled {
        let has_filter = match id.newest_filter() {
            Ok(filter) => filter == PROGRAM,
            // The kernel shows filters only to root, and only if it can make checkpoints.
            Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidInput) => true,
            Err(error) => return Err(error.into()),
        };
        if has_filter && [call.rdi, call.rsi, call.rdx] == DROP_ALL {
            self.resume(id, Resume::UntilCallExit)
        } else {
            self.punish(id)
        }
    }
}
