//! The clock on which the failure detector measures silence. It stops while the detector's thread, or any core of its
//! host, is stalled.
//!
//! A detector that is overloaded or paused therefore does not suspect parts whose heartbeats it has not read. Nor does
//! it suspect a part that sleeps on a core which the hypervisor has taken away.

use fatewire_wire::Time;
use fatewire_wire::machine::StallProbe;
use std::time::Duration;

/// The clock stops when a turn of the event loop is this much later than planned, or when a stall probe has taken this
/// long.
const LATENESS: Duration = Duration::from_millis(10);

/// After a stall probe has taken this long, its core is assumed to be gone for good, and the clock runs again.
const STALL_MAX: Duration = Duration::from_secs(10);

pub struct DetectorClock {
    clock: Time,
    last_turn: Time,
    planned: Time,
    cores: Box<dyn StallProbe>,
    /// The start of the last stall probe, in real time and on this clock.
    probe_began: (Time, Time),
}

impl DetectorClock {
    pub fn new(cores: Box<dyn StallProbe>) -> Self {
        Self { clock: Time(0), last_turn: Time(0), planned: Time(0), cores, probe_began: (Time(0), Time(0)) }
    }

    /// The total time for which neither this thread nor a core of its host has been stalled.
    pub fn now(&self) -> Time {
        self.clock
    }

    /// Advances the clock to account for the real time since the last call, less any stall.
    pub fn advance(&mut self, now: Time) {
        let core_is_stalled = self.cores.is_under_way() && now.since(self.probe_began.0) < STALL_MAX;
        let planned = if core_is_stalled { self.probe_began.0 } else { self.planned };
        self.clock = self.clock + now.min(planned + LATENESS).since(self.last_turn);
        self.last_turn = now;
    }

    /// Records when the event loop intends to wake, so that [`DetectorClock::advance`] can tell a sleep from a stall.
    pub fn plan_turn(&mut self, at: Time) {
        self.planned = at;
    }

    /// Starts a stall probe if the clock has passed `doubt` and no probe has started since then. The clock then
    /// advances by at most [`LATENESS`] until every core has run the probe. Callers pass a time within a
    /// timeout, so that a stalled core cannot make the timeout expire.
    pub fn confirm(&mut self, doubt: Time) {
        if self.probe_began.1 < doubt && doubt <= self.clock && !self.cores.is_under_way() {
            self.probe_began = (self.last_turn, self.clock);
            self.cores.begin();
        }
    }
}
