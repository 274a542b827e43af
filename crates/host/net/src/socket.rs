//! A link's socket, with safe handling for sockets on which an untrusted peer could send descriptors.

use fatewire_sys::untrusted;
use rustix::net::{RecvFlags, recv};
use socket2::Socket;
use std::ops::Deref;
use std::os::fd::{AsFd, BorrowedFd};

/// A link's socket. If it was accepted from a Unix listener, it is read and closed through [`untrusted`].
pub struct LinkSocket {
    /// This is `None` only while the value is being dropped.
    socket: Option<Socket>,
    untrusted: bool,
}

impl LinkSocket {
    pub fn new(socket: Socket, untrusted: bool) -> Self {
        Self { socket: Some(socket), untrusted }
    }

    #[inline]
    pub fn receive(&self, buffer: &mut [u8]) -> rustix::io::Result<usize> {
        if self.untrusted { untrusted::read(self, buffer) } else { Ok(recv(self, buffer, RecvFlags::empty())?.0) }
    }
}

impl Deref for LinkSocket {
    type Target = Socket;

    #[inline]
    fn deref(&self) -> &Socket {
        self.socket.as_ref().expect("it has not been dropped")
    }
}

impl AsFd for LinkSocket {
    #[inline]
    fn as_fd(&self) -> BorrowedFd<'_> {
        (**self).as_fd()
    }
}

impl Drop for LinkSocket {
    fn drop(&mut self) {
        if let Some(socket) = self.socket.take().filter(|_| self.untrusted) {
            untrusted::close(socket);
        }
    }
}
