//! The commands that start a mount: `fatewire volume mount`, and the hidden one for a volume that a program declares.

use super::Session;
use crate::background;
use crate::cli::{Global, TaskArgs};
use anyhow::ensure;
use fatewire_client::pipelined::Gauge;
use fatewire_client::{Options, Task, TaskKind};
use fatewire_config::CREDENTIALS_VARIABLE;
use fatewire_control_state::query::{Answer, Query};
use fatewire_control_state::status::RegionStatus;
use fatewire_wire::ServiceId;
use fatewire_wire::class::Class;
use fatewire_wire::service::{Mount, Workload};
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

/// How long a new mount waits for the volume's last user to end.
const RELEASE_WAIT: Duration = Duration::from_secs(2);
const RELEASE_POLL: Duration = Duration::from_millis(50);

/// Keep an ext4 file system on a volume, until `fatewire stop`, `umount` or `fatewire down` (needs root)
///
/// The whole host sees it. For one program, use `run --volume`, which can move to another host with its volume.
///
/// A blank volume is formatted first. If the task fails, the file system gives I/O errors until you unmount it or
/// mount it again, or its class restarts it. A program under `run` that opens a file there fails with it.
#[derive(clap::Args)]
#[command(after_help = "Example:
  fatewire volume create data --size 10GiB
  fatewire volume mount data /mnt/data --name data-mount
  fatewire stop data-mount")]
pub struct Args {
    /// The volume
    #[arg(value_name = "NAME")]
    volume: String,
    /// The folder to mount it on, which is made if need be
    path: PathBuf,
    /// Mount it even though processes that still use its last mount may then see old data
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    task: TaskArgs,
}

impl Args {
    fn options(&self, global: &Global) -> Options {
        self.task.options(global, TaskKind::Mount, vec![self.volume.clone()])
    }

    fn announce(&self, global: &Global, task: &str) -> anyhow::Result<()> {
        let report = serde_json::json!({ "task": task, "volume": self.volume, "path": self.path.to_string_lossy() });
        global.print(&report, || {
            format!("mounted {} on {:?}; `fatewire stop {task}` unmounts it", self.volume, self.path)
        })
    }
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    if !background::is_background_process() {
        let class = class_of(global, &args.task)?;
        let is_free = await_release(global, &args.task, &args.volume)?;
        if class.is_some_and(|it| it.mitigation.restart) {
            return start_service(global, &args, is_free);
        }
    }
    background::detach(|caller| {
        keep(global, &args, None, |task| args.announce(global, task.name()).and_then(|()| caller.release()))
    })
}

/// Waits a moment if the volume is in use, since `umount` returns before its mount's task has ended. Returns whether it is free.
fn await_release(global: &Global, task: &TaskArgs, volume: &str) -> anyhow::Result<bool> {
    let mut session = Session::open_for_task(global, task.on.as_deref())?;
    let (tenant, deadline) = (session.tenant(), Instant::now() + RELEASE_WAIT);
    let is_held = |it: &RegionStatus| it.name == volume && it.tenant == tenant && it.tasks > 0;
    while Instant::now() < deadline
        && session.client.status(&session.racks, false).is_ok_and(|status| status.volumes.iter().any(is_held))
    {
        std::thread::sleep(RELEASE_POLL);
    }
    Ok(Instant::now() < deadline)
}

/// The fate class that a task would get, if it exists.
pub fn class_of(global: &Global, task: &TaskArgs) -> anyhow::Result<Option<Class>> {
    let mut session = Session::open_for_task(global, task.on.as_deref())?;
    let answers = session.ask_all(&Query::Rules)?;
    let Some(Answer::Rules(rules)) = answers.first() else { return Ok(None) };
    Ok(rules.spec.classes.get(task.fate.class.as_ref().unwrap_or(&rules.spec.default)).copied())
}

