//! The *front*: the state machine that owns a replica's links. It streams rows to parts, grants switch leases, and
//! passes every other request to a [`Backend`].
//!
//! It runs on its own thread and never waits for Raft, a disk or a query, so it grants leases promptly. When an update
//! ends a switch epoch, the front sends the update and stops granting leases for that epoch in one step. Leases are
//! safe because of this.

mod feed;

use crate::calls::{self, CALL_TAG};
use crate::log_types::ReplicaId;
use fatewire_control_state::EarlyVerdict;
use fatewire_wire::command::{Command, Refusal};
use fatewire_wire::controller::{FromController, RequestId, ToController};
use fatewire_wire::machine::Exit;
use fatewire_wire::redial::{Backoff, Redial};
use fatewire_wire::timeouts::{LINK_SILENCE, PART_SILENCE};
use fatewire_wire::view::{Update, View};
use fatewire_wire::*;
use feed::Feed;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;

/// The first redial is immediate, because only a refused dial tells a crash from a broken link. The next ones are quick,
/// because a dying process may still accept a dial or two.
const BACKOFF: Backoff =
    Backoff::Doubling { immediate: 1, min: Duration::from_millis(1), max: Duration::from_millis(100) };

/// The least time between the ends of two racks' deferrals (see [`feed`]). Sending a full rack's rows takes about half
/// this long, so an early verdict waits behind the rows of at most one rack.
const DEFERRALS_APART: Duration = Duration::from_millis(4);
/// The most unanswered calls on an operator's or a tenant's link. A further call closes the link.
const CALLS_MAX: usize = 64;

/// A message from the rest of the replica to the front.
#[derive(Debug)]
pub enum Mail {
    /// All of a rack's rows. They are posted when its Raft group has caught up, and again whenever updates were
    /// skipped or an era has begun.
    Rows(RackId, Box<View>),
    /// The next update of a rack whose rows have been posted.
    Update(RackId, Update),
    /// The early verdict of a command whose update is still being computed. The flag is set if this replica proposed
    /// the command as the leader.
    EarlyVerdict(RackId, EarlyVerdict, bool),
    /// Sends a frame to a client.
    Send(LinkId, Vec<u8>),
    /// Closes the link of a client that sent something which is not allowed.
    Close(LinkId),
    /// Sends a frame to another replica.
    Call(ReplicaId, Vec<u8>),
    /// Gives the address at which to dial another replica from now on.
    Address(ReplicaId, Endpoint),
    /// Asks whether the front would refuse a command that another replica relays.
    Screen(RackId, Box<Command>, oneshot::Sender<Option<Refusal>>),
    /// Asks whom the bearer of a token may act as.
    Admit(Identity, oneshot::Sender<Result<Identity, &'static str>>),
    /// Asks how many of each rack's parts this replica has heard from recently.
    CountParts(oneshot::Sender<BTreeMap<RackId, usize>>),
    /// Asks which parts are connected, and belong to another era than this replica's rows.
    ListStrangers(oneshot::Sender<Vec<String>>),
    /// The replica has failed for this reason, and must exit.
    Failed(String),
    /// The replica must start afresh, and so recover again.
    Restart,
}

/// Posts mail to the front from any thread. Mail arrives in the order in which it was posted.
pub type Outbox = Arc<dyn Fn(Mail) + Send + Sync>;

/// A command that a client has submitted, on its way to the rack's Raft group.
pub struct Submission {
    /// The link on which to answer.
    pub link: LinkId,
    /// The rack that the command is for.
    pub rack: RackId,
    /// The authenticated sender.
    pub sender: Identity,
    /// The id by which a repeated command is recognized.
    pub id: RequestId,
    /// The command itself.
    pub command: Command,
    /// The time after which the command must not enter the log, because its sender may have given up.
    pub expires: Time,
    /// The era to which the command belongs, if it is a part's.
    pub era: Option<EraId>,
    /// If set, the leader answers with this refusal instead of committing the command. A follower ignores it.
    pub refusal: Option<Refusal>,
}

/// The interface through which the front calls the rest of the replica. No method may block.
pub trait Backend {
    /// Starts this rack's group, if the cluster has such a rack and it is not running yet.
    fn open(&self, rack: RackId);
    /// Commits a command, and posts the answer.
    fn propose(&self, submission: Submission);
    /// Handles the call in `frame`, and posts the answer.
    fn call(&self, link: LinkId, claim: Identity, frame: Vec<u8>);
    /// Handles a frame with which another replica has answered a call.
    fn answered(&self, peer: ReplicaId, frame: &[u8]);
    /// Handles the closing of the link to another replica. `crashed` is set if that replica was alive and now refuses
    /// connections.
    fn lost(&self, peer: ReplicaId, crashed: bool);
}

struct Caller {
    identity: Identity,
    rack: Option<RackId>,
    era: EraId,
    /// The number of the client's calls that have not been answered yet.
    owed: usize,
    heard_at: Time,
}

struct Peer {
    endpoint: Endpoint,
    redial: Redial,
    /// Whether the replica has answered since it last refused a connection.
    alive: bool,
    /// When to close the link, unless the peer has answered by then.
    give_up_at: Time,
}

impl Peer {
    /// When to give up on the link, or to dial if there is none.
    fn due(&self) -> Time {
        if self.redial.link().is_some() { self.give_up_at } else { self.redial.next_dial() }
    }
}

/// The state of all of a replica's links.
pub struct Front<B> {
    backend: B,
    timing: Timing,
    clients: BTreeMap<LinkId, Caller>,
    feeds: BTreeMap<RackId, Feed>,
    peers: BTreeMap<ReplicaId, Peer>,
    exit: Option<Exit>,
}

impl<B: Backend> Front<B> {
    /// A front that keeps a link to each of the other replicas.
    pub fn new(backend: B, timing: Timing, others: impl IntoIterator<Item = (ReplicaId, Endpoint)>) -> Self {
        let peer =
            |(id, endpoint)| (id, Peer { endpoint, redial: Redial::default(), alive: false, give_up_at: Time::NEVER });
        let peers = others.into_iter().map(peer).collect();
        Self { backend, timing, clients: BTreeMap::new(), feeds: BTreeMap::new(), peers, exit: None }
    }

