//! The hidden command `fatewire attempt`, which a processor blade runs for each attempt of a service.

mod reaper;

use crate::cli::{self, FateArgs, Global, TaskArgs};
use anyhow::{Context, bail};
use fatewire_wire::service::{Membership, Workload};
use reaper::Start;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::Duration;

/// One attempt of a detached task
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// The service's id
    #[arg(long)]
    service: u64,
    /// Which of its attempts this is
    #[arg(long)]
    attempt: u32,
    /// The time that its class gives a failed program to end
    #[arg(long, value_parser = humantime::parse_duration)]
    grace: Duration,
    /// This process is the child of the attempt's reaper
    #[arg(long)]
    reaped: bool,
    /// The task's name
    name: String,
    /// The processor blade that started this
    processor: String,
    /// The file in which the processor blade has written what to do
    workload: PathBuf,
}

/// Makes one attempt. This process becomes the attempt's reaper, and runs itself again with `--reaped` as its child.
pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    let outcome = if args.reaped {
        run_workload(global, args)
    } else {
        let mut child = Command::new("/proc/self/exe");
        child.arg0("fatewire").args(["attempt", "--reaped"]).args(std::env::args_os().skip(2));
        reaper::run(&args.name, Start::new(args.service, args.attempt), args.grace, &mut child).map(ExitCode::from)
    };
    Ok(outcome.unwrap_or_else(|error| {
        cli::complain(&format!("{error:#}"));
        cli::CANNOT_START.into()
    }))
}

/// Runs the service's workload in the foreground, as a task with the service's name.
fn run_workload(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    // Die with the reaper, whose lock is all that keeps this attempt from overlapping with the next one.
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let encoded = std::fs::read(&args.workload).with_context(|| format!("cannot read {:?}", args.workload))?;
    let task = |Membership { class, group }| TaskArgs {
        fate: FateArgs { class },
        name: Some(args.name),
        on: Some(args.processor),
        group,
    };
    match fatewire_wire::decode(&encoded)? {
        Workload::Run(membership, program) => crate::run::in_foreground(global, &task(membership), program),
        Workload::Mount(membership, mount) => {
            crate::operate::mount::attempt(global, task(membership), mount).map(|()| ExitCode::SUCCESS)
        }
        Workload::OldCommandLine(words) => {
            bail!("{words:?} is not a `fatewire run`; stop the task and detach it again")
        }
    }
}
