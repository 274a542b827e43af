//! The second round of an election, in which a candidate confirms that its voters have not restarted.
//!
//! A replica that restarts may forget its vote. It recovers from a majority of the others, who know nothing of the
//! campaign if they have yet to vote, and then helps the old leader commit. So votes count only once a majority of the
//! replicas have held theirs at the same time. Every later recovery hears from one of them.

use super::{ReplicaId, Vote};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use tokio::sync::SetOnce;

/// A random number that differs each time a replica starts.
pub type Life = u64;

/// Whether a candidate among this many replicas needs more than one other's vote.
pub fn needs_second_round(replicas: u64) -> bool {
    replicas > 3
}

/// One campaign of this replica.
pub struct Campaign {
    pub vote: Vote,
    replicas: u64,
    voters: Mutex<BTreeMap<ReplicaId, Life>>,
    confirmed: SetOnce<()>,
}

impl Campaign {
    pub fn new(vote: Vote, replicas: u64) -> Self {
        Self { vote, replicas, voters: Mutex::default(), confirmed: SetOnce::new() }
    }

    /// Notes that `voter` has voted in this `life`, and returns once the campaign's votes count, which may be never.
    /// `ask` asks a replica for its present life.
    pub async fn count<F>(&self, voter: ReplicaId, life: Life, ask: impl Fn(ReplicaId) -> F)
    where
        F: Future<Output = Option<Life>>,
    {
        if !needs_second_round(self.replicas) {
            return;
        }
        self.voters.lock().insert(voter, life);
        let voters = self.voters.lock().clone();
        let mut answers: FuturesUnordered<_> =
            voters.into_iter().map(|(voter, life)| ask(voter).map(move |now| now == Some(life))).collect();
        let mut missing = self.replicas / 2;
        while (1..=answers.len() as u64).contains(&missing) {
            missing -= u64::from(answers.next().await == Some(true));
        }
        if missing == 0 {
            _ = self.confirmed.set(());
        }
        self.confirmed.wait().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn votes_count_only_once_a_majority_has_held_them_together() {
        let campaign = Campaign::new(Vote::new(2, 0), 5);
        let counts = |voter, restarted: &[ReplicaId]| {
            campaign
                .count(voter, 7, |id| std::future::ready(Some(7 + u64::from(restarted.contains(&id)))))
                .now_or_never()
                .is_some()
        };
        assert!(!counts(1, &[]));
        assert!(!counts(2, &[1]));
        assert!(!counts(3, &[1, 2]));
        assert!(counts(4, &[1, 2]));
    }
}
