//! `fatewire stop`.

use super::Survey;
use crate::cli::Global;
use anyhow::bail;
use fatewire_rack::status::TaskHealth;
use fatewire_wire::command::{Command, Refusal};
use fatewire_wire::local::STOP_GRACE;
use fatewire_wire::processor::Question;

/// End a task cleanly, which harms nobody
///
/// A program gets SIGTERM, and an export or a mount flushes. Whatever has not ended after ten seconds is ended for it.
/// A detached task is not started again. This returns once the task has ended.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire stop cache
  fatewire stop build --tenant ci")]
pub struct Args {
    /// The task
    #[arg(value_name = "TASK")]
    name: String,
}

pub fn run(global: &Global, Args { name }: Args) -> anyhow::Result<()> {
    let mut survey = Survey::take(global, true)?;
    let mut target = survey.find(global, &name)?;
    let removal = Command::RemoveService { tenant: target.tenant.clone(), name: name.clone() };
    let detached = match survey.client.propose(target.rack, removal) {
        Ok(_) => true,
        Err(Refusal::Invalid(_)) => false,
        Err(refusal) => return Err(refusal.into()),
    };
    if detached {
        // It may have been started again meanwhile.
        survey = Survey::take(global, true)?;
        target = survey.find(global, &name)?;
    }
    let text = match &target.task {
        Some(task) if task.state == TaskHealth::Running => {
            let longest = STOP_GRACE + survey.config.timing.command_deadline();
            survey.dial(&task.processor)?.ask_and_wait(&Question::Stop(task.id), longest)?;
            format!("stopped {name}")
        }
        _ if detached => format!("stopped {name}"),
        Some(_) => format!("{name} had already ended"),
        None => bail!("there is no task named {name:?}; `fatewire status` lists them"),
    };
    global.print(&serde_json::json!({ "stopped": name }), || text)
}
