//! Streams one rack's rows to the parts that subscribe to them.
//!
//! Waking a part costs as much CPU as waking a task, and every replica sends every update to every part. So after a
//! declaration, only the switches get the update at once, and only the leader sends notices to the processor blades.
//! The blades' updates are *deferred* for a short time, which leaves the cores and the network to the failing tasks.
//! The blades need those updates for their notices only if both the leader and the switch have been lost.
//!
//! When many racks fail at once, the notices of the later racks must not queue behind the rows of the earlier ones. So
//! other racks' declarations extend a rack's deferral, as long as that rack still has both its switches.

use super::Mail;
use fatewire_control_state::EarlyVerdict;
use fatewire_wire::command::Reply;
use fatewire_wire::controller::{FromController, Interest};
use fatewire_wire::view::{Change, PartKind, Update, View};
use fatewire_wire::{EraId, Io, LinkId, PartId, SwitchEpoch, Time, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long updates to blades are deferred after a declaration. Most notices have arrived by then, and one that is sent
/// only afterwards still arrives within the promised 50 ms.
pub const DEFERRAL: Duration = Duration::from_millis(20);

/// The longest that a deferral can last when other racks' declarations extend it.
pub const DEFERRAL_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Feed {
    /// The rack's rows. They are `None` until the rack's Raft group has caught up.
    view: Option<View>,
    switches: BTreeSet<LinkId>,
    blades: BTreeMap<LinkId, PartId>,
    /// The updates that the blades have not been sent yet. The next two fields say when the deferral began, and until
    /// when other racks have extended it.
    backlog: Vec<Update>,
    deferral_since: Option<Time>,
    extended_until: Time,
    /// The last lease that this replica granted.
    pub granted: Option<(SwitchEpoch, Time)>,
}

impl Feed {
    pub fn view(&self) -> Option<&View> {
        self.view.as_ref()
    }

    pub fn switch_epoch(&self) -> Option<SwitchEpoch> {
        self.view.as_ref()?.active_switch().map(|(active, _)| active.epoch)
    }

    pub fn era(&self) -> Option<EraId> {
        Some(self.view.as_ref()?.era.id)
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

    /// Sends an early verdict to the switches, and to the processor blades too if this replica `leads`. A follower's
    /// notices reach the processor blades with the update that follows.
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
        // A promotion is never deferred, because surviving tasks are stalled until their processor blades learn of it.
        let promotes = update.changes.iter().any(|change| matches!(change, Change::Active(_)));
        self.tell_switches(&FromController::Update(update.clone()), io);
        self.backlog.push(update);
        if promotes || self.deferral_since.is_none() {
            self.flush(io);
        }
    }

    /// Sends the deferred updates if `link` is a blade's, so that an answer on it does not arrive before the rows that
    /// it refers to.
    pub fn catch_up(&mut self, link: LinkId, io: &mut impl Io<Mail>) {
        if self.blades.contains_key(&link) {
            self.flush(io);
        }
    }

    pub fn extend_deferral(&mut self, until: Time) {
        self.extended_until = self.extended_until.max(until);
    }

    /// The time at which to call [`Feed::flush`].
    pub fn deferral_ends(&self) -> Time {
        let longest = if self.switches.len() > 1 { DEFERRAL_MAX } else { DEFERRAL };
        self.deferral_since.map_or(Time::NEVER, |since| self.extended_until.clamp(since + DEFERRAL, since + longest))
    }

    /// Passes a message from the switch on `from` to the other one.
    pub fn relay(&self, from: LinkId, message: &FromController, io: &mut impl Io<Mail>) {
        if self.switches.contains(&from) {
            for link in self.switches.iter().filter(|link| **link != from) {
                io.say(*link, message);
            }
        }
    }

    fn tell_switches(&self, message: &FromController, io: &mut impl Io<Mail>) {
        let frame = encode(message);
        for link in &self.switches {
            io.send(*link, &frame, &[]);
        }
    }

    /// Sends the deferred updates to the blades, and ends the deferral.
    pub fn flush(&mut self, io: &mut impl Io<Mail>) {
        self.deferral_since = None;
        // A storage blade stamps its disk with every version.
        let is_storage =
            |part| self.view.iter().flat_map(|view| view.parts.get(part)).any(|it| it.kind == PartKind::Storage);
        for update in self.backlog.drain(..) {
            for (link, part) in &self.blades {
                let bare = || is_storage(part).then(|| Update { changes: Vec::new(), ..update });
                if let Some(share) = Interest::Part(*part).update(&update).or_else(bare) {
                    io.say(*link, &FromController::Update(share));
                }
            }
        }
    }
}
