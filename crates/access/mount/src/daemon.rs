//! Serves a volume under its file system, from the task's admission to its end.

use crate::guard::{Guard, Target};
use crate::guard_process::{Disk, Order};
use crate::predecessors;
use crate::register::{self, Site};
use crate::users::{ClusterId, Users};
use anyhow::{Context, bail, ensure};
use fatewire_client::pipelined;
use fatewire_client::{Cause, Event, Events, Task};
use fatewire_config::Config;
use fatewire_files::{Device, Error, Image, MountPoint, Remote, grow, needs_format, repair, settle_growth};
use fatewire_wire::cut::VolumeNews;
use rustix::event::{PollFd, PollFlags, poll};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// How often the task looks for an unmount by somebody else, and for a death that it has not been told of.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// How long a mount outlives a write that a full disk has refused, so that the `fsync` which waits for it gets `ENOSPC`.
const FULL_GRACE: Duration = Duration::from_secs(1);

const DAMAGED: &str = "ext4 found an error in its file system, which `dmesg` names; the next mount checks it";

/// The status of a service's attempt that could not mount its volume.
const CANNOT_START: i32 = 125;

/// Keeps the file system of a new task's `volume` on a folder of the host, and then closes the task. `ready` is called once
/// programs can use it.
pub fn keep(
    config: &Config,
    task: &Task,
    (tenant, volume): (&str, &str),
    folder: &Path,
    is_service: bool,
    ready: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut action = "mount";
    let serve = || {
        let (signalled, raised) = UnixStream::pair()?;
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::low_level::pipe::register(signal, raised.try_clone()?)?;
        }
        let folder = std::path::absolute(folder)?;
        let site = predecessors::clear_site(config, task, (tenant, volume), Some(&folder));
        if !is_service {
            register::refuse_held(&config.folder, task.rack(), (tenant, volume))?;
        } else if !predecessors::await_release(config, task, (tenant, volume), signalled.as_fd())? {
            return Ok(());
        }
        let mount = Mount::start(config, task, (tenant, volume), Some(&folder), site, false)?;
        if let Err(error) = task.set_mounted(true).map_err(Into::into).and_then(|()| ready()) {
            let unmount = !mount.guard.has_replaced;
            // The first error is the one to report.
            let _ = mount.guard.end(&Order::Close { unmount });
            return Err(error);
        }
        action = "keep";
        mount.serve(is_service, signalled.as_fd())
    };
    let served = serve();
    let failure = if is_service && action == "mount" { CANNOT_START } else { 1 };
    let closed = task.close(if served.is_err() { failure } else { 0 });
    served.with_context(|| format!("cannot {action} {volume}"))?;
    closed.with_context(|| format!("task {} was ended", task.name()))
}

/// A file system that is in use.
pub(crate) struct Mount {
    task: Task,
    events: Events,
    device: Arc<Remote>,
    image: Image,
    pub guard: Guard,
    /// Why it has not grown with its volume.
    pub warning: Option<String>,
}

impl Mount {
    /// Mounts the task's volume on `folder`, or on none. If it `keeps_device`, its files have the same `st_dev` on every host.
    pub fn start(
        config: &Config,
        task: &Task,
        (tenant, name): (&str, &str),
        folder: Option<&Path>,
        site: Site,
        keeps_device: bool,
    ) -> anyhow::Result<Self> {
        let volume = &task.maps()[0];
        ensure!(volume.durable, "it is a region; make a volume with `fatewire volume create`");
        let (events, dirty_bytes) = (task.events()?, crate::reclaim::avoid_deadlock(task));
        // A bad folder is refused before the volume is formatted.
        folder.map(MountPoint::open).transpose()?;
        let format = needs_format(&*Remote::new(task, volume))?;
        let device = Remote::without_deadline(task, volume);
        watch_for_fence(task.clone(), device.clone())?;
        let mut warning = None;
        if !format {
            settle_growth(&device)?;
            repair(&device)?;
            // A full disk's refusal must not count as the file system's own.
            match grow(&Remote::without_deadline(task, volume)) {
                Err(Error::Device(error)) if error.kind() != std::io::ErrorKind::StorageFull => {
                    return Err(error.into());
                }
                Err(error) => {
                    settle_growth(&device)?;
                    let warning = warning.insert(format!("the file system of {name} keeps its old size: {error}"));
                    fatewire_cluster::cli::complain(warning);
                }
                Ok(()) => {}
            }
        }
        let owner = (ClusterId::of(config)?, tenant);
        let cluster = keeps_device.then(|| config.caller(Some(tenant))).transpose()?.map(|it| it.cluster_key());
        let lasting_device = cluster.map(|it| lasting_device(&(it, task.rack(), tenant, name)));
        // It has a connection to each of its users.
        fatewire_net::raise_descriptor_limit();
        let target = folder.map(|folder| Target { folder, cluster: &config.folder, site, owner });
        let (image, guard) = Image::serve(device.clone(), |image| {
            Guard::start(task, &Disk { image: image.into(), format, dirty_bytes, lasting_device }, target)
        })?;
        let guard = guard?;
        if folder.is_some() {
            watch_for_stalls(task, &device, &guard.users)?;
        }
        Ok(Self { task: task.clone(), events, device, image, guard, warning })
    }

