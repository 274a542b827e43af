//! Shows a new mount to the tasks that have left its namespace for `run --map`.
//!
//! The kernel does that only where the host's mounts are shared. Elsewhere such a task would write to the folder beneath.
//! So each of these *followers* keeps a lock on one byte of the namespace that it left, by which a mount finds it.

use crate::mount_point::BY_DESCRIPTORS;
use crate::mount_table::{Mount, is_volume};
use fatewire_sys::mount::{copy_tree, device_number, in_namespace_of};
use rustix::fs::{Mode, OFlags, ResolveFlags, Stat, fstat, open, openat2};
use rustix::mount::{UnmountFlags, move_mount, unmount};
use rustix::process::{Flock, FlockType, Pid, PidfdFlags, Signal, fcntl_getlk, pidfd_open, pidfd_send_signal};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

const NAMESPACE: &str = "/proc/self/ns/mnt";

/// Process ids are below this.
const PIDS: u64 = 1 << 22;

/// Makes this process a follower of its present namespace, until it ends.
pub(crate) fn enrol() -> io::Result<()> {
    let (namespace, pid) = (File::open(NAMESPACE)?, rustix::process::getpid().as_raw_pid());
    let (l_type, l_whence) = (FlockType::ReadLock as _, 0);
    let lock = libc::flock { l_type, l_whence, l_start: pid.into(), l_len: 1, l_pid: 0 };
    nix::fcntl::fcntl(&namespace, nix::fcntl::FcntlArg::F_SETLK(&lock))?;
    std::mem::forget(namespace);
    Ok(())
}

fn list() -> io::Result<Vec<Pid>> {
    let (namespace, mut unsearched, mut found) = (File::open(NAMESPACE)?, vec![(0, PIDS)], Vec::new());
    while let Some((start, end)) = unsearched.pop() {
        let wanted = Flock { start, length: end - start, ..FlockType::WriteLock.into() };
        if let Some(lock) = fcntl_getlk(&namespace, &wanted)? {
            found.extend(lock.pid);
            let after = if lock.length == 0 { end } else { lock.start + lock.length };
            unsearched.extend([(start, lock.start), (after, end)].into_iter().filter(|(start, end)| start < end));
        }
    }
    Ok(found)
}

/// Puts a copy of `mount` at the real path `path` in each follower that lacks it. `parent` is the folder above that path,
/// and `covered` is the one that the mount hides. A follower that cannot be given its copy is killed.
pub(crate) fn show(mount: &OwnedFd, path: &Path, parent: &OwnedFd, covered: &OwnedFd) -> io::Result<()> {
    let (parent, covered, device) = (fstat(parent)?, fstat(covered)?, fstat(mount)?.st_dev);
    for pid in list()? {
        let Ok(process) = pidfd_open(pid, PidfdFlags::empty()) else { continue };
        let Some(target) = stale_folder(pid, path, &parent, &covered, device) else { continue };
        let attach = |copy| in_namespace_of(process.as_fd(), || Ok(move_mount(copy, "", target, "", BY_DESCRIPTORS)?));
        // Neither a mount that has gone nor a folder that has been deleted is the follower's fault.
        if attach(copy_tree(mount)?).is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            let _ = pidfd_send_signal(process, Signal::KILL);
        }
    }
    Ok(())
}

/// Unmounts `device` in each follower that is not using it, if this namespace has no mount of it. Returns whether that is so.
pub(crate) fn withdraw(device: u64) -> io::Result<bool> {
    let own = Mount::list()?;
    if own.iter().any(|it| it.device == device) {
        return Ok(false);
    }
    // Its successor covers such a copy, which keeps the folder covered until then.
    let is_replaced = |copy: &Mount| own.iter().any(|it| it.path == copy.path && it.is_volume());
    for pid in list()? {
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

/// Opens what a follower has at `path`, if that is the covered folder or an earlier volume.
///
/// Any user can be a follower, and arrange its namespace at will. It gets no copy unless it has the same parent folder
/// there, whose permissions then guard the copy as they do the mount.
fn stale_folder(follower: Pid, path: &Path, parent: &Stat, covered: &Stat, new_device: u64) -> Option<OwnedFd> {
    let (flags, how) = (OFlags::PATH | OFlags::CLOEXEC, ResolveFlags::IN_ROOT | ResolveFlags::NO_SYMLINKS);
    let is = |file: &Stat, other: &Stat| (file.st_dev, file.st_ino) == (other.st_dev, other.st_ino);
    let root = open(format!("/proc/{follower}/root"), flags, Mode::empty()).ok()?;
    let above = openat2(root, path.parent()?, flags, Mode::empty(), how).ok()?;
    fstat(&above).ok().filter(|it| is(it, parent))?;
    let target = openat2(above, path.file_name()?, flags, Mode::empty(), how).ok()?;
    let found = fstat(&target).ok()?;
    (is(&found, covered) || (![parent.st_dev, new_device].contains(&found.st_dev) && is_volume(found.st_dev)))
        .then_some(target)
}
