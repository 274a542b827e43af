//! `fatewire debug`.

use crate::cli::Global;
use anyhow::Context;
use fatewire_pager::gdb::Debuggee;
use std::ffi::OsString;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

/// Attach gdb to a process that is under `fatewire run`
///
/// Run it on the process's host, as a user who could trace it. The process stops until gdb continues or leaves it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire debug 4242
  fatewire debug 4242 -- -batch -ex 'thread apply all backtrace'")]
pub struct Args {
    /// The process id. `fatewire status` shows the first process of each task
    pid: i32,
    /// Speak gdb's remote protocol on stdin, for `target remote | fatewire debug --remote PID`
    #[arg(long, conflicts_with = "options")]
    remote: bool,
    /// Further options for gdb
    #[arg(last = true)]
    options: Vec<OsString>,
}

pub fn run(_: &Global, Args { pid, remote, options }: Args) -> anyhow::Result<()> {
    let debuggee = Debuggee::attach(pid)?;
    if remote {
        return Ok(debuggee.serve(std::io::stdin().as_fd().try_clone_to_owned()?.into())?);
    }
    // The attachment above only checked for permission, so that a refusal is one clear line and not many from gdb.
    drop(debuggee);
    let error = Command::new("gdb")
        .env("FATEWIRE_PROGRAM", std::env::current_exe()?)
        .args(["-quiet", &format!("/proc/{pid}/exe"), "-iex", "set sysroot /"])
        // Calling a function in the debuggee would overwrite its vector registers, which gdb is not shown and so cannot
        // restore.
        .args(["-iex", "set may-call-functions off"])
        .args(["-ex", &format!("target remote | exec \"$FATEWIRE_PROGRAM\" debug --remote {pid}")])
        .args(options)
        .exec();
    Err(error).context("gdb could not be started; install it")
}
