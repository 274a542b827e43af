//! Finds out from `/proc` which system call a thread is blocked in, with the file range and buffers of a read or write.

use fatewire_sys::mount::device_number;
use fatewire_sys::thread::Tid;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

/// How long to wait for a thread to block after it has sent a FUSE request. `/proc` shows its call only then, and on a
/// busy host the thread may first have to wait for a core.
const SLEEP_WAIT: Duration = Duration::from_secs(5);

/// The kernel takes no more buffers than this in one call.
const BUFFERS_MAX: usize = 1024;

/// The thread that sent a FUSE request, with the request's file and direction.
#[derive(Clone, Copy)]
pub struct Caller {
    pub thread: u32,
    /// The device number of the file.
    pub file: u64,
    pub writes: bool,
}

impl Caller {
    /// Whether the thread is known to belong to the task: this process traces it, or is among its ancestors.
    pub fn is_in_task(self) -> bool {
        let only_look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let parent = |id: &u32| fatewire_sys::proc::status_field(Tid(id.cast_signed()), "PPid")?.parse().ok();
        Pid::from_raw(self.thread.cast_signed()).is_some_and(|thread| waitid(WaitId::Pid(thread), only_look).is_ok())
            || std::iter::successors(parent(&self.thread), parent).any(|id| id == std::process::id())
    }

    /// Whether the thread is one of the kernel's, such as a loop device's.
    pub fn is_kernel(self) -> bool {
        fs::read_to_string(format!("/proc/{}/status", self.thread)).is_ok_and(|text| text.contains("\nKthread:\t1\n"))
    }
}

/// Whether a thread that has asked to change a file's size is in `truncate`, or cannot be seen.
pub fn may_be_in_truncate(thread: u32) -> bool {
    // The last two are i386's. No call that has one of these numbers on the other architecture changes a size.
    const NUMBERS: [i64; 3] = [libc::SYS_truncate, 92, 193];
    let number = || sleeping_call(thread.try_into().ok()?)?.split(' ').next()?.parse().ok();
    number().is_none_or(|number| NUMBERS.contains(&number))
}

/// The calls that read or write, each with its number on x86-64 and on i386.
const KINDS: [(i64, i64, Kind); 10] = {
    const fn kind(writes: bool, is_vectored: bool, has_position: bool) -> Kind {
        Kind { writes, is_vectored, has_position }
    }
    [
        (libc::SYS_read, 3, kind(false, false, false)),
        (libc::SYS_write, 4, kind(true, false, false)),
        (libc::SYS_readv, 145, kind(false, true, false)),
        (libc::SYS_writev, 146, kind(true, true, false)),
        (libc::SYS_pread64, 180, kind(false, false, true)),
        (libc::SYS_pwrite64, 181, kind(true, false, true)),
        (libc::SYS_preadv, 333, kind(false, true, true)),
        (libc::SYS_pwritev, 334, kind(true, true, true)),
        (libc::SYS_preadv2, 378, kind(false, true, true)),
        (libc::SYS_pwritev2, 379, kind(true, true, true)),
    ]
};

#[derive(Clone, Copy)]
struct Kind {
    writes: bool,
    is_vectored: bool,
    has_position: bool,
}

/// A `read`, a `write`, or one of their variants with a position or several buffers.
#[derive(Debug, PartialEq, Eq)]
pub struct Call {
    thread: i32,
    /// The file offset at which the call starts.
    start: u64,
    /// The address and length of each buffer.
    buffers: Vec<(u64, u64)>,
}

impl Call {
    /// Returns the call in which `caller` is blocked. It is `None` if that is no read or write, or if this process may
    /// not inspect the thread.
    ///
    /// After an asynchronous request the thread may be in any other call, so the file and the direction must match.
    pub fn of(caller: Caller) -> Option<Self> {
        let thread = i32::try_from(caller.thread).ok()?;
        let line = sleeping_call(thread)?;
        let mut words = line.split_whitespace();
        let number: i64 = words.next()?.parse().ok()?;
        let values: Vec<u64> =
            words.map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok()).collect::<Option<_>>()?;
        let [descriptor, address, count, position, position_high, _, stack, code] = values[..] else { return None };
        // `/proc` does not say whether the call is x86-64's or i386's. The numbers in `KINDS` are all distinct, so the
        // number tells.
        let may_be_32_bit = (stack | code) >> 32 == 0;
        let (native, _, kind) = KINDS.iter().find(|it| it.0 == number || (may_be_32_bit && it.1 == number))?;
        let (word_bytes, position) =
            if *native == number { (8, position) } else { (4, position_high << 32 | position) };
        let descriptor = descriptor & u64::from(u32::MAX);
        if kind.writes != caller.writes || device_number(format!("/proc/{thread}/fd/{descriptor}")).ok()? != caller.file
        {
            return None;
        }
        let buffers =
            if kind.is_vectored { read_vector(thread, address, count, word_bytes)? } else { vec![(address, count)] };
        let start =
            if kind.has_position && position != u64::MAX { position } else { file_position(thread, descriptor)? };
        Some(Self { thread, start, buffers })
    }

    /// The range of the file that the call reads or writes.
    pub fn range(&self) -> Range<u64> {
        self.start..self.buffers.iter().fold(self.start, |end, (_, length)| end.saturating_add(*length))
    }

    /// Copies from the caller's buffers the data that belongs at the file range `wanted`. Returns `None` if any of it
    /// cannot be read.
    pub fn data(&self, wanted: Range<u64>) -> Option<Vec<u8>> {
        let (mut data, mut start) = (Vec::new(), self.start);
        for &(address, length) in &self.buffers {
            let end = start.checked_add(length)?;
            let shared = start.max(wanted.start)..end.min(wanted.end);
            if !shared.is_empty() {
                data.extend(read_memory(self.thread, address.checked_add(shared.start - start)?, shared.count())?);
            }
            start = end;
        }
        Some(data)
    }
}

fn sleeping_call(thread: i32) -> Option<String> {
    let deadline = Instant::now() + SLEEP_WAIT;
    while Instant::now() < deadline {
        let line = fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        if line != "running\n" {
            return Some(line);
        }
        std::thread::sleep(Duration::from_micros(20));
    }
    None
}

/// Returns a descriptor's file position. The kernel advances it only when a call returns, so during a call it is where
/// that call started.
fn file_position(thread: i32, descriptor: u64) -> Option<u64> {
    let info = fs::read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}")).ok()?;
    info.lines().next()?.strip_prefix("pos:")?.trim().parse().ok()
}

fn read_vector(thread: i32, address: u64, count: u64, word_bytes: usize) -> Option<Vec<(u64, u64)>> {
    let count = usize::try_from(count).ok().filter(|&count| count <= BUFFERS_MAX)?;
    let bytes = read_memory(thread, address, count * 2 * word_bytes)?;
    let word = |bytes: &[u8]| bytes.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte));
    Some(bytes.chunks(2 * word_bytes).map(|pair| (word(&pair[..word_bytes]), word(&pair[word_bytes..]))).collect())
}

fn read_memory(thread: i32, address: u64, length: usize) -> Option<Vec<u8>> {
    let mut bytes = vec![0; length];
    (Tid(thread).read(address, &mut bytes).ok()? == length).then_some(bytes)
}
