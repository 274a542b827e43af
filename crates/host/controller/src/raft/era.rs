//! Raft's terms are divided into *eras*. A recovery that may have lost entries *leaps*: it moves its vote to the start
//! of the next era.
//!
//! The first entry of an era comes from an elected leader like any other, and applying it makes the rack's counters
//! jump. A lost log that turns up afterwards is from an earlier era, so it never counts as the newest.

use super::{LogId, ReplicaId, Vote};
use openraft::vote::RaftLeaderId;

/// The number of terms in an era, which is more than elections can use up.
pub const TERMS: u64 = 1 << 32;

/// The era of an entry.
pub fn of(entry: Option<LogId>) -> u64 {
    entry.map_or(0, |entry| entry.leader_id.term / TERMS)
}

/// The vote with which a replica leaps, which is for no replica. Until an era has had a campaign, all that leap arrive
/// at the start of that one.
pub fn leap(vote: Option<Vote>) -> Vote {
    Vote::new(term(vote).max(1).next_multiple_of(TERMS), ReplicaId::MAX)
}

/// An id that sorts after every entry from before the era of `vote`, and after no other.
pub fn start(vote: Option<Vote>) -> LogId {
    LogId::new(RaftLeaderId::new(term(vote) / TERMS * TERMS, 0), 0)
}

/// Whether a log that holds the entry `theirs` must have given up the entry `committed`.
pub fn gave_up(theirs: LogId, committed: LogId) -> bool {
    theirs.index <= committed.index && theirs > committed
}

fn term(vote: Option<Vote>) -> u64 {
    vote.map_or(0, |vote| vote.leader_id().term)
}
