//! One controller process. It starts a Raft group for each rack, and authorizes and answers the calls that arrive.

mod inheritance;

use crate::admission::{self, AdmissionQueue, Admitted};
use crate::calls::{self, Call, Clocks, Report};
use crate::charter::Charter;
use crate::front::{Backend, Mail, Outbox, Submission};
use crate::leaving::Leaving;
use crate::log_types::ReplicaId;
use crate::raft::disk::{Disk, DiskError};
use crate::raft::group::{Group, Occasion, Waiter};
use crate::raft::peers::Peers;
use crate::usage::add_memory_use;
use crate::{Error, LOG_FILE, Reading, Reports, Unreached, switch};
use fatewire_config::{Config, Part};
use fatewire_control_state::Rack;
use fatewire_control_state::capacity::Capacity;
use fatewire_control_state::query::{Answer, Description, Query};
use fatewire_net::{Credentials, Keyring};
use fatewire_wire::command::{Command, Join, Outcome, Refusal, Reply};
use fatewire_wire::controller::{FromController, NotLeader, RequestId};
use fatewire_wire::domain::Seeds;
use fatewire_wire::pass::CALLING_ROLL;
use fatewire_wire::switch::{self as to_switch, Question};
use fatewire_wire::timeouts::RAFT_HEARTBEAT;
use fatewire_wire::{Identity, LinkId, Malformed, RackId, Time, Version, encode};
use futures_util::future::join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// The largest command that a tenant may send. Even a refused command takes room in the log, which every replica keeps
/// in memory.
const TENANT_COMMAND_BYTES_MAX: usize = 4096;
const SWITCH_REST: Duration = Duration::from_millis(20);
const JOIN_RETRY: Duration = Duration::from_millis(20);
const REPORT_RETRY: Duration = Duration::from_millis(100);
/// How long a tenant's query waits for a roll call, which usually ends in a moment.
const ROLL_PATIENCE: Duration = Duration::from_secs(1);
const CONFIRM_RETRY: Duration = Duration::from_millis(15);
/// The part of a status call's time limit that is kept for asking the switch, however long the leader takes.
const SWITCH_SHARE: Duration = Duration::from_millis(200);
/// How long a tenant's query waits for a majority before the replica says why it has none. A client then asks again.
pub const CLAIM_PATIENCE: Duration = Duration::from_secs(1);

/// One controller process.
pub struct Replica {
    /// The cluster's description as it was at startup. Only the racks and the replicas' addresses are read again.
    pub config: Config,
    pub credentials: Credentials,
    pub peers: Arc<Peers>,
    pub commit_seconds: Histogram,
    join: Join,
    disk: Disk,
    outbox: Outbox,
    groups: Mutex<BTreeMap<RackId, Arc<Group>>>,
    /// The groups of the racks that this host's description leaves out. It is locked after `groups`.
    dormant: Mutex<BTreeMap<RackId, Arc<Group>>>,
    /// The number of other replicas that have said which logs they have.
    inventories: AtomicU64,
    leaving: Mutex<Leaving>,
    /// See [`Report::strangers`].
    strangers: Mutex<Vec<String>>,
    reads: AdmissionQueue,
    switch_turns: Mutex<BTreeMap<RackId, Arc<tokio::sync::Mutex<()>>>>,
}

