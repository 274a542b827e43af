//! Handles the calls that close descriptors.
//!
//! A blocked call keeps its file when another thread closes the descriptor. But an interruption drops the file, and a
//! restart or a remainder looks up the number again. So a close first interrupts each call on its descriptor, and waits
//! until that call has moved to an [`Alias`](super::state::Alias).
//!
//! A `close` that lingers cannot be resumed at all, so it gets a [shield](super::shield).
#![allow(non_upper_case_globals, reason = "libc names the calls so")]

use fatewire_gate::Unfinished;
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;
use libc::{SYS_close, SYS_close_range, SYS_dup2, SYS_dup3};

use super::state::{Argument, Close, Descriptors};
use crate::calls::descriptor::{Closable, holds_lock};
use crate::calls::inspect::parse_call;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::int;
use crate::trace::Tracer;
use crate::trace::attach::evictor::has_launcher_copies;
use crate::trace::thread::{Phase, Thread};

/// The most threads that are looked at in one attempt, since the tracer must stay ready to freeze.
const BATCH: usize = 32;

/// The descriptors that a call would close for all the threads of its process.
fn closed_by(call: &Registers) -> Option<Descriptors> {
    let [first, second, third] = [call.rdi, call.rsi, call.rdx].map(|register| int(register).cast_unsigned());
    match call.orig_rax.cast_signed() {
        SYS_close => Some(first..=first),
        SYS_dup2 | SYS_dup3 if first != second => Some(second..=second),
        SYS_close_range if third == 0 => Some(first..=second),
        _ => None,
    }
}

impl Tracer {
    pub(in crate::trace) fn enter_close(&mut self, id: Tid) -> Handled {
        if has_launcher_copies(&mut self.census, &self.control, id) {
            return Err(Unhandled::Wait);
        }
        let call = id.registers()?;
        let Some(descriptors) = closed_by(&call) else { return self.resume(id, Resume::Run(0)) };
        if let Some(handled) = self.close_kept_alias(id, call, &descriptors) {
            return handled;
        }
        let kind = if descriptors.start() == descriptors.end() {
            Closable::of(id, (*descriptors.start()).into())
        } else {
            Some(Closable::Unknown)
        };
        if !self.blocking.closes.contains_key(&id) && !self.census.is_alone(id) {
            let left = self.possible_users(id, kind, *descriptors.start());
            self.blocking.closes.insert(id, Close { descriptors: descriptors.clone(), left, awaited: Vec::new() });
        }
        if let Some(mut close) = self.blocking.closes.remove(&id) {
            self.progressed |= !close.left.is_empty();
            close.awaited.extend(close.left.drain(close.left.len().saturating_sub(BATCH)..));
            // The program does not know of an alias, so for it that number is not open.
            let has_it = |other: &Tid| self.alias_of(*other) == Some(*descriptors.start());
            if call.orig_rax.cast_signed() == SYS_close && close.awaited.iter().any(has_it) {
                return self.answer(id, call, -libc::EBADF);
            }
            close.awaited.retain(|other| self.interrupt_user(*other, &descriptors));
            if !close.left.is_empty() || !close.awaited.is_empty() {
                self.blocking.closes.insert(id, close);
                return Err(Unhandled::Wait);
            }
        }
        let may_linger = kind.is_some_and(|kind| kind.may_linger(id, *descriptors.start()));
        if may_linger { self.shield(id) } else { self.resume(id, Resume::Run(0)) }
    }

    /// The other threads that may be blocked in a call on a descriptor, which has no `kind` if it is a regular file.
    fn possible_users(&self, id: Tid, kind: Option<Closable>, fd: u32) -> Vec<Tid> {
        let process = self.census.threads[&id].process;
        let copies = |it: &Thread| it.process == process && it.noted_files.is_some_and(|noted| noted.copies(fd));
        let mut users = match kind {
            Some(kind) if kind.may_block(id, fd) => proc::threads(id),
            None if self.blocking.has_copied => {
                // An alias may have to stay open, and would keep its file's own lock for good.
                let is_user = |it: &Thread| copies(it) && !holds_lock(id, fd.into(), &[" FLOCK ", " OFDLCK "]);
                self.census.threads.iter().filter(|(_, it)| is_user(it)).map(|(id, _)| *id).collect()
            }
            _ => Vec::new(),
        };
        users.retain(|other| *other != id);
        users
    }

    /// Interrupts a thread that may be in a call on one of these descriptors, and returns whether a close must wait for it.
    fn interrupt_user(&self, id: Tid, descriptors: &Descriptors) -> bool {
        match self.census.threads.get(&id).map(|thread| &thread.phase) {
            Some(Phase::Finishing(rest)) if Argument::among(&rest.registers, descriptors).is_some() => {
                !rest.is_in_remainder() || id.interrupt().is_ok()
            }
            Some(Phase::Shielded(shielded)) => shielded.after.is_some(),
            Some(Phase::Running) if !self.census.is_execing(id) => {
                let uses = |call: [u64; 9]| Argument::find(call[0], [call[1], call[2], call[3]], descriptors).is_some();
                // Only the lookout shows the call of a thread that is running, and it is quicker to ask of any other.
                let is_among = |call: Unfinished| call.descriptors().any(|fd| descriptors.contains(&fd));
                let uses_now =
                    || self.control.lookout.is_none() || self.control.unfinished_call(id).is_some_and(is_among);
                let may_use = |text: String| {
                    if text.starts_with("running") { uses_now() } else { parse_call(&text).is_some_and(uses) }
                };
                (!self.control.notes_every_call() || uses_now())
                    && proc::read(id, "syscall").is_ok_and(may_use)
                    && id.interrupt().is_ok()
            }
            _ => false,
        }
    }
}
