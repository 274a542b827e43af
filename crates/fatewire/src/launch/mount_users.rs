//! Finds the programs that the restart of a processor blade would leave without their file system.

use crate::operate::Session;
use anyhow::bail;
use fatewire_config::Part;
use fatewire_control_state::query::Casualty;
use fatewire_control_state::status::{TaskHealth, TaskStatus};
use fatewire_wire::domain::{Cause, Seeds};
use fatewire_wire::view::PartKind;

/// Fails if a program on another processor blade uses a mount on `part`, unless both would start again and the
/// program's failure would cost nothing else.
pub fn check(session: &mut Session, part: &Part) -> anyhow::Result<()> {
    if part.kind != PartKind::Processor {
        return Ok(());
    }
    let tasks = session.current(part.rack, true)?.tasks;
    let users = on_other_blades(&tasks, part);
    let advice = |(user, mount): &(&TaskStatus, &TaskStatus)| {
        format!(
            "task {} on {} uses the file system of task {}, which ends with {}; stop it first, or add --force",
            user.name, user.processor, mount.name, part.name
        )
    };
    if let Some(pair) = users.iter().find(|(user, mount)| !(user.restarts && mount.restarts)) {
        bail!(advice(pair));
    }
    // The tasks on `part` itself end cleanly before its mounts do.
    let ending = || users.iter().map(|(user, _)| *user).chain(tasks.iter().filter(|it| is_running_on(it, part)));
    let is_spared = |lost: &Casualty| ending().any(|task| (&task.tenant, &task.name) == (&lost.tenant, &lost.name));
    for pair @ (user, mount) in &users {
        let seeds = Seeds { tasks: [(user.id, Cause::Mount(mount.id))].into(), ..Seeds::default() };
        let cost = session.client.what_if(part.rack, seeds)?;
        if let Some(lost) = cost.regions.iter().chain(cost.tasks.iter().filter(|it| !is_spared(it))).next() {
            bail!("{} would not survive the failure of {}: {}", lost.name, user.name, advice(pair));
        }
    }
    Ok(())
}

fn is_running_on(task: &TaskStatus, part: &Part) -> bool {
    task.state == TaskHealth::Running && task.processor == part.name
}

/// The programs on other blades that use a mount on `part`, each with that mount.
pub fn on_other_blades<'a>(tasks: &'a [TaskStatus], part: &Part) -> Vec<(&'a TaskStatus, &'a TaskStatus)> {
    let running = tasks.iter().filter(|task| task.rack == part.rack && task.state == TaskHealth::Running);
    let users = running.filter(|user| user.processor != part.name && !user.mounts.is_empty());
    let mounts =
        |user: &'a TaskStatus| tasks.iter().filter(|it| is_running_on(it, part) && user.mounts.contains(&it.id));
    users.flat_map(|user| mounts(user).map(move |mount| (user, mount))).collect()
}
