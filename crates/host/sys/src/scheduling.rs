//! The priority and the core that each kind of thread asks for. [`crate::priority`] has the system call.

use crate::priority::{self, Priority};
use rustix::process::Pid;
use rustix::thread::{CpuSet, gettid, sched_setaffinity};
use std::io;
use std::time::Duration;

/// How far a boosted thread lowers its nice value. Ten steps give it about ten times an ordinary thread's weight.
pub const NICE_BOOST: i32 = 10;

/// Gives the calling thread real-time priority, where permitted, so that a busy host does not delay its leases and
/// heartbeats. Threads and processes that it starts do not inherit the priority.
pub fn run_urgently() {
    raise(gettid(), Priority::RealTime);
}

/// Returns the calling thread to the ordinary scheduling class.
pub fn run_ordinarily() {
    // Giving up priority needs no privilege.
    let _ = priority::set(Priority::Prompt(Duration::ZERO));
}

/// Moves the calling thread to the ordinary scheduling class with a high weight. Other threads can then share its core,
/// but it keeps most of the time. This needs the same privilege as [`run_urgently`], which undoes it.
pub fn run_boosted() {
    let _ = priority::set(Priority::Nice(-NICE_BOOST));
}

/// Gives real-time priority, where permitted, to a task's thread that delivers failure notices. The thread runs ahead
/// of ordinary threads, and behind the control threads of parts.
pub fn prioritize_notices(thread: Pid) {
    raise(thread, Priority::Notice);
}

/// Sets a real-time priority. Without the privilege, asks for short time slices, so that the thread runs soon after it wakes.
fn raise(thread: Pid, to: Priority) {
    if let Err(error) = priority::set_for(thread, to) {
        tracing::debug!("no real-time priority: {error}");
        // Short slices are only a hint, so a refusal changes nothing.
        let _ = priority::set_for(thread, Priority::Prompt(Duration::from_micros(100)));
    }
}

/// Moves the calling thread to `core`, and keeps it there.
pub fn pin_to_core(core: usize) -> io::Result<()> {
    let mut cores = CpuSet::new();
    if core < CpuSet::MAX_CPU {
        cores.set(core);
    }
    Ok(sched_setaffinity(None, &cores)?)
}
