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
    /// The process; `fatewire status` shows each task's first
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
    // That was only to refuse in one line what gdb would refuse in many.
    drop(debuggee);
    let error = Command::new("gdb")
        .env("FATEWIRE_PROGRAM", std::env::current_exe()?)
        .args(["-quiet", &format!("/proc/{pid}/exe"), "-iex", "set sysroot /"])
        // A call would overwrite the vector registers that gdb is not shown.
        .args(["-iex", "set may-call-functions off"])
        .args(["-ex", &format!("target remote | exec \"$FATEWIRE_PROGRAM\" debug --remote {pid}")])
        .args(options)
        .exec();
    Err(error).context("gdb could not be started; install it")
}
