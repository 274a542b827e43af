//! Tells whether somebody may be waiting for a process at the other end of a socket or a pipe, or for its lock.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::unix::net::UnixStream;

use procfs::process::Process;
use rustix::fs::{FileType, OFlags};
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

/// What ties some processes to others that may be waiting for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ties {
    /// One holds a lock on a file, or has a pipe whose other end they lack.
    Awaited,
    /// At most their standard input is such a pipe. This counts the reads, of anything, by those whose input is.
    Input(u64),
}

impl Ties {
    /// These do not count: a nameless pipe that is only written, and the lock on a file that is named after its process, as a JVM's
    /// counters are.
    pub fn of(processes: impl Iterator<Item = Tid>) -> Self {
        // The pipes that they write, and those that they need another end of, with any process whose standard input that is.
        let (mut written, mut read, mut needed) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for process in processes {
            let thread = proc::live_thread(process);
            let entries = match fs::read_dir(format!("/proc/{}/fd", thread.0)) {
                Ok(entries) => entries.flatten(),
                Err(_) if proc::is_dying(thread) => continue,
                Err(_) => return Self::Awaited,
            };
            for entry in entries {
                let Some(fd) = entry.file_name().to_str().and_then(|it| it.parse::<u64>().ok()) else { continue };
                let (Ok(target), Ok(info)) = (fs::read_link(entry.path()), proc::read(thread, &format!("fdinfo/{fd}")))
                else {
                    continue;
                };
                if proc::word_after(&info, "lock:").is_some() && !target.ends_with(process.0.to_string()) {
                    return Self::Awaited;
                } else if matches!(proc::file_kind(thread, fd), Some((FileType::Fifo, ..))) {
                    let flags = proc::word_after(&info, "flags:").and_then(|it| u32::from_str_radix(it, 8).ok());
                    let mode = OFlags::from_bits_retain(flags.unwrap_or(0)) & OFlags::ACCMODE;
                    let is_nameless = target.is_relative();
                    written.extend((mode == OFlags::WRONLY).then(|| target.clone()));
                    read.extend((mode == OFlags::RDONLY || is_nameless).then(|| target.clone()));
                    needed.push((target, (is_nameless && fd == 0).then_some(process)));
                }
            }
        }
        needed.retain(|(pipe, _)| !written.contains(pipe) || !read.contains(pipe));
        let reads = |process: Tid| Some(Process::new(process.0).ok()?.io().ok()?.syscr);
        let inputs = needed.into_iter().map(|(_, reader)| Some(reads(reader?).unwrap_or(0)));
        inputs.sum::<Option<u64>>().map_or(Self::Awaited, Self::Input)
    }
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
    use std::process::{Command, Stdio};

    #[test]
    fn a_lock_or_a_pipe_to_the_outside_may_be_awaited() {
        let folder = tempfile::tempdir().unwrap();
        for (setup, is_awaited) in [
            ("exec 3> plain", false),
            ("exec 3> locked; flock 3", true),
            ("exec 3> $$; flock 3", false),
            ("mkfifo out; exec 3<> out", true),
            ("mkfifo own; exec 3<> own 4< own 5> own", false),
        ] {
            let mut shell = Command::new("sh");
            shell.args(["-c", &format!("{setup}; echo; read line")]).current_dir(&folder);
            let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
            io::Read::read_exact(shell.stdout.as_mut().unwrap(), &mut [0]).unwrap();
            let ties = Ties::of([Tid(shell.id().cast_signed())].into_iter());
            assert!(if is_awaited { ties == Ties::Awaited } else { matches!(ties, Ties::Input(1..)) }, "{setup}");
            shell.wait().unwrap();
        }
    }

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
