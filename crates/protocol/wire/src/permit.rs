//! A counting semaphore that never waits. It limits how many of something exist at once, such as a tenant's links.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// Issues [`Permit`]s, and counts those that have not been dropped.
#[derive(Debug, Default)]
pub struct Permits(Arc<AtomicUsize>);

/// One unit of a limit. Dropping it, on any thread, gives the unit back.
#[derive(Debug)]
#[must_use = "dropping a permit gives it back"]
pub struct Permit(Arc<AtomicUsize>);

impl Permits {
    /// The number of permits that are held.
    pub fn held(&self) -> usize {
        self.0.load(SeqCst)
    }

    /// Issues a permit, unless `limit` permits are already held.
    pub fn try_take(&self, limit: usize) -> Option<Permit> {
        self.0.fetch_update(SeqCst, SeqCst, |held| (held < limit).then_some(held + 1)).ok()?;
        Some(Permit(self.0.clone()))
    }

    /// Issues a permit however many are held.
    pub fn take(&self) -> Permit {
        self.0.fetch_add(1, SeqCst);
        Permit(self.0.clone())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_takes_nothing_and_a_drop_makes_room() {
        let permits = Permits::default();
        let (first, _second) = (permits.try_take(2).unwrap(), permits.take());
        assert!(permits.try_take(2).is_none());
        assert_eq!(permits.held(), 2);
        drop(first);
        assert!(permits.try_take(2).is_some());
    }
}
