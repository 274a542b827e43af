//! Passes descriptors between the pager and a program.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};

use fatewire_sys::thread::Tid;
use fatewire_sys::{packet, proc};
use rustix::net::{AddressFamily, sockopt};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

pub fn take_descriptor(id: Tid, fd: u64) -> io::Result<OwnedFd> {
    let open = |id: Tid, flags| io::Result::Ok(pidfd_open(Pid::from_raw(id.0).ok_or(io::ErrorKind::NotFound)?, flags)?);
    // PIDFD_THREAD needs Linux 6.9. Before that, a thread's descriptors can be reached only through its main thread.
    let process = open(id, PidfdFlags::from_bits_retain(libc::O_EXCL.cast_unsigned()))
        .or_else(|_| open(proc::process_of(id), PidfdFlags::empty()))?;
    Ok(pidfd_getfd(process, i32::try_from(fd).map_err(io::Error::other)?, PidfdGetfdFlags::empty())?)
}

pub fn send_descriptor(socket: &OwnedFd, fd: BorrowedFd<'_>) -> io::Result<()> {
    Ok(packet::send_with(socket, &[0], [fd]).map(drop)?)
}

pub fn receive_descriptor(socket: &OwnedFd) -> io::Result<OwnedFd> {
    packet::receive_with(socket, &mut [0])?.1.pop().ok_or_else(|| rustix::io::Errno::MFILE.into())
}

/// Whether `socket` could deliver descriptors: it is a Unix socket, or it cannot be inspected.
pub fn may_pass_descriptors(id: Tid, socket: u64) -> bool {
    let family = take_descriptor(id, socket).and_then(|socket| Ok(sockopt::socket_domain(socket)?));
    family.map_or(true, |family| family == AddressFamily::UNIX)
}
