//! The liveness link: a socket that closes as soon as its process is killed.
//!
//! A killed process keeps its descriptors until its last thread has exited and its memory has been torn down, which
//! takes 20 to 60 ms for a busy blade. So this socket is held by a real-time thread with its own descriptor table,
//! which the kernel closes as soon as that one thread exits.

use crate::priority::{self, Priority};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::mpsc;
use std::{io, thread};

const STACK_BYTES: usize = 64 << 10;

/// Keeps `socket` open until its peer sends anything or hangs up, or this process ends. The caller does not wait.
pub fn hold(socket: OwnedFd) -> io::Result<()> {
    let thread = || thread::Builder::new().name("liveness_link".into()).stack_size(STACK_BYTES);
    // This intermediate thread closes `socket` in the shared descriptor table, once the holder has copied that table.
    // The holder cannot, because it no longer shares it.
    let hand_over = move || {
        let (number, (copied, wait)) = (socket.as_raw_fd(), mpsc::channel::<()>());
        let holder = thread().spawn(move || {
            let _ = priority::set(Priority::RealTime);
            let copied = (!keep_only(number.cast_unsigned())).then_some(copied);
            // SAFETY: the descriptor is in this thread's own table, or else stays in the shared one while `copied` lives.
            await_peer(unsafe { BorrowedFd::borrow_raw(number) });
            drop(copied);
        });
        // The peer takes a closed link for a death. So if the holder could not be started, this thread keeps the socket
        // open.
        match holder {
            Ok(_) => _ = wait.recv(),
            Err(_) => await_peer(socket.as_fd()),
        }
    };
    thread().spawn(hand_over).map(drop)
}

fn await_peer(socket: BorrowedFd<'_>) {
    let _ = retry_on_intr(|| poll(&mut [PollFd::from_borrowed_fd(socket, PollFlags::IN)], None));
}

/// Gives the calling thread a descriptor table of its own, with this one descriptor in it, and says whether it could.
fn keep_only(number: u32) -> bool {
    // SAFETY: the first call copies the table before it closes anything, so other threads' descriptors stay open.
    // The calling thread owns none of those that close, and uses no other afterwards.
    unsafe {
        if libc::close_range(number + 1, u32::MAX, libc::CLOSE_RANGE_UNSHARE.cast_signed()) != 0 {
            return false;
        }
        if let Some(below) = number.checked_sub(1) {
            libc::close_range(0, below, 0);
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use std::io::{ErrorKind, Read, Write};
    use std::os::unix::net::UnixStream;
    use std::time::Duration;

    #[test]
    fn a_liveness_link_stays_open_until_its_peer_speaks_and_keeps_nothing_else_open() {
        let (mut watcher, bystander) = UnixStream::pair().unwrap();
        let (mut peer, line) = UnixStream::pair().unwrap();
        super::hold(line.into()).unwrap();
        peer.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        assert_eq!(peer.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);

        drop(bystander);
        assert_eq!(watcher.read(&mut [0]).unwrap(), 0);

        peer.set_read_timeout(None).unwrap();
        peer.write_all(&[1]).unwrap();
        assert_eq!(peer.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}
