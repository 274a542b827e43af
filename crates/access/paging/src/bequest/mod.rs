//! Hands a private region, with the tables that lead into it, from one pager to another.
//!
//! While the program still runs, the first pager stores a [`Draft`] of each space's table. In the pause it lists only what has
//! changed since, and [stores](Pager::bequeath) that with the rest of the program's state. An *index* has the slot and the digest
//! of each page of that state, and the digests' key. The [`Bequest`] has the slots and the hash of the index. So the heir checks
//! every byte that it reads.

mod lists;
mod markers;
mod storage;
mod tables;

use std::sync::Arc;
use std::time::{Duration, Instant};

use fatewire_wire::moving::{Bequest, INDEX_PAGES_MAX};
use ring::digest::{SHA256, digest};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, little_endian as le};

pub use self::lists::{Draft, RemotePages, Snapshot};
pub use self::storage::Pinned;
use self::storage::{Pointer, Reader, Writer};
pub use self::tables::{InheritedRegion, InheritedTable};
use crate::abi::PAGE;
use crate::pager::Pager;
use crate::remote::Remote;
use crate::remote::slots::{DigestKey, KeySecret};
use crate::{Failure, PAGE_BYTES, home};

/// The most threads that share a step of a move, and the fewest chunks that are worth one.
const THREADS_MAX: usize = 8;
const CHUNKS_PER_THREAD_MIN: usize = 256;

const PROBES_MAX: usize = 8;

/// The start of the index. A [`Pointer`] to each page of the state follows.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    state_bytes: le::U64,
    secret: KeySecret,
}

/// What an heir has read from its region.
pub struct Inheritance {
    /// What was given to [`Pager::bequeath`].
    pub state: Vec<u8>,
    key: DigestKey,
}

impl Inheritance {
    /// Reads what `bequest` leads to. It blocks.
    pub fn read(remote: &dyn Remote, bequest: &Bequest) -> Result<Self, Failure> {
        let mut reader = Reader::new(remote)?;
        let index = reader.read_unchecked(&bequest.pages)?;
        let head = Head::ref_from_prefix(index).ok().filter(|_| digest(&SHA256, index).as_ref() == bequest.hash);
        let (head, rest) = head.ok_or(Failure::WrongPage(bequest.pages.first().copied().unwrap_or(0)))?;
        let (key, bytes) = (DigestKey::new(&head.secret), usize::try_from(head.state_bytes.get()).expect("it fits"));
        let pointers = <[Pointer]>::ref_from_prefix_with_elems(rest, bytes.div_ceil(PAGE_BYTES));
        let pointers = pointers.expect("its hash is right").0.to_vec();
        reader.read(&pointers, &key)?;
        let mut state = reader.into_bytes();
        state.truncate(bytes);
        Ok(Self { state, key })
    }
}

impl Pager {
    /// Evicts whatever is local beyond this many bytes, until it is called with `None` or the rack has no room for that. The cap
    /// stays, so no fault waits.
    pub fn empty_to(self: &Arc<Self>, bytes: Option<u64>) {
        // A move saves a shared page once for each process, but the budget counts it once.
        self.ledger.budget.set_aim(bytes.map(|it| (it / PAGE).cast_signed() - self.ledger.budget.shared()));
        self.make_room();
    }

    /// Whether the answers to some of its writes are overdue, which slows eviction or stops it.
    pub fn has_late_writes(&self) -> bool {
        crate::threads::lock(&self.late_writers).count > 0
    }

    /// How long the quickest of a few writes takes. It stops at one that takes no longer than `enough`, and blocks.
    pub fn round_trip(&self, enough: Duration) -> Result<Duration, Failure> {
        let (mut writer, mut least) = (Writer::new(self, PROBES_MAX)?, Duration::MAX);
        for _ in 0..PROBES_MAX {
            let began = Instant::now();
            writer.store(&[1; PAGE_BYTES])?;
            least = least.min(began.elapsed());
            if least <= enough {
                break;
            }
        }
        Ok(least)
    }

    /// Stores `state` in the region, and blocks until the blades have it.
    pub fn bequeath(&self, mut state: Vec<u8>) -> Result<(Bequest, Pinned), Failure> {
        let head = Head { state_bytes: (state.len() as u64).into(), secret: self.ledger.key.secret() };
        let pad = |bytes: &mut Vec<u8>| bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
        pad(&mut state);
        let mut writer = Writer::new(self, state.len() / PAGE_BYTES)?;
        let mut index = [head.as_bytes(), writer.store(&state)?.as_bytes()].concat();
        if index.len() > INDEX_PAGES_MAX * PAGE_BYTES {
            return Err(Failure::Quota("too much of its memory is local".into()));
        }
        pad(&mut index);
        let pages = writer.store(&index)?.iter().filter_map(|it| Some(it.slot()?.page())).collect();
        let hash = digest(&SHA256, &index).as_ref().try_into().expect("that is its length");
        Ok((Bequest { pages, hash, free_pid: 0 }, writer.pinned))
    }
}

/// Divides some work for each of many chunks among a few threads, and returns their results in order.
fn in_parallel<C: Sync, T: Send>(chunks: &[C], work: impl Fn(&[C]) -> T + Sync) -> Vec<T> {
    let mut shares = chunks.chunks(chunks.len().div_ceil(THREADS_MAX).max(CHUNKS_PER_THREAD_MIN));
    let own = shares.next();
    std::thread::scope(|scope| {
        let work = &work;
        let start = |share| {
            let away = move || {
                home::leave();
                work(share)
            };
            std::thread::Builder::new().name("move".into()).spawn_scoped(scope, away).map_err(|_| share)
        };
        let others = Vec::from_iter(shares.map(start));
        let finish = |other: Result<std::thread::ScopedJoinHandle<'_, T>, _>| {
            other.map_or_else(work, |it| it.join().expect("a panic ends the process"))
        };
        own.map(work).into_iter().chain(others.into_iter().map(finish)).collect()
    })
}
