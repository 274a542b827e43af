//! Keeps the writes of a connection that its client has left from landing on that client's later writes.
//!
//! A client that gives up on a connection sends its writes again on another, and goes on. So no write starts while a
//! connection that has hung up still has any in progress. The kernel is asked after the write has been read, and knows
//! of an earlier hang-up by then, however far behind the other connection's worker is.

use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use socket2::Socket;
use std::io;
use std::os::fd::OwnedFd;

/// The connections of one server. Each is listed until its socket is closed, under a number that rises with its age.
pub struct Barrier(OwnedFd);

/// What the barrier says about one connection.
#[derive(Clone, Copy)]
pub struct Standing {
    pub has_hung_up: bool,
    pub may_write: bool,
}

impl Barrier {
    pub fn new() -> io::Result<Self> {
        Ok(Self(epoll::create(CreateFlags::CLOEXEC)?))
    }

    pub fn add(&self, socket: &Socket, number: u64) -> io::Result<()> {
        Ok(epoll::add(&self.0, socket, EventData::new_u64(number), EventFlags::RDHUP)?)
    }

    /// Says whether a hang-up may be hidden behind the socket's unread input. If so, the connection bars the others for
    /// as long as it has any.
    pub fn suspect(&self, socket: &Socket, number: u64, suspected: bool) -> io::Result<()> {
        let flags = if suspected { EventFlags::RDHUP | EventFlags::IN } else { EventFlags::RDHUP };
        Ok(epoll::modify(&self.0, socket, EventData::new_u64(number), flags)?)
    }

    /// Connections that have hung up go first, then the suspected ones, each oldest first, and then all the rest.
    pub fn standing(&self, number: u64) -> Standing {
        let mut events = Vec::with_capacity(16);
        loop {
            rustix::io::retry_on_intr(|| epoll::wait(&self.0, spare_capacity(&mut events), Some(&Timespec::default())))
                .expect("the descriptor is an epoll");
            if events.len() < events.capacity() {
                break;
            }
            events = Vec::with_capacity(events.len() * 4);
        }
        let queue = events.iter().map(|event| ({ event.flags } == EventFlags::IN, event.data.u64()));
        Standing {
            has_hung_up: queue.clone().any(|place| place == (false, number)),
            may_write: queue.min().is_none_or(|(_, first)| first == number),
        }
    }
}
