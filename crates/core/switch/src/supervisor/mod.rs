//! The supervisor, which runs on a switch's control lane.
//!
//! A switch joins the rack as a standby, can be promoted to active once, and exits when the controller declares it
//! dead. This file routes events to the current role.
//!
//! - [`active`] is the active role, and [`failover`] has the standby role and the lease.
//! - [`loader`] copies the controller's rows into the tables, and [`lanes`] starts the pipelines.
//! - [`detector`] finds failed parts, [`declaration`] has the controller declare them dead, and [`processors`] sends
//!   the holds and notices.
//! - [`groups`] assigns mirror groups to pipelines, [`balance`] moves regions to even out load, and [`scrub`] compares
//!   replicas.

mod active;
mod balance;
mod cuts;
mod declaration;
mod departures;
mod detector;
mod failover;
mod groups;
mod lanes;
mod loader;
mod marks;
mod missing;
mod processors;
mod scrub;
mod surveys;
mod vetting;
mod watermark_query;
mod what_ifs;

use crate::mail::Message;
use crate::{Mail, Tables};
use active::ActiveRole;
use detector::probation::Probation;
use detector::watch::Watch;
use failover::standby::Standby;
use fatewire_uplink::{Heard, Uplink};
use fatewire_wire::machine::{Exit, StallProbe};
use fatewire_wire::switch::{Answer, Health, Question, ToSwitch};
use fatewire_wire::view::{Change, GroupRow, PartRow, Update};
use fatewire_wire::{Event, Identity, Incarnation, Io, LinkId, Machine, Malformed, Time, Timing, decode};
use lanes::Lanes;
use loader::Loader;
use std::collections::BTreeMap;
use std::sync::Arc;

pub use balance::Balancing;

/// The state that the standby role and the active role both use.
struct Base {
    uplink: Uplink,
    timing: Timing,
    balancing: Balancing,
    tables: Arc<Tables>,
    lanes: Lanes,
    loader: Loader,
    watch: Watch,
    probation: Probation,
}

enum Role {
    Standby(Box<Standby>),
    Active(Box<ActiveRole>),
}

/// The state machine that runs on a switch's control lane.
pub struct Supervisor {
    base: Base,
    role: Role,
    /// The links that other parts or operators have dialled, each with its authenticated peer.
    accepted: BTreeMap<LinkId, Identity>,
    exit: Option<Exit>,
    observer: Box<dyn Fn(&Update)>,
}

impl Supervisor {
    /// Creates a supervisor that joins the rack through `uplink`, and loads `tables` for the pipelines. Before it
    /// treats a part's silence as a failure, it uses `cores` to check that no core of this host is stalled.
    pub fn new(
        uplink: Uplink,
        timing: Timing,
        balancing: Balancing,
        tables: Arc<Tables>,
        cores: impl StallProbe + 'static,
    ) -> Self {
        let base = Base {
            uplink,
            timing,
            balancing,
            lanes: Lanes::default(),
            loader: Loader::new(tables.clone()),
            tables,
            watch: Watch::new(Box::new(cores), timing),
            probation: Probation::default(),
        };
        Self {
            base,
            role: Role::Standby(Box::default()),
            accepted: BTreeMap::new(),
            exit: None,
            observer: Box::new(|_| {}),
        }
    }

    /// Registers `observer`, which is called with each update of the rows before the tables are changed.
    pub fn observed_by(self, observer: impl Fn(&Update) + 'static) -> Self {
        Self { observer: Box::new(observer), ..self }
    }

