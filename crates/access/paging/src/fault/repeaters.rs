//! Reads a userfaultfd past threads that repeat their faults.
//!
//! The kernel does not let a thread sleep in a fault inside a system call while a signal is pending, so the thread sends
//! its fault again and again. It also hands out no event while a fault waits, and refuses every fill until the event has
//! been read. A few such threads with a core each therefore keep each other waiting for ever. They cannot be stopped,
//! so they are moved to one core until the event is out.

use std::io;

use fatewire_sys::uffd::{Message, READ_MAX, Uffd};
use foldhash::HashMap;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::memory::space::Space;
use fatewire_sys::proc;

/// The most reads in one turn. A change may still be far from sending its event.
const READS_MAX: usize = 16;

/// What one turn at a userfaultfd has brought.
pub struct Batch {
    pub messages: Vec<Message>,
    /// Whether a thread repeated its fault.
    pub has_repeats: bool,
}

/// Reads the waiting messages of one of a space's userfaultfds. The caller must block fills, which keeps the threads
/// inside their calls while they are moved.
pub fn read(space: &Space, uffd: &Uffd) -> io::Result<Batch> {
    let (mut messages, mut faults, mut moved) = (Vec::new(), HashMap::<i32, u32>::default(), Moved::default());
    for _ in 0..READS_MAX {
        let before = messages.len();
        uffd.read(&mut messages)?;
        let mut only_faults = messages.len() - before == READ_MAX;
        for message in &messages[before..] {
            match message {
                Message::Fault { thread, .. } => *faults.entry(*thread).or_default() += 1,
                _ => only_faults = false,
            }
        }
        if !only_faults || !space.is_changing(uffd) {
            break;
        }
        moved.add(space, |thread| faults.get(&thread).is_some_and(|count| *count > 1));
    }
    Ok(Batch { messages, has_repeats: faults.values().any(|count| *count > 1) })
}

/// The threads that have been moved, with their own affinities, which they get back when this is dropped.
#[derive(Default)]
struct Moved {
    threads: HashMap<Pid, CpuSet>,
    to: Option<CpuSet>,
}

impl Moved {
    /// Moves the threads that `repeats` selects. Its argument is a thread's id in that thread's own pid namespace.
    fn add(&mut self, space: &Space, repeats: impl Fn(i32) -> bool) {
        let to = self.to.get_or_insert_with(another_core);
        for thread in space.process.get().into_iter().flat_map(|process| proc::threads(*process)) {
            if let Some(id) = Pid::from_raw(thread.0).filter(|id| !self.threads.contains_key(id))
                && proc::own_thread_id(thread).is_some_and(&repeats)
                && let Ok(own) = sched_getaffinity(Some(id))
                && sched_setaffinity(Some(id), to).is_ok()
            {
                self.threads.insert(id, own);
            }
        }
    }
}

impl Drop for Moved {
    fn drop(&mut self) {
        for (id, own) in &self.threads {
            // An affinity that somebody has set meanwhile stands.
            if sched_getaffinity(Some(*id)).ok() == self.to {
                // That fails only for a thread that has gone.
                let _ = sched_setaffinity(Some(*id), own);
            }
        }
    }
}

/// One of the pager's cores, and not the caller's unless it is the only one.
fn another_core() -> CpuSet {
    let (allowed, here, mut set) = (sched_getaffinity(None).unwrap_or_default(), sched_getcpu(), CpuSet::new());
    set.set((0..CpuSet::MAX_CPU).find(|core| *core != here && allowed.is_set(*core)).unwrap_or(here));
    set
}
