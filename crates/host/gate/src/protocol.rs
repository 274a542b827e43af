//! The messages between a porter and its pager, one to a packet.

use serde::{Deserialize, Serialize};

use crate::Newcomer;

/// The words of `pt_regs`, which are also the first of `user_regs_struct`.
pub const REGISTER_WORDS: usize = 21;
pub const PACKET_BYTES_MAX: usize = 2048;

/// Why a task ends, if its porter has not given another reason.
pub const KILLED: &str = "its porter (fw-porter) or the holder of its bells (fw-bells) was killed";

/// The porter's first packet: the task's secret, or why the gate cannot be used. With a secret come the descriptors of the
/// steering program, of a link and of the tally.
pub type Greeting = Result<u64, String>;

/// Where a thread waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    /// At the entry to a call, which it will make even if it is killed. See [`Notice::Overdue`].
    Entry,
    /// After a call. A new thread waits here too, before its first instruction.
    Exit,
    /// On its way to user mode, because of [`crate::Steering::summon`].
    Summoned,
}

/// Which of the watched calls a thread waits at.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Pace {
    /// All of them.
    #[default]
    Strict,
    /// Only the rare ones. It maps memory within its task's [`crate::Allowance`], and makes [`crate::Newcomer`]s.
    Small,
    /// All, but it waits only at the exit from most calls that make a mapping.
    Paged,
}

/// Names one wait of one thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub(crate) bell: u32,
    pub(crate) serial: u64,
}

/// A thread that waits in the gate. Ids are those of the pager's pid namespace.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stop {
    /// The thread's id.
    pub id: i32,
    /// The call that it has put in a mailbox during this wait, or zero.
    pub(crate) mailed: u64,
    /// Where it waits.
    pub place: Place,
    /// Its registers, as `user_regs_struct` begins.
    pub registers: [u64; REGISTER_WORDS],
    /// Whether SIGKILL is pending for it.
    pub is_killed: bool,
    /// The number of the watched call that it has just made, if its [`Pace`] let that begin without a wait.
    pub passed: Option<i64>,
    /// The pages by which that call has made its small process grow, if the allowance had no room for them.
    pub owed: u64,
}

/// What a porter tells its pager, in the order in which it happened to each thread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// A thread waits until [`crate::Pass::answer`].
    Stopped(Ticket, Stop),
    /// A thread has waited at an entry for too long, and now makes its call. It waits again when that returns.
    Overdue(Stop),
    /// The first thread has made the second, which has yet to stop.
    Spawned(i32, i32),
    /// An exec has given the thread with the first id the second. It has yet to stop.
    Renamed(i32, i32),
    /// A newcomer for which the tally had no room. It has yet to stop.
    Born(Newcomer),
    /// A thread is about to end, and may hold robust mutexes. Two of these each have half of the bits of its list's address.
    HasList(i32, u64),
    /// A thread is exiting. If it was killed at the entry to a call, this has the call's number. That call has run.
    Ended(i32, Option<i64>),
    /// A thread's limit on core dumps has been set by its id, and it has been summoned.
    MayDump(i32),
    /// The porter ends for this reason, and the task is killed.
    Closed(String),
}

impl Notice {
    /// The ids of the threads that it concerns. They may be the same, and zero stands for none.
    pub fn threads(&self) -> [i32; 2] {
        match *self {
            Self::Stopped(_, stop) | Self::Overdue(stop) => [stop.id; 2],
            Self::Spawned(first, second) | Self::Renamed(first, second) => [first, second],
            Self::HasList(id, _) | Self::Ended(id, _) | Self::MayDump(id) => [id; 2],
            Self::Born(newcomer) => [newcomer.id(); 2],
            Self::Closed(_) => [0; 2],
        }
    }
}

/// The only thing that a pager tells its porter.
#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    pub ticket: Ticket,
    /// Whether the thread is to wait again when its call returns.
    pub follows: bool,
}
