//! Shuts down the file systems of this cluster's mounts whose guards have been killed, since they would go on answering
//! from their caches. Every processor blade of the host does so, because a mount's own may have died with it.

use super::handover::Pass;
use fatewire_config::Folder;
use fatewire_wire::RackId;
use fatewire_wire::command::RegionName;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

/// How often the host's list of mounts is read. A user gets too few inotify instances for each blade of a fleet to have one.
const INTERVAL: Duration = Duration::from_millis(50);

/// Starts the thread that looks for entries that no guard has locked.
pub(super) fn watch(cluster: Folder) -> std::io::Result<()> {
    let watch = move || {
        loop {
            for path in cluster.mount_entries() {
                if let Some(lock) = File::open(&path).ok().filter(|it| it.try_lock().is_ok()) {
                    let mut command = guard("fail-orphan");
                    command.arg(path).stdin(lock);
                    start(command);
                }
            }
            thread::sleep(INTERVAL);
        }
    };
    if rustix::process::geteuid().is_root() {
        thread::Builder::new().name("orphans".into()).spawn(watch)?;
    }
    Ok(())
}

/// Shuts down, at once, the file system of a mount of this blade whose connection has ended.
pub(super) fn fail_file_system(file_system: String) {
    let mut command = guard("fail");
    command.arg(file_system);
    start(command);
}

/// Fails if a process would get old data from a dead mount once `volume` is written.
pub(super) fn check_holders(cluster: &Path, rack: RackId, volume: &RegionName) -> Result<(), String> {
    let mut command = guard("holders");
    command.arg("--").arg(cluster).args([&rack.to_string(), &volume.tenant, &volume.name]);
    let output = command.output().map_err(|error| format!("cannot look for the users of its last mount: {error}"))?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim().to_owned();
    if output.status.success() && said.is_empty() { Ok(()) } else { Err(said) }
}

fn guard(job: &str) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("fatewire").args(["volume", "guard", job]).stdin(Stdio::null());
    command
}

fn start(mut command: Command) {
    let pass = Pass::take();
    let run = move || {
        let child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        drop(pass);
        child?.wait()
    };
    if let Err(error) = thread::Builder::new().name("fail_mount".into()).spawn(run) {
        tracing::warn!(%error, "no thread is left to shut down a killed mount's file system");
    }
}
