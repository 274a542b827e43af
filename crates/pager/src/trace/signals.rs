//! Signals and freezes. Tracing lets both interrupt a call that they otherwise would not, and the tenant must not see that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};

use super::{Handled, Hitch, Phase, Tracer};
use crate::abi::PAGE;
use crate::proc;
use crate::table::{CHUNK_PAGES, Table};

const INTERRUPTED: i64 = -4;
const RESTART_AS_HANDLER_SAYS: i64 = -512;
const RESTART_UNLESS_HANDLED: i64 = -514;
/// The length of the `syscall` instruction.
const CALL_BYTES: u64 = 2;
/// How many pages are asked for at a time before a core dump.
const GATHER_PAGES: usize = 256;

/// A blocking call that was cut short, and is being made again for the rest of its bytes or of its time.
pub struct Rest {
    /// As the tenant will find them, with the result so far.
    registers: Registers,
    /// For a wait, when it ends. When it began is not known, so its time counts from its first interruption.
    deadline: Option<Instant>,
    entered: bool,
}

/// The registers with which a thread that is stopped in a call makes it again.
pub(super) fn again(registers: Registers) -> Registers {
    Registers { rip: registers.rip - CALL_BYTES, rax: registers.orig_rax, orig_rax: u64::MAX, ..registers }
}

pub(super) fn dumps_core(signal: i32) -> bool {
    use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ};
    [SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS].contains(&signal)
}

impl Tracer {
    /// Lets a thread go on from a signal, or from a freeze if `signal` is zero.
    pub(super) fn resume_interrupted(&mut self, id: Tracee, signal: i32) -> Handled {
        if dumps_core(signal) && proc::leaves_to_default(id, signal) {
            match proc::leads_namespace(id) {
                // The kernel shields it from signals, and while it is traced even from a fault, which would recur for ever.
                true if id.has_faulted() => return Ok(id.signal_process(libc::SIGKILL)?),
                false if proc::core_limit(id) > 0 => return self.dump_core(id, signal),
                _ => {}
            }
        }
        if let Phase::Dumping { .. } = self.thread(id).phase {
            self.release(id);
        }
        let mut registers = id.registers()?;
        let (call, result) = (registers.orig_rax.cast_signed(), registers.rax.cast_signed());
        let is_short = result > 0 && registers.rax < registers.rdx;
        let is_unseen = || signal == 0 || proc::ignores(id, signal);
        let timeout_ms = u32::try_from(registers.r10 & u64::from(u32::MAX)).map_or(0, u32::cast_signed);
        match call {
            libc::SYS_write | libc::SYS_sendto if is_short && proc::is_stream(id, registers.rdi) && is_unseen() => {
                return self.do_rest(id, registers, None);
            }
            // Starting afresh at each of a stream of signals would starve an event loop's timers.
            libc::SYS_epoll_wait | libc::SYS_epoll_pwait if result == INTERRUPTED && timeout_ms > 0 && is_unseen() => {
                let timeout = Duration::from_millis(timeout_ms.cast_unsigned().into());
                return self.do_rest(id, registers, Some(Instant::now() + timeout));
            }
            0.. if result == INTERRUPTED && call != libc::SYS_close => {
                registers.rax = RESTART_UNLESS_HANDLED.cast_unsigned();
                id.set_registers(&registers)?;
            }
            _ => {}
        }
        self.resume(id, Resume::Run(signal))
    }

    fn do_rest(&mut self, id: Tracee, registers: Registers, deadline: Option<Instant>) -> Handled {
        let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        id.set_registers(&again(match left {
            Some(left) => Registers { r10: u64::try_from(left.as_micros().div_ceil(1000)).unwrap_or(0), ..registers },
            None => Registers { rsi: registers.rsi + registers.rax, rdx: registers.rdx - registers.rax, ..registers },
        }))?;
        self.thread(id).phase = Phase::Finishing(Box::new(Rest { registers, deadline, entered: false }));
        self.resume(id, Resume::UntilCallExit)
    }

