//! The figures that the front end sets, for the [statistics](super::usage).

use std::sync::atomic::{AtomicI64, AtomicU64};
use std::sync::{Mutex, OnceLock};

use fatewire_wire::usage::{LocalMemory, Watch};

/// Statistics that only the front end's thread computes, stored where any thread that publishes can read them.
#[derive(Default)]
pub struct Gauges {
    /// The part of the budget's charged pages that belongs to small processes.
    pub small_pages: AtomicI64,
    /// The parts of the budget's pinned pages that belong to unpaged processes, and to shared memory.
    pub unpaged_pages: AtomicI64,
    pub shared_pages: AtomicI64,
    /// The slots that were in use at the last report.
    pub remote_pages: AtomicI64,
    /// The recent share of stalled time, and the budget for it, both in parts per million.
    pub stall_share: AtomicU64,
    pub stall_budget: AtomicU64,
    pub watch: OnceLock<Watch>,
    /// See [`Pager::fullest`].
    pub(super) fullest: Mutex<LocalMemory>,
}