    fn peer_on(&mut self, link: LinkId) -> Option<(ReplicaId, &mut Peer)> {
        self.peers.iter_mut().find(|(_, peer)| peer.redial.link() == Some(link)).map(|(id, peer)| (*id, peer))
    }

    fn receive(&mut self, now: Time, link: LinkId, frame: &[u8], io: &mut impl Io<Mail>) -> Result<(), Malformed> {
        let Some(client) = self.clients.get_mut(&link) else {
            let (id, peer) = self.peer_on(link).ok_or(Malformed)?;
            peer.alive = true;
            peer.give_up_at = Time::NEVER;
            peer.redial.answered();
            self.backend.answered(id, frame);
            return Ok(());
        };
        client.heard_at = now;
        if frame.first() == Some(&CALL_TAG) {
            if let Err(why) = pass::admit(&client.identity, self.feeds.values().filter_map(Feed::view)) {
                io.send(link, &calls::frame(calls::split(frame)?.0, &Err::<(), _>(why)), &[]);
                return Ok(());
            }
            client.owed += 1;
            if client.owed > CALLS_MAX && !matches!(client.identity, Identity::Part(_)) {
                return Err(Malformed);
            }
            self.backend.call(link, client.identity.clone(), frame.to_vec());
            return Ok(());
        }
        match (decode(frame)?, client.rack) {
            (ToController::Ping, _) => io.say(link, &FromController::Pong(now)),
            (ToController::Attach(rack), None) if matches!(client.identity, Identity::Part(_)) => {
                client.rack = Some(rack);
                self.backend.open(rack);
            }
            (ToController::Era(era), Some(_)) => client.era = era,
            (ToController::Subscribe(interest), Some(rack)) => {
                self.feeds.entry(rack).or_default().subscribe(link, interest, io);
            }
            (ToController::Lease(switch_epoch, asked), Some(rack)) => {
                let feed = self.feeds.entry(rack).or_default();
                if feed.switch_epoch() == Some(switch_epoch) {
                    feed.granted = Some((switch_epoch, now));
                    io.say(link, &FromController::Granted(switch_epoch, asked));
                }
            }
            (ToController::Probe(asked), Some(rack)) => {
                if self.feeds.get(&rack).and_then(Feed::switch_epoch).is_some() {
                    io.say(link, &FromController::Probed(asked));
                }
            }
            (ToController::Relay(message), Some(rack)) if let Identity::Part(name) = &client.identity => {
                self.feeds.entry(rack).or_default().relay(link, &FromController::Relayed(name.clone(), message), io);
            }
            (ToController::Propose(id, command, expires), Some(rack)) => {
                let (sender, era, refusal) =
                    (client.identity.clone(), Some(client.era), self.screen(now, rack, &command));
                self.backend.propose(Submission { link, rack, sender, id, command, expires, era, refusal });
            }
            _ => return Err(Malformed),
        }
        Ok(())
    }

