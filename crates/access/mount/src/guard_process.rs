//! The guard, a helper process that makes every call on a mount's file system.
//!
//! The mount's own process serves the device, so it must never wait for the file system: killed in such a call, it could
//! not exit. The guard also tells the mount which programs use the file system, and keeps ext4 from answering out of its
//! cache when the task may be dead. It holds opens and reads while the task has no lease, and shuts the file system
//! down if the mount's process is killed.
//!
//! The file system of a declared volume has only one user, which is frozen without a lease, so nothing watches its opens.
//!
//! The two exchange lines of JSON over the guard's stdin and stdout.

use crate::register::{self, Entry, Site};
use anyhow::Context;
use fatewire_client::pipelined;
use fatewire_config::Folder;
use fatewire_files::{Error, FileSystem, MountPoint, OpenWatcher, Turn, Unattached};
use fatewire_wire::{RackId, RegionId, Time};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;

/// A message from the mount. The end of the pipe counts as `Fail`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// The task cannot be declared dead, without its processor blade's knowledge, before this time.
    Lease(Time),
    /// The answer to [`Report::User`].
    User { pid: u32, accepted: bool },
    /// Write what is cached for this cut, and go on.
    Sync(RegionId),
    /// Write what is cached, shut the file system down, and exit.
    Close { unmount: bool },
    /// Shut the file system down, and exit.
    Fail,
}

/// A message from the guard.
#[derive(Serialize, Deserialize)]
pub(crate) enum Report {
    /// The file system is about to be put on its folder. `replaces` says whether a dead one is there.
    Attaching { file_system: FileSystem, replaces: bool },
    /// The outcome of mounting, and later that of `Close` or `Fail`.
    Done(Result<(), String>),
    /// The outcome of `Sync`.
    Synced(RegionId, Result<(), String>),
    /// The file system is on no folder, and this path leads to it.
    Holding(PathBuf),
    /// A program of the `fatewire run` with this process id waits to open its first file on the file system's device.
    User { pid: u32, device: u64 },
}

/// Writes a message in one piece, so that threads can share the pipe.
pub(crate) fn send(mut pipe: impl Write, message: &impl Serialize) -> io::Result<()> {
    pipe.write_all(format!("{}\n", serde_json::to_string(message)?).as_bytes())
}

/// An error is ignored, because the guard must finish its work even if the mount's process has died.
fn report(report: Report) {
    let _ = send(io::stdout(), &report);
}

/// Act on a mounted volume's file system
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    #[command(subcommand)]
    job: Job,
}

/// The arguments of [`Unattached::new`].
#[derive(clap::Args)]
pub(crate) struct Disk {
    #[arg(long)]
    pub format: bool,
    #[arg(long)]
    pub dirty_bytes: Option<u64>,
    #[arg(long)]
    pub lasting_device: Option<u32>,
    pub image: PathBuf,
}

impl Disk {
    fn mount(&self) -> Result<Unattached, Error> {
        Unattached::new(&self.image, self.format, self.dirty_bytes, self.lasting_device)
    }
}

#[derive(clap::Subcommand)]
enum Job {
    /// Mount an image, and obey the orders on stdin
    Mount {
        #[command(flatten)]
        disk: Disk,
        folder: PathBuf,
        cluster: PathBuf,
        site: String,
    },
    /// Mount an image on no folder, and obey the orders on stdin
    Hold {
        #[command(flatten)]
        disk: Disk,
    },
    /// Shut down the file system of a guard that has died
    Fail { file_system: String },
    /// Shut down the file system of an entry that no guard has locked. Stdin holds its lock
    FailOrphan { entry: PathBuf },
    /// Say who would get old data from a dead mount if its volume were written, if anybody would
    Holders { cluster: PathBuf, number: u16, owner: String, volume: String },
}

