//! One thread's event loop.

mod handler;
mod input;
mod waiting;

use crate::acceptor::{Acceptor, Listener};
use crate::credentials::Credentials;
use crate::error::LinkError;
use crate::handshake::{self, Dialling};
use crate::idle::Idle;
use crate::link::{Deadlines, Dial, Limits, Link, Phase, Table};
use crate::mail::{Mailbox, Post};
use crate::polled::Polled;
use crate::queue::{Queue, Spares};
use crate::read_priority::ReadPriority;
use crate::serve::Outbox;
use crate::stream::{Scratch, Stream};
use crate::{now, tls};
use fatewire_sys::boost::Watchdog;
use fatewire_wire::{Endpoint, Event, Identity, Io, Lane, LinkId, Machine, Time};
use handler::{Handler, OfMachine};
use rustix::event::epoll::{self, EventData, EventFlags};
use std::collections::VecDeque;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

/// How long a closed link may take to drain.
const LINGER: Duration = Duration::from_secs(2);

/// A lane that writes early does so each time that a link's queue has grown by this much.
const EARLY_WRITE_BYTES: usize = 128 << 10;

/// Marks the tokens of the owner's descriptors. No link's id has this bit.
const WATCHED: u64 = 1 << 63;
/// The token of the doorbells of the mailbox and of rings, which only end a wait.
const DOORBELL: u64 = u64::MAX;

/// What to watch a descriptor for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interest {
    /// Input, or its end. It is reported in every turn for as long as that lasts.
    Read,
    /// That, or room to write.
    ReadWrite,
    /// Either, reported once each time that something happens.
    Changes,
}

/// A watched descriptor that is ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ready {
    /// As given to [`Driver::watch`].
    pub token: u64,
    /// A read will not block: there is input, its end, or an error.
    pub readable: bool,
    /// A write will not block.
    pub writable: bool,
}

/// One thread's links, as a [`fatewire_wire::Io`].
///
/// Call [`Driver::turn`] in a loop to run a [`Machine`], or [`Driver::poll`] to take events in a closure. Inside
/// another loop, call [`Driver::flush`], wait until the driver's own descriptor is readable or [`Driver::deadline`]
/// comes, and then call either with a time in the past. Output that is queued between turns leaves at
/// [`Driver::flush`] or the next turn.
pub struct Driver<Mail = ()> {
    credentials: Credentials,
    tls: Option<Arc<rustls::ClientConfig>>,
    encrypt_local: bool,
    poller: OwnedFd,
    events: Vec<(u64, EventFlags)>,
    scratch: Scratch,
    pub(crate) idle: Idle,
    links: Table<Link>,
    polled: Polled,
    /// Whether accepted links on Unix sockets move to shared memory once they are busy.
    pub(crate) offers_rings: bool,
    /// Whether a long queue is written before the turn ends. The allocator keeps the most that a thread's queues have
    /// ever needed, and one turn of a pipeline may pass on all that a port has in flight.
    pub(crate) writes_early: bool,
    kernel: waiting::KernelSchedule,
    /// It is set on a part's control thread.
    watchdog: Option<Watchdog>,
    read_priority: ReadPriority,
    /// Links with bulk input, which this turn reads last, and whether each one's socket is readable.
    deferred: Vec<(LinkId, bool)>,
    dirty: Vec<LinkId>,
    spares: Spares,
    dials: Deadlines,
    lingerers: Deadlines,
    /// Links that are gone, and whose owner has yet to hear of it.
    failed: VecDeque<(LinkId, LinkError)>,
    last_failure: Option<LinkError>,
    mailbox: Mailbox<Mail>,
    post: Post<Mail>,
    /// See [`Machine::preview`].
    pub(crate) preview: fn(&[Mail]),
    /// Set on the lanes of a part, whose threads wait nowhere else.
    pub(crate) outbox: Option<Outbox<Mail>>,
    ready: Vec<Ready>,
    next_tick: Time,
    acceptor: Option<Acceptor>,
}

