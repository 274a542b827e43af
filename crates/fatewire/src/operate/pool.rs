//! `fatewire pool`.

use super::Session;
use super::paging::{charts, percent, range};
use super::table::{cell, sections, table, word};
use crate::cli::Global;
use crate::units::show_size;
use anyhow::{Context, bail};
use fatewire_config::Config;
use fatewire_control_state::status::{PartHealth, Status, TaskStatus};
use fatewire_controller::{History, add_usage_and_pools, ask_for_pool};
use fatewire_wire::command::Command;
use fatewire_wire::pool::Totals;
use fatewire_wire::processor::Question;
use fatewire_wire::view::PartKind;
use serde_json::json;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

const PROCESSOR_PATIENCE: Duration = Duration::from_secs(1);

/// Show who holds this host's pool of local memory and why, or change its size
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire pool
  fatewire pool --size 48GiB
  fatewire pool --size host        # whatever the host can spare")]
pub struct Args {
    /// What this host's tasks may have together, from now on. Loans beyond it come back in the background
    #[arg(long, value_name = "SIZE|host", value_parser = crate::launch::local_capacity)]
    size: Option<u64>,
}

pub fn run(global: &Global, Args { size }: Args) -> anyhow::Result<()> {
    let mut session = Session::open(&Global { rack: None, ..global.clone() })?;
    if let Some(bytes) = size {
        session.require_operator("pool --size")?;
        let _turn = fatewire_cluster::lock_folder(&session.config.folder)?;
        let config = Config { local_pool: Some(bytes).filter(|it| *it > 0), ..global.config()? };
        resize(&mut session, &config)?;
    }
    let mut status = host_status(&mut session)?;
    let pools = add_usage_and_pools(&session.credentials, &mut status, PROCESSOR_PATIENCE)?;
    let totals = *pools.hosts.get(&session.config.host).with_context(|| silence(&session))?;
    let mut tasks = Vec::from_iter(status.tasks.iter().filter(|task| task.local_floor_bytes > 0));
    tasks.sort_by_key(|task| (Reverse(task.loan_bytes), Reverse(task.local_floor_bytes)));

    let (mut value, used_bytes) = (json!(totals), tasks.iter().map(|task| task.local_bytes).sum());
    value["used_bytes"] = json!(used_bytes);
    (value["host"], value["tasks"]) =
        (json!(session.config.host), tasks.iter().map(|it| task_value(it, &pools.history_of(it))).collect());
    global.print(&value, || {
        let header = "TASK,TENANT,LOCAL,LOAN,LAST 3 MIN,OWED,USED,REMOTE,STALL,LAST 3 MIN,A MIB SAVES,LIMITED BY";
        sections([
            summary(&session.config.host, &totals, used_bytes),
            table(header, tasks.iter().map(|it| task_row(it, &pools.history_of(it)))),
        ])
    })
}

/// Gives the running pool the size in `config`, and saves that. If the floors of some rack do not fit, nothing changes.
pub fn resize(session: &mut Session, config: &Config) -> anyhow::Result<()> {
    let (old, status) = (Config::load(config.folder.root())?, host_status(session)?);
    let commit = |session: &mut Session, config: &Config| {
        session.racks.clone().into_iter().try_for_each(|rack| {
            session.commit(rack, Command::SizePool { host: config.host.clone(), bytes: config.pool_of(rack) })
        })
    };
    if let Err(refusal) = commit(session, config).and_then(|()| Ok(config.save()?)) {
        let _ = commit(session, &old);
        return Err(refusal);
    }
    ask(session, &status, &Question::SizePool(config.local_pool)).map(drop)
}

/// The status of this host's processor blades and their tasks. The session then covers only their racks.
fn host_status(session: &mut Session) -> anyhow::Result<Status> {
    let config = &session.config;
    session.racks = config.racks().into_iter().filter(|rack| config.local_processors(*rack).next().is_some()).collect();
    if session.racks.is_empty() {
        bail!("{} has no processor blade, and so no pool; ask on a host that has one", session.config.host);
    }
    let mut status = session.status(true)?;
    status.parts.retain(|part| part.kind == PartKind::Processor && part.host == session.config.host);
    let names = BTreeSet::from_iter(status.parts.iter().map(|part| &part.name));
    status.tasks.retain(|task| names.contains(&task.processor));
    Ok(status)
}

fn ask(session: &Session, status: &Status, question: &Question) -> anyhow::Result<Totals> {
    let live = status.parts.iter().filter(|part| part.state != PartHealth::Dead);
    let processors = live.map(|part| (part.name.clone(), part.address));
    let totals = ask_for_pool(&session.credentials, processors, question, PROCESSOR_PATIENCE)?;
    totals.with_context(|| silence(session))
}

fn silence(session: &Session) -> String {
    format!("no processor blade of {} answers; see `fatewire status`", session.config.host)
}

fn summary(host: &str, totals: &Totals, used_bytes: u64) -> String {
    let Totals { size_bytes, is_sized, floors_bytes, held_bytes, owed_bytes } = *totals;
    let size = show_size(size_bytes) + if is_sized { "" } else { " (what the host can spare)" };
    let lent = held_bytes.saturating_sub(floors_bytes);
    let figures = [floors_bytes, lent, owed_bytes, size_bytes.saturating_sub(held_bytes), used_bytes].map(show_size);
    table("HOST,POOL,FLOORS,LENT,OWED,FREE,USED", [[host.to_owned(), size].into_iter().chain(figures)])
}

fn task_value(task: &TaskStatus, history: &History) -> serde_json::Value {
    const FIELDS: &str = "name tenant processor local_floor_bytes local_max_bytes local_limit_bytes loan_bytes owed_bytes \
                          local_bytes remote_bytes stall_share stall_budget gain_per_mib limited_by";
    let all = json!(task);
    FIELDS.split(' ').map(|field| (field, all[field].clone())).chain([("history", json!(history))]).collect()
}

fn task_row(task: &TaskStatus, history: &History) -> impl Iterator<Item = String> + use<> {
    let [loans, stalls] = charts(history);
    let sizes = [task.owed_bytes, task.local_bytes, task.remote_bytes].map(show_size);
    let gain = cell(task.limited_by.map(|_| format!("{:.2} ms/s", task.gain_per_mib * 1e3)));
    let reasons = [percent(task.stall_share), stalls, gain, cell(task.limited_by.map(|bound| word(&bound)))];
    [task.name.clone(), task.tenant.clone(), range(task), show_size(task.loan_bytes), loans]
        .into_iter()
        .chain(sizes)
        .chain(reasons)
}
