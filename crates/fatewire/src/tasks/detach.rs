//! `fatewire run --detach`, and the process through which a processor blade makes each attempt.

mod reaper;

use super::ClusterSnapshot;
use super::logs::HostLog;
use crate::cli::{self, Global};
use anyhow::{Context, bail, ensure};
use clap::Parser;
use fatewire_client::Options;
use fatewire_wire::processor::{Answer, LogRange, Question};
use fatewire_wire::service::{Launch, Placed, Progress};
use reaper::Start;
use rustix::fs::Mode;
use std::ffi::OsString;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};

/// How long the first attempt may take to start its program.
const START_PATIENCE: Duration = Duration::from_secs(30);
const START_POLL: Duration = Duration::from_millis(5);

/// Has this very command line run as a service, and returns once its program runs or has failed to start.
pub fn start(global: &Global, options: &Options) -> anyhow::Result<ExitCode> {
    let Placed { name, processor, .. } = match launch(global, options)? {
        Ok(placed) => placed,
        Err(status) => return Ok(status.into()),
    };
    global.print(&serde_json::json!({ "task": name, "processor": processor }), || name.clone())?;
    Ok(ExitCode::SUCCESS)
}

/// The same, but it prints only why the service could not start, and then returns the status of that attempt.
pub fn launch(global: &Global, options: &Options) -> anyhow::Result<Result<Placed, u8>> {
    let launch = Launch {
        arguments: std::env::args_os().skip(1).collect(),
        environment: std::env::vars_os().collect(),
        folder: std::env::current_dir().context("cannot tell the working folder")?.into(),
        umask: rustix::process::umask(Mode::empty()).bits(),
    };
    let config = global.config()?;
    let Placed { service, name, processor } = fatewire_client::detach(&config, options, launch)?;

    let snapshot =
        ClusterSnapshot::take(&Global { rack: Some(config.part(&processor)?.rack), ..global.clone() }, false)?;
    let (mut link, start) = (snapshot.dial(&processor)?, Instant::now());
    loop {
        match link.ask(&Question::Progress(service))? {
            Answer::Progress(Progress::Starting) => std::thread::sleep(START_POLL),
            Answer::Progress(Progress::Unstarted(status)) => {
                let parts = snapshot.status.parts.iter().filter(|part| part.name == processor).collect();
                let range = LogRange { tenant: config.tenant(global.tenant.as_deref())?.0, name, from: 0 };
                let output = HostLog::new(&snapshot, parts, range).next(service)?;
                std::io::stderr()
                    .write_all(&output.with_context(|| format!("it could not start; see {processor}'s log"))?)?;
                return Ok(Err(u8::try_from(status).unwrap_or(cli::CANNOT_START)));
            }
            _ => break,
        }
        ensure!(start.elapsed() < START_PATIENCE, "{name} has yet to start; see `fatewire logs {name}`, or stop it");
    }
    Ok(Ok(Placed { service, name, processor }))
}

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
    /// The command line that detached it
    #[arg(last = true)]
    arguments: Vec<OsString>,
}

/// Makes one attempt. This process becomes its reaper, and runs the same command again as its child.
pub fn attempt(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    let outcome = if args.reaped {
        run_attached(global, args)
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

/// Runs the caller's command line in the foreground, here and under the service's name.
fn run_attached(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    // Without its reaper, nothing would keep it apart from the next attempt.
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    match crate::Cli::try_parse_from([OsString::from("fatewire")].into_iter().chain(args.arguments))?.command {
        crate::Command::Run(run) => crate::run::run(global, run.attached(args.name, args.processor)),
        crate::Command::Volume(volume) => crate::operate::volume::attempt(global, volume, args.name, args.processor),
        _ => bail!("only `fatewire run` and `fatewire volume mount` can be detached"),
    }
}
