//! `run --volume`: mounts that belong to one program.
//!
//! `run` starts a mount's process for each volume, as a task of its own on the same processor blade, and attaches the file
//! system in its own namespace. The program fails with that task. The mount lives until its stdin is closed, so it
//! outlasts the program however that ends, and writes what was cached.
//!
//! It answers with two lines of JSON on stdout: one when the file system is ready, and one when its task has ended.

use crate::daemon::Mount;
use crate::guard_process::send;
use crate::users;
use anyhow::{Context, anyhow};
use fatewire_client::{Cause, Event, Task};
use fatewire_cluster::cli::complain;
use fatewire_config::Config;
use fatewire_files::Namespace;
use fatewire_wire::service::{self, Need};
use fatewire_wire::{RegionId, TaskId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, BufRead, BufReader, PipeWriter};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

/// How soon `run` answers a hold while it waits for a mount.
const EVENT_POLL: Duration = Duration::from_millis(5);

/// After this long, `run` says what it waits for. If its task has failed it leaves instead, and the mount ends by itself.
const PATIENCE: Duration = Duration::from_secs(3);

/// The first answer of a mount.
#[derive(Serialize, Deserialize)]
struct Ready {
    task: TaskId,
    source: PathBuf,
    volume: RegionId,
    /// What the program's user should be told.
    warning: Option<String>,
}

/// The entry point of a mount's process. `open` admits its task.
pub fn serve(
    config: &Config,
    (tenant, volume): (&str, &str),
    keeps_device: bool,
    open: impl FnOnce() -> anyhow::Result<Task>,
) -> anyhow::Result<()> {
    // `run` may have been started with this ignored, and no child could then be waited for.
    signal_hook::flag::register(signal_hook::consts::SIGCHLD, Arc::default())?;
    let describe = |error: anyhow::Error| format!("{error:#}");
    let start = |task: Task| {
        let site = crate::predecessors::clear_site(config, &task, (tenant, volume), None);
        let free = crate::refuse_held(&config.folder, task.rack(), (tenant, volume));
        match free.and_then(|()| Mount::start(config, &task, (tenant, volume), None, site, keeps_device)) {
            Ok(mount) => Ok((task, mount)),
            Err(error) => Err(error).inspect_err(|_| drop(task.close(0))),
        }
    };
    let (task, mount) = match open().and_then(start) {
        Ok(started) => started,
        Err(error) => return Ok(send(io::stdout(), &Err::<Ready, _>(describe(error)))?),
    };
    let (source, warning) = (mount.guard.source.clone(), mount.warning.clone());
    let ready = Ready { task: task.admission().task, source, volume: task.maps()[0].region, warning };
    // If `run` has gone, stdin says so too.
    let _ = send(io::stdout(), &Ok::<_, String>(ready));
    // A close would wait for a processor blade that is paused, and keep the service's next attempt waiting too.
    let served =
        mount.serve(false, io::stdin().as_fd()).inspect_err(|error| task.crash(Cause::Crashed(error.to_string())));
    // An error here would fail the program, whose files have all been written.
    let closed = served.and_then(|()| Ok(users::until_settled(|| task.close(0))?));
    Ok(send(io::stdout(), &closed.map_err(describe))?)
}

/// The mounts of a `run` task's volumes.
#[derive(Default)]
pub struct Volumes(Vec<Keeper>);

/// `run`'s side of one mount.
struct Keeper {
    volume: String,
    /// The device of its file system and the id of its volume, once it is in place.
    mounted: Option<(u64, RegionId)>,
    stdin: Arc<PipeWriter>,
    end: Receiver<Result<(), String>>,
}

impl Volumes {
    /// Mounts `volumes` for `task`, and has the rack record that it depends on them. `arguments` gives those of the
    /// `fatewire` command that calls [`serve`] for a volume.
    pub fn mount(
        &mut self,
        task: &Task,
        namespace: &Namespace,
        volumes: &[service::Mount],
        arguments: impl Fn(&mut Command, &str),
    ) -> anyhow::Result<()> {
        // One volume may lie inside another, so the outer ones are attached first.
        let mut volumes = Vec::from_iter(volumes);
        volumes.sort_by_cached_key(|it| resolve(it.path.as_ref()));
        let mut answers = Vec::new();
        for service::Mount { volume, .. } in &volumes {
            let mut command = Command::new("/proc/self/exe");
            arguments(command.arg0("fatewire"), volume);
            let (keeper, answer) = Keeper::start(task, namespace, volume, command)?;
            self.0.push(keeper);
            answers.push(answer);
        }
        for ((service::Mount { volume, path }, answer), keeper) in volumes.into_iter().zip(answers).zip(&mut self.0) {
            let mut attach = || -> anyhow::Result<()> {
                let ready = await_answer(task, &format!("{volume} to be mounted"), &answer, false)?;
                ready.warning.iter().for_each(|it| complain(it));
                keeper.mounted = Some((fatewire_sys::mount::device_number(&ready.source)?, ready.volume));
                namespace.attach(&ready.source, path.as_ref(), volume)?;
                Ok(users::record(task, &Need::Declared(ready.task))?)
            };
            attach().with_context(|| format!("cannot mount {volume}"))?;
        }
        Ok(())
    }

