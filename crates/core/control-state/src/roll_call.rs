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
    /// If there has been a seal, the only tenants that are known to have no user. The log may have forgotten a whole tenant.
    #[n(4300)]
    pub sure_users: Option<BTreeSet<String>>,
    /// The absent blades that have answered, but have lost their stamps.
    #[cbor(n(4301), default)]
    unreadable: BTreeSet<PartId>,
}

impl Roll {
    /// The operator has named the user of `tenant`, or none.
    pub fn trust_user(&mut self, tenant: String) {
        self.unsure_users.remove(&tenant);
        self.sure_users.as_mut().map(|sure| sure.insert(tenant));
    }
}

impl Rack {
    /// Whether a held rack takes a command. It takes none that starts work, that stops work which would have to start again, or
    /// that settles something by rows which may be out of date.
    #[rustfmt::skip]
    fn is_taken_while_held(&self, command: &Command) -> bool {
        use Command::*;
        match command {
            // Parts join, answer, and report what has happened.
            Join(_) | Rejoin { .. } | Answer { .. } | Promote { .. } | Vouch { .. } | Declare { .. } | ConfirmDeath { .. }
            | ChangeLeaseLength { .. } | SetTiming { .. } | ReportCompared { .. } | ReportGoneBack | ReportSlowness { .. }
            | ReportShortage { .. } | ChangeGroup { .. } | FinishRebuild { .. } | FinishRebuildWithCorruptPages { .. }
            | AbandonRebuild { .. } | EndCut { .. } | Flushed { .. } | Survey { .. } | Balance { .. } | Tick | Retired(_) => true,
            // The tasks that have outlived the cold start go on, and end.
            Map { .. } | Unmap { .. } | Grow { .. } | Shrink { .. } | Resize { .. } | Lock { .. } | SetMounted { .. }
            | UseMount { .. } | NeedMount { .. } | Condemn { .. } | EndTasks { .. } | EndAttempts(_) | ReportAttempt { .. }
            | FenceExports { .. } => true,
            // The operator ends the wait, and puts things right before anything starts.
            Proceed { .. } | DeclareDead { .. } | Remove(_) | Drain(_) | Undrain(_) | EndBriefDrain(_) | RemoveService { .. }
            | SetTerms { .. } | SealService { .. } | SetUser { .. } | DoubtUsers(_) | Revoke { .. } | ChangeQuota { .. }
            | ApplySpec { .. } | InheritPolicy(_) | SizePool { .. } | ChangeFabric(_) => true,
            MoveService { .. } | Move { .. } | DrainBriefly(_) => !self.has(Feature::WiderDoubts),
            AddTask { .. } | AddAttempt { .. } | AddService { .. } | RestoreService { .. } | PutBack { .. } | Create(_)
            | Delete { .. } | Untaint(_) | Reset(_) | GrowVolume { .. } | Cut(_) | CutTogether { .. } | Choose { .. }
            | DeleteCopy { .. } | Prune(_) => false,
        }
    }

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
        self.state.roll.unreadable.retain(|part| era.absent.contains(part));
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
        let part = self.view().part_named(name).map(|(part, _)| part);
        // Nothing shows whether a blade that has lost its stamp knew more, so it stays absent until the operator decides.
        if let Some(part) = part.filter(|it| stamp == Some(Stamp::LOST) || self.state.roll.unreadable.contains(it)) {
            if self.view().era.absent.contains(&part) {
                self.state.roll.unreadable.insert(part);
            }
            return;
        }
        if let Some(stamp) = stamp.filter(|it| self.lacks(it)) {
            self.edit_era(|era| era.has_gone_back |= kind == PartKind::Memory);
            // An earlier generation is from before a loss that the operator has accepted.
            if stamp.generation >= self.state.roll.accepted {
                self.state.roll.lost_generation = self.state.roll.lost_generation.max(stamp.generation);
                self.seal(name);
            }
        }
        if let Some(part) = part {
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
            self.log_tenant(&tenant, text);
        }
        if self.has(Feature::WiderDoubts) {
            let is_sure = !self.is_user_unknown(DEFAULT_TENANT);
            self.state.roll.sure_users = Some(is_sure.then(|| DEFAULT_TENANT.to_owned()).into_iter().collect());
            self.doubt_use_of_mounts();
            self.doubt_journals();
        }
    }

    pub(crate) fn proceed(&mut self, accepts_loss: Option<u32>) -> CommandResult {
        if let Some(&witness) = self.state.roll.unreadable.first().filter(|_| accepts_loss.is_some()) {
            let witness = self.state.part_name(witness).to_owned();
            self.seal(&witness);
        }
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
        let names = |parts: &BTreeSet<_>| Vec::from_iter(parts.iter().map(|it| self.state.part_name(*it))).join(", ");
        let silent = &era.absent - &self.state.roll.unreadable;
        let (absent, them) = (names(&silent), if silent.len() == 1 { "it" } else { "them" });
        era.is_held().then(|| match &era.seal {
            Some(witness) => {
                let also = if absent.is_empty() { String::new() } else { format!(", and {absent} did not answer") };
                format!(
                    "rack {rack} is sealed, since {witness} shows that {WENT_BACK}{also}; put back the later log, or run \
                     `fatewire controller proceed --accept-loss`"
                )
            }
            None if silent.is_empty() => format!(
                "after a cold start, rack {rack} cannot tell whether {WENT_BACK}, since the file `seal` of {} is damaged or \
                 missing; run `fatewire controller proceed`, with `--accept-loss` if a log was put back or recovered",
                names(&era.absent)
            ),
            None => format!(
                "after a cold start, rack {rack} waits for {absent}; start {them}, or turn {them} off for certain and run \
                 `fatewire controller proceed`"
            ),
        })
    }

    /// Whether `tenant` may have had a user that the log has forgotten, or that a seal has taken away.
    pub(crate) fn is_user_unknown(&self, tenant: &str) -> bool {
        let Roll { unsure_users, sure_users, .. } = &self.state.roll;
        let is_unlisted = sure_users.as_ref().is_some_and(|sure| !sure.contains(tenant));
        unsure_users.contains(tenant) || (is_unlisted && !self.state.services.users.contains_key(tenant))
    }

    /// Takes over another rack's or a backup's doubts, about the tenants of which this rack knows no better.
    pub(crate) fn doubt_users(&mut self, mut tenants: BTreeSet<String>) {
        let is_sure = |tenant: &String| self.state.roll.sure_users.as_ref().is_some_and(|sure| sure.contains(tenant));
        tenants.retain(|it| !self.state.services.users.contains_key(it) && !is_sure(it));
        self.state.roll.unsure_users.extend(tenants);
    }

    /// Why no program of `tenant` starts, if its user is unknown.
    pub(crate) fn why_userless(&self, tenant: &str) -> Option<String> {
        self.is_user_unknown(tenant).then(|| {
            format!(
                "{WENT_BACK}, and may have forgotten the user of tenant {tenant}; the operator names one with `fatewire \
                 tenant user {tenant} USER`, or none by leaving out USER"
            )
        })
    }

    /// Refuses the commands that a held rack does not take. A roll call usually ends in a moment, so its refusal passes.
    pub(crate) fn check_not_held(&self, sender: &Identity, command: &Command) -> CommandResult {
        match self.why_held().filter(|_| sender.is_revocable() || !self.is_taken_while_held(command)) {
            Some(why) if self.view().era.seal.is_some() => invalid(why),
            Some(why) => Err(Refusal::Busy(why)),
            None => Ok(()),
        }
    }
}
