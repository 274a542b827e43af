//! Throttles rebuilds, so that they share a pipeline with the tenants' requests.
//!
//! A rebuild copies chunks of pages. The export, relay and import of a chunk all run on the pipeline's core, which
//! tenants often use too, and an unthrottled rebuild would take all of it. A memory group's copy gets a share of that core, in
//! batches, or a [`CopyWindow`] if its blades are far away or there are no tenants.
//!
//! For a volume, the throttle detects delayed tenants by the
//! size of their bursts: wherever requests queue, and however far away the tenant is, more of them then reach the
//! pipeline in one turn. The larger the bursts, the longer the pause after each chunk.

use fatewire_wire::Time;
use std::ops::RangeInclusive;
use std::time::Duration;

/// The pipeline counts as having active tenants for this long after a request.
const TENANTS_ACTIVE_FOR: Duration = Duration::from_millis(100);

/// A burst of up to this many requests in one turn is normal, and causes no pause.
const ORDINARY_BURST: u32 = 20;

/// The pause after a chunk is this long for each page copied, times the number of requests by which the largest burst
/// since the previous chunk exceeded [`ORDINARY_BURST`].
const PAUSE_PER_REQUEST: Duration = Duration::from_micros(1);

/// The longest pause, so that busy tenants cannot keep a group short of a replica for long.
const PAUSE_MAX: Duration = Duration::from_millis(2);

/// Between memory blades on this host, and beside tenants, pages are copied in batches. A batch has a page for every
/// `REQUESTS_PER_PAGE` requests since the last, so that a saturated pipeline still gives the copy its share.
const BATCH_PAGES: RangeInclusive<u32> = 22..=256;
const REQUESTS_PER_PAGE: u32 = 4;

/// The rest after a batch, and what each request that came during it adds. With no rest at all, the pipeline and the two blades would pass
/// the core among themselves, and a tenant on it could not even send a request.
const REST_MIN: Duration = Duration::from_micros(30);
const REST_PER_REQUEST: Duration = Duration::from_micros(6);

/// Requests that come during a rest prolong it too, up to this. A tenant that shares the core can send them only then.
const PROLONGED_REST_MAX: Duration = Duration::from_micros(500);

/// An unconfirmed batch blocks the pipeline's other rebuilds for at most this long.
const BATCH_MAX: Duration = Duration::from_millis(5);

/// A blade that never exports a chunk faster than this is far away. It does not compete with this host's tenants for a core,
/// so batches would only add round trips.
const FAR: Duration = Duration::from_micros(500);

/// The limits of a [`CopyWindow`], and by how much its chunks may delay each other, beside tenants and alone.
const WINDOW_PAGES: RangeInclusive<u32> = 64..=2048;
const QUEUEING_BESIDE_TENANTS: Duration = Duration::from_micros(500);
const QUEUEING_ALONE: Duration = Duration::from_millis(1);

/// The pages that one copy keeps in flight. It grows until they queue, and so fits any distance and bandwidth.
pub struct CopyWindow {
    pages: u32,
    crosses_hosts: bool,
    quickest_export: Duration,
    quickest_chunk: Duration,
}

impl CopyWindow {
    pub fn new(crosses_hosts: bool) -> Self {
        let (pages, quickest_export, quickest_chunk) = (*WINDOW_PAGES.start(), Duration::MAX, Duration::MAX);
        Self { pages, crosses_hosts, quickest_export, quickest_chunk }
    }

    pub fn crosses_hosts(&self) -> bool {
        self.crosses_hosts
    }

    pub fn is_near(&self) -> bool {
        !self.crosses_hosts && self.quickest_export < FAR
    }

    /// The most pages in flight, and the fewest that are worth asking for.
    pub fn limits(&self) -> (u32, u32) {
        (self.pages, *WINDOW_PAGES.start())
    }

    pub fn exported(&mut self, took: Duration) {
        self.quickest_export = self.quickest_export.min(took);
    }

    pub fn confirmed(&mut self, took: Duration, pages: u32, has_tenants: bool) {
        if 2 * pages < *WINDOW_PAGES.start() {
            return;
        }
        self.quickest_chunk = self.quickest_chunk.min(took);
        let allowed = self.quickest_chunk + if has_tenants { QUEUEING_BESIDE_TENANTS } else { QUEUEING_ALONE };
        let pages = if took <= allowed { self.pages + pages / 4 } else { self.pages.saturating_sub(pages / 4) };
        self.pages = pages.clamp(*WINDOW_PAGES.start(), *WINDOW_PAGES.end());
    }
}

/// Rebuilds start this long after a member is lost. The failure notices must all be delivered in that time, and they
/// need the cores that a rebuild would take.
const START_DELAY: Duration = Duration::from_millis(50);

