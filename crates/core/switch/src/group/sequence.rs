//! The page path of a group that serves.
//!
//! A write gets the next sequence number, goes to every replica, and is acknowledged once all have applied it.
//! A read goes to one member, and its answer is released once every earlier write to its page is on all replicas,
//! so no one sees a value that a failure could take back.
//!
//! A read of a page that is already being fetched shares that answer, unless the page has been written since. Even an
//! unconfirmed write counts: its task may have been declared dead, and nothing of a dead task may appear later.
//!
//! A write that meets another task's unconfirmed write of the whole page is *absorbed*. No one can have seen that other
//! write yet, so this one counts as having come just before it, and only its retry record goes to the replicas. The
//! record follows the other write in the sequence, so no replica has it without the page. A hot page so costs one
//! write and one fetch for each round trip, however many tasks use it.

use super::lateness::Health;
use super::{Group, Replica, Served};
use crate::Map;
use crate::mail::Mail;
use crate::pipeline::batch::Body;
use crate::pipeline::scheduler::{Channel, Direction};
use crate::pipeline::{Caller, Turn};
use crate::tables::{Access, Tables, TaskKey};
use fatewire_wire::blade::{Apply, Fetch, Fetched, GROUP_WINDOW, SeqPoint, Tag};
use fatewire_wire::page::{self, Op, Request, Status};

use fatewire_wire::{Incarnation, Io, MapId, PAGE_SIZE, PortId};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use zerocopy::IntoBytes;

struct Write {
    caller: Caller,
    seq: u64,
    page: u32,
    /// It replaces all of the page.
    whole: bool,
    absorbed: bool,
}

/// Those who get one answer. Nearly always there is one, and that takes no allocation.
struct Audience {
    first: Caller,
    others: Vec<Caller>,
}

impl Audience {
    fn of(first: Caller) -> Self {
        Self { first, others: Vec::new() }
    }

    fn iter(&self) -> impl Iterator<Item = &Caller> {
        std::iter::once(&self.first).chain(&self.others)
    }

    fn acknowledge(&self, turn: &mut Turn<'_, impl Io<Mail>>, watermark: page::Watermark, body: &[u8]) {
        if self.others.is_empty() {
            return turn.acknowledge(&self.first, watermark, Body::Own(body));
        }
        let common = body.into();
        for caller in self.iter() {
            turn.acknowledge(caller, watermark, Body::Common(&common));
        }
    }
}

struct Read {
    audience: Audience,
    fetch: Fetch,
    /// The replica that was asked, and how much it will have applied by the time it answers.
    asked: Incarnation,
    sequenced: u64,
    /// That replica is late, so others have been asked under the same ticket. The first answer counts.
    is_hedged: bool,
    /// The answer waits until this much is confirmed.
    barrier: u64,
    /// Replicas that found the page corrupt.
    corrupt: Vec<Incarnation>,
}

/// A group's sequence, and the requests in flight on it.
#[derive(Default)]
pub struct Stream {
    pub sequenced: u64,
    /// Every replica has applied this much.
    pub confirmed: u64,
    /// Every replica has this much on disk.
    pub flushed: u64,
    /// The replicas have been asked to sync this much.
    pub syncing: u64,
    writes: VecDeque<Write>,
    /// How many of those are absorbed.
    absorbed: usize,
    /// The last unconfirmed write to each page.
    dirty: Map<u32, u64>,
    last_discard: u64,
    reads: Map<u64, Read>,
    /// For each page, the ticket of a read in flight that no write has overtaken.
    fetching: Map<u32, u64>,
    /// Answers, each with the sequence number that must be confirmed first.
    gated: Vec<(u64, Audience, Vec<u8>)>,
    pub flushes: VecDeque<(u64, Caller)>,
}

impl Stream {
    /// The stream of replicas that all stand at `seq`, durably.
    pub fn at(seq: u64) -> Self {
        Self { sequenced: seq, confirmed: seq, flushed: seq, syncing: seq, ..Self::default() }
    }

    /// Frees what its tables keep from busier times. Most of a full rack's groups are idle at any moment.
    pub fn trim(&mut self) {
        self.writes.shrink_to_fit();
        self.dirty.shrink_to_fit();
        self.reads.shrink_to_fit();
        self.fetching.shrink_to_fit();
        self.gated.shrink_to_fit();
    }

    /// Whether an answer comes from the replica that was asked and has the right length, if its read still waits.
    pub fn fits_read(&self, from: Incarnation, head: &Fetched, body: &[u8]) -> bool {
        self.reads.get(&head.ticket.get()).is_none_or(|read| {
            let length =
                if read.fetch.tag == Tag::Probe { read.fetch.arg.get().div_ceil(8) as usize } else { PAGE_SIZE };
            let may_be_empty = read.fetch.tag == Tag::Read;
            (read.asked == from || read.is_hedged) && (body.len() == length || may_be_empty && body.is_empty())
        })
    }

