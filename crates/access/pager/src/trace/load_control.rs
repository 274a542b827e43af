//! Load control: when very many threads are waiting for pages, most of them are stopped and then resumed a few at a
//! time.
//!
//! The kernel searches the whole list of waiters on every fill. Also, a thread that queues behind thousands of others
//! has its earlier pages evicted before it runs, so it needs several times as many faults.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use fatewire_paging::WAITERS_MAX;
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;
use foldhash::HashSet;

use super::census::Census;

/// How many waiters keep the servers busy.
const WAITERS_ENOUGH: usize = WAITERS_MAX / 4;
/// How often the waiting threads are counted. At least one stopped thread is resumed each time, so that none starves.
const TICK: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct LoadControl {
    /// The threads that have been interrupted, and have yet to stop.
    asked: HashSet<Tid>,
    /// The stopped threads, in the order in which they will be resumed.
    queue: VecDeque<Tid>,
    /// The threads in `queue` that have not been killed since they stopped.
    stopped: HashSet<Tid>,
    counted: Option<Instant>,
}

impl LoadControl {
    /// Records that a thread has stopped, and returns whether load control had interrupted it.
    pub fn was_asked(&mut self, id: Tid) -> bool {
        self.stopped.remove(&id);
        self.asked.remove(&id)
    }

    pub fn add_stopped(&mut self, id: Tid) {
        self.stopped.insert(id);
        self.queue.push_back(id);
    }

    /// Interrupts the threads that wait for pages in crowded spaces, and returns how many wait there.
    fn hold_faulters(&mut self, census: &Census) -> usize {
        let mut waiters = 0;
        for image in census.images.values().filter(|image| image.users > WAITERS_MAX) {
            let faulters = image.space.take_faulters();
            if faulters.is_empty() && self.queue.is_empty() {
                continue;
            }
            let count = image.space.waiters();
            waiters += count;
            let is_running = |id: &Tid| census.is_running(*id);
            for id in faulters.into_iter().map(Tid).filter(|id| count > WAITERS_MAX && is_running(id)) {
                if !self.stopped.contains(&id) && self.asked.insert(id) {
                    // It fails only for a thread that has gone.
                    let _ = id.interrupt();
                }
            }
        }
        waiters
    }

    /// Stops threads, or chooses some to be resumed, according to how many are waiting.
    pub fn tick(&mut self, census: &Census) -> Vec<Tid> {
        if self.counted.is_some_and(|counted| counted.elapsed() < TICK) {
            return Vec::new();
        }
        let waiters = self.hold_faulters(census);
        let turns = (WAITERS_ENOUGH.saturating_sub(waiters) / 2).max(1).min(self.queue.len());
        let resumed = self.queue.drain(..turns).filter(|id| self.stopped.remove(id)).collect();
        self.counted = (waiters > 0 || !self.queue.is_empty()).then(Instant::now);
        resumed
    }

    /// How soon to call [`LoadControl::tick`] again.
    pub fn period(&self) -> Duration {
        if self.counted.is_some() { TICK } else { Duration::MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::fixtures::thread;

    #[test]
    fn stopped_threads_go_on_in_order_a_few_at_a_time_unless_they_have_been_killed() {
        let (mut load, few) = (LoadControl::default(), i32::try_from(WAITERS_ENOUGH / 2).unwrap());
        (0..few + 2).for_each(|n| load.add_stopped(thread(n)));
        assert!(!load.was_asked(thread(0)));
        assert_eq!(load.tick(&Census::default()), (1..few).map(thread).collect::<Vec<_>>());
        assert_eq!(load.period(), TICK);
        load.counted = None;
        assert_eq!(load.tick(&Census::default()), [few, few + 1].map(thread));
        assert_eq!(load.period(), Duration::MAX);
    }
}
