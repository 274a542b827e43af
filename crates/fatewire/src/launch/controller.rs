//! `fatewire controller`, which lists the controller's replicas, replaces one, or goes on after a cold start.

use super::{process, ready, spare};
use crate::cli::{self, Global};
use anyhow::{Context, bail};
use fatewire_config::Config;
use fatewire_controller::{Client, LOG_FILE, Report, Reports};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Identity, RackId};
use std::path::Path;
use std::time::Duration;

/// How long to wait for the other replicas to finish recovering after `--force`. The wait may expire, because they may
/// also be waiting for a second missing replica.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(3);
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);

const LOSS: &str = "changes that no remaining replica stored would be lost, such as recent regions, volumes and deaths";

/// Look at the controller's replicas, replace one, or go on after a cold start
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire controller list
  fatewire controller replace ctl2
  fatewire controller proceed")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show each replica's place in each rack's Raft group, and what it waits for
    List,
    /// Swap a replica for a fresh one, which catches up from the others
    Replace {
        /// The replica
        #[arg(value_name = "PART")]
        name: String,
        /// Go on without a majority, from the best log that is left
        #[arg(long)]
        force: bool,
    },
    /// Give up the parts that a rack waits for after a cold start, which must be off
    Proceed {
        /// Also lift the seal of a rack whose log went back, and go on without its lost commands
        #[arg(long)]
        accept_loss: bool,
    },
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let config = global.config()?;
    match args.action {
        Action::List => list(global, Client::new(&config, &config.caller(global.tenant.as_deref())?)?.reports()),
        Action::Replace { name, force } => replace(global, &config, &name, force),
        Action::Proceed { accept_loss } => crate::operate::roll_call::proceed(global, accept_loss),
    }
}

fn list(global: &Global, mut reports: Reports) -> anyhow::Result<()> {
    let (mut rows, mut lines) = (Vec::new(), Vec::new());
    for (name, report) in &mut reports {
        match report {
            Ok(report) => {
                report.racks.retain(|it| global.rack.is_none_or(|rack| rack == it.rack));
                lines.extend(report.racks.iter().map(|rack| format!("{name}  {rack}")));
                rows.push(serde_json::json!({ "name": name, "pid": report.pid, "racks": report.racks }));
            }
            Err(why) => {
                lines.push(why.to_string());
                rows.push(serde_json::json!({ "name": name, "error": why.to_string(), "racks": [] }));
            }
        }
    }
    global.print(&rows, || lines.join("\n"))
}

fn replace(global: &Global, config: &Config, name: &str, force: bool) -> anyhow::Result<()> {
    let part = config.part(name)?;
    if part.kind != PartKind::Controller {
        bail!("{name} is not a controller replica; `fatewire controller list` shows them");
    }
    let credentials = config.caller(global.tenant.as_deref())?;
    if credentials.identity() != Identity::Operator {
        bail!("only the operator may replace a controller replica");
    }
    let mut client = Client::new(config, &credentials)?;
    // The locks come first, so that what the replicas report still holds when the log is set aside.
    let _maintenance = (!force).then(|| super::lock_maintenance(&config.folder)).transpose()?;
    let folder_lock = super::lock_folder(&config.folder)?;
    let reports = client.reports();
    let is_local = part.host == config.host;
    let is_empty = |report: &Report| report.racks.iter().all(|rack| rack.recovering && rack.term == 0);
    let is_fresh = reports[name].as_ref().is_ok_and(is_empty);
    let lossy = !spare::others_suffice(config, &reports, name, |it| it.caught_up)
        || (force && !is_local && leaderless(config, &reports).is_some());
    if !reports.iter().any(|(other, report)| other != name && report.is_ok()) {
        bail!("no other replica is running, so a fresh {name} would have nothing to catch up from; start one first");
    } else if lossy && !force {
        bail!(
            "too few other replicas have caught up to vouch for a fresh {name}, so {LOSS}; start them, or add --force"
        );
    }
    if let Some(rack) = endangered_rack(config, &reports, name).filter(|_| !force) {
        bail!(
            "this host's topology leaves out rack {rack}, so a fresh {name} would not get that rack's log, and too few \
             others have it; put the rack back and run `fatewire up`, or add --force if its volumes are gone for good"
        );
    }
    if !lossy {
        super::local_parts(config, &[name.to_owned()])?;
    } else {
        cli::complain(&format!("going on without the log of {name}: {}", LOSS.replace("would be", "are")));
        // The other replicas must finish recovery before the blank one starts. If they met it earlier, they would not
        // notice that a log is missing.
        abandon(&mut client, name, &reports, |reports| leaderless(config, reports).filter(|_| !is_local))?;
    }
    let result = |joined: bool| serde_json::json!({ "replaced": name, "forced": lossy, "joined": joined });
    if lossy && is_fresh {
        return match ready::wait(JOIN_TIMEOUT, || Ok(leaderless(config, &client.reports())))? {
            None => {
                global.print(&result(true), || format!("{name} was empty already, and the others have gone on with it"))
            }
            Some(why) => bail!("giving up {name} was not enough: {why}"),
        };
    }
    if !is_local {
        let reports = client.reports();
        let done = format!("the others no longer wait for {name}; run this again on host {} to start it", part.host);
        // A replica that is still recovering remembers the order, and goes on once nothing else is missing.
        let next = match leaderless(config, &reports) {
            None => done,
            Some(why) if reports.values().flatten().any(is_recovering) => format!("{done}; {why}"),
            Some(why) => bail!("giving up {name} was not enough: {why}"),
        };
        return global.print(&result(false), || next);
    }

    let stopped = process::stop_all(&config.folder, [name], None, super::shutdown::Mounts::Leave)?;
    let start = || {
        super::foreground::start(config, &[part], folder_lock)?;
        ready::wait(JOIN_TIMEOUT, || ready::joined_and(config, &[part], |_| None))
    };
    // No lock reaches other hosts. But of two that each stop their own replica and then look, one sees the other's gone.
    if !lossy && !spare::others_suffice(config, &client.reports(), name, |it| it.caught_up) {
        let unmet = if stopped.parts > 0 { start()? } else { None };
        let unmet = unmet.map(|unmet| format!("; {unmet}")).unwrap_or_default();
        bail!("another replica has just stopped, so {name} keeps its log; replace one replica at a time{unmet}");
    }
    let log = config.data_dir(part).join(LOG_FILE);
    set_aside(&log).with_context(|| format!("cannot set {log:?} aside"))?;
    let unmet = start()?;
    global.print(&result(unmet.is_none()), || match &unmet {
        None => format!("replaced {name}, and it has caught up"),
        Some(unmet) => format!("replaced {name}; {unmet}"),
    })
}

