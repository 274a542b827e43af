//! A part's links to its rack's controller replicas, as a state machine that other machines embed.
//!
//! The uplink joins the rack, keeps a copy of the controller's rows from whichever replica is furthest ahead, sends
//! commands to the leader until they are answered or time out, and collects grants of switch leases. Offer it every
//! event through [`Uplink::handle`], drain [`Uplink::poll`] afterwards, and end each turn with [`Uplink::tick`].

mod broadcast;
mod departure;
mod eras;
mod handover;

use broadcast::Broadcast;
pub use departure::Departure;
use eras::Shown;
use fatewire_wire::command::{Command, Join, Outcome, Refusal, Reply};
use fatewire_wire::controller::{FromController, Interest, RequestId, ToController};
use fatewire_wire::era::Progress;
use fatewire_wire::peer_clock::PeerClock;
use fatewire_wire::redial::{Backoff, Redial};
use fatewire_wire::switch::ToSwitch;
use fatewire_wire::timeouts::{LEADER_SILENCE, LINK_SILENCE, PING_INTERVAL};
use fatewire_wire::view::{Change, PartKind, PartState, Update, View};
use fatewire_wire::{
    Closure, Endpoint, Epoch, EraId, Event, Incarnation, Io, LinkId, RackId, SwitchEpoch, TaskId, Time, Timing, decode,
};
pub use handover::SuspendedUplink;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const BACKOFF: Backoff = Backoff::Fixed(Duration::from_millis(100));
/// The wait before a command that was refused as busy is sent again.
const RETRY_DELAY: Duration = Duration::from_millis(5);
/// The wait before a command is sent again while no leader is known.
const ELECTION_POLL: Duration = Duration::from_millis(25);
/// How long a switch keeps asking after its join is refused. At a new address it is refused until the other switch has
/// confirmed its predecessor's death, which may be only a moment away.
const SWITCH_JOIN_PATIENCE: Duration = Duration::from_secs(1);
const SWITCH_JOIN_POLL: Duration = Duration::from_millis(100);

/// Whether the same command may yet succeed if it is sent again.
pub fn is_passing(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::NoMajority(_) | Refusal::Busy(_) | Refusal::Stale(_))
}

/// An event that the uplink reports to the machine that embeds it.
#[derive(Debug)]
pub enum Heard {
    /// This process has joined as the given incarnation of its part. Updates follow.
    Joined(Incarnation),
    /// This update has just been applied to [`Uplink::view`]. The first update holds every row.
    Update(Update),
    /// These tasks of this processor blade have been declared dead, each with its cause. The leader sends this ahead of
    /// the update that records their deaths.
    Notices(Vec<(TaskId, String)>),
    /// The result of a command. The uplink retries after [`Refusal::Busy`], and reports it only at the command's
    /// deadline.
    Outcome(RequestId, Outcome),
    /// A majority of replicas has granted this switch epoch a lease that was requested at this time or later.
    Lease(SwitchEpoch, Time),
    /// A replica has relayed this message from the part with this name.
    Relayed(String, ToSwitch),
    /// The log has had a cold start, and [`Uplink::view`] has the new era's rows, which list this incarnation. An update
    /// with the differences follows.
    Rejoined {
        /// Whether the log has all that this part had heard of. Otherwise it has gone back.
        is_whole: bool,
    },
    /// This incarnation has been declared dead, or the log has lost its join and it is no memory blade. If an update
    /// records a death, the update is reported first.
    Fenced,
    /// The controller will never let this process join, for this reason.
    Rejected(String),
}

struct Replica {
    endpoint: Endpoint,
    redial: Redial,
    ping_at: Time,
    heard_at: Time,
    /// When the replica last sent a frame. `heard_at` is the same, except that a dial also sets it.
    answered_at: Time,
    /// The latest switch epoch that this replica is known to have applied.
    switch_epoch: SwitchEpoch,
    granted: (SwitchEpoch, Time),
    /// The send time of the latest probe that the replica has answered.
    probed: Time,
    /// What the present link has shown of the replica's clock. A command needs that for its expiry.
    clock: PeerClock,
    shown: Shown,
}

