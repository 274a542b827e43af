//! The guard, a helper process that each mount starts. It tells the mount which programs use the file system. It also
//! shuts the file system down if the mount's process is killed, since ext4 would otherwise go on answering from its
//! cache.
//!
//! The two talk over the guard's stdin and stdout. The guard prints an empty line once it is watching. After that it
//! prints the process id of each `fatewire run` whose program opens its first file there. The mount answers with a line
//! that has the same id and `true` to allow the open, or `false` to deny it.

use crate::cli;
use anyhow::{Context, bail};
use fatewire_client::{Error, Refusal, Task};
use fatewire_files::{MountPoint, OpenWatcher};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The running guard. Dropping this kills it, and leaves the file system as it is.
pub struct Guard {
    process: Child,
    /// The guard's stdin. The guard shuts the file system down when this pipe closes, as it does when the mount's
    /// process dies.
    _answers: Arc<std::process::ChildStdin>,
}

impl Guard {
    /// Starts the guard, and returns once it is watching. From then on, a `run` task that opens a file on the file
    /// system depends on `task`.
    pub fn start(place: &MountPoint, task: &Task) -> anyhow::Result<Self> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0("fatewire").args(["volume", "guard"]).arg(&place.path).arg(place.device_number.to_string());
        command.current_dir("/").process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut process = command.spawn()?;
        let (answers, reports) = process.stdin.take().map(Arc::new).zip(process.stdout.take()).context("no pipes")?;
        let guard = Self { process, _answers: answers.clone() };
        let mut reports = BufReader::new(reports).lines().map_while(Result::ok);
        match reports.next() {
            Some(line) if line.is_empty() => {}
            Some(error) => bail!(error),
            None => bail!("its guard process ended"),
        }
        let task = task.clone();
        std::thread::Builder::new().name("users".into()).spawn(move || {
            for pid in reports.filter_map(|line| line.parse().ok()) {
                let _ = (&*answers).write_all(format!("{pid} {}\n", add_user(&task, pid)).as_bytes());
            }
        })?;
        Ok(guard)
    }

    pub fn has_died(&mut self) -> bool {
        self.process.try_wait().is_ok_and(|status| status.is_some())
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Records at the controller that the task of the `run` process `pid` depends on this mount, and returns whether its
/// `open` may proceed. It keeps retrying while the controller has no majority, or while the mount's own task is
/// failing.
fn add_user(task: &Task, pid: u32) -> bool {
    let accepted = loop {
        match task.add_mount_user(pid) {
            Ok(()) => break true,
            Err(Error::Refused(refusal @ (Refusal::Full(_) | Refusal::Invalid(_)))) => {
                cli::complain(&format!("refused an open: {refusal}"));
                break false;
            }
            Err(error) => {
                task.control_page().set_waiting(&format!("a program waits to open its first file here: {error}"))
            }
        }
        std::thread::sleep(RETRY_DELAY);
    };
    task.control_page().set_waiting("");
    accepted
}

/// Report a mounted volume's users, and fail its file system once stdin closes
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    path: PathBuf,
    device_number: u64,
}

pub fn run(Args { path, device_number }: Args) -> anyhow::Result<()> {
    let (place, say) = (MountPoint { path, device_number }, |line: String| drop(writeln!(std::io::stdout(), "{line}")));
    // The watcher needs a descriptor for each waiting `open`, and one for each task that uses the file system.
    fatewire_net::raise_descriptor_limit();
    let users = Arc::new(OpenWatcher::watch(&place).inspect_err(|error| say(error.to_string()))?);
    say(String::new());
    let watcher = users.clone();
    std::thread::spawn(move || watcher.serve(|pid| say(pid.to_string())));
    for line in std::io::stdin().lines().map_while(Result::ok) {
        if let Some((Ok(pid), Ok(accepted))) = line.split_once(' ').map(|(pid, word)| (pid.parse(), word.parse())) {
            users.answer(pid, accepted);
        }
    }
    Ok(place.fail()?)
}
