//! A link's phases and limits, and the table that a thread keeps its links in.

use crate::handshake::Dialling;
use crate::queue::Queue;
use crate::read_priority::Traffic;
use crate::stream::Stream;
use fatewire_wire::machine::PART_FRAME_BYTES_MAX;
use fatewire_wire::page::{PORT_FRAME_BYTES_MAX, SLOTS_PER_PORT};
use fatewire_wire::{Identity, LinkId, Time};
use std::collections::VecDeque;
use std::net::SocketAddr;

/// The largest frame from a tenant, whose commands are small.
const TENANT_FRAME_BYTES_MAX: usize = 256 << 10;

/// What one end of a link puts up with. Beyond either limit it closes the link.
#[derive(Clone, Copy)]
pub struct Limits {
    /// The largest frame that it takes.
    pub frame: usize,
    /// The most output that it keeps for a peer that does not read.
    pub output: usize,
}

impl Limits {
    const PORT: Self = Self { frame: PORT_FRAME_BYTES_MAX, output: 2 * SLOTS_PER_PORT * PORT_FRAME_BYTES_MAX };
    const PART: Self = Self { frame: PART_FRAME_BYTES_MAX, output: 4 * PART_FRAME_BYTES_MAX };

    pub fn accepted_from(peer: &Identity) -> Self {
        match peer {
            Identity::Tenant(_) => Self { frame: TENANT_FRAME_BYTES_MAX, output: PART_FRAME_BYTES_MAX },
            _ => Self::dialled_by(peer),
        }
    }

    pub fn dialled_by(own: &Identity) -> Self {
        if matches!(own, Identity::Port(..)) { Self::PORT } else { Self::PART }
    }
}

/// A dial whose listener has yet to prove itself.
pub struct Dial {
    pub handshake: Dialling,
    pub address: SocketAddr,
    /// Frames that an impostor must not see.
    pub early: Queue,
}

pub enum Phase {
    Dialling(Box<Dial>),
    Open,
    /// A write failed. What the peer said before it left is still delivered.
    Deaf,
    /// Closed by its owner. Its output drains and its input is dropped, since unread input would make the kernel
    /// reset the connection and lose that output.
    Lingering,
}

pub struct Link {
    pub stream: Stream,
    pub phase: Phase,
    pub limits: Limits,
    /// It is on the list of links to flush.
    pub dirty: bool,
    /// What a port last sent on it. Other links have none.
    pub traffic: Option<Traffic>,
    /// The reads that it still needs to count as busy, if it may ever have rings, and when that count began.
    pub reads_left: Option<u32>,
    pub counted_from: Time,
}

/// Entries by ids that are never reused: a serial above an index. The top bit stays clear.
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

    /// An id that names no entry.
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

/// Deadlines that are added in rising order.
#[derive(Default)]
pub struct Deadlines(VecDeque<(Time, LinkId)>);

impl Deadlines {
    pub fn push(&mut self, deadline: Time, link: LinkId) {
        self.0.push_back((deadline, link));
    }

    /// The first deadline whose link still `waits`.
    pub fn first(&mut self, mut waits: impl FnMut(LinkId) -> bool) -> Option<(Time, LinkId)> {
        while self.0.pop_front_if(|(_, link)| !waits(*link)).is_some() {}
        self.0.front().copied()
    }
}
