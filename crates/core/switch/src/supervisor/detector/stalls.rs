//! Tries a takeover before a blade is declared dead whose heartbeats arrive while its page links carry nothing.
//!
//! The fault may be this switch's, as when its host drops large packets. The standby cannot tell, because its own links
//! carry no pages. So if the declarations would fail a task or lose a mirror group, the active switch asks to be
//! replaced. Its successor blames the blades if it meets the same stall, so the two cannot keep replacing each other.
//!
//! A blade to which this switch can make no page link is different. A takeover gives up the links that still work, and
//! the standby can tell whether it would get new ones. So it takes over only after it has made trial links. The same
//! goes for a blade whose page links keep breaking, as when large packets are answered with resets. That may only slow
//! its groups and never lead to its death, so the takeover is tried whatever it holds.
//!
//! Pages that miss a processor's host are seen only by its tasks, which must not be able to cause takeovers. So the
//! switch makes trials of its own, and gives way to a standby that passes them. While none passes, the fault may be on its own host, so
//! a stuck blade on another host may be the sound one, and its death waits for that takeover. And no such takeover may put a
//! region's last copies behind the fault, so the standby must also exchange pages with the blades that have them.

use super::second_opinion::{Loss, Parts, SecondOpinion};
use super::suspects::{LaneWaits, lane_silences};
use super::watch::is_blade;
use crate::Mail;
use crate::supervisor::Base;
use crate::supervisor::failover::trials::Trials;
use crate::supervisor::processors::{Processors, living};
use fatewire_wire::view::{PartKind, View};
use fatewire_wire::{Incarnation, Io, Lane, PipelineId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long the standby gets to take over, after which the declarations go ahead.
const TAKEOVER_ALLOWANCE: Duration = Duration::from_secs(3);

/// A stall that begins this soon after such a takeover counts as the one that caused it.
const SAME_STALL_WITHIN: Duration = Duration::from_secs(10);

/// For how long pages must have missed a processor's host before the standby is asked to try.
const LOST_PAGES_MAX: Duration = Duration::from_secs(4);

/// For how long a stuck blade is spared while no trial passes: a second until the next trial, and the time for a takeover.
const OWN_FAULT_MAX: Duration =
    Duration::from_secs(1).saturating_add(LOST_PAGES_MAX).saturating_add(TAKEOVER_ALLOWANCE);

/// Whether the part is on the active switch's host.
fn is_here(view: &View, part: Incarnation) -> bool {
    view.alive(part).zip(view.active_switch()).is_some_and(|(row, (_, me))| row.address.ip() == me.address.ip())
}

/// All of its times are on the detector's clock.
pub struct Stalls {
    /// No takeover is tried for a stall that began before this.
    tried_until: Time,
    /// The blades whose open page links carry nothing, and those together with the blades that accept no page link.
    stuck: Parts,
    stalled: Parts,
    flapping: Parts,
    /// The blades on other hosts whose page links have been silent since pages last passed to any other host. Each is listed
    /// with whether it is still spared for that.
    maybe_sound: BTreeMap<Incarnation, bool>,
    /// The parts that the standby misses, and whether the takeover can do without them.
    missed: (Parts, bool),
    /// Whether the deaths of the `stuck` blades alone would do harm.
    is_urgent: bool,
    trials: Vec<(Incarnation, Lane)>,
    /// Since when the switch has been asking to be replaced.
    asking_since: Option<Time>,
    /// This switch's trials of the processors on other hosts.
    pub of_processors: Trials,
}

impl Stalls {
    /// `is_inherited` says whether the previous switch had reported a stall when this one took over.
    pub fn new(base: &Base, is_inherited: bool) -> Self {
        let tried_until = if is_inherited { base.watch.clock() + SAME_STALL_WITHIN } else { Time(0) };
        Self {
            tried_until,
            stuck: Parts::new(),
            stalled: Parts::new(),
            flapping: Parts::new(),
            maybe_sound: BTreeMap::new(),
            missed: Default::default(),
            is_urgent: false,
            trials: Vec::new(),
            asking_since: None,
            of_processors: Trials::default(),
        }
    }

    pub fn weigh(
        &mut self,
        now: Time,
        base: &Base,
        processors: &Processors,
        second_opinion: &SecondOpinion,
        lane_waits: &LaneWaits,
    ) {
        let (clock, unheard) = (base.watch.clock(), second_opinion.unheard());
        let is_stalled = |(blade, wait): &(&Incarnation, &Duration)| {
            let Some(row) = base.uplink.view().alive(**blade) else { return false };
            // The takeover is tried one silence timeout before the blade would be declared dead.
            **wait >= row.detect.silence * (lane_silences(row.kind) - 1) + base.timing.slack()
                && self.tried_until + **wait <= clock
                && !unheard.contains(blade)
        };
        let overdue =
            |waits: &BTreeMap<_, _>| -> Parts { waits.iter().filter(is_stalled).map(|(blade, _)| *blade).collect() };
        let stuck = overdue(&lane_waits.unanswered);
        let stalled = &stuck | &overdue(&lane_waits.turned_away);
        let flapping = overdue(&lane_waits.flapping);
        let unproven_for = self.of_processors.unproven_for(now);
        let may_be_sound = |(blade, wait): &(&Incarnation, &Duration)| {
            !wait.is_zero()
                && **wait < unproven_for
                && !unheard.contains(blade)
                && !is_here(base.uplink.view(), **blade)
        };
        let spared = |(blade, wait): (&Incarnation, &Duration)| (*blade, *wait < OWN_FAULT_MAX + base.timing.slack());
        self.maybe_sound = lane_waits.unanswered.iter().filter(may_be_sound).map(spared).collect();
        let harm = |parts: &Parts| Loss::of(parts, base, processors).harm();
        if (&stuck, &stalled, &flapping) != (&self.stuck, &self.stalled, &self.flapping) {
            let is_harmful = |parts: &Parts| !parts.is_empty() && harm(&(parts | unheard)) > harm(unheard);
            let is_urgent = is_harmful(&stuck);
            // Trials that keep failing must not use up the allowance of a takeover that needs none.
            let since = self.asking_since.filter(|_| self.is_urgent || !is_urgent);
            self.asking_since = (is_harmful(&stalled) || !flapping.is_empty()).then(|| since.unwrap_or(clock));
            (self.stuck, self.stalled, self.flapping, self.is_urgent) = (stuck, stalled, flapping, is_urgent);
            self.missed = Default::default();
        }
        let missed = if self.is_urgent { second_opinion.missed_by_standby(base) } else { Parts::new() };
        if missed != self.missed.0 {
            // The fault may be in the blades after all, so the missed parts must not hold their other copies either.
            let adds_no_harm = |lost: &Parts| harm(&(lost | &missed)) == harm(lost);
            let is_expendable = !missed.is_empty() && adds_no_harm(unheard) && adds_no_harm(&(unheard | &self.stalled));
            self.missed = (missed, is_expendable);
        }
        self.trials.clear();
        if self.asking_since.is_some() && !self.is_urgent {
            let blades = base.watch.peers(base.uplink.view()).filter(|(_, row, _)| is_blade(row));
            let heard = blades.map(|(peer, ..)| peer.incarnation).filter(|blade| !unheard.contains(blade));
            self.trials.extend(heard.map(|blade| (blade, Lane::Control)));
            self.trials.extend(lane_waits.unlinked_lanes.iter().filter(|(blade, _)| self.stalled.contains(blade)));
        }
    }

    /// Tries the processors on other hosts, and has the standby try them all if pages miss one. Call it after
    /// [`Stalls::weigh`].
    pub fn try_processors(&mut self, now: Time, base: &Base, processors: &Processors, io: &mut impl Io<Mail>) {
        let view = base.uplink.view();
        let distant = living(view).filter(|it| processors.link(*it).is_some() && !is_here(view, *it));
        let distant: Vec<_> = distant.map(|processor| (processor, Lane::Control)).collect();
        self.of_processors.tick(now, base, &distant, io);
        let losing_for = self.of_processors.losing_pages(now).map(|(_, span, _)| span).max().unwrap_or_default();
        if self.asking_since.is_some() || losing_for < LOST_PAGES_MAX {
            return;
        }
        self.trials = distant;
        // After a takeover that did not help, the standby must reach this host's processors too.
        if base.watch.clock() < self.tried_until + losing_for && self.tried_until != Time(0) {
            let linked = living(view).filter(|it| processors.link(*it).is_some());
            self.trials = linked.map(|processor| (processor, Lane::Control)).collect();
        }
        let is_going =
            |blade: &Incarnation| view.alive(*blade).is_none() || self.maybe_sound.get(blade) == Some(&false);
        let is_memory = |blade: &&Incarnation| view.alive(**blade).is_some_and(|row| row.kind == PartKind::Memory);
        let mirrored = view.groups.values().filter(|row| row.replicas > 1);
        let only_here = mirrored.filter(|row| row.members.iter().all(|it| is_here(view, *it) || is_going(it)));
        let holders: Parts = only_here
            .flat_map(|row| &row.members)
            .filter(is_memory)
            .filter(|it| is_here(view, **it))
            .copied()
            .collect();
        self.trials.extend(holders.into_iter().map(|blade| (blade, Lane::Data(PipelineId(0)))));
    }

    /// The processors that pages have been missing for some time, each with whether that is for want of new connections.
    pub fn missed_by_pages(&self, now: Time) -> impl Iterator<Item = (Incarnation, bool)> {
        let missed = self.of_processors.losing_pages(now).filter(|(_, span, _)| *span >= LOST_PAGES_MAX);
        missed.map(|(processor, _, cannot_dial)| (processor, cannot_dial))
    }

    /// Whether the switch asks to be replaced in any case.
    pub fn gives_way(&self) -> bool {
        self.is_urgent
    }

    /// The parts that the standby need not hear to take over, because their deaths would do no harm.
    pub fn expendable(&self) -> impl Iterator<Item = Incarnation> {
        self.missed.0.iter().copied().filter(|_| self.missed.1)
    }

    /// Unless this is empty, the switch asks to be replaced by a standby that can make new links to all of these lanes.
    pub fn trials(&self) -> &[(Incarnation, Lane)] {
        &self.trials
    }

    /// Whether the declaration of a blade must wait, because the standby may take over.
    pub fn defers(&self, base: &Base, blade: Incarnation) -> bool {
        let allowance = TAKEOVER_ALLOWANCE + base.timing.slack();
        self.stalled.contains(&blade) && self.asking_since.is_some_and(|at| base.watch.clock().since(at) < allowance)
            || self.maybe_sound.get(&blade) == Some(&true)
    }
}
