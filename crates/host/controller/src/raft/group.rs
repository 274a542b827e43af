//! Runs this replica's member of one rack's Raft group, from recovery to committing commands and answering reads.

mod elections;
mod membership;
mod relay;

pub use super::recovery::Occasion;
pub use elections::Waiter;

use super::disk::{Disk, DiskError};
use super::lineage::Lineage;
use super::log::Log;
use super::machine::{self, Reader, StateMachine};
use super::parcels::{Parcels, Step};
use super::peers::{Network, Peers, Rejection};
use super::recovery::{LogStatus, Recovery};
use super::reversion::Reversions;
use super::{LogId, Raft, Record, ReplicaId, Snapshot, Types, era, voters};
use crate::admission::{self, AdmissionQueue};
use crate::calls::{self, PeerCall, RackReport};
use crate::front::{Mail, Outbox};
use fatewire_control_state::{Feature, RULES, Rack};
use fatewire_wire::command::{Command, Outcome, Refusal};
use fatewire_wire::controller::{NotLeader, RequestId};
use fatewire_wire::timeouts::{ELECTION_MAX, RAFT_HEARTBEAT};
use fatewire_wire::{EraId, Identity, RackId, Time};
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, LogIdOptionExt, RaftMetrics, ReadPolicy, SnapshotPolicy};
use serde::Serialize;
use std::collections::BTreeSet;
use std::error::Error;
use std::num::NonZeroU64;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The number of entries between snapshots on the first replica. Each further replica waits a tenth longer, so that
/// they seldom write snapshots at the same time and a majority stays free to commit.
const SNAPSHOT_ENTRIES: u64 = 4000;
/// The number of entries that are kept from before a snapshot, so that a follower which lags a little does not need the
/// snapshot.
const KEPT_ENTRIES: u64 = 1000;

/// A follower that lacks more entries than this is neither made the leader nor given its vote back.
const LAG_ENTRIES_MAX: u64 = 512;

/// The log is compacted after this many bytes of entries, however few entries that is.
const COMPACTION_BYTES: usize = 16 << 20;

/// This replica's member of one rack's Raft group.
pub struct Group {
    rack: RackId,
    peers: Arc<Peers>,
    log: Log,
    reader: Arc<Reader>,
    recovery: Recovery,
    /// The Raft instance, which is created when recovery has finished.
    raft: OnceLock<Raft>,
    proposals: AdmissionQueue,
    elections: elections::Elections,
    changing_voters: Arc<tokio::sync::Mutex<()>>,
    redirected: relay::Redirected,
    parcels: Parcels,
    outbox: Outbox,
    /// See [`LogStatus::in_touch`].
    in_touch: AtomicBool,
    /// The last term in which this replica has committed its [`Record::Mark`].
    marked: tokio::sync::Mutex<u64>,
}

impl Group {
    /// Lets a dormant group run.
    pub fn wake(&self) {
        self.recovery.wake();
    }

    /// Whether the log has any entry, or a snapshot.
    pub fn has_log(&self) -> bool {
        self.log.image().last().is_some()
    }

    /// Reads the group's log, and starts to recover. A later failure is posted to `outbox`. A dormant group only keeps its
    /// log until [`Group::wake`].
    pub fn start(
        rack: RackId,
        peers: Arc<Peers>,
        disk: &Disk,
        outbox: Outbox,
        occasion: Occasion,
    ) -> Result<Arc<Self>, DiskError> {
        let (log, empty) = (Log::load(disk, rack)?, peers.charter.empty_rack(rack));
        let origin = machine::origin(&log.image(), empty.clone());
        let group = Arc::new(Self {
            rack,
            log,
            reader: Reader::new(empty),
            peers,
            recovery: Recovery::new(origin, occasion),
            raft: OnceLock::new(),
            proposals: AdmissionQueue::new(admission::COMMANDS),
            elections: Default::default(),
            changing_voters: Arc::default(),
            redirected: Default::default(),
            parcels: Parcels::default(),
            outbox,
            in_touch: AtomicBool::new(false),
            marked: Default::default(),
        });
        let running = group.clone();
        tokio::spawn(async move {
            if let Err(error) = running.run().await {
                (running.outbox)(Mail::Failed(format!("the log of rack {rack} has failed: {error}")));
            }
        });
        Ok(group)
    }