    fn hear(&mut self, now: Time, io: &mut impl Io<Mail>) {
        while let Some(heard) = self.base.uplink.poll().filter(|_| self.exit.is_none()) {
            match (heard, &mut self.role) {
                (Heard::Joined(me), _) => tracing::info!(epoch = %me.epoch, "joined"),
                (Heard::Update(update), _) => self.update(now, &update, io),
                // Its tables may hold rows that the controller has lost.
                (Heard::Rejoined { is_whole: false }, _) => self.end(Exit::Fenced),
                // Another switch may have served meanwhile, and the log may have lost its promotion.
                (Heard::Rejoined { .. }, Role::Active(_)) if !self.base.tables.leased(now) => self.end(Exit::Fenced),
                (Heard::Rejoined { .. }, _) => {}
                (Heard::Fenced, _) => self.end(Exit::Fenced),
                (Heard::Rejected(reason), _) => self.end(Exit::Failed(reason)),
                (Heard::Outcome(id, _), Role::Standby(standby)) => standby.answered(now, id),
                (Heard::Outcome(id, outcome), Role::Active(role)) => {
                    role.answered(now, self.base.uplink.view(), id, &outcome, io);
                }
                (Heard::Lease(epoch, asked), Role::Active(role)) => {
                    role.granted_by_controller(now, &self.base, epoch, asked);
                }
                (Heard::Relayed(name, ToSwitch::Renew(renewal)), Role::Standby(standby)) => {
                    standby.renew(now, &mut self.base, None, &name, renewal, io);
                }
                (Heard::Relayed(name, ToSwitch::Opinion(epoch, opinion)), Role::Active(role)) => {
                    role.opinion_relayed(&mut self.base, &name, epoch, opinion);
                }
                (Heard::Lease(..), Role::Standby(_)) | (Heard::Notices(_) | Heard::Relayed(..), _) => {}
            }
        }
    }

    fn end(&mut self, exit: Exit) {
        self.base.tables.set_lease(Time(0));
        self.exit = Some(exit);
    }

    fn update(&mut self, now: Time, update: &Update, io: &mut impl Io<Mail>) {
        let base = &mut self.base;
        let (view, me) = (base.uplink.view(), base.uplink.me().expect("rows follow the join"));
        let mine = view.active_switch().map(|(active, _)| active).filter(|active| active.switch == me);
        if matches!(self.role, Role::Active(_)) && mine.is_none() {
            return self.end(Exit::Fenced);
        }
        if let Role::Active(role) = &mut self.role {
            role.notify(view, update, io);
        }
        (self.observer)(update);
        base.loader.apply(now, view, update);
        if update.changes.iter().any(|change| matches!(change, Change::Part(..))) {
            base.watch.follow(now, view, me, io);
        }
        base.lanes.start(base.watch.clock(), update, io);
        match (&mut self.role, mine) {
            (Role::Active(role), _) => role.update(now, base, update, io),
            (Role::Standby(standby), Some(active)) => {
                base.uplink.withdraw_broadcast();
                self.role = Role::Active(Box::new(ActiveRole::begin(now, base, active.epoch, standby, io)));
            }
            (Role::Standby(_), None) => {}
        }
    }

    fn accepted_frame(
        &mut self,
        now: Time,
        link: LinkId,
        frame: &[u8],
        io: &mut impl Io<Mail>,
    ) -> Result<(), Malformed> {
        let base = &mut self.base;
        match (decode(frame)?, self.accepted.get(&link).ok_or(Malformed)?, &mut self.role) {
            (ToSwitch::LivenessLink, Identity::Part(_), _) => {
                self.accepted.remove(&link);
                io.say(link, &ToSwitch::LivenessLink);
                io.liveness_link(link);
            }
            (ToSwitch::Ask(question), _, Role::Active(role)) => role.ask(now, base, link, question, io),
            (ToSwitch::Ask(Question::Health), _, Role::Standby(_)) => io.say(link, &Answer::Health(base.health())),
            (ToSwitch::Ask(_), _, Role::Standby(_)) => io.say(link, &Answer::NotActive),
            (question @ ToSwitch::MayRestart { .. }, Identity::Part(name), role) => {
                let is_sound = if let Role::Standby(standby) = role { standby.lets_restart(now, base) } else { true };
                if base.lets_restart(name, is_sound) {
                    io.say(link, &question);
                } else {
                    self.accepted.remove(&link);
                    io.close(link);
                }
            }
            (ToSwitch::CalledBack, Identity::Part(name), role) => {
                if let Some((part, _)) = base.uplink.view().part_named(name) {
                    base.watch.called_back(part);
                    match role {
                        Role::Standby(standby) => standby.trials.called_back(part, io),
                        Role::Active(role) => role.trials().called_back(part, io),
                    }
                }
                self.accepted.remove(&link);
                io.close(link);
            }
            (ToSwitch::Renew(renewal), Identity::Part(name), Role::Standby(standby)) => {
                standby.renew(now, base, Some(link), name, renewal, io);
            }
            (message, Identity::Part(name), Role::Active(role)) => {
                role.processor_said(base, link, name, message, io)?
            }
            _ => return Err(Malformed),
        }
        Ok(())
    }

