//! A task's *tally*: a page that the programs share with its pager, through which [small](crate::Pace::Small) threads go on
//! without waiting. The programs trust nothing in it, so a pager can harm only its own task.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use fatewire_sys::shared::SharedWords;
use serde::{Deserialize, Serialize};

/// The offsets of its words.
pub(crate) mod word {
    /// The pages that small processes have drawn, and that the pager has not [collected](crate::Steering::set_pace).
    pub const DRAWN: i16 = 0;
    /// The fields of an [`super::Allowance`].
    pub const LIMIT: i16 = 8;
    pub const LIMIT_IF_TINY: i16 = 16;
    pub const TINY: i16 = 24;
    /// Not zero if a thread must wait before it makes another. It has a bit for each [`super::Holder`].
    pub const HELD: i16 = 32;
    /// Not zero if a thread must wait before an exec.
    pub const EXECS_WAIT: i16 = 40;
    /// Rises after a slot has been filled.
    pub const BIRTHS: i16 = 48;
    /// Not zero if a thread must wait before it maps a file on FUSE.
    pub const FUSE_MAPPINGS_WAIT: i16 = 56;
    /// The time on the monotonic clock until which the pager polls the mailboxes, and the core on which it does.
    pub const POLLS_UNTIL: i16 = 64;
    pub const POLLING_CORE: i16 = 72;
    /// How many notices there have been, other than stops. No wait may overtake one of those.
    pub const NOTICES: i16 = 80;
    /// The first of the mailboxes. A thread that spins for an answer has its *call* in the one that its bell chooses. That is the
    /// bell, with something above it that tells one wait from the next.
    pub const MAILBOXES: i16 = 128;
    /// The first of the slots, each of which is zero or a [`super::Newcomer`]. A thread's id chooses its slot.
    pub const SLOTS: i16 = 2048;
}
pub(crate) const SLOT_COUNT: i16 = 256;
pub(crate) const MAILBOX_COUNT: i16 = 16;
const WORDS: usize = 512;

/// A thread that was made without a wait, and of which its pager has not heard. If it ends before the pager has taken it from
/// the tally, the pager never does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newcomer(pub(crate) u64);

impl Newcomer {
    pub(crate) const IS_THREAD: u64 = 1 << 60;

    /// Its id.
    pub fn id(self) -> i32 {
        i32::try_from(self.0 & 0xFF_FFFF).unwrap_or(0)
    }

    /// The process whose memory it shares, if any.
    pub fn host(self) -> Option<i32> {
        Some(Self(self.0 >> 32).id()).filter(|id| *id != 0)
    }

    /// Whether it is a thread of its [`Newcomer::host`], and not a process.
    pub fn is_thread(self) -> bool {
        self.0 & Self::IS_THREAD != 0
    }
}

/// How many pages may be drawn in all. A process that passes the limit waits.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// The limit for most processes.
    pub limit: i64,
    /// The limit for one that has at most `tiny` pages.
    pub limit_if_tiny: i64,
    /// See above.
    pub tiny: i64,
}

/// Who wants to hear of every new thread before it runs.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Holder {
    Pager = 1,
    Guard = 2,
}

/// The page. No method allocates or takes a lock.
#[derive(Debug)]
pub struct Tally(SharedWords);

impl Tally {
    pub(crate) fn create() -> io::Result<(Self, OwnedFd)> {
        SharedWords::create("fatewire-tally", WORDS).map(|(words, file)| (Self(words), file))
    }

    pub(crate) fn open(file: impl AsFd) -> io::Result<Self> {
        SharedWords::open(file, WORDS).map(Self)
    }

    pub(crate) fn words(&self) -> &[AtomicU64; WORDS] {
        self.0.as_ref().try_into().expect("it was mapped with this size")
    }

    pub(crate) fn word(&self, offset: i16) -> &AtomicU64 {
        &self.words()[usize::from(offset.cast_unsigned()) / 8]
    }

    fn slots(&self) -> impl Iterator<Item = &AtomicU64> {
        (0..SLOT_COUNT).map(|slot| self.word(word::SLOTS + 8 * slot))
    }

    pub(crate) fn mailboxes(&self) -> impl Iterator<Item = &AtomicU64> {
        (0..MAILBOX_COUNT).map(|index| self.word(word::MAILBOXES + 8 * index))
    }

    /// The pages that have been drawn, and not collected.
    pub fn drawn(&self) -> i64 {
        self.word(word::DRAWN).load(SeqCst).cast_signed().max(0)
    }

    pub(crate) fn collect(&self, pages: i64) {
        self.word(word::DRAWN).fetch_sub(pages.cast_unsigned(), SeqCst);
    }

    /// Replaces the allowance, which is nothing at first.
    pub fn allow(&self, Allowance { limit, limit_if_tiny, tiny }: Allowance) {
        for (offset, pages) in [(word::LIMIT, limit), (word::LIMIT_IF_TINY, limit_if_tiny), (word::TINY, tiny)] {
            self.word(offset).store(pages.cast_unsigned(), SeqCst);
        }
    }

    /// Makes every exec wait from now on.
    pub fn watch_execs(&self) {
        self.word(word::EXECS_WAIT).store(1, SeqCst);
    }

    /// Makes every private mapping of a file on FUSE wait from now on.
    pub fn watch_fuse_mappings(&self) {
        self.word(word::FUSE_MAPPINGS_WAIT).store(1, SeqCst);
    }

    /// Begins or ends a hold. Once one has begun, every newcomer that can run is in the tally.
    pub fn hold(&self, holder: Holder, is_held: bool) {
        let held = self.word(word::HELD);
        if is_held {
            held.fetch_or(holder as u64, SeqCst)
        } else {
            held.fetch_and(!(holder as u64), SeqCst)
        };
    }

    /// The newcomers, which stay in the tally.
    pub fn newcomers(&self) -> impl Iterator<Item = Newcomer> {
        self.slots().map(|slot| Newcomer(slot.load(SeqCst))).filter(|it| it.0 != 0)
    }

    /// Takes a newcomer, unless it has ended or changed. Its end will then be reported.
    pub fn take(&self, newcomer: Newcomer) -> bool {
        let slot = i16::try_from(newcomer.id() % i32::from(SLOT_COUNT)).unwrap_or(0);
        self.word(word::SLOTS + 8 * slot).compare_exchange(newcomer.0, 0, SeqCst, SeqCst).is_ok()
    }

    /// A count that rises whenever a newcomer has been added or changed. A look at [`Tally::newcomers`] has missed none if this
    /// is the same before and after.
    pub fn births(&self) -> u64 {
        self.word(word::BIRTHS).load(SeqCst)
    }
}