struct PendingCommand {
    command: Command,
    deadline: Time,
    send_at: Time,
    /// The replica that the command was sent to, until it answers. It may also be waiting for that replica's clock.
    sent_to: Option<usize>,
    /// The refusal to report at the deadline, if any replica has given one.
    refusal: Option<Refusal>,
    /// See [`Uplink::insist`].
    insists: bool,
}

/// A part's links to the controller.
pub struct Uplink {
    rack: RackId,
    home: Option<u64>,
    timing: Timing,
    join: Join,
    joining: Option<RequestId>,
    /// The epoch of the earlier incarnation that this process must replace, once the controller has named it.
    replacing: Option<Epoch>,
    /// When a switch's join was first refused.
    refused_at: Option<Time>,
    me: Option<Incarnation>,
    replicas: Vec<Replica>,
    leader: usize,
    serial: u64,
    pending: BTreeMap<RequestId, PendingCommand>,
    /// No pending command needs attention before this.
    pending_due: Time,
    broadcast: Option<Broadcast>,
    /// When a majority last answered a probe quickly.
    quick_at: Option<Time>,
    inbox: VecDeque<FromController>,
    heard: VecDeque<Heard>,
    view: View,
    /// The era to which the commands, the rows and `me` belong.
    era: EraId,
    /// The answer to the roll call, which makes the leader say which era is the present one.
    asking_for_era: Option<RequestId>,
    /// How far the log has come, going by the replies.
    replied: Progress,
}

impl Uplink {
    /// Closes its links, and returns an uplink that joins as the incarnation `boot`, as a new process of this part would.
    pub fn start_afresh<M>(&mut self, boot: fatewire_wire::Boot, io: &mut impl Io<M>) -> Self {
        self.replicas.iter_mut().for_each(|replica| replica.redial.close(io));
        let controllers = self.replicas.iter().map(|replica| replica.endpoint.clone()).collect();
        Self { home: self.home, ..Self::new(self.rack, controllers, self.timing, Join { boot, ..self.join.clone() }) }
    }

    /// An uplink that starts to join at its first tick.
    pub fn new(rack: RackId, controllers: Vec<Endpoint>, timing: Timing, join: Join) -> Self {
        assert!(!controllers.is_empty(), "a cluster has a controller");
        let replica = |endpoint| Replica {
            endpoint,
            redial: Redial::default(),
            ping_at: Time(0),
            heard_at: Time(0),
            answered_at: Time(0),
            switch_epoch: SwitchEpoch(0),
            granted: Default::default(),
            probed: Time(0),
            clock: PeerClock::default(),
            shown: Shown::Nothing,
        };
        Self {
            rack,
            home: None,
            timing,
            join,
            joining: None,
            replacing: None,
            refused_at: None,
            me: None,
            replicas: controllers.into_iter().map(replica).collect(),
            leader: 0,
            serial: 0,
            pending: BTreeMap::new(),
            pending_due: Time::NEVER,
            broadcast: None,
            quick_at: None,
            inbox: VecDeque::new(),
            heard: VecDeque::new(),
            view: View::default(),
            era: EraId(0),
            asking_for_era: None,
            replied: Progress::default(),
        }
    }

    /// The controller's rows, as of the last [`Heard::Update`]. A blade gets only the rows of [`Interest::Part`].
    pub fn view(&self) -> &View {
        &self.view
    }

    /// Empties the view's tables of tasks, mappings and regions. A blade is never told that such a row was deleted, so they
    /// would otherwise only grow.
    pub fn forget_tasks(&mut self) {
        (self.view.tasks, self.view.mappings, self.view.regions) = Default::default();
    }

    /// This process's incarnation, once it has joined.
    pub fn me(&self) -> Option<Incarnation> {
        self.me
    }

    /// Whether the rows list this process as alive.
    fn is_listed(&self) -> bool {
        self.me.and_then(|me| self.view.alive(me)).is_some_and(|row| row.boot == self.join.boot)
    }

    /// Sends a command at the end of this turn. Commands in flight together may commit in any order.
    pub fn propose(&mut self, now: Time, command: Command) -> RequestId {
        self.propose_before(now, Time::NEVER, command)
    }

    /// Like [`Uplink::propose`], but gives up at `expiry` if that comes before the command's usual deadline.
    pub fn propose_before(&mut self, now: Time, expiry: Time, command: Command) -> RequestId {
        let id = self.next_id();
        let deadline = expiry.min(now + self.timing.command_deadline());
        let pending = PendingCommand { command, deadline, send_at: now, sent_to: None, refusal: None, insists: false };
        self.pending.insert(id, pending);
        self.pending_due = now;
        id
    }