    /// Refuses a promotion that is not urgent and would replace a switch to which this replica still grants leases.
    fn screen(&self, now: Time, rack: RackId, command: &Command) -> Option<Refusal> {
        let granted = self.feeds.get(&rack).and_then(|feed| feed.granted);
        let leased = granted.filter(|(_, at)| now.since(*at) < self.timing.switch_lease()).map(|it| it.0);
        let premature =
            matches!(command, Command::Promote { replacing, urgent: false, .. } if leased == Some(*replacing));
        premature.then(|| Refusal::Busy("the active switch still renews its lease".into()))
    }

    fn count_parts(&self, now: Time) -> BTreeMap<RackId, usize> {
        let heard = self.clients.values().filter(|it| now.since(it.heard_at) < PART_SILENCE + self.timing.slack());
        // Count names instead of links, because a part that dials again may leave its old link open for a while.
        let parts: BTreeSet<_> = heard
            .filter_map(|client| match (client.rack, &client.identity) {
                (Some(rack), Identity::Part(name)) => Some((rack, name)),
                _ => None,
            })
            .collect();
        let mut counts = BTreeMap::new();
        for (rack, _) in parts {
            *counts.entry(rack).or_default() += 1;
        }
        counts
    }

    fn strangers(&self) -> Vec<String> {
        let name = |client: &Caller| {
            let is_apart = ![EraId(0), self.feeds.get(&client.rack?)?.era()?].contains(&client.era);
            if let (Identity::Part(name), true) = (&client.identity, is_apart) { Some(name.clone()) } else { None }
        };
        self.clients.values().filter_map(name).collect()
    }

    fn forget(&mut self, now: Time, link: LinkId, refused: bool) {
        if let Some((id, peer)) = self.peer_on(link) {
            let crashed = peer.alive && refused;
            peer.redial.failed(now, BACKOFF);
            peer.alive &= !refused;
            self.backend.lost(id, crashed);
        } else if let Some(rack) = self.clients.remove(&link).and_then(|client| client.rack) {
            self.feeds.entry(rack).or_default().unsubscribe(link);
        }
    }

    fn close(&mut self, now: Time, link: LinkId, io: &mut impl Io<Mail>) {
        io.close(link);
        self.forget(now, link, false);
    }

    /// Sends a frame that another replica must answer. If there is no link, it dials one, or fails the call if it is
    /// too early to dial again.
    fn ask(&mut self, now: Time, id: ReplicaId, frame: &[u8], io: &mut impl Io<Mail>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let is_new = peer.redial.dial(now, || peer.endpoint.clone(), io).is_some();
        let Some(link) = peer.redial.link() else { return self.backend.lost(id, false) };
        if is_new || peer.give_up_at == Time::NEVER {
            peer.give_up_at = now + LINK_SILENCE + self.timing.slack();
        }
        io.send(link, frame, &[]);
    }

    fn extend_other_deferrals(&mut self, rack: RackId, until: Time) {
        for (_, feed) in self.feeds.iter_mut().filter(|(other, _)| **other != rack) {
            feed.extend_deferral(until);
        }
    }

