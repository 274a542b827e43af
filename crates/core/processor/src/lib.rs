//! The processor blade, which admits tasks, holds them, and delivers their failure notices. Pages pass only through
//! its [`Relay`], on other threads.
//!
//! [`Processor`] is the protocol, with no I/O inside. It reaches other parts through [`fatewire_wire::Io`], and its own
//! tasks through a [`Host`]. The crate `fatewire-node` drives it on real sockets.

mod calls;
mod clients;
mod endings;
mod fate;
mod growth;
mod handover;
mod history;
mod holds;
mod host;
mod machine;
mod pending;
mod proposals;
mod question_queue;
mod questions;
mod relay;
mod resize;
mod services;
mod shutdown;
mod stops;
mod switch_link;
mod task;
mod unclaimed_rows;
mod volumes;
mod wakers;

pub use handover::{Obstacle, Suspended};
pub use host::{BlockingJob, ClientId, Host, HostEvent, Signal};
pub use machine::Processor;
pub use relay::Relay;
