//! Makes calls to the other replicas, and implements Raft's network with them.

use super::campaign::{Campaign, Life};
use super::log::Log;
use super::parcels;
use super::reach::Reachability;
use super::reversion::Reversions;
use super::{EncodedState, LogId, ReplicaId, Snapshot, Types, Vote, voters};
use crate::calls::{self, Call, PeerCall};
use crate::charter::Charter;
use crate::front::{Mail, Outbox};
use fatewire_wire::controller::ToController;
use fatewire_wire::{RackId, Timing, encode};
use futures_util::FutureExt;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

/// How long a call may take, even if it waits for a disk.
pub const CALL_DEADLINE: Duration = Duration::from_secs(10);

/// A probe's wait is split into this many sleeps, so that a pause of this process uses up at most one of them.
const PROBE_STEPS: u32 = 4;

/// Why a follower rejected entries. It mirrors `AppendError`, which cannot be serialized.
#[derive(Serialize, Deserialize)]
pub enum Rejection {
    Conflict(LogId),
    HigherVote(Vote),
}

impl From<AppendError<Types>> for Rejection {
    fn from(error: AppendError<Types>) -> Self {
        match error {
            AppendError::Conflict { log_id, .. } => Self::Conflict(log_id),
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

#[derive(Default)]
struct Waiting {
    serial: u64,
    /// The calls that wait for an answer. Few are here, because each ends by [`CALL_DEADLINE`] and a group makes only a
    /// few to a peer at once.
    calls: BTreeMap<(ReplicaId, u64), oneshot::Sender<Vec<u8>>>,
    /// Replicas whose link has closed since they last answered.
    down: BTreeSet<ReplicaId>,
    /// The replicas in `down` whose process is known to have exited.
    crashed: BTreeSet<ReplicaId>,
    /// The number of frames that have arrived from each replica.
    frames: BTreeMap<ReplicaId, u64>,
}

/// The cluster's replicas, as this replica sees them.
pub struct Peers {
    /// This replica.
    pub me: ReplicaId,
    /// This start of this replica.
    pub life: Life,
    /// The cluster's timeouts.
    pub timing: Timing,
    /// Which replicas can reach which.
    pub reachability: Reachability,
    /// The settings that the replicas share.
    pub charter: Charter,
    outbox: Outbox,
    waiting: Mutex<Waiting>,
    turns: BTreeMap<ReplicaId, tokio::sync::Mutex<()>>,
}

impl Peers {
    /// Creates the peers of replica `me`. Calls to them go through `outbox`.
    pub fn new(me: ReplicaId, charter: Charter, timing: Timing, outbox: Outbox) -> Self {
        let turns = (0..charter.controllers.len() as u64).map(|id| (id, Default::default())).collect();
        let (life, reachability) = (rand::random(), Reachability::default());
        Self { me, life, timing, reachability, charter, outbox, waiting: Mutex::default(), turns }
    }

    /// The number of replicas, this one included.
    pub fn count(&self) -> u64 {
        self.charter.controllers.len() as u64
    }

    /// Every replica but this one.
    pub fn others(&self) -> impl Iterator<Item = ReplicaId> {
        (0..self.count()).filter(|id| *id != self.me)
    }

    /// The replica with this name.
    pub fn named(&self, name: &str) -> Option<ReplicaId> {
        (0..).zip(&self.charter.controllers).find_map(|(id, known)| (known == name).then_some(id))
    }

    /// A replica's name.
    pub fn name(&self, id: ReplicaId) -> &str {
        usize::try_from(id)
            .ok()
            .and_then(|index| self.charter.controllers.get(index))
            .map_or("an unknown replica", String::as_str)
    }

    /// The names of these replicas, joined with "and".
    pub fn list(&self, ids: impl IntoIterator<Item = ReplicaId>) -> String {
        ids.into_iter().map(|id| self.name(id)).collect::<Vec<_>>().join(" and ")
    }

    /// The replicas that are known to be out of reach.
    pub fn down(&self) -> BTreeSet<ReplicaId> {
        self.waiting.lock().down.clone()
    }

    /// Whether so many replicas are unreachable that the rest are no majority.
    pub fn is_outnumbered(&self) -> bool {
        self.count() - self.down().len() as u64 <= self.count() / 2
    }

    /// Whether a replica's process is known to have exited, and it has not answered since.
    pub fn has_crashed(&self, replica: ReplicaId) -> bool {
        self.waiting.lock().crashed.contains(&replica)
    }

    /// A clause for an error message, which says what is known about why the `silent` replicas do not answer.
    pub fn fault(&self, silent: &BTreeSet<ReplicaId>) -> String {
        let heard_by = |id: &ReplicaId| {
            let hears =
                |other: &ReplicaId| self.reachability.of(*other).is_some_and(|reach| !reach.unheard.contains(id));
            Some((*id, self.others().filter(|other| !silent.contains(other)).find(hears)?))
        };
        let crashed: Vec<_> = silent.iter().copied().filter(|id| self.has_crashed(*id)).collect();
        if let Some(first) = crashed.first().map(|id| self.name(*id)) {
            format!("{first} is not running, and `fatewire start {first}` starts it")
        } else if let Some((id, other)) = silent.iter().find_map(heard_by) {
            format!("{} hears {}, so the network is at fault", self.name(other), self.name(id))
        } else {
            "whether a host or the network is at fault is not known".to_owned()
        }
    }

    /// Pings a replica, and returns whether any frame came from it in time. Pings are answered by the front, so a slow
    /// disk does not delay them.
    pub async fn answers_within(&self, peer: ReplicaId, time_limit: Duration) -> bool {
        let frames = || self.waiting.lock().frames.get(&peer).copied();
        let before = frames();
        (self.outbox)(Mail::Call(peer, encode(&ToController::Ping)));
        for _ in 0..PROBE_STEPS {
            sleep(time_limit / PROBE_STEPS).await;
            if frames() != before {
                return true;
            }
        }
        false
    }

    /// How long to wait for a majority's answers, as in a campaign.
    pub fn campaign(&self) -> Duration {
        Duration::from_secs(1) + self.timing.slack()
    }

    /// Makes one call about a rack's group.
    pub async fn call<T: DeserializeOwned>(
        &self,
        to: ReplicaId,
        rack: RackId,
        call: PeerCall,
        deadline: Instant,
    ) -> Result<T, String> {
        self.request(to, &Call::Peer(rack, call), deadline).await
    }

    /// Makes a call that carries a snapshot or is answered with one. It travels in [`parcels`], and only one such call to
    /// each peer runs at a time, so that one piece at most is ahead of a heartbeat.
    pub async fn call_in_turn<T: DeserializeOwned>(
        &self,
        to: ReplicaId,
        rack: RackId,
        call: PeerCall,
    ) -> Result<T, String> {
        let _turn = self.turns[&to].lock().await;
        parcels::send(&call, |step| self.call(to, rack, step, Instant::now() + CALL_DEADLINE)).await
    }

    /// Makes one call of any kind.
    pub async fn request<T: DeserializeOwned>(
        &self,
        to: ReplicaId,
        call: &Call,
        deadline: Instant,
    ) -> Result<T, String> {
        let (sender, answer) = oneshot::channel();
        let serial = {
            let mut waiting = self.waiting.lock();
            waiting.calls.retain(|_, caller| !caller.is_closed());
            waiting.serial += 1;
            let serial = waiting.serial;
            waiting.calls.insert((to, serial), sender);
            serial
        };
        (self.outbox)(Mail::Call(to, calls::frame(serial, call)));
        match timeout_at(deadline, answer).await {
            Ok(Ok(body)) => calls::answer(&body),
            _ => Err(format!("{} does not answer", self.name(to))),
        }
    }

    /// Passes an answer from replica `from` to the caller that is waiting for it.
    pub fn answered(&self, from: ReplicaId, frame: &[u8]) {
        let mut waiting = self.waiting.lock();
        waiting.down.remove(&from);
        waiting.crashed.remove(&from);
        *waiting.frames.entry(from).or_default() += 1;
        if let Ok((serial, body)) = calls::split(frame)
            && let Some(caller) = waiting.calls.remove(&(from, serial))
        {
            drop(caller.send(body.to_vec()));
        }
    }

    /// Whether `peer` has refused a link since it last answered, or has never answered. A paused one only lets its link end.
    pub fn is_gone(&self, peer: ReplicaId) -> bool {
        let waiting = self.waiting.lock();
        waiting.crashed.contains(&peer) || !waiting.frames.contains_key(&peer)
    }

    /// Marks `peer` as unreachable after its link has closed, and fails the calls that were waiting for it.
    pub fn lost(&self, peer: ReplicaId, crashed: bool) {
        let mut waiting = self.waiting.lock();
        waiting.down.insert(peer);
        if crashed {
            waiting.crashed.insert(peer);
        }
        waiting.calls.retain(|(to, _), _| *to != peer);
    }
}

/// One Raft group's connection to one peer.
#[derive(Clone)]
pub struct Network {
    peers: Arc<Peers>,
    rack: RackId,
    target: ReplicaId,
    log: Log,
    /// The group's latest campaign.
    campaign: Arc<Mutex<Option<Arc<Campaign>>>>,
    reversions: Arc<Reversions>,
}

impl Network {
    /// Creates the factory from which Raft makes a group's connection to each peer.
    pub fn new(peers: Arc<Peers>, rack: RackId, log: Log, reversions: Arc<Reversions>) -> Self {
        Self { target: peers.me, peers, rack, log, campaign: Arc::default(), reversions }
    }

    async fn call_by<T: DeserializeOwned>(&self, call: PeerCall, deadline: Instant) -> Result<T, Unreachable<Types>> {
        self.peers.call(self.target, self.rack, call, deadline).await.map_err(Unreachable::from_string)
    }

    /// Sends a request for a vote, unless this replica has been dropped from the voters.
    async fn ask_for_vote<T: DeserializeOwned>(&self, call: PeerCall, deadline: Instant) -> Sent<T> {
        if !voters::may_campaign(&self.log.image().voters(), self.peers.me) {
            return Err(Unreachable::from_string("this replica is not a voter").into());
        }
        Ok(self.call_by(call, deadline).await?)
    }

    /// The time limit for a small call: the one that `openraft` suggests, plus time for a busy peer and the round trip.
    fn limit(&self, option: &RPCOption) -> Duration {
        option.soft_ttl() + self.peers.timing.election_min()
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Self;

    async fn new_client(&mut self, target: ReplicaId, _: &EmptyNode) -> Self {
        Self { target, ..self.clone() }
    }
}

type Sent<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Network {
    type SnapshotData = Arc<EncodedState>;

    async fn append_entries(
        &mut self,
        rpc: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        // `openraft` sends no heartbeat until the previous one has ended, so a heartbeat must time out well before an
        // election would start. Entries get a longer limit, because they are acknowledged only once they are on disk,
        // which may be slow.
        let limit = if rpc.entries.is_empty() { self.limit(&option) } else { CALL_DEADLINE };
        let (answer, life): (Result<_, Rejection>, _) =
            self.call_by(PeerCall::Append(rpc), Instant::now() + limit).await?;
        match answer {
            Ok(_) => self.reversions.acknowledged(self.target, life),
            Err(Rejection::Conflict(lacked)) => self.reversions.admit(self.target, life, lacked.index).await?,
            Err(Rejection::HigherVote(_)) => {}
        }
        Ok(answer.map_err(|rejection| match rejection {
            Rejection::Conflict(log_id) => AppendError::Conflict { log_id, hint: None },
            Rejection::HigherVote(vote) => AppendError::HigherVote(vote),
        }))
    }

    async fn vote(&mut self, rpc: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        let (peers, deadline) = (&self.peers, Instant::now() + self.peers.campaign());
        let campaign = {
            let mut latest = self.campaign.lock();
            latest.take_if(|it| it.vote != rpc.vote);
            latest.get_or_insert_with(|| Arc::new(Campaign::new(rpc.vote, peers.count()))).clone()
        };
        let (response, life): (VoteResponse<Types>, Life) = self.ask_for_vote(PeerCall::Vote(rpc), deadline).await?;
        if response.vote_granted {
            let ask = |voter| peers.call(voter, self.rack, PeerCall::Life, deadline).map(Result::ok);
            let counted = timeout_at(deadline, campaign.count(self.target, life, ask)).await;
            counted.map_err(|_| Unreachable::from_string("no majority has confirmed its votes"))?;
        }
        Ok(response)
    }

    async fn pre_vote(&mut self, rpc: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        self.ask_for_vote(PeerCall::PreVote(rpc), Instant::now() + self.peers.campaign()).await
    }

    async fn transfer_leader(
        &mut self,
        rpc: TransferLeaderRequest<Types>,
        option: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        Ok(self.call_by(PeerCall::HandOver(rpc), Instant::now() + self.limit(&option)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let install = PeerCall::Install(vote, snapshot.meta, snapshot.snapshot);
        tokio::select! {
            closed = cancel => Err(closed.into()),
            answer = self.peers.call_in_turn(self.target, self.rack, install) => Ok(answer.map_err(Unreachable::from_string)?),
        }
    }
}
