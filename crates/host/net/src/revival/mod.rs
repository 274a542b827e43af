//! Replaces a connection to another host that is stuck while the path to that host works.
//!
//! After a cut, TCP waits for its next retransmission, and a connection that the network has lost for good waits a minute. So
//! the end that dialled keeps a [`Vigil`] over each link that it has used. While the kernel gets no acknowledgement, it sends
//! [`Probes`], and once one of those passes, the link is replaced. See `journal/decisions/a-stuck-link-is-replaced.md`.

mod probes;
mod vigil;

pub use probes::{Echo, Probes};
pub use vigil::{Finding, Pass, Patience, Vigil};

/// The frame that a dialler sends only to have it acknowledged. No message begins as it does, and no machine sees it.
pub const NUDGE: &[u8] = b"\xffnudge";
