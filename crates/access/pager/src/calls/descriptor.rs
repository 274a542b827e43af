//! Inspects a program's descriptor, to learn when a blocking call on it would return.

use std::io::IoSliceMut;
use std::os::fd::OwnedFd;
use std::time::Duration;

use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, CWD, FileType, OFlags, Statx, StatxFlags};
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{AddressFamily, RecvAncillaryBuffer, RecvFlags, ReturnFlags, SocketType};
use rustix::termios::{LocalModes, SpecialCodeIndex, tcgetattr};

use super::passing::take_descriptor;
use super::registers::has;

const PEEK_BYTES_MAX: u64 = 1 << 18;

#[derive(Clone, Copy)]
pub enum Descriptor {
    File,
    Pipe,
    /// A socket that blocks.
    Socket(Socket),
    /// A terminal. A read returns once it has `least` bytes, or once no byte has arrived for `timeout`.
    Terminal {
        least: u64,
        timeout: Option<Duration>,
    },
    /// A device such as `/dev/zero` or `/dev/urandom`, which fills a whole buffer unless a signal comes.
    Generator,
    /// Anything else, and anything that cannot be inspected.
    Other,
}

#[derive(Clone, Copy)]
pub struct Socket {
    pub is_stream: bool,
    pub is_unix: bool,
    pub low_water: u64,
    pub receive_timeout: Option<Duration>,
    pub send_timeout: Option<Duration>,
}

/// Whether a transfer on a connection would move a byte at once.
pub enum Readiness {
    Ready,
    /// It would block until the socket has one of these events.
    Blocked(Awaited),
    /// It would move nothing, and report the connection's end or its error.
    Ended,
}

/// A socket of the program's, and the events that a thread is waiting for.
pub struct Awaited {
    socket: OwnedFd,
    events: PollFlags,
}

impl Awaited {
    pub fn poll_fd(&self) -> PollFd<'_> {
        PollFd::new(&self.socket, self.events)
    }
}

impl Readiness {
    /// Inspects a socket for a receive of one more message, without taking its error.
    pub fn of_message(id: Tid, fd: u64) -> Option<Self> {
        let awaited = Awaited { socket: copy(id, fd)?, events: PollFlags::IN };
        let mut fds = [awaited.poll_fd()];
        poll(&mut fds, Some(&Timespec::default())).ok()?;
        Some(match fds[0].revents() {
            found if found.contains(PollFlags::ERR) => Self::Ended,
            found if found.is_empty() => Self::Blocked(awaited),
            _ => Self::Ready,
        })
    }

    /// Inspects a socket without taking its error.
    pub fn of(id: Tid, fd: u64, sends: bool) -> Option<Self> {
        let events = if sends { PollFlags::OUT } else { PollFlags::IN | PollFlags::RDHUP };
        let awaited = Awaited { socket: copy(id, fd)?, events };
        let mut fds = [awaited.poll_fd()];
        poll(&mut fds, Some(&Timespec::default())).ok()?;
        let (found, socket) = (fds[0].revents(), &awaited.socket);
        Some(if sends && found.contains(PollFlags::HUP) {
            Self::Ended
        } else if sends {
            let is_full = found.is_empty() && fatewire_sys::tcp::is_send_buffer_full(socket).ok()?;
            if is_full { Self::Blocked(awaited) } else { Self::Ready }
        } else if rustix::io::ioctl_fionread(socket).ok()? > 0 {
            Self::Ready
        } else if found.intersects(PollFlags::HUP | PollFlags::RDHUP) {
            Self::Ended
        } else if found.is_empty() {
            Self::Blocked(awaited)
        } else {
            Self::Ready
        })
    }
}

impl Descriptor {
    pub fn of(id: Tid, fd: u64) -> Self {
        Self::inspect(id, fd).unwrap_or(Self::Other)
    }

    fn inspect(id: Tid, fd: u64) -> Option<Self> {
        let file = attributes(id, fd)?;
        match (FileType::from_raw_mode(file.stx_mode.into()), file.stx_rdev_major, file.stx_rdev_minor) {
            (FileType::RegularFile | FileType::BlockDevice, ..) => Some(Self::File),
            (FileType::Fifo, ..) => Some(Self::Pipe),
            (FileType::Socket, ..) => socket(&copy(id, fd)?).map(Self::Socket),
            (FileType::CharacterDevice, 1, 5 | 7..=9) => Some(Self::Generator),
            // `tcgetattr` on a pseudoterminal's master would return the slave's settings, which do not apply.
            (FileType::CharacterDevice, 5, 2) => Some(Self::Terminal { least: 1, timeout: None }),
            // These are consoles, pseudoterminals and serial lines.
            (FileType::CharacterDevice, 4 | 5 | 136..=143 | 166 | 188 | 204 | 229, _) => terminal(&copy(id, fd)?),
            _ => None,
        }
    }
}

/// A descriptor whose closing needs care.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Closable {
    Socket,
    /// A pipe, a device, an eventfd or the like.
    Stream,
    /// A whole range of descriptors.
    Unknown,
}

impl Closable {
    pub fn of(id: Tid, fd: u64) -> Option<Self> {
        match FileType::from_raw_mode(attributes(id, fd)?.stx_mode.into()) {
            FileType::Socket => Some(Self::Socket),
            FileType::RegularFile | FileType::Directory | FileType::BlockDevice | FileType::Symlink => None,
            _ => Some(Self::Stream),
        }
    }

    pub fn may_block(self, id: Tid, fd: u32) -> bool {
        let flags = || proc::descriptor_field(id, &fd.to_string(), "flags:", 8);
        self == Self::Unknown || flags().is_none_or(|flags| !has(flags, libc::O_NONBLOCK))
    }

