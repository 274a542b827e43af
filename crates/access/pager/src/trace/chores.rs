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
        self.follow_arrival();
        self.keep_tally();
        self.progressed |= self.starvation.relieve_starvation(&self.census, &self.pager);
        self.attaching.count_unpaged(&self.census, &self.pager);
        self.pins.watch_pins(&self.census, &self.control, &self.pager);
        self.scans.scan_descriptors(&self.census, &self.pager, &mut self.notices);
        let is_fetching =
            self.shared.review_shared(&self.census, &self.control, &self.helpers, &self.pager, &mut self.notices);
        self.progressed |= is_fetching && !self.control.frozen;
        let is_leaving = self.see_off_untraced();
        self.helpers.check_lost_evictors(&self.census, &self.control, &self.pager);
        (!self.control.frozen && (is_fetching || !self.waiting.is_empty()))
            || self.helpers.has_lost_evictor()
            || self.starvation.is_any()
            || !self.releases.is_empty()
            || is_leaving
    }
}

#[cfg(test)]
mod tests {
    use crate::trace::fixtures::{FIRST, add, thread, tracer};
    use crate::trace::thread::Phase;
    use fatewire_sys::ptrace::{Resume, Stop};

    #[test]
    fn a_thread_that_stops_before_its_parent_has_reported_it_waits_until_it_ends() {
        let (mut tracer, early) = (tracer(), thread(1));
        tracer.handle(early, Stop::Paused);
        assert!(matches!(tracer.census.thread(early).phase, Phase::Unclaimed(_)));
        assert!(tracer.retry());
        assert_eq!(tracer.waiting, [(early, Stop::Paused)]);
        tracer.handle(early, Stop::Killed(libc::SIGSEGV));
        assert!(!tracer.retry() && !tracer.census.threads.contains_key(&early));
    }

    #[test]
    fn a_frozen_program_keeps_a_stopped_thread_until_the_thaw() {
        let mut tracer = tracer();
        tracer.freeze();
        tracer.handle(FIRST, Stop::GroupStop(libc::SIGSTOP));
        assert!(tracer.census.thread(FIRST).parked == Some(Resume::Listen));
        tracer.thaw();
        assert!(tracer.census.thread(FIRST).parked.is_none());
    }

    #[test]
    fn a_step_that_fails_because_its_thread_has_been_killed_does_not_fail_the_task() {
        let mut tracer = tracer();
        tracer.handle(FIRST, Stop::CallEntry);
        assert!(tracer.pager.failure().is_none() && tracer.waiting.is_empty());
    }

    #[test]
    fn a_signal_to_all_spares_evictors_and_is_owed_to_children_only_until_the_next_stop() {
        let (mut tracer, evictor) = (tracer(), thread(1));
        add(&mut tracer.census, evictor, Phase::Evictor(0));
        tracer.signal_all(libc::SIGTERM);
        assert_eq!(
            [FIRST, evictor].map(|id| tracer.census.thread(id).signalled.clone()),
            [vec![libc::SIGTERM], vec![]]
        );
        tracer.handle(FIRST, Stop::Paused);
        assert!(tracer.census.thread(FIRST).signalled.is_empty() && !tracer.control.dying);
    }
}
