//! A model of Raft, which connects the product's `Front` and `Rack`. It keeps a single log, and imitates Raft's timing.
//!
//! A leader commits while it can reach a majority of replicas that have caught up. Followers apply commits late. An
//! election takes time, and commits a random prefix of the old leader's uncommitted entries. A restarted replica does
//! not vote until it has caught up from a leader, or until all replicas can reach each other. That is a cold
//! start if a majority has restarted, and the log may then have gone back.

use crate::world::{ProcessId, Shared, SiteId, World, WorldHandle};
use crate::{MILLISECOND, RACK, log_uniform};
use fatewire_check::record::{NEVER, Nanos};
use fatewire_control_state::Rack;
use fatewire_controller::ReplicaId;
use fatewire_controller::front::{Backend, Mail, Submission};
use fatewire_wire::command::{Command, Outcome, Refusal};
use fatewire_wire::controller::{FromController, NotLeader, RequestId};
use fatewire_wire::view::Update;
use fatewire_wire::{EraId, Identity, LinkId, RackId, encode};
use rand::prelude::*;
use std::collections::VecDeque;

/// How often connectivity is checked again while no leader can commit.
const REVIEW: Nanos = 10 * MILLISECOND;

/// The [`Backend`] of one replica's `Front`. It queues proposals for [`Consensus`].
pub struct SimulatedBackend {
    process: ProcessId,
    inbox: Shared<Vec<(ProcessId, Submission)>>,
}

impl Backend for SimulatedBackend {
    fn propose(&self, proposal: Submission) {
        self.inbox.borrow_mut().push((self.process, proposal));
    }

    fn open(&self, _: RackId) {}
    fn call(&self, _: LinkId, _: Identity, _: Vec<u8>) {}
    fn answered(&self, _: ReplicaId, _: &[u8]) {}
    fn lost(&self, _: ReplicaId, _: bool) {}
}

struct Replica {
    site: SiteId,
    process: ProcessId,
    /// The number of updates that the replica has applied, or `None` if it has not caught up since it started.
    applied: Option<usize>,
    next_append: Nanos,
}

struct Entry {
    ready: Nanos,
    id: RequestId,
    sender: Identity,
    command: Command,
    era: Option<EraId>,
    asker: Option<(ProcessId, LinkId)>,
}

/// One applied command.
pub struct Commit {
    pub id: RequestId,
    pub command: Command,
    pub outcome: Outcome,
    pub update: Update,
}

pub struct Consensus {
    pub rack: Rack,
    /// The longest time that a commit or an append takes.
    pub lag: Nanos,
    world_handle: WorldHandle,
    random: SmallRng,
    inbox: Shared<Vec<(ProcessId, Submission)>>,
    replicas: Vec<Replica>,
    updates: Vec<Update>,
    /// The index of the leader, and the process in which it was elected.
    leader: Option<(usize, ProcessId)>,
    election: Nanos,
    open: VecDeque<Entry>,
    orders: u64,
    next_tick: Nanos,
    /// When the operator ends a roll call or lifts a seal.
    pub proceed_at: Nanos,
    /// Whether running parts' answers to the roll call count without their stamps.
    pub ignores_stamps: bool,
    due: Nanos,
}

/// Does what the first leader after a cold start does before its first command.
fn begin_era(rack: &mut Rack, random: &mut SmallRng) {
    rack.begin_era(rack.cold_start().map_or(0, |last| last + 1), EraId(random.random_range(1..u64::MAX)));
}

impl Consensus {
    pub fn new(mut rack: Rack, world_handle: WorldHandle, mut random: SmallRng) -> Self {
        begin_era(&mut rack, &mut random);
        Self {
            rack,
            lag: MILLISECOND,
            world_handle,
            random,
            inbox: Shared::default(),
            replicas: Vec::new(),
            updates: Vec::new(),
            leader: None,
            election: 0,
            open: VecDeque::new(),
            orders: 0,
            next_tick: NEVER,
            proceed_at: NEVER,
            ignores_stamps: false,
            due: 0,
        }
    }

    /// Registers a replica's new process, and returns the backend for its `Front`.
    pub fn register_replica(&mut self, site: SiteId, process: ProcessId) -> SimulatedBackend {
        let replica = Replica { site, process, applied: None, next_append: 0 };
        match self.replicas.iter_mut().find(|old| old.site == site) {
            Some(old) => *old = replica,
            None => self.replicas.push(replica),
        }
        SimulatedBackend { process, inbox: self.inbox.clone() }
    }

