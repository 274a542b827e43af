//! Building a new copy while the group serves.
//!
//! The rebuild target joins at a start_seq in the sequence, with the retry table as of that start_seq, and from there every write waits
//! for it too. The older pages follow in chunks, at the pipeline's [throttle](crate::pipeline::throttle). It answers
//! no read until the controller has committed it as whole, and until then it keeps term zero, so that its disk can
//! never pass for a copy. Any stop starts it again.

use super::transfer::{Job, Purpose};
use super::{Group, Replica};
use crate::mail::{Commit, Mail};
use crate::pipeline::Turn;
use fatewire_wire::blade::{Call, FromBlade, Patch, ToBlade};
use fatewire_wire::{Incarnation, Io, LinkId, PAGE_SIZE, Position, Time};
use std::ops::Range;
use std::time::Duration;

/// How long to leave a rebuild target alone after its link has failed.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// How soon to look again while the last step waits for a lagging member.
const LAG_POLL: Duration = Duration::from_millis(1);

/// Chunks that the rebuild target may owe a confirmation for. It holds those back while it is short of memory to take more.
const IMPORTS_MAX: u8 = 2;

/// Beside tenants, a chunk is cut into this many, and one is under way at a time. A request may wait for a whole one.
const PIECES: u32 = 3;

/// Blades that never answer sooner than this are on another host. Their work costs the tenants here no core, and pieces
/// would only add round trips.
const FAR: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// Not a replica yet. It is asked to open at this time.
    Idle(Time),
    Opening(LinkId),
    /// A replica. Its next chunk starts at this time.
    Resting(Time),
    /// A chunk has been under way since this time.
    Copying(Time),
    /// It has every page, and is taking the group's term.
    Sealing,
    Whole,
}

pub struct Rebuild {
    pub rebuild_target: Incarnation,
    pub call: Call,
    /// The next chunk. All before it has been copied.
    pub next: Range<u32>,
    /// Chunks that the rebuild target has yet to confirm.
    imports: u8,
    /// The pages in the last chunk.
    pages: u32,
    /// The pages of data in all chunks so far.
    copied: u32,
    /// The least time that a chunk has taken to export.
    quickest: Duration,
    start_seq: u64,
    step: Step,
}

