//! Unix sockets for page traffic that stays on one host.
//!
//! A part with data lanes also listens on a Unix socket whose name is derived from its TCP address. The name is
//! abstract, so it disappears with the process, and it belongs to one network namespace just as the address does.

use socket2::{Domain, SockAddr, Socket, Type};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

/// The size of the send buffer, which holds half of the pages that a port may have in flight. Unlike TCP, a Unix socket
/// does not grow its buffer by itself.
const SEND_BUFFER_BYTES: usize = 512 << 10;

fn name(address: SocketAddr) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0fatewire/{}", SocketAddr::new(address.ip().to_canonical(), address.port())))
}

fn socket() -> io::Result<Socket> {
    Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)
}

/// Listens on the Unix socket that stands for `address`.
pub fn listen(address: SocketAddr) -> io::Result<Socket> {
    let socket = socket()?;
    fatewire_sys::untrusted::allow_descriptors(&socket, false);
    socket.bind(&name(address)?)?;
    socket.listen(i32::MAX).map(|()| socket)
}

/// Enlarges the send buffer of either end of a connection. If the kernel refuses, a batch only takes more system calls.
pub fn widen(socket: &Socket) {
    let _ = socket.set_send_buffer_size(SEND_BUFFER_BYTES);
}

/// Connects to the part at `address` by its Unix socket. Call it only if [`is_here`] is true, because any local user
/// could bind the name of a part that runs on another host.
pub fn connect(address: SocketAddr) -> io::Result<Socket> {
    let socket = socket()?;
    socket.connect(&name(address)?)?;
    widen(&socket);
    Ok(socket)
}

/// Whether traffic from `own` to `peer` never leaves this host.
pub fn stays(own: IpAddr, peer: IpAddr) -> bool {
    peer.to_canonical().is_loopback() || own == peer
}

/// Whether `address` is on this host. This asks the routing table: connecting a datagram socket sends nothing.
pub fn is_here(address: SocketAddr) -> bool {
    let any = if address.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
    let source = || UdpSocket::bind((any, 0)).and_then(|probe| probe.connect(address).and(probe.local_addr()));
    stays(any, address.ip()) || source().is_ok_and(|source| stays(source.ip(), address.ip()))
}
