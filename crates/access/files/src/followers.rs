//! Shows a new mount to the tasks that have left its namespace for `run --map` or `run --volume`.
//!
//! The kernel does that only where the host's mounts are shared. Elsewhere such a task would write to the folder beneath.
//! So each of these *followers* has a [mark](crate::marks) on the namespace that it left, by which a mount finds it.

use crate::marks::Role;
use crate::mount_point::{BENEATH, BY_DESCRIPTORS, detach, is_shut_down};
use crate::mount_table::{Mount, is_volume};
use fatewire_sys::mount::{copy_downstream, copy_tree, device_number, in_namespace_of};
use rustix::fs::{Mode, OFlags, ResolveFlags, Stat, fstat, open, openat2};
use rustix::mount::{UnmountFlags, move_mount, unmount};
use rustix::process::{Pid, PidfdFlags, Signal, chroot, fchdir, pidfd_open, pidfd_send_signal};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

/// Finds a follower's mapped file or own volume that a mount at the real path `path`, in the folder `parent`, would hide.
pub(crate) fn hidden_by(path: &Path, parent: &OwnedFd) -> io::Result<Option<(Pid, PathBuf)>> {
    let (parent, host) = (fstat(parent)?, Mount::list()?);
    let find = |pid| {
        open_in(pid, path.parent()?).filter(|it| fstat(it).is_ok_and(|it| is_same(&it, &parent)))?;
        let is_own_volume = |mount: &Mount| {
            let is_live = || open_in(pid, &mount.path).is_some_and(|root| !is_shut_down(&root));
            !host.iter().any(|it| it.device == mount.device) && mount.is_volume() && is_live()
        };
        let mut below = Mount::list_of(pid).ok()?.into_iter().filter(|it| it.path.starts_with(path));
        below.find(|it| it.is_map || is_own_volume(it)).map(|it| (pid, it.path))
    };
    Ok(Role::Following.list()?.into_iter().find_map(find))
}

/// Puts a copy of `mount` on its place in each follower that lacks it. A follower that cannot be given its copy is killed.
///
/// If other mounts lie inside, a follower's dead copy is covered and not replaced, since its programs may work in those.
pub(crate) fn show(mount: &OwnedFd, place: &Place, has_inner: bool) -> io::Result<()> {
    for pid in Role::Following.list()? {
        let Ok(process) = pidfd_open(pid, PidfdFlags::empty()) else { continue };
        let Some(target) = place.stale_folder(pid) else { continue };
        // Any other earlier volume may be live, and in use.
        let is_dead = |it: Stat| it.st_dev == place.covered.st_dev && it.st_dev != place.parent.st_dev;
        if !has_inner && fstat(&target).is_ok_and(is_dead) && replace(&process, &target, mount).is_ok() {
            continue;
        }
        let attach = |copy| in_namespace_of(process.as_fd(), || Ok(move_mount(copy, "", target, "", BY_DESCRIPTORS)?));
        // Neither a mount that has gone nor a folder that has been deleted is the follower's fault.
        if attach(copy_tree(mount)?).is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            let _ = pidfd_send_signal(process, Signal::KILL);
        }
    }
    Ok(())
}

/// Replaces a follower's earlier volume `dead` with a copy of `mount`, as the host's was. If that fails, `dead` is still
/// on top. A user namespace may forbid it.
fn replace(process: &OwnedFd, dead: &OwnedFd, mount: &OwnedFd) -> io::Result<()> {
    let copy = copy_downstream(mount)?;
    among_mounts_of(process, || {
        move_mount(&copy, "", dead, "", BENEATH)?;
        Ok(detach(dead)?)
    })
}

/// Runs `work` in a follower's namespace, but with this process's root, so that no path leads through the follower's `/proc`.
fn among_mounts_of(process: &OwnedFd, work: impl FnOnce() -> io::Result<()> + Send) -> io::Result<()> {
    let root = open("/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    in_namespace_of(process.as_fd(), || {
        fchdir(root).and_then(|()| chroot("."))?;
        work()
    })
}

/// Unmounts `device` in each follower that is not using it, if this namespace has no mount of it. Returns whether that is so.
pub(crate) fn withdraw(device: u64) -> io::Result<bool> {
    let own = Mount::list()?;
    if own.iter().any(|it| it.device == device) {
        return Ok(false);
    }
    // Its successor covers such a copy, which keeps the folder covered until then.
    let is_replaced = |copy: &Mount| own.iter().any(|it| it.path == copy.path && it.is_volume());
    for pid in Role::Following.list()? {
        let Ok(process) = pidfd_open(pid, PidfdFlags::empty()) else { continue };
        for copy in Mount::list_of(pid).unwrap_or_default().iter().filter(|it| it.device == device && !is_replaced(it))
        {
            let _ = in_namespace_of(process.as_fd(), || {
                let is_on_top = device_number(&copy.path)? == device;
                if is_on_top { Ok(unmount(&copy.path, UnmountFlags::NOFOLLOW)?) } else { Ok(()) }
            });
        }
    }
    Ok(true)
}

/// Where a new mount goes.
pub(crate) struct Place {
    path: PathBuf,
    parent: Stat,
    covered: Stat,
    new_device: u64,
}

impl Place {
    /// `parent` is the folder above the real path `path`, and `covered` is the one that `mount` hides.
    pub fn of(path: &Path, parent: &OwnedFd, covered: &OwnedFd, mount: &OwnedFd) -> io::Result<Self> {
        Ok(Self {
            path: path.into(),
            parent: fstat(parent)?,
            covered: fstat(covered)?,
            new_device: fstat(mount)?.st_dev,
        })
    }

    /// Opens what a follower has here, if that is the covered folder or an earlier volume.
    ///
    /// Any user can be a follower, and arrange its namespace at will. It gets no copy unless it has the same parent folder
    /// there, whose permissions then guard the copy as they do the mount.
    fn stale_folder(&self, follower: Pid) -> Option<OwnedFd> {
        let above = open_in(follower, self.path.parent()?)?;
        fstat(&above).ok().filter(|it| is_same(it, &self.parent))?;
        let target = open_within(&above, self.path.file_name()?.as_ref()).ok()?;
        let found = fstat(&target).ok()?;
        let is_earlier = ![self.parent.st_dev, self.new_device].contains(&found.st_dev) && is_volume(found.st_dev);
        (is_same(&found, &self.covered) || is_earlier).then_some(target)
    }
}

fn is_same(file: &Stat, other: &Stat) -> bool {
    (file.st_dev, file.st_ino) == (other.st_dev, other.st_ino)
}

pub(crate) fn open_in(follower: Pid, path: &Path) -> Option<OwnedFd> {
    let root = open(format!("/proc/{follower}/root"), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    open_within(&root, path).ok()
}

fn open_within(top: &OwnedFd, path: &Path) -> rustix::io::Result<OwnedFd> {
    openat2(top, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::IN_ROOT | ResolveFlags::NO_SYMLINKS)
}
