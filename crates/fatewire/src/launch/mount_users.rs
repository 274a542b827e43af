//! Finds the programs that the restart of a processor blade would leave without their file system.

use crate::operate::Session;
use anyhow::bail;
use fatewire_config::Part;
use fatewire_control_state::query::Casualty;
use fatewire_control_state::status::{TaskHealth, TaskStatus};
use fatewire_wire::command::TaskKind;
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
        let cost = session
            .client
            .what_if(user.rack, Seeds { tasks: [(user.id, Cause::Mount(mount.id))].into(), ..Seeds::default() })?;
        if let Some(lost) = cost.regions.iter().chain(cost.tasks.iter().filter(|it| !is_spared(it))).next() {
            bail!("{} would not survive the failure of {}: {}", lost.name, user.name, advice(pair));
        }
    }
    Ok(())
}

/// Moves each of `parts` behind those whose programs use its mounts, unless they use each other's.
pub fn put_users_first(tasks: &[TaskStatus], parts: &mut [&Part]) {
    for done in 0..parts.len() {
        let left = &mut parts[done..];
        let is_left = |user: &TaskStatus| left.iter().any(|part| part.name == user.processor);
        let next = left.iter().position(|part| !on_other_blades(tasks, part).iter().any(|(user, _)| is_left(user)));
        left[..=next.unwrap_or(0)].rotate_right(1);
    }
}

fn is_running_on(task: &TaskStatus, part: &Part) -> bool {
    task.state == TaskHealth::Running && task.processor == part.name
}

fn may_be_mount_on(task: &TaskStatus, part: &Part) -> bool {
    // A status shows a mount as an export.
    task.kind == TaskKind::Export && is_running_on(task, part)
}

/// The programs on other blades that fail with a mount on `part`, each with that mount.
pub fn on_other_blades<'a>(tasks: &'a [TaskStatus], part: &Part) -> Vec<(&'a TaskStatus, &'a TaskStatus)> {
    let users = tasks.iter().filter(|task| task.state == TaskHealth::Running && task.processor != part.name);
    let mounts: Vec<_> = tasks.iter().filter(|it| may_be_mount_on(it, part)).collect();
    let uses = |(user, mount): &(&TaskStatus, &TaskStatus)| user.depends_on(mount);
    users.flat_map(|user| mounts.iter().map(move |mount| (user, *mount))).filter(uses).collect()
}
