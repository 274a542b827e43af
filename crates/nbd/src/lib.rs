//! A server of the Network Block Device protocol, over one task's regions and volumes.
//!
//! [`Session`] is the whole protocol for one connection, with no I/O: bytes and answers in, page requests and
//! bytes out.

mod catalog;
mod handshake;
mod job;
mod protocol;
mod session;
mod transmission;

pub use catalog::{Catalog, Export};
pub use job::{PageRequest, Pages, Tag};
pub use session::Session;
