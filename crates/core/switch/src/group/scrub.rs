//! Reads a group's replicas from their disks while the group serves, repairs what they lack, and reads that back.
//!
//! Every replica is asked for digests at the same point in the sequence, so the digests must match even during writes.
//!
//! Such a *pass* runs for the operator, before a [rebuild](super::rebuild) replaces a member that is present, and
//! again and again over the pages that some copy has been [found to lack](super::flaws).

use super::{Group, Replica};
use crate::mail::{Mail, Message};
use crate::pipeline::Turn;
use fatewire_wire::blade::{Call, CorruptPage, Digest, FromBlade, ToBlade};
use fatewire_wire::switch::Scrubbed;
use fatewire_wire::{Incarnation, Io, PartId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

/// The operator's pass is abandoned once it has made no progress for this many rounds.
const IDLE_ROUNDS_MAX: u32 = 20;

/// Why a pass runs, which implies the replicas that it reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Errand {
    /// The operator has asked for the members, except any on this blade.
    Operator { without: Option<PartId> },
    /// The members have lacked some pages.
    Recheck,
    /// The rebuild target is about to replace a member.
    Target,
}

impl Errand {
    fn reads(self, replica: &Replica) -> bool {
        match self {
            Self::Operator { without } => replica.whole && Some(replica.incarnation.part) != without,
            Self::Recheck => replica.whole,
            Self::Target => !replica.whole,
        }
    }

    fn is_operators(self) -> bool {
        matches!(self, Self::Operator { .. })
    }
}

/// What a pass has found.
#[derive(Default)]
pub struct Findings {
    pub counts: Scrubbed,
    /// These cover the pages that some replica still lacks.
    pub lacking: Vec<Range<u32>>,
}

pub struct Pass {
    pub errand: Errand,
    pub call: Option<Call>,
    /// The pages that are left, in ranges that are not empty.
    todo: VecDeque<Range<u32>>,
    /// The replicas that were asked. Once one has answered, its entry has the end of the range covered, and the digests.
    answers: BTreeMap<Incarnation, Option<(u32, Vec<Digest>)>>,
    /// The pages that have been sent for repair, and have yet to be read back.
    repairs: BTreeSet<(u32, Incarnation)>,
    /// Those that no other replica could read either.
    unsupplied: BTreeSet<u32>,
    idle_rounds: u32,
    findings: Findings,
}

impl Pass {
    fn new(errand: Errand, todo: impl IntoIterator<Item = Range<u32>>) -> Self {
        let (answers, repairs, unsupplied, findings) = Default::default();
        let todo = todo.into_iter().filter(|pages| !pages.is_empty()).collect();
        Self { errand, call: None, todo, answers, repairs, unsupplied, idle_rounds: 0, findings }
    }

    /// Judges a complete set of answers. It returns the repairs after which their range must be read again, or else moves on.
    fn compare(&mut self) -> Vec<(u32, Incarnation)> {
        let answers = std::mem::take(&mut self.answers).into_iter();
        let answers: Vec<_> = answers.filter_map(|(replica, answer)| Some((replica, answer?))).collect();
        let end = answers.iter().map(|(_, (end, _))| *end).min().expect("one has just come");
        let pages: BTreeSet<_> = answers.iter().flat_map(|(_, (_, digests))| digests).map(|(page, _)| *page).collect();
        let (mut counts, mut lacking, mut untried) = (self.findings.counts.clone(), None, Vec::new());
        for &page in pages.range(..end) {
            // `found` gives `None` for a hole, `Some(None)` for a corrupt page, and otherwise the page's hash.
            let found =
                |digests: &[Digest]| digests.binary_search_by_key(&page, |it| it.0).ok().map(|at| digests[at].1);
            let copies = answers.iter().map(|(replica, (_, digests))| (*replica, found(digests)));
            let (corrupt, readable): (Vec<_>, Vec<_>) = copies.partition(|(_, found)| *found == Some(None));
            counts.pages += 1;
            if readable.iter().any(|(_, image)| *image != readable[0].1) {
                counts.differing += 1;
                continue;
            }
            untried.extend(corrupt.iter().map(|(bad, _)| (page, *bad)).filter(|it| !self.repairs.contains(it)));
            counts.repaired += readable.iter().filter(|(it, _)| self.repairs.contains(&(page, *it))).count() as u64;
            if readable.is_empty() {
                // A storage blade keeps its pages, and DRAM has no read error that passes. So a restart risks only what its blade can read.
                let is_restart = matches!(self.errand, Errand::Operator { without: Some(_) });
                counts.differing += u64::from(!(is_restart && self.unsupplied.contains(&page)));
            } else {
                counts.unrepaired += corrupt.len() as u64;
            }
            if !corrupt.is_empty() {
                lacking.get_or_insert(page..page).end = page + 1;
            }
        }
        self.repairs.extend(&untried);
        if untried.is_empty() {
            self.repairs.retain(|(page, _)| *page >= end);
            self.unsupplied.retain(|page| *page >= end);
            let copies = u8::try_from(answers.len()).expect("a group has few copies");
            self.findings.counts = Scrubbed { copies, ..counts };
            self.findings.lacking.extend(lacking);
            self.todo[0].start = end;
            self.todo.pop_front_if(|pages| pages.start >= pages.end);
        }
        untried
    }
}

