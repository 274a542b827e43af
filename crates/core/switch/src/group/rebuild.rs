//! Builds a new replica while the group serves.
//!
//! The rebuild target joins at the current sequence number, `start_seq`, and gets the retry table as of that point.
//! From then on every write also goes to the target and waits for it. The older pages are copied in chunks, at the pace
//! of the pipeline's [throttle](crate::pipeline::throttle).
//!
//! The target answers no read until the controller has made it a member. Its pedigree says that it is partial until it has
//! every page, so that an opening can never mistake it for a whole copy. If the group stops, a region's [copier](super::copier)
//! resumes, and a volume starts again but skips the pages that the target has.
//!
//! An absent member of a volume stays in the row meanwhile, unless a request drops it, so its disk still counts if the
//! others are lost. A disk that returns as the target and has missed nothing stays whole until the group is written.
//!
//! A member that is present goes only once the target has been read back whole. Until then the rebuild waits, however long that
//! takes, since a page that cannot be read now may be read later. That one rule guards drains, moves and balancing.

use super::scrub::{Errand, Findings};
use super::transfer::{Job, Purpose};
use super::{Group, Replica};
use crate::mail::{Commit, Mail};
use crate::pipeline::Turn;
use fatewire_wire::blade::{Call, CorruptPage, Create, FromBlade, Patch, ToBlade};
use fatewire_wire::copies::GroupChange;
use fatewire_wire::lineage::{Form, Pedigree, last_write};
use fatewire_wire::{Incarnation, Io, LinkId, PAGE_SIZE, Time};
use std::ops::Range;
use std::time::Duration;

/// How long to wait before reopening a rebuild target whose link has failed.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// How long a rebuild keeps its place while the volume's other extents have yet to [vet](super::vetting) its target.
const VETTING_MAX: Duration = Duration::from_secs(3);

/// The polling interval while the last step waits for a lagging member to reach `start_seq`.
const LAG_POLL: Duration = Duration::from_millis(1);

/// The pause before a target that lacks pages is given them again.
const REREAD_DELAY: Duration = Duration::from_secs(2);

/// The most chunks that the rebuild target may have unconfirmed.
const IMPORTS_MAX: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// The target gets no writes yet. It will be asked to open at this time.
    Idle(Time),
    Opening(LinkId),
    /// The target is the disk of an absent member, which must be dropped from the row before it is overwritten.
    Dropping,
    /// The target gets every write. Its next chunk starts at this time.
    Resting(Time),
    /// A chunk has been under way since this time.
    Copying(Time),
    /// The target has been sent every page, and is being read back.
    Reading,
    /// The target has every page, and waits for the members to be stamped with a term that names it. If it took that term
    /// first, they could go on without it and never know.
    AwaitingTerm,
    /// The target has every page, and has been told to take the group's term and sync.
    Sealing,
    Whole,
    /// The target's disk has no room for the copy. It gets no writes, and the controller is asked to do without it.
    Full,
}

/// Where the history of a target's whole copy left the group's.
pub struct Parting {
    seq: u64,
    /// The pages that the target has not changed since.
    unchanged: Vec<Range<u32>>,
}

impl Parting {
    /// Whether the target's image of a page is current, although no member can read it or has its checksum.
    pub fn spares(&self, page: &CorruptPage) -> bool {
        page.sum.is_none()
            && page.unchanged_since.is_some_and(|seq| seq <= self.seq)
            && self.unchanged.iter().any(|pages| pages.contains(&page.page))
    }
}

pub struct Rebuild {
    pub rebuild_target: Incarnation,
    pub call: Call,
    /// Whether the target already had every write when it joined, so that the chunks only check its pages.
    pub is_current: bool,
    /// Whether it also still has the pedigree that it joined with.
    is_untouched: bool,
    pub parting: Option<Parting>,
    /// The pages of the next chunk. All earlier pages have been copied.
    pub next: Range<u32>,
    /// Patches that the rebuild target has yet to confirm.
    imports: u8,
    /// The pages in the last patch.
    pages: u32,
    /// The number of pages with data that have been copied so far.
    pub copied: u32,
    /// Whether any page is corrupt on every replica.
    pub has_corrupt_pages: bool,
    /// Whether the target has been read back whole, and otherwise what it lacked at the last attempt.
    is_read: bool,
    pub unread: Option<Findings>,
    start_seq: u64,
    step: Step,
}

impl Group {
    /// Whether the rebuild target has every page, and is about to become a member.
    pub(super) fn is_rebuild_ending(&self) -> bool {
        self.rebuild
            .as_ref()
            .is_some_and(|rebuild| matches!(rebuild.step, Step::AwaitingTerm | Step::Sealing | Step::Whole))
    }

