//! `fatewire restart`, a rolling restart of parts.

use super::shutdown::{Killed, Mounts};
use super::{keep_tasks, mount_users, process, ready, spare};
use crate::cli::{self, Global};
use crate::operate::{Session, parts, scrub};
use crate::tasks::stop::Timeout;
use anyhow::{Context, bail, ensure};
use fatewire_cluster::lock;
use fatewire_cluster::stop;
use fatewire_config::{Config, Part};
use fatewire_control_state::status::{PartHealth, RackStatus, Status};
use fatewire_wire::command::Refusal;
use fatewire_wire::switch::FlawKind;
use fatewire_wire::view::PartKind;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// Stop parts and start them afresh, one at a time, as for an upgrade
///
/// Each is drained first, and the next waits until it has rejoined and every rebuild has ended. A processor blade's tasks
/// keep running. If they cannot, the command is refused. Ctrl-C stops after the part in hand.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire restart r0-mem1
  fatewire restart --all")]
pub struct Args {
    /// The parts, in order
    #[arg(required_unless_present = "all", value_name = "PART")]
    parts: Vec<String>,
    /// Every part of this host, or with --rack its switches and blades in that rack
    #[arg(long, conflicts_with = "parts")]
    all: bool,
    /// Stop the tasks of processor blades as `fatewire stop` does, so that they lose their memory and services start afresh
    ///
    /// If one has to be killed, the restarts go on, and this command then fails.
    #[arg(long)]
    end_tasks: bool,
    /// Do not drain or ask what it would cost, so that tasks and data may die as at a crash
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    limit: Timeout,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let mut session = Session::open(global)?;
    session.require_operator("restart")?;
    let config = session.config.clone();
    let mut chosen = super::local_parts(&config, &args.parts)?;
    if args.all {
        let in_rack =
            |part: &&Part| global.rack.is_none_or(|rack| part.rack == rack && part.kind != PartKind::Controller);
        chosen.extend(config.local().filter(in_rack));
        // Processor blades restart last, so that the detached tasks that restart on them are not disturbed again.
        // Among them, one whose mounts are in use comes after those of the users.
        let tasks = session.status(true)?.tasks;
        chosen
            .sort_by_key(|part| (std::cmp::Reverse(part.kind), !mount_users::on_other_blades(&tasks, part).is_empty()));
        mount_users::put_users_first(&tasks, &mut chosen);
    }
    super::twin::check_separated(&config, &chosen)?;
    let _maintenance = (!args.force).then(|| super::lock_maintenance(&config.folder)).transpose()?;
    let is_down = stop::was_requested(&config.folder) && process::idle(&config)?.len() == config.local().count();
    ensure!(!is_down, "`down` has stopped this host's parts; `fatewire up` starts them");
    for part in chosen.iter().filter(|_| !args.force && !args.end_tasks) {
        keep_tasks::check(&mut session, part)?;
    }
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, interrupted.clone())?;
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    // A lost terminal must not leave a part drained, so the restart carries on.
    signal_hook::flag::register(SIGHUP, Arc::default())?;

    let mut stops = Stops { end_tasks: args.end_tasks, timeout: args.limit.timeout, ..Stops::default() };
    for (done, part) in chosen.iter().enumerate() {
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted before {}", part.name);
        if args.force || lock::holder(&config.folder, &part.name)?.is_none() {
            replace_process(&config, part, &mut stops, || Ok(()))?;
        } else if !args.end_tasks && keep_tasks::has_tasks(&mut session, part)? {
            keep_tasks::restart(&config, part)?;
        } else {
            restart_gently(global, &mut session, part, &mut stops)?;
        }
        if chosen.len() > 1 {
            cli::complain(&format!("restarted {} ({} of {})", part.name, done + 1, chosen.len()));
        }
    }
    let names: Vec<_> = chosen.iter().map(|part| part.name.as_str()).collect();
    let result = stops.killed.add_to(serde_json::json!({ "restarted": names }));
    global.print(&result, || format!("restarted {}", names.join(", ")))?;
    process::Stopped { killed: stops.killed, unfinished: stops.unfinished, ..Default::default() }.check()
}

/// The stop timeout for tasks on restarted processor blades, and the tasks that have been killed so far for exceeding
/// it.
#[derive(Default)]
struct Stops {
    end_tasks: bool,
    timeout: Option<Duration>,
    killed: Killed,
    /// The processor blades that did not finish stopping their tasks.
    unfinished: Vec<String>,
}

