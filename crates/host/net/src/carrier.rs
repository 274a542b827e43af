//! What carries a link's bytes: a socket, and later perhaps [`Rings`].
//!
//! The listener may attach rings to any bytes that it sends on a Unix socket. The dialler then moves its output to
//! them, and the listener follows once it sees that. Each says in the rings how many bytes it had sent until then, so
//! the stream stays whole. From there a byte on the socket is only a doorbell for a peer that sleeps, and the socket's end
//! is still the link's end. A dialler that cannot map the rings never moves, and neither does its listener.
//!
//! An eventfd comes with the rings, as a cheaper doorbell for the listener. The listener only watches it, and never reads or
//! writes it, because a dialler could make either call block.

use crate::error::LinkError;
use crate::ring::Rings;
use crate::socket::LinkSocket;
use fatewire_sys::packet;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use rustix::net::{SendFlags, send};
use socket2::Socket;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};

pub struct Carrier {
    pub socket: LinkSocket,
    /// The peer is a listener that has proved itself, and may yet offer rings.
    pub takes_rings: bool,
    /// The last write went to a ring whose reader needed no doorbell. Any other write may have woken a thread.
    pub peer_was_awake: bool,
    /// The stream's bytes that have gone over the socket.
    sent: u64,
    received: u64,
    shared: Option<Box<Shared>>,
}

struct Shared {
    rings: Rings,
    /// Their descriptor, until it has been sent.
    offer: Option<OwnedFd>,
    listener_doorbell: OwnedFd,
    dialled: bool,
    sending: bool,
    receiving: bool,
}

/// `None` where a non-blocking call has nothing to do now.
pub fn progress<T>(result: Result<T, impl Into<io::Error>>) -> io::Result<Option<T>> {
    match result.map_err(Into::into) {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
        result => result.map(Some),
    }
}

fn receive(socket: &LinkSocket, buffer: &mut [u8]) -> Result<usize, LinkError> {
    match progress(socket.receive(buffer))? {
        Some(0) => Err(LinkError::Ended),
        found => Ok(found.unwrap_or(0)),
    }
}

impl Shared {
    /// Wakes the peer if it sleeps, and returns whether it did.
    fn ring_doorbell(&self, socket: &Socket) -> bool {
        let asleep = self.rings.claim_doorbell();
        // The listener finds out that the dialler has moved only when it reads the socket.
        if asleep && self.dialled && self.receiving {
            // A 64-bit count does not overflow.
            let _ = rustix::io::write(&self.listener_doorbell, &1_u64.to_ne_bytes());
        } else if asleep {
            // A full socket has doorbells enough, and the next read reports one that has ended.
            let _ = send(socket, &[0], SendFlags::NOSIGNAL);
        }
        asleep
    }
}

impl Carrier {
    pub fn new(socket: LinkSocket) -> Self {
        Self { socket, takes_rings: false, peer_was_awake: false, sent: 0, received: 0, shared: None }
    }

    /// Makes rings, which go to the peer with the next output. `poller` reports their doorbell with `token`.
    pub fn offer_rings(&mut self, poller: &OwnedFd, token: u64) -> io::Result<()> {
        let (rings, file) = Rings::create()?;
        let listener_doorbell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        epoll::add(poller, &listener_doorbell, EventData::new_u64(token), EventFlags::IN | EventFlags::ET)?;
        let offer = Some(file);
        self.shared = Some(Box::new(Shared {
            rings,
            offer,
            listener_doorbell,
            dialled: false,
            sending: false,
            receiving: false,
        }));
        Ok(())
    }

    /// The doorbell that [`Carrier::offer_rings`] has given to a poller.
    pub fn watched_doorbell(&self) -> Option<&OwnedFd> {
        self.shared.as_ref().filter(|shared| !shared.dialled).map(|shared| &shared.listener_doorbell)
    }

    /// The rings, once both directions use them.
    #[inline]
    pub fn rings(&self) -> Option<&Rings> {
        self.shared.as_ref().filter(|shared| shared.receiving).map(|shared| &shared.rings)
    }

