//! Before the active switch declares a silent part dead, it compares the parts that it hears with those that the
//! standby hears.
//!
//! If the standby would lose less, the fault is probably in the active switch's own links. That switch then asks to be
//! replaced, and proposes no death. Both switches are ranked by the same measure, [`Loss`], and only a strictly better
//! one takes over, so they cannot keep replacing each other.
//!
//! A link that is saturated with pages loses or delays some heartbeats, and only the active switch's links carry pages.
//! So while the active switch hears anything else from a part's host, it asks to be replaced only when the part would
//! otherwise be declared dead. While it suspects [congestion](super::congestion), both the takeover and the death wait longer.

use super::congestion::Congestion;
use super::watch::Peer;
use crate::supervisor::Base;
use crate::supervisor::processors::Processors;
use fatewire_wire::domain::{Domain, Seeds, Verdict};
use fatewire_wire::switch::{Condition, Opinion};
use fatewire_wire::view::{PartKind, PartRow};
use fatewire_wire::{Incarnation, PartId, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// How long the standby's opinion stays valid. The active switch also stops waiting for a standby that has been quiet
/// for this long.
const FRESH_FOR: Duration = Duration::from_millis(200);

/// The standby must stay better for this many heartbeat intervals, because the two switches' information about a part
/// can be one interval apart.
const HEARTBEATS_TO_CONFIRM: u32 = 2;

/// After a part has been quiet for this many silence timeouts, the standby probably cannot take over, so the part's
/// declaration goes ahead.
const SILENCES_TO_WAIT: u32 = 4;

/// A switch that suspects congestion gives way only for a part that has been quiet for this many silence timeouts.
const SILENCES_IF_CONGESTED: u32 = 3;

pub type Parts = BTreeSet<Incarnation>;

/// The damage that a switch would cause by declaring dead every part that it does not hear. Losses compare field by
/// field, in order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Loss {
    tasks: usize,
    groups: usize,
    parts: usize,
}

impl Loss {
    /// The numbers of tasks that would fail, and of mirror groups that would have no copy left.
    pub fn harm(&self) -> (usize, usize) {
        (self.tasks, self.groups)
    }

    pub fn of(unheard: &Parts, base: &Base, processors: &Processors) -> Self {
        let view = base.uplink.view();
        let seeds = Seeds {
            regions: Default::default(),
            parts: unheard.iter().map(|incarnation| (*incarnation, Verdict::Silent)).collect(),
            ..Seeds::default()
        };
        let domain = Domain::of(view, &seeds, |id, _| base.loader.edge(id));
        // Count only tasks that some switch has served, so that tasks which never started do not outweigh running ones.
        let living = || view.parts.keys().filter_map(|part| view.incarnation(*part));
        let served: BTreeSet<_> = living().filter(|it| processors.has_been_served(*it)).map(|it| it.part).collect();
        let kept: Parts = living().filter(|it| !unheard.contains(it)).collect();
        let is_lost = |incarnation: &Incarnation| !kept.contains(incarnation);
        Self {
            tasks: domain.failed.keys().filter(|task| served.contains(&view.tasks[task].processor)).count(),
            groups: view.groups.values().filter(|row| row.members.iter().all(is_lost)).count(),
            parts: unheard.len(),
        }
    }
}

/// The comparison of the two switches. All of its times are on the detector's clock.
#[derive(Default)]
pub struct SecondOpinion {
    /// The blades and processors whose heartbeats are overdue at this switch, and the processors that this switch's
    /// leases do not reach.
    unheard: Parts,
    /// For each of those, the number of silence timeouts that it has begun.
    silences: Vec<(Incarnation, u32)>,
    latest: Option<(Time, Opinion)>,
    /// The cached result of the last comparison: the parts unheard by this switch, those unheard by the standby, and
    /// whether the standby would lose less.
    compared: (Parts, Parts, bool),
    /// A [`Loss`] takes a pass over all the rows, so losses are not compared again before this time.
    compare_at: Time,
    better_since: Option<Time>,
    /// Whether some part is unheard, and a live standby has not given a fresh opinion yet.
    awaited: bool,
    /// [`Congestion::patience`], while congestion is suspected.
    patience: Option<u32>,
    gives_way: bool,
    /// The parts that this switch has not heard since it took over from a stalled one. That switch would stall again, so
    /// they are no reason to hand back unless their deaths would do harm.
    given_up: BTreeSet<PartId>,
}

