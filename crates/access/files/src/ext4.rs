//! Mounts ext4 on a volume. The volume is served as a FUSE file, and the kernel mounts that file through a loop device.

use crate::fuse::{Users, show};
use crate::{Device, Error, run};
use fatewire_sys::mount::{Cached, shut_down};
use rustix::fs::{CWD, OFlags};
use rustix::mount::{MoveMountFlags, OpenTreeFlags, UnmountFlags, move_mount, open_tree, unmount};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::thread::JoinHandle;

/// The smallest volume on which ext4 has a journal and room to be of use.
pub const VOLUME_BYTES_MIN: u64 = 16 << 20;

const MAGIC_OFFSET: u64 = 1080;
const MAGIC: [u8; 2] = 0xEF53_u16.to_le_bytes();

/// A file system that lives on a device for as long as this process serves it.
#[derive(Debug)]
pub struct Mounted {
    place: MountPoint,
    server: JoinHandle<io::Result<()>>,
}

impl Mounted {
    /// Mounts the device's file system on a folder, which is made if need be. Only a blank device is formatted.
    ///
    /// With `replace_dead`, the new file system replaces one that is already mounted there, if that one's device has
    /// failed.
    pub fn new(device: Arc<impl Device>, path: &Path, replace_dead: bool) -> Result<Self, Error> {
        if !rustix::process::geteuid().is_root() {
            return Err(Error::NotRoot);
        }
        let (path, vacant) = mount_point(path)?;
        if !(vacant || (replace_dead && has_failed_device(&path))) {
            return Err(Error::Occupied(path));
        }
        let blank = needs_format(&*device)?;
        // `PR_SET_IO_FLUSHER` keeps this process's allocations from waiting for dirty pages that it must write itself,
        // which would deadlock. Containers may refuse the call, so the error is ignored.
        let _ = rustix::process::configure_io_flusher_behavior(true);

        let private = tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o700)).tempdir();
        let private = private.map_err(|error| Error::Path(std::env::temp_dir(), error))?;
        let image = private.path().join("volume");
        let server = show(device, &image, Users::FileSystem)?;
        let mounted = if vacant {
            format_and_mount(&image, blank, &path)
        } else {
            let (staging, _) = mount_point(&private.path().join("staging"))?;
            format_and_mount(&image, blank, &staging).and_then(|()| replace(&staging, &path))
        };
        // The loop device holds the FUSE file open, so the file's own mount can be detached now.
        unmount(&image, UnmountFlags::DETACH).map_err(|error| Error::Fuse(error.into()))?;
        mounted?;
        let device_number = fs::metadata(&path).map_err(|error| Error::Path(path.clone(), error))?.dev();
        Ok(Self { place: MountPoint { path, device_number }, server })
    }

    /// Whether the file system has been unmounted by someone else, and the kernel has closed the FUSE file after its
    /// last write.
    pub fn is_released(&self) -> bool {
        self.server.is_finished()
    }

    /// Flushes the file system and unmounts it. Programs that still use it get I/O errors from then on.
    pub fn unmount(self) -> Result<(), Error> {
        let place = &self.place;
        if place.root().is_none() {
            return Ok(());
        }
        // `umount` alone reports no write error, and writes nothing while another mount namespace has the file system.
        let synced = run(Command::new("sync").arg("--file-system").arg(&place.path));
        let closed = run(Command::new("mount").args(["-o", "remount,ro"]).arg(&place.path));
        let unmounted = closed.and_then(|()| run(Command::new("umount").arg(&place.path))).or_else(|_busy| {
            place.shut_down(Cached::Flush)?;
            run(Command::new("umount").arg("--lazy").arg(&place.path))
        });
        synced.and(unmounted)
    }

    /// Returns where the file system is mounted.
    pub fn place(&self) -> &MountPoint {
        &self.place
    }
}

/// Identifies a mounted file system in a form that can be passed to another process.
#[derive(Clone, Debug)]
pub struct MountPoint {
    /// The mount point, as an absolute path.
    pub path: PathBuf,
    /// The file system's device number, which tells it apart from one that is mounted on the same folder later.
    pub device_number: u64,
}

