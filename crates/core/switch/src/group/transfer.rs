//! Copies a range of pages from one replica to another, while the group serves.
//!
//! The export and the import travel on the same links as the writes, and the group sequences no write to the range
//! between the two. For those pages, both therefore happen at the same point in the sequence, so a transfer never
//! overwrites a newer write.

use super::Group;
use crate::mail::Mail;
use crate::pipeline::Turn;
use fatewire_wire::blade::{Call, FromBlade, ToBlade};
use fatewire_wire::{Incarnation, Io};
use std::collections::VecDeque;
use std::ops::Range;

/// The most repairs that may be queued. Any more are dropped, and the next read or scrub of the page requests its
/// repair again.
const REPAIRS_MAX: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    pub from: Incarnation,
    pub to: Incarnation,
    pub range: Range<u32>,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Repair,
    /// A chunk of a rebuild.
    Chunk,
    /// A chunk that is exported a second time, after the other members have been asked to repair its corrupt pages at
    /// the source.
    MendedChunk,
}

impl Job {
    fn repair(page: u32, good: Incarnation, bad: Incarnation) -> Self {
        Self { from: good, to: bad, range: page..page + 1, purpose: Purpose::Repair }
    }

    fn rebuilds(&self) -> bool {
        self.purpose != Purpose::Repair
    }
}

struct Running {
    job: Job,
    call: Call,
    /// Whether a repair's import has been sent. A rebuild tracks its imports itself, so that its next export need not
    /// wait for them.
    imported: bool,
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
        let locked = self.running.as_ref().filter(|running| !running.imported).map(|running| &running.job.range);
        locked.is_some_and(|locked| locked.start < pages.end && pages.start < locked.end)
    }

    pub fn involves(&self, incarnation: Incarnation) -> bool {
        self.running.as_ref().is_some_and(|running| [running.job.from, running.job.to].contains(&incarnation))
    }

    /// Drops the jobs of a rebuild.
    pub fn cancel_rebuild(&mut self) {
        self.running.take_if(|running| running.job.rebuilds());
        self.queue.retain(|job| !job.rebuilds());
    }
}

impl Group {
    /// Rewrites a page that failed its checksum on `bad`.
    pub(super) fn repair(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        page: u32,
        good: Incarnation,
        bad: Incarnation,
    ) {
        let job = Job::repair(page, good, bad);
        if self.transfers.queue.len() < REPAIRS_MAX && !self.transfers.queue.contains(&job) {
            tracing::warn!(group = %self.id, page, blade = self.name_of(bad), "repairing a corrupt page from its mirror");
            self.transfer(turn, job);
        }
    }

    /// Repairs the `corrupt` pages of a chunk's source from the other members, and then exports the chunk again. This
    /// must happen before the rebuild ends, because the member with the only good image may be the one that the target
    /// replaces.
    fn mend_source(&mut self, chunk: Job, corrupt: &[u32]) {
        for other in self.replicas.iter().filter(|replica| replica.whole && replica.incarnation != chunk.from) {
            let repair = |&page| Job::repair(page, other.incarnation, chunk.from);
            self.transfers.queue.extend(corrupt.iter().map(repair));
        }
        self.transfers.queue.push_back(Job { purpose: Purpose::MendedChunk, ..chunk });
    }

    pub(super) fn transfer(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, job: Job) {
        self.transfers.queue.push_back(job);
        self.next_transfer(turn);
    }

    pub(super) fn next_transfer(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        if self.transfers.running.is_some() {
            return;
        }
        let Some(job) = self.transfers.queue.pop_front() else { return self.drive_scrub(turn) };
        let (call, range) = (turn.call(self.id), job.range.clone());
        // A returning disk may already have most of the pages, so the target sends its digests first and gets only the
        // pages that differ.
        if job.rebuilds() && self.durable() {
            self.say(turn, job.to, &ToBlade::Digest { call, range });
        } else {
            self.say(turn, job.from, &ToBlade::Export { call, range, have: Vec::new() });
        }
        self.transfers.running = Some(Running { job, call, imported: false });
    }

    pub(super) fn say(&self, turn: &mut Turn<'_, impl Io<Mail>>, to: Incarnation, message: &ToBlade<'_>) {
        turn.io.say(self.replica(to).expect("a job ends when its replica leaves").link, message);
    }

    pub(super) fn transfer_answered(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, answer: FromBlade<'_>) {
        let Some(Running { job, call, imported }) = self.transfers.running.take() else { return };
        self.stalled_rounds = 0;
        match (answer, imported) {
            (FromBlade::Digests { digests, .. }, false) => {
                self.say(turn, job.from, &ToBlade::Export { call, range: job.range.clone(), have: digests });
                self.transfers.running = Some(Running { job, call, imported });
            }
            (FromBlade::Patch { patch, .. }, false) if job.purpose == Purpose::Chunk && !patch.corrupt.is_empty() => {
                self.mend_source(job, &patch.corrupt);
                self.next_transfer(turn);
            }
            (FromBlade::Patch { end, next_end, mut patch, .. }, false) => {
                turn.shared.counters.copied += patch.pages.len() as u64;
                if job.rebuilds() {
                    self.pass_chunk_on(turn, patch, end..next_end);
                    return self.next_transfer(turn);
                }
                // If the source's page is corrupt too, leave the target's page alone, because another repair may have
                // just fixed it.
                patch.corrupt.clear();
                self.say(turn, job.to, &ToBlade::Import { call, patch });
                self.transfers.running = Some(Running { job, call, imported: true });
            }
            (FromBlade::Done { .. }, true) => self.next_transfer(turn),
            _ => self.transfers.running = Some(Running { job, call, imported }),
        }
    }
}
