//! The processor blade: it admits tasks, control pages them, and delivers their notices. Pages do not pass through it.
//!
//! [`Processor`] is the protocol, with no I/O inside. It reaches other parts through [`fatewire_wire::Io`], and its own
//! tasks through a [`Host`]. The crate `fatewire-node` drives it on real sockets.

mod askers;
mod calls;
mod endings;
mod fate;
mod host;
mod machine;
mod pending;
mod questions;
mod resize;
mod services;
mod shutdown;
mod stops;
mod strays;
mod switch_link;
mod task;
mod volumes;

pub use host::{Chore, ClientId, Host, Local, Signal};
pub use machine::Processor;