impl Replica {
    /// Opens the log, and starts a group for each rack.
    pub fn start(config: &Config, part: &Part, credentials: &Credentials, outbox: Outbox) -> Result<Arc<Self>, Error> {
        let charter = Charter::of(config);
        let me = charter.controllers.iter().take_while(|name| **name != part.name).count() as u64;
        let peers = Arc::new(Peers::new(me, charter, config.timing, outbox.clone()));
        let path = config.data_dir(part).join(LOG_FILE);
        let unusable = |cause| match cause {
            DiskError::Settings(difference) => Error::Settings(path.clone(), difference),
            cause @ DiskError::Format(_) => Error::Newer(path.clone(), cause),
            cause if config.controllers().len() == 1 => Error::OnlyLog(path.clone(), cause),
            cause => Error::Log { path: path.clone(), cause, name: part.name.clone() },
        };
        let disk = Disk::open(&path, &peers.charter).map_err(unusable)?;
        let stored_racks = disk.racks().map_err(|error| unusable(error.into()))?;
        let replica = Arc::new(Self {
            config: config.clone(),
            credentials: credentials.clone(),
            join: config.join(part, part.bind),
            disk,
            peers,
            outbox,
            commit_seconds: Histogram::new(exponential_buckets(0.000_25, 2.0, 14)),
            groups: Mutex::default(),
            dormant: Mutex::default(),
            inventories: AtomicU64::new(0),
            leaving: Mutex::default(),
            strangers: Mutex::default(),
            reads: AdmissionQueue::new(admission::QUERIES),
            switch_turns: Mutex::default(),
        });
        replica.start_groups(config).map_err(unusable)?;
        replica.keep_logs(stored_racks);
        for peer in replica.peers.others() {
            tokio::spawn(replica.clone().keep_logs_of(peer));
        }
        tokio::spawn(replica.clone().beat());
        tokio::spawn(replica.clone().measure_reachability());
        Ok(replica)
    }

    fn start_groups(self: &Arc<Self>, config: &Config) -> Result<(), DiskError> {
        let mut groups = self.groups.lock();
        // Every rack that had a log then has a group. Having caught up shows that the replicas agree on their settings.
        let knows_all = self.inventories.load(SeqCst) == self.peers.count() - 1
            && groups.values().any(|group| group.has_caught_up().is_ok());
        let occasion = if knows_all { Occasion::NewRack } else { Occasion::Restart };
        for rack in config.racks() {
            if let std::collections::btree_map::Entry::Vacant(place) = groups.entry(rack) {
                let group = match self.dormant.lock().remove(&rack) {
                    Some(group) => group,
                    None => Group::start(rack, self.peers.clone(), &self.disk, self.outbox.clone(), occasion)?,
                };
                group.wake();
                tokio::spawn(self.clone().maintain(rack, place.insert(group).clone()));
            }
        }
        Ok(())
    }

    /// Makes a dormant group for each of these racks that has no group.
    fn keep_logs(&self, racks: impl IntoIterator<Item = RackId>) {
        let (groups, mut dormant) = (self.groups.lock(), self.dormant.lock());
        for rack in racks {
            if !groups.contains_key(&rack) && !dormant.contains_key(&rack) {
                match Group::start(rack, self.peers.clone(), &self.disk, self.outbox.clone(), Occasion::Dormant) {
                    Ok(group) => _ = dormant.insert(rack, group),
                    Err(error) => tracing::warn!(%rack, %error, "cannot read the log of a rack that is left out"),
                }
            }
        }
    }

    /// Asks another replica which logs it has, until it answers, and keeps those too. Otherwise the log of a rack that is
    /// left out would be gone once each replica has had a fresh disk.
    async fn keep_logs_of(self: Arc<Self>, peer: ReplicaId) {
        loop {
            let deadline = Instant::now() + self.peers.campaign();
            if let Ok(Report { racks, left_out, .. }) = self.peers.request(peer, &Call::Report, deadline).await {
                let begun = racks.iter().filter(|it| it.term > 0).map(|it| it.rack);
                self.keep_logs(begun.chain(left_out));
                self.inventories.fetch_add(1, SeqCst);
                return;
            }
            sleep(REPORT_RETRY).await;
        }
    }

    /// The Raft groups that are running now.
    pub fn groups(&self) -> BTreeMap<RackId, Arc<Group>> {
        self.groups.lock().clone()
    }

    /// A rack's Raft group. If there is none, this reloads the cluster's description, because the rack may have been
    /// added since startup.
    pub fn group(self: &Arc<Self>, rack: RackId) -> Result<Arc<Group>, String> {
        if let Ok(group) = self.running(rack) {
            return Ok(group);
        }
        let config = Config::load(self.config.folder.root()).map_err(|error| error.to_string())?;
        self.start_groups(&config).map_err(|error| error.to_string())?;
        self.running(rack)
    }

