//! A pipeline's links from ports, and the forwarding of requests and replies between pipelines.
//!
//! Flow control uses credits: a link may have at most [`SLOTS_PER_PORT`] unanswered requests, and is closed if it sends
//! more.

use super::batch::{Batches, Body};
use super::trunks::Trunks;
use crate::Map;
use crate::mail::{Mail, Message, Origin};
use crate::tables::TaskKey;
use fatewire_wire::page::{Greeting, PORTS_PER_TASK_MAX, Pace, Reply, Request, SLOTS_PER_PORT, Status};
use fatewire_wire::{
    Event, Generation, Identity, Io, Lane, LinkId, Malformed, PAGE_SIZE, PipelineId, PortId, RackId, SwitchEpoch, Time,
};
use std::collections::BTreeSet;
use std::time::Duration;
use zerocopy::IntoBytes;
use zerocopy::little_endian::{U16, U64};

/// About one in this many forwarded requests gets a `Moved` hint, which tells the port the right pipeline. The number
/// is prime so that it does not fall into step with a program's access pattern.
const CROSSINGS_PER_HINT: u64 = 61;

/// While other ports wait for descriptors, a link is closed once it has brought no request for this long. Its port dials
/// again when it has one.
const IDLE_AFTER: Duration = Duration::from_secs(1);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A pipeline keeps this many connections from other hosts that have long been idle. A port that was once busy would
/// otherwise hold one for as long as it stays silent.
const DORMANT_MAX: usize = 256;
const DORMANT_AFTER: Duration = Duration::from_secs(5);

/// The details of an admitted request that are needed to reply to it.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub origin: Origin,
    pub task: TaskKey,
    pub slot: U16,
    pub serial: U64,
    pub generation: Generation,
}

impl Caller {
    pub fn reply(&self, status: Status) -> Reply {
        Reply {
            status,
            slot: self.slot,
            serial: self.serial,
            generation: self.generation.0.into(),
            watermark: 0.into(),
        }
    }
}

struct Link {
    port: PortId,
    unanswered: usize,
    is_urgent: bool,
    /// Whether the last request was bulk by itself, and whether the last one of the previous batch was. A deep client
    /// whose requests were answered together begins its next batch with few in flight.
    ends_deep: bool,
    was_deep: bool,
    /// When the last request arrived. A port dials only for a request, so a link is never idle before its first.
    asked_at: Option<Time>,
}

impl Link {
    fn has_been_idle(&self, now: Time, span: Duration) -> bool {
        self.unanswered == 0 && self.asked_at.is_some_and(|at| now.since(at) >= span)
    }
}

pub struct Ports {
    rack: RackId,
    pipeline: PipelineId,
    links: Map<LinkId, Link>,
    pub trunks: Trunks,
    pub requests: Batches<(Origin, Request)>,
    pub replies: Batches<(LinkId, Reply)>,
    /// The pipelines to which this one has forwarded requests. They are told when a link with unanswered requests
    /// closes.
    crossed_to: BTreeSet<PipelineId>,
    next_idle_check: Time,
    next_shedding: Time,
}

impl Ports {
    pub fn new(rack: RackId, pipeline: PipelineId) -> Self {
        let (links, trunks, requests, replies, next_idle_check, next_shedding) = Default::default();
        Self {
            rack,
            pipeline,
            links,
            trunks,
            requests,
            replies,
            crossed_to: BTreeSet::new(),
            next_idle_check,
            next_shedding,
        }
    }

    /// Accepts a trunk, or a port of this rack, if the switch is active, and closes any other link. A ticket
    /// authenticates only the task and not the port's index, so the index is checked here: each index takes room in the
    /// retry tables.
    pub fn accept(
        &mut self,
        now: Time,
        link: LinkId,
        who: &Identity,
        switch_epoch: Option<SwitchEpoch>,
        io: &mut impl Io<Mail>,
    ) {
        match (who, switch_epoch) {
            (&Identity::Port(rack, port), Some(switch)) if rack == self.rack && port.index < PORTS_PER_TASK_MAX => {
                self.links.insert(
                    link,
                    Link { port, unanswered: 0, is_urgent: false, ends_deep: false, was_deep: false, asked_at: None },
                );
                self.trunks.send(link, &fatewire_wire::encode(&Greeting { switch, clock: now }), &[], io);
            }
            (Identity::Part(processor), Some(_)) => self.trunks.accept(link, processor),
            _ => self.trunks.close(link, io),
        }
    }

    pub fn has(&self, link: LinkId) -> bool {
        self.links.contains_key(&link) || self.trunks.is_trunk(link)
    }

