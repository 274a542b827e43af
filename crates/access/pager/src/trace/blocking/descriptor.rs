//! Inspects a program's descriptor, to learn when a blocking call on it would return.

use std::io::IoSliceMut;
use std::os::fd::OwnedFd;
use std::time::Duration;

use fatewire_sys::ptrace::Tracee;
use rustix::fs::{AtFlags, CWD, FileType, OFlags, StatxFlags};
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{AddressFamily, RecvAncillaryBuffer, RecvFlags, ReturnFlags, SocketType};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use rustix::termios::{LocalModes, SpecialCodeIndex, tcgetattr};

use crate::proc;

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

impl Descriptor {
    pub fn of(id: Tracee, fd: u64) -> Self {
        Self::inspect(id, fd).unwrap_or(Self::Other)
    }

    fn inspect(id: Tracee, fd: u64) -> Option<Self> {
        // Use cached attributes, because the file system's server may be a process that the tracer has stopped.
        let (path, wanted) = (format!("/proc/{}/fd/{}", id.0, number(fd)?), StatxFlags::TYPE | StatxFlags::INO);
        let file = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, wanted).ok()?;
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

/// How many bytes, up to `most`, are ready in a socket. Returns `None` at end of file, or if control data is attached
/// to them.
pub fn plain_bytes(id: Tracee, fd: u64, most: u64) -> Option<u64> {
    let mut bytes = vec![0; usize::try_from(most.min(PEEK_BYTES_MAX)).ok()?];
    let (buffers, flags) = (&mut [IoSliceMut::new(&mut bytes)], RecvFlags::PEEK | RecvFlags::DONTWAIT);
    match rustix::net::recvmsg(copy(id, fd)?, buffers, &mut RecvAncillaryBuffer::default(), flags) {
        Ok(seen) if seen.bytes > 0 && !seen.flags.contains(ReturnFlags::CTRUNC) => Some(seen.bytes as u64),
        Err(rustix::io::Errno::AGAIN) => Some(0),
        _ => None,
    }
}

fn number(register: u64) -> Option<i32> {
    i32::try_from(register & u64::from(u32::MAX)).ok()
}

fn copy(id: Tracee, fd: u64) -> Option<OwnedFd> {
    // PIDFD_THREAD needs Linux 6.9. Before that, a thread's descriptors can be reached only through its process.
    let thread = pidfd_open(Pid::from_raw(id.0)?, PidfdFlags::from_bits_retain(libc::O_EXCL.cast_unsigned()));
    let process = || pidfd_open(Pid::from_raw(proc::process_of(id).0)?, PidfdFlags::empty()).ok();
    pidfd_getfd(thread.ok().or_else(process)?, number(fd)?, PidfdGetfdFlags::empty()).ok()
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