/// The guard's entry point.
pub fn run(args: Args) -> anyhow::Result<()> {
    // A service manager signals every process of a unit, and the mount then needs its guard to write the cache.
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::default())?;
    }
    // The watcher needs a descriptor for each waiting call, and one for each task that uses the file system.
    fatewire_net::raise_descriptor_limit();
    let outcome = match args.job {
        Job::Mount { disk, folder, cluster, site } => {
            guard(&disk, &folder, &Folder::at(&cluster)?, serde_json::from_str(&site)?)
        }
        Job::Hold { disk } => hold(&disk).map_err(Into::into),
        Job::Fail { file_system } => serde_json::from_str::<FileSystem>(&file_system)?.fail().map_err(Into::into),
        Job::FailOrphan { entry } => register::fail_orphan(&entry).map_err(Into::into),
        Job::Holders { cluster, number, owner, volume } => {
            let found = register::refuse_held(&Folder::at(&cluster)?, RackId(number), (&owner, &volume));
            return Ok(found.or_else(|why| write!(io::stdout(), "{why}"))?);
        }
    };
    report(Report::Done(outcome.map_err(|error| format!("{error:#}"))));
    Ok(())
}

fn guard(disk: &Disk, folder: &Path, cluster: &Folder, site: Site) -> anyhow::Result<()> {
    let unattached = disk.mount()?;
    let watcher = Arc::new(OpenWatcher::watch(unattached.root(), |pid, device| report(Report::User { pid, device }))?);
    let file_system = unattached.file_system();
    let _entry =
        Entry::add(cluster, site, file_system).with_context(|| format!("cannot list it in {:?}", cluster.mounts()))?;
    let turn = Turn::for_mount().context("cannot wait for the tasks that are starting")?;
    let place = MountPoint::open(folder)?;
    report(Report::Attaching { file_system, replaces: place.holds_dead() });
    let real = place.path().to_owned();
    unattached.attach(place)?;
    drop(turn);
    report(Report::Done(Ok(())));
    Ok(obey(file_system, &real, watcher)?)
}

fn hold(disk: &Disk) -> Result<(), Error> {
    let unattached = disk.mount()?;
    let file_system = unattached.file_system();
    report(Report::Attaching { file_system, replaces: false });
    report(Report::Holding(unattached.source()));
    report(Report::Done(Ok(())));
    match orders(file_system).next() {
        Some(Order::Close { .. }) => file_system.close(),
        _ => file_system.fail(),
    }
}

/// The mount's orders. Each `Sync` is carried out on a thread of its own instead, so that no other order waits for it.
fn orders(file_system: FileSystem) -> impl Iterator<Item = Order> {
    fatewire_sys::scheduling::prioritize_notices(rustix::thread::gettid());
    let all = io::stdin().lines().map_while(Result::ok).map_while(|line| serde_json::from_str(&line).ok());
    all.filter(move |order| {
        let &Order::Sync(cut) = order else { return true };
        thread::spawn(move || {
            fatewire_sys::scheduling::run_ordinarily();
            report(Report::Synced(cut, file_system.sync().map_err(|error| error.to_string())));
        });
        false
    })
}

fn obey(file_system: FileSystem, folder: &Path, watcher: Arc<OpenWatcher>) -> Result<(), Error> {
    let ((forward, orders), (end, ending)) = (mpsc::channel(), mpsc::channel());
    let server = watcher.clone();
    thread::spawn(move || server.serve());
    thread::spawn(move || self::orders(file_system).try_for_each(|order| forward.send(order)));
    thread::spawn(move || follow(&orders, &watcher, &end));

    fatewire_sys::scheduling::prioritize_notices(rustix::thread::gettid());
    match ending.recv() {
        Ok(Order::Close { unmount }) => {
            let closed = file_system.close().and(if unmount { file_system.unmount(folder) } else { Ok(()) });
            file_system.bury();
            closed
        }
        _ => file_system.fail(),
    }
}

/// Carries out the orders for the watcher, and passes on the others.
fn follow(orders: &mpsc::Receiver<Order>, watcher: &OpenWatcher, end: &mpsc::Sender<Order>) {
    fatewire_sys::scheduling::prioritize_notices(rustix::thread::gettid());
    // The first lease is in the pipe already.
    let mut lease = Time::NEVER;
    loop {
        let left = lease.since(pipelined::now());
        watcher.set_paused(left.is_zero());
        match if left.is_zero() { orders.recv().map_err(Into::into) } else { orders.recv_timeout(left) } {
            Ok(Order::Lease(until)) => lease = until,
            Ok(Order::User { pid, accepted }) => watcher.answer(pid, accepted),
            Ok(order) => drop(end.send(order)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
