//! Starts, finds, stops and injects faults into the processes of one host's parts. The `fatewire` command and its test
//! tools (`fatewire-lab`) both build on this crate.
//!
//! No supervisor is needed: each part runs on its own, and a command finds it through its [`lock`].

pub mod cli;
pub mod faults;
pub mod foreground;
pub mod lock;
pub mod process;
pub mod processor;
pub mod ready;
pub mod shutdown;
pub mod stop;
pub mod subcommand;
pub mod units;

use anyhow::{Context, bail};
use fatewire_config::{Config, Folder, Part};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::fs::File;
use std::io::IsTerminal;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

/// A flag that is set, in place of ending the process, by Ctrl-C and its kin.
pub fn catch_interrupts() -> std::io::Result<Arc<AtomicBool>> {
    let flag = Arc::new(AtomicBool::new(false));
    // `nohup` asks to outlive the terminal by ignoring SIGHUP, which a handler would undo. It also takes stdout away.
    let hangup = std::io::stdout().is_terminal().then_some(SIGHUP);
    for signal in [SIGINT, SIGTERM].into_iter().chain(hangup) {
        signal_hook::flag::register(signal, flag.clone())?;
    }
    Ok(flag)
}

/// Waits until no other command is changing the folder or starting parts in it, and keeps them out until dropped.
pub fn take_turn(folder: &Folder) -> anyhow::Result<File> {
    // No part's name starts with a dot.
    let path = folder.lock(".launcher");
    let file = File::create(&path);
    let file = file.with_context(|| format!("cannot open {path:?}, which takes the user who started the cluster"))?;
    file.lock()?;
    Ok(file)
}

/// The named parts, each once, all of which must be on this host.
pub fn local_parts<'a>(config: &'a Config, names: &[String]) -> anyhow::Result<Vec<&'a Part>> {
    let mut parts = Vec::new();
    for name in names {
        let part = config.part(name)?;
        if part.host != config.host {
            bail!("{name} belongs to host {}; run this command there", part.host);
        }
        if !parts.contains(&part) {
            parts.push(part);
        }
    }
    Ok(parts)
}

/// Stops a part if it runs here, and takes it out of this host's description. Its data folder stays.
pub fn forget(folder: &Folder, name: &str) -> anyhow::Result<()> {
    let _turn = take_turn(folder)?;
    process::stop_all(folder, [name], None)?;
    let mut config = Config::load(folder.root())?;
    config.parts.retain(|part| part.name != name);
    Ok(config.save()?)
}