    /// A rack's group, if it has been started.
    pub fn running(&self, rack: RackId) -> Result<Arc<Group>, String> {
        let Join { name, host, .. } = &self.join;
        let group = self.groups.lock().get(&rack).cloned();
        group.ok_or_else(|| format!("{name} knows of no rack {rack}; run `fatewire up` for it on {host}"))
    }

    /// Sends every group's heartbeats from one timer, so that they share wake-ups and packets.
    async fn beat(self: Arc<Self>) {
        loop {
            sleep(RAFT_HEARTBEAT).await;
            join_all(self.groups().values().map(|group| group.beat())).await;
        }
    }

    /// Measures which replicas can reach which, once every tick.
    async fn measure_reachability(self: Arc<Self>) {
        loop {
            let (next, (reply, parts)) = (Instant::now() + fatewire_control_state::TICK, oneshot::channel());
            (self.outbox)(Mail::CountParts(reply));
            self.peers.reachability.round(&self.peers, parts.await.unwrap_or_default()).await;
            self.look_up_unheard();
            let (reply, strangers) = oneshot::channel();
            (self.outbox)(Mail::ListStrangers(reply));
            let strangers = strangers.await.unwrap_or_default();
            *self.strangers.lock() = strangers;
            sleep_until(next).await;
        }
    }

    /// Reads the addresses of the replicas that do not answer from the cluster's description, in case they have moved.
    fn look_up_unheard(&self) {
        let unheard = self.peers.reachability.of(self.peers.me).unwrap_or_default().unheard;
        if !unheard.is_empty()
            && let Ok(config) = Config::load(self.config.folder.root())
        {
            for endpoint in config.controllers() {
                if let Some(id) = self.peers.named(&endpoint.name).filter(|id| unheard.contains(id)) {
                    (self.outbox)(Mail::Address(id, endpoint));
                }
            }
        }
    }

    /// Joins the rack, so that this incarnation gets an epoch. Then, at every tick, it compacts the log, reviews the
    /// leadership, and proposes [`Command::Tick`] if the rack needs one.
    async fn maintain(self: Arc<Self>, rack: RackId, group: Arc<Group>) {
        let me = self.credentials.claim();
        let mut id = RequestId { client: self.join.boot.0, serial: 1 };
        let mut join = Command::Join(self.join.clone());
        loop {
            let joined = match group.propose(me.clone(), id, join.clone(), Time::NEVER, None, None).await {
                Err(NotLeader::Redirect(leader)) if let Some(leader) = self.peers.named(&leader) => {
                    let deadline = Instant::now() + self.peers.campaign();
                    self.peers.request(leader, &Call::Propose(rack, id, join.clone(), Time::NEVER), deadline).await.ok()
                }
                outcome => outcome.ok(),
            };
            match joined {
                None | Some(Err(Refusal::Busy(_))) => sleep(JOIN_RETRY).await,
                Some(Err(refusal)) => break tracing::warn!(%rack, %refusal, "the rack does not list this replica"),
                Some(Ok(Reply::Occupied(epoch))) => {
                    join = Command::Rejoin { join: self.join.clone(), epoch };
                    id.serial += 1;
                }
                Some(Ok(_)) => break,
            }
        }
        tokio::spawn(self.clone().seal_old_services(group.clone()));
        for serial in id.serial + 1.. {
            sleep(fatewire_control_state::TICK).await;
            group.compact().await;
            group.review_leadership().await;
            group.forget_redirected();
            if group.wants_tick() {
                drop(
                    group
                        .propose(Identity::Operator, RequestId { serial, ..id }, Command::Tick, Time::NEVER, None, None)
                        .await,
                );
            }
        }
    }

    /// Until no service has secrets in plain text, has the rack encrypt them whenever this replica leads.
    async fn seal_old_services(self: Arc<Self>, group: Arc<Group>) {
        let keyring = Keyring::new(self.credentials.authority().expect("a part has the secret"));
        while let unsealed @ (Err(_) | Ok([_, ..])) = group.read(Rack::unsealed_services).await.as_deref() {
            for (service, tenant, secrets) in unsealed.unwrap_or_default() {
                let command = Command::SealService { service: *service, sealed: keyring.encrypt(tenant, secrets) };
                let id = RequestId { client: rand::random(), serial: 1 };
                if group.propose(Identity::Operator, id, command, Time::NEVER, None, None).await.is_err() {
                    break;
                }
            }
            sleep(fatewire_control_state::TICK).await;
        }
    }

