//! The state of a [writer](super::write), which may pass from a reclaimer to the thread for late writes.

use std::time::{Duration, Instant};

use crate::remote::Link;
use crate::remote::slots::Slot;

/// A link, and the number of its requests that have no answer.
pub struct Writer {
    pub(super) link: Box<dyn Link>,
    pub(super) unanswered: usize,
    /// The writes that [`Writer::send`] has left to [`Writer::finish`].
    pub(super) unsent: Vec<(Slot, Box<[u8]>)>,
    /// Whether a blade has refused any of its late writes.
    pub(super) was_refused: bool,
    /// Since when the program has been waiting for room, while no late link was to be had.
    pub(super) starved_since: Option<Instant>,
    pub(super) patience: Duration,
    /// Answers come in bursts, so the quick ones that follow a slow one do not lower `patience` before this time.
    pub(super) patient_until: Instant,
}

/// The writers that reclaimers have left to the thread for late writes.
#[derive(Default)]
pub struct LateWriters {
    /// Those that it has yet to take.
    pub(super) new: Vec<Writer>,
    /// The number of all of them. The thread runs while this is not zero.
    pub count: usize,
}
