//! The read or write system call that a thread is waiting in, as `/proc` shows it.

use fatewire_sys::mount::device_number;
use fatewire_sys::ptrace::Tracee;
use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

/// A thread that has sent a request goes to sleep as soon as it has a core. This is how long that may take.
const SLEEP_WAIT: Duration = Duration::from_secs(5);

/// The kernel takes no more buffers than this in one call.
const BUFFERS_MAX: usize = 1024;

/// Who has sent a request, and for what.
#[derive(Clone, Copy)]
pub struct Caller {
    pub thread: u32,
    /// The device number of the file.
    pub file: u64,
    pub writes: bool,
}

/// A `read`, a `write`, or one of their variants with a position or several buffers.
#[derive(Debug, PartialEq, Eq)]
pub struct Call {
    thread: i32,
    /// Where in the file it starts.
    start: u64,
    /// The address and length of each buffer.
    buffers: Vec<(u64, u64)>,
}

impl Call {
    /// The call of a thread that waits for a reply from this process, if it is of that kind and may be looked at.
    ///
    /// After an asynchronous request the thread may be in any other call, so the file and the direction must match.
    pub fn of(caller: Caller) -> Option<Self> {
        let thread = i32::try_from(caller.thread).ok()?;
        let line = sleeping_call(thread)?;
        let mut words = line.split_whitespace();
        let number: i64 = words.next()?.parse().ok()?;
        let mut argument = || u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
        let (descriptor, address, count, position) = (argument()?, argument()?, argument()?, argument()?);
        let (vectored, position) = match number {
            libc::SYS_read | libc::SYS_write => (false, None),
            libc::SYS_readv | libc::SYS_writev => (true, None),
            libc::SYS_pread64 | libc::SYS_pwrite64 => (false, Some(position)),
            libc::SYS_preadv | libc::SYS_pwritev | libc::SYS_preadv2 | libc::SYS_pwritev2 => {
                (true, Some(position).filter(|&position| position != u64::MAX))
            }
            _ => return None,
        };
        let writes = [libc::SYS_write, libc::SYS_writev, libc::SYS_pwrite64, libc::SYS_pwritev, libc::SYS_pwritev2];
        if writes.contains(&number) != caller.writes
            || device_number(format!("/proc/{thread}/fd/{descriptor}")).ok()? != caller.file
        {
            return None;
        }
        let buffers = if vectored { read_vector(thread, address, count)? } else { vec![(address, count)] };
        Some(Self { thread, start: position.or_else(|| file_position(thread, descriptor))?, buffers })
    }

    /// The bytes of the file that it reads or writes.
    pub fn range(&self) -> Range<u64> {
        self.start..self.buffers.iter().fold(self.start, |end, (_, length)| end.saturating_add(*length))
    }

    /// What its buffers hold for these bytes of the file, unless some of that cannot be read.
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

/// The kernel moves a descriptor's position only when the call returns.
fn file_position(thread: i32, descriptor: u64) -> Option<u64> {
    let info = fs::read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}")).ok()?;
    info.lines().next()?.strip_prefix("pos:")?.trim().parse().ok()
}

fn read_vector(thread: i32, address: u64, count: u64) -> Option<Vec<(u64, u64)>> {
    let count = usize::try_from(count).ok().filter(|&count| count <= BUFFERS_MAX)?;
    let bytes = read_memory(thread, address, count * size_of::<libc::iovec>())?;
    let pairs = bytes.as_chunks::<8>().0.chunks(2);
    Some(pairs.map(|pair| (u64::from_ne_bytes(pair[0]), u64::from_ne_bytes(pair[1]))).collect())
}

fn read_memory(thread: i32, address: u64, length: usize) -> Option<Vec<u8>> {
    let mut bytes = vec![0; length];
    (Tracee(thread).read(address, &mut bytes).ok()? == length).then_some(bytes)
}
