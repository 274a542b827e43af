//! Restricts AIO, io_uring and splicing in a task that has mapped files (`run --map`), so that each page of such a file
//! is read and written atomically.
//!
//! FUSE splits a call after every 256 pages of its buffers. The file's server keeps pages whole by inspecting the
//! system call that the caller is blocked in, but a thread that submits asynchronous I/O is not blocked in one. So:
//!
//! - An AIO request on a mapped file is refused if FUSE could split it in the middle of a page.
//! - The task cannot use io_uring, whose requests the tracer cannot see.
//! - A splice may not involve a mapped file, because the kernel splits it wherever its pipe fills.

use std::io::ErrorKind;
use std::sync::Arc;

use fatewire_paging::abi::PAGE;
use fatewire_sys::mount::device_number;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::HashMap;

use crate::calls::filter::{ARCHITECTURE_X86_64, X32_CALLS};
use crate::calls::inspect::may_inspect;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::{has, span};
use crate::trace::Tracer;
use crate::trace::memory::call::Call;
use crate::trace::thread::Phase;

/// The pages of the caller's memory in a full FUSE request.
const REQUEST_PAGES: u64 = 256;
/// The kernel takes no more buffers than this in one request.
const BUFFERS_MAX: u64 = 1024;
/// An `io_submit` batch is cut short once checking it has read this many words, so that other threads' stops do not
/// wait long.
const WORDS_MAX: usize = 16_384;

/// Whether the call sets up or submits asynchronous requests that the tracer cannot check.
pub(in crate::trace) fn is_uncheckable(architecture: u32, number: i64) -> bool {
    const I386_SETUP_AND_SUBMIT: [i64; 2] = [245, 248];
    const X32_SETUP_AND_SUBMIT: [i64; 2] = [543, 544];
    let number = number & !i64::from(X32_CALLS);
    let foreign = if architecture == ARCHITECTURE_X86_64 { X32_SETUP_AND_SUBMIT } else { I386_SETUP_AND_SUBMIT };
    // The calls of io_uring have the same numbers on every architecture.
    matches!(number, libc::SYS_io_uring_setup | libc::SYS_io_uring_enter) || foreign.contains(&number)
}

/// Why an AIO request cannot be submitted now.
enum Rejection {
    Refused(i32),
    Unhandled(Unhandled),
}

impl Tracer {
    /// Handles the entry to `io_submit`. As in the kernel, a refused request ends the batch, and the call fails only if
    /// it is the first.
    pub(in crate::trace) fn enter_submit(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        let (count, mut is_mapped) = (call.rsi.cast_signed().max(0).cast_unsigned(), HashMap::default());
        let (mut taken, mut reads) = (0, 0);
        while taken < count && reads < WORDS_MAX {
            match self.check_request(id, call.rdx.wrapping_add(8 * taken), &mut is_mapped) {
                Ok(words) => (taken, reads) = (taken + 1, reads + words),
                Err(Rejection::Unhandled(unhandled)) => return Err(unhandled),
                Err(Rejection::Refused(_)) if taken > 0 => break,
                Err(Rejection::Refused(error)) => {
                    self.release(id);
                    return self.answer(id, call, -error);
                }
            }
        }
        self.release(id);
        if taken == count {
            return self.resume(id, Resume::Run(0));
        }
        id.set_registers(&Registers { rsi: taken, ..call })?;
        self.census.thread(id).phase = Phase::Calling(Call::Submit { count });
        self.resume(id, Resume::UntilCallExit)
    }

    /// Handles the entry to `sendfile`, `splice` or `copy_file_range`. On a mapped file they fail with `EINVAL`, which
    /// makes programs fall back to `read` and `write`.
    pub(in crate::trace) fn enter_splice(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        let second = if call.orig_rax.cast_signed() == libc::SYS_sendfile { call.rsi } else { call.rdx };
        if self.mapped.devices.is_empty() || (self.is_other_file(id, call.rdi) && self.is_other_file(id, second)) {
            self.resume(id, Resume::Run(0))
        } else {
            self.answer(id, call, -libc::EINVAL)
        }
    }

    /// Whether the thread's `mmap` is of a mapped file. Such a mapping would be neither a copy nor current, since the
    /// kernel's cache follows some writes and misses others.
    pub(in crate::trace) fn maps_mapped_file(&self, id: Tid) -> std::io::Result<bool> {
        if self.mapped.devices.is_empty() {
            return Ok(false);
        }
        let call = id.registers()?;
        Ok(!has(call.r10, libc::MAP_ANONYMOUS)
            && matches!(self.is_mapped_file(id, call.r8 & u64::from(u32::MAX)), Ok(true)))
    }