    /// Waits until a query by the holder of `claim` may run. If the queue is full it fails, and the client retries.
    ///
    /// A replica that is cut off may have missed a revocation. So credentials that can be revoked are checked only once a
    /// majority has confirmed the rows of `rack`, which must happen `within` this time.
    pub async fn admit_query(
        self: &Arc<Self>,
        claim: &Identity,
        rack: RackId,
        within: Duration,
    ) -> Result<Admitted, String> {
        let caller = claim.acts_as();
        let permit = self.reads.admit(if let Identity::Tenant(tenant) = &caller { Some(tenant) } else { None }).await?;
        if claim.is_revocable() {
            let (group, (reply, admitted)) = (self.group(rack)?, oneshot::channel());
            group.has_caught_up()?;
            self.catch_up(&group, Instant::now() + within.min(self.config.timing.command_deadline())).await?;
            if self.may_be_wiped(rack, &group) {
                return Err(CALLING_ROLL.into());
            }
            // The part that ends a roll call may also seal the rack, so this comes first.
            await_roll(&group, claim, Instant::now() + ROLL_PATIENCE.min(within / 2)).await?;
            (self.outbox)(Mail::Admit(claim.clone(), reply));
            admitted.await.unwrap_or(Err("the replica is stopping"))?;
        }
        Ok(permit)
    }

    /// Waits until `group` has applied all that was committed before the call, or says why it has not by the `deadline`.
    async fn catch_up(&self, group: &Group, deadline: Instant) -> Result<(), String> {
        let confirmation = async {
            while group.catch_up().await.is_err() {
                if self.peers.is_outnumbered() {
                    return false;
                }
                sleep(CONFIRM_RETRY).await;
            }
            true
        };
        let is_confirmed = timeout_at(deadline - SWITCH_SHARE, confirmation).await == Ok(true);
        is_confirmed.then_some(()).ok_or_else(|| group.why_unconfirmed())
    }

    /// Answers a query from the state that this replica has applied. For a status, it also asks the active switch.
    pub async fn query(&self, rack: RackId, caller: Identity, query: Query) -> Result<Answer, String> {
        self.query_within(rack, caller, query, switch::TIME_LIMIT).await
    }

    /// Works like [`Replica::query`], but gives the switch only `time_limit` to answer.
    pub async fn query_within(
        &self,
        rack: RackId,
        caller: Identity,
        query: Query,
        time_limit: Duration,
    ) -> Result<Answer, String> {
        let look =
            move |rack: &Rack| (rack.query(&caller, query), switch::active(rack.view()), switch::standby(rack.view()));
        let (mut answer, active, standby) = self.running(rack)?.read(look).await?;
        if let Answer::Status(status) = &mut answer {
            // The active switch watches the standby, whose own answer is therefore awaited only if that one gives none.
            let (credentials, timing) = (self.credentials.clone(), self.config.timing);
            let standby = tokio::spawn(async move { switch::health(&credentials, timing, standby, time_limit).await });
            let health = switch::health(&self.credentials, timing, active, time_limit).await;
            if health.is_none() && !matches!(standby.await, Ok(Some(_))) {
                status.suspect_standby();
            }
            status.merge_health(health.as_ref());
        }
        let Answer::Capacity(mut capacity) = answer else { return Ok(answer) };
        let (credentials, time_limit) = (self.credentials.clone(), time_limit + self.config.timing.slack() * 2);
        let ask = move || add_memory_use(&credentials, &mut capacity, time_limit).map(|()| Answer::Capacity(capacity));
        tokio::task::spawn_blocking(ask).await.map_err(|it| it.to_string())?.map_err(|it| it.to_string())
    }

