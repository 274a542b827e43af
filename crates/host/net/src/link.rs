//! The state and the limits of one link, and the table in which a thread keeps its links.

use crate::handshake::Dialling;
use crate::queue::Queue;
use crate::read_priority::Traffic;
use crate::revival::Vigil;
use crate::stream::Stream;
use fatewire_wire::machine::PART_FRAME_BYTES_MAX;
use fatewire_wire::page::{PORT_FRAME_BYTES_MAX, SLOTS_PER_PORT};
use fatewire_wire::{Identity, Lane, LinkId, Time};
use std::collections::VecDeque;
use std::net::SocketAddr;

/// The largest frame from a tenant, whose commands are small.
const TENANT_FRAME_BYTES_MAX: usize = 256 << 10;

/// The limits that one end of a link enforces. It closes the link if either is exceeded.
#[derive(Clone, Copy)]
pub struct Limits {
    /// The largest frame that this end accepts.
    pub frame: usize,
    /// The most bytes that this end queues for a peer that is not reading.
    pub output: usize,
}

impl Limits {
    const PORT: Self = Self { frame: PORT_FRAME_BYTES_MAX, output: 2 * SLOTS_PER_PORT * PORT_FRAME_BYTES_MAX };
    const PART: Self = Self { frame: PART_FRAME_BYTES_MAX, output: 4 * PART_FRAME_BYTES_MAX };

    pub fn accepted_from(peer: &Identity) -> Self {
        match peer {
            Identity::Tenant(_) | Identity::Holder(..) => {
                Self { frame: TENANT_FRAME_BYTES_MAX, output: PART_FRAME_BYTES_MAX }
            }
            _ => Self::dialled_by(peer),
        }
    }

    pub fn dialled_by(own: &Identity) -> Self {
        if matches!(own, Identity::Port(..)) { Self::PORT } else { Self::PART }
    }
}

/// The state of an outgoing link whose listener has not authenticated itself yet.
pub struct Dial {
    pub handshake: Dialling,
    pub address: SocketAddr,
    pub lane: Lane,
    /// Frames that were sent during the handshake. They are held until the listener has authenticated itself.
    pub early: Queue,
}

pub enum Phase {
    Dialling(Box<Dial>),
    Open,
    /// A write has failed. Frames that the peer sent before it went away are still delivered.
    WriteFailed,
    /// The owner has closed the link. Its output is still being sent, and its input is read and discarded. Unread input
    /// would make the kernel reset the connection, which would lose that output.
    Lingering,
}

pub struct Link {
    pub stream: Stream,
    pub phase: Phase,
    pub limits: Limits,
    /// Whether the link is on the driver's list of links to flush.
    pub dirty: bool,
    /// See [`fatewire_wire::Io::expedite`].
    pub is_urgent: bool,
    /// The kind of input that last arrived, if the peer is a port.
    pub traffic: Option<Traffic>,
    /// Present if this end has dialled another host.
    pub vigil: Option<Box<Vigil>>,
    /// For a link that may be offered rings, the number of further reads after which it counts as busy, and when the
    /// count began.
    pub reads_left: Option<u32>,
    pub counted_from: Time,
}

/// A table whose ids are never reused. An id has a serial number in its high bits and a slot's index in its low bits.
///
/// Ids serve as epoll tokens, and the driver reserves the top bit of those. A `slotmap` key does not fit: its 32-bit
/// version reaches that bit and then wraps, and there is no key without an entry, which a failed dial needs.
pub struct Table<T> {
    slots: Vec<(LinkId, Option<T>)>,
    free: Vec<usize>,
    serial: u64,
}

const INDEX_BITS: u32 = 22;

#[inline]
fn index(id: LinkId) -> usize {
    (id.0 & ((1 << INDEX_BITS) - 1)) as usize
}

impl<T> Table<T> {
    pub fn new() -> Self {
        Self { slots: Vec::new(), free: Vec::new(), serial: 0 }
    }

    /// Allocates an id that has no entry, and never will.
    pub fn unused_id(&mut self) -> LinkId {
        self.serial += 1;
        LinkId(self.serial << INDEX_BITS)
    }

    pub fn insert(&mut self, entry: T) -> (LinkId, &mut T) {
        let slot = self.free.pop().unwrap_or(self.slots.len());
        assert!(slot >> INDEX_BITS == 0, "more links than a process has descriptors");
        let id = LinkId(self.unused_id().0 | slot as u64);
        if slot == self.slots.len() {
            self.slots.push((id, None));
        }
        self.slots[slot].0 = id;
        (id, self.slots[slot].1.insert(entry))
    }

    #[inline]
    pub fn get(&mut self, id: LinkId) -> Option<&mut T> {
        self.slots.get_mut(index(id)).filter(|slot| slot.0 == id)?.1.as_mut()
    }

    #[inline]
    pub fn peek(&self, id: LinkId) -> Option<&T> {
        self.slots.get(index(id)).filter(|slot| slot.0 == id)?.1.as_ref()
    }

    pub fn remove(&mut self, id: LinkId) -> Option<T> {
        self.get(id)?;
        self.free.push(index(id));
        self.slots[index(id)].1.take()
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.free.len()
    }
}

/// A queue of links' deadlines. They must be pushed in rising order.
#[derive(Default)]
pub struct Deadlines(VecDeque<(Time, LinkId)>);

impl Deadlines {
    pub fn push(&mut self, deadline: Time, link: LinkId) {
        self.0.push_back((deadline, link));
    }

    /// Returns the first deadline for whose link `waits` is true, and discards those before it.
    pub fn first(&mut self, mut waits: impl FnMut(LinkId) -> bool) -> Option<(Time, LinkId)> {
        while self.0.pop_front_if(|(_, link)| !waits(*link)).is_some() {}
        self.0.front().copied()
    }
}
