//! Decides whether a scan that comes round again may keep its pages.
//!
//! A scan's pages are evicted first. If it returns soon, they would have fitted, provided that what they displace is cold.
//! But if the clock's own victims keep coming back too, the program's loop is larger than the cap, or runs beside a hot set.
//! Keeping a part of it in place then costs fewer faults than cycling through all of it.

use crate::evict::clock::{self, Moment, Recency};

/// Each victim of the clock that returns soon refuses this many windows of a scan, up to `REFUSALS_MAX`.
const REFUSALS_EACH: u16 = 4;
const REFUSALS_MAX: u16 = 256;

#[derive(Default)]
pub struct Scans {
    refusals: u16,
}

impl Scans {
    /// Records a fault on a remote page, and returns whether its window is to be evicted first.
    pub fn is_passing(&mut self, page: Recency, is_long_read: bool, now: Moment) -> bool {
        if !page.left_lately(now) {
            return is_long_read;
        }
        if page.rank != clock::SCANNED {
            self.refusals = (self.refusals + REFUSALS_EACH).min(REFUSALS_MAX);
        }
        let is_refused = is_long_read && self.refusals > 0;
        self.refusals -= u16::from(is_refused);
        is_refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_returning_scan_stays_unless_the_clocks_victims_return_too() {
        let (mut scans, scanned, mut hot) = (Scans::default(), Recency::default(), Recency::default());
        hot.arrive(clock::USUAL);
        assert!(scans.is_passing(scanned, true, clock::MOMENTS_PER_CAP) && !scans.is_passing(scanned, true, 1));
        assert!(!scans.is_passing(hot, false, 1));
        assert_eq!((0..100).filter(|_| scans.is_passing(scanned, true, 1)).count(), usize::from(REFUSALS_EACH));
    }
}