    pub fn leader(&self) -> Option<ProcessId> {
        self.leader.map(|(_, process)| process)
    }

    /// Whether no command is waiting to be committed.
    pub fn is_quiet(&self) -> bool {
        self.open.is_empty()
    }

    /// Queues the operator's command.
    pub fn order(&mut self, command: Command) -> RequestId {
        self.order_as(Identity::Operator, command)
    }

    /// Queues a command as if `sender` had proposed it.
    pub fn order_as(&mut self, sender: Identity, command: Command) -> RequestId {
        self.orders += 1;
        let id = RequestId { client: 0, serial: self.orders };
        self.order_again(id, command);
        self.open.back_mut().expect("it was just queued").sender = sender;
        id
    }

    /// Queues a retry of the operator's command, under its original `id`.
    pub fn order_again(&mut self, id: RequestId, command: Command) {
        self.open.push_back(Entry { ready: 0, id, sender: Identity::Operator, command, era: None, asker: None });
        self.disturb();
    }

    /// Continues from `rack`, as if every replica had been given a backup of its log.
    pub fn go_back(&mut self, rack: Rack) {
        self.rack = rack;
        self.open.clear();
        self.start_cold();
    }

    fn start_cold(&mut self) {
        tracing::info!("the log has a cold start");
        begin_era(&mut self.rack, &mut self.random);
        self.rack.skip_ids(self.random.random());
        self.disturb();
        // Any command that the last leader had appended would come before the era's entry.
        self.open.retain(|entry| entry.era.is_none());
        for index in 0..self.replicas.len() {
            self.replicas[index].applied = None;
            self.catch_up(index);
        }
    }

    /// Makes the leader step down, as it would after a few late heartbeats.
    pub fn depose(&mut self) {
        self.leader = None;
        self.election = NEVER;
        self.disturb();
    }

    /// Makes [`Consensus::advance`] due at once, because connectivity or the queue of commands has changed.
    pub fn disturb(&mut self) {
        self.due = 0;
    }

    /// The time at which [`Consensus::advance`] must next be called.
    pub fn due(&self) -> Nanos {
        if self.inbox.borrow().is_empty() { self.due } else { 0 }
    }

    fn hears(&self, world: &World, a: usize, b: usize) -> bool {
        let (a, b) = (&self.replicas[a], &self.replicas[b]);
        world.is_running(a.process) && world.is_running(b.process) && world.connected(a.site, b.site)
    }

    fn has_majority(&self, world: &World, me: usize) -> bool {
        let votes = |other: &usize| self.replicas[*other].applied.is_some() && self.hears(world, me, *other);
        votes(&me) && (0..self.replicas.len()).filter(votes).count() * 2 > self.replicas.len()
    }

    /// The leader, if it can commit.
    fn able_leader(&self, world: &World) -> Option<usize> {
        let (leader, process) = self.leader?;
        (self.replicas[leader].process == process && self.has_majority(world, leader)).then_some(leader)
    }

    /// Runs any election and replication that is due, and commits at most one command.
    pub fn advance(&mut self, world: &World) -> Option<Commit> {
        let now = world.now();
        self.elect(world);
        self.take_proposals(world);
        let Some(leader) = self.able_leader(world) else {
            self.due = now + REVIEW;
            return None;
        };
        if self.next_tick <= now {
            self.next_tick = NEVER;
            self.order(Command::Tick);
        }
        self.proceed(now);
        let commit = self.open.pop_front_if(|entry| entry.ready <= now).map(|entry| self.commit(now, leader, entry));
        if self.next_tick == NEVER && self.rack.wants_tick() {
            self.next_tick = now + crate::nanos(fatewire_control_state::TICK);
        }
        self.due = self.open.front().map_or(NEVER, |entry| entry.ready).min(self.next_tick).min(self.proceed_at);
        for follower in 0..self.replicas.len() {
            if self.replicas[follower].applied != Some(self.updates.len()) {
                let due = if self.hears(world, leader, follower) { self.append(now, follower) } else { NEVER };
                self.due = self.due.min(due);
            }
        }
        commit
    }

