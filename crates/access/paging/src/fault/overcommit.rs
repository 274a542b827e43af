//! Decides when a fault may be served although the cap is full, which avoids a deadlock.
//!
//! A fault normally waits for eviction to make room, but eviction may be waiting for that fault. For example, the page
//! may be needed by a fork that has paused eviction, by the evictor itself, or by a system call that has pinned a page
//! which the evictor is removing.

use std::time::{Duration, Instant};

/// While eviction is blocked, a fault that has waited this long gets its one page over the cap.
const FAULT_WAIT: Duration = Duration::from_millis(20);
/// Once eviction has been blocked for this long, a busy host is unlikely to be the cause, so a fault that has
/// credit exceeds the cap without waiting.
const EVICTION_WAIT: Duration = Duration::from_secs(1);

/// What eviction in one address space is waiting for.
#[derive(Default)]
pub struct Overcommit {
    /// When eviction was paused for a system call that moves or copies page tables. No page may become `Moving` until
    /// the call ends.
    pub paused: Option<Instant>,
    /// When each [`crate::Inquiry`] began, oldest first. They pause eviction too.
    pub inquiries: Vec<Instant>,
    /// When the evictor was given a command that may wait for a fault, and the pages that it will touch.
    pub command: Option<(Instant, Vec<u64>)>,
}

impl Overcommit {
    /// Whether a fault on `page`, which was received at `heard`, may exceed the cap.
    pub fn allows(&self, page: u64, heard: Instant, now: Instant, has_credit: bool) -> bool {
        let command = self.command.as_ref().map(|(since, _)| since);
        let mut waits = self.paused.iter().chain(self.inquiries.first()).chain(command);
        waits.any(|since| now - heard >= FAULT_WAIT || (has_credit && now - *since >= EVICTION_WAIT))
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
        assert!(!Overcommit::default().allows(1, start, much_later, true));
        let paused = Overcommit { paused: Some(start), ..Overcommit::default() };
        let busy = Overcommit { command: Some((start, vec![2])), ..Overcommit::default() };
        assert!(busy.allows(2, start, start, false));
        for waiting in [paused, busy] {
            assert!(!waiting.allows(1, later, later, true));
            assert!(waiting.allows(1, start, later, false) && waiting.allows(1, much_later, much_later, true));
            assert!(!waiting.allows(1, much_later, much_later, false));
        }
    }
}
