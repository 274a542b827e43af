//! `fatewire what-if` and `fatewire why`.

use super::session::find_part;
use super::table::{sections, table, word};
use super::{Session, hosts};
use crate::cli::Global;
use anyhow::{Context, anyhow, bail};
use fatewire_control_state::capacity::Shortfall;
use fatewire_control_state::query::{self, Answer, Casualty, Description, Query};
use fatewire_control_state::status::{PartHealth, Status, TaskHealth, TaskStatus};
use fatewire_wire::command::RegionName;
use fatewire_wire::domain::{Cause, Seeds, Verdict};
use fatewire_wire::{Incarnation, RackId};
use serde_json::json;

/// Show who would die if these parts or hosts died now, or these tasks crashed
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire what-if r0-mem0
  fatewire what-if r0-mem0 r0-mem1
  fatewire what-if --host localhost
  fatewire what-if --task cache")]
pub struct WhatIf {
    /// Parts of one rack, or whole hosts, which die together
    #[arg(required_unless_present_any = ["tasks", "hosts"], value_name = "PART|HOST")]
    pub parts: Vec<String>,
    /// A host whose parts all die, even if some part has the same name
    #[arg(long = "host", value_name = "HOST")]
    pub hosts: Vec<String>,
    /// A task that crashes
    #[arg(long = "task", value_name = "TASK")]
    pub tasks: Vec<String>,
}

/// Show the chain of edges that killed a task or broke a region
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire why cache
  fatewire why objects")]
pub struct Why {
    /// The task, or else the region or volume. For a part see `events`
    name: String,
    /// The name is a region's or a volume's, even if a task has it too
    #[arg(long)]
    region: bool,
}

fn seeds(tenant: &str, status: &Status, parts: &[String], tasks: &[String]) -> anyhow::Result<Seeds> {
    const SUPPOSED: &str = "what if";
    let mut seeds = Seeds::default();
    for name in parts {
        let part = find_part(status, name)?;
        if part.state == PartHealth::Dead {
            bail!("{name} is dead already; `fatewire events` shows who died with it");
        }
        seeds.parts.insert(Incarnation { part: part.id, epoch: part.epoch }, Verdict::Failed(SUPPOSED.to_owned()));
    }
    for name in tasks {
        let mut running = status.tasks.iter().filter(|task| task.state == TaskHealth::Running);
        let task = running.find(|task| task.name == *name && task.tenant == tenant);
        let task = task.with_context(|| format!("tenant {tenant} runs no task named {name:?} in that rack"))?;
        seeds.tasks.insert(task.id, Cause::Crashed(SUPPOSED.to_owned()));
    }
    Ok(seeds)
}

fn rack_of_all(session: &mut Session, global: &Global, parts: &[String]) -> anyhow::Result<RackId> {
    let hint = |error: anyhow::Error| match error.downcast_ref() {
        Some(fatewire_config::Error::NoPart(_)) => anyhow!("{error} and their hosts, and a task is named with --task"),
        _ => error,
    };
    let racks = parts.iter().map(|part| session.rack_of(part).map_err(hint)).collect::<anyhow::Result<Vec<_>>>()?;
    if racks.windows(2).any(|pair| pair[0] != pair[1]) {
        bail!("these parts are in different racks, and no domain leaves its rack; ask about one rack at a time");
    }
    Ok(session.config.rack(racks.first().copied().or(global.rack))?)
}

/// What the loss of some parts, hosts and tasks would cost.
struct Forecast {
    /// The parts that were named, and then those of the hosts.
    parts: Vec<String>,
    /// The rack of those parts. It is `None` if they are in several racks, or in none.
    rack: Option<RackId>,
    description: Description,
    outages: Vec<String>,
    shortfalls: Vec<Shortfall>,
}

