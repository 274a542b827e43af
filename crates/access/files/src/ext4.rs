//! The ext4 file system on an [`Image`](crate::Image), which the kernel reaches through a loop device.
//!
//! Every call here may wait for the image, so none may be made in the process that serves it. See `run` in the crate's root.

use crate::mount_point::{self, MountPoint};
use crate::mount_table::mount_id;
use crate::{Error, followers, mount_table};
use fatewire_sys::loop_device;
use fatewire_sys::mount::{Cached, shut_down, thaw};
use rustix::fs::{Mode, OFlags, openat, syncfs};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen,
};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Identifies a file system, wherever it is mounted and whatever else has its path or its loop device later.
///
/// It holds no descriptor, because one would make `umount` fail as busy, or return before the cache is written.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileSystem {
    loop_number: u32,
    disk_sequence: u64,
    /// The id of the mount that [`Unattached::attach`] puts on a folder.
    mount: u64,
    /// Whether the loop device has a bound on its unwritten pages, which its next user must not inherit.
    is_bounded: bool,
}

/// A file system that is mounted, but on no folder yet.
#[derive(Debug)]
pub struct Unattached {
    file_system: FileSystem,
    mount: OwnedFd,
    root: OwnedFd,
}

impl Unattached {
    /// Mounts the file system in `image`. With `format` it is made first. Writers wait while `dirty_bytes` are unwritten.
    /// It prefers the loop device `lasting`.
    pub fn new(image: &Path, format: bool, dirty_bytes: Option<u64>, lasting: Option<u32>) -> Result<Self, Error> {
        let image = File::options().read(true).write(true).open(image).map_err(Error::Fuse)?;
        if format {
            crate::format::format(&image)?;
        }
        let (device, loop_number) = lasting
            .map_or_else(
                || loop_device::attach(&image, "fatewire"),
                |it| loop_device::attach_lasting(&image, "fatewire", it),
            )
            .map_err(Error::Loop)?;
        let disk_sequence = loop_device::sequence(&device).map_err(Error::Loop)?;
        let mounted = mount_privately(loop_number, "rw").and_then(|mount| {
            let (id, root) = (mount_id(&mount)?, open_root(&mount)?);
            // The kernel refuses a bound above its own.
            let is_bounded = dirty_bytes.is_some() && loop_device::bound_dirty_bytes(loop_number, dirty_bytes).is_ok();
            Ok(Self { file_system: FileSystem { loop_number, disk_sequence, mount: id, is_bounded }, root, mount })
        });
        mounted.map_err(|error| Error::Ext4(error.into()))
    }

    /// The file system.
    pub fn file_system(&self) -> FileSystem {
        self.file_system
    }

    /// The file system's root folder.
    pub fn root(&self) -> BorrowedFd<'_> {
        self.root.as_fd()
    }

    /// The path by which another process can put the file system on a folder, for as long as this lasts.
    pub fn source(&self) -> PathBuf {
        mount_point::path_of(&self.mount).into()
    }

    /// Puts the file system on a folder.
    pub fn attach(self, place: MountPoint) -> Result<(), Error> {
        place.cover(&self.mount, || Ok(()))?;
        let file_system = self.file_system;
        // A follower's copy would keep the file system from being written after `umount`.
        mount_table::watch(None, move || !file_system.withdraw().unwrap_or(false)).map_err(Error::Watch)
    }
}

impl FileSystem {
    /// Shuts the file system down, so that calls on it fail. What is cached is lost. Its folder stays covered, so that no
    /// program writes to the folder beneath by mistake.
    pub fn fail(self) -> Result<(), Error> {
        let failed = self.with_root(abandon).map_err(Error::ShutDown);
        self.lift_bound();
        self.bury();
        failed
    }

    /// Puts a tombstone wherever the file system, which has been shut down, is still mounted.
    pub fn bury(self) {
        if let Ok(Some(device)) = self.open_device()
            && let Ok(found) = device.metadata()
        {
            crate::tombstone::bury(found.rdev());
        }
    }

    /// Whether ext4 has found an error since the last check. Unlike the other calls, this one never waits for the image.
    pub fn has_errors(self) -> bool {
        read_number(format!("/sys/fs/ext4/loop{}/errors_count", self.loop_number)).is_some_and(|count| count > 0)
            && self.exists()
    }

    /// Whether anything still keeps the file system. It does not wait for the image.
    pub fn exists(self) -> bool {
        read_number(format!("/sys/block/loop{}/diskseq", self.loop_number)) == Some(self.disk_sequence)
    }

