//! Having the rack record how a program ended. Until it has, the task can still fail and taint what it wrote.

use crate::cli::{self, Global};
use anyhow::bail;
use fatewire_client::{Cause, Error, Event, Task};
use fatewire_control_state::status::{TaskHealth, TaskStatus};
use fatewire_pager::{Ending, Exit};
use fatewire_wire::class::FailsOn;
use std::time::{Duration, Instant};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The longest wait for the declaration of a failure that is certain already.
const NOTICE_WAIT: Duration = Duration::from_secs(3);

/// Ends `task` as its program ended, and returns the end that the rack has recorded.
///
/// It waits, and says why, for as long as the processor blade keeps trying. Without that blade it asks the controller,
/// and fails if that too says nothing within the deadline of a request.
pub fn record(global: &Global, task: &Task, ending: Ending) -> anyhow::Result<Ending> {
    let status = match &ending {
        Ending::Fate(_) => return Ok(ending),
        Ending::Exit(Exit::Signal { number, forwarded: false }) => {
            task.crash(Cause::Crashed(format!("its program was killed by signal {number}")));
            await_notice(task);
            return Ok(ending);
        }
        Ending::Exit(exit) => exit.status(),
    };
    let (name, mut answered, mut explained) = (task.name(), Instant::now(), false);
    loop {
        let obstacle = match task.close(status.into()) {
            Ok(()) => return Ok(ending),
            Err(Error::Failed(cause)) if status != 0 && task.admission().mitigation.fails_on == FailsOn::Error => {
                cli::complain(&format!("task {name} failed: {}", await_notice(task).unwrap_or(cause)));
                return Ok(ending);
            }
            // It was in a domain, whatever its program made of its last moments.
            Err(Error::Failed(cause)) => return Ok(Ending::Fate(cause)),
            Err(obstacle) => obstacle,
        };
        if !std::mem::replace(&mut explained, true) {
            fatewire_sys::tenant::let_signals_end_this_process();
            cli::complain(&format!("task {name} is waiting for the rack to record its end: {obstacle}"));
        }
        if let Error::Refused(_) = obstacle {
            answered = Instant::now();
        } else if let Some(recorded) = recorded_end(global, task) {
            return Ok(recorded.cause.map_or(ending, Ending::Fate));
        } else if answered.elapsed() > task.timing().request_deadline() {
            bail!(
                "task {name} exited with {status}, but neither its processor blade nor the controller says whether \
                 that was recorded; `fatewire status` shows whether it failed"
            );
        }
        std::thread::sleep(RETRY_DELAY);
    }
}

/// Waits until a task whose program has ended is declared dead, so that the caller's next command sees what it tainted.
fn await_notice(task: &Task) -> Option<String> {
    let (mut events, deadline) = (task.events().ok()?, Instant::now() + NOTICE_WAIT);
    loop {
        match events.next(Some(deadline.saturating_duration_since(Instant::now())))? {
            Event::Held(hold) => task.frozen(hold),
            Event::Failed(cause) => {
                task.signalled();
                return Some(cause);
            }
            _ => {}
        }
    }
}

/// What the controller has committed of a task that is over. Even a replica without a majority knows that for good.
fn recorded_end(global: &Global, task: &Task) -> Option<TaskStatus> {
    let config = global.config().ok()?;
    let (_, credentials) = config.tenant(global.tenant.as_deref()).ok()?;
    let status = fatewire_controller::Client::new(&config, &credentials).ok()?.status(&[task.rack()], true).ok()?;
    status.tasks.into_iter().find(|it| it.id == task.admission().task && it.state != TaskHealth::Running)
}
