//! Moves a resumed call to a second descriptor of its file, because another thread is about to close the first. The
//! call's own thread makes that descriptor, and closes it when the call ends.

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Stop};
use fatewire_sys::thread::Tid;
use libc::{SYS_close, SYS_fcntl};

use super::state::{Alias, Argument, Descriptors};
use crate::calls::outcome::Handled;
use crate::calls::registers::int;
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
        self.census.thread(id).sleep = None;
        self.insert_call(id, stop, closing(fd, after), after)
    }
}
