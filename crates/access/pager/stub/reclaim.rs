//! Takes scattered pages with a few TLB flushes for the whole batch, by having the kernel reclaim them.
//!
//! The pages are lazily freed, lent to the pager through a pipe, and paged out. The kernel drops a lazily freed page only if it has
//! not been written since and nothing else refers to it, so a page that has gone equals its copy.

use core::mem::MaybeUninit;

use crate::abi::{BATCH_PAGES, PAGE, UNTRACED, outcome};
use crate::evictor::{ADVISE_POPULATE_WRITE, advise, for_each_run, set, transfer};
use crate::kernel::{self, Fd, Result, call};

const ADVISE_FREE: u64 = 8;
const ADVISE_PAGEOUT: u64 = 21;

/// An `iovec` of adjacent pages.
type Range = [u64; 2];

/// Lazily frees the first of these pages, and sends one byte with a pipe from which those can be read.
pub fn free(channel: u64, pages: &[u64], outcomes: &mut [u8; BATCH_PAGES]) -> Result<()> {
    match hold(pages).and_then(|(held, _holder)| lend(channel, first(pages, held))) {
        Ok(lent) => outcomes.iter_mut().take(lent).for_each(|place| set(place, outcome::TAKEN)),
        Err(error) => {
            if matches!(error, kernel::EPERM | kernel::EBADF | kernel::EACCES | kernel::ENOSYS) {
                outcomes.iter_mut().for_each(|place| set(place, outcome::UNSUPPORTED));
            }
            transfer(kernel::WRITE, channel, outcomes.as_ptr() as u64, 1)?;
        }
    }
    Ok(())
}

/// Lazily frees pages that are being held, and sends the pipe. Returns how many are in it. No others stay freed.
fn lend(channel: u64, pages: &[u64]) -> Result<usize> {
    let [output, input] = pipe(pages.len())?;
    let freed = advise_all(pages, ADVISE_FREE);
    // The references are taken after the advice, so a page that replaces one of these is never a freed one.
    let lent = freed.and_then(|freed| splice(first(pages, freed), &input));
    let lent = lent.and_then(|lent| kernel::pass_descriptor(kernel::SENDMSG, channel, output.0).map(|_| lent));
    // The tenant may have just unmapped or locked part of a run. The other pages must not be dropped without a copy.
    pages.iter().skip(lent.unwrap_or(0)).for_each(|page| _ = dirty(*page));
    lent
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
/// been lent. Returns how many it holds.
fn hold(pages: &[u64]) -> Result<(usize, [Fd; 2])> {
    let mut word = 0_u32;
    // Nothing is freed unless that can be undone.
    dirty(&raw mut word as u64)?;
    // This fails for a page that `dirty` could not write. It also unshares each, so that no write replaces it.
    let writable = first(pages, advise_all(pages, ADVISE_POPULATE_WRITE)?);
    let pipe = pipe(writable.len())?;
    Ok((splice(writable, &pipe[1])?, pipe))
}

/// The output and the input of a new pipe for this many pages.
fn pipe(pages: usize) -> Result<[Fd; 2]> {
    const SET_PIPE_SIZE: u64 = 1031;
    let mut ends = [0_u32; 2];
    // SAFETY: the first call stores two descriptors, and the second takes no pointers.
    unsafe {
        call(kernel::PIPE2, [&raw mut ends as u64, 0, 0, 0, 0])?;
        // A user who has many pipes is refused a larger one, which only makes the batch shorter.
        let _ = call(kernel::FCNTL, [ends[1].into(), SET_PIPE_SIZE, pages as u64 * PAGE, 0, 0]);
    }
    Ok([Fd(ends[0].into()), Fd(ends[1].into())])
}

/// Puts references to the first of these pages in a pipe, and returns how many.
fn splice(pages: &[u64], input: &Fd) -> Result<usize> {
    const DO_NOT_BLOCK: u64 = 2;
    // SAFETY: the call only reads the pages.
    unsafe { call_on_runs(kernel::VMSPLICE, input.0, pages, DO_NOT_BLOCK) }
}

/// Gives advice on each run in turn, with one TLB flush for all. Returns for how many pages it did before any failure.
fn advise_all(pages: &[u64], advice: u64) -> Result<usize> {
    const OWN_THREAD: u64 = -10_000_i64 as u64;
    // SAFETY: the pager holds back any thread that wants a page that has gone.
    unsafe { call_on_runs(kernel::PROCESS_MADVISE, OWN_THREAD, pages, advice) }
}

/// Makes a call whose second and third arguments are a vector of these pages, and returns how many it dealt with.
///
/// # Safety
/// The other arguments must be valid for the call, and the call for the pages.
unsafe fn call_on_runs(number: u64, target: u64, pages: &[u64], flags: u64) -> Result<usize> {
    let (mut ranges, mut count) = ([const { MaybeUninit::<Range>::uninit() }; BATCH_PAGES], 0);
    for_each_run(pages, |address, length| {
        if let Some(range) = ranges.get_mut(count) {
            range.write([address, length as u64 * PAGE]);
            count += 1;
        }
    });
    // SAFETY: that many ranges have been written, and the caller vouches for the rest.
    unsafe { call(number, [target, ranges.as_ptr() as u64, count as u64, flags, 0]) }
        .map(|bytes| (bytes / PAGE) as usize)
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