    fn take(&mut self, now: Time, mail: Mail, io: &mut impl Io<Mail>) {
        match mail {
            Mail::Rows(rack, view) => self.feeds.entry(rack).or_default().replace(*view, io),
            Mail::Update(rack, update) => self.feeds.entry(rack).or_default().update(update, io),
            Mail::EarlyVerdict(rack, early_verdict, leads) => {
                if early_verdict.declared.is_some() {
                    self.extend_other_deferrals(rack, now + feed::DEFERRAL);
                }
                self.feeds.entry(rack).or_default().send_early_verdict(now, early_verdict, leads, io);
            }
            Mail::Send(link, frame) => {
                let Some(client) = self.clients.get_mut(&link) else { return };
                client.owed = client.owed.saturating_sub(1);
                if let Some(feed) = client.rack.and_then(|rack| self.feeds.get_mut(&rack)) {
                    feed.catch_up(link, io);
                }
                io.send(link, &frame, &[]);
            }
            Mail::Close(link) => self.close(now, link, io),
            Mail::Call(peer, frame) => self.ask(now, peer, &frame, io),
            Mail::Address(id, endpoint) => {
                if let Some(peer) = self.peers.get_mut(&id) {
                    peer.endpoint = endpoint;
                }
            }
            Mail::Screen(rack, command, reply) => drop(reply.send(self.screen(now, rack, &command))),
            Mail::Admit(claim, reply) => {
                drop(reply.send(pass::admit(&claim, self.feeds.values().filter_map(Feed::view))))
            }
            Mail::CountParts(reply) => drop(reply.send(self.count_parts(now))),
            Mail::ListStrangers(reply) => drop(reply.send(self.strangers())),
            Mail::Restart => self.exit = Some(Exit::Fenced),
            Mail::Failed(reason) => self.exit = Some(Exit::Failed(reason)),
        }
    }
}

impl<B: Backend> Machine for Front<B> {
    type Mail = Mail;

    fn handle(&mut self, now: Time, event: Event<'_, Mail>, io: &mut impl Io<Mail>) {
        match event {
            Event::Accepted(link, Identity::Port(..)) => io.close(link),
            Event::Accepted(link, identity) => {
                let is_back =
                    |peer: &&mut Peer| matches!(&identity, Identity::Part(name) if *name == peer.endpoint.name);
                if let Some(peer) = self.peers.values_mut().find(is_back) {
                    peer.redial.skip_wait(now);
                }
                self.clients.insert(link, Caller { identity, rack: None, era: EraId(0), owed: 0, heard_at: now });
            }
            Event::Frame(link, frame) => {
                if self.receive(now, link, frame, io).is_err() {
                    self.close(now, link, io);
                }
            }
            Event::Closed { link, closure } => self.forget(now, link, closure == Closure::Refused),
            Event::Mail(mail) => self.take(now, mail, io),
        }
    }

    fn tick(&mut self, now: Time, io: &mut impl Io<Mail>) -> Time {
        let due = self.peers.iter().filter(|(_, peer)| peer.due() <= now);
        for (id, link) in due.map(|(id, peer)| (*id, peer.redial.link())).collect::<Vec<_>>() {
            match link {
                Some(link) => self.close(now, link, io),
                None => self.ask(now, id, &encode(&ToController::Ping), io),
            }
        }
        let first = self.feeds.iter_mut().min_by_key(|(_, feed)| feed.deferral_ends());
        if let Some((&rack, feed)) = first.filter(|(_, feed)| feed.deferral_ends() <= now) {
            feed.flush(io);
            self.extend_other_deferrals(rack, now + DEFERRALS_APART);
        }
        let deferrals = self.feeds.values().map(Feed::deferral_ends);
        deferrals.chain(self.peers.values().map(Peer::due)).min().unwrap_or(Time::NEVER)
    }

    fn exit(&self) -> Option<Exit> {
        self.exit.clone()
    }
}

#[cfg(test)]
mod tests;
