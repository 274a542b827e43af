//! Puts a file system on a folder, and takes it off. Both act on descriptors, since a path can change its meaning.

use crate::{Error, folder};
use fatewire_sys::mount::{Cached, shut_down};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, fstat, major, makedev, minor, open, openat, statx};
use rustix::mount::{MoveMountFlags, UnmountFlags, move_mount};
use std::ffi::OsString;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

/// How long an unmount waits for the mounts inside its file system to go, as they do when they are stopped together.
const NESTED_WAIT: Duration = Duration::from_secs(2);
const NESTED_POLL: Duration = Duration::from_millis(10);

/// A folder that is bare, or that holds a file system whose device has failed.
#[derive(Debug)]
pub struct MountPoint {
    path: PathBuf,
    folder: OwnedFd,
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
        let (folder, parent) = folder::open_with_parent(path)?;
        let device = device_of(&folder)?;
        let holds_dead = parent.as_ref().map(device_of).transpose()? != Some(device);
        if holds_dead {
            if !has_failed(device) {
                return Err(Error::Occupied(path.into()));
            }
            // The mounts inside a dead file system are unmounted with it.
            let id = mount_id(&folder).map_err(|error| failed(error.into()))?;
            let mounts = Mount::list().map_err(failed)?;
            if let Some(live) = mounts.iter().find(|it| it.is_inside(id, &mounts) && !has_failed(it.device)) {
                return Err(Error::Occupied(live.path.clone()));
            }
        }
        Ok(Self { path: path.into(), folder, holds_dead })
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
        }
        let mut how = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
        how.set(MoveMountFlags::MOVE_MOUNT_BENEATH, self.holds_dead);
        let moved = move_mount(mount, "", &self.folder, "", how);
        let replaced = moved.and_then(|()| if self.holds_dead { detach(&self.folder) } else { Ok(()) });
        replaced.map_err(|error| Error::Path(self.path, error.into()))
    }
}

pub(crate) fn mount_id(file: &OwnedFd) -> rustix::io::Result<u64> {
    Ok(statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)?.stx_mnt_id)
}

/// Unmounts the mount `id` of `device`, wherever it is. It is left in place if another mount lies inside it or over it,
/// because that would be unmounted too.
pub(crate) fn unmount(id: u64, device: u64) -> io::Result<()> {
    let deadline = Instant::now() + NESTED_WAIT;
    while Instant::now() < deadline {
        let mounts = Mount::list()?;
        let Some(own) = mounts.iter().find(|it| (it.id, it.device) == (id, device)) else { break };
        if mounts.iter().all(|it| it.parent != id)
            && let Some(root) = own.open()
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

/// Opens the root of any mount of `device` that a path leads to. It does not wait for the device.
pub(crate) fn find_root(device: u64) -> Option<OwnedFd> {
    Mount::list().ok()?.iter().filter(|it| it.device == device).find_map(Mount::open)
}

fn detach(root: &OwnedFd) -> rustix::io::Result<()> {
    rustix::mount::unmount(format!("/proc/self/fd/{}", root.as_raw_fd()), UnmountFlags::DETACH)
}

/// Whether a device is a loop device that can no longer be read.
fn has_failed(number: u64) -> bool {
    #[repr(align(4096))]
    struct Block([u8; 4096]);
    let probe = || {
        let entry = format!("/sys/dev/block/{}:{}/loop", major(number), minor(number));
        let node = Path::new("/dev").join(fs::canonicalize(entry).ok()?.parent()?.file_name()?);
        let device = open(node, OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty()).ok()?;
        rustix::io::read(device, &mut Block([0; 4096]).0).err()
    };
    probe().is_some_and(|error| error != rustix::io::Errno::INVAL)
}

/// A line of `/proc/self/mountinfo`.
struct Mount {
    id: u64,
    parent: u64,
    device: u64,
    path: PathBuf,
}

impl Mount {
    fn list() -> io::Result<Vec<Self>> {
        Ok(fs::read("/proc/self/mountinfo")?.split(|byte| *byte == b'\n').filter_map(Self::parse).collect())
    }

    fn parse(line: &[u8]) -> Option<Self> {
        let mut fields = line.split(|byte| *byte == b' ');
        let mut text = || str::from_utf8(fields.next()?).ok();
        let (id, parent, (high, low)) = (text()?.parse().ok()?, text()?.parse().ok()?, text()?.split_once(':')?);
        // In the path, a backslash and three octal digits stand for one byte.
        let mut pieces = fields.nth(1)?.split(|byte| *byte == b'\\');
        let mut path = pieces.next()?.to_vec();
        for piece in pieces {
            let (digits, rest) = piece.split_at_checked(3)?;
            path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
            path.extend(rest);
        }
        let device = makedev(high.parse().ok()?, low.parse().ok()?);
        Some(Self { id, parent, device, path: OsString::from_vec(path).into() })
    }

    /// Opens the mount's root, unless its path leads elsewhere.
    fn open(&self) -> Option<OwnedFd> {
        let root = open(&self.path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?;
        (mount_id(&root) == Ok(self.id) && fstat(&root).ok()?.st_dev == self.device).then_some(root)
    }

    /// Whether this mount lies inside the mount `outer`, at any depth.
    fn is_inside(&self, outer: u64, all: &[Self]) -> bool {
        let ancestors = std::iter::successors(Some(self), |mount| all.iter().find(|it| it.id == mount.parent));
        ancestors.take(all.len()).any(|mount| mount.parent == outer)
    }
}
