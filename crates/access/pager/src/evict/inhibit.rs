//! The switch that stops all eviction while a direct read could be writing to a page that it has not pinned.
//!
//! The tracer sets and clears it. A reclaimer sets it too, when a file system that does such reads has just been mounted.

use std::fs::{self, File};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, OnceLock};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::threads::lock;

/// The file systems that are known to write to a direct read's buffer without pinning it, or without marking it dirty.
const UNPINNED: &[&str] = &["9p", "ceph", "cifs", "lustre", "nfs", "nfs4", "smb3"];
const MOUNTS: &str = "/proc/self/mountinfo";

#[derive(Default)]
pub struct Inhibitor {
    /// How often it has been set since it was last clear.
    times_set: AtomicU64,
    /// The list of mounts, in a task that began without any of those file systems.
    mounts: OnceLock<Mutex<File>>,
    has_late_mount: AtomicBool,
}

impl Inhibitor {
    pub fn set(&self) {
        self.times_set.fetch_add(1, SeqCst);
    }

    /// Whether eviction must not go ahead.
    pub fn is_set(&self) -> bool {
        self.has_late_mount();
        self.times_set() > 0
    }

    pub fn times_set(&self) -> u64 {
        self.times_set.load(SeqCst)
    }

    /// Lets eviction go on, unless the bar has been set again since [`Inhibitor::times_set`] gave `times`. Says which.
    pub fn clear(&self, times: u64) -> bool {
        self.times_set.compare_exchange(times, 0, SeqCst, SeqCst).is_ok()
    }

    /// Begins to look out for such a file system.
    pub fn watch_mounts(&self) {
        if let Ok(mounts) = File::open(MOUNTS) {
            self.mounts.get_or_init(|| mounts.into());
            self.read_mounts();
        }
    }

    /// Whether such a file system is mounted now, and none was when the task began.
    pub fn has_late_mount(&self) -> bool {
        // Only one poll hears of each change, so the others wait until it has been dealt with.
        if let Some(mounts) = self.mounts.get().map(lock)
            && poll(&mut [PollFd::new(&*mounts, PollFlags::PRI)], Some(&Timespec::default())) != Ok(0)
        {
            self.read_mounts();
        }
        self.has_late_mount.load(SeqCst)
    }

    fn read_mounts(&self) {
        let is_mounted = !unpinned_devices().is_empty();
        if !self.has_late_mount.swap(is_mounted, SeqCst) && is_mounted {
            self.set();
        }
    }
}

/// The device numbers of such file systems that are mounted.
pub fn unpinned_devices() -> Vec<u64> {
    String::from_utf8_lossy(&fs::read(MOUNTS).unwrap_or_default()).lines().filter_map(unpinned_device).collect()
}

fn unpinned_device(mount: &str) -> Option<u64> {
    let (major, minor) = mount.split(' ').nth(2)?.split_once(':')?;
    let device = rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?);
    UNPINNED.contains(&file_system(mount)?).then_some(device)
}

/// The type of the file system in a line of `mountinfo`, without its subtype.
pub fn file_system(mount: &str) -> Option<&str> {
    mount.split_once(" - ")?.1.split([' ', '.']).next()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_inhibitor_that_was_set_again_meanwhile_stays() {
        let inhibitor = Inhibitor::default();
        inhibitor.set();
        let before = inhibitor.times_set();
        inhibitor.set();
        assert!(!inhibitor.clear(before) && inhibitor.is_set());
        assert!(inhibitor.clear(inhibitor.times_set()) && !inhibitor.is_set());
    }

    #[test]
    fn only_a_listed_file_system_gives_its_device() {
        let mounts =
            ["3 31 0:50 / /a\\040-\\040b rw - nfs4 server:/ rw", "4 31 0:51 / /c rw master:2 - fuse.nfs host: rw"];
        assert_eq!(mounts.map(unpinned_device), [Some(rustix::fs::makedev(0, 50)), None]);
    }
}
