//! Raft's state machine, which applies the log's entries to a [`Rack`].
//!
//! There are two copies of the rack. [`StateMachine`] uses one to apply commits. [`Reader`] has the other for queries
//! and snapshots, and replays the entries that it has missed whenever it is read. A slow query therefore never delays a
//! commit.

use super::lineage::Lineage;
use super::log::{Image, Log};
use super::{EncodedState, Entry, LogId, Membership, Record, Snapshot, Types, era};
use crate::front::{Mail, Outbox};
use fatewire_control_state::{EarlyVerdict, Rack};
use fatewire_wire::command::Outcome;
use fatewire_wire::stored::{self, Unreadable};
use fatewire_wire::view::{Change, PartKind, Update};
use fatewire_wire::{EraId, RackId, TaskId, Time};
use futures_util::{Stream, TryStreamExt};
use openraft::alias::SnapshotMetaOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// A rack at one point of the log.
#[derive(Clone)]
struct State {
    rack: Rack,
    lineage: Lineage,
    meta: SnapshotMetaOf<Types>,
}

impl State {
    fn before_log(rack: Rack) -> Self {
        Self { rack, lineage: Lineage::default(), meta: SnapshotMetaOf::<Types>::default() }
    }

    /// Reads a snapshot, which holds the log's lineage and then the rack.
    fn decode(meta: &SnapshotMetaOf<Types>, snapshot: &[u8]) -> Result<Self, Unreadable> {
        let (lineage, rack) = Lineage::split(meta, snapshot)?;
        Ok(Self { rack: Rack::decode(rack)?, lineage, meta: meta.clone() })
    }

    fn encode(&self) -> Vec<u8> {
        [stored::encode(&self.lineage), self.rack.encode()].concat()
    }

    fn apply(&mut self, entry: &Entry, notify: impl FnMut(EarlyVerdict)) -> (Option<Outcome>, Option<Update>) {
        for _ in era::of(self.meta.last_log_id)..era::of(Some(entry.log_id)) {
            self.rack.replay_leap();
        }
        self.meta.last_log_id = Some(entry.log_id);
        self.lineage.apply(entry);
        match &entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(members) => {
                self.meta.last_membership = Membership::new(Some(entry.log_id), members.clone());
            }
            EntryPayload::Normal(record) => match &**record {
                Record::Command { sender, id, command, unix_ns } => {
                    let (outcome, update) = self.rack.apply_notifying(*unix_ns, *id, sender, command.clone(), notify);
                    return (Some(outcome), Some(update).filter(|update| !update.changes.is_empty()));
                }
                Record::Leap => self.rack.replay_leap(),
                Record::Origin => self.rack.replay_origin(),
                Record::Rules { rules, random } => self.rack.raise_rules(*rules, *random),
                // A subscriber's rows may be from entries that the log has lost, so it gets a snapshot and no update.
                Record::Era(id) => drop(self.rack.begin_era(era::cold_start(entry.log_id.leader_id.term), *id)),
                Record::Enable(features) => self.rack.enable(features),
                Record::Mark { random, .. } => self.rack.skip_ids(*random),
            },
        }
        (None, None)
    }
}

/// The [`Rack::origin`] of a log that begins with the rack `empty`, once that is known to be committed. A leader appends
/// no command before it has committed the entry that picks the origin.
pub fn origin(image: &Image, empty: Rack) -> Option<u64> {
    let mut state = match &image.snapshot {
        Some((meta, rows)) => State::decode(meta, rows).ok()?,
        None => State::before_log(empty),
    };
    let mut later = image.entries.range(state.meta.last_log_id.next_index()..);
    state.rack.origin().or_else(|| later.find_map(|(_, entry)| state.apply(entry, drop).0.and(state.rack.origin())))
}

/// The facts about a rack that its Raft group needs often. [`StateMachine`] keeps them current, so that reading them
/// does not make the [`Reader`] replay its backlog.
#[derive(Clone, Default)]
pub struct RackSummary {
    /// See [`Rack::wants_tick`].
    pub tick: bool,
    /// The names and penalties of the replicas that have a penalty.
    penalties: Vec<(String, LeaderPenalty)>,
    /// See [`Rack::rules_in_force`].
    pub rules: u64,
    /// The rack's present era.
    pub era: EraId,
    /// See [`Rack::cold_start`].
    pub cold_start: Option<u64>,
    /// See [`Rack::has_parts`].
    pub has_parts: bool,
    /// See [`Rack::has_heard_a_disk`].
    pub has_heard_a_disk: bool,
    /// See [`Rack::has_all_features`].
    pub has_all_features: bool,
    /// See [`Rack::origin`].
    pub origin: Option<u64>,
}

