//! Takes scattered pages with a few TLB flushes for the whole batch, by having the kernel reclaim them.
//!
//! The pages are lazily freed, copied to the pager, and paged out. The kernel drops a lazily freed page only if it has
//! not been written since and nothing else refers to it, so a page that has gone equals its copy.

use core::mem::MaybeUninit;

use crate::abi::{BATCH_PAGES, PAGE, UNTRACED, outcome};
use crate::evictor::{ADVISE_POPULATE_WRITE, CHANNEL, advise, set, transfer};
use crate::kernel::{self, Fd, Result, call};

const ADVISE_FREE: u64 = 8;
const ADVISE_PAGEOUT: u64 = 21;

/// An `iovec` of one page.
type Range = [u64; 2];

/// Sends a copy of each page, or other bytes in its place, and lazily frees those that it has copied.
/// `padding` is the address of a page that can always be read.
pub fn free(pages: &[u64], padding: u64, outcomes: &mut [u8; BATCH_PAGES]) -> Result<()> {
    let mut ranges = [const { MaybeUninit::<Range>::uninit() }; BATCH_PAGES];
    for (range, page) in ranges.iter_mut().zip(pages) {
        range.write([*page, PAGE]);
    }
    // SAFETY: the loop has written as many as there are pages, which are no more than a batch.
    let ranges = unsafe { core::slice::from_raw_parts(ranges.as_ptr().cast::<Range>(), pages.len()) };

    let (mut freed, pipe) = match hold(ranges) {
        Ok((held, pipe)) => (advise_all(first(ranges, held), ADVISE_FREE).unwrap_or(0), Some(pipe)),
        Err(error) => {
            if matches!(error, kernel::EPERM | kernel::EBADF | kernel::EACCES | kernel::ENOSYS) {
                outcomes.iter_mut().for_each(|place| set(place, outcome::UNSUPPORTED));
            }
            (0, None)
        }
    };
    // SAFETY: the call only reads the ranges.
    let mut sent = unsafe { call(kernel::WRITEV, [CHANNEL, ranges.as_ptr() as u64, freed as u64, 0, 0]) }.unwrap_or(0);
    if sent < freed as u64 * PAGE {
        // The tenant has just unmapped one of them. The others must not be dropped without a copy.
        first(ranges, freed).iter().for_each(|[page, _]| _ = dirty(*page));
        freed = 0;
    }
    drop(pipe);
    while sent < pages.len() as u64 * PAGE {
        let bytes = PAGE - sent % PAGE;
        transfer(kernel::WRITE, padding, bytes)?;
        sent += bytes;
    }

    outcomes.iter_mut().take(freed).for_each(|place| set(place, outcome::TAKEN));
    Ok(())
}

pub fn page_out(bounds: &[u64]) {
    for [start, end] in bounds.as_chunks().0 {
        // If this fails, the pager finds that the pages are still there.
        let _ = advise(*start, end - start, ADVISE_PAGEOUT);
    }
}

/// Cancels the lazy freeing of pages that were not paged out. The kernel may have dropped some since.
pub fn keep(pages: &[u64], outcomes: &mut [u8; BATCH_PAGES]) {
    for (page, place) in pages.iter().zip(outcomes) {
        set(place, if dirty(*page).is_ok() { outcome::BUSY } else { outcome::TAKEN });
    }
}

/// Puts references to the first of these pages in a pipe, so that memory pressure cannot drop them before they have
/// been copied. Returns how many it holds.
fn hold(ranges: &[Range]) -> Result<(usize, [Fd; 2])> {
    const SET_PIPE_SIZE: u64 = 1031;
    const DO_NOT_BLOCK: u64 = 2;
    let mut ends = [0_u32; 2];
    // Nothing is freed unless that can be undone.
    dirty(&raw mut ends as u64)?;
    // This fails for a page that `dirty` could not write. It also unshares each, so that no write replaces it.
    let writable = advise_all(ranges, ADVISE_POPULATE_WRITE)? as u64;
    // SAFETY: the first call stores two descriptors, and the last only reads the ranges.
    unsafe {
        call(kernel::PIPE2, [&raw mut ends as u64, 0, 0, 0, 0])?;
        let pipe = [Fd(ends[0].into()), Fd(ends[1].into())];
        // A user who has many pipes is refused a larger one, which only makes the batch shorter.
        let _ = call(kernel::FCNTL, [pipe[1].0, SET_PIPE_SIZE, writable * PAGE, 0, 0]);
        let bytes = call(kernel::VMSPLICE, [pipe[1].0, ranges.as_ptr() as u64, writable, DO_NOT_BLOCK, 0])?;
        Ok(((bytes / PAGE) as usize, pipe))
    }
}

/// Gives advice on each page in turn, with one TLB flush for all. Returns for how many it did before any failure.
fn advise_all(ranges: &[Range], advice: u64) -> Result<usize> {
    const OWN_THREAD: u64 = -10_000_i64 as u64;
    let arguments = [OWN_THREAD, ranges.as_ptr() as u64, ranges.len() as u64, advice, 0];
    // SAFETY: the call only reads the ranges, and the pager holds back any thread that wants a page that has gone.
    unsafe { call(kernel::PROCESS_MADVISE, arguments) }.map(|bytes| (bytes / PAGE) as usize)
}

/// Writes to a page without changing it, or fails at once if it is missing. This futex operation atomically adds zero,
/// and unlike an instruction it never waits for the pager.
fn dirty(address: u64) -> Result<()> {
    const PRIVATE_WAKE_OP: u64 = 128 | 5;
    /// It also wakes a waiter if the word is this unlikely value, and futexes allow a wake-up without a cause.
    const ADD_ZERO: u64 = 1 << 28 | 0x801;
    let unused = 0_u32;
    let arguments = [&raw const unused as u64, PRIVATE_WAKE_OP, UNTRACED.into(), 0, address];
    // SAFETY: the operation changes no memory.
    unsafe { kernel::call_with_sixth(kernel::FUTEX, arguments, ADD_ZERO) }.map(drop)
}

fn first<T>(all: &[T], count: usize) -> &[T] {
    all.get(..count).unwrap_or(all)
}