    /// The rack's room, with the figures of the blades that answer within `time_limit`.
    pub async fn capacity(&self, rack: RackId, time_limit: Duration) -> Option<Capacity> {
        let answer = self.query_within(rack, Identity::Operator, Query::Capacity, time_limit).await;
        if let Ok(Answer::Capacity(capacity)) = answer { Some(capacity) } else { None }
    }

    /// Returns the rack's status, which is marked stale with a reason if no majority confirms it in time. The caller
    /// must hold a permit from [`Replica::admit_query`].
    pub async fn status(
        self: &Arc<Self>,
        rack: RackId,
        caller: Identity,
        query: Query,
        within: Duration,
    ) -> Result<Reading, String> {
        let group = self.group(rack)?;
        group.has_caught_up()?;
        let deadline = Instant::now() + within.min(self.config.timing.command_deadline());
        let stale = self.catch_up(&group, deadline).await.err().map(|why| Refusal::NoMajority(why).to_string());
        let time_limit = (deadline - Instant::now()).clamp(SWITCH_SHARE, switch::TIME_LIMIT);
        Ok(Reading { answer: self.query_within(rack, caller, query, time_limit).await?, stale })
    }

    /// Asks the rack's active switch a question that makes it scan its tables.
    ///
    /// The switch's thread that answers also renews the lease, so these questions are sent one at a time with a pause
    /// between them.
    pub async fn ask_switch(&self, rack: RackId, question: Question) -> Option<to_switch::Answer> {
        let group = self.running(rack).ok()?;
        let turns = self.switch_turns.lock().entry(rack).or_default().clone();
        let _turn = timeout(self.config.timing.command_deadline(), turns.lock()).await.ok()?;
        sleep(SWITCH_REST).await;
        let active = group.read(|rack| switch::active(rack.view())).await.ok()?;
        switch::ask(&self.credentials, self.config.timing, active, question, switch::TIME_LIMIT).await
    }

    /// What `caller` may see of the domain that these deaths would have now.
    pub async fn what_if(&self, rack: RackId, caller: Identity, seeds: Seeds) -> Result<Description, String> {
        let Some(to_switch::Answer::WhatIf(domain)) = self.ask_switch(rack, Question::WhatIf(seeds.clone())).await
        else {
            return Err(format!(
                "only the active switch of rack {rack} knows who touched what, and none answers; after a takeover it \
                 first waits to hear from the blades that `fatewire status` names"
            ));
        };
        match self.query(rack, caller, Query::Describe { seeds, domain }).await? {
            Answer::Describe(description) => Ok(description),
            _ => unreachable!("each query has its own answer"),
        }
    }

    /// Fails unless a switch that holds the lease has applied the rows up to `version`.
    ///
    /// The lease matters because a replaced switch may serve from older rows until its successor gets a lease.
    async fn check_applied(&self, rack: RackId, version: Version) -> Result<(), String> {
        let active = self.running(rack)?.read(|rack| switch::active(rack.view())).await?;
        match switch::health(&self.credentials, self.config.timing, active, switch::TIME_LIMIT).await {
            Some(health) if health.serving && health.version >= version => Ok(()),
            Some(health) if health.serving => Err("the active switch has not heard of it from the controller".into()),
            _ => Err(format!("no switch of rack {rack} serves")),
        }
    }

    /// The report of every replica, or why it gave none `within` this time.
    pub async fn reports(&self, within: Duration) -> Reports {
        let (peers, deadline) = (&self.peers, Instant::now() + within);
        let ask = async |id| {
            let name = peers.name(id).to_owned();
            let report =
                if id == peers.me { Ok(self.report()) } else { peers.request(id, &Call::Report, deadline).await };
            let why = if Instant::now() < deadline && peers.is_gone(id) { Unreached::Down } else { Unreached::Silent };
            (name.clone(), report.map_err(|_| why(name)))
        };
        join_all((0..peers.count()).map(ask)).await.into_iter().collect()
    }