    /// Restores the count register after a batch was shortened.
    pub(in crate::trace) fn exit_submit(&mut self, id: Tid, count: u64) -> Handled {
        id.set_registers(&Registers { rsi: count, ..id.registers()? })?;
        self.release(id);
        self.resume(id, Resume::Run(0))
    }

    /// Checks the `iocb` whose address is stored at `slot`, and returns how many words of the program's memory it read.
    fn check_request(&mut self, id: Tid, slot: u64, is_mapped: &mut HashMap<u64, bool>) -> Result<usize, Rejection> {
        const READ: u64 = 0;
        const WRITE: u64 = 1;
        const READ_VECTOR: u64 = 7;
        const WRITE_VECTOR: u64 = 8;
        let request = self.peek(id, slot, 0)?;
        let word = self.peek(id, request, 2)?;
        let (operation, fd) = (word & 0xFFFF, word >> 32);
        if !matches!(operation, READ | WRITE | READ_VECTOR | WRITE_VECTOR) {
            return Ok(2);
        }
        let mapped = is_mapped.get(&fd).map_or_else(|| self.is_mapped_file(id, fd), |known| Ok(*known))?;
        is_mapped.insert(fd, mapped);
        if !mapped {
            return Ok(2);
        }
        let (address, count) = (self.peek(id, request, 3)?, self.peek(id, request, 4)?);
        let mut buffers = Vec::new();
        if matches!(operation, READ | WRITE) {
            buffers.push((address, count));
        } else {
            for index in 0..count.min(BUFFERS_MAX) {
                buffers.push((self.peek(id, address, 2 * index)?, self.peek(id, address, 2 * index + 1)?));
            }
        }
        if ends_pieces_with_pages(self.peek(id, request, 5)?, &buffers) {
            Ok(4 + 2 * buffers.len())
        } else {
            Err(Rejection::Refused(libc::EINVAL))
        }
    }

    /// Whether the descriptor in a call's register is known not to be a mapped file.
    pub(super) fn is_other_file(&self, id: Tid, fd: u64) -> bool {
        matches!(self.is_mapped_file(id, fd & u64::from(u32::MAX)), Ok(false) | Err(Rejection::Refused(libc::EBADF)))
    }

    fn is_mapped_file(&self, id: Tid, fd: u64) -> Result<bool, Rejection> {
        match device_number(format!("/proc/{}/fd/{fd}", id.0)) {
            Ok(device) => Ok(self.mapped.devices.contains(&device)),
            Err(error) if error.kind() == ErrorKind::NotFound => Err(Rejection::Refused(libc::EBADF)),
            // `statx` on a mapped file never fails if the tracer may inspect the thread, so this is some other file.
            Err(_) if may_inspect(id) => Ok(false),
            Err(_) => Err(Rejection::Refused(libc::EPERM)),
        }
    }

    /// Reads word `index` of `array` from the program's memory. Words are cached in `peeked`, so a retried check makes
    /// progress even if their pages have been evicted again.
    fn peek(&mut self, id: Tid, array: u64, index: u64) -> Result<u64, Rejection> {
        let address = array.wrapping_add(8 * index);
        if let Some(word) = self.census.thread(id).checking.peeked.get(&address) {
            return Ok(*word);
        }
        let mut word = id.read_word(address);
        if let (Err(_), Some(image)) = (&word, self.census.image(id)) {
            let space = Arc::clone(&image.space);
            self.bring_in(id, space, span(address, 8)).map_err(Rejection::Unhandled)?;
            word = id.read_word(address);
        }
        let word = word.map_err(|_| Rejection::Refused(if may_inspect(id) { libc::EFAULT } else { libc::EPERM }))?;
        self.census.thread(id).checking.peeked.insert(address, word);
        Ok(word)
    }
}

/// Whether every FUSE request for `buffers`, each an address and a length, would end on a page boundary of the file.
fn ends_pieces_with_pages(offset: u64, buffers: &[(u64, u64)]) -> bool {
    let (mut position, mut pages, mut is_in_step) = (offset, 0_u64, true);
    for &(address, length) in buffers.iter().filter(|(_, length)| *length > 0) {
        let touched = (address % PAGE).saturating_add(length).div_ceil(PAGE);
        // FUSE can split after any buffer, and at any page boundary in memory within one.
        is_in_step &= touched == 1 || address % PAGE == position % PAGE;
        position = position.wrapping_add(length);
        is_in_step &= position.is_multiple_of(PAGE);
        pages = pages.saturating_add(touched);
    }
    is_in_step || (pages <= REQUEST_PAGES && position.is_multiple_of(PAGE))
}