    /// Whether closing it may wait until a peer has acknowledged everything.
    pub fn may_linger(self, id: Tid, fd: u32) -> bool {
        let linger = || sockopt::socket_linger(copy(id, fd.into())?).ok()?;
        self == Self::Unknown || (self == Self::Socket && linger().is_some_and(|time| !time.is_zero()))
    }
}

/// The device and inode numbers of a descriptor's file.
pub type FileId = (u32, u32, u64);

pub fn file_id(id: Tid, fd: u64) -> Option<FileId> {
    attributes(id, fd).map(|file| (file.stx_dev_major, file.stx_dev_minor, file.stx_ino))
}

/// Whether a descriptor is known to be closed, or to refer to another file. One that cannot be inspected is neither.
pub fn has_lost(id: Tid, fd: u64, file: FileId) -> bool {
    match file_id(id, fd) {
        Some(current) => current != file,
        None => rustix::fs::readlink(path(id, fd).unwrap_or_default(), []) == Err(rustix::io::Errno::NOENT),
    }
}

/// Whether the thread's process has a POSIX lock on a descriptor's regular file, through whichever descriptor.
pub fn has_posix_lock(id: Tid, fd: u64) -> bool {
    let Some(file) = file_id(id, fd).filter(|_| Closable::of(id, fd).is_none()) else { return false };
    let entries = std::fs::read_dir(format!("/proc/{}/fd", id.0)).into_iter().flatten().flatten();
    let mut others = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    others.any(|other| file_id(id, other) == Some(file) && holds_lock(id, other, &[" POSIX "]))
}

/// Whether a descriptor holds a lock of one of these kinds, as `/proc` names them.
pub fn holds_lock(id: Tid, fd: u64, kinds: &[&str]) -> bool {
    proc::read(id, &format!("fdinfo/{fd}")).is_ok_and(|text| kinds.iter().any(|kind| text.contains(kind)))
}

fn path(id: Tid, fd: u64) -> Option<String> {
    Some(format!("/proc/{}/fd/{}", id.0, number(fd)?))
}

/// Reads cached attributes, because the file system's server may be a process that the tracer has stopped.
fn attributes(id: Tid, fd: u64) -> Option<Statx> {
    rustix::fs::statx(
        CWD,
        path(id, fd)?,
        AtFlags::STATX_DONT_SYNC,
        StatxFlags::TYPE | StatxFlags::INO | StatxFlags::SIZE,
    )
    .ok()
}

/// How many bytes, up to `most`, are ready in a socket. Returns `None` at end of file, or if control data is attached
/// to them.
pub fn plain_bytes(id: Tid, fd: u64, most: u64) -> Option<u64> {
    let mut bytes = vec![0; usize::try_from(most.min(PEEK_BYTES_MAX)).ok()?];
    let (buffers, flags) = (&mut [IoSliceMut::new(&mut bytes)], RecvFlags::PEEK | RecvFlags::DONTWAIT);
    match rustix::net::recvmsg(copy(id, fd)?, buffers, &mut RecvAncillaryBuffer::default(), flags) {
        Ok(seen) if seen.bytes > 0 && !seen.flags.contains(ReturnFlags::CTRUNC) => Some(seen.bytes as u64),
        Err(rustix::io::Errno::AGAIN) => Some(0),
        _ => None,
    }
}

pub fn wants_credentials(id: Tid, fd: u64) -> bool {
    Closable::of(id, fd) == Some(Closable::Socket)
        && copy(id, fd).is_some_and(|it| sockopt::socket_passcred(it) == Ok(true))
}

/// Takes a socket's pending error.
pub fn take_error(id: Tid, fd: u64) {
    let _ = copy(id, fd).map(sockopt::socket_error);
}

/// Whether a pipe has bytes, or a file has some beyond `offset`, which by default is its position.
pub fn has_bytes(id: Tid, fd: u64, offset: Option<u64>) -> Option<bool> {
    let file = attributes(id, fd)?;
    match FileType::from_raw_mode(file.stx_mode.into()) {
        FileType::Fifo => Some(rustix::io::ioctl_fionread(copy(id, fd)?).ok()? > 0),
        _ => Some(offset.or_else(|| proc::descriptor_field(id, &number(fd)?.to_string(), "pos:", 10))? < file.stx_size),
    }
}

fn number(register: u64) -> Option<i32> {
    i32::try_from(register & u64::from(u32::MAX)).ok()
}

fn copy(id: Tid, fd: u64) -> Option<OwnedFd> {
    take_descriptor(id, fd & u64::from(u32::MAX)).ok()
}

fn socket(socket: &OwnedFd) -> Option<Socket> {
    if rustix::fs::fcntl_getfl(socket).ok()?.contains(OFlags::NONBLOCK) {
        return None;
    }
    Some(Socket {
        is_stream: sockopt::socket_type(socket).ok()? == SocketType::STREAM,
        is_unix: sockopt::socket_domain(socket).ok()? == AddressFamily::UNIX,
        low_water: fatewire_sys::tcp::receive_low_water(socket).ok()?.into(),
        receive_timeout: sockopt::socket_timeout(socket, Timeout::Recv).ok()?,
        send_timeout: sockopt::socket_timeout(socket, Timeout::Send).ok()?,
    })
}

fn terminal(terminal: &OwnedFd) -> Option<Descriptor> {
    let settings = tcgetattr(terminal).ok()?;
    if settings.local_modes.contains(LocalModes::ICANON) {
        return Some(Descriptor::Terminal { least: 1, timeout: None });
    }
    let [least, tenths] =
        [SpecialCodeIndex::VMIN, SpecialCodeIndex::VTIME].map(|at| u64::from(settings.special_codes[at]));
    Some(Descriptor::Terminal { least, timeout: (tenths > 0).then(|| Duration::from_millis(100 * tenths)) })
}
