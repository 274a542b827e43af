//! The state machine of a port. It tracks each request in a slot, sends it again when needed, and checks every answer
//! against the task's control page before it returns the answer.

use crate::links::Links;
use crate::op::{Completion, Error, Op};
use crate::remainder::Remainder;
use fatewire_wire::command::Attachment;
use fatewire_wire::control_page::{Cell, ControlPage, Delivery, State};
use fatewire_wire::domain::Edge;
use fatewire_wire::page::{self, Greeting, Reply, Request, SLOTS_PER_PORT, Status, Watermark};
use fatewire_wire::peer_clock::PeerClock;
use fatewire_wire::view::Extent;
use fatewire_wire::watermarks::Watermarks;
use fatewire_wire::{
    Closure, Endpoint, Event, Generation, Io, LinkId, Malformed, MapId, PAGE_SIZE, Page, PipelineId, Time, decode,
    packing,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use zerocopy::IntoBytes;

/// The shortest interval between two runs of [`Core::review`], which checks how long requests have waited.
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// When a request has waited this long, the port publishes the reason.
const EXPLAIN_AFTER: Duration = Duration::from_secs(1);

/// How long the switch may start a sending of a write that has no deadline. It is then sent again.
const SENDING_LIFE: Duration = Duration::from_secs(30);

/// The body of an answer, or the reason why there is none.
type Outcome<'a> = Result<&'a [u8], Error>;

/// The settings of a port.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How long a request may wait before it ends in [`Error::TimedOut`]. With `None`, requests never time out.
    pub deadline: Option<Duration>,
    /// The most pipelines that the port has links to. The switch forwards requests for the other pipelines internally.
    pub links_max: usize,
    /// How many requests the switch must forward to a pipeline, in close succession, before the port dials that
    /// pipeline directly. With zero, the port dials it for the first request.
    pub direct_after: u32,
    /// How long a wait polls before it sleeps. The port polls only while answers come quickly and its core is free.
    pub spin: Duration,
    /// For how long a write is sent again while it is refused for lack of room.
    pub room_wait: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            deadline: None,
            links_max: 4,
            direct_after: 128,
            spin: Duration::from_micros(100),
            room_wait: Duration::ZERO,
        }
    }
}

struct Mapping {
    cell: Cell,
    /// The page at which the region is known to end.
    end: u64,
    compress: bool,
    attached: Vec<Extent>,
    /// The extents of `attached`, updated with the moves between pipelines that the switch has reported since.
    extents: Vec<Extent>,
    /// The watermarks, if the mapping is of a volume. Each request clones this `Arc`, which is private to the port, so
    /// that ports do not contend for one reference count.
    watermarks: Option<Arc<Watermarks>>,
}

/// The place where the answer to a volume's request records its watermark.
struct WatermarkTarget {
    watermarks: Arc<Watermarks>,
    extent: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SlotState {
    Free,
    /// The request waits for a link, or for a hold to end.
    Unsent,
    Sent(LinkId),
    /// The switch has refused a write that an earlier sending may yet carry out. It is sent again at each review, until
    /// it succeeds or that sending has expired. The same goes for one that is within [`Options::room_wait`].
    Refused,
}

struct Slot {
    stage: SlotState,
    token: u64,
    request: Request,
    /// How many of the sendings with the current serial may have had an effect.
    sendings: u8,
    sent_at: Time,
    /// When the last sending went on a link that has since closed. The switch may yet start that one.
    strayed_at: Option<Time>,
    /// See [`Core::abandon`].
    is_abandoned: bool,
    remainder: Option<Box<Remainder>>,
    /// A write's data, kept in case the request must be sent again.
    body: Vec<u8>,
    /// Whether its page is packed between hosts.
    compress: bool,
    cell: Cell,
    watermark_target: Option<WatermarkTarget>,
    owner: PipelineId,
    since: Time,
    /// The reason that the switch has given for the request's wait.
    reason: Option<String>,
}

/// The last serial that a port has used. It starts at the clock's reading in nanoseconds, which rises faster than any
/// port starts requests. A new port's serials are therefore above those of an earlier port with the same index.
struct Serials(u64);

impl Serials {
    #[inline]
    fn next(&mut self) -> u64 {
        self.0 += 1;
        self.0
    }
}

impl Slot {
    /// Restarts the write under a new serial, after the region has been reset to `generation`. It fails if the write was
    /// sent more than once, because an earlier sending may have been applied before the reset.
    fn outdated(&mut self, generation: Generation, serials: &mut Serials) -> Result<(), Error> {
        if self.sendings > 1 {
            return Err(Error::Broken("the region was reset while this write had no answer".into()));
        }
        self.request.generation = generation.0.into();
        self.restart(serials);
        Ok(())
    }

