//! The errors with which a link ends.

use fatewire_wire::{Closure, Malformed, OtherVersion};
use rustix::io::Errno;
use std::io;

/// Why a link ended or could not be made.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    /// A record or a page is not as it was sent.
    #[error("data was altered on its way")]
    Altered,
    /// The peer closed the link.
    #[error("the peer closed the link")]
    Ended,
    /// A system call on the link's socket failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The peer did not answer in time.
    #[error("no answer in time")]
    TimedOut,
    /// The connection carried nothing, while a new one did.
    #[error("the connection was stuck")]
    Stuck,
    /// A different part now listens at the address.
    #[error("another part listens at that address")]
    OtherPart,
    /// The peer speaks this version of the protocol.
    #[error("{}", OtherVersion(*.0))]
    Version(u16),
    /// The two ends do not share a key.
    #[error("the credentials do not match the peer's; use those that were made for this cluster")]
    Untrusted,
    /// The part has no such lane, or none for this kind of caller.
    #[error("these credentials may not use that lane")]
    NoSuchLane,
    /// The tenant or task has reached its limit on open links.
    #[error("too many links are open with these credentials; close some")]
    TooManyLinks,
    /// The only descriptors left are those that are kept for parts and operators.
    #[error("tasks' links have used up their share of descriptors; raise the limit on open files")]
    NoRoomForPorts,
    /// TLS failed.
    #[error("TLS failed ({0}); check that both ends have this cluster's credentials")]
    Tls(#[from] rustls::Error),
    /// The peer does not speak the protocol.
    #[error("the peer sent something that is not Fatewire's protocol")]
    Malformed,
    /// A frame was longer than this peer may send.
    #[error("a frame of {length} bytes is over the limit of {limit}")]
    Oversized {
        /// The length that the peer announced.
        length: usize,
        /// The longest frame that this peer may send.
        limit: usize,
    },
    /// The peer left too much output unread.
    #[error("the peer has stopped reading")]
    Backlog,
}

impl LinkError {
    /// Whether the host was reached, and the wanted part is certainly not listening at the address.
    pub fn refused(&self) -> bool {
        match self {
            Self::OtherPart => true,
            Self::Io(error) => error.kind() == io::ErrorKind::ConnectionRefused,
            _ => false,
        }
    }

    /// What a machine is told of this error.
    pub fn closure(&self) -> Closure {
        let is_shortage = |errno| {
            matches!(
                errno,
                Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::NOBUFS | Errno::NOSPC | Errno::ADDRNOTAVAIL
            )
        };
        match self {
            Self::Ended => Closure::Ended,
            Self::Stuck => Closure::Stuck,
            _ if self.refused() => Closure::Refused,
            Self::Io(error) if Errno::from_io_error(error).is_some_and(is_shortage) => Closure::Exhausted,
            _ => Closure::Broken,
        }
    }

    /// Whether an ordinary crash or pause of the peer could cause this error. Other errors are logged.
    pub(crate) fn is_routine(&self) -> bool {
        matches!(self, Self::Ended | Self::Io(_) | Self::TimedOut | Self::OtherPart)
    }
}

impl From<Malformed> for LinkError {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}
