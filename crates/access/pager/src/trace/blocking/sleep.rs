//! A sample of a sleeping thread. See [`super::sleepers`].

use std::time::Instant;

use fatewire_sys::proc::{self, word_after};
use fatewire_sys::ptrace::Registers;
use fatewire_sys::thread::Tid;

use super::state::CallsFile;
use crate::calls::inspect::parse_call;

/// A sample of a sleeping thread: when it was taken, and the thread's counts of context switches and of reads and
/// writes.
#[derive(Clone, Copy)]
pub struct Sleep {
    pub(super) seen: Instant,
    pub(super) switches: u64,
    pub(super) transfers: Option<u64>,
    /// The call in which it slept, if that can be read.
    pub(super) call: Option<Call>,
    pub(super) file: Option<CallsFile>,
    /// Whether the descriptor was seen to have lost `file` during this very sleep.
    pub(super) saw_close: bool,
    /// Whether this is known to be the last sleep before the thread's ptrace stop, though a wait in the gate comes between.
    pub is_sealed: bool,
}

/// A call's number, its six arguments, and the thread's stack pointer and instruction pointer.
pub type Call = [u64; 9];

impl Sleep {
    /// Samples a thread that has had this many context switches, unless it has just woken.
    pub(super) fn of(id: Tid, switches: u64, former: Option<Self>) -> Option<Self> {
        // Count first, so that a call that ends in between cannot be taken for the next.
        let transfers = transfers(id);
        let call = match proc::read(id, "syscall") {
            Ok(text) => Some(parse_call(&text)?),
            Err(_) => None,
        };
        // A read or write may have slept many times, and its descriptor may have been closed since the first.
        let is_same = |former: &Self| (former.call, former.transfers) == (call, transfers) && former.is_counted();
        let current = || call.and_then(|call| CallsFile::of(id, call[0].cast_signed(), call[1]));
        let file = former.filter(is_same).and_then(|former| former.file).or_else(current);
        Some(Self { seen: Instant::now(), switches, transfers, call, file, saw_close: false, is_sealed: false })
    }

    /// Looks at the descriptor of a thread that is still in this sleep, if the end of its call would not show.
    pub(super) fn watch_file(&mut self, id: Tid) {
        let Some((call, file)) = self.call.zip(self.file).filter(|_| !self.is_counted()) else { return };
        // Check the sleep last, because the thread may wake and close the descriptor itself.
        self.saw_close = self.saw_close || (file.is_lost(id, call[1]) && switches(id) == Some((self.switches, true)));
    }

    /// Allows for a ptrace stop that has come before the one at which the sample is needed.
    pub fn overlook_stop(&mut self) {
        self.switches += 1;
    }

    /// Whether the end of its call shows in `transfers`.
    pub(super) fn is_counted(&self) -> bool {
        self.transfers.is_some() && self.call.is_some_and(|call| own_transfers(call[0]) > 0)
    }

    /// Whether nothing shows that the thread has begun another call before the one that has these registers.
    pub(super) fn fits(&self, id: Tid, now: &Registers) -> bool {
        let call = [now.orig_rax, now.rdi, now.rsi, now.rdx, now.r10, now.r8, now.r9, now.rsp, now.rip];
        self.call.is_none_or(|sampled| sampled == call)
            && transfers(id) <= self.transfers.map(|transfers| transfers + own_transfers(now.orig_rax))
    }

    /// Whether the thread has not slept again. The ptrace stop itself adds one context switch.
    pub(super) fn is_last(&self, id: Tid) -> bool {
        self.is_sealed || switches(id).is_some_and(|(switches, _)| switches == self.switches + 1)
    }
}

/// How much a call with this number adds to a thread's [`transfers`].
pub fn own_transfers(number: u64) -> u64 {
    use libc::{SYS_preadv2, SYS_pwritev2, SYS_read, SYS_readv, SYS_write, SYS_writev};
    match number.cast_signed() {
        libc::SYS_sendfile => 2,
        call => [SYS_read, SYS_readv, SYS_preadv2, SYS_write, SYS_writev, SYS_pwritev2].contains(&call).into(),
    }
}

/// How often a thread has given up its core, and whether it is in an interruptible sleep.
pub fn switches(id: Tid) -> Option<(u64, bool)> {
    let status = proc::read(id, "status").ok()?;
    Some((word_after(&status, "voluntary_ctxt_switches:")?.parse().ok()?, word_after(&status, "State:")? == "S"))
}

/// How many reads and writes a thread has finished.
pub fn transfers(id: Tid) -> Option<u64> {
    let counts = proc::read(id, "io").ok()?;
    ["syscr:", "syscw:"].iter().map(|name| word_after(&counts, name)?.parse::<u64>().ok()).sum()
}