    pub fn rings_mut(&mut self) -> Option<&mut Rings> {
        self.shared.as_mut().filter(|shared| shared.receiving).map(|shared| &mut shared.rings)
    }

    /// Whether output goes to the socket, whose room is then worth waiting for.
    pub fn sends_on_socket(&self) -> bool {
        self.shared.as_ref().is_none_or(|shared| !shared.sending)
    }

    /// Reads once, and returns how many bytes came. `signalled` says that the socket is readable.
    pub fn read(&mut self, buffer: &mut [u8], signalled: bool) -> Result<usize, LinkError> {
        let Some(shared @ Shared { receiving: true, .. }) = self.shared.as_deref_mut() else {
            return self.read_socket(buffer);
        };
        let doorbells = if signalled { receive(&self.socket, &mut [0; 64]) } else { Ok(0) };
        let count = shared.rings.take(buffer)?;
        if count == 0 {
            // The socket's end is reported again and again, so it can wait until the ring is empty.
            return doorbells.map(|_| 0);
        }
        if shared.rings.peer_is_blocked() {
            shared.ring_doorbell(&self.socket);
        }
        Ok(count)
    }

    fn read_socket(&mut self, buffer: &mut [u8]) -> Result<usize, LinkError> {
        let mut count = if self.takes_rings { self.read_offer(buffer)? } else { receive(&self.socket, buffer)? };
        // This is looked at after the read, since the peer announces its move before it rings any doorbell.
        if let Some(shared) = &mut self.shared
            && let Some(moved) = shared.rings.peer_moved()
        {
            let left = moved.checked_sub(self.received).ok_or(LinkError::Malformed)?;
            if let Some(left) = usize::try_from(left).ok().filter(|left| *left <= count) {
                (count, shared.receiving) = (left, true);
            }
            if !std::mem::replace(&mut shared.sending, true) {
                shared.rings.announce_move(self.sent);
            }
        }
        self.received += count as u64;
        Ok(count)
    }

    fn read_offer(&mut self, buffer: &mut [u8]) -> Result<usize, LinkError> {
        let (count, files) = match progress(packet::receive_with(&self.socket, buffer))? {
            None => return Ok(0),
            Some((message, _)) if message.bytes == 0 => return Err(LinkError::Ended),
            Some((message, files)) => (message.bytes, files),
        };
        if let Ok([file, listener_doorbell]) = <[OwnedFd; 2]>::try_from(files)
            && let Ok(rings) = Rings::open(file)
        {
            rings.announce_move(self.sent);
            self.shared = Some(Box::new(Shared {
                rings,
                offer: None,
                listener_doorbell,
                dialled: true,
                sending: true,
                receiving: false,
            }));
            self.takes_rings = false;
        }
        Ok(count)
    }

    /// Writes straight to the ring, if it has room. [`Carrier::write`] must follow, even with no bytes.
    #[inline]
    pub fn stage(&mut self, pieces: [&[u8]; 3]) -> bool {
        self.shared.as_mut().is_some_and(|shared| shared.sending && shared.rings.stage(pieces))
    }

    /// Writes what there is room for, and returns how much that was.
    pub fn write(&mut self, bytes: &[u8]) -> Result<usize, LinkError> {
        let mut count = None;
        match self.shared.as_deref_mut() {
            Some(shared @ Shared { sending: true, .. }) => {
                let count = shared.rings.put(bytes)?;
                self.peer_was_awake = !shared.ring_doorbell(&self.socket);
                return Ok(count);
            }
            _ if bytes.is_empty() => return Ok(0),
            // The kernel limits descriptors in flight. If it refuses this one, the offer waits for the next output.
            Some(Shared { offer: offer @ Some(_), listener_doorbell, .. }) => {
                count =
                    packet::send_with(&self.socket, bytes, offer.iter().chain([&*listener_doorbell]).map(AsFd::as_fd))
                        .ok();
                offer.take_if(|_| count.is_some());
            }
            _ => {}
        }
        if count.is_none() {
            count = progress(send(&self.socket, bytes, SendFlags::NOSIGNAL))?;
        }
        self.sent += count.unwrap_or(0) as u64;
        Ok(count.unwrap_or(0))
    }
}
