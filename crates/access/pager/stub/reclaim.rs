//! Removes scattered pages with only a few TLB flushes for the whole batch, by having the kernel reclaim them.
//!
//! The pages are lazily freed (`MADV_FREE`), passed to the pager by reference through a pipe, and then paged out. The
//! kernel drops a lazily freed page only if it has not been written since and has no other reference. So any page that
//! is gone is identical to the pager's copy.

use core::mem::MaybeUninit;

use crate::abi::{BATCH_PAGES, PAGE, UNTRACED, outcome};
use crate::evictor::{ADVISE_POPULATE_WRITE, advise, for_each_run, set, transfer};
use crate::kernel::{self, Fd, Result, call};

const ADVISE_FREE: u64 = 8;
const ADVISE_PAGEOUT: u64 = 21;

/// An `iovec` of adjacent pages.
type Range = [u64; 2];

/// Lazily frees a prefix of `pages`, and sends one byte with a pipe from which those pages can be read.
pub fn free(channel: u64, pages: &[u64], outcomes: &mut [u8; BATCH_PAGES]) -> Result<()> {
    match hold(pages).and_then(|(held, _holder)| lend(channel, first(pages, held))) {
        Ok(lent) => {
            for place in outcomes.iter_mut().take(lent) {
                set(place, outcome::TAKEN);
            }
        }
        Err(error) => {
            if matches!(error, kernel::EPERM | kernel::EBADF | kernel::EACCES | kernel::ENOSYS) {
                for place in &mut *outcomes {
                    set(place, outcome::UNSUPPORTED);
                }
            }
            transfer(kernel::WRITE, channel, outcomes.as_ptr() as u64, 1)?;
        }
    }
    Ok(())
}

/// Lazily frees pages that [`hold`] has references to, and sends a pipe that holds them. Returns how many are in the
/// pipe. The others are made dirty again.
fn lend(channel: u64, pages: &[u64]) -> Result<usize> {
    let [output, input] = pipe(pages.len())?;
    let freed = advise_all(pages, ADVISE_FREE);
    // Splice after the advice. If the program replaces one of these pages meanwhile, the replacement is then never a
    // freed page.
    let lent = freed.and_then(|freed| splice(first(pages, freed), &input));
    let lent = lent.and_then(|lent| kernel::pass_descriptor(kernel::SENDMSG, channel, output.0).map(|_| lent));
    // The program may have just unmapped or locked part of a run. Dirty the pages that were not sent, so that the
    // kernel cannot drop them without a copy.
    for page in pages.iter().skip(lent.unwrap_or(0)) {
        let _ = dirty(*page);
    }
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

/// Takes references to a prefix of `pages` by splicing them into a pipe, so that memory pressure cannot drop them
/// between being freed and being sent. Returns how many it holds.
fn hold(pages: &[u64]) -> Result<(usize, [Fd; 2])> {
    let mut word = 0_u32;
    // Check that `dirty` works, because it is the only way to undo a lazy free.
    dirty(&raw mut word as u64)?;
    // This fails at any page that `dirty` could not write. It also breaks copy-on-write sharing, so that a later write
    // does not replace the page.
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
        // The kernel refuses a larger pipe to a user who has many. That only makes the batch shorter.
        let _ = call(kernel::FCNTL, [ends[1].into(), SET_PIPE_SIZE, pages as u64 * PAGE, 0, 0]);
    }
    Ok([Fd(ends[0].into()), Fd(ends[1].into())])
}

/// Splices references to a prefix of `pages` into a pipe, and returns how many.
fn splice(pages: &[u64], input: &Fd) -> Result<usize> {
    const DO_NOT_BLOCK: u64 = 2;
    // SAFETY: the call only reads the pages.
    unsafe { call_on_runs(kernel::VMSPLICE, input.0, pages, DO_NOT_BLOCK) }
}

/// Applies `advice` to each run of `pages`, with one TLB flush for all of them. Returns how many pages it covered
/// before any failure.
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

/// Marks a page dirty without changing it, or fails at once if the page is missing. It uses a futex operation that
/// atomically adds zero, which unlike a store instruction never waits for the pager.
fn dirty(address: u64) -> Result<()> {
    const PRIVATE_WAKE_OP: u64 = 128 | 5;
    /// The operation also wakes a waiter if the word has this unlikely value. That is harmless, because futex users
    /// must tolerate spurious wake-ups.
    const ADD_ZERO: u64 = 1 << 28 | 0x801;
    let unused = 0_u32;
    let arguments = [&raw const unused as u64, PRIVATE_WAKE_OP, UNTRACED.into(), 0, address];
    // SAFETY: the operation changes no memory.
    unsafe { kernel::call_with_sixth(kernel::FUTEX, arguments, ADD_ZERO) }.map(drop)
}

fn first<T>(all: &[T], count: usize) -> &[T] {
    all.get(..count).unwrap_or(all)
}
