//! The hidden command `fatewire unprivileged`, by which a program gives up root while its pager keeps it.

use crate::cli::{self, Global};
use anyhow::Context;
use fatewire_sys::account::become_user;
use fatewire_sys::child::without_signals;
use fatewire_sys::exec;
use fatewire_wire::service::{Account, DEFERRED_PREFIX, Program};
use rustix::fs::{AtFlags, Dir, Gid, Mode, OFlags, Uid, chownat, fstat, openat};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

/// Run a task's program as its user
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// That user, in JSON
    #[arg(long, value_parser = account)]
    account: Account,
    /// The folder of each of its volumes
    #[arg(long)]
    volume: Vec<PathBuf>,
    /// The program and its arguments
    #[arg(required = true, last = true)]
    command: Vec<OsString>,
}

pub fn account(json: &str) -> serde_json::Result<Account> {
    serde_json::from_str(json)
}

/// The words that start `program` through this command.
pub fn wrap(program: &Program, account: &Account) -> serde_json::Result<Vec<OsString>> {
    let mut words = Vec::from(["/proc/self/exe", "unprivileged", "--account"].map(OsString::from));
    words.push(serde_json::to_string(account)?.into());
    words.extend(program.volumes.iter().flat_map(|it| ["--volume".into(), it.path.clone()]));
    words.push("--".into());
    words.extend(program.command.iter().cloned());
    Ok(words)
}

/// Fails if this command could not execute `words`. Its own start counts as the program's, so it would tell that too late.
pub fn try_out(words: &[OsString], account: &Account) -> std::io::Result<()> {
    let mut command = Command::new(&words[0]);
    // The thread gives up privileges for good.
    let trial = || confine(command.args(&words[1..]), account.clone()).and_then(|()| exec::try_out(&mut command));
    std::thread::scope(|scope| {
        without_signals(|| std::thread::Builder::new().spawn_scoped(scope, trial))?
            .join()
            .expect("a panic ends the process")
    })
}

/// Makes `command` run as `account`, with the service's variables, and with no way back through a setuid program.
pub fn confine(command: &mut Command, Account { uid, gid, groups }: Account) -> std::io::Result<()> {
    for (deferred, value) in std::env::vars_os() {
        if let Some(name) = deferred.as_bytes().strip_prefix(DEFERRED_PREFIX.as_bytes()) {
            command.env_remove(&deferred).env(OsStr::from_bytes(name), value);
        }
    }
    rustix::thread::set_no_new_privs(true)?;
    become_user(command, uid, gid, groups);
    Ok(())
}

pub fn run(_: &Global, Args { account, volume, command: words }: Args) -> anyhow::Result<ExitCode> {
    for path in volume {
        give_if_empty(&path, &account).with_context(|| format!("cannot give {path:?} to user {}", account.uid))?;
    }
    let mut command = Command::new(&words[0]);
    confine(command.args(&words[1..]), account)?;
    cli::complain(&format!("cannot run {}: {}", words[0].display(), command.exec()));
    Ok(cli::CANNOT_START.into())
}

/// Gives the top folder of a new file system to `account`.
fn give_if_empty(path: &Path, account: &Account) -> anyhow::Result<()> {
    let (_, top, _) = fatewire_files::open_with_parent(path)?;
    let entries = Dir::new(openat(&top, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)?;
    let names = entries.map(|it| Ok(it?.file_name().to_owned())).collect::<rustix::io::Result<Vec<_>>>()?;
    if fstat(&top)?.st_uid == 0 && names.iter().all(|it| [c".", c"..", c"lost+found"].contains(&&**it)) {
        chownat(&top, "", Some(Uid::from_raw(account.uid)), Some(Gid::from_raw(account.gid)), AtFlags::EMPTY_PATH)?;
    }
    Ok(())
}