    async fn run(&self) -> Result<(), Box<dyn Error>> {
        self.recovery.run(&self.peers, self.rack, &self.log).await?;
        let machine = StateMachine::new(self.rack, self.reader.clone(), self.log.clone(), self.outbox.clone());
        let reversions = Arc::new(Reversions::default());
        let network = Network::new(self.peers.clone(), self.rack, self.log.clone(), reversions.clone());
        let config = Arc::new(self.settings().validate()?);
        let raft = Raft::new(self.peers.me, config, network, self.log.clone(), machine).await?;
        reversions.serve(&raft);
        let mut changes = self.raft.get_or_init(|| raft).server_metrics();
        self.campaign_early(None).await;
        let mut leader = None;
        while changes.changed().await.is_ok() {
            let now = changes.borrow_watched().current_leader;
            self.in_touch.fetch_or(changes.borrow_watched().state.is_leader(), Relaxed);
            if let Some(new) = now.filter(|_| std::mem::replace(&mut leader, now) != now) {
                tracing::info!(rack = %self.rack, leader = self.peers.name(new), "elected");
            }
        }
        Ok(self.raft()?.metrics().borrow_watched().running_state.clone().and(Err(openraft::errors::Fatal::Stopped))?)
    }

    fn settings(&self) -> openraft::Config {
        let millis = |span: Duration| u64::try_from(span.as_millis()).unwrap_or(u64::MAX);
        openraft::Config {
            heartbeat_interval: millis(RAFT_HEARTBEAT),
            election_timeout_min: millis(self.peers.timing.election_min()),
            election_timeout_max: millis(self.peers.timing.election_max()),
            install_snapshot_timeout: millis(super::peers::CALL_DEADLINE),
            snapshot_policy: SnapshotPolicy::LogsSinceLast(SNAPSHOT_ENTRIES + SNAPSHOT_ENTRIES / 10 * self.peers.me),
            max_in_snapshot_log_to_keep: KEPT_ENTRIES,
            broadcast_submitted_on_append: Some(true),
            backoff: Some("50ms".into()),
            enable_tick: false,
            enable_pre_vote: Some(true),
            enable_leader_restore: Some(false),
            ..openraft::Config::default()
        }
    }

    fn raft(&self) -> Result<&Raft, String> {
        self.raft.get().ok_or_else(|| self.recovery.reason(&self.peers))
    }

    /// The leader's id, if the leader is another replica.
    fn follows(&self) -> Option<ReplicaId> {
        self.raft.get()?.metrics().borrow_watched().current_leader.filter(|leader| *leader != self.peers.me)
    }

    /// If this replica is the leader, sends heartbeats and checks whether the set of voters should change. It must be
    /// called every [`RAFT_HEARTBEAT`].
    pub async fn beat(self: &Arc<Self>) {
        if let Some(raft) = self.raft.get().filter(|raft| raft.is_leader()) {
            drop(raft.trigger().heartbeat().await);
            self.review_voters(raft);
        }
    }

    /// Tells recovery to stop waiting for the log of `replica`.
    ///
    /// Only a recovery can give the third replica its vote back without one of the two voters. So a member restarts if
    /// nothing else keeps it from a majority, and must then be told again.
    pub fn abandon(&self, replica: ReplicaId) {
        self.recovery.abandon(replica);
        let is_needed = voters::needed_with(&self.log.image().voters(), self.peers.me) == Some(replica);
        let alone_unheard = self.peers.reachability.of(self.peers.me).is_some_and(|it| it.unheard == [replica].into());
        if self.raft.get().is_some() && self.peers.count() == 3 && is_needed && alone_unheard {
            self.restart("the only other voter was abandoned");
        }
    }

