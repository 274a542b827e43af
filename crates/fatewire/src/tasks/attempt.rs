//! The hidden command `fatewire attempt`, which a processor blade runs for each attempt of a service.

pub mod needs;
mod output;
mod reaper;

use crate::cli::{self, FateArgs, Global, TaskArgs};
use crate::operate::Session;
use anyhow::{Context, bail};
use fatewire_control_state::query::{Answer, Query};
use fatewire_wire::class::DependsOn;
use fatewire_wire::service::{Membership, Workload};
use needs::Needs;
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
    let outcome = if args.reaped { run_workload(global, &args) } else { reap(global, &args) };
    Ok(outcome.unwrap_or_else(|error| {
        cli::complain(&format!("{error:#}"));
        cli::CANNOT_START.into()
    }))
}

impl Args {
    fn workload(&self) -> anyhow::Result<Workload> {
        let encoded = std::fs::read(&self.workload).with_context(|| format!("cannot read {:?}", self.workload))?;
        Ok(fatewire_wire::decode(&encoded)?)
    }

    fn task(&self, Membership { class, group }: Membership) -> TaskArgs {
        TaskArgs { fate: FateArgs { class }, name: Some(self.name.clone()), on: Some(self.processor.clone()), group }
    }
}

/// Waits for the attempt's turn and for its mounts, and then runs it as a child.
fn reap(global: &Global, args: &Args) -> anyhow::Result<ExitCode> {
    let working_folder = std::env::current_dir()?;
    let (membership, paths, mount_path) = match args.workload()? {
        Workload::Run(membership, program) => {
            let maps = program.maps.into_iter().flat_map(|(_, path)| needs::parents(&working_folder.join(path)));
            (membership, maps.chain([working_folder.clone()]).collect(), None)
        }
        Workload::Mount(membership, mount) => {
            let path = working_folder.join(mount.path);
            (membership, needs::parents(&path), Some(path))
        }
        Workload::OldCommandLine(_) => Default::default(),
    };
    // An earlier attempt may have run without recording its folders, so a mount also looks for stored mounts above it.
    let nested = mount_path.filter(|_| args.attempt > 0).map(|own| mount_paths(global).map(|all| (own, all)));
    let nested = nested.transpose().context("cannot tell which mounts lie above this one")?;
    let outer = || nested.as_ref().map(|(own, all)| needs::folders_above(own, all)).unwrap_or_default();
    let start = Start::new(args.service, args.attempt);
    let (global, task) = (global.clone(), args.task(membership));
    let counts = move |tenant: &str| {
        let class = || crate::operate::mount::class_of(&global, &task).ok().flatten();
        tenant == global.tenant() && class().is_none_or(|class| class.depends_on != DependsOn::Nothing)
    };
    let prepare = || {
        let load = || Needs::load(args.service, &paths).context("cannot record which mounts the task uses");
        load()?.wait(&args.name, start, &working_folder, outer)?;
        // This adds the volumes that were mounted meanwhile.
        let needs = load()?;
        // Any user can take the socket's name, which must not keep the task from starting.
        if let Err(error) = needs.listen(counts) {
            cli::complain(&format!("cannot hear which mounts the task uses: {error}"));
        }
        Ok(())
    };
    let mut child = Command::new("/proc/self/exe");
    child.arg0("fatewire").args(["attempt", "--reaped"]).args(std::env::args_os().skip(2));
    reaper::run(&args.name, start, args.grace, prepare, &mut child).map(ExitCode::from)
}

/// The paths of the tenant's mounts that are services of this rack on this host.
fn mount_paths(global: &Global) -> anyhow::Result<Vec<PathBuf>> {
    let mut session = Session::open(global)?;
    match session.ask_all(&Query::MountPaths { host: session.config.host.clone() })?.pop() {
        Some(Answer::MountPaths(paths)) => {
            Ok(paths.into_iter().map(|(folder, path)| PathBuf::from(folder).join(path)).collect())
        }
        other => bail!("the controller answered {other:?}"),
    }
}

/// Runs the service's workload in the foreground, as a task with the service's name.
fn run_workload(global: &Global, args: &Args) -> anyhow::Result<ExitCode> {
    // Die with the reaper, whose lock is all that keeps this attempt from overlapping with the next one.
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    match args.workload()? {
        Workload::Run(membership, program) => crate::run::in_foreground(global, &args.task(membership), program, true),
        Workload::Mount(membership, mount) => {
            crate::operate::mount::attempt(global, args.task(membership), mount).map(|()| ExitCode::SUCCESS)
        }
        Workload::OldCommandLine(words) => {
            bail!("{words:?} is not a `fatewire run`; stop the task and detach it again")
        }
    }
}