    /// Commits a command if this replica is the rack's leader. A follower forwards the command if its sender cannot
    /// reach the leader.
    async fn commit(self: &Arc<Self>, submission: Submission) -> Result<Outcome, NotLeader> {
        let Submission { rack, sender, id, command, expires, era, refusal, .. } = submission;
        let (start, group) = (Instant::now(), self.group(rack).map_err(NotLeader::NoLeader)?);
        group.probe_leader(if matches!(command, Command::Promote { .. }) { Waiter::Rack } else { Waiter::Command });
        if let Some(leader) = group.relays_to(id).filter(|_| refusal.is_none()) {
            return group.relay(leader, sender, id, command, expires, era).await;
        }
        let refusal = refusal.or(self.await_policy(rack, &group, &sender, &command).await);
        let outcome = group.propose(sender, id, command, expires, era, refusal).await?;
        self.commit_seconds.observe(start.elapsed().as_secs_f64());
        Ok(outcome)
    }

    /// This replica's report on itself and its state in each rack.
    pub fn report(&self) -> Report {
        let groups = self.groups();
        let racks = groups.values().map(|group| group.report()).collect();
        let left_out = self.dormant.lock().iter().filter(|(_, group)| group.has_log()).map(|(rack, _)| *rack).collect();
        let unheard = self.peers.reachability.of(self.peers.me).unwrap_or_default().unheard;
        let unheard = unheard.into_iter().map(|id| self.peers.name(id).to_owned()).collect();
        let strangers = self.strangers.lock().clone();
        Report { pid: self.join.pid, data_dir: self.join.data_dir.clone(), unheard, racks, left_out, strangers }
    }

    fn abandon(&self, name: &str) -> Result<(), String> {
        let replica = self.peers.named(name).ok_or_else(|| format!("{name:?} is not a controller replica"))?;
        tracing::warn!(replica = name, "the operator has given up on a replica's log");
        for group in self.groups().values() {
            group.abandon(replica);
        }
        Ok(())
    }

    async fn answer(self: &Arc<Self>, link: LinkId, claim: Identity, frame: &[u8]) -> Result<Vec<u8>, Malformed> {
        let (caller, (serial, body)) = (claim.acts_as(), calls::split(frame)?);
        let from_peer = matches!(&caller, Identity::Part(name) if self.peers.named(name).is_some());
        let words = |hint: NotLeader| hint.into_trouble().unwrap_or_default();
        Ok(match postcard::from_bytes(body).map_err(|_| Malformed)? {
            Call::Peer(..) | Call::Relay(..) | Call::Reach if !from_peer => return Err(Malformed),
            Call::Reach => {
                calls::frame(serial, &Ok::<_, String>(self.peers.reachability.of(self.peers.me).unwrap_or_default()))
            }
            Call::Relay(rack, sender, id, command, expires, era) => {
                let answer = async {
                    let (group, (reply, refusal)) = (self.group(rack)?, oneshot::channel());
                    (self.outbox)(Mail::Screen(rack, Box::new(command.clone()), reply));
                    let refusal = refusal.await.map_err(|error| error.to_string())?;
                    let refusal = refusal.or(self.await_policy(rack, &group, &sender, &command).await);
                    let outcome = group.propose(sender, id, command, expires, era, refusal).await.map_err(words)?;
                    Ok::<_, String>(group.for_follower(outcome))
                };
                calls::frame(serial, &answer.await)
            }
            Call::Status { rack, listing, within } => {
                let answer = async {
                    let _permit = self.admit_query(&claim, rack, within).await?;
                    self.status(rack, caller, listing.into(), within).await
                };
                calls::frame(serial, &answer.await)
            }
            Call::Peer(rack, call) => {
                match self.group(rack).or_else(|why| self.dormant.lock().get(&rack).cloned().ok_or(why)) {
                    Ok(group) => group.answer(serial, call).await,
                    Err(why) => calls::frame(serial, &Err::<(), _>(why)),
                }
            }
            Call::Propose(..) if matches!(caller, Identity::Tenant(_)) && body.len() > TENANT_COMMAND_BYTES_MAX => {
                let refusal = Refusal::Invalid(format!(
                    "the command is over {TENANT_COMMAND_BYTES_MAX} bytes; shorten its names"
                ));
                calls::frame(serial, &Ok::<Outcome, String>(Err(refusal)))
            }
            Call::Propose(rack, id, command, expires) => {
                let submission =
                    Submission { link, rack, sender: claim, id, command, expires, era: None, refusal: None };
                calls::frame(serial, &self.commit(submission).await.map_err(words))
            }
            // `Describe` trusts the domain that it is given, so clients may not send it. Only a domain from a switch is
            // described.
            Call::Read { query: Query::Describe { .. }, .. } => return Err(Malformed),
            Call::WhatIf(rack, seeds) => {
                let answer = async {
                    let _permit = self.admit_query(&claim, rack, CLAIM_PATIENCE).await?;
                    self.group(rack)?.confirm().await.map_err(words)?;
                    self.what_if(rack, caller, seeds).await
                };
                calls::frame(serial, &answer.await)
            }
            Call::CheckApplied(rack, version) => {
                let answer = async {
                    let _permit = self.admit_query(&claim, rack, CLAIM_PATIENCE).await?;
                    self.check_applied(rack, version).await
                };
                calls::frame(serial, &answer.await)
            }
            Call::Read { rack, query, fresh } => {
                let answer = async {
                    let (_permit, group) = (self.admit_query(&claim, rack, CLAIM_PATIENCE).await?, self.group(rack)?);
                    if fresh {
                        group.confirm().await.map_err(words)?;
                    }
                    Ok::<_, String>((self.query(rack, caller, query).await?, group.report().term))
                };
                calls::frame(serial, &answer.await)
            }
            Call::Report => calls::frame(serial, &Ok::<_, String>(self.report())),
            Call::Clocks => calls::frame(serial, &Ok::<_, String>(Clocks::read())),
            Call::Abandon(name) if caller == Identity::Operator => calls::frame(serial, &self.abandon(&name)),
            Call::Leave(host, processes) if caller == Identity::Operator => {
                calls::frame(serial, &Ok::<_, String>(self.leaving.lock().note(fatewire_net::now(), host, processes)))
            }
            Call::Abandon(_) | Call::Leave(..) => {
                calls::frame(serial, &Err::<(), _>("that needs the operator's credential"))
            }
        })
    }
}