    /// The ticket of the oldest read that was first sent to this replica and has no answer.
    pub fn oldest_read_at(&self, replica: Incarnation) -> Option<u64> {
        self.reads.iter().filter(|(_, read)| read.asked == replica).map(|(ticket, _)| *ticket).min()
    }

    /// How much must be confirmed before the answer to a fetch that is sent now may be released.
    fn barrier(&self, fetch: &Fetch) -> u64 {
        match fetch.tag {
            Tag::Probe => self.sequenced,
            _ => self.last_discard.max(self.dirty.get(&fetch.page.get()).copied().unwrap_or(0)),
        }
    }

    /// Everyone who waits for an answer.
    pub fn callers(&self) -> impl Iterator<Item = &Caller> {
        (self.writes.iter().map(|write| &write.caller))
            .chain(self.reads.values().flat_map(|read| read.audience.iter()))
            .chain(self.gated.iter().flat_map(|(_, audience, _)| audience.iter()))
            .chain(self.flushes.iter().map(|(_, caller)| caller))
    }

    /// Whether a write by `task` can count as having come just before the last write to its page.
    ///
    /// That one's task must not be dead, or its write would appear after one that began later than the death.
    fn absorbs(&self, tables: &Tables, task: TaskKey, page: u32) -> bool {
        let Some(&seq) = self.dirty.get(&page).filter(|seq| **seq > self.last_discard) else { return false };
        let last = &self.writes[self.writes.partition_point(|write| write.seq < seq)];
        last.whole && last.caller.task.id != task.id && tables.access(last.caller.task) == Access::Admitted
    }

    /// What the switch must remember of this stream when the group stops.
    pub fn served(&self, last_mapping: MapId) -> Served {
        Served { confirmed: self.confirmed, flushed: self.flushed, sequenced: self.sequenced, last_mapping }
    }
}

impl Group {
    /// Whether a request for this page of the extent can start now.
    ///
    /// A volume sequences nothing while an absent member is still in its row. That member's disk may hold other writes
    /// under the next numbers, and could pass for the furthest copy.
    pub fn has_room(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, request: &Request, page: u32) -> bool {
        let writes = matches!(request.op, Op::Write | Op::Discard);
        let blocked = || self.stream.writes.len() >= GROUP_WINDOW || self.transfers.locks(page..page + request.pages());
        self.serving() && !(writes && (blocked() || self.holds_writes() || self.durable() && !self.settled(turn)))
    }

    /// Whether the request is a change that would add a retry record to the retry table.
    pub fn needs_record(&self, port: PortId, request: &Request) -> bool {
        matches!(request.op, Op::Write | Op::Discard) && !self.retry_table.has_place(port, request.slot.get())
    }

    /// Whether a request would add a page to the blades' work. One that shares a fetch or is absorbed does not.
    pub fn adds_page(&self, tables: &Tables, task: TaskKey, op: Op, page: u32) -> bool {
        match op {
            Op::Read => !self.stream.fetching.contains_key(&page),
            Op::Write => self.durable() || !self.stream.absorbs(tables, task, page),
            Op::Probe | Op::Discard => true,
            Op::Flush => false,
        }
    }

    /// Whether the group has all the pages in flight that an extent of memory may have on a shared pipeline.
    pub fn over_share(&self, turn: &mut Turn<'_, impl Io<Mail>>, direction: Direction) -> bool {
        let pages = match direction {
            Direction::Read => self.stream.reads.len(),
            Direction::Write => self.stream.writes.len() - self.stream.absorbed,
        };
        !self.durable()
            && turn.shared.scheduler.observe(turn.now, self.assignment.row.region)
            && pages >= direction.extent_share()
    }

    /// The pages that the group has on each of its channels. Answers that wait here for a write count as reads.
    pub(super) fn load(&self) -> impl Iterator<Item = (Channel, usize)> {
        let (stream, durable) = (&self.stream, self.durable());
        let channel = move |replica: &Replica, direction| Channel { blade: replica.incarnation, direction, durable };
        let writes = self.replicas.iter().map(move |replica| {
            let behind = usize::try_from(stream.sequenced.saturating_sub(replica.applied)).unwrap_or(usize::MAX);
            (channel(replica, Direction::Write), behind.min(stream.writes.len() - stream.absorbed))
        });
        let reads = stream.reads.len() + stream.gated.len();
        writes.chain(self.reader(&[]).map(|index| (channel(&self.replicas[index], Direction::Read), reads)))
    }

