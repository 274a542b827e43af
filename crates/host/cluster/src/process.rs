//! Starts, finds and stops the processes of parts.

use super::shutdown::{Killed, Mounts, Shutdowns};
use crate::lock;
use anyhow::{Context, bail};
use fatewire_config::{Config, Folder, Part};
use fatewire_control_state::status::PartHealth;
use fatewire_controller::Client;
use fatewire_sys::proc::stat_field;
use fatewire_sys::thread::Tid;
use fatewire_wire::stop::PART_WAIT;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal};
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// How long the kernel may take to end a killed process, which may have many gigabytes to free.
const KILL_WAIT: Duration = Duration::from_secs(120);
/// How long the controller may take to say whether a paused part is dead. The part stays paused meanwhile.
const VERDICT_WAIT: Duration = Duration::from_millis(400);

/// Starts parts, and returns once each holds its lock or has exited.
///
/// Each part gets its own process group, so that the terminal's signals do not reach it. It stays in the caller's
/// session, because the kernel schedules each session as a group, and threads that share a lane's core can yield to
/// each other only within one group.
pub fn spawn_all<'a>(config: &Config, parts: &[&'a Part]) -> anyhow::Result<Vec<(&'a Part, Child)>> {
    fatewire_sys::inherit::withhold_descriptors()?;
    let program = own_path()?;
    let mut children = Vec::new();
    for &part in parts {
        // The new process takes its lock long before it could remove a marker that a crash has left, and a stop in
        // between would blame it.
        if lock::holder(&config.folder, &part.name)?.is_none() {
            let _ = std::fs::remove_file(config.folder.unsynced_marker(&part.name));
        }
        let log = open_log(&config.folder, &part.name)?;
        let mut command = part_command(&program, config, &part.name);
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

/// This program's path as it was given, with links unresolved, so that a part that starts later runs what an upgrade has put
/// there.
pub(crate) fn own_path() -> std::io::Result<std::path::PathBuf> {
    std::path::absolute(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()))
}

/// Builds the command that runs the part `name`.
pub fn part_command(program: &std::path::Path, config: &Config, name: &str) -> Command {
    let mut command = Command::new(program);
    command.arg0("fatewire").args(["part", name, "--dir"]).arg(config.folder.root());
    command
}

/// The parts that this process started, by pid.
pub type Children = BTreeMap<u32, String>;

/// Returns the names of this host's parts that are not running.
pub fn idle(config: &Config) -> anyhow::Result<Vec<String>> {
    let mut idle = Vec::new();
    for part in config.local() {
        if settled_holder(&config.folder, &part.name, std::time::Instant::now())?.is_none() {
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
    File::options().append(true).create(true).open(&path).with_context(|| format!("cannot open {path:?}"))
}

/// Returns the error on the last line of a part's log, or a pointer to the log if that line is not an error.
pub fn exit_reason(folder: &Folder, part: &str) -> String {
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
        // The process may have exited, and its pid been reused, before `pidfd_open`. If that pid still holds the lock,
        // the pidfd refers to the part.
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

/// Like [`lock::holder`], but first gives a process that is exiting the time to finish.
///
/// Nothing shows that a process has received SIGTERM and has yet to act on it, so every holder gets until `deadline` to
/// exit. A process that the kernel is already tearing down gets longer.
pub fn settled_holder(folder: &Folder, name: &str, deadline: Instant) -> anyhow::Result<Option<Pid>> {
    if let Some(part) = Running::find(folder, name)?
        && !part.ends_by(deadline)
        && lock::holder(folder, name)?.is_some_and(is_exiting)
    {
        part.ends_by(Instant::now() + KILL_WAIT);
    }
    lock::holder(folder, name)
}

/// Waits for a part that is stopping of its own accord, as a processor blade does while its tasks end.
pub fn await_leaving(folder: &Folder, name: &str) -> anyhow::Result<()> {
    if let Some(part) = Running::find(folder, name)?
        && lock::is_leaving(folder, name)?
        && !part.ends_by(Instant::now() + Duration::from_secs(1))
    {
        crate::cli::complain(&format!("waiting for {name} to stop"));
        while lock::is_leaving(folder, name)? && !part.ends_by(Instant::now() + Duration::from_secs(1)) {}
    }
    Ok(())
}

/// Waits for a process to end, if the kernel is already tearing it down.
pub fn wait_if_exiting(pid: Pid) {
    if let Ok(pidfd) = rustix::process::pidfd_open(pid, PidfdFlags::empty())
        && is_exiting(pid)
    {
        Running { name: "", pidfd }.ends_by(Instant::now() + KILL_WAIT);
    }
}

/// Whether the kernel is tearing the process down, which may wait for its disk or take seconds to free its memory.
fn is_exiting(pid: Pid) -> bool {
    const PF_EXITING: u64 = 4;
    let field = |nth| stat_field::<u64>(Tid(pid.as_raw_pid()), nth);
    let (flags, pending) = (field(9).unwrap_or(0), field(31).unwrap_or(0));
    flags & PF_EXITING != 0 || pending >> (Signal::KILL.as_raw() - 1) & 1 == 1
}

/// The result of stopping some parts.
#[derive(Default)]
pub struct Stopped {
    /// How many of the parts were running.
    pub parts: usize,
    /// The tasks that had to be killed.
    pub killed: Killed,
    /// The storage blades that ended without a last sync.
    pub unsynced: Vec<String>,
    /// The processor blades that ended or hung while they were stopping their tasks.
    pub unfinished: Vec<String>,
}

impl Stopped {
    /// Returns an error if a blade or a task did not end cleanly.
    pub fn check(&self) -> anyhow::Result<()> {
        let blades = [
            (
                &self.unsynced,
                "stopped without a last sync, and may lack writes that were not flushed; the cause is in its log",
            ),
            (&self.unfinished, "did not finish stopping its tasks, so what they had not flushed may be lost"),
        ];
        let blades = blades.iter().filter(|(names, _)| !names.is_empty());
        let blades = blades.map(|(names, what)| format!("{} {what}", names.join(", ")));
        let problems: Vec<_> = blades.chain(self.killed.check().err().map(|error| error.to_string())).collect();
        anyhow::ensure!(problems.is_empty(), problems.join("; "));
        Ok(())
    }
}

/// Those of the `parts` that a controller replica knows to have been declared dead.
fn declared_dead<'a>(folder: &Folder, mut parts: Vec<&'a str>) -> Vec<&'a str> {
    let ask = || {
        let config = Config::load(folder.root())?;
        let mut client = Client::new(&config, &config.caller(None)?)?;
        anyhow::Ok(client.status_within(&config.racks(), false, VERDICT_WAIT + config.timing.slack() * 4)?.parts)
    };
    let rows = if parts.is_empty() { Vec::new() } else { ask().unwrap_or_default() };
    parts.retain(|name| rows.iter().any(|row| row.name == *name && row.state == PartHealth::Dead));
    parts
}

/// Stops the named parts concurrently, and returns when they have exited. Their tasks get `timeout` to end, or by
/// default the timeout of their fate classes.
pub fn stop_all<'a>(
    folder: &Folder,
    names: impl IntoIterator<Item = &'a str>,
    timeout: Option<Duration>,
    mounts: Mounts,
) -> anyhow::Result<Stopped> {
    fatewire_net::raise_descriptor_limit();
    let found = names.into_iter().filter_map(|name| Running::find(folder, name).transpose());
    let mut running = found.collect::<anyhow::Result<Vec<_>>>()?;
    let names: Vec<_> = running.iter().map(|part| part.name).collect();
    let mut shutdowns = Shutdowns::begin(folder, &names, timeout, mounts);
    let processors = || running.iter().filter(|part| shutdowns.includes(part.name));
    let is_paused = |part: &&Running| {
        let pid = lock::holder(folder, part.name).ok().flatten();
        pid.and_then(|pid| stat_field(Tid(pid.as_raw_pid()), 3).ok()) == Some('T')
    };
    // A paused blade may have been declared dead. It then exits as it resumes, and its tasks had failed already.
    let dead = declared_dead(folder, processors().filter(is_paused).map(|part| part.name).collect());
    processors().try_for_each(|part| part.signal(Signal::CONT))?;
    let (asked, mut overdue) = (processors().map(|part| part.name).collect::<Vec<_>>(), Vec::new());
    // Programs are stopped first. Only then does SIGTERM stop the exports and mounts, to which the programs may be
    // saving their data.
    shutdowns.await_step();
    for (signal, wait) in [(Signal::TERM, PART_WAIT), (Signal::KILL, KILL_WAIT)] {
        for part in &running {
            if signal == Signal::KILL {
                crate::cli::complain(&format!(
                    "{} did not stop in time, and is killed with any tasks it has",
                    part.name
                ));
                // It may have started afresh, with new tasks.
                overdue.extend((asked.contains(&part.name) && !shutdowns.includes(part.name)).then_some(part.name));
            }
            part.signal(signal)?;
            part.signal(Signal::CONT)?;
        }
        shutdowns.await_step();
        let deadline = Instant::now() + wait;
        running.retain(|part| !part.ends_by(deadline));
    }
    let Shutdowns { killed, mut unfinished, .. } = shutdowns;
    unfinished.retain(|name| !dead.contains(&name.as_str()) && !overdue.contains(&name.as_str()));
    unfinished.extend(overdue.into_iter().map(str::to_owned));
    match running.first() {
        Some(part) => bail!("{} outlived SIGKILL; it may be stuck on its disk", part.name),
        None => Ok(Stopped { parts: names.len(), killed, unfinished, ..Stopped::default() }),
    }
}