impl<Mail> Driver<Mail> {
    /// A driver that dials as the holder of `credentials`.
    pub fn new(credentials: &Credentials) -> io::Result<Self> {
        fatewire_sys::kernel::require(&[fatewire_sys::kernel::LINK_CALLS])?;
        let (mailbox, poller) = (Mailbox::new()?, epoll::create(epoll::CreateFlags::CLOEXEC)?);
        epoll::add(&poller, mailbox.doorbell(), EventData::new_u64(DOORBELL), EventFlags::IN | EventFlags::ET)?;
        Ok(Self {
            credentials: credentials.clone(),
            tls: None,
            encrypt_local: false,
            poller,
            events: Vec::new(),
            scratch: Scratch::new(),
            idle: Idle::default(),
            links: Table::new(),
            polled: Polled::default(),
            offers_rings: false,
            writes_early: false,
            kernel: waiting::KernelSchedule::default(),
            watchdog: None,
            read_priority: ReadPriority::default(),
            deferred: Vec::new(),
            dirty: Vec::new(),
            spares: Spares::default(),
            dials: Deadlines::default(),
            lingerers: Deadlines::default(),
            failed: VecDeque::new(),
            last_failure: None,
            mailbox,
            post: Post::default(),
            preview: |_| {},
            outbox: None,
            ready: Vec::new(),
            next_tick: Time::default(),
            acceptor: None,
        })
    }

    /// Accepts links to the control lane, with a part's credentials. Handshakes run on a thread of their own.
    pub fn listen(&mut self, listener: Listener) -> io::Result<()>
    where
        Mail: Send + 'static,
    {
        let mailbox = self.mailbox();
        let admit = move |_, peer, stream| mailbox.hand_over(peer, stream);
        self.acceptor = Some(Acceptor::open(listener, &self.credentials, 0, 1, admit)?);
        Ok(())
    }

    /// Lets a wait poll for up to `window` before it sleeps, while work is frequent and the core is free.
    pub fn spin(&mut self, window: Duration) {
        self.idle.window = window;
    }

    /// Uses TLS even for dials that stay on this host.
    pub fn encrypt_local(&mut self) {
        self.encrypt_local = true;
    }

    /// How other threads post to this driver, or wake it.
    pub fn mailbox(&self) -> Mailbox<Mail> {
        self.mailbox.clone()
    }

    /// Watches one of the owner's descriptors, or changes how. `token` is below `2^63 - 1`.
    pub fn watch(&self, fd: impl AsFd, token: u64, interest: Interest) -> io::Result<()> {
        let data = EventData::new_u64(WATCHED | token);
        let flags = match interest {
            Interest::Read => EventFlags::IN,
            Interest::ReadWrite => EventFlags::IN | EventFlags::OUT,
            Interest::Changes => EventFlags::IN | EventFlags::OUT | EventFlags::ET,
        };
        match epoll::add(&self.poller, &fd, data, flags) {
            Err(rustix::io::Errno::EXIST) => Ok(epoll::modify(&self.poller, &fd, data, flags)?),
            result => Ok(result?),
        }
    }

    /// Stops watching a descriptor.
    pub fn unwatch(&self, fd: impl AsFd) -> io::Result<()> {
        Ok(epoll::delete(&self.poller, fd)?)
    }

    /// Takes the watched descriptors that the last turn found ready.
    pub fn take_ready(&mut self) -> Vec<Ready> {
        mem::take(&mut self.ready)
    }

    /// Takes the reason for the last [`Event::Closed`].
    pub fn take_failure(&mut self) -> Option<LinkError> {
        self.last_failure.take()
    }

    /// When the next turn is due even if nothing arrives: for a handshake's timeout, or the machine's tick.
    pub fn deadline(&mut self) -> Time {
        self.hand_wait_to_owner();
        self.link_deadline().min(self.next_tick)
    }

    /// One turn of `machine`: waits for events, but not past its deadline or `until`, hands them over, and ticks.
    pub fn turn(&mut self, machine: &mut impl Machine<Mail = Mail>, until: Time) {
        if self.next_tick != Time::default() {
            self.gather(until.min(self.next_tick), &mut OfMachine(machine));
        }
        let time = now();
        self.next_tick = machine.tick(time, self).max(Time(1));
        self.idle.is_forbidden = !machine.may_poll(time);
        self.send_queued();
    }