    fn accepted_link_closed(&mut self, link: LinkId) {
        self.accepted.remove(&link);
        match &mut self.role {
            Role::Standby(standby) => standby.closed(link),
            Role::Active(role) => role.accepted_link_closed(&self.base, link),
        }
    }
}

impl Base {
    /// Whether the dead part called `name` may restart, given that this switch has nothing else against it if `is_sound`.
    fn lets_restart(&mut self, name: &str, is_sound: bool) -> bool {
        let view = self.uplink.view();
        let is_distant =
            |row: &PartRow| view.active_switch().is_some_and(|(_, it)| it.address.ip() != row.address.ip());
        let Some((part, row)) = view.part_named(name).filter(|(_, row)| is_distant(row)) else { return is_sound };
        let dead = Incarnation { part, epoch: row.epoch };
        let is_admitted = self.probation.admits(self.watch.clock(), dead, is_sound, self.timing.slack());
        // A volume that has no live copy can only gain by the blade's return.
        let is_needed = |row: &GroupRow| {
            row.members.iter().any(|it| it.part == part) && row.members.iter().all(|it| view.alive(*it).is_none())
        };
        is_admitted || is_sound && view.groups.values().any(is_needed)
    }

    /// The fields of [`Health`] that do not depend on the role.
    fn health(&self) -> Health {
        let (table_updates, table_backlog) = self.loader.progress();
        Health { version: self.uplink.view().version, table_updates, table_backlog, ..Health::default() }
    }
}

impl Machine for Supervisor {
    type Mail = Mail;

    fn handle(&mut self, now: Time, event: Event<'_, Mail>, io: &mut impl Io<Mail>) {
        if self.exit.is_some() {
            return;
        }
        let base = &mut self.base;
        base.watch.advance(now);
        if base.uplink.handle(now, &event, io) {
            return self.hear(now, io);
        }
        if base.watch.handle(now, base.uplink.view(), &event, io) {
            return;
        }
        let was_dialled = match &mut self.role {
            Role::Standby(standby) => standby.handle_dialled(base, &event, io),
            Role::Active(role) => role.handle_dialled(now, base, &event, io),
        };
        if was_dialled {
            return;
        }
        if let Event::Mail(Mail(Message::Report(pipeline, _))) = &event {
            base.lanes.reported(base.watch.clock(), *pipeline);
        }
        match (event, &mut self.role) {
            (Event::Accepted(link, who @ (Identity::Part(_) | Identity::Operator)), _) => {
                _ = self.accepted.insert(link, who)
            }
            (Event::Accepted(link, _), _) => io.close(link),
            (Event::Frame(link, frame), _) => {
                if self.accepted_frame(now, link, frame, io).is_err() {
                    io.close(link);
                    self.accepted_link_closed(link);
                }
            }
            (Event::Closed { link, .. }, _) => self.accepted_link_closed(link),
            (Event::Mail(Mail(message)), Role::Active(role)) => role.mail(now, base, message, io),
            // A standby starts its pipelines early, and they send empty reports, which it ignores.
            (Event::Mail(_), Role::Standby(_)) => {}
        }
    }

    fn tick(&mut self, now: Time, io: &mut impl Io<Mail>) -> Time {
        self.base.watch.advance(now);
        self.hear(now, io);
        if self.exit.is_some() {
            return Time::NEVER;
        }
        let base = &mut self.base;
        base.lanes.tick(base.watch.clock(), io);
        let role = match &mut self.role {
            Role::Standby(standby) => standby.tick(now, base, io),
            Role::Active(role) => role.tick(now, base, io),
        };
        let due = role.min(base.loader.tick(now, base.uplink.view())).min(base.uplink.tick(now, io));
        base.watch.tick(now, base.uplink.view(), due, io)
    }

    fn exit(&self) -> Option<Exit> {
        self.exit.clone()
    }
}
