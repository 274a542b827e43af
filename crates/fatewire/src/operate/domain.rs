//! `fatewire what-if` and `fatewire why`.

use super::Session;
use super::session::find_part;
use super::table::{sections, table};
use crate::cli::Global;
use anyhow::{Context, anyhow, bail};
use fatewire_rack::query::{Answer, Casualty, Description, Query};
use fatewire_rack::status::{PartHealth, Status, TaskHealth};
use fatewire_wire::domain::{Cause, Seeds, Verdict};
use fatewire_wire::{Incarnation, RackId};
use serde_json::json;

/// Show who would die if these parts died now, or these tasks crashed
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire what-if r0-mem0
  fatewire what-if r0-mem0 r0-mem1
  fatewire what-if --task cache")]
pub struct WhatIf {
    /// Parts of one rack, which die together
    #[arg(required_unless_present = "tasks")]
    pub parts: Vec<String>,
    /// A task that crashes
    #[arg(long = "task", value_name = "TASK")]
    pub tasks: Vec<String>,
}

/// Show the chain of edges that killed a task
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire why cache")]
pub struct Why {
    /// The task. For a part see `events`, and for a region `status`
    task: String,
}

fn seeds(global: &Global, status: &Status, args: &WhatIf) -> anyhow::Result<Seeds> {
    const SUPPOSED: &str = "what if";
    let mut seeds = Seeds::default();
    for name in &args.parts {
        let part = find_part(status, name)?;
        if part.state == PartHealth::Dead {
            bail!("{name} is dead already; `fatewire events` shows who died with it");
        }
        seeds.parts.insert(Incarnation { part: part.id, epoch: part.epoch }, Verdict::Failed(SUPPOSED.to_owned()));
    }
    for name in &args.tasks {
        let mut running = status.tasks.iter().filter(|task| task.state == TaskHealth::Running);
        let task = running.find(|task| task.name == *name && task.tenant == global.tenant());
        let task =
            task.with_context(|| format!("tenant {} runs no task named {name:?} in that rack", global.tenant()))?;
        seeds.tasks.insert(task.id, Cause::Crashed(SUPPOSED.to_owned()));
    }
    Ok(seeds)
}

fn rack_of_all(session: &mut Session, global: &Global, parts: &[String]) -> anyhow::Result<RackId> {
    let hint = |error: anyhow::Error| match error.downcast_ref() {
        Some(fatewire_config::Error::NoPart(_)) => anyhow!("{error}, and a task is named with --task"),
        _ => error,
    };
    let racks = parts.iter().map(|part| session.rack_of(part).map_err(hint)).collect::<anyhow::Result<Vec<_>>>()?;
    if racks.windows(2).any(|pair| pair[0] != pair[1]) {
        bail!("these parts are in different racks, and no domain leaves its rack; ask about one rack at a time");
    }
    Ok(session.config.rack(racks.first().copied().or(global.rack))?)
}

/// The rack that `args` is about, and who in it would die.
pub fn foresee(global: &Global, args: &WhatIf) -> anyhow::Result<(RackId, Description)> {
    let mut session = Session::open(global)?;
    let rack = rack_of_all(&mut session, global, &args.parts)?;
    let status = session.client.status(&[rack], !args.tasks.is_empty())?;
    Ok((rack, session.client.what_if(rack, seeds(global, &status, args)?)?))
}

pub fn what_if(global: &Global, args: WhatIf) -> anyhow::Result<()> {
    let (rack, told) = foresee(global, &args)?;
    let names = |casualties: &[Casualty]| casualties.iter().map(|it| it.name.clone()).collect::<Vec<_>>();
    let value = json!({
        "parts": args.parts, "rack": rack, "tasks": names(&told.tasks), "regions": names(&told.regions),
        "hurt": names(&told.hurt), "details": told,
    });
    global.print(&value, || forecast(&told))
}

fn forecast(Description { tasks, regions, hurt }: &Description) -> String {
    let rows = |header: &str, casualties: &[Casualty]| {
        table(&format!("{header},TENANT,CAUSE"), casualties.iter().cloned().map(|it| [it.name, it.tenant, it.cause]))
    };
    let (failing, breaking, hurting) = (tasks.len(), regions.len(), hurt.len());
    sections([
        format!(
            "tasks that would fail: {failing}; regions that would break: {breaking}; that would lose a copy: {hurting}"
        ),
        rows("WOULD FAIL", tasks),
        rows("WOULD BREAK", regions),
        rows("WOULD LOSE A COPY", hurt),
    ])
}

pub fn why(global: &Global, Why { task }: Why) -> anyhow::Result<()> {
    let mut session = Session::open(global)?;
    let answers = session.ask_all(&Query::Why { tenant: global.tenant.clone(), task: task.clone() })?;
    let found = answers.into_iter().filter_map(|answer| if let Answer::Why(why) = answer { why } else { None });
    if let Some(why) = found.max_by_key(|why| why.unix_ns) {
        return global.print(&why, || format!("task {task} failed:\n  {}", why.chain.join("\n  ")));
    }
    let status = session.status(true)?;
    let known = status.tasks.iter().find(|known| known.name == task);
    let known = known
        .with_context(|| format!("no task named {task:?} runs or has ended lately; see `fatewire status --all`"))?;
    let value = json!({ "task": task, "tenant": known.tenant, "rack": known.rack, "cause": known.cause, "chain": [] });
    global.print(&value, || match (&known.cause, known.exit_status) {
        (Some(cause), _) => format!("task {task} failed: {cause}"),
        (None, Some(status)) => format!("task {task} did not fail: it ended cleanly, with status {status}"),
        (None, None) => format!("task {task} has not failed: it is running"),
    })
}
