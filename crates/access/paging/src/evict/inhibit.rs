//! A task-wide flag that stops eviction while a direct read could be writing to a page that the kernel has not pinned.
//!
//! The front end sets and clears the flag. A reclaimer also sets it, on noticing that the kernel has just loaded a
//! file system which does such reads.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use crate::threads::lock;

/// File systems whose direct reads are known to write to the buffer without pinning it, or without marking it dirty.
pub const UNPINNED: &[&str] = &["9p", "ceph", "cifs", "lustre", "nfs", "nfs4", "smb3"];
/// Loading one and mounting it takes longer than this.
const LOOK_PERIOD: Duration = Duration::from_millis(2);

/// The flag.
#[derive(Default)]
pub struct Inhibitor {
    /// The number of calls to [`Inhibitor::set`] since the flag was last clear. Zero means that eviction is allowed.
    times_set: AtomicU64,
    /// When the kernel's file systems were last looked at. They are only if it had no [`UNPINNED`] one when the task began.
    looked: Mutex<Option<Instant>>,
    has_late_load: AtomicBool,
}

impl Inhibitor {
    /// Forbids eviction. Evictions that are under way go on.
    pub fn set(&self) {
        self.times_set.fetch_add(1, SeqCst);
    }

    /// Checks for new file systems, and returns whether eviction is forbidden.
    pub fn is_set(&self) -> bool {
        self.has_late_load();
        self.times_set() > 0
    }

    /// How often the flag has been set since it was last clear.
    pub fn times_set(&self) -> u64 {
        self.times_set.load(SeqCst)
    }

    /// Allows eviction again, unless the flag has been set since [`Inhibitor::times_set`] returned `times`. Returns
    /// whether it cleared the flag.
    pub fn clear(&self, times: u64) -> bool {
        self.times_set.compare_exchange(times, 0, SeqCst, SeqCst).is_ok()
    }

    /// Starts watching for an [`UNPINNED`] file system being loaded.
    pub fn watch_kernel(&self) {
        *lock(&self.looked) = Some(Instant::now());
    }

    /// Whether the kernel has loaded one since then.
    pub fn has_late_load(&self) -> bool {
        // The lock makes other callers wait until a change has been recorded.
        let mut looked = lock(&self.looked);
        if looked.is_some_and(|when| when.elapsed() >= LOOK_PERIOD) {
            *looked = Some(Instant::now());
            if is_loaded() {
                *looked = None;
                self.has_late_load.store(true, SeqCst);
                self.set();
            }
        }
        self.has_late_load.load(SeqCst)
    }
}

/// Whether the kernel has an [`UNPINNED`] file system. It may be mounted in another namespace, or be detached and still in use.
pub fn is_loaded() -> bool {
    let known = std::fs::read_to_string("/proc/filesystems").unwrap_or_default();
    known.split_whitespace().any(|name| UNPINNED.contains(&name))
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
}
