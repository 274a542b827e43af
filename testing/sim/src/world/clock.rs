//! A host's clock, which starts anywhere and runs a little fast or slow.

use fatewire_check::record::{NEVER, Nanos};
use fatewire_wire::Time;
use rand::Rng;

/// Rates are in 1,024ths. The two extremes differ by 4.8%, just inside what leases allow for.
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

    /// What it shows at `now`.
    pub fn read(self, now: Nanos) -> Time {
        Time(self.offset + now * self.rate / 1024)
    }

    /// When it first shows `time` or later.
    pub fn reaches(self, time: Time) -> Nanos {
        time.0.saturating_sub(self.offset).checked_mul(1024).map_or(NEVER, |scaled| scaled.div_ceil(self.rate))
    }
}
