//! `fatewire tenant`.

use super::Session;
use super::table::{cell, table};
use crate::cli::Global;
use crate::units::{self, show_size};
use fatewire_control_state::query::{Answer, Query, TenantUsage};
use fatewire_wire::command::{Command, QuotaChange};

/// Show what tenants hold, and set their quotas
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire tenant list
  fatewire tenant set builds --memory 64GiB --local 8GiB --tasks 500
  fatewire tenant set builds --memory unlimited
  fatewire tenant user builds builder")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List tenants that have a quota or hold something
    List,
    /// Set a tenant's limits in each rack. Those not given stay, and nothing that it holds is taken away
    Set(Set),
    /// Name the user that runs a tenant's detached tasks, on every host
    User {
        /// The tenant
        name: String,
        /// An account on the rack's hosts [default: none, which runs each task as its caller, on the caller's host]
        user: Option<String>,
    },
}

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
struct Set {
    /// The tenant, which need not exist yet
    name: String,
    /// Regions and tasks' remote memory, each page counted once; or `unlimited`
    #[arg(long, value_name = "SIZE", group = "limits", value_parser = |text: &str| limit(text, units::size))]
    memory: Option<Limit>,
    /// Local memory, as the sum of its tasks' caps; or `unlimited`
    #[arg(long, value_name = "SIZE", group = "limits", value_parser = |text: &str| limit(text, units::size))]
    local: Option<Limit>,
    /// Volumes, each page counted once; or `unlimited`
    #[arg(long, value_name = "SIZE", group = "limits", value_parser = |text: &str| limit(text, units::size))]
    storage: Option<Limit>,
    /// Running tasks; or `unlimited`
    #[arg(long, value_name = "N", group = "limits", value_parser = |text: &str| limit(text, count))]
    tasks: Option<Limit>,
    /// Named regions and volumes; or `unlimited`
    #[arg(long, value_name = "N", group = "limits", value_parser = |text: &str| limit(text, count))]
    regions: Option<Limit>,
    /// Pages read and written, such as 10Gbit/s or 500MB/s; or `unlimited`
    #[arg(long, value_name = "RATE", group = "limits", value_parser = |text: &str| limit(text, units::rate))]
    bandwidth: Option<Limit>,
}

#[derive(Clone, Copy)]
struct Limit(Option<u64>);

fn count(text: &str) -> Result<u64, String> {
    text.parse().map_err(|_| "write a whole number".to_owned())
}

fn limit(text: &str, amount: fn(&str) -> Result<u64, String>) -> Result<Limit, String> {
    match text {
        "unlimited" => Ok(Limit(None)),
        "0" => Ok(Limit(Some(0))),
        _ => amount(text).map(Some).map(Limit).map_err(|error| format!("{error}, or `unlimited`")),
    }
}

fn tenants(session: &mut Session) -> anyhow::Result<Vec<TenantUsage>> {
    let answers = session.ask_all(&Query::Tenants)?.into_iter();
    Ok(answers.flat_map(|answer| if let Answer::Tenants(tenants) = answer { tenants } else { Vec::new() }).collect())
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let mut session = Session::open_to_all_racks(global)?;
    let changed = match args.action {
        Action::List => None,
        Action::Set(set) => Some(set_quota(&mut session, set)?),
        Action::User { name, user } => {
            for rack in session.racks.clone() {
                session.commit(rack, Command::SetUser { tenant: name.clone(), user: user.clone() })?;
            }
            Some(name)
        }
    };
    let mut listed = tenants(&mut session)?;
    listed.retain(|tenant| changed.as_ref().is_none_or(|name| *name == tenant.name));
    global.print(&listed, || {
        table("TENANT,RACK,MEMORY,LOCAL,STORAGE,TASKS,REGIONS,USER,BANDWIDTH", listed.iter().map(row))
    })
}

fn set_quota(
    session: &mut Session,
    Set { name, memory, local, storage, tasks, regions, bandwidth }: Set,
) -> anyhow::Result<String> {
    let [memory, local, storage, tasks, regions, bandwidth] =
        [memory, local, storage, tasks, regions, bandwidth].map(|it| it.map(|Limit(limit)| limit));
    for rack in session.racks.clone() {
        let change = QuotaChange { memory, storage, tasks, regions, local, bandwidth };
        session.commit(rack, Command::ChangeQuota { tenant: name.clone(), change })?;
    }
    Ok(name)
}

fn row(
    TenantUsage { name, rack, quota, memory_bytes, local_bytes, storage_bytes, tasks, regions, user, .. }: &TenantUsage,
) -> [String; 9] {
    let used = |held: &u64, limit: Option<u64>, show: fn(u64) -> String| match limit {
        Some(limit) => format!("{} of {}", show(*held), show(limit)),
        None => show(*held),
    };
    let (memory, storage) =
        (used(memory_bytes, quota.memory, show_size), used(storage_bytes, quota.storage, show_size));
    [
        name.clone(),
        rack.to_string(),
        memory,
        used(local_bytes, quota.local, show_size),
        storage,
        used(tasks, quota.tasks, |count| count.to_string()),
        used(regions, quota.regions, |count| count.to_string()),
        cell(user.as_ref()),
        cell(quota.bandwidth.map(|rate| format!("{}/s", show_size(rate)))),
    ]
}
