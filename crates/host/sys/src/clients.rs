//! Tells whether somebody may be waiting for a process at the other end of a socket.

use std::fs;
use std::io;
use std::os::unix::net::UnixStream;

use rustix::net::{AddressFamily, sockopt};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::thread::Tid;
use crate::{peer, proc};

/// Whether a process has a socket, or may have. These do not count: its standard streams, a socket to the kernel, and a pair that
/// it has made itself, as most runtimes do to wake their own threads.
pub fn may_have_clients(process: Tid) -> bool {
    let Ok(entries) = fs::read_dir(format!("/proc/{}/fd", process.0)) else { return true };
    let descriptors = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse::<i32>().ok());
    let mut sockets = descriptors.filter(|fd| *fd > 2 && proc::is_socket(process, fd.cast_unsigned().into()));
    sockets.any(|fd| !is_private(process, fd).unwrap_or(false))
}

fn is_private(process: Tid, fd: i32) -> io::Result<bool> {
    let handle = pidfd_open(Pid::from_raw(process.0).ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
    let socket = pidfd_getfd(handle, fd, PidfdGetfdFlags::empty())?;
    if sockopt::socket_domain(&socket)? == AddressFamily::NETLINK {
        return Ok(true);
    }
    // Any other family has no address of this kind.
    let socket = UnixStream::from(socket);
    let is_pair = socket.local_addr()?.is_unnamed() && socket.peer_addr()?.is_unnamed();
    Ok(is_pair && peer::of(&socket)?.pid.as_raw_pid() == process.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpListener;
    use std::os::fd::AsRawFd;
    use std::os::unix::net::UnixListener;

    #[test]
    fn only_a_pair_of_its_own_is_private() {
        let folder = tempfile::tempdir().unwrap();
        let listener = UnixListener::bind(folder.path().join("socket")).unwrap();
        let (client, served) =
            (UnixStream::connect(folder.path().join("socket")).unwrap(), listener.accept().unwrap().0);
        let ((pair, _other), port) = (UnixStream::pair().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let sockets: [&dyn AsRawFd; 5] = [&pair, &listener, &client, &served, &port];
        let found = sockets.map(|it| is_private(Tid::own_process(), it.as_raw_fd()).unwrap_or(false));
        assert_eq!((found, may_have_clients(Tid::own_process())), ([true, false, false, false, false], true));
    }
}