impl Group {
    fn adopt(&self, call: Call, term: u64) -> ToBlade<'static> {
        let position = Position { term, seq: self.stream.sequenced };
        ToBlade::Adopt { call, position, retry_table: self.retry_table.clone(), patch: Patch::default() }
    }

    /// After a change to the row: the rebuild target may have become a member, or have been given up.
    pub(super) fn follow_rebuild_target(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let row = &self.assignment.row;
        let Some(rebuild) = self.rebuild.take_if(|rebuild| row.rebuild_target != Some(rebuild.rebuild_target)) else {
            return;
        };
        if rebuild.step == Step::Whole && row.members.contains(&rebuild.rebuild_target) {
            self.replicas.iter_mut().for_each(|replica| replica.whole = true);
        } else {
            self.drop_rebuild_target(turn);
        }
    }

    fn drop_rebuild_target(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        self.replicas.retain(|replica| replica.whole);
        self.transfers.cancel_rebuild();
        self.next_transfer(turn);
    }

    /// Carries on without a rebuild target whose link has failed, unless it may already be a member. Says whether it did.
    pub(super) fn lost_rebuild_target(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, incarnation: Incarnation) -> bool {
        let rebuild = self
            .rebuild
            .as_mut()
            .filter(|rebuild| rebuild.rebuild_target == incarnation && rebuild.step != Step::Whole);
        let Some(rebuild) = rebuild else { return false };
        rebuild.step = Step::Idle(turn.now + RETRY_DELAY);
        turn.wake_at(turn.now + RETRY_DELAY, self.id);
        // A visit at once restarts whatever waited in the backlog for the rebuild target's range lock.
        turn.wake_at(turn.now, self.id);
        self.drop_rebuild_target(turn);
        self.advance(turn);
        true
    }

    /// Takes the next step that is due, if the row names a rebuild target.
    pub(super) fn drive_rebuild(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let Some(holder) = self.assignment.rebuild_target.clone() else { return };
        // A returning disk is overwritten, so first the controller must have stopped counting on it.
        if !self.settled(turn) {
            return;
        }
        let mut rebuild = self.rebuild.take().unwrap_or_else(|| Rebuild {
            rebuild_target: holder.incarnation,
            call: turn.call(self.id),
            next: 0..0,
            imports: 0,
            pages: 0,
            copied: 0,
            quickest: Duration::MAX,
            start_seq: 0,
            step: Step::Idle(turn.now),
        });
        let throttle = &mut turn.shared.throttle;
        let in_pieces = throttle.has_tenants(turn.now) && rebuild.quickest < FAR && !self.durable();
        let (start, next_chunk) = (throttle.start(), throttle.next_chunk().max(turn.shared.tables.rebuilds_resume()));
        match rebuild.step {
            Step::Idle(at) if at.max(start) > turn.now => turn.wake_at(at.max(start), self.id),
            Step::Idle(_) => {
                rebuild.call = turn.call(self.id);
                rebuild.step = Step::Opening(self.ask_to_open(turn, &holder, rebuild.call));
            }
            Step::Resting(at) if at > turn.now => turn.wake_at(at, self.id),
            Step::Resting(_) if rebuild.imports >= if in_pieces { 1 } else { IMPORTS_MAX } => {}
            Step::Resting(_) if rebuild.next.start < self.assignment.row.pages && next_chunk > turn.now => {
                turn.wake_at(next_chunk, self.id);
            }
            Step::Resting(_) if rebuild.next.start < self.assignment.row.pages => {
                let source =
                    self.replicas.iter().filter(|replica| replica.whole).max_by_key(|it| it.punctuality.health);
                let source = source.expect("a group serves from a member");
                let mut range = rebuild.next.clone();
                // The last chunk may be a long run of holes, which is not worth cutting.
                if in_pieces && range.end < self.assignment.row.pages {
                    range.end = range.start + range.end.saturating_sub(range.start).div_ceil(PIECES);
                    throttle.piece_started(turn.now);
                }
                rebuild.step = Step::Copying(turn.now);
                self.transfer(
                    turn,
                    Job { from: source.incarnation, to: holder.incarnation, range, purpose: Purpose::Chunk },
                );
            }
            Step::Resting(_) if rebuild.imports > 0 => {}
            // The rebuild target's tail starts at the start_seq, so it could not level a member that is still short of that.
            Step::Resting(_) if self.stream.confirmed < rebuild.start_seq => turn.wake_at(turn.now + LAG_POLL, self.id),
            Step::Resting(_) => {
                rebuild.call = turn.call(self.id);
                rebuild.step = Step::Sealing;
                self.say(turn, holder.incarnation, &self.adopt(rebuild.call, self.term));
            }
            Step::Whole => self.commit(turn, Commit::Whole { floor: self.floor(), copied: rebuild.copied }),
            Step::Opening(_) | Step::Copying(_) | Step::Sealing => {}
        }
        self.rebuild = Some(rebuild);
    }

    pub(super) fn rebuild_answered(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, answer: &FromBlade<'_>) {
        let Some(mut rebuild) = self.rebuild.take() else { return };
        match (rebuild.step, answer) {
            (Step::Opening(link), FromBlade::Opened { .. }) => {
                turn.io.say(link, &self.adopt(rebuild.call, 0));
                // That is confirmed like a chunk.
                (rebuild.imports, rebuild.copied) = (1, 0);
                // Writes before the start_seq reach it with the copy, and are on its disk once it is sealed.
                let start_seq = self.stream.sequenced;
                self.replicas.push(Replica::at(start_seq, rebuild.rebuild_target, link, false));
                (rebuild.start_seq, rebuild.next, rebuild.step) = (start_seq, 0..0, Step::Resting(turn.now));
            }
            (Step::Sealing, FromBlade::Done { .. }) => rebuild.step = Step::Whole,
            (Step::Resting(_) | Step::Copying(_), FromBlade::Done { .. }) => {
                rebuild.imports = rebuild.imports.saturating_sub(1);
                turn.shared.throttle.chunk_imported(turn.now, rebuild.pages);
            }
            _ => {}
        }
        self.rebuild = Some(rebuild);
        self.drive_rebuild(turn);
    }

    /// Gives the rebuild target a chunk that a member has exported.
    pub(super) fn pass_chunk_on(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, patch: Patch<'_>, next: Range<u32>) {
        let Some(rebuild @ &mut Rebuild { step: Step::Copying(began), .. }) = self.rebuild.as_mut() else { return };
        let nanos = (patch.pages.len() * PAGE_SIZE) as u64 * 1_000_000_000 / self.assignment.row.rebuild_rate.max(1);
        rebuild.quickest = rebuild.quickest.min(turn.now.since(began));
        rebuild.pages = patch.pages.len().try_into().unwrap_or(u32::MAX);
        (rebuild.next, rebuild.step) = (next, Step::Resting(began + Duration::from_nanos(nanos)));
        rebuild.imports += 1;
        rebuild.copied = rebuild.copied.saturating_add(rebuild.pages);
        let (rebuild_target, call) = (rebuild.rebuild_target, rebuild.call);
        let link = self.replica(rebuild_target).expect("a job ends when its replica leaves").link;
        turn.io.say_with(link, &ToBlade::Import { call, patch: Patch { data: &[], ..patch } }, patch.data);
        self.drive_rebuild(turn);
    }
}
