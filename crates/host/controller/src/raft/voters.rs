//! The rules by which two of three replicas go on as the only voters, so that either can restart from the other.
//!
//! Every change goes through a joint configuration, which needs both of the two. The library would add or drop one
//! voter in a single entry, but the other two replicas could then commit without the witness having heard of it.

use super::ReplicaId;
use std::collections::BTreeSet;

/// The voters of a configuration. A joint one has two sets, and needs a majority of each.
pub type Voters = Vec<BTreeSet<ReplicaId>>;

/// The next configuration on the way to `goal`, unless `now` is there.
pub fn next_step(now: &Voters, goal: &BTreeSet<ReplicaId>) -> Option<Voters> {
    match &now[..] {
        [only] if only == goal => None,
        [only] => Some(vec![only.clone(), goal.clone()]),
        _ if now.contains(goal) => Some(vec![goal.clone()]),
        _ => now.iter().max_by_key(|voters| voters.len()).map(|all| vec![all.clone()]),
    }
}

/// The only other voter, if `me` is one of two.
///
/// While this is the last configuration in the log of a running member, nobody is elected and nothing is committed
/// without that member. So its partner can recover from it alone.
pub fn partner(last: &Voters, me: ReplicaId) -> Option<ReplicaId> {
    match &last[..] {
        [pair] if pair.len() == 2 && pair.contains(&me) => pair.iter().copied().find(|id| *id != me),
        _ => None,
    }
}

/// Whether a replica whose log ends in this configuration may campaign.
///
/// The library lets the third replica campaign during a change. As the leader, it would go on counting votes and
/// acknowledgements that the two voters had forgotten by recovering from each other in turn.
pub fn may_campaign(last: &Voters, me: ReplicaId) -> bool {
    last.iter().all(|voters| voters.contains(&me))
}

/// The replicas among `count` that some set of voters leaves out.
pub fn left_out(voters: &Voters, count: u64) -> impl Iterator<Item = ReplicaId> {
    (0..count).filter(|id| voters.iter().any(|set| !set.contains(id)))
}
