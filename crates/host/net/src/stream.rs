//! A non-blocking stream, plain or inside TLS, with what is left over in each direction.

use crate::carrier::{Carrier, progress};
use crate::error::LinkError;
use crate::local;
use crate::queue::{Queue, prefix};
use crate::seats::Seat;
use crate::socket::LinkSocket;
use fatewire_wire::PAGE_SIZE;
use rustix::event::epoll::{self, EventData, EventFlags};
use socket2::{Domain, Socket, TcpKeepalive, Type};
use std::io::{self, BufRead, ErrorKind, Write};
use std::mem;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::OwnedFd;
use std::time::Duration;

/// A host that loses power closes nothing. Probes free its links within about this long, and as long again.
const KEEPALIVE: Duration = Duration::from_secs(30);

/// The longest that a link between hosts stays dumb once a partition has healed.
const BACK_OFF_MAX: Duration = Duration::from_secs(1);

pub struct Stream {
    pub carrier: Carrier,
    /// It is on a Unix socket, which never has TLS.
    pub unix: bool,
    tls: Option<Box<rustls::Connection>>,
    /// The start of a frame whose end has yet to arrive.
    held: Vec<u8>,
    pub output: Queue,
    awaits_room: bool,
    /// Counts the link against its peer's share for as long as it lives.
    pub seat: Option<Seat>,
}

/// Where a thread reads to. One is enough, since frames are handled in place before the next read.
#[derive(Default)]
pub struct Scratch(Vec<u8>);

impl Scratch {
    /// The most that is read from one link in one turn. It keeps a turn fair, and a batch in the core's cache.
    pub const READ_BYTES: usize = 128 << 10;
    /// Room in front of a read for the start of a page's frame.
    const HELD_BYTES: usize = 2 * PAGE_SIZE;

    pub fn new() -> Self {
        Self(vec![0; Self::HELD_BYTES + Self::READ_BYTES + PAGE_SIZE])
    }

    /// The room in front, and then the room to read to, which starts on a page.
    ///
    /// The kernel copies from the start of a page with `rep movsb`. On some processors that is several times slower
    /// if the target lies a few bytes further into its page, which is just where `malloc` puts a large buffer.
    fn aligned(&mut self) -> &mut [u8] {
        let skip = self.0.as_ptr().addr().wrapping_neg() % PAGE_SIZE;
        &mut self.0[skip..][..Self::HELD_BYTES + Self::READ_BYTES]
    }
}

/// What one read gave, after whatever was held from the last.
pub enum Input<'a> {
    Scratch(&'a [u8]),
    Gathered(Vec<u8>),
}

impl Input<'_> {
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Scratch(bytes) => bytes,
            Self::Gathered(bytes) => bytes,
        }
    }
}

impl Stream {
    fn new(socket: LinkSocket, unix: bool) -> Self {
        let (carrier, output) = (Carrier::new(socket), Queue::default());
        Self { carrier, unix, tls: None, held: Vec::new(), output, awaits_room: false, seat: None }
    }

    /// The next connection to a listening socket of either kind, and where it is from unless that is a Unix socket.
    pub fn accept(listener: &Socket) -> io::Result<(Self, Option<SocketAddr>)> {
        let (socket, from) = listener.accept4(libc::SOCK_CLOEXEC | libc::SOCK_NONBLOCK)?;
        let from = from.as_socket();
        let socket = LinkSocket::new(socket, from.is_none());
        if from.is_none() {
            local::widen(&socket);
        }
        Ok((Self::new(socket, from.is_none()), from))
    }

    /// Connects by Unix socket to a part on this host.
    pub fn connect_local(address: SocketAddr) -> io::Result<Self> {
        local::connect(address).map(|socket| Self::new(LinkSocket::new(socket, false), true))
    }

    /// Starts to connect. A failure may also come from a later read or write.
    pub fn connect(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        // A refusal costs only speed.
        let _ = socket.set_tcp_nodelay(true);
        match socket.connect(&address.into()) {
            Err(error) if rustix::io::Errno::from_io_error(&error) != Some(rustix::io::Errno::INPROGRESS) => Err(error),
            // The kernel may pick the very port that a dead part left, and connect the socket to itself.
            _ if socket.local_addr()?.as_socket() == Some(address) => Err(ErrorKind::ConnectionRefused.into()),
            _ => Ok(Self::new(LinkSocket::new(socket, false), false)),
        }
    }

    pub fn socket(&self) -> &Socket {
        &self.carrier.socket
    }

    /// This end's address, on a TCP connection.
    pub fn own_address(&self) -> io::Result<SocketAddr> {
        self.socket().local_addr()?.as_socket().ok_or(ErrorKind::InvalidInput.into())
    }

    /// Whether traffic with `peer` never leaves this host.
    pub fn is_local(&self, peer: SocketAddr) -> io::Result<bool> {
        Ok(self.unix || local::stays(self.own_address()?.ip(), peer.ip()))
    }

