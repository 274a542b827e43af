//! Finds a program's sockets, and keeps its TCP connections open while it moves within one network.
//!
//! CRIU restores every connection as closed. But the source can leave the sockets themselves in a *locker*, which a processor
//! blade in the same network has opened for the heir. The kernel goes on taking their data, so no packet is lost.

use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use procfs::net::TcpState;
use rustix::fs::OFlags;
use rustix::net::{
    self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
};
use rustix::net::{SendFlags, SocketType, sockopt};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};

/// The most descriptors in one message.
const BATCH: usize = 250;

/// What a socket asks of a host.
pub(crate) enum Use {
    Listener(SocketAddr),
    Datagrams(SocketAddr),
    Path(PathBuf),
    /// An abstract name.
    Name(SocketType, Vec<u8>),
    Connection,
    Nothing,
}

/// A copy of a process's socket, and its use. The lists in `/proc/net` would take tens of milliseconds to read.
pub(crate) fn inspect(process: Tid, descriptor: i32) -> io::Result<(OwnedFd, Use)> {
    let process = pidfd_open(Pid::from_raw(process.0).ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
    let socket = pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty())?;
    let Ok(name) = net::getsockname(&socket) else { return Ok((socket, Use::Nothing)) };
    let found = match (SocketAddr::try_from(name.clone()), sockopt::socket_type(&socket)?) {
        (Ok(address), SocketType::STREAM) if sockopt::socket_acceptconn(&socket)? => Use::Listener(address),
        (Ok(_), SocketType::STREAM) if net::getpeername(&socket).is_ok() => Use::Connection,
        (Ok(address), SocketType::DGRAM) if address.port() != 0 => Use::Datagrams(address),
        (_, kind) => match &net::SocketAddrUnix::try_from(name) {
            Ok(unix) if let Some(path) = unix.path_bytes() => Use::Path(OsStr::from_bytes(path).into()),
            Ok(unix) if let Some(name) = unix.abstract_name() => Use::Name(kind, name.into()),
            _ => Use::Nothing,
        },
    };
    Ok((socket, found))
}

/// One place in which a process has a connection.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Hold {
    /// The process.
    pub process: i32,
    /// The socket's inode.
    pub socket: u64,
    /// Its descriptor there.
    pub descriptor: u32,
    /// How it is held.
    pub way: Way,
}

/// How a connection is held.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Way {
    /// The descriptor itself, which an `exec` may close.
    Open { closes_on_exec: bool },
    /// The epoll instance with this descriptor watches it for these events, and reports this data.
    Watched { epoll: u32, events: u32, data: u64 },
}

/// A parked program's connections.
#[derive(Default)]
pub struct Connections {
    /// By inode.
    pub sockets: BTreeMap<u64, OwnedFd>,
    /// Each [`Way::Open`] comes before any other.
    pub holds: Vec<Hold>,
}

impl Connections {
    /// Finds those of these processes that an heir could take over.
    pub fn find(processes: impl Iterator<Item = Tid>) -> anyhow::Result<Self> {
        let (mut this, mut watches) = (Self::default(), Vec::new());
        for id in processes {
            for entry in procfs::process::Process::new(id.0)?.fd()? {
                let procfs::process::FDInfo { fd, target, .. } = entry?;
                let (process, descriptor) = (id.0, fd.cast_unsigned());
                match target {
                    procfs::process::FDTarget::Socket(socket) => {
                        let copy = match inspect(id, fd)? {
                            (copy, Use::Connection) => copy,
                            (copy, Use::Listener(address)) if !sockopt::socket_reuseaddr(&copy)? => {
                                check_no_remains(address.port())?;
                                continue;
                            }
                            _ => continue,
                        };
                        let flags = proc::descriptor_field(id, &fd.to_string(), "flags:", 8);
                        let flags = OFlags::from_bits_retain(
                            flags.ok_or(io::Error::from(io::ErrorKind::NotFound))?.try_into()?,
                        );
                        // Its signals would go to a process that has ended.
                        if !flags.contains(OFlags::ASYNC) {
                            let way = Way::Open { closes_on_exec: flags.contains(OFlags::CLOEXEC) };
                            this.holds.push(Hold { process, socket, descriptor, way });
                            this.sockets.insert(socket, copy);
                        }
                    }
                    procfs::process::FDTarget::AnonInode(kind) if kind == "[eventpoll]" => {
                        let lines = proc::read(id, &format!("fdinfo/{fd}"))?;
                        watches.extend(lines.lines().filter_map(|line| watch(line, process, descriptor)));
                    }
                    _ => {}
                }
            }
        }
        // A watch can be set again only under the descriptor that it has.
        let place = |it: &Hold| (it.process, it.descriptor, it.socket);
        let open = std::collections::BTreeSet::from_iter(this.holds.iter().map(place));
        watches.iter().filter(|it| !open.contains(&place(it))).for_each(|it| _ = this.sockets.remove(&it.socket));
        this.holds.extend(watches);
        this.holds.retain(|it| this.sockets.contains_key(&it.socket));
        Ok(this)
    }
}

