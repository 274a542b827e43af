//! The rack's switch.
//!
//! A process is one [`Supervisor`] on the control lane and one [`Pipeline`] on each data lane, around one set of
//! [`Tables`].
//!
//! - A pipeline matches each request against the tables, then sequences and mirrors it in a mirror group that it
//!   alone owns. It holds no fate policy.
//! - The supervisor loads the tables from the controller's rows, keeps the lease, watches the parts, and takes a
//!   death through its three steps: hold, declare, notify. It never waits for a pipeline to hold a domain.

mod group;
mod mail;
mod pipeline;
mod supervisor;
mod tables;

pub use mail::Mail;
pub use pipeline::Pipeline;
pub use supervisor::{Balancing, Supervisor};
pub use tables::Tables;

/// A fast map whose order depends only on its history, so that a simulation replays. Tenants choose no keys but pages.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
