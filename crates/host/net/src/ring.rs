//! Two rings of bytes in memory that the ends of a link share, one for each direction.
//!
//! The peer can write anything there at any time. So each end keeps its own positions in private, checks the peer's
//! before it uses them, and copies bytes out before anything looks at them. A peer that scribbles can only garble what
//! it sends and gets on this one link, as it could on a socket.

use crate::error::LinkError;
use fatewire_sys::shared::SharedWords;
use fatewire_wire::PAGE_SIZE;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

/// The bytes in one ring.
const RING_BYTES: usize = 256 << 10;

/// A writer that has come this far into its ring starts again at the front if the ring is empty. A link with little in
/// flight so keeps to a few pages, which stay in the cache, and the rest are never touched.
const REWIND_BYTES: usize = 16 << 10;

/// The part of a ring that such a link uses, and that therefore keeps its memory.
const KEPT_BYTES: usize = 2 * REWIND_BYTES;

/// A page of both ends' words, and then the rings.
const WORDS: usize = (PAGE_SIZE + 2 * RING_BYTES) / size_of::<u64>();

/// What one end publishes. Words that change at different times are on different cache lines.
#[derive(Clone, Copy)]
enum Word {
    /// The bytes that it has put into its ring, ever.
    Written = 0,
    /// The position that lies at the front of its ring. It changes only while the ring is empty.
    Front = 1,
    /// The bytes that it has taken from the peer's.
    Taken = 16,
    /// Zero while it needs the doorbell to notice anything. The peer sets it as it rings, so one sleep costs one doorbell.
    Awake = 32,
    /// It has more to write than there was room for.
    Blocked = 33,
    /// One more than the bytes that it sent on the socket before it moved to its ring. Zero until then.
    Moved = 34,
}

const WORDS_PER_END: usize = 64;

/// One end's view of the rings.
pub struct Rings {
    memory: SharedWords,
    /// Zero at the end that made them, and one at the other.
    end: usize,
    written: u64,
    /// How much of that the peer has been told of.
    published: u64,
    front: u64,
    /// The room that there was at the last look, less what has been written since.
    room: usize,
    taken: u64,
    blocked: bool,
    /// It has written past the kept part since that was last freed, and since the last [`Rings::trim`].
    is_spread: bool,
    has_spread_lately: bool,
}

