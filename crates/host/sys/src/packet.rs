//! Unix sockets that keep message boundaries, and can carry a descriptor with a message.

use rustix::io::Errno;
use rustix::net::{self, AddressFamily, RecvFlags, ReturnFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, SendAncillaryBuffer, SendAncillaryMessage};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;

/// One end of a connection. Sending and receiving never block.
#[derive(Debug)]
pub struct PacketSocket(OwnedFd);

/// A socket that accepts [`PacketSocket`]s without blocking.
#[derive(Debug)]
pub struct PacketListener(OwnedFd);

/// What [`PacketSocket::receive`] found.
#[derive(Debug)]
pub enum Received {
    /// A packet of this many bytes, and the descriptor that came with it.
    Packet(usize, Option<OwnedFd>),
    /// Nothing yet.
    Nothing,
    /// The peer has gone, or sent a packet that is empty or too large.
    End,
}

fn socket() -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?)
}

impl PacketListener {
    /// Listens at `path`, where nothing may exist yet, with the longest queue that the kernel allows.
    pub fn bind(path: &Path) -> io::Result<Self> {
        let socket = socket()?;
        net::bind(&socket, &SocketAddrUnix::new(path)?)?;
        net::listen(&socket, i32::MAX)?;
        Ok(Self(socket))
    }

    /// The next connection, if one waits.
    pub fn accept(&self) -> io::Result<Option<PacketSocket>> {
        match net::accept_with(&self.0, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK) {
            Err(Errno::AGAIN) => Ok(None),
            other => Ok(Some(PacketSocket(other?))),
        }
    }
}

impl PacketSocket {
    /// Connects to the listener at `path`, or fails at once if its queue is full.
    pub fn connect(path: &Path) -> io::Result<Self> {
        let socket = socket()?;
        net::connect(&socket, &SocketAddrUnix::new(path)?)?;
        Ok(Self(socket))
    }

    /// Two ends of a new connection.
    pub fn pair() -> io::Result<(Self, Self)> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let (one, other) = net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?;
        Ok((Self(one), Self(other)))
    }

    /// Sends one packet, or fails with [`io::ErrorKind::WouldBlock`] if the peer has left too many unread.
    pub fn send(&self, packet: &[u8], descriptor: Option<BorrowedFd<'_>>) -> io::Result<()> {
        Ok(send_with(self, packet, descriptor).map(drop)?)
    }

    /// Receives one packet from an [`crate::untrusted`] peer. A packet that carries descriptors is left unread, and
    /// reported as [`Received::End`].
    pub fn receive_plain(&self, buffer: &mut [u8]) -> Received {
        let peek = RecvFlags::DONTWAIT | RecvFlags::PEEK;
        match net::recvmsg(self, &mut [], &mut RecvAncillaryBuffer::default(), peek) {
            Err(Errno::AGAIN) => Received::Nothing,
            Err(Errno::CONNRESET) => self.receive_plain(buffer),
            Ok(next) if !next.flags.contains(ReturnFlags::CTRUNC) => self.receive(buffer),
            _ => Received::End,
        }
    }

    /// Receives one packet into `buffer`.
    pub fn receive(&self, buffer: &mut [u8]) -> Received {
        match receive_with(self, buffer) {
            Err(Errno::AGAIN) => Received::Nothing,
            // The peer closed with some of our packets unread. The kernel reports that once, before the packets that
            // the peer had sent, so read again.
            Err(Errno::CONNRESET) => self.receive(buffer),
            Ok((message, descriptors)) if message.bytes > 0 && !message.flags.contains(ReturnFlags::TRUNC) => {
                Received::Packet(message.bytes, descriptors.into_iter().next())
            }
            _ => Received::End,
        }
    }
}

/// The most descriptors that go with one message.
const DESCRIPTORS_MAX: usize = 4;

/// Sends bytes on any Unix socket without blocking, and with them up to three descriptors. Returns how many bytes went.
pub fn send_with<'a>(
    socket: impl AsFd,
    bytes: &[u8],
    descriptors: impl IntoIterator<Item = BorrowedFd<'a>>,
) -> Result<usize, Errno> {
    let descriptors: Vec<_> = descriptors.into_iter().collect();
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() {
        assert!(control.push(SendAncillaryMessage::ScmRights(&descriptors)), "too many descriptors");
    }
    net::sendmsg(socket, &[IoSlice::new(bytes)], &mut control, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)
}

/// Receives bytes and descriptors that [`send_with`] sent, without blocking.
pub fn receive_with(socket: impl AsFd, buffer: &mut [u8]) -> Result<(net::RecvMsg, Vec<OwnedFd>), Errno> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    let message = net::recvmsg(socket, &mut [IoSliceMut::new(buffer)], &mut control, flags)?;
    let descriptors = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(descriptors) => Some(descriptors.collect()),
        _ => None,
    });
    Ok((message, descriptors.unwrap_or_default()))
}

impl From<OwnedFd> for PacketListener {
    fn from(socket: OwnedFd) -> Self {
        Self(socket)
    }
}

impl From<OwnedFd> for PacketSocket {
    fn from(socket: OwnedFd) -> Self {
        Self(socket)
    }
}

impl AsFd for PacketSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl AsFd for PacketListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_named_by_its_socket_and_not_by_its_pid() {
        let (near, _far) = std::os::unix::net::UnixStream::pair().unwrap();
        let pidfd = crate::account::peer_process(&near).unwrap();
        let about = std::fs::read_to_string(format!("/proc/self/fdinfo/{}", std::os::fd::AsRawFd::as_raw_fd(&pidfd)));
        assert!(about.unwrap().contains(&format!("Pid:\t{}\n", std::process::id())));
    }

    #[test]
    fn last_words_arrive_even_if_the_speaker_left_packets_unread() {
        let folder = tempfile::tempdir().unwrap();
        let listener = PacketListener::bind(&folder.path().join("socket")).unwrap();
        let near = PacketSocket::connect(&folder.path().join("socket")).unwrap();
        let far = listener.accept().unwrap().unwrap();
        near.send(b"unread", None).unwrap();
        far.send(b"close", Some(listener.as_fd())).unwrap();
        drop(far);
        assert!(matches!(near.receive(&mut [0; 16]), Received::Packet(5, Some(_))));
        assert!(matches!(near.receive(&mut [0; 16]), Received::End));
    }
}
