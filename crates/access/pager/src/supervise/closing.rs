//! Has the rack record that a container has ended with 0, before its init may exit.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use fatewire_client::{Error, Task};
use fatewire_sys::child::without_signals;
use fatewire_wire::control_page::State;

use crate::ProcessTree;
use crate::trace::Success;

/// The longest wait for the container's other threads to stop. One may be in a call that takes any time.
const PARKING_MAX: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The least time between two looks at the rack's answer.
const POLL_MIN: Duration = Duration::from_micros(100);

pub struct Closing {
    began: Instant,
    /// Whether the rack has been told. The task can then no longer get a page.
    pub is_told: bool,
    /// The call that is under way. It has a thread of its own, since the manager must be able to kill init meanwhile.
    call: Option<JoinHandle<Result<(), Error>>>,
    /// Why the end has yet to be recorded.
    pub obstacle: Option<String>,
    /// The rack's answer, which is the cause if the task failed first.
    pub verdict: Option<Result<(), String>>,
}

impl Closing {
    pub fn new() -> Self {
        Self { began: Instant::now(), is_told: false, call: None, obstacle: None, verdict: None }
    }

    /// Takes the next step, and returns how soon another is due.
    pub fn advance(&mut self, task: &Task, tree: &mut ProcessTree) -> Duration {
        match self.call.take_if(|call| call.is_finished()).and_then(|call| call.join().ok()) {
            Some(Ok(())) => self.verdict = Some(Ok(())),
            Some(Err(Error::Failed(cause))) => self.verdict = Some(Err(cause)),
            Some(Err(obstacle)) => self.obstacle = Some(obstacle.to_string()),
            None => {}
        }
        match (&self.verdict, tree.success()) {
            (_, Some(Success::Final)) => tree.end_container(),
            (Some(Err(_)), _) | (_, None) => tree.signal(libc::SIGKILL),
            (Some(Ok(())), _) => {
                tree.allow_success();
                return POLL_MIN;
            }
            (None, _) => {
                tree.freeze();
                // A hold waits for this task, and is over for it once the rack has been told.
                let is_urgent = task.control_page().state() != State::Open || self.began.elapsed() > PARKING_MAX;
                if self.call.is_none() && (is_urgent || tree.is_parked()) {
                    self.tell(task);
                }
            }
        }
        (self.began.elapsed() / 8).clamp(POLL_MIN, RETRY_DELAY)
    }

    /// If no thread can be made now, the next step tries again.
    fn tell(&mut self, task: &Task) {
        let (task, delay) = (task.clone(), if self.is_told { RETRY_DELAY } else { Duration::ZERO });
        let close = move || {
            std::thread::sleep(delay);
            task.close(0)
        };
        self.call = without_signals(|| std::thread::Builder::new().name("close".into()).spawn(close)).ok();
        self.is_told |= self.call.is_some();
    }
}
