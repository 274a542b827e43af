//! A deterministic simulator for one rack.
//!
//! It runs the product's own state machines for the switch, the blades, the processors, the ports and the controller.
//! The network, the clocks, the disks and Raft are simulated. [`storm()`] generates a whole random run from a seed, and a
//! [`Rig`] lets a test script a run.

mod bad_links;
mod client;
mod consensus;
mod disk;
mod fault;
mod greedy;
mod handover;
mod history;
mod hosts;
mod moves;
mod observer;
mod operator;
mod parts;
mod recovery;
mod reports;
mod rig;
mod storm;
mod takeover;
pub mod trace;
mod world;

pub use bad_links::bad_links;
pub use client::Verb;
pub use fault::Fault;
pub use greedy::{Greedy, GreedyTotals};
pub use hosts::Layout;
pub use moves::moves;
pub use parts::{PartIndex, Shape};
pub use recovery::Report;
pub use rig::{Rig, SINGLE, TaskSpec};
pub use storm::{storm, storm_on_copies, storm_on_disks, timeouts};

use fatewire_check::record::Nanos;
use fatewire_wire::RackId;

/// One millisecond of simulated time.
pub const MILLISECOND: Nanos = 1_000_000;

/// One second of simulated time.
pub const SECOND: Nanos = 1000 * MILLISECOND;

const RACK: RackId = RackId(0);

fn nanos(span: std::time::Duration) -> Nanos {
    span.as_nanos().try_into().expect("under 500 years")
}

/// Returns a random number from `least` to `most`, with about the same chance of falling in each power of two. Timing
/// bugs occur at every scale, and a uniform choice would seldom be small.
fn log_uniform(random: &mut impl rand::Rng, least: u64, most: u64) -> u64 {
    let top = most >> random.random_range(0..=(most / least).max(1).ilog2());
    random.random_range((top / 2).max(least).min(top)..=top)
}
