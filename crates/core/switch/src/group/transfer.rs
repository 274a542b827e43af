//! Copies a range of pages to one replica from the others, while the group serves.
//!
//! The exports and the imports travel on the same links as the writes, and the group sequences no write to the range
//! between them. For those pages, all therefore happen at the same point in the sequence, so a transfer never
//! overwrites a newer write.
//!
//! Pages that one source cannot read are asked of the next. Only a rebuild passes on that a page is corrupt, and only
//! if no source can read it and the target does not hold the right image already.

use super::Group;
use crate::mail::Mail;
use crate::pipeline::Turn;
use fatewire_wire::blade::{CHUNK_PAGES, Call, CorruptPage, Digest, FromBlade, Patch, ToBlade};
use fatewire_wire::{Incarnation, Io};
use std::collections::VecDeque;
use std::ops::Range;

/// The most repairs that may be queued. Any more are dropped, until their pages are [read again](super::flaws).
const REPAIRS_MAX: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    pub to: Incarnation,
    pub range: Range<u32>,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Repair,
    /// A chunk of a rebuild.
    Chunk,
}

struct Running {
    job: Job,
    call: Call,
    /// The replicas that may still be asked. The last one has been, or is about to be. The list is empty once the last
    /// import has been sent.
    sources: Vec<Incarnation>,
    /// The digests of what the target holds.
    have: Vec<Digest>,
    /// The pages that no source has supplied so far. It is `None` until the first has answered.
    unread: Option<Vec<CorruptPage>>,
    /// Where the following chunk should end.
    next_end: u32,
    /// A repair's unconfirmed imports. A rebuild tracks its imports itself, so that its next export need not wait for
    /// them.
    imports: usize,
}

impl Running {
    fn involves(&self, incarnation: Incarnation) -> bool {
        self.job.to == incarnation || self.sources.last() == Some(&incarnation)
    }
}

/// A group's transfers, which run one at a time.
#[derive(Default)]
pub struct Transfers {
    running: Option<Running>,
    queue: VecDeque<Job>,
}

impl Transfers {
    pub fn call(&self) -> Option<Call> {
        self.running.as_ref().map(|running| running.call)
    }

    /// Whether a write to these pages must wait.
    pub fn locks(&self, pages: Range<u32>) -> bool {
        let locked = self.running.as_ref().filter(|it| !it.sources.is_empty()).map(|running| &running.job.range);
        locked.is_some_and(|locked| locked.start < pages.end && pages.start < locked.end)
    }

    pub fn involves(&self, incarnation: Incarnation) -> bool {
        self.running.as_ref().is_some_and(|running| running.involves(incarnation))
    }

    /// Drops the jobs for a rebuild target that has left. A repair that might have read from it starts again.
    pub fn forget(&mut self, target: Incarnation) {
        if let Some(running) = self.running.take_if(|it| it.job.to == target || it.sources.contains(&target)) {
            self.queue.push_front(running.job);
        }
        self.queue.retain(|job| job.to != target);
    }

    /// Queues the repair of a page. Neighbouring pages share a job, because each job costs a sync. Returns whether this
    /// took a new job.
    fn queue_repair(&mut self, page: u32, to: Incarnation) -> bool {
        let mut repairs = self.queue.iter_mut().filter(|job| job.to == to && job.purpose == Purpose::Repair);
        let takes = |it: &Range<u32>| it.contains(&page) || it.end == page && it.len() < CHUNK_PAGES;
        if let Some(job) = repairs.rfind(|job| takes(&job.range)) {
            job.range.end = job.range.end.max(page + 1);
            return false;
        }
        let has_room = self.queue.len() < REPAIRS_MAX;
        self.queue.extend(has_room.then_some(Job { to, range: page..page + 1, purpose: Purpose::Repair }));
        has_room
    }
}

impl Group {
    /// Queues the rewriting of a page that failed its checksum on `bad`. [`Self::next_transfer`] starts it, and it is read back later.
    pub(super) fn repair(&mut self, page: u32, bad: Incarnation) {
        self.flaws.suspect(page..page + 1);
        self.queue_repair(page, bad);
    }

    pub(super) fn queue_repair(&mut self, page: u32, bad: Incarnation) {
        if self.replica(bad).is_some() && self.transfers.queue_repair(page, bad) {
            tracing::warn!(group = %self.id, page, blade = self.name_of(bad), "repairing a corrupt page from its mirror");
        }
    }

    pub(super) fn transfer(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, job: Job) {
        self.transfers.queue.push_back(job);
        self.next_transfer(turn);
    }

    /// The replicas that hold the job's pages, with the best source last. The rebuild target counts for the pages that
    /// it has been given, since it may have kept an image that no member can read.
    fn sources(&self, job: &Job) -> Vec<Incarnation> {
        let is_copied = self.rebuild.as_ref().is_some_and(|it| it.is_current || job.range.end <= it.next.start);
        let mut sources: Vec<_> =
            self.replicas.iter().filter(|it| it.incarnation != job.to && (it.whole || is_copied)).collect();
        sources.sort_by_key(|it| (it.whole, it.punctuality.health));
        sources.into_iter().map(|it| it.incarnation).collect()
    }

