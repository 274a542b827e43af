//! `run --map`: files that only one task's programs see.

use crate::fuse::{THREADS_PER_FILE, Users, show};
use crate::journals::{Journals, SPARE_PORT, Site};
use crate::{Error, Namespace, Remote};
use fatewire_client::Task;
use fatewire_sys::mount::{device_number, stat_in_child};
use std::io;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

/// The most files that one task may map. This many take 41 of the task's 64 [ports](Shown::ports), and its pager needs
/// the rest.
pub const MAPS_MAX: usize = 8;

/// The first kernel in which FUSE pins the buffer of a read or write. The pager may evict any page that is not pinned,
/// so on an older kernel it could evict a buffer while a read fills it.
const KERNEL_MIN: (u32, u32) = (6, 9);

/// A region or volume, and where to show it. It is written `NAME:PATH`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Map {
    /// The region or volume.
    pub name: String,
    /// The file, or for a mounted volume the folder.
    pub path: PathBuf,
}

impl FromStr for Map {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let halves = text.split_once(':').filter(|(name, path)| !name.is_empty() && !path.is_empty());
        halves.map(|(name, path)| Self { name: name.into(), path: path.into() }).ok_or("write it as NAME:PATH")
    }
}

/// Validated `--map` options.
#[derive(Debug)]
pub struct Maps(Vec<Map>);

impl Maps {
    /// Checks that this many maps can be served here.
    pub fn new(maps: Vec<Map>) -> Result<Self, Error> {
        match maps.len() {
            0 => Ok(Self(maps)),
            1..=MAPS_MAX => Self::check_kernel().map(|()| Self(maps)),
            _ => Err(Error::TooMany),
        }
    }

    /// Refuses a kernel on which a mapped file could give a program wrong data.
    pub fn check_kernel() -> Result<(), Error> {
        if fatewire_sys::kernel::is_at_least(KERNEL_MIN) { Ok(()) } else { Err(Error::OldKernel) }
    }

    /// Returns the names of the regions and volumes that the task must map, in order.
    pub fn names(&self) -> Vec<String> {
        self.0.iter().map(|map| map.name.clone()).collect()
    }

    /// Returns a function that flushes the task's volumes, if it has any.
    pub fn flusher(task: &Task) -> Option<Arc<dyn Fn() -> io::Result<()> + Send + Sync>> {
        let shared = task.clone();
        let flush = move || {
            let (_turn, task) = (SPARE_PORT.lock().expect("a panic ends the process"), &shared);
            let mut volumes = task.maps().iter().filter(|map| map.durable);
            let flushed = task.port().and_then(|mut port| volumes.try_for_each(|map| port.flush(map)));
            flushed.map_err(io::Error::other)
        };
        task.maps().iter().any(|map| map.durable).then(|| Arc::new(flush) as _)
    }

    /// The folders that hold the files.
    pub fn folders(&self) -> impl Iterator<Item = PathBuf> {
        let real = |map: &Map| map.path.canonicalize().or_else(|_| std::path::absolute(&map.path)).ok();
        self.0.iter().filter_map(move |map| Some(real(map)?.parent()?.to_owned()))
    }

    /// Shows the files in the task's `namespace`, and serves them on threads of their own until the process ends.
    /// `complain` is told why a program of the task is refused a lock. `user` is the programs', if that is not this process's.
    pub fn show(
        &self,
        task: &Task,
        namespace: &Namespace,
        site: &Site<'_>,
        complain: fn(&str),
    ) -> Result<Shown, Error> {
        let mut devices = Vec::new();
        for ((map, mapping), number) in self.0.iter().zip(task.maps()).zip(1..) {
            let journals = Journals::new(task, mapping, (site, &map.path), complain);
            let mut journals = journals.map_err(|error| Error::Path(map.path.clone(), error))?;
            let arbiter = Box::new(move |action, lock| journals.lock(action, lock));
            show(Remote::new(task, mapping), &map.path, Users::Programs(arbiter, site.user))?;
            // Until the first `stat`, the kernel assumes that the file is empty and that root owns it, so it would append
            // at offset 0, and refuse writes in an ordinary user's namespace.
            let device = stat_in_child(&map.path).and_then(|()| device_number(&map.path));
            devices.push(device.map_err(|error| Error::Path(map.path.clone(), error))?);
            namespace.keep(&map.path, format!("the file of its --map number {number}"))?;
        }
        Ok(Shown(devices))
    }
}

/// The files that a task's programs see.
#[derive(Default)]
pub struct Shown(Vec<u64>);

impl Shown {
    /// Their device numbers.
    pub fn devices(&self) -> Vec<u64> {
        self.0.clone()
    }

    /// The most ports that they use at once: one for each thread that serves a file or completes its cut writes, and one
    /// for all the rest.
    pub fn ports(&self) -> usize {
        self.0.len() * (THREADS_PER_FILE + 1) + 1
    }
}