    /// Updates the rebuild after the row has changed. The target may have become a member, or the controller may have
    /// cancelled the rebuild.
    pub(super) fn follow_rebuild_target(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let row = &self.assignment.row;
        let Some(rebuild) = self.rebuild.take_if(|rebuild| row.rebuild_target != Some(rebuild.rebuild_target)) else {
            return;
        };
        if rebuild.step == Step::Whole && row.members.contains(&rebuild.rebuild_target) {
            for replica in &mut self.replicas {
                replica.whole = true;
            }
        } else {
            self.drop_rebuild_target(turn, rebuild.rebuild_target);
        }
    }

    fn drop_rebuild_target(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, target: Incarnation) {
        self.replicas.retain(|replica| replica.whole);
        self.terms.is_current = false;
        self.copier = None;
        self.passes.retain(|pass| pass.errand != Errand::Target);
        self.transfers.forget(target);
        self.next_transfer(turn);
    }

    /// Handles the failure of the link to `incarnation`. If that is the rebuild target, and it cannot have become a
    /// member yet, the group continues without it and this returns true.
    pub(super) fn lost_rebuild_target(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, incarnation: Incarnation) -> bool {
        let rebuild = self
            .rebuild
            .as_mut()
            .filter(|rebuild| rebuild.rebuild_target == incarnation && rebuild.step != Step::Whole);
        let Some(rebuild) = rebuild else { return false };
        (rebuild.step, rebuild.is_untouched) = (Step::Idle(turn.now + RETRY_DELAY), false);
        turn.wake_at(turn.now + RETRY_DELAY, self.id);
        // Waking the group at once restarts the writes that were waiting for the cancelled chunk's range lock.
        turn.wake_at(turn.now, self.id);
        self.drop_rebuild_target(turn, incarnation);
        self.advance(turn);
        true
    }

    /// Handles a blade's report that it has given up the copy that was being built on it.
    pub fn rebuild_target_is_full(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, from: Incarnation) {
        // A report about an earlier attempt comes before the answer that makes the target a replica again.
        if self.replica(from).is_some()
            && self.lost_rebuild_target(turn, from)
            && let Some(rebuild) = &mut self.rebuild
        {
            rebuild.step = Step::Full;
        }
    }

    /// Whether `replica` is partial, and so gives its copy up if a write finds no room.
    pub(super) fn may_give_up(&self, replica: &Replica) -> bool {
        !replica.whole && !self.is_rebuild_ending() && self.rebuild.as_ref().is_some_and(|it| !it.is_untouched)
    }

