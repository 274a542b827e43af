//! The controller's use of `openraft`: the log and its file, the state machine, the calls between replicas, and
//! recovery.

mod campaign;
pub mod disk;
mod era;
pub mod group;
mod lineage;
mod log;
mod machine;
pub mod parcels;
pub mod peers;
mod reach;
mod records;
mod recovery;
mod reversion;
#[cfg(test)]
mod tests;
mod voters;

use crate::log_types::{EncodedState, Entry, LogId, Record, ReplicaId, Types, Vote};
use openraft::alias;
use std::sync::Arc;

type Membership = alias::StoredMembershipOf<Types>;
type Snapshot = alias::SnapshotOf<Types, Arc<EncodedState>>;
type Raft = openraft::Raft<Types, machine::StateMachine>;
