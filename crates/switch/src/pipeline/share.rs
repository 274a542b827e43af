//! How regions share a pipeline.
//!
//! Requests that have started queue on the links to the blades, in order, where a quiet tenant's one read would wait
//! behind all of a busy tenant's. So while a pipeline serves more than one region, each group may start only a few
//! requests at a time. The rest wait in that group's own backlog. A region that is alone has no such limit.
//!
//! Wider limits hold for every group at all times, because a link to a blade is closed once either end has 256 MiB
//! queued on it, and all tenants share that link. They never stop a group that has nothing in flight.

use fatewire_wire::{RegionId, Time};
use std::time::Duration;

/// Reads that a group may have at its blades while the pipeline is shared.
pub const READS_MAX: usize = 64;

/// Likewise writes, which cost twice as much.
pub const WRITES_MAX: usize = 32;

/// While a link to one of its blades has more than this queued, a group has one write there at a time. The blade has
/// work enough, and the links' queues keep a write once for each copy, where the backlog need not keep it at all.
pub const QUEUED_BYTES_MAX: usize = 512 << 10;

/// Past this, the same holds for volumes and for a region that is alone.
pub const QUEUED_BYTES_LIMIT: usize = 64 << 20;

/// The pages that a pipeline's groups may be fetching or keeping for their readers, which is 64 MiB.
const READ_WINDOW: usize = 16_384;

/// A group may take this fraction of what is left of that window, so that some is always left for the others.
const READ_WINDOW_DIVISOR: usize = 8;

/// Whether a group may start another read, if it has `own` of the pipeline's `total` in flight.
pub fn may_read(own: usize, total: usize) -> bool {
    own <= READ_WINDOW.saturating_sub(total) / READ_WINDOW_DIVISOR
}

/// How long a pipeline counts as shared after a second region has used it.
const MEMORY: Duration = Duration::from_secs(1);

/// Notices whether regions take turns.
#[derive(Default)]
pub struct Share {
    last: Option<RegionId>,
    shared_until: Time,
}

impl Share {
    /// Notes a request of `region`, and says whether the pipeline is shared.
    pub fn observe(&mut self, now: Time, region: RegionId) -> bool {
        if self.last.replace(region).is_some_and(|last| last != region) {
            self.shared_until = now + MEMORY;
        }
        now < self.shared_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pipeline_is_shared_from_a_second_region_until_one_has_been_alone_for_a_while() {
        let (mut share, start) = (Share::default(), Time(1));
        assert!(!share.observe(start, RegionId(1)) && !share.observe(start, RegionId(1)));
        assert!(share.observe(start, RegionId(2)) && share.observe(start + MEMORY / 2, RegionId(2)));
        assert!(!share.observe(start + MEMORY, RegionId(2)));
    }
}
