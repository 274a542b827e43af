//! Resumes threads after signals and freezes.
//!
//! Under ptrace, a freeze or an ignored signal interrupts a blocking call that would otherwise have continued. The
//! program must not see that.

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::dumps::forbid_dump;
use super::sleepers::sampled_file;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::{CALL_BYTES, again, is_restarting};
use crate::calls::remainder::{INTERRUPTED, RESTART_AS_HANDLER_SAYS, RESTART_UNLESS_HANDLED};
use crate::calls::signals::{dumps_core, is_unseen};
use crate::trace::Tracer;
use crate::trace::thread::Phase;

/// Whether a thread is about to take a SIGSTOP from inside the namespace whose pid 1 it is. The kernel drops that only if it
/// is untraced. A sender outside has no id there.
fn is_shielded(id: Tid, signal: i32) -> bool {
    signal == libc::SIGSTOP && id.signal_sender().is_ok_and(|sender| sender != 0) && proc::leads_namespace(id)
}

/// Whether a thread that has stopped with these registers is in no call, or in one that the kernel restarts exactly.
fn is_left_to_kernel(now: &Registers) -> bool {
    use libc::{SYS_futex, SYS_nanosleep, SYS_rt_sigprocmask, SYS_sched_yield, SYS_tgkill, SYS_wait4, SYS_waitid};
    let calls = [SYS_futex, SYS_nanosleep, SYS_rt_sigprocmask, SYS_sched_yield, SYS_tgkill, SYS_wait4, SYS_waitid];
    now.orig_rax.cast_signed() < 0 || calls.contains(&now.orig_rax.cast_signed())
}

/// Whether a thread with these registers has been interrupted in a call that the kernel is about to restart, and that is no wait for a child.
fn is_plain_sleep(now: &Registers) -> bool {
    let call = now.orig_rax.cast_signed();
    call >= 0 && now.rcx == now.rip && is_restarting(now) && ![libc::SYS_wait4, libc::SYS_waitid].contains(&call)
}

/// Makes a thread's next instruction raise `signal`, since it must run none of its own once it is untraced.
fn aim_at_fault(id: Tid, signal: i32) -> std::io::Result<()> {
    const NO_ADDRESS: u64 = 1 << 63;
    let code = match signal {
        libc::SIGILL => 0x0B0F, // ud2
        libc::SIGFPE => 0xF1F7, // div ecx
        libc::SIGTRAP => 0xCC,  // int3
        libc::SIGBUS => 0x50,   // push rax
        _ => return id.set_registers(&Registers { rip: u64::MAX, ..id.registers()? }),
    };
    let rip = proc::layout(id)?.vdso;
    id.swap_word(rip, code)?;
    id.set_registers(&Registers { rip, rcx: 0, rsp: NO_ADDRESS, ..id.registers()? })
}

impl Tracer {
    /// Lets a thread go on from a signal, or from a freeze if `signal` is zero.
    pub(in crate::trace) fn resume_interrupted(&mut self, id: Tid, signal: i32) -> Handled {
        if dumps_core(signal) && proc::leaves_to_default(id, signal) {
            match proc::leads_namespace(id) {
                true if id.has_faulted() => return self.end_faulty_init(id, signal),
                false if proc::core_limit(id) > 0 => return self.dump_core(id, signal),
                _ => {}
            }
        }
        if let Phase::Dumping = self.census.thread(id).phase {
            self.release(id);
        }
        let mut registers = id.registers()?;
        if self.blocking.locks.must_repeat(&self.census, id, &registers)? {
            registers = again(registers);
            id.set_registers(&registers)?;
        }
        // The thread is about to make a call, which may be the kernel's restart of one that began long ago.
        if registers.orig_rax.cast_signed() < 0 && registers.rcx == registers.rip.wrapping_add(CALL_BYTES) {
            let rax = RESTART_AS_HANDLER_SAYS.cast_unsigned();
            let begun = Registers { orig_rax: registers.rax, rax, rip: registers.rcx, ..registers };
            registers = if signal == 0 && self.blocking.threatened(id, &begun).is_some() { begun } else { registers };
        }
        // Finding the action takes longer than the rest of the stop. If no call has to be resumed, the kernel can do that.
        let is_unchecked = self.control.gate.is_none() && is_left_to_kernel(&registers);
        self.census.thread(id).unchecked_signal = if is_unchecked { signal } else { 0 };
        // Otherwise it would look at the action again, which another thread may have changed by then.
        let is_dropped = signal != 0 && ((!is_unchecked && is_unseen(id, signal)) || is_shielded(id, signal));
        let signal = if is_dropped { 0 } else { signal };
        let (call, result) = (registers.orig_rax.cast_signed(), registers.rax.cast_signed());
        // The `syscall` instruction leaves its return address in rcx. If rip differs, the kernel has already set up a
        // signal handler, and the call is over.
        if signal == 0 && call >= 0 && registers.rcx == registers.rip {
            let mut ended = self.end_if_closed(id, registers, sampled_file(&self.census, id, &registers))?;
            if ended.is_none() && self.begin_rest(id, registers)? {
                return self.resume(id, Resume::UntilCallExit);
            }
            if ended.is_none() && self.blocking.threatened(id, &registers).is_some() {
                ended = Some(self.cut_off(id, registers, true)?);
            }
            if let Some(ended) = ended {
                id.set_registers(&ended)?;
                self.keep_only_exit_word(id);
                self.blocking.clear_for_closes(id);
                return self.resume(id, Resume::Run(signal));
            }
        }
        self.blocking.clear_for_closes(id);
        if call >= 0 && result == INTERRUPTED && call != libc::SYS_close {
            registers.rax = RESTART_UNLESS_HANDLED.cast_unsigned();
            id.set_registers(&registers)?;
        }
        if signal == 0
            && is_plain_sleep(&registers)
            && self.census.is_running(id)
            && let Some(reaping) = self.next_reaping(id, registers)
        {
            return self.insert_call(id, Stop::Paused, reaping, registers);
        }
        self.resume(id, Resume::Run(signal))
    }

    /// Ends pid 1 of a namespace, which the kernel spares from its own faults for as long as it is traced.
    fn end_faulty_init(&mut self, id: Tid, signal: i32) -> Handled {
        // A dump would lack the remote pages.
        if (proc::core_limit(id) > 0 && forbid_dump(id).is_err()) || aim_at_fault(id, signal).is_err() {
            return Ok(id.signal_process(libc::SIGKILL)?);
        }
        // The kernel takes no handler for a fault whose signal is blocked.
        id.swap_signal_mask(u64::MAX)?;
        id.detach(0)?;
        Err(Unhandled::Anew(Stop::Killed(signal)))
    }
}
