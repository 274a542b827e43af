//! Accepts connections and authenticates them on separate threads, so that no lane ever waits for an unauthenticated
//! peer.

use crate::credentials::Credentials;
use crate::error::LinkError;
use crate::handshake::{self, Challenged, Host};
use crate::link::{Deadlines, Table};
use crate::link_quota::{LinkQuota, is_reserved};
use crate::mail::Mailbox;
use crate::queue::next_frame;
use crate::revival::Echo;
use crate::scratch::Scratch;
use crate::stream::Stream;
use crate::transport::{Medium, Side, tls};
use crate::{local, now};
use fatewire_sys::priority::{self, Priority};
use fatewire_wire::timeouts::DIAL_TIMEOUT;
use fatewire_wire::{Identity, Lane, LinkId, Time};
use rustix::event::epoll::{self, EventData, EventFlags};
use socket2::{Domain, Socket, Type};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// The most handshakes in progress, divided equally among the accept threads. A further connection evicts its thread's
/// oldest handshake, so that idle connections cannot lock other callers out.
const PENDING_MAX: usize = 4096;

/// The most connections that are accepted in one turn, so that handshakes in progress still finish during a flood of
/// new ones.
const ACCEPTS_PER_TURN: usize = 64;

/// How long to pause accepting when the process has run out of descriptors.
const EXHAUSTED_PAUSE: Duration = Duration::from_millis(10);

/// The minimum time between warnings about failed handshakes. Anyone can cause such failures, so they must not be able
/// to flood the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

const LISTENER: u64 = u64::MAX;
const LOCAL_LISTENER: u64 = u64::MAX - 1;
const STOP: u64 = u64::MAX - 2;

/// A listening socket on which nothing accepts yet. Pass it to [`crate::serve()`] or [`crate::Driver::listen`].
#[derive(Debug)]
pub struct Listener {
    socket: Socket,
    address: SocketAddr,
    /// The Unix socket for callers on this host, and the advertised TCP address from which its name is derived.
    local: Option<(Socket, SocketAddr)>,
}

impl Listener {
    /// Listens at `address`. Port 0 picks a free one.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
        // Accepted sockets inherit this option. If the kernel refuses it, links are only slower.
        let _ = socket.set_tcp_nodelay(true);
        socket.bind(&address.into())?;
        // After a failover every port dials at once, so ask for the largest backlog. The kernel limits it to its own
        // maximum.
        socket.listen(i32::MAX)?;
        let address = socket.local_addr()?.as_socket().expect("it is bound to an IP address");
        Ok(Self { socket, address, local: None })
    }

    /// Takes over a socket from [`Listener::socket`].
    pub fn adopt(socket: std::os::fd::OwnedFd) -> io::Result<Self> {
        let socket = Socket::from(socket);
        let address = socket.local_addr()?.as_socket().ok_or(io::ErrorKind::InvalidInput)?;
        Ok(Self { socket, address, local: None })
    }

    /// Another descriptor of the TCP socket, which keeps its port and its queue of dials.
    pub fn socket(&self) -> io::Result<std::os::fd::OwnedFd> {
        self.socket.try_clone().map(Into::into)
    }

    /// Also listens on a Unix socket, which callers on this host use for the data lanes of the part at `advertised`.
    pub fn with_local(self, advertised: SocketAddr) -> io::Result<Self> {
        Ok(Self { local: Some((local::listen(advertised)?, advertised)), ..self })
    }

    /// The TCP address at which the socket is bound.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

/// The running accept threads. Dropping this value stops them and closes the listener.
pub(crate) struct Acceptor {
    stop: Mailbox<()>,
    threads: Vec<JoinHandle<()>>,
}

