//! Calls the [roll](fatewire_wire::era) after a cold start, and seals the rack if a part knows more than the log.
//!
//! Nothing shows which commands a log has lost. So a sealed rack trusts nothing that one could have changed: its tasks fail, its
//! regions are tainted, and its tenants lose their users and their credentials.

use crate::query::EventKind;
use crate::state::RegionKind;
use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::command::{Command, DEFAULT_TENANT, Refusal};
use fatewire_wire::domain::Cause;
use fatewire_wire::era::{Era, Stamp, WENT_BACK};
use fatewire_wire::pass::{EVERY_TENANT, Generation, next_generation};
use fatewire_wire::view::{Change, GroupRow, PartKind, PartState, RegionState};
use fatewire_wire::{Identity, PartId, RegionId};
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;

/// An accepted loss skips this many generations, for the revocations of which no part had heard yet.
const UNHEARD_GENERATIONS: Generation = 1 << 38;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Roll {
    /// The parts that were absent when the last era ended. No switch can vouch for those.
    #[n(0)]
    long_absent: BTreeSet<PartId>,
    /// The latest generation in any stamp that the log lacks.
    #[n(1)]
    lost_generation: Generation,
    /// The volumes of which the log may have forgotten that a blade caught up with only some extents.
    #[n(2)]
    pub unsure_volumes: BTreeSet<RegionId>,
    /// The generation that this rack's last accepted loss drew. Another rack's may be in the rows, and excuses nothing here.
    #[cbor(n(3), default)]
    accepted: Generation,
    /// The tenants whose user the log may have forgotten. Their programs do not start until the operator has named one, or none.
    #[cbor(n(4), default)]
    pub unsure_users: BTreeSet<String>,
    /// The volumes whose growth the log may have forgotten. New extents would read as zeros in place of the forgotten ones.
    #[cbor(n(5), default)]
    pub unsure_sizes: BTreeSet<RegionId>,
}

/// Whether a command starts work, or settles something by rows that may be out of date.
fn must_wait(sender: &Identity, command: &Command) -> bool {
    use Command::*;
    sender.is_revocable()
        || matches!(command, AddTask { .. } | AddAttempt { .. } | AddService { .. } | RestoreService { .. })
        || matches!(command, Create(_) | Delete { .. } | Untaint(_) | Reset(_) | GrowVolume { .. } | Cut(_))
        || matches!(command, Choose { .. } | DeleteCopy { .. } | Prune(_) | PutBack { .. } | CutTogether { .. })
}

impl Rack {
    /// The parts that must answer in a new era: those that may be running tasks or have copies.
    pub(crate) fn begin_roll_call(&mut self) -> BTreeSet<PartId> {
        self.state.roll.long_absent = self.view().era.absent.clone();
        let is_unsettled = |row: &&GroupRow| row.inherited || row.fork.is_some() || !row.aside.is_empty();
        let unsettled: BTreeSet<_> = self.view().groups.values().filter(is_unsettled).map(|row| row.region).collect();
        self.state.roll.unsure_volumes.retain(|id| unsettled.contains(id));
        let parts = self.view().parts.iter().filter(|(_, row)| match row.kind {
            PartKind::Storage => true,
            PartKind::Processor | PartKind::Memory => row.state != PartState::Dead,
            PartKind::Switch | PartKind::Controller => false,
        });
        parts.map(|(id, _)| *id).filter(|_| self.has(Feature::RollCall)).collect()
    }

    pub(crate) fn edit_era(&mut self, edit: impl FnOnce(&mut Era)) {
        let mut era = self.view().era.clone();
        edit(&mut era);
        if era != self.view().era {
            self.state.services.unsettled |= self.view().era.is_held();
            self.record(Change::Era(era));
        }
    }

    /// A switch has served throughout, and the log has all that it knew.
    pub(crate) fn vouch(&mut self) {
        if self.end_doubt() {
            let long_absent = self.state.roll.long_absent.clone();
            self.edit_era(|era| era.absent.retain(|part| long_absent.contains(part)));
        }
    }

    /// Stops waiting for `part`, which has answered, has certainly ended or has been given up.
    pub(crate) fn strike_from_roll(&mut self, part: PartId) {
        if self.view().era.absent.contains(&part) {
            self.edit_era(|era| _ = era.absent.remove(&part));
        }
    }

    /// Hears what a part knows of the log, as it joins or enters a new era.
    pub(crate) fn answer(&mut self, name: &str, kind: PartKind, stamp: Option<Stamp>) {
        if let Some(stamp) = stamp.filter(|it| self.lacks(it)) {
            self.edit_era(|era| era.has_gone_back |= kind == PartKind::Memory);
            // An earlier generation is from before a loss that the operator has accepted.
            if stamp.generation >= self.state.roll.accepted {
                self.state.roll.lost_generation = self.state.roll.lost_generation.max(stamp.generation);
                self.seal(name);
            }
        }
        if let Some((part, _)) = self.view().part_named(name) {
            self.strike_from_roll(part);
        }
    }

    /// Hears a part that has run since an earlier era. Its tasks' locks are then all in the log, or the rack is sealed.
    pub(crate) fn answer_running(&mut self, name: &str, kind: PartKind, stamp: Option<Stamp>) {
        self.answer(name, kind, stamp);
        if let Some(processor) = self.view().part_named(name).and_then(|(part, _)| self.view().incarnation(part)) {
            self.report_compared(processor, self.view().era.id, &[]);
        }
    }

