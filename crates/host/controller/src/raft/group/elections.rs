//! Starts elections without waiting for Raft's timeout. That is done when the leader has died, and when another replica
//! would be a better leader.

use super::{Group, Raft, ReplicaId};
use crate::raft::machine::RackSummary;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// When the leader seems to be dead, each replica campaigns this much later than the one before it, to avoid split
/// votes.
const TURN: Duration = Duration::from_millis(20);
const EARLY_CAMPAIGNS_MAX: usize = 40;

/// The number of consecutive reviews that must find the same better leader, so that a brief delay does not cause a
/// handover.
const REVIEWS_TO_HAND_OVER: u32 = 4;

/// What is waiting for the leader. This decides how long the leader has to answer a probe.
#[derive(Clone, Copy)]
pub enum Waiter {
    /// A switch has asked to be promoted, so every task of the rack may be stalled. This is also used when another
    /// replica has already started an election.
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

/// The state of a group's probes and leadership reviews.
#[derive(Default)]
pub struct Elections {
    /// One probe runs at a time for each kind of [`Waiter`].
    probes: [Arc<tokio::sync::Mutex<()>>; 2],
    /// The replica that would be a better leader, and the number of consecutive reviews that have found so.
    successor: Mutex<Option<(ReplicaId, u32)>>,
}

/// The reasons against a replica being the leader, compared in order with the most important first. A leader hands over
/// only to a replica that compares strictly less. All replicas use the same measurements, so leadership cannot move in
/// a cycle.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    drained: bool,
    unheard_replicas: usize,
    slow: bool,
    parts_heard: Reverse<usize>,
    beside_active_switch: bool,
}

impl Group {
    /// Probes the leader, and campaigns if it does not answer. It is called only when something waits for the leader,
    /// so an idle rack relies on Raft's longer timeouts.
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

    /// Campaigns if this replica still follows the leader `gone`.
    pub async fn replace_leader(&self, gone: ReplicaId) {
        if self.follows() == Some(gone) {
            self.campaign_early(Some(gone)).await;
        }
    }

    /// Campaigns when this replica's turn comes, without waiting for Raft's timeout.
    ///
    /// This is safe even if the leader is alive: no read relies on a leader's lease, and the pre-vote fails while a
    /// majority still hears the leader.
    pub(super) async fn campaign_early(&self, gone: Option<ReplicaId>) {
        let Ok(raft) = self.raft() else { return };
        // Watch the vote in the log, which changes at once. The metrics show a new vote only when it is on disk.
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

    /// Every replica, in the order in which they should become the leader. Those that are drained or share a host with
    /// a switch come last. Ties are broken differently for each rack, which spreads the racks' leaders over the
    /// replicas.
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

    /// The best follower, if it would be a better leader than this replica. The drawbacks of this replica and of that
    /// follower are returned with it.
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

    /// If this replica is the leader, hands over to a follower that would be a better one. This must be called at every
    /// tick.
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
