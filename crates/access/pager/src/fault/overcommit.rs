//! When a fault is served although the cap is full.
//!
//! A fault waits for room, but eviction may in turn be waiting for the fault. A paused space's fork may need the page,
//! and so may the evictor, or a system call that has pinned a page which the evictor is taking.

use std::time::{Duration, Instant};

/// While eviction waits, each fault gets its one page after this long.
const FAULT_WAIT: Duration = Duration::from_millis(20);
/// Once eviction has waited for this long, the cause is not a busy host, and faults no longer wait at all.
const EVICTION_WAIT: Duration = Duration::from_secs(1);

/// What eviction in one address space is waiting for.
#[derive(Default)]
pub struct Overcommit {
    /// Since when a call that moves or copies page tables has been under way. No page may become `Moving` meanwhile.
    pub paused: Option<Instant>,
    /// When the evictor was given a command that may wait for a fault, and the pages that it will touch.
    pub command: Option<(Instant, Vec<u64>)>,
}

impl Overcommit {
    /// Whether a fault on `page`, which was first heard at `heard`, may exceed the cap.
    pub fn allows(&self, page: u64, heard: Instant, now: Instant) -> bool {
        let mut waits = self.paused.iter().chain(self.command.as_ref().map(|(since, _)| since));
        waits.any(|since| now - heard >= FAULT_WAIT || now - *since >= EVICTION_WAIT)
            || self.command.as_ref().is_some_and(|(_, pages)| pages.contains(&page))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fault_that_eviction_may_be_waiting_for_exceeds_the_cap() {
        let start = Instant::now();
        let (later, much_later) = (start + FAULT_WAIT, start + EVICTION_WAIT);
        assert!(!Overcommit::default().allows(1, start, much_later));
        let paused = Overcommit { paused: Some(start), command: None };
        let busy = Overcommit { paused: None, command: Some((start, vec![2])) };
        assert!(busy.allows(2, start, start));
        for waiting in [paused, busy] {
            assert!(!waiting.allows(1, later, later));
            assert!(waiting.allows(1, start, later) && waiting.allows(1, much_later, much_later));
        }
    }
}
