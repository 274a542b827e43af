//! Measures which replicas can reach which. Each replica does this twice a second, once for all its racks.

use super::ReplicaId;
use super::peers::Peers;
use crate::calls::Call;
use fatewire_wire::RackId;
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// How long a round waits for its answers.
const ROUND: Duration = Duration::from_millis(400);
/// A replica counts as slow if it needs longer than this to hear from a majority. The call does not touch a disk.
const SLOW: Duration = Duration::from_millis(30);

/// What one replica found in its last round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reach {
    /// The replicas that did not answer.
    pub unheard: BTreeSet<ReplicaId>,
    /// Whether the replica needed longer than [`SLOW`] to hear from a majority.
    pub slow: bool,
    /// For each rack, the number of parts that the replica has heard from recently.
    pub parts: BTreeMap<RackId, usize>,
}

/// This replica's findings, and those of the replicas that answered it.
#[derive(Default)]
pub struct Reachability {
    found: Mutex<BTreeMap<ReplicaId, Reach>>,
    /// The number of consecutive rounds that each replica has missed. Rounds are counted instead of time, so that a
    /// pause of this process is not mistaken for another replica's silence.
    missed: Mutex<BTreeMap<ReplicaId, u32>>,
}

impl Reachability {
    /// What a replica found, if it answered in the last round.
    pub fn of(&self, replica: ReplicaId) -> Option<Reach> {
        self.found.lock().get(&replica).cloned()
    }

    /// The rounds in a row that a replica has not answered.
    pub fn missed(&self, replica: ReplicaId) -> u32 {
        self.missed.lock().get(&replica).copied().unwrap_or(0)
    }

    /// Asks every other replica for its findings, and times the answers.
    pub async fn round(&self, peers: &Peers, parts: BTreeMap<RackId, usize>) {
        let (start, slack) = (Instant::now(), peers.timing.slack());
        let ask = async |id| {
            let reach = peers.request::<Reach>(id, &Call::Reach, start + ROUND + slack * 2).await;
            (id, reach.ok(), start.elapsed())
        };
        let answers = join_all(peers.others().map(ask)).await;
        let (mut found, mut missed) = (BTreeMap::new(), self.missed.lock());
        let (mut unheard, mut prompt) = (BTreeSet::new(), 1);
        for (id, reach, took) in answers {
            if let Some(reach) = reach {
                prompt += u64::from(took < SLOW + slack);
                found.insert(id, reach);
                missed.remove(&id);
            } else {
                unheard.insert(id);
                *missed.entry(id).or_default() += 1;
            }
        }
        found.insert(peers.me, Reach { unheard, slow: prompt <= peers.count() / 2, parts });
        *self.found.lock() = found;
    }
}