    /// Sends the request with its page packed, or asks for a packed answer.
    #[inline(never)]
    fn send_packed<Mail>(&self, link: LinkId, io: &mut impl Io<Mail>) {
        let (packed, buffer) = (Request { arg: page::PACKED.into(), ..self.request }, &mut [0; _]);
        match (self.request.op, self.body[..].try_into()) {
            (page::Op::Read, _) => io.send(link, packed.as_bytes(), &[]),
            (page::Op::Write, Ok(image)) if let Some(body) = packing::pack_body(image, buffer) => {
                io.send(link, packed.as_bytes(), body);
            }
            _ => io.send(link, self.request.as_bytes(), &self.body),
        }
    }

    /// Makes the slot's request a new one to the switch.
    fn restart(&mut self, serials: &mut Serials) {
        self.request.serial = serials.next().into();
        self.sendings = 0;
    }

    /// Whether the request is to be neither sent again nor waited for. One that has strayed is seen through, because
    /// only its answer shows that it cannot land later.
    fn is_given_up(&self) -> bool {
        self.is_abandoned && self.strayed_at.is_none()
    }
}

/// Nothing on the way has unpacked the page, so another port may have written any bytes.
fn unpack<'a>(body: &[u8], image: &'a mut Page) -> Outcome<'a> {
    packing::unpack_body(body, image).map_err(|_| Error::Corrupt("the page's compressed bytes are damaged".into()))?;
    Ok(image)
}

/// The state machine of one port.
///
/// Pass requests to [`Core::submit`] and link events to [`Core::handle`]. Call [`Core::tick`] after those calls,
/// whenever the control page may have changed, and no later than the time that `tick` last returned.
pub struct Core {
    control_page: ControlPage,
    options: Options,
    mappings: BTreeMap<MapId, Mapping>,
    /// Slots are created on demand, and the one freed last is reused first. Using few slots keeps the retry tables
    /// small.
    slots: Vec<Slot>,
    free: Vec<u16>,
    any_unsent: bool,
    serials: Serials,
    links: Links,
    /// See [`Core::home`].
    home: Option<PipelineId>,
    switch_clock: PeerClock,
    /// The bitmap of the last probe that was carried out in parts.
    bitmap: Vec<u8>,
    /// The last page that was unpacked.
    unpacked: Option<Box<Page>>,
    next_review: Time,
    /// No request needs a review before this time, so the port does not wake up for one. On an overloaded host, where
    /// every answer is late, such wake-ups would take CPU time from the answers.
    needs_review_at: Time,
    waiting: Option<String>,
    /// When a request last timed out, and the reason for its wait.
    gave_up: (Time, String),
    /// When the last switch was replaced, and its name. This explains waits until the new switch has had time to answer
    /// or to give its own reason.
    replaced: Option<(Time, String)>,
}

impl Core {
    /// A port with no mappings and no links.
    pub fn new(now: Time, control_page: ControlPage, options: Options) -> Self {
        Self {
            control_page,
            options,
            mappings: BTreeMap::new(),
            slots: Vec::new(),
            free: Vec::new(),
            any_unsent: false,
            serials: Serials(now.0),
            links: Links::default(),
            home: None,
            switch_clock: PeerClock::default(),
            bitmap: Vec::new(),
            unpacked: None,
            next_review: now,
            needs_review_at: now,
            waiting: None,
            gave_up: Default::default(),
            replaced: None,
        }
    }

