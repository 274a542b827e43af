//! Authenticated links, and the event loop that drives a [`fatewire_wire::Machine`] over them.
//!
//! - [`serve`] runs a whole part: its control lane, its data lanes and its listener.
//! - [`Driver`] is one thread's loop, for whoever owns the thread.
//! - [`Connection`] is one blocking link, for a command that asks and leaves.
//! - [`Authority`], [`Credentials`] and [`Ticket`] say who may be whom.
//! - [`emulation`] makes links slow, or cuts them, on request.

mod acceptor;
mod carrier;
mod connection;
mod credentials;
mod driver;
pub mod emulation;
mod error;
mod handshake;
mod idle;
mod link;
mod local;
mod mail;
mod migration;
mod polled;
mod queue;
mod read_priority;
mod ring;
mod seats;
mod serve;
mod socket;
mod stream;
mod tls;

pub use acceptor::Listener;
pub use connection::Connection;
pub use credentials::{Authority, Credentials, CredentialsError, Ticket};
pub use driver::{Driver, Interest, Ready};
pub use error::LinkError;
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
