//! Everything that knows about `openraft`: the log, its disk, the state machine, the peers and recovery.

pub mod disk;
pub mod group;
mod log;
mod machine;
pub mod peers;
mod reach;
mod recovery;
#[cfg(test)]
mod tests;
mod voters;

use fatewire_wire::Identity;
use fatewire_wire::command::{Command, Outcome};
use fatewire_wire::controller::RequestId;
use openraft::alias;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;

openraft::declare_raft_types!(
    /// The types of one rack's Raft group.
    pub Types: D = Arc<Record>, R = Option<Outcome>, Node = openraft::EmptyNode
);

/// A replica's place among the cluster's controllers, from zero.
pub type ReplicaId = u64;

type Entry = alias::EntryOf<Types>;
type LogId = alias::LogIdOf<Types>;
type Vote = alias::VoteOf<Types>;
type Membership = alias::StoredMembershipOf<Types>;
type Snapshot = alias::SnapshotOf<Types, Arc<EncodedState>>;
type Raft = openraft::Raft<Types, machine::StateMachine>;

/// A rack's whole state, encoded.
type EncodedState = serde_bytes::ByteBuf;

/// What the log holds besides Raft's own entries.
#[derive(Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a record is shared, not moved")]
pub enum Record {
    /// A command, with what the leader knew of it.
    Command {
        /// Who proved to have sent it.
        sender: Identity,
        /// Its name.
        id: RequestId,
        /// What it asks.
        command: Command,
        /// The leader's wall clock, which only ever labels events.
        unix_ns: u64,
    },
    /// Commands before this one may have been lost, so every counter jumps past what they could have handed out.
    Leap,
    /// Only old logs hold this. See [`fatewire_control_state::Rack::replay_origin`].
    Origin,
    /// Later commands follow these rules. See [`fatewire_control_state::Rack::raise_rules`].
    Rules {
        /// Their number.
        rules: u64,
        /// The leader's draw for the origin of the log's ids.
        random: u64,
    },
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Command { id, .. } => write!(f, "command {:x}.{}", id.client, id.serial),
            Self::Leap => f.write_str("leap"),
            Self::Origin => f.write_str("origin"),
            Self::Rules { rules, .. } => write!(f, "rules {rules}"),
        }
    }
}