    /// Takes the next step that is due, if the row names a rebuild target.
    pub(super) fn drive_rebuild(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let Some(holder) = self.assignment.rebuild_target.clone() else { return };
        let mut rebuild = self.rebuild.take().unwrap_or_else(|| Rebuild {
            rebuild_target: holder.incarnation,
            call: turn.call(self.id),
            is_current: false,
            is_untouched: false,
            parting: None,
            next: 0..0,
            imports: 0,
            pages: 0,
            copied: 0,
            has_corrupt_pages: false,
            is_read: false,
            unread: None,
            start_seq: 0,
            step: Step::Idle(turn.now),
        });
        if rebuild.imports == 0 && self.drive_copier(turn) {
            rebuild.next.start = self.assignment.row.pages;
        }
        let throttle = &turn.shared.throttle;
        let (start, next_chunk) = (throttle.start(), throttle.next_chunk().max(turn.shared.tables.rebuilds_resume()));
        match rebuild.step {
            Step::Idle(at) if at.max(start) > turn.now => turn.wake_at(at.max(start), self.id),
            Step::Idle(at) if !self.is_vetted(turn, holder.incarnation) => {
                turn.wake_at(turn.now + RETRY_DELAY, self.id);
                if turn.now >= at + VETTING_MAX && self.terms.stamping.is_none() {
                    self.change_row(turn, GroupChange::PostponeRebuild);
                }
            }
            Step::Dropping if !self.require_complete(turn) => {}
            Step::Idle(_) | Step::Dropping => {
                rebuild.call = turn.call(self.id);
                rebuild.step = Step::Opening(self.ask_to_open(turn, &holder, rebuild.call, Create::Always));
            }
            Step::Resting(at) if at > turn.now => turn.wake_at(at, self.id),
            Step::Resting(_) if self.copier.is_some() || rebuild.imports >= IMPORTS_MAX => {}
            Step::Resting(_) if rebuild.next.start < self.assignment.row.pages && next_chunk > turn.now => {
                turn.wake_at(next_chunk, self.id);
            }
            Step::Resting(_) if rebuild.next.start < self.assignment.row.pages => {
                let range = rebuild.next.clone();
                rebuild.step = Step::Copying(turn.now);
                self.rebuild = Some(rebuild);
                return self.transfer(turn, Job { to: holder.incarnation, range, purpose: Purpose::Chunk });
            }
            Step::Resting(_) if rebuild.imports > 0 => {}
            // That blade may have the pages, and can supply them only as the target.
            Step::Resting(_)
                if rebuild.unread.is_some()
                    && self.has_other_former(holder.incarnation)
                    && self.terms.stamping.is_none() =>
            {
                self.change_row(turn, GroupChange::PostponeRebuild);
            }
            Step::Resting(_) if !rebuild.is_read && self.must_read_back(holder.is_on_disk) => {
                let all = || Vec::from_iter(Some(0..self.assignment.row.pages));
                let todo = rebuild.unread.as_ref().map_or_else(all, |it| it.lacking.clone());
                self.rebuild = Some(Rebuild { step: Step::Reading, ..rebuild });
                return self.begin_pass(turn, Errand::Target, todo);
            }
            // The target's tail starts at `start_seq`, so after a failover it could not catch up a member that has not
            // reached that point.
            Step::Resting(_) if self.stream.confirmed < rebuild.start_seq => turn.wake_at(turn.now + LAG_POLL, self.id),
            Step::Resting(_) | Step::AwaitingTerm | Step::Whole | Step::Full if self.terms.stamping.is_some() => {}
            Step::Full => self.commit(turn, Commit::AbandonRebuild),
            Step::Resting(_) => {
                self.rebuild = Some(Rebuild { step: Step::AwaitingTerm, ..rebuild });
                return self.begin_term(turn);
            }
            Step::AwaitingTerm => {
                (rebuild.call, rebuild.step, rebuild.is_untouched) = (turn.call(self.id), Step::Sealing, false);
                let (pedigree, retry_table) = (self.pedigree(), self.retry_table.clone());
                let adopt = ToBlade::Adopt { call: rebuild.call, pedigree, retry_table, patch: Patch::default() };
                self.say(turn, holder.incarnation, &adopt);
            }
            Step::Whole => {
                let Rebuild { copied, has_corrupt_pages, .. } = rebuild;
                self.commit(turn, Commit::Whole { floor: self.floor(), copied, has_corrupt_pages });
            }
            Step::Opening(_) | Step::Copying(_) | Step::Reading | Step::Sealing => {}
        }
        self.rebuild = Some(rebuild);
    }

    /// Whether the target keeps its pages on a disk, and may take the place of a member that is present.
    fn must_read_back(&self, is_disk_memory: bool) -> bool {
        let mut members = self.replicas.iter().filter(|it| it.whole);
        match self.durable() {
            true => members.count() >= self.assignment.row.replicas.into(),
            false => is_disk_memory && members.any(|it| it.is_on_disk),
        }
    }

    /// Whether a live blade other than the `target` has kept an earlier copy.
    fn has_other_former(&self, target: Incarnation) -> bool {
        let mut others = self.assignment.blades.iter().filter(|it| it.holder.is_some() && it.part != target.part);
        others.any(|it| self.assignment.row.former.contains(&it.part))
    }

    pub(super) fn target_read(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, findings: Findings) {
        let Some(rebuild) = self.rebuild.as_mut().filter(|it| it.step == Step::Reading) else { return };
        rebuild.is_read = findings.lacking.is_empty();
        rebuild.has_corrupt_pages = !rebuild.is_read;
        rebuild.step = Step::Resting(if rebuild.is_read { turn.now } else { turn.now + REREAD_DELAY });
        rebuild.unread = Some(findings).filter(|_| !rebuild.is_read);
        self.drive_rebuild(turn);
    }

    /// Makes the target partial, if it has been left whole. This precedes every record that it gets.
    #[inline]
    pub(super) fn touch_rebuild_target(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let Some(rebuild) = self.rebuild.as_mut().filter(|it| it.is_untouched) else { return };
        // The target confirms this in the same way as a chunk.
        (rebuild.is_untouched, rebuild.imports) = (false, rebuild.imports + 1);
        let (target, call, seq) = (rebuild.rebuild_target, rebuild.call, self.stream.sequenced);
        let (pedigree, retry_table) = (self.stub(Form::Partial), self.retry_table.clone());
        let is_expendable = !self.durable() || self.assignment.row.expendable == Some(target);
        // A mirror that returns needs the room that its fellow uses. A snapshot's new copy shares no page, and so needs more.
        let row = &self.assignment.row;
        let is_returning = row.has_member(target.part) || row.former.contains(&target.part);
        let leaves_reserve = !is_returning || self.assignment.is_read_only;
        self.say(turn, target, &ToBlade::Build { call, pedigree, seq, retry_table, is_expendable, leaves_reserve });
    }

