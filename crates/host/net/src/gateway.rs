//! A host's gateway, which carries all links to another host on one QUIC connection. Control links go first.
//!
//! This is the rival of TCP with [revival](crate::revival), and is built only far enough to compare the two. It speaks IPv4, and
//! trusts every process on its host.

use crate::credentials::Authority;
use crate::error::LinkError;
use crate::local;
use crate::queue::Queue;
use crate::scratch::{Input, Reading};
use crate::socket::LinkSocket;
use crate::transport::{Loopback, Medium, Transport, tls};
use quinn::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{Connection, Endpoint, RecvStream, SendStream};
use socket2::Socket;
use std::collections::HashMap;
use std::error::Error;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixListener, UnixStream};
use tokio::sync::{Mutex, OnceCell};

/// The first byte of a link that a gateway hands to a part.
pub(crate) const BYTE: u8 = b'G';

const PORT: u16 = 7399;
const NAME: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED), PORT);
const PING_INTERVAL: Duration = Duration::from_millis(10);

type Outcome<T = ()> = Result<T, Box<dyn Error + Send + Sync>>;

/// Plain frames to and from this host's gateway.
pub(crate) struct Tunnel;

impl Transport for Tunnel {
    fn medium(&self) -> Medium {
        Medium::Network
    }

    fn binding(&self, _: SocketAddr) -> Result<Vec<u8>, LinkError> {
        Ok(vec![BYTE])
    }

    fn read<'a>(&mut self, socket: &LinkSocket, reading: Reading<'a>) -> Result<Input<'a>, LinkError> {
        Loopback.read(socket, reading)
    }

    fn flush(&mut self, socket: &LinkSocket, output: &mut Queue) -> Result<bool, LinkError> {
        Loopback.flush(socket, output)
    }
}

/// Asks this host's gateway, if it has one, for a link to `address`.
pub(crate) fn dial(address: SocketAddr, is_control: bool) -> Option<Socket> {
    let SocketAddr::V4(to) = address else { return None };
    let socket = local::connect(NAME).ok()?;
    socket.send(&[&to.ip().octets()[..], &to.port().to_be_bytes(), &[is_control.into()]].concat()).ok()?;
    Some(socket)
}

/// Opens the window by a packet for each ping that has had no answer. Otherwise QUIC backs off in a cut as TCP does.
struct Insistent {
    inner: Box<dyn Controller>,
    acked_at: Instant,
    in_flight: u64,
}

struct Insistence(Arc<dyn ControllerFactory + Send + Sync>);

impl ControllerFactory for Insistence {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(Insistent { inner: self.0.clone().build(now, mtu), acked_at: now, in_flight: 0 })
    }
}

impl Controller for Insistent {
    fn on_sent(&mut self, now: Instant, bytes: u64, last: u64) {
        self.inner.on_sent(now, bytes, last);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, is_idle: bool, rtt: &quinn_proto::RttEstimator) {
        self.acked_at = now;
        self.inner.on_ack(now, sent, bytes, is_idle, rtt);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, is_idle: bool, largest: Option<u64>) {
        self.in_flight = in_flight;
        self.inner.on_end_acks(now, in_flight, is_idle, largest);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost: u64) {
        self.inner.on_congestion_event(now, sent, is_persistent, lost);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.inner.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        match u64::try_from(self.acked_at.elapsed().as_millis() / PING_INTERVAL.as_millis()).unwrap_or(0) {
            0 => self.inner.window(),
            pings => self.inner.window().max(self.in_flight) + pings * 4000,
        }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { inner: self.inner.clone_box(), ..*self })
    }

    fn initial_window(&self) -> u64 {
        self.inner.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn std::any::Any> {
        self
    }
}

/// Copies both ways until either has ended.
async fn splice(local: impl AsyncRead + AsyncWrite, (mut send, mut receive): (SendStream, RecvStream)) -> Outcome {
    let (mut input, mut output) = tokio::io::split(local);
    let out = async {
        let mut buffer = bytes::BytesMut::new();
        loop {
            buffer.reserve(64 << 10);
            if input.read_buf(&mut buffer).await? == 0 {
                return Outcome::Ok(send.finish()?);
            }
            send.write_chunk(buffer.split().freeze()).await?;
        }
    };
    let back = async {
        let mut chunks = vec![bytes::Bytes::new(); 128];
        while let Some(count) = receive.read_chunks(&mut chunks).await? {
            output.write_all(&chunks[..count].concat()).await?;
        }
        Outcome::Ok(())
    };
    tokio::select! { done = out => done, done = back => done }
}

