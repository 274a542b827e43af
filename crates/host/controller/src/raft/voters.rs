//! The rules by which two of three replicas continue as the only voters, so that either one can recover from the other
//! alone.
//!
//! Every change of voters goes through a joint configuration, which needs both of the two. `openraft` could add or
//! remove one voter in a single entry. But then one of the two could commit with the third replica, without its partner
//! knowing that the third had a vote.

use super::ReplicaId;
use std::collections::BTreeSet;

/// The voters of a configuration. A joint one has two sets, and needs a majority of each.
pub type Voters = Vec<BTreeSet<ReplicaId>>;

/// The next configuration on the way from `now` to `goal`, or `None` if `now` is the goal.
pub fn next_step(now: &Voters, goal: &BTreeSet<ReplicaId>) -> Option<Voters> {
    match &now[..] {
        [only] if only == goal => None,
        [only] => Some(vec![only.clone(), goal.clone()]),
        _ if now.contains(goal) => Some(vec![goal.clone()]),
        _ => now.iter().max_by_key(|voters| voters.len()).map(|all| vec![all.clone()]),
    }
}

/// The only other voter, if `me` is one of exactly two voters in the configuration `last`.
///
/// While that is the last configuration in the log of a running member, no leader is elected and no entry is committed
/// without that member. So its partner can recover from that member alone.
pub fn partner(last: &Voters, me: ReplicaId) -> Option<ReplicaId> {
    match &last[..] {
        [pair] if pair.len() == 2 && pair.contains(&me) => pair.iter().copied().find(|id| *id != me),
        _ => None,
    }
}

/// The other of two voters, if `me` is one of them and the configuration `last` needs both. It may be a joint one.
pub fn needed_with(last: &Voters, me: ReplicaId) -> Option<ReplicaId> {
    last.iter().find_map(|voters| partner(&vec![voters.clone()], me))
}

/// Whether replica `me` may campaign when its log ends in the configuration `last`.
///
/// `openraft` would let the third replica campaign during a change. As the leader, that replica would keep counting
/// votes and acknowledgements that the two voters had forgotten by recovering from each other in turn.
pub fn may_campaign(last: &Voters, me: ReplicaId) -> bool {
    last.iter().all(|voters| voters.contains(&me))
}

/// The replicas, out of `count`, that are missing from at least one set in `voters`.
pub fn left_out(voters: &Voters, count: u64) -> impl Iterator<Item = ReplicaId> {
    (0..count).filter(|id| voters.iter().any(|set| !set.contains(id)))
}
