//! Waits for a thread or a descriptor without which the task could not go on.
//!
//! An idle pager gives both up, and the host or the cgroup may have none left when the program wakes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::pager::{Pager, Work};
use crate::{Failure, home};

/// The wait is bounded, because the task's own processes may have what it waits for.
const WAIT_MAX: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Repeats `attempt` while it fails, until the task has ended or [`WAIT_MAX`] has passed.
pub fn outwait<T>(pager: &Pager, attempt: impl Fn() -> Result<T, Failure>) -> Result<T, Failure> {
    attempt().or_else(|failure| {
        pager.remote.set_waiting(&failure.to_string());
        let (began, mut outcome) = (Instant::now(), Err(failure));
        let is_over = || pager.servers.is_shut_down() || pager.failure().is_some() || pager.remote.has_ended();
        while outcome.is_err() && !is_over() && began.elapsed() < WAIT_MAX {
            std::thread::sleep(RETRY_DELAY);
            outcome = attempt();
        }
        pager.remote.set_waiting("");
        outcome
    })
}

/// Tries once to start a thread whose failure ends the task.
pub fn start_thread(pager: &Arc<Pager>, name: &str, work: Work) -> Result<(), Failure> {
    let pager = Arc::clone(pager);
    let started = std::thread::Builder::new().name(name.into()).spawn(move || {
        home::leave();
        work(&pager).unwrap_or_else(|failure| pager.fail(failure));
    });
    started.map(drop).map_err(Failure::step("start a thread"))
}
