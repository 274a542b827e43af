//! Mounts a small file system on a folder, so that a test can simulate a power cut on it.

use crate::harness::{output, wait_until};
use fatewire_sys::mount::{Cached, shut_down};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::NamedTempFile;

/// A file that is written without a sync just before each cut. Its loss proves that the cut dropped cached data.
const CANARY: &str = "canary";

/// ext4 on a loop device. Mounting one needs root.
pub struct Drive {
    image: NamedTempFile,
    path: PathBuf,
}

impl Drive {
    /// Creates an empty file system of `mib` MiB, and mounts it on `path`.
    pub fn new(path: &Path, mib: u64) -> Self {
        let drive = Self { image: NamedTempFile::new().unwrap(), path: path.into() };
        drive.image.as_file().set_len(mib << 20).unwrap();
        output(Command::new("mkfs.ext4").args(["-q", "-b", "4096"]).arg(drive.image.path())).ok();
        fs::create_dir_all(path).unwrap();
        drive.mount();
        drive
    }

    fn mount(&self) {
        output(Command::new("mount").args(["-o", "loop"]).arg(self.image.path()).arg(&self.path)).ok();
    }

    /// Discards everything that has not reached the device. Every later write and sync fails.
    pub fn cut_power(&self) {
        fs::write(self.path.join(CANARY), "unsynced").unwrap();
        shut_down(File::open(&self.path).unwrap(), Cached::Drop).unwrap();
    }

    /// Remounts the file system with what had reached the device. All processes that use it must have been stopped.
    pub fn restore_power(&self) {
        wait_until("the drive to be unused", || self.unmount(&[]));
        // Removing the folder also unmounts it from the namespaces of other tests' tasks.
        fs::remove_dir_all(&self.path).and_then(|()| fs::create_dir(&self.path)).unwrap();
        self.mount();
        assert_ne!(fs::read(self.path.join(CANARY)).unwrap_or_default(), b"unsynced", "the cut dropped nothing");
    }

    fn unmount(&self, options: &[&str]) -> bool {
        Command::new("umount").args(options).arg(&self.path).output().is_ok_and(|output| output.status.success())
    }
}

impl Drop for Drive {
    fn drop(&mut self) {
        self.unmount(&["--lazy"]);
    }
}
