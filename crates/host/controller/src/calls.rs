//! Remote procedure calls to a replica, from other replicas and from the command line. Each call gets one answer.
//!
//! Calls use the same port as the messages of [`fatewire_wire::controller`], and are recognized by their first byte.

use crate::leaving::Process;
use crate::log_types::{EncodedState, LogId, Types, Vote};
use fatewire_control_state::query::{Listing, Query};
use fatewire_wire::Time;
use fatewire_wire::command::Command;
use fatewire_wire::controller::RequestId;
use fatewire_wire::domain::Seeds;
use fatewire_wire::{EraId, Identity, Malformed, RackId, Version};
use openraft::alias::SnapshotMetaOf;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// How the refusal of a command that has expired begins.
pub const LATE: &str = "the command reached the leader";

/// The first byte of a call and of its answer.
pub const CALL_TAG: u8 = 1;

/// A call to a replica. The answer to any call may be an error, which is one line of text.
#[derive(Serialize, Deserialize)]
pub enum Call {
    /// A call from another replica about one rack's Raft group.
    Peer(RackId, PeerCall),
    /// Asks the leader to commit a command, unless the called replica's clock has passed the time. It is answered with
    /// the outcome.
    Propose(RackId, RequestId, Command, Time),
    /// A follower forwards a command to the leader, for a sender that cannot reach the leader itself. It expires at
    /// this time on the leader's clock, and belongs to this era if it names one.
    Relay(RackId, Identity, RequestId, Command, Time, Option<EraId>),
    /// Asks which replicas and parts this replica can reach.
    Reach,
    /// Asks any replica that has caught up for a [`crate::Reading`] of the status. The replica waits at most `within`
    /// for the leader and the switch together.
    Status { rack: RackId, listing: Listing, within: Duration },
    /// Asks a query. If `fresh` is set, only a leader that has just confirmed its majority answers. Otherwise any
    /// replica that has caught up does. The replica's Raft term follows the answer.
    Read { rack: RackId, query: Query, fresh: bool },
    /// Asks the leader which domain these deaths would have. The leader asks the switch, and answers with the members
    /// that the caller may see.
    WhatIf(RackId, Seeds),
    /// Succeeds only if the switch that holds the rack's lease has applied the rows up to this version.
    CheckApplied(RackId, Version),
    /// Asks for the replica's [`Report`].
    Report,
    /// The operator's order to stop waiting for the log of the named replica during recovery.
    Abandon(String),
    /// Asks for the [`Clocks`] of the replica's host.
    Clocks,
    /// The operator says which processes of the named host are about to stop, in place of what it said before. It is
    /// answered with those of all hosts.
    Leave(String, Vec<Process>),
}

/// A call from one replica to another about one rack's Raft group.
#[derive(Serialize, Deserialize)]
pub enum PeerCall {
    /// Is answered with the response and the replica's life, a random number that differs at each start.
    Append(AppendEntriesRequest<Types>),
    /// Is answered like `Append`.
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Install(Vote, SnapshotMetaOf<Types>, Arc<EncodedState>),
    HandOver(TransferLeaderRequest<Types>),
    /// Asks for the replica's charter, its vote and the end of its log, for recovery.
    LogStatus,
    /// Asks for a copy of the replica's log, with only the first piece of its entries.
    Image,
    /// Asks for the piece of entries that follows this one. It fails if the replica's log lacks this entry.
    EntriesAfter(LogId),
    /// Asks the leader to confirm that it still has a majority, and to give the length of its log.
    Confirm,
    /// Asks for the replica's life.
    Life,
    /// A step of another call, which is too large for one frame or has such an answer.
    Parcel(u64, crate::raft::parcels::Step),
}

/// A host's two clocks, read together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    /// The monotonic clock, which [`RackReport::declared_at`] uses.
    pub monotonic: Time,
    /// The wall clock, with which a leader stamps commands.
    pub unix_ns: u64,
}

impl Clocks {
    /// Reads this host's clocks.
    pub fn read() -> Self {
        let monotonic = fatewire_net::now();
        let unix_ns = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |span| span.as_nanos().try_into().unwrap_or(u64::MAX));
        Self { monotonic, unix_ns }
    }
}

/// What a replica reports about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The replica's process id.
    pub pid: u32,
    /// The folder in which the replica stores its log.
    pub data_dir: String,
    /// The other replicas that did not answer this one when it last asked them.
    pub unheard: Vec<String>,
    /// The replica's state in each rack's Raft group.
    pub racks: Vec<RackReport>,
    /// The racks whose logs the replica keeps without running them, because its host's description leaves them out.
    pub left_out: Vec<RackId>,
    /// The parts that reach the replica, and have not entered its log's era.
    pub strangers: Vec<String>,
}

/// A replica's state in one rack's Raft group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RackReport {
    /// The rack.
    pub rack: RackId,
    /// Whether the replica is still choosing a log to start from, and so takes no part in Raft yet.
    pub recovering: bool,
    /// Whether the replica has caught up since it started, and is a voter.
    pub caught_up: bool,
    /// The replica that was dropped from the voters, as far as this one knows.
    pub without_vote: Option<String>,
    /// Whether the replica is the leader and hears from a majority.
    pub leads: bool,
    /// The replica's present Raft term.
    pub term: u64,
    /// The number of log entries that the replica has applied.
    pub applied: u64,
    /// The number of log entries that are on its disk.
    pub stored: u64,
    /// The number of log entries that the replica has replaced with a snapshot.
    pub compacted: u64,
    /// The time on the host's monotonic clock at which the replica last applied a declaration that failed a task. It is
    /// zero if there has been none.
    pub declared_at: Time,
    /// If the replica knows of no leader with a majority, the reason.
    pub trouble: Option<String>,
}

impl fmt::Display for RackReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rack, term, applied, compacted, .. } = self;
        let role = match (self.leads, self.caught_up) {
            (true, _) => "leader",
            (_, true) => "follower",
            _ => "joining",
        };
        write!(f, "rack {rack}  {role:8}  term {term}  applied {applied}  compacted {compacted}")?;
        if let Some(name) = &self.without_vote {
            write!(f, "  ({name} has no vote)")?;
        }
        if let Some(trouble) = &self.trouble {
            write!(f, "  ({trouble})")?;
        }
        Ok(())
    }
}

/// Encodes a call or an answer as a frame.
pub fn frame(serial: u64, body: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(&(serial, body), vec![CALL_TAG]).expect("calls have known lengths")
}

/// Splits a frame into its serial number and its body.
pub fn split(frame: &[u8]) -> Result<(u64, &[u8]), Malformed> {
    postcard::take_from_bytes(frame.strip_prefix(&[CALL_TAG]).ok_or(Malformed)?).map_err(|_| Malformed)
}

/// Decodes the body of an answer, which may be the replica's error.
pub fn answer<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    postcard::from_bytes(body).map_err(|_| Malformed.to_string())?
}
