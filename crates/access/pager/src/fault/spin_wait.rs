//! Which address spaces have their faulting threads held awake. See [`fatewire_sys::spin_wait`].
//!
//! Setting that up takes milliseconds, so it is done in the background, and only for a space that faults often. If the
//! kernel refuses any step, the space's threads sleep on the userfaultfd, as they do whenever cores are scarce.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fatewire_sys::spin_wait::SpinTable;

use crate::memory::space::Space;
use crate::pager::Pager;
use crate::threads::lock;

/// A space's threads are held from its fault with this number on.
const FAULTS_BEFORE_SPINNING: u64 = 64;
/// The most threads that are attached one by one, at a descriptor each. Those that they start later need none.
const THREADS_MAX: usize = 256;

/// Counts a fault that came through the userfaultfd.
pub fn note_fault(pager: &Arc<Pager>, space: &Arc<Space>) {
    if space.slept_faults.fetch_add(1, Relaxed) == FAULTS_BEFORE_SPINNING && pager.cores > 1 {
        let (pager, space) = (Arc::clone(pager), Arc::clone(space));
        let attach = move || {
            let events = attach(&pager, &space).unwrap_or_default();
            *lock(&space.spin_events) = events;
        };
        let _ = std::thread::Builder::new().name("spin wait".into()).spawn(attach);
    }
}

fn attach(pager: &Pager, space: &Space) -> Option<Vec<OwnedFd>> {
    let highest_core = std::fs::read_to_string("/sys/devices/system/cpu/possible").ok()?;
    let cores = 1 + highest_core.trim().rsplit(['-', ',']).next()?.parse::<usize>().ok()?;
    let spin_table = pager.spin_table.get_or_init(|| SpinTable::new(cores).ok()).as_ref()?;
    let program = spin_table.program(space.place).ok()?;
    let threads = std::fs::read_dir(format!("/proc/{}/task", space.process.get()?.0)).ok()?;
    let threads = threads.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    Some(
        threads
            .take(THREADS_MAX.min(pager.spare_descriptors()))
            .filter_map(|thread| program.attach(thread).ok())
            .collect(),
    )
}
