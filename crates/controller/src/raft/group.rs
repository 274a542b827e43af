//! One replica's share in one rack's Raft group, from recovery to serving.

use super::disk::{Disk, DiskError};
use super::log::Log;
use super::machine::{Reader, StateMachine};
use super::peers::{Network, PeerCall, Peers, Rejection};
use super::recovery::{Recovery, Standing};
use super::{Raft, Record, ReplicaId, Snapshot, Types};
use crate::admission::{self, Admission};
use crate::calls::{self, RackReport};
use crate::front::{Mail, Outbox};
use fatewire_rack::{RULES, Rack};
use fatewire_wire::command::{Command, Outcome, Refusal};
use fatewire_wire::controller::RequestId;
use fatewire_wire::{Identity, RackId};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use openraft::{Instant, LogIdOptionExt, RaftMetrics, ReadPolicy, SnapshotPolicy};
use serde::Serialize;
use std::error::Error;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How often [`Group::beat`] must be called.
pub const HEARTBEAT: Duration = Duration::from_millis(150);
/// A follower waits out the longer of these, and then a random time between them. A crash is seen sooner, by its link.
pub const ELECTION_MIN: Duration = Duration::from_millis(400);
const ELECTION_MAX: Duration = Duration::from_millis(650);
/// The head start that each replica has over the next, when a leader is known to be gone.
const TURN: Duration = Duration::from_millis(20);
const HURRIED_CAMPAIGNS_MAX: usize = 20;

/// Entries between snapshots on the first replica. Each next one waits a tenth longer, so that they seldom write
/// snapshots at once and a majority is always free to commit.
const SNAPSHOT_ENTRIES: u64 = 4000;
/// Entries kept behind a snapshot, for a follower that lags a little.
const KEPT_ENTRIES: u64 = 1000;

/// Bytes of entries after which the log is compacted, however few they are.
const COMPACTION_BYTES: usize = 16 << 20;

/// Why a replica does not commit: the leader's name, or why it knows of none.
pub type NotLeader = Result<String, String>;

/// A rack's group.
pub struct Group {
    rack: RackId,
    peers: Arc<Peers>,
    log: Log,
    reader: Arc<Reader>,
    recovery: Recovery,
    /// Set once recovery is over.
    raft: OnceLock<Raft>,
    proposals: Admission,
}

impl Group {
    /// Reads the group's log, and starts to recover. A later failure is posted to `outbox`.
    pub fn start(
        rack: RackId,
        empty: Rack,
        peers: Arc<Peers>,
        disk: &Disk,
        outbox: Outbox,
    ) -> Result<Arc<Self>, DiskError> {
        let group = Arc::new(Self {
            rack,
            peers,
            log: Log::load(disk, rack)?,
            reader: Reader::new(empty),
            recovery: Recovery::default(),
            raft: OnceLock::new(),
            proposals: Admission::new(admission::COMMANDS),
        });
        let running = group.clone();
        tokio::spawn(async move {
            if let Err(error) = running.run(&outbox).await {
                outbox(Mail::Failed(format!("the log of rack {rack} has failed: {error}")));
            }
        });
        Ok(group)
    }

    async fn run(&self, outbox: &Outbox) -> Result<(), Box<dyn Error>> {
        self.recovery.run(&self.peers, self.rack, &self.log).await?;
        let machine = StateMachine::new(self.rack, self.reader.clone(), self.log.clone(), outbox.clone());
        let network = Network::new(self.peers.clone(), self.rack);
        let config = Arc::new(self.settings().validate()?);
        let raft = Raft::new(self.peers.me, config, network, self.log.clone(), machine).await?;
        let mut changes = self.raft.get_or_init(|| raft).server_metrics();
        self.hurry().await;
        let mut leader = None;
        while changes.changed().await.is_ok() {
            let now = changes.borrow_watched().current_leader;
            if let Some(new) = now.filter(|_| std::mem::replace(&mut leader, now) != now) {
                tracing::info!(rack = %self.rack, leader = self.peers.name(new), "elected");
            }
        }
        Ok(self.raft()?.metrics().borrow_watched().running_state.clone().and(Err(openraft::errors::Fatal::Stopped))?)
    }

