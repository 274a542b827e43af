//! Checks that the cluster can spare a part, by what a controller majority says now.

use super::{mount_users, ready};
use crate::cli::Global;
use crate::operate::{Session, domain, parts};
use anyhow::{Context, bail, ensure};
use fatewire_config::{Config, Part};
use fatewire_control_state::status::PartHealth;
use fatewire_controller::{RackReport, Reports};
use fatewire_wire::RackId;
use fatewire_wire::view::PartKind;
use std::time::Duration;

/// How long a replica that hears the leader may take to apply a command.
const APPLY_TIMEOUT: Duration = Duration::from_millis(2500);

/// Fails if stopping `part` would end a task on another part, lose a region, or leave the controller without a majority.
pub fn check(global: &Global, session: &mut Session, part: &Part) -> anyhow::Result<()> {
    match part.kind {
        PartKind::Controller => check_replica(session, &part.name),
        PartKind::Processor => mount_users::check(session, part),
        PartKind::Memory | PartKind::Storage | PartKind::Switch => check_domain(global, session, part),
    }
}

/// Whether, in every rack, `counts` holds for enough replicas other than `name` to elect a leader, or for all of them.
pub fn others_suffice(config: &Config, reports: &Reports, name: &str, counts: impl Fn(&RackReport) -> bool) -> bool {
    let others = || reports.iter().filter(|(other, _)| *other != name).flat_map(|(_, report)| report);
    config.racks().into_iter().all(|rack| {
        let counted = others().filter(|report| report.racks.iter().any(|it| it.rack == rack && counts(it)));
        counted.count() >= (reports.len() / 2 + 1).min(reports.len() - 1)
    })
}

/// A replica that was cut off a moment ago still says that it has caught up, so each must apply a new command. That
/// command drains the replica `name`, if it is not drained yet.
fn check_replica(session: &mut Session, name: &str) -> anyhow::Result<()> {
    let config = session.config.clone();
    if config.controllers().len() == 1 {
        return Ok(());
    }
    let refusal = || format!("the other replicas could not do without {name}; start them first, or add --force");
    parts::drain_part(session, name, false).with_context(refusal)?;
    let committed = session.client.reports();
    let latest = |rack: RackId| {
        committed.values().flatten().flat_map(|it| &it.racks).filter(|it| it.rack == rack).map(|it| it.applied).max()
    };
    let is_current = |it: &RackReport| it.caught_up && Some(it.applied) >= latest(it.rack);
    let look = || {
        Ok((!others_suffice(&config, &session.client.reports(), name, is_current))
            .then(|| "the other replicas lag".into()))
    };
    ensure!(ready::wait(APPLY_TIMEOUT, look)?.is_none(), refusal());
    Ok(())
}

/// A copy on a suspect blade does not count, because that blade may already have crashed.
fn check_domain(global: &Global, session: &mut Session, part: &Part) -> anyhow::Result<()> {
    let parts = session.current(part.rack, false)?.parts;
    if !parts.iter().any(|row| row.name == part.name && matches!(row.state, PartHealth::Live | PartHealth::Suspect)) {
        return Ok(());
    }
    let suspects = parts.iter().filter(|row| row.state == PartHealth::Suspect && row.kind == part.kind);
    let mut dying: Vec<_> = suspects.map(|row| row.name.clone()).filter(|name| *name != part.name).collect();
    let mut casualties = |dying: &[String]| {
        let cost = domain::what_if_parts(global, session, part.rack, dying)?;
        anyhow::Ok(cost.regions.into_iter().chain(cost.tasks).map(|it| (it.tenant, it.name)).collect::<Vec<_>>())
    };
    let anyway = if dying.is_empty() { Vec::new() } else { casualties(&dying)? };
    dying.push(part.name.clone());
    match casualties(&dying)?.into_iter().find(|it| !anyway.contains(it)) {
        Some((_, first)) => bail!(
            "{first} would not survive a restart of {}; give its copies somewhere to go first, or add --force",
            part.name
        ),
        None => Ok(()),
    }
}
