//! The logic of memory and storage blades, which differ only in their [`Store`].
//!
//! A blade holds one replica each of many mirror groups, and makes no decisions. It applies each group's writes in the
//! order that the switch gave them, keeps what a new switch needs to take over, and ignores a switch once a later one
//! has contacted it.
//!
//! A blade process runs one [`ControlLane`], and one [`Server`] for each of the switch's pipelines. They share one
//! [`Blade`].

mod blade;
mod control_lane;
mod enlistment;
#[cfg(test)]
mod fake;
mod fallback;
mod fence;
mod flush_predictor;
mod freed;
mod replica;
mod seeds;
mod server;
mod shelf;
mod shortage;
pub mod store;
mod upkeep;
pub mod window;

pub use blade::Blade;
pub use control_lane::ControlLane;
pub use server::Server;
pub use store::{Content, Edit, Pages, Store, StoreError};
pub use upkeep::Upkeep;

/// A message between two lanes (threads) of a blade.
#[derive(Debug)]
pub enum Mail {
    /// To the control lane: the store has failed.
    Failed(StoreError),
    /// To a data lane: the incarnation has ended, so drop all its links, and reply with `Retired`.
    Retire,
    /// To the control lane.
    Retired(fatewire_wire::PipelineId),
    /// To a data lane: free the pages that were kept from an earlier incarnation.
    FreeSeeds,
    /// To a data lane: make the stamp durable.
    SyncStamp,
    /// To a data lane: carry out a [`Drop`](fatewire_wire::blade::ToBlade::Drop).
    #[allow(missing_docs, reason = "the fields are those of the message")]
    Drop { groups: Vec<fatewire_wire::GroupId>, version: fatewire_wire::Version, leaves_stubs: bool },
}
