//! `fatewire volume mount`: a task that keeps a file system on a volume.

pub mod guard;

use super::Session;
use crate::background;
use crate::cli::{self, Global, TaskArgs};
use anyhow::{Context, ensure};
use fatewire_client::pipelined::Gauge;
use fatewire_client::{Cause, Event, Options, Task, TaskKind};
use fatewire_control_state::query::{Answer, Query};
use fatewire_files::{Mounted, Remote};
use fatewire_wire::service::{Mount, Workload};
use guard::Guard;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// How often the task looks for a signal, and for an unmount by somebody else.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Keep an ext4 file system on a volume, until `fatewire stop`, `umount` or `fatewire down` (needs root)
///
/// A blank volume is formatted first. If the task fails, the file system gives I/O errors until you unmount it, or
/// until its class restarts it. A program under `run` that opens a file there fails with it.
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
    if !background::is_background_process() && class_restarts(global, &args.task)? {
        return start_service(global, &args);
    }
    background::detach(|caller| {
        keep(global, &args, false, |task| args.announce(global, task.name()).and_then(|()| caller.release()))
    })
}

fn class_restarts(global: &Global, task: &TaskArgs) -> anyhow::Result<bool> {
    let config = global.config()?;
    let on = task.on.as_ref().map(|name| config.part(name)).transpose()?;
    let rack = config.rack(on.map(|part| part.rack).or(global.rack))?;
    let answers = Session::open(&Global { rack: Some(rack), ..global.clone() })?.ask_all(&Query::Rules)?;
    let Some(Answer::Rules(rules)) = answers.first() else { return Ok(false) };
    let class = rules.spec.classes.get(task.fate.class.as_ref().unwrap_or(&rules.spec.default));
    Ok(class.is_some_and(|class| class.mitigation.restart))
}

/// Starts the mount as a service, so that a processor blade of this host restarts it when it fails.
fn start_service(global: &Global, args: &Args) -> anyhow::Result<ExitCode> {
    let mount = Mount { volume: args.volume.clone(), path: args.path.clone().into() };
    let workload = Workload::Mount(args.task.membership(), mount);
    let Ok(placed) = crate::tasks::detach::launch(global, &args.options(global), workload)? else {
        return Ok(ExitCode::FAILURE);
    };
    let device = |path: PathBuf| fatewire_sys::mount::device_number(path).ok();
    ensure!(
        device(args.path.clone()) != device(args.path.join("..")),
        "{} has mounted it in another mount namespace than this command's; `fatewire stop {}` unmounts it",
        placed.processor,
        placed.name
    );
    args.announce(global, &placed.name).map(|()| ExitCode::SUCCESS)
}

/// The entry point of the process that a processor blade launches for each start of a mount that is a service.
pub fn attempt(global: &Global, task: TaskArgs, Mount { volume, path }: Mount) -> anyhow::Result<()> {
    let args = Args { volume, path: path.into(), task };
    keep(global, &args, true, |task| {
        std::env::set_current_dir("/")?;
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
    is_service: bool,
    ready: impl FnOnce(&Task) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let task = Task::open(&global.dir, &args.options(global))?;
    let served = serve(args, &task, is_service, ready);
    let failure = if is_service { cli::CANNOT_START } else { 1 };
    let closed = task.close(if served.is_err() { failure.into() } else { 0 });
    served.with_context(|| format!("cannot mount {}", args.volume))?;
    closed.with_context(|| format!("task {} was ended", task.name()))
}

fn serve(
    args: &Args,
    task: &Task,
    is_service: bool,
    ready: impl FnOnce(&Task) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let volume = &task.maps()[0];
    ensure!(volume.durable, "it is a region; make a volume with `fatewire volume create`");
    let signalled = Arc::new(AtomicBool::new(false));
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, signalled.clone())?;
    }
    let mut events = task.events()?;

    let mounted = Mounted::new(Remote::new(task, volume), &args.path, is_service)?;
    let mut guard = Guard::start(mounted.place(), task).and_then(|guard| {
        task.set_mounted(true)?;
        ready(task).map(|()| guard)
    });
    fatewire_sys::scheduling::prioritize_notices(rustix::thread::gettid());
    while !mounted.is_released() && !signalled.load(Ordering::Relaxed) {
        let Ok(guard) = &mut guard else { break };
        if guard.has_died() {
            task.crash(Cause::Crashed("its guard process died".into()));
        }
        match events.next(Some(LOOK_INTERVAL)) {
            Some(Event::Stop) => {
                // The error is ignored, because the file system must be flushed and unmounted even if the controller
                // has no majority.
                if is_service {
                    let _ = task.set_mounted(false);
                }
                break;
            }
            Some(Event::Failed(_) | Event::Ended) => return Ok(mounted.place().fail()?),
            _ => {}
        }
    }
    let unmounted = mounted.unmount();
    guard.and(unmounted.map_err(Into::into))
}
