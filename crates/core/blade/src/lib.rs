//! Memory and storage blades. Both run the same replica logic; only the [`Store`] differs.
//!
//! A blade decides nothing. It applies each group's writes in the order that the switch gave them, remembers enough
//! for a new switch to take over, and stops listening to a switch once a later one has spoken.
//!
//! A process is one [`ControlLane`] on the control lane and one [`Server`] for each pipeline, around one [`Blade`].

mod blade;
mod control_lane;
#[cfg(test)]
mod fake;
mod flush_predictor;
mod replica;
mod server;
pub mod store;

pub use blade::Blade;
pub use control_lane::ControlLane;
pub use server::Server;
pub use store::{Content, Edit, Pages, Store, StoreError};

/// What the lanes of a blade post to each other.
#[derive(Debug)]
pub enum Mail {
    /// To the control lane: the store has failed.
    Failed(StoreError),
    /// To a data lane: these copies had no place on the blade at this version.
    Drop(Vec<fatewire_wire::GroupId>, fatewire_wire::Version),
}
