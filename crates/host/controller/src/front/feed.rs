//! One rack's rows, and the parts that follow them.
//!
//! Waking a part costs as much as waking a task, and every replica tells every part. So after a declaration only the
//! switches, and the processors from the replica that committed it, hear at once. The rest follows after a deferral, in
//! which the tasks have the cores and the network. By then it is arrival only if that replica and the switch are both lost.
//!
//! When many racks fail at once, the later ones' notices must not queue behind the earlier ones' rows. So a rack that
//! still has both its switches lets the others put its deferral off.

use super::Mail;
use fatewire_control_state::EarlyVerdict;
use fatewire_wire::command::Reply;
use fatewire_wire::controller::{FromController, Interest};
use fatewire_wire::view::{Change, Update, View};
use fatewire_wire::{Io, LinkId, PartId, SwitchEpoch, Time, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Most notices have arrived by then, and those that leave only then still keep their 50 ms.
pub const DEFERRAL: Duration = Duration::from_millis(20);

/// The longest that other racks can make a deferral.
pub const DEFERRAL_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Feed {
    /// None until the rack's group has caught up.
    view: Option<View>,
    switches: BTreeSet<LinkId>,
    blades: BTreeMap<LinkId, PartId>,
    /// What the blades have yet to hear, since when, and until when other racks would have it wait.
    backlog: Vec<Update>,
    deferral_since: Option<Time>,
    extended_until: Time,
    /// The last lease that this replica granted.
    pub granted: Option<(SwitchEpoch, Time)>,
}

impl Feed {
    pub fn switch_epoch(&self) -> Option<SwitchEpoch> {
        self.view.as_ref()?.active_switch().map(|(active, _)| active.epoch)
    }

    pub fn subscribe(&mut self, link: LinkId, interest: Interest, io: &mut impl Io<Mail>) {
        self.unsubscribe(link);
        self.flush(io);
        match interest {
            Interest::Everything => _ = self.switches.insert(link),
            Interest::Part(part) => _ = self.blades.insert(link, part),
        }
        if let Some(view) = &self.view {
            io.say(link, &FromController::Snapshot(interest.snapshot(view)));
        }
    }

    pub fn unsubscribe(&mut self, link: LinkId) {
        self.switches.remove(&link);
        self.blades.remove(&link);
    }

    pub fn replace(&mut self, view: View, io: &mut impl Io<Mail>) {
        self.flush(io);
        let switches = self.switches.iter().map(|link| (*link, Interest::Everything));
        for (link, interest) in switches.chain(self.blades.iter().map(|(link, part)| (*link, Interest::Part(*part)))) {
            io.say(link, &FromController::Snapshot(interest.snapshot(&view)));
        }
        self.view = Some(view);
    }

    /// Passes an early verdict on. Unless this replica `leads`, processors get their notices from the update that follows.
    pub fn send_early_verdict(
        &mut self,
        now: Time,
        EarlyVerdict { mut notices, declared }: EarlyVerdict,
        leads: bool,
        io: &mut impl Io<Mail>,
    ) {
        if let Some((id, version)) = declared {
            self.tell_switches(&FromController::Outcome(id, Ok(Reply::Done(version))), io);
        }
        if leads {
            for (link, notices) in self.blades.iter().filter_map(|(link, part)| Some((*link, notices.remove(part)?))) {
                io.say(link, &FromController::Notices(notices));
            }
        }
        self.deferral_since = self.deferral_since.or(declared.map(|_| now));
    }

    pub fn update(&mut self, update: Update, io: &mut impl Io<Mail>) {
        self.view.as_mut().expect("rows come before updates").apply(&update);
        // Survivors wait for their processors to hear of a new switch epoch.
        let promotes = update.changes.iter().any(|change| matches!(change, Change::Active(_)));
        self.tell_switches(&FromController::Update(update.clone()), io);
        self.backlog.push(update);
        if promotes || self.deferral_since.is_none() {
            self.flush(io);
        }
    }

    /// Brings `link` up to date, so that an answer on it does not overtake the rows that it speaks of.
    pub fn catch_up(&mut self, link: LinkId, io: &mut impl Io<Mail>) {
        if self.blades.contains_key(&link) {
            self.flush(io);
        }
    }

    pub fn extend_deferral(&mut self, until: Time) {
        self.extended_until = self.extended_until.max(until);
    }

    /// When to [flush](Feed::flush).
    pub fn deferral_ends(&self) -> Time {
        let longest = if self.switches.len() > 1 { DEFERRAL_MAX } else { DEFERRAL };
        self.deferral_since.map_or(Time::NEVER, |since| self.extended_until.clamp(since + DEFERRAL, since + longest))
    }

    /// Passes a message from the switch on `from` to the other one.
    pub fn relay(&self, from: LinkId, message: &FromController, io: &mut impl Io<Mail>) {
        if self.switches.contains(&from) {
            self.switches.iter().filter(|link| **link != from).for_each(|link| io.say(*link, message));
        }
    }

    fn tell_switches(&self, message: &FromController, io: &mut impl Io<Mail>) {
        let frame = encode(message);
        self.switches.iter().for_each(|link| io.send(*link, &frame, &[]));
    }

    /// Ends the deferral.
    pub fn flush(&mut self, io: &mut impl Io<Mail>) {
        self.deferral_since = None;
        for update in self.backlog.drain(..) {
            for (link, part) in &self.blades {
                if let Some(share) = Interest::Part(*part).update(&update) {
                    io.say(*link, &FromController::Update(share));
                }
            }
        }
    }
}