impl Rings {
    /// New rings, and the descriptor for the peer. Its size is sealed, so the peer cannot make an access fault.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        SharedWords::create("fatewire-link", WORDS).map(|(memory, file)| (Self::new(memory, 0), file))
    }

    /// The other end of [`Rings::create`].
    pub fn open(file: OwnedFd) -> io::Result<Self> {
        SharedWords::open(file, WORDS).map(|memory| Self::new(memory, 1))
    }

    fn new(memory: SharedWords, end: usize) -> Self {
        Self {
            memory,
            end,
            written: 0,
            published: 0,
            front: 0,
            room: RING_BYTES,
            taken: 0,
            blocked: false,
            is_spread: false,
            has_spread_lately: false,
        }
    }

    #[inline]
    fn own(&self, word: Word) -> &AtomicU64 {
        &self.memory.as_ref()[self.end * WORDS_PER_END + word as usize]
    }

    #[inline]
    fn peers(&self, word: Word) -> &AtomicU64 {
        &self.memory.as_ref()[(1 - self.end) * WORDS_PER_END + word as usize]
    }

    /// Says that this end's stream goes on in its ring, after `sent` bytes on the socket.
    pub fn announce_move(&self, sent: u64) {
        self.own(Word::Moved).store(sent + 1, SeqCst);
    }

    /// How many bytes the peer sent on the socket, once it has moved.
    pub fn peer_moved(&self) -> Option<u64> {
        self.peers(Word::Moved).load(SeqCst).checked_sub(1)
    }

    /// Writes all of `pieces` or, if they may not fit, none. The peer sees them after the next [`Rings::put`].
    #[inline]
    pub fn stage(&mut self, pieces: [&[u8]; 3]) -> bool {
        let bytes = pieces.iter().map(|piece| piece.len()).sum::<usize>();
        let begins_deep = self.written == self.published && offset(self.front, self.written) >= REWIND_BYTES;
        if begins_deep || bytes > self.room {
            // An impossible position leaves no room, and is reported by the `put` that then gets these bytes.
            let _ = self.measure_room();
        }
        let fits = bytes <= self.room;
        if fits {
            for piece in pieces {
                self.append(piece);
            }
        }
        fits
    }

    /// Reads the peer's position. That is a cache miss, so a writer does it only when it has a reason.
    fn measure_room(&mut self) -> Result<(), LinkError> {
        self.room = 0;
        self.room = RING_BYTES - distance(self.peers(Word::Taken).load(SeqCst), self.written)?;
        if self.room == RING_BYTES {
            self.front = self.written;
        }
        Ok(())
    }

    #[inline]
    fn append(&mut self, bytes: &[u8]) {
        let (ring, at) = (start(self.end), offset(self.front, self.written));
        let (first, wrapped) = bytes.split_at(bytes.len().min(RING_BYTES - at));
        self.memory.copy_in(ring + at, first);
        if !wrapped.is_empty() {
            self.memory.copy_in(ring, wrapped);
        }
        if at + bytes.len() > KEPT_BYTES {
            (self.is_spread, self.has_spread_lately) = (true, true);
        }
        self.written += bytes.len() as u64;
        self.room -= bytes.len();
    }

    /// Writes as much as fits, and returns how much that was.
    pub fn put(&mut self, bytes: &[u8]) -> Result<usize, LinkError> {
        if !bytes.is_empty() {
            self.measure_room()?;
        }
        let count = bytes.len().min(self.room);
        self.append(&bytes[..count]);
        self.own(Word::Front).store(self.front, Relaxed);
        self.own(Word::Written).store(self.written, SeqCst);
        self.published = self.written;
        if self.blocked != (count < bytes.len()) {
            self.blocked = !self.blocked;
            self.own(Word::Blocked).store(self.blocked.into(), SeqCst);
        }
        Ok(count)
    }

    /// Whether this end's ring holds memory that [`Rings::trim`] may come to free.
    #[inline]
    pub fn is_spread(&self) -> bool {
        self.is_spread
    }

    /// Frees most of this end's ring, if that is empty and has carried little since the last call.
    pub fn trim(&mut self) {
        let was_busy = std::mem::take(&mut self.has_spread_lately);
        if self.is_spread && !was_busy && self.measure_room().is_ok() && self.room == RING_BYTES {
            self.memory.release(start(self.end) + KEPT_BYTES..start(self.end) + RING_BYTES);
            self.is_spread = false;
        }
    }

    /// Reads as much as there is and fits, and returns how much that was.
    pub fn take(&mut self, buffer: &mut [u8]) -> Result<usize, LinkError> {
        let count = buffer.len().min(distance(self.taken, self.peers(Word::Written).load(SeqCst))?);
        let (ring, at) = (start(1 - self.end), offset(self.peers(Word::Front).load(Relaxed), self.taken));
        let (first, wrapped) = buffer[..count].split_at_mut(count.min(RING_BYTES - at));
        self.memory.copy_out(ring + at, first);
        self.memory.copy_out(ring, wrapped);
        self.taken += count as u64;
        self.own(Word::Taken).store(self.taken, SeqCst);
        Ok(count)
    }

    /// Whether [`Rings::take`] has something to do.
    #[inline]
    pub fn has_input(&self) -> bool {
        self.peers(Word::Written).load(SeqCst) != self.taken
    }

    /// Whether a write that was cut short can go on.
    #[inline]
    pub fn is_unblocked(&self) -> bool {
        self.blocked && self.written.wrapping_sub(self.peers(Word::Taken).load(SeqCst)) != RING_BYTES as u64
    }

    /// Whether the peer waits for room.
    #[inline]
    pub fn peer_is_blocked(&self) -> bool {
        self.peers(Word::Blocked).load(SeqCst) != 0
    }

    /// A sleeper clears this and *then* looks for work. Its peer makes work and *then* calls [`Rings::claim_doorbell`].
    /// So one of them sees the other.
    pub fn set_awake(&self, awake: bool) {
        self.own(Word::Awake).store(awake.into(), SeqCst);
    }

    /// Whether the caller must wake the peer.
    #[inline]
    pub fn claim_doorbell(&self) -> bool {
        let awake = self.peers(Word::Awake);
        awake.load(SeqCst) == 0 && awake.swap(1, SeqCst) == 0
    }
}