    /// Makes the target a replica, if the copy that it has may be overwritten.
    fn target_opened(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        mut rebuild: Rebuild,
        link: LinkId,
        copy: &Pedigree,
    ) {
        let target = rebuild.rebuild_target;
        let name = self.name_of(target).to_owned();
        if !self.may_replace(turn, &name, copy) {
            return;
        }
        let history = self.history();
        let seq = history.parting(copy.history()).filter(|_| self.durable() && copy.form == Form::Whole);
        let is_current =
            seq.is_some() && last_write(&copy.lineage, copy.position) == last_write(history.terms, history.end);
        if !is_current && self.assignment.row.members.iter().any(|member| member.part == target.part) {
            return self.rebuild = Some(Rebuild { step: Step::Dropping, ..rebuild });
        }
        let everything = 0..self.assignment.row.pages;
        rebuild.parting =
            seq.map(|seq| Parting { seq, unchanged: Vec::from_iter((seq == copy.position.seq).then_some(everything)) });
        if let Some(seq) = seq.filter(|seq| *seq < copy.position.seq) {
            turn.io.say(link, &ToBlade::Unchanged { call: rebuild.call, seq });
        }
        // The earlier writes reach the target with the chunks, and are synced in the `Sealing` step.
        let start_seq = self.stream.sequenced;
        self.replicas.push(self.replica_at(start_seq, target, link, false));
        let (step, next) = (Step::Resting(turn.now), 0..0);
        let (imports, copied, has_corrupt_pages, is_untouched) = (0, 0, false, true);
        self.rebuild = Some(Rebuild {
            is_current,
            is_untouched,
            imports,
            copied,
            has_corrupt_pages,
            is_read: false,
            unread: None,
            start_seq,
            next,
            step,
            ..rebuild
        });
        if !self.durable() {
            self.start_copier(turn, target);
        }
        if !is_current {
            self.touch_rebuild_target(turn);
        }
    }

    pub(super) fn rebuild_answered(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, answer: FromBlade<'_>) {
        let Some(mut rebuild) = self.rebuild.take() else { return };
        match (rebuild.step, answer) {
            (Step::Opening(_), ref answer) if self.keeps_old_copy(turn, rebuild.rebuild_target, answer) => {
                rebuild.step = Step::Idle(turn.now + RETRY_DELAY);
            }
            (Step::Opening(link), FromBlade::Opened { pedigree, .. }) => {
                self.target_opened(turn, rebuild, link, &pedigree);
                return if self.serving() {
                    self.drive_rebuild(turn)
                };
            }
            (_, FromBlade::Unchanged { pages, .. }) if let Some(parting) = &mut rebuild.parting => {
                parting.unchanged = pages
            }
            (Step::Sealing, FromBlade::Done { .. }) => rebuild.step = Step::Whole,
            (Step::Resting(_) | Step::Copying(_) | Step::Reading, FromBlade::Done { .. }) => {
                rebuild.imports = rebuild.imports.saturating_sub(1);
                turn.shared.throttle.chunk_imported(turn.now, rebuild.pages);
            }
            _ => {}
        }
        self.rebuild = Some(rebuild);
        self.drive_rebuild(turn);
    }

    /// Gives the rebuild target what a member has exported of the current chunk.
    pub(super) fn pass_chunk_on(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, patch: Patch<'_>) {
        let Some(rebuild) = self.rebuild.as_mut() else { return };
        rebuild.pages = patch.pages.len().try_into().unwrap_or(u32::MAX);
        rebuild.imports += 1;
        rebuild.copied = rebuild.copied.saturating_add(rebuild.pages);
        let (rebuild_target, call) = (rebuild.rebuild_target, rebuild.call);
        let link = self.replica(rebuild_target).expect("a job ends when its replica leaves").link;
        turn.io.say_with(link, &ToBlade::Import { call, built: 0, patch: Patch { data: &[], ..patch } }, patch.data);
    }

    /// Ends the current chunk. The `next` one starts when the rebuild rate allows.
    pub(super) fn chunk_copied(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, next: Range<u32>) {
        let Some(rebuild @ &mut Rebuild { step: Step::Copying(began), .. }) = self.rebuild.as_mut() else { return };
        let bytes = u64::from(rebuild.pages) * PAGE_SIZE as u64;
        let nanos = bytes * 1_000_000_000 / self.assignment.row.rebuild_rate.max(1);
        rebuild.next = next;
        rebuild.step = Step::Resting(began + Duration::from_nanos(nanos));
        // Waiting requests start first. A wide discard overlaps every chunk, and would never find the lock free.
        if self.backlog.is_empty() { self.drive_rebuild(turn) } else { turn.wake_at(turn.now, self.id) }
    }
}