/// The reasons in a rack's rows against a replica being its leader, compared in order with the most important first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeaderPenalty {
    pub drained: bool,
    /// The replica shares a host with the active switch. If that host died, the switch's failover would have to wait
    /// for an election.
    pub beside_active_switch: bool,
    /// The replica shares a host with the standby, so it would be beside the active switch after a failover.
    pub beside_standby: bool,
}

impl RackSummary {
    fn of(rack: &Rack) -> Self {
        let view = rack.view();
        let of_kind = |kind| view.parts.iter().filter(move |(_, row)| row.kind == kind);
        let active = view.active_switch().map(|(active, _)| active.switch.part);
        let penalties = of_kind(PartKind::Controller).filter_map(|(replica, row)| {
            let mut penalty = LeaderPenalty { drained: row.drained, ..LeaderPenalty::default() };
            for (switch, _) in of_kind(PartKind::Switch).filter(|(switch, _)| rack.share_a_host(*replica, **switch)) {
                penalty.beside_active_switch |= Some(*switch) == active;
                penalty.beside_standby |= Some(*switch) != active;
            }
            (penalty != LeaderPenalty::default()).then(|| (row.name.clone(), penalty))
        });
        Self {
            tick: rack.wants_tick(),
            penalties: penalties.collect(),
            rules: rack.rules_in_force(),
            era: view.era.id,
            cold_start: rack.cold_start(),
            has_all_features: rack.has_all_features(),
            origin: rack.origin(),
            has_parts: rack.has_parts(),
            has_heard_a_disk: rack.has_heard_a_disk(),
        }
    }

    /// The penalty of the replica with this name.
    pub fn penalty(&self, replica: &str) -> LeaderPenalty {
        self.penalties.iter().find(|(name, _)| name == replica).map(|(_, penalty)| *penalty).unwrap_or_default()
    }
}

/// The copy of the rack that serves queries and snapshots.
pub struct Reader {
    state: Mutex<State>,
    /// The entries that have been committed but not yet applied to `state`. Every read and snapshot empties it.
    backlog: Mutex<Vec<Entry>>,
    caught_up: AtomicBool,
    summary: Mutex<RackSummary>,
    declared_at: Mutex<Time>,
    /// The tenant of each task that has not failed. [`StateMachine`] keeps this current.
    tenants: Mutex<HashMap<TaskId, String>>,
}

impl Reader {
    /// Creates a reader for a rack to which no entry has been applied.
    pub fn new(rack: Rack) -> Arc<Self> {
        let state = Mutex::new(State::before_log(rack));
        let (backlog, caught_up, summary, declared_at, tenants) = Default::default();
        Arc::new(Self { state, backlog, caught_up, summary, declared_at, tenants })
    }

    /// Whether this replica has applied everything that an earlier incarnation of it could have applied.
    pub fn caught_up(&self) -> bool {
        self.caught_up.load(Ordering::Acquire)
    }

    /// The time at which this replica last applied a declaration that failed tasks. The delay of their notices is
    /// measured from then.
    pub fn declared_at(&self) -> Time {
        *self.declared_at.lock()
    }

    /// The rack's present summary.
    pub fn summary(&self) -> RackSummary {
        self.summary.lock().clone()
    }

    /// The tenant of a task that has not failed.
    pub fn tenant_of(&self, task: TaskId) -> Option<String> {
        self.tenants.lock().get(&task).cloned()
    }

    /// Copies the tenants of `tasks` from `rack`, and forgets those of the tasks that have ended.
    fn note_tenants(&self, rack: &Rack, tasks: impl Iterator<Item = TaskId>) {
        let mut tenants = self.tenants.lock();
        for task in tasks {
            match rack.tenant_of(task) {
                Some(tenant) => tenants.insert(task, tenant),
                None => tenants.remove(&task),
            };
        }
    }

    /// Calls `look` on the rack as of the last applied entry.
    pub async fn read<T: Send + 'static>(self: &Arc<Self>, look: impl FnOnce(&Rack) -> T + Send + 'static) -> T {
        self.with(|state| look(&state.rack)).await
    }

    async fn with<T: Send + 'static>(self: &Arc<Self>, act: impl FnOnce(&mut State) -> T + Send + 'static) -> T {
        let reader = self.clone();
        let work = tokio::task::spawn_blocking(move || {
            let mut state = reader.state.lock();
            let backlog = std::mem::take(&mut *reader.backlog.lock());
            for entry in &backlog {
                drop(state.apply(entry, drop));
            }
            act(&mut state)
        });
        work.await.expect("a panic ends the process")
    }
}

/// Applies committed entries, and posts the resulting updates to the front.
pub struct StateMachine {
    id: RackId,
    state: State,
    /// The log's last entry at startup, or the start of its vote's terms if that is later. Nothing is posted to the front
    /// until this has been reached.
    goal: Option<LogId>,
    snapshots: Snapshots,
    outbox: Outbox,
}

