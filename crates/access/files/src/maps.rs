//! `run --map`: files that only one task's programs see.

use crate::fuse::{Users, show};
use crate::{Error, Remote, run};
use fatewire_client::Task;
use fatewire_sys::mount::device_number;
use std::path::PathBuf;
use std::process::Command;
use std::str::FromStr;

/// Mapped files of one task. With a port for each of their threads, they take at most half of its ports.
pub const MAPS_MAX: usize = 8;

/// The first kernel whose FUSE pins the buffer of a read or write. The pager leaves only pinned pages in place.
const KERNEL_MIN: (u32, u32) = (6, 9);

/// A region or volume, and where to show it. It is written `NAME:PATH`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Map {
    /// The region or volume.
    pub name: String,
    /// The file.
    pub path: PathBuf,
}

impl FromStr for Map {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let halves = text.split_once(':').filter(|(name, path)| !name.is_empty() && !path.is_empty());
        halves.map(|(name, path)| Self { name: name.into(), path: path.into() }).ok_or("write it as NAME:PATH")
    }
}

/// Maps that this process is ready to show, to itself and to the programs that it starts.
#[derive(Debug)]
pub struct Maps(Vec<Map>);

impl Maps {
    /// Moves the process to a mount namespace of its own, if there are any maps. It must have only one thread.
    pub fn prepare(maps: &[Map]) -> Result<Self, Error> {
        if maps.len() > MAPS_MAX {
            return Err(Error::TooMany);
        }
        if !maps.is_empty() {
            Self::check_kernel()?;
            fatewire_sys::mount::isolate().map_err(Error::Namespace)?;
        }
        Ok(Self(maps.to_vec()))
    }

    /// Refuses a kernel on which a mapped file could give a program wrong data.
    pub fn check_kernel() -> Result<(), Error> {
        if fatewire_sys::kernel::is_at_least(KERNEL_MIN) { Ok(()) } else { Err(Error::OldKernel) }
    }

    /// What the task must map, in order.
    pub fn names(&self) -> Vec<String> {
        self.0.iter().map(|map| map.name.clone()).collect()
    }

    /// Shows the files, and serves them on threads of their own until the process ends. Returns their device numbers.
    pub fn show(self, task: &Task) -> Result<Vec<u64>, Error> {
        let mut devices = Vec::new();
        for (map, mapping) in self.0.iter().zip(task.maps()) {
            show(Remote::new(task, mapping), &map.path, Users::Programs)?;
            // Until somebody asks, the kernel takes the owner for root, whom a user namespace lacks, and refuses writes.
            if !rustix::process::geteuid().is_root() {
                run(Command::new("test").arg("-e").arg(&map.path))?;
            }
            devices.push(device_number(&map.path).map_err(|error| Error::Path(map.path.clone(), error))?);
        }
        Ok(devices)
    }
}