    /// Serves until the task ends, the file system is unmounted or `end` can be read, and then writes what is cached.
    pub fn serve(self, is_service: bool, end: BorrowedFd<'_>) -> anyhow::Result<()> {
        let Self { task, mut events, device, image, mut guard, .. } = self;
        fatewire_sys::scheduling::prioritize_notices(rustix::thread::gettid());
        let mut is_over = false;
        let is_stopped = loop {
            let failure = device.failure().filter(|it| it.full_since.is_none_or(|since| since.elapsed() > FULL_GRACE));
            let cause = match failure {
                _ if guard.has_died() => Some("its guard process died"),
                Some(failure) => Some(&*failure.cause),
                None if guard.is_damaged() && device.failure().is_none() => Some(DAMAGED),
                None => guard.users.spoiled.get().copied(),
            };
            if let Some(cause) = cause {
                task.crash(Cause::Crashed(cause.into()));
                guard.end(&Order::Fail)?;
                bail!("{cause}");
            }
            match events.try_next() {
                Some(Event::Stop) => break true,
                Some(Event::Failed(_) | Event::Ended) => return guard.end(&Order::Fail),
                Some(_) => {}
                None if is_over || image.is_released() => break false,
                None => {
                    for news in task.volume_news() {
                        if let VolumeNews::WriteCache(cut) = news {
                            guard.write_cache(cut);
                        }
                    }
                    let mut sources = [PollFd::new(&end, PollFlags::IN), PollFd::new(&events, PollFlags::IN)];
                    let _ = poll(&mut sources, LOOK_INTERVAL.try_into().ok().as_ref());
                    is_over = !sources[0].revents().is_empty();
                }
            }
        };
        let has_users = guard.users.close();
        if has_users || is_service && is_stopped {
            // The users fail. The error is ignored, because the file system must be flushed even without a majority.
            let _ = task.set_mounted(false);
        }
        guard.end(&Order::Close { unmount: !has_users && !task.control_page().keeps_folder_covered() })?;
        // Neither `umount` nor the shutdown reports every write that has failed.
        device.failure().map_or(Ok(()), |failure| bail!("{}", failure.cause))
    }
}

/// The loop device that belongs to the volume with this identity.
fn lasting_device(identity: &impl serde::Serialize) -> u32 {
    use fatewire_sys::loop_device::LASTING;
    let bytes = serde_json::to_vec(identity).expect("it has only names and numbers");
    // FNV-1a, since the number must be the same in every release.
    let hash = bytes.iter().fold(0x811C_9DC5_u32, |hash, byte| (hash ^ u32::from(*byte)).wrapping_mul(0x0100_0193));
    LASTING.start + hash % (LASTING.end - LASTING.start)
}

/// Reads from the volume while the task has no lease. If the task is dead, the switch then says so, even though a
/// paused processor blade does not.
fn watch_for_fence(task: Task, device: Arc<Remote>) -> std::io::Result<()> {
    let watch = move || {
        while device.failure().is_none() {
            std::thread::sleep(LOOK_INTERVAL);
            if task.control_page().lease() <= pipelined::now() {
                let _ = device.read(0, &mut [0]);
            }
        }
    };
    std::thread::Builder::new().name("fence".into()).spawn(watch).map(drop)
}

/// Has every change of the volume wait for the word of [`Users::vouch`].
fn watch_for_stalls(task: &Task, device: &Remote, users: &Arc<Users>) -> std::io::Result<()> {
    let (mount, asked) = (task.clone(), users.clone());
    device.ask_before_changes(move || asked.vouch(&mount));
    let (mount, users) = (task.clone(), users.clone());
    let tick = move || {
        fatewire_sys::scheduling::prioritize_notices(rustix::thread::gettid());
        while users.tick(&mount).is_ok() {
            std::thread::sleep(crate::stalls::TICK);
        }
    };
    std::thread::Builder::new().name("stalls".into()).spawn(tick).map(drop)
}
