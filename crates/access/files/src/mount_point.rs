//! Puts a file system on a folder, and takes it off. Both act on descriptors, since a path can change its meaning.

use crate::mount_table::{Mount, is_volume, loop_number, mount_id};
use crate::{Error, folder, followers, permissions};
use fatewire_sys::mount::copy_tree;
use rustix::fs::{FileType, fstat};
use rustix::mount::{MountPropagationFlags, MoveMountFlags, UnmountFlags, mount_change, move_mount};
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

pub(crate) const BY_DESCRIPTORS: MoveMountFlags =
    MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH.union(MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH);
pub(crate) const BENEATH: MoveMountFlags = BY_DESCRIPTORS.union(MoveMountFlags::MOVE_MOUNT_BENEATH);

/// A folder that is bare, or that holds a file system whose device has failed.
#[derive(Debug)]
pub struct MountPoint {
    path: PathBuf,
    folder: OwnedFd,
    parent: OwnedFd,
    device: u64,
    holds_dead: bool,
    /// A lock on the dead file system's loop device, which makes its tombstone and a new mount take turns.
    _lock: Option<File>,
}

impl MountPoint {
    /// Opens the folder at an absolute path. It is made if need be.
    pub fn open(path: &Path) -> Result<Self, Error> {
        if !rustix::process::geteuid().is_root() {
            return Err(Error::NotRoot);
        }
        let place = Self::open_as_it_is(path)?;
        if let Some(outer) = place.outer_volume()? {
            return Err(Error::Nested(path.into(), outer));
        }
        let find_hidden =
            || followers::hidden_by(&place.path, &place.parent).map_err(|error| Error::Path(path.into(), error));
        if !place.holds_dead
            && let Some((pid, file)) = find_hidden()?
        {
            return Err(Error::Hides(file, pid.as_raw_pid()));
        }
        match place.mounts_inside()?.into_iter().find(|it| !place.holds_dead && it.is_volume()) {
            Some(hidden) => Err(Error::Occupied(hidden.path)),
            None => Ok(place),
        }
    }

    /// Opens a folder that holds `device`, whose file system has been shut down.
    pub(crate) fn open_dead(path: &Path, device: u64) -> Result<Self, Error> {
        Some(Self::open_as_it_is(path)?)
            .filter(|it| it.holds_dead && it.device == device)
            .ok_or_else(|| Error::Occupied(path.into()))
    }

    fn open_as_it_is(path: &Path) -> Result<Self, Error> {
        let failed = |error: io::Error| Error::Path(path.into(), error);
        let device_of = |folder: &OwnedFd| fstat(folder).map(|it| it.st_dev).map_err(|error| failed(error.into()));
        let mut locked = None;
        loop {
            let (real, folder, parent) = folder::open_with_parent(path)?;
            let parent = parent.ok_or_else(|| Error::Occupied(path.into()))?;
            let device = device_of(&folder)?;
            let holds_dead = device_of(&parent)? != device;
            if holds_dead && !(is_volume(device) && is_shut_down(&folder)) {
                return Err(Error::Occupied(path.into()));
            }
            let lock = locked.take().filter(|(of, _)| *of == device).map(|(_, lock)| lock);
            let Some(number) = loop_number(device).filter(|_| holds_dead && lock.is_none()) else {
                return Ok(Self { path: real, folder, parent, device, holds_dead, _lock: lock });
            };
            // The lock's holder may replace what is there, so the folder is opened again.
            drop((folder, parent));
            locked = match File::open(fatewire_sys::loop_device::path(number)) {
                // It is being released.
                Err(error) if error.raw_os_error() == Some(libc::ENXIO) => None,
                lock => Some((device, lock.and_then(|lock| lock.lock().map(|()| lock)).map_err(failed)?)),
            };
        }
    }