impl Acceptor {
    /// Starts `accept_threads` threads, which call `admit` with each link whose peer has authenticated itself. They
    /// call `make_room` each time that they turn a port away for lack of descriptors.
    pub fn open(
        listener: Listener,
        credentials: &Credentials,
        pipelines: u16,
        accept_threads: usize,
        admit: impl FnMut(Lane, Identity, Stream) + Clone + Send + 'static,
        make_room: impl Fn() + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let (Identity::Part(name), Some(authority)) = (credentials.claim(), credentials.authority()) else {
            return Err(io::Error::other("only a part's credentials can accept links"));
        };
        let mut acceptor = Self { stop: Mailbox::new()?, threads: Vec::new() };
        let (listener, tls, link_quota) =
            (Arc::new(listener), tls::server(authority), Arc::<Mutex<LinkQuota>>::default());
        for _ in 0..accept_threads {
            let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
            // With `EXCLUSIVE`, a new connection wakes only one accept thread, and one that is idle.
            let one = EventFlags::IN | EventFlags::EXCLUSIVE;
            epoll::add(&poller, &listener.socket, EventData::new_u64(LISTENER), one)?;
            if let Some((socket, _)) = &listener.local {
                epoll::add(&poller, socket, EventData::new_u64(LOCAL_LISTENER), one)?;
            }
            epoll::add(&poller, acceptor.stop.doorbell(), EventData::new_u64(STOP), EventFlags::IN)?;
            let accept_thread = AcceptThread {
                listener: listener.clone(),
                poller,
                host: Host { authority: authority.clone(), name: name.clone(), pipelines },
                tls: tls.clone(),
                pending: Table::new(),
                pending_max: PENDING_MAX / accept_threads,
                deadlines: Deadlines::default(),
                link_quota: link_quota.clone(),
                next_warning: Time::default(),
            };
            let (admit, make_room) = (admit.clone(), make_room.clone());
            let run = move || accept_thread.run(admit, make_room);
            acceptor.threads.push(thread::Builder::new().name("acceptor".into()).spawn(run)?);
        }
        Ok(acceptor)
    }
}