    pub(super) fn next_transfer(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        while self.transfers.running.is_none() {
            let Some(job) = self.transfers.queue.pop_front() else { return self.drive_passes(turn) };
            let (call, range, sources) = (turn.call(self.id), job.range.clone(), self.sources(&job));
            let Some(&source) = sources.last() else { continue };
            // A returning disk may already have most of the pages, so the target sends its digests first and gets only
            // the pages that differ.
            if job.purpose == Purpose::Chunk {
                self.say(turn, job.to, &ToBlade::Digest { call, range });
            } else {
                self.say(turn, source, &ToBlade::Export { call, range, have: Vec::new() });
            }
            self.transfers.running =
                Some(Running { job, call, sources, have: Vec::new(), unread: None, next_end: 0, imports: 0 });
        }
    }

    pub(super) fn say(&self, turn: &mut Turn<'_, impl Io<Mail>>, to: Incarnation, message: &ToBlade<'_>) {
        turn.io.say(self.replica(to).expect("a job ends when its replica leaves").link, message);
    }

    pub(super) fn transfer_answered(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        from: Incarnation,
        answer: FromBlade<'_>,
    ) {
        let Some(mut running) = self.transfers.running.take() else { return };
        self.stalled_rounds = 0;
        self.passes_progressed();
        match answer {
            FromBlade::Digests { end, digests, .. } if !running.sources.is_empty() => {
                // Beyond `end`, the target may hold good images of which it has not told.
                running.job.range.end = running.job.range.end.min(end);
                running.have = digests;
                self.export(turn, &running, running.job.range.clone());
            }
            FromBlade::Patch { end, next_end, patch, .. } if running.sources.last() == Some(&from) => {
                if running.unread.is_none() {
                    running.next_end = next_end;
                }
                self.exported(turn, &mut running, from, end, patch);
            }
            FromBlade::Done { .. } | FromBlade::NoRoom { .. } => running.imports = running.imports.saturating_sub(1),
            _ => {}
        }
        if !running.sources.is_empty() || running.imports > 0 {
            self.transfers.running = Some(running);
            return;
        }
        if running.job.purpose == Purpose::Chunk {
            self.chunk_copied(turn, running.job.range.end..running.next_end);
        }
        self.next_transfer(turn);
    }

    fn export(&self, turn: &mut Turn<'_, impl Io<Mail>>, running: &Running, range: Range<u32>) {
        let source = *running.sources.last().expect("the caller has checked");
        self.say(turn, source, &ToBlade::Export { call: running.call, range, have: running.have.clone() });
    }

    /// Gives the target what a source has exported up to `end`, and asks the next source for what that one lacked.
    fn exported(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        running: &mut Running,
        from: Incarnation,
        end: u32,
        mut patch: Patch<'_>,
    ) {
        turn.shared.counters.copied += patch.pages.len() as u64;
        let (is_chunk, mut unread) = (running.job.purpose == Purpose::Chunk, std::mem::take(&mut patch.corrupt));
        for corrupt in unread.iter().filter(|_| is_chunk) {
            self.repair(corrupt.page, from);
        }
        // A source stops early once it has filled a chunk, or if its disk is slow. The job then ends there too.
        if running.unread.as_ref().is_none_or(|earlier| earlier.last().is_some_and(|last| end <= last.page)) {
            if !is_chunk && end < running.job.range.end {
                self.transfers.queue.push_front(Job { range: end..running.job.range.end, ..running.job });
            }
            running.job.range.end = end;
        }
        if let Some(earlier) = &running.unread {
            unread.retain_mut(|it| {
                let same = earlier.iter().find(|other| other.page == it.page);
                it.sum = it.sum.or(same.and_then(|same| same.sum));
                it.unchanged_since = it.unchanged_since.into_iter().chain(same.and_then(|it| it.unchanged_since)).min();
                same.is_some()
            });
        }
        unread.retain(|it| !it.is_good_in(&running.have));
        running.sources.pop();
        match (unread.first(), unread.last()) {
            (Some(first), Some(last)) if !running.sources.is_empty() => {
                self.export(turn, running, first.page..last.page + 1);
            }
            _ => running.sources.clear(),
        }
        if is_chunk {
            let mut corrupt = if running.sources.is_empty() { unread.clone() } else { Vec::new() };
            if let Some(rebuild) = &mut self.rebuild {
                // A page that the target can read and has missed no write to is right, even if no checksum is left to show it.
                let is_current =
                    |it: &CorruptPage| rebuild.is_current || rebuild.parting.as_ref().is_some_and(|at| at.spares(it));
                corrupt.retain(|it| !is_current(it) || running.have.contains(&(it.page, None)));
                rebuild.has_corrupt_pages |= !corrupt.is_empty();
                corrupt.retain(|_| !rebuild.is_current);
            }
            self.pass_chunk_on(turn, Patch { corrupt, ..patch });
        } else {
            running.imports += 1;
            if running.sources.is_empty() {
                self.repair_failed(&unread);
            }
            self.say(turn, running.job.to, &ToBlade::Import { call: running.call, built: 0, patch });
        }
        running.unread = Some(unread);
    }
}
