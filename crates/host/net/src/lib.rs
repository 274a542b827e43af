//! Authenticated links between processes, and the event loop that runs a [`fatewire_wire::Machine`] over them.
//!
//! - [`serve()`] runs a whole part: its control lane, its data lanes and its listener. A lane is a thread with one event
//!   loop.
//! - [`Driver`] is the event loop of one thread, for callers that manage their own threads.
//! - [`Connection`] is a single blocking link, for commands that send a request and wait for the answer.
//! - [`Authority`], [`Credentials`] and [`Ticket`] are the keys with which peers prove their identities.
//! - [`emulation`] slows or cuts links on request.

mod acceptor;
mod connection;
mod credentials;
mod driver;
pub mod emulation;
mod error;
mod handshake;
mod idle;
mod keyring;
mod link;
mod link_quota;
mod local;
mod mail;
mod migration;
mod polled;
mod queue;
mod read_priority;
mod revival;
mod ring;
mod scratch;
mod seal;
mod serve;
mod socket;
mod stream;
mod transport;

pub use acceptor::Listener;
pub use connection::Connection;
pub use credentials::{Authority, Credentials, CredentialsError, Ticket};
pub use driver::{Driver, Interest, Ready};
pub use error::LinkError;
pub use keyring::Keyring;
pub use mail::Mailbox;
pub use serve::{Options, raise_descriptor_limit, reserve_descriptors, serve};

use fatewire_wire::Time;
use rustix::time::{ClockId, clock_gettime};

/// The time on this host's monotonic clock, which all its processes share.
#[inline]
pub fn now() -> Time {
    let time = clock_gettime(ClockId::Monotonic);
    Time(time.tv_sec.cast_unsigned() * 1_000_000_000 + time.tv_nsec.cast_unsigned())
}
