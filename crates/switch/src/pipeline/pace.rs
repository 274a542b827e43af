//! How rebuilds share a pipeline with its tenants.
//!
//! A chunk's export, relay and import all run on the pipeline's core, which its tenants often use too, and need nothing
//! from them. Left alone, they would take all of it. A tenant that is kept waiting shows it in one way, wherever it
//! waits and however far away it is: more of its requests arrive together. So the longer those bursts, the further
//! apart the chunks.

use fatewire_wire::Time;
use std::time::Duration;

/// For how long after a request the pipeline counts as having tenants.
const MEMORY: Duration = Duration::from_millis(100);

/// The longest rest, so that busy tenants do not leave a group a copy short for long.
const REST_MAX: Duration = Duration::from_millis(10);

/// Spaces out the chunks of all of a pipeline's rebuilds.
#[derive(Default)]
pub struct Pace {
    /// Requests in this turn, and the most in any turn since the last chunk.
    arrived: u32,
    burst: u32,
    in_use_until: Time,
    next_chunk: Time,
}

impl Pace {
    pub fn request_arrived(&mut self) {
        self.arrived += 1;
    }

    pub fn turn_ended(&mut self, now: Time) {
        if self.arrived > 0 {
            self.burst = self.burst.max(std::mem::take(&mut self.arrived));
            self.in_use_until = now + MEMORY;
        }
    }

    /// When a chunk may start.
    pub fn next_chunk(&self) -> Time {
        self.next_chunk
    }

    pub fn has_tenants(&self, now: Time) -> bool {
        now < self.in_use_until && knob(2) > 0
    }

    pub fn chunk_started(&mut self, now: Time) {
        self.next_chunk = now + Duration::from_millis(1);
    }

    pub fn chunk_ended(&mut self, now: Time) {
        let burst = std::mem::take(&mut self.burst);
        let rest = Duration::from_micros(knob(0)) + Duration::from_micros(knob(1)) * burst;
        self.next_chunk = if self.has_tenants(now) { now + rest.min(REST_MAX) } else { now };
    }
}

pub use fatewire_sys::knob;