    fn restart(&self, why: &str) {
        tracing::warn!(rack = %self.rack, why, "restarting to recover");
        (self.outbox)(Mail::Restart);
    }

    /// Whether `call` comes from a leader whose log lacks entries that this replica holds as committed. Raft never takes
    /// those back, so it would put the leader's entries on top of a state that the leader does not have.
    fn is_overruled_by(&self, raft: &Raft, call: &PeerCall) -> bool {
        let theirs = match call {
            PeerCall::Append(rpc) => rpc.prev_log_id.into_iter().chain(rpc.entries.iter().map(|it| it.log_id)),
            PeerCall::Install(_, meta, _) => return self.lost_any(raft, meta.last_log_id),
            _ => return false,
        };
        self.lost_any(raft, theirs)
    }

    fn lost_any(&self, raft: &Raft, theirs: impl IntoIterator<Item = LogId>) -> bool {
        let snapshot = self.log.image().snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id);
        let committed = raft.metrics().borrow_watched().local_committed.max(snapshot);
        committed.is_some_and(|committed| theirs.into_iter().any(|entry| era::gave_up(entry, committed)))
    }

    fn recently(&self, at: impl Instant) -> bool {
        at.elapsed() < ELECTION_MAX + self.peers.timing.slack()
    }

    /// Whether this replica, as the leader, has had an answer from a follower recently.
    fn hears(&self, metrics: &RaftMetrics<Types>, follower: ReplicaId) -> bool {
        let answered = metrics.heartbeat.as_ref().and_then(|answers| *answers.get(&follower)?);
        answered.is_some_and(|at| self.recently(*at)) && !self.peers.down().contains(&follower)
    }

    /// Whether a follower answers this leader and lacks few of its entries.
    fn keeps_up(&self, metrics: &RaftMetrics<Types>, follower: ReplicaId) -> bool {
        let matched = metrics.replication.as_ref().and_then(|matched| *matched.get(&follower)?);
        let near = |matched: LogId| matched.index + LAG_ENTRIES_MAX >= metrics.last_log_index.unwrap_or(0);
        self.hears(metrics, follower) && matched.is_some_and(near)
    }

    /// The Raft instance, if this replica is the leader and has no reason to doubt its majority.
    fn leading(&self) -> Result<&Raft, NotLeader> {
        let (raft, peers) = (self.raft().map_err(NotLeader::NoLeader)?, &self.peers);
        let (me, down) = (peers.name(peers.me), peers.down());
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let leads = metrics.state.is_leader();
        let heard = if leads { metrics.last_quorum_acked } else { metrics.last_leader_contact };
        let recently = heard.map_or(leads, |at| self.recently(*at)) || peers.count() == 1;
        let outnumbered = peers.is_outnumbered();
        let trouble = match metrics.current_leader {
            _ if leads && recently && !outnumbered => return Ok(raft),
            Some(leader) if !leads && recently && !outnumbered && !down.contains(&leader) => {
                return Err(NotLeader::Redirect(peers.name(leader).to_owned()));
            }
            _ if outnumbered => format!("{me} cannot reach {}; {}", peers.list(down.clone()), peers.fault(&down)),
            _ if leads => {
                let silent: BTreeSet<_> = peers.others().filter(|id| !self.hears(&metrics, *id)).collect();
                let (fault, silent) = (peers.fault(&silent), peers.list(silent));
                format!("{me} hears nothing from {silent}; {fault}; a command that it had taken may yet take effect")
            }
            leader => {
                let mut silent = peers.reachability.of(peers.me).unwrap_or_default().unheard;
                silent.extend(leader.filter(|leader| *leader != peers.me));
                if silent.is_empty() {
                    format!("{me} hears the other replicas, but none of them has been elected yet")
                } else {
                    let (fault, silent) = (peers.fault(&silent), peers.list(silent));
                    format!("{me} hears no leader, and nothing from {silent}; {fault}")
                }
            }
        };
        let voters = metrics.membership_config.membership().get_joint_config();
        Err(NotLeader::NoLeader(match voters::left_out(voters, peers.count()).next() {
            Some(id) => format!("{trouble}; {} was away, and has no vote until both others run", peers.name(id)),
            None => trouble,
        }))
    }

    fn deposed(&self) -> NotLeader {
        self.leading().err().unwrap_or_else(|| NotLeader::NoLeader("the leader has just changed".into()))
    }

    /// Commits a command, unless it `expires` before it can enter the log, or belongs to another `era`. If the caller
    /// passes a `refusal`, the leader returns that instead, and a follower still returns [`NotLeader`].
    pub async fn propose(
        &self,
        claim: Identity,
        id: RequestId,
        command: Command,
        expires: Time,
        era: Option<EraId>,
        refusal: Option<Refusal>,
    ) -> Result<Outcome, NotLeader> {
        self.leading()?;
        let sender = claim.acts_as();
        if let Some(refusal) = refusal.or_else(|| fatewire_control_state::screen(&sender, &command).err()) {
            return Ok(Err(refusal));
        }
        let tenant = fatewire_control_state::tenant_served(&sender, &command, |task| self.reader.tenant_of(task));
        let _permit = match self.proposals.admit(tenant.as_deref()).await {
            Ok(permit) => permit,
            Err(why) => return Ok(Err(Refusal::Busy(why))),
        };
        // Once a command is in the log, it may take effect even after its sender was told that there is no majority. So
        // a leader that has missed a round of heartbeats first confirms its majority. That covers every case in which
        // `status` already reports stale figures.
        let heard = self.leading()?.metrics().borrow_watched().last_quorum_acked;
        if self.peers.count() > 1
            && heard.is_some_and(|at| at.elapsed() > 2 * RAFT_HEARTBEAT + self.peers.timing.slack())
        {
            self.confirm().await?;
        }
        // The leader may have changed while the command waited for its turn.
        let raft = self.leading()?;
        self.begin_term(raft).await?;
        let present = self.reader.summary().era;
        let other_era = era.filter(|named| *named != present).map(|named| Refusal::OtherEra { named, present });
        if let Some(refusal) = other_era.clone().filter(|_| !matches!(command, Command::Answer { .. })) {
            // A leader that has been deposed would send the part back to an era that has ended.
            self.confirm().await?;
            return Ok(Err(refusal));
        }
        let calls::Clocks { monotonic, unix_ns } = calls::Clocks::read();
        if monotonic >= expires {
            let me = self.peers.name(self.peers.me);
            return Err(NotLeader::NoLeader(format!("{}, {me}, too late", calls::LATE)));
        }
        let record = Record::Command { sender: claim, id, command, unix_ns };
        let outcome = self.commit(raft, record).await?.ok_or_else(|| self.deposed())?;
        Ok(other_era.map_or(outcome, Err))
    }

    /// Commits the records that must precede a leader's first command, unless that is done.
    async fn begin_term(&self, raft: &Raft) -> Result<(), NotLeader> {
        let mut marked = self.marked.lock().await;
        let term = self.leading()?.metrics().borrow_watched().current_term;
        if *marked != term {
            if self.reader.summary().rules < RULES {
                self.commit(raft, Record::Rules { rules: RULES, random: rand::random() }).await?;
            }
            if !self.reader.summary().has_all_features {
                self.commit(raft, Record::Enable(Feature::all())).await?;
            }
            // This comes before the mark, whose skip would hide how far the ids of the last era had come.
            if self.reader.summary().cold_start != Some(era::cold_start(term)) {
                self.commit(raft, Record::Era(EraId(rand::random::<NonZeroU64>().get()))).await?;
            }
            self.commit(raft, Record::Mark { random: rand::random(), unix_ns: calls::Clocks::read().unix_ns }).await?;
            *marked = term;
        }
        Ok(())
    }

    async fn commit(&self, raft: &Raft, record: Record) -> Result<Option<Outcome>, NotLeader> {
        let mut commit = pin!(raft.client_write(Arc::new(record)));
        // A leader that has lost its majority does not step down. Check for that while waiting, so that the sender is
        // told why the commit is stuck.
        let committed = loop {
            match timeout(RAFT_HEARTBEAT, &mut commit).await {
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

    /// Calls `look` on the rack as this replica has applied it. It fails if the replica has not caught up.
    pub async fn read<T: Send + 'static>(&self, look: impl FnOnce(&Rack) -> T + Send + 'static) -> Result<T, String> {
        self.has_caught_up()?;
        Ok(self.reader.read(look).await)
    }

    /// Succeeds once this replica has applied everything that an earlier incarnation of it could have applied. Until
    /// then, the error says what it is waiting for.
    pub fn has_caught_up(&self) -> Result<(), String> {
        if self.reader.caught_up() { Ok(()) } else { Err(self.recovery.reason(&self.peers)) }
    }

    /// Why no majority has confirmed a read in time.
    pub fn why_unconfirmed(&self) -> String {
        let me = self.peers.name(self.peers.me);
        let late = match self.leading() {
            Err(NotLeader::NoLeader(why)) => return why,
            Err(NotLeader::Redirect(leader)) => format!("{me} got no confirmation from the leader, {leader}, in time"),
            Ok(_) => format!("no majority answered the leader, {me}, in time"),
        };
        format!("{late}; which replica or link is at fault is not known yet")
    }

    /// Replaces all applied entries with a snapshot, if the log has grown by [`COMPACTION_BYTES`].
    pub async fn compact(&self) {
        self.parcels.drop_abandoned();
        let Some(raft) = self.raft.get() else { return };
        let applied = raft.metrics().borrow_watched().last_applied;
        let Some(applied) = applied.filter(|_| self.log.take_growth(COMPACTION_BYTES)) else { return };
        // Raft ignores the request while it is building an older snapshot, so repeat it.
        while raft.metrics().borrow_watched().snapshot < Some(applied) && raft.trigger().snapshot().await.is_ok() {
            sleep(RAFT_HEARTBEAT).await;
        }
        drop(raft.trigger().purge_log(applied.index).await);
    }

    /// See [`Rack::has_parts`]. It fails if the replica has seen none, and has not caught up.
    pub fn has_parts(&self) -> Result<bool, String> {
        let has_caught_up = self.has_caught_up();
        if self.reader.summary().has_parts { Ok(true) } else { has_caught_up.map(|()| false) }
    }

    /// See [`Rack::has_heard_a_disk`](fatewire_control_state::Rack::has_heard_a_disk).
    pub fn has_heard_a_disk(&self) -> bool {
        self.reader.summary().has_heard_a_disk
    }

    /// Whether the rack has a timer running, and so needs [`Command::Tick`].
    pub fn wants_tick(&self) -> bool {
        self.reader.summary().tick
    }

    /// This replica's state in the group.
    pub fn report(&self) -> RackReport {
        let leading = self.leading();
        let applied = self.raft().map_or(0, |raft| raft.metrics().borrow_watched().last_applied.next_index());
        let voters = self.raft().map(|raft| raft.metrics().borrow_watched().membership_config.clone());
        let voters = voters.map(|it| it.membership().get_joint_config().clone()).unwrap_or_default();
        let left_out = voters::left_out(&voters, self.peers.count()).next();
        let (stored, image) = (self.log.stored(), self.log.image());
        RackReport {
            rack: self.rack,
            recovering: self.raft.get().is_none(),
            caught_up: self.reader.caught_up() && left_out != Some(self.peers.me),
            without_vote: left_out.map(|id| self.peers.name(id).to_owned()),
            leads: leading.is_ok(),
            term: image.vote.map_or(0, |vote| vote.leader_id().term),
            applied,
            stored,
            compacted: image.purged.next_index(),
            declared_at: self.reader.declared_at(),
            trouble: leading.err().and_then(NotLeader::into_trouble),
        }
    }

    fn log_status(&self) -> (LogStatus, Lineage) {
        let led = self.raft.get().and_then(|raft| {
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            metrics.state.is_leader().then_some(metrics.vote)
        });
        let (member, image) = (self.raft.get().is_some(), self.log.image());
        let partner = voters::partner(&image.voters(), self.peers.me);
        let (leads, forced) = (led.is_some() && led == image.vote, !member && self.recovery.is_forced());
        let (in_touch, origin) = (self.in_touch.load(Relaxed), self.reader.summary().origin.or(self.recovery.origin()));
        let (vote, last) = (image.vote, image.last());
        (LogStatus { member, leads, forced, vote, last, partner, in_touch, origin }, Lineage::of(&image))
    }

    /// Handles a call from another replica, and returns the frame with the answer.
    pub async fn answer(self: &Arc<Self>, serial: u64, call: PeerCall) -> Vec<u8> {
        let piece = match call {
            PeerCall::Parcel(id, Step::Put(offset, piece)) => self.parcels.put(id, offset, &piece),
            PeerCall::Parcel(id, Step::Take(offset)) => self.parcels.take(id, offset),
            PeerCall::Parcel(id, Step::Open) => match self.parcels.open(id) {
                Ok(call) => self.parcels.pack(id, self.answer_whole(serial, call).await),
                Err(error) => Err(error),
            },
            call => return self.answer_whole(serial, call).await,
        };
        calls::frame(serial, &piece)
    }

    /// A replica that is still recovering neither votes nor acknowledges entries.
    async fn answer_whole(self: &Arc<Self>, serial: u64, call: PeerCall) -> Vec<u8> {
        fn frame(serial: u64, answer: Result<impl Serialize, impl ToString>) -> Vec<u8> {
            calls::frame(serial, &answer.map_err(|error| error.to_string()))
        }
        match (call, self.raft()) {
            (PeerCall::LogStatus, _) => frame(serial, Ok::<_, String>((&self.peers.charter, self.log_status()))),
            (PeerCall::Image, _) => {
                let image = self.log.image().clone();
                frame(serial, Ok::<_, String>(image.first_piece()))
            }
            (PeerCall::EntriesAfter(last), _) => {
                let image = self.log.image().clone();
                frame(serial, image.piece_after(last).ok_or("the log has changed"))
            }
            (PeerCall::Parcel(..), _) => frame(serial, Err::<(), _>(fatewire_wire::Malformed)),
            (_, Err(reason)) => frame(serial, Err::<(), _>(reason)),
            (call, Ok(raft)) if self.is_overruled_by(raft, &call) => {
                self.restart("a forced recovery gave up entries that this replica has applied");
                frame(serial, Err::<(), _>("it is restarting"))
            }
            (PeerCall::Append(rpc), Ok(raft)) => {
                let answer = raft.append_entries(rpc).await;
                self.in_touch.fetch_or(matches!(answer, Ok(Ok(_))), Relaxed);
                frame(serial, answer.map(|answer| (answer.map_err(Rejection::from), self.peers.life)))
            }
            (PeerCall::Vote(rpc), Ok(raft)) => frame(serial, raft.vote(rpc).await.map(|it| (it, self.peers.life))),
            (PeerCall::Life, Ok(_)) => frame(serial, Ok::<_, String>(self.peers.life)),
            (PeerCall::PreVote(rpc), Ok(raft)) => {
                self.probe_leader(Waiter::Rack);
                frame(serial, raft.pre_vote(rpc).await)
            }
            (PeerCall::Confirm, Ok(_)) => {
                frame(serial, self.confirm().await.map(|()| self.for_follower(())).map_err(|_| "it does not lead"))
            }
            (PeerCall::HandOver(rpc), Ok(raft)) => frame(serial, raft.handle_transfer_leader(rpc).await),
            (PeerCall::Install(vote, meta, snapshot), Ok(raft)) => {
                frame(serial, raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await)
            }
        }
    }
}
