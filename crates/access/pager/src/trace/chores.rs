//! The tracer's work between stops.

use std::time::Instant;

use super::Tracer;

impl Tracer {
    /// Tries the waiting stops again, and says whether any is left.
    pub fn retry(&mut self) -> bool {
        self.control
            .clock
            .tick(Instant::now(), (self.control.frozen || self.control.waits_for_rack) && !self.control.dying);
        self.end_releases();
        for _ in 0..self.waiting.len() {
            let Some((id, stop)) = self.waiting.pop_front() else { break };
            self.attempt(id, stop);
        }
        self.keep_tally();
        self.progressed |= self.starvation.relieve_starvation(&self.census, &self.pager);
        self.count_unpaged();
        self.pins.watch_pins(&self.census, &self.control, &self.pager);
        self.scans.scan_descriptors(&self.census, &self.pager, &mut self.notices);
        let is_fetching = self.review_shared();
        let is_leaving = self.see_off_untraced();
        self.helpers.check_lost_evictors(&self.census, &self.control, &self.pager);
        (!self.control.frozen && (is_fetching || !self.waiting.is_empty()))
            || self.helpers.has_lost_evictor()
            || self.starvation.is_any()
            || !self.releases.is_empty()
            || is_leaving
    }
}
