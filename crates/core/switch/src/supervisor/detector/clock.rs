//! The clock on which silence is measured. It stops while this thread is stalled, or a core of its host is.
//!
//! So a busy or paused detector blames no one, and nor is a part blamed for sleeping on a core that was taken away.

use fatewire_wire::Time;
use fatewire_wire::machine::StallProbe;
use std::time::Duration;

/// A turn or a stall probe that is this much later than planned counts as a stall from there on.
const LATENESS: Duration = Duration::from_millis(10);

/// A core that has been away this long is not coming back, and excuses nobody any more.
const ABSENCE_MAX: Duration = Duration::from_secs(10);

pub struct DetectorClock {
    clock: Time,
    last_turn: Time,
    planned: Time,
    cores: Box<dyn StallProbe>,
    /// When the last stall probe began, in real time and on the clock.
    called: (Time, Time),
}

impl DetectorClock {
    pub fn new(cores: Box<dyn StallProbe>) -> Self {
        Self { clock: Time(0), last_turn: Time(0), planned: Time(0), cores, called: (Time(0), Time(0)) }
    }

    /// The time for which this thread and its host have been attentive.
    pub fn now(&self) -> Time {
        self.clock
    }

    pub fn advance(&mut self, now: Time) {
        let core_is_away = self.cores.is_under_way() && now.since(self.called.0) < ABSENCE_MAX;
        let planned = if core_is_away { self.called.0 } else { self.planned };
        self.clock = self.clock + now.min(planned + LATENESS).since(self.last_turn);
        self.last_turn = now;
    }

    pub fn plan_turn(&mut self, at: Time) {
        self.planned = at;
    }

    /// Once the clock has reached `doubt`, has every core answer before it goes much further.
    pub fn confirm(&mut self, doubt: Time) {
        if self.called.1 < doubt && doubt <= self.clock && !self.cores.is_under_way() {
            self.called = (self.last_turn, self.clock);
            self.cores.begin();
        }
    }
}
