//! Describes a socket, and makes one that can stand in for it where it cannot go itself.

use crate::options::Options;
use anyhow::{Context, anyhow, ensure};
use fatewire_sys::carry;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, Protocol, SocketAddrAny, SocketAddrUnix, SocketFlags, SocketType, sockopt};
use serde::{Deserialize, Serialize};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Serialize, Deserialize)]
pub(crate) enum Socket {
    /// A listener, a socket for datagrams, or one that has not been used yet.
    Endpoint(Box<Endpoint>),
    /// One end of a stream, in any state. Its stand-in has been reset.
    Connection { family: u16, kind: u32, linger: Option<Duration> },
    /// Nothing can stand in for it. This says what it is.
    Unique(String),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Endpoint {
    family: u16,
    pub kind: u32,
    protocol: u32,
    options: Options,
    pub name: Option<Address>,
    /// The owner, the group and the mode of a Unix socket's file, and its device and inode.
    pub file: Option<([u32; 3], (u64, u64))>,
    peer: Option<Address>,
    backlog: Option<i32>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Address {
    Ip(SocketAddr),
    Path(OsString),
    Abstract(Vec<u8>),
}

impl Address {
    fn of(address: SocketAddrAny) -> Option<Self> {
        if let Ok(address) = SocketAddr::try_from(address.clone()) {
            return (address.port() != 0 || !address.ip().is_unspecified()).then_some(Self::Ip(address));
        }
        let unix = SocketAddrUnix::try_from(address).ok()?;
        let path = unix.path_bytes().map(|it| Self::Path(OsStr::from_bytes(it).into()));
        path.or(unix.abstract_name().map(|it| Self::Abstract(it.into())))
    }

    fn raw(&self) -> io::Result<SocketAddrAny> {
        Ok(match self {
            Self::Ip(address) => (*address).into(),
            Self::Path(path) => SocketAddrUnix::new(&**path)?.into(),
            Self::Abstract(name) => SocketAddrUnix::new_abstract_name(name)?.into(),
        })
    }
}

/// What a file is ready for now.
pub(crate) fn readiness(file: impl AsFd) -> io::Result<PollFlags> {
    let mut all = [PollFd::new(&file, PollFlags::IN | PollFlags::OUT | PollFlags::RDHUP)];
    poll(&mut all, Some(&Timespec::default()))?;
    Ok(all[0].revents())
}

/// The present path of a Unix socket's file, and that file.
fn own_file(socket: &OwnedFd) -> io::Result<(PathBuf, fs::Metadata)> {
    let file = File::from(carry::socket_file(socket)?);
    Ok((fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?, file.metadata()?))
}

/// The files that a socket or its peer is bound to. It keeps their file system in use.
pub(crate) fn paths(socket: &OwnedFd) -> impl Iterator<Item = PathBuf> {
    let is_unix = sockopt::socket_domain(socket) == Ok(AddressFamily::UNIX);
    let peer = is_unix.then(|| Address::of(net::getpeername(socket).ok()??)).flatten();
    let peer = if let Some(Address::Path(path)) = peer { fs::canonicalize(path).ok() } else { None };
    is_unix.then(|| own_file(socket).ok()).flatten().map(|(path, _)| path).into_iter().chain(peer)
}

/// The inode of the peer of the Unix socket with this one, unless that has been closed or has yet to be accepted.
pub(crate) fn peer_inode(inode: u64) -> io::Result<Option<u64>> {
    const SOCK_DIAG_BY_FAMILY: u32 = 20;
    const IS_REQUEST: u32 = 1 << 16;
    const SHOW_PEER: u32 = 4;
    /// The length and the type of the attribute `UNIX_DIAG_PEER`.
    const PEER: u32 = 8 | 2 << 16;
    let (inode, family) = (inode.try_into().map_err(io::Error::other)?, AddressFamily::UNIX.as_raw().into());
    // An `nlmsghdr`, and a `unix_diag_req` for any state and cookie.
    let request = [40, SOCK_DIAG_BY_FAMILY | IS_REQUEST, 0, 0, family, u32::MAX, inode, SHOW_PEER, u32::MAX, u32::MAX];
    let kernel =
        make(AddressFamily::NETLINK.as_raw(), SocketType::RAW.as_raw(), libc::NETLINK_SOCK_DIAG.cast_unsigned())?;
    rustix::io::write(&kernel, request.map(u32::to_ne_bytes).as_flattened())?;
    let mut answer = [[0; 4]; 32];
    rustix::io::read(&kernel, answer.as_flattened_mut())?;
    match answer.map(u32::from_ne_bytes) {
        [_, SOCK_DIAG_BY_FAMILY, _, _, _, _, _, _, PEER, peer @ (1..), ..] => Ok(Some(peer.into())),
        [_, SOCK_DIAG_BY_FAMILY, ..] => Ok(None),
        _ => Err(io::Error::other("the kernel does not name the peer of one of its Unix sockets")),
    }
}

fn make(family: u16, kind: u32, protocol: u32) -> io::Result<OwnedFd> {
    let protocol = protocol.try_into().ok().map(Protocol::from_raw);
    Ok(net::socket_with(AddressFamily::from_raw(family), SocketType::from_raw(kind), SocketFlags::CLOEXEC, protocol)?)
}

/// Fails if a Unix socket could not have this path without taking it from another, other than the one with the file `own`.
pub(crate) fn check_path(path: &Path, own: Option<(u64, u64)>) -> anyhow::Result<()> {
    let Ok(found) = fs::symlink_metadata(path) else { return Ok(()) };
    // A listener refuses this for its type, and never hears of it.
    let is_unused = || {
        make(AddressFamily::UNIX.as_raw(), SocketType::DGRAM.as_raw(), 0).is_ok_and(|it| {
            SocketAddrUnix::new(path).and_then(|path| net::connect(it, &path)) == Err(Errno::CONNREFUSED)
        })
    };
    let is_free = found.file_type().is_socket() && (own == Some((found.dev(), found.ino())) || is_unused());
    ensure!(is_free, "it could not have the socket {path:?}, which another program has");
    Ok(())
}

impl Socket {
    /// It is `None` for what CRIU saves: a netlink socket, or one end of a pair that has no names.
    pub fn of(socket: &OwnedFd) -> io::Result<Option<Self>> {
        let (family, kind) = (sockopt::socket_domain(socket)?, sockopt::socket_type(socket)?);
        let protocol = sockopt::socket_protocol(socket)?.map_or(0, |it| it.as_raw().get());
        let is_ip = matches!(family, AddressFamily::INET | AddressFamily::INET6);
        let is_known = match (kind, protocol.cast_signed()) {
            _ if family == AddressFamily::NETLINK => return Ok(None),
            (SocketType::STREAM, libc::IPPROTO_TCP | libc::IPPROTO_MPTCP) | (SocketType::DGRAM, libc::IPPROTO_UDP)
                if is_ip =>
            {
                true
            }
            _ => family == AddressFamily::UNIX,
        };
        if !is_known {
            return Ok(Some(Self::Unique(format!("a socket of family {} and protocol {protocol}", family.as_raw()))));
        }
        let (mut name, peer) = (Address::of(net::getsockname(socket)?), net::getpeername(socket).ok());
        let (has_peer, peer) = (peer.is_some(), peer.flatten().and_then(Address::of));
        if has_peer && name.is_none() && peer.is_none() {
            return Ok(None);
        }
        let (is_listener, is_stream) = (sockopt::socket_acceptconn(socket)?, kind != SocketType::DGRAM);
        let (family, kind) = (family.as_raw(), kind.as_raw());
        // One that is being connected, or has ended, has no peer either.
        if is_stream && !is_listener && (has_peer || readiness(socket)? - PollFlags::OUT != PollFlags::HUP) {
            return Ok(Some(Self::Connection { family, kind, linger: sockopt::socket_linger(socket)? }));
        }
        let unique = |what: &str| Ok(Some(Self::Unique(what.into())));
        let mut file = None;
        if let Some(Address::Path(given)) = &mut name {
            let (path, found) = own_file(socket)?;
            if Path::new(given).is_relative() || Path::new(given).file_name() != path.file_name() {
                *given = path.into();
            }
            if found.nlink() == 0 || SocketAddrUnix::new(&**given).is_err() {
                return unique("a Unix socket whose file has been deleted or has too long a path");
            }
            file = Some(([found.uid(), found.gid(), found.mode()], (found.dev(), found.ino())));
        }
        let is_scoped = |it: &Address| matches!(it, Address::Ip(SocketAddr::V6(it)) if it.scope_id() != 0);
        if has_peer != peer.is_some() || name.iter().chain(&peer).any(is_scoped) {
            return unique("a socket whose address means nothing on another host");
        }
        let options = match Options::of(socket, &make(family, kind, protocol)?) {
            Ok(options) => options,
            Err(what) => return unique(&what),
        };
        // `tcpi_sacked` holds it. A Unix listener gets the most that is allowed.
        let info = carry::option(socket, libc::IPPROTO_TCP, libc::TCP_INFO).unwrap_or_default();
        let backlog = is_listener
            .then(|| info.get(28..).and_then(<[u8]>::first_chunk).map_or(i32::MAX, |it| i32::from_ne_bytes(*it)));
        Ok(Some(Self::Endpoint(Endpoint { family, kind, protocol, options, name, file, peer, backlog }.into())))
    }

    /// Makes its stand-in, but for [`Socket::connect`].
    pub fn rebuild(&self) -> anyhow::Result<OwnedFd> {
        match self {
            Self::Endpoint(endpoint) => endpoint.rebuild(),
            Self::Connection { family, kind, .. } => Ok(reset(*family, *kind)?),
            Self::Unique(what) => Err(anyhow!("it has {what}, which did not reach this host")),
        }
    }

    /// Gives a stand-in its peer, which may be another stand-in. If that is not here, each `send` fails and says so.
    pub fn connect(&self, socket: &OwnedFd) {
        if let Self::Endpoint(endpoint) = self {
            let _ = endpoint.peer.as_ref().map(|peer| anyhow::Ok(net::connect(socket, &peer.raw()?)?));
        }
    }
}

impl Endpoint {
    fn rebuild(&self) -> anyhow::Result<OwnedFd> {
        let socket = make(self.family, self.kind, self.protocol)?;
        self.options.apply(&socket).map_err(|what| anyhow!("it has {what}"))?;
        if let Some(Address::Path(path)) = &self.name {
            check_path(path.as_ref(), None)?;
            let _ = fs::remove_file(path);
        }
        // The remains of closed connections must not keep it from its port.
        let reuses = sockopt::socket_reuseaddr(&socket)?;
        sockopt::set_socket_reuseaddr(&socket, reuses || self.kind == SocketType::STREAM.as_raw())?;
        self.name
            .iter()
            .try_for_each(|it| anyhow::Ok(net::bind(&socket, &it.raw()?)?))
            .context("cannot bind a socket")?;
        if let (Some(Address::Path(path)), Some(([user, group, mode], _))) = (&self.name, self.file) {
            std::os::unix::fs::chown(path, Some(user), Some(group))?;
            fs::set_permissions(path, Permissions::from_mode(mode))?;
        }
        self.backlog.iter().try_for_each(|it| net::listen(&socket, *it))?;
        sockopt::set_socket_reuseaddr(&socket, reuses)?;
        Ok(socket)
    }
}

/// A socket whose next read gives `ECONNRESET`.
fn reset(family: u16, kind: u32) -> io::Result<OwnedFd> {
    if family == AddressFamily::UNIX.as_raw() {
        let (own, peer) = net::socketpair(AddressFamily::UNIX, SocketType::from_raw(kind), SocketFlags::CLOEXEC, None)?;
        // A peer that leaves data unread resets its connection.
        rustix::io::write(&own, &[0])?;
        drop(peer);
        return Ok(own);
    }
    let socket = make(family, kind, 0)?;
    let here: IpAddr =
        if family == AddressFamily::INET.as_raw() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
    // It aborts a connection to itself. On a host with no loopback it stays unconnected, and its reads give `ENOTCONN`.
    rustix::io::ioctl_fionbio(&socket, true)?;
    let _ =
        net::bind(&socket, &SocketAddr::new(here, 0)).and_then(|()| net::connect(&socket, &net::getsockname(&socket)?));
    net::connect_unspec(&socket)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_connection_never_reads_as_ended() {
        for family in [AddressFamily::INET, AddressFamily::UNIX] {
            let socket = reset(family.as_raw(), SocketType::STREAM.as_raw()).unwrap();
            assert!(matches!(Socket::of(&socket).unwrap(), None | Some(Socket::Connection { .. })));
            assert_eq!(rustix::io::read(&socket, &mut [0]), Err(Errno::CONNRESET));
        }
    }

    #[test]
    fn a_listeners_stand_in_has_its_address_and_options() {
        let listener = OwnedFd::from(std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        sockopt::set_tcp_user_timeout(&listener, 5000).unwrap();
        let (name, socket) = (net::getsockname(&listener).unwrap(), Socket::of(&listener).unwrap().unwrap());
        drop(listener);
        let made = socket.rebuild().unwrap();
        assert_eq!((net::getsockname(&made), sockopt::tcp_user_timeout(&made)), (Ok(name), Ok(5000)));
    }
}
