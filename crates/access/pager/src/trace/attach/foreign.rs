//! Handles the stops of [unpaged](super::unpaged) processes, and of calls that are not x86-64's.

use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use crate::calls::filter::{ARCHITECTURE_X86_64, X32_CALLS};
use crate::calls::outcome::Handled;
use crate::calls::registers::{has, int};
use crate::trace::Tracer;

impl Tracer {
    /// Handles a traced call of an unpaged process. It only prevents untraced children, which would escape the task's
    /// fate.
    pub(in crate::trace) fn enter_unpaged_call(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        match call.orig_rax.cast_signed() & !i64::from(X32_CALLS) {
            // The flags of `clone3` are in memory, where they cannot be checked safely. C libraries fall back to
            // `clone`.
            libc::SYS_clone3 => return self.answer(id, call, -libc::ENOSYS),
            libc::SYS_clone if has(call.rdi, libc::CLONE_UNTRACED) => {
                return self.enter_untraced_clone(id, call, |tracer| tracer.resume(id, Resume::UntilCallExit));
            }
            _ => {}
        }
        self.resume(id, Resume::Run(0))
    }

    /// Like [`Tracer::enter_unpaged_call`], for an i386 or x32 system call.
    pub(in crate::trace) fn enter_foreign_call(&mut self, id: Tid, architecture: u32) -> Handled {
        const CLONE: i32 = 120;
        const PRCTL: i32 = 172;
        const SECCOMP: i32 = 354;
        const CLONE3: i32 = 435;
        const SETS_ACTION: [i32; 3] = [48, 67, 174];
        if architecture == ARCHITECTURE_X86_64 {
            return self.enter_unpaged_call(id);
        }
        let call = id.registers()?;
        match (int(call.orig_rax), int(call.rbx)) {
            (CLONE3, _) => return self.answer(id, call, -libc::ENOSYS),
            (number, signal) if SETS_ACTION.contains(&number) => return self.enter_new_action(id, signal),
            (CLONE, _) => {
                id.set_registers(&Registers {
                    rbx: call.rbx & !u64::from(libc::CLONE_UNTRACED.cast_unsigned()),
                    ..call
                })?;
            }
            (SECCOMP, _) | (PRCTL, libc::PR_SET_SECCOMP) => self.confine_unknown(id),
            _ => {}
        }
        self.resume(id, Resume::Run(0))
    }

    /// Resumes a 32-bit thread after a signal or a freeze. A call that was interrupted is restarted, unless a signal
    /// handler runs.
    pub(in crate::trace) fn resume_32_bit(&mut self, id: Tid, signal: i32) -> Handled {
        const CLOSE: i32 = 6;
        const RESTART_UNLESS_HANDLED: i64 = -514;
        let now = id.registers()?;
        if int(now.rax) == -libc::EINTR && int(now.orig_rax) >= 0 && int(now.orig_rax) != CLOSE {
            id.set_registers(&Registers { rax: RESTART_UNLESS_HANDLED.cast_unsigned(), ..now })?;
        }
        self.resume(id, Resume::Run(signal))
    }
}
