//! Takes a dead file system off its folders, and leaves one there that answers nothing.
//!
//! An ext4 that has been shut down still answers listings, `stat` and `readlink` from its cache. A *tombstone* is a tiny one
//! that has been shut down too, but has nothing cached and an empty device.

use crate::ext4::{mount_privately, open_root};
use crate::followers::open_in;
use crate::format::make_in_memory;
use crate::mount_point::{BY_DESCRIPTORS, MountPoint, copy_route};
use crate::mount_table::Mount;
use crate::{Error, folder};
use fatewire_sys::loop_device;
use fatewire_sys::mount::{Cached, copy_tree, device_number, in_namespace_of, shut_down};
use fatewire_sys::proc;
use rustix::fs::{FileType, fstat};
use rustix::mount::move_mount;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

const BYTES: u64 = 2 << 20;

/// Replaces each mount of `device` that a path leads to, in any namespace. One that cannot be replaced stays, and still refuses reads and
/// writes.
pub(crate) fn bury(device: u64) {
    for mount in Mount::list().unwrap_or_default().iter().filter(|it| it.device == device) {
        // The kernel may have repeated the replacement of an earlier one here.
        if device_number(&mount.path).is_ok_and(|top| top == device) {
            let _ = bury_at(&mount.path, device);
        }
    }
    let mut seen = HashSet::new();
    for process in proc::processes() {
        let thread = proc::live_thread(process).0;
        let view = ["ns/mnt", "root"].map(|entry| fs::read_link(format!("/proc/{thread}/{entry}")).ok());
        // If the process ends meanwhile, another with its view takes its turn.
        if !seen.contains(&view) && Pid::from_raw(thread).is_some_and(|it| bury_for(it, device).is_ok()) {
            seen.insert(view);
        }
    }
}

fn bury_at(path: &Path, dead: u64) -> Result<(), Error> {
    let tombstone = Tombstone::new()?;
    let place = MountPoint::open_dead(path, dead)?;
    place.copy_folders(&tombstone.mount)?;
    place.cover(&tombstone.mount, || tombstone.seal())
}

/// Covers the folders of `device` that a process still has a path to, as a container has to its binds. They are not replaced, since a
/// user namespace may forbid that, and programs may work in the mounts inside.
fn bury_for(thread: Pid, device: u64) -> io::Result<()> {
    let mounts = Mount::list_of(thread)?;
    // A process does not see what covers its root.
    for dead in mounts.iter().filter(|it| it.device == device && it.path.parent().is_some()) {
        let is_folder = |root: &OwnedFd| kind_of(root) == Ok(FileType::Directory);
        if let Some(root) = open_in(thread, &dead.path).filter(|root| dead.is_at(root) && is_folder(root)) {
            let _ = cover_for(thread, (&dead.path, &root), mounts.iter().filter(|it| it.parent == dead.id));
        }
    }
    fs::read_link(format!("/proc/{thread}/root")).map(drop)
}

/// Covers a dead folder in a thread's namespace, and puts copies of the mounts `inside` it on the tombstone.
fn cover_for<'a>(
    thread: Pid,
    (path, root): (&Path, &OwnedFd),
    inside: impl Iterator<Item = &'a Mount>,
) -> Result<(), Error> {
    let (failed, tombstone) = (|error: io::Error| Error::Path(path.into(), error), Tombstone::new()?);
    let process = pidfd_open(thread, PidfdFlags::from_bits_retain(libc::PIDFD_THREAD));
    let process = process.map_err(|error| failed(error.into()))?;
    let mut carried = Vec::new();
    for (inner, source) in inside.filter_map(|it| Some((&it.path, open_in(thread, &it.path)?))) {
        copy_route(path, inner, (root, &tombstone.mount))?;
        let kind = kind_of(&source).ok().filter(|it| it.is_dir()).unwrap_or(FileType::RegularFile);
        carried.push((source, folder::open_entry_below(&tombstone.mount, path, inner, Some(kind))?));
    }
    tombstone.seal()?;
    let cover = || {
        move_mount(&tombstone.mount, "", root, "", BY_DESCRIPTORS)?;
        carried
            .iter()
            .try_for_each(|(source, target)| Ok(move_mount(copy_tree(source)?, "", target, "", BY_DESCRIPTORS)?))
    };
    in_namespace_of(process.as_fd(), cover).map_err(failed)
}

fn kind_of(file: &OwnedFd) -> rustix::io::Result<FileType> {
    fstat(file).map(|it| FileType::from_raw_mode(it.st_mode))
}

/// A tombstone that is on no folder yet.
struct Tombstone {
    mount: OwnedFd,
    image: File,
    /// Its lock keeps a new mount from replacing the tombstone before that is in place everywhere.
    device: File,
}

impl Tombstone {
    fn new() -> Result<Self, Error> {
        // A journal would keep blocks in the cache.
        let image = make_in_memory(BYTES, &["-O", "^has_journal"])?;
        let (device, number) = loop_device::attach(&image, "tombstone").map_err(Error::Loop)?;
        device.lock().map_err(Error::Loop)?;
        let mount = mount_privately(number, "rw").map_err(|error| Error::Ext4(error.into()))?;
        Ok(Self { mount, image, device })
    }

    /// From now on it answers nothing.
    fn seal(&self) -> Result<(), Error> {
        let seal = || -> io::Result<()> {
            let root = open_root(&self.mount)?;
            rustix::fs::syncfs(&root)?;
            shut_down(root, Cached::Drop)?;
            self.image.set_len(0).and_then(|()| loop_device::reload(&self.device))
        };
        seal().map_err(Error::ShutDown)
    }
}