/// Stops the part if it runs, starts it, and waits until it has joined and its rack serves. `check` runs last before
/// the stop, because the folder's lock may take long to get.
fn replace_process(
    config: &Config,
    part: &Part,
    stops: &mut Stops,
    check: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let folder_lock = super::lock_folder(&config.folder)?;
    check()?;
    let stop = || process::stop_all(&config.folder, [part.name.as_str()], stops.timeout, Mounts::Leave);
    // Only a processor blade's tasks take long to stop. Whoever starts it again first does this command's work.
    let is_slow = part.kind == PartKind::Processor && lock::holder(&config.folder, &part.name)?.is_some();
    let stopped = if is_slow { folder_lock.allow_starts(stop) } else { stop() }?;
    stops.killed.0.extend(stopped.killed.0);
    stops.unfinished.extend(stopped.unfinished);
    let is_unsynced = stopped.parts > 0 && config.folder.unsynced_marker(&part.name).exists();
    let unsynced = Vec::from_iter(is_unsynced.then(|| part.name.clone()));
    let idle = lock::holder(&config.folder, &part.name)?.is_none().then_some(part);
    let started = super::foreground::start(config, idle.as_slice(), folder_lock);
    process::Stopped { unsynced, ..Default::default() }.check().and(started)?;
    match ready::wait(ready::TIMEOUT, || ready::serving(config, &[part]))? {
        None => Ok(()),
        Some(unmet) => bail!("{} was started again, but {unmet}; `fatewire status` shows why", part.name),
    }
}

fn restart_gently(global: &Global, session: &mut Session, part: &Part, stops: &mut Stops) -> anyhow::Result<()> {
    let name = &part.name;
    let config = session.config.clone();
    let before = await_rebuilds(session, part, u64::MAX)?;
    // A part that the operator had already drained stays drained. A part that is not live has nothing to hand over.
    let row = before.parts.iter().find(|row| row.name == *name);
    let live = row.is_some_and(|row| row.state == PartHealth::Live);
    let undrain = (live || part.kind == PartKind::Controller) && row.is_some_and(|row| !row.drained);

    let handed_over = if live { hand_over(global, session, part) } else { Ok(()) };
    let handed_over = handed_over.and_then(|()| scrub::check_mirrors(session, part));
    let restarted = handed_over.and_then(|()| {
        // A task may have started just before the drain.
        if !stops.end_tasks && keep_tasks::has_tasks(session, part)? {
            return keep_tasks::restart(&config, part);
        }
        replace_process(&config, part, stops, || spare::check(global, session, part))
    });
    if undrain && let Err(refusal) = parts::end_brief_drain(session, name) {
        bail!(
            "{:#}; {name} may still be drained, so run `fatewire undrain {name}`",
            restarted.err().unwrap_or(refusal)
        );
    }
    restarted?;
    await_rebuilds(session, part, degraded_groups(&before)).map(drop)
}

/// Drains the part. If its copies or its role have nowhere to go, succeeds only if the cluster can spare the part.
fn hand_over(global: &Global, session: &mut Session, part: &Part) -> anyhow::Result<()> {
    if matches!(part.kind, PartKind::Processor | PartKind::Controller) {
        spare::check(global, session, part)?;
    }
    let Err(refusal) = parts::drain_briefly(session, &part.name, true) else { return Ok(()) };
    if !matches!(refusal.downcast_ref(), Some(Refusal::Full(_) | Refusal::Invalid(_))) {
        return Err(refusal);
    }
    spare::check(global, session, part).context(refusal)
}

fn degraded_groups(status: &Status) -> u64 {
    status.racks.iter().map(|rack| rack.degraded_groups).sum()
}

/// Waits until the part's rack is rebuilding nothing and has at most `degraded` degraded mirror groups, and returns its
/// status.
fn await_rebuilds(session: &mut Session, part: &Part, degraded: u64) -> anyhow::Result<Status> {
    let rack = session.config.rack((part.kind != PartKind::Controller).then_some(part.rack))?;
    let mut status = session.current(rack, false)?;
    parts::wait(|| {
        // A move that waits for unreadable pages may never end, and its group has all its copies.
        let held = |rack: &RackStatus| rack.flaws.iter().filter(|it| it.kind == FlawKind::HoldsMove).count() as u64;
        if !status.racks.iter().any(|rack| rack.rebuilding_groups > held(rack) || rack.degraded_groups > degraded) {
            return Ok(None);
        }
        let progress = parts::show_copying(&status);
        status = session.current(rack, false).unwrap_or_else(|_| status.clone());
        Ok(Some(format!("rack {rack} is rebuilding; {progress}")))
    })?;
    Ok(status)
}
