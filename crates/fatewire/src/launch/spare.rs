//! Checks that the cluster can spare a part or a host, by what a controller majority says now.

use super::{mount_users, ready};
use crate::cli::Global;
use crate::operate::{Session, domain, parts};
use anyhow::{Context, bail, ensure};
use fatewire_cluster::lock;
use fatewire_config::{Config, Part};
use fatewire_control_state::status::{PartHealth, RegionStatus, Status, TaskHealth, TaskStatus};
use fatewire_controller::{Process, RackReport, Reports, ask_for_tasks};
use fatewire_wire::RackId;
use fatewire_wire::view::PartKind;
use std::collections::BTreeSet;
use std::time::Duration;

/// How long a replica that hears the leader may take to apply a command.
const APPLY_TIMEOUT: Duration = Duration::from_millis(2500);
/// How long a processor blade may take to list its tasks.
const PROCESSOR_TIMEOUT: Duration = Duration::from_millis(1500);

/// Fails if stopping `part` would end a task on another part, lose a region, or leave the controller without a majority.
pub fn check(global: &Global, session: &mut Session, part: &Part) -> anyhow::Result<()> {
    match part.kind {
        PartKind::Controller => check_replica(session, &part.name),
        PartKind::Processor => mount_users::check(session, part),
        PartKind::Memory | PartKind::Storage | PartKind::Switch => check_domain(global, session, part),
    }
}

/// Fails if a task on another host would lose its controller, its switch or its pages along with this host's parts, or
/// if no controller majority can rule that out.
pub fn check_host(global: &Global) -> anyhow::Result<()> {
    let Some(config) = global.config().ok().filter(|config| !config.is_standalone()) else { return Ok(()) };
    let process = |part: &Part| {
        let pid = lock::holder(&config.folder, &part.name).ok()??;
        Some((part.name.clone(), pid.as_raw_nonzero().get().unsigned_abs()))
    };
    let own: Vec<_> = config.local().filter_map(process).collect();
    if own.is_empty() {
        return Ok(());
    }
    let cannot_ask = "cannot check whether other hosts' tasks need this host's parts; --force skips that";
    let mut session = Session::open_as_operator(global).context(cannot_ask)?;
    // Without the controller, the processor blades of the racks in the description are asked.
    drop(session.find_all_racks(global));
    let verdict = check_leaving(global, &mut session, own);
    if verdict.is_err() {
        // A replica that misses this only makes other hosts more careful.
        drop(session.client.leave(Vec::new()));
    }
    verdict
}

/// Tells the controller that the `own` processes are about to stop, and checks what that would cost.
fn check_leaving(global: &Global, session: &mut Session, own: Vec<Process>) -> anyhow::Result<()> {
    let mut gone: Vec<_> = own.iter().map(|(name, _)| name.clone()).collect();
    let known = session.client.leave(own).ok().and_then(|leaving| Some((leaving, session.status(true).ok()?)));
    let (leaving, status) = known.unwrap_or_default();
    let is_current = |rack: RackId| status.racks.iter().any(|it| it.rack == rack && it.stale.is_none());

    // Tasks go on without a majority, so their processor blades are asked instead.
    let config = session.config.clone();
    let serves = |rack| config.local().any(|part| part.kind == PartKind::Controller || part.rack == rack);
    let unknown = config.of_kind(PartKind::Processor).filter(|it| !is_current(it.rack) && serves(it.rack));
    let unknown: Vec<_> = unknown.filter(|part| part.host != config.host).collect();
    let addresses = unknown.iter().map(|part| (part.name.clone(), part.address(part.bind.port())));
    fatewire_net::raise_descriptor_limit();
    let answers = ask_for_tasks(&session.credentials, addresses, PROCESSOR_TIMEOUT + config.timing.slack() * 2)?;
    // One that runs another release cannot say, and stops only when `down` runs on its host.
    let busy = unknown.iter().zip(answers).filter(|(_, tasks)| match tasks {
        Ok(tasks) => !tasks.is_empty(),
        Err(kind) => *kind == std::io::ErrorKind::Unsupported,
    });
    refuse_for(busy.map(|(part, _)| &part.host), "may need its other parts, and no controller majority can tell")?;

    let also_leaving = status.parts.iter().filter(|part| leaving.contains(&(part.name.clone(), part.pid)));
    gone.extend(also_leaving.map(|part| part.name.clone()));
    let running = status.tasks.iter().filter(|task| task.state == TaskHealth::Running && is_current(task.rack));
    let elsewhere =
        |task: &&TaskStatus| status.parts.iter().any(|it| it.name == task.processor && it.host != config.host);
    let mut doomed = Vec::new();
    for rack in running.clone().filter(elsewhere).map(|task| task.rack).collect::<BTreeSet<_>>() {
        // A class may die with any copy.
        let blades = status.parts.iter().filter(|it| it.rack == rack && it.kind == PartKind::Memory && it.groups > 0);
        let blades = Vec::from_iter(blades.map(|it| it.name.clone()).filter(|name| gone.contains(name)));
        if !blades.is_empty() {
            let tasks = domain::what_if_parts(global, session, rack, &blades)?.tasks;
            doomed.extend(tasks.into_iter().map(|it| (rack, it.tenant, it.name)));
        }
    }
    let is_doomed = |task: &TaskStatus| doomed.contains(&(task.rack, task.tenant.clone(), task.name.clone()));
    let processors: BTreeSet<_> =
        running.filter(|task| needs(&status, task, &gone) || is_doomed(task)).map(|task| &task.processor).collect();
    let needy = status.parts.iter().filter(|part| processors.contains(&part.name) && part.host != config.host);
    refuse_for(needy.map(|part| &part.host), "still need its other parts")
}

/// Fails if there are any `hosts`, and says `what` holds for their tasks.
fn refuse_for<'a>(hosts: impl Iterator<Item = &'a String>, what: &str) -> anyhow::Result<()> {
    let hosts = Vec::from_iter(hosts.map(String::as_str).collect::<BTreeSet<_>>());
    ensure!(
        hosts.is_empty(),
        "this host's tasks have stopped, but tasks on {} {what}; run `down` there and then here again, or add --force",
        hosts.join(", ")
    );
    Ok(())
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

/// A replica that was cut off a moment ago still says that it has caught up, so each must store and apply a new command. That
/// command drains the replica `name`, if it is not drained yet.
fn check_replica(session: &mut Session, name: &str) -> anyhow::Result<()> {
    let config = session.config.clone();
    if config.controllers().len() == 1 {
        return Ok(());
    }
    let refusal = || format!("the other replicas could not do without {name}; start them first, or add --force");
    parts::drain_briefly(session, name, false).with_context(refusal)?;
    let committed = session.client.reports();
    let latest = |rack: RackId| {
        committed.values().flatten().flat_map(|it| &it.racks).filter(|it| it.rack == rack).map(|it| it.applied).max()
    };
    let is_current = |it: &RackReport| it.caught_up && Some(it.applied.min(it.stored)) >= latest(it.rack);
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