impl Drop for Acceptor {
    fn drop(&mut self) {
        self.stop.wake();
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

enum Step {
    FirstByte,
    Hello,
    Proof(Challenged),
    /// The connection is only a probe of the path.
    Probe(Echo),
}

/// A connection whose handshake is in progress.
struct Pending {
    stream: Stream,
    /// The peer's address. On a Unix socket it is instead the advertised address that the peer wanted to reach.
    address: SocketAddr,
    step: Step,
}

struct AcceptThread {
    listener: Arc<Listener>,
    poller: OwnedFd,
    host: Host,
    tls: Arc<rustls::ServerConfig>,
    pending: Table<Pending>,
    pending_max: usize,
    deadlines: Deadlines,
    link_quota: Arc<Mutex<LinkQuota>>,
    next_warning: Time,
}

impl AcceptThread {
    fn run(mut self, mut admit: impl FnMut(Lane, Identity, Stream), make_room: impl Fn()) {
        // A failover depends on this thread while every core is busy. Without the privilege, the thread keeps its
        // ordinary priority.
        let _ = priority::set(Priority::Nice(-15));
        let (mut events, mut scratch) = (Vec::new(), Scratch::new());
        loop {
            let deadline = self.oldest().map_or(Time::NEVER, |(deadline, _)| deadline);
            crate::idle::wait(&self.poller, &mut events, (deadline != Time::NEVER).then(|| deadline.since(now())));
            for (token, _) in events.drain(..) {
                match token {
                    STOP => return,
                    LISTENER | LOCAL_LISTENER => self.accept(token == LOCAL_LISTENER),
                    token => match self.advance(LinkId(token), &mut scratch) {
                        Ok(None) => {}
                        Ok(Some((peer, lane))) => admit(lane, peer, self.release(LinkId(token)).stream),
                        Err(error) => {
                            self.reject(LinkId(token), &error);
                            if matches!(error, LinkError::NoRoomForPorts) {
                                make_room();
                            }
                        }
                    },
                }
            }
            let time = now();
            while let Some((_, id)) = self.oldest().filter(|(deadline, _)| *deadline <= time) {
                self.release(id);
            }
        }
    }

    fn accept(&mut self, local: bool) {
        for _ in 0..ACCEPTS_PER_TURN {
            match self.accept_one(local) {
                Ok(false) => {}
                // Ports are turned away in their handshakes, which must go on before more of the reserve is taken.
                Ok(true) => return,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    self.warn(format_args!("cannot accept a link: {error}; raise the limit on open files"));
                    return thread::sleep(EXHAUSTED_PAUSE);
                }
            }
        }
    }

    /// Accepts a connection, and returns whether it took a reserved descriptor.
    fn accept_one(&mut self, local: bool) -> io::Result<bool> {
        let (socket, wanted) = match &self.listener.local {
            Some((socket, advertised)) if local => (socket, *advertised),
            _ => (&self.listener.socket, self.listener.address),
        };
        let (stream, from) = Stream::accept(socket)?;
        if let Some((_, oldest)) = self.oldest().filter(|_| self.pending.len() >= self.pending_max) {
            self.release(oldest);
        }
        let (id, handshake) =
            self.pending.insert(Pending { stream, address: from.unwrap_or(wanted), step: Step::FirstByte });
        self.deadlines.push(now() + DIAL_TIMEOUT, id);
        let is_reserved = is_reserved(handshake.stream.socket());
        handshake.stream.register(&self.poller, id.0).inspect_err(|_| drop(self.pending.remove(id)))?;
        Ok(is_reserved)
    }

    /// Advances handshake `id` with the bytes that have arrived. Once it is complete, returns the peer and the lane
    /// that it dialled.
    fn advance(&mut self, id: LinkId, scratch: &mut Scratch) -> Result<Option<(Identity, Lane)>, LinkError> {
        let Some(Pending { stream, address, step }) = self.pending.get(id) else { return Ok(None) };
        let medium = stream.transport.medium();
        if matches!(step, Step::FirstByte) && medium == Medium::Loopback {
            let mut first = [0];
            rustix::net::recv(stream.socket(), &mut first, rustix::net::RecvFlags::PEEK).map_err(io::Error::from)?;
            *step = Step::Hello;
            // Everything else from another host is parsed as TLS, so that plain text is never accepted from one.
            match (first, stream.is_local(*address)?) {
                ([Echo::BYTE], false) => *step = Step::Probe(Echo::default()),
                ([tls::FIRST_BYTE], _) | (_, false) => stream.encrypt(rustls::ServerConnection::new(self.tls.clone())?),
                (_, true) => {}
            }
        }
        if let Step::Probe(echo) = step {
            return echo.answer(stream.socket()).map(|()| None);
        }
        let input = stream.read(Scratch::READ_BYTES, scratch, true)?;
        let mut bytes = input.bytes();
        let mut outcome = Ok(None);
        if let Some(frame) = next_frame(&mut bytes, handshake::FRAME_BYTES_MAX)? {
            outcome = match std::mem::replace(step, Step::Hello) {
                Step::Proof(challenged) => {
                    let (peer, lane) = challenged.finish(frame)?;
                    let permit = self.link_quota.lock().expect("nothing panics under the lock").take(&peer);
                    stream.permit = Some(permit.ok_or(LinkError::TooManyLinks)?);
                    Ok(Some((peer, lane)))
                }
                // A correct dialler waits for the answer to its hello. Refusing extra bytes limits what is buffered for
                // an unauthenticated peer to one small frame.
                _ if !bytes.is_empty() => Err(LinkError::Malformed),
                _ => {
                    let dialled = if medium == Medium::UnixSocket { *address } else { stream.own_address()? };
                    let (answer, verdict) = self.host.answer(frame, &stream.transport.binding(dialled)?);
                    if verdict.as_ref().is_ok_and(Challenged::is_port) && is_reserved(stream.socket()) {
                        return Err(LinkError::NoRoomForPorts);
                    }
                    stream.queue(&answer, &[]);
                    stream.flush()?;
                    let challenged = verdict?;
                    stream.listener_is_proven(Side::Listener, challenged.lane)?;
                    *step = Step::Proof(challenged);
                    Ok(None)
                }
            };
        }
        let unused = bytes.len();
        stream.hold(input, unused);
        // One flush is enough, because a new socket's buffer has room for a whole handshake.
        stream.flush()?;
        outcome
    }

    fn oldest(&mut self) -> Option<(Time, LinkId)> {
        self.deadlines.first(|id| self.pending.get(id).is_some())
    }

    fn release(&mut self, id: LinkId) -> Pending {
        let handshake = self.pending.remove(id).expect("the caller found it");
        handshake.stream.deregister(&self.poller);
        handshake
    }

    fn reject(&mut self, id: LinkId, error: &LinkError) {
        let Pending { stream, address, .. } = self.release(id);
        if !error.is_routine() {
            let address = if stream.transport.medium() == Medium::UnixSocket {
                "this host".to_owned()
            } else {
                address.to_string()
            };
            self.warn(format_args!("refused a link from {address}: {error}"));
        }
    }

    fn warn(&mut self, line: std::fmt::Arguments<'_>) {
        if now() >= self.next_warning {
            self.next_warning = now() + WARNING_INTERVAL;
            tracing::warn!("{line}");
        }
    }
}