    /// Sets whether a command gets a new deadline each time that one passes for lack of a majority. It keeps its id, so it
    /// still takes effect only once.
    pub fn insist(&mut self, id: RequestId, insists: bool) {
        self.pending.entry(id).and_modify(|pending| pending.insists = insists);
    }

    fn next_id(&mut self) -> RequestId {
        self.serial += 1;
        RequestId { client: self.join.boot.0, serial: self.serial }
    }

    /// Sends a command to every replica, until it has an outcome or is withdrawn. It replaces any earlier such command.
    pub fn broadcast(&mut self, command: Command) -> RequestId {
        let id = self.next_id();
        self.broadcast = Some(Broadcast::new(id, command, self.replicas.len()));
        id
    }

    /// Stops sending the command of [`Uplink::broadcast`]. A leader that has received the command may still commit it.
    pub fn withdraw_broadcast(&mut self) {
        self.broadcast = None;
    }

    fn tell_all<M>(&self, message: &ToController, io: &mut impl Io<M>) {
        for link in self.replicas.iter().filter_map(|replica| replica.redial.link()) {
            io.say(link, message);
        }
    }

    /// Asks every replica to relay `message` to the rack's other switch.
    pub fn relay<M>(&self, message: ToSwitch, io: &mut impl Io<M>) {
        self.tell_all(&ToController::Relay(message), io);
    }

    /// Sends a probe to every replica, to measure the round trip for [`Uplink::majority_is_quick`].
    pub fn probe<M>(&self, now: Time, io: &mut impl Io<M>) {
        self.tell_all(&ToController::Probe(now), io);
    }

    /// The send time of the latest probe that a majority has answered.
    pub fn majority_probed(&self) -> Time {
        self.majority(|replica| replica.probed)
    }

    /// Whether a majority has recently answered a probe within a third of a switch's lease.
    pub fn majority_is_quick(&self, now: Time) -> bool {
        self.quick_at.is_some_and(|at| now.since(at) < self.timing.switch_lease() * 2)
    }

    /// Asks every replica for a lease that counts from `now`.
    pub fn ask_lease<M>(&mut self, now: Time, switch_epoch: SwitchEpoch, io: &mut impl Io<M>) {
        self.tell_all(&ToController::Lease(switch_epoch, now), io);
    }

    /// Pings or dials every replica at the next tick. A part calls this when it may be missing an update, because an
    /// idle link to a host that has lost power shows no error until something is sent on it.
    pub fn ping_now(&mut self, now: Time) {
        for replica in &mut self.replicas {
            replica.ping_at = replica.ping_at.min(now);
            replica.redial.skip_wait(now);
        }
    }

    /// Whether a majority has applied the promotion to `switch_epoch`. After that, no earlier switch can renew its
    /// lease.
    pub fn majority_knows(&self, switch_epoch: SwitchEpoch) -> bool {
        self.majority(|replica| replica.switch_epoch) >= switch_epoch
    }

    /// The greatest value that a majority has reached.
    fn majority<T: Ord + Copy>(&self, value: impl Fn(&Replica) -> T) -> T {
        let mut values: Vec<_> = self.replicas.iter().map(value).collect();
        values.sort_unstable();
        values[(values.len() - 1) / 2]
    }

    /// Handles `event` if it is on one of the uplink's links, and returns whether it was.
    pub fn handle<M>(&mut self, now: Time, event: &Event<'_, M>, io: &mut impl Io<M>) -> bool {
        let (Event::Frame(link, _) | Event::Closed { link, .. }) = *event else { return false };
        let Some(index) = self.replicas.iter().position(|replica| replica.redial.link() == Some(link)) else {
            return false;
        };
        match event {
            Event::Frame(_, frame) if let Ok(message) = decode(frame) => self.receive(now, index, message, io),
            _ => self.hang_up(now, index, io),
        }
        if matches!(event, Event::Closed { closure: Closure::Stuck, .. }) {
            self.replicas[index].redial.skip_wait(now);
        }
        true
    }