async fn deliver(own: Ipv4Addr, (send, mut receive): (SendStream, RecvStream)) -> Outcome {
    let address = SocketAddr::from((own, receive.read_u16().await?));
    let is_control = receive.read_u8().await?;
    send.set_priority(is_control.into())?;
    if is_control == 0 {
        let socket = local::connect(address)?;
        socket.send(&[BYTE])?;
        return splice(UnixStream::from_std(socket.into())?, (send, receive)).await;
    }
    let mut stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    stream.write_u8(BYTE).await?;
    splice(stream, (send, receive)).await
}

struct Gateway {
    own: Ipv4Addr,
    endpoint: Endpoint,
    paths: Mutex<HashMap<Ipv4Addr, Arc<OnceCell<Connection>>>>,
}

impl Gateway {
    fn serve(&self, path: Connection) {
        let own = self.own;
        tokio::spawn(async move {
            while let Ok(streams) = path.accept_bi().await {
                tokio::spawn(deliver(own, streams));
            }
        });
    }

    async fn forward(self: Arc<Self>, mut stream: UnixStream) -> Outcome {
        local::widen(&socket2::SockRef::from(&stream));
        let (host, mut rest) = (Ipv4Addr::from(stream.read_u32().await?), [0; 3]);
        stream.read_exact(&mut rest).await?;
        let connect = || async {
            let path = self.endpoint.connect((host, PORT).into(), "fatewire")?.await?;
            self.serve(path.clone());
            Outcome::Ok(path)
        };
        let cell = self.paths.lock().await.entry(host).or_default().clone();
        let (mut send, receive) = cell.get_or_try_init(connect).await?.open_bi().await?;
        send.set_priority(rest[2].into())?;
        send.write_all(&rest).await?;
        splice(stream, (send, receive)).await
    }
}

/// Runs the gateway of the host at `own`.
pub async fn run(own: Ipv4Addr, authority: &Authority, uses_bbr: bool) -> Outcome {
    let mut transport = quinn::TransportConfig::default();
    let inner: Arc<dyn ControllerFactory + Send + Sync> =
        if uses_bbr { Arc::new(BbrConfig::default()) } else { Arc::new(CubicConfig::default()) };
    transport.congestion_controller_factory(Arc::new(Insistence(inner)));
    transport.keep_alive_interval(Some(PING_INTERVAL)).initial_rtt(Duration::from_millis(2)).initial_mtu(1452);
    transport.max_concurrent_bidi_streams(10_000_u32.into()).max_idle_timeout(None);
    let transport = Arc::new(transport);
    let mut server = quinn::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls::server(authority))?));
    let client = QuicClientConfig::try_from(tls::client(authority.operator().public))?;
    let mut client = quinn::ClientConfig::new(Arc::new(client));
    server.transport_config(transport.clone());
    client.transport_config(transport);
    let socket = std::net::UdpSocket::bind((own, PORT))?;
    rustix::net::sockopt::set_socket_recv_buffer_size_force(&socket, 8 << 20).map_err(io::Error::from)?;
    rustix::net::sockopt::set_socket_send_buffer_size_force(&socket, 8 << 20).map_err(io::Error::from)?;
    let mut endpoint = Endpoint::new(Default::default(), Some(server), socket, Arc::new(quinn::TokioRuntime))?;
    endpoint.set_default_client_config(client);
    let gateway = Arc::new(Gateway { own, endpoint, paths: Mutex::default() });
    let listener = UnixListener::from_std(local::listen(NAME)?.into())?;
    loop {
        tokio::select! {
            accepted = listener.accept() => drop(tokio::spawn(gateway.clone().forward(accepted?.0))),
            Some(incoming) = gateway.endpoint.accept() => {
                let gateway = gateway.clone();
                tokio::spawn(async move {
                    let path = incoming.await?;
                    if let SocketAddr::V4(from) = path.remote_address() {
                        let _ = gateway.paths.lock().await.entry(*from.ip()).or_default().set(path.clone());
                    }
                    gateway.serve(path);
                    Outcome::Ok(())
                });
            }
        }
    }
}