    fn lacks(&self, stamp: &Stamp) -> bool {
        let present = self.view().stamp();
        if stamp.origin != present.origin {
            // Either every log was lost, or a disk has come from another rack. If the stamp does not say, a rack that is in
            // use, and has had disks before, shows the latter.
            let has_disks = self.view().parts.values().any(|row| row.kind == PartKind::Storage);
            return stamp.home.is_some() || !has_disks || self.state.regions.is_empty() && self.state.tasks.is_empty();
        }
        stamp.era != present.era && !self.whole_past().follows_on(stamp.era, stamp.progress)
    }

    fn seal(&mut self, witness: &str) {
        if self.view().era.seal.is_some() {
            return;
        }
        self.edit_era(|era| era.seal = Some(witness.to_owned()));
        self.log(EventKind::Changed, format!("the rack is sealed: {witness} shows that {WENT_BACK}"));
        for task in self.state.tasks.keys().copied().collect::<Vec<_>>() {
            self.condemn(task, Cause::gone_back());
        }
        let regions = self.state.regions.iter().filter(|(_, info)| info.kind == RegionKind::Region);
        let sound = regions.filter(|(id, _)| self.view().regions[id].state == RegionState::Sound);
        for (id, name) in sound.map(|(id, info)| (*id, info.name.clone())).collect::<Vec<_>>() {
            let cause = format!(
                "region {name} may be stale, or written by a task that failed, because {WENT_BACK}; `fatewire region \
                 untaint {name}` accepts its contents, and `fatewire region reset {name}` empties it"
            );
            self.taint(id, cause);
        }
        let volumes = self.state.regions.iter().filter(|(_, info)| info.kind == RegionKind::Volume);
        self.state.roll.unsure_volumes = volumes.map(|(id, _)| *id).collect();
        self.state.roll.unsure_sizes = self.state.roll.unsure_volumes.clone();
        let tenants = self.state.services.tenants().filter(|tenant| *tenant != DEFAULT_TENANT);
        self.state.roll.unsure_users.extend(tenants.chain(self.state.services.users.keys()).cloned());
        for (tenant, user) in std::mem::take(&mut self.state.services.users) {
            let text =
                format!("tenant {tenant} has lost its user; `fatewire tenant user {tenant} {user}` gives it back");
            self.log(EventKind::Changed, text);
        }
    }

    pub(crate) fn proceed(&mut self, accepts_loss: Option<u32>) -> CommandResult {
        if self.view().era.seal.is_some() {
            let Some(random) = accepts_loss else { return invalid(self.why_held().expect("it is sealed")) };
            let latest = self.view().latest_generation().max(self.state.roll.lost_generation);
            self.state.roll.accepted = next_generation(latest.saturating_add(UNHEARD_GENERATIONS), random);
            self.revoke(EVERY_TENANT.to_owned(), self.state.roll.accepted)?;
            self.edit_era(|era| era.seal = None);
            self.log(EventKind::Changed, "the operator has accepted the loss of the log's last commands".to_owned());
        }
        for part in self.view().era.absent.clone() {
            self.log_part(EventKind::Changed, part, "has missed the roll call, and the operator has given it up");
        }
        self.edit_era(|era| era.absent.clear());
        Ok(())
    }

    /// What the rack waits for, and the command that goes on without it.
    pub(crate) fn why_held(&self) -> Option<String> {
        let (era, rack) = (&self.view().era, self.state.settings.rack);
        let absent = era.absent.iter().map(|part| self.state.part_name(*part)).collect::<Vec<_>>().join(", ");
        let them = if era.absent.len() == 1 { "it" } else { "them" };
        era.is_held().then(|| match &era.seal {
            Some(witness) => {
                let also = if absent.is_empty() { String::new() } else { format!(", and {absent} did not answer") };
                format!(
                    "rack {rack} is sealed, since {witness} shows that {WENT_BACK}{also}; put back the later log, or run \
                     `fatewire controller proceed --accept-loss`"
                )
            }
            None => format!(
                "after a cold start, rack {rack} waits for {absent}; start {them}, or turn {them} off for certain and run \
                 `fatewire controller proceed`"
            ),
        })
    }

    /// Why no program of `tenant` starts, if a seal has taken its user away.
    pub(crate) fn why_userless(&self, tenant: &str) -> Option<String> {
        self.state.roll.unsure_users.contains(tenant).then(|| {
            format!(
                "{WENT_BACK}, and may have forgotten the user of tenant {tenant}; the operator names one with `fatewire \
                 tenant user {tenant} USER`, or none by leaving out USER"
            )
        })
    }

    /// Refuses the commands that a held rack does not take. A roll call usually ends in a moment, so its refusal passes.
    pub(crate) fn check_not_held(&self, sender: &Identity, command: &Command) -> CommandResult {
        match self.why_held().filter(|_| must_wait(sender, command)) {
            Some(why) if self.view().era.seal.is_some() => invalid(why),
            Some(why) => Err(Refusal::Busy(why)),
            None => Ok(()),
        }
    }
}
