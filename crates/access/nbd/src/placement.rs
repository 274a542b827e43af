//! Chooses the core on which a worker thread runs.
//!
//! A request reaches a switch pipeline fastest from the pipeline's own core, but several workers on that core would
//! starve the pipeline. So a worker pins itself there only while it has one connection, and no other connection uses
//! the same export.

use crate::Catalog;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The CPU affinity of the calling worker thread.
pub struct Placement<'a> {
    catalog: &'a Catalog,
    /// For each export, how many connections all the workers have to it.
    connection_counts: &'a [AtomicUsize],
    /// The exports of this worker's connections.
    counted: Vec<usize>,
    allowed: CpuSet,
    core: Option<usize>,
}

impl<'a> Placement<'a> {
    pub fn new(catalog: &'a Catalog, connection_counts: &'a [AtomicUsize]) -> Self {
        // If `sched_getaffinity` fails, `allowed` is empty, so the thread is never pinned.
        let allowed = sched_getaffinity(None).unwrap_or_default();
        Self { catalog, connection_counts, counted: Vec::new(), allowed, core: None }
    }

    /// Pins or unpins the thread as needed. `exports` has the export of each of this worker's connections.
    pub fn follow(&mut self, exports: impl Iterator<Item = usize> + Clone) {
        if exports.clone().ne(self.counted.iter().copied()) {
            for export in self.counted.drain(..) {
                self.connection_counts[export].fetch_sub(1, Relaxed);
            }
            for export in exports {
                self.connection_counts[export].fetch_add(1, Relaxed);
                self.counted.push(export);
            }
        }
        let wanted = match self.counted[..] {
            [only] if self.connection_counts[only].load(Relaxed) == 1 => self.catalog.exports[only].core,
            _ => None,
        };
        let wanted = wanted.filter(|&core| core < CpuSet::MAX_CPU && self.allowed.is_set(core));
        if std::mem::replace(&mut self.core, wanted) != wanted {
            let mut home = CpuSet::new();
            if let Some(core) = wanted {
                home.set(core);
            }
            // The error is ignored, because an unpinned worker is only slower.
            let _ = sched_setaffinity(None, if wanted.is_some() { &home } else { &self.allowed });
        }
    }
}
