//! What a signal would do to a thread.

use fatewire_sys::proc;
use fatewire_sys::thread::Tid;

/// A thread's signals, as sets with a bit for each.
pub struct SignalSets {
    /// The signals that would be discarded if the process were not traced.
    pub ignored: u64,
    /// The pending, unblocked signals of the thread (`own`) and of its process (`shared`).
    own: u64,
    pub shared: u64,
    pub is_alone: bool,
}

impl SignalSets {
    pub fn of(id: Tid) -> Self {
        let status = proc::read(id, "status").unwrap_or_default();
        let field = |name| proc::word_after(&status, name);
        let set = |name| field(name).and_then(|bits| u64::from_str_radix(bits, 16).ok()).unwrap_or(0);
        let harmless = [libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH].map(|signal| 1 << (signal - 1));
        Self {
            ignored: set("SigIgn:") | harmless.iter().sum::<u64>() & !set("SigCgt:"),
            own: set("SigPnd:") & !set("SigBlk:"),
            shared: set("ShdPnd:") & !set("SigBlk:"),
            is_alone: field("Threads:") == Some("1"),
        }
    }

    pub fn pending(&self) -> u64 {
        self.own | self.shared
    }

    pub fn is_any_pending(&self) -> bool {
        self.pending() != 0
    }
}

/// Whether `signal` is ignored, so that an untraced thread would never have seen it.
pub fn is_unseen(id: Tid, signal: i32) -> bool {
    SignalSets::of(id).ignored >> (signal - 1) & 1 == 1
}

pub fn dumps_core(signal: i32) -> bool {
    use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ};
    [SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS].contains(&signal)
}
