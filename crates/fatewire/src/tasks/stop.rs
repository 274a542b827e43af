//! `fatewire stop`.

use super::moving::await_arrivals;
use super::{ClusterSnapshot, Processor};
use crate::apply::pace::prepare_stops;
use crate::cli::Global;
use crate::operate::Session;
use anyhow::{bail, ensure};
use fatewire_config::Config;
use fatewire_control_state::query::ServiceStatus;
use fatewire_control_state::status::{TaskHealth, TaskStatus};
use fatewire_wire::TaskId;
use fatewire_wire::command::{Command, Refusal};
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::stop::{END_WAIT, TIMEOUT_MAX};
use std::time::Duration;

/// Ask a task to end, and wait until it has
///
/// A program gets SIGTERM, and an export or a mount flushes. A task that has not ended within the timeout is killed, and
/// this command then fails. A detached task is not started again. A mount is not stopped while tasks use it.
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
    /// Do not run the `before_stop` command of a service from a tenant's file. Nor does a timeout of 0s
    #[arg(long)]
    force: bool,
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

pub fn run(global: &Global, Args { name, limit, force }: Args) -> anyhow::Result<()> {
    let stopped = end(global, &name, limit.timeout, force || limit.timeout == Some(Duration::ZERO))?;
    let Stopped { killed, text } = &stopped;
    if killed.is_none() || global.json {
        let value = serde_json::json!({ "stopped": name, "killed": killed.is_some(), "cause": killed });
        global.print(&value, || text.clone())?;
    }
    stopped.check(&name)
}

pub struct Stopped {
    /// The cause, if the task did not end by itself.
    killed: Option<String>,
    text: String,
}

impl Stopped {
    /// Fails unless the task ended cleanly.
    pub fn check(self, name: &str) -> anyhow::Result<()> {
        self.killed.map_or(Ok(()), |cause| bail!("{name} did not end cleanly: {cause}"))
    }
}

/// Ends a task, and its service if it has one. Without `force`, that one's `before_stop` command must succeed first.
pub fn end(global: &Global, name: &str, timeout: Option<Duration>, force: bool) -> anyhow::Result<Stopped> {
    let (mut snapshot, mut target) = ClusterSnapshot::locate(global, name)?;
    let place = Global { tenant: Some(target.tenant.clone()), rack: Some(target.rack), ..global.clone() };
    let is_meant = |it: &ServiceStatus| it.name == name && it.tenant == target.tenant;
    let is_movable =
        timeout != Some(Duration::ZERO) && await_arrivals(&mut Session::open(&place)?, target.rack, is_meant)?;
    if is_movable {
        (snapshot, target) = ClusterSnapshot::locate(&place, name)?;
    }
    let was_running = target.task.as_ref().is_some_and(|task| task.state == TaskHealth::Running);
    target.task.iter().filter(|task| task.mounted).try_for_each(|task| check_unused(global, task))?;
    if was_running && !force {
        let mut session = Session::open(&Global { rack: Some(target.rack), ..global.clone() })?;
        prepare_stops(&mut session, target.rack, |it| it.name == name && it.tenant == target.tenant)?;
    }
    let removal = Command::RemoveService { tenant: target.tenant.clone(), name: name.into() };
    let detached = match snapshot.client.propose(target.rack, removal) {
        Ok(_) => true,
        Err(Refusal::Invalid(_)) => false,
        Err(refusal) => return Err(refusal.into()),
    };
    if detached {
        // It may have been started again meanwhile.
        (snapshot, target) = ClusterSnapshot::locate(&place, name)?;
    }
    let (killed, text) = match &target.task {
        Some(task) if task.state == TaskHealth::Running => {
            (stop(global, &snapshot, task, timeout)?, format!("stopped {name}"))
        }
        Some(task) if detached && was_running => (task.cause.clone(), format!("stopped {name}")),
        Some(task) if detached && is_movable => {
            (task.cause.clone().filter(|it| it == fatewire_wire::moving::TAKEN_AWAY), format!("stopped {name}"))
        }
        _ if detached => (None, format!("stopped {name}")),
        Some(TaskStatus { cause: Some(cause), .. }) => (None, format!("{name} had already ended: {cause}")),
        Some(_) => (None, format!("{name} had already ended")),
        None => bail!("there is no task named {name:?}; `fatewire status` lists them"),
    };
    Ok(Stopped { killed, text })
}

/// Fails if the mount `task` has users. The mount itself sees to one that comes later.
fn check_unused(global: &Global, task: &TaskStatus) -> anyhow::Result<()> {
    let tasks = ClusterSnapshot::take(&Global { rack: Some(task.rack), ..global.clone() }, true)?.status.tasks;
    let users = tasks.iter().filter(|it| it.state == TaskHealth::Running && it.depends_on(task));
    let names = Vec::from_iter(users.map(|it| it.name.as_str()));
    ensure!(names.is_empty(), "the file system of {} is in use; first stop {}", task.name, names.join(", "));
    Ok(())
}

/// Waits for a running task to stop, and returns the cause if it did not end by itself.
fn stop(
    global: &Global,
    snapshot: &ClusterSnapshot,
    task: &TaskStatus,
    timeout: Option<Duration>,
) -> anyhow::Result<Option<String>> {
    let mut processor = snapshot.dial(&task.processor)?;
    if let Answer::Killed(cause) = ask(&mut processor, &Question::Stop(task.id, timeout), task.id, &snapshot.config)? {
        return Ok(Some(cause));
    }
    // A task that ended before it was asked about is known only to the controller.
    let tasks = ClusterSnapshot::take(global, &*task.name)?.status.tasks;
    Ok(tasks.into_iter().find(|it| (it.rack, it.id) == (task.rack, task.id)).and_then(|it| it.cause))
}

/// Puts a question that stops `task`, and returns the answer that comes when that has ended.
pub fn ask(processor: &mut Processor, question: &Question, task: TaskId, config: &Config) -> anyhow::Result<Answer> {
    let mut answer = processor.ask(question)?;
    while let Answer::Stopping(left) = answer {
        answer =
            processor.ask_and_wait(&Question::AwaitStop(task), left + END_WAIT + config.timing.command_deadline())?;
    }
    Ok(answer)
}
