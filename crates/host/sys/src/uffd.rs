//! A userfaultfd of another process, operated from outside its address space.
//!
//! Addresses here belong to that process, so no call can touch this process's memory, except to read the source of a
//! fill.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::thread::{CapabilitySet, capabilities};

const API: u64 = 0xAA;
const FEATURE_EVENT_FORK: u64 = 1 << 1;
const FEATURE_EVENT_REMAP: u64 = 1 << 2;
const FEATURE_EVENT_UNMAP: u64 = 1 << 6;
const FEATURE_THREAD_ID: u64 = 1 << 8;
const FEATURE_EXACT_ADDRESS: u64 = 1 << 11;
const FEATURE_WP_SHMEM: u64 = 1 << 12;
const FEATURE_WP_ASYNC: u64 = 1 << 15;
const FEATURE_MOVE: u64 = 1 << 16;
const COMMON_FEATURES: u64 = FEATURE_EVENT_FORK | FEATURE_EVENT_REMAP | FEATURE_THREAD_ID | FEATURE_EXACT_ADDRESS;

const REGISTER_MISSING: u64 = 1 << 0;
const REGISTER_WP: u64 = 1 << 1;
const USER_MODE_ONLY: libc::c_int = 1;

/// The most messages that one [`Uffd::read`] returns.
pub const READ_MAX: usize = 64;

/// Ioctl numbers, without the direction and size that [`Uffd::call`] adds.
mod request {
    pub const REGISTER: u64 = 0x00;
    pub const UNREGISTER: u64 = 0x01;
    pub const WAKE: u64 = 0x02;
    pub const COPY: u64 = 0x03;
    pub const ZEROPAGE: u64 = 0x04;
    pub const WRITEPROTECT: u64 = 0x06;
    pub const API: u64 = 0x3F;
}

/// Whether this kernel can move pages out of a mapping, as Linux can from 6.8.
pub fn can_move_pages() -> io::Result<bool> {
    Ok(open_own()?.1 & FEATURE_MOVE != 0)
}

/// A userfaultfd of this process's own address space, and the features that the kernel offers.
fn open_own() -> io::Result<(Uffd, u64)> {
    // SAFETY: the call takes only flags, and returns a new descriptor.
    let fd = unsafe { crate::raw::new_fd(libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC | USER_MODE_ONLY)) }?;
    let (uffd, mut api) = (Uffd(fd), [API, 0, 0]);
    uffd.call(request::API, &mut api)?;
    Ok((uffd, api[1]))
}

/// Opens `/dev/userfaultfd`. Any process that is given this descriptor can create a userfaultfd that also handles
/// faults in kernel mode. It fails unless this process has the privilege to [`Uffd::enable`] such a userfaultfd.
pub fn open_device() -> io::Result<OwnedFd> {
    let device = std::fs::File::options().read(true).write(true).open("/dev/userfaultfd")?;
    let may_enable = capabilities(None)?.effective.contains(CapabilitySet::SYS_PTRACE);
    if may_enable { Ok(device.into()) } else { Err(Errno::PERM.into()) }
}

/// A message from a userfaultfd. For every kind but `Fault`, the thread that caused it resumes as soon as the message
/// has been read.
#[derive(Debug)]
pub enum Message {
    /// A thread waits for a page.
    Fault {
        /// The address that it wants.
        address: u64,
        /// Whether it means to write.
        write: bool,
        /// The thread's id in its own pid namespace.
        thread: i32,
    },
    /// The address space was copied, and this descriptor governs the copy.
    Fork(Uffd),
    /// Pages have moved to another address.
    Remap {
        /// Where they were.
        from: Range<u64>,
        /// Where the first of them is now.
        to: u64,
    },
    /// A call has tried to unmap these addresses. It may have failed.
    Unmap(Range<u64>),
}

/// Why no page was filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FillError {
    /// The first page is there already.
    Present,
    /// A change to the mappings has not been read yet, or memory is short. Try again.
    Later,
    /// The range does not lie within one registered mapping.
    Unmapped,
    /// The address space has no users left.
    Gone,
}

/// The memory that a userfaultfd is for. An address space needs one for each kind, because write protection is
/// either asynchronous or blocking for a whole userfaultfd.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryKind {
    /// Only the empty entries of evicted pages are write-protected. Asynchronous protection also lets the page map say which
    /// mappings are registered.
    Private,
    /// A write to a protected page waits for the pager.
    Shared,
}

/// A non-blocking userfaultfd.
#[derive(Debug)]
pub struct Uffd(OwnedFd);

impl Uffd {
    /// Opens a userfaultfd for this process's own memory. It is private to the crate because calls on it could corrupt
    /// that memory.
    pub(crate) fn for_this_process() -> io::Result<Self> {
        open_own().map(|(uffd, _)| uffd)
    }

    /// Turns on the events that the pager relies on. Needs `CAP_SYS_PTRACE`.
    pub fn enable(&self, kind: MemoryKind) -> io::Result<()> {
        // The descriptor may come from another user, and these request numbers mean something else to a device.
        let target = std::fs::read_link(format!("/proc/self/fd/{}", self.0.as_raw_fd()))?;
        if target.as_os_str() != "anon_inode:[userfaultfd]" {
            return Err(Errno::BADF.into());
        }
        let features = match kind {
            MemoryKind::Private => FEATURE_EVENT_UNMAP | FEATURE_WP_ASYNC,
            MemoryKind::Shared => FEATURE_WP_SHMEM,
        };
        Ok(self.call(request::API, &mut [API, COMMON_FEATURES | features, 0])?)
    }

