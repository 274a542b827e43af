//! Making a volume's writes durable: for a task that asks, and for one that has left.

use super::Group;
use crate::mail::{Commit, Mail, Message};
use crate::pipeline::batch::Body;
use crate::pipeline::{Caller, Turn};
use fatewire_wire::blade::{SeqPoint, Tag};
use fatewire_wire::{Io, Position, Version, page};
use zerocopy::IntoBytes;

/// What is known of the disks of members that are away.
#[derive(Clone, Copy, Default)]
pub enum Absentees {
    /// They have been away for all of this switch epoch, and may have more or less than the others.
    #[default]
    Unknown,
    Level,
    Behind,
}

impl Group {
    /// Notes, as the group stops, how it would leave a member that does not come back.
    pub(super) fn note_absentees(&mut self) {
        if self.is_complete() {
            let level = self.stream.flushed == self.stream.sequenced;
            self.absentees = if level { Absentees::Level } else { Absentees::Behind };
        }
    }

    pub(super) fn flush(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, caller: Caller) {
        turn.shared.counters.flushes += 1;
        if !self.durable() {
            return turn.acknowledge(&caller, page::Watermark::default(), Body::Own(&[]));
        }
        self.stream.flushes.push_back((self.stream.confirmed, caller));
        self.sync(turn, self.stream.confirmed);
    }

    /// Flushes all that mappings which ended by `version` can have been told, and then tells the supervisor.
    pub fn flush_departed(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, version: Version) {
        self.departed = Some((version, self.stream.sequenced));
        if self.serving() {
            self.sync(turn, self.stream.sequenced);
        }
    }

    /// Has the replicas sync at least this much.
    fn sync(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, seq: u64) {
        let stream = &mut self.stream;
        if stream.syncing < seq {
            stream.syncing = stream.sequenced;
            let sync = SeqPoint { tag: Tag::Sync, group: self.id.0.into(), seq: stream.syncing.into() };
            self.replicas.iter().for_each(|replica| turn.io.send(replica.link, sync.as_bytes(), &[]));
        }
        self.advance(turn);
    }

    /// Answers those who wait for no more than every replica has now `synced`.
    pub(super) fn synced(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, synced: u64) {
        let flushed = self.stream.flushed.max(synced);
        self.stream.flushed = flushed;
        if self.stream.flushes.front().is_some_and(|(seq, _)| *seq <= flushed) && self.settled(turn) {
            self.stalled_rounds = 0;
            while let Some((_, caller)) = self.stream.flushes.pop_front_if(|(seq, _)| *seq <= flushed) {
                turn.acknowledge(&caller, page::Watermark::default(), Body::Own(&[]));
            }
        }
        let Some((version, _)) = self.departed.filter(|(_, seq)| *seq <= flushed) else { return };
        // Nobody waits for this one, so it gives up on no disk that may be as good as the others.
        let done = match self.absentees {
            Absentees::Unknown => self.is_complete(),
            Absentees::Level => true,
            Absentees::Behind => self.settled(turn),
        };
        if done {
            self.departed = None;
            turn.tell(Message::Flushed(self.id, version));
        }
    }

    /// Whether every member of the row is a replica.
    pub(super) fn is_complete(&self) -> bool {
        self.assignment.row.members.iter().all(|member| self.replica(*member).is_some())
    }

    /// The same, and if not, this asks for the absent ones to be dropped: until then the controller counts on their
    /// disks to hold every acknowledged flush.
    pub(super) fn settled(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) -> bool {
        let settled = self.is_complete();
        if !settled {
            let members = self.intact().map(|holder| holder.incarnation).collect();
            self.commit(turn, Commit::Settle { members, floor: self.floor(), exposed: None });
        }
        settled
    }

    /// What every replica has on disk.
    pub(super) fn floor(&self) -> Position {
        Position { term: self.term, seq: self.stream.flushed }
    }
}