    fn hang_up<M>(&mut self, now: Time, index: usize, io: &mut impl Io<M>) {
        let replica = &mut self.replicas[index];
        replica.redial.close(io);
        replica.redial.failed(now, BACKOFF);
        (replica.clock, replica.shown) = Default::default();
        for pending in self.pending.values_mut().filter(|pending| pending.sent_to == Some(index)) {
            pending.send_at = now;
            self.pending_due = now;
        }
    }

    fn receive<M>(&mut self, now: Time, index: usize, message: FromController, io: &mut impl Io<M>) {
        let replica = &mut self.replicas[index];
        replica.heard_at = now;
        replica.answered_at = now;
        let Some(message) = self.of_own_era(now, index, message) else { return };
        let replica = &mut self.replicas[index];
        match message {
            FromController::Snapshot(ref view) => {
                replica.switch_epoch = view.active.map_or(replica.switch_epoch, |active| active.epoch);
                self.inbox.push_back(message);
            }
            FromController::Update(ref update) => {
                for change in &update.changes {
                    if let Change::Active(active) = change {
                        replica.switch_epoch = active.epoch;
                    }
                }
                self.inbox.push_back(message);
            }
            FromController::Granted(switch_epoch, asked) => {
                replica.granted = replica.granted.max((switch_epoch, asked));
                let (majority_switch_epoch, since) = self.majority(|replica| replica.granted);
                if majority_switch_epoch == switch_epoch {
                    self.heard.push_back(Heard::Lease(switch_epoch, since));
                }
            }
            FromController::Probed(asked) => {
                replica.probed = replica.probed.max(asked);
                if now.since(self.majority_probed()) <= self.timing.switch_lease() / 3 {
                    self.quick_at = Some(now);
                }
            }
            FromController::Relayed(name, message) => self.heard.push_back(Heard::Relayed(name, message)),
            FromController::Outcome(id, Err(Refusal::OtherEra { named, present })) => {
                if named == self.era && (self.me.is_none() || self.asking_for_era == Some(id)) {
                    self.hear_of_era(now, present, io);
                }
                if let Some(broadcast) = self.broadcast.as_mut().filter(|broadcast| broadcast.id == id) {
                    broadcast.retry(now, index);
                }
                let me = &self.join.name;
                let refusal = Refusal::NoMajority(format!("the controller has a new log, which {me} has not joined"));
                if present == self.era {
                    self.retry(id, now, None)
                } else {
                    self.retry(id, now + ELECTION_POLL, Some(refusal))
                }
            }
            FromController::NotLeader(id, _) | FromController::Outcome(id, Err(Refusal::Busy(_)))
                if let Some(broadcast) = self.broadcast.as_mut().filter(|broadcast| broadcast.id == id) =>
            {
                broadcast.retry(now, index);
            }
            FromController::NotLeader(id, hint) => {
                let named = |name: &String| self.replicas.iter().position(|other| other.endpoint.name == *name);
                let leader =
                    hint.leader().and_then(named).filter(|named| self.replicas[*named].redial.link().is_some());
                self.leader = leader.unwrap_or((index + 1) % self.replicas.len());
                let delay = if leader.is_some_and(|leader| leader != index) { Duration::ZERO } else { ELECTION_POLL };
                self.retry(id, now + delay, hint.into_trouble().map(Refusal::NoMajority));
            }
            FromController::Outcome(id, Err(busy @ Refusal::Busy(_))) => {
                // A last try would reach the leader too late, and that refusal would hide what a held rack waits for.
                let ends_soon = |it: &PendingCommand| it.deadline < now + self.timing.command_deadline() / 8;
                let is_last = self.view.era.is_held() && self.pending.get(&id).is_some_and(ends_soon);
                self.retry(id, if is_last { Time::NEVER } else { now + RETRY_DELAY }, Some(busy))
            }
            FromController::Outcome(id, outcome) => {
                if self.pending.remove(&id).is_some() || self.broadcast.take_if(|it| it.id == id).is_some() {
                    self.finish(now, id, outcome, io);
                }
            }
            FromController::Notices(notices) => self.heard.push_back(Heard::Notices(notices)),
            FromController::Pong(reading) => {
                if !std::mem::replace(&mut replica.clock, PeerClock::heard(now, reading)).is_known() {
                    // The commands for this replica have waited for the reading, and not for an answer.
                    for pending in self.pending.values_mut().filter(|pending| pending.sent_to == Some(index)) {
                        (pending.send_at, pending.sent_to, self.pending_due) = (now, None, now);
                    }
                }
            }
        }
    }