/// A rack that `config` leaves out, and whose log needs the copy that the replica `name` may have.
fn endangered_rack(config: &Config, reports: &Reports, name: &str) -> Option<RackId> {
    let logs = |it: &Report| it.racks.iter().map(|it| it.rack).chain(it.left_out.iter().copied()).collect::<Vec<_>>();
    let others = || reports.iter().filter(|(other, _)| *other != name).flat_map(|(_, report)| report);
    let own = reports[name].as_ref().map_or_else(|_| others().flat_map(logs).collect(), logs);
    let is_safe = |rack: &RackId| others().filter(|it| logs(it).contains(rack)).count() > reports.len() / 2;
    own.into_iter().find(|rack| !config.racks().contains(rack) && !is_safe(rack))
}

/// Renames a log, if there is one. One that was set aside before gets the next free number.
fn set_aside(log: &Path) -> std::io::Result<()> {
    let aside = log.with_extension("replaced");
    if !log.try_exists()? {
        return Ok(());
    }
    if aside.exists() {
        let free = (1..).map(|number| log.with_extension(format!("replaced.{number}"))).find(|it| !it.exists());
        std::fs::rename(&aside, free.expect("a folder's entries are finite"))?;
    }
    std::fs::rename(log, aside)
}

/// Tells the replicas that answered `before` to give up the one called `name`, and waits for a while until they have
/// recovered and `unmet` finds nothing. The order is repeated, because a replica may restart in order to follow it.
fn abandon(
    client: &mut Client,
    name: &str,
    before: &Reports,
    unmet: impl Fn(&Reports) -> Option<String>,
) -> anyhow::Result<()> {
    client.abandon(name)?;
    let look = || {
        let reports = client.reports();
        let mut others = before.iter().filter(|(other, report)| *other != name && report.is_ok());
        let waiting = others.find(|(other, _)| reports[*other].as_ref().map_or(true, is_recovering));
        let unmet = waiting.map(|(other, _)| format!("{other} is recovering")).or_else(|| unmet(&reports));
        if unmet.is_some() {
            drop(client.abandon(name));
        }
        Ok(unmet)
    };
    ready::wait(RECOVERY_TIMEOUT, look).map(drop)
}

fn is_recovering(report: &Report) -> bool {
    report.racks.iter().any(|rack| rack.recovering)
}

/// If some rack has no leader, a message with the fullest reason that a replica gives.
fn leaderless(config: &Config, reports: &Reports) -> Option<String> {
    let of = |rack| reports.values().flatten().flat_map(|report| &report.racks).filter(move |it| it.rack == rack);
    let rack = config.racks().into_iter().find(|rack| !of(*rack).any(|it| it.leads))?;
    let why = of(rack).filter_map(|it| it.trouble.as_deref()).max_by_key(|why| why.len());
    Some(format!("rack {rack} has no majority yet{}", why.map(|why| format!(": {why}")).unwrap_or_default()))
}