    fn settings(&self) -> openraft::Config {
        let millis = |span: Duration| u64::try_from(span.as_millis()).unwrap_or(u64::MAX);
        let slack = self.peers.timing.slack();
        openraft::Config {
            heartbeat_interval: millis(HEARTBEAT),
            election_timeout_min: millis(ELECTION_MIN + slack),
            election_timeout_max: millis(ELECTION_MAX + slack * 2),
            install_snapshot_timeout: millis(super::peers::CALL_DEADLINE),
            snapshot_policy: SnapshotPolicy::LogsSinceLast(SNAPSHOT_ENTRIES + SNAPSHOT_ENTRIES / 10 * self.peers.me),
            max_in_snapshot_log_to_keep: KEPT_ENTRIES,
            broadcast_submitted_on_append: Some(true),
            backoff: Some("50ms".into()),
            enable_tick: false,
            enable_pre_vote: Some(true),
            enable_leader_restore: Some(false),
            // Only a forced recovery shortens a follower's log, and the leader must then refill it.
            allow_log_reversion: Some(true),
            ..openraft::Config::default()
        }
    }

    fn raft(&self) -> Result<&Raft, String> {
        self.raft.get().ok_or_else(|| self.recovery.reason(&self.peers))
    }

    /// Campaigns without waiting for a timeout, in a turn that spreads the racks' leaders over the replicas.
    ///
    /// This is safe whether or not the leader is gone: no read relies on its lease, and a pre-vote fails while
    /// a majority still hears it.
    async fn hurry(&self) {
        let Ok(raft) = self.raft() else { return };
        let state = || {
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            (metrics.vote, metrics.last_leader_contact)
        };
        let (count, before) = (self.peers.count(), state());
        let nobody = TransferLeaderRequest::new(before.0, ReplicaId::MAX, None);
        drop(raft.handle_transfer_leader(nobody).await);
        let down = self.peers.down();
        let turns = (0..count).map(|step| (u64::from(self.rack.0) + step) % count).filter(|id| !down.contains(id));
        let turn = TURN + self.peers.timing.slack();
        for _ in turns.take_while(|id| *id != self.peers.me) {
            sleep(turn).await;
        }
        for _ in 0..HURRIED_CAMPAIGNS_MAX {
            sleep(turn / 10).await;
            if state() != before || raft.trigger().elect(true).await.is_err() {
                return;
            }
            sleep(turn).await;
        }
    }

    /// Sends heartbeats, if this replica leads.
    pub async fn beat(&self) {
        if let Some(raft) = self.raft.get().filter(|raft| raft.is_leader()) {
            drop(raft.trigger().heartbeat().await);
        }
    }

    /// Nothing listens at `peer`'s address any more.
    pub async fn crashed(&self, peer: ReplicaId) {
        if self.raft().is_ok_and(|raft| raft.metrics().borrow_watched().current_leader == Some(peer)) {
            self.hurry().await;
        }
    }

    /// Stops waiting for a replica's log.
    pub fn excuse(&self, replica: ReplicaId) {
        self.recovery.excuse(replica);
    }

    fn lately(&self, at: impl Instant) -> bool {
        at.elapsed() < ELECTION_MAX + self.peers.timing.slack()
    }

    /// Whether this replica, as the leader, has had an answer from a follower lately.
    fn hears(&self, metrics: &RaftMetrics<Types>, follower: ReplicaId) -> bool {
        let answered = metrics.heartbeat.as_ref().and_then(|answers| *answers.get(&follower)?);
        answered.is_some_and(|at| self.lately(*at)) && !self.peers.down().contains(&follower)
    }

