//! The mount namespace of a task that has mapped files, volumes or a memory size of its own, or a grace beside a volume.

use crate::marks::{self, Role};
use crate::mount_point::{BY_DESCRIPTORS, path_of};
use crate::mount_table::{self, Table};
use crate::{Error, fences, folder, reach};
use fatewire_client::{Cause, Task};
use fatewire_sys::host_memory::HostMemory;
use fatewire_sys::mount::{copy_read_only, device_number};
use rustix::fs::{Mode, OFlags, open};
use rustix::mount::move_mount;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// How often the places are looked for. A rename, unlike an unmount, is no change of the mounts.
const RENAME_POLL: Duration = Duration::from_millis(50);

/// A namespace that this process has entered, and that its children inherit.
#[derive(Clone)]
pub struct Namespace(&'static Left, Arc<Mutex<Vec<Place>>>);

/// The namespace that the process has left.
struct Left {
    namespace: &'static File,
    root: OwnedFd,
    table: Table,
    lag: fences::Lag,
    first_mounts: Vec<mount_table::Mount>,
}

impl Namespace {
    /// Moves the process into a new mount namespace. Unless it is root's, it must still be single-threaded.
    pub fn enter() -> Result<Self, Error> {
        let enter = || -> io::Result<_> {
            let (namespace, root, table) = (marks::namespace()?, open_path("/".as_ref())?, Table::open()?);
            let lag = fences::Lag::new()?;
            let left = Box::leak(Box::new(Left { namespace, root, first_mounts: table.list()?, table, lag }));
            Role::Following.mark_for_good()?;
            fatewire_sys::mount::isolate().map(|()| Self(left, Arc::default()))
        };
        enter().map_err(Error::Namespace)
    }

    /// Goes on following the mounts of the namespace that the process has left, once it has a new descriptor table.
    pub fn enrol_again(&self) -> Result<(), Error> {
        Role::Following.mark_for_good().map_err(Error::Namespace)
    }

    /// Moves the calling thread back into the namespace that the process has left. That takes root.
    pub fn return_thread(&self) -> io::Result<()> {
        fatewire_sys::mount::move_thread_into(self.0.namespace.as_fd(), self.0.root.as_fd())
    }

    /// Puts the file system of `volume`, which is on no folder yet and at `source`, on the folder at an absolute path.
    pub fn attach(&self, source: &Path, path: &Path, volume: &str) -> Result<(), Error> {
        let failed = |error: io::Error| Error::Path(path.into(), error);
        let (real, folder, _) = folder::open_with_parent(path)?;
        if real.parent().is_none() || self.places().iter().any(|it| it.path.starts_with(&real)) {
            return Err(Error::Occupied(path.into()));
        }
        // It would go with that, when that is replaced.
        let is_the_hosts = |outer: &PathBuf| !self.places().iter().any(|it| it.path == *outer);
        if let Some(outer) = mount_table::volumes_around(&real).map_err(failed)?.into_iter().find(is_the_hosts) {
            return Err(Error::Nested(path.into(), outer));
        }
        let source = open_path(source).map_err(failed)?;
        move_mount(source, "", folder, "", BY_DESCRIPTORS).map_err(|error| failed(error.into()))?;
        self.keep(&real, format!("the folder of its volume {volume}"))
    }

    /// Makes the limit of a process's memory cgroup read as at most `bytes`. The real limit stays.
    pub fn show_memory(&self, process: fatewire_sys::thread::Tid, bytes: u64) -> Result<(), Error> {
        let cover = |path: &Path, bytes: u64| {
            let file = tempfile::Builder::new().prefix("memory-limit").tempfile()?;
            fs::write(&file, format!("{bytes}\n"))?;
            rustix::fs::fchmod(&file, Mode::RUSR | Mode::RGRP | Mode::ROTH)?;
            Ok(move_mount(copy_read_only(&file)?, "", open_path(path)?, "", BY_DESCRIPTORS)?)
        };
        HostMemory::find().cover_limits(process, bytes, cover).map_err(Error::Limit)
    }

    /// Makes every volume read-only for the task, unless a file there is open for writing.
    pub fn cut_off_volumes(&self) {
        reach::cut_off();
    }

    /// The file systems of the task's own volumes.
    pub fn holds(&self) -> Vec<reach::Hold> {
        let volumes = |it: &Place| reach::Hold::of(&it.path, it.device).filter(|_| mount_table::is_volume(it.device));
        self.places().iter().filter_map(volumes).collect()
    }

    /// Whether a real path is at or below one of the task's own mounts.
    pub fn covers(&self, path: &Path) -> bool {
        self.places().iter().any(|it| path.starts_with(&it.path))
    }

    /// Has [`Namespace::check`] look after what has been mounted at `path`.
    pub(crate) fn keep(&self, path: &Path, title: String) -> Result<(), Error> {
        let place = Place::of(path, title).map_err(|error| Error::Path(path.into(), error))?;
        self.places().push(place);
        Ok(())
    }

    fn places(&self) -> MutexGuard<'_, Vec<Place>> {
        self.1.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Starts the threads that keep the task from writing beneath a mount: one of its own that has gone, or a new one of
    /// the host's.
    pub fn watch(&self, task: &Task) -> Result<(), Error> {
        let (namespace, task) = (self.clone(), task.clone());
        let interval = Some(RENAME_POLL).filter(|_| !self.places().is_empty());
        let own = mount_table::watch(interval, move || namespace.check(&task));
        own.and_then(|()| fences::follow(&self.0.table, &self.0.first_mounts, &self.0.lag)).map_err(Error::Namespace)
    }

    /// If the task can miss a mount of the host's, returns a function that says whether each has been fenced off by now.
    pub fn fence_check(&self) -> Option<Arc<dyn Fn() -> bool + Send + Sync>> {
        let left = self.0;
        left.first_mounts.iter().any(|it| !it.is_shared).then(|| Arc::new(|| left.lag.is_none()) as _)
    }

    /// Fails the task if one of its files or volumes has left its path. Returns whether all are there.
    ///
    /// That happens when somebody outside the namespace removes, renames, replaces or covers what lies beneath. Programs
    /// would then read and write local files.
    pub fn check(&self, task: &Task) -> bool {
        let gone = self.places().iter().find(|it| it.is_lost()).map(|it| it.title.clone());
        gone.map(|title| task.crash(Cause::Crashed(format!("{title} was removed or replaced")))).is_none()
    }
}

pub(crate) fn open_path(path: &Path) -> io::Result<OwnedFd> {
    Ok(open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

/// Where a file or a volume was mounted.
struct Place {
    title: String,
    device: u64,
    path: PathBuf,
    folder: OwnedFd,
}

impl Place {
    fn of(path: &Path, title: String) -> io::Result<Self> {
        let path = fs::read_link(path_of(&open_path(path)?))?;
        Ok(Self { title, device: device_number(&path)?, folder: open_path(path.parent().unwrap_or(&path))?, path })
    }

    /// A folder above may be renamed, as long as nothing else takes the path.
    fn is_lost(&self) -> bool {
        let in_folder = Path::new(&path_of(&self.folder)).join(self.path.file_name().unwrap_or_default());
        device_number(in_folder).map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |it| it != self.device)
            || device_number(&self.path).is_ok_and(|it| it != self.device)
    }
}
