//! The elections that do not wait for a timeout: when the leader has gone, and when another replica would lead better.

use super::{Group, Raft, ReplicaId};
use crate::raft::machine::RackSummary;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// The head start that each replica has over the next, when a leader is thought to be gone.
const TURN: Duration = Duration::from_millis(20);
const EARLY_CAMPAIGNS_MAX: usize = 40;

/// The reviews in a row that must find the same better leader, so that a passing delay moves nothing.
const REVIEWS_TO_HAND_OVER: u32 = 4;

/// Who waits for the leader, which decides how long the leader has to answer a probe.
#[derive(Clone, Copy)]
pub enum Waiter {
    /// A switch asks to be promoted, so every task of the rack may be stalled. Or another replica has given up already.
    Rack,
    /// Any other command.
    Command,
}

impl Waiter {
    fn time_limit(self) -> Duration {
        match self {
            Self::Rack => Duration::from_millis(40),
            Self::Command => Duration::from_millis(240),
        }
    }
}

/// A group's probes and reviews that are under way.
#[derive(Default)]
pub struct Elections {
    /// One probe runs at a time for each kind of [`Waiter`].
    probes: [Arc<tokio::sync::Mutex<()>>; 2],
    /// The replica that would lead better, and the reviews in a row that have said so.
    successor: Mutex<Option<(ReplicaId, u32)>>,
}

/// What speaks against a replica as the leader, with the weightiest first. The leader gives way only to a replica with
/// strictly less against it, and all replicas judge by the same findings, so leadership cannot go round in a circle.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    drained: bool,
    unheard_replicas: usize,
    slow: bool,
    parts_heard: Reverse<usize>,
    beside_active_switch: bool,
}

impl Group {
    /// Probes the leader, and campaigns if it stays silent. A rack in which nobody waits is left to the long timeouts.
    pub fn probe_leader(self: &Arc<Self>, waiter: Waiter) {
        let Some(leader) = self.follows() else { return };
        let Ok(probing) = self.elections.probes[waiter as usize].clone().try_lock_owned() else { return };
        let group = self.clone();
        tokio::spawn(async move {
            if !group.peers.answers_within(leader, waiter.time_limit() + group.peers.timing.slack()).await {
                tracing::info!(rack = %group.rack, leader = group.peers.name(leader), "the leader does not answer a probe");
                group.replace_leader(leader).await;
            }
            drop(probing);
        });
    }

    /// Campaigns, if `gone` still leads.
    pub async fn replace_leader(&self, gone: ReplicaId) {
        if self.follows() == Some(gone) {
            self.campaign_early(Some(gone)).await;
        }
    }

    /// Campaigns without waiting for a timeout, in this replica's turn.
    ///
    /// This is safe whether or not the leader is gone: no read relies on its lease, and a pre-vote fails while
    /// a majority still hears it.
    pub(super) async fn campaign_early(&self, gone: Option<ReplicaId>) {
        let Ok(raft) = self.raft() else { return };
        // The log shows a new vote at once, and the metrics only when it is on disk.
        let state = || (self.log.image().vote, raft.metrics().borrow_watched().last_leader_contact);
        let (before, vote) = (state(), raft.metrics().borrow_watched().vote);
        drop(raft.handle_transfer_leader(TransferLeaderRequest::new(vote, ReplicaId::MAX, None)).await);
        let down = self.peers.down();
        let turns = self.by_preference(&self.reader.summary()).into_iter();
        let turn = TURN + self.peers.timing.slack();
        for _ in turns.filter(|id| !down.contains(id) && Some(*id) != gone).take_while(|id| *id != self.peers.me) {
            sleep(turn).await;
        }
        for _ in 0..EARLY_CAMPAIGNS_MAX {
            sleep(turn / 10).await;
            if state() != before || raft.trigger().elect(true).await.is_err() {
                return;
            }
            sleep(turn / 3).await;
        }
    }

    /// Every replica, with those first that no takeover would unseat. Ties spread the racks' leaders over the replicas.
    fn by_preference(&self, summary: &RackSummary) -> Vec<ReplicaId> {
        let count = self.peers.count();
        let mut replicas: Vec<_> = (0..count).map(|step| (u64::from(self.rack.0) + step) % count).collect();
        replicas.sort_by_key(|id| summary.penalty(self.peers.name(*id)));
        replicas
    }

    fn drawbacks(&self, summary: &RackSummary, replica: ReplicaId) -> Option<Drawbacks> {
        let (reach, penalty) = (self.peers.reachability.of(replica)?, summary.penalty(self.peers.name(replica)));
        Some(Drawbacks {
            drained: penalty.drained,
            unheard_replicas: reach.unheard.len(),
            slow: reach.slow,
            parts_heard: Reverse(reach.parts.get(&self.rack).copied().unwrap_or(0)),
            beside_active_switch: penalty.beside_active_switch,
        })
    }

    /// The follower that would lead best, with what speaks against this replica and against it, if that is less.
    fn better_leader(&self, raft: &Raft) -> Option<(ReplicaId, Drawbacks, Drawbacks)> {
        let summary = self.reader.summary();
        let mine = self.drawbacks(&summary, self.peers.me)?;
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let voters: Vec<_> = metrics.membership_config.voter_ids().collect();
        let able = |id: &ReplicaId| *id != self.peers.me && voters.contains(id) && self.keeps_up(&metrics, *id);
        let followers = self.by_preference(&summary).into_iter().filter(able);
        let judged = followers.filter_map(|id| Some((id, self.drawbacks(&summary, id)?)));
        let (best, theirs) = judged.min_by(|one, other| one.1.cmp(&other.1))?;
        (theirs < mine).then_some((best, mine, theirs))
    }

    /// If this replica leads, hands over to a follower that would lead better. The caller does this at every tick.
    pub async fn review_leadership(&self) {
        let earlier = self.elections.successor.lock().take();
        let Ok(raft) = self.leading() else { return };
        let Some((successor, drawbacks, theirs)) = self.better_leader(raft) else { return };
        let reviews = earlier.filter(|(id, _)| *id == successor).map_or(1, |(_, reviews)| reviews + 1);
        if reviews < REVIEWS_TO_HAND_OVER && drawbacks.drained == theirs.drained {
            *self.elections.successor.lock() = Some((successor, reviews));
            return;
        }
        tracing::info!(rack = %self.rack, to = self.peers.name(successor), ?drawbacks, "handing over");
        drop(raft.trigger().transfer_leader(successor).await);
    }
}
