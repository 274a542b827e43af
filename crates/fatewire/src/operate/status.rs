//! `fatewire status`.

use super::Session;
use super::outdated::Outdated;
use super::paging::{by_stall, paging_table};
use super::region::region_table;
use super::table::{cell, sections, some_of, table, word};
use crate::cli::Global;
use crate::units::show_size;
use fatewire_control_state::status::{
    PartHealth, PartStatus, RackStatus, RegionHealth, Status, TaskHealth, TaskStatus,
};
use fatewire_net::{Credentials, now};
use std::time::Duration;

/// The timeout for the controller and the switches. Together with `PROCESSOR_PATIENCE` it keeps `status` under a
/// second.
const CONTROLLER_PATIENCE: Duration = Duration::from_millis(630);
/// The timeout for processor blades to report their tasks' usage. Time that the controller did not use is added to it.
const PROCESSOR_PATIENCE: Duration = Duration::from_millis(170);
/// The most rows that one table shows without `--all`.
const ROWS_MAX: usize = 64;
/// The most ended tasks that are shown without `--all`.
const ENDED_MAX: usize = 10;

/// Show parts, tasks, regions and volumes, and their health
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire status
  fatewire status --rack 0 --all
  fatewire status --json")]
pub struct Args {
    /// List everything, however long. JSON always does
    #[arg(long)]
    all: bool,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let mut session = Session::open(global)?;
    let (status, ()) = read(global, &mut session, fatewire_controller::add_usage)?;
    let report = Report { status: &status, older_binary: Outdated::find(&status, &session.config.host) };
    global.print(&report, || show(&report, args.all))
}

#[derive(serde::Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    status: &'a Status,
    older_binary: Outdated<'a>,
}

/// The status of the rack that was asked for, or else of all, with what `add` gets from their processor blades.
pub fn read<T>(
    global: &Global,
    session: &mut Session,
    add: fn(&Credentials, &mut Status, Duration) -> std::io::Result<T>,
) -> anyhow::Result<(Status, T)> {
    let (start, slack) = (now(), session.config.timing.slack());
    let within = CONTROLLER_PATIENCE + slack * 4;
    let mut status = if session.covers_unlisted_racks(global) {
        session.client.status_of_all(true, within)?
    } else {
        session.client.status_within(&session.racks, true, within)?
    };
    let spare = CONTROLLER_PATIENCE.saturating_sub(now().since(start));
    fatewire_net::raise_descriptor_limit();
    let added = add(&session.credentials, &mut status, PROCESSOR_PATIENCE + spare + slack * 2)?;
    Ok((status, added))
}

/// A table of at most [`ROWS_MAX`] rows. If there are more, those that need attention come first.
fn brief<T>(rows: &[T], all: bool, fine: impl Fn(&T) -> bool, table: impl Fn(Vec<&T>) -> String) -> String {
    let mut shown: Vec<_> = rows.iter().collect();
    if all || rows.len() <= ROWS_MAX {
        return table(shown);
    }
    shown.sort_by_key(|row| fine(row));
    shown.truncate(ROWS_MAX);
    format!("{}and {} more; --all lists them", table(shown), rows.len() - ROWS_MAX)
}

