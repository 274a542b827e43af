//! Many requests in flight at once, through [`Port::pipelined`](crate::Port::pipelined).

use crate::session::Session;
use fatewire_net::{Driver, Interest, Mailbox, Ticket};
use fatewire_port::Core;
use fatewire_wire::MapId;
use fatewire_wire::command::Attachment;
use fatewire_wire::control_page::ControlPage;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

pub use fatewire_net::now;
pub use fatewire_port::{Completion, Error, Op, Options, split};
pub use fatewire_wire::Time;
#[doc(hidden)]
pub use fatewire_wire::control_page::Gauge;

/// The token of the control page's doorbell, above any of the owner's.
const DOORBELL: u64 = 1 << 62;

/// A scattered port with more requests in flight sleeps at once. Each yield would put it a whole slice behind its
/// core's lane, which other ports keep busy. A port's own lane runs dry without it, and so gives the core back.
const POLLED_REQUESTS_MAX: usize = 64;

/// One thread's path to the switch. Only [`Port::poll`] ever waits.
///
/// To share a thread with other work, either give the port those descriptors ([`Port::watch`]), or wait elsewhere
/// until the port's own descriptor is readable or [`Port::deadline`] comes, having called [`Port::flush`] first.
pub struct Port {
    core: Core,
    driver: Driver,
    session: Arc<Session>,
    ready: Vec<fatewire_net::Ready>,
    next_tick: Time,
    spin: Duration,
}

impl Port {
    /// Port `index` of the task that holds `ticket`. No two ports of a task may have one index at the same time.
    /// It dials when it gets its first request.
    pub(crate) fn new(
        control_page: ControlPage,
        session: Arc<Session>,
        ticket: &[u8],
        index: u16,
        options: Options,
    ) -> io::Result<Self> {
        let driver = Driver::new(&Ticket::from_bytes(ticket).map_err(io::Error::other)?.port(index))?;
        driver.watch(session.as_fd(), DOORBELL, Interest::Changes)?;
        let (spin, core) = (options.spin, Core::new(now(), control_page, options));
        Ok(Self { core, driver, session, ready: Vec::new(), next_tick: Time::NEVER, spin })
    }

    /// See [`Core::attach`].
    pub fn attach(&mut self, attachment: &Attachment) -> Result<(), Error> {
        self.core.attach(attachment)
    }

    /// See [`Core::detach`].
    pub fn detach(&mut self, mapping: MapId) {
        self.core.detach(mapping);
    }

    /// See [`Core::outstanding`].
    pub fn outstanding(&self) -> usize {
        self.core.outstanding()
    }

    /// See [`Core::unanswered_writes`].
    pub fn unanswered_writes(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.core.unanswered_writes()
    }

    /// See [`Core::room`].
    pub fn room(&self) -> usize {
        self.core.room()
    }

    /// See [`Core::waiting`].
    pub fn waiting(&self) -> Option<&str> {
        self.core.waiting()
    }

    /// Queues a request and copies its data. It leaves at the next [`Port::flush`] or [`Port::poll`], and then gets
    /// exactly one completion with `token`. After an error it gets none.
    pub fn submit(&mut self, token: u64, mapping: MapId, op: Op<'_>) -> Result<(), Error> {
        self.submit_queued(Time::NEVER, token, mapping, op)
    }

    /// See [`Core::submit_queued`].
    pub fn submit_queued(&mut self, queued: Time, token: u64, mapping: MapId, op: Op<'_>) -> Result<(), Error> {
        let now = now();
        self.next_tick = self.next_tick.min(now);
        self.core.submit_queued(now, queued, token, mapping, op, &mut self.driver)
    }

    /// Sends what is queued, and makes the descriptor report all that happens until the next [`Port::poll`].
    pub fn flush(&mut self) {
        self.driver.flush();
    }

    /// Sends what is queued, waits until something happens or `until` comes, and gives `done` each completion.
    ///
    /// It returns how many there were, which may be none. `Time::default()` does not wait at all. On links
    /// in shared memory it then makes no system call, except once in 50 µs, so a caller may spin on it.
    pub fn poll(&mut self, until: Time, mut done: impl FnMut(Completion<'_>)) -> usize {
        let Self { core, driver, .. } = self;
        let (before, start) = (core.outstanding(), now());
        if until <= start && start < self.next_tick && driver.is_quiet(start) {
            self.ready.clear();
            return 0;
        }
        let next_tick = core.tick(start, driver, &mut done);
        let until = if core.outstanding() < before { Time::default() } else { until.min(next_tick) };
        // A wait that ends within the window is polled all the same, since arming a timer would cost more.
        let sleeps = before > POLLED_REQUESTS_MAX && core.is_scattered() && until > now() + self.spin;
        driver.spin(if sleeps { Duration::ZERO } else { self.spin });
        driver.poll(until, |now, event, io| {
            if let Some(completion) = core.handle(now, event, io) {
                done(completion);
            }
        });
        self.ready = driver.take_ready();
        if self.ready.extract_if(.., |ready| ready.token == DOORBELL).count() > 0 {
            self.session.drain_doorbell();
        }
        self.next_tick = core.tick(now(), driver, &mut done);
        driver.send_queued();
        before - core.outstanding()
    }

    /// When [`Port::poll`] is due even if the descriptor stays quiet.
    pub fn deadline(&mut self) -> Time {
        self.next_tick.min(self.driver.deadline())
    }

    /// Makes [`Port::poll`] return when one of the owner's descriptors is ready. `token` is below `2^62`.
    pub fn watch(&self, fd: impl AsFd, token: u64, interest: Interest) -> io::Result<()> {
        self.driver.watch(fd, token, interest)
    }

    /// Stops watching a descriptor.
    pub fn unwatch(&self, fd: impl AsFd) -> io::Result<()> {
        self.driver.unwatch(fd)
    }

    /// Takes the watched descriptors that the last poll found ready.
    pub fn take_ready(&mut self) -> Vec<fatewire_net::Ready> {
        std::mem::take(&mut self.ready)
    }

    /// Lets other threads end this port's wait, with [`Mailbox::wake`].
    pub fn waker(&self) -> Mailbox<()> {
        self.driver.mailbox()
    }
}

impl AsFd for Port {
    /// After [`Port::flush`], readable whenever [`Port::poll`] has something to do.
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.driver.as_fd()
    }
}
