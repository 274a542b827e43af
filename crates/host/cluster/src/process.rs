//! The processes of parts: starting, finding and stopping them.

use super::shutdown::{Killed, Shutdowns};
use crate::lock;
use anyhow::{Context, bail};
use fatewire_config::{Config, Folder, Part};
use fatewire_wire::stop::PART_WAIT;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

/// How long the kernel may take to end a killed process, which may have many gigabytes to free.
const KILL_WAIT: Duration = Duration::from_secs(120);
/// A log that has grown past this is set aside when its part starts, in place of the one set aside before.
const LOG_BYTES_MAX: u64 = 16 << 20;

/// Starts parts, and returns once each holds its lock or has exited.
///
/// A part's own process group keeps the terminal's signals from it. It stays in the caller's session, because the kernel
/// schedules sessions as groups, and threads that share a lane's core yield to each other only within one.
pub fn spawn_all<'a>(config: &Config, parts: &[&'a Part]) -> anyhow::Result<Vec<(&'a Part, Child)>> {
    fatewire_sys::inherit::withhold_descriptors()?;
    // Once an upgrade has replaced the file, the kernel no longer gives its path, which is where the new one is.
    static PROGRAM: OnceLock<PathBuf> = OnceLock::new();
    let found = std::env::current_exe()?;
    let program = PROGRAM.get_or_init(|| found);
    let mut children = Vec::new();
    for &part in parts {
        let log = open_log(&config.folder, &part.name)?;
        let mut command = part_command(program, config, &part.name);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).current_dir("/").process_group(0);
        let child = command.spawn().with_context(|| format!("cannot start {}; see `fatewire doctor`", part.name))?;
        children.push((part, child));
    }
    for (part, child) in &mut children {
        while lock::holder(&config.folder, &part.name)?.is_none() && child.try_wait()?.is_none() {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    Ok(children)
}

/// The command line that runs a part.
pub fn part_command(program: &std::path::Path, config: &Config, name: &str) -> Command {
    let mut command = Command::new(program);
    command.arg0("fatewire").args(["part", name, "--dir"]).arg(config.folder.root());
    command
}

/// The parts that this process started, by pid.
pub type Children = BTreeMap<u32, String>;

/// The names of this host's parts that are not running.
pub fn idle(config: &Config) -> anyhow::Result<Vec<String>> {
    let mut idle = Vec::new();
    for part in config.local() {
        if lasting_holder(&config.folder, &part.name, std::time::Instant::now())?.is_none() {
            idle.push(part.name.clone());
        }
    }
    Ok(idle)
}

/// Indexes the result of [`spawn_all`] by pid.
pub fn by_pid(spawned: Vec<(&Part, Child)>) -> Children {
    spawned.into_iter().map(|(part, child)| (child.id(), part.name.clone())).collect()
}

fn open_log(folder: &Folder, part: &str) -> anyhow::Result<File> {
    let path = folder.log(part);
    if path.metadata().is_ok_and(|log| log.len() > LOG_BYTES_MAX) {
        std::fs::rename(&path, path.with_extension("log.old"))?;
    }
    File::options().append(true).create(true).open(&path).with_context(|| format!("cannot open {path:?}"))
}

/// Why a part's process ended, as far as its log tells.
pub fn last_words(folder: &Folder, part: &str) -> String {
    let path = folder.log(part);
    let tail = || -> std::io::Result<Vec<u8>> {
        let (mut file, mut tail) = (File::open(&path)?, Vec::new());
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(4096)))?;
        file.read_to_end(&mut tail).map(|_| tail)
    };
    let tail = tail().unwrap_or_default();
    let tail = String::from_utf8_lossy(&tail);
    let error = tail.lines().last().and_then(|line| line.strip_prefix("fatewire: "));
    error.map_or_else(|| format!("see {path:?}"), str::to_owned)
}

/// A running part. Signals go through a pidfd, so they never reach a process that took over its pid.
pub struct Running<'a> {
    name: &'a str,
    pidfd: OwnedFd,
}

