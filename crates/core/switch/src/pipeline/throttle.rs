//! How rebuilds share a pipeline with its tenants.
//!
//! A chunk's export, relay and import all run on the pipeline's core, which its tenants often use too, and need nothing
//! from them. Left alone, they would take all of it. A tenant that is kept waiting shows it in one way, wherever it
//! waits and however far away it is: more of its requests arrive together. So the longer those bursts, the longer the
//! rest after each chunk.

use fatewire_wire::Time;
use std::time::Duration;

/// For how long after a request the pipeline counts as having tenants.
const MEMORY: Duration = Duration::from_millis(100);

/// Bursts of up to this many requests are ordinary, and cost a rebuild no rest.
const ORDINARY_BURST: u32 = 20;

/// The rest for each page copied, for each further request of the longest burst since the last chunk.
const REST_PER_REQUEST: Duration = Duration::from_micros(1);

/// The longest rest, so that busy tenants do not leave a group a copy short for long.
const REST_MAX: Duration = Duration::from_millis(2);

/// For how long a piece that has not been confirmed holds up the pipeline's other rebuilds.
const PIECE_MAX: Duration = Duration::from_millis(1);

/// A death's notices must all be out within this time, and need the cores that a rebuild would take.
const NOTICES: Duration = Duration::from_millis(50);

/// Spaces out the chunks of all of a pipeline's rebuilds.
#[derive(Default)]
pub struct RebuildThrottle {
    /// Requests in this turn, and the most in any turn since the last chunk.
    arrived: u32,
    burst: u32,
    tenants_until: Time,
    start: Time,
    next_chunk: Time,
}

impl RebuildThrottle {
    pub fn request_arrived(&mut self) {
        self.arrived += 1;
    }

    pub fn turn_ended(&mut self, now: Time) {
        if self.arrived > 0 {
            self.burst = self.burst.max(std::mem::take(&mut self.arrived));
            self.tenants_until = now + MEMORY;
        }
    }

    pub fn has_tenants(&self, now: Time) -> bool {
        now < self.tenants_until
    }

    pub fn member_lost(&mut self, now: Time) {
        self.start = now + NOTICES;
    }

    /// When a rebuild may begin.
    pub fn start(&self) -> Time {
        self.start
    }

    /// When a chunk may.
    pub fn next_chunk(&self) -> Time {
        self.next_chunk.max(self.start)
    }

    pub fn piece_started(&mut self, now: Time) {
        self.next_chunk = now + PIECE_MAX;
    }

    pub fn chunk_imported(&mut self, now: Time, pages: u32) {
        let rest =
            (REST_PER_REQUEST * std::mem::take(&mut self.burst).saturating_sub(ORDINARY_BURST)).saturating_mul(pages);
        self.next_chunk = if self.has_tenants(now) { now + rest.min(REST_MAX) } else { now };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rest after a chunk of 16 pages, which ends `later` than turns with these numbers of requests.
    fn rest(turns: &[u32], later: Duration) -> Duration {
        let (mut throttle, now) = (RebuildThrottle::default(), Time(1));
        for requests in turns {
            (0..*requests).for_each(|_| throttle.request_arrived());
            throttle.turn_ended(now);
        }
        throttle.chunk_imported(now + later, 16);
        throttle.next_chunk().since(now + later)
    }

    #[test]
    fn the_rest_follows_the_longest_burst_and_ends_with_the_tenants() {
        let soon = Duration::ZERO;
        assert_eq!(rest(&[ORDINARY_BURST; 50], soon), Duration::ZERO);
        let long = ORDINARY_BURST + 8;
        assert!(rest(&[long], soon) > Duration::ZERO);
        assert_eq!(rest(&[long; 50], soon), rest(&[long], soon));
        assert!(rest(&[long, long + 40, long], soon) > 5 * rest(&[long], soon));
        assert_eq!(rest(&[100_000], soon), REST_MAX);
        assert_eq!([rest(&[], soon), rest(&[50], MEMORY)], [Duration::ZERO; 2]);
    }
}
