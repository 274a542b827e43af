//! A scoreboard in shared memory. Each process of the benchmark writes its results to its own row, so reporting wakes
//! no other process.

use fatewire_sys::shared::SharedWords;
use fatewire_wire::Time;
use rustix::process::{Pid, getpid, test_kill_process};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// The most processes in one run.
pub const MEMBERS_MAX: usize = 20_000;

/// A row is one cache line. The row after the last member's holds the pid of the benchmark, or zero once it is over.
const ROW_WORDS: usize = 8;
const WORDS: usize = (MEMBERS_MAX + 1) * ROW_WORDS;

/// What a member records.
#[derive(Clone, Copy)]
pub enum Field {
    /// When the member had touched all its regions.
    Ready,
    /// When the member last got an acknowledgement. For a program, when it last ran.
    Alive,
    /// When the member received its failure notice.
    Notice,
    /// The number of the member's writes that were acknowledged.
    Writes,
}

pub struct Scoreboard(SharedWords);

impl Scoreboard {
    /// Creates an empty scoreboard, and returns it with the descriptor that members get as their stdin.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let (words, file) = SharedWords::create("fatewire-bench", WORDS)?;
        let scoreboard = Self(words);
        scoreboard.owner().store(getpid().as_raw_pid().cast_unsigned().into(), SeqCst);
        Ok((scoreboard, file))
    }

    pub fn open(file: impl AsFd) -> io::Result<Self> {
        SharedWords::open(file, WORDS).map(Self)
    }

    pub fn word(&self, member: usize, field: Field) -> &AtomicU64 {
        &self.0.as_ref()[member * ROW_WORDS + field as usize]
    }

    pub fn stamp(&self, member: usize, field: Field, time: Time) {
        self.word(member, field).store(time.0, SeqCst);
    }

    pub fn time(&self, member: usize, field: Field) -> Option<Time> {
        Some(Time(self.word(member, field).load(SeqCst))).filter(|time| time.0 != 0)
    }

    /// Tells every member that still runs to leave.
    pub fn end(&self) {
        self.owner().store(0, SeqCst);
    }

    /// Whether the benchmark has ended, or died.
    pub fn is_over(&self) -> bool {
        let owner = self.owner().load(SeqCst).try_into().ok().and_then(Pid::from_raw);
        owner.is_none_or(|pid| test_kill_process(pid).is_err())
    }

    fn owner(&self) -> &AtomicU64 {
        &self.0.as_ref()[MEMBERS_MAX * ROW_WORDS]
    }
}
