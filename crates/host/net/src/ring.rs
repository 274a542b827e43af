//! Two byte rings in memory that both ends of a link share, one for each direction.
//!
//! The peer can write anything to that memory at any time. So each end keeps a private copy of its own positions,
//! validates the peer's positions before it uses them, and copies bytes out before they are parsed. A hostile peer can
//! only corrupt what it sends and receives on this one link, as it could on a socket.

use crate::error::LinkError;
use fatewire_sys::shared::SharedWords;
use fatewire_wire::PAGE_SIZE;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

/// The bytes in one ring.
const RING_BYTES: usize = 256 << 10;

/// A writer that is this far into its ring restarts at the front, if the ring is empty. A link with little in flight
/// therefore uses only a few pages, which stay in the cache, and never touches the others.
const REWIND_BYTES: usize = 16 << 10;

/// The size of the front part of a ring, which a lightly used link stays within. [`Rings::trim`] never frees it.
const KEPT_BYTES: usize = 2 * REWIND_BYTES;

/// The size of the shared memory in words: one page for the control words of both ends, followed by the two rings.
const WORDS: usize = (PAGE_SIZE + 2 * RING_BYTES) / size_of::<u64>();

/// The control words that one end publishes, with their indexes. Words that change at different times are on different
/// cache lines.
#[derive(Clone, Copy)]
enum Word {
    /// The total number of bytes that this end has written to its ring.
    Written = 0,
    /// The stream position that maps to the front of this end's ring. It changes only while the ring is empty.
    Front = 1,
    /// The total number of bytes that this end has read from the peer's ring.
    Taken = 16,
    /// Zero while this end is asleep and needs its doorbell rung. The peer sets the word when it rings, so each sleep
    /// costs only one doorbell.
    Awake = 32,
    /// Non-zero while this end has more to write than fitted in its ring.
    Blocked = 33,
    /// Zero until this end switches from the socket to its ring. After that, one more than the number of bytes that it
    /// had sent on the socket.
    Moved = 34,
}

const WORDS_PER_END: usize = 64;

/// One end's view of the rings.
pub struct Rings {
    memory: SharedWords,
    /// Which end this is: 0 for the one that created the rings, and 1 for the other.
    end: usize,
    written: u64,
    /// The value of `written` that was last published to the peer.
    published: u64,
    front: u64,
    /// The free space when the peer's position was last read, less what has been written since.
    room: usize,
    taken: u64,
    blocked: bool,
    /// `is_spread` says that this end has written beyond [`KEPT_BYTES`] since that memory was last freed.
    /// `has_spread_lately` says that it has done so since the last call of [`Rings::trim`].
    is_spread: bool,
    has_spread_lately: bool,
}

impl Rings {
    /// Creates rings, and returns them with the descriptor to send to the peer. The file's size is sealed, so the peer
    /// cannot truncate it to make an access fault.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        SharedWords::create("fatewire-link", WORDS).map(|(memory, file)| (Self::new(memory, 0), file))
    }

    /// Maps the rings that the peer made with [`Rings::create`].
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

    /// Tells the peer that this end's stream continues in its ring, after the first `sent` bytes on the socket.
    pub fn announce_move(&self, sent: u64) {
        self.own(Word::Moved).store(sent + 1, SeqCst);
    }

    /// If the peer has switched to its ring, returns the number of bytes that it sent on the socket before that.
    pub fn peer_moved(&self) -> Option<u64> {
        self.peers(Word::Moved).load(SeqCst).checked_sub(1)
    }

    /// Writes all of `pieces` or, if they may not fit, none. The peer sees them after the next [`Rings::put`].
    #[inline]
    pub fn stage(&mut self, pieces: [&[u8]; 3]) -> bool {
        let bytes = pieces.iter().map(|piece| piece.len()).sum::<usize>();
        let begins_deep = self.written == self.published && offset(self.front, self.written) >= REWIND_BYTES;
        if begins_deep || bytes > self.room {
            // If the peer's position is invalid, this leaves no room. The bytes then go to `put`, which reports the
            // error.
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

    /// Updates `room` from the peer's read position, and restarts at the front if the ring is empty. Reading that
    /// position is a cache miss, so the writer does it only when necessary.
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

    /// Writes as many of `bytes` as fit, publishes everything written so far, and returns the number of bytes taken
    /// from `bytes`.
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

    /// Whether this end's ring holds memory that [`Rings::trim`] could free once the ring is idle.
    #[inline]
    pub fn is_spread(&self) -> bool {
        self.is_spread
    }

    /// Frees the memory of this end's ring beyond [`KEPT_BYTES`], if the ring is empty and has not used that memory
    /// since the previous call.
    pub fn trim(&mut self) {
        let was_busy = std::mem::take(&mut self.has_spread_lately);
        if self.is_spread && !was_busy && self.measure_room().is_ok() && self.room == RING_BYTES {
            self.memory.release(start(self.end) + KEPT_BYTES..start(self.end) + RING_BYTES);
            self.is_spread = false;
        }
    }

    /// Reads as many bytes as are available and fit in `buffer`, and returns their number.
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

    /// Whether an earlier write did not fit, and the ring now has room.
    #[inline]
    pub fn is_unblocked(&self) -> bool {
        self.blocked && self.written.wrapping_sub(self.peers(Word::Taken).load(SeqCst)) != RING_BYTES as u64
    }

    /// Whether the peer waits for room.
    #[inline]
    pub fn peer_is_blocked(&self) -> bool {
        self.peers(Word::Blocked).load(SeqCst) != 0
    }

    /// Publishes whether this end is awake. A thread that is about to sleep clears the flag and *then* checks for work.
    /// Its peer publishes work and *then* calls [`Rings::claim_doorbell`]. All of these are sequentially consistent, so
    /// either the sleeper sees the work or the peer sees that it sleeps.
    pub fn set_awake(&self, awake: bool) {
        self.own(Word::Awake).store(awake.into(), SeqCst);
    }

    /// Returns whether the caller must ring the peer's doorbell, and if so marks the peer as awake.
    #[inline]
    pub fn claim_doorbell(&self) -> bool {
        let awake = self.peers(Word::Awake);
        awake.load(SeqCst) == 0 && awake.swap(1, SeqCst) == 0
    }
}

/// Returns the number of bytes in a ring between the read and write positions. One of them comes from the peer, so an
/// impossible distance is an error.
fn distance(taken: u64, written: u64) -> Result<usize, LinkError> {
    usize::try_from(written.wrapping_sub(taken)).ok().filter(|bytes| *bytes <= RING_BYTES).ok_or(LinkError::Malformed)
}

/// The offset of an end's ring in the shared memory.
fn start(end: usize) -> usize {
    PAGE_SIZE + end * RING_BYTES
}

/// The offset of a stream `position` within its ring. The result is in bounds for any `front`, which the peer may have
/// forged.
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
        for _ in 0..3 {
            near.trim();
        }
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