impl SecondOpinion {
    /// The comparison for a standby that is taking over from a stalled switch.
    pub fn after_stall(base: &Base) -> Self {
        let view = base.uplink.view();
        let answering: Parts = base.watch.answering(view).collect();
        let parts = base.watch.peers(view).filter(|(_, row, _)| row.kind != PartKind::Switch);
        let missed = parts.map(|(peer, ..)| peer.incarnation).filter(|it| !answering.contains(it));
        Self { given_up: missed.map(|it| it.part).collect(), ..Self::default() }
    }

    pub fn received(&mut self, base: &Base, opinion: Option<Opinion>) {
        if let Some(opinion) = opinion
            && self.latest.as_ref().is_none_or(|(_, latest)| latest.asked < opinion.asked)
        {
            self.latest = Some((base.watch.clock(), opinion));
        }
    }

    /// Updates the set of unheard parts, compares it with the standby's latest opinion, and decides whether this switch
    /// should be replaced.
    pub fn weigh(&mut self, base: &Base, processors: &Processors, congestion: &mut Congestion) {
        let (view, clock, fresh_for) = (base.uplink.view(), base.watch.clock(), FRESH_FOR + base.timing.slack());
        let parts = || base.watch.peers(view).filter(|(_, row, _)| row.kind != PartKind::Switch);
        let parts = || parts().map(|(peer, row, quiet)| (peer, row, processors.lag(peer.incarnation).max(quiet)));
        let overdue = || parts().filter(|(_, row, quiet)| base.watch.is_overdue(row, *quiet));
        let before = std::mem::replace(&mut self.unheard, overdue().map(|(peer, ..)| peer.incarnation).collect());
        // A part that was paused also returns, but to both switches at about the same time.
        let was_false_alarm = |it: &Incarnation| {
            let was_better =
                |row: &PartRow| self.better_since.is_some_and(|at| clock.since(at) >= row.detect.heartbeat / 2);
            !self.compared.1.contains(it) && view.alive(*it).is_some_and(was_better)
        };
        if before.difference(&self.unheard).any(was_false_alarm) {
            congestion.suspect();
        }
        let silences = |(peer, row, quiet): (&Peer, &PartRow, Duration)| {
            (peer.incarnation, quiet.as_nanos().div_ceil(row.detect.silence.as_nanos()).try_into().unwrap_or(u32::MAX))
        };
        for (part, silences) in std::mem::replace(&mut self.silences, overdue().map(silences).collect()) {
            if !self.unheard.contains(&part) && view.alive(part).is_some() {
                congestion.part_returned(silences);
            }
        }
        self.patience = congestion.is_suspected().then(|| congestion.patience());
        if !self.given_up.is_empty() {
            base.watch.answering(view).for_each(|heard| _ = self.given_up.remove(&heard.part));
        }
        let is_there = |standby: &(&Peer, _, Duration)| !standby.0.has_crashed() && standby.2 < fresh_for;
        let standby = base.watch.peers(view).find(|(_, row, _)| row.kind == PartKind::Switch);
        let has_standby = !self.unheard.is_empty() && standby.as_ref().is_some_and(is_there);
        let opinion = self.latest.as_ref().filter(|(at, _)| has_standby && clock.since(*at) < fresh_for);
        self.awaited = has_standby && opinion.is_none();

        let hears_more = |it: &&Opinion| it.heard.iter().any(|incarnation| self.unheard.contains(incarnation));
        let Some(opinion) = opinion.map(|(_, opinion)| opinion).filter(hears_more) else {
            self.better_since = None;
            self.gives_way = false;
            self.compared = Default::default();
            return;
        };
        let theirs: Parts = parts()
            .map(|(peer, ..)| peer.incarnation)
            .filter(|incarnation| !opinion.heard.contains(incarnation))
            .collect();
        let heartbeat = overdue().map(|(_, row, _)| row.detect.heartbeat).min().unwrap_or_default();
        let are_given_up = self.unheard.difference(&theirs).all(|it| self.given_up.contains(&it.part));
        if theirs.is_subset(&self.unheard) && !are_given_up {
            // Fewer deaths never do more harm.
            self.compared = (self.unheard.clone(), theirs, true);
        } else if (&self.compared.0, &self.compared.1) != (&self.unheard, &theirs) && self.compare_at <= clock {
            let [standby, own] = [&theirs, &self.unheard].map(|unheard| Loss::of(unheard, base, processors));
            let is_better = standby.harm() < own.harm() || !are_given_up && standby < own;
            self.compared = (self.unheard.clone(), theirs, is_better);
            self.compare_at = clock + heartbeat;
        }
        self.better_since = self.compared.2.then(|| self.better_since.unwrap_or(clock));
        let confirmed_after = heartbeat * HEARTBEATS_TO_CONFIRM + base.timing.slack();
        let is_confirmed = self.better_since.is_some_and(|since| clock.since(since) >= confirmed_after);

        // Pipelines report only a few times a second, so their evidence that a blade is alive stays valid for longer
        // than a heartbeat does.
        let is_heard = |peer: &Peer| {
            !self.unheard.contains(&peer.incarnation) || base.watch.quiet_to_pipelines(peer) < 2 * confirmed_after
        };
        let heard_hosts: BTreeSet<_> =
            parts().filter(|(peer, ..)| is_heard(peer)).map(|(_, row, _)| row.address.ip()).collect();
        let mut lost = overdue().filter(|(peer, ..)| opinion.heard.contains(&peer.incarnation));
        self.gives_way = is_confirmed
            && opinion.can_serve
            && lost.any(|(peer, row, quiet)| {
                let quiet = base.watch.quiet_on_all_links(peer.incarnation.part, row, quiet);
                match self.patience {
                    Some(factor) => quiet >= row.detect.silence * SILENCES_IF_CONGESTED * factor,
                    None => !heard_hosts.contains(&row.address.ip()) || quiet >= row.detect.silence,
                }
            });
    }

