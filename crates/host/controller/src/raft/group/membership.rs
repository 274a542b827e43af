//! Decides when the leader of three replicas removes an absent one from the voters, and when it adds that one back.

use super::{Group, Raft, ReplicaId};
use crate::raft::voters;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::Precondition;
use openraft::{EntryPayload, Membership};
use std::collections::BTreeSet;
use std::sync::Arc;

/// The number of reachability rounds, of half a second each, after which a silent replica loses its vote. A replica
/// that is only cut off could still form a majority with either of the others, so it is given this time. A crashed one
/// could not, and loses its vote at once.
const MISSED_ROUNDS_MAX: u32 = 8;

impl Group {
    /// Starts to change the voters, if this replica leads and they are not as they should be.
    pub(super) fn review_voters(self: &Arc<Self>, raft: &Raft) {
        if self.peers.count() != 3 || self.next_voters(raft).is_none() {
            return;
        }
        let Ok(changing) = self.changing_voters.clone().try_lock_owned() else { return };
        let (group, raft) = (self.clone(), raft.clone());
        tokio::spawn(async move {
            // A leader commits without its own disk while three replicas vote. A change needs that disk, and so does every
            // later entry.
            let has_disk = group.log.try_disk().await.is_ok();
            while has_disk && let Some((next, unchanged)) = group.next_voters(&raft) {
                let membership = Membership::new_with_defaults(next.clone(), 0..group.peers.count());
                if raft.append_membership(membership, EntryPayload::Blank, [unchanged]).await.is_err() {
                    break;
                }
                if let [voters] = &next[..] {
                    let voters = group.peers.list(voters.iter().copied());
                    tracing::info!(rack = %group.rack, voters, "changed the voters");
                }
            }
            drop(changing);
        });
    }

    fn next_voters(&self, raft: &Raft) -> Option<(voters::Voters, Precondition<super::Types>)> {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let now = metrics.membership_config.membership().get_joint_config();
        let left_out = voters::left_out(now, self.peers.count()).next();
        let absent = match left_out {
            Some(replica) => Some(replica).filter(|id| *id != self.peers.me && !self.keeps_up(&metrics, *id)),
            None => self.peers.others().find(|id| self.is_long_absent(*id) && !self.hears(&metrics, *id)),
        };
        let goal: BTreeSet<_> = (0..self.peers.count()).filter(|id| Some(*id) != absent).collect();
        // The change needs both remaining voters in order to commit. If one is silent, the change would block every
        // later entry.
        if !goal.iter().all(|id| *id == self.peers.me || self.hears(&metrics, *id)) {
            return None;
        }
        let last_membership_log_id = *metrics.membership_config.log_id();
        Some((voters::next_step(now, &goal)?, Precondition::LastMembershipLogId { last_membership_log_id }))
    }

    fn is_long_absent(&self, replica: ReplicaId) -> bool {
        let reachability = &self.peers.reachability;
        let mut others = self.peers.others().filter(|id| *id != replica);
        let nobody_hears = others.all(|id| reachability.of(id).is_some_and(|reach| reach.unheard.contains(&replica)));
        nobody_hears && (self.peers.has_crashed(replica) || reachability.missed(replica) >= MISSED_ROUNDS_MAX)
    }
}