    /// Whether [`Uffd::enable`] has been called, by any process.
    pub fn is_enabled(&self) -> bool {
        let mut fd = [PollFd::new(self, PollFlags::IN)];
        poll(&mut fd, Some(&Timespec::default())).is_ok() && !fd[0].revents().contains(PollFlags::ERR)
    }

    /// Reports every fault on a missing page in `range` from now on, and allows write protection there.
    pub fn register(&self, range: Range<u64>) -> io::Result<()> {
        let mode = REGISTER_MISSING | REGISTER_WP;
        Ok(self.call(request::REGISTER, &mut [range.start, range.end - range.start, mode, 0])?)
    }

    /// Sets or lifts the write protection of `range`. Lifting it wakes the threads that wait there.
    pub fn write_protect(&self, range: Range<u64>, is_protected: bool) -> io::Result<()> {
        Ok(self.call(request::WRITEPROTECT, &mut [range.start, range.end - range.start, is_protected.into()])?)
    }

    /// The same as [`Uffd::register`], without write protection.
    pub(crate) fn register_missing(&self, range: Range<u64>) -> io::Result<()> {
        Ok(self.call(request::REGISTER, &mut [range.start, range.end - range.start, REGISTER_MISSING, 0])?)
    }

    /// Leaves `range` to the kernel again, which fills its missing pages with zeros.
    pub fn unregister(&self, range: Range<u64>) -> io::Result<()> {
        Ok(self.call(request::UNREGISTER, &mut [range.start, range.end - range.start])?)
    }

    /// Fills pages from `data`, and wakes their waiters. Returns the bytes filled, which may be fewer than given.
    pub fn fill(&self, address: u64, data: &[u8]) -> Result<usize, FillError> {
        let mut copy = [address, data.as_ptr() as u64, data.len() as u64, 0, 0];
        match (self.call(request::COPY, &mut copy), usize::try_from(copy[4].cast_signed())) {
            (_, Ok(filled)) if filled > 0 => Ok(filled),
            (Err(Errno::EXIST), _) => Err(FillError::Present),
            (Err(Errno::AGAIN | Errno::NOMEM), _) => Err(FillError::Later),
            (Err(Errno::SRCH), _) => Err(FillError::Gone),
            _ => Err(FillError::Unmapped),
        }
    }

    /// Whether a change to the mappings is in progress and its event has not been read. `probe` must be a registered
    /// page whose contents do not matter.
    pub fn is_changing(&self, probe: Range<u64>) -> bool {
        self.call(request::ZEROPAGE, &mut [probe.start, probe.end - probe.start, 0, 0]) == Err(Errno::AGAIN)
    }

    /// Makes the threads that wait in `range` try again.
    pub fn wake(&self, range: Range<u64>) {
        // It fails only for a range that no thread can be waiting in.
        let _ = self.call(request::WAKE, &mut [range.start, range.end - range.start]);
    }

    /// Appends the messages that are waiting, faults first.
    pub fn read(&self, into: &mut Vec<Message>) -> io::Result<()> {
        const MESSAGE_BYTES: usize = 32;
        let mut buffer = [0; READ_MAX * MESSAGE_BYTES];
        let length = match rustix::io::read(&self.0, &mut buffer) {
            Err(Errno::AGAIN | Errno::INTR) => 0,
            result => result?,
        };
        for message in buffer[..length].chunks_exact(MESSAGE_BYTES) {
            let word = |index: usize| u64::from_ne_bytes(message.as_chunks().0[index]);
            into.push(match message[0] {
                0x12 => Message::Fault {
                    address: word(2),
                    write: word(1) & 1 == 1,
                    thread: i32::from_ne_bytes(message.as_chunks().0[6]),
                },
                0x13 => {
                    let fd = i32::from_ne_bytes(message.as_chunks().0[2]);
                    // SAFETY: reading a fork message has just installed this descriptor, and nothing else owns it.
                    Message::Fork(Self(unsafe { OwnedFd::from_raw_fd(fd) }))
                }
                0x14 => Message::Remap { from: word(1)..word(1) + word(3), to: word(2) },
                0x16 => Message::Unmap(word(1)..word(2)),
                _ => return Err(io::ErrorKind::InvalidData.into()),
            });
        }
        Ok(())
    }

    /// Makes an ioctl. The argument of every userfaultfd ioctl is an array of 64-bit words.
    fn call<const WORDS: usize>(&self, number: u64, argument: &mut [u64; WORDS]) -> Result<(), Errno> {
        let direction: u64 = if matches!(number, request::UNREGISTER | request::WAKE) { 2 } else { 3 };
        let request = direction << 30 | (size_of_val(argument) as u64) << 16 | API << 8 | number;
        // SAFETY: the request carries the argument's size, so the kernel accepts it only if that is the size that it
        // reads and writes. The one pointer among the arguments is the source of `fill`, which is only read.
        match unsafe { libc::syscall(libc::SYS_ioctl, self.0.as_raw_fd(), request, argument.as_mut_ptr()) } {
            0 => Ok(()),
            _ => Err(crate::raw::errno()),
        }
    }
}

impl From<OwnedFd> for Uffd {
    fn from(fd: OwnedFd) -> Self {
        Self(fd)
    }
}

impl AsFd for Uffd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
