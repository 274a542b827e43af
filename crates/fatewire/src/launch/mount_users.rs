//! Finds the programs that the restart of a processor blade would leave without their file system.

use crate::operate::Session;
use anyhow::bail;
use fatewire_config::Part;
use fatewire_control_state::status::{TaskHealth, TaskStatus};
use fatewire_wire::view::PartKind;

/// Fails if a program on another processor blade uses a mount on `part`, unless both would start again.
pub fn check(session: &mut Session, part: &Part) -> anyhow::Result<()> {
    if part.kind != PartKind::Processor {
        return Ok(());
    }
    let tasks = session.current(part.rack, true)?.tasks;
    match stranded(&tasks, part) {
        Some((user, mount)) => bail!(
            "task {} on {} uses the file system of task {}, which ends with {}; stop it first, or add --force",
            user.name,
            user.processor,
            mount.name,
            part.name
        ),
        None => Ok(()),
    }
}

/// The first such program, and its mount.
pub fn stranded<'a>(tasks: &'a [TaskStatus], part: &Part) -> Option<(&'a TaskStatus, &'a TaskStatus)> {
    let running = || tasks.iter().filter(|task| task.rack == part.rack && task.state == TaskHealth::Running);
    let users = running().filter(|user| user.processor != part.name && !user.mounts.is_empty());
    let mut pairs =
        users.flat_map(|user| running().filter(|it| user.mounts.contains(&it.id)).map(move |it| (user, it)));
    pairs.find(|(user, mount)| mount.processor == part.name && !(user.restarts && mount.restarts))
}
