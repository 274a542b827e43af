//! What read-ahead is told of a fault, and what it remembers of each page.

use crate::evict::clock::Moment;

/// How a page was last brought in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed)]
pub struct FetchHistory {
    /// The value of [`Table::faults`] when the page was fetched.
    pub(super) fault: u16,
    /// How many faults of the same stream came before. It is negative for a stream that runs towards lower addresses.
    pub(super) streak: i8,
}

/// The access that has faulted.
#[derive(Clone, Copy)]
pub struct Access {
    pub address: u64,
    pub write: bool,
    pub now: Moment,
    pub room: Room,
}

/// How freely pages may be brought in.
#[derive(Clone, Copy, Default)]
pub struct Room {
    /// How many more pages the task could have without evicting any.
    pub spare: u64,
    /// Whether earlier read-ahead is so far behind that a refill would keep later faults waiting.
    pub is_behind: bool,
}