    /// The group, if this replica leads it and has no reason to doubt its majority.
    fn leading(&self) -> Result<&Raft, NotLeader> {
        let (raft, peers) = (self.raft().map_err(Err)?, &self.peers);
        let (me, down) = (peers.name(peers.me), peers.down());
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let leads = metrics.state.is_leader();
        let heard = if leads { metrics.last_quorum_acked } else { metrics.last_leader_contact };
        let lately = heard.map_or(leads, |at| self.lately(*at)) || peers.count() == 1;
        let outnumbered = peers.count() - down.len() as u64 <= peers.count() / 2;
        match metrics.current_leader {
            _ if leads && lately && !outnumbered => Ok(raft),
            Some(leader) if !leads && lately && !outnumbered && !down.contains(&leader) => {
                Err(Ok(peers.name(leader).to_owned()))
            }
            _ if outnumbered => Err(Err(format!("{me} cannot reach {}; see `fatewire status`", peers.list(down)))),
            _ if leads => {
                let silent = peers.list(peers.others().filter(|id| !self.hears(&metrics, *id)));
                Err(Err(format!("{me} hears nothing from {silent}; a command that it had taken may yet take effect")))
            }
            _ => Err(Err(format!("{me} hears no leader; see `fatewire status`"))),
        }
    }

    fn deposed(&self) -> NotLeader {
        self.leading().err().unwrap_or_else(|| Err("the leader has just changed".into()))
    }

    /// Commits a command, unless the caller has a `refusal` that only the leader may give.
    pub async fn propose(
        &self,
        sender: Identity,
        id: RequestId,
        command: Command,
        refusal: Option<Refusal>,
    ) -> Result<Outcome, NotLeader> {
        self.leading()?;
        if let Some(refusal) = refusal.or_else(|| fatewire_rack::screen(&sender, &command).err()) {
            return Ok(Err(refusal));
        }
        let tenant = fatewire_rack::tenant_served(&sender, &command, |task| self.reader.tenant_of(task));
        let _permit = match self.proposals.admit(tenant.as_deref()).await {
            Ok(permit) => permit,
            Err(why) => return Ok(Err(Refusal::Busy(why))),
        };
        // The leader may have changed while the command waited for its turn.
        let raft = self.leading()?;
        if self.reader.wishes().rules < RULES {
            self.commit(raft, Record::Rules { rules: RULES, random: rand::random() }).await?;
        }
        let unix_ns = calls::Clocks::read().unix_ns;
        self.commit(raft, Record::Command { sender, id, command, unix_ns }).await?.ok_or_else(|| self.deposed())
    }

    async fn commit(&self, raft: &Raft, record: Record) -> Result<Option<Outcome>, NotLeader> {
        let mut commit = pin!(raft.client_write(Arc::new(record)));
        // A leader that has lost its majority stays the leader, so the sender would otherwise wait with no reason.
        let committed = loop {
            match timeout(HEARTBEAT, &mut commit).await {
                Ok(committed) => break committed,
                Err(_) => self.leading()?,
            };
        };
        committed.map(|response| response.data).map_err(|_| self.deposed())
    }

    /// Returns once a majority has confirmed that this replica leads, and it has applied all that was committed.
    pub async fn confirm(&self) -> Result<(), NotLeader> {
        let confirmed = timeout(self.peers.campaign(), self.leading()?.ensure_linearizable(ReadPolicy::ReadIndex));
        confirmed.await.ok().and_then(Result::ok).map(drop).ok_or_else(|| self.deposed())
    }