/// The bytes in a ring between two positions, of which one is the peer's word.
fn distance(taken: u64, written: u64) -> Result<usize, LinkError> {
    usize::try_from(written.wrapping_sub(taken)).ok().filter(|bytes| *bytes <= RING_BYTES).ok_or(LinkError::Malformed)
}

/// Where an end's ring starts.
fn start(end: usize) -> usize {
    PAGE_SIZE + end * RING_BYTES
}

/// Where a position lies in a ring. Any `front` gives a place inside the ring.
fn offset(front: u64, position: u64) -> usize {
    usize::try_from(position.wrapping_sub(front) % RING_BYTES as u64).expect("it is within a ring")
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
    use std::collections::VecDeque;

    fn pair() -> (Rings, Rings) {
        let (near, file) = Rings::create().unwrap();
        (near, Rings::open(file).unwrap())
    }

    #[test]
    fn a_ring_is_a_bounded_queue() {
        let ((mut near, mut far), mut random, mut model) = (pair(), StdRng::seed_from_u64(1), VecDeque::<u8>::new());
        for _ in 0..1000 {
            let mut bytes = vec![0; random.random_range(0..RING_BYTES * 3 / 2) >> random.random_range(0..4)];
            if random.random() {
                random.fill_bytes(&mut bytes);
                let count = near.put(&bytes).unwrap();
                assert_eq!(count, bytes.len().min(RING_BYTES - model.len()));
                assert_eq!((far.peer_is_blocked(), near.is_unblocked()), (count < bytes.len(), false));
                model.extend(&bytes[..count]);
            } else {
                let count = far.take(&mut bytes).unwrap();
                assert!(model.drain(..bytes.len().min(model.len())).eq(bytes[..count].iter().copied()));
            }
            assert_eq!((far.has_input(), near.has_input()), (!model.is_empty(), false));
        }
    }

    #[test]
    fn lone_pages_keep_to_the_front_of_the_ring() {
        let (mut near, mut far) = pair();
        for round in 1..=200 {
            let mut page = [round; PAGE_SIZE];
            assert!(near.stage([&[], &[], &page]) && near.put(&[]).is_ok());
            page.fill(0);
            assert_eq!((far.take(&mut page).unwrap(), page), (PAGE_SIZE, [round; PAGE_SIZE]));
        }
        let rest = &near.memory.as_ref()[(start(0) + REWIND_BYTES + PAGE_SIZE) / size_of::<u64>()..];
        assert!(rest.iter().all(|word| word.load(Relaxed) == 0));
    }

    #[test]
    fn a_ring_is_freed_only_once_it_is_empty_and_has_been_quiet() {
        let (mut near, mut far) = pair();
        let mut bytes = vec![7; RING_BYTES];
        let is_freed =
            |rings: &Rings| rings.memory.as_ref()[(start(0) + KEPT_BYTES) / size_of::<u64>()].load(Relaxed) == 0;
        near.put(&bytes).unwrap();
        (0..3).for_each(|_| near.trim());
        assert!(far.take(&mut bytes).unwrap() == RING_BYTES && bytes.iter().all(|byte| *byte == 7));
        near.put(&bytes).unwrap();
        far.take(&mut bytes).unwrap();
        near.trim();
        assert!(near.is_spread() && !is_freed(&far));
        near.trim();
        assert!(!near.is_spread() && is_freed(&far));
    }

    #[test]
    fn impossible_positions_are_an_error() {
        let (mut near, far) = pair();
        near.put(&[1; 100]).unwrap();
        for position in [RING_BYTES as u64 + 1, 1 << 63, u64::MAX - RING_BYTES as u64] {
            far.own(Word::Written).store(position, SeqCst);
            far.own(Word::Taken).store(position, SeqCst);
            assert!(matches!(near.take(&mut [0; 64]), Err(LinkError::Malformed)));
            assert!(matches!(near.put(&[1]), Err(LinkError::Malformed)));
        }
    }

    #[test]
    fn one_sleep_takes_one_doorbell() {
        let (near, far) = pair();
        assert!(near.claim_doorbell() && !near.claim_doorbell());
        far.set_awake(false);
        assert!(near.claim_doorbell() && !near.claim_doorbell());
    }
}
