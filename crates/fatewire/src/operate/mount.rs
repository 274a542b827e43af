//! `fatewire volume mount`: a task that keeps a file system on a volume.

use crate::background::{self, Caller};
use crate::cli::{Global, TaskArgs};
use anyhow::{Context, ensure};
use fatewire_client::{Event, Task, TaskKind};
use fatewire_files::{Mounted, Place, Remote};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitCode, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// How often the task looks for a signal, and for an unmount by somebody else.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Keep an ext4 file system on a volume, until `fatewire stop`, `umount` or `fatewire down` (needs root)
///
/// A blank volume is formatted first. If the task fails, the file system gives I/O errors until you unmount it.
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

pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    background::detach(|caller| {
        let task = Task::open(&global.dir, &args.task.options(global, TaskKind::Mount, vec![args.volume.clone()]))?;
        let served = serve(global, &args, &task, caller);
        let closed = task.close(served.is_err().into());
        served.with_context(|| format!("cannot mount {}", args.volume)).and(Ok(closed?))
    })
}

fn serve(global: &Global, args: &Args, task: &Task, caller: Caller) -> anyhow::Result<()> {
    let volume = &task.maps()[0];
    ensure!(volume.durable, "it is a region; make a volume with `fatewire volume create`");
    let signalled = Arc::new(AtomicBool::new(false));
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, signalled.clone())?;
    }
    let mut events = task.events()?;

    let mounted = Mounted::new(Remote::new(task, volume), &args.path)?;
    let report = serde_json::json!({ "task": task.name(), "volume": args.volume, "path": args.path.to_string_lossy() });
    let text = || format!("mounted {0} on {1:?}; `fatewire stop {2}` unmounts it", args.volume, args.path, task.name());
    let guard = Guard::start(mounted.place());
    let announced = guard.and_then(|guard| global.print(&report, text).and_then(|()| caller.release()).map(|()| guard));
    fatewire_net::hasten(rustix::thread::gettid());
    while announced.is_ok() && !mounted.is_released() && !signalled.load(Ordering::Relaxed) {
        match events.next(Some(LOOK_INTERVAL)) {
            Some(Event::Stop) => break,
            Some(Event::Failed(_) | Event::Ended) => return Ok(mounted.place().fail()?),
            _ => {}
        }
    }
    let unmounted = mounted.unmount();
    announced.and(unmounted.map_err(Into::into))
}

/// A process that fails the file system if this one is killed. Otherwise ext4 would go on answering from its cache.
struct Guard(Child);

impl Guard {
    fn start(place: &Place) -> anyhow::Result<Self> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0("fatewire").args(["volume", "guard"]).arg(&place.path).arg(place.device_number.to_string());
        command.current_dir("/").process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self(command.spawn()?))
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Fail a mounted volume's file system once stdin closes
#[derive(clap::Args)]
#[command(hide = true)]
pub struct GuardArgs {
    path: PathBuf,
    device_number: u64,
}

pub fn guard(GuardArgs { path, device_number }: GuardArgs) -> anyhow::Result<()> {
    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    Ok(Place { path, device_number }.fail()?)
}