/// Returns who would die if these parts of `rack` died now.
pub fn what_if_parts(
    global: &Global,
    session: &mut Session,
    rack: RackId,
    parts: &[String],
) -> anyhow::Result<Description> {
    let seeds = seeds(global.tenant(), &session.current(rack, false)?, parts, &[])?;
    Ok(session.client.what_if(rack, seeds)?)
}

fn make_forecast(
    global: &Global,
    WhatIf { mut parts, hosts: mut host_names, tasks }: WhatIf,
) -> anyhow::Result<Forecast> {
    let mut session = Session::open_to_all_racks(global)?;
    let fleet = session.status(false)?;
    host_names.extend(hosts::take_hosts(&session.config, &fleet, &mut parts));
    let hosted = hosts::parts_on(&fleet, &host_names)?;
    let mut racks = hosts::by_rack(&hosted);
    let named = !parts.is_empty() || !tasks.is_empty();
    let named_rack = if named { Some(rack_of_all(&mut session, global, &parts)?) } else { None };
    if let Some(rack) = named_rack {
        racks.entry(rack).or_default().extend_from_slice(&parts);
    }
    let mut description = Description::default();
    for (rack, dying) in &racks {
        let crashing = if named_rack == Some(*rack) { &tasks[..] } else { &[] };
        let status = session.known(*rack, !crashing.is_empty())?;
        description.append(session.client.what_if(*rack, seeds(&session.tenant(), &status, dying, crashing)?)?);
    }
    parts.extend(hosted.iter().map(|part| part.name.clone()));
    let rack = racks.keys().next().copied().filter(|_| racks.len() == 1);
    let mut shortfalls = Vec::new();
    for (rack, _) in racks.iter().filter(|(_, dying)| !dying.is_empty()) {
        let capacity = super::capacity::of_rack(&mut session, *rack)?;
        shortfalls.extend(capacity.without("those parts", |blade| parts.contains(&blade.name)));
    }
    Ok(Forecast { shortfalls, outages: fleet.outages(&parts), parts, rack, description })
}

pub fn what_if(global: &Global, args: WhatIf) -> anyhow::Result<()> {
    let Forecast { parts, rack, description, outages, shortfalls } = make_forecast(global, args)?;
    let names = |casualties: &[Casualty]| casualties.iter().map(|it| it.name.clone()).collect::<Vec<_>>();
    let value = json!({
        "parts": parts, "rack": rack, "tasks": names(&description.tasks), "regions": names(&description.regions),
        "hurt": names(&description.hurt), "private": names(&description.private), "unavailable": names(&description.unavailable),
        "stranded": names(&description.stranded), "outages": outages, "shortfalls": shortfalls, "details": description,
    });
    let warnings: Vec<_> = outages.into_iter().chain(shortfalls.into_iter().map(|it| it.warning)).collect();
    global.print(&value, || sections([forecast(&description), warnings.join("\n")]))
}

fn forecast(description: &Description) -> String {
    let Description { tasks, regions, private, unavailable, stranded, .. } = description;
    let rows = |header: &str, casualties: &[Casualty]| {
        table(&format!("{header},TENANT,CAUSE"), casualties.iter().cloned().map(|it| [it.name, it.tenant, it.cause]))
    };
    let hurt = [&description.hurt_but_available()[..], private].concat();
    let (failing, breaking, hurting) = (tasks.len(), regions.len(), hurt.len());
    let mut totals = format!(
        "tasks that would fail: {failing}; regions that would break: {breaking}; that would lose a copy: {hurting}"
    );
    if !unavailable.is_empty() {
        totals += &format!("; volumes that would be unavailable: {}", unavailable.len());
    }
    if !stranded.is_empty() {
        totals += &format!("; services that could not restart: {}", stranded.len());
    }
    sections([
        totals,
        rows("WOULD FAIL", tasks),
        rows("COULD NOT RESTART", stranded),
        rows("WOULD BREAK", regions),
        rows("WOULD BE UNAVAILABLE", unavailable),
        rows("WOULD LOSE A COPY", &hurt),
    ])
}

