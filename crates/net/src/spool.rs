//! Output that a Unix socket carries by reference.
//!
//! For a plain send the kernel allocates pages, charges them to the memory cgroup and copies into them. The charge
//! goes to a counter that all cores share, and that limits a whole rack. So a lane writes the frames of a busy link to
//! memory of that link's own, and splices references to its pages into the socket. The peer reads an ordinary stream.
//!
//! Bytes must then stay as they are until the peer has read them. A spool serves one link for all its life, since a
//! peer can splice the references out of its socket, and so see what is written there later.

use crate::carrier::progress;
use crate::link::{Link, Table};
use fatewire_sys::packet;
use fatewire_sys::shared::SharedWords;
use fatewire_wire::{LinkId, PAGE_SIZE, Time};
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice};
use socket2::Socket;
use std::os::fd::OwnedFd;
use std::time::Duration;
use std::{io, mem};

const SPOOL_BYTES: usize = 512 << 10;

/// Most batches fit. Pipes count against a limit for each user, by default 64 MiB.
const PIPE_BYTES: usize = 256 << 10;

/// The most spools on one thread. Its other links copy.
const SPOOLS_MAX: usize = 8;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// A smaller batch is sooner copied.
const BULK_BYTES: usize = 4 * PAGE_SIZE;

/// A link spools once its large batches outnumber the small ones by this many, of twice as many that are remembered.
const LEAD: u8 = 16;

/// Whether most of a link's recent batches were large.
#[derive(Default)]
pub struct Bulk(u8);

impl Bulk {
    #[inline]
    pub fn note(&mut self, bytes: usize) {
        self.0 = if bytes >= BULK_BYTES { (self.0 + 1).min(2 * LEAD) } else { self.0.saturating_sub(1) };
    }

    #[inline]
    pub fn prevails(&self) -> bool {
        self.0 >= LEAD
    }
}

/// A ring of one link's output.
pub struct Spool {
    memory: SharedWords,
    /// References pass through it. Its ends, for reading and for writing, and the bytes in it.
    pipe: (OwnedFd, OwnedFd),
    piped: usize,
    /// Where the next byte goes.
    end: usize,
    /// The bytes before that which the socket has yet to take.
    unsent: usize,
    /// The bytes after it that the peer is known to have read.
    room: usize,
    used: bool,
}

impl Spool {
    fn new() -> io::Result<Self> {
        let (memory, _) = SharedWords::create("fatewire-spool", SPOOL_BYTES / size_of::<u64>())?;
        let pipe = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        // With the usual size, a batch takes more calls.
        let _ = fcntl_setpipe_size(&pipe.0, PIPE_BYTES);
        Ok(Self { memory, pipe, piped: 0, end: 0, unsent: 0, room: 0, used: true })
    }

    #[inline]
    pub fn unsent(&self) -> usize {
        self.unsent
    }

    /// Writes all of `pieces` or, if they do not fit, none.
    #[inline]
    pub fn stage(&mut self, socket: &Socket, pieces: [&[u8]; 3]) -> bool {
        if self.unsent == 0 {
            self.used = true;
            self.reclaim(socket);
        }
        let fits = pieces.iter().map(|piece| piece.len()).sum::<usize>() <= self.room;
        if fits {
            pieces.into_iter().for_each(|piece| self.append(piece));
        }
        fits
    }

    fn reclaim(&mut self, socket: &Socket) {
        let unread = packet::unread_at_most(socket).unwrap_or(SPOOL_BYTES);
        self.room = SPOOL_BYTES.saturating_sub(unread);
        if unread == 0 {
            // The front is the likeliest to be in the cache.
            self.end = 0;
        }
    }

    #[inline]
    fn append(&mut self, bytes: &[u8]) {
        let (first, wrapped) = bytes.split_at(bytes.len().min(SPOOL_BYTES - self.end));
        self.memory.copy_in(self.end, first);
        if !wrapped.is_empty() {
            self.memory.copy_in(0, wrapped);
        }
        self.end = (self.end + bytes.len()) % SPOOL_BYTES;
        self.unsent += bytes.len();
        self.room -= bytes.len();
    }

    /// Sends what the socket has room for, and returns whether that was everything.
    /// It raises SIGPIPE if the peer has gone, so it is only for a part, which ignores that.
    pub fn send(&mut self, socket: &Socket) -> io::Result<bool> {
        while self.unsent > 0 {
            if self.piped == 0 {
                let start = (self.end + SPOOL_BYTES - self.unsent) % SPOOL_BYTES;
                self.piped = self.memory.lend(start, self.unsent.min(SPOOL_BYTES - start), &self.pipe.1)?;
            }
            let sent = splice(&self.pipe.0, None, socket, None, self.piped, SpliceFlags::NONBLOCK);
            let count = progress(sent)?.unwrap_or(0);
            (self.unsent, self.piped) = (self.unsent - count, self.piped - count);
            if self.piped > 0 {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The links of one thread that have spools.
#[derive(Default)]
pub struct Spools {
    links: Vec<LinkId>,
    next_sweep: Time,
}

impl Spools {
    /// Gives a link a spool, unless the thread has enough.
    pub fn grant(&mut self, id: LinkId, link: &mut Link) {
        if self.links.len() < SPOOLS_MAX
            && let Ok(spool) = Spool::new()
        {
            link.stream.carrier.spool = Some(Box::new(spool));
            self.links.push(id);
        }
    }

    /// When [`Spools::sweep`] is due.
    pub fn deadline(&self) -> Time {
        if self.links.is_empty() { Time::NEVER } else { self.next_sweep }
    }

    /// Frees the spools that have not been used since the last sweep.
    pub fn sweep(&mut self, links: &mut Table<Link>, now: Time) {
        self.next_sweep = now + SWEEP_INTERVAL;
        self.links.retain(|id| {
            links.get(*id).is_some_and(|link| {
                let spool = &mut link.stream.carrier.spool;
                spool.take_if(|spool| !mem::take(&mut spool.used) && spool.unsent == 0);
                spool.is_some()
            })
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
    use socket2::{Domain, Type};
    use std::io::Read;

    #[test]
    fn what_a_slow_peer_has_yet_to_read_is_never_overwritten() {
        for buffer_bytes in [16 << 10, 4 * SPOOL_BYTES] {
            let (socket, mut peer) = Socket::pair(Domain::UNIX, Type::STREAM.nonblocking(), None).unwrap();
            socket.set_send_buffer_size(buffer_bytes).unwrap();
            let (mut spool, mut random) = (Spool::new().unwrap(), StdRng::seed_from_u64(1));
            let (mut sent, mut got, mut refusals) = (Vec::new(), Vec::new(), 0);
            while sent.len() < 40 * SPOOL_BYTES {
                let mut frame = vec![0; random.random_range(3..20_000)];
                random.fill_bytes(&mut frame);
                if spool.stage(&socket, [&frame[..1], &frame[1..3], &frame[3..]]) {
                    sent.extend(frame);
                } else {
                    refusals += 1;
                }
                if random.random_ratio(1, 3) {
                    spool.send(&socket).unwrap();
                }
                if random.random_ratio(1, 20) {
                    progress((&peer).take(random.random_range(0..SPOOL_BYTES as u64)).read_to_end(&mut got)).unwrap();
                }
            }
            while !spool.send(&socket).unwrap() {
                progress(peer.read_to_end(&mut got)).unwrap();
            }
            drop((spool, socket));
            peer.read_to_end(&mut got).unwrap();
            assert!(got == sent && refusals > 0, "{buffer_bytes} bytes of buffer, {refusals} refusals");
        }
    }
}
