//! Checks reads while a benchmark runs, without a lock and in constant space for each page.
//!
//! `fatewire bench` makes millions of requests a second, which is too many to keep in a [`Record`](crate::Record).
//!
//! Each write stores the number of its page's current *round*. A new round starts only when every write of the previous
//! round has ended. So when a write begins, it is known which rounds are over, and once the write is acknowledged, no
//! later read may return one of those rounds. The check is exact if a page's writes do not overlap, and otherwise
//! accepts the last two rounds.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// Tracks the range of values that a read of each page may return.
pub struct OnlineChecker(Vec<Entry>);

#[derive(Default)]
#[repr(align(16))]
struct Entry {
    /// Three packed fields, from the top: the current round, the writes in flight from the previous round, and those
    /// from the current round.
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
    /// All writes of rounds below this number had ended when this write began.
    supersedes: u64,
}

impl OnlineChecker {
    /// Creates a checker for `pages` pages that have never been written.
    pub fn new(pages: u64) -> Self {
        Self((0..pages).map(|_| Entry::default()).collect())
    }

    /// Registers a write to the page `place`. Call this before sending the write.
    pub fn begin_write(&self, place: u64) -> Write {
        let joined = |state: u64| match state >> COUNT_BITS & COUNT {
            0 => ((state >> ROUND_SHIFT) + 1) << ROUND_SHIFT | (state & COUNT) << COUNT_BITS | 1,
            _ => state + 1,
        };
        let state = joined(self.entry(place).state.update(SeqCst, SeqCst, joined));
        let round = state >> ROUND_SHIFT;
        Write { round, supersedes: round - u64::from(state >> COUNT_BITS & COUNT != 0) }
    }

    /// Registers a write's acknowledgement. Do not call this for a write that failed, because such a write may still
    /// take effect later.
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

    /// Simulates a register, and counts how often the checker would reject its value. With `lose`, one in that many
    /// writes is acknowledged but not applied.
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
