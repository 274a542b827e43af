//! When a whole task *yields*: it waits at its next faults until its turn in its host's pool, rather than thrash meanwhile.
//!
//! On a host with no core to spare, thrashing takes the cores from the tasks whose turn it is. [`super::turns`] does the holding,
//! and knows which processes may wait. See `journal/decisions/tasks-take-turns.md`.

use std::time::{Duration, Instant};

use fatewire_sys::clients::Ties;

/// Paging must cost this much of a core for each busy thread, or for half of one.
const LOAD_PER_THREAD: f64 = 0.1;
const THREADS_MIN: f64 = 0.5;
pub const LOAD_MIN: f64 = LOAD_PER_THREAD * THREADS_MIN;
/// The longest that a task yields at a time, whatever its arbiter says or fails to say.
const WAIT_MAX: Duration = Duration::from_secs(20);
/// Running makes up for this many times as much waiting.
const RECOVERY: u32 = 4;

/// Whether paging that takes `load` cores is worth waiting out, for a task with so many busy `threads`.
pub fn is_thrashing(load: f64, threads: f64) -> bool {
    load >= LOAD_PER_THREAD * threads.max(THREADS_MIN)
}

/// Keeps a task from yielding while others may be waiting for it. They would wait for its turn too, and then it for theirs.
#[derive(Default)]
pub struct Company {
    /// For how long it has been seen to work without a sleep, while it was out of turn.
    awake: Duration,
    /// The last search of its descriptors stands until then, with its finding.
    searched: Option<(Instant, bool)>,
    /// The last [`Ties::Input`].
    reads: u64,
}

impl Company {
    /// A task that stops thrashing to sleep works with others, whatever joins them. It must then be awake for this long.
    const AWAKE_MIN: Duration = Duration::from_millis(300);
    /// A task that yields runs on until its next fault, and may take a lock meanwhile. So the search is repeated.
    const SEARCH_PERIOD: Duration = Duration::from_millis(100);
    const REST_PER_SEARCH: u32 = 20;
    /// One that has had a lock will probably take it again.
    const FINDING_LASTS: Duration = Duration::from_secs(5);

    /// One that has read since the last search, with a pipe for its input, may be answering another. The first search also counts
    /// the reads of its start, so its finding lasts only this long.
    const FIRST_READS_LAST: Duration = Duration::from_secs(1);

    /// Counts `span`, at whose end the task was out of turn.
    pub fn allows_yield(&mut self, span: Duration, is_asleep: bool, search: impl FnOnce() -> Ties) -> bool {
        let now = Instant::now();
        self.awake = if is_asleep { Duration::ZERO } else { self.awake + span };
        self.searched.take_if(|(end, _)| now >= *end);
        let search = || {
            let (span, is_awaited) = match search() {
                Ties::Awaited => (Self::FINDING_LASTS, true),
                Ties::Input(reads) => match std::mem::replace(&mut self.reads, reads) {
                    last if reads <= last => (Self::SEARCH_PERIOD, false),
                    0 => (Self::FIRST_READS_LAST, true),
                    _ => (Self::FINDING_LASTS, true),
                },
            };
            (now + span.max(now.elapsed() * Self::REST_PER_SEARCH), is_awaited)
        };
        self.awake >= Self::AWAKE_MIN && !self.searched.get_or_insert_with(search).1
    }
}

/// Bounds the time for which a task yields.
#[derive(Default)]
pub struct Patience {
    /// The waiting that has not been made up for.
    waited: Duration,
    is_spent: bool,
}

impl Patience {
    pub fn count(&mut self, span: Duration, was_yielding: bool) {
        self.waited = if was_yielding { self.waited + span } else { self.waited.saturating_sub(span * RECOVERY) };
        self.is_spent = self.waited >= WAIT_MAX || (self.is_spent && !self.waited.is_zero());
    }

    pub fn is_spent(&self) -> bool {
        self.is_spent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_whose_turn_never_comes_runs_for_five_seconds_after_each_twenty() {
        let mut patience = Patience::default();
        let second = |_| {
            let yields = !patience.is_spent();
            patience.count(Duration::from_secs(1), yields);
            yields
        };
        let seconds = Vec::from_iter((0..50).map(second));
        assert_eq!(Vec::from_iter(seconds.chunk_by(PartialEq::eq).map(<[_]>::len)), [20, 5, 20, 5]);
    }
}