impl StateMachine {
    /// Creates a state machine that counts as caught up once it has applied everything that `log` holds now, and the
    /// era of any cold start that its vote shows.
    pub fn new(id: RackId, reader: Arc<Reader>, log: Log, outbox: Outbox) -> Self {
        let (state, image) = (reader.state.lock().clone(), log.image());
        let goal = image.last().max(Some(era::start(image.vote)));
        drop(image);
        Self { id, state, goal, snapshots: Snapshots { reader, log }, outbox }
    }

    fn publish_rows(&self) {
        let applied = self.state.meta.last_log_id;
        // Until an era has begun, the rows would pass for those of the last one.
        let has_era = self.state.rack.cold_start() == applied.map(|entry| era::cold_start(entry.leader_id.term));
        if applied >= self.goal && (has_era || self.snapshots.reader.caught_up()) {
            (self.outbox)(Mail::Rows(self.id, Box::new(self.state.rack.view().clone())));
            self.snapshots.reader.caught_up.store(true, Ordering::Release);
        }
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Arc<EncodedState>;
    type SnapshotBuilder = Snapshots;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        Ok((self.state.meta.last_log_id, self.state.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        // Yield so that the followers learn of the commit first. The async tasks that tell them share this thread, and
        // would otherwise wait until the entries had been applied.
        tokio::task::yield_now().await;
        while let Some((entry, responder)) = entries.try_next().await? {
            let reader = &self.snapshots.reader;
            let begins_era = matches!(&entry.payload, EntryPayload::Normal(it) if matches!(**it, Record::Era(_)));
            let mut lowered_priority = false;
            let (outcome, update) = self.state.apply(&entry, |early_verdict| {
                let (declares, leads) = (early_verdict.declared.is_some(), responder.is_some());
                if declares {
                    *reader.declared_at.lock() = fatewire_net::now();
                }
                if reader.caught_up() {
                    (self.outbox)(Mail::EarlyVerdict(self.id, early_verdict, leads));
                }
                // Log the verdict, because if this process is killed now, nothing else shows that it had sent the
                // notices.
                if declares && leads {
                    tracing::info!(rack = %self.id, "ruled on a declaration");
                }
                // Lower this thread's priority while it updates the rows. The threads that deliver the notices may be
                // waiting for this core.
                if declares {
                    fatewire_sys::scheduling::run_boosted();
                    lowered_priority = true;
                }
            });
            if lowered_priority {
                fatewire_sys::scheduling::run_urgently();
            }
            // Post to the front before answering the proposer. The front then stops granting leases for an ended switch
            // epoch before anyone can learn that it has ended.
            let caught_up = reader.caught_up();
            let changes = update.iter().flat_map(|update| &update.changes);
            let tasks = changes.filter_map(|change| if let Change::Task(id, _) = change { Some(*id) } else { None });
            let tasks: Vec<_> = tasks.collect();
            if let Some(update) = update.filter(|_| caught_up) {
                (self.outbox)(Mail::Update(self.id, update));
            }
            reader.note_tenants(&self.state.rack, tasks.into_iter());
            reader.backlog.lock().push(entry);
            if begins_era {
                *reader.summary.lock() = RackSummary::of(&self.state.rack);
            }
            if begins_era || !caught_up {
                self.publish_rows();
            }
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        *self.snapshots.reader.summary.lock() = RackSummary::of(&self.state.rack);
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Snapshots {
        self.snapshots.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, rows: Arc<EncodedState>) -> io::Result<()> {
        self.state = State::decode(meta, &rows).map_err(io::Error::other)?;
        let copy = self.state.clone();
        *self.snapshots.reader.summary.lock() = RackSummary::of(&copy.rack);
        self.snapshots.reader.tenants.lock().clear();
        self.snapshots.reader.note_tenants(&copy.rack, copy.rack.view().tasks.keys().copied());
        self.snapshots.reader.with(|state| *state = copy).await;
        self.snapshots.log.save_snapshot(&Snapshot { meta: meta.clone(), snapshot: rows }).await?;
        self.publish_rows();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshots.log.snapshot())
    }
}

/// Builds snapshots from the reader's copy.
#[derive(Clone)]
pub struct Snapshots {
    reader: Arc<Reader>,
    log: Log,
}

impl RaftSnapshotBuilder<Types> for Snapshots {
    type SnapshotData = Arc<EncodedState>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (meta, rows) = self.reader.with(|state| (state.meta.clone(), state.encode())).await;
        let snapshot = Snapshot { meta, snapshot: Arc::new(rows.into()) };
        self.log.save_snapshot(&snapshot).await?;
        Ok(snapshot)
    }
}