    fn elect(&mut self, world: &World) {
        let (now, all) = (world.now(), 0..self.replicas.len());
        if self.able_leader(world).is_some() {
            self.election = NEVER;
            return;
        }
        if self.election == NEVER {
            self.election = now + log_uniform(&mut self.random, 5 * MILLISECOND, 700 * MILLISECOND);
        }
        if now < self.election {
            return;
        }
        self.leader = None;
        if all.clone().all(|a| all.clone().all(|b| self.hears(world, a, b))) {
            let restarted = self.replicas.iter().filter(|replica| replica.applied.is_none()).count();
            if restarted * 2 > self.replicas.len() && !self.updates.is_empty() {
                self.start_cold();
            }
            for replica in all.clone() {
                self.catch_up(replica);
            }
        }
        let candidates: Vec<_> = all.filter(|replica| self.has_majority(world, *replica)).collect();
        if let Some(&winner) = candidates.choose(&mut self.random) {
            let process = self.replicas[winner].process;
            tracing::info!("{} leads", world.name(process));
            self.leader = Some((winner, process));
            self.election = NEVER;
            self.catch_up(winner);
            let kept = self.random.random_range(0..=self.open.len());
            let mut position = 0..;
            self.open.retain(|entry| position.next() < Some(kept) || entry.asker.is_none());
            for entry in &mut self.open {
                entry.asker = None;
            }
        }
    }

    fn take_proposals(&mut self, world: &World) {
        for (process, Submission { link, sender, id, command, era, refusal, .. }) in self.inbox.take() {
            let replica = self.replicas.iter().position(|replica| replica.process == process);
            let heard =
                self.able_leader(world).filter(|leader| replica.is_some_and(|me| self.hears(world, me, *leader)));
            let refusal = refusal.or(self.refuse_era(era).filter(|_| !matches!(command, Command::Answer { .. })));
            let answer = match (self.leader() == Some(process), refusal) {
                (true, None) => {
                    let ready = world.now() + log_uniform(&mut self.random, 50_000, self.lag);
                    self.open.push_back(Entry { ready, id, sender, command, era, asker: Some((process, link)) });
                    continue;
                }
                (true, Some(refusal)) => FromController::Outcome(id, Err(refusal)),
                (false, _) => {
                    let name = heard.map(|leader| world.name(self.replicas[leader].process).to_owned());
                    let no_leader = NotLeader::NoLeader("there is no leader".to_owned());
                    FromController::NotLeader(id, name.map_or(no_leader, NotLeader::Redirect))
                }
            };
            self.world_handle.post(process, Mail::Send(link, encode(&answer)));
        }
    }

    fn refuse_era(&self, era: Option<EraId>) -> Option<Refusal> {
        let present = self.rack.view().era.id;
        era.filter(|named| *named != present).map(|named| Refusal::OtherEra { named, present })
    }

    fn commit(&mut self, now: Nanos, leader: usize, entry: Entry) -> Commit {
        let Entry { id, sender, mut command, asker, era, .. } = entry;
        if let Command::Answer { stamp, .. } = &mut command {
            stamp.take_if(|_| self.ignores_stamps);
        }
        let notify = |early_verdict| {
            self.world_handle.post(self.replicas[leader].process, Mail::EarlyVerdict(RACK, early_verdict, true))
        };
        let (outcome, update) = self.rack.apply_notifying(now, id, &sender, command.clone(), notify);
        if !update.changes.is_empty() {
            let applied = Some(self.updates.len());
            for replica in self.replicas.iter_mut().filter(|replica| replica.applied == applied) {
                replica.next_append = now + log_uniform(&mut self.random, 20_000, self.lag);
            }
            self.updates.push(update.clone());
            self.catch_up(leader);
        }
        if let Some((process, link)) = asker {
            let answer = self.refuse_era(era).map_or(outcome.clone(), Err);
            self.world_handle.post(process, Mail::Send(link, encode(&FromController::Outcome(id, answer))));
        }
        Commit { id, command, outcome, update }
    }

    /// Brings a follower up to date if its delay has passed. Returns the time at which to call again.
    fn append(&mut self, now: Nanos, follower: usize) -> Nanos {
        if now < self.replicas[follower].next_append {
            return self.replicas[follower].next_append;
        }
        self.catch_up(follower);
        NEVER
    }

    fn catch_up(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        let missed = replica.applied.replace(self.updates.len()).map(|applied| &self.updates[applied..]);
        // A replica that is three or more updates behind sometimes gets a snapshot instead.
        match missed.filter(|missed| missed.len() < 3 || self.random.random()) {
            Some(missed) => {
                for update in missed {
                    self.world_handle.post(replica.process, Mail::Update(RACK, update.clone()));
                }
            }
            None => self.world_handle.post(replica.process, Mail::Rows(RACK, Box::new(self.rack.view().clone()))),
        }
    }
}
