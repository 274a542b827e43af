//! What the handlers in this folder remember.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicI64, AtomicU64};
use std::time::Instant;

use fatewire_paging::Pager;
use fatewire_sys::ptrace::Registers;
use fatewire_sys::thread::Tid;

use crate::calls::inspect::read_if_present;
use crate::calls::registers::has;

/// A small process's address space. Its `vfork` child shares it.
pub struct Small {
    pub(super) pager: Arc<Pager>,
    /// An upper bound on the size of its private anonymous mappings. These pages are charged to the cap.
    pub pages: AtomicI64,
    /// The highest program break that it has asked for, or zero.
    pub(super) heap_end: AtomicU64,
    /// Whether it has made a child, and so may make many.
    pub(super) is_parent: AtomicBool,
    pub(super) locks_new_mappings: AtomicBool,
    pub(super) hides_from_forks: AtomicBool,
    /// The borrowed thread that is having it paged, or zero.
    pub attacher: AtomicI32,
}

/// The parameters of the clone that a small process's thread started last.
#[derive(Clone, Copy, Default)]
pub struct Cloning {
    pub(super) flags: u64,
    pub(super) exit_word: u64,
}

impl Cloning {
    /// Those of the call that a lone thread is entering, if they can be read without a wait.
    pub(super) fn of(id: Tid, call: &Registers) -> Option<Self> {
        let word = |offset| read_if_present(id, call.rdi.saturating_add(offset));
        let (flags, exit_word) = match call.orig_rax.cast_signed() {
            libc::SYS_fork => (0, 0),
            libc::SYS_vfork => ((libc::CLONE_VM | libc::CLONE_VFORK).cast_unsigned().into(), 0),
            libc::SYS_clone => (call.rdi, call.r10),
            _ => word(0)
                .and_then(|flags| Some((flags, if has(flags, libc::CLONE_CHILD_CLEARTID) { word(16)? } else { 0 })))?,
        };
        Some(Self { flags, exit_word: if has(flags, libc::CLONE_CHILD_CLEARTID) { exit_word } else { 0 } })
    }

    pub(super) fn shares_memory(self) -> bool {
        has(self.flags, libc::CLONE_VM)
    }

    /// Whether the child could run in its parent's memory at the same time, or unseen.
    pub(super) fn runs_beside(self) -> bool {
        has(self.flags, libc::CLONE_UNTRACED | libc::CLONE_THREAD)
            || (self.shares_memory() && !has(self.flags, libc::CLONE_VFORK))
    }

    /// Whether the child would need the whole filter, or could not add it.
    pub(super) fn needs_whole_filter(self) -> bool {
        self.runs_beside() || has(self.flags, libc::CLONE_NEWPID | libc::CLONE_NEWUSER | libc::CLONE_FILES)
    }
}

impl Small {
    pub fn locks_new_mappings(&self) -> bool {
        self.locks_new_mappings.load(Relaxed)
    }

    /// Allows for advice about forks that the tracer has not seen.
    pub fn assume_advice(&self) {
        self.hides_from_forks.store(true, Relaxed);
    }

    pub fn charge(&self, pages: i64) {
        self.pages.fetch_add(pages, Relaxed);
        self.pager.charge_small(pages);
    }
}

impl Drop for Small {
    fn drop(&mut self) {
        self.charge(-self.pages.load(Relaxed));
    }
}

/// Where the runtime's child gets room for a copy of the container's seccomp filter. Nothing else is mapped near it.
pub const FILTER_ADDRESS: u64 = 1 << 46;

/// How far a thread of the runtime has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Runtime {
    /// Its next program is runc.
    Starting,
    Parent,
    /// It is runc's child and has made no thread, so it may still execute a sealed copy of itself.
    Newborn,
    Child,
    /// It is the child, and has asked for the room at [`FILTER_ADDRESS`].
    Confining,
}

impl Runtime {
    /// Where a copy of its new seccomp filter can go.
    pub fn filter_address(self) -> Option<u64> {
        (self == Self::Confining).then_some(FILTER_ADDRESS)
    }
}

/// A requested cap that is waiting for processes to become pageable.
pub struct Shrink {
    pub(super) cap: i64,
    /// Whether it is a pool's grant, which the pager applies by itself.
    pub(super) is_lent: bool,
    pub(super) due: Instant,
}

/// The progress of a thread that has been interrupted to make its process pageable.
pub enum ForcedAttach {
    /// The thread has been interrupted, and has not stopped yet.
    Asked,
    /// The thread is running the stub, and gets these registers back at its first stop afterwards. If it was in a
    /// blocking call, that call had started by this time.
    Taken(Box<Registers>, Instant),
}

/// Small processes and spaces without an evictor may together map at most `cap / UNEVICTABLE_SHARE` pages.
pub const UNEVICTABLE_SHARE: u64 = 8;

/// What is due for the processes that cannot give up pages.
#[derive(Default)]
pub struct Attaching {
    pub(super) shrink: Option<Shrink>,
    /// When to make those pageable that have more than their present share.
    pub(super) overstay_due: Option<Instant>,
    /// When to measure the unpaged processes next. It is `None` until there has been one.
    pub(super) count_due: Option<Instant>,
}

impl Attaching {
    pub fn is_shrinking(&self) -> bool {
        self.shrink.is_some()
    }
}
