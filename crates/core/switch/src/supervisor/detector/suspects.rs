//! Turning evidence into verdicts.
//!
//! A closed link is good evidence and silence is weak. Where a verdict would cost mirrored memory its last copy,
//! only certainty or a long grace will do; and a blade does not count as a copy if it is in doubt itself.

use crate::supervisor::Base;
use crate::supervisor::processors::Processors;
use fatewire_wire::domain::Verdict;
use fatewire_wire::view::{PartKind, PartState, View};
use fatewire_wire::{Incarnation, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A data lane shares its core with tenants, and a storage blade's also waits for a disk, so each gets this many
/// silence timeouts to answer while its blade's heartbeats go on.
const LANE_SILENCES_MEMORY: u32 = 5;
const LANE_SILENCES_STORAGE: u32 = 20;

#[derive(Default)]
pub struct Suspects {
    /// Parts to be declared dead.
    pub verdicts: BTreeMap<Incarnation, Verdict>,
    /// Those, and parts that have been quiet for half their silence timeout or have hung up.
    pub doubted: BTreeSet<Incarnation>,
}

fn holds_last_copy(view: &View, blade: Incarnation, doubted: &BTreeSet<Incarnation>) -> bool {
    let mut mirrored = view.groups.values().filter(|row| row.floor.is_none() && row.replicas > 1);
    mirrored.any(|row| row.members.contains(&blade) && row.members.iter().all(|member| doubted.contains(member)))
}

impl Suspects {
    /// Weighs the evidence. `unanswered` is how long each blade has kept some pipeline waiting, and `proposed` are
    /// parts whose deaths may already have been committed.
    pub fn weigh(
        now: Time,
        base: &Base,
        processors: &Processors,
        unanswered: &BTreeMap<Incarnation, Duration>,
        proposed: impl Iterator<Item = Incarnation>,
    ) -> Self {
        let view = base.uplink.view();
        let mut suspects = Self { doubted: proposed.collect(), ..Self::default() };
        let mut uncertain = Vec::new();
        for (peer, row, quiet) in base.watch.peers(view) {
            let quiet = quiet.min(base.watch.quiet_to_pipelines(peer));
            let lane_silences =
                if row.kind == PartKind::Storage { LANE_SILENCES_STORAGE } else { LANE_SILENCES_MEMORY };
            let lane_quiet = unanswered.get(&peer.incarnation).copied().unwrap_or_default();
            let silence = row.detect.silence + base.timing.slack();
            let certain = match (&row.state, &peer.failed) {
                (_, Some(reason)) => Some(Verdict::Failed(reason.clone())),
                (PartState::Condemned(verdict), _) => Some(verdict.clone()),
                _ => (peer.refused || processors.has_left(now, peer.incarnation)).then_some(Verdict::LinkClosed),
            };
            let weighed = quiet.max(lane_quiet / lane_silences);
            if certain.is_some() || peer.hung_up() || weighed >= silence / 2 {
                suspects.doubted.insert(peer.incarnation);
            }
            let spent_grace = quiet.max(lane_quiet) >= row.detect.last_copy_grace + base.timing.slack();
            match certain {
                Some(verdict) => _ = suspects.verdicts.insert(peer.incarnation, verdict),
                None if peer.hung_up() => uncertain.push((peer.incarnation, Verdict::LinkClosed, spent_grace)),
                None if weighed >= silence => uncertain.push((peer.incarnation, Verdict::Silent, spent_grace)),
                None => {}
            }
        }
        for (incarnation, verdict, spent_grace) in uncertain {
            if spent_grace || !holds_last_copy(view, incarnation, &suspects.doubted) {
                suspects.verdicts.insert(incarnation, verdict);
            }
        }
        suspects
    }
}