pub fn why(global: &Global, Why { name: task, region }: Why) -> anyhow::Result<()> {
    let mut session = Session::open_to_all_racks(global)?;
    if region {
        let missing = format!("there is no region or volume named {task:?}; see `fatewire status`");
        return why_region(global, &mut session, &task, missing);
    }
    let answers = session.ask_all(&Query::Why { tenant: global.tenant.clone(), task: task.clone() })?;
    let found = answers.into_iter().filter_map(|answer| if let Answer::Why(why) = answer { why } else { None });
    let (failure, status) = (found.max_by_key(|why| why.unix_ns), session.status(&*task)?);
    let is_meant = |it: &&TaskStatus| it.name == task && failure.as_ref().is_none_or(|why| why.tenant == it.tenant);
    // A task that runs is newer than any that has ended, in whichever rack.
    let newest = status.tasks.iter().filter(is_meant).min_by_key(|it| it.state != TaskHealth::Running);
    let story = |heading: &str, why: &query::Why| format!("{heading}:\n  {}", why.chain.join("\n  "));
    let known = match (newest, &failure) {
        (Some(known), None) => known,
        (Some(known), Some(_)) if known.state != TaskHealth::Failed && !known.restarts => known,
        (Some(known), Some(why)) if known.state != TaskHealth::Failed => {
            return global.print(why, || story(&format!("task {task} was started again after this failure"), why));
        }
        (_, Some(why)) => return global.print(why, || story(&format!("task {task} failed"), why)),
        (None, None) => {
            let missing = format!(
                "no task named {task:?} runs or has ended lately, and no region has that name; see `fatewire status --all`"
            );
            return why_region(global, &mut session, &task, missing);
        }
    };
    let value = json!({
        "task": task, "tenant": known.tenant, "rack": known.rack, "cause": known.cause, "chain": [], "earlier": failure,
    });
    let verdict = match (&known.cause, known.exit_status) {
        (Some(cause), Some(_)) => format!("task {task} did not end cleanly: {cause}"),
        (Some(cause), None) => format!("task {task} failed: {cause}"),
        (None, Some(status)) => format!("task {task} did not fail: it ended cleanly, with status {status}"),
        (None, None) => format!("task {task} has not failed: it is running"),
    };
    let earlier = failure.iter().map(|why| story("\nan earlier task of that name failed", why));
    global.print(&value, || verdict + &earlier.collect::<String>())
}

/// Explains the state of a region or volume. Where several have the name, the caller's own and a broken one come first.
fn why_region(global: &Global, session: &mut Session, name: &str, missing: String) -> anyhow::Result<()> {
    let (Status { regions, volumes, .. }, own) = (session.status(name)?, session.tenant());
    let all = regions.into_iter().map(|it| ("region", it)).chain(volumes.into_iter().map(|it| ("volume", it)));
    let wanted = all.filter(|(_, it)| it.name == name && (global.tenant.is_none() || it.tenant == own));
    let (noun, found) = wanted.max_by_key(|(_, it)| (it.tenant == own, it.cause.is_some())).context(missing)?;
    let query = Query::WhyRegion(RegionName { tenant: found.tenant.clone(), name: name.to_owned() });
    let Answer::WhyRegion(chain) = session.client.query(found.rack, query)?.answer else {
        bail!("the controller answered another question");
    };
    let value = json!({
        "region": name, "tenant": found.tenant, "rack": found.rack, "state": found.state, "cause": found.cause,
        "chain": chain, "derived_from": found.derived_from,
    });
    let risk = |source| format!("it is derived from region {source}, which is still open, and is tainted if that is");
    let reasons = if chain.is_empty() { Vec::from_iter(found.cause) } else { chain };
    let lines: Vec<_> = reasons.into_iter().chain(found.derived_from.iter().map(risk)).collect();
    let heading = format!("{noun} {name} is {}", word(&found.state));
    global.print(&value, || if lines.is_empty() { heading } else { format!("{heading}:\n  {}", lines.join("\n  ")) })
}
