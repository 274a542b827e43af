//! What the tracer remembers of a call between its entry and its exit, and how the call's effect is recorded.

use std::ops::Range;

use fatewire_paging::abi::PAGE;
use fatewire_paging::{Moving, Update, pages};
use fatewire_sys::maps::Maps;
use fatewire_sys::ptrace::Registers;
use fatewire_sys::thread::Tid;
use fatewire_sys::{kernel, proc};

use crate::calls::registers::{int, result_of, span};

/// What the tracer remembers about a system call between its entry and its exit.
#[derive(Clone)]
pub enum Call {
    /// An `mmap` of memory to be paged, with the flags that the program gave.
    Map {
        flags: u64,
    },
    /// An `mmap` of private memory that is not paged. It may wait for a file system that another thread serves.
    MapUnpaged,
    /// A `shmat` that may replace other mappings.
    Replace,
    /// An `mprotect` that may make pages unwritable.
    Protect,
    /// A `madvise` that makes holes in shared memory.
    Remove,
    Break,
    Remap(Moving),
    /// A `madvise` whose advice has been replaced, with the advice that the program gave.
    Advise {
        advice: u64,
    },
    /// A `process_madvise` whose advice has been replaced, with the advice that the program gave.
    AdviseProcess {
        advice: u64,
    },
    Discard(Discard),
    /// A `madvise` that installs guard pages.
    Guard,
    /// A `madvise` or a `process_madvise` that removes them.
    Unguard,
    /// An `io_uring_setup`, with the word of flags that the program gave.
    SetUpRing {
        flags: u64,
    },
    /// A call that may open a file for direct I/O.
    Open,
    /// A `pidfd_getfd`.
    Receive,
    /// A call that reads or writes through `/proc/PID/mem`.
    MemoryFile,
    /// A call on the `pagemap` of a paged process, or a debugger's access to a word of one.
    Inquiry,
    /// A `prctl` that may move the process's arguments or environment.
    Title,
    /// An `io_submit` whose batch has been shortened, with the count that the program gave.
    Submit {
        count: u64,
    },
    Fork,
    /// An `execve`, which comes back only if it fails.
    Exec,
    /// A clone that shares the address space. `exit_word` is the new thread's `clear_child_tid` address.
    Clone {
        exit_word: u64,
    },
}

impl Call {
    /// Whether the space's other threads must wait with their traced calls until this one ends.
    pub(super) fn is_exclusive(&self) -> bool {
        !matches!(
            self,
            Self::Clone { .. }
                | Self::Exec
                | Self::MapUnpaged
                | Self::Open
                | Self::Receive
                | Self::MemoryFile
                | Self::Inquiry
                | Self::Title
        )
    }

    /// Whether the call drops or moves pages that the table lists. Its effect must be recorded however it ends.
    pub(super) fn changes_pages(&self) -> bool {
        matches!(self, Self::Discard(_) | Self::Remap(_) | Self::Guard | Self::Replace)
    }

    /// Records the effect of a call that [`Call::changes_pages`], given the registers with which it returns.
    pub(in crate::trace) fn record(&self, id: Tid, update: &Update<'_>, registers: &mut Registers) {
        match self {
            Self::Discard(discard) => discard.finish(id, update, registers),
            Self::Remap(moving) => update.moved(moving, result_of(registers).map(|to| span(to, registers.rdx))),
            // `ENOMEM` means that the range has holes, and that the advice was applied to the rest.
            Self::Guard => {
                let is_complete = [0, -i64::from(libc::ENOMEM)].contains(&registers.rax.cast_signed());
                update.guarded(span(registers.rdi, registers.rsi), is_complete);
            }
            Self::Unguard if registers.orig_rax.cast_signed() == libc::SYS_madvise => {
                update.unguarded(span(registers.rdi, registers.rsi), registers.rax == 0);
            }
            Self::Unguard => update.unguarded(0..u64::MAX, false),
            Self::Replace => update.replaced(),
            _ => {}
        }
    }
}

/// A discard between its entry and its exit.
#[derive(Clone)]
pub struct Discard {
    /// The address and the length of each range.
    pub(super) ranges: Vec<[u64; 2]>,
    /// The advice that the program gave, which the tracer may have replaced.
    pub(super) advice: u64,
    pub(super) is_vector: bool,
}

impl Discard {
    /// Removes the discarded pages from the table, and restores the register that held the program's advice.
    pub(in crate::trace) fn finish(&self, id: Tid, update: &Update<'_>, registers: &mut Registers) {
        *(if self.is_vector { &mut registers.r10 } else { &mut registers.rdx }) = self.advice;
        let result = registers.rax.cast_signed();
        let mut bytes_done = if self.is_vector || result < 0 { result.max(0).cast_unsigned() } else { u64::MAX };
        for &[address, bytes] in &self.ranges {
            let range = span(address, bytes);
            if let Some(left) = bytes_done.checked_sub(bytes) {
                bytes_done = left;
                update.discarded(range);
                continue;
            }
            // The call stopped in this range, so work out how much of it was discarded. `ENOMEM` means that the range
            // has holes and that all its mapped parts were discarded. `process_madvise` hides the error if it completed
            // any earlier range.
            let end = match result {
                _ if !is_valid(address, bytes) => None,
                _ if result == -i64::from(libc::ENOMEM) => Some(range.end),
                _ if has_stopped_partway(result) => first_refusal(id, &range, self.advice),
                1.. => first_refusal(id, &range, self.advice).or(Some(range.end)),
                _ => None,
            };
            return update.discarded_up_to(end.unwrap_or(range.start), range);
        }
    }
}

/// Whether the kernel looks at this range's mappings at all.
pub fn is_valid(address: u64, bytes: u64) -> bool {
    address.is_multiple_of(PAGE)
        && bytes.checked_next_multiple_of(PAGE).and_then(|it| it.checked_add(address)).is_some()
}

/// Whether this result for a valid range means that the pages before some mapping were discarded. Until Linux 6.12, a
/// sealed mapping failed the call before it had done anything.
pub fn has_stopped_partway(result: i64) -> bool {
    result == -i64::from(libc::EINVAL) || (result == -i64::from(libc::EPERM) && kernel::is_at_least((6, 12)))
}

/// The first page in `range` whose mapping refuses the discard. The kernel stops there, having discarded the pages
/// before it.
pub fn first_refusal(id: Tid, range: &Range<u64>, advice: u64) -> Option<u64> {
    let spares_locked = int(advice) != libc::MADV_DONTNEED_LOCKED;
    let mut mappings = proc::mapping_flags(id).ok()?.into_iter().map(|(addresses, flags)| (pages(addresses), flags));
    let refusing = mappings.find(|(mapping, flags)| {
        let has = |flag| flags.split(' ').any(|other| other == flag);
        let is_of_file = || {
            Maps::open(id.0)
                .and_then(|it| it.at(mapping.start * PAGE))
                .is_ok_and(|it| it.is_some_and(|it| it.file.1 != 0))
        };
        let refuses = (has("lo") && spares_locked) || has("pf") || (has("sl") && !has("wr") && !is_of_file());
        refuses && mapping.start < range.end && range.start < mapping.end
    });
    refusing.map(|(mapping, _)| mapping.start.max(range.start))
}