/// Starts the mount as a service, so that a processor blade of this host restarts it when it fails.
fn start_service(global: &Global, args: &Args, is_free: bool) -> anyhow::Result<ExitCode> {
    let session = Session::open_for_task(global, args.task.on.as_deref())?;
    let (cluster, rack, tenant) = (&session.config.folder, session.racks[0], session.tenant());
    match (is_free, args.force) {
        // The rack says who has it.
        (false, _) => {}
        (true, true) => fatewire_mount::forget_held(cluster, rack, (&tenant, &args.volume)),
        (true, false) => fatewire_mount::refuse_held(cluster, rack, (&tenant, &args.volume))?,
    }
    let mount = Mount { volume: args.volume.clone(), path: args.path.clone().into() };
    let workload = Workload::Mount(args.task.membership(), mount);
    let Ok(placed) = crate::tasks::detach::launch(global, &args.options(global), workload)? else {
        return Ok(ExitCode::FAILURE);
    };
    let device = |path: PathBuf| fatewire_sys::mount::device_number(path).ok();
    // The working folder itself may lie beneath the mount.
    let folder = std::path::absolute(&args.path)?;
    ensure!(
        device(folder.clone()) != device(folder.join("..")),
        "{} has mounted it in another mount namespace than this command's; `fatewire stop {}` unmounts it",
        placed.processor,
        placed.name
    );
    args.announce(global, &placed.name).map(|()| ExitCode::SUCCESS)
}

/// The entry point of the process that a processor blade launches for each start of a mount that is a service.
pub fn attempt(
    global: &Global,
    task: TaskArgs,
    Mount { volume, path }: Mount,
    service: ServiceId,
) -> anyhow::Result<()> {
    let args = Args { volume, path: path.into(), force: false, task };
    keep(global, &args, Some(service), |task| {
        // This tells the processor blade that the attempt has started.
        task.control_page().gauge(Gauge::Pid).store(std::process::id().into(), Ordering::Relaxed);
        Ok(())
    })
}

/// Opens the task, and serves the file system until the task ends. `ready` is called once programs can use the file
/// system.
fn keep(
    global: &Global,
    args: &Args,
    service: Option<ServiceId>,
    ready: impl FnOnce(&Task) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let config = global.config()?;
    let (tenant, _) = config.tenant(global.tenant.as_deref())?;
    let task = Task::open_as(&config, &args.options(global), service)?;
    if args.force {
        fatewire_mount::forget_held(&config.folder, task.rack(), (&tenant, &args.volume));
    }
    fatewire_mount::keep(&config, &task, (&tenant, &args.volume), &args.path, service.is_some(), || ready(&task))
}

/// Keep a volume's file system for the `run` that has started this
#[derive(clap::Args)]
#[command(hide = true)]
pub struct KeepArgs {
    /// The program can move with its memory
    #[arg(long)]
    movable: bool,
    volume: String,
    #[command(flatten)]
    task: TaskArgs,
}

impl KeepArgs {
    /// Adds the arguments with which `command` keeps `volume` for `task`, a task of the fate class `class`.
    pub fn add(
        command: &mut Command,
        global: &Global,
        task: &Task,
        class: Option<&str>,
        volume: &str,
        is_movable: bool,
    ) {
        let dir = std::path::absolute(&global.dir).unwrap_or_else(|_| global.dir.clone());
        command.args(["volume", "keep", "--on", task.processor(), "--dir"]).arg(dir);
        if let Some(path) = std::env::var_os(CREDENTIALS_VARIABLE).and_then(|path| std::path::absolute(path).ok()) {
            command.env(CREDENTIALS_VARIABLE, path);
        }
        // If that is too long for a name, the rack makes one up.
        let name = Some(format!("{}@{volume}", task.name())).filter(|it| fatewire_spec::check_name("task", it).is_ok());
        let options = [("tenant", global.tenant.as_deref()), ("fate", class), ("name", name.as_deref())];
        command.args(options.into_iter().filter_map(|(option, value)| Some(format!("--{option}={}", value?))));
        command.args(is_movable.then_some("--movable")).args(["--", volume]);
    }
}

pub fn keep_declared(global: &Global, KeepArgs { movable, volume, task }: &KeepArgs) -> anyhow::Result<()> {
    // The program's readers must see the end of a pipe that it has closed.
    fatewire_sys::inherit::close_descriptors()?;
    let config = global.config()?;
    let (tenant, _) = config.tenant(global.tenant.as_deref())?;
    let open = || Ok(Task::open_in(&config, &task.options(global, TaskKind::Mount, vec![volume.clone()]))?);
    let open_when_free = || open().or_else(|_: anyhow::Error| await_release(global, task, volume).and_then(|_| open()));
    fatewire_mount::declared::serve(&config, (&tenant, volume), *movable, open_when_free)
}
