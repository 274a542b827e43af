//! What a follower does for a caller that cannot reach the leader.

use super::{Group, ReplicaId};
use crate::calls::Call;
use crate::raft::peers::PeerCall;
use fatewire_wire::Identity;
use fatewire_wire::command::{Command, Outcome};
use fatewire_wire::controller::{NotLeader, RequestId};
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use std::collections::HashMap;
use std::time::Duration;
use tokio::time::Instant;

/// A command that comes back this long after its sender was told who leads has not reached the leader.
const RELAY_AFTER: Duration = Duration::from_millis(100);
/// Commands whose first arrival a follower remembers. Others are not relayed until there is room.
const REDIRECTED_MAX: usize = 16_384;

/// When each recent command was first turned away to the leader.
#[derive(Default)]
pub struct Redirected(Mutex<HashMap<RequestId, Instant>>);

/// The leader's answer, and the length of its log when it gave it.
pub type Relayed<T> = (T, u64);

impl Group {
    /// The leader, if this replica follows one and has turned the same command away to it in vain.
    pub fn relays_to(&self, id: RequestId) -> Option<ReplicaId> {
        let leader = self.follows()?;
        let mut redirected = self.redirected.0.lock();
        if redirected.len() < REDIRECTED_MAX {
            redirected.entry(id).or_insert_with(Instant::now);
        }
        (redirected.get(&id)?.elapsed() >= RELAY_AFTER + self.peers.timing.slack()).then_some(leader)
    }

    /// Forgets the commands that their senders have given up by now.
    pub fn forget_redirected(&self) {
        self.redirected.0.lock().retain(|_, since| since.elapsed() < self.peers.timing.command_deadline());
    }

    /// Has the leader commit a command.
    pub async fn relay(
        &self,
        leader: ReplicaId,
        sender: Identity,
        id: RequestId,
        command: Command,
    ) -> Result<Outcome, NotLeader> {
        self.ask_leader(leader, &Call::Relay(self.rack, sender, id, command)).await
    }

    /// Returns once this replica has applied all that was committed before the call, whether it leads or follows.
    pub async fn catch_up(&self) -> Result<(), NotLeader> {
        match self.follows() {
            Some(leader) => self.ask_leader(leader, &Call::Peer(self.rack, PeerCall::Confirm)).await,
            None => self.confirm().await,
        }
    }

    /// Wraps the leader's answer for a follower.
    pub fn for_follower<T>(&self, answer: T) -> Relayed<T> {
        (answer, self.log.image().last().next_index())
    }

    /// Waits until this replica has applied as much as the leader had, so that an answer does not overtake its rows.
    async fn ask_leader<T: DeserializeOwned>(&self, leader: ReplicaId, call: &Call) -> Result<T, NotLeader> {
        let (raft, time_limit) = (self.raft().map_err(NotLeader::NoLeader)?, self.peers.timing.command_deadline());
        let answered = async {
            let (answer, length): Relayed<T> =
                self.peers.request(leader, call, Instant::now() + time_limit).await.ok()?;
            raft.wait(Some(time_limit)).applied_index_at_least(length.checked_sub(1), "relay").await.ok()?;
            Some(answer)
        };
        let changes = raft.wait(Some(time_limit * 2));
        let answer = tokio::select! {
            answer = answered => answer,
            _ = changes.metrics(|metrics| metrics.current_leader != Some(leader), "relay") => None,
        };
        answer.ok_or_else(|| self.deposed())
    }
}
