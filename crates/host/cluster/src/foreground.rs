//! An `up` that stays in the foreground, and with `--respawn` is the host's service.
//!
//! A service manager accounts for, limits and stops only the processes that its service started. So while such an `up`
//! runs, other commands have it start parts for them.

use crate::cli::complain;
use crate::lock;
use crate::process::{self, Children, Running, by_pid, idle};
use crate::{local_parts, ready, stop, take_turn};
use anyhow::bail;
use fatewire_config::{Config, Folder, Part};
use libsystemd::daemon::{self, NotifyState};
use rustix::fs::FlockOperation;
use rustix::process::{Signal, WaitOptions};
use signal_hook::consts::{SIGTERM, SIGUSR1};
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The lock that the service holds. No part's name starts with a dot.
const SERVICE: &str = ".service";

const WATCH_INTERVAL: Duration = Duration::from_millis(50);
/// This bounds how often a part that cannot start is tried.
const RESPAWN_INTERVAL: Duration = Duration::from_secs(2);
/// How long the service gets to start a part. One that exits at once may never be seen to run.
const SERVICE_PATIENCE: Duration = Duration::from_secs(10);

/// Starts parts, through the service if the folder has one, and gives up the caller's `turn`.
pub fn start(config: &Config, parts: &[&Part], turn: File) -> anyhow::Result<()> {
    let Some(service) = Running::find(&config.folder, SERVICE)? else {
        return process::spawn_all(config, parts).map(drop);
    };
    drop(turn);
    service.signal(Signal::USR1)?;
    let asked = Instant::now();
    for part in parts {
        while lock::holder(&config.folder, &part.name)?.is_none() && asked.elapsed() < SERVICE_PATIENCE {
            std::thread::sleep(WATCH_INTERVAL);
        }
    }
    Ok(())
}

/// Starts one part again and waits until it has joined, for a command that has killed it.
pub fn revive(config: &Config, name: &str, patience: Duration) -> anyhow::Result<()> {
    let parts = [config.part(name)?];
    start(config, &parts, take_turn(&config.folder)?)?;
    match ready::wait(patience, || ready::joined_and(config, &parts, |_| None))? {
        Some(lack) => bail!("after {patience:?}, {lack}"),
        None => Ok(()),
    }
}

/// Stays until the cluster is stopped or, without `respawn`, no part runs. If interrupted, it stops them all.
pub fn stay(folder: &Folder, mut children: Children, respawn: bool, interrupted: &AtomicBool) -> anyhow::Result<()> {
    let asked = Arc::new(AtomicBool::new(false));
    let service = File::create(folder.lock(SERVICE))?;
    if respawn {
        signal_hook::flag::register(SIGUSR1, asked.clone())?;
        // If another has the lock, that one is the service.
        let _ = rustix::fs::fcntl_lock(&service, FlockOperation::NonBlockingLockExclusive);
    }
    // The parts serve whether or not the service manager hears of it, and they must not be left without this process.
    if let Err(error) = daemon::notify(false, &[NotifyState::Ready]) {
        complain(&format!("cannot tell the service manager that the cluster has started: {error}"));
    }

    let mut respawned = Instant::now();
    while !interrupted.load(Relaxed) {
        reap(folder, &mut children, respawn);
        let due = respawn && (asked.swap(false, Relaxed) || respawned.elapsed() >= RESPAWN_INTERVAL);
        if due || children.is_empty() {
            respawned = if due { Instant::now() } else { respawned };
            match tend(folder, respawn, due.then_some(&mut children)) {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                // A service manager would take the running parts down with this process.
                Err(error) if due => complain(&format!("{error:#}")),
                Err(_) if respawn => {}
                Err(error) => return Err(error),
            }
        }
        std::thread::sleep(WATCH_INTERVAL);
    }
    stop::stop_everything(folder)?.killed.check()
}

/// Forgets the children that have exited, and reports those that were not asked to.
fn reap(folder: &Folder, children: &mut Children, respawn: bool) {
    while let Ok(Some((pid, status))) = rustix::process::wait(WaitOptions::NOHANG) {
        let Some(name) = children.remove(&pid.as_raw_nonzero().get().unsigned_abs()) else { continue };
        let why = match (status.terminating_signal(), status.exit_status()) {
            (Some(SIGTERM), _) | (_, Some(0)) => continue,
            (Some(signal), _) => format!("signal {signal}"),
            (None, _) => process::last_words(folder, &name),
        };
        let advice = if respawn { String::new() } else { format!("; `fatewire start {name}` starts it again") };
        complain(&format!("{name} stopped ({why}){advice}"));
    }
}

/// Says whether there is a reason to stay. If so, and given `children`, it starts the idle parts, and adds them.
fn tend(folder: &Folder, respawn: bool, children: Option<&mut Children>) -> anyhow::Result<bool> {
    // Taking a turn waits out a `down` or a `restart`, so that neither is mistaken for crashes.
    let _turn = take_turn(folder)?;
    let config = Config::load(folder.root())?;
    let idle = idle(&config)?;
    let stays = idle.len() < config.local().count() || (respawn && !stop::happened(folder));
    if let Some(children) = children.filter(|_| stays) {
        children.extend(by_pid(process::spawn_all(&config, &local_parts(&config, &idle)?)?));
    }
    Ok(stays)
}