    /// Names the processes that the file system would answer from its cache even after a shutdown. It was mounted on `folder`.
    pub fn holders(self, folder: Option<&Path>, holding: crate::Holding) -> Vec<String> {
        let device = std::fs::metadata(loop_device::path(self.loop_number)).ok().filter(|_| self.exists());
        let holders = device.map(|it| crate::holders::of(it.rdev(), folder, holding));
        holders.filter(|_| self.exists()).unwrap_or_default()
    }

    /// Writes what is cached.
    pub fn sync(self) -> Result<(), Error> {
        self.with_root(|root| Ok(syncfs(root)?)).map_err(Error::Flush)
    }

    /// Like [`FileSystem::fail`], but first writes what is cached. It shuts down even if that fails.
    pub fn close(self) -> Result<(), Error> {
        let closed = self.with_root(|root| {
            let _ = thaw(root);
            // Only `syncfs` reports that a file's data could not be written.
            let flushed = syncfs(root).map_err(io::Error::from).and_then(|()| shut_down(root, Cached::Flush));
            flushed.and(abandon(root))
        });
        self.lift_bound();
        closed.map_err(Error::Flush)
    }

    /// After `umount` the device has been released already, and is left alone if it has another file by now.
    fn lift_bound(self) {
        let is_free = || !Path::new(&format!("/sys/block/loop{}/loop", self.loop_number)).exists();
        if self.is_bounded && (self.open_device().is_ok_and(|it| it.is_some()) || is_free()) {
            let _ = loop_device::bound_dirty_bytes(self.loop_number, None);
        }
    }

    /// Takes the file system off the folder that it was attached to, if it is still there. Other mounts of it stay.
    pub fn unmount(self, folder: &Path) -> Result<(), Error> {
        let unmount = || match self.open_device()? {
            Some(device) => mount_point::unmount(self.mount, device.metadata()?.rdev(), folder),
            None => Ok(()),
        };
        unmount().and_then(|()| self.withdraw()).map(drop).map_err(Error::Unmount)
    }

    /// See [`followers::withdraw`].
    fn withdraw(self) -> io::Result<bool> {
        self.open_device()?.map_or(Ok(true), |device| followers::withdraw(device.metadata()?.rdev()))
    }

    /// Calls `act` with the root folder, unless the file system is gone. A second mount of a device gets the same file
    /// system as the first, so this works even if no path leads there.
    fn with_root(self, act: impl FnOnce(BorrowedFd<'_>) -> io::Result<()>) -> io::Result<()> {
        let Some(_device) = self.open_device()? else { return Ok(()) };
        let mount = match mount_privately(self.loop_number, "rw") {
            // The file system has been made read-only, and a second mount must agree.
            Err(Errno::BUSY) => mount_privately(self.loop_number, "ro"),
            other => other,
        };
        act(open_root(&mount?)?.as_fd())
    }

    /// Whether this is the file system on `device`.
    pub fn is_on(self, device: u64) -> bool {
        crate::mount_table::loop_number(device) == Some(self.loop_number) && matches!(self.open_device(), Ok(Some(_)))
    }

    /// Opens the loop device, unless it has been released. While it is open, it cannot be given to another file.
    fn open_device(self) -> io::Result<Option<File>> {
        match File::open(loop_device::path(self.loop_number)) {
            Ok(device) => Ok((loop_device::sequence(&device)? == self.disk_sequence).then_some(device)),
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NXIO | Errno::NOENT)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

fn read_number(path: String) -> Option<u64> {
    std::fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// Shuts a file system down, and releases the writers that wait in it for the end of an `fsfreeze`.
fn abandon(root: BorrowedFd<'_>) -> io::Result<()> {
    // The thaw fails unless it is frozen.
    shut_down(root, Cached::Drop).map(|()| drop(thaw(root)))
}

/// Mounts a loop device on no folder. `access` is `rw` or `ro`.
pub(crate) fn mount_privately(loop_number: u32, access: &str) -> rustix::io::Result<OwnedFd> {
    let context = fsopen("ext4", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_set_string(&context, "source", loop_device::path(loop_number))?;
    fsconfig_set_string(&context, "errors", "remount-ro")?;
    fsconfig_set_flag(&context, "discard")?;
    // One kernel thread prefetches for every ext4 of the host, and it would wait for ever on a stuck mount.
    fsconfig_set_flag(&context, "no_prefetch_block_bitmaps")?;
    fsconfig_set_flag(&context, access)?;
    fsconfig_create(&context)?;
    let limits = MountAttrFlags::MOUNT_ATTR_NOSUID | MountAttrFlags::MOUNT_ATTR_NODEV;
    fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, limits)
}

pub(crate) fn open_root(mount: &OwnedFd) -> rustix::io::Result<OwnedFd> {
    openat(mount, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
}
