//! Ranks the two switches by what each would lose. The order is strict, so they cannot keep replacing each other.

use super::table::{Parts, Row, Table};
use fatewire_wire::domain::{Domain, Seeds, Verdict};
use fatewire_wire::switch::{Lack, Proof};
use fatewire_wire::view::{PartKind, View};
use fatewire_wire::{Incarnation, PartId};
use std::collections::BTreeSet;
use std::net::IpAddr;

/// What the loss of some parts would cost.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Harm {
    pub tasks: usize,
    /// The mirror groups that would have no copy left, and those among them that are mirrored memory.
    pub groups: usize,
    pub mirrored: usize,
}

impl Harm {
    /// Counts only the tasks of processors that some switch `has_served`, so that tasks which never started do not outweigh
    /// running ones.
    pub fn of(
        lost: &Parts,
        view: &View,
        domain: impl FnOnce(&Seeds) -> Domain,
        has_served: impl Fn(Incarnation) -> bool,
    ) -> Self {
        let seeds = Seeds { parts: lost.iter().map(|part| (*part, Verdict::Silent)).collect(), ..Seeds::default() };
        let living = || view.parts.keys().filter_map(|part| view.incarnation(*part));
        let served: BTreeSet<PartId> = living().filter(|it| has_served(*it)).map(|it| it.part).collect();
        let kept: Parts = living().filter(|it| !lost.contains(it)).collect();
        let groups = || view.groups.values().filter(|row| row.members.iter().all(|it| !kept.contains(it)));
        Self {
            tasks: domain(&seeds).failed.keys().filter(|task| served.contains(&view.tasks[task].processor)).count(),
            groups: groups().count(),
            mirrored: groups().filter(|row| row.floor.is_none() && row.replicas > 1).count(),
        }
    }
}

/// One switch's column, reduced to the parts that it could not serve.
#[derive(Default)]
pub struct Misses {
    /// The parts that it would declare dead.
    doomed: Parts,
    /// Those, and the parts that would live on with requests or new links held up.
    all: Parts,
    /// Whether pages or dials fail with a processor on another host, and pass with no part on any. The fault is then its own.
    pub is_isolated: bool,
}

impl Misses {
    /// A blade's failed trial dooms nothing while the pipelines' links to it work.
    pub fn of_active(table: &Table) -> Self {
        let mut misses = Self::default();
        for row in table.served() {
            if table.is_unheard(row) || table.is_stall(row, row.waits.answer.max(row.waits.link)) {
                misses.doomed.insert(row.part);
            } else if table.is_stall(row, row.waits.calm) || matches!(row.proof, Proof::Failed(_)) {
                misses.all.insert(row.part);
            }
        }
        misses.complete(table, table.host, table.served().map(|row| row.proof))
    }

    /// A trial that has yet to end counts as having ended with `untried`.
    pub fn of_standby(table: &Table, host: IpAddr, untried: Proof) -> Self {
        let proof = |row: &Row| row.standby.map(|it| if it == Proof::Untried { untried } else { it });
        let mut misses = Self::default();
        for row in table.served() {
            match proof(row) {
                Some(Proof::Untried | Proof::Passed) => {}
                Some(Proof::Failed(_)) if !row.is_blade() => _ = misses.all.insert(row.part),
                Some(Proof::Failed(_)) | None => _ = misses.doomed.insert(row.part),
            }
        }
        misses.complete(table, host, table.served().map(|row| proof(row).unwrap_or_default()))
    }

    fn complete(mut self, table: &Table, host: IpAddr, proofs: impl Iterator<Item = Proof> + Clone) -> Self {
        let mut distant = table.served().zip(proofs).filter(|(row, _)| row.host != host);
        self.is_isolated = distant.clone().all(|(_, proof)| proof != Proof::Passed)
            && distant.any(|(row, proof)| {
                row.kind == PartKind::Processor && matches!(proof, Proof::Failed(Lack::Pages | Lack::Call))
            });
        self.all.extend(&self.doomed);
        self
    }

    /// Whether this switch would serve better than the `other`, if that is plain: fewer deaths never do more harm.
    pub fn plainly_beats(&self, other: &Self) -> Option<bool> {
        if other.all.is_subset(&self.all) {
            return Some(false);
        }
        (self.is_isolated <= other.is_isolated
            && self.doomed.is_subset(&other.doomed)
            && self.all.is_subset(&other.all))
        .then_some(true)
    }

    /// The same in any case. Each call of `harm` takes a pass over all the rack's rows.
    pub fn beats(&self, other: &Self, harm: impl Fn(&Parts) -> Harm) -> bool {
        let [own, others] = [self, other].map(|it| {
            let all = harm(&it.all);
            (if it.doomed == it.all { all } else { harm(&it.doomed) }, all, it.all.len())
        });
        // One host's fault should cost only that host's parts, however many tasks it has. But it must not cost mirrored data.
        let (sound, isolated) = if self.is_isolated { (others, own) } else { (own, others) };
        if self.is_isolated != other.is_isolated && sound.1.mirrored <= isolated.1.mirrored {
            other.is_isolated
        } else {
            own < others
        }
    }
}
