//! A server of the Network Block Device protocol, over one task's regions and volumes.
//!
//! [`Session`] is the whole protocol for one connection, with no I/O: bytes and answers in, page requests and
//! bytes out. [`serve`] runs sessions on sockets, in threads that each have a port of their own.

mod arrivals;
mod barrier;
mod catalog;
mod claims;
mod connection;
mod handshake;
mod job;
mod outage;
mod placement;
mod protocol;
mod server;
mod session;
mod transmission;
mod witness;
mod worker;

pub use catalog::{Catalog, Export};
pub use job::{Claim, Pages, Tag};
pub use server::serve;
pub use session::Session;
