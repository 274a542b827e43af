//! The hidden command `fatewire attempt`, which a processor blade runs for each attempt of a service.

use crate::cli::{self, FateArgs, Global, TaskArgs};
use anyhow::{Context, bail};
use fatewire_checkpoint::locker::Lockers;
use fatewire_checkpoint::{Criu, Nest};
use fatewire_config::CREDENTIALS_VARIABLE;
use fatewire_pager::Movable;
use fatewire_service::needs;
use fatewire_service::reaper::{self, Start};
use fatewire_sys::exec;
use fatewire_wire::ServiceId;
use fatewire_wire::service::{Account, Membership, Program, Workload};
use std::fs::File;
use std::io::{Read, Seek};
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
    /// The program's user, in JSON, if the attempt stays root
    #[arg(long, value_parser = super::unprivileged::account)]
    account: Option<Account>,
    /// The working folder
    #[arg(long)]
    folder: PathBuf,
    /// Where the volume was mounted that held the working folder when the service was detached
    #[arg(long)]
    volume_folder: Option<PathBuf>,
    /// A folder that the service needs a volume on, and of which only this host knows
    #[arg(long)]
    needs: Vec<PathBuf>,
    /// The inherited descriptor of the socket on which a service from a tenant's file hears of changes to that
    #[arg(long)]
    amendments: Option<u32>,
    #[command(flatten)]
    movable: Option<MovableArgs>,
    /// This process is the child of the attempt's reaper
    #[arg(long)]
    reaped: bool,
    /// The task's name
    name: String,
    /// The processor blade that started this
    processor: String,
    /// The inherited descriptor of the file in which the processor blade has written what to do
    workload: u32,
}

/// What an attempt is given if its service can move with its memory.
#[derive(clap::Args)]
struct MovableArgs {
    /// The process id from which it numbers its own processes
    #[arg(long, required = false)]
    first_pid: u32,
    /// The host's CRIU
    #[arg(long, required = false)]
    criu: std::ffi::OsString,
    /// The file in which the host notes the hashes of the service's files
    #[arg(long, required = false)]
    notes: PathBuf,
    /// The start of the paths of the service's lockers
    #[arg(long, required = false)]
    lockers: PathBuf,
}

impl MovableArgs {
    fn enter(&self, global: &Global, program: &Program) -> anyhow::Result<Movable> {
        let credentials = PathBuf::from(std::env::var_os(CREDENTIALS_VARIABLE).context("it has no credentials")?);
        let nest =
            Nest::enter(self.first_pid, &global.dir, &credentials).context("cannot make a process id namespace")?;
        #[allow(unsafe_code, reason = "only the program knows how many threads it has")]
        // SAFETY: this process has one thread.
        unsafe {
            std::env::set_var("FATEWIRE_DIR", Nest::CLUSTER);
            std::env::set_var(CREDENTIALS_VARIABLE, Nest::CREDENTIALS);
        }
        let lockers = Lockers(self.lockers.clone());
        Ok(Movable {
            nest,
            criu: Criu(self.criu.clone()),
            notes: self.notes.clone(),
            parcels: lockers.claim(),
            mounts: <_>::default(),
            is_restored: <_>::default(),
            lockers,
            volumes: program.volumes.iter().map(|it| it.path.clone().into()).collect(),
        })
    }
}

/// Makes one attempt. This process becomes the attempt's reaper, and runs itself again with `--reaped` as its child.
pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    let outcome = if args.reaped { run_workload(global, &args) } else { reap(&args) };
    Ok(outcome.unwrap_or_else(|error| {
        cli::complain(&format!("{error:#}"));
        cli::CANNOT_START.into()
    }))
}

impl Args {
    fn workload(&self) -> anyhow::Result<(Workload, File)> {
        let (mut file, mut encoded) = (File::from(exec::adopt(self.workload)?), Vec::new());
        file.rewind().and_then(|()| file.read_to_end(&mut encoded)).context("cannot read what to run")?;
        Ok((fatewire_wire::decode(&encoded)?, file))
    }

    fn task(&self, Membership { class, group }: Membership) -> TaskArgs {
        TaskArgs { fate: FateArgs { class }, name: Some(self.name.clone()), on: Some(self.processor.clone()), group }
    }
}

/// Waits for the attempt's turn and for its mounts, and then runs it as a child.
fn reap(args: &Args) -> anyhow::Result<ExitCode> {
    let start = Start::new(args.service, args.attempt);
    let (workload, file) = args.workload()?;
    let recorded = match workload {
        Workload::Run(_, program) => program.folders,
        _ => Some(Vec::new()),
    };
    let prepare = || {
        let stored = needs::stored_on_host(args.service).context("cannot read which mounts the task uses")?;
        let mut child = Command::new("/proc/self/exe");
        child.arg0("fatewire").args(["attempt", "--reaped"]).args(std::env::args_os().skip(2));
        exec::pass_on(&mut child, file.into());
        for folder in stored.iter().flatten().filter(|_| recorded.is_none()) {
            child.arg("--needs").arg(folder);
        }
        let mut folders = match (recorded, &stored) {
            (Some(folders), _) => folders.into_iter().map(|it| it.0.into()).collect(),
            (None, Some(_)) => Vec::new(),
            (None, None) => bail!(
                "the release that stored {name} did not record which mounts it uses, so it might write beneath one; \
                 `fatewire stop {name}`, and detach it again",
                name = args.name
            ),
        };
        folders.extend(stored.into_iter().flatten().chain(args.volume_folder.clone()));
        needs::wait(&args.name, start, &folders).map(|()| child)
    };
    reaper::run(&args.name, start, args.grace, prepare).map(ExitCode::from)
}

/// Runs the service's workload in the foreground, as a task with the service's name.
fn run_workload(global: &Global, args: &Args) -> anyhow::Result<ExitCode> {
    // Die with the reaper, whose lock is all that keeps this attempt from overlapping with the next one.
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let service = ServiceId(args.service);
    let (workload, _) = args.workload()?;
    match workload {
        Workload::Run(membership, program) => {
            let account = args.account.as_ref();
            let amendments = args.amendments.map(fatewire_sys::exec::adopt).transpose()?.map(Into::into);
            let movable = args.movable.as_ref().map(|it| it.enter(global, &program)).transpose()?;
            let recorded = Vec::from_iter(program.folders.iter().flatten().map(|it| PathBuf::from(&it.0)));
            let attempt = crate::run::Attempt {
                service,
                account,
                folder: &args.folder,
                recorded: &recorded,
                needs: &args.needs,
                amendments: amendments.as_ref(),
                movable: movable.as_ref(),
            };
            crate::run::in_foreground(global, &args.task(membership), program, Some(attempt))
        }
        Workload::Mount(membership, mount) => {
            crate::operate::mount::attempt(global, args.task(membership), mount, service).map(|()| ExitCode::SUCCESS)
        }
        Workload::OldCommandLine(words) => {
            bail!("{words:?} is not a `fatewire run`; stop the task and detach it again")
        }
    }
}