    /// The folder of a volume through which the path leads. Linux cannot replace a mount beneath live ones in every
    /// namespace, so no volume may lie inside another.
    fn outer_volume(&self) -> Result<Option<PathBuf>, Error> {
        let find = || -> io::Result<_> {
            let mounts = Mount::list()?;
            Ok(route(&mounts, mount_id(&self.parent)?).find(|it| it.is_volume()).map(|it| it.path.clone()))
        };
        find().map_err(|error| Error::Path(self.path.clone(), error))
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

    /// Makes in `mount` the folders that lead to the mounts inside this one, with the same permissions.
    pub(crate) fn copy_folders(&self, mount: &OwnedFd) -> Result<(), Error> {
        self.mounts_inside()?.iter().try_for_each(|inner| copy_route(&self.path, &inner.path, (&self.folder, mount)))
    }

    /// Attaches a mount. It goes under a dead one, which is then unmounted, so that the folder is never uncovered.
    /// `seal` is called before that, once the places for the mounts inside have been made.
    pub(crate) fn cover(self, mount: &OwnedFd, seal: impl FnOnce() -> Result<(), Error>) -> Result<(), Error> {
        let failed = |error: io::Error| Error::Path(self.path.clone(), error);
        let place = followers::Place::of(&self.path, &self.parent, &self.folder, mount).map_err(failed)?;
        let inside: Vec<_> = self.mounts_inside()?.into_iter().map(|it| it.path).filter(|_| self.holds_dead).collect();
        if self.holds_dead {
            self.replace(mount, &inside, seal)?;
        } else {
            move_mount(mount, "", &self.folder, "", BY_DESCRIPTORS).map_err(|error| failed(error.into()))?;
        }
        if !self.holds_dead
            && let Some(other) = self.rival(mount)?
        {
            detach(mount).map_err(|error| failed(error.into()))?;
            return Err(Error::Occupied(other));
        }
        followers::show(mount, &place, !inside.is_empty()).map_err(failed)
    }

    fn replace(
        &self,
        mount: &OwnedFd,
        inside: &[PathBuf],
        seal: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let failed = |error: rustix::io::Errno| Error::Path(self.path.clone(), error.into());
        let inside = inside.iter().map(|path| Inner::open(self, mount, path.clone()));
        let inside = inside.collect::<Result<Vec<_>, _>>()?;
        seal()?;
        // No mount can be moved out of a shared one. This also keeps the unmount from stranding programs that work in
        // another namespace's copy of an inner mount: that namespace keeps the dead file system around it.
        if !inside.is_empty() {
            mount_change(path_of(&self.folder), MountPropagationFlags::PRIVATE).map_err(failed)?;
        }
        move_mount(mount, "", &self.folder, "", BENEATH).map_err(failed)?;
        for Inner { path, root, target } in inside {
            carry_over(&root, &target).map_err(|error| Error::Carry(path, error))?;
        }
        // If somebody has unmounted the dead one meanwhile, they expect a bare folder.
        detach(&self.folder).inspect_err(|_| _ = detach(mount)).map_err(failed)
    }

    /// The path of a mount that was attached since [`MountPoint::open`], and that hides `mount` or is hidden by it. Of two
    /// such mounts, at least the later one finds the other.
    fn rival(&self, mount: &OwnedFd) -> Result<Option<PathBuf>, Error> {
        let find = || -> io::Result<_> {
            let (mounts, own, beneath) = (Mount::list()?, mount_id(mount)?, mount_id(&self.folder)?);
            let route: Vec<_> = route(&mounts, beneath).map(|it| it.id).collect();
            let nests = |it: &Mount| {
                self.path.starts_with(&it.path) || (it.parent == beneath && it.path.starts_with(&self.path))
            };
            let is_beside = |it: &&Mount| it.id != own && !route.contains(&it.id) && route.contains(&it.parent);
            Ok(mounts.iter().filter(is_beside).find(|it| nests(it) && it.is_volume()).map(|it| it.path.clone()))
        };
        find().map_err(|error| Error::Path(self.path.clone(), error))
    }
}

/// Makes in the `new` file system for the folder `top` those folders of the `old` one that lead to `inner`, with the same permissions.
pub(crate) fn copy_route(top: &Path, inner: &Path, (old, new): (&OwnedFd, &OwnedFd)) -> Result<(), Error> {
    for path in inner.ancestors().skip(1).take_while(|it| it.starts_with(top)) {
        let open = |root| folder::open_entry_below(root, top, path, Some(FileType::Directory));
        permissions::copy(&open(old)?, &open(new)?).map_err(|error| Error::Carry(inner.into(), error))?;
    }
    Ok(())
}

/// The mount `id`, and those through which a path leads to it.
fn route(mounts: &[Mount], id: u64) -> impl Iterator<Item = &Mount> {
    let find = |id| mounts.iter().find(|it| it.id == id);
    std::iter::successors(find(id), move |it| find(it.parent).filter(|_| it.parent != it.id)).take(mounts.len())
}

/// Other software's mount inside a dead file system, such as a bind, and its place in the new one.
struct Inner {
    path: PathBuf,
    root: OwnedFd,
    target: OwnedFd,
}

impl Inner {
    fn open(old: &MountPoint, new: &OwnedFd, path: PathBuf) -> Result<Self, Error> {
        // The path leads to the last of the mounts that are stacked there.
        let root = folder::open_entry_below(&old.folder, &old.path, &path, None)?;
        let kind = fstat(&root).map_err(|error| Error::Carry(path.clone(), error.into()))?.st_mode;
        let kind = if FileType::from_raw_mode(kind).is_dir() { FileType::Directory } else { FileType::RegularFile };
        Ok(Self { target: folder::open_entry_below(new, &old.path, &path, Some(kind))?, root, path })
    }
}

/// Moves the mount at `root` itself, because the working folders and open folders of programs lie in it. A copy takes its
/// place until the dead file system has gone.
fn carry_over(root: &OwnedFd, target: &OwnedFd) -> io::Result<()> {
    move_mount(copy_tree(root)?, "", root, "", BENEATH)?;
    Ok(move_mount(root, "", target, "", BY_DESCRIPTORS)?)
}

/// Unmounts `device` from where its mount `id` is, or else from `folder`, where a copy of it may stand. It
/// is left in place if another mount lies inside it or over it, because that would be unmounted too.
pub(crate) fn unmount(id: u64, device: u64, folder: &Path) -> io::Result<()> {
    let mounts = Mount::list()?;
    let ours = || mounts.iter().filter(|it| it.device == device);
    let own = ours().find(|it| it.id == id).or(ours().find(|it| it.path == folder));
    match own.filter(|own| mounts.iter().all(|it| it.parent != own.id)).and_then(Mount::open) {
        Some(root) if fstat(&root)?.st_dev == device => match detach(&root) {
            // Somebody else has just unmounted it.
            Err(rustix::io::Errno::INVAL) => Ok(()),
            other => Ok(other?),
        },
        _ => Ok(()),
    }
}

pub(crate) fn detach(root: &OwnedFd) -> rustix::io::Result<()> {
    rustix::mount::unmount(path_of(root), UnmountFlags::DETACH)
}

/// A path that leads to an open file, whatever covers it. It is good for other processes too.
pub(crate) fn path_of(file: &OwnedFd) -> String {
    format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd())
}

/// Whether a folder is on an ext4 that has been shut down. Unlike an open or a read, the question waits for no process.
pub(crate) fn is_shut_down(folder: &OwnedFd) -> bool {
    rustix::fs::getxattr(path_of(folder), "user.fatewire", &mut [0_u8; 0]) == Err(rustix::io::Errno::IO)
}
