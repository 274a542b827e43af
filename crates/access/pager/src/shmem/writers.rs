//! Noticing that a process outside the task writes to its memory.
//!
//! `process_vm_writev` pins many pages before it copies to any, and eviction does not see a pin on a shared page. The
//! writer holds its pins for long only while it waits for another page. So its first fault stops eviction.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use fatewire_sys::ptrace::Tracee;
use foldhash::HashSet;

use super::Objects;
use crate::crew::lock;
use crate::proc;
use crate::space::Space;

#[derive(Default)]
pub struct Writers {
    /// The threads that have been looked at lately.
    seen: Mutex<HashSet<i32>>,
    has_outsider: AtomicBool,
}

impl Objects {
    /// Takes note of a fault by a thread that means to write.
    pub fn note_writer(&self, space: &Space, thread: i32) {
        if self.is_any()
            && space.maps.get().is_some()
            && lock(&self.writers.seen).insert(thread)
            && is_outsider(space, thread)
        {
            self.writers.has_outsider.store(true, SeqCst);
            for object in self.all() {
                object.keep_local();
            }
        }
    }

    /// Whether an outsider has written. It must be called often, since the ids of threads are used again.
    pub fn has_outside_writer(&self) -> bool {
        lock(&self.writers.seen).clear();
        self.writers.has_outsider.load(SeqCst)
    }
}

fn is_outsider(space: &Space, thread: i32) -> bool {
    let pager = Tracee(std::process::id().cast_signed());
    // A fault gives the id that its thread has in its own pid namespace, which may be another's here.
    let shares_ids = |process: &Tracee| proc::namespace_ids(*process).len() == proc::namespace_ids(pager).len();
    proc::tracer(Tracee(thread)).is_some_and(|tracer| !proc::is_thread_of(Tracee(tracer), pager))
        && space.process.get().is_some_and(shares_ids)
}
