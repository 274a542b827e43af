//! Decides when a server has more weight than the threads with which it shares a core.
//!
//! A server that has just run is not eligible again until its neighbours have caught up, and then often waits for the next tick.
//! More weight halves the waits for faults on a full host. It must not be a way to take a neighbour's time, so a server has it
//! only while it uses little of its core. See `journal/decisions/a-pagers-priority.md`.

use std::time::Duration;

/// A server earns `1 / SHARE` of the time that passes, and spends the time for which it is busy.
const SHARE: u32 = 5;
/// It is boosted from when it has this much credit, which is the most, until it has none.
const CREDIT_MAX: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Boost {
    credit: Duration,
    is_earned: bool,
}

impl Boost {
    /// Records a period, and returns whether the server may be boosted in the next.
    pub fn note_period(&mut self, period: Duration, busy: Duration) -> bool {
        self.credit = (self.credit + period / SHARE).saturating_sub(busy).min(CREDIT_MAX);
        self.is_earned = self.credit == CREDIT_MAX || (self.is_earned && !self.credit.is_zero());
        self.is_earned
    }
}