impl<'a> Running<'a> {
    /// Opens the process that holds the lock `name`, if there is one.
    pub fn find(folder: &Folder, name: &'a str) -> anyhow::Result<Option<Self>> {
        let Some(pid) = lock::holder(folder, name)? else { return Ok(None) };
        let pidfd = match rustix::process::pidfd_open(pid, PidfdFlags::empty()) {
            Err(Errno::SRCH) => return Ok(None),
            other => other?,
        };
        // The pid may have changed hands between the two calls. It has not if it still holds the lock.
        Ok((lock::holder(folder, name)? == Some(pid)).then_some(Self { name, pidfd }))
    }

    /// Sends a signal. It is not an error if the process has already exited.
    pub fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        match rustix::process::pidfd_send_signal(&self.pidfd, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal {}", self.name)),
        }
    }

    fn ends_by(&self, deadline: Instant) -> bool {
        let poll = || {
            let left = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
            rustix::event::poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], left.as_ref())
        };
        rustix::io::retry_on_intr(poll) == Ok(1)
    }
}

/// The process that runs a part, once one that is on its way out has had the time to go.
///
/// A signal's sender does not wait for its effect, and nothing shows that a process has yet to act on SIGTERM. So any
/// process gets until `patience`.
pub fn lasting_holder(folder: &Folder, name: &str, patience: Instant) -> anyhow::Result<Option<Pid>> {
    if let Some(part) = Running::find(folder, name)?
        && !part.ends_by(patience)
        && lock::holder(folder, name)?.is_some_and(is_exiting)
    {
        part.ends_by(Instant::now() + KILL_WAIT);
    }
    lock::holder(folder, name)
}

/// Waits for a process to end, if the kernel is already tearing it down.
pub fn outlast_if_exiting(pid: Pid) {
    if let Ok(pidfd) = rustix::process::pidfd_open(pid, PidfdFlags::empty())
        && is_exiting(pid)
    {
        Running { name: "", pidfd }.ends_by(Instant::now() + KILL_WAIT);
    }
}

/// Whether the kernel is tearing the process down, which may wait for its disk or take seconds to free its memory.
fn is_exiting(pid: Pid) -> bool {
    const PF_EXITING: u64 = 4;
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    // The fields after the name, which is the second.
    let field = |nth: usize| stat.rsplit_once(") ")?.1.split(' ').nth(nth - 3)?.parse::<u64>().ok();
    let (flags, pending) = (field(9).unwrap_or(0), field(31).unwrap_or(0));
    flags & PF_EXITING != 0 || pending >> (Signal::KILL.as_raw() - 1) & 1 == 1
}

/// What stopping some parts came to.
#[derive(Default)]
pub struct Stopped {
    /// How many of them ran.
    pub parts: usize,
    /// The tasks that had to be killed.
    pub killed: Killed,
}

/// Stops those of the parts that run, all at once, and returns when they have gone. Their tasks get `timeout`, or else
/// that of their classes.
pub fn stop_all<'a>(
    folder: &Folder,
    names: impl IntoIterator<Item = &'a str>,
    timeout: Option<Duration>,
) -> anyhow::Result<Stopped> {
    fatewire_net::raise_descriptor_limit();
    let found = names.into_iter().filter_map(|name| Running::find(folder, name).transpose());
    let mut running = found.collect::<anyhow::Result<Vec<_>>>()?;
    let names: Vec<_> = running.iter().map(|part| part.name).collect();
    let mut shutdowns = Shutdowns::begin(folder, &names, timeout);
    for part in running.iter().filter(|part| shutdowns.includes(part.name)) {
        part.signal(Signal::CONT)?;
    }
    // Programs end first, and SIGTERM then ends the exports and mounts that they may have been saving to.
    shutdowns.await_step();
    for (signal, wait) in [(Signal::TERM, PART_WAIT), (Signal::KILL, KILL_WAIT)] {
        for part in &running {
            if signal == Signal::KILL {
                crate::cli::complain(&format!(
                    "{} did not stop in time, and is killed with any tasks it has",
                    part.name
                ));
            }
            part.signal(signal)?;
            part.signal(Signal::CONT)?;
        }
        shutdowns.await_step();
        let deadline = Instant::now() + wait;
        running.retain(|part| !part.ends_by(deadline));
    }
    match running.first() {
        Some(part) => bail!("{} outlived SIGKILL; it may be stuck on its disk", part.name),
        None => Ok(Stopped { parts: names.len(), killed: shutdowns.killed }),
    }
}
