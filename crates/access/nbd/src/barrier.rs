//! Keeps the writes of a connection that its client has left from landing on that client's later writes.
//!
//! A client that gives up on a connection sends its writes again on another, and goes on. So no write starts while a
//! connection to the same region has hung up and is still at work. The kernel is asked after the write has been read, and knows
//! of an earlier hang-up by then, however far behind the other connection's worker is. A connection that was opened after
//! that one gets no answer at all meanwhile, so that it does not build on data that is about to change.

use crate::Catalog;
use fatewire_wire::RegionId;
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use socket2::Socket;
use std::io;
use std::os::fd::OwnedFd;

/// The connections of one server. Each is listed for as long as it may write.
pub struct Barrier(OwnedFd);

/// What a connection is listed under.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Rises with each accepted connection.
    number: u64,
    /// The index of the first export of the connection's region, once it has chosen one.
    region: u16,
}

impl Entry {
    const UNCHOSEN: u16 = u16::MAX;

    pub fn new(number: u64) -> Self {
        Self { number, region: Self::UNCHOSEN }
    }

    /// The entry of a connection that has chosen an export of `region`.
    pub fn choosing(self, catalog: &Catalog, region: RegionId) -> Self {
        let first = catalog.exports.iter().position(|it| it.attachment.region == region);
        Self { region: first.and_then(|index| index.try_into().ok()).expect("a task has few mappings"), ..self }
    }

    pub fn number(self) -> u64 {
        self.number
    }

    /// The same for every connection to one region. It indexes the catalog's exports.
    pub fn region(self) -> usize {
        self.region.into()
    }

    pub fn has_chosen(self) -> bool {
        self.region != Self::UNCHOSEN
    }

    fn pack(self) -> EventData {
        EventData::new_u64(self.number << 16 | u64::from(self.region))
    }

    #[expect(clippy::cast_possible_truncation, reason = "the cast takes one field")]
    fn unpack(data: EventData) -> Self {
        Self { number: data.u64() >> 16, region: data.u64() as u16 }
    }
}

/// What the barrier says about one connection.
#[derive(Clone, Copy)]
pub struct Standing {
    pub has_hung_up: bool,
    pub may_read: bool,
    pub may_write: bool,
}

impl Barrier {
    pub fn new() -> io::Result<Self> {
        Ok(Self(epoll::create(CreateFlags::CLOEXEC)?))
    }

    pub fn add(&self, socket: &Socket, entry: Entry) -> io::Result<()> {
        Ok(epoll::add(&self.0, socket, entry.pack(), EventFlags::RDHUP)?)
    }

    /// Replaces the entry, and says whether a hang-up may be hidden behind the socket's unread input. If so, the connection bars the others for
    /// as long as it has any.
    pub fn update(&self, socket: &Socket, entry: Entry, suspected: bool) -> io::Result<()> {
        let flags = if suspected { EventFlags::RDHUP | EventFlags::IN } else { EventFlags::RDHUP };
        Ok(epoll::modify(&self.0, socket, entry.pack(), flags)?)
    }

    /// Takes a connection off the list, because it will never write again.
    pub fn remove(&self, socket: &Socket) -> io::Result<()> {
        Ok(epoll::delete(&self.0, socket)?)
    }

    /// Connections that have hung up go first, then the suspected ones, each oldest first, and then all the rest.
    pub fn standing(&self, entry: Entry) -> Standing {
        let mut events = Vec::with_capacity(16);
        loop {
            rustix::io::retry_on_intr(|| epoll::wait(&self.0, spare_capacity(&mut events), Some(&Timespec::default())))
                .expect("the descriptor is an epoll");
            if events.len() < events.capacity() {
                break;
            }
            events = Vec::with_capacity(events.len() * 4);
        }
        let listed = events.iter().map(|event| ({ event.flags } == EventFlags::IN, Entry::unpack(event.data)));
        let rivals = listed.filter(|(_, it)| it.region == entry.region || !it.has_chosen() || !entry.has_chosen());
        let (queue, number) = (rivals.map(|(is_suspected, it)| (is_suspected, it.number)), entry.number);
        Standing {
            has_hung_up: queue.clone().any(|place| place == (false, number)),
            may_read: queue.clone().all(|(is_suspected, other)| is_suspected || other >= number),
            may_write: queue.min().is_none_or(|(_, first)| first == number),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use socket2::{Domain, Type};

    #[test]
    fn a_hang_up_bars_the_others_while_several_threads_ask() {
        let (barrier, (socket, _)) = (Barrier::new().unwrap(), Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap());
        barrier.add(&socket, Entry::new(1)).unwrap();
        let ask = || (0..300_000).filter(|_| barrier.standing(Entry::new(2)).may_write).count();
        let misses = std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(ask)).map(|it| it.join().unwrap()));
        assert_eq!(misses, [0; 4]);
    }
}