    /// Makes the port go through `relay` while it is quiet, and its switch is on another host.
    pub fn sharing(mut self, relay: Option<Endpoint>) -> Self {
        self.links.sharing.relay = relay;
        self
    }

    /// Makes a mapping available to requests, or updates its extents. The call is cheap if nothing has changed.
    pub fn attach(&mut self, attachment: &Attachment) -> Result<(), Error> {
        self.attach_within(attachment, u64::MAX)
    }

    /// Like [`Core::attach`], for a region that cannot grow. Requests that pass the page `end` are refused.
    pub fn attach_within(&mut self, attachment: &Attachment, end: u64) -> Result<(), Error> {
        if self.mappings.get(&attachment.mapping).is_none_or(|known| known.attached != attachment.extents) {
            self.check_open()?;
            let cell = self.control_page.cell(attachment.mapping).ok_or_else(|| unmapped(attachment.mapping))?;
            let (attached, extents) = (attachment.extents.clone(), attachment.extents.clone());
            let watermarks = self.control_page.watermarks(attachment.mapping).map(Arc::new);
            // The processor blade reports a volume's watermarks after a failure, so every answer must update them.
            if attachment.durable && watermarks.is_none() {
                return Err(unmapped(attachment.mapping));
            }
            // An ended mapping's watermarks would keep their memory area.
            self.mappings.retain(|_, known| self.control_page.is_mapped(known.cell));
            self.home = extents.first().map(|extent| extent.pipeline);
            self.mappings.insert(
                attachment.mapping,
                Mapping { cell, end, compress: attachment.compress, attached, extents, watermarks },
            );
        }
        Ok(())
    }

    /// Refuses the requests of a mapping that pass the page `end`, from now on.
    pub fn set_end(&mut self, mapping: MapId, end: u64) {
        self.mappings.entry(mapping).and_modify(|known| known.end = end);
    }

    /// Forgets a mapping. Its requests in flight still complete.
    pub fn detach(&mut self, mapping: MapId) {
        self.mappings.remove(&mapping);
    }

