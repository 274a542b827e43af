//! Starts, finds, stops and injects faults into the processes of one host's parts. The `fatewire` command and its test
//! tools (`fatewire-lab`) both build on this crate.
//!
//! No supervisor is needed: each part runs on its own, and a command finds it through its [`lock`].

pub mod cli;
pub mod faults;
pub mod foreground;
pub mod handover;
pub mod lock;
pub mod process;
pub mod processor;
pub mod ready;
pub mod shutdown;
pub mod stop;
pub mod subcommand;
pub mod twin;
pub mod units;

use anyhow::{Context, bail};
use fatewire_config::{Config, Folder, Part};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::fs::{File, TryLockError};
use std::io::IsTerminal;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

/// Returns a flag that SIGINT, SIGTERM and a terminal's SIGHUP set, instead of ending the process.
pub fn catch_interrupts() -> std::io::Result<Arc<AtomicBool>> {
    let flag = Arc::new(AtomicBool::new(false));
    // `nohup` keeps a process alive by ignoring SIGHUP, and installing a handler would undo that. It also redirects
    // stdout, so SIGHUP is only caught when stdout is a terminal.
    let hangup = std::io::stdout().is_terminal().then_some(SIGHUP);
    for signal in [SIGINT, SIGTERM].into_iter().chain(hangup) {
        signal_hook::flag::register(signal, flag.clone())?;
    }
    Ok(flag)
}

/// The lock of [`lock_folder`]. The leading dot keeps its name apart from the parts' own lock files.
const FOLDER_LOCK: &str = ".command";

const MAINTENANCE_AT_WORK: &str =
    "waiting: another `restart`, `remove` or `controller replace` is at work in this folder";

/// The locks of a command that changes the folder or starts and stops its parts. Dropping this releases them.
pub struct FolderLock {
    _folder: Option<File>,
    starts: File,
}

impl FolderLock {
    /// Lets others start parts during `wait`.
    pub fn allow_starts<T>(&self, wait: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        self.starts.unlock()?;
        let outcome = wait();
        self.starts.lock()?;
        outcome
    }
}

/// Takes the lock that lets one command at a time change the folder or stop its parts, and then [`lock_starts`].
pub fn lock_folder(folder: &Folder) -> anyhow::Result<FolderLock> {
    let file = open_lock(&folder.lock(FOLDER_LOCK), File::create)?;
    file.lock()?;
    Ok(FolderLock { _folder: Some(file), ..lock_starts(folder)? })
}

/// Takes only the lock that lets one process at a time start parts.
pub fn lock_starts(folder: &Folder) -> anyhow::Result<FolderLock> {
    let starts = open_lock(&folder.lock(".launcher"), File::create)?;
    starts.lock()?;
    Ok(FolderLock { _folder: None, starts })
}

/// Whether some command holds [`lock_folder`].
fn is_folder_locked(folder: &Folder) -> bool {
    File::open(folder.lock(FOLDER_LOCK)).is_ok_and(|file| file.try_lock().is_err())
}

/// Takes the lock that lets one command at a time take parts out of service, from its first check until they are back.
/// Take it before [`lock_folder`].
pub fn lock_maintenance(folder: &Folder) -> anyhow::Result<File> {
    if let Some(file) = try_lock_maintenance(folder)? {
        return Ok(file);
    }
    cli::complain(MAINTENANCE_AT_WORK);
    let file = open_maintenance_lock(folder)?;
    file.lock()?;
    Ok(file)
}

/// Like [`lock_maintenance`], but returns `None` if another command has the lock.
fn try_lock_maintenance(folder: &Folder) -> anyhow::Result<Option<File>> {
    let file = open_maintenance_lock(folder)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(None),
        locked => Ok(locked.map(|()| Some(file))?),
    }
}

/// The lock is on the folder of locks itself, which takes no room on a full disk.
fn open_maintenance_lock(folder: &Folder) -> anyhow::Result<File> {
    open_lock(&folder.lock(""), File::open)
}

fn open_lock<'a>(path: &'a Path, open: fn(&'a Path) -> std::io::Result<File>) -> anyhow::Result<File> {
    open(path).with_context(|| format!("cannot open {path:?}, which takes the user who started the cluster"))
}

/// Looks up the named parts and drops duplicates. Fails if a part belongs to another host.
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

/// Stops a part if it runs here, and removes it from this host's configuration. Its data folder is kept.
pub fn remove_part(folder: &Folder, name: &str) -> anyhow::Result<()> {
    let _folder_lock = lock_folder(folder)?;
    process::stop_all(folder, [name], None, shutdown::Mounts::Leave)?;
    let mut config = Config::load(folder.root())?;
    config.parts.retain(|part| part.name != name);
    Ok(config.save()?)
}
