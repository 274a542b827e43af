//! Puts a file system on a folder, and takes it off. Both act on descriptors, since a path can change its meaning.

use crate::mount_table::{Mount, loop_number, mount_id};
use crate::{Error, folder, followers};
use fatewire_sys::mount::{Cached, copy_tree, shut_down};
use rustix::fs::{Mode, OFlags, fstat, open, openat};
use rustix::mount::{MoveMountFlags, UnmountFlags, move_mount};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long an unmount waits for the mounts inside its file system to go, as they do when they are stopped together.
const NESTED_WAIT: Duration = Duration::from_secs(2);
const NESTED_POLL: Duration = Duration::from_millis(10);

pub(crate) const BY_DESCRIPTORS: MoveMountFlags =
    MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH.union(MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH);

/// A folder that is bare, or that holds a file system whose device has failed.
#[derive(Debug)]
pub struct MountPoint {
    path: PathBuf,
    folder: OwnedFd,
    parent: OwnedFd,
    holds_dead: bool,
}

impl MountPoint {
    /// Opens the folder at an absolute path. It is made if need be.
    pub fn open(path: &Path) -> Result<Self, Error> {
        if !rustix::process::geteuid().is_root() {
            return Err(Error::NotRoot);
        }
        let failed = |error: io::Error| Error::Path(path.into(), error);
        let device_of = |folder: &OwnedFd| fstat(folder).map(|it| it.st_dev).map_err(|error| failed(error.into()));
        let (real, folder, parent) = folder::open_with_parent(path)?;
        let device = device_of(&folder)?;
        let parent = parent.ok_or_else(|| Error::Occupied(path.into()))?;
        let holds_dead = device_of(&parent)? != device;
        if holds_dead && !has_failed(device) {
            return Err(Error::Occupied(path.into()));
        }
        let place = Self { path: real, folder, parent, holds_dead };
        match place.mounts_inside()?.into_iter().find(|it| !holds_dead && it.is_volume()) {
            Some(hidden) => Err(Error::Occupied(hidden.path)),
            None => Ok(place),
        }
    }

    /// The folder's real path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The mounts that lie directly on the folders below this one.
    fn mounts_inside(&self) -> Result<Vec<Mount>, Error> {
        let list = || -> io::Result<_> {
            let id = mount_id(&self.folder)?;
            Ok(Mount::list()?.into_iter().filter(|it| it.parent == id && it.path.starts_with(&self.path)).collect())
        };
        list().map_err(|error| Error::Path(self.path.clone(), error))
    }

    /// Whether a dead file system covers the folder.
    pub fn holds_dead(&self) -> bool {
        self.holds_dead
    }

    /// Attaches a mount. It goes under a dead one, which is then unmounted, so that the folder is never uncovered.
    pub(crate) fn cover(self, mount: &OwnedFd) -> Result<(), Error> {
        if self.holds_dead {
            // It may have lost every process that could shut it down. One of another type may refuse the call.
            let root = openat(&self.folder, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
            let _ = root.map(|root| shut_down(root, Cached::Drop));
            carry_over(&self, mount)?;
        }
        let mut how = BY_DESCRIPTORS;
        how.set(MoveMountFlags::MOVE_MOUNT_BENEATH, self.holds_dead);
        let moved = move_mount(mount, "", &self.folder, "", how);
        let replaced = moved.and_then(|()| if self.holds_dead { detach(&self.folder) } else { Ok(()) });
        let failed = |error: io::Error| Error::Path(self.path.clone(), error);
        replaced.map_err(|error| failed(error.into()))?;
        if !self.holds_dead
            && let Some(other) = self.rival(mount)?
        {
            detach(mount).map_err(|error| failed(error.into()))?;
            return Err(Error::Occupied(other));
        }
        followers::show(mount, &self.path, &self.parent, &self.folder).map_err(failed)
    }

    /// The path of a mount that was attached since [`MountPoint::open`], and that hides `mount` or is hidden by it. Of two
    /// such mounts, at least the later one finds the other.
    fn rival(&self, mount: &OwnedFd) -> Result<Option<PathBuf>, Error> {
        let find = || -> io::Result<_> {
            let (mounts, own, beneath) = (Mount::list()?, mount_id(mount)?, mount_id(&self.folder)?);
            // The mounts through which the path led.
            let parent_of = |id: &u64| mounts.iter().find(|it| it.id == *id && it.parent != *id).map(|it| it.parent);
            let route: Vec<_> = std::iter::successors(Some(beneath), parent_of).take(mounts.len()).collect();
            let nests = |it: &Mount| {
                self.path.starts_with(&it.path) || (it.parent == beneath && it.path.starts_with(&self.path))
            };
            let is_beside = |it: &&Mount| it.id != own && !route.contains(&it.id) && route.contains(&it.parent);
            Ok(mounts.iter().filter(is_beside).find(|it| nests(it) && it.is_volume()).map(|it| it.path.clone()))
        };
        find().map_err(|error| Error::Path(self.path.clone(), error))
    }
}

/// Attaches to `new` a copy of each mount inside the dead file system `old`, which takes the originals with it.
fn carry_over(old: &MountPoint, new: &OwnedFd) -> Result<(), Error> {
    for inner in old.mounts_inside()? {
        let failed = |error: io::Error| Error::Carry(inner.path.clone(), error);
        // Its path leads to the last of the mounts that are stacked there.
        let original = folder::open_below(&old.folder, &old.path, &inner.path)?;
        let copy = copy_tree(&original).map_err(failed)?;
        let target = folder::open_below(new, &old.path, &inner.path)?;
        move_mount(copy, "", target, "", BY_DESCRIPTORS).map_err(|error| failed(error.into()))?;
    }
    Ok(())
}

/// Unmounts `device` from where its mount `id` is, or else from `folder`, to which [`carry_over`] may have copied it. It
/// is left in place if another mount lies inside it or over it, because that would be unmounted too.
pub(crate) fn unmount(id: u64, device: u64, folder: &Path) -> io::Result<()> {
    let deadline = Instant::now() + NESTED_WAIT;
    while Instant::now() < deadline {
        let mounts = Mount::list()?;
        let ours = || mounts.iter().filter(|it| it.device == device);
        let Some(own) = ours().find(|it| it.id == id).or(ours().find(|it| it.path == folder)) else { break };
        if mounts.iter().all(|it| it.parent != own.id)
            && let Some(root) = own.open()
            && fstat(&root)?.st_dev == device
        {
            return match detach(&root) {
                // Somebody else has just unmounted it.
                Err(rustix::io::Errno::INVAL) => Ok(()),
                other => Ok(other?),
            };
        }
        std::thread::sleep(NESTED_POLL);
    }
    Ok(())
}

fn detach(root: &OwnedFd) -> rustix::io::Result<()> {
    rustix::mount::unmount(format!("/proc/self/fd/{}", root.as_raw_fd()), UnmountFlags::DETACH)
}

/// Whether a device is a loop device that can no longer be read.
pub(crate) fn has_failed(number: u64) -> bool {
    #[repr(align(4096))]
    struct Block([u8; 4096]);
    let probe = || {
        let node = fatewire_sys::loop_device::path(loop_number(number)?);
        let device = open(node, OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty()).ok()?;
        rustix::io::read(device, &mut Block([0; 4096]).0).err()
    };
    probe().is_some_and(|error| error != rustix::io::Errno::INVAL)
}
