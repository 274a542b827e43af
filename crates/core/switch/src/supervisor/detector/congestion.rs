//! Tells a switch whose links are full from one whose links are broken.
//!
//! Only the active switch carries pages, so on a full network the standby looks better whichever switch it is. A takeover
//! then adds to the load, since every request is sent again. So a switch that has reason to suspect congestion gives way
//! only as a last resort. See `journal/bugs/fate/takeovers-fed-an-overload.md`.

use crate::supervisor::Base;
use fatewire_wire::{Time, Timing};
use std::time::Duration;

/// How long one sign of congestion counts.
const MEMORY: Duration = Duration::from_secs(10);

/// Late grants keep a suspicion alive for at most this long, since the switch's host may really have become slow.
const LATE_GRANTS_MAX: Duration = Duration::from_secs(60);

/// A switch that has started fewer requests than this in [`DRAINED_AFTER`], and copies nothing, has no full link.
const REQUESTS_MIN: u64 = 256;
const DRAINED_AFTER: Duration = Duration::from_secs(1);

/// With this many tasks a switch always counts as loaded. It can be so congested that it starts few requests.
const CROWD: usize = 256;

/// A crowd has so many links that TCP cannot share a full network among them, and single ones then stall for seconds.
const CROWD_PATIENCE: u32 = 4;

/// Its times are on the detector's clock.
#[derive(Default)]
pub struct Congestion {
    sign_at: Time,
    until: Time,
    /// When the current count of requests began, and that count.
    counted: (Time, u64),
    loaded_until: Time,
}

impl Congestion {
    /// The state of a switch whose predecessor may have been congested, and whose load is yet to arrive.
    pub fn inherited(base: &Base) -> Self {
        let mut congestion = Self { loaded_until: base.watch.clock() + DRAINED_AFTER, ..Self::default() };
        congestion.suspect(base);
        congestion
    }

    /// Records the load in a pipeline's report.
    pub fn count(&mut self, base: &Base, requests: u64, is_rebuilding: bool) {
        let clock = base.watch.clock();
        if clock.since(self.counted.0) >= DRAINED_AFTER {
            self.counted = (clock, 0);
        }
        self.counted.1 += requests;
        if self.counted.1 >= REQUESTS_MIN || is_rebuilding {
            (self.counted, self.loaded_until) = ((clock, 0), clock + DRAINED_AFTER);
        }
    }

    /// Records a sign of congestion, which is trouble that has ended by itself.
    pub fn suspect(&mut self, base: &Base) {
        self.sign_at = base.watch.clock();
        self.until = self.sign_at + MEMORY;
    }

    /// Records that a grant of the switch's lease has come late.
    pub fn grant_was_late(&mut self, base: &Base) {
        if self.is_suspected(base) {
            self.until = (base.watch.clock() + MEMORY).min(self.sign_at + LATE_GRANTS_MAX);
        }
    }

    /// The factor by which a congested switch's timeouts are lengthened further.
    pub fn patience(&self, base: &Base) -> u32 {
        if self.is_suspected(base) && base.uplink.view().tasks.len() >= CROWD { CROWD_PATIENCE } else { 1 }
    }

    /// It never is on one host, which has no network.
    pub fn is_suspected(&self, base: &Base) -> bool {
        let clock = base.watch.clock();
        let is_loaded = clock < self.loaded_until || base.uplink.view().tasks.len() >= CROWD;
        base.timing != Timing::LOOPBACK && clock < self.until && is_loaded
    }
}
