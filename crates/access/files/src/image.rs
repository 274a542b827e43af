//! A volume that is served as a FUSE file, for [`FileSystem`](crate::FileSystem) to mount.

use crate::fuse::{Users, show};
use crate::{Device, Error};
use rustix::mount::{UnmountFlags, unmount};
use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

/// The name of an image's file, while it has one.
pub(crate) const FILE_NAME: &str = "fatewire-volume";

/// A device that this process serves as a file, for as long as anybody has that file open.
#[derive(Debug)]
pub struct Image(JoinHandle<io::Result<()>>);

impl Image {
    /// Serves the device. The file has a path only during `open`, which must have another process open it.
    pub fn serve<T>(device: Arc<impl Device>, open: impl FnOnce(&Path) -> T) -> Result<(Self, T), Error> {
        // `PR_SET_IO_FLUSHER` keeps this process's allocations from waiting for dirty pages that it must write itself,
        // which would deadlock. Containers may refuse the call, so the error is ignored.
        let _ = rustix::process::configure_io_flusher_behavior(true);

        let private = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir();
        let private = private.map_err(|error| Error::Path(std::env::temp_dir(), error))?;
        let path = private.path().join(FILE_NAME);
        let server = show(device, &path, Users::FileSystem)?;
        let opened = open(&path);
        unmount(&path, UnmountFlags::DETACH).map_err(|error| Error::Fuse(error.into()))?;
        Ok((Self(server), opened))
    }

    /// Whether the file system has been unmounted everywhere, and the kernel has closed the file after its last write.
    pub fn is_released(&self) -> bool {
        self.0.is_finished()
    }
}