fn show(Report { status, older_binary }: &Report<'_>, all: bool) -> String {
    let (running, mut ended): (Vec<_>, Vec<_>) =
        status.tasks.iter().partition(|task| task.state == TaskHealth::Running);
    if !all {
        ended.retain(|task| task.cause.is_some());
    }
    let older = if all { 0 } else { ended.split_off(ended.len().min(ENDED_MAX)).len() };
    let older = if older > 0 { format!("and {older} more; --all lists them") } else { String::new() };
    let regions = |noun, regions| {
        let healthy = |region: &fatewire_control_state::status::RegionStatus| region.state == RegionHealth::Healthy;
        brief(regions, all, healthy, |rows| region_table(noun, rows))
    };
    let down = status.racks.iter().flat_map(|rack| &rack.services_down);
    let down = down.map(|it| format!("detached task {} of {} is not running: {}", it.name, it.tenant, it.cause));
    let unready = status.racks.iter().flat_map(|rack| &rack.services_unready);
    let unready = unready.map(|it| format!("service {} of {} is not ready: {}", it.name, it.tenant, it.cause));
    let troubled: Vec<_> = status.parts.iter().filter_map(PartStatus::complaint).chain(down).chain(unready).collect();
    sections([
        status.racks.iter().map(|rack| headline(status, rack) + "\n").collect(),
        status.racks.iter().filter_map(super::fabric::note).collect(),
        older_binary.lines(),
        brief(&troubled, all, |_| false, |lines| lines.into_iter().map(|line| format!("{line}\n")).collect()),
        brief(&status.parts, all, |part| part.state == PartHealth::Live && !part.drained, part_table),
        brief(&running, all, |task| task_note(task).is_none(), running_table),
        table(
            "SERVICE,TENANT,ADDRESS",
            running.iter().filter_map(|it| Some([it.name.clone(), it.tenant.clone(), it.address?.to_string()])),
        ),
        brief(&by_stall(&status.tasks), all, |_| false, paging_table),
        ended_table(ended) + &older,
        regions("REGION", &status.regions),
        regions("VOLUME", &status.volumes),
    ])
}

fn headline(status: &Status, rack: &RackStatus) -> String {
    let running = status.tasks.iter().filter(|task| task.rack == rack.rack && task.state == TaskHealth::Running);
    format!("rack {}: {}; tasks running: {}", rack.rack, status.condition(rack).summary, running.count())
}

fn part_table(parts: Vec<&PartStatus>) -> String {
    let row = |part: &PartStatus| {
        let load = match (part.capacity_bytes, part.tasks) {
            (0, _) => None,
            (capacity, 0) => Some(format!("{} of {}", show_size(part.placed_bytes), show_size(capacity))),
            (capacity, tasks) => {
                Some(format!("{} of {}, tasks: {tasks}", show_size(part.placed_bytes), show_size(capacity)))
            }
        };
        let state = word(&part.state) + if part.drained { ",drained" } else { "" };
        let (role, pid) = (cell(Some(word(&part.role))), cell(Some(part.pid).filter(|pid| *pid != 0)));
        [part.name.clone(), word(&part.kind), state, role, part.epoch.to_string(), part.host.clone(), pid, cell(load)]
    };
    table("PART,KIND,STATE,ROLE,EPOCH,HOST,PID,HOLDS", parts.into_iter().map(row))
}

fn task_note(task: &TaskStatus) -> Option<&String> {
    task.waiting.as_ref().or(task.private.as_ref().and_then(|region| region.cause.as_ref()))
}

fn running_table(tasks: Vec<&&TaskStatus>) -> String {
    let row = |task: &&TaskStatus| {
        let [local, remote, pinned] = [task.local_bytes, task.remote_bytes, task.pinned_bytes].map(show_size);
        let (blades, note) = (cell(Some(some_of(&task.blades, 3))), task_note(task).cloned().unwrap_or_default());
        let [name, tenant, class, processor] =
            [&task.name, &task.tenant, &task.class, &task.processor].map(String::clone);
        [name, tenant, class, processor, cell(task.pid), local, remote, pinned, blades, note]
    };
    table("TASK,TENANT,CLASS,PROCESSOR,PID,LOCAL,REMOTE,PINNED,BLADES,NOTE", tasks.into_iter().map(row))
}

fn ended_table(tasks: Vec<&TaskStatus>) -> String {
    let row = |task: &TaskStatus| {
        let end = task.cause.clone().or(task.exit_status.map(|status| format!("status {status}")));
        [task.name.clone(), task.tenant.clone(), word(&task.state), cell(end)]
    };
    table("ENDED TASK,TENANT,STATE,CAUSE", tasks.into_iter().map(row))
}
