//! Calls that get one answer each: between replicas, and from the command line.
//!
//! They share a replica's port with [`fatewire_wire::controller`], and are told apart by their first byte.

use crate::raft::peers::PeerCall;
use fatewire_control_state::query::Query;
use fatewire_wire::Time;
use fatewire_wire::command::Command;
use fatewire_wire::controller::RequestId;
use fatewire_wire::domain::Seeds;
use fatewire_wire::{Identity, Malformed, RackId, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::{Duration, SystemTime};

/// The first byte of a call and of its answer.
pub const CALL_TAG: u8 = 1;

/// What is asked. Any call may be answered with a line that says why not.
#[derive(Serialize, Deserialize)]
pub enum Call {
    /// From another replica.
    Peer(RackId, PeerCall),
    /// Answered with an outcome, by the leader.
    Propose(RackId, RequestId, Command),
    /// From a follower, for a sender that cannot reach the leader.
    Relay(RackId, Identity, RequestId, Command),
    /// Answered with what the replica has found of who reaches whom.
    Reach,
    /// Answered with a [`crate::Reading`] by any replica that has caught up. It waits no longer than `within` for the
    /// leader and the switch together.
    Status { rack: RackId, tasks: bool, within: Duration },
    /// If `fresh`, answered by a leader whose majority has just confirmed it. Otherwise, by any that has caught up.
    Read { rack: RackId, query: Query, fresh: bool },
    /// Answered by the leader, which asks the switch, with the caller's share of the domain.
    WhatIf(RackId, Seeds),
    /// Succeeds only if the switch that holds the rack's lease has applied the rows up to this version.
    CheckApplied(RackId, Version),
    /// Answered with a [`Report`].
    Report,
    /// The operator's order to stop waiting for this replica's log.
    Abandon(String),
    /// Answered with the [`Clocks`] of the replica's host.
    Clocks,
}

/// A host's two clocks, read together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    /// What [`RackReport::declared_at`] is on.
    pub monotonic: Time,
    /// What a leader stamps commands with.
    pub unix_ns: u64,
}

impl Clocks {
    /// This host's, now.
    pub fn read() -> Self {
        let monotonic = fatewire_net::now();
        let unix_ns = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |span| span.as_nanos().try_into().unwrap_or(u64::MAX));
        Self { monotonic, unix_ns }
    }
}

/// A replica's account of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Its process.
    pub pid: u32,
    /// Its folder.
    pub data_dir: String,
    /// The other replicas that did not answer it when it last asked.
    pub unheard: Vec<String>,
    /// Its share in each rack's group.
    pub racks: Vec<RackReport>,
}

/// A replica's share in one rack's group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RackReport {
    /// The rack.
    pub rack: RackId,
    /// It has yet to settle on a log, and takes no part in Raft.
    pub recovering: bool,
    /// It has caught up since it started, and has its vote.
    pub caught_up: bool,
    /// The replica that was dropped from the voters, as far as this one knows.
    pub without_vote: Option<String>,
    /// It leads, and hears from a majority.
    pub leads: bool,
    /// The Raft term in which it is.
    pub term: u64,
    /// The entries that it has applied.
    pub applied: u64,
    /// The entries that it has dropped in favour of a snapshot.
    pub compacted: u64,
    /// When it last applied a declaration that failed a task, on its host's monotonic clock. Zero for never.
    pub declared_at: Time,
    /// Why it knows of no leader with a majority, if it does not.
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
        self.without_vote.iter().try_for_each(|name| write!(f, "  ({name} has no vote)"))?;
        self.trouble.iter().try_for_each(|trouble| write!(f, "  ({trouble})"))
    }
}

/// The frame for a call or an answer.
pub fn frame(serial: u64, body: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(&(serial, body), vec![CALL_TAG]).expect("calls have known lengths")
}

/// A frame's serial, and its body.
pub fn split(frame: &[u8]) -> Result<(u64, &[u8]), Malformed> {
    postcard::take_from_bytes(frame.strip_prefix(&[CALL_TAG]).ok_or(Malformed)?).map_err(|_| Malformed)
}

/// The answer in a body, or why there is none.
pub fn answer<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    postcard::from_bytes(body).map_err(|_| Malformed.to_string())?
}