    /// The condition to report to the standby, provided that this switch's lease renewals are on time.
    pub fn condition(&self) -> Condition {
        match (self.gives_way, self.unheard.is_empty()) {
            (true, _) => Condition::CutOff,
            (false, false) => Condition::InDoubt,
            (false, true) => Condition::Well,
        }
    }

    /// The blades and processors that this switch does not hear.
    pub fn unheard(&self) -> &Parts {
        &self.unheard
    }

    /// Whether the declaration of an unheard part must wait, because the standby's opinion is outstanding, the standby
    /// may take over, or the network may be full.
    pub fn defers(&self, base: &Base, incarnation: Incarnation, verdict: &Verdict) -> bool {
        let may_be_congestion = self.patience.is_some() && *verdict == Verdict::Silent;
        let silences = SILENCES_TO_WAIT * self.patience.filter(|_| may_be_congestion).unwrap_or(1);
        let (part, row) = (incarnation.part, &base.uplink.view().parts[&incarnation.part]);
        let patience = row.detect.silence * silences + base.timing.slack();
        (self.awaited || self.better_since.is_some() || may_be_congestion)
            && self.unheard.contains(&incarnation)
            && base.watch.quiet_on_all_links(part, row, base.watch.quiet(part)) < patience
    }

    /// Lists the parts that this switch does not hear, each with whether the standby hears it. That is `None` without a
    /// fresh opinion.
    pub fn findings(&self, base: &Base) -> impl Iterator<Item = (PartId, Option<bool>)> {
        let opinion = self.fresh(base);
        self.unheard.iter().map(move |incarnation| (incarnation.part, opinion.map(|it| it.heard.contains(incarnation))))
    }

    /// Lists the parts that this switch hears and that the standby, by its fresh opinion, does not.
    pub fn missed_by_standby(&self, base: &Base) -> Parts {
        let Some(opinion) = self.fresh(base) else { return Parts::new() };
        let parts = base.watch.peers(base.uplink.view()).filter(|(_, row, _)| row.kind != PartKind::Switch);
        let heard = parts.map(|(peer, ..)| peer.incarnation).filter(|it| !self.unheard.contains(it));
        heard.filter(|it| !opinion.heard.contains(it)).collect()
    }

    fn fresh(&self, base: &Base) -> Option<&Opinion> {
        let (at, opinion) = self.latest.as_ref()?;
        (base.watch.clock().since(*at) < FRESH_FOR + base.timing.slack()).then_some(opinion)
    }
}
