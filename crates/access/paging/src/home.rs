//! Keeps a pager's threads on the task's *home*, the core of its pipeline, while cores are scarce.
//!
//! A miss passes from the thread that faulted to a server, to the pipeline and back. On one core each step is a context
//! switch, and between cores it is an interrupt, a wait for a turn and a cold cache. The program's threads are never
//! moved. The kernel wakes a thread beside its waker when no core is idle, so they come by themselves.

use std::cell::Cell;

use fatewire_sys::cores;
use fatewire_sys::thread::Tid;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::remote::Remote;

const THIS_THREAD: Tid = Tid(0);

thread_local! {
    static HOME: Cell<Option<usize>> = const { Cell::new(None) };
}

/// The core on which the pager's threads should be now, if any.
pub fn of(remote: &dyn Remote) -> Option<usize> {
    cores::are_scarce().then(|| remote.home()).flatten()
}

/// Moves the calling thread to the core that [`of`] names, or frees it. Returns that core.
pub fn follow(remote: &dyn Remote) -> Option<usize> {
    let home = of(remote);
    if HOME.replace(home) != home {
        confine(THIS_THREAD, home);
    }
    home
}

/// Frees a new thread from the home of the one that started it.
pub fn leave() {
    confine(THIS_THREAD, None);
}

/// Gives a thread only `home`, if `run` may use that core, and otherwise all that it may.
pub fn confine(thread: Tid, home: Option<usize>) {
    let Ok(mut cores) = sched_getaffinity(Some(getpid())) else { return };
    if let Some(home) = home.filter(|core| *core < CpuSet::MAX_CPU && cores.is_set(*core)) {
        cores.clear();
        cores.set(home);
    }
    // A thread that cannot move is only slower.
    let _ = sched_setaffinity(Pid::from_raw(thread.0), &cores);
}