    fn retry(&mut self, id: RequestId, at: Time, refusal: Option<Refusal>) {
        let Some(pending) = self.pending.get_mut(&id) else { return };
        pending.send_at = at;
        pending.sent_to = None;
        pending.refusal = refusal.or(pending.refusal.take());
        self.pending_due = self.pending_due.min(at).min(pending.deadline);
    }

    fn finish<M>(&mut self, now: Time, id: RequestId, outcome: Outcome, io: &mut impl Io<M>) {
        if let Ok(reply) = &outcome {
            self.note_progress(reply);
        }
        if self.asking_for_era.take_if(|asking| *asking == id).is_some() {
            if outcome.is_err_and(|refusal| is_passing(&refusal)) {
                self.ask_for_era(now);
            }
            return;
        }
        if self.joining != Some(id) {
            return self.heard.push_back(Heard::Outcome(id, outcome));
        }
        match outcome {
            Ok(Reply::Joined(me)) => {
                self.me = Some(me);
                self.heard.push_back(Heard::Joined(me));
                for link in self.replicas.iter().filter_map(|replica| replica.redial.link()) {
                    self.subscribe(link, io);
                }
            }
            Ok(Reply::Occupied(epoch)) => {
                self.replacing = Some(epoch);
                self.joining = None;
            }
            Err(Refusal::Fenced(_)) => self.heard.push_back(Heard::Fenced),
            Err(refusal) if is_passing(&refusal) => {
                tracing::warn!(%refusal, "still waiting to join");
                self.joining = None;
            }
            Err(_)
                if self.join.kind == PartKind::Switch
                    && now < *self.refused_at.get_or_insert(now) + SWITCH_JOIN_PATIENCE + self.timing.slack() =>
            {
                self.ask_to_join(now + SWITCH_JOIN_POLL);
            }
            Err(refusal) => self.heard.push_back(Heard::Rejected(refusal.to_string())),
            Ok(reply) => self.heard.push_back(Heard::Rejected(format!("a join was answered with {reply:?}"))),
        }
    }

    fn ask_to_join(&mut self, at: Time) {
        let command = match (self.join.clone(), self.replacing) {
            (join, Some(epoch)) => Command::Rejoin { join, epoch },
            (join, None) => Command::Join(join),
        };
        self.joining = Some(self.propose(at, command));
    }

    fn subscribe<M>(&self, link: LinkId, io: &mut impl Io<M>) {
        let Some(me) = self.me else { return };
        let interest = if self.join.kind == PartKind::Switch { Interest::Everything } else { Interest::Part(me.part) };
        io.say(link, &ToController::Subscribe(interest));
    }

    /// Returns the next event from the controller, if there is one.
    pub fn poll(&mut self) -> Option<Heard> {
        if let Some(heard) = self.heard.pop_front() {
            return Some(heard);
        }
        // Each replica sends its updates without gaps, so the first update that is newer than the view applies to it
        // directly.
        let update = loop {
            match self.inbox.pop_front()? {
                FromController::Snapshot(view) if view.version > self.view.version => break self.view.diff(&view),
                FromController::Update(update) if update.version > self.view.version => break update,
                _ => {}
            }
        };
        self.view.apply(&update);
        // A replica that lags may show rows from before the join, so only a later epoch or a death counts.
        let ends_me = |change: &Change| match (change, self.me) {
            (Change::Part(part, row), Some(me)) if *part == me.part => row
                .as_ref()
                .is_none_or(|row| row.epoch > me.epoch || (row.epoch == me.epoch && row.state == PartState::Dead)),
            _ => false,
        };
        if update.changes.iter().any(ends_me) {
            self.heard.push_back(Heard::Fenced);
        }
        Some(Heard::Update(update))
    }