    /// Waits for events, but not past `until`, and hands each to `handle` with the time after its arrival.
    /// It returns after one batch, which may be empty.
    pub fn poll(&mut self, until: Time, mut handle: impl FnMut(Time, Event<'_, Mail>, &mut Self)) {
        self.next_tick = Time::NEVER;
        self.gather(until, &mut handle);
        self.send_queued();
    }

    /// Sends what is queued, and lets the owner wait for the driver's descriptor until the next turn.
    pub fn flush(&mut self) {
        self.send_queued();
        self.hand_wait_to_owner();
    }

    fn hand_wait_to_owner(&mut self) {
        if self.polled.sleep(&self.links) {
            self.mailbox.wake();
        }
    }

    /// Sends what is queued, as far as there is room. The rest leaves in later turns.
    pub fn send_queued(&mut self) {
        if let Some(outbox) = &mut self.outbox {
            outbox.deliver();
        }
        if self.dirty.is_empty() {
            return;
        }
        let (mut dirty, start) = (mem::take(&mut self.dirty), now());
        dirty.drain(..).for_each(|id| self.write(id));
        self.dirty = dirty;
        self.idle.sent(start, now());
    }

    fn gather(&mut self, until: Time, handle: &mut impl Handler<Mail>) {
        self.resume();
        self.send_queued();
        self.ready.clear();
        let until = until.min(self.link_deadline());
        self.await_events(until);
        if self.mailbox.is_filled() {
            self.read_post(handle);
        }
        let (mut events, mut scratch) = (mem::take(&mut self.events), mem::take(&mut self.scratch));
        for (token, flags) in events.drain(..) {
            let readable = flags.intersects(EventFlags::IN | EventFlags::HUP | EventFlags::ERR);
            let writable = flags.contains(EventFlags::OUT);
            match token {
                DOORBELL => {}
                token if token & WATCHED != 0 => {
                    self.kernel.found_work();
                    self.ready.push(Ready { token: token ^ WATCHED, readable, writable });
                }
                token => {
                    if writable {
                        self.dirty.push(LinkId(token));
                    }
                    if readable {
                        self.read_or_defer(LinkId(token), true, &mut scratch, handle);
                    }
                }
            }
        }
        // A link that fails meanwhile leaves the list, and the one that is skipped for it is found in the next turn.
        for index in 0..self.polled.links.len() {
            let Some((id, rings)) = self.polled.at(index, &self.links) else { break };
            if rings.is_unblocked() {
                self.dirty.push(id);
            }
            if rings.has_input() {
                self.read_or_defer(id, false, &mut scratch, handle);
            }
        }
        self.read_deferred(&mut scratch, handle);
        (self.events, self.scratch) = (events, scratch);
        self.expire();
        // A handler may dial again and fail again at once. That waits for the next turn.
        for _ in 0..self.failed.len() {
            let Some((link, error)) = self.failed.pop_front() else { break };
            let refused = error.refused();
            self.last_failure = Some(error);
            handle.event(now(), Event::Closed { link, refused }, self);
        }
    }

    fn write(&mut self, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        link.dirty = false;
        let drained = match (link.stream.flush(), &link.phase) {
            (Ok(true), Phase::Lingering) => {
                link.stream.finish();
                true
            }
            (Ok(drained), _) => drained,
            (Err(LinkError::Io(_)), Phase::Open | Phase::Deaf) => {
                (link.phase, link.stream.output) = (Phase::Deaf, Queue::default());
                true
            }
            (Err(error), _) => return self.fail(id, error),
        };
        self.idle.woke_peer |= !link.stream.carrier.peer_was_awake;
        if let Some(rings) = link.stream.carrier.rings() {
            self.polled.schedule_trim(rings);
        }
        link.stream.await_room(&self.poller, id.0, !drained);
        self.spares.reclaim(&mut link.stream.output);
    }

    fn insert(&mut self, stream: Stream, phase: Phase, limits: Limits, reads_left: Option<u32>) -> io::Result<LinkId> {
        let (id, link) = self.links.insert(Link {
            stream,
            phase,
            limits,
            dirty: false,
            traffic: None,
            counted_from: now(),
            reads_left,
        });
        link.stream.register(&self.poller, id.0).inspect_err(|_| drop(self.links.remove(id)))?;
        Ok(id)
    }

    fn remove(&mut self, id: LinkId) -> Option<Link> {
        self.polled.forget(id);
        self.links.remove(id).inspect(|link| link.stream.deregister(&self.poller))
    }

    fn fail(&mut self, id: LinkId, error: LinkError) {
        let Some(link) = self.remove(id).filter(|link| !matches!(link.phase, Phase::Lingering)) else { return };
        if !error.is_routine() && matches!(link.phase, Phase::Open) {
            let peer = link.stream.socket().peer_addr().ok().and_then(|peer| peer.as_socket());
            tracing::warn!(?peer, "closed a link: {error}");
        }
        self.report(id, error);
    }

    fn report(&mut self, id: LinkId, error: LinkError) {
        self.failed.push_back((id, error));
        self.mailbox.wake();
    }

    /// The first dial or lingering link to run out of time.
    fn first_timeout(&mut self) -> Option<(Time, LinkId)> {
        let dialling = |link: &mut Link| matches!(link.phase, Phase::Dialling(_));
        let dial = self.dials.first(|id| self.links.get(id).is_some_and(dialling));
        dial.into_iter().chain(self.lingerers.first(|id| self.links.get(id).is_some())).min()
    }

    fn link_deadline(&mut self) -> Time {
        self.first_timeout()
            .map(|(deadline, _)| deadline)
            .into_iter()
            .chain(self.polled.next_trim)
            .min()
            .unwrap_or(Time::NEVER)
    }

    fn expire(&mut self) {
        self.polled.trim(&mut self.links);
        while let Some((_, id)) = self.first_timeout().filter(|(deadline, _)| *deadline <= now()) {
            self.fail(id, LinkError::TimedOut);
        }
    }

    fn start_dial(&mut self, to: &Endpoint) -> Result<LinkId, LinkError> {
        let local = to.lane != Lane::Control && !self.encrypt_local && crate::local::is_here(to.address);
        let mut stream = if local { Stream::connect_local(to.address) } else { Stream::connect(to.address) }?;
        if self.encrypt_local || !stream.is_local(to.address)? {
            let config = self.tls.get_or_insert_with(|| tls::client(self.credentials.public));
            stream.encrypt(rustls::ClientConnection::new(config.clone(), to.address.ip().into())?)?;
        }
        let handshake = Dialling::new(&self.credentials, to);
        stream.output.push(handshake.hello(), &[]);
        let phase = Phase::Dialling(Box::new(Dial { handshake, address: to.address, early: Queue::default() }));
        let id = self.insert(stream, phase, Limits::dialled_by(self.credentials.identity()), None)?;
        self.dirty.push(id);
        self.dials.push(now() + handshake::TIMEOUT, id);
        Ok(id)
    }

    /// How many of its links have moved to shared memory.
    pub fn shared_links(&self) -> usize {
        self.polled.links.len()
    }

    /// Whom this driver dials as.
    pub fn identity(&self) -> &Identity {
        self.credentials.identity()
    }
}

impl<Mail> Io<Mail> for Driver<Mail> {
    fn dial(&mut self, to: &Endpoint) -> LinkId {
        self.start_dial(to).unwrap_or_else(|error| {
            let id = self.links.unused_id();
            self.report(id, error);
            id
        })
    }

