//! The ways in which a link's frames can travel, behind one interface.
//!
//! | Transport | Carries |
//! | --- | --- |
//! | [`Loopback`] | Control links on one host |
//! | [`Unix`] | Pages on one host: on the socket at first, and in shared-memory rings once the link is busy |
//! | [`Tls`] | Control links between hosts, and every handshake there |
//! | [`Records`] | Pages between hosts |
//!
//! Every link has a socket, whose end is the link's end. The [`Stream`](crate::stream::Stream) owns it, and lends it to
//! the transport for each call.

mod records;
pub mod tls;
mod unix;

pub use records::Records;
pub use tls::Tls;
pub use unix::Unix;

use crate::error::LinkError;
use crate::queue::Queue;
use crate::ring::Rings;
use crate::scratch::{Input, Reading};
use crate::socket::LinkSocket;
use fatewire_wire::Lane;
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;

/// What a link's frames pass through at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Medium {
    Loopback,
    UnixSocket,
    Rings,
    Network,
}

/// An end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Dialler,
    Listener,
}

/// How one end of a link turns frames into what travels, and back. No call blocks.
pub trait Transport: Send {
    fn medium(&self) -> Medium;

    /// The handshake's channel binding: a value on which the two ends agree only if no relay is between them.
    /// `listener` is the address that was dialled.
    fn binding(&self, listener: SocketAddr) -> Result<Vec<u8>, LinkError>;

    /// Is called when the listener has sent its proof, or the dialler has checked it. Nothing is in flight then. Returns
    /// the transport that takes over, if any.
    fn listener_is_proven(&mut self, _: Side, _: Lane) -> Result<Option<Box<dyn Transport>>, LinkError> {
        Ok(None)
    }

    /// Whether [`Transport::queue`] takes a [sealed page](crate::seal) as a frame's body.
    fn carries_sealed_pages(&self) -> bool {
        false
    }

    /// Reads once.
    fn read<'a>(&mut self, socket: &LinkSocket, reading: Reading<'a>) -> Result<Input<'a>, LinkError>;

    /// Takes a frame that need not wait in the queue, which saves a copy. Returns whether it did.
    fn stage(&mut self, _head: &[u8], _body: &[u8]) -> bool {
        false
    }

    /// Adds a frame to `output`, or begins to. Nothing else may be added until the next flush.
    fn queue(&mut self, head: &[u8], body: &[u8], output: &mut Queue) {
        output.push(head, body);
    }

    /// Sends what was staged, and as much of `output` as fits. Returns whether nothing is left.
    fn flush(&mut self, socket: &LinkSocket, output: &mut Queue) -> Result<bool, LinkError>;

    /// Whether output goes to the socket, so that epoll can report when there is room for it.
    fn sends_on_socket(&self) -> bool {
        true
    }

    /// Whether the last flush certainly woke no thread.
    fn peer_was_awake(&self) -> bool {
        false
    }

    /// Offers the peer rings, and adds their doorbell to `poller` under `token`.
    fn offer_rings(&mut self, _poller: &OwnedFd, _token: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// The doorbell that [`Transport::offer_rings`] has given to a poller.
    fn watched_doorbell(&self) -> Option<&OwnedFd> {
        None
    }

    /// The rings, once both directions use them. They must be polled, since epoll does not see their input.
    fn rings(&self) -> Option<&Rings> {
        None
    }

    fn rings_mut(&mut self) -> Option<&mut Rings> {
        None
    }
}

/// Plain TCP that never leaves the host.
pub struct Loopback;

impl Transport for Loopback {
    fn medium(&self) -> Medium {
        Medium::Loopback
    }

    fn binding(&self, listener: SocketAddr) -> Result<Vec<u8>, LinkError> {
        Ok(fatewire_wire::encode(&(listener.ip().to_canonical(), listener.port())))
    }

    fn read<'a>(&mut self, socket: &LinkSocket, mut reading: Reading<'a>) -> Result<Input<'a>, LinkError> {
        let count = socket.read(reading.buffer())?;
        Ok(reading.plain(count))
    }

    fn flush(&mut self, socket: &LinkSocket, output: &mut Queue) -> Result<bool, LinkError> {
        output.drain(|bytes| socket.write(bytes))
    }
}