/// Fails if closed connections would keep the heir from this port.
fn check_no_remains(port: u16) -> anyhow::Result<()> {
    let mut all = procfs::net::tcp()?.into_iter().chain(procfs::net::tcp6().unwrap_or_default());
    let has_any = all.any(|it| it.local_address.port() == port && it.inode == 0 && it.state != TcpState::Established);
    anyhow::ensure!(!has_any, "closed connections still hold its port {port}, since it listens without SO_REUSEADDR");
    Ok(())
}

/// Reads a line such as `tfd: 7 events: 19 data: 7 pos:0 ino:4f2a sdev:9`.
fn watch(line: &str, process: i32, epoll: u32) -> Option<Hold> {
    let number =
        |label: &str, radix| u64::from_str_radix(line.split_once(label)?.1.split_whitespace().next()?, radix).ok();
    let way = Way::Watched { epoll, events: number("events:", 16)?.try_into().ok()?, data: number("data:", 16)? };
    Some(Hold { process, socket: number("ino:", 16)?, descriptor: number("tfd:", 10)?.try_into().ok()?, way })
}

/// A Unix socket, in whose queue connections wait for an heir.
pub struct Locker(pub UnixDatagram);

impl Locker {
    /// The path of a service's, in a folder that only root can change.
    pub fn path(folder: &Path, tenant: &str, name: &str) -> PathBuf {
        let hash = ring::digest::digest(&ring::digest::SHA256, format!("{tenant} {name}").as_bytes());
        folder.join(format!("locker {:x}", u128::from_le_bytes(*hash.as_ref().first_chunk().expect("it is longer"))))
    }

    /// Gives `act` a path that is short enough for a socket.
    fn at<T>(path: &Path, act: impl FnOnce(PathBuf) -> io::Result<T>) -> io::Result<T> {
        let folder = File::open(path.parent().ok_or(io::ErrorKind::InvalidInput)?)?;
        act(Path::new("/proc/self/fd").join(folder.as_raw_fd().to_string()).join(path.file_name().unwrap_or_default()))
    }

    /// Opens one, in place of any earlier one.
    pub fn open(path: &Path) -> io::Result<Self> {
        let _ = fs::remove_file(path);
        let socket = Self::at(path, UnixDatagram::bind)?;
        fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o600)).map(|()| Self(socket))
    }

    /// The way into one, if that is open.
    pub fn find(path: &Path) -> Option<Self> {
        let socket = UnixDatagram::unbound().ok()?;
        Self::at(path, |path| socket.connect(path)).ok().map(|()| Self(socket))
    }

    /// Leaves connections in one that was found. Those for which there is no room will be closed.
    pub fn fill(&self, connections: &Connections) {
        let all = Vec::from_iter(connections.sockets.values().map(AsFd::as_fd));
        // Otherwise the heir's listener could not have their port.
        all.iter().for_each(|it| _ = sockopt::set_socket_reuseaddr(it, true));
        for batch in all.chunks(BATCH) {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(BATCH))];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(batch));
            let _ = net::sendmsg(&self.0, &[IoSlice::new(&[0])], &mut control, SendFlags::DONTWAIT);
        }
    }

    /// Whether anything waits in it.
    pub fn is_filled(&self) -> bool {
        net::recv(&self.0, &mut [0], RecvFlags::DONTWAIT | RecvFlags::PEEK).is_ok()
    }

    /// Takes out all that waits in it, by inode.
    pub fn empty(&self) -> BTreeMap<u64, OwnedFd> {
        let (mut sockets, mut space) =
            (BTreeMap::new(), [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(BATCH))]);
        let (mut control, flags) =
            (RecvAncillaryBuffer::new(&mut space), RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC);
        while net::recvmsg(&self.0, &mut [IoSliceMut::new(&mut [0])], &mut control, flags).is_ok() {
            for message in control.drain() {
                if let RecvAncillaryMessage::ScmRights(batch) = message {
                    sockets.extend(batch.filter_map(|it| Some((rustix::fs::fstat(&it).ok()?.st_ino, it))));
                }
            }
        }
        sockets
    }
}
