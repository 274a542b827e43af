//! Load control: when very many threads are waiting for pages, most of them are stopped and then resumed a few at a
//! time.
//!
//! The kernel searches the whole list of waiters on every fill. Also, a thread that queues behind thousands of others
//! has its earlier pages evicted before it runs, so it needs several times as many faults.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use fatewire_paging::WAITERS_MAX;
use fatewire_sys::ptrace::{Resume, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::HashSet;

use super::Tracer;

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
}

impl Tracer {
    /// Stops or resumes threads according to how many are waiting, and returns how soon to call again.
    pub(super) fn control_load(&mut self) -> Duration {
        if self.load_control.counted.is_some_and(|counted| counted.elapsed() < TICK) {
            return TICK;
        }
        let mut waiters = 0;
        for image in self.census.images.values().filter(|image| image.users > WAITERS_MAX) {
            let faulters = image.space.take_faulters();
            if faulters.is_empty() && self.load_control.queue.is_empty() {
                continue;
            }
            let count = image.space.waiters();
            waiters += count;
            let is_running = |id: &Tid| self.census.is_running(*id);
            for id in faulters.into_iter().map(Tid).filter(|id| count > WAITERS_MAX && is_running(id)) {
                if !self.load_control.stopped.contains(&id) && self.load_control.asked.insert(id) {
                    // It fails only for a thread that has gone.
                    let _ = id.interrupt();
                }
            }
        }
        for _ in 0..(WAITERS_ENOUGH.saturating_sub(waiters) / 2).max(1) {
            if let Some(id) = self.load_control.queue.pop_front().filter(|id| self.load_control.stopped.remove(id)) {
                // It fails only for a thread that has been killed.
                let _ = self.resume(id, Resume::Run(0));
            }
        }
        self.load_control.counted = (waiters > 0 || !self.load_control.queue.is_empty()).then(Instant::now);
        if self.load_control.counted.is_some() { TICK } else { Duration::MAX }
    }
}