    /// Dials, pings and sends what is due, and returns when to call again.
    ///
    /// If the tick has produced an event for [`Uplink::poll`], it returns `now`.
    pub fn tick<M>(&mut self, now: Time, io: &mut impl Io<M>) -> Time {
        let mut due = Time::NEVER;
        for index in 0..self.replicas.len() {
            due = due.min(self.keep_link(now, index, io));
        }
        if self.joining.is_none() {
            self.ask_to_join(now);
        }
        if self.pending_due <= now {
            self.send_pending(now, io);
        }
        if let Some(broadcast) = &mut self.broadcast {
            let links = self.replicas.iter().map(|replica| replica.redial.link());
            due = due.min(broadcast.tick(now, links, LEADER_SILENCE + self.timing.slack(), io));
        }
        if self.heard.is_empty() && self.joining.is_some() { due.min(self.pending_due) } else { now }
    }

    fn keep_link<M>(&mut self, now: Time, index: usize, io: &mut impl Io<M>) -> Time {
        let replica = &mut self.replicas[index];
        match replica.redial.link() {
            None => {
                let Some(link) = replica.redial.dial(now, || replica.endpoint.clone(), io) else {
                    return replica.redial.next_dial();
                };
                replica.heard_at = now;
                replica.ping_at = now + PING_INTERVAL;
                io.say(link, &ToController::Attach(self.rack));
                io.say(link, &ToController::Era(self.era));
                io.say(link, &ToController::Ping);
                self.subscribe(link, io);
            }
            Some(_) if now < replica.ping_at => {}
            // Silence is counted only up to the time when the ping was due, so that a pause of this process does not
            // make the replica look silent.
            Some(_) if replica.ping_at.since(replica.heard_at) > LINK_SILENCE + self.timing.slack() => {
                self.hang_up(now, index, io);
                return self.replicas[index].redial.next_dial();
            }
            Some(link) => {
                replica.heard_at = now.min(replica.heard_at + now.since(replica.ping_at));
                replica.ping_at = now + PING_INTERVAL;
                io.say(link, &ToController::Ping);
            }
        }
        self.replicas[index].ping_at
    }

    /// The refusal for a command that timed out without any replica giving a reason.
    fn unanswered(&self, now: Time) -> Refusal {
        let is_silent = |replica: &&Replica| now.since(replica.answered_at) > PING_INTERVAL * 2 + self.timing.slack();
        let silent: Vec<_> = self.replicas.iter().filter(is_silent).map(|it| &it.endpoint.name[..]).collect();
        let (me, silent) = (&self.join.name, silent.join(" or "));
        Refusal::NoMajority(if silent.is_empty() {
            format!("{me} hears every replica, but none has committed the command; the cause is not known")
        } else {
            format!("{me} gets no answer from {silent}; whether a host or the network is at fault is not known")
        })
    }

    fn send_pending<M>(&mut self, now: Time, io: &mut impl Io<M>) {
        for pending in self.pending.values_mut().filter(|it| it.insists && it.deadline <= now) {
            if !matches!(pending.refusal, Some(Refusal::Busy(_))) {
                (pending.deadline, pending.send_at) = (now + self.timing.command_deadline(), now);
            }
        }
        let overdue: Vec<_> = self.pending.extract_if(.., |_, pending| pending.deadline <= now).collect();
        for (id, pending) in overdue {
            self.finish(now, id, Err(pending.refusal.unwrap_or_else(|| self.unanswered(now))), io);
        }
        let count = self.replicas.len();
        let unanswered = self.pending.values().any(|it| it.send_at <= now && it.sent_to == Some(self.leader));
        let mut candidates = (0..count).map(|step| (self.leader + usize::from(unanswered) + step) % count);
        let target = candidates.find_map(|index| Some((index, self.replicas[index].redial.link()?)));
        self.leader = target.map_or(self.leader, |(index, _)| index);
        self.pending_due = Time::NEVER;
        for (id, pending) in &mut self.pending {
            if pending.send_at <= now {
                pending.sent_to = target.map(|(index, _)| index);
                pending.send_at = now + target.map_or(ELECTION_POLL, |_| LEADER_SILENCE + self.timing.slack());
                if let Some((index, link)) = target
                    && let clock = self.replicas[index].clock
                    && clock.is_known()
                {
                    io.say(
                        link,
                        &ToController::Propose(*id, pending.command.clone(), clock.reached_by(pending.deadline)),
                    );
                }
            }
            self.pending_due = self.pending_due.min(pending.send_at).min(pending.deadline);
        }
    }
}