    /// See [`Trunks::event`].
    pub fn trunk_event<'a>(
        &mut self,
        now: Time,
        trunk: LinkId,
        frame: &'a [u8],
    ) -> Result<Option<Event<'a, Mail>>, Malformed> {
        self.trunks.event(now, self.rack, trunk, frame)
    }

    /// Parses a request and takes one of the link's credits. Fails if the link has none left.
    pub fn receive<'a>(
        &mut self,
        now: Time,
        link: LinkId,
        frame: &'a [u8],
        has_bulk: bool,
        io: &mut impl Io<Mail>,
    ) -> Result<(Origin, Request, &'a [u8]), Malformed> {
        let (request, body) = Request::parse(frame)?;
        let from = self.links.get_mut(&link).filter(|from| from.unanswered < SLOTS_PER_PORT).ok_or(Malformed)?;
        from.unanswered += 1;
        if from.asked_at.replace(now) != Some(now) {
            from.was_deep = from.ends_deep;
        }
        let pace = Pace::of(request.op, from.unanswered);
        from.ends_deep = pace == Pace::Bulk;
        let pace = if from.was_deep { Pace::Bulk } else { pace };
        // Going first breaks up batches, and gains nothing while there is no bulk to pass.
        if std::mem::replace(&mut from.is_urgent, has_bulk && pace != Pace::Bulk) != from.is_urgent {
            io.expedite(link, from.is_urgent);
        }
        Ok((Origin { pace, pipeline: self.pipeline, link, port: from.port }, request, body))
    }

    /// Forgets `link`, and returns whether it had unanswered requests. If it did, the other pipelines are told to drop
    /// them.
    pub fn closed(&mut self, link: LinkId, io: &mut impl Io<Mail>) -> bool {
        let waiting = self.links.remove(&link).is_some_and(|link| link.unanswered > 0);
        if waiting {
            self.flush(io);
            for other in &self.crossed_to {
                io.post(Lane::Data(*other), Mail(Message::HungUp(self.pipeline, link)));
            }
        }
        waiting
    }

    /// Closes the idle links, so that their descriptors can go to ports that have requests.
    pub fn close_idle(&mut self, now: Time, io: &mut impl Io<Mail>) {
        if now < self.next_idle_check {
            return;
        }
        self.next_idle_check = now + IDLE_CHECK_INTERVAL;
        for (id, _) in
            self.links.extract_if(|id, link| link.has_been_idle(now, IDLE_AFTER) && !self.trunks.is_channel(*id))
        {
            io.close(id);
        }
    }

    /// Closes the dormant connections beyond [`DORMANT_MAX`], beginning with those that have been idle longest.
    pub fn shed_dormant(&mut self, now: Time, io: &mut impl Io<Mail>) {
        if now < self.next_shedding {
            return;
        }
        self.next_shedding = now + DORMANT_AFTER;
        let dormant =
            self.links.iter().filter(|(id, link)| link.has_been_idle(now, DORMANT_AFTER) && io.crosses_hosts(**id));
        let dormant: BTreeSet<_> = dormant.map(|(id, link)| (link.asked_at, *id)).collect();
        for (_, id) in dormant.into_iter().rev().filter(|(_, id)| !self.trunks.is_channel(*id)).skip(DORMANT_MAX) {
            self.links.remove(&id);
            io.close(id);
        }
    }

    /// Forwards a request to `owner`, the pipeline that owns its group.
    pub fn cross(&mut self, owner: PipelineId, origin: Origin, request: &Request, body: &[u8], io: &mut impl Io<Mail>) {
        if request.serial.get().is_multiple_of(CROSSINGS_PER_HINT) {
            self.reply(origin, Reply::to(request, Status::Moved, Generation(0)), Body::Own(&owner.0.to_le_bytes()), io);
        }
        self.requests.push(owner, (origin, *request), Body::Own(body));
    }

    pub fn reply(&mut self, origin: Origin, reply: Reply, body: Body<'_>, io: &mut impl Io<Mail>) {
        if origin.pipeline == self.pipeline {
            self.deliver(origin.link, reply, body, io);
        } else {
            self.replies.push(origin.pipeline, (origin.link, reply), body);
        }
    }

    /// Replies with `status` and a `reason` in words to a request that has not been admitted.
    pub fn tell(&mut self, origin: Origin, request: &Request, status: Status, reason: &str, io: &mut impl Io<Mail>) {
        self.turn_back(origin, request, status, &reason.as_bytes()[..reason.floor_char_boundary(PAGE_SIZE)], io);
    }

    /// Replies with `status` and `body` to a request that has not been admitted.
    pub fn turn_back(
        &mut self,
        origin: Origin,
        request: &Request,
        status: Status,
        body: &[u8],
        io: &mut impl Io<Mail>,
    ) {
        self.reply(origin, Reply::to(request, status, Generation(0)), Body::Own(body), io);
    }

    /// Sends a reply on one of this pipeline's own links. A final reply gives the link its credit back.
    pub fn deliver(&mut self, link: LinkId, reply: Reply, body: Body<'_>, io: &mut impl Io<Mail>) {
        let Some(to) = self.links.get_mut(&link) else { return };
        if reply.status.is_final() {
            to.unanswered = to.unanswered.checked_sub(1).expect("a request has one final reply");
        }
        match body {
            Body::Own(bytes) => self.trunks.send(link, reply.as_bytes(), bytes, io),
            Body::Common(bytes) => self.trunks.send(link, reply.as_bytes(), bytes, io),
        }
    }

    /// Sends the batched requests and replies to the other pipelines.
    pub fn flush(&mut self, io: &mut impl Io<Mail>) {
        for (to, batch) in self.requests.drain() {
            self.crossed_to.insert(to);
            io.post(Lane::Data(to), Mail(Message::Requests(batch)));
        }
        for (to, batch) in self.replies.drain() {
            io.post(Lane::Data(to), Mail(Message::Replies(batch)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::page::Op;
    use fatewire_wire::{Endpoint, TaskId};

    /// An [`Io`] that only records which links are closed.
    struct Closed(Vec<LinkId>);

    impl Io<Mail> for Closed {
        fn dial(&mut self, _: &Endpoint) -> LinkId {
            unreachable!("ports are never dialled")
        }

        fn send(&mut self, _: LinkId, _: &[u8], _: &[u8]) {}

        fn crosses_hosts(&self, link: LinkId) -> bool {
            link.0 > 0
        }

        fn close(&mut self, link: LinkId) {
            self.0.push(link);
        }

        fn post(&mut self, _: Lane, _: Mail) {}
    }

    #[test]
    fn a_port_beyond_a_tasks_last_is_turned_away() {
        let (mut ports, mut closed) = (Ports::new(RackId(0), PipelineId(0)), Closed(Vec::new()));
        for index in [PORTS_PER_TASK_MAX - 1, PORTS_PER_TASK_MAX] {
            let port = Identity::Port(RackId(0), PortId { task: TaskId(1), index });
            ports.accept(Time(0), LinkId(index.into()), &port, Some(SwitchEpoch(1)), &mut closed);
        }
        assert_eq!(closed.0, [LinkId(PORTS_PER_TASK_MAX.into())]);
    }

    #[test]
    fn only_the_oldest_of_many_dormant_connections_from_other_hosts_are_closed() {
        let (mut ports, mut closed) = (Ports::new(RackId(0), PipelineId(0)), Closed(Vec::new()));
        let mut frame = [0; size_of::<Request>()];
        frame[0] = Op::Read as u8;
        for nth in 0..DORMANT_MAX as u64 + 3 {
            let port = Identity::Port(RackId(0), PortId { task: TaskId(nth), index: 0 });
            ports.accept(Time(0), LinkId(nth), &port, Some(SwitchEpoch(1)), &mut closed);
            let (origin, read, _) = ports.receive(Time(nth), LinkId(nth), &frame, false, &mut closed).unwrap();
            ports.tell(origin, &read, Status::Ok, "", &mut closed);
        }
        ports.shed_dormant(Time(0) + DORMANT_AFTER / 2, &mut closed);
        assert_eq!(closed.0, []);
        ports.shed_dormant(Time(0) + DORMANT_AFTER * 2, &mut closed);
        assert_eq!(closed.0, [LinkId(2), LinkId(1)]);
    }

    #[test]
    fn a_link_is_idle_only_some_time_after_its_last_request_and_with_none_unanswered() {
        let (mut ports, mut closed) = (Ports::new(RackId(0), PipelineId(0)), Closed(Vec::new()));
        let (zero, late) = (Time(0), Time(0) + IDLE_AFTER);
        let (slot, serial, generation, mapping, page, arg, expiry) = Default::default();
        let read = Request { op: Op::Read, slot, serial, generation, mapping, page, arg, expiry };
        // Each link's request, if it has had one: when it came, and whether it was answered.
        for (index, asked) in (0..).zip([None, Some((zero, false)), Some((late, true)), Some((zero, true))]) {
            let (link, port) = (LinkId(index.into()), PortId { task: TaskId(1), index });
            ports.accept(zero, link, &Identity::Port(RackId(0), port), Some(SwitchEpoch(1)), &mut closed);
            let Some((at, is_answered)) = asked else { continue };
            let (origin, ..) = ports.receive(at, link, read.as_bytes(), false, &mut closed).unwrap();
            ports.tell(origin, &read, if is_answered { Status::Ok } else { Status::Waiting }, "", &mut closed);
        }
        ports.close_idle(late, &mut closed);
        assert_eq!(closed.0, [LinkId(3)]);
    }
}