    #[inline]
    fn send(&mut self, id: LinkId, head: &[u8], body: &[u8]) {
        let Some(link) = self.links.get(id) else { return };
        if !mem::replace(&mut link.dirty, true) {
            self.dirty.push(id);
        }
        if matches!(link.phase, Phase::Open) && link.stream.stage(head, body) {
            return;
        }
        let queue = match &mut link.phase {
            Phase::Open => &mut link.stream.output,
            Phase::Dialling(dial) => &mut dial.early,
            Phase::Deaf | Phase::Lingering => return,
        };
        if queue.unsent().len() + head.len() + body.len() > link.limits.output {
            return self.fail(id, LinkError::Backlog);
        }
        self.spares.lend(queue);
        let pieces = queue.unsent().len() / EARLY_WRITE_BYTES;
        queue.push(head, body);
        if self.writes_early && queue.unsent().len() / EARLY_WRITE_BYTES > pieces {
            self.write(id);
        }
    }

    fn close(&mut self, id: LinkId) {
        match self.links.get(id) {
            Some(link @ Link { phase: Phase::Open, .. }) => {
                link.phase = Phase::Lingering;
                self.dirty.push(id);
                self.lingerers.push(now() + LINGER, id);
            }
            Some(Link { phase: Phase::Lingering, .. }) => {}
            Some(_) => drop(self.remove(id)),
            None => self.failed.retain(|(failed, _)| *failed != id),
        }
    }

    #[inline]
    fn queued(&self, id: LinkId) -> usize {
        self.links.peek(id).map_or(0, |link| match &link.phase {
            Phase::Dialling(dial) => dial.early.unsent().len(),
            _ => link.stream.output.unsent().len(),
        })
    }

    fn liveness_link(&mut self, id: LinkId) {
        self.write(id);
        if let Some(Err(error)) = self.remove(id).map(|link| fatewire_sys::liveness_link::hold(link.stream.into())) {
            tracing::warn!("cannot keep a liveness link, so its peer will take this part for dead: {error}");
        }
    }

    /// A driver that is no lane of [`crate::serve`] is the only lane of its process, and gets all its own mail.
    #[inline]
    fn post(&mut self, to: Lane, mail: Mail) {
        match &mut self.outbox {
            Some(outbox) => outbox.post(to, mail),
            None => self.mailbox.post(mail),
        }
    }
}

impl<Mail> AsFd for Driver<Mail> {
    /// After [`Driver::flush`], readable whenever a turn has something to do.
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poller.as_fd()
    }
}
