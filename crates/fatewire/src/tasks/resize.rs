//! `fatewire resize`.

use super::ClusterSnapshot;
use super::cap::CapArgs;
use crate::cli::Global;
use crate::operate::paging::percent;
use crate::units::show_size;
use anyhow::bail;
use fatewire_control_state::status::TaskHealth;
use fatewire_wire::cap::Cap;
use fatewire_wire::processor::Question;

/// Change how much local memory a running program may have
///
/// The new cap is in force when this returns, and what exceeds it is evicted in the background. A detached task keeps
/// it when it is started again.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire resize cache --local 1GiB
  fatewire resize cache --local 512MiB..4GiB
  fatewire resize cache --local auto --stall 2%")]
pub struct Args {
    /// The task
    #[arg(value_name = "TASK")]
    name: String,
    #[command(flatten)]
    cap: CapArgs,
}

pub fn run(global: &Global, Args { name, cap }: Args) -> anyhow::Result<()> {
    let cap = cap.cap()?;
    set_cap(global, &name, cap)?;
    let (bytes, budget, text) = match cap {
        Cap::Fixed(bytes) => (Some(bytes), None, format!("{name} may have {} of local memory", show_size(bytes))),
        Cap::Pooled { min, max } => {
            let most = max.map(|max| format!(" up to {}", show_size(max))).unwrap_or_default();
            (None, None, format!("{name} is guaranteed {} of local memory, and may borrow{most}", show_size(min)))
        }
        Cap::Auto(budget) => {
            let text = format!("{name} has an automatic cap, and may stall for {}", percent(budget.fraction()));
            (None, Some(budget.fraction()), text)
        }
    };
    let value = serde_json::json!({
        "task": name, "local_limit_bytes": bytes, "local_floor_bytes": cap.floor_bytes(), "local_max_bytes": cap.max_bytes(),
        "stall_budget": budget,
    });
    global.print(&value, || text)
}

pub fn set_cap(global: &Global, name: &str, cap: Cap) -> anyhow::Result<()> {
    let (snapshot, target) = ClusterSnapshot::locate(global, name)?;
    let task = match target.task {
        Some(task) if task.state == TaskHealth::Running => task,
        Some(_) => bail!("{name} has ended, and only a running task can be resized"),
        None => bail!("there is no task named {name:?}; `fatewire status` lists them"),
    };
    // One earlier change may be ahead of this one.
    let patience = snapshot.config.timing.command_deadline() * 2;
    snapshot.dial(&task.processor)?.ask_and_wait(&Question::Resize(task.id, cap), patience).map(drop)
}