    /// The call ends as it would have natively: when it is done, at an error, or at a signal that has an effect.
    pub(super) fn follow_rest(&mut self, id: Tracee, stop: Stop) -> Handled {
        let Phase::Finishing(rest) = &mut self.thread(id).phase else { return Ok(()) };
        let (mut registers, deadline) = (rest.registers, rest.deadline);
        match stop {
            // The kernel reports this call's entry in the same way as its exit.
            Stop::CallExit if std::mem::replace(&mut rest.entered, true) => {
                let result = id.registers()?.rax.cast_signed();
                let goes_on = if deadline.is_some() {
                    registers.rax = result.cast_unsigned();
                    result == INTERRUPTED
                } else {
                    registers.rax += result.max(0).cast_unsigned();
                    registers.rax < registers.rdx && (result > 0 || result == RESTART_AS_HANDLER_SAYS)
                };
                if goes_on {
                    return self.do_rest(id, registers, deadline);
                }
            }
            Stop::Signal(signal) if !proc::ignores(id, signal) => {}
            Stop::GroupStop(_) => {}
            _ => return self.resume(id, Resume::UntilCallExit),
        }
        id.set_registers(&Registers { orig_rax: u64::MAX, ..registers })?;
        self.thread(id).phase = Phase::Running;
        self.dispatch(id, stop)
    }

    /// The kernel does not wait for a page while it dumps core. So the other threads are stopped and all pages are
    /// brought in first, past the cap, unless they exceed the limit on cores or half of the machine's free memory.
    fn dump_core(&mut self, id: Tracee, signal: i32) -> Handled {
        let Some(image) = self.image(id) else { return self.resume(id, Resume::Run(signal)) };
        if image.owner.is_some_and(|owner| owner != id) {
            return Err(Hitch::Wait);
        }
        let space = Arc::clone(&image.space);
        if !matches!(self.thread(id).phase, Phase::Dumping { .. }) {
            let bytes = missing(&space.table(), 0).count() as u64 * PAGE;
            if bytes > proc::core_limit(id).min(proc::available_bytes() / 2) {
                return self.resume(id, Resume::Run(signal));
            }
            let sharers =
                self.threads.iter().filter(|(other, thread)| **other != id && thread.image == Some(space.place));
            sharers.for_each(|(other, _)| drop(other.interrupt()));
            self.thread(id).phase = Phase::Dumping { asked: Vec::new() };
        }
        self.pause_eviction(id, &space)?;
        let Phase::Dumping { asked } = &mut self.thread(id).phase else { return Ok(()) };
        let table = space.table();
        let next = missing(&table, asked.first().copied().unwrap_or(0)).next();
        if next.is_some_and(|page| asked.contains(&page)) {
            return Err(Hitch::Wait);
        }
        *asked = next.into_iter().flat_map(|page| missing(&table, page)).take(GATHER_PAGES).collect();
        let wanted = asked.clone();
        drop(table);
        if wanted.is_empty() {
            return self.resume(id, Resume::Run(signal));
        }
        wanted.into_iter().for_each(|page| self.pager.request(&space, page));
        self.progressed = true;
        Err(Hitch::Wait)
    }

    /// Whether another thread of this one's address space is about to dump core.
    pub(super) fn is_witness(&self, id: Tracee) -> bool {
        let owner = self.threads[&id].image.and_then(|place| self.images.get(&place)?.owner);
        owner.is_some_and(|owner| {
            owner != id && self.threads.get(&owner).is_some_and(|thread| matches!(thread.phase, Phase::Dumping { .. }))
        })
    }
}

/// The pages from `first` on that have contents and are not local.
pub(super) fn missing(table: &Table, first: u64) -> impl Iterator<Item = u64> {
    let chunks = std::iter::successors(table.next_chunk(first / CHUNK_PAGES), |chunk| table.next_chunk(chunk + 1));
    chunks.flat_map(move |chunk| first.max(chunk * CHUNK_PAGES)..(chunk + 1) * CHUNK_PAGES).filter(|page| {
        let entry = table.get(*page);
        entry.slot.is_some() && !entry.is_local()
    })
}