/// The pipeline counts as copying for this long after a chunk.
const COPYING_LASTS: Duration = Duration::from_millis(20);

/// Spaces out the chunks of all of a pipeline's rebuilds.
#[derive(Default)]
pub struct RebuildThrottle {
    /// The number of requests in the current turn, and the largest number in any turn since the last chunk.
    arrived: u32,
    burst: u32,
    /// The requests since the last batch began.
    requests: u32,
    tenants_until: Time,
    start: Time,
    next_chunk: Time,
    copying_until: Time,
    /// When the last batch ended, unless another has begun.
    resting_since: Option<Time>,
}

impl RebuildThrottle {
    pub fn request_arrived(&mut self) {
        self.arrived += 1;
    }

    pub fn turn_ended(&mut self, now: Time) {
        if self.arrived > 0 {
            self.requests = self.requests.saturating_add(self.arrived);
            self.burst = self.burst.max(std::mem::take(&mut self.arrived));
            self.tenants_until = now + TENANTS_ACTIVE_FOR;
            if let Some(since) = self.resting_since {
                self.next_chunk = self.next_chunk.max(since + self.rest().min(PROLONGED_REST_MAX));
            }
        }
    }

    pub fn has_tenants(&self, now: Time) -> bool {
        now < self.tenants_until
    }

    pub fn chunk_relayed(&mut self, now: Time) {
        self.copying_until = now + COPYING_LASTS;
    }

    pub fn is_copying(&self, now: Time) -> bool {
        now < self.copying_until
    }

    pub fn member_lost(&mut self, now: Time) {
        self.start = now + START_DELAY;
    }

    /// The earliest time at which a rebuild may begin.
    pub fn start(&self) -> Time {
        self.start
    }

    /// The earliest time at which the next chunk may begin.
    pub fn next_chunk(&self) -> Time {
        self.next_chunk.max(self.start)
    }

    /// Returns the pages of the batch.
    pub fn start_batch(&mut self, now: Time) -> u32 {
        let requests = std::mem::take(&mut self.requests);
        let earned = if now < self.next_chunk + BATCH_MAX { requests / REQUESTS_PER_PAGE } else { 0 };
        (self.next_chunk, self.resting_since) = (now + BATCH_MAX, None);
        earned.clamp(*BATCH_PAGES.start(), *BATCH_PAGES.end())
    }

    pub fn end_batch(&mut self, now: Time) {
        (self.next_chunk, self.resting_since) = (now + self.rest().min(PAUSE_MAX), Some(now));
    }

    fn rest(&self) -> Duration {
        REST_MIN + REST_PER_REQUEST * self.requests
    }

    pub fn chunk_imported(&mut self, now: Time, pages: u32) {
        self.requests = 0;
        let pause =
            (PAUSE_PER_REQUEST * std::mem::take(&mut self.burst).saturating_sub(ORDINARY_BURST)).saturating_mul(pages);
        self.next_chunk = if self.has_tenants(now) { now + pause.min(PAUSE_MAX) } else { now };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the pause after a chunk of 16 pages. `turns` gives the requests in each earlier turn, and the chunk ends
    /// `later` after those turns.
    fn pause(turns: &[u32], later: Duration) -> Duration {
        let (mut throttle, now) = (RebuildThrottle::default(), Time(1));
        for requests in turns {
            for _ in 0..*requests {
                throttle.request_arrived();
            }
            throttle.turn_ended(now);
        }
        throttle.chunk_imported(now + later, 16);
        throttle.next_chunk().since(now + later)
    }

    #[test]
    fn a_batch_is_followed_by_a_rest_even_if_no_request_came_and_later_ones_prolong_it() {
        let mut throttle = RebuildThrottle::default();
        throttle.start_batch(Time(1));
        throttle.end_batch(Time(2));
        assert!(throttle.next_chunk() > Time(2));
        (0..1000).for_each(|_| throttle.request_arrived());
        throttle.turn_ended(Time(3));
        assert_eq!(throttle.next_chunk(), Time(2) + PROLONGED_REST_MAX);
    }

    #[test]
    fn the_pause_follows_the_largest_burst_and_ends_when_tenants_are_idle() {
        let soon = Duration::ZERO;
        assert_eq!(pause(&[ORDINARY_BURST; 50], soon), Duration::ZERO);
        let long = ORDINARY_BURST + 8;
        assert!(pause(&[long], soon) > Duration::ZERO);
        assert_eq!(pause(&[long; 50], soon), pause(&[long], soon));
        assert!(pause(&[long, long + 40, long], soon) > 5 * pause(&[long], soon));
        assert_eq!(pause(&[100_000], soon), PAUSE_MAX);
        assert_eq!([pause(&[], soon), pause(&[50], TENANTS_ACTIVE_FOR)], [Duration::ZERO; 2]);
    }
}