impl Group {
    /// Begins the operator's pass.
    pub fn scrub(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, without: Option<PartId>) {
        self.passes.retain(|pass| !pass.errand.is_operators());
        self.begin_pass(turn, Errand::Operator { without }, Some(0..self.assignment.row.pages));
    }

    pub(super) fn begin_pass(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        errand: Errand,
        todo: impl IntoIterator<Item = Range<u32>>,
    ) {
        self.passes.push(Pass::new(errand, todo));
        self.drive_passes(turn);
    }

    /// Drops the passes of a group that has stopped. The operator's starts again.
    pub(super) fn restart_passes(&mut self) {
        self.passes.retain(|pass| pass.errand.is_operators());
        for pass in &mut self.passes {
            *pass =
                Pass { idle_rounds: pass.idle_rounds, ..Pass::new(pass.errand, Some(0..self.assignment.row.pages)) };
        }
    }

    pub(super) fn abandon_scrub(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        for pass in self.passes.extract_if(.., |pass| pass.errand.is_operators()) {
            turn.tell(Message::Scrubbed(Scrubbed { group: self.id, copies: 0, ..pass.findings.counts }));
        }
    }

    /// Notes that a transfer, for which the passes may be waiting, has made progress.
    pub(super) fn passes_progressed(&mut self) {
        self.passes.iter_mut().for_each(|pass| pass.idle_rounds = 0);
    }

    /// Notes that a repair has found no source for these pages.
    pub(super) fn repair_failed(&mut self, pages: &[CorruptPage]) {
        // A disk-memory blade may yet read them, and loses them when it restarts.
        let is_on_disk = |blade| self.replicas.iter().any(|it| it.is_on_disk && it.incarnation.part == blade);
        let risks_them = |errand| matches!(errand, Errand::Operator { without: Some(blade) } if is_on_disk(blade));
        for pass in self.passes.iter_mut().filter(|pass| !pass.repairs.is_empty() && !risks_them(pass.errand)) {
            pass.unsupplied.extend(pages.iter().map(|it| it.page));
        }
    }

    pub(super) fn watch_scrub(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let Some(pass) = self.passes.iter_mut().find(|pass| pass.errand.is_operators()) else { return };
        pass.idle_rounds += 1;
        if pass.idle_rounds > IDLE_ROUNDS_MAX {
            self.abandon_scrub(turn);
        }
    }

    /// Has each pass that waits for no answer ask for its next digests, or end. They first wait for any repairs to finish.
    pub(super) fn drive_passes(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        while let Some(at) = self.passes.iter().position(|pass| pass.call.is_none())
            && self.serving()
            && self.transfers.call().is_none()
        {
            let pass = &mut self.passes[at];
            let errand = pass.errand;
            if let Some(range) = pass.todo.front() {
                let call = *pass.call.insert(turn.call(self.id));
                for replica in self.replicas.iter().filter(|replica| errand.reads(replica)) {
                    turn.io.say(replica.link, &ToBlade::Digest { call, range: range.clone() });
                    pass.answers.insert(replica.incarnation, None);
                }
            }
            if pass.answers.is_empty() {
                let Pass { todo, mut findings, .. } = self.passes.remove(at);
                findings.counts.copies *= u8::from(todo.is_empty());
                self.pass_ended(turn, errand, findings);
            }
        }
    }

    fn pass_ended(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, errand: Errand, findings: Findings) {
        match errand {
            Errand::Operator { .. } => {
                findings.lacking.into_iter().for_each(|pages| self.flaws.suspect(pages));
                turn.tell(Message::Scrubbed(Scrubbed { group: self.id, ..findings.counts }));
            }
            Errand::Recheck => self.flaws.rechecked(findings),
            Errand::Target => self.target_read(turn, findings),
        }
    }

    pub(super) fn pass_answered(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        from: Incarnation,
        answer: FromBlade<'_>,
    ) {
        let FromBlade::Digests { call, end, digests } = answer else { return };
        let Some(pass) = self.passes.iter_mut().find(|pass| pass.call == Some(call)) else { return };
        let Some(asked) = pass.answers.get_mut(&from) else { return };
        // Commands take this count for progress, which a retry is not.
        let is_first = pass.errand == Errand::Target && self.rebuild.as_ref().is_some_and(|it| it.unread.is_none());
        if is_first || pass.errand.is_operators() {
            turn.shared.counters.checked += digests.len() as u64;
        }
        *asked = Some((end, digests));
        if pass.answers.values().all(Option::is_some) {
            (pass.call, pass.idle_rounds) = (None, 0);
            for (page, bad) in pass.compare() {
                self.queue_repair(page, bad);
            }
            self.next_transfer(turn);
        }
    }
}