    pub fn encrypt(&mut self, session: impl Into<rustls::Connection>) -> io::Result<()> {
        self.tls = Some(Box::new(session.into()));
        fatewire_sys::tcp::bound_back_off(self.socket(), BACK_OFF_MAX);
        // Without this, the kernel would give up after fifteen of those.
        let _ = self.socket().set_tcp_user_timeout(Some(2 * KEEPALIVE));
        // Heartbeats find dead peers, so a refusal of these options only delays the freeing of their links.
        let _ = self.socket().set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 9));
        Ok(())
    }

    /// What the two ends agree on only if nobody stands between them: the TLS session, or the address dialled.
    pub fn binding(&self, listener: SocketAddr) -> Result<Vec<u8>, LinkError> {
        Ok(match &self.tls {
            Some(tls) => tls.export_keying_material(vec![0; 32], b"EXPORTER-Channel-Binding", None)?,
            None if self.unix => fatewire_wire::encode(&("unix", listener.ip().to_canonical(), listener.port())),
            None => fatewire_wire::encode(&(listener.ip().to_canonical(), listener.port())),
        })
    }

    /// Reads once. The caller gives back what it cannot use yet, with [`Stream::hold`].
    /// `signalled` says that the socket is readable, and not just a ring.
    pub fn read<'a>(&mut self, scratch: &'a mut Scratch, signalled: bool) -> Result<Input<'a>, LinkError> {
        self.read_at_most(Scratch::READ_BYTES, scratch, signalled)
    }

    /// The same, for at most `limit` new bytes.
    pub fn read_at_most<'a>(
        &mut self,
        limit: usize,
        scratch: &'a mut Scratch,
        signalled: bool,
    ) -> Result<Input<'a>, LinkError> {
        let (scratch, start) = (scratch.aligned(), Scratch::HELD_BYTES);
        let count = self.carrier.read(&mut scratch[start..start + limit], signalled)?;
        let mut held = mem::take(&mut self.held);
        if let (None, Some(front)) = (&self.tls, start.checked_sub(held.len())) {
            scratch[front..start].copy_from_slice(&held);
            return Ok(Input::Scratch(&scratch[front..start + count]));
        }
        match &mut self.tls {
            Some(tls) => decrypt(tls, &scratch[start..start + count], &mut held)?,
            None => held.extend_from_slice(&scratch[start..start + count]),
        }
        Ok(Input::Gathered(held))
    }

    /// What is held, without reading.
    pub fn take_held(&mut self) -> Input<'static> {
        Input::Gathered(mem::take(&mut self.held))
    }

    /// Keeps the last `unused` bytes of `input` for the next read.
    pub fn hold(&mut self, input: Input<'_>, unused: usize) {
        self.held = match input {
            Input::Gathered(bytes) if unused > 0 && unused == bytes.len() => bytes,
            input => input.bytes()[input.bytes().len() - unused..].to_vec(),
        };
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    /// Sends a frame with one copy less, if it can go straight to a ring. [`Stream::flush`] must follow.
    #[inline]
    pub fn stage(&mut self, head: &[u8], body: &[u8]) -> bool {
        self.output.unsent().is_empty() && self.carrier.stage([&prefix(head, body), head, body])
    }

    /// Writes what there is room for, and returns whether that was everything.
    pub fn flush(&mut self) -> Result<bool, LinkError> {
        let Some(tls) = &mut self.tls else {
            let count = self.carrier.write(self.output.unsent())?;
            self.output.advance(count);
            return Ok(self.output.unsent().is_empty());
        };
        loop {
            let count = tls.writer().write(self.output.unsent())?;
            self.output.advance(count);
            if !tls.wants_write() {
                return Ok(true);
            }
            if progress(tls.write_tls(&mut Vectored(&self.carrier.socket)))?.is_none() {
                return Ok(false);
            }
        }
    }

    /// Tells the peer that nothing more will come.
    pub fn finish(&self) {
        // It fails only if the link is gone already, which the next read reports.
        let _ = self.socket().shutdown(Shutdown::Write);
    }

    pub fn register(&mut self, poller: &OwnedFd, token: u64) -> io::Result<()> {
        self.awaits_room = false;
        Ok(epoll::add(poller, self.socket(), EventData::new_u64(token), EventFlags::IN)?)
    }

    /// Closing would not do while a forked child still shares the socket.
    pub fn deregister(&self, poller: &OwnedFd) {
        epoll::delete(poller, self.socket()).expect("the socket is registered");
        if let Some(doorbell) = self.carrier.watched_doorbell() {
            epoll::delete(poller, doorbell).expect("the doorbell is registered");
        }
    }

    /// Says whether the poller should report room to write.
    pub fn await_room(&mut self, poller: &OwnedFd, token: u64, wanted: bool) {
        let wanted = wanted && self.carrier.sends_on_socket();
        if mem::replace(&mut self.awaits_room, wanted) != wanted {
            let flags = if wanted { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
            epoll::modify(poller, self.socket(), EventData::new_u64(token), flags).expect("the socket is registered");
        }
    }
}

impl From<Stream> for OwnedFd {
    fn from(stream: Stream) -> Self {
        stream.carrier.socket.into()
    }
}

fn decrypt(tls: &mut rustls::Connection, mut sealed: &[u8], plain: &mut Vec<u8>) -> Result<(), LinkError> {
    while !sealed.is_empty() {
        if tls.read_tls(&mut sealed)? == 0 {
            return Err(LinkError::Ended);
        }
        tls.process_new_packets()?;
        let mut reader = tls.reader();
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            plain.extend_from_slice(chunk);
            let count = chunk.len();
            reader.consume(count);
        }
    }
    Ok(())
}

/// Writes many records in one call. The standard library's way raises SIGPIPE, which a tenant may not ignore.
struct Vectored<'a>(&'a Socket);

impl Write for Vectored<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[io::IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[io::IoSlice<'_>]) -> io::Result<usize> {
        Ok(rustix::net::sendmsg(self.0, slices, &mut Default::default(), rustix::net::SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
