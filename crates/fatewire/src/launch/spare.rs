//! Checks that the cluster can spare a part or a host, by what a controller majority says now.

use super::{mount_users, ready};
use crate::cli::Global;
use crate::operate::{Session, domain, parts};
use anyhow::{Context, bail, ensure};
use fatewire_cluster::lock;
use fatewire_config::{Config, ONLY_HOST, Part};
use fatewire_control_state::status::{PartHealth, RegionStatus, Status, TaskHealth, TaskStatus};
use fatewire_controller::{RackReport, Reports};
use fatewire_wire::RackId;
use fatewire_wire::view::PartKind;
use std::collections::BTreeSet;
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

/// Fails if a task on another host would lose its controller, its switch or its pages along with this host's parts.
/// Where nobody can say, there is no service left to take away.
pub fn check_host(global: &Global) -> anyhow::Result<()> {
    let operator = Global { tenant: None, ..global.clone() };
    let Some(config) = operator.config().ok().filter(|config| config.host != ONLY_HOST) else { return Ok(()) };
    let running = |part: &&Part| matches!(lock::holder(&config.folder, &part.name), Ok(Some(_)));
    let mut own: Vec<_> = config.local().filter(running).map(|part| part.name.clone()).collect();
    let status = (!own.is_empty()).then(|| status_once_seen_leaving(&operator));
    let Some(Ok(status)) = status else { return Ok(()) };
    own.extend(status.parts.iter().filter(|part| is_leaving(&status, &part.host)).map(|part| part.name.clone()));
    let is_current = |task: &&TaskStatus| status.racks.iter().any(|it| it.rack == task.rack && it.stale.is_none());
    let running = status.tasks.iter().filter(|task| task.state == TaskHealth::Running).filter(is_current);
    let processors: BTreeSet<_> =
        running.filter(|task| needs(&status, task, &own)).map(|task| &task.processor).collect();
    let hosts = status.parts.iter().filter(|part| processors.contains(&part.name) && part.host != config.host);
    let hosts: Vec<_> = hosts.map(|part| part.host.as_str()).collect::<BTreeSet<_>>().into_iter().collect();
    ensure!(
        hosts.is_empty(),
        "this host's tasks have stopped, but tasks on {} still need its other parts; run `down` there and then here \
         again, or add --force",
        hosts.join(", ")
    );
    Ok(())
}

/// Whether the host has processor blades and none is live, as when `down` has begun there.
fn is_leaving(status: &Status, host: &str) -> bool {
    let mut processors = status.parts.iter().filter(|it| it.host == host && it.kind == PartKind::Processor).peekable();
    processors.peek().is_some() && processors.all(|it| it.state != PartHealth::Live)
}

/// A status that shows this host's processor blades as stopped. Of two hosts that leave together, at least one then
/// sees the other, and does not count on its parts.
fn status_once_seen_leaving(operator: &Global) -> anyhow::Result<Status> {
    let session = Session::open_to_all_racks(operator)?;
    let (host, mut status) = (&session.config.host, session.status(true)?);
    let has_processors = session.config.local().any(|part| part.kind == PartKind::Processor);
    ready::wait(APPLY_TIMEOUT, || {
        let has_tasks = status.tasks.iter().any(|task| task.state == TaskHealth::Running);
        if !has_processors || !has_tasks || is_leaving(&status, host) {
            return Ok(None);
        }
        status = session.status(true)?;
        Ok(Some("the rack has yet to see this host's processor blades stop".into()))
    })?;
    Ok(status)
}

/// Whether `task` could not carry on, or end cleanly, without the parts called `own`.
fn needs(status: &Status, task: &TaskStatus, own: &[String]) -> bool {
    let part = |name: &String| status.parts.iter().find(|part| part.name == *name);
    let serves_task =
        |name: &&String| part(name).is_some_and(|it| it.kind == PartKind::Controller || it.rack == task.rack);
    let stays = |blade: &String| !own.contains(blade) && part(blade).is_some_and(|it| it.state == PartHealth::Live);
    let is_mapped = |region: &&RegionStatus| {
        (region.rack, &region.tenant) == (task.rack, &task.tenant)
            && task.maps.iter().any(|(_, name)| *name == region.name)
    };
    let regions = status.regions.iter().chain(&status.volumes).filter(is_mapped).chain(&task.private);
    let mut copies = regions.flat_map(|region| &region.extents).map(|extent| &extent.blades);
    !status.outages(&own.iter().filter(serves_task).cloned().collect::<Vec<_>>()).is_empty()
        || copies.any(|blades| blades.iter().any(|blade| own.contains(blade)) && !blades.iter().any(stays))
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
