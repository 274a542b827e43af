//! Counts the pager's system calls on an address space.
//!
//! Each of those holds the space, and so its mapped files and their locks. A process's end must not be reported before they have
//! returned, and none may begin once its last thread is leaving.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

const ENDED: usize = 1 << (usize::BITS - 1);

/// The calls that are under way on one address space, and whether more may begin.
#[derive(Default)]
pub struct Reach(AtomicUsize);

impl Reach {
    /// Makes a call on the address space, unless it has been given up.
    pub(crate) fn call<T>(&self, call: impl FnOnce() -> T) -> Option<T> {
        self.0.fetch_update(SeqCst, SeqCst, |calls| (calls & ENDED == 0).then_some(calls + 1)).ok()?;
        let result = call();
        self.0.fetch_sub(1, SeqCst);
        Some(result)
    }

    /// Gives the address space up for good, and returns whether every call has returned.
    pub fn give_up(&self) -> bool {
        self.0.fetch_or(ENDED, SeqCst) & !ENDED == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn giving_up_waits_for_a_call_that_is_under_way_and_refuses_later_ones() {
        let reach = Reach::default();
        assert_eq!(reach.call(|| reach.give_up()), Some(false));
        assert_eq!(reach.call(|| ()), None);
        assert!(reach.give_up());
    }
}