    /// The number of requests that have been submitted and have not completed.
    pub fn outstanding(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    /// The token and the data of each outstanding write.
    pub fn unanswered_writes(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.taken()
            .filter(|(_, slot)| slot.request.op == page::Op::Write)
            .map(|(_, slot)| (slot.token, &slot.body[..]))
    }

    /// How many writes have been refused, and wait to be sent again.
    pub fn refused_writes(&self) -> usize {
        self.taken().filter(|(_, slot)| matches!(slot.stage, SlotState::Refused)).count()
    }

    /// Changes [`Options::room_wait`], also for the writes that are under way.
    pub fn set_room_wait(&mut self, room_wait: Duration) {
        self.options.room_wait = room_wait;
    }

    /// Whether recent requests were for more pipelines than the port may have links to.
    pub fn is_scattered(&self) -> bool {
        self.links.is_scattered(&self.options)
    }

    /// The pipeline of the first extent that was last attached, or the one to which the switch has moved its neighbours.
    pub fn home(&self) -> Option<PipelineId> {
        self.home
    }

    /// How many more requests the port can take.
    pub fn room(&self) -> usize {
        SLOTS_PER_PORT - self.outstanding()
    }

    /// Why requests are waiting, once one has waited for a second. The port also writes this text to the control page,
    /// for `fatewire status`.
    pub fn waiting(&self) -> Option<&str> {
        self.waiting.as_deref()
    }

    /// Submits a request, which then gets exactly one completion with `token`. If this call returns an error, there is
    /// no completion.
    pub fn submit<Mail>(
        &mut self,
        now: Time,
        token: u64,
        mapping: MapId,
        op: Op<'_>,
        io: &mut impl Io<Mail>,
    ) -> Result<(), Error> {
        self.submit_queued(now, now, token, mapping, op, io)
    }

    /// Like [`Core::submit`], for a request that has waited for a free slot since `queued`. If another request has
    /// timed out since then, this request's deadline counts from `queued`. Otherwise it counts from `now`, so that a
    /// wait behind requests that are being answered never causes a timeout.
    pub fn submit_queued<Mail>(
        &mut self,
        now: Time,
        queued: Time,
        token: u64,
        mapping: MapId,
        op: Op<'_>,
        io: &mut impl Io<Mail>,
    ) -> Result<(), Error> {
        self.check_open()?;
        let since = if queued < self.gave_up.0 { queued } else { now };
        if since < now {
            if self.is_late(now, since) {
                return Err(Error::TimedOut(self.gave_up.1.clone()));
            }
            self.needs_review_at = now;
        }
        let misfit = || Error::Invalid("the request is empty, or longer than one request may be".into());
        let (op, page, arg, data) = op.fields().ok_or_else(misfit)?;
        let Mapping { cell, end, compress, extents, watermarks, .. } = self
            .mappings
            .get(&mapping)
            .filter(|it| self.control_page.is_mapped(it.cell))
            .ok_or_else(|| unmapped(mapping))?;
        let pages = if matches!(op, page::Op::Discard | page::Op::Probe) { u64::from(arg) } else { 1 };
        if pages > end.saturating_sub(page) {
            return Err(Error::Invalid(format!("the request at page {page} passes the end, at page {end}")));
        }
        // A page beyond the known extents is sent anyway, because only the switch knows whether it exists.
        let extent = extents.partition_point(|extent| extent.first <= page).saturating_sub(1);
        let owner = extents.get(extent).map(|extent| extent.pipeline).unwrap_or_default();
        // Other mappings may write to extents that the volume has gained since this one was made.
        let flushes_to_end = op == page::Op::Flush && watermarks.is_some() && extent + 1 == extents.len();
        let arg = if flushes_to_end { 1 } else { arg };
        let generation = self.control_page.touch(*cell).0;
        let watermark_target = watermarks.clone().map(|watermarks| WatermarkTarget { watermarks, extent });
        let fresh = || u16::try_from(self.slots.len()).ok().filter(|_| self.slots.len() < SLOTS_PER_PORT);
        let number = self.free.pop().or_else(fresh).ok_or(Error::Full)?;
        let (serial, generation, mapping) = (self.serials.next().into(), generation.0.into(), mapping.0.into());
        let (slot, page, arg, expiry) = (number.into(), page.into(), arg.into(), Time::NEVER.0.into());
        let request = Request { op, slot, serial, generation, mapping, page, arg, expiry };
        let index = usize::from(number);
        let mut body = self.slots.get_mut(index).map(|slot| std::mem::take(&mut slot.body)).unwrap_or_default();
        data.clone_into(&mut body);
        let (stage, cell, compress) = (SlotState::Unsent, *cell, *compress);
        let slot = Slot {
            stage,
            token,
            request,
            sendings: 0,
            sent_at: now,
            strayed_at: None,
            is_abandoned: false,
            remainder: None,
            body,
            compress,
            cell,
            watermark_target,
            owner,
            since,
            reason: None,
        };
        match self.slots.get_mut(index) {
            Some(place) => *place = slot,
            None => self.slots.push(slot),
        }
        self.follow_switch_epoch(now, io);
        if self.links.sharing.count(now, self.control_page.shares_links()) {
            self.links.misplaced(io).into_iter().for_each(|link| self.drop_link(link, io));
        }
        self.send(now, index, io);
        Ok(())
    }

    /// Stops resending the writes and discards whose tokens `is_abandoned` selects. Each still gets its completion, and
    /// cannot land on a write that begins after that.
    pub fn abandon(&mut self, is_abandoned: impl Fn(u64) -> bool) {
        for slot in self.slots.iter_mut().filter(|slot| slot.request.writes() && is_abandoned(slot.token)) {
            slot.is_abandoned = true;
        }
    }

    /// Handles an event on one of the port's links, and returns the request that the event completes, if any.
    pub fn handle<'a, Mail>(
        &'a mut self,
        now: Time,
        event: Event<'a, Mail>,
        io: &mut impl Io<Mail>,
    ) -> Option<Completion<'a>> {
        let (link, refused) = match event {
            Event::Frame(link, frame) => match self.receive(now, link, frame, io) {
                Ok(None) => return None,
                Ok(Some((index, result))) => {
                    let gathered = self.slots[index].remainder.take().map(|parts| self.bitmap = parts.bitmap);
                    let Completion { token, at, result } = self.complete(now, index, result);
                    let result = match result {
                        Ok(_) if gathered.is_some() => Ok(&self.bitmap[..]),
                        Ok(body) if packing::is_body(body.len()) && self.slots[index].request.op == page::Op::Read => {
                            unpack(body, self.unpacked.get_or_insert_with(|| Box::new([0; _])))
                        }
                        other => other,
                    };
                    return Some(Completion { token, at, result });
                }
                Err(Malformed) => (link, false),
            },
            Event::Closed { link, closure } => (link, closure == Closure::Refused),
            Event::Accepted(..) | Event::Mail(_) => return None,
        };
        if self.links.greeted(link).is_some() {
            self.drop_link(link, io);
            self.links.back_off(now, refused);
        }
        None
    }

    /// Sends the requests that can now be sent, passes failed requests to `done`, and returns when to call again.
    pub fn tick<Mail>(&mut self, now: Time, io: &mut impl Io<Mail>, mut done: impl FnMut(Completion<'_>)) -> Time {
        if let Err(error) = self.check_open() {
            // Closing links costs CPU time, so it waits for the teardown time, to let other tasks get their notices
            // first.
            let teardown = Some(self.control_page.teardown()).filter(|at| now < *at);
            if teardown.is_none() {
                self.links.retarget(None, io);
            }
            for index in 0..self.slots.len() {
                if self.slots[index].stage != SlotState::Free {
                    done(self.complete(now, index, Err(error.clone())));
                }
            }
            self.publish(None);
            return teardown.unwrap_or(Time::NEVER);
        }
        self.follow_switch_epoch(now, io);
        if now >= self.next_review || self.waiting.is_some() && self.outstanding() == 0 {
            self.review(now, io, &mut done);
        }
        let mut next = if self.outstanding() == 0 { Time::NEVER } else { self.next_review.max(self.needs_review_at) };
        if self.any_unsent && self.control_page.state() == State::Open {
            self.any_unsent = false;
            for index in 0..self.slots.len() {
                let slot = &self.slots[index];
                if slot.stage == SlotState::Unsent && slot.is_given_up() {
                    done(self.complete(now, index, Err(Error::Invalid("the write was abandoned".into()))));
                } else if slot.stage == SlotState::Unsent {
                    self.send(now, index, io);
                }
            }
            if self.any_unsent {
                next = next.min(self.links.next_dial());
            }
        }
        next
    }

    #[inline]
    fn check_open(&self) -> Result<(), Error> {
        match self.control_page.state() {
            State::Open | State::Held(_) => Ok(()),
            State::Failed => Err(Error::Failed(self.control_page.cause())),
            State::Ended => Err(Error::Ended),
        }
    }

    /// Closes the links to the old switch as soon as the control page names a new one, without waiting for them to
    /// fail.
    #[inline]
    fn follow_switch_epoch<Mail>(&mut self, now: Time, io: &mut impl Io<Mail>) {
        if self.links.switch().map(|switch| switch.switch_epoch).unwrap_or_default() != self.control_page.switch_epoch()
        {
            self.replaced = self.links.switch().map(|switch| (now, switch.name.clone()));
            self.links.retarget(
                self.control_page.switch().filter(|switch| switch.switch_epoch == self.control_page.switch_epoch()),
                io,
            );
            self.unsend(|_| true);
            self.switch_clock = PeerClock::default();
            // The new switch fences the old one at the blades before it serves.
            self.slots.iter_mut().for_each(|slot| slot.strayed_at = None);
        }
    }

    #[inline]
    fn send<Mail>(&mut self, now: Time, index: usize, io: &mut impl Io<Mail>) {
        let slot = &mut self.slots[index];
        match (!slot.is_given_up()).then(|| self.links.route(now, slot.owner, &self.options, io)).flatten() {
            Some(link) => {
                if slot.request.writes() {
                    let expiry = self.options.deadline.map_or(now + SENDING_LIFE, |deadline| slot.since + deadline);
                    (slot.request.expiry, slot.sent_at) = (self.switch_clock.reached_by(expiry).0.into(), now);
                }
                if slot.compress && self.links.leaves_host(link, io) {
                    slot.send_packed(link, io);
                } else {
                    io.send(link, slot.request.as_bytes(), &slot.body);
                }
                slot.stage = SlotState::Sent(link);
                slot.sendings = slot.sendings.saturating_add(1);
            }
            None => {
                slot.stage = SlotState::Unsent;
                self.any_unsent = true;
            }
        }
    }

    fn unsend(&mut self, lost: impl Fn(LinkId) -> bool) {
        for slot in self.slots.iter_mut().filter(|slot| matches!(slot.stage, SlotState::Sent(link) if lost(link))) {
            slot.stage = SlotState::Unsent;
            slot.strayed_at = Some(slot.sent_at);
            slot.reason = None;
            self.any_unsent = true;
        }
    }

    fn drop_link<Mail>(&mut self, link: LinkId, io: &mut impl Io<Mail>) {
        io.close(link);
        self.links.forget(link);
        self.unsend(|other| other == link);
    }

    /// Handles a frame from the switch, and returns the slot that it completes, with the result.
    #[inline]
    fn receive<'a, Mail>(
        &mut self,
        now: Time,
        link: LinkId,
        frame: &'a [u8],
        io: &mut impl Io<Mail>,
    ) -> Result<Option<(usize, Outcome<'a>)>, Malformed> {
        let Some(switch_epoch) = self.links.switch().map(|switch| switch.switch_epoch) else { return Ok(None) };
        let Some(greeted) = self.links.greeted(link) else { return Ok(None) };
        if !*greeted {
            let greeting = decode::<Greeting>(frame).ok().filter(|it| it.switch == switch_epoch).ok_or(Malformed)?;
            (*greeted, self.switch_clock) = (true, PeerClock::heard(now, greeting.clock));
            return Ok(None);
        }
        let (reply, body) = Reply::parse(frame)?;
        let index = usize::from(reply.slot.get());
        let asked = |slot: &&mut Slot| slot.stage == SlotState::Sent(link) && slot.request.serial == reply.serial;
        let Some(slot) = self.slots.get_mut(index).filter(asked) else { return Ok(None) };
        self.links.answered();
        let watermark = Watermark(reply.watermark.get());
        let text = || String::from_utf8_lossy(body).into_owned();
        let result = match reply.status {
            Status::Ok
                if slot.request.op == page::Op::Read
                    && !matches!(body.len(), 0 | PAGE_SIZE)
                    && !packing::is_body(body.len()) =>
            {
                return Err(Malformed);
            }
            Status::Ok => Ok(body),
            Status::Retry => {
                self.send(now, index, io);
                return Ok(None);
            }
            Status::Outdated => match slot.outdated(Generation(reply.generation.get()), &mut self.serials) {
                Ok(()) => {
                    self.send(now, index, io);
                    return Ok(None);
                }
                Err(error) => Err(error),
            },
            Status::Expired => {
                let reading = Time(u64::from_le_bytes(body.try_into().map_err(|_| Malformed)?));
                self.switch_clock = PeerClock::heard(now, reading);
                slot.request.generation = slot.request.generation.max(reply.generation);
                slot.sendings -= u8::from(slot.sendings < u8::MAX);
                self.send(now, index, io);
                return Ok(None);
            }
            Status::TooLong => {
                let pages = u32::from_le_bytes(body.try_into().map_err(|_| Malformed)?);
                if slot.request.op == page::Op::Flush && slot.request.arg.get() > 0 && pages > 0 {
                    slot.remainder = Some(Box::new(Remainder::of(&slot.request, pages)));
                    slot.request.arg = 0.into();
                } else if (1..slot.request.pages()).contains(&pages) {
                    slot.remainder.get_or_insert_with(|| Box::new(Remainder::of(&slot.request, slot.request.pages())));
                    slot.request.arg = pages.into();
                } else {
                    return Err(Malformed);
                }
                slot.restart(&mut self.serials);
                self.send(now, index, io);
                return Ok(None);
            }
            Status::Moved => {
                let owner = PipelineId(u16::from_le_bytes(body.try_into().map_err(|_| Malformed)?));
                self.learn_owner(index, owner, io);
                return Ok(None);
            }
            Status::Waiting => {
                slot.reason = Some(text());
                return Ok(None);
            }
            // A fence is final, so it is accepted from any switch. The control page may have a more precise cause.
            Status::Fenced => {
                let error = self.check_open().err().unwrap_or_else(|| Error::Failed(text()));
                return Ok(Some((index, Err(error))));
            }
            Status::Broken => Err(Error::Broken(text())),
            Status::Invalid => Err(Error::Invalid(text())),
            Status::Corrupt => Err(Error::Corrupt(text())),
            Status::NoSpace => Err(Error::NoSpace(text())),
        };
        // Only a broken region's refusal also holds for the sendings that are still on their way.
        let may_land = |strayed_at| self.options.deadline.is_some() || slot.sent_at < strayed_at + SENDING_LIFE;
        if let Err(error @ (Error::Invalid(_) | Error::Corrupt(_) | Error::NoSpace(_))) = &result
            && slot.request.writes()
            && (slot.strayed_at.is_some_and(may_land)
                || (reply.status == Status::NoSpace && now.since(slot.since) < self.options.room_wait))
        {
            (slot.stage, slot.reason) = (SlotState::Refused, Some(error.to_string()));
            self.needs_review_at = now;
            return Ok(None);
        }
        let edge = match (&result, slot.request.op) {
            (Ok(_), page::Op::Read | page::Op::Probe) => Edge::READ,
            (Ok(_), page::Op::Write | page::Op::Discard) => Edge::WROTE,
            (Ok(_), page::Op::Flush) | (Err(_), _) => Edge::NONE,
        };
        // An answer from a replaced switch is dropped below. Its watermark is not recorded, because it may count writes
        // that the new switch has discarded.
        if let Some(WatermarkTarget { watermarks, extent }) = &slot.watermark_target
            && edge != Edge::NONE
            && self.control_page.switch_epoch() == switch_epoch
        {
            watermarks.raise(*extent, watermark);
        }
        if self.control_page.check_delivery(slot.cell, Generation(reply.generation.get()), edge, switch_epoch)
            == Delivery::Deliver
        {
            if let (Ok(answer), Some(remainder)) = (&result, &mut slot.remainder)
                && remainder.advance(&mut slot.request, answer)
            {
                slot.restart(&mut self.serials);
                self.send(now, index, io);
                return Ok(None);
            }
            return Ok(Some((index, result)));
        }
        // The answer is dropped. `tick` sends the request again if the control page reopens, and the retry table keeps
        // a write from being applied twice.
        slot.stage = SlotState::Unsent;
        self.any_unsent = true;
        Ok(None)
    }

    /// Records that a request's extent has moved to pipeline `owner`. Closes the link to the old pipeline if that has
    /// none of this port's extents left.
    fn learn_owner<Mail>(&mut self, index: usize, owner: PipelineId, io: &mut impl Io<Mail>) {
        let Request { mapping, page, .. } = self.slots[index].request;
        let Some(known) = self.mappings.get_mut(&MapId(mapping.get())) else { return };
        let Some(&moved) = Extent::find(&known.extents, page.get()).filter(|it| it.pipeline != owner) else { return };
        for extent in known.extents.iter_mut().filter(|extent| **extent == moved) {
            extent.pipeline = owner;
        }
        self.home = self.home.map(|home| if home == moved.pipeline { owner } else { home });
        let is_unused = self.mappings.values().flat_map(|it| &it.extents).all(|it| it.pipeline != moved.pipeline);
        if is_unused && let Some(link) = self.links.to(moved.pipeline) {
            for slot in self.slots.iter_mut().filter(|slot| slot.owner == moved.pipeline) {
                slot.owner = owner;
            }
            self.drop_link(link, io);
        }
    }

    #[inline]
    fn complete<'a>(&mut self, now: Time, index: usize, result: Outcome<'a>) -> Completion<'a> {
        let slot = &mut self.slots[index];
        slot.stage = SlotState::Free;
        slot.watermark_target = None;
        self.free.push(slot.request.slot.get());
        Completion { token: slot.token, at: now, result }
    }

    /// Fails the requests that are past their deadline, and publishes why the oldest remaining request is waiting.
    fn review<Mail>(&mut self, now: Time, io: &mut impl Io<Mail>, done: &mut impl FnMut(Completion<'_>)) {
        self.next_review = now + REVIEW_INTERVAL;
        self.replaced.take_if(|(at, _)| now.since(*at) >= EXPLAIN_AFTER * 2);
        let late = self.taken().filter(|(_, slot)| self.is_late(now, slot.since));
        for (index, reason) in late.map(|(index, slot)| (index, self.reason(slot))).collect::<Vec<_>>() {
            // The switch treats the slot as busy for as long as that link is open, so the link must be closed.
            if let SlotState::Sent(link) = self.slots[index].stage {
                self.drop_link(link, io);
            }
            self.gave_up = (now, reason.clone());
            done(self.complete(now, index, Err(Error::TimedOut(reason))));
        }
        for slot in self.slots.iter_mut().filter(|slot| slot.stage == SlotState::Refused) {
            slot.stage = SlotState::Unsent;
            self.any_unsent = true;
        }
        if let Some(link) = self.links.stale(now, &self.options)
            && self.slots.iter().all(|slot| slot.stage != SlotState::Sent(link))
        {
            self.drop_link(link, io);
        }
        let oldest = self.taken().map(|(_, slot)| slot).min_by_key(|slot| slot.since);
        let waiting = oldest.filter(|slot| now.since(slot.since) >= EXPLAIN_AFTER).map(|slot| self.reason(slot));
        if waiting.is_some() {
            self.links.expect_answers(|link| self.slots.iter().any(|slot| slot.stage == SlotState::Sent(link)), io);
        }
        let quiet_for = self.options.deadline.map_or(EXPLAIN_AFTER, |deadline| deadline.min(EXPLAIN_AFTER));
        self.needs_review_at = oldest.map_or(now, |slot| slot.since) + quiet_for;
        self.publish(waiting);
    }

    fn is_late(&self, now: Time, since: Time) -> bool {
        self.options.deadline.is_some_and(|deadline| now.since(since) >= deadline)
    }

    /// Writes the reason to the control page. It does so even if the reason is unchanged, because another port of the
    /// task may have cleared it.
    fn publish(&mut self, waiting: Option<String>) {
        if waiting.is_some() || self.waiting.is_some() {
            self.control_page.set_waiting(waiting.as_deref().unwrap_or_default());
            self.waiting = waiting;
        }
    }

    fn taken(&self) -> impl Iterator<Item = (usize, &Slot)> {
        self.slots.iter().enumerate().filter(|(_, slot)| slot.stage != SlotState::Free)
    }

    fn reason(&self, slot: &Slot) -> String {
        match (&slot.reason, self.control_page.state(), self.links.switch()) {
            (Some(reason), ..) => reason.clone(),
            (_, State::Held(_), _) => "the task is held until the controller decides on a suspected failure; \
                which part is at fault is not known here, and `fatewire status` names it"
                .into(),
            (_, _, None) => "the rack has no active switch".into(),
            (_, _, Some(switch)) if let Some((_, old)) = &self.replaced => {
                format!("switch {old} was declared dead, and {} is taking over", switch.name)
            }
            (_, _, Some(switch)) => format!(
                "switch {} {}, and no other has taken over; it is not known whether that switch or the network is at fault",
                switch.name,
                if self.links.any_greeted() { "does not answer" } else { "cannot be reached" }
            ),
        }
    }
}

fn unmapped(mapping: MapId) -> Error {
    Error::Invalid(format!("the task has no mapping {mapping}"))
}
