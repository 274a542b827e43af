//! Decides from the detector's evidence which parts are to be declared dead.
//!
//! A blade or the standby dies only of its own act or its own silence. Its acts are to report a failure, to join again
//! and to close its liveness link. A link that is reset or refused counts for nothing, since a firewall does that too.
//!
//! A blade with the last copy of some mirrored memory is declared dead only if its death is certain, or after a long
//! grace period. For that purpose, a copy on another blade that is also in doubt does not count. It is judged by
//! the stricter of the two blades' timeouts, or a patient blade would pass for sound long after it has gone silent.

use crate::mail::Report;
use crate::supervisor::Base;
use crate::supervisor::processors::Processors;
use fatewire_wire::domain::Verdict;
use fatewire_wire::view::{PartKind, PartState, View};
use fatewire_wire::{Incarnation, Lane, PipelineId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A blade whose heartbeats continue is declared dead when one of its data lanes has not answered for this many silence
/// timeouts. The limits are generous because a data lane shares its core with tenants, and on a storage blade it also
/// waits for the disk.
const LANE_SILENCES_MEMORY: u32 = 5;
const LANE_SILENCES_STORAGE: u32 = 20;

/// The number of silence timeouts after which a blade of this kind is declared dead for a quiet data lane.
pub fn lane_silences(kind: PartKind) -> u32 {
    if kind == PartKind::Storage { LANE_SILENCES_STORAGE } else { LANE_SILENCES_MEMORY }
}

/// For each blade, the longest that a pipeline has waited for an answer on an open link, and for a usable link.
#[derive(Default)]
pub struct LaneWaits {
    pub unanswered: BTreeMap<Incarnation, Duration>,
    pub turned_away: BTreeMap<Incarnation, Duration>,
    /// For how long the blade's links have kept breaking. That can cause a takeover. It counts towards a death only
    /// while a group makes no progress, and is then in `turned_away` too.
    pub flapping: BTreeMap<Incarnation, Duration>,
    /// The lanes that the pipelines in `turned_away` dial.
    pub unlinked_lanes: Vec<(Incarnation, Lane)>,
}

impl LaneWaits {
    /// Adds the waits in `report`, each divided by `patience`.
    pub fn add(&mut self, pipeline: PipelineId, report: &Report, patience: u32) {
        self.unlinked_lanes.extend(report.turned_away.iter().map(|(blade, _)| (*blade, Lane::Data(pipeline))));
        for (longest, waits) in [
            (&mut self.unanswered, &report.unanswered),
            (&mut self.turned_away, &report.turned_away),
            (&mut self.flapping, &report.flapping),
        ] {
            for (blade, wait) in waits {
                let longest = longest.entry(*blade).or_default();
                *longest = (*wait / patience).max(*longest);
            }
        }
    }
}

#[derive(Default)]
pub struct Suspects {
    /// The parts to be declared dead, each with the reason.
    pub verdicts: BTreeMap<Incarnation, Verdict>,
    /// The parts in `verdicts`, those already proposed, and those that have crashed or been quiet for half of their
    /// silence timeout.
    pub doubted: BTreeSet<Incarnation>,
    /// The blades that are in `doubted` only because they accept no new link. They still serve the links that they have.
    pub unlinked: BTreeSet<Incarnation>,
}

fn holds_last_copy(view: &View, blade: Incarnation, is_doubted: impl Fn(&Incarnation) -> bool) -> bool {
    let mut mirrored = view.groups.values().filter(|row| row.floor.is_none() && row.replicas > 1);
    view.parts[&blade.part].kind == PartKind::Memory
        && mirrored.any(|row| row.members.contains(&blade) && row.members.iter().all(&is_doubted))
}

/// Whether every group that has a copy on `blade` has another one that is not in doubt.
fn is_dispensable(view: &View, blade: Incarnation, is_doubted: impl Fn(&Incarnation) -> bool) -> bool {
    let is_sound = |member: &Incarnation| view.alive(*member).is_some() && !is_doubted(member);
    let mut groups = view.groups.values().filter(|row| row.members.iter().any(|member| member.part == blade.part));
    groups.all(|row| row.members.iter().any(is_sound))
}

impl Suspects {
    /// Evaluates the evidence about every watched part. `proposed` gives the parts whose deaths the controller may
    /// already have committed. `sound_for` is how long this switch's own links have been sound.
    pub fn weigh(
        now: Time,
        base: &Base,
        processors: &Processors,
        lane_waits: &LaneWaits,
        proposed: impl Iterator<Item = Incarnation>,
        sound_for: Duration,
    ) -> Self {
        let view = base.uplink.view();
        let mut suspects = Self { doubted: proposed.collect(), ..Self::default() };
        let (mut uncertain, mut unlinked, mut lapses) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (peer, row, quiet) in base.watch.peers(view) {
            let quiet = match processors.is_excused(now, peer.incarnation) {
                true => Duration::ZERO,
                false => base.watch.quiet_on_all_links(peer.incarnation.part, row, quiet),
            };
            let lane_quiet = lane_waits.unanswered.get(&peer.incarnation).copied().unwrap_or_default();
            let silence = row.detect.silence + base.timing.slack();
            // The standby is asked only about overdue parts.
            let has_left =
                processors.has_left(now, peer.incarnation) && base.watch.is_overdue(row, quiet) && quiet >= silence / 2;
            let certain = match (&row.state, &peer.failed) {
                (_, Some(reason)) => Some(Verdict::Failed(reason.clone())),
                (PartState::Condemned(verdict), _) => Some(verdict.clone()),
                _ => ((peer.has_crashed() && peer.refused) || has_left).then_some(Verdict::LinkClosed),
            };
            let weighed = quiet.max(lane_quiet / lane_silences(row.kind));
            let turned_away =
                lane_waits.turned_away.get(&peer.incarnation).copied().unwrap_or_default() / lane_silences(row.kind);
            // A stuck data lane is given longer before it is fatal, but not before its copies stop counting.
            lapses.insert(peer.incarnation, quiet.max(lane_quiet).max(turned_away));
            if certain.is_some() || peer.has_crashed() || weighed >= silence / 2 {
                suspects.doubted.insert(peer.incarnation);
            } else if turned_away >= silence / 2 && suspects.doubted.insert(peer.incarnation) {
                suspects.unlinked.insert(peer.incarnation);
            }
            let spent_grace = quiet.max(lane_quiet).min(sound_for) >= row.detect.last_copy_grace + base.timing.slack();
            match certain {
                Some(verdict) => _ = suspects.verdicts.insert(peer.incarnation, verdict),
                None if peer.has_crashed() => uncertain.push((peer.incarnation, Verdict::LinkClosed, spent_grace)),
                None if weighed >= silence => uncertain.push((peer.incarnation, Verdict::Silent, spent_grace)),
                None if turned_away >= silence => unlinked.push(peer.incarnation),
                None => {}
            }
        }
        let doubted_beside = |blade: Incarnation| {
            let (doubted, lapses) = (&suspects.doubted, &lapses);
            let limit = (view.parts[&blade.part].detect.silence + base.timing.slack()) / 2;
            move |other: &Incarnation| doubted.contains(other) || lapses.get(other).is_some_and(|it| *it >= limit)
        };
        let may_hide_copy = |blade| base.watch.may_hide_last_copy(view, blade, doubted_beside(blade));
        uncertain.retain(|(blade, _, spent_grace)| *spent_grace || !may_hide_copy(*blade));
        for (incarnation, verdict, spent_grace) in uncertain {
            if spent_grace || !holds_last_copy(view, incarnation, doubted_beside(incarnation)) {
                suspects.verdicts.insert(incarnation, verdict);
            }
        }
        // Such a blade may only lack a thread for now, and still serves its other lanes. So it goes only if no data does.
        unlinked.retain(|blade| is_dispensable(view, *blade, doubted_beside(*blade)) && !may_hide_copy(*blade));
        suspects.verdicts.extend(unlinked.into_iter().map(|blade| (blade, Verdict::Silent)));
        suspects
    }
}
