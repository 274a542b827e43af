//! A deterministic simulator for one rack.
//!
//! The switch, blades, processors, ports, controller front and rack state machine are the ones that ship. The network,
//! clocks, disks and Raft are simulated. [`storm`] makes a whole run from a seed; a [`Rig`] lets a test script one.

mod client;
mod consensus;
mod disk;
mod fault;
mod greedy;
mod history;
mod hosts;
mod observer;
mod parts;
mod recovery;
mod rig;
mod storm;
mod takeover;
pub mod trace;
mod world;

pub use client::Verb;
pub use fault::Fault;
pub use greedy::{Greedy, GreedyTotals};
pub use hosts::Layout;
pub use parts::{PartIndex, Shape};
pub use recovery::Report;
pub use rig::{Rig, TaskSpec};
pub use storm::storm;

use fatewire_check::record::Nanos;
use fatewire_wire::RackId;

/// In the simulator's time.
pub const MILLISECOND: Nanos = 1_000_000;

/// In the simulator's time.
pub const SECOND: Nanos = 1000 * MILLISECOND;

const RACK: RackId = RackId(0);

fn nanos(span: std::time::Duration) -> Nanos {
    span.as_nanos().try_into().expect("under 500 years")
}

/// A number of which each doubling is about as likely as the next, since bugs hide at every scale of time.
fn log_uniform(random: &mut impl rand::Rng, least: u64, most: u64) -> u64 {
    let top = most >> random.random_range(0..=(most / least).max(1).ilog2());
    random.random_range((top / 2).max(least).min(top)..=top)
}
