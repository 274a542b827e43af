//! Moves a resumed call to a second descriptor of its file, because another thread is about to close the first. The
//! call's own thread makes that descriptor, and closes it when the call ends.

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Stop, Tracee};
use fatewire_sys::thread::Tid;
use libc::{SYS_close, SYS_fcntl};

use super::state::{Alias, Argument, Descriptors, KeptAlias};
use crate::calls::descriptor::file_id;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::{again, int};
use crate::trace::Tracer;
use crate::trace::thread::Phase;

/// An alias gets no lower number than this, or than half of the limit on open files, because a program may count on
/// getting the lowest free number.
const NUMBER_MIN: u64 = 512;

fn closing(fd: u64, call: Registers) -> Registers {
    Registers { orig_rax: SYS_close.cast_unsigned(), rdi: fd, ..call }
}

impl Tracer {
    /// The call that makes an alias of `argument` outside `avoided`, if the thread's filters allow one.
    pub(super) fn duplication(
        &self,
        id: Tid,
        mut call: Registers,
        argument: Argument,
        avoided: &Descriptors,
    ) -> Option<Registers> {
        let limit = proc::limits(id, ["Max open files"])[0].map_or(0, |[soft, _]| soft);
        let (usual, fd) = (NUMBER_MIN.min(limit / 2), *argument.of(&mut call));
        // One descriptor needs no avoiding, since it is open.
        let rdx = if avoided.start() == avoided.end() { usual } else { usual.max(u64::from(*avoided.end()) + 1) };
        let rsi = libc::F_DUPFD_CLOEXEC.cast_unsigned().into();
        let duplication = Registers { orig_rax: SYS_fcntl.cast_unsigned(), rdi: fd, rsi, rdx, ..call };
        let allows = |other| self.census.threads[&id].confinement.allows_instead(other, &call);
        (rdx < limit && allows(&duplication) && allows(&closing(rdx, call))).then_some(duplication)
    }

    /// The number of the alias that a thread's call is using.
    pub(super) fn alias_of(&self, id: Tid) -> Option<u32> {
        let Phase::Finishing(rest) = &self.census.threads.get(&id)?.phase else { return None };
        Some(int(*rest.alias?.argument.of(&mut { rest.registers })).cast_unsigned())
    }

    /// Has a thread whose call has ended close its alias, and then return with `after`. A signal for which it is stopped
    /// is delivered afterwards.
    pub(super) fn close_alias(&mut self, id: Tid, stop: Stop, alias: Alias, mut after: Registers) -> Handled {
        let fd = std::mem::replace(alias.argument.of(&mut after), alias.given);
        if !self.blocking.locks.begin_close(&mut self.census, &self.control, id, fd) {
            id.set_registers(&after)?;
            return Err(Unhandled::Anew(stop));
        }
        self.census.thread(id).sleep = None;
        self.insert_call(id, stop, closing(fd, after), after)
    }

    /// Handles the entry to a call that closes `descriptors`, if it concerns a kept alias. A `close` of another descriptor of
    /// that file releases its locks anyway, so the alias goes just before.
    pub(super) fn close_kept_alias(&mut self, id: Tid, call: Registers, descriptors: &Descriptors) -> Option<Handled> {
        let (process, is_close) = (self.census.thread(id).process, call.orig_rax.cast_signed() == SYS_close);
        let kept = &mut self.census.image(id)?.kept_aliases;
        let is_among = |it: &KeptAlias| it.process == process && descriptors.contains(&it.fd);
        let is_open = |it: &KeptAlias| it.process == process && file_id(id, it.fd.into()) == Some(it.file);
        if is_close && kept.iter().any(|it| is_among(it) && is_open(it)) {
            // For the program, that number is not open.
            return Some(self.answer(id, call, -libc::EBADF));
        }
        kept.retain(|it| !is_among(it));
        let file = (is_close && !kept.is_empty()).then(|| file_id(id, call.rdi))??;
        let alias = kept.swap_remove(kept.iter().position(|it| it.file == file && is_open(it))?);
        Some(self.substitute(id, closing(alias.fd.into(), call), again(call)))
    }
}
