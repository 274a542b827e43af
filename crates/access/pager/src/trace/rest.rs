//! Lets the pager of an idle program cost next to nothing. See `journal/decisions/an-idle-program-dozes.md`.
//!
//! Once the program has made no fault and no stop for a while, its pager *rests*: the last server parks, the tracer listens for
//! faults in its place, and descriptors are not scanned. The tracer would wait for ever for a page that it touched itself,
//! so it ends the rest before it handles anything.
//!
//! If every thread is untraced and has slept for as long, the task can then *doze*.
//! Its program is frozen, which a sleeping thread does not notice, so
//! neither the pager nor its guard need watch the lease, and a hold need not wake them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Calm, Tracer};

/// Most programs that tick do so at least every second.
const REST_AFTER: Duration = Duration::from_secs(2);

impl Tracer {
    /// Begins or ends the rest, as the program's activity warrants. `is_waiting` is what [`Tracer::retry`] has returned.
    pub fn keep_rest(&mut self, is_waiting: bool) {
        let is_occupied =
            is_waiting || self.debugging.session.is_some() || self.attaching.is_shrinking() || !self.waiting.is_empty();
        let faults = (!is_occupied).then(|| self.pager.faults_if_calm()).flatten();
        if faults.is_none() || faults != self.calm.0.map(|(faults, _)| faults) {
            self.end_rest();
            self.calm = Calm(faults.map(|faults| (faults, Instant::now())));
        } else if self.calm.0.is_some_and(|(_, since)| since.elapsed() >= REST_AFTER)
            && !self.control.dying
            && self.scans.are_scans_settled(&self.pager)
        {
            self.pager.rest();
        }
    }

    /// Ends the rest, if there is one.
    pub fn end_rest(&mut self) {
        self.calm = Calm(None);
        if self.pager.is_resting() {
            // An outsider may have changed a descriptor meanwhile, which must be seen before anything is evicted.
            Arc::clone(&self.pager).end_rest(|| {
                if !self.control.dying {
                    self.scans.scan_at_once(&self.census, &self.pager, &mut self.notices);
                }
            });
            self.sampler.hasten();
        }
    }

    /// Whether a freeze would disturb no thread, and nothing but the porter's next notice can need the tracer.
    pub fn can_doze(&self) -> bool {
        !self.control.frozen
            && !self.control.dying
            && !self.pager.objects.is_any()
            && self.sampler.idle_time() >= REST_AFTER
            && self.control.are_all_untraced(&self.census)
    }
}
