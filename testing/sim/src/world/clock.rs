//! A site's simulated clock, which starts at a random time and may run a little fast or slow.

use fatewire_check::record::{NEVER, Nanos};
use fatewire_wire::Time;
use rand::Rng;

/// The possible clock rates, in units of 1/1024. The two extremes differ by 4.8%, just within the 5% that leases allow
/// for.
const RATES: [u64; 5] = [1000, 1024, 1024, 1024, 1048];

/// Converts between the simulator's time and one host's.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    offset: u64,
    rate: u64,
}

impl Clock {
    pub fn random(random: &mut impl Rng) -> Self {
        Self { offset: random.random_range(1..1 << 42), rate: RATES[random.random_range(0..RATES.len())] }
    }

    /// Returns the clock's reading at the simulator's time `now`.
    pub fn read(self, now: Nanos) -> Time {
        Time(self.offset + now * self.rate / 1024)
    }

    /// Returns the simulator's time at which the clock first reads `time` or later.
    pub fn reaches(self, time: Time) -> Nanos {
        time.0.saturating_sub(self.offset).checked_mul(1024).map_or(NEVER, |scaled| scaled.div_ceil(self.rate))
    }
}