    /// Looks at the rack as this replica has applied it, once it has caught up.
    pub async fn read<T: Send + 'static>(&self, look: impl FnOnce(&Rack) -> T + Send + 'static) -> Result<T, String> {
        if !self.reader.caught_up() {
            return Err(self.recovery.reason(&self.peers));
        }
        Ok(self.reader.read(look).await)
    }

    /// Drops every applied entry in favour of a snapshot, if the log has grown by many bytes.
    pub async fn compact(&self) {
        let Some(raft) = self.raft.get() else { return };
        let applied = raft.metrics().borrow_watched().last_applied;
        let Some(applied) = applied.filter(|_| self.log.take_growth(COMPACTION_BYTES)) else { return };
        // The request is ignored while an older snapshot is being built, so it is repeated.
        while raft.metrics().borrow_watched().snapshot < Some(applied) && raft.trigger().snapshot().await.is_ok() {
            sleep(HEARTBEAT).await;
        }
        drop(raft.trigger().purge_log(applied.index).await);
    }

    /// Whether the rack waits for time to pass.
    pub fn wants_tick(&self) -> bool {
        self.reader.wishes().tick
    }

    /// If this replica leads and is drained, hands over to the follower that is furthest ahead and not drained.
    pub async fn step_aside(&self) {
        let drained = self.reader.wishes().drained;
        let is_drained = |id: ReplicaId| drained.iter().any(|name| name == self.peers.name(id));
        let Some(raft) = self.leading().ok().filter(|_| is_drained(self.peers.me)) else { return };
        let heir = {
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            let fit = self.peers.others().filter(|id| !is_drained(*id) && self.hears(&metrics, *id));
            fit.max_by_key(|id| metrics.replication.as_ref().and_then(|matched| *matched.get(id)?))
        };
        if let Some(heir) = heir {
            drop(raft.trigger().transfer_leader(heir).await);
        }
    }

    /// How this replica stands.
    pub fn report(&self) -> RackReport {
        let leading = self.leading();
        let applied = self.raft().map_or(0, |raft| raft.metrics().borrow_watched().last_applied.next_index());
        let image = self.log.image();
        RackReport {
            rack: self.rack,
            recovering: self.raft.get().is_none(),
            caught_up: self.reader.caught_up(),
            leads: leading.is_ok(),
            term: image.vote.map_or(0, |vote| vote.leader_id().term),
            applied,
            compacted: image.purged.next_index(),
            declared_at: self.reader.declared_at(),
            trouble: leading.err().and_then(Result::err),
        }
    }

    fn standing(&self) -> Standing {
        let led = self.raft.get().and_then(|raft| {
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            metrics.state.is_leader().then_some(metrics.vote)
        });
        let (member, image) = (self.raft.get().is_some(), self.log.image());
        Standing { member, leads: led.is_some() && led == image.vote, vote: image.vote, last: image.last() }
    }

    /// The frame that answers another replica. One that has not recovered neither votes nor acknowledges.
    pub async fn answer(&self, serial: u64, call: PeerCall) -> Vec<u8> {
        fn frame(serial: u64, answer: Result<impl Serialize, impl ToString>) -> Vec<u8> {
            calls::frame(serial, &answer.map_err(|error| error.to_string()))
        }
        match (call, self.raft()) {
            (PeerCall::Standing, _) => frame(serial, Ok::<_, String>(self.standing())),
            (PeerCall::Image, _) => {
                let image = self.log.image().clone();
                frame(serial, Ok::<_, String>(image.first_piece()))
            }
            (PeerCall::EntriesAfter(last), _) => {
                let image = self.log.image().clone();
                frame(serial, image.piece_after(last).ok_or("the log has changed"))
            }
            (_, Err(reason)) => frame(serial, Err::<(), _>(reason)),
            (PeerCall::Append(rpc), Ok(raft)) => {
                frame(serial, raft.append_entries(rpc).await.map(|answer| answer.map_err(Rejection::from)))
            }
            (PeerCall::Vote(rpc), Ok(raft)) => frame(serial, raft.vote(rpc).await),
            (PeerCall::PreVote(rpc), Ok(raft)) => frame(serial, raft.pre_vote(rpc).await),
            (PeerCall::HandOver(rpc), Ok(raft)) => frame(serial, raft.handle_transfer_leader(rpc).await),
            (PeerCall::Install(vote, meta, snapshot), Ok(raft)) => {
                frame(serial, raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await)
            }
        }
    }
}
