//! A pipeline's links to blades, and whether they answer.

use super::ROUND;
use crate::Map;
use crate::mail::{Holder, Mail, Report};
use fatewire_wire::blade::ToBlade;
use fatewire_wire::{Incarnation, Io, LinkId, PartId, SwitchEpoch, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
struct Blade {
    link: Option<LinkId>,
    /// It has been sent something since the last ping.
    used: bool,
    /// Rounds for which a ping has gone unanswered. Counting rounds, not time, leaves out this thread's own stalls.
    unanswered: Option<u32>,
    /// Some group has found it late, so every group's reads avoid it until this time.
    avoided_until: Time,
}

#[derive(Default)]
pub struct Blades {
    blades: BTreeMap<Incarnation, Blade>,
    /// Whose each link is, and when it last brought a frame.
    lives: Map<LinkId, (Incarnation, Time)>,
    operations: BTreeMap<PartId, u64>,
    /// While the host is crowded, groups put their checks for late answers off until this time.
    pub no_check_before: Time,
}

impl Blades {
    /// The link to a blade, dialled if there is none.
    pub fn link(&mut self, holder: &Holder, switch_epoch: SwitchEpoch, io: &mut impl Io<Mail>) -> LinkId {
        let blade = self.blades.entry(holder.incarnation).or_default();
        blade.used = true;
        *blade.link.get_or_insert_with(|| {
            let link = io.dial(&holder.endpoint);
            io.say(link, &ToBlade::Claim { boot: holder.boot, switch: switch_epoch });
            self.lives.insert(link, (holder.incarnation, Time::default()));
            link
        })
    }

    /// Notes a frame on this link, if it is a blade's, and returns that blade.
    pub fn heard_on(&mut self, link: LinkId, now: Time) -> Option<Incarnation> {
        let (incarnation, heard_at) = self.lives.get_mut(&link)?;
        *heard_at = now;
        Some(*incarnation)
    }

    /// The link to a blade, if that owes an answer.
    pub fn owing(&self, incarnation: Incarnation) -> Option<LinkId> {
        self.blades.get(&incarnation).filter(|blade| blade.unanswered.is_some())?.link
    }

    /// Notes that a group has sent a blade this many operations, or waits for it.
    pub fn used(&mut self, incarnation: Incarnation, operations: u64) {
        self.blades.entry(incarnation).or_default().used = true;
        *self.operations.entry(incarnation.part).or_default() += operations;
    }

    pub fn avoid(&mut self, incarnation: Incarnation, until: Time) {
        self.blades.entry(incarnation).or_default().avoided_until = until;
    }

    pub fn is_avoided(&self, incarnation: Incarnation, now: Time) -> bool {
        self.blades.get(&incarnation).is_some_and(|blade| now < blade.avoided_until)
    }

    pub fn answered(&mut self, incarnation: Incarnation) {
        self.blades.entry(incarnation).or_default().unanswered = None;
    }

    /// Forgets a link, and returns whose it was.
    pub fn closed(&mut self, link: LinkId) -> Option<Incarnation> {
        let (incarnation, _) = self.lives.remove(&link)?;
        self.blades.entry(incarnation).or_default().link = None;
        Some(incarnation)
    }

    /// Hangs up on blades that no group needs, and pings those in use: a blade may answer heartbeats while this
    /// lane of it, or its disk, is stuck. Returns whether any answer is owed.
    pub fn round(&mut self, needed: &BTreeSet<Incarnation>, report: &mut Report, io: &mut impl Io<Mail>) -> bool {
        for (_, blade) in self.blades.extract_if(.., |incarnation, _| !needed.contains(incarnation)) {
            if let Some(link) = blade.link {
                self.lives.remove(&link);
                io.close(link);
            }
        }
        for (incarnation, blade) in &mut self.blades {
            if !std::mem::take(&mut blade.used) && (blade.unanswered.is_none() || blade.link.is_none()) {
                blade.unanswered = None;
                continue;
            }
            let rounds = blade.unanswered.map_or(0, |rounds| rounds + 1);
            blade.unanswered = Some(rounds);
            report.unanswered.push((*incarnation, ROUND * rounds));
            blade.link.into_iter().for_each(|link| io.say(link, &ToBlade::Ping));
        }
        report.blade_operations = self.operations.iter().map(|(part, count)| (*part, *count)).collect();
        report.heard = self.lives.values().copied().filter(|(_, at)| *at != Time::default()).collect();
        !report.unanswered.is_empty()
    }
}