    /// The index of the member to read from, of those that have not found the page corrupt. A group keeps to one
    /// member, which makes one batch, not two.
    fn reader(&self, corrupt: &[Incarnation]) -> Option<usize> {
        let spread = self.id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let sound = self
            .replicas
            .iter()
            .enumerate()
            .filter(|(_, replica)| replica.whole && !corrupt.contains(&replica.incarnation));
        sound
            .max_by_key(|(_, it)| (it.punctuality.health, u64::from(it.incarnation.part.0) ^ spread))
            .map(|(index, _)| index)
    }

    /// Starts a request that has been admitted.
    pub fn start(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        caller: Caller,
        request: &Request,
        page: u32,
        body: &[u8],
    ) {
        self.requests += 1;
        self.schedule_check(turn);
        match request.op {
            Op::Write | Op::Discard
                if self.retry_table.has(caller.origin.port, caller.slot.get(), caller.serial.get()) =>
            {
                turn.shared.counters.duplicates += 1;
                self.release_at(turn, self.stream.sequenced, Audience::of(caller), &[]);
            }
            Op::Write | Op::Discard if !self.retry_table.has_room(caller.origin.port, caller.slot.get()) => {
                let reason = "too many ports have written this extent; end some of their tasks, or use more regions";
                turn.answer(&caller, Status::Invalid, reason.as_bytes());
            }
            Op::Write | Op::Discard => self.write(turn, caller, request, page, body),
            Op::Read | Op::Probe => {
                turn.shared.counters.reads += 1;
                let fetching = self.stream.fetching.get(&page).filter(|_| request.op == Op::Read);
                if let Some(read) = fetching.and_then(|ticket| self.stream.reads.get_mut(ticket)) {
                    return read.audience.others.push(caller);
                }
                let tag = if request.op == Op::Read { Tag::Read } else { Tag::Probe };
                let fetch =
                    Fetch { tag, group: self.id.0.into(), ticket: 0.into(), page: page.into(), arg: request.arg };
                self.read(turn, Audience::of(caller), fetch, Vec::new());
            }
            Op::Flush => self.flush(turn, caller),
        }
    }

    fn write(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, caller: Caller, request: &Request, page: u32, body: &[u8]) {
        turn.shared.counters.writes += 1;
        let absorbed =
            request.op == Op::Write && !self.durable() && self.stream.absorbs(&turn.shared.tables, caller.task, page);
        let body = if absorbed { &[] } else { body };
        let stream = &mut self.stream;
        stream.sequenced += 1;
        let seq = stream.sequenced;
        let tag = if request.op == Op::Discard {
            stream.last_discard = seq;
            stream.fetching.clear();
            Tag::Discard
        } else if absorbed {
            stream.absorbed += 1;
            Tag::Write
        } else {
            stream.dirty.insert(page, seq);
            stream.fetching.remove(&page);
            Tag::Write
        };
        let apply = Apply {
            tag,
            group: self.id.0.into(),
            seq: seq.into(),
            confirmed: stream.confirmed.into(),
            page: page.into(),
            arg: request.arg,
            task: caller.task.id.0.into(),
            port: caller.origin.port.index.into(),
            slot: caller.slot,
            serial: caller.serial,
            mapping: request.mapping,
            generation: caller.generation.0.into(),
        };
        let bytes = self.retry_table.bytes();
        self.retry_table.record(&apply.retry_record());
        turn.shared.budget.add(self.assignment.row.tenant, self.retry_table.bytes() - bytes);
        stream.writes.push_back(Write { caller, seq, page, whole: body.len() == PAGE_SIZE, absorbed });
        for replica in &mut self.replicas {
            replica.operations += 1;
            turn.io.send(replica.link, apply.as_bytes(), body);
        }
    }

    /// Asks a member that has not found the page corrupt.
    fn read(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        audience: Audience,
        mut fetch: Fetch,
        corrupt: Vec<Incarnation>,
    ) {
        let Some(replica) = self.reader(&corrupt) else {
            let reason = format!("no copy of page {} of extent {} passes its checksum", fetch.page, self.id);
            turn.shared.counters.refused += 1;
            return audience.iter().for_each(|caller| turn.answer(caller, Status::Corrupt, reason.as_bytes()));
        };
        let (stream, replica) = (&mut self.stream, &mut self.replicas[replica]);
        let barrier = stream.barrier(&fetch);
        fetch.ticket = turn.serial().into();
        replica.operations += 1;
        turn.io.send(replica.link, fetch.as_bytes(), &[]);
        if fetch.tag == Tag::Read {
            stream.fetching.insert(fetch.page.get(), fetch.ticket.get());
        }
        let read = Read {
            audience,
            fetch,
            asked: replica.incarnation,
            sequenced: stream.sequenced,
            is_hedged: false,
            barrier,
            corrupt,
        };
        stream.reads.insert(fetch.ticket.get(), read);
    }