    /// The volume whose file system is on `device`.
    pub fn volume_on(&self, device: u64) -> Option<RegionId> {
        self.0.iter().filter_map(|it| it.mounted).find(|(its, _)| *its == device).map(|(_, volume)| volume)
    }

    /// Writes what is cached, and ends the mounts. It returns the cause if that has failed for one.
    ///
    /// If the task has failed, it waits only for a moment, unless it `outwaits_failure`.
    pub fn release(self, task: &Task, outwaits_failure: bool) -> Result<(), String> {
        let ends: Vec<_> =
            self.0.into_iter().map(|Keeper { volume, end, stdin, .. }| (volume, end, drop(stdin))).collect();
        let outcomes = ends.iter().map(|(volume, end, ())| {
            await_answer(task, &format!("{volume} to be written"), end, outwaits_failure)
                .map_err(|error| failure(volume, &error))
        });
        outcomes.reduce(Result::and).unwrap_or(Ok(()))
    }
}

/// Where a path leads now, as far as it exists.
fn resolve(path: &Path) -> Option<PathBuf> {
    path.ancestors().find_map(|known| Some(known.canonicalize().ok()?.join(path.strip_prefix(known).ok()?)))
}

fn failure(volume: &str, cause: &impl std::fmt::Display) -> String {
    format!("the mount of its volume {volume} has failed: {cause}")
}

impl Keeper {
    /// Starts the mount's process in the namespace that `run` has left, where it keeps none of the task's mounts alive.
    ///
    /// Its parent is a thread of its own, so the tracer never waits for it. It inherits that thread's blocked signals,
    /// so one that is sent to a whole unit leaves the program its volume while it stops.
    fn start(
        task: &Task,
        namespace: &Namespace,
        volume: &str,
        mut command: Command,
    ) -> io::Result<(Self, Receiver<Result<Ready, String>>)> {
        let (orders, stdin) = io::pipe()?;
        command.stdin(orders).stdout(Stdio::piped()).stderr(Stdio::null()).current_dir("/").process_group(0);
        // A service's may exist only on the host where it was detached.
        if !std::env::temp_dir().is_dir() {
            command.env_remove("TMPDIR");
        }
        let ((tell_start, start), (tell_end, end)) = (mpsc::channel(), mpsc::channel());
        let keeper = Self { volume: volume.into(), mounted: None, stdin: Arc::new(stdin), end };
        let (task, namespace, volume) = (task.clone(), namespace.clone(), keeper.volume.clone());
        let is_wanted: Weak<_> = Arc::downgrade(&keeper.stdin);
        let follow = move || {
            let mut process = match namespace.return_thread().and_then(|()| command.spawn()) {
                Ok(process) => process,
                Err(error) => return drop((tell_start.send(Err(error.to_string())), tell_end.send(Ok(())))),
            };
            drop(command);
            let mut lines = BufReader::new(process.stdout.take().expect("it is a pipe")).lines().map_while(Result::ok);
            let ready = read(lines.next());
            let has_started = ready.is_ok();
            let _ = tell_start.send(ready);
            let mut end = if has_started { read(lines.next()) } else { Ok(()) };
            if has_started && is_wanted.strong_count() > 0 {
                let cause = end.err().unwrap_or_else(|| "it was stopped".into());
                task.crash(Cause::Crashed(failure(&volume, &cause)));
                end = Err(cause);
            }
            let _ = process.wait();
            let _ = tell_end.send(end);
        };
        fatewire_sys::child::without_signals(|| thread::Builder::new().name("volume".into()).spawn(follow))?;
        Ok((keeper, start))
    }
}

fn read<T: DeserializeOwned>(line: Option<String>) -> Result<T, String> {
    line.and_then(|line| serde_json::from_str(&line).ok()).unwrap_or_else(|| Err("its process died".into()))
}

/// Waits for a mount while the task has no program, and so is as good as frozen.
fn await_answer<T>(
    task: &Task,
    what: &str,
    answer: &Receiver<Result<T, String>>,
    outwaits_failure: bool,
) -> anyhow::Result<T> {
    let (mut events, began) = (task.events()?, Instant::now());
    let (mut end, mut explained) = (None, false);
    loop {
        match answer.recv_timeout(EVENT_POLL) {
            Err(RecvTimeoutError::Timeout) => {}
            answer => return answer?.map_err(anyhow::Error::msg),
        }
        while let Some(event) = events.try_next() {
            match event {
                Event::Held(hold) => task.frozen(hold),
                Event::Failed(cause) => {
                    task.signalled();
                    end = Some(anyhow!(cause));
                }
                Event::Ended => end = Some(anyhow!("the task was stopped")),
                _ => {}
            }
        }
        if began.elapsed() > PATIENCE {
            end.take().filter(|_| !outwaits_failure).map_or(Ok(()), Err)?;
            if !std::mem::replace(&mut explained, true) {
                fatewire_sys::child::let_signals_end_this_process();
                complain(&format!("task {} is waiting for {what}", task.name()));
            }
        }
    }
}
