//! The types of a Raft log's entries and votes, which both the Raft groups and the calls between replicas use.

use fatewire_control_state::Feature;
use fatewire_wire::command::{Command, Outcome, logged};
use fatewire_wire::controller::RequestId;
use fatewire_wire::{EraId, Identity};
use minicbor::{Decode, Encode};
use openraft::alias;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

openraft::declare_raft_types!(
    /// The types of one rack's Raft group.
    pub Types: D = Arc<Record>, R = Option<Outcome>, Node = openraft::EmptyNode
);

/// A replica's index among the cluster's controller replicas, counted from zero.
pub type ReplicaId = u64;

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;

/// A rack's whole state, encoded.
pub type EncodedState = serde_bytes::ByteBuf;

/// The payload of a log entry, other than Raft's own blank and membership entries.
#[derive(Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
#[allow(clippy::large_enum_variant, reason = "a record is shared, not moved")]
pub enum Record {
    /// A command, with what the leader knew when it proposed it.
    #[n(0)]
    Command {
        /// What the sender has proved, which the rack checks against its revocations.
        #[n(0)]
        sender: Identity,
        /// The id by which a repeated command is recognized.
        #[n(1)]
        id: RequestId,
        /// The command itself.
        #[cbor(n(2), with = "logged")]
        command: Command,
        /// The leader's wall clock. It dates events, and no row depends on it.
        #[n(3)]
        unix_ns: u64,
    },
    /// Only old logs hold this. See [`fatewire_control_state::Rack::replay_leap`].
    #[n(1)]
    Leap,
    /// Only old logs hold this. See [`fatewire_control_state::Rack::replay_origin`].
    #[n(2)]
    Origin,
    /// Later commands follow these rules. See [`fatewire_control_state::Rack::raise_rules`].
    #[n(3)]
    Rules {
        /// The number of the rules.
        #[n(0)]
        rules: u64,
        /// A random number from the leader, which picks the origin of the log's ids if it has none yet.
        #[n(1)]
        random: u64,
    },
    /// A leader commits this before its first command, to tell its history from any other that has the same terms.
    #[n(4)]
    Mark {
        /// A random number, which also says how many ids to skip.
        #[n(0)]
        random: u64,
        /// The leader's wall clock.
        #[n(1)]
        unix_ns: u64,
    },
    /// Later commands have these features.
    #[n(5)]
    Enable(#[n(0)] BTreeSet<Feature>),
    /// The first leader after a cold start commits this before its first command. See [`fatewire_wire::era`].
    #[n(120)]
    Era(#[n(0)] EraId),
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Command { id, .. } => write!(f, "command {:x}.{}", id.client, id.serial),
            Self::Leap => f.write_str("leap"),
            Self::Origin => f.write_str("origin"),
            Self::Rules { rules, .. } => write!(f, "rules {rules}"),
            Self::Era(id) => write!(f, "era {id}"),
            Self::Enable(features) => write!(f, "enable {features:?}"),
            Self::Mark { random, .. } => write!(f, "mark {random:x}"),
        }
    }
}