    /// Sends each read that waits at one member to the members that are in better health too, once.
    pub(super) fn hedge_reads(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let mut tickets: Vec<u64> = self.stream.reads.keys().copied().collect();
        tickets.sort_unstable();
        for ticket in tickets {
            let read = &self.stream.reads[&ticket];
            let Some(asked) = self.replica(read.asked).filter(|_| !read.is_hedged) else { continue };
            // The page may have been written since the first fetch, and the second would show that write.
            let (health, barrier) = (asked.punctuality.health, self.stream.barrier(&read.fetch));
            let read = self.stream.reads.get_mut(&ticket).expect("just looked up");
            for other in &mut self.replicas {
                if other.whole && other.punctuality.health > health && !read.corrupt.contains(&other.incarnation) {
                    other.operations += 1;
                    turn.io.send(other.link, read.fetch.as_bytes(), &[]);
                    (read.is_hedged, read.barrier) = (true, barrier);
                }
            }
        }
    }

    /// What a volume's answers carry, once it has `confirmed` this much.
    fn watermark(&self, confirmed: u64) -> page::Watermark {
        if !self.durable() {
            page::Watermark::default()
        } else if self.is_complete() {
            page::Watermark::at(confirmed)
        } else {
            page::Watermark::short_handed(confirmed, &self.assignment.row.members)
        }
    }

    fn release_at(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, barrier: u64, audience: Audience, body: &[u8]) {
        if barrier <= self.stream.confirmed {
            audience.acknowledge(turn, self.watermark(self.stream.confirmed), body);
        } else {
            self.stream.gated.push((barrier, audience, body.to_vec()));
        }
    }

    pub fn fetched(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, from: Incarnation, head: &Fetched, body: &[u8]) {
        self.heard(from);
        let Some(mut read) = self.stream.reads.remove(&head.ticket.get()) else { return };
        if let Entry::Occupied(latest) = self.stream.fetching.entry(read.fetch.page.get())
            && *latest.get() == head.ticket.get()
        {
            latest.remove();
        }
        if head.tag == Tag::Corrupt {
            read.corrupt.push(from);
            return self.read(turn, read.audience, read.fetch, read.corrupt);
        }
        for bad in read.corrupt {
            self.repair(turn, read.fetch.page.get(), from, bad);
        }
        if read.barrier > self.stream.confirmed {
            // The answer proves that its replica has come this far, which often opens the barrier without a copy.
            self.progress(turn, from, read.sequenced, false);
        } else if self.stream.writes.is_empty() && self.stream.flushes.is_empty() {
            self.stalled_rounds = 0;
        }
        self.release_at(turn, read.barrier, read.audience, body);
    }

    pub fn acknowledged(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, from: Incarnation, point: &SeqPoint) {
        self.heard(from);
        self.progress(turn, from, point.seq.get(), point.tag == Tag::Synced);
    }

    fn progress(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, from: Incarnation, seq: u64, synced: bool) {
        let Some(replica) = self.replicas.iter_mut().find(|replica| replica.incarnation == from) else { return };
        replica.applied = replica.applied.max(seq);
        if synced {
            replica.synced = replica.synced.max(seq);
        }
        self.advance(turn);
    }

    /// Answers all that every replica has now reached.
    pub(super) fn advance(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let reached = |seq_of: fn(&Replica) -> u64| self.replicas.iter().map(seq_of).min().unwrap_or(0);
        let (applied, synced) = (reached(|replica| replica.applied), reached(|replica| replica.synced));
        let (watermark, stream) = (self.watermark(applied), &mut self.stream);
        if applied > stream.confirmed {
            (stream.confirmed, self.stalled_rounds) = (applied, 0);
            while let Some(write) = stream.writes.pop_front_if(|write| write.seq <= applied) {
                stream.absorbed -= usize::from(write.absorbed);
                if stream.dirty.get(&write.page) == Some(&write.seq) {
                    stream.dirty.remove(&write.page);
                }
                turn.acknowledge(&write.caller, watermark, Body::Own(&[]));
            }
            for (_, audience, body) in stream.gated.extract_if(.., |(barrier, ..)| *barrier <= applied) {
                audience.acknowledge(turn, watermark, &body);
            }
        }
        self.synced(turn, synced);
    }

    /// The replicas that owe an answer.
    pub(super) fn awaited(&self) -> impl Iterator<Item = Incarnation> {
        let stream = &self.stream;
        let behind = move |replica: &&Replica| {
            replica.applied < stream.sequenced
                || replica.synced < stream.syncing
                || stream.reads.values().any(|read| read.asked == replica.incarnation)
                || replica.punctuality.health == Health::Silent
                || self.transfers.involves(replica.incarnation)
        };
        self.replicas.iter().filter(behind).map(|replica| replica.incarnation)
    }
}
