//! Checks from outside that the programs of `chaos --only-pool` never have more memory than their host's pool.

use super::trial::{Trial, lock};
use fatewire_cluster::subcommand;
use fatewire_sys::host_memory::Resident;
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use fatewire_wire::PAGE_SIZE;
use serde::Serialize;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::Duration;

/// So many programs, with these caps, want twice the pool. Their floors always fit.
pub const PROGRAMS: usize = 6;
pub const LOCAL: [&str; 2] = ["12MiB", "8MiB.."];
const SIZE_BYTES: u64 = 80 << 20;

const PERIOD: Duration = Duration::from_millis(5);
/// A sample is the least of so many readings of each task, so that memory on its way between two does not count twice.
const READINGS: usize = 3;

#[derive(Clone, Copy, Serialize)]
pub struct Total {
    pub size_bytes: u64,
    /// The most that the programs and their pagers have had together, by the kernel's count.
    pub peak_bytes: u64,
}

impl Total {
    pub fn is_passed(&self) -> bool {
        self.peak_bytes > self.size_bytes
    }
}

/// Sizes the pool, and samples its tasks until the trial closes.
pub fn watch(trial: Arc<Trial>) -> anyhow::Result<JoinHandle<Total>> {
    let size = format!("{}MiB", SIZE_BYTES >> 20);
    subcommand::output(subcommand::fatewire(trial.config.folder.root()).args(["pool", "--size", &size]))?;
    Ok(std::thread::spawn(move || {
        let mut peak_bytes = 0;
        while !trial.closing.load(Relaxed) {
            let pagers = lock(&trial.pagers).clone();
            let mut tasks = Vec::from_iter(pagers.into_iter().map(|pager| (processes(pager), u64::MAX)));
            for _ in 0..READINGS {
                tasks.iter_mut().for_each(|(processes, least)| *least = private_bytes(processes).min(*least));
            }
            peak_bytes = peak_bytes.max(tasks.iter().map(|(_, least)| least).sum());
            std::thread::sleep(PERIOD);
        }
        Total { size_bytes: SIZE_BYTES, peak_bytes }
    }))
}

/// A pager and its program. Its helpers share memory with those, which would count twice.
fn processes(pager: Tid) -> Vec<Tid> {
    let is_program = |child: &Tid| !matches!(&*proc::name(*child), "fw-guard" | "fatewire-evict");
    proc::children(pager, true).into_iter().filter(is_program).take(1).chain([pager]).collect()
}

fn private_bytes(processes: &[Tid]) -> u64 {
    processes.iter().map(|it| Resident::of(*it).private.cast_unsigned() * PAGE_SIZE as u64).sum()
}
