//! What a task can do to the volumes that its host has mounted.

use crate::followers::open_in;
use crate::mount_point::is_shut_down;
use crate::mount_table::Mount;
use crate::namespace::open_path;
use fatewire_sys::mount::{device_number, make_read_only, thaw};
use rustix::process::Pid;
use std::collections::HashSet;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

/// Keeps a volume's file system busy, so that `umount` cannot uncover its folder.
#[derive(Clone)]
pub struct Hold(Arc<OwnedFd>);

impl Hold {
    /// Holds the file system of `device`, if that is on `folder` and this user can reach it.
    pub fn of(folder: &Path, device: u64) -> Option<Self> {
        let root = open_path(folder).ok()?;
        (device_number(crate::mount_point::path_of(&root)).ok()? == device).then(|| Self(root.into()))
    }

    /// Undoes an `fsfreeze`, in which no writer can be killed. It waits for the volume.
    pub fn thaw(&self) -> io::Result<()> {
        thaw(crate::ext4::open_root(&self.0)?)
    }
}

/// Makes the volumes read-only in this process's namespace, as far as it can. That must be the task's own.
pub(crate) fn cut_off() {
    let mounts = Mount::list().unwrap_or_default();
    for root in mounts.iter().filter(|it| it.is_volume() || may_overlay_volume(it, &mounts)).filter_map(Mount::open) {
        let _ = make_read_only(root);
    }
}

/// Whether `mount` is an overlay that may write to a volume among this process's `own` mounts.
fn may_overlay_volume(mount: &Mount, own: &[Mount]) -> bool {
    mount.upper.as_ref().is_some_and(|upper| {
        let volumes = Vec::from_iter(own.iter().filter(|it| it.is_volume()));
        let real = || upper.canonicalize().ok().filter(|_| upper.is_absolute());
        volumes.iter().any(|it| upper.starts_with(&it.path))
            || !volumes.is_empty() && real().is_none_or(|real| volumes.iter().any(|it| real.starts_with(&it.path)))
    })
}

/// Whether one of `processes` may have a path to a live volume through which it can write.
pub fn can_change_volumes(processes: impl IntoIterator<Item = Pid>) -> bool {
    let (mut seen, identity) = (HashSet::new(), |path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino())));
    let is_new = |pid: &Pid| {
        identity(format!("/proc/{pid}/ns/mnt"))
            .zip(identity(format!("/proc/{pid}/root")))
            .is_none_or(|it| seen.insert(it))
    };
    let own = Mount::list().unwrap_or_default();
    processes.into_iter().filter(is_new).any(|pid| {
        let is_dead = |it: &Mount| open_in(pid, &it.path).is_some_and(|root| it.is_at(&root) && is_shut_down(&root));
        match Mount::list_of(pid) {
            Ok(mounts) => mounts
                .iter()
                .any(|it| !it.is_read_only && (it.is_volume() && !is_dead(it) || may_overlay_volume(it, &own))),
            // These mean that the process has ended.
            Err(error) => !matches!(error.raw_os_error(), Some(libc::ENOENT | libc::EINVAL | libc::ESRCH)),
        }
    })
}