impl MountPoint {
    /// Shuts the file system down, so that every call on it fails. It stays mounted, so that no program writes to the
    /// folder beneath by mistake.
    pub fn fail(&self) -> Result<(), Error> {
        self.shut_down(Cached::Drop)
    }

    fn shut_down(&self, cached: Cached) -> Result<(), Error> {
        let outcome = self.root().map_or(Ok(()), |root| shut_down(root, cached));
        outcome.map_err(|error| Error::Path(self.path.clone(), error))
    }

    fn root(&self) -> Option<File> {
        File::open(&self.path).ok().filter(|root| root.metadata().is_ok_and(|root| root.dev() == self.device_number))
    }
}

/// Makes a folder if need be. Returns its absolute path, and whether nothing is mounted on it.
fn mount_point(path: &Path) -> Result<(PathBuf, bool), Error> {
    if fs::metadata(path).is_ok_and(|found| !found.is_dir()) {
        return Err(Error::NotAFolder(path.into()));
    }
    let look = || {
        fs::create_dir_all(path)?;
        let folder = path.canonicalize()?;
        let vacant =
            fs::metadata(&folder)?.dev() == fs::metadata(folder.join(".."))?.dev() && folder.parent().is_some();
        Ok((folder, vacant))
    };
    look().map_err(|error| Error::Path(path.into(), error))
}

/// Whether the file system on a folder lies on a loop device that can no longer be read.
fn has_failed_device(folder: &Path) -> bool {
    #[repr(align(4096))]
    struct Block([u8; 4096]);
    let probe = || {
        let number = fs::metadata(folder).ok()?.dev();
        let entry = format!("/sys/dev/block/{}:{}/loop", rustix::fs::major(number), rustix::fs::minor(number));
        let node = Path::new("/dev").join(fs::canonicalize(entry).ok()?.parent()?.file_name()?);
        let device = rustix::fs::open(node, OFlags::DIRECT | OFlags::CLOEXEC, rustix::fs::Mode::empty()).ok()?;
        rustix::io::read(device, &mut Block([0; 4096]).0).err()
    };
    probe().is_some_and(|error| error != rustix::io::Errno::INVAL)
}

/// Moves the file system on `staging` under the one on `path`, and then unmounts that. The folder beneath them is
/// never uncovered, so no program writes there by mistake.
fn replace(staging: &Path, path: &Path) -> Result<(), Error> {
    let tree = open_tree(CWD, staging, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC);
    let beneath = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_BENEATH;
    let moved =
        unmount(staging, UnmountFlags::DETACH).and(tree).and_then(|tree| move_mount(tree, "", CWD, path, beneath));
    moved.and_then(|()| unmount(path, UnmountFlags::DETACH)).map_err(|error| Error::Path(path.into(), error.into()))
}

fn needs_format(device: &impl Device) -> Result<bool, Error> {
    if device.bytes() < VOLUME_BYTES_MIN {
        return Err(Error::TooSmall);
    }
    let mut magic = [0; 2];
    device.read(MAGIC_OFFSET, &mut magic).map_err(Error::Device)?;
    if magic == MAGIC {
        return Ok(false);
    }
    // A device without an ext4 superblock may still hold other data, so it is formatted only if it is entirely blank.
    if device.is_blank().map_err(Error::Device)? { Ok(true) } else { Err(Error::Foreign) }
}

fn format_and_mount(image: &Path, blank: bool, path: &Path) -> Result<(), Error> {
    if blank {
        // The block size is the page size, because the rack writes a page atomically and so no block can be torn.
        run(Command::new("mkfs.ext4").args(["-q", "-F", "-b", "4096", "-m", "0"]).arg(image))?;
    }
    let options = "loop,discard,nosuid,nodev,errors=remount-ro";
    run(Command::new("mount").args(["-t", "ext4", "-o", options]).arg(image).arg(path))
}