/// Waits until no roll call keeps the holder of `claim` from reading, or says so at the `deadline`.
async fn await_roll(group: &Group, claim: &Identity, deadline: Instant) -> Result<(), String> {
    loop {
        let claim = claim.clone();
        match group.read(move |rack| fatewire_wire::pass::check_roll(&claim, rack.view())).await? {
            Err(_) if Instant::now() < deadline => sleep(CONFIRM_RETRY).await,
            outcome => return Ok(outcome?),
        }
    }
}

impl Backend for Arc<Replica> {
    fn open(&self, rack: RackId) {
        let replica = self.clone();
        tokio::spawn(async move { drop(replica.group(rack)) });
    }

    fn propose(&self, submission: Submission) {
        let (replica, link, id) = (self.clone(), submission.link, submission.id);
        tokio::spawn(async move {
            let answer = match replica.commit(submission).await {
                Ok(outcome) => FromController::Outcome(id, outcome),
                Err(hint) => FromController::NotLeader(id, hint),
            };
            (replica.outbox)(Mail::Send(link, encode(&answer)));
        });
    }

    fn call(&self, link: LinkId, claim: Identity, frame: Vec<u8>) {
        let replica = self.clone();
        tokio::spawn(async move {
            let answer = replica.answer(link, claim, &frame).await;
            (replica.outbox)(answer.map_or(Mail::Close(link), |frame| Mail::Send(link, frame)));
        });
    }

    fn answered(&self, peer: ReplicaId, frame: &[u8]) {
        self.peers.answered(peer, frame);
    }

    fn lost(&self, peer: ReplicaId, crashed: bool) {
        self.peers.lost(peer, crashed);
        if crashed {
            let replica = self.clone();
            let tell = move |group: Arc<Group>| async move { group.replace_leader(peer).await };
            tokio::spawn(async move { join_all(replica.groups().into_values().map(tell)).await });
        }
    }
}

#[cfg(test)]
mod tests;
