//! What each page may hold, tracked without a lock and in constant space, however many clients write it at once.
//!
//! A write stores the number of its page's current *round*. A new round opens only when every write of the round
//! before the current one has ended. So a write knows which rounds were over when it began, and once it is
//! acknowledged, no later read may return one of those. The check is exact where a page's writes do not overlap,
//! and otherwise allows the last two rounds.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// One entry for each page under load.
pub struct OnlineChecker(Vec<Entry>);

#[derive(Default)]
#[repr(align(16))]
struct Entry {
    /// The round, and below it the writes in flight from the round before and from this one.
    state: AtomicU64,
    /// The oldest round that a read may return.
    floor: AtomicU64,
}

const COUNT_BITS: u32 = 16;
const COUNT: u64 = (1 << COUNT_BITS) - 1;
const ROUND_SHIFT: u32 = 2 * COUNT_BITS;

/// The most writes that may be in flight at once.
pub const IN_FLIGHT_MAX: u64 = COUNT;

/// A write in flight.
#[derive(Clone, Copy)]
pub struct Write {
    /// The value to store.
    pub round: u64,
    /// Every write of an earlier round than this ended before it began.
    supersedes: u64,
}

impl OnlineChecker {
    /// A checker of holes.
    pub fn new(pages: u64) -> Self {
        Self((0..pages).map(|_| Entry::default()).collect())
    }

    /// Call it before the write is sent.
    pub fn begin_write(&self, place: u64) -> Write {
        let joined = |state: u64| match state >> COUNT_BITS & COUNT {
            0 => ((state >> ROUND_SHIFT) + 1) << ROUND_SHIFT | (state & COUNT) << COUNT_BITS | 1,
            _ => state + 1,
        };
        let state = joined(self.entry(place).state.update(SeqCst, SeqCst, joined));
        let round = state >> ROUND_SHIFT;
        Write { round, supersedes: round - u64::from(state >> COUNT_BITS & COUNT != 0) }
    }

    /// Call it once the write is acknowledged. A write that failed may yet take effect, and never ends.
    pub fn end_write(&self, place: u64, write: Write) {
        let entry = self.entry(place);
        entry.floor.fetch_max(write.supersedes, SeqCst);
        let left = |state: u64| state - if state >> ROUND_SHIFT == write.round { 1 } else { 1 << COUNT_BITS };
        entry.state.update(SeqCst, SeqCst, left);
    }

    /// The oldest value that a read sent from now on may return.
    pub fn floor(&self, place: u64) -> u64 {
        self.entry(place).floor.load(SeqCst)
    }

    /// The newest value that a read can have returned by now.
    pub fn ceiling(&self, place: u64) -> u64 {
        self.entry(place).state.load(SeqCst) >> ROUND_SHIFT
    }

    fn entry(&self, place: u64) -> &Entry {
        &self.0[usize::try_from(place).expect("the checker fits in memory")]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    /// How many values of a register the checker would refuse, when one in `lose` writes is acknowledged unapplied.
    fn refusals(in_flight_max: usize, lose: Option<u32>) -> usize {
        let (checker, mut random) = (OnlineChecker::new(1), StdRng::seed_from_u64(6));
        let (mut held, mut in_flight, mut refused) = (0, Vec::<(Write, bool)>::new(), 0);
        for _ in 0..100_000 {
            let chosen = random.random_range(0..in_flight_max);
            match in_flight.get_mut(chosen) {
                None => in_flight.push((checker.begin_write(0), false)),
                Some((write, applied @ false)) => {
                    *applied = true;
                    if !lose.is_some_and(|lose| random.random_ratio(1, lose)) {
                        held = write.round;
                    }
                }
                Some(_) => checker.end_write(0, in_flight.swap_remove(chosen).0),
            }
            refused += usize::from(!(checker.floor(0)..=checker.ceiling(0)).contains(&held));
        }
        refused
    }

    #[test]
    fn a_true_register_passes_and_one_that_loses_writes_does_not() {
        for in_flight_max in [1, 2, 5, 40] {
            assert_eq!(refusals(in_flight_max, None), 0);
        }
        assert!(refusals(1, Some(1000)) > 0);
        assert!(refusals(5, Some(1)) > 99_000);
    }
}
