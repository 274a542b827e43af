//! `fatewire stop`.

use super::ClusterSnapshot;
use crate::cli::Global;
use anyhow::bail;
use fatewire_control_state::status::{TaskHealth, TaskStatus};
use fatewire_wire::command::{Command, Refusal};
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::stop::{END_WAIT, TIMEOUT_MAX};
use std::time::Duration;

/// Ask a task to end, and wait until it has
///
/// A program gets SIGTERM, and an export or a mount flushes. A task that has not ended within the timeout is killed, and
/// this command then fails. A detached task is not started again.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire stop cache
  fatewire stop database --timeout 10m
  fatewire stop build --tenant ci")]
pub struct Args {
    /// The task
    #[arg(value_name = "TASK")]
    name: String,
    #[command(flatten)]
    limit: Timeout,
}

/// The option of every command that stops tasks.
#[derive(Clone, Copy, clap::Args)]
pub struct Timeout {
    /// How long a task has to end before it is killed [default: its class's stop_timeout, 90s unless that is set]
    #[arg(long, value_name = "TIME", value_parser = timeout)]
    pub timeout: Option<Duration>,
}

fn timeout(text: &str) -> Result<Duration, String> {
    let timeout = crate::units::time(text)?;
    if timeout > TIMEOUT_MAX {
        return Err(format!("a timeout is at most {}", humantime::format_duration(TIMEOUT_MAX)));
    }
    Ok(timeout)
}

pub fn run(global: &Global, Args { name, limit }: Args) -> anyhow::Result<()> {
    let (mut snapshot, mut target) = ClusterSnapshot::locate(global, &name)?;
    let was_running = target.task.as_ref().is_some_and(|task| task.state == TaskHealth::Running);
    let removal = Command::RemoveService { tenant: target.tenant.clone(), name: name.clone() };
    let detached = match snapshot.client.propose(target.rack, removal) {
        Ok(_) => true,
        Err(Refusal::Invalid(_)) => false,
        Err(refusal) => return Err(refusal.into()),
    };
    if detached {
        // It may have been started again meanwhile.
        let place = Global { tenant: Some(target.tenant), rack: Some(target.rack), ..global.clone() };
        (snapshot, target) = ClusterSnapshot::locate(&place, &name)?;
    }
    let (killed, text) = match &target.task {
        Some(task) if task.state == TaskHealth::Running => {
            (stop(global, &snapshot, task, limit.timeout)?, format!("stopped {name}"))
        }
        Some(task) if detached && was_running => (task.cause.clone(), format!("stopped {name}")),
        _ if detached => (None, format!("stopped {name}")),
        Some(TaskStatus { cause: Some(cause), .. }) => (None, format!("{name} had already ended: {cause}")),
        Some(_) => (None, format!("{name} had already ended")),
        None => bail!("there is no task named {name:?}; `fatewire status` lists them"),
    };
    if killed.is_none() || global.json {
        global.print(&serde_json::json!({ "stopped": name, "killed": killed.is_some(), "cause": killed }), || text)?;
    }
    match killed {
        Some(cause) => bail!("{name} did not end cleanly: {cause}"),
        None => Ok(()),
    }
}

/// Waits for a running task to stop, and returns the cause if it did not end by itself.
fn stop(
    global: &Global,
    snapshot: &ClusterSnapshot,
    task: &TaskStatus,
    timeout: Option<Duration>,
) -> anyhow::Result<Option<String>> {
    let mut processor = snapshot.dial(&task.processor)?;
    let mut answer = processor.ask(&Question::Stop(task.id, timeout))?;
    while let Answer::Stopping(left) = answer {
        let longest = left + END_WAIT + snapshot.config.timing.command_deadline();
        answer = processor.ask_and_wait(&Question::AwaitStop(task.id), longest)?;
    }
    if let Answer::Killed(cause) = answer {
        return Ok(Some(cause));
    }
    // A task that ended before it was asked about is known only to the controller.
    let tasks = ClusterSnapshot::take(global, true)?.status.tasks;
    Ok(tasks.into_iter().find(|it| (it.rack, it.id) == (task.rack, task.id)).and_then(|it| it.cause))
}
