//! Resumes threads after signals and freezes, and prepares core dumps.
//!
//! Under ptrace, a freeze or an ignored signal interrupts a blocking call that would otherwise have continued. The
//! program must not see that.

use std::sync::Arc;

use fatewire_paging::abi::PAGE;
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::{ALL, CALL_BYTES};
use crate::calls::remainder::{INTERRUPTED, RESTART_AS_HANDLER_SAYS, RESTART_UNLESS_HANDLED};
use crate::calls::signals::{SignalSets, dumps_core, is_unseen};
use crate::trace::Tracer;
use crate::trace::thread::Phase;

/// Whether a thread is about to take a SIGSTOP from inside the namespace whose pid 1 it is. The kernel drops that only if it
/// is untraced. A sender outside has no id there.
fn is_shielded(id: Tid, signal: i32) -> bool {
    signal == libc::SIGSTOP && id.signal_sender().is_ok_and(|sender| sender != 0) && proc::leads_namespace(id)
}

fn forbid_dump(id: Tid) -> rustix::io::Result<Rlimit> {
    // This limit, unlike zero, also stops a dump into a pipe.
    prlimit(Pid::from_raw(id.0), Resource::Core, Rlimit { current: Some(1), maximum: Some(1) })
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
        // The thread is about to make a call, which may be the kernel's restart of one that began long ago.
        if registers.orig_rax.cast_signed() < 0 && registers.rcx == registers.rip.wrapping_add(CALL_BYTES) {
            let rax = RESTART_AS_HANDLER_SAYS.cast_unsigned();
            let begun = Registers { orig_rax: registers.rax, rax, rip: registers.rcx, ..registers };
            registers = if signal == 0 && self.threatened(id, &begun).is_some() { begun } else { registers };
        }
        // The kernel would look at the action again, which another thread may have changed by then.
        let signal = if signal != 0 && (is_unseen(id, signal) || is_shielded(id, signal)) { 0 } else { signal };
        let (call, result) = (registers.orig_rax.cast_signed(), registers.rax.cast_signed());
        // The `syscall` instruction leaves its return address in rcx. If rip differs, the kernel has already set up a
        // signal handler, and the call is over.
        if signal == 0 && call >= 0 && registers.rcx == registers.rip {
            let mut ended = self.end_if_closed(id, registers, self.sampled_file(id, &registers))?;
            if ended.is_none() && self.begin_rest(id, registers)? {
                return self.resume(id, Resume::UntilCallExit);
            }
            if ended.is_none() && self.threatened(id, &registers).is_some() {
                ended = Some(self.cut_off(id, registers, true)?);
            }
            if let Some(ended) = ended {
                id.set_registers(&ended)?;
                self.keep_only_exit_word(id);
                self.clear_for_closes(id);
                return self.resume(id, Resume::Run(signal));
            }
        }
        self.clear_for_closes(id);
        if call >= 0 && result == INTERRUPTED && call != libc::SYS_close {
            registers.rax = RESTART_UNLESS_HANDLED.cast_unsigned();
            id.set_registers(&registers)?;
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
        self.dispatch(id, Stop::Killed(signal))
    }

    /// Must be called before a stopped thread goes on, since it will take any signal that is pending for its process.
    ///
    /// An ignored one has woken another thread, whose call would then return early with no stop at which to resume it.
    /// So the threads that are awake are interrupted.
    pub(in crate::trace) fn catch_woken_threads(&self, id: Tid) {
        if !id.has_shared_signal() {
            return;
        }
        let signals = SignalSets::of(id);
        if !signals.is_alone && signals.shared & signals.ignored != 0 {
            let is_running = |id: &Tid| self.census.is_running(*id);
            for other in proc::threads(id).into_iter().filter(|other| *other != id && is_running(other)) {
                if matches!(proc::state(other), Some('R' | 'D')) {
                    // It fails only for a thread that has gone.
                    let _ = other.interrupt();
                }
            }
        }
    }

    /// Prepares a core dump. The kernel does not wait for remote pages while it dumps, so the other threads are stopped
    /// and every page is fetched first, beyond the cap. If the pages exceed half of the host's
    /// available memory, there is no dump, since it would have zeros in their place.
    pub(in crate::trace) fn dump_core(&mut self, id: Tid, signal: i32) -> Handled {
        let Some(image) = self.census.image(id) else { return self.resume(id, Resume::Run(signal)) };
        if image.owner.is_some_and(|owner| owner != id) {
            return Err(Unhandled::Wait);
        }
        let space = Arc::clone(&image.space);
        if !matches!(self.census.thread(id).phase, Phase::Dumping) {
            let private = space.remote_pages(ALL, usize::MAX);
            let bytes = (private + self.remote_shared_pages(id)) as u64 * PAGE;
            if bytes > proc::available_bytes() / 2 {
                let outcome = match forbid_dump(id) {
                    Ok(_) => "no core is dumped: ",
                    Err(_) => "a core dump has zeros: ",
                };
                self.say_once("its remote pages exceed half of the available memory".into(), outcome);
                return self.resume(id, Resume::Run(signal));
            }
            let sharers =
                self.census.threads.iter().filter(|(other, thread)| **other != id && thread.image == Some(space.place));
            for (other, _) in sharers {
                let _ = other.interrupt();
            }
            self.census.thread(id).phase = Phase::Dumping;
        }
        self.census.pause_eviction(id, &space)?;
        self.guard_all_shared(id)?;
        let gathered = space.gather(&mut self.census.thread(id).gathering);
        self.progressed |= self.census.thread(id).gathering.has_advanced;
        gathered?;
        self.resume(id, Resume::Run(signal))
    }

    /// Tells the user if an exiting thread has dumped core with no stop at which to fetch its pages.
    pub(in crate::trace) fn check_dump(&mut self, id: Tid) {
        let Some(space) = self.census.space(id) else { return };
        if self.census.thread(id).confinement.is_any()
            && proc::has_dumped_core(id)
            && space.remote_pages(ALL, 1) + self.remote_shared_pages(id) > 0
        {
            let reason = "a seccomp filter killed its process before its remote pages could be fetched";
            self.say_once(reason.into(), "a core dump has zeros: ");
        }
    }
}
