//! Signals and freezes. Tracing lets both interrupt a call that they otherwise would not, and the tenant must not see that.

use std::sync::Arc;

use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};

use super::{Handled, Hitch, Phase, Tracer, proc};
use crate::abi::PAGE;
use crate::table::{CHUNK_PAGES, State, Table};

const RESTART_AS_HANDLER_SAYS: i64 = -512;
const RESTART_UNLESS_HANDLED: i64 = -514;
/// The length of the `syscall` instruction.
const CALL_BYTES: u64 = 2;
/// How many pages are asked for at a time before a core dump.
const GATHER_PAGES: usize = 256;

/// A blocking write that was cut short, and is being made again for the rest of its bytes.
pub struct Rest {
    /// As the tenant will find them, with the count so far.
    registers: Registers,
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
        if dumps_core(signal) && proc::leaves_to_default(id, signal) && proc::core_limit(id) > 0 {
            return self.dump_core(id, signal);
        }
        if let Phase::Dumping { .. } = self.thread(id).phase {
            self.release(id);
        }
        let mut registers = id.registers()?;
        let (call, result) = (registers.orig_rax.cast_signed(), registers.rax.cast_signed());
        // Calls such as `epoll_wait` start again unless a handler runs.
        if result == i64::from(-libc::EINTR) && call >= 0 && call != libc::SYS_close {
            registers.rax = RESTART_UNLESS_HANDLED.cast_unsigned();
            id.set_registers(&registers)?;
        }
        let is_short =
            matches!(call, libc::SYS_write | libc::SYS_sendto) && (1..registers.rdx).contains(&registers.rax);
        if is_short && result > 0 && proc::is_stream(id, registers.rdi) && (signal == 0 || proc::ignores(id, signal)) {
            return self.write_rest(id, registers);
        }
        self.resume(id, Resume::Run(signal))
    }

    fn write_rest(&mut self, id: Tracee, registers: Registers) -> Handled {
        let done = registers.rax;
        id.set_registers(&again(Registers { rsi: registers.rsi + done, rdx: registers.rdx - done, ..registers }))?;
        self.thread(id).phase = Phase::Writing(Box::new(Rest { registers, entered: false }));
        self.resume(id, Resume::UntilCallExit)
    }

    /// The write ends as it would have natively: when it is whole, at an error, or at a signal that has an effect.
    pub(super) fn follow_write(&mut self, id: Tracee, stop: Stop) -> Handled {
        let Phase::Writing(rest) = &mut self.thread(id).phase else { return Ok(()) };
        let mut registers = rest.registers;
        match stop {
            // The kernel reports this call's entry in the same way as its exit.
            Stop::CallExit if std::mem::replace(&mut rest.entered, true) => {
                let result = id.registers()?.rax.cast_signed();
                registers.rax += result.max(0).cast_unsigned();
                if registers.rax < registers.rdx && (result > 0 || result == RESTART_AS_HANDLER_SAYS) {
                    return self.write_rest(id, registers);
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
fn missing(table: &Table, first: u64) -> impl Iterator<Item = u64> {
    let chunks = std::iter::successors(table.next_chunk(first / CHUNK_PAGES), |chunk| table.next_chunk(chunk + 1));
    chunks.flat_map(move |chunk| first.max(chunk * CHUNK_PAGES)..(chunk + 1) * CHUNK_PAGES).filter(|page| {
        let entry = table.get(*page);
        entry.slot.is_some() && !matches!(entry.state(), State::Resident | State::Pinned)
    })
}
