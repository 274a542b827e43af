//! Which core a worker runs on.
//!
//! A hop to a pipeline is cheapest from that pipeline's own core, but several workers there would starve it. So a
//! worker moves there only while its one connection is the only one to its export.

use crate::Catalog;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The calling thread's place.
pub struct Placement<'a> {
    catalog: &'a Catalog,
    /// For each export, how many connections all the workers have to it.
    crowds: &'a [AtomicUsize],
    /// The exports of this worker's connections.
    counted: Vec<usize>,
    allowed: CpuSet,
    core: Option<usize>,
}

impl<'a> Placement<'a> {
    pub fn new(catalog: &'a Catalog, crowds: &'a [AtomicUsize]) -> Self {
        // If the call is refused, no core is allowed, and the thread never moves.
        let allowed = sched_getaffinity(None).unwrap_or_default();
        Self { catalog, crowds, counted: Vec::new(), allowed, core: None }
    }

    /// Moves the thread if need be, given the exports that its connections have chosen.
    pub fn follow(&mut self, exports: impl Iterator<Item = usize> + Clone) {
        if exports.clone().ne(self.counted.iter().copied()) {
            self.counted.drain(..).for_each(|export| _ = self.crowds[export].fetch_sub(1, Relaxed));
            self.counted.extend(exports.inspect(|&export| _ = self.crowds[export].fetch_add(1, Relaxed)));
        }
        let wanted = match self.counted[..] {
            [only] if self.crowds[only].load(Relaxed) == 1 => self.catalog.exports[only].core,
            _ => None,
        };
        let wanted = wanted.filter(|&core| core < CpuSet::MAX_CPU && self.allowed.is_set(core));
        if std::mem::replace(&mut self.core, wanted) != wanted {
            let mut home = CpuSet::new();
            wanted.into_iter().for_each(|core| home.set(core));
            // A refusal costs speed and nothing else.
            let _ = sched_setaffinity(None, if wanted.is_some() { &home } else { &self.allowed });
        }
    }
}
