//! What the source of a [move](fatewire_wire::moving) stores for its heir, and how the heir turns that into parked processes.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::Context;
use fatewire_checkpoint::clocks::Clocks;
use fatewire_checkpoint::locker::{Lockers, Parcels};
use fatewire_checkpoint::{Criu, Images, Nest, Table, survey};
use fatewire_client::{Event, Events, Task};
use fatewire_paging::remote::Remote;
use fatewire_paging::{Inheritance, RemotePages};
use fatewire_sys::child::without_signals;
use fatewire_sys::thread::Tid;
use fatewire_wire::moving::{Bequest, Survey};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use crate::Beginning;
use crate::trace::{Belongings, SavedProcess};

/// How often a pager whose program is parked looks whether a step has ended.
pub const POLL: Duration = Duration::from_micros(250);

/// What a service needs in order to move with its memory.
pub struct Movable {
    /// The namespace that this process has entered.
    pub nest: Nest,
    /// The host's CRIU.
    pub criu: Criu,
    /// See [`survey::compare`].
    pub notes: PathBuf,
    /// They may have the sockets of the last attempt.
    pub parcels: Parcels,
    /// Where its sockets can wait for the next attempt.
    pub lockers: Lockers,
    /// The [`own_mounts`](fatewire_checkpoint::own_mounts) with which the program has begun.
    pub mounts: std::sync::OnceLock<std::collections::BTreeSet<String>>,
    /// The folders of the service's own volumes.
    pub volumes: Vec<PathBuf>,
    /// Whether this heir has got so far that its pager may change the region.
    pub is_restored: AtomicBool,
}

impl Movable {
    /// The bequest of an heir that has failed, if another could still use it. This one's parked processes are then killed.
    pub fn unspent(&self, task: &Task) -> Option<Bequest> {
        task.admission()
            .bequest
            .clone()
            .filter(|_| !self.is_restored.load(SeqCst))
            .inspect(|_| fatewire_checkpoint::kill_parked())
    }
}

/// All of a program's state but the contents of its remote pages. See [`STATE_VERSION`](fatewire_checkpoint::STATE_VERSION).
#[derive(Serialize, Deserialize)]
pub struct Will {
    pub first: i32,
    pub processes: Vec<SavedProcess>,
    /// The remote pages of each of them.
    pub lists: Vec<RemotePages>,
    pub table: Table,
    pub images: Images,
    pub survey: Survey,
    /// See [`survey::identify_folders`].
    pub folders: Vec<Option<(u64, u64)>>,
    pub clocks: Clocks,
}

/// Does `work` on another thread, and calls `wait` until that has ended.
pub fn beside<T: Send>(work: impl FnOnce() -> T + Send, mut wait: impl FnMut()) -> anyhow::Result<T> {
    std::thread::scope(|scope| {
        let worker = without_signals(|| std::thread::Builder::new().name("move".into()).spawn_scoped(scope, work))?;
        while !worker.is_finished() {
            wait();
        }
        Ok(worker.join().expect("a panic ends the process"))
    })
}

/// Restores the program that `bequest` leads to, and also returns when its pause began. Nothing runs yet, so holds and notices
/// are simply confirmed.
pub fn restore(
    task: &Task,
    remote: &dyn Remote,
    bequest: &Bequest,
    movable: Option<&Movable>,
) -> anyhow::Result<(Beginning<'static>, Instant)> {
    let Movable { criu, notes, volumes, is_restored, parcels, .. } =
        movable.context("it does not run as root on this host")?;
    let mut events: Events = task.events()?;
    let mut wait = || match events.next(Some(POLL)) {
        Some(Event::Held(number)) => task.frozen(number),
        Some(Event::Failed(_)) => task.signalled(),
        Some(_) => {}
        // It returns at once after the task's last event.
        None => std::thread::yield_now(),
    };
    let mut inheritance = beside(|| Inheritance::read(remote, bequest), &mut wait)??;
    let Will { first, mut processes, lists, table, images, survey, folders, clocks } =
        postcard::from_bytes(&std::mem::take(&mut inheritance.state))?;
    let is_same_host = beside(|| survey::compare(&survey, notes), &mut wait)??;
    anyhow::ensure!(survey::devices(volumes)? == survey.devices, "its volumes have other devices here");
    let skew = clocks.skew()?;
    let mut run = criu.restore(images, clocks.offsets(skew)?)?;
    let (tables, region) = beside(|| inheritance.read_tables(remote, &lists), &mut wait)??;
    processes.iter_mut().zip(tables).for_each(|(process, table)| process.remote = table);
    while !run.has_ended() {
        wait();
    }
    run.outcome()?;
    beside(|| survey::compare_files(&survey, notes), &mut wait)??;
    let are_same = !is_same_host || beside(|| survey::identify_folders(&survey), &mut wait)? == folders;
    anyhow::ensure!(are_same, "one of its folders has been replaced");
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    let belongings = Belongings { files: beside(|| table.rebuild(parcels.empty(), skew), &mut wait)??, skew };
    is_restored.store(true, SeqCst);
    let paused = Instant::now().checked_sub(clocks.pause(skew)).unwrap_or_else(Instant::now);
    Ok((Beginning::Restored(Tid(first), processes, region, belongings), paused))
}
