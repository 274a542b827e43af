//! Advisory locks on regions and volumes, which the controller keeps for the programs that see them as files.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A lock on a range of bytes, or the request for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Lock {
    /// Who has it, within its task.
    #[n(0)]
    pub owner: Owner,
    /// The first byte.
    #[n(1)]
    pub first: u64,
    /// The last byte.
    #[n(2)]
    pub last: u64,
    /// Whether it keeps others from shared locks too.
    #[n(3)]
    pub is_exclusive: bool,
    /// The process that took it. Another task is told 0.
    #[n(4)]
    pub pid: u32,
}

/// A process or an open file that can have locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Owner {
    /// The number that its host's kernel gave it.
    #[n(0)]
    pub id: u64,
    /// Whether its locks are those of `flock`, which never conflict with those of `fcntl`.
    #[n(1)]
    pub is_flock: bool,
}

/// What to do with a [`Lock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum Action {
    /// Replaces what the owner has in that range, unless another owner's lock conflicts.
    #[n(0)]
    Take,
    /// Only looks for a conflict.
    #[n(1)]
    Test,
    /// Frees that range.
    #[n(2)]
    Release,
}

impl Lock {
    /// Whether the two ranges have a byte in common.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    /// The pieces that remain once the range of `change` is taken from its owner.
    pub fn without(self, change: &Self) -> impl Iterator<Item = Self> + use<> {
        let pieces = if self.owner == change.owner && self.overlaps(change) {
            let before = (self.first < change.first).then(|| Self { last: change.first - 1, ..self });
            [before, (self.last > change.last).then(|| Self { first: change.last + 1, ..self })]
        } else {
            [Some(self), None]
        };
        pieces.into_iter().flatten()
    }
}
